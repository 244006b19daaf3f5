"""An admission in the seconds after an archive dies stops every read, and every gateway that starts, until the
newcomers run.

One of four archives is killed, and at once two more are admitted, which are not started. The other three still count
the dead one as in reach, so they propose the list of six, which they cannot read. Three of four archives are up and
sure.

That breaks P34, P6 and B14. Right: reads and writes go on. With --control the admission comes once the death is
noticed.
"""

# Play: 60 s, race

from _share import *

A = [archive(f"a{i}", None) for i in range(4)]
lap, [gauge] = mesh(A, 0)
gauge.put("old", b"1", "--wait")
time.sleep(3)
A[0].stop(9)
if not FAULT:
    assert within(60, lambda: all("holders_dark" in a.alerts() for a in A if a.p))
    time.sleep(5)
enrol(lap, "archive", [archive(f"new{i}", None) for i in range(2)])
time.sleep(3)
id = gauge.put("new", b"2")
gauge("sync", "--timeout", "30s", ok=False)
read = lap("get", "gauge/old", ok=False)
verdict(
    read.rc or len(holders(A, id)) < 3,
    f"the new object is on {holders(A, id)}; `get` exits {read.rc}: {read.err[-260:]}",
)
