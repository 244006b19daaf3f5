"""A gateway sends a large file on a fast link, and is then cut off. It saves photographs and an alarm. When the link
returns at 20 kB/s, with a round trip of 0.1 s, a whole photograph crosses it before the alarm is replicated.

That broke docs/PRIORITIES.md, by which high objects are sent first.

Right: the alarm waits behind only a part of a photograph, as it does if the fast link carried no large file (--control).
"""

# Play: 20 s, race

from _known import *


class Radio(Firewall):
    """Once it is slow, it counts what the gateway sends."""

    is_slow, sent = False, 0

    def serve(self, near):
        super().serve(Paced(near, self))


class Paced:
    def __init__(self, end, radio):
        self.end, self.radio = end, radio

    def __getattr__(self, name):
        return getattr(self.end, name)

    def recv(self, count, *flags):
        data = self.end.recv(min(count, 2000) if self.radio.is_slow else count, *flags)
        if self.radio.is_slow:
            time.sleep(len(data) / 20_000)
            self.radio.sent += len(data)
        return data

    def sendall(self, data):
        time.sleep(0.1 * self.radio.is_slow)
        self.end.sendall(data)


mesh = Mesh()
gauge, radio = mesh.gauge, Radio([mesh.gauge], mesh.A)
gauge.configure('priority-high = ["alarms"]')
gauge.start().put("survey.bin", os.urandom(400_000 if FAULT else 400), "--wait")
gauge("sync")
events = gauge.follow("events")
radio.allow([])
for number in range(3):
    gauge.put(f"{number}.jpg", os.urandom(150_000))
alarm = gauge.put("alarms/high.txt", os.urandom(200))
radio.is_slow = True
radio.allow(mesh.A)
spawn(gauge.command("sync"), stdout=sp.DEVNULL, stderr=sp.DEVNULL)
until(lambda: any(it["event"] == "replicated" and alarm in it["ids"] for it in events), "the alarm is not replicated")
verdict(radio.sent > 150_000, f"{radio.sent} bytes crossed the link before the alarm was replicated")
