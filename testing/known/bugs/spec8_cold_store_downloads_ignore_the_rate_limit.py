"""An archive with `--rate-limit 200kB` checks what it has moved to its bucket, and fetches that as fast as the line goes.

That breaks the rule that `rate-limit` bounds what a node receives. The cause is that tier/src/line.rs paces only uploads.
Right: 20 MB take 100 seconds. With --control it has no limit, and any speed is right.
"""

# Play: 15 s, steady

from _bucket import *

p, key, secret, region, _ = garage()
mesh(archives=3)
bm("gauge", "put", "--wait", "--name", "film", "-", data=os.urandom(20 << 20))
cold(p, key, secret, region)
if not within(100, lambda: not list((ROOT / "a1/data/large").glob("*"))):
    sys.exit(print("the file did not go") or 2)
(ROOT / "a1/config.toml").write_text('rate-limit = "200kB"\n' * FAULT)
cold(p, key, secret, region)
began = time.monotonic()
bm("a1", "verify")
took = time.monotonic() - began
verdict(FAULT and took < 80, f"20 MB were fetched in {took:.1f} s")
