"""Every stored copy of a confirmed file is lost, which the archives have found and told the gateway, while the logger's
own copy is still in the folder. `watch-delete` then deletes that last copy. That breaks B16 and Q402.

Right: it is saved again, or kept. In --control nothing is lost.
"""

# Play: 20 s, race

from _known import *

mesh = Mesh()
gauge, file, data = mesh.gauge, mesh.logger / "survey.bin", os.urandom(3_000_000)
file.write_bytes(data)
with open(file, "rb"):
    gauge.watch(mesh.logger, "--watch-delete", "--watch-finished-after", "1s")
    gauge.settle(1.5)
    mesh.spread()
    time.sleep(1)
    for large in mesh.root.glob("*/data/large/*") if FAULT else []:
        flip(large)
    for node in [*mesh.A, gauge]:
        node.may("verify")
    syncs = [time.sleep(4) or gauge.may("sync", "--timeout", "20s").rc for _ in range(3)]
is_deleted = within(15, lambda: not file.exists())
read = mesh.ada.may("get", "gauge/survey.bin")
verdict(
    is_deleted and read.out != data,
    f"an archive's alerts {mesh.A[0].alerts()}; syncs exit {syncs}; deleted: {is_deleted}; get: {said(read)}",
)
