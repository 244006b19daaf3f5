"""`remove ADMIN --keep GUEST`, without `--keep-deeds`, says that the admin's invitation ends, and then signs it again.

The plan prints "These decisions of theirs end, since a thief may have made any of them ... They invited the guest sam
to *". Afterwards Sam may still read `*`, now on the remover's own signature, and reads what is published after the
removal.

That breaks "Removing an admin ends its invitations ... unless `--keep GUEST --keep-deeds`", P88, and the threat model's
"A stolen admin can invite a guest to everything, but that cannot outlast its removal". It would be right for the
invitation to lapse, or for the plan to say that it is kept. With --control there is no `--keep`.
"""

# Play: 5 s, steady

from _keys import *

ada, archives = mesh()
ben = enrol(ada, "analyst", [Node("ben")], "--admin")
secret = enrol(ada, "gateway", [Node("secret")])
ben("sync")
sam = enrol(ben, "guest", [Node("sam")], "--stations", "*")
plan = ada("remove", "ben", "--trust-nothing", "--yes", *(["--keep", "sam"] if FAULT else [])).err
is_said_to_end = "invited the guest sam" in plan.partition("decisions of theirs end")[2]
secret("sync")
secret.put("level.csv", b"after the removal", "--wait")
ada("sync")
run = sam("get", "secret/level.csv", ok=False)
verdict(
    run.rc == 0 and is_said_to_end,
    f"the plan says that the invitation ends: {is_said_to_end}; the guest's read of later data exits {run.rc} with {run.out}",
)
