"""Each sync of one copy of a card ends the other copy's `cloned` on every archive, though both still run.

Only one copy raises `cloned`. When the other syncs, the archive shows it that alarm, and it signs a later one with no
fault. `status --check` then says "Nothing is wrong", and `--notify` sends "gateway_cloned has ended", with nothing
done. If the other copy syncs within `notify-after`, no message is sent at all. That breaks P104 and P99. Right: the
alert stands on the archives until `write-off`. In the control, the other copy does not sync again.
"""

# Play: 10 s, race

from _user import *

mesh()
knows, other = copy_card()
bm(knows, "sync")
need(within(15, lambda: "gateway_cloned" in alerts("a1")), "the archive never showed gateway_cloned")
if FAULT:
    bm(other, "sync")
within(10, lambda: "gateway_cloned" not in alerts("a1"))
time.sleep(5)
check = bm("a1", "status", "--check", check=False)
verdict(
    check.returncode == 0,
    f"both copies run, one has {list(alerts(knows))}, and the archive's status --check exits {check.returncode} with {list(alerts('a1'))}",
)
