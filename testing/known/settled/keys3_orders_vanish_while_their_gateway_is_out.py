"""An admin's orders are deleted everywhere if their gateway is out for a moment, and nothing says so once it is back.

Ada sends a file and a setting to a gateway that is offline. Three archives have them (`synced`). The gateway is then
out for a while: its admission becomes void, because the admin who admitted it is removed by one who had not heard of
that, and Ada runs `readmit`. With --restate, a thief removes the gateway instead, and a restatement brings it back. Ada
is an admin throughout. The gateway is a member again and syncs, but gets neither order, and `orders` says "There are no
orders".

That breaks P130 ("An order reaches a gateway that was offline"), the rule that `orders` shows each order's true state,
and with --restate P91. It would be right to deliver both, or at least to list them as ended. With --control the gateway
is never out.
"""

# Play: 10 s, race

from _keys import *

ada, archives = mesh()
ben, cy = enrol(ada, "analyst", [Node("ben"), Node("cy")], "--admin")
ben("sync"), cy("sync")
RESTATE = "--restate" in sys.argv
gauge = enrol(ada if RESTATE else ben, "gateway", [Node("gauge")])
gauge("sync")
(ROOT / "logger.cr1").write_text("BeginProg")
given = ada.j("send", "gauge", ROOT / "logger.cr1") + ada.j("set", "gauge", "monthly-budget=5GB")
assert all(it["synced"] for it in given)

if RESTATE:
    if FAULT:
        ben("remove", "gauge", "--not-stolen", "--unclosed", "--yes")
    ada("sync")
    ada("recover", "restate", "--without", "ben", "--undo-removals", "--yes", "--phrase-file", ROOT / "phrase")
else:
    cy("remove", "ben", "--not-stolen", "--yes", *(["--sync-timeout", "0s"] if FAULT else []))
    cy("sync"), ada("sync")
    if FAULT:
        ada("readmit", "gauge")
for _ in range(3):
    ada("sync"), gauge("sync")
gauge.put("level.csv", b"1.42\n", "--wait")

states = {it["order"]: it["state"] for it in ada.j("orders", "gauge")}
states = [states.get(it["order"], "not listed") for it in given]
has_file = (gauge.dir / "inbox/logger.cr1").exists()
verdict(
    "not listed" in states or "waiting" in states or states[0] == "applied" and not has_file,
    f"the gateway is a member and has synced; its two orders are {states}, and the file is {'there' if has_file else 'not there'}",
)
