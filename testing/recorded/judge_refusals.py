"""The part of the judge for which a refusal or a stall is a breach, unless it names a cause that the record shows."""

import re
from math import inf

from .evidence import KEY, Event, Evidence
from .weather import RECOVERY_S, SLOWEST_BYTES_PER_S, STALL_S, Weather, has_run_out_of_time

_ROTS = "card-rot", "any-rot", "glitch"
_OTHER_DISKS = {"twin": "twin-copy", "stolen": "heir"}


def refusals(evidence: Evidence) -> None:
    archives = [who for who, role in evidence.roles.items() if role == "archive"]
    weather = Weather(evidence.of["fault"], archives, list(evidence.of["mesh"][0]["roles"].values()).count("archive"))
    for read in evidence.of["read"] + evidence.of["list"] + evidence.of["folder"] + evidence.of["table"]:
        if read["way"] != "recover read" and weather.has_quorum(read):
            _read(evidence, weather, read)
    waits = [it for it in evidence.of["confirm"] if it["way"] == "sync"]
    waits += [it for it in evidence.of["write"] if it.get("wait")]
    waits = [wait for wait in waits if wait["code"] == 0 or not _is_kept_from_sending(evidence, wait)]
    for wait in filter(weather.has_quorum, waits):
        is_refused = wait["code"] != 0 and not has_run_out_of_time(wait)
        evidence.check("P3 P4 P14", not is_refused, "a wait is refused beside a quorum", wait)
    for spell in weather.fruitless(waits):
        is_owed = (it for it in evidence.by_id.values() if _may_wait_for(evidence, spell, it))
        evidence.check("P6 P14", is_prompt(spell, sum(it["size"] for it in is_owed)), "waits stand still", spell)


def is_doubt_founded(evidence: Evidence, read: Event) -> bool:
    """Whether the read tells of a doubt about some file or station, for which the record has a cause."""
    lines = f"{read['said']}\n{read.get('error', '')}".splitlines()
    about = ((line, name) for line in lines for name in re.findall(r"[\w-]+/[\w/.~-]*\w|(?<= of )[\w-]+", line))
    return any(_has_cause(evidence, line, KEY.sub("", name), read) for line, name in about)


def _read(evidence: Evidence, weather: Weather, read: Event) -> None:
    said = read["said"] + read.get("error", "")
    has_a_holder = weather.has_a_holder(read) or _is_in_the_storm(evidence, read)
    is_answered = read["code"] in (0, 416) or read.get("absent") or "no name matches" in said
    has_cause = (
        is_answered
        or is_doubt_founded(evidence, read)
        or (read.get("id") and evidence.by_id[read["id"]]["announced"] > read["t0"])
        # The recorder's S3 client does not share its laptop's wrong clock.
        or ("TimeTooSkewed" in said and any(it["kind"] == "clock" for it in evidence.faults[read["who"]]))
        or _awaits_its_node(evidence, read)
        or (not has_a_holder and "too few for a certain read" not in said)
    )
    evidence.check("P34 P14", has_cause, "a read is refused beside a quorum", read)
    if read["k"] == "read" and has_a_holder:
        size = max((write["size"] for write in evidence.writes[read["name"]]), default=0)
        evidence.check("P14 P113", is_prompt(read, size), "a read stands still", read)


def _is_in_the_storm(evidence: Evidence, read: Event) -> bool:
    """The mesh had healed before it, so each object has more copies than there are dark archives, or may have."""
    storms = (it for it in evidence.of["storm"] if it["t0"] <= read["t0"] and read["t1"] <= it["t1"])
    return any(len(it["dark"]) < (evidence.copies or inf) for it in storms)


def _awaits_its_node(evidence: Evidence, read: Event) -> bool:
    """INTERFACE.md: `run` waits for the commands that have its folder. Its time to start counts from their end."""
    return "Could not connect" in read["said"] and any(
        it["who"] == read["who"] and it["launched"] <= read["t1"] and read["t0"] <= it["t1"] + RECOVERY_S
        for it in evidence.of["awaited"]
        if it["t0"] <= it["launched"] + RECOVERY_S
    )


def _has_cause(evidence: Evidence, line: str, name: str, read: Event) -> bool:
    station = name.split("/")[0]
    disks = station, _OTHER_DISKS.get(station, station)
    faults = [it for who in disks for it in evidence.faults.get(who, []) if it["t0"] < read["t1"]]
    is_worn = any(it["kind"] in _ROTS for it in faults)
    has_two_disks = any("back_to" in it or it["kind"] in ("clone", "upgrade") for it in faults)
    is_suspect = station == "stolen" and _removed_at(evidence, station) < read["t1"]
    writes = [write for write in evidence.writes.get(name, []) if write["t0"] < read["t1"]]
    rows = (it for it in writes if it["way"] == "watch" and it["key"] == writes[-1]["key"] and not it.get("unsure"))
    is_on_its_way = any(write["announced"] > read["t0"] for write in rows)
    causes = {
        "has a gap|has not all arrived|only the start of": is_on_its_way or is_worn or _lost_rows(writes),
        "has a conflicting version": has_two_disks or is_worn or is_suspect,
        "suspect": is_suspect or any(evidence.hidings.get(write["id"]) for write in writes),
        r"(is|are) (lost|held up)(?!: three archives)": is_worn,
    }
    if read["code"] == 409:  # S3.md: its clients cannot show a warning, so it refuses more.
        is_rotated = len({write["key"] for write in writes if write["way"] == "watch"}) > 1
        causes["and written off|was removed, wiped or copied|may have rows that"] = has_two_disks or is_suspect
        causes["MovedSinceListed"] = is_rotated
    return any(stands and re.search(words, line) for words, stands in causes.items())


def _lost_rows(writes: list[Event]) -> bool:
    """Whether rows of a watched file went with their card, before they were replicated."""
    return any(write["way"] == "watch" and write["dropped"] < write["safe"] for write in writes)


def _is_kept_from_sending(evidence: Evidence, wait: Event) -> bool:
    who = wait["who"]
    is_worn = any(it["kind"] in _ROTS and it["t0"] < wait["t1"] for it in evidence.faults[who])
    is_limited = wait["t0"] < evidence.phases.get("healing", inf)
    return bool(
        (is_limited and (who == "allowed" or (who == "budget" and "budget" in wait["said"])))
        or (is_worn and re.search("rotted|cannot be read", wait["said"]))
        or _removed_at(evidence, who) < wait["t1"]
    )


def _removed_at(evidence: Evidence, who: str) -> float:
    return min((it["t0"] for it in evidence.of["admin"] if it.get("target") == who), default=inf)


def _may_wait_for(evidence: Evidence, spell: Event, write: Event) -> bool:
    is_unsent = write["who"] == spell["who"] and spell["t0"] < min(write["safe"], write["dropped"])
    return bool(write["t0"] < spell["t1"] and (is_unsent or evidence.roles.get(spell["who"]) == "archive"))


def is_prompt(request: Event, size: int) -> bool:
    return bool(request["t1"] - request["t0"] < STALL_S + size / SLOWEST_BYTES_PER_S)
