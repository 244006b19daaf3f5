"""A CSV whose lines are longer than 4 kB is regularly saved, and read, with half a row at its end.

A spectrometer's logger has its file open, and writes through an ordinary 4 kB buffer. The gateway looks for a line's
end only in the file's first 4 kB, and so takes it for a file with no lines at all. Once in each `watch-finished-after`
it saves all that is there, though the file is open and growing. `get` then exits 0 with a last row that stops in
mid-number, such as 50 for 5020.

It breaks "in whole records". It is not K14: the logger has neither closed the file nor paused. Right: every read ends
with a whole row. --control has rows of 3.5 kB.
"""

# Play: 30 s, race

import time

from _gate import Station
from _mesh import FAULT, mesh, verdict


def row(number):
    at = time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(1_780_000_000 + 300 * number))
    return (
        at + "".join(f",{1000 + (number * 7 + column * 13) % 9000}" for column in range(900 if FAULT else 700)) + "\n"
    )


mesh()
gauge = Station("gauge", "--watch-finished-after", "4s").start()
table, halves = "".join(map(row, range(60))).encode(), []
with open(gauge / "spectra.csv", "wb", buffering=0) as file:
    for block in range(25):
        file.write(table[4096 * block :][:4096])
        gauge.sync(0.5)
        data, code, said = gauge.get("spectra.csv")
        if code == 0 and data and not data.endswith(b"\n") and not said:
            halves.append(data[-12:].decode())
verdict(halves, f"{len(halves)} of 25 reads exited 0, with no warning, and ended in mid-row: {halves}")
