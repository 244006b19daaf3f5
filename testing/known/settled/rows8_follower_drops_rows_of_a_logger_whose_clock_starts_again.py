"""`tail --follow` drops new rows in silence if a logger with no clock battery begins its log again after a reboot.

A rain gauge's clock starts at 2000-01-01 at each boot, and it opens rain.csv for writing and keeps it open. The
first run is wet at its start, and the second at its end. Every dry row of the second run that has the text and
offset of one of the first is taken for a repeat. `get -r` has both files and all 200 rows. The follower of 3246982c
prints all 200.

It breaks READING.md ("it then prints each row that arrives"). Right: 200 rows, or a warning. With --control the
clock goes on.
"""

# Play: 20 s, race

import subprocess

from _gate import Station
from _mesh import FAULT, PROGRAM, ROOT, RUNNING, mesh, verdict, within


def printed():
    return (ROOT / "rows").read_text().count("2000-01-0")


mesh()
gauge = Station().start()
for boot in range(2):
    with open(gauge / "rain.csv", "w") as log:
        for half in (0, 50):
            for minute in range(half, half + 50):
                rain = 0.2 * (minute >= 95 if boot else minute < 5)
                log.write(f"2000-01-0{1 if FAULT else 1 + boot} {minute // 60:02}:{minute % 60:02}:00,{rain}\n")
            log.flush()
            gauge.sync()
    if not boot:
        command = [PROGRAM, "--dir", ROOT / "ada", "tail", "--follow", "--all", "gauge/rain*.csv"]
        RUNNING["tail"] = subprocess.Popen(command, stdout=open(ROOT / "rows", "w"), stderr=open(ROOT / "said", "w"))
        within(20, lambda: printed() == 100)
within(10, lambda: printed() >= 200)
said = (ROOT / "said").read_text()
listed = sum(len(data.splitlines()) for data in gauge.mirror()[0].values())
verdict(
    printed() < 200 and not said, f"the follower printed {printed()} of 200 rows and said {said!r}; get -r has {listed}"
)
