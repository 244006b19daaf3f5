"""A card saves a log and sends nothing. On a spare card the log is cut back, with both clocks set back. The first
card returns once the file has gone, and sends its backlog. Reads gave the longer, older log in silence. That broke P31 and P38.

Right: the read reports a conflict. With --control the second card is a new one, which saves the longer log and syncs
without a restart. That read is right, and gives no warning.
"""

# Play: 15 s, race

from _known import *

mesh = Mesh()
gauge, log, radio = mesh.gauge, mesh.logger / "level.csv", Firewall([mesh.gauge], [])


def save(data, time_s):
    radio.allow([])
    log.write_bytes(data)
    os.utime(log, (time_s, time_s))
    gauge.watch(mesh.logger)
    until(lambda: gauge.count("unreplicated"), "nothing is saved")


def send():
    radio.allow(mesh.A)
    gauge("sync", "--timeout", "60s")


if FAULT:
    save(rows(1, 20), 1_780_000_900)
    gauge.stop()
    first_card = gauge.image()
    gauge.wipe()
    gauge.env = clock("-1h")
save(rows(1, 10), 1_780_000_000)
send()
gauge.env = {}
if FAULT:
    gauge.restore(first_card)
    log.unlink()
    gauge.watch(mesh.logger)
else:
    gauge.wipe()
    save(rows(1, 20), 1_780_000_900)
send()
read = mesh.ada.may("get", "gauge/level.csv")
is_right = is_silent(read) and read.out == rows(1, 10 if FAULT else 20)
verdict(not (is_right or FAULT and read.rc == 3), f"get gives {len(read.out.splitlines())} rows: {said(read)}")
