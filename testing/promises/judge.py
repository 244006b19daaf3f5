"""Checks a record against docs/PROMISES.md. Each check yields a sentence for each breach that it finds."""

import re
from collections import Counter, defaultdict
from math import inf

from .history import History
from .loggers import REWRITTEN, STEADY
from .record import has_alert

# Heartbeats expire within 30 s. The rest allows for the node's next look at its clock.
NOTICE_S = 32
NOT_FOUND, NO_MATCH = "was not found", "no name matches"
DARK = re.compile(r"(\d+) archives are dark")
CHECKS = []


def judge(entries):
    """The breaches, by check."""
    history = History(entries)
    return {check.__name__: list(check(history)) for check in CHECKS}


def check(function):
    CHECKS.append(function)
    return function


@check
def saved_objects_reach_the_archives(history):
    for saved in history.objects.values():
        is_excused = history.was_destroyed(saved) or saved.machine in history.removed
        if saved.id not in history.survivors and not is_excused:
            yield f"{saved} is on no archive"


def lost_to_rot(history):
    """The objects that no archive has, and whose gateway's card rotted under them and was not replaced."""
    for saved in history.objects.values():
        if saved.id not in history.survivors and saved.machine not in history.removed:
            losses = (fault for fault in history.faults(saved.machine, saved.began, inf) if fault["loses_since"] is not None)
            if {fault["what"] for fault in losses} == {"backlog rot"}:
                yield saved


@check
def rot_on_a_gateway_is_never_silent(history):
    alerted_at = {entry["machine"]: entry["t"] for entry in history.all("status") if has_alert(entry["status"], "saved_lost")}
    for saved in lost_to_rot(history):
        if alerted_at.get(saved.machine, -inf) < saved.began:
            yield f"{saved} is on no archive, and its gateway never said so"


@check
def only_a_damaged_card_reports_a_loss(history):
    for entry in history.all("status"):
        if has_alert(entry["status"], "saved_lost") and not history.faults(entry["machine"], 0, entry["t"], "backlog rot"):
            yield f"{entry['machine']} says at {entry['t']:.1f} s: {entry['status']['alerts']}"


@check
def a_full_disk_is_reported(history):
    for entry in history.all("status", was_refused=True):
        if not has_alert(entry["status"], "disk_full"):
            yield f"{entry['machine']} refused a put, and then said: {entry['status'] or entry['error']}"


@check
def saving_needs_no_network(history):
    for put in history.all("put", wait=False):
        faults = {fault["what"] for fault in history.faults(put["machine"], put["began"], put["t"])}
        is_whole = put["code"] == 0 and len(put["saved"]) == len(put["sent"])
        if not is_whole and faults <= {"cut", "partition", "throttle"} and put["machine"] not in history.removed:
            yield f"a put on {put['machine']} at {put['began']:.1f} s ended with {put['code']}: {put['error']}"


@check
def receipts_are_from_three_archives(history):
    for event in history.all("replicated"):
        if len({holder for holder in event["holders"] if holder.startswith("archive-")}) < 3:
            yield f"{event['machine']} took {event['holders']} for three archives at {event['t']:.1f} s"


@check
def receipts_outlive_a_power_cut(history):
    signed_for = defaultdict(list)
    for saved in history.objects.values():
        for event in saved.receipts:
            for holder in event["holders"]:
                signed_for[holder].append((event["t"], saved))
    for disk in history.all("disk"):
        archive, held = disk["machine"], set(disk["held"])
        for told_at, saved in signed_for[archive]:
            if told_at < disk["t"] and saved.id not in held and not history.lost_disk(archive, saved.began, disk["t"]):
                yield f"{archive} signed for {saved.id} by {told_at:.1f} s, and lacks it at {disk['t']:.1f} s"


@check
def replicated_objects_have_three_copies_in_a_blackout(history):
    disks = history.all("disk", occasion="blackout")
    copies, dark_at = Counter(id for disk in disks for id in disk["held"]), min((d["t"] for d in disks), default=-inf)
    for saved in history.objects.values():
        if saved.replicated_at < dark_at and copies[saved.id] < 3:
            losses = sum(history.lost_disk(disk["machine"], saved.began, dark_at) for disk in disks)
            if copies[saved.id] + losses < 3:
                yield f"{saved} has {copies[saved.id]} copies after {losses} losses"


