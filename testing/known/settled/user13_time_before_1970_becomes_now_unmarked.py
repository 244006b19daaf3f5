"""A file whose time is before 1970 is listed as written just now, with no mark, and `--since` and `--until` take that
for true.

A logger that restarts at midnight on 1 January 1970, local time, gives such times anywhere east of Greenwich. That
breaks "a file keeps the time of its logger's clock, even a wrong one" and P43. Right: it is marked `time_doubtful`. In
the control the logger is west of Greenwich.
"""

# Play: 5 s, race

from _user import *

mesh()
(LOGGER / "level.csv").write_text(csv(0, 3))
os.utime(LOGGER / "level.csv", (-3300, -3300) if FAULT else (3900, 3900))
start("gauge", *WATCH)
settle()
line = json.loads(bm("ada", "ls", "--names", "--json", "gauge/").stdout)
verdict(
    not line["time_doubtful"],
    f"it is listed at {time.asctime(time.gmtime(line['time_ns'] / 1e9))}, with time_doubtful {line['time_doubtful']}",
)
