"""Under shares, a short outage of a third of the archives has a gateway send all its history again by radio.

The gateway's history is on three archives. Larger ones have since been admitted, and are its keepers. The three are off
for a minute, and the gateway syncs with nothing to send. A keeper fetches every old object from it, though the archives
know that three dark ones have those. They come without keys, so nobody can read them, and they count as no copy.
That breaks Q67, Q56, B11 and Q393, and can use up a month's budget.

The cause: `Fetcher::offer_of` (sync/src/follower/fetch/choose.rs) takes from a gateway all that no *live* archive
claims. Unlike `gone_of`, it counts no dark archive's claim, and it does not ask whether the keys can be had.

Right: the sync costs a few kilobytes, as it does with every archive up (--control).
"""

# Play: 60 s, race

from _share import *

old = [archive(f"old{i}") for i in range(3)]
lap, [gauge] = mesh(old, 3)
for n in range(10):
    gauge.put(f"photo{n}.jpg", os.urandom(500_000), "--wait")
new = enrol(lap, "archive", [archive(f"new{i}", "100TB") for i in range(6)])
for it in new:
    it.start()
settle(lap, old + new)
for it in [*new, gauge]:
    it("sync")
for it in old * FAULT:
    it.stop()
time.sleep(35)
spent = lambda: gauge.status()["link"]["spent"]
before = spent()
gauge("sync", "--timeout", "40s", ok=False)
cost = spent() - before
read = lap("get", "gauge/photo1.jpg", ok=False)
verdict(cost > 1_000_000, f"a sync with nothing to send takes {cost} bytes of radio; `get` then exits {read.rc}")