@check
def replicated_objects_are_never_lost(history):
    for saved in history.objects.values():
        if saved.replicated_at < inf and saved.id not in history.survivors:
            yield f"{saved} is on no archive"


def disagreements(statuses, removed, others):
    """Why these statuses, by machine, are not those of a converged mesh. `others` are of gateways that are yet to settle."""
    if not all(statuses.values()):
        yield f"no status from {[name for name, status in statuses.items() if not status]}"
        return
    for part, key in [("roster", "digest"), ("roster", "generation"), ("objects", "digest"), ("objects", "known")]:
        common, _ = Counter(status[part][key] for status in statuses.values()).most_common(1)[0]
        if odd := {name: status[part][key] for name, status in statuses.items() if status[part][key] != common}:
            yield f"{part}.{key} is {common}, but {odd}"
    for name, status in statuses.items():
        counts = status["objects"]
        is_whole = status["role"] != "archive" or counts["held"] == counts["known"]
        is_calm = all(alert["code"] == "below_three" or _is_uncured(alert, others) for alert in status["alerts"])
        is_done = status["state"] == "ready" and not counts["unreplicated"] and not status["access"]["to_rewrap"]
        if not (is_whole and is_calm and is_done and status["roster"]["removed"] == len(removed)):
            yield f"{name} is not at rest: {status}"


def _is_uncured(alert, others):
    """Whether each gateway that the alert names still has it."""
    names, code = alert.get("gateways", []), alert["code"].removeprefix("gateway_")
    return bool(names) and code != alert["code"] and all(has_alert(others.get(name), code) for name in names)


@check
def members_converge(history):
    for settled in history.all("settled"):
        yield from disagreements(settled["statuses"], history.removed, settled.get("others", {}))
    for settled in history.all("settled", who="fleet"):
        if {status["objects"]["known"] for status in settled["statuses"].values() if status} != {len(history.survivors)}:
            yield f"the archives hold {len(history.survivors)} objects, which is not what all report"
    for disk in history.final_disks:
        if missing := history.survivors - set(disk["held"]):
            yield f"{disk['machine']} lacks {len(missing)} objects, such as {min(missing)}"
    for ls in history.all("ls", final=True):
        if differ := history.survivors ^ {id for id, _, copies in ls["listed"] if copies}:
            yield f"{ls['machine']} lists {len(differ)} objects wrongly, such as {min(differ)}"


@check
def listings_are_true(history):
    for ls in history.all("ls"):
        if len({id for id, _, _ in ls["listed"]}) != len(ls["listed"]):
            yield f"{ls['machine']} lists an object twice at {ls['t']:.1f} s"
        for id, name, _ in ls["listed"]:
            was_written = name in history.sent or name in history.watched
            if name and (not was_written or id in history.objects and history.objects[id].name != name):
                yield f"{ls['machine']} lists {id} as {name}"


@check
def disks_are_blind(history):
    for disk in history.all("disk"):
        yield from (f"{path} gives something away" for path in disk["exposed"])
    for ls in history.all("ls"):
        if not ls["machine"].startswith("analyst-") and any(name for _, name, _ in ls["listed"]):
            yield f"{ls['machine']} lists names"


def closed_to(history, thief):
    """The objects that were certainly published after their publisher had seen this removal."""
    offline = {machine for entry in history.all("first link") for machine in entry["machines"]}
    seen = defaultdict(list)
    for members in history.all("members"):
        if thief in members["removed"]:
            seen[members["machine"]].append(members)
    for saved in history.objects.values():
        last = next((members for members in reversed(seen[saved.machine]) if members["t"] < saved.began), None)
        if saved.machine in offline or last and not history.lost_disk(saved.machine, last["began"], saved.ended):
            if saved.machine != thief:
                yield saved.id


