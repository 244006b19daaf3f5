"""Under `--watch-delete`, a day's file that equals the day before's is deleted, and is in no listing, not even as a
version.

A rain gauge writes `rain.csv` each day, with the time of day and the rainfall. Three dry days give three equal files of
14 kB. The gateway deletes each, and takes each new one for the file that it had itself deleted. `get -r` gives one day,
dated as the last, with no warning.

That breaks "a file that the logger makes again is a second file, and both stay listed". Right: three files
are listed, as with --control, where each day has other readings.
"""

# Play: 15 s, race

from _client import QUICK, log
from _lazy import lines, said
from _mesh import *

mesh()
start("gauge", *QUICK, "--watch-delete", "--watch-finished-after", "1s", "--watch-logs", "rain.csv")
for day in range(3):
    log(
        "rain.csv",
        "".join(f"{minute // 60:02}:{minute % 60:02},{0.0 if FAULT else day / 10}\n" for minute in range(1440)),
    )
    assert within(30, lambda: not (LOGGER / "rain.csv").exists())
    settle()
got, run = mirrored_rows("gauge/")
verdict(
    len(got) < 3 * 1440 and not run.stderr,
    f"get -r gives {len(got)} of 4320 rows: {said(run)}; ls --versions has {len(lines('ada', 'ls', '--versions'))}",
)
