"""Retracted rows are read again, with exit 0 and no warning, after the logger trims, edits or merges its file. There is
no fault.

- window.csv: one wrong row is retracted, and the logger then drops its oldest row, as a rolling window does.
- header.csv: one wrong row is retracted, and the logger then changes its header.
- today.csv: all of it is retracted by name, and the logger then appends it to year.csv and deletes it.

That breaks P44 (a retracted object is left out of reads by name, and a cut part with a warning), and `retract --help`
("all of that file, even rows still to come"). It would be right to leave the rows out, to warn, or to refuse, as reads
do when a new card saves them again. With --control the logger only appends.
"""

# Play: 10 s, race

from _ops import *

ada, archives = mesh()
(gauge,) = enrol(ada, "gateway", [Node("gauge", *WATCH)])
gauge.start()
wrong = {name: f"2026-05-29 09:00:00,{name},-9999\n".encode() for name in ("window.csv", "header.csv", "today.csv")}
append(LOGGER / "year.csv", rows(0, 200, "year")), append(LOGGER / "header.csv", b"time,number,level_mm\n")
for step in range(3):
    for name in wrong:
        append(LOGGER / name, wrong[name] if step == 1 else rows(1000 + 200 * step, 200, name))
    gauge("sync")
    if step == 1:
        parts = [ada.j("ls", "--exact", f"gauge/{name}")[0]["id"] for name in ("window.csv", "header.csv")]
ada("retract", *parts, "gauge/today.csv"), gauge("sync")
assert not any(b"-9999" in data for data in ada.mirror().files.values())


def rewrite(name, change):
    (LOGGER / ".new").write_bytes(change((LOGGER / name).read_bytes()))
    (LOGGER / ".new").rename(LOGGER / name)


if FAULT:
    rewrite("window.csv", lambda data: data.split(b"\n", 1)[1])
    rewrite("header.csv", lambda data: data.replace(b"level_mm", b"stage_mm"))
    append(LOGGER / "year.csv", (LOGGER / "today.csv").read_bytes()), (LOGGER / "today.csv").unlink()
for name in "window.csv", "header.csv":
    append(LOGGER / name, rows(2000, 1, name))
time.sleep(2), gauge("sync")

silent = []
for name in "window.csv", "header.csv", "year.csv":
    read = ada("get", f"gauge/{name}", ok=False)
    print(name, "exit", read.rc, "has the retracted row:", b"-9999" in read.out, repr(read.err[:150]))
    silent += [name] * (read.rc == 0 and not read.err and b"-9999" in read.out)
verdict(silent, f"retracted rows are read with exit 0 and no warning in {silent}")
