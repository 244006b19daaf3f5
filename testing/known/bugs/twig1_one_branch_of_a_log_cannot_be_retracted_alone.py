"""A card is put back, so a log has two listed files. Retracting it by its own name also hides the other card's branch, with the row that only that has.

Right: the other branch stays listed.
"""

# Play: 15 s, steady

from _known import *

mesh = Mesh()
gauge, ada, log = mesh.gauge, mesh.ada, mesh.logger / "level.csv"


def send(text):
    log.write_bytes(text)
    gauge.watch(mesh.logger)
    gauge.settle()
    gauge.stop()


send(rows(0, 9))
image = gauge.image()
send(rows(0, 10))
gauge.restore(image)
send(rows(0, 9) + rows(20, 21))
names = lambda: [it["name"] for it in ada.j("ls", "--names", "gauge/")]
(aside,) = [it for it in names() if "~" in it]
run = ada.may("retract", "gauge/level.csv")
verdict(names() != [aside], f"{said(run)}, and {names()} are listed")