@check
def removed_laptops_open_nothing_new(history):
    for thief in (name for name in history.removed if name.startswith("analyst-")):
        opened = {id for disk in history.final_disks for id in disk.get("stolen", {}).get(thief, [])}
        opened |= {get["id"] for get in history.all("get", machine=thief, by="id", code=0)}
        yield from (f"{thief} opens {history.objects[id]}" for id in opened.intersection(closed_to(history, thief)))


@check
def removals_need_no_quorum(history):
    yield from (f"{removal}" for removal in history.all("remove") if removal["code"])


@check
def reads_give_what_was_saved(history):
    for get in history.all("get", code=0):
        saved = history.objects.get(get["id"])
        right = {"raw": {get["id"]}, "id": {saved and saved.hash}, "name": history.sent[get["name"]]}[get["by"]]
        if get["got"] not in right:
            yield f"wrong bytes: {get}"
    for get in history.all("get", final=True, by="id"):
        if get["code"] and get["id"] in history.survivors:
            yield f"unreadable in a healthy mesh: {get}"


@check
def readers_pick_the_same_latest_version(history):
    answers = defaultdict(set)
    for get in history.all("get", final=True, by="name"):
        answers[get["name"]].add(None if get["code"] else get["got"])
    for name, got in answers.items():
        versions = [saved for saved in history.by_name[name] if saved.id in history.survivors]
        stale = {old.hash for old in versions if any(old.ended < new.began for new in versions)}
        is_trusted = name.split("/")[0] not in history.removed
        if len(got) > 1 or is_trusted and versions and got & (stale | {None}):
            yield f"{name} reads as {got}"


@check
def what_is_replicated_is_never_not_found(history):
    for get in history.all("get", code=1):
        saved = history.objects.get(get["id"])
        is_visible = saved and get["by"] != "raw" and not history.removed & {saved.machine, get["machine"]}
        if is_visible and saved.replicated_at < get["began"] and NOT_FOUND in get["error"]:
            yield f"replicated by {saved.replicated_at:.2f} s, but {get}"


def stale_reads(history):
    """The reads by name that gave a version which a replicated write had replaced, or said that there was none."""
    for get in history.all("get", by="name"):
        versions = history.by_name[get["name"]]
        known = history.replicated_before(get, versions)
        given = [saved for saved in versions if saved.hash == get["got"]] if get["code"] == 0 else []
        if known and NOT_FOUND in get["error"] or any(old.ended < new.began for old in given for new in known):
            yield get


def short_listings(history):
    """The listings that succeeded without an object that was replicated before they began, and one such object."""
    for ls in (ls for ls in history.all("ls", code=0) if ls.get("prefix")):
        listed = {id for id, _, _ in ls["listed"]}
        known = history.replicated_before(ls, history.by_machine[ls["prefix"].rstrip("/")])
        if missing := next((saved for saved in known if saved.id not in listed), None):
            yield ls, missing


def replicated_parts(history):
    """Each part of a watched file that was reported replicated: when, and its name, hash and place in the file."""
    parts = {id: part for disk in history.final_disks for id, part in disk.get("recovered", {}).items() if part[2]}
    for event in history.all("replicated"):
        yield from ((event["t"], *parts[id]) for id in event["ids"] if id in parts)


def replaced_files(history):
    """The reads of a rewritten file that gave earlier contents, though later ones were replicated before they began."""
    reached = defaultdict(list)
    for told_at, name, hash, span in replicated_parts(history):
        if name.endswith(REWRITTEN) and (life := history.watched.life_with(name, *span, hash)) is not None:
            reached[name].append((told_at, life))
    for get in (get for get in history.all("get watched", code=0) if get["name"] in reached):
        life = history.watched.life_with(get["name"], 0, get["size"], get["got"])
        if life is not None and any(told_at < get["began"] and life < later for told_at, later in reached[get["name"]]):
            yield get


def short_files(history):
    """The reads of a file that only grows, which succeeded without a part that was replicated before they began."""
    reached = defaultdict(list)
    for told_at, name, _, (_, end) in replicated_parts(history):
        reached[name].append((told_at, end))
    for get in (get for get in history.all("get watched") if get["name"].endswith(STEADY)):
        least = max((end for told_at, end in reached[get["name"]] if told_at < get["began"]), default=0)
        if get["size"] < least and (get["code"] == 0 or says_missing(get)):
            yield get, least


