"""With two of six archives dark, one restart of a third archive stops every gateway that runs only to sync.

Four archives are up, and the gateway has always stopped cleanly. Its data stays on its card alone for as long as
the two are dark. At 3246982c it was replicated. With --five, one of five is dark, and the other four lose power
together.

That breaks P6 and B14. H76 names only reads, and H77 only a killed gateway beside half of the archives. Right: the
object gets three copies. With --control no archive restarts.
"""

# Play: 50 s, steady

from _share import *

count, dark, restarted = (5, 1, 4) if "--five" in sys.argv else (6, 2, 1)
A = [archive(f"a{i}", None) for i in range(count)]
lap, [gauge] = mesh(A, 0)
gauge.put("old", b"1", "--wait")
assert within(20, lambda: gauge.status()["state"] == "stopped" and all(a.held() == 1 for a in A))
time.sleep(1)
for a in A[: dark + restarted * FAULT]:
    a.stop()
for a in A[dark:]:
    a.p or a.start()
id = gauge.put("new", b"2")
r = gauge("sync", "--timeout", "40s", ok=False)
verdict(len(holders(A, id)) < 3, f"the object is on {holders(A, id)}; `sync` exits {r.rc}: {r.err[:200]}")
