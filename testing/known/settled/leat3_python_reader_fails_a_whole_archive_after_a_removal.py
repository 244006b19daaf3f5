"""The Python reader exits with 3 on an archive that lacks nothing, once a gateway that had told of a loss is removed. It says
that the gateway "has no batch that ends at" some place. The loss was written off, and `recover read` exits with 0.
So after a failing card and a retirement, that reader calls every archive incomplete for good.

A removal trusts the gateway's accounts of losses too, whose positions are in the loss log. `Dataset._trusted`
(tools/reader/blindmesh_reader/dataset.py) looks for those tips among the batches of objects alone.

That breaks "A loss that an admin has written off only warns" in tools/reader/README.md. Right: exit 0.
With --control the gateway is not removed.
"""

# Play: 15 s, race

from _known import *

mesh = Mesh()
ada, gauge = mesh.ada, mesh.gauge
gauge.put("level.txt", b"1.42", "--wait")
gauge.put("flood.jpg", os.urandom(20_000))
rot_unsent(gauge)
gauge.start()
gauge.may("verify")
gauge("write-off")
gauge.put("flow.txt", b"7.5", "--wait")
gauge("sync")
ada("write-off", "gauge", "--yes")
if FAULT:
    ada("remove", "gauge", "--not-stolen", "--unclosed", "--yes")
mesh.spread()
archive, phrase = mesh.A[0], mesh.phrase.read_bytes()
archive("recover", "read", "--stale", "--from", archive.dir, "--output", mesh.root / "rescued", data=phrase)
command = [sys.executable, "-B", "-m", "blindmesh_reader", "--out", mesh.root / "read", archive.dir]
run = sp.run(command, input=phrase, capture_output=True, cwd=os.environ.get("BLINDMESH_READER", "tools/reader"))
assert run.returncode in (0, 3), run.stderr
verdict(run.returncode == 3, f"the Python reader exits {run.returncode}: {run.stderr.decode()[:400]}")
