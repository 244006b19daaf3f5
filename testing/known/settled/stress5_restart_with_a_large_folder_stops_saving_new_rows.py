"""After every restart, a gateway with a large watched folder leaves its live logs unwatched for a long time, with no
alert.

The folder has 40,000 old files, all saved long ago, and eight live logs in folders of their own. The node is restarted.
It takes up 512 files at each look, in the order of the listing, and every old file needs its turn again. A live log is
not looked at until its turn comes. Here the loggers add a row each, and ten seconds later, which is twenty intervals,
begin their logs again. Those rows are never saved.

That breaks P58 (every ended row is saved at the next look), P62 and P98. Right: all eight rows can be read. With
--control the node is not restarted. A run takes two to three minutes.
"""

# Play: 600 s, race, heavy

from _stress import *

ada, [gauge], archives = mesh()
stamp = lambda n: time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(1_780_000_000 + 60 * n))
for n in range(40_000):
    os.makedirs(folder := f"{ROOT}/logger/sensor{n % 8}/{n // 1440}", exist_ok=True)
    with open(path := f"{folder}/{n:08}.csv", "w") as file:
        file.write(f"time,level\n{stamp(n)},{random.randrange(9999)}\n")
    os.utime(path, (1_780_000_000 + 60 * n,) * 2)
logs = [f"{ROOT}/logger/sensor{n}/live.csv" for n in range(8)]


def write(minute, mode="a"):
    rows = [f"{stamp(50_000 + minute)},{n},{random.randrange(10**9)}\n" for n in range(8)]
    for log, row in zip(logs, rows):
        with open(log, mode) as file:
            file.write(row)
    return rows


gauge.flags = [
    "--watch",
    ROOT / "logger",
    "--watch-interval",
    "500ms",
    "--watch-gather-for",
    "0s",
    "--watch-logs",
    "*/live.csv",
]
gauge.start()
for minute in range(3):
    write(minute)
    gauge("sync", limit=900)
if FAULT:
    gauge.stop()
    gauge.start()
time.sleep(2)
rows = write(3)
time.sleep(10)
standing = alerts(gauge)
write(4, "w")
began = time.monotonic()
gauge("sync", limit=900)
took = time.monotonic() - began
saved = ""
for n in range(8):
    for it in ada.j("ls", "--versions", f"gauge/sensor{n}/live", limit=300):
        saved += ada("get", it["id"]).out.decode()
lost = [row for row in rows if row not in saved]
verdict(
    lost,
    f"{len(lost)} of 8 rows that stood for 10 s were never saved; alerts {standing}; the next sync took {took:.0f} s and exited 0",
)
