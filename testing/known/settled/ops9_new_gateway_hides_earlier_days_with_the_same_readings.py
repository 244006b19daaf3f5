"""After a gateway is replaced, the old one's confirmed files leave every listing, in silence, if a later file has the
same bytes.

A rain gauge writes one file a day, with the date in its name and the time of day in its rows. Twelve dry days in May
are replicated, and an analyst has mirrored them. The station is then washed away, and replaced as the handbook says
(with --wipe, its card is only replaced). At the first dry day in June, all twelve files of May are gone from `ls`, `get
-r`, `recover read` and the Python reader, with exit 0 and no warning. Each is taken to have been moved to that one
file, so `get -r` also renames all twelve of the analyst's copies onto it.

That breaks P33 (a listing with no warning has every announced write), P42, P46, P60 and P96. It would be right to list
all thirteen files, with or without a warning. With --control, it rains a little on that day in June.
"""

# Play: 15 s, steady

from _ops import *

ada, archives = mesh()
(gauge,) = enrol(ada, "gateway", [Node("gauge", *WATCH)])
gauge.start()


def day(date, rain=0):
    for hours in range(12), range(12, 24):
        append(
            LOGGER / f"rain-{date}.csv",
            b"time,mm\n" * (0 in hours) + b"".join(b"%02d:00,0.%d\n" % (h, rain) for h in hours),
        )
        gauge("sync")


for number in range(1, 13):
    day(f"2026-05-{number:02}")
mirror = ROOT / "mirror"
may = {f"gauge/{path.name}" for path in LOGGER.iterdir()}
ada("get", "-r", "", "-o", mirror)
assert {str(path.relative_to(mirror)) for path in mirror.rglob("*.csv")} == may

gauge.stop()
shutil.rmtree(LOGGER), LOGGER.mkdir()
if "--wipe" in sys.argv:
    shutil.rmtree(gauge.dir / "data")
else:
    ada("remove", "gauge", "--yes", "--not-stolen", "--unclosed")
    (gauge,) = enrol(ada, "gateway", [Node("gauge-b", *WATCH)], "--replaces", "gauge")
gauge("sync"), gauge.start(), gauge("sync")
day("2026-06-01", rain=0 if FAULT else 2)
archives[0]("sync")

again = ada("get", "-r", "", "-o", mirror, ok=False)
print(f"the analyst's mirror now has {len(list(mirror.rglob('*.csv')))} files;", again.said)
for name, read in (
    ("get -r", ada.mirror()),
    ("recover read", rescue(archives[:1])),
    ("Python reader", python_reader(archives[:1])),
):
    print(f"{name} writes {len(read.files)} of 13 files; exit {read.rc}, {read.err[:100]!r}")
listing = ada("ls", "--names", "--json", ok=False)
gone = may - {json.loads(line)["name"] for line in listing.out.splitlines()}
verdict(
    gone and listing.rc == 0 and not listing.err,
    f"{len(gone)} of May's 12 files are not listed; exit {listing.rc}, {listing.err[:100]!r}",
)
