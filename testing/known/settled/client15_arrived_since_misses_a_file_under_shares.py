"""Under shares, `ls --arrived-since T` misses a file that two archives had while a certain `ls` at T lacked it.

That breaks B14 and P33. Right: each try lists that file, and not the one that was announced before T. With --control
nothing is cut off, and the file is saved just after T.
"""

# Play: 40 s, race

from _session import is_connected
from _share import *

A = [archive(f"a{i}") for i in range(7)]
lap, [gauge] = mesh(A, 3)
first = gauge.start().put("first", b"1", "--wait")
near = sorted(holders(A, first), key=lambda a: not is_connected(gauge.p, a.dir))[:2]
far = [a for a in A if a not in near]
if FAULT:
    for a in far:
        a.stop()
    flood = gauge.put("flood", b"2")
    assert within(60, lambda: set(holders(A, flood)) == set(near))
    gauge.stop()
    for a in near:
        a.p.send_signal(signal.SIGSTOP)
    for a in far:
        a.start()
    assert within(60, lambda: lap("ls", ok=False).rc == 0)
time.sleep(6)
looked_at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
assert b"flood" not in lap("ls").out
time.sleep(1)
for a in near:
    a.p.send_signal(signal.SIGCONT)
if not FAULT:
    flood = gauge.put("flood", b"2", "--wait")
assert within(60, lambda: len(holders(A, flood)) >= 3 and b"flood" in lap("ls", ok=False).out)
tries = [lap("ls", "--arrived-since", looked_at).out for _ in range(20)]
missed, stale = sum(b"flood" not in it for it in tries), sum(b"first" in it for it in tries)
verdict(missed or stale == len(tries), f"of 20 listings, {missed} lack the new file, and {stale} have the old one")
