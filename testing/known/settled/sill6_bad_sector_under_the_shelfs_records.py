"""A watched folder has over 16,384 files, and one sector under the shelf's records takes a quarter of a second to fail.

Right: a file that stays for 8 seconds is saved. With --control no sector is bad.
"""

# Play: 100 s, race, heavy

from _known import *

from testing.known.card import Card


class SlowToFail(Card):
    def _answer(self, *request):
        before, answer = self.failed_reads, super()._answer(*request)
        time.sleep(0.25 * (self.failed_reads - before))
        return answer


mesh = Mesh()
gauge = mesh.gauge
for n in range(17_000):
    (path := mesh.logger / f"reading-{n:05}.csv").write_bytes(rows(n, n))
    os.utime(path, (1_780_000_000 + 300 * n,) * 2)
with SlowToFail(mesh.root / "card", size=200 << 20) as card:
    gauge.dir = shutil.copytree(gauge.dir, card.path / "gauge")
    gauge.start("--watch", mesh.logger, "--watch-interval", "1s")("sync", limit=300)
    time.sleep(8)
    gauge("sync", limit=300)
    unnamed = []
    for link in Path(f"/proc/{gauge.p.pid}/fd").iterdir():
        with suppress(OSError):
            "watch/#" in os.readlink(link) and unnamed.append(link)
    records = max(unnamed, key=os.path.getsize)
    FAULT and card.bad.add(card.block_of(records, 400 << 10))
    with open(records, "rb") as file:  # As on a machine with little memory.
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    time.sleep(3)
    (mesh.logger / "event.csv").write_bytes(rows(20_000, 20_001))
    time.sleep(8)
    (mesh.logger / "event.csv").unlink()
    time.sleep(15)
    failed, card.bad = card.failed_reads, set()
    gauge("sync")
    alerts = gauge.alerts()
    gauge.stop(9)
read = mesh.ada.may("get", "gauge/event.csv")
verdict(read.rc, f"after {failed} failed reads of one sector, alerts are {alerts}, and get: {said(read)}")
