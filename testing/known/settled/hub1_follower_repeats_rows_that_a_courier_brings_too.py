"""`tail --follow` prints rows a second time when a courier brings a backlog of which the radio had sent the newest
rows.

A gateway with a backlog has a poor link for a moment, and sends its newest rows first. A follower prints them. The link
goes, so a courier fetches the backlog. The courier's file has the same objects in another batch, and the follower
prints them all again. No machine has crashed, and no card was wiped or put back.

That breaks "prints a row twice only after a crash, after a card is wiped or restored, or if an unended row grows" and
P13 ("an object in two batches counts once"). With --control the link does not come up, and the courier brings
everything.
"""

# Play: 5 s, race

from _core import *

ada, (gauge,), archives = mesh(3, proxied=True)
os.mkdir(logger := ROOT / "logger")
flags = "--watch", logger, "--watch-interval", "200ms", "--watch-gather-for", "0s", "--rate-limit", "50kB"


def write(row):
    with open(logger / "level.csv", "a") as file:
        print(row, file=file)


write("2027-01-01 00:00,first")
gauge.start(*flags), ada.start()
gauge("sync")
follower = Node("follower")
follower.p = sp.Popen([BIN, "--dir", ada.dir, "tail", "--follow", "gauge/level.csv"], stdout=open(ROOT / "rows", "w"))
printed = lambda word: open(ROOT / "rows").read().count(word)
assert within(30, lambda: printed("first"))

gauge.link.block(archives)
for number in range(24):
    gauge.put(f"{number}.bin", os.urandom(30_000))
waiting = lambda: gauge.status()["objects"]["unreplicated"]
write("2027-01-01 00:01,newest")
assert within(30, lambda: waiting() >= 25)
if FAULT:
    gauge.link.block([])
    gauge("sync", "--timeout", "1s", ok=False)
    assert within(30, lambda: printed("newest"))
    gauge.link.block(archives)
    assert waiting() > 0
gauge.stop()
write("2027-01-01 00:02,last")
before = waiting()
gauge.start(*flags)
assert within(30, lambda: waiting() > before)

gauge("export", ROOT / "stick")
ada("import", ROOT / "stick")
assert within(40, lambda: printed("last"))
verdict(printed("newest") != 1, f"the follower printed {open(ROOT / 'rows').read().splitlines()}")
