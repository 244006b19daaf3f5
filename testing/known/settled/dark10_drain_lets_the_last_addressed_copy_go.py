"""`drain --wait` lets the last addressed copy go if the other addressed archives are full, and a whole copy then lacks
it for good.

The keepers are homes that only dial. Two small archives with addresses are full, and a third takes later uploads.
That one is drained and removed. With every archive up, a `--keep all` laptop's `sync` exits 0 without those objects.

That breaks P4 and P15, as share4 did. Right: the drain waits, the laptop gets them, or `sync` fails. With --control
the third stays.
"""

# Play: 60 s, race

from _share import *

small = [archive(f"small{i}", "1MB") for i in range(2)]
homes = [archive(f"home{i}", "100TB", listens=False) for i in range(3)]
lap, [gauge] = mesh(small + homes, 3)
for n in range(60):
    gauge.put(f"x{n}", os.urandom(60_000))
gauge("sync", "--timeout", "12s", ok=False)
[large] = enrol(lap, "archive", [archive("large", "1GB")])
A = small + homes + [large.start()]
settle(lap, A)
gauge("sync")
assert within(30, lambda: all(h.held() == 60 for h in homes))
if FAULT:
    if lap("drain", "large", "--wait", "--timeout", "20s", ok=False).rc:
        verdict(False, "the drain waits")
    retire(lap, A, [large])
whole = analyst(lap, "whole", "--keep", "all").start()
within(20, lambda: whole.held() == 60)
r = whole("sync", "--timeout", "20s", ok=False)
verdict(
    r.rc == 0 and whole.held() < 60,
    f"`sync` exits {r.rc}; the laptop holds {whole.held()} of 60; alerts {whole.alerts()}",
)
