"""A gateway has as many open orders as it keeps, so it refuses the question of `diagnose`. The office gets no diagnosis (P139).

Right: it answers. With --control it has only a few.
"""

# Play: 30 s, race

from _known import *

mesh = Mesh()
ada, gauge = mesh.ada.start(), mesh.gauge.start("--sync-interval", "1s")
gauge("sync"), ada("sync")
for number in range(40 if FAULT else 3):
    ada("set", "gauge", f"monthly-budget={100 + number}MB", "--for", f"{100 - number}h")
gauge("sync"), ada("sync")
run = ada.may("diagnose", "gauge")
verdict(run.rc, f"diagnose: {said(run)}")