def says_missing(read):
    return NOT_FOUND in read["error"] or NO_MATCH in read["error"]


def says_three_are_dark(read):
    return any(int(count) > 2 for count in DARK.findall(read["error"]))


def was_warned(read):
    """With three archives dark, a read may be stale if it says so. It may never say "not found"."""
    return read["code"] == 0 and not read.get("two_dark") and says_three_are_dark(read)


@check
def reads_by_name_are_fresh(history):
    yield from (f"stale: {get}" for get in stale_reads(history) if not was_warned(get))


@check
def listings_are_fresh(history):
    for ls, missing in short_listings(history):
        if not was_warned(ls):
            yield f"{ls['machine']} at {ls['began']:.2f} s said {ls['error']!r}, and left out {missing}"


@check
def nothing_is_called_missing_with_three_archives_dark(history):
    for get in history.all("get", code=1) + history.all("get watched", code=1) + history.all("get range", code=1):
        if says_missing(get) and says_three_are_dark(get):
            yield f"{get}"


@check
def two_dark_archives_stop_no_read(history):
    for read in history.all("get", two_dark=True) + history.all("ls", two_dark=True):
        if read["code"]:
            yield f"{read['machine']} at {read['began']:.2f} s ended with {read['code']}: {read['error']}"


@check
def watched_files_read_as_they_were_written(history):
    for get in history.all("get watched", code=0):
        if not history.watched.had(get["name"], 0, get["size"], get["got"]):
            yield f"no such file was ever there: {get}"


@check
def ranges_read_as_they_were_written(history):
    for get in history.all("get range", code=0):
        if not history.watched.had(get["name"], get["first"], get["first"] + get["size"], get["got"], is_range=True):
            yield f"no such bytes were ever there: {get}"


@check
def watched_files_are_fresh(history):
    yield from (f"{least} bytes were replicated, but {get}" for get, least in short_files(history) if not was_warned(get))


@check
def rewritten_files_are_fresh(history):
    yield from (f"stale: {get}" for get in replaced_files(history) if not was_warned(get))


@check
def watched_files_lose_no_row(history):
    for get in history.all("get watched", final=True):
        if history.watched.is_left(get["name"]) and (get["code"] or get["got"] != history.watched.last_hash(get["name"])):
            yield f"not the whole file, in a healthy mesh: {get}"


@check
def the_phrase_and_one_archive_give_everything_back(history):
    for disk in (disk for disk in history.final_disks if "recovered" in disk):
        for id in history.survivors:
            name, hash, span = disk["recovered"].get(id, (None, None, None))
            saved = history.objects.get(id)
            was_written = history.watched.had(name, *span, hash) if span else hash in history.sent[name]
            if not was_written or saved and (saved.name, saved.hash) != (name, hash):
                yield f"{disk['machine']} gives {id} back as {name}, {hash}"


@check
def too_few_copies_are_noticed(history):
    for name, entry in {entry["machine"]: entry for entry in history.all("status", dark=True)}.items():
        status = entry["status"]
        alerts = {alert["code"] for alert in status["alerts"]}
        if not {"holders_dark", "below_three"} <= alerts or status["objects"]["below_three"] < len(history.survivors):
            yield f"with two archives left, {name} says {status}"


@check
def the_alarm_is_for_lost_objects_only(history):
    statuses = {name: status for entry in history.all("settled") for name, status in entry["statuses"].items()}
    for ls in history.all("ls", final=True):
        lost = sum(id not in history.survivors for id, _, _ in ls["listed"])
        if (status := statuses[ls["machine"]]) and status["objects"]["below_three"] != lost:
            yield f"{ls['machine']} lists {lost} lost objects, and says {status}"


@check
def nodes_start_and_stay_up(history):
    yield from (f"{died['machine']} ended with {died['code']}: {died['said']}" for died in history.all("died"))


@check
def gateways_run_four_threads_at_most(history):
    for entry in history.all("threads"):
        if entry["machine"].startswith("gateway-") and entry["count"] > 4:
            yield f"{entry['machine']} ran {entry['count']} threads"
