"""What an archive that keeps a share must have held when its `sync` succeeded, judged by the disks at the end."""

from collections import Counter
from math import inf

from .evidence import Event, Evidence, last_disks

# After these, another archive may rightly make a copy that was not its to make before.
LOSSES = ("wipe", "rollback", "rot", "hollow", "any-rot", "bad-sector", "liar", "retired", "full", "nearly-full")
# How long an archive may take to hear of another's loss.
NOTICE_S = 10


def in_its_share(evidence: Evidence, sync: Event, writes: list[Event]) -> list[Event]:
    """Those that the archive has at the end, with no copy to spare. So it was one of their keepers all along.

    None, if another archive was away during the `sync`, or has lost copies since: that changes whose turn it is.
    """
    others = [who for who, role in evidence.roles.items() if role == "archive" and who != sync["who"]]
    losses = (fault for who in others for fault in evidence.faults[who] if fault["kind"] in LOSSES)
    is_any_away = any(evidence.struck(who, sync["t0"], sync["t1"], but=()) for who in others)
    if is_any_away or any(fault.get("t1", inf) > sync["t0"] - NOTICE_S for fault in losses):
        return []
    copies = Counter(id for disk in last_disks(evidence) for id in disk["held"])
    its_own = {id for disk in last_disks(evidence) if disk["who"] == sync["who"] for id in disk["held"]}
    return [write for write in writes if write["id"] in its_own and copies[write["id"]] == evidence.copies]
