"""With a stolen admin's laptop alone, a thief gives each archive a flood of its own. The operator restates the roster,
and "again" as the handbook says. From the second time on, a restatement's past can be larger than the 5 MiB that a full
roster holds in wait for it. A gateway or an archive in that state hangs up on everyone, for good, and the gateway
publishes nothing more. That breaks "a restatement always fits", and "machines return by themselves": the revocation
does not converge.

Right: every member takes each restatement, and after a few the gateway publishes again.
"""

import time

from ..keys import Key, copy_of, plant, records_of
from ..links import Firewall
from ..mesh import Mesh, alerts, out, restate
from ..outcome import FAULT, until, verdict, within

ARCHIVES, RESTATEMENTS = 8, 6

with Mesh() as mesh:
    archives = mesh.enrol("archive", [f"archive-{n}" for n in range(ARCHIVES)])
    (gauge, away), (tom,) = mesh.enrol("gateway", ["gauge", "away"]), mesh.enrol("analyst", ["tom"], "--admin")
    between = Firewall(archives).guard(*archives)
    for archive in archives:
        archive.start()
    for node in (mesh.admin, tom, gauge):
        node.call("sync")

    # A thief would send them all at the same moment. The cut stands for that, and makes the outcome the same each time.
    between.allow([])
    key, before = Key(tom), records_of(tom)
    for number, archive in enumerate(archives):
        if FAULT or number == 0:
            flood = list(before)
            key.junk(flood, key.heads(before), 4_400_000)
        laptop = copy_of(tom, f"tom-{number}")
        plant(laptop, flood)
        Firewall([archive]).guard(laptop)
        laptop.start()
        until(lambda: "roster_flooded" in alerts(archive), "the flood does not arrive")
        laptop.stop()
    between.allow(archives)
    print("Each archive is flooded. The thief has gone, and every link is up.")

    mesh.admin.start()
    gauge.start("--sync-interval", "2s")
    gauge.put("level.csv", b"1.42\n")
    digests = lambda: {it.status()["roster"]["digest"] for it in [mesh.admin, gauge, *archives]}
    is_well = lambda: len(digests()) == 1 and mesh.admin.call("get", "gauge/level.csv", check=False).stdout == b"1.42\n"
    time.sleep(5)
    for number in range(1, RESTATEMENTS + 1):
        restate(mesh.admin, "--without", "tom")
        has_ended = within(45 if number == RESTATEMENTS else 15, is_well)
        flooded = sum("roster_flooded" in alerts(it) for it in archives)
        print(
            f"Restatement {number}: {len(digests())} different rosters, {flooded} archives flooded, the laptop's "
            f"alerts {alerts(mesh.admin)}, the gateway's {alerts(gauge)},",
            "records:",
            *(len(records_of(it)) for it in [mesh.admin, gauge, *archives]),
        )
        if has_ended:
            break
    print("The gateway has refused:", gauge.status().get("counters", {}).get("refused"))

    print("A gateway that was offline all this time comes back. It may reach only the archives that have every record.")
    Firewall([it for it in archives if len(records_of(it)) == len(records_of(mesh.admin))]).guard(away)
    away.start("--sync-interval", "2s")
    has_returned = within(40, lambda: len(records_of(away)) == len(records_of(mesh.admin)))
    print(
        f"It has {len(records_of(away))} of {len(records_of(mesh.admin))} records "
        f"({sum(map(len, records_of(mesh.admin))):,} bytes), takes these to be removed: {out(away)}, and has the "
        f"alerts {alerts(away)}"
    )
    verdict(has_ended and has_returned, f"after {RESTATEMENTS} restatements the members still have different rosters")
