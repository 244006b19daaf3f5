"""A follower, a query and a Parquet dataset each have every row once, though the dataset's writer is killed again
and again, and the gateway's card is put back from an image, and then wiped.
"""

# Play: 40 s, steady

import datetime
import json
import random
import subprocess
import time

import pyarrow.parquet

from testing.known.mesh import PROGRAM, Mesh, image, restore, wipe
from testing.known.outcome import PATIENCE_S, expect, verdict, within

HEADER = "time,number\n"
STEP = 2000

dice = random.Random(0)


def rows(numbers):
    return "".join(f"{datetime.datetime(2026, 1, 1) + datetime.timedelta(hours=it)},{it}\n" for it in numbers)


with Mesh() as mesh:
    (gauge,) = mesh.usual()
    log, dataset, printed, count = mesh.folder() / "level.csv", mesh.root / "dataset", mesh.root / "printed", 0
    command = [PROGRAM, "--dir", mesh.admin.dir, "rows", "*/level*"]

    def start():
        gauge.start("--watch", log.parent, "--watch-gather-for", "0s")

    def add_rows():
        global count
        with open(log, "a") as file:
            file.write(rows(range(count, count + STEP)))
        count += STEP
        gauge.call("sync")
        for _ in range(4):
            with subprocess.Popen([*command, "-o", f"{dataset}/"], stdout=subprocess.DEVNULL) as writer:
                time.sleep(dice.uniform(0, 0.4))
                writer.kill()
            months = map(pyarrow.parquet.read_table, dataset.glob("*/*.parquet"))
            kept = [it for month in months for it in month["number"].to_pylist()]
            expect(len(kept) == len(set(kept)), "a killed writer leaves a row twice")

    log.write_text(HEADER)
    mesh.admin.start()
    start()
    with open(printed, "w") as output:
        follower = subprocess.Popen([*command, "--follow", "--json"], stdout=output)
    add_rows()
    gauge.stop()
    old_card = image(gauge)
    start()
    add_rows()
    gauge.stop()
    restore(gauge, old_card)
    start()
    add_rows()
    log.write_text(HEADER + rows(range(count - 500, count)))
    add_rows()
    gauge.stop()
    wipe(gauge)
    start()
    add_rows()

    def followed():
        return sorted(json.loads(line)["number"] for line in printed.read_text().split("\n")[:-1])

    within(PATIENCE_S, lambda: len(followed()) >= count)
    mesh.admin.call("rows", "*/level*", "-o", f"{dataset}/", "--stale")
    found = {
        "the follower": followed(),
        "the query": [it["number"] for it in mesh.admin.lines("rows", "*/level*", "--stale")],
        "the dataset": sorted(pyarrow.parquet.read_table(dataset)["number"].to_pylist()),
    }
    follower.kill()
    wrong = {who: len(numbers) for who, numbers in found.items() if numbers != list(range(count))}
    verdict(not wrong, f"of {count} rows, these have others: {wrong}")
