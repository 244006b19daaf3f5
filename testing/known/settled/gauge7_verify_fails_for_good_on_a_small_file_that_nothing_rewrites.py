"""After one bad sector in a small file, `verify` exits 3 for good, with no alert and no cure, though no data is damaged.

Both copies of a small file lie in one sector. `SmallFiles::check` (node/src/verify.rs) gives up such a file only if the
engine has it in memory (`gives_up_file`). Nothing rewrites or deletes the others. `duties` is one, on any machine whose node
runs, and so is a laptop's `carried-announced`. Restarts do not help. Until a restart, the same goes for `roster`, `orders`,
`mailbag` and `spending`, which a running node could write again from memory.

That breaks Q70 and P20: damage is mended, and a machine that is well passes. It would be right to report it once, and give
the file up, as happens to the control's file `witnesses`.
"""

# Play: 30 s, steady

from _known import *

mesh = Mesh()
gauge = mesh.gauge
gauge.put("level.txt", b"1")
gauge("sync")
gauge.start()("sync")
file = gauge.dir / "data/files" / ("duties" if FAULT else "witnesses")
assert file.stat().st_size <= 4096
overwrite(file, 0, os.urandom(file.stat().st_size))
assert gauge.may("verify").rc == 3
gauge.restart()
is_mended = within(20, lambda: gauge("sync") and gauge.may("verify").rc == 0)
verdict(not is_mended, f"after a restart and more syncs, verify: {said(gauge.may('verify'))}; alerts {gauge.alerts()}")
