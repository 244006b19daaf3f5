"""More `get` commands than a laptop has room for are read in step, as `sort -m` reads them. Those beyond the 128th stall,
drop what they have fetched, and fetch it again.

Right: each ends, with exactly its bytes. With --control there are four.
"""

# Play: 15 s, race

from _known import *

mesh = Mesh()
files = [os.urandom(1_200_000), os.urandom(600_000).hex().encode()]
mesh.gauge.start()
for n, data in enumerate(files):
    mesh.gauge.put(f"{n}.raw", data, "--wait")
ada = mesh.ada.start()
clients = range(160 if FAULT else 4)
readers = [spawn(ada.command("get", f"gauge/{n % 2}.raw", f"--range={n}-"), stdout=sp.PIPE) for n in clients]
steps = [[it.stdout.read(150_000) for it in readers] for _ in range(9)]
wrong = [n for n in clients if b"".join(step[n] for step in steps) != files[n % 2][n:] or readers[n].wait() != 0]
verdict(wrong, f"these reads failed, or gave other bytes: {wrong}")
