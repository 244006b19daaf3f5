"""A hostile archive sends the gateway that visits it messages that mean nothing, as fast as its line goes. The gateway
reads them all, so they spend its `--monthly-budget`. It then sends no data until next month, even once that archive is
removed; the cure is a visit to the station. THREAT_MODEL.md says that an archive only "slows" the mesh. With no budget
set, the same costs 3 cents a megabyte, without end.

Right: a gateway hangs up on an archive that sends much that it did not ask for, and keeps its budget for its data.
"""

import time

from ..hostile import Seized, first_choice
from ..keys import id_of
from ..links import in_background
from ..mesh import Mesh, alerts
from ..outcome import FAULT, said, until, verdict, within

BUDGET = 5_000_000


class Liar(Seized):
    def on_Visit(self, line, nonce, *_):
        self.welcome(line, nonce, True)
        if FAULT:
            in_background(self.babble, line)

    def babble(self, line):
        for _ in range(1000):
            line.say("Unreachable", [bytes(32)] * 1000)
            time.sleep(0.01)


with Mesh() as mesh:
    (gauge,) = mesh.usual(archives=4)
    seized = first_choice(gauge, mesh.archives)
    liar = Liar(seized)
    until(lambda: len(liar.to_archives()) == 3, "the honest archives do not dial")
    gauge.start("--monthly-budget", str(BUDGET))
    until(lambda: id_of(gauge) in liar.lines, "the gateway does not visit the liar")
    within(60, lambda: "budget_spent" in alerts(gauge))
    liar.end()
    mesh.admin.call("remove", seized.name, "--yes")
    gauge.put("level.csv", b"1.42\n")
    run, status = gauge.call("sync", "--timeout", "30s", check=False), gauge.status()
    spent = status["link"]["sent"] + status["link"]["received"]
    print(f"the link has cost {spent} bytes, of a budget of {BUDGET}; alerts {alerts(gauge)}; sync: {said(run)}")
    verdict(
        spent < BUDGET and status["objects"]["unreplicated"] == 0,
        "an archive has spent the gateway's budget, and nothing is replicated after its removal",
        is_race=True,
    )
