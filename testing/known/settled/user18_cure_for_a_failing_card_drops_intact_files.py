"""The cure for `saved_lost` begins "Replace the card", and so throws away the intact held-back files that only that
card has.

The handbook says that the gateway "goes on sending whatever is intact". Neither it nor the alert tells of `export`.
After its steps a video that had no damage is "not found", where an export would have saved it. That breaks B16. Right: the cure tells of `export`, or the file arrives. The control holds nothing back.
"""

# Play: 10 s, race

from _user import *

mesh()
if FAULT:
    (ROOT / "gauge/config.toml").write_text('hold-back = ["*.mp4"]\n')
put("gauge", "rots.bin", os.urandom(30_000))
time.sleep(1)
for parity in ROOT.glob("gauge/data/outbox/parity-*"):
    parity.unlink()
log = max((ROOT / "gauge/data/outbox").iterdir(), key=lambda path: path.stat().st_size)
with open(log, "r+b") as card:
    card.seek(20_000)
    card.write(bytes(16))
video = os.urandom(200_000)
start("gauge")
put("gauge", "flood.mp4", video)
bm("gauge", "sync", check=False)
need(within(15, lambda: "gateway_saved_lost" in alerts("a1")), "no saved_lost")
if any(word in alerts("a1")["gateway_saved_lost"]["cure"] for word in ("export", "held", "courier", "unreplicated")):
    verdict(False, "the cure provides for held-back files")
stop("gauge")
shutil.rmtree(ROOT / "gauge/data")
start("gauge")
bm("gauge", "sync")
bm("ada", "write-off", "gauge")
read = bm("ada", "get", "gauge/flood.mp4", check=False)
verdict(read.stdout != video, f"get of the undamaged video exits {read.returncode}, and says {read.stderr[:40]}")
