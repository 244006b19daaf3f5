"""Every archive has moved a watched file to its bucket, which is slow, but sound. The file's next change was called an orphan after
a minute, `sync` exited with 3, and the whole file crossed the radio again.

A signer's reading of a base took bytes that were still on their way for unreadable, and then began again from the start. It got
through only if all of the base was in the cache at once.

Right: only the change is sent. With --control the bucket is fast.
"""

# Play: 80 s, steady

from _known import *

from testing.known.bucket import Bucket


class Slow(Bucket):
    lag_s = 0

    def answer(self, key, body):
        time.sleep(self.lag_s)
        with suppress(OSError):
            super().answer(key, body)


def give_buckets(mesh):
    for archive in mesh.A:
        archive.configure(f'cold-store = "s3://river/{archive.name}"', 'hot-bytes = "1kB"')


os.environ.update(Slow.serve())
mesh = Mesh(prepare=give_buckets)
gauge, file, table = mesh.gauge, mesh.logger / "table.bin", bytearray(os.urandom(8_000_000))
gauge.watch(mesh.logger)
gauge.deliver(file, table), gauge("sync", limit=300), mesh.spread()
until(lambda: not any(list(it.dir.glob("data/large/*")) for it in mesh.A), "the file does not move", 300)
for archive in mesh.A:
    archive.restart()
mesh.settle()
Slow.lag_s = 5 if FAULT else 0
before = gauge.status()["link"]["sent"]
table[1000:1008] = b"the last"
gauge.deliver(file, table)
began = time.monotonic()
sync = gauge.may("sync", limit=600)
print(f"The sync took {time.monotonic() - began:.0f} s.")
sent, Slow.lag_s = gauge.status()["link"]["sent"] - before, 0
read = mesh.ada.may("get", "gauge/table.bin", limit=300)
verdict(
    sync.rc != 0 or sent > 1_000_000 or read.out != table,
    f"{sent} bytes were sent; sync: {said(sync)}; get: {said(read)}",
)
