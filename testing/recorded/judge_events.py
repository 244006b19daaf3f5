"""The part of the judge that holds `events` to its word."""

from collections import defaultdict

from .evidence import Event, Evidence, could_rot, is_written_in, last_disks, survivors

# No fault reaches these loggers' own files, and they rename neither of these.
_STEADY_LOGGER, _STEADY_FILES = ("logger1/", "logger3/"), ("-grows.csv", "-rewritten.csv")


def confirm_writes(evidence: Evidence) -> None:
    """From the event that confirms a write, a read must have it.

    That is `announced`, or `replicated` in the record of a program that announces nothing.
    """
    parts = {id: found for disk in last_disks(evidence) for id, found in disk.get("recovered", {}).items()}
    for event in evidence.of["announced"] or evidence.of["replicated"]:
        for id in event["ids"]:
            for write in [evidence.by_id[id]] if id in evidence.by_id else _ending_with(evidence, parts.get(id)):
                write["announced"] = min(write["announced"], event["t1"])
                if event["t1"] < write["safe"]:
                    write["by"], write["safe"] = {"way": "events", "t1": event["t1"]}, event["t1"]


def _ending_with(evidence: Evidence, part: Event | None) -> list[Event]:
    """The write of a watched file whose last row is this part's."""
    if not (part and part["size"] and part["name"].startswith(_STEADY_LOGGER) and part["name"].endswith(_STEADY_FILES)):
        return []
    end = part["offset"] + part["size"]
    return [it for it in evidence.writes.get(part["name"], []) if it["size"] == end and is_written_in(part, it)]


def receipts(evidence: Evidence) -> None:
    """Each archive that an event names must have the objects whenever its disk is read, even after a power cut."""
    signed, kept = defaultdict(list), survivors(evidence)
    for event in evidence.of["replicated"]:
        holders = {name for name in event["holders"] if evidence.roles.get(name) == "archive"}
        evidence.check("B2 P5", len(holders) >= 3, "an event names fewer than three archives", event)
        if "done" in evidence.phases:
            evidence.check("B3", kept.issuperset(event["ids"]), "what an event calls replicated is lost", event)
        for holder in holders:
            signed[holder].append(event)
    for disk in evidence.of["disk"]:
        held = set(disk["held"])
        for event in (event for event in signed[disk["who"]] if event["t1"] < disk["t0"]):
            # The receipt may be as old as the object. The parts of watched files have no time of their own.
            owed = [id for id in event["ids"] if not _was_harmed(evidence, disk, evidence.by_id.get(id, {"t0": 0}))]
            lacks = [id for id in owed if id not in held]
            evidence.check("B2 P5", not lacks, "an archive lacks what it signed for", disk, lacks=lacks[:3])


def _was_harmed(evidence: Evidence, disk: Event, write: Event) -> bool:
    """Whether the recorder may have taken this write from this disk, before that was read."""
    return any(
        could_rot(it, write) or (("back_to" in it or it["kind"] in ("hollow", "liar")) and write["t0"] <= it["t1"])
        for it in evidence.faults[disk["who"]]
        if it["t0"] < disk["t1"]
    )
