"""`remove STATION` says "Removed", with a new key and exit 0, while the stolen gateway of that station stays a member,
and is believed.

The handbook replaces gauge-3 by gauge-4, which goes on as the station gauge-3. `stations`, `no_data`, `ls` and `set`
all call it gauge-3. When it is stolen, `remove gauge-3 --trust-before TIME --yes` removes the machine that has long
been out, once more. Nothing names gauge-4, and no alert stands. The thief goes on writing, and `get` gives that with no
warning. That breaks B9, P76 and P81 in effect. Right: it removes the station's present gateway, or says that this is
still in. The control names gauge-4.
"""

# Play: 15 s, race

from _user import *

mesh(["gauge-3"])
put("gauge-3", "level.csv", b"old\n", "--wait")
bm("ada", "remove", "gauge-3", "--not-stolen", "--unclosed", "--yes")
enrol("gateway", ["gauge-4"], "--replaces", "gauge-3")
start("gauge-4")
put("gauge-4", "level.csv", b"honest\n", "--wait")
theft = a_moment()

removal = bm("ada", "remove", "gauge-3" if FAULT else "gauge-4", "--trust-before", theft, "--yes", check=not FAULT)
if FAULT and (removal.returncode or b"gauge-4" in removal.stdout + removal.stderr):
    verdict(False, f"remove exits {removal.returncode}, and refuses or names gauge-4")
bm("gauge-4", "put", "--wait", "--name", "level.csv", "-", data=b"thief\n", check=False)
read = bm("ada", "get", "gauge-3/level.csv", check=False)
verdict(
    read.stdout == b"thief\n",
    f"remove said {removal.stdout.splitlines()[0]}; then get exits {read.returncode} with {read.stdout}, "
    f"and says {read.stderr[:40]}; the admin's alerts are {list(alerts('ada'))}",
)
