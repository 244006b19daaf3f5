"""Under shares, a gateway sends all its history again by radio if its new keepers restart while the three archives that
have that history are off. Claims do not outlast a restart, so the keepers take it that no archive has it.

It is what the fix of tide9 leaves, and breaks B11. Right: the sync costs a few kilobytes, as it does if those three
stay up (--control).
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
for it in new:
    it.stop()
    it.start()
time.sleep(35)
spent = lambda: gauge.status()["link"]["spent"]
before = spent()
gauge("sync", "--timeout", "40s", ok=False)
cost = spent() - before
read = lap("get", "gauge/photo1.jpg", ok=False)
verdict(cost > 1_000_000, f"a sync with nothing to send takes {cost} bytes of radio; `get` then exits {read.rc}")
