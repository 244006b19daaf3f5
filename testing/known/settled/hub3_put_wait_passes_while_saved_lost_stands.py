"""`put --wait` exits 0, without a word, on a gateway whose card has destroyed an earlier file, though nobody has run `write-off`.

A file is saved, and rots before it is sent. The gateway has found that: `saved_lost` stands, and `sync` fails. A later `put --wait`
succeeds, so a script that then deletes all that it had put deletes the last copy.

That breaks P9 (rot "fails `sync`, `put --wait` and `export` until `write-off`") and P3 (a line only once "all saved before it" is
replicated). With --control nothing rots.
"""

from _core import *

ada, (gauge,), archives = mesh(3, proxied=True)
gauge.link.block(archives)
gauge.put("first.bin", os.urandom(40_000))
if FAULT:
    for parity in glob.glob(f"{gauge.dir}/data/outbox/parity-*"):
        os.unlink(parity)
    [log] = [path for path in glob.glob(f"{gauge.dir}/data/outbox/*") if os.path.getsize(path) > 40_000]
    with open(log, "r+b") as file:
        file.seek(20_480), file.write(bytes(512))
gauge.link.block([])
assert (gauge("sync", ok=False).rc != 0) == FAULT
assert ("saved_lost" in json.dumps(gauge.status()["alerts"])) == FAULT

put = gauge.may_put("second.bin", b"second", "--wait")
ada("sync", ok=False)
has_first = b"first.bin" in ada("ls", "gauge/", ok=False).out
verdict(
    put.rc == 0 and not has_first,
    f"`put --wait` exited {put.rc}, saying {put.err!r}; the file saved before it is in the mesh: {has_first}",
)
