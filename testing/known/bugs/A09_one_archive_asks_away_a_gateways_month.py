"""A hostile archive asks the gateway that visits it for its spare copies, again and again, as if it had lost them. The
gateway sends them each time, so they spend its `--monthly-budget`. It then sends no data until next month, even once
that archive is removed. THREAT_MODEL.md says that an archive only "slows" the mesh.

Right: what one archive can make a gateway send is bounded, and the budget is kept for new data.
"""

import os

from ..hostile import Seized, first_choice
from ..keys import id_of
from ..mesh import Mesh, alerts
from ..outcome import FAULT, said, until, verdict, within

BUDGET = 5_000_000


class Liar(Seized):
    def on_Visit(self, line, nonce, runs, *_):
        self.welcome(line, nonce, True)
        if FAULT and runs:
            self.want = [0, line.peer, runs[0], runs[0][:2], False, True, 1 << 20]
            self.on_Served(line)

    def on_Served(self, line, *_):
        line.say("Want", self.want)


with Mesh() as mesh:
    (gauge,) = mesh.usual(archives=4)
    gauge.put("photo.jpg", os.urandom(200_000), "--wait")
    seized = first_choice(gauge, mesh.archives)
    liar = Liar(seized)
    until(lambda: len(liar.to_archives()) == 3, "the honest archives do not dial")
    gauge.start("--monthly-budget", str(BUDGET))
    until(lambda: id_of(gauge) in liar.lines, "the gateway does not visit the liar")
    within(30, lambda: "budget_spent" in alerts(gauge))
    liar.end()
    mesh.admin.call("remove", seized.name, "--yes")
    gauge.put("level.csv", b"1.42\n")
    run, status = gauge.call("sync", "--timeout", "30s", check=False), gauge.status()
    spent = status["link"]["sent"] + status["link"]["received"]
    print(f"the link has cost {spent} bytes, of a budget of {BUDGET}; alerts {alerts(gauge)}; sync: {said(run)}")
    verdict(
        spent < BUDGET and status["objects"]["unreplicated"] == 0,
        "an archive has spent the gateway's budget, and nothing is replicated after its removal",
    )
