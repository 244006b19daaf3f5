"""`retract NAME` on a laptop whose link is down retracts an older, good version, exits 0, and leaves the wrong one as
the latest.

The admin has read `cal.txt` once. The gateway then puts a wrong version, with `--wait`. With no link, or with
`--sync-timeout 0s`, `retract gauge/cal.txt` says "Retracted", with only the usual remark that the laptop may be behind.
`get` refuses in that state. After the next sync every reader gets the wrong version with no warning, and the good one
is hidden.

That breaks "Retracting a name hides its latest version", and the rule that what may be old exits 3 "because scripts do
not read warnings". Right: it exits 3 and signs nothing, or retracts the latest. With --control the link is up.
"""

# Play: 25 s, race

from _client import put
from _lazy import said
from _mesh import *

mesh()
proxy, link = radio(10, 8_000_000)
with open(ROOT / "ada/config.toml", "a") as config:
    config.write(f'\nproxy = "{proxy}"\n')
good = put("cal.txt", b"good")
bm("ada", "get", "gauge/cal.txt")
put("cal.txt", b"WRONG")
FAULT and link("down")
retract = bm("ada", "retract", "gauge/cal.txt", check=False)
link("up")
bm("ada", "sync")
read, has_hit_the_good = bm("ada", "get", "gauge/cal.txt", check=False), good.encode() in retract.stdout
verdict(
    retract.returncode == 0 and has_hit_the_good,
    f"retract exits {retract.returncode}, and names the {'good' if has_hit_the_good else 'wrong'} version; get then gives {read.stdout}: {said(read)}",
)
