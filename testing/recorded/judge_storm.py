"""The part of the judge for `storm.py` and `office.py`."""

from .evidence import Event, Evidence
from .judge_refusals import is_doubt_founded, is_prompt


def storms(evidence: Evidence) -> None:
    for storm in evidence.of["storm"]:
        _drain(evidence, storm)
        for read in evidence.of["read"] + evidence.of["list"]:
            if read.get("occasion") == "storm":
                is_told = read["code"] == 0 or (read["code"] == 3 and is_doubt_founded(evidence, read))
                evidence.check("P34 P161", is_told, "a read is not certain after the storm", read)
    for event in evidence.of["diagnosis"]:
        is_true = event["code"] == 0 and event["told"] == event["true"]
        evidence.check("P139", is_true, "a diagnosis does not come, or is of another node", event)
    for event in evidence.of["heir"]:
        evidence.check("P140", event["has"] == event["ordered"], "a replacement lacks its station's order", event)
    for event in evidence.of["trials"]:
        states = {name: seen and seen[0] for name, seen in event["seen"].items()}
        evidence.check("P151 P154", states == event["wanted"], "a trial does not begin, or does not end", event)


def figures(evidence: Evidence) -> str:
    """What the verdict says of the storm."""
    syncs = _syncs(evidence)
    for storm in evidence.of["storm"]:
        reads = [it for it in evidence.of["read"] + evidence.of["list"] if storm["t0"] <= it["t0"] <= storm["t1"]]
        seconds = max(it["t1"] for it in syncs) - min(it["t0"] for it in syncs)
        return (
            f"; with {len(storm['dark'])} archives dark, {sum(it['code'] == 0 for it in syncs)} of "
            f"{len(storm['gateways'])} gateways drained in {seconds:.1f} s, beside {len(reads)} reads"
        )
    return ""


def _syncs(evidence: Evidence) -> list[Event]:
    return [it for it in evidence.of["confirm"] if it.get("occasion") == "storm"]


def _drain(evidence: Evidence, storm: Event) -> None:
    syncs = {it["who"]: it for it in _syncs(evidence)}
    for who in storm["gateways"]:
        size = sum(it["size"] for it in evidence.of["write"] if it["who"] == who and it["t0"] >= storm["t0"])
        has_drained = who in syncs and syncs[who]["code"] == 0 and is_prompt(syncs[who], size)
        what = "a gateway that lost power does not drain with a third of the archives dark"
        evidence.check("P6 P160", has_drained, what, syncs.get(who), who=who)
