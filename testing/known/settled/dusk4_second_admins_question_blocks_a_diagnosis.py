"""Two admins asked a sleeping gateway for a diagnosis. The first got none until the second had fetched his, or for a week.

Right: each gets an answer. With --control only one asks.
"""

# Play: 10 s, steady

from _known import *

mesh = Mesh()
ada, ben, gauge = mesh.ada, mesh.analyst("ben", "--admin"), mesh.gauge
gauge("sync")
for admin in [ada, ben][: 1 + FAULT]:
    admin("sync"), admin.may("diagnose", "gauge", "--timeout", "0s")
gauge.start()("sync")
runs = [admin.may("diagnose", "gauge") for admin in (ada, ben)]
verdict(any(run.rc for run in runs), "; ".join(map(said, runs)))
