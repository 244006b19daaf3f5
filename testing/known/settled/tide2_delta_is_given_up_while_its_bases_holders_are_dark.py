"""Under shares, with a third of the archives dark, a file that is put again is given up, and `sync` then exits 0.

The three holders of yesterday's version are off, and six of nine archives are well. The gateway has restarted since, as
one does that runs only to sync. It has just heard from a live archive, and still saves today's version as a delta.
`put --wait` stands still for 40 s and fails. The next `sync` exits 0 in silence, though that write was never confirmed
and nobody can read it. The whole file would have been confirmed and read at once. That breaks Q5, Q46, P4 and P34.

Right: `put --wait` succeeds and the file reads, as when the new version shares nothing with the old (--control).
"""

# Play: 60 s, race

from _share import *

A = [archive(f"a{i}") for i in range(9)]
lap, [gauge] = mesh(A, 3)
old = os.urandom(40_000)
base = gauge.put("table.bin", old, "--wait")
time.sleep(3)
dark = holders(A, base)
assert len(dark) == 3
for it in dark:
    it.stop()
gauge("sync")
new = (old if FAULT else os.urandom(40_000)) + b"a new reading"
put = gauge("put", "--wait", "--name", "table.bin", "-", data=new, ok=False)
sync, read = gauge("sync", "--timeout", "10s", ok=False), lap("get", "gauge/table.bin", ok=False)
verdict(
    put.rc or read.out != new,
    f"`put --wait` exits {put.rc}: {put.err[:100]}; `sync` exits {sync.rc}; `get` exits {read.rc}: {read.err[:100]}",
)
