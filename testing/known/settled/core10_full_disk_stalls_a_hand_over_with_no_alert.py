"""One archive's full disk stalls a hand-over that `remove` has allowed, and `put --wait` then fails beside four healthy
archives.

Another program fills the disk of a1, one of four archives. It still answers, but cannot store an announcement. The
admin retires a2 as the handbook says: she admits b1, syncs it, and removes a2 with no `--force`, which exits 0. She
switches a2 off, and admits b2. But the old list is never handed over, since that needs a1 to store, and `remove` took
a1 for able. From then on every `put --wait` exits 3, though four of five members are well. Only an alert
says why.

That breaks DESIGN.md's table, by which two of five archives may be dark for `put --wait`. Right would be for `remove`
to refuse, or for the write to be confirmed.

With --control the disk is not filled. It needs root, for a small file system in a namespace of its own.
"""

# Play: 40 s, race

from _core import *

os.mkdir(f"{ROOT}/a1")
sp.run(["mount", "-t", "tmpfs", "-o", "size=200m,mode=700", "small", f"{ROOT}/a1"], check=True)
atexit.register(sp.run, ["umount", "-l", f"{ROOT}/a1"])
ada, (gauge,), archives = mesh(4)
a1, a2, a3, a4 = archives
gauge.put("level.csv", b"old", "--wait")
assert within(40, lambda: all(it.status()["objects"]["held"] == 1 for it in archives))
a1.stop()
if FAULT:
    sp.run(["cp", "--sparse=never", "/dev/zero", f"{a1.dir}/junk"], stderr=sp.DEVNULL)
a1.start()

enrol(ada, "archive", ["b1"])[0].start()("sync")
removal = ada("remove", "a2", "--yes", "--not-stolen", ok=False)
if removal.rc == 0:
    a2.stop()
enrol(ada, "archive", ["b2"])[0].start()("sync", "--timeout", "20s", ok=False)

put = gauge.may_put("level.csv", b"new", "--wait")
alerts = lambda: [it["code"] for it in a4.status()["alerts"]]
verdict(put.rc, f"remove exits {removal.rc}, and put --wait {put.rc}; a4's alerts are {alerts()}")
