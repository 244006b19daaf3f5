"""A watched file's last version went as a delta. The gateway restarts, the file is deleted, and a new one is saved whole under its
name. An admin then retracts the first version. Every `sync` exits with 3 from then on, though the name reads well.

docs/INTERFACE.md has it do so only "until that file is saved again". The cause: since a start, `Memos::forget_files`
(node/src/save/deltas/memos/mod.rs) leaves a stub with no name for any delta, so no later version ends it.

Right: `sync` exits with 0. With --control the gateway does not restart.
"""

# Play: 20 s, race

from _known import *

mesh = Mesh()
gauge, ada, file = mesh.gauge, mesh.ada.start(), mesh.logger / "table.bin"


def write(data):
    (mesh.root / "new").write_bytes(data)
    (mesh.root / "new").rename(file)
    until(lambda: ada.may("get", "gauge/table.bin").out == data, "it is not saved", 90)


gauge.watch(mesh.logger)
table = os.urandom(300_000)
write(table), write(b"x" + table[1:-1] + b"y"), gauge.settle()
first = ada.j("ls", "--objects", "gauge/")[0]["id"]
if FAULT:
    gauge.watch(mesh.logger)
file.unlink()
time.sleep(2)
write(os.urandom(300_000))
ada("retract", first)
syncs = [gauge.may("sync") for _ in range(4)]
read = ada.may("get", "gauge/table.bin")
verdict(syncs[-1].rc, f"syncs exit {[it.rc for it in syncs]}: {syncs[-1].err[:80]}; get exits {read.rc}")
