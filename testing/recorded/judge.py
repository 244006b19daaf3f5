"""Checks records against PROMISES.md, by the promises as they are made.

Exits 1 if any is breached, or a run did not finish.

Times are the recorder's own monotonic clock: `t0` before a request, and `t1` after its answer.
"""

import argparse
import gzip
import json
import re
import sys
from collections import Counter, defaultdict
from functools import lru_cache
from itertools import product
from math import inf

from .content import MARK, ROW
from .evidence import KEY, could_rot, digest
from .judge_ending import ending
from .judge_events import confirm_writes, receipts
from .judge_formats import formats
from .judge_refusals import is_doubt_founded, refusals
from .judge_storm import figures, storms
from .weather import RECOVERY_S

SCAN_S = 4  # With no `sync`, a watched row is saved once its gateway has run undisturbed for this long: twenty scans.
NORMAL_BYTES = 64 << 10  # A larger object may be bulky, and so be kept from the link by a budget's reserve.
MILD = "You still have all that was replicated"
# None of these says that an answer may be old or short.
NO_EXCUSE = re.compile(
    rf"{MILD}|^! Left out \d+|was replaced by a version|is joined from several files|may have rows that|they were overwritten"
    r"|Dated rows of other files are repeated"
)
# Without `--stale`, a read that exits 0 may lack only what an admin has accepted, or what a gap that it names leaves out.
ACCEPTED = re.compile(r"and written off|has retracted parts|has a gap|has suspect parts")
# These doubts are about one file, and stay in a healed mesh until an admin decides. S3 answers 409 for them.
LASTING = re.compile(
    r"has a conflicting version|is joined from|that is suspect|has only suspect|has since been removed"
    r"|has not all arrived|suspect, and|known to an archive"
)
HARMLESS = ("cut", "partition", "clock", "busy", "thin", "throttle")  # To a machine's own work.
BULKY = ("files", "lines", "held", "opened", "opened_by", "recovered", "ids", "uncopied", "rows", "aside")  # Left out of a breach.
WEAR = ("card-rot", "any-rot", "glitch")
MIB = {"gateway": 32, "archive": 256, "analyst": 512}


def outlives_card(write):
    """Whether its gateway can save it again: these two watch folders that no fault of their cards reaches."""
    return write["who"] in ("logger1", "logger3") and write["way"] == "watch"


def objects_lost(alert):
    """How many losses on its own card an alert owns up to."""
    count = alert["code"] == "saved_lost" and re.search(r"(\d+) saved object", alert.get("message", ""))
    return int(count[1]) if count else 0


@lru_cache(64)
def excuses(said, is_pinned, is_whole, is_listing):
    lines = [line for line in said.splitlines() if not NO_EXCUSE.search(line) and line.strip()]
    lines = [line for line in lines if not (is_pinned and "no archive in reach, so" in line)]
    # A listing is not refused for a doubt that is about one of its files.
    return [line for line in lines if not is_whole or ACCEPTED.search(line) or is_listing and LASTING.search(line)]


