"""`recover read` of a sound and complete archive exits 3 for ever, once the handbook's steps have healed it.

An archive's bucket is gone, so the operator follows COLD-STORE.md: deletes `cold`, `cold-segments` and `cold-large`,
and starts the node. It fetches everything again, and `sync`, `verify` and `status --check` pass. But `recover read`
says that the folder is damaged and "may have held anything", even beside every other archive's. Real damage then looks
no different.

That breaks P46, P47 and P108 (exit 3 is for a damaged folder or missing data). It would be right to exit 0. --control
keeps the bucket.
"""

# Play: 10 s, race

from _ops import *

bucket = Minio()
ada, archives = mesh()
(gauge,) = enrol(ada, "gateway", [Node("gauge")])
cold = archives[0]
for _ in range(3):
    gauge.put("a.csv", b"1\n", "--wait"), cold("sync"), cold.stop().start()("sync")
cold.stop().flags = ["--cold-store", "s3://cold/river", "--hot-bytes", "0"]
cold.start()
assert within(30, lambda: not list((cold.dir / "data/segments").iterdir()))
cold.stop().flags[-1] = "1GB"
cold.start()
gauge.put("b.csv", b"2\n", "--wait"), cold("sync")
if FAULT:
    cold.stop().flags = []
    for name in "cold", "cold-segments", "cold-large":
        shutil.rmtree(cold.dir / "data" / name)
    cold.start()
cold("sync"), cold("verify", ok=False), cold("verify")
assert within(60, lambda: cold("status", "--check", ok=False).rc == 0)

read = rescue(archives)
assert read.files == {"gauge/a.csv": b"1\n", "gauge/b.csv": b"2\n"}
verdict(read.rc != 0, f"`recover read` of three sound archives exits {read.rc}: {read.err[:100]!r}")
