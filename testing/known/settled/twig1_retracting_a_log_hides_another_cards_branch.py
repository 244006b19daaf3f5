"""A card's image is put back, so a log has two listed files: its own name, and an aside one with the first card's last row.

An admin retracts the log by its own name. The aside file went too, with the row that only it has, and nothing said so.
The reverse is refused, since it "would hide both".

Right: the retraction is refused, names the aside file, or leaves it listed. With --control the aside name is retracted.
"""

# Play: 10 s, steady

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
run = ada.may("retract", "gauge/level.csv" if FAULT else aside)
verdict(aside not in names() and aside not in run.err + run.out.decode(), f"{said(run)}, and {names()} are listed")
