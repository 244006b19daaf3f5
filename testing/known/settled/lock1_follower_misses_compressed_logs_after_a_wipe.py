"""After a gateway's card is wiped, a follower that has yet to see its compressed logs misses all rows of about half of them.

It says "gauge/3.csv.gz has rows of gauge/3.csv.gz too, which were not printed again", and they were never printed. That breaks
Q191 and Q193. The old card's file leaves its rows to the new card's, which has the same time and may have a lower id (`is_older` in
`listed_beside`, cli/src/commands/tail/packed.rs). The new card's is passed over as saved again (`send_packed_rows` in follow.rs).
Right: each row is printed. With --control the card is not wiped.
"""

# Play: 25 s, race

import gzip

from _known import *

DAYS = 12
mesh = Mesh()
mesh.ada.start()
for day in range(DAYS):
    (mesh.logger / f"{day}.csv.gz").write_bytes(gzip.compress(rows(100 * day, 100 * day + 99)))
mesh.gauge.watch(mesh.logger)
until(lambda: mesh.gauge.settle(2) and len(mesh.ada.j("ls", "--names", "gauge/")) == DAYS, "the logs are not saved")
if FAULT:
    mesh.gauge.wipe()
    mesh.gauge.watch(mesh.logger)
    mesh.gauge.settle(4)
lines = mesh.ada.follow("tail", "--follow", "--all", "gauge/")
missing = lambda: set(rows(0, 100 * DAYS - 1).decode().splitlines()) - {it["row"] for it in lines}
within(15, lambda: not missing())
verdict(bool(missing()), f"{len(missing())} of {100 * DAYS} rows were never printed")
