"""The advice to run `blindmesh remove NAME` again removes the healthy replacement for good, and leaves the thief's data
trusted.

`remove gauge` with no --trust flag says that `theft_unanswered` "stands until an admin runs `blindmesh remove gauge`
with --trust-before TIME or --not-stolen". If a replacement of the same name has been admitted meanwhile, as `admit
--replaces` allows, that command exits 0 with "Removed gauge". It has put out the new gateway, and made all its data
suspect. The thief's version still reads with no warning. That breaks P96. Right: it applies to the stolen machine, or
refuses and names both. In the control, the replacement has another name.
"""

# Play: 25 s, race

from _user import *

mesh()
start("gauge")
put("gauge", "level.csv", b"honest\n", "--wait")
time.sleep(3)
theft = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
time.sleep(3)
put("gauge", "level.csv", b"thief\n", "--wait")
stop("gauge")
bm("ada", "remove", "gauge", "--yes")

(ROOT / "request").write_bytes(
    bm("new", "request", "--role", "gateway", "--name", "gauge" if FAULT else "gauge-2").stdout
)
bm("ada", "admit", "--role", "gateway", "--replaces", "gauge", "--out", ROOT / "ticket", ROOT / "request")
bm("new", "join", ROOT / "ticket")
start("new")
put("new", "new.csv", b"1.61\n", "--wait")
need("theft_unanswered" in alerts("ada"), "no theft_unanswered")

again = bm("ada", "remove", "gauge", "--trust-before", theft, "--yes", check=False)
bm("new", "sync", "--timeout", "10s", check=False)
state, read = status("new")["state"], bm("ada", "get", "gauge/level.csv", check=False)
verdict(
    state == "removed" or again.returncode == 0 and read.stdout == b"thief\n",
    f"the second remove exits {again.returncode}; the replacement is {state}; get exits {read.returncode} with {read.stdout}",
)
