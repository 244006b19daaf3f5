"""A replicated `put` is "not found", and in no listing, if another card of its gateway once renamed a watched file of
that name.

A gateway runs for a while on a spare card, where its logger writes `level.csv` and rotates it to `level-1.csv`. The
first card is then put back. With no link it does `put level.csv`, and a courier's `import` confirms that. `get` says
"not found: its logger has moved it", and `ls` and `get -r` exit 0 without the file or a warning. With --vouched it is a
replaced gateway's late file, which an admin vouches for.

That breaks P32, P33, P38 ("the read warns and names the other version") and P42. Right: the file is read and listed, or
a conflict is reported, as it is with --control, where the watched file is not renamed.
"""

# Play: 20 s, race

from _client import QUICK, log, put
from _lazy import copy_folder, said
from _mesh import *

IS_VOUCHED = "--vouched" in sys.argv
mesh()
put("first", b"x")
copy_folder("gauge", "old")
if IS_VOUCHED:
    shutil.rmtree(ROOT / "gauge")
    bm("ada", "remove", "gauge", "--not-stolen", "--unclosed", "--yes")
    enrol("gateway", ["gauge"], "--replaces", "gauge")
else:
    shutil.rmtree(ROOT / "gauge/data")
start("gauge", *QUICK)
log("level.csv", csv(0, 20))
settle()
if FAULT:
    (LOGGER / "level.csv").rename(LOGGER / "level-1.csv")
    settle()
stop("gauge")

proxy, link = radio(10, 8_000_000)
link("down")
start("old", "--proxy", proxy)
put("level.csv", csv(500, 30).encode(), node="old", wait=False)
bm("old", "export", ROOT / "stick")
stop("old")
bm("ada", "import", ROOT / "stick")
if IS_VOUCHED:
    members = [json.loads(line) for line in bm("ada", "members", "--json").stdout.splitlines()]
    bm("ada", "vouch", next(it["id"] for it in members if it["removed"]))
time.sleep(10)
bm("ada", "sync")
read, (got, mirror) = bm("ada", "get", "gauge/level.csv", check=False), mirrored_rows("gauge/")
missing = set(csv(500, 30).splitlines()) - set(got)
verdict(
    read.returncode == 1 or missing and not mirror.returncode and not mirror.stderr,
    f"get: {said(read)[:170]}; get -r lacks {len(missing)} of the 30 rows: {said(mirror)[:100]}",
)
