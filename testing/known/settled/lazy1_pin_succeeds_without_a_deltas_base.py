"""`pin` and `sync` exit 0, for good, though a pinned file cannot be read with no link.

The pinned file is a copy, which its gateway sent as a delta on a file of another name. The laptop's link drops while
`pin` is fetching that base, and `pin` rightly fails. Back on a good link, the user pins a second folder, and then the
first again. From then on nothing fetches the rest of the base: `pin`, `sync` and `verify` all succeed, and there is no
`pins_behind`. With --rot the link holds, and one bit of the base rots on the laptop instead, to the same effect.

That breaks P45 (`pin` returns once all of the prefix is on the laptop; that then reads with no link). Right: the file
reads with no link, or else `pin` fails. With --control the second folder is pinned only afterwards.
"""

# Play: 40 s, race

from _lazy import *
from _mesh import *

mesh()
laptop("bea")
start("gauge", *WATCH)
body = os.urandom(1_000_000)
append("now/table.bin", body)
settle(0.5)
append("daily/04.bin", body)
append("notes/a.csv", csv(0, 3))
before = sent()
settle(0.5)
if sent() - before > 100_000:
    print("set-up failed: the copy did not go as a delta")
    sys.exit(2)

proxy, link = radio(20, 1_000_000)
if "--rot" in sys.argv:
    link("down")
    bm("bea", "pin", "gauge/daily/")
    locker = max((ROOT / "bea/data/pins").iterdir(), key=lambda path: path.stat().st_size)
    kept = bytearray(locker.read_bytes())
    kept[len(kept) // 2 + 100] ^= FAULT
    locker.write_bytes(kept)
else:
    start("bea", "--proxy", proxy)
    pin = RUNNING["pin"] = subprocess.Popen(
        [PROGRAM, "--dir", ROOT / "bea", "pin", "gauge/daily/"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    within(30, lambda: status("bea")["link"]["received"] > 200_000)
    link("down")
    if pin.wait() == 0:
        print("set-up failed: the pin ended before the link dropped")
        sys.exit(2)
    stop("bea")

steps = [["pin", "gauge/notes/"], ["pin", "gauge/daily/"]]
codes = [
    bm("bea", *words, check=False).returncode
    for words in [*(steps if FAULT else steps[::-1]), ["sync"], ["verify"], ["sync"]]
]
start("bea", "--proxy", proxy)
read = bm("bea", "get", "--stale", "gauge/daily/04.bin", check=False)
verdict(
    not any(codes) and read.stdout != body,
    f"pin, pin, sync, verify and sync exited {codes}; with no link, `get --stale` gave {said(read)}",
)