class Judge:
    def __init__(self, events):
        self.of, self.seen, self.breaches = defaultdict(list), Counter(), []
        self.passed_over = Counter()
        for event in events:
            self.of[event["k"]].append(event)
        self.roles = {name: role for mesh in self.of["mesh"] for name, role in mesh["roles"].items()}
        self.phases = {event["phase"]: event["t0"] for event in self.of["phase"]}
        self.faults, self.writes, self.hidings = defaultdict(list), defaultdict(list), defaultdict(list)
        for fault in self.of["fault"]:
            if fault["kind"] in ("any-rot", "bad-sector"):
                kind = (
                    "rot"
                    if self.roles[fault["who"]] == "archive"
                    else "card-rot"
                    if "/outbox/" in fault.get("file", "")
                    else "any-rot"
                )
                fault = {**fault, "kind": kind}
            self.faults[fault["who"]].append(fault)
        self.lost_disks = [fault for fault in self.of["fault"] if fault["kind"] in ("wipe", "rollback")]
        for hide in self.of["hide"]:
            for id in hide["ids"]:
                self.hidings[id].append(hide)
        confirms, self.starts = defaultdict(list), defaultdict(list)
        for start in self.of["start"]:
            self.starts[start["who"]].append(start)
        for confirm in sorted(self.of["confirm"], key=lambda each: each["t1"]):
            if confirm["code"] == 0 or confirm.get("id"):
                confirms[confirm["who"]].append(confirm)
        for w in self.of["write"]:
            self.writes[w["name"]].append(w)
        for w in self.of["write"]:
            is_watched = w["way"] == "watch"
            w["end"] = w["t1"] if w["id"] or is_watched else inf  # A save that was not answered may still take effect.
            w["dropped"] = min(
                (
                    f["at"]
                    for f in self.faults[w["who"]]
                    if not outlives_card(w)
                    and w["t0"] < f.get("at", 0)
                    and (
                        "back_to" in f
                        and w["t1"] + SCAN_S * 3 * is_watched > f["back_to"]
                        or (w["who"], f["kind"]) == ("logger2", "power")
                    )
                ),
                default=inf,
            )
            w["rotted"] = min(
                (f["t0"] for f in self.faults[w["who"]] if f["kind"] == "card-rot" and w["t0"] < f["t1"]), default=inf
            )
            starts = [start["t0"] for start in self.starts[w["who"]] if start["t0"] < w["t0"]]
            w["run_began"] = max(starts, default=0)
            w["after_rot"] = [
                f["t0"]
                for f in self.faults[w["who"]]
                if f["kind"] == "card-rot" and max(starts, default=0) < f["t1"] <= w["t0"]
            ]
            w["by"] = next((c for c in confirms[w["who"]] if self.covers(c, w)), None)
            w["safe"] = w["by"]["t1"] if w["by"] else inf
            # An import, or a wait that exits 3, promises three copies and nothing to readers.
            plain = (c for c in confirms[w["who"]] if c["code"] == 0 and c["way"] != "import" and self.covers(c, w))
            w["announced"] = next((c["t1"] for c in plain), inf)
        self.cuts = defaultdict(list)  # By name and key: what the logger found of that file after a fault.
        for name, writes in self.writes.items():
            for before, w in zip(writes, writes[1:]):
                if w.get("unsure"):
                    self.cuts[name, before["key"]].append(w)
        self.by_id = {w["id"]: w for w in self.of["write"] if w["id"]}
        self.archives = list(self.of["mesh"][0]["roles"].values()).count("archive")
        self.copies = self.of["mesh"][0].get("copies")
        confirm_writes(self)

    def covers(self, confirm, w):
        if w.get("unsure") or not confirm.get("is_all", True):
            return False
        if (
            (w["rotted"] < confirm["t1"] or w["after_rot"]) and not outlives_card(w) and w["id"] != confirm.get("id")
        ):  # Until `write-off`, a loss must fail `sync` and `export`.
            if confirm["way"] == "put --wait" or confirm["t1"] > self.phases.get("healed", inf):
                return False
        may_wait_for_budget = w["who"] == "budget" and w["size"] > NORMAL_BYTES and not w["key"].startswith("rows")
        may_wait_for_budget |= w["who"] == "budget" and w["size"] > 3 * NORMAL_BYTES  # Rows pack to under a third.
        if may_wait_for_budget and confirm["way"] == "put --wait" and w["id"] != confirm.get("id"):
            if "awaiting the budget" in confirm["said"]:
                return False
        if w["way"] == "watch" and confirm["way"] == "sync":  # It looks first, and finds all that is still there.
            return w["t1"] <= confirm["t0"] and confirm["t1"] < min(w["dropped"], self.overwritten(w))
        if w["way"] == "watch":
            return (
                w["t1"] + SCAN_S < confirm["t0"]
                and confirm["t1"] < w["dropped"]
                and not self.struck(w["who"], confirm["t0"] - SCAN_S - 1, confirm["t1"])
            )
        return w["id"] and (
            w["id"] == confirm.get("id")
            or w["t1"] <= confirm["t0"]
            and confirm.get("packed", confirm["t1"]) < w["dropped"]
        )

    def overwritten(self, w):
        """When the logger emptied or deleted the file that had these rows."""
        later = (it["t0"] for it in self.writes[w["name"]] if it["t0"] >= w["t1"] and it["key"] != w["key"])
        return next(later, inf) if "-rewritten" in w["name"] else inf

    def struck(self, who, t0, t1, but=HARMLESS):
        return any(f["t0"] <= t1 and t0 <= f["t1"] and f["kind"] not in but for f in self.faults[who])

    def check(self, ids, holds, what, event=None, **more):
        self.seen.update(ids.split())
        if not holds:
            self.breaches.append(
                (
                    ids,
                    what,
                    {
                        **{k: v for k, v in (event or {}).items() if k not in BULKY},
                        **more,
                    },
                )
            )

    def known(self, id):
        """Passes over a breach that is this known issue. `testing.known --check` fails once that is not open."""
        self.passed_over[id] += 1
        return True

    # Reads

    def hidden(self, w, read):
        """True, False, or None if either is right."""
        hides = [h for h in self.hidings.get(w["id"], []) if h["t0"] <= read["t1"]]
        if not hides:
            return False
        return (
            not hides[-1]["undo"] if hides[-1]["synced"] and hides[-1]["t1"] < read.get("pinned", read["t0"]) else None
        )

    def matches(self, name, got, read):
        """The writes that these bytes could be, each with the file's size."""
        found, span = [], got.get("span") or [None, None]
        for w in self.writes[KEY.sub("", name)]:
            if w["t0"] > read["t1"]:
                continue
            if w["way"] != "watch":
                if (w["id"] or got.get("id")) != (got.get("id") or w["id"]):
                    continue
                sizes = [w["size"]]
            else:
                sizes = [got["size"]] * (got["size"] <= w["size"] and got["size"] % ROW == 0)
                if got.get(
                    "span"
                ):  # A file that was renamed may be known by its new name before all its rows have come.
                    sizes = range(w["size"], 0, -ROW) if w is self.writes[name][0] else [w["size"]]
            for size in sizes:
                if len(range(size)[span[0] : span[1]]) == got["size"] and (
                    "sha" not in got or digest(w["key"], size, *span) == got["sha"]
                ):
                    found.append((w, size))
        return found

    def missed(self, name, match, read):
        """A write that was announced before the read began, and is later than what it gave."""
        for new in self.writes[name]:
            if new["announced"] < read.get("pinned", read["t0"]) and self.hidden(new, read) is False:
                if match is None and self.has_moved(new, read):
                    continue
                if match is None or (
                    new["size"] > match[1] if new["key"] == match[0]["key"] else match[0]["end"] < new["t0"]
                ):
                    return new
                if "files" in read and self.was_cut_off(new, match[0]["key"]) and not self.is_listed(new, read):
                    return new

    def has_moved(self, write, read):
        """Whether the logger has renamed this file, which then leaves its name."""
        others = (writes[0] for name, writes in self.writes.items() if writes and "-old-" in name != write["name"])
        return write["way"] == "watch" and any(w["key"] == write["key"] and w["t0"] <= read["t1"] for w in others)

    def is_listed(self, write, read):
        """Whether some file of a folder begins with what this write left, under whatever name."""
        wanted, size = digest(write["key"], write["size"]), write["size"]
        return any(
            length >= size and digest(w["key"], size) == wanted
            for name, got in read["files"].items()
            if name.split("/")[0] == write["name"].split("/")[0]
            for w, length in self.matches(name, {"size": got[0], "sha": got[1]}, read)
        )

    def was_cut_off(self, write, key):
        """Whether `key` is of a file that lost these rows in a fault. They must then be in a file that is aside."""
        return any(
            key.startswith(cut["key"]) and write["size"] > cut["size"] for cut in self.cuts[write["name"], write["key"]]
        )

    def doubts(self, read, name):
        """What the user was told that bears on this name, and could excuse an old or a short answer."""
        is_whole = read["code"] == 0 and not read.get("stale") and read["way"] in ("get", "get -r", "python", "ls")
        lines = excuses(read["said"], "pinned" in read, is_whole, read["way"] == "ls")
        is_of_another = lambda line: (
            (MARK in line and name not in line)
            or (of := re.search(r"objects? of (\S+) ", line))
            and of[1] != name.split("/")[0]
        )
        return [line for line in lines if not is_of_another(line) and "different contents" not in line]

    def answer(self, name, got, read, ids):
        """Judges what one read, listing or folder said of one name. `got` is None if it said that there is no "
        "such file."""
        station, doubts = name.split("/")[0], self.doubts(read, name)
        is_watched = any(w["way"] == "watch" for w in self.writes[KEY.sub("", name)][:1])
        found = self.matches(name, got, read) if got else [None]
        if got and not (read.get("stale") and "gap" in read["said"]):
            truth = (
                "P59 " * is_watched
                + "P41 " * bool(read.get("stale"))
                + "P57 " * (read["way"] == "python")
                + ("P52 " if read["way"] == "s3" else "P36 ") * bool(read.get("id"))
                + "P16 " * (got["size"] > 2_500_000)
            )
            self.check(
                truth + ("P30 P22 B14" if "sha" in got else "P33"),
                found,
                "bytes that were never saved under this name",
                read,
                name=name,
                got=got,
            )
        if not found or read["code"] != 0 and not read.get("absent") or read["k"] == "read" and read.get("id"):
            return
        if read.get("absent") and not read.get("stale"):
            doubts = []
        if doubts:
            return
        missed = [self.missed(name, match, read) for match in found]
        ids += (
            " B14"
            + " P32" * (got is None)
            + " P34" * (MILD in read["said"])
            + " P58 P60" * is_watched
            + " P63" * (station == "deleter")
        )
        ids += (
            " P45" * ("pinned" in read)
            + " P53" * ("unchanged" in read)
            + " P96" * (station == "stolen" and "heir" in self.roles)
        )
        recent = lambda whom, kinds: any(
            f["kind"] in kinds and f["t0"] < read["t0"] < f["t1"] + 15 for who in whom for f in self.faults[who]
        )
        ids += " P29" * recent([station, read["who"]], ["clock"])
        ids += " B15" * any(f["t0"] < read["t0"] < f["t1"] + 15 for f in self.lost_disks)
        ids += " P38 P13" * (station == "twin" and "twin-copy" in self.roles) + " P61" * (
            is_watched and recent([station], ["wipe", "rollback"])
        )
        self.check(
            ids,
            not all(missed),
            "an older version, with no warning" if got else "not found, though it was replicated",
            read,
            name=name,
            gave=got and found[-1][0],
            lacks=missed[-1],
        )
        if got and any(self.hidings.get(w["id"]) for w in self.writes[name]) and not read.get("kept"):
            self.check(
                "P82 P83" if station == "stolen" else "P44",
                not all(self.hidden(w, read) for w, _ in found),
                "a retracted or suspect version, with no warning",
                read,
                name=name,
                gave=found[-1][0],
            )

    def is_calm(self, read):
        return read["t0"] > self.phases.get("final", inf)

    def reads(self):
        for read in self.of["read"]:
            name, way, id = read["name"], read["way"], read.get("id")
            if (
                id
                and read.get("absent")
                and not read.get("stale")
                and self.by_id[id]["announced"] < read["t0"]
                and self.hidden(self.by_id[id], read) is False
            ):
                self.check("P32 P36", False, "an announced id is not found", read)
            elif "sha" in read or read.get("absent"):
                self.answer(
                    name, read if "sha" in read else None, read, {"get": "P31", "s3": "P50 P51", "python": "P56"}[way]
                )
            if read["code"] == 3 and way == "get" and not id:
                others = re.findall(r"objects? of (\S+) ", read["said"])
                self.check("P35", set(others) <= {name.split("/")[0]}, "refused over another station", read)
            if self.is_calm(read) and any(w["safe"] < inf and self.hidden(w, read) is False for w in self.writes[name]):
                is_told = "sha" in read or read["code"] == 416 or id and self.by_id[id]["safe"] == inf
                is_told = is_told or read["code"] in (3, 409) and is_doubt_founded(self, read)
                self.check(
                    "P34 P14" if read["t0"] > self.phases.get("two dark", inf) else "P19 P94 B14",
                    is_told,
                    "no answer from a healed mesh",
                    read,
                )

    def special_reads(self):
        for read in self.of["raw"]:
            self.check("P22 B14", read["hash"] == read["id"], "an archive serves other ciphertext", read)
        for read in self.of["read"] + self.of["folder"]:
            says_none = read.get("absent") or read["code"] == 1 and "no name matches" in read["said"]
            if says_none and read["way"] in ("get", "get -r") and not read.get("stale"):
                is_dark = any(int(count) > 2 for count in re.findall(r"(\d+) archives are dark", read["said"]))
                self.check("P32", not is_dark, "not found, while it says that three archives are dark", read)
        for read in self.of["read"] + self.of["list"]:
            if "missed" in read and not (read["code"] == 3 and is_doubt_founded(self, read)):
                has_it = read["code"] == 0 and (
                    any(line[1] == read["missed"] for line in read["lines"])
                    if "lines" in read
                    else any(w["id"] == read["missed"] for w, _ in self.matches(read["name"], read, read))
                )
                self.check("P34 P14", has_it, "a write is not read while two of its signers are dark", read)

    def names_under(self, read):
        return [name for name in list(self.writes) if name.startswith(read["prefix"]) and self.writes[name]]

    def folders(self):
        for read in self.of["folder"]:
            is_rescue = read["way"] == "recover read"
            if is_rescue and read["damage"]:
                read = {**read, "files": {name: got for name, got in read["files"].items() if not self.piece(name, read)}}
            ids = "P42" if not is_rescue else "P47" if read["damage"] else "P46"
            # From a sound folder all must come back, whatever is said of old scars and of what was never sent.
            strict = (
                {**read, "code": 0, "said": "\n".join(line for line in read["said"].splitlines() if MARK in line)}
                if ids == "P46"
                else read
            )
            for name in set(self.names_under(read)) | set(read["files"]):
                got = read["files"].get(name)
                self.answer(name, got and {"size": got[0], "sha": got[1]}, strict, ids)
            if read["code"] == 0:
                self.rows_once(read)
            self.set_aside(read)
            if is_rescue and read["damage"]:
                self.check("P47 P108", read["code"] in (0, 3), "a damaged folder is not read at all", read)
            elif "pinned" in read:
                lacks = [
                    name
                    for name in self.names_under(read)
                    if name not in read["files"] and self.missed(name, None, read)
                ]
                is_restarted = any(read["pinned"] < start["t0"] < read["t1"] for start in self.starts[read["who"]])
                self.check(
                    "P45",
                    not lacks,
                    "what was pinned cannot be read with no link" + ", after a restart" * is_restarted,
                    read,
                    count=len(lacks),
                    lacks=lacks[:3],
                )
            elif self.is_calm(read) and not is_rescue:
                is_told = read["code"] == 3 and is_doubt_founded(self, read)
                self.check(f"{ids} P94", read["code"] == 0 or is_told, "no whole answer from a healed mesh", read)

    def set_aside(self, read):
        """A copy in `.suspect/` has its name and a time. It must be what the stolen gateway saved under that name.

        That must have come after the last write that was trusted, unless not even that one is.
        """
        thefts = [it for it in self.of["hide"] if it["way"] == "remove" and it["t0"] <= read["t1"]]
        for name, (size, hash) in read.get("aside", {}).items():
            found = [w for w, _ in self.matches(name.rpartition(".")[0], {"size": size, "sha": hash}, read)]
            is_suspect = any(
                w["who"] == "stolen" and (it["after"] in it["ids"] or w["t0"] > self.by_id[it["after"]]["t0"])
                for w, it in product(found, thefts)
            )
            self.check("P42 P82", is_suspect, "a copy is set aside that is not a suspect version", read, name=name)

    def piece(self, name, read):
        """Says whether a rescue wrote this as a stretch of a damaged file. If so, it must be that stretch."""
        if named := re.fullmatch(r"(.*)@(?:unchecked-)?bytes-(\d+)-(\d+)", KEY.sub("", name)):
            first, end = int(named[2]), int(named[3]) + 1
            writes = (w for w in self.writes[named[1]] if end <= w["size"])
            is_true = any(digest(w["key"], w["size"], first, end) == read["files"][name][1] for w in writes)
            self.check("P47 P30", is_true, "a rescued piece has other bytes", read, name=name)
        return named

    def rows_once(self, read):
        """No logger here copies rows, so two files share some only if they have the same first row."""
        names = defaultdict(list)
        for name, (size, hash) in read["files"].items():
            for w, _ in self.matches(name, {"size": size, "sha": hash}, read)[:1]:
                if w["way"] == "watch" and size:
                    names[digest(w["key"], ROW)].append(name)
        for alike in names.values():
            unnamed = [name for name in alike if name not in read["said"]]
            self.check("P58", len(unnamed) < 2, "rows are listed twice, with no warning", read, names=alike)

    def listings(self):
        for read in self.of["list"]:
            ids = [line[1] for line in read["lines"]]
            if self.roles.get(read["who"]) == "archive":
                self.check("B6 P68", not any(line[0] for line in read["lines"]), "an archive lists names", read)
                continue
            if read["view"] == "--names":
                lines = {
                    name: {"size": size}
                    if any(w["way"] == "watch" for w in self.writes[KEY.sub("", name)][:1])
                    else {"size": size, "id": id}
                    for name, id, size, _ in read["lines"]
                }
                self.check("P33", len(lines) == len(read["lines"]), "a name is listed twice", read)
                for name in set(self.names_under(read)) | set(lines):
                    self.answer(name, lines.get(name), read, "P33" if read["way"] == "ls" else "P50")
                continue
            self.check(
                "P33 P13", len(ids) == len(set(ids)) or read["view"] == "--versions", "an object is listed twice", read
            )
            wrong = [
                line
                for line in read["lines"]
                if line[0] and (w := self.by_id.get(line[1])) and (w["name"], w["size"]) != (line[0], line[2])
            ]
            invented = [line for line in read["lines"] if line[0] and not self.writes.get(KEY.sub("", line[0]))]
            self.check("P33 P84", not invented, "a name is listed that nobody wrote", read, wrong=invented[:3])
            self.check("P33 P84", not wrong, "an object is listed under another name or size", read, wrong=wrong[:3])
            if read["code"] == 0:
                listed = set(ids)
                lacks = [
                    w
                    for w in self.by_id.values()
                    if w["name"].startswith(read["prefix"])
                    and w["announced"] < read["t0"]
                    and w["id"] not in listed
                    and not self.doubts(read, w["name"])
                ]
                self.check(
                    "P33 P36",
                    not lacks,
                    "a listing lacks a replicated object, with no warning",
                    read,
                    lacks=lacks[:2],
                    count=len(lacks),
                )

    def warnings(self):
        """A conflict or a loss needs two disks. Kills, pauses, cuts and power cuts are no cause."""
        since = defaultdict(lambda: inf)
        for who, faults in list(self.faults.items()):
            for f in faults:
                if "back_to" in f or f["kind"] in ("clone", "upgrade", "card-rot", "any-rot"):
                    station = {"twin-copy": "twin", "heir": "stolen"}.get(who, who)
                    since[station] = min(since[station], f["t0"])
        since["stolen"] = min([since["stolen"]] + [a["t0"] for a in self.of["admin"] if a["what"] == "remove stolen"])
        for read in self.of["read"] + self.of["folder"] + self.of["list"]:
            said = "" if read.get("damage") else read["said"] + read.get("error", "")
            stations = re.findall(r"([\w-]+)/\S+ has a conflicting", said) + re.findall(
                r"objects? of (\S+) (?:is|are) lost", said
            )
            for station in re.findall(r"objects? of (\S+) (?:is|are) held up", said):
                disks = [station, *{"twin": ["twin-copy"], "stolen": ["heir"]}.get(station, [])]
                faults = (f for who in disks for f in self.faults[who] if f["t0"] < read["t1"])
                is_worn = any(f["kind"] in ("glitch", "card-rot", "any-rot") for f in faults)
                self.check("B14 P20", is_worn, "objects are said to be held up, and no read failed", read)
            if (
                stations
                and not self.is_calm(read)
                and ("are dark" in said or "no archive in reach, so" in said)
            ):
                continue  # What would prove the order has yet to arrive.
            self.check(
                "B14 P20",
                all(since[station] < read["t1"] for station in stations),
                "a conflict or a loss is told, and no disk was lost",
                read,
            )

    # Saving, and copies

    def saves(self):
        for w in self.of["write"]:
            if (
                w["way"] not in ("watch", "trial")
                and not w.get("wait")
                and not self.struck(w["who"], w["t0"] - 10, w["t1"], HARMLESS[: 2 if w["way"] == "s3" else 9])
            ):
                self.check(
                    "P2" if self.roles[w["who"]] == "gateway" else "P109",
                    w["id"] and w["t1"] - w["t0"] < 30,
                    "a save failed, or waited",
                    w,
                )
            if w.get("again"):
                self.check("P54", w["again"] == w["id"], "completing again saved another object", w)
        for event in self.of["admin"]:
            is_worn = any(f["kind"] in WEAR and f["t0"] < event["t1"] for f in self.faults[event["who"]])
            if event.get("needs_nobody") and not is_worn and not self.struck(event["who"], event["t0"], event["t1"]):
                self.check("B9 P76", event["code"] == 0, "an admin cannot remove a machine by itself", event)
        for event in self.of["spoilt"]:
            self.check("P53", not event["taken"], "an upload with a wrong checksum was taken", event)
        for event in self.of["outcast"]:
            self.check("P81", event["code"] != 0, "a removed machine can still send or fetch", event)
        for event in self.of["verify"]:
            if "damage" in event:
                self.check(
                    "P23", event["code"] == (3 if event["damage"] else 0), "`verify` is wrong about a folder", event
                )
        for event in self.of["refill"]:
            if not any(f["kind"] in ("rot", "hollow") for f in self.faults[event["who"]]) and not self.struck(
                event["who"], event["t0"], event["t1"]
            ):
                held = set(event["held"])
                lacks = [w for w in self.by_id.values() if w["safe"] < event["t0"] and w["id"] not in held]
                if self.copies:  # Its share is what it went on to hold, once the mesh was calm.
                    shares = (it for it in self.of["share"] if it["who"] == event["who"] and it["t0"] <= event["t0"])
                    share = {id for it in shares for id in it["held"]}
                    lacks = [w for w in lacks if w["id"] in share]
                self.check(
                    "P4 B15",
                    not lacks,
                    "`sync` succeeds on an archive that lacks what is replicated",
                    event,
                    count=len(lacks),
                    lacks=lacks[:1],
                )
        for event in self.of["deleted"]:
            self.check("P63", not event["early"], "a file was deleted before it was finished", event)

    def keeps(self):
        ends = [disk for disk in self.of["disk"] if disk["occasion"] == "end"]
        black = [disk for disk in self.of["disk"] if disk["occasion"] == "blackout"]
        held = {(disk["occasion"], disk["who"]): set(disk["held"]) for disk in self.of["disk"]}
        special = {
            "budget": "P10 P7",
            "large": "P7",
            "allowed": "P11",
            "courier": "P66",
            "elder": "P105 P107" * ("first-release" in self.of["mesh"][0]["on"]),
        }
        rotted = Counter()
        for id, w in self.by_id.items():
            copies = sum(id in held["end", disk["who"]] for disk in ends)
            if len(ends) == self.archives and w["safe"] < inf:
                self.check("B3 B16", copies, "a replicated object is lost", w)
                self.check(
                    "P19 B4 P15 P28",
                    not 0 < copies < min(self.copies or self.archives, self.archives),
                    "an archive lacks a replicated object at the end",
                    w,
                    lacking=[d["who"] for d in ends if id not in held["end", d["who"]]],
                )
            if len(ends) == self.archives and w["dropped"] == w["rotted"] == inf and w["after_rot"]:
                self.check("B16 P1 P9 P22", copies, "a save that was confirmed after the card's damage is lost", w)
            elif len(ends) == self.archives and w["dropped"] == inf and w["rotted"] < inf:
                rotted[w["who"]] += not copies
                is_told = any(
                    s["who"] == w["who"]
                    and s["t1"] > w["rotted"]
                    and any(objects_lost(a) >= rotted[w["who"]] for a in s.get("alerts", []))
                    for s in self.of["status"]
                )
                self.check("P9 P98", copies or is_told, "a saved object rotted, and no alert said so", w)
            elif len(ends) == self.archives and w["dropped"] == inf and w["who"] != "stolen":
                self.check(
                    f"B1 B16 P1 P6 {special.get(w['who'], '')}",
                    copies,
                    "a saved object is lost, though its disk was not",
                    w,
                )
            if len(black) == self.archives and w["safe"] < min(disk["t0"] for disk in black):
                has = [disk["who"] for disk in black if id in held["blackout", disk["who"]]]
                lost = [
                    disk["who"]
                    for disk in black
                    if disk["who"] not in has
                    and any(
                        f["kind"] == "rot"
                        or (f["kind"] == "hollow" or "back_to" in f)
                        and f["t1"] > w["t0"]
                        or f["kind"] == "liar"
                        and f["t0"] < w["safe"]
                        and f["t1"] > w["t0"]
                        for f in self.faults[disk["who"]]
                    )
                ]
                lost += [f["who"] for f in self.of["fault"] if f["kind"] == "retired" and w["t0"] < f["t1"]]
                promise = {"sync": "P4", "put --wait": "P3", "import": "P67", "events": "P3"}[w["by"]["way"]]
                self.check(
                    f"B2 P5 {promise}",
                    len(has) + len(lost) >= 3,
                    "called replicated, and on fewer than three disks",
                    w,
                    has=has,
                    lost=lost,
                )

    # Secrecy

    def secrets(self):
        for event in self.of["search"]:
            self.check(
                {"archive": "B6 P68 P71", "gateway": "P69 P71", "analyst": "P71"}[
                    self.roles.get(event["who"], "analyst")
                ],
                not event["found"],
                "a name or plaintext is exposed",
                event,
            )
        for event in self.of["message"]:
            self.check("P71", MARK not in json.dumps(event), "a message has a file's name", event)
        for event in self.of["confirm"]:
            if "exposed" in event:
                self.check("P65", not event["exposed"], "a courier's file has a name or plaintext", event)
        done = {a["what"] for a in self.of["admin"] if a["code"] == 0}
        if done & {"remove dan", "restate"}:
            self.theft("dan", lambda disk: disk["opened"])
        if "remove zoe" in done:
            self.theft("zoe", lambda disk: disk.get("opened_by", {}).get("zoe", []))

    def theft(self, thief, opened_on):
        opened = {id for disk in self.of["disk"] for id in opened_on(disk)}
        opened |= {read["id"] for read in self.of["thief"] if read["who"] == thief and read["code"] == 0}
        self.seen["(opened by the attack, as they may be)"] += len(opened)
        sightings = defaultdict(list)
        for status in self.of["status"]:
            if thief in status.get("out", []):
                sightings[status["who"]].append(status)
        has_seen = lambda who, t0, t1: any(
            s["t1"] < t0 and not any("back_to" in f and s["t0"] < f["t1"] and f["t0"] < t1 for f in self.faults[who])
            for s in sightings[who]
        )
        for id, w in self.by_id.items():
            if w["who"] == "courier":  # What counts is when it first left.
                export = next((e for e in self.of["export"] if e["t1"] > w["t0"]), None)
                if export and has_seen("courier", export["t0"], inf):
                    self.check("B7 P65 P77", id not in opened, "a removed laptop opens what was exported later", w)
            elif w["who"] == "late" or has_seen(w["who"], w["t0"], min(w["safe"], w["dropped"])):
                self.check(
                    "B7 P77" if w["who"] == "late" else "B7",
                    id not in opened,
                    "a removed laptop opens what was published later",
                    w,
                )
        for disk in self.of["disk"]:
            if disk["occasion"] == "end" and disk["who"] != "a4":
                self.check(
                    "P93",
                    not opened_on(disk),
                    "a removed laptop opens objects after the erasure",
                    disk,
                    count=len(opened_on(disk)),
                )

    # Alarms, convergence and bounds

    def alarms(self):
        outages = [
            f
            for who, role in self.roles.items()
            if role == "archive"
            for f in self.faults[who]
            if f["kind"] in ("kill", "restart", "pause", "cut")
        ]
        stand_ins = self.of["mesh"][0]["losers"] + [
            "a1",
            "a7",
        ]  # Commands are run on these, and dial for a node that is stopped.
        for s in self.of["status"]:
            role, alerts = self.roles[s["who"]], {alert["code"]: alert for alert in s.get("alerts", [])}
            if "peak_kib" in s and not (s["who"] == "elder" and "first-release" in self.of["mesh"][0]["on"]):
                self.check(
                    "P111",
                    s["peak_kib"] <= MIB[role] << 10,
                    f"a {role} has taken too much memory",
                    {"who": s["who"], "t0": s["t0"], "peak_kib": s["peak_kib"]},
                )
                if role == "gateway":
                    self.check(
                        "P112",
                        s["threads"] <= 4 + (s["who"] in ("logger1", "logger2", "logger3", "deleter")),
                        "a gateway has more than four threads, and one to pack what it watches",
                        {"who": s["who"], "t0": s["t0"], "threads": s["threads"]},
                    )
            if (
                any(f["kind"] == "stall" and f["t0"] + 0.5 < s["t0"] < f["t1"] - 3 for f in self.faults[s["who"]])
                and role == "archive"
            ):
                self.check(
                    "P113",
                    "state" in s and s["polled"] - s["t0"] < 3,
                    "an archive whose disk has stalled does not answer `status`",
                    s,
                )
            if not self.struck(s["who"], s["t0"] - RECOVERY_S, s["t1"]):
                self.check("P113", "state" in s, "`status` gives no answer", s)
            if "state" not in s or s["code"] is None:
                continue
            self.check(
                "P100 P108",
                (s["code"] == 3) == bool(alerts or s["state"] == "stopped"),
                "the exit code and the alerts disagree",
                s,
            )
            if (
                role == "gateway"
                or s["state"] == "stopped"
                or s["offline"]
                or self.struck(s["who"], s["t0"] - 31, s["polled"], ("clock", "partition", "busy"))
                or s["state"] == "removed"
                or (s["who"] == "a7" and s["t0"] < self.starts["a7"][0]["t0"] + 31)
            ):
                continue
            long = [f for f in outages if f.get("from", f["t0"]) + 30 < s["t0"] and s["polled"] < f.get("until", f["t1"])]
            dark = {f["who"] for f in long if f["kind"] == "cut" or f["who"] not in stand_ins}
            for name in dark - {f["who"] for f in self.of["fault"] if f["kind"] == "retired"}:
                self.check(
                    "P17 B12",
                    name not in s["live"] and "holders_dark" in alerts,
                    "a dark archive is not reported within 30 s",
                    s,
                    dark=name,
                )
            if len(long) >= 5 and len(s["live"]) < 3:
                self.check("P18 B12", "below_three" in alerts, "objects are below three, and that is not reported", s)

    def causes(self):
        """What keeps data back must show as an alert, on the machine and on the archives."""
        shown = lambda who, code: any(
            alert["code"] in code for s in self.of["status"] if s["who"] in who for alert in s.get("alerts", [])
        )
        archives, healing = (
            [who for who, role in self.roles.items() if role == "archive"],
            self.phases.get("healing", 0),
        )
        for who, code, ids in [
            ("budget", ["budget_spent"], "P10"),
            ("allowed", ["batch_refused", "over_allowance"], "P11"),
        ]:
            waiting = [
                s
                for s in self.of["status"]
                if s["who"] == who
                and s["t1"] < healing
                and s.get("state") == "ready"
                and s["objects"]["unreplicated"] > 40
            ]
            if waiting and not self.struck(who, 0, healing, ("clock", "pause")):
                self.check(f"{ids} P98", shown([who], code), "data is kept back, and no alert says so", waiting[-1])
                self.check(
                    "P99",
                    shown(archives, [f"gateway_{each}" for each in code]),
                    "a gateway's alert never shows on an archive",
                    waiting[-1],
                )
        for s in self.of["status"]:
            codes = {alert["code"] for alert in s.get("alerts", [])}
            if s.get("occasion") == "refused":
                self.check("P98", "disk_full" in codes, "a full disk refused a save, and no alert says so", s)
            if "roster" in s:
                disks = [s["who"], *["twin"] * (s["who"] == "twin-copy")]
                is_worn = any(f["kind"] in WEAR and f["t0"] < s["t1"] for who in disks for f in self.faults[who])
                self.check("P20", is_worn or "saved_lost" not in codes, "a sound card reports a loss", s)
        if "twin-copy" in self.roles and "healed" in self.phases:
            is_told = shown(["twin", "twin-copy"], ["cloned"]) or self.turns_of_twins() < 4 and self.known("K67")
            self.check("P104", is_told, "two copies run, and no alert says so")
        for outage in (f for f in self.faults["a5"] if f["kind"] == "bucket"):
            met = min((e["t0"] for e in self.of["bucket refused"] if e["t0"] > outage["t0"]), default=inf)
            for s in self.of["status"]:
                if s["who"] == "a5" and "alerts" in s and met + 5 < s["t0"] and s["t1"] < outage["t1"]:
                    is_told = any(alert["code"] == "cold_store_down" for alert in s["alerts"])
                    is_struck = self.struck("a5", met, s["t1"], (*HARMLESS, "bucket"))
                    self.check("P28", is_told or is_struck, "the bucket is down, and no alert says so", s)

    def turns_of_twins(self):
        """How often one copy of a gateway had a write confirmed that it began after the other's, with no card lost."""
        cloned = min((f["t1"] for f in self.faults["twin"] if f["kind"] == "clone"), default=inf)
        losses = (f["t1"] for who in ("twin", "twin-copy") for f in self.faults[who] if "back_to" in f)
        turns, last = 0, {"who": None, "safe": max([cloned, *losses])}
        for w in self.of["write"]:
            if w["name"].startswith("twin/") and w["who"] != last["who"] and last["safe"] < w["t0"] and w["safe"] < inf:
                turns, last = turns + 1, w
        return turns

    def convergence(self):
        for calm in self.of["calm"]:
            last = {s["who"]: s for s in self.of["status"] if calm["t0"] <= s["t0"] <= calm["t1"]}
            if silent := [who for who in calm["who"] if "roster" not in last.get(who, {})]:
                return self.check("P26", False, "a node does not answer in a healed mesh", calm, silent=silent)
            for part, ids in (("roster", "B5 P21 P86 P76" + " B9" * ("heir" in self.roles)), ("objects", "B4 P21")):
                common = Counter(s[part]["digest"] for s in last.values()).most_common(1)[0][0]
                for s in last.values():
                    self.check(
                        ids, s[part]["digest"] == common, f"the digests of {part} differ ({calm['occasion']})", s
                    )
            for s in last.values():
                self.check(
                    "P26 P6",
                    s["state"] in ("ready", "stopped") and not s["objects"]["unreplicated"],
                    "a node never catches up, or never sends",
                    s,
                )
                if s["roster"]["removed"] and self.roles[s["who"]] != "gateway":
                    self.check("P92", not s["access"]["to_rewrap"], "the rewrap never ends", s)
                if calm["occasion"] == "written off" and s["state"] != "stopped":
                    s["alerts"] = [
                        alert for alert in s["alerts"] if "list of pins is damaged" not in alert.get("message", "")
                    ]  # That one is true.
                    self.check(
                        "P20 P99",
                        not s["alerts"],
                        "an alert stands in a healed mesh: " + " ".join(alert["code"] for alert in s["alerts"]),
                        s,
                    )
        for members, rival in product(self.of["members"], self.of["rival"]):
            has_both = rival["admitted"] in members["present"] and rival["removed"] not in members["present"]
            self.check("P76 P86 B9", has_both, "what an admin did beside another has no effect", members, rival=rival)
        for event in self.of[
            "crash"
        ]:  # `run` refuses a folder for which a command is standing in, and is then started again.
            self.check(
                "P26" if event["code"] == 1 else "P26 P97",
                "is in use by another" in event["said"][-200:],
                "a process ended by itself, or would not end",
                event,
            )
        self.seen.update(
            {
                "P26": len(self.of["start"]),
                "P97": sum(
                    f["kind"] in ("rot", "any-rot", "bad-sector", "card-rot", "hollow", "catalog")
                    for f in self.of["fault"]
                ),
            }
        )

    def messages(self):
        if "final" not in self.phases:
            return
        by_id, standing, told = defaultdict(list), set(), set()
        is_sound = not any("back_to" in f for f in self.faults["a0"])
        for event in self.of["message"]:
            by_id[event["message"]["id"]].append(event)
        for attempts in by_id.values():
            message = attempts[0]["message"]
            self.check(
                "P102",
                all(each["message"] == message for each in attempts) and (attempts[-1]["taken"] or not is_sound),
                "a message changed, or was dropped",
                attempts[0],
            )
            if message and attempts[-1]["taken"]:
                standing |= {(a["code"], name) for a in message["began"] for name in a["names"] or [""]}
                standing -= {(a["code"], name) for a in message["ended"] for name in a["names"] or [""]}
                told |= {a["code"] for a in message["began"]}
        polls = [s for s in self.of["status"] if s["who"] == "a0" and s.get("state") == "ready"]
        for first in polls:
            later = [s for s in polls if first["t0"] <= s["t0"] <= first["t0"] + 15]
            if (
                later[-1]["t0"] > first["t0"] + 12
                and len(later) > 6
                and not self.struck("a0", first["t0"], first["t0"] + 15, ())
            ):
                for alert in first["alerts"]:
                    if all(alert in s["alerts"] for s in later) and alert["code"] != "notify_failed":
                        self.check(
                            "P101",
                            alert["code"] in told,
                            "an alert stood, and was never told",
                            first,
                            code=alert["code"],
                        )

    def run(self):
        for check in (
            self.reads,
            self.special_reads,
            self.folders,
            self.listings,
            self.warnings,
            self.saves,
            self.keeps,
            self.secrets,
            self.alarms,
            self.causes,
            self.convergence,
            self.messages,
        ):
            check()
        receipts(self)
        refusals(self)
        storms(self)
        formats(self)
        ending(self)
        return self


