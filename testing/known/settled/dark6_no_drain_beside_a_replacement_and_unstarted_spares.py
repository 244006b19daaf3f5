"""One of three archives is dead and its replacement is up, yet no gateway sends, since other newcomers have not
started.

Four newcomers are admitted, and only the last is started. Three archives are `ready`, and reads are certain. The
gateway raises `too_few_answer`, and its data stays on its card. At 3246982c it got three copies. With --two, two of
four are dead, and both replacements are up.

That breaks P6 and P25. Right: the object gets three copies. With --control only the one replacement is admitted.
"""

# Play: 60 s, race

from _share import *

TWO = "--two" in sys.argv
A = [archive(f"a{i}", None) for i in range(3 + TWO)]
lap, [gauge] = mesh(A, 0)
gauge.put("old", b"1", "--wait")
for a in A[: 1 + TWO]:
    a.stop(9)
assert within(60, lambda: all("holders_dark" in a.alerts() for a in A if a.p))
time.sleep(5)
if FAULT and not TWO:
    enrol(lap, "archive", [archive(f"spare{i}", None) for i in range(3)])
A += [a.start() for a in enrol(lap, "archive", [archive(f"new{i}", None) for i in range(1 + TWO)])]
settle(lap, A)
id = gauge.put("new", b"2")
r = gauge("sync", "--timeout", "30s", ok=False)
verdict(
    len(holders(A, id)) < 3, f"the object is on {holders(A, id)}; reads: {lap.status()['reads']}; `sync`: {r.err[:100]}"
)
