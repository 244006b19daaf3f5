"""In a mesh that an earlier release founded, new archives can elect a first list all over again, and reads then miss
everything.

The mesh was founded by 090a275, and has long been upgraded. Its three archives have their list, and a file is confirmed
by `put --wait`. Then a3 loses its disk, and a1 and a2 are switched off for a while. Meanwhile four more archives and a
laptop are admitted. None of the five that run has the list, so they take the mesh for one that has only just been
upgraded. They are "all but two", so they vote for a first list, with no hand-over from the true one. The new laptop is
told that the file "was not found" (exit 1), and its `ls` is empty, with exit 0 and no warning.

That breaks P32, P33, P34 and B15, with one lost disk and two dark archives. Right would be for the reads to exit 3.

With --control the present release founds the mesh.
"""

# Play: 5 s, race

from _core import *
from _needs import old

ada = Node("ada")
founder = old("090a275") if FAULT else BIN
sp.run([founder, "--dir", ada.dir, "init", "--name", "ada", "--json"], check=True, capture_output=True)
a1, a2, a3 = first = enrol(ada, "archive", ["a1", "a2", "a3"])
(gauge,) = enrol(ada, "gateway", ["gauge"])
for it in first:
    it.start()
settle(ada, first)
gauge.put("level.csv", b"1.42", "--wait")
assert ada("get", "gauge/level.csv").out == b"1.42"

for it in first:
    it.stop()
shutil.rmtree(a3.dir / "data")
more = enrol(ada, "archive", ["b1", "b2", "b3", "b4"])
(ben,) = enrol(ada, "analyst", ["ben"])
for it in [a3] + more:
    it.start()
within(20, lambda: all(it.status()["reads"]["certain"] for it in more))

read, listing = ben("get", "gauge/level.csv", ok=False), ben("ls", ok=False)
is_short = listing.rc == 0 and not listing.err and b"level.csv" not in listing.out
verdict(
    read.rc == 1 or is_short,
    f"get exits {read.rc} with {read.err[:60]!r}; ls exits {listing.rc} with {listing.out!r} and the warning {listing.err[:60]!r}",
)
