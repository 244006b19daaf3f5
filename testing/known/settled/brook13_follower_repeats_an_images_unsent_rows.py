"""A card's image has unsent rows of a log. The card goes on, the log is copied and truncated, and all is sent. Once the image was put
back, `tail --follow` printed those rows again.

Right: each row once. With --control the image has no unsent rows.
"""

# Play: 25 s, race

from _known import *

mesh = Mesh()
mesh.ada.start()
gauge, log = mesh.gauge, mesh.logger / "level.csv"
lines = mesh.ada.follow("tail", "--follow", "--all", "gauge/")
no_link = ["--proxy", "socks5://127.0.0.1:9"] * FAULT


def add(first):
    append(log, rows(first, first + 19))
    time.sleep(1)


gauge.watch(mesh.logger, *no_link)
add(0), add(20)
gauge.stop()
image = gauge.image()
gauge.watch(mesh.logger, *no_link)
time.sleep(1)
shutil.copy(log, f"{log}.1")
os.truncate(log, 0)
add(40), add(60)
gauge.watch(mesh.logger)
until(lambda: gauge.settle() and len(lines) == 80, "the rows are not printed once")
gauge.restore(image)
gauge.watch(mesh.logger)
add(80)
until(lambda: gauge.settle() and len({it["row"] for it in lines}) == 100, "the last rows are not printed")
time.sleep(3)
assert set(mesh.tally()[0].values()) == {1}, "the listing has rows twice"
names = collections.Counter((it["name"], it["file"][:6]) for it in lines)
verdict(len(lines) > 100, f"100 rows were printed as {len(lines)} lines: {dict(names)}")
