"""An archive that starts once with a wrong clock skips the 30 days that guard against a stolen admin's `copies` and
archives.

Six archives keep everything. An admin signs `copies 3`, which must wait 30 days, under the alert `shares_changing`. The
archives are running with clocks that are two months slow when they hear of it. The clocks are put right, and at the
next start the wait is over: the alert ends, and new data gets three copies, seconds after the command. With --fast, one
start with a fast clock does the same, for good.

That breaks P29 ("no rule depends on a clock being right"). Right: the wait goes on. With --control the clocks are
right.
"""

# Play: 30 s, race

from _share import *

IS_FAST = "--fast" in sys.argv
[library] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
A = [archive(f"a{i}") for i in range(6)]
lap, [gauge] = mesh(A, None)
gauge.put("old", b"old", "--wait")
assert within(30, lambda: all(a.held() for a in A))


def restart(offset=None):
    for a in A:
        a.stop()
        if offset and FAULT:
            os.environ.update(
                LD_PRELOAD=library,
                FAKETIME=offset,
                FAKETIME_DONT_FAKE_MONOTONIC="1",
                NO_FAKE_STAT="1",
                FAKETIME_DISABLE_SHM="1",
            )
        a.start()
        os.environ.pop("LD_PRELOAD", None)
    settle(lap, A)


IS_FAST or restart("-60d")
lap("copies", 3, "--yes")
settle(lap, A)
assert within(20, lambda: all("shares_changing" in a.alerts() for a in A))
IS_FAST and restart("+60d")
restart()
time.sleep(4)
new = gauge.put("new", b"new", "--wait")
within(15, lambda: len(holders(A, new)) == len(A))
hasty = [a for a in A if a.status()["shares"]["copies"] == 3]
verdict(
    hasty,
    f"`copies 3` is in force on {len(hasty)} of 6 archives; a0's alerts are {A[0].alerts()}; a new object has {len(holders(A, new))} copies",
)
