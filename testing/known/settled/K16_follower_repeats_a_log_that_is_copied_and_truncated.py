"""A log is copied and then truncated, as logrotate's `copytruncate` does, and one of the gateway's looks falls between
the two. `tail --follow` prints all that log's rows a second time, however long it has been running, though the listing
has each once. That breaks P58.

Right: each row once, as when no look falls between (--control).
"""

# Play: 10 s, race

from _known import *

mesh = Mesh()
gauge, log = mesh.gauge, mesh.logger / "level.csv"
gauge.watch(mesh.logger)
lines = mesh.ada.start().follow("tail", "gauge/level*", "--follow", "--all")


def write(first, last):
    append(log, rows(first, last))
    gauge.settle()
    until(lambda: any(it["row"].encode() == rows(last, last)[:-1] for it in lines), "the follower stands still")


write(1, 100)
write(101, 200)
FAULT or gauge.p.send_signal(signal.SIGSTOP)
shutil.copy(log, mesh.logger / "level.csv.1")
time.sleep(0.4)
os.truncate(log, 0)
gauge.p.send_signal(signal.SIGCONT)
write(201, 203)
write(204, 204)
tally = collections.Counter(it["row"] for it in lines)
twice = sum(count > 1 for count in tally.values())
verdict(
    twice or len(tally) != 204,
    f"of 204 rows, the follower printed {len(tally)}, and {twice} twice; get -r has {sum(mesh.tally()[0].values())} rows",
)
