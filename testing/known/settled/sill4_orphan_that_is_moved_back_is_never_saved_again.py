"""A watched file is moved out of its folder, the version that its last delta rests on is retracted, and the file is moved back.
It is never saved again, and cannot be read. Each `sync` fails, and says that files in a watched folder go again by themselves.
`put` refuses its name. With --early the file is back before the retraction, and `sync` then exits with 0.

That breaks P6. The cause: `Memos::forget_files` (node/src/save/deltas/memos/mod.rs) leaves only a stub with no name, which
`take_orphaned_files` never gives to the watcher. The file gets its old cursor back, which has all of it for saved.

Right: it goes whole once it is back. With --control it stays in the folder.
"""

# Play: 20 s, race

from _known import *

mesh = Mesh()
gauge, ada, table = mesh.gauge, mesh.ada.start(), bytearray(os.urandom(300_000))
file, away = mesh.logger / "table.bin", mesh.root / "away"
gauge.watch(mesh.logger)
for _ in range(2):
    table[:50] = os.urandom(50)
    away.write_bytes(table)
    away.rename(file)
    until(lambda: gauge.settle() and ada.may("get", "gauge/table.bin").out == table, "it is not saved")
first = ada.j("ls", "--objects", "gauge/")[0]["id"]
if FAULT:
    file.rename(away)
if FAULT and "--early" in sys.argv:
    gauge.settle(2), gauge.settle()
    away.rename(file)
    gauge.settle(2)
ada("retract", first)
time.sleep(3)
if away.exists():
    away.rename(file)
is_read = within(12, lambda: gauge.may("sync") and ada.may("get", "gauge/table.bin").out == table)
sync, put = gauge.may("sync"), gauge.may("put", "--name", "table.bin", "-", data=table)
verdict(not is_read, f"it reads: {is_read}; sync: {said(sync)}; put: {said(put)}")
