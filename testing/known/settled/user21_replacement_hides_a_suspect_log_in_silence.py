"""Once a replacement gateway begins a log of the same name, the old gateway's suspect log is left out with exit 0 and
no warning.

The handbook offers `--trust-nothing` "in a hurry, or with no network ... until you decide". Reads then rightly exit 3.
But when the replacement's logger begins `level.csv`, `ls` and `get -r` give 3 of 303 replicated rows, and say nothing,
though nobody has decided. The log is declared in `watch-logs`. That breaks P82 ("left out of reads by name with a
warning"), P33. Right: reads refuse or warn until `vouch` or `retract`. In the control, the replacement's log
has another name.
"""

# Play: 10 s, race

from _user import *

mesh()
start("gauge", *WATCH, "--watch-logs", "*.csv")
log_rows(csv(0, 200))
log_rows(csv(200, 100))
stop("gauge")
bm("ada", "remove", "gauge", "--trust-nothing", "--yes")
need(mirrored_rows("gauge/")[1].returncode == 3, "the suspect log stopped no read")

enrol("gateway", ["gauge-2"], "--replaces", "gauge")
card = ROOT / "new-logger"
card.mkdir()
(card / ("level.csv" if FAULT else "stage.csv")).write_text(csv(1000, 3))
start("gauge-2", "--watch", card, *WATCH[2:], "--watch-logs", "*.csv")
settle(node="gauge-2")

lines, run = mirrored_rows("gauge/")
listing, standing = bm("ada", "ls", "gauge/", check=False), list(alerts("ada"))
bm("ada", "vouch", "gauge")
need(len(mirrored_rows("gauge/")[0]) == 303, "vouching did not bring the rows back")
verdict(
    len(lines) < 303 and not run.returncode and not run.stderr,
    f"get -r exits {run.returncode} with {len(lines)} of 303 rows, and says {run.stderr[:40]}; "
    f"ls exits {listing.returncode}, and says {listing.stderr[:40]}; the admin's alerts are {standing}",
)
