"""Rot in a file that is held back stays silent until a courier comes, and by then the logger has deleted its own copy.

The scrub reads only the store, which on a gateway has spare copies of what is replicated. It never reads the outbox,
which has the only copy. A held-back picture rots there while it is still in the watched folder. Twenty scrub intervals
pass, `sync` and `status --check` exit 0, and nothing is saved again. The camera then clears its card, and the picture
is lost.

That breaks P9 (rot in unsent data is never silent), P64 (what rots unsent is saved again) and so B16. It would be right
for the scrub to find it, as `verify` does in the control.
"""

# Play: 25 s, race

from _disk import *

lap, archives = mesh(3)
camera = Path(ROOT, "camera")
camera.mkdir()
flags = ["--watch", str(camera), "--watch-interval", "200ms", "--hold-back", "*.jpg", "--scrub-interval", "1s"]
(gauge,) = enrol(lap, "gateway", [Node("gauge", *flags, "--sync-interval", "2s")])
gauge.start()
picture = os.urandom(400_000)
(camera / "weir.jpg").write_bytes(picture)
assert within(30, lambda: gauge("sync", "--allow-held-back") and gauge.j("status")[0]["objects"]["held_back"])

(body,) = glob.glob(f"{gauge.dir}/data/outbox/large-*")
flip(body, 200_000)
if not FAULT:
    gauge("verify", ok=False)
time.sleep(20)
codes = [gauge(*words, ok=False).rc for words in (["sync"], ["status", "--check"])]

(camera / "weir.jpg").unlink()
time.sleep(1)
gauge("export", ROOT / "stick", ok=False)
lap("import", ROOT / "stick", ok=False)
has_come = lap("get", "--stale", "gauge/weir.jpg", ok=False).out == picture
verdict(
    not has_come,
    f"20 scrub intervals after the rot, sync and status --check exit {codes}; the picture {'arrives' if has_come else 'is lost'}",
)
