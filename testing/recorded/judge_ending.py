"""The part of the judge that compares what a healed mesh says with what its archives' disks hold."""

from collections import Counter, defaultdict

from .evidence import KEY, Event, Evidence, is_written_in, last_disks, survivors


def ending(evidence: Evidence) -> None:
    if "done" in evidence.phases:
        kept = survivors(evidence)
        for part in (_disks, _counts, _listings, _versions, _rescues, _alarms):
            part(evidence, kept)


def _disks(evidence: Evidence, kept: set[str]) -> None:
    if evidence.copies:
        copies = Counter(id for disk in last_disks(evidence) for id in disk["held"])
        short = sorted(id for id in kept if copies[id] < min(evidence.copies, len(last_disks(evidence))))
        return evidence.check("B4 P19", not short, "an object lacks some of its copies at the end", short=short[:3])
    for disk in last_disks(evidence):
        lacks = sorted(kept.difference(disk["held"]))
        evidence.check("B4 P19", not lacks, "an archive lacks what another holds at the end", disk, lacks=lacks[:3])


def _counts(evidence: Evidence, kept: set[str]) -> None:
    statuses = [status for status in evidence.of["status"] if status.get("occasion") == "last" and "roster" in status]
    generations = Counter(status["roster"]["generation"] for status in statuses)
    owed = {disk["who"]: len(disk["held"]) for disk in last_disks(evidence) if evidence.copies}
    for status in statuses:
        counts = status["objects"]
        is_common = status["roster"]["generation"] == generations.most_common(1)[0][0]
        evidence.check("B5 P21", is_common, "members differ on the generation of keys", status)
        is_whole = evidence.roles[status["who"]] != "archive" or counts["held"] == len(kept)
        if status["who"] in owed:  # A share grows afterwards, when other archives go dark.
            is_whole = counts["held"] <= owed[status["who"]]
        is_right = counts["known"] == len(kept) and is_whole
        evidence.check("B4 P21", is_right, "a member counts other objects than the disks hold", status, kept=len(kept))
    removed = {event["target"] for event in evidence.of["admin"] if event.get("target") and event["code"] == 0}
    for members in evidence.of["members"]:
        evidence.check("B5 B9", removed.isdisjoint(members["present"]), "a removal has no effect", members)


def _listings(evidence: Evidence, kept: set[str]) -> None:
    shares = {disk["who"]: set(disk["held"]) for disk in last_disks(evidence) if evidence.copies}
    for listing in evidence.of["list"]:
        if listing.get("occasion") == "last":
            copied = {line[1] for line in listing["lines"]}.difference(listing["uncopied"])
            wrong = sorted(copied - shares[listing["who"]] if listing["who"] in shares else copied ^ kept)
            what = "a healed mesh lists other objects than the disks hold"
            evidence.check("B4 P33", not wrong, what, listing, wrong=wrong[:3])


def _versions(evidence: Evidence, kept: set[str]) -> None:
    """Readers agree, and a version that survives beats each earlier one, whether or not it was confirmed."""
    given = defaultdict(set)
    for read in evidence.of["folder"]:
        if read["way"] == "get -r" and read["prefix"] == "" and read["t0"] > evidence.phases["final"]:
            for name, (size, hash) in read["files"].items():
                if read["code"] == 0 and not evidence.doubts(read, name):
                    given[name].add(hash)
                    later = _later_survivors(evidence, name, {"size": size, "sha": hash}, read, kept)
                    what = "a later version survives, and is not read"
                    evidence.check("P37", not later, what, read, name=name, later=later[:1])
    for name, hashes in given.items():
        evidence.check("P37", len(hashes) == 1, "readers of a healed mesh pick different versions", name=name)


def _later_survivors(evidence: Evidence, name: str, got: Event, read: Event, kept: set[str]) -> list[Event]:
    ends = [write["end"] for write, _ in evidence.matches(name, got, read)]
    shown = (it for it in evidence.writes[name] if it["id"] in kept and not evidence.hidings.get(it["id"]))
    return [write for write in shown if ends and max(ends) < write["t0"]]


def _rescues(evidence: Evidence, kept: set[str]) -> None:
    """The Python reader, with the phrase and one archive's folder, gives back every object as it was written."""
    for disk in (disk for disk in last_disks(evidence) if "recovered" in disk):
        for id in disk["held"] if evidence.copies else kept:
            found, known = disk["recovered"].get(id), evidence.by_id.get(id)
            name = KEY.sub("", found["name"]) if found else ""
            writes = [known] if known else evidence.writes.get(name, [])
            is_right = found and any(it["name"] == name and is_written_in(found, it) for it in writes)
            what = "the phrase does not give an object back as it was written"
            evidence.check("P46 P48", is_right, what, who=disk["who"], id=id, found=found)


def _alarms(evidence: Evidence, kept: set[str]) -> None:
    for listing in (listing for listing in evidence.of["list"] if "below_three" in listing):
        lost = sum(line[1] not in kept for line in listing["lines"])
        what = "a healed mesh counts other objects below three than those that are lost"
        evidence.check("P20", listing["below_three"] == lost, what, listing, lost=lost)
    last = {status["who"]: status for status in evidence.of["status"] if status.get("occasion") == "two left"}
    for status in last.values():
        has_alerts = {"holders_dark", "below_three"} <= {alert["code"] for alert in status.get("alerts", [])}
        is_told = has_alerts and status["objects"]["below_three"] >= len(kept)
        evidence.check("B12 P17 P18", is_told, "two archives are left, and not every object is reported", status)
