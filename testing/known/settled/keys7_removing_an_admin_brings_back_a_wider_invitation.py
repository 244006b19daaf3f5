"""Removing the admin who narrowed a guest's invitation brings back an earlier, wider one, and the guest reads the other
stations.

Sam may read `*`. With no network, Ada gives him a later `--until`. Afterwards Ben narrows him to `weir`. Everybody
syncs, and Sam may read only `weir`. Ben, who has now seen Ada's record, even gives the narrow invitation once more.
When Ben is later removed, the plan says only that his invitation ends. But Ada's `*` is in force again, her next `sync`
hands out every key, and Sam reads what `secret` saved while he was shut out.

That breaks rule 10 of DESIGN.md ("Removing the admin never brings back an earlier, wider invitation"). It
would be right if Sam could read nothing, or only `weir`. With --control Ada has a network.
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


invite(ada, "--stations", "*", "--until", "90d", *(["--sync-timeout", "0s"] if FAULT else []))
enrol(ben, "gateway", [Node("ford")])  # Any other work of Ben's. Without it, the order of the two is by chance.
invite(ben, "--stations", "weir")
ada("sync"), ben("sync")
invite(ben, "--stations", "weir")
secret("sync")
secret.put("level.csv", b"not for sam", "--wait")
ada("sync")
assert sam("get", "secret/level.csv", ok=False).rc == 1

ada("remove", "ben", "--not-stolen", "--yes")
ada("sync")
run = sam("get", "secret/level.csv", ok=False)
stations = [it.get("stations") for it in ada.j("members") if it.get("name") == "sam"]
verdict(
    run.rc == 0,
    f"after the removal the guest's stations are {stations}, and its read of secret/ exits {run.rc} with {run.out}",
)
