"""`verify` says "Intact" of an archive whose announcements, record of what it has held, and files for gateways have
rotted.

One bit is flipped in the middle of each file of `data/announced`, `data/held` and `data/attachments`. The first is what
makes reads certain, and the first two are how `recover read` knows that data is missing. `verify` exits 0, with the
node running and with it stopped.

That breaks P23 (`verify` checks every byte that a node holds, and exits 3 if any is damaged). It would be right to exit
3 at least once for each. --control flips nothing.
"""

# Play: 10 s, race

from _ops import *

ada, archives = mesh()
(gauge,) = enrol(ada, "gateway", [Node("gauge")])
for number in range(10):
    gauge.put(f"{number}.csv", b"1.42\n", "--wait")
(ROOT / "logger.cr1").write_bytes(os.urandom(100_000))
gauge("sync"), ada("send", "gauge", ROOT / "logger.cr1")

missed = []
for archive, folder in zip(archives, ["announced", "held", "attachments"]):
    archive("sync"), archive.stop().start()("sync")
    paths = [path for path in (archive.dir / "data" / folder).iterdir() if path.stat().st_size]
    assert paths, folder
    for path in paths * FAULT:
        with open(path, "r+b") as file:
            middle = path.stat().st_size // 2
            (
                os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, middle)[0] ^ 4]), middle),
                os.fsync(file.fileno()),
            )
    codes = [archive("verify", ok=False).rc, archive.stop()("verify", ok=False).rc]
    archive.start()
    print(folder, "verify exits", codes)
    missed += [folder] * (FAULT and not any(codes))
verdict(missed, f"`verify` exits 0 on damage in {missed}")
