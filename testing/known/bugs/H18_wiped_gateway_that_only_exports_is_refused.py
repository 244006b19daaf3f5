"""A gateway with no link, whose `data` is empty at each boot and which imports nothing, adds a run to its log with each
file that it exports. Once there are 2,048, all its further files are refused.

Right: every file is taken. (--control: it keeps its disk, for fewer boots.)
"""

# Play: 600 s, steady, heavy

import shutil
from concurrent.futures import ThreadPoolExecutor

from ..mesh import Mesh, alerts
from ..outcome import FAULT, said, verdict

BOOTS, CARRIED = 2064 if FAULT else 48, 16

with Mesh() as mesh:
    (gauge,), archive = mesh.usual(), mesh.archives[0]
    mesh.small_disk("boots", 1 << 28)

    def boot(number):
        node, stick = gauge, mesh.root / f"boots/{number}.stick"
        if FAULT:
            node = mesh.node(f"boots/{number}")
            shutil.copytree(gauge.dir, node.dir, ignore=shutil.ignore_patterns("data"))
        node.put(f"{number}.csv", b"1.42\n")
        node.call("export", stick)
        if FAULT:
            shutil.rmtree(node.dir)
        return stick

    def carry(first):
        return archive.call("import", "--timeout", "20s", *map(boot, range(first, first + CARRIED)), check=False)

    # An empty disk knows nothing of the boots before it, so several can be played at once.
    with ThreadPoolExecutor(8 if FAULT else 1) as pool:
        runs = list(pool.map(carry, range(0, BOOTS, CARRIED)))
    refused = [run for run in runs if run.returncode]
    verdict(not refused, f"an import gives {said((refused or runs)[-1])}, and the archive has {alerts(archive)}")
