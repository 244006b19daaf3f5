"""`recover read` writes nothing of a log if one bit of one of its parts has rotted in the last archive's folder.

The log has 40 parts, and 39 are intact. No flag gets any of their rows, not even --versions, and nor does the Python
reader. A log that is never rotated has all of a station's history.

That breaks P47 (`recover read` of a damaged folder "writes all that it can") and P22 ("damage costs only the damaged
record"). It would be right to write the intact rows, under any name, say where the gap is, and exit 3. --control does
not rot.
"""

# Play: 15 s, steady

from _ops import *

ada, archives = mesh()
(gauge,) = enrol(ada, "gateway", [Node("gauge", *WATCH)])
gauge.start()
for day in range(40):
    append(LOGGER / "level.csv", rows(day * 100, 100)), gauge("sync")
    if day == 38:
        part = ada.j("ls", "--exact", "gauge/level.csv")[0]["id"]
last = archives[0]
last("sync")
ciphertext = last("get", "--raw", part).out
for node in NODES:
    node.stop()
if FAULT:
    rot(last.dir / "data/segments", ciphertext)

print("Python reader:", python_reader([last]).said)
read = rescue([last], "--versions")
got = {row for data in read.files.values() for row in data.splitlines()} & set(rows(0, 4000).splitlines())
verdict(
    len(got) < 3900,
    f"`recover read --versions` wrote {len(got)} rows, where at least 3900 are intact; exit {read.rc}: {read.err[:130]!r}",
)
