"""A gateway's memory grows with every file in its watched folder, and the time to take them in grows with the square of
their number.

A logger writes one small file a minute, and nothing deletes them. With 110,000 files, which is eleven weeks, the
gateway has passed 32 MiB, and it grows by about 150 bytes a file. The watcher also lists the whole folder again for
each 512 files that it takes up, so ten times the files cost some forty times the processor time at a first start.

That breaks P111. Right: it stays within 32 MiB. With --control there are 11,000 files. A run takes about five minutes.
"""

# Play: 600 s, race, heavy

from _stress import *

ada, [gauge], archives = mesh()
count = 110_000 if FAULT else 11_000
for n in range(count):
    at = 1_780_000_000 + 60 * n
    os.makedirs(folder := f"{ROOT}/logger/{n // 1440}", exist_ok=True)
    with open(path := f"{folder}/reading-{n:08}.csv", "w") as file:
        file.write(f"time,level\n{time.strftime('%Y-%m-%d %H:%M:%S', time.gmtime(at))},{random.randrange(9999)}\n")
    os.utime(path, (at, at))
gauge.start("--watch", ROOT / "logger")
gauge("sync", limit=1500)
assert archives[0].status()["objects"]["held"] == count
_, peak, _, seconds = usage(gauge)
verdict(peak > 32, f"{count} files: the gateway's peak is {peak} MiB, and it took {seconds:.0f} s of processor time")