def load(path):
    with (gzip.open if str(path).endswith(".gz") else open)(path, "rt") as file:
        return [json.loads(line) for line in file]


def report(records, show=1, width=1500, tally=None):
    """Prints the verdicts, and says whether any run failed."""
    seen, broken, is_whole = Counter(), defaultdict(Counter), True
    for path in records:
        judge, kinds = Judge(load(path)).run(), defaultdict(list)
        seen += judge.seen
        is_whole &= "done" in judge.phases and not judge.of["harness"]
        print(
            f"== {path}: {len(judge.of['write'])} writes, "
            f"{len(judge.of['read'] + judge.of['list'] + judge.of['folder'])} reads, {len(judge.of['fault'])} faults, "
            f"{len(judge.breaches)} breaches"
            + figures(judge)
            + "".join(f"; {count} of the known issue {id}" for id, count in judge.passed_over.items())
            + "; DID NOT FINISH" * ("done" not in judge.phases)
            + f"; {len(judge.of['harness'])} errors of the recorder" * bool(judge.of["harness"])
        )
        for ids, what, event in judge.breaches:
            kinds[what, f"({event['way']} {event['k']})" if "way" in event else ""].append((ids, event))
            for id in ids.split():
                broken[id][judge.of["mesh"][0]["seed"]] += 1
        for (what, way), breaches in kinds.items():
            print(
                f"  {len(breaches)} x {what} {way} "
                f"[{' '.join(sorted({id for ids, _ in breaches for id in ids.split()}))}] on "
                f"{' '.join(sorted({str(e.get('who')) for _, e in breaches}))}"
            )
            for _, event in breaches[: show]:
                print("     ", json.dumps(event)[: width])
    if tally:
        json.dump({"observations": seen, "breaches": broken}, open(tally, "w"), indent=1, sort_keys=True)
    return bool(broken) or not is_whole


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", nargs="+")
    parser.add_argument("--show", type=int, default=1, help="how many breaches of each kind to print in full")
    parser.add_argument("--width", type=int, default=1500)
    parser.add_argument("--tally", help="write the count of observations and breaches for each promise to this file")
    sys.exit(report(**vars(parser.parse_args())))
