"""`retract` says "Retracted" and exits 0, and every byte is still read by name.

A camera's picture is renamed in the watched folder. An admin retracts the one version that `ls --versions` lists for
its name. `get` still gives the whole picture, and says that the retracted parts "were left out". With --replaced, a
gateway has been replaced instead, and the admin retracts a log by name, which means "all of that file". `get` still
gives every row, with no warning.

That breaks P44. It would be right to hide the file, or for `retract` to refuse. --control neither renames
nor replaces.
"""

# Play: 10 s, race

from _ops import *

ada, archives = mesh()
(gauge,) = enrol(ada, "gateway", [Node("gauge", *WATCH)])
gauge.start()
if "--replaced" in sys.argv:
    name, data = "gauge/level.csv", rows(0, 400)
    for first in 0, 200:
        append(LOGGER / "level.csv", rows(first, 200)), gauge("sync")
    if FAULT:
        gauge.stop(), ada("remove", "gauge", "--yes", "--not-stolen", "--unclosed")
        (gauge,) = enrol(ada, "gateway", [Node("gauge-b", *WATCH)], "--replaces", "gauge")
        gauge("sync"), gauge.start(), gauge("sync")
    target = name
else:
    name, data = "gauge/0001.jpg", b"\xff\xd8\0" + os.urandom(50_000)
    first = LOGGER / ("new.jpg" if FAULT else "0001.jpg")
    first.write_bytes(data), time.sleep(1), gauge("sync")
    first.rename(LOGGER / "0001.jpg"), time.sleep(1), gauge("sync")
    target = ada.j("ls", "--versions", name)[0]["id"]
print("versions listed:", len(ada.j("ls", "--versions", name)))

retract = ada("retract", target, ok=False)
print(retract.said)
read = ada("get", name, ok=False)
verdict(
    retract.rc == 0 and read.rc == 0 and read.out == data,
    f"`retract` exits {retract.rc}; `get` exits {read.rc} with {len(read.out)} of {len(data)} bytes, and says {read.err[:120]!r}",
)
