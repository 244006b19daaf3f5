"""Under shares, `recover read` writes an older version and exits 0, though the folder knows of the later one.

A station's first archives fill up. Its card is restored from an image, syncs, and saves a name again, which goes to the
new archives. The gateway is later removed with --not-stolen. A rescue from the first archives' folders then gives the
old version, with no warning. Their roster and their book both name the batch that they lack, and before the removal the
rescue exits 3.

That breaks P47 (exit 3 if data is missing) and P40. Right: exit 3, or the latest version. With --control the gateway is
not removed.
"""

# Play: 25 s, race

from _share import *

A = [archive(f"old{i}", room="1MB") for i in range(3)]
lap, [gauge] = mesh(A, 3)
gauge.put("level.csv", b"first", "--wait")
image = gauge.image()
gauge.put("level.csv", b"OLD", "--wait")
for n in range(16):
    gauge.put(f"photo{n}", os.urandom(60_000), "--wait")
B = enrol(lap, "archive", [archive(f"new{i}") for i in range(3)])
for b in B:
    b.start()
settle(lap, A + B)
time.sleep(3)
gauge.restore(image)
gauge("sync")
id = gauge.put("level.csv", b"NEW", "--wait")
time.sleep(5)
assert lap("get", "gauge/level.csv").out == b"NEW"
assert not holders(A, id), "a full archive took it"
if FAULT:
    lap("remove", "gauge", "--not-stolen", "--unclosed", "--yes")
settle(lap, A + B)
time.sleep(3)
assert lap("get", "gauge/level.csv").out == b"NEW"
for a in A + B:
    a.stop()
r = Node("rescuer")(
    "recover",
    "read",
    "--stale",
    "--phrase-file",
    ROOT / "phrase",
    "-o",
    ROOT / "out",
    *[w for a in A for w in ("--from", a.dir)],
    ok=False,
)
assert r.rc in (0, 3), r.err
got = open(ROOT / "out/gauge/level.csv", "rb").read() if r.rc == 0 else None
verdict(
    r.rc == 0 and got != b"NEW",
    f"`get` gives b'NEW'; `recover read` exits {r.rc}, wrote {got}, and said {r.err[:160]!r}",
)
