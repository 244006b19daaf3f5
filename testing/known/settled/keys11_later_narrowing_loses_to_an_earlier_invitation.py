"""A narrowing that is given with no network is dropped in silence, if another admin had earlier renewed the wide
invitation.

Sam may read `*`. Ada admits a gateway, and gives Sam a later `--until`. Afterwards Ben, with no network, narrows him to
`weir`, and is told "They may read weir". Ben syncs, and is told that nothing is wrong. But `*` stays in force, and
Ben's own laptop hands Sam the keys of what `secret` saves after it has heard of both.

That breaks "Admitting a guest again replaces its invitation". It would be right for the narrower to hold, as
it does between two removals, or at least for an alert to say that the two disagree. With --control Ben has a network.
"""

# Play: 10 s, race

from _keys import *

ada, archives = mesh()
ben = enrol(ada, "analyst", [Node("ben")], "--admin")
weir, secret = enrol(ada, "gateway", [Node("weir"), Node("secret")])
sam = enrol(ada, "guest", [Node("sam")], "--stations", "*", "--until", "30d")
ben("sync")


def invite(admin, *flags):
    admin("admit", "--role", "guest", *flags, "--out", ROOT / f"ticket-{time.time_ns()}", f"{sam.dir}.request")


enrol(ada, "gateway", [Node("ford")])  # Any other work of Ada's. Without it, the order of the two is by chance.
invite(ada, "--stations", "*", "--until", "90d")
time.sleep(1)
invite(ben, "--stations", "weir", *(["--sync-timeout", "0s"] if FAULT else []))
ben("sync"), secret("sync")
secret.put("level.csv", b"not for sam", "--wait")
alerts = [it["code"] for it in ben.j("sync")[0]["alerts"]]
run = sam("get", "secret/level.csv", ok=False)
verdict(
    run.rc == 0 and not alerts,
    f"after the narrowing the guest's read of secret/ exits {run.rc} with {run.out}; alerts: {alerts}",
)
