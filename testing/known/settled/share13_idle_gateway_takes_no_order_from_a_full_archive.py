"""A gateway with nothing to send stays for a minute with an archive that is full, takes no order there, and its `sync`
hangs.

Three small archives have used up their room, and three large ones are open. An admin sends a file to eight stations.
Each whose first archive is full is given the order and holds it unread, so `sync --timeout 20s` fails. After 60 s the
session ends, and all is well.

That strains P4 and P130, and costs only time. Right: `sync` exits 0 within seconds. With --control the small archives
have room.
"""

# Play: 35 s, race

from concurrent.futures import ThreadPoolExecutor

from _share import *

A = [archive(f"small{i}", room="1MB" if FAULT else "1GB") for i in range(3)] + [
    archive(f"big{i}", room=None) for i in range(3)
]
lap, G = mesh(A, None, [f"g{i}" for i in range(8)])
for g in G:
    g.put("f", b"1", "--wait")
for n in range(30):
    lap.put(f"x{n}", os.urandom(60_000))
lap("sync")
time.sleep(5)
open(ROOT / "program.txt", "w").write("hello")
lap("send", *[g.name for g in G], ROOT / "program.txt")
codes = list(ThreadPoolExecutor(8).map(lambda g: g("sync", "--timeout", "20s", ok=False).rc, G))
verdict(
    any(codes),
    f"the eight syncs exit {codes}, and {len(list(ROOT.glob('*/inbox/program.txt')))} stations have the file",
)
