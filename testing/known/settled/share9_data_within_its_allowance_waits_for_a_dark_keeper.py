"""Under shares, a file that is well within its gateway's allowance is not replicated while one keeper is down.

There are twelve archives and `copies 3`. A gateway has an allowance of 2 MB a month, so 6 MB at once, and has used
none. One of its keepers is off. It saves a file of 1.8 MB. An archive that stands in takes only a quarter of the
allowance, so all nine refuse it, and it stays at two copies.

That breaks SHARES.md's rule 3 (a gateway never waits for a keeper that is down), P6 and P12. Right: `sync` exits 0.
With --control the allowance is left at its default.
"""

# Play: 75 s, race

from _share import *

A = [archive(f"big{i}", room="1TB") for i in range(3)] + [archive(f"a{i}", room="100MB") for i in range(9)]
lap, [gauge] = mesh(A, 3)
if FAULT:
    lap("allow", "2MB", "gauge")
    settle(lap, A)
A[0].stop()
time.sleep(6)
id = gauge.put("video", os.urandom(1_800_000))
r = gauge("sync", "--timeout", "60s", ok=False)
verdict(
    r.rc,
    f"`sync` exits {r.rc}; the file is on {holders(A, id)}, with 11 of 12 archives up; the admin has the alerts {lap.alerts()}",
)
