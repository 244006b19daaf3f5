"""A scan takes a burst of rows into the spool. The gateway is killed before it has packed them, and their log is begun again before
it is back. The rows are lost, though an alert says so and `sync` fails. That breaks P58.

Right: they arrive. With --control the log is left as it is. The case `is_told` checks only that a loss is not silent.
"""

# Play: 30 s, race, rows_arrive

from _known import *


def story():
    mesh = Mesh()
    log, burst = mesh.logger / "level.csv", noise(15_000_000)
    mesh.gauge.configure(f'watch = "{mesh.logger}"\nwatch-interval = "200ms"')
    mesh.gauge.start()
    for part in rows(1, 5), rows(6, 10):
        append(log, part)
        mesh.gauge.settle()
    append(log, burst)
    time.sleep(0.8)
    mesh.gauge.p.kill()
    mesh.gauge.stop()
    FAULT and log.write_bytes(rows(500_000, 500_001))
    mesh.gauge.start()
    sync = mesh.gauge.may("sync", "--timeout", "120s")
    lacks = burst.splitlines()[-1] not in mesh.tally()[0]
    return lacks, sync, f"the last row is lost: {lacks}; sync gives {said(sync)}"


def rows_arrive():
    lacks, _, saw = story()
    return lacks, saw


def is_told():
    lacks, sync, saw = story()
    return lacks and sync.rc == 0, saw


play(rows_arrive, is_told)
