"""A laptop that last synced while the mesh had two archives gets a certain "not found" from those, of a confirmed
write.

A mesh begins with two archives, and the laptop `ben`. Those three are cut off from the rest, as an office is when its
line is down. The admin admits five more archives, and a gateway's `put --wait` exits 0 with those alone: the first list
of three or more is signed by the founder, with no hand-over from the two. `ben` asks the two archives that it knows,
and is told that the file "was not found" (exit 1). Its `ls` is empty, with exit 0 and no warning.

That breaks P32, P33 and DESIGN.md's "a laptop that knows an old list must not get a certain answer from archives that
the others have left behind". Nobody was removed or forced out. Right would be for `put --wait` to exit 3 until the
earlier archives have heard, or for the reads to exit 3 or warn.

With --control the mesh begins with three archives.
"""

# Play: 5 s, race

from _core import *

ada = found(proxied=True)
office = enrol(ada, "archive", ["a1", "a2"] + ([] if FAULT else ["a3"]), proxied=True)
for it in office:
    it.start()
(ben,) = enrol(ada, "analyst", ["ben"], proxied=True)
ada("sync"), ben("sync")

ada.link.block(office)
rented = enrol(ada, "archive", [f"b{n}" for n in range(1, 6)], proxied=True)
(gauge,) = enrol(ada, "gateway", ["gauge"], proxied=True)
split(office + [ben], rented + [ada, gauge])
for it in rented:
    it.start()
try:
    put = gauge("put", "--wait", "--name", "level.csv", "-", data=b"1.42", ok=False, limit=40).rc
except sp.TimeoutExpired:
    put = None

read, listing = ben("get", "gauge/level.csv", ok=False), ben("ls", ok=False)
is_short = listing.rc == 0 and not listing.err and b"level.csv" not in listing.out
verdict(
    put == 0 and (read.rc == 1 or is_short),
    f"put --wait exits {put}; get exits {read.rc} with {read.err[:60]!r}; ls exits {listing.rc} with {listing.out!r} and the warning {listing.err[:60]!r}",
)
