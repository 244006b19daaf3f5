"""When a gateway saved a log again because the archives had lost a part, `tail --follow` printed all of its rows a second time.
That broke Q194.

Right: each row once, though the follower has been restarted meanwhile. With --control nothing rots.
"""

# Play: 45 s, race

from _known import *

mesh = Mesh()
gauge, ada, log = mesh.gauge, mesh.ada.start(), mesh.logger / "level.csv"
flags = [mesh.logger, "--disk-budget", "1kB"]
append(log, rows(0, 99))
gauge.watch(*flags)
gauge.settle()
lines = []


def follow(bookmarks):
    words = ada.command("tail", "--follow", "--all", "--json", "--bookmarks", "-", "gauge/")
    child = spawn(words, stdin=sp.PIPE, stdout=sp.PIPE)
    child.stdin.write("".join(json.dumps(it) for it in bookmarks).encode())
    child.stdin.close()
    background(lambda: [lines.append(json.loads(line)) for line in child.stdout])
    return child


first = follow([])
append(log, noise(5_000_000))
gauge.settle(2)
count = lambda row: sum(line.get("row") == row.decode().strip() for line in list(lines))
until(lambda: count(log.read_bytes()[-63:]) and "bookmark" in lines[-1], "the follower stands still")
first.kill()
first.wait()
follow(lines[-1:])
gauge.watch(*flags)
until(lambda: not list(gauge.dir.glob("data/large/*")), "the gateway keeps its copy", 150)
gauge.stop()
mesh.spread()
for large in list(mesh.root.glob("a[0-9]/data/large/*")) * FAULT:
    flip(large)
for archive in mesh.A:
    archive.may("verify")
mesh.settle()
gauge.watch(*flags)
for _ in range(4):
    time.sleep(2)
    sync = gauge.may("sync", "--timeout", "10s")
append(log, rows(100, 100))
gauge.settle_beside_a_loss()
until(lambda: count(rows(100, 100)), "the follower stands still")
places = collections.Counter((it["offset"], it["row"]) for it in lines if it.get("ended"))
is_wrong = set(places.values()) != {1} or count(rows(0, 0)) != 1
verdict(is_wrong, f"{len(places)} rows are printed as {places.total()} lines")
