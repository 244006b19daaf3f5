"""Each day of a log of undated rows is listed twice, with no warning, if its copy keeps the log's time only to the
second.

The logger copies today.csv with its time, as tar or a copy to a FAT card does, and a look falls before it empties
the log. The copy is then a fraction of a second older than the log, so the fix of rows12 takes it for another day.
3246982c listed each row once. That breaks P33 and P58.

Right: each row once, as with the exact time (--control).
"""

# Play: 20 s, race

from _known import *

mesh = Mesh()
gauge, file, copy = mesh.gauge, mesh.logger / "today.csv", mesh.logger / "day1.csv"
gauge.watch(mesh.logger)
for hours in range(12), range(12, 24):
    append(
        file,
        "".join(
            f"{hour:02}:{minute:02}:00,{random.random():.3}\n" for hour in hours for minute in range(0, 60, 5)
        ).encode(),
    )
    gauge.settle()
shutil.copy2(file, copy)
FAULT and os.utime(copy, (int(file.stat().st_mtime),) * 2)
gauge.settle()
file.write_text("")
gauge.settle()
tally, names, mirror = mesh.tally()
verdict(sum(tally.values()) != 288, f"{sum(tally.values())} rows of 288, in {names}; warning {mirror.err[:100]!r}")
