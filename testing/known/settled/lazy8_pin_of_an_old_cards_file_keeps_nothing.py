"""`pin` of a name that `ls` lists exits 0, keeps nothing, and says that no such name exists.

A gateway's card and its logger's file are put back from an image, and the logger goes on. The rows that only the old
card had are listed as `level~KEY.csv`. `pin` of that name says "No name starts with that yet", and with no link it
cannot be read. Other names with a `~` can be pinned.

That breaks P45 and P32. Right: the file reads with no link, or `pin` fails. With --control the pin is of
`gauge/level~`.
"""

# Play: 20 s, race

from _lazy import *
from _mesh import *

mesh()
start("gauge", *WATCH)
append("level.csv", csv(0, 10))
settle(0.3)
stop("gauge")
copy_folder("gauge", "image")
start("gauge", *WATCH)
append("level.csv", csv(10, 10))
settle(0.3)
stop("gauge")
copy_folder("image", "gauge")
os.truncate(LOGGER / "level.csv", len(csv(0, 10)))
bm("gauge", "sync", check=False)
append("level.csv", csv(30, 12))
start("gauge", *WATCH)
settle(0.3)

listed = [line["name"] for line in lines("ada", "ls", "--names", "gauge/level~")]
if len(listed) != 1:
    print("set-up failed: the old card's rows are not listed aside")
    sys.exit(2)
pin = bm("ada", "pin", listed[0] if FAULT else "gauge/level~", check=False)
proxy, link = radio(1, 1_000_000)
link("down")
start("ada", "--proxy", proxy)
read = bm("ada", "get", "--stale", listed[0], check=False)
kept = pin.stdout.decode().split("\n")[0].split()
verdict(
    pin.returncode == 0 and read.stdout.decode() != csv(0, 10) + csv(10, 10),
    f"`pin` exited {pin.returncode} with {' '.join(kept)!r}; with no link, `get --stale` exited {read.returncode}",
)
