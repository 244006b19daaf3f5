"""The third card of a gateway saves a log and sends it. The first returns, and saves the log cut back, under a clock
that has gone back. A courier brings that. Reads gave the longer, older log in silence. That broke P31 and P38.

Right: the read reports a conflict. With --control the first card sent the shorter log before it was changed. That read is right,
and gives no warning, even though the third card is restarted before it syncs, with its own clock behind.
"""

# Play: 20 s, race

from _known import *

mesh = Mesh()
gauge, log, radio = mesh.gauge, mesh.logger / "level.csv", Firewall([mesh.gauge], mesh.A)


def save(data, time_s):
    radio.allow([])
    log.write_bytes(data)
    os.utime(log, (time_s, time_s))
    gauge.watch(mesh.logger)
    until(lambda: gauge.count("unreplicated"), "nothing is saved")


def send():
    radio.allow(mesh.A)
    gauge("sync", "--timeout", "60s")


gauge.put("battery.txt", b"12.6", "--wait")
if not FAULT:
    save(rows(1, 10), 1_780_000_000)
    send()
gauge.stop()
first_card = gauge.image()
gauge.wipe()
gauge.put("battery.txt", b"12.5", "--wait")
gauge.wipe()
gauge.env = {} if FAULT else clock("-1h")
save(rows(1, 20), 1_780_000_900)
if not FAULT:
    gauge.stop()
    gauge.watch(mesh.logger)
send()
if FAULT:
    gauge.restore(first_card)
    save(rows(1, 10), 1_780_000_000)
    gauge.may("export", mesh.root / "stick")
    mesh.ada("import", mesh.root / "stick")
read = mesh.ada.may("get", "gauge/level.csv")
is_right = is_silent(read) and read.out == rows(1, 10 if FAULT else 20)
verdict(not (is_right or FAULT and read.rc == 3), f"get gives {len(read.out.splitlines())} rows: {said(read)}")
