"""Another program changes the part of a large upload that an archive has on its disk so far. The archive signs for it all the same,
so `sync` exits 0 for a file with only two sound copies (B2).

Right: it is confirmed only with three. With --control nothing is changed.
"""

# Play: 30 s, race

from _known import *

mesh = Mesh()
mesh.gauge.start("--rate-limit", "300kB").put("film.bin", os.urandom(3_000_000))
spools = lambda: [it for it in mesh.root.glob("a[0-9]/data/spool/*") if it.stat().st_size > 500_000]
until(lambda: len(spools()) == 3, "not every archive has a spool")
# Those that are passed on from the first archive have a longer name.
spool = min(spools(), key=lambda it: len(it.name))
FAULT and overwrite(spool, 100_000, bytes(100_000))
mesh.gauge("sync", "--timeout", "60s")
copies = [it.read_bytes() for it in mesh.root.glob("a[0-9]/data/large/*")]
sound = sum(bytes(100_000) not in copy for copy in copies)
verdict(len(copies) == 3 and sound < 3, f"sync exits 0, and {sound} of the {len(copies)} copies are sound")
