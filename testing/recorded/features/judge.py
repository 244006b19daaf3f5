"""Judges a record: `python3 -m testing.recorded.features.judge RECORD`.

A read that exits 0 must be true and fresh. A refusal, a warning or a stall needs a cause that the record shows.
"""

import json
import re
import sys
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

from ..weather import RECOVERY_S, STALL_S, Weather, has_run_out_of_time

Entry = dict[str, Any]
NEVER = float("inf")
# These strike a machine's link or its clock, and leave its own work alone.
HARMLESS = "cut", "slow", "clock"


class Judge:
    def __init__(self, entries: list[Entry]) -> None:
        self.of: dict[str, list[Entry]] = defaultdict(list)
        for entry in entries:
            self.of[entry["k"]].append(entry)
        self.seen: Counter[str] = Counter()
        self.breaches: dict[str, list[Entry]] = defaultdict(list)
        self.wiped = self.of["began"][0]["wiped"]
        self.healed, self.courier = (min((e["t0"] for e in self.of[k]), default=NEVER) for k in ("healed", "courier"))
        self.passed_over: Counter[str] = Counter()
        archives = {entry["who"] for entry in self.of["start"] if re.fullmatch(r"a\d+", entry["who"])}
        self.weather = Weather(self.of["fault"], archives, 9)
        for part in (
            self.run,
            self.writes,
            self.reads,
            self.followers,
            self.guests,
            self.orders,
            self.radio,
            self.archives,
        ):
            part()

    def check(self, promise: str, holds: object, entry: Entry, **why: Any) -> None:
        self.seen[promise] += 1
        if not holds:
            self.breaches[promise].append(why | entry)

    def by(self, kind: str, who: str) -> list[Entry]:
        return [entry for entry in self.of[kind] if entry["who"] == who]

    def known(self, id: str) -> bool:
        """Passes over a breach that is this known issue. `testing.known --check` fails once that is not open."""
        self.passed_over[id] += 1
        return True

    def is_struck(self, entry: Entry) -> bool:
        faults = (fault for fault in self.by("fault", entry["who"]) if fault["kind"] not in HARMLESS)
        return any(fault["t0"] <= entry["t1"] and entry["t0"] <= fault["t1"] + RECOVERY_S for fault in faults)

    def lost_cards(self, station: str, before: float) -> list[Entry]:
        return [it for it in self.by("fault", station) if it["kind"] in ("wipe", "rollback") and it["t0"] < before]

    def is_held_back(self, name: str) -> bool:
        return name.endswith(".mp4") and not name.startswith(self.wiped)

    def run(self) -> None:
        self.check("the run finishes", self.of["finished"] and not self.of["broken"], {"broken": self.of["broken"]})
        self.check("P97 nothing crashes", not self.of["crash"], {"crashes": self.of["crash"]})
        calm_syncs = [sync for sync in self.of["sync"] if sync["t0"] > self.healed]
        for entry in self.of["catch up"] + self.of["carry"] + self.of["drain"] + calm_syncs:
            self.check("a healed mesh syncs, carries and drains", entry["code"] == 0, entry)
        for entry in self.of["manifests"]:
            self.check("the librarian's manifests are true", entry["code"] == 0 and entry["lines"][0]["objects"], entry)
        for entry in self.of["du"]:
            totals = [(line["files"], line["size"]) for line in entry["lines"][-1:]]
            self.check("du adds up what ls lists", totals == [(len(entry["listed"]), sum(entry["listed"]))], entry)
        for entry in self.of["arrived"]:
            is_all = entry["code"] == 0 and [line["name"] for line in entry["lines"]] == entry["listed"]
            self.check("--arrived-since lists all that has arrived", is_all, entry)

    def writes(self) -> None:
        for put in self.of["put"]:
            if not put["wait"] and not self.is_struck(put):
                self.check("P2 a save succeeds", put["code"] == 0, put)
        for sync in self.of["sync"]:
            self.check("P62 a sync that succeeds has looked", sync["code"] or "not looked at" not in sync["said"], sync)
        waits = self.of["sync"] + [put for put in self.of["put"] if put["wait"] and not self.is_held_back(put["name"])]
        for wait in filter(self.weather.has_quorum, waits):
            is_refused = wait["code"] != 0 and not has_run_out_of_time(wait)
            self.check("P3 P4 a wait beside a quorum is not refused", not is_refused, wait)
        for spell in self.weather.fruitless(waits):
            self.check("P6 waits beside a quorum do not stand still", spell["t1"] - spell["t0"] < STALL_S, spell)
        for entry in self.of["send"] + self.of["set"] + self.of["librarian"] + self.of["admin"]:
            if entry["who"] != "thief" and self.weather.has_a_holder(entry):
                self.check("an admin's command beside a quorum succeeds", entry["code"] == 0, entry)

    def reads(self) -> None:
        for kind, judge in {"get": self.get, "rows": self.rows, "tail": self.tail, "query": self.query}.items():
            for read in self.of[kind]:
                name = read.get("name", "")
                station = read.get("station") or name.split("/")[0]
                is_empty = read["code"] != 0 and not any(read.get(key) for key in ("size", "files", "lines", "found"))
                # Only two archives ever lose their disks.
                self.check("P20 nothing replicated is called lost", "lost: three archives" not in read["said"], read)
                if read["who"] == "guest" and not station.startswith("river-"):
                    self.check("a guest reads no other station", is_empty, read)
                elif name.endswith(".bak") or (self.is_held_back(name) and read["t1"] < self.courier):
                    self.check("what is ignored or held back is not sent", is_empty, read)
                else:
                    self.outcome(read, station)
                    if read["code"] == 0:
                        judge(read, station)

    def outcome(self, read: Entry, station: str) -> None:
        said = read["said"].splitlines()
        if read["t0"] > self.healed:
            self.check("a healed mesh answers", read["code"] == 0, read)
        if read["code"] == 0:
            said = [line for line in said if not self.has_had_to_wait(line, read)]
            self.check("P20 a warning has a cause", all(self.has_cause(line, read, station) for line in said), read)
        elif read["code"] == 1 and re.search("not found|no name matches", read["said"]):
            is_due = {
                "get": lambda: self.last_confirmed(read, station) >= 0,
                "query": lambda: self.commits_due(read, station) > 0,
            }.get(read["k"], lambda: bool(self.rows_due(read, station)))
            self.check("P32 nothing confirmed is not found", not is_due(), read)
        elif self.weather.has_quorum(read):
            is_away = not self.weather.has_a_holder(read) and "too few for a certain read" not in read["said"]
            is_doubted = read["code"] == 3 and any(self.has_cause(line, read, station) for line in said)
            self.check(
                "P34 a read beside a quorum is not refused, and does not stand still", is_away or is_doubted, read
            )

    def has_had_to_wait(self, line: str, read: Entry) -> bool:
        """On a laptop that runs no node, a read says so if another has the folder. It must still not stand still."""
        others = (it for kind in ("get", "rows", "tail", "query") for it in self.by(kind, read["who"]))
        return (
            "Waiting for another command" in line
            and not self.by("start", read["who"])
            and read["t1"] - read["t0"] < STALL_S
            and any(it is not read and it["t0"] < read["t1"] and read["t0"] < it["t1"] for it in others)
        )

    def has_cause(self, line: str, read: Entry, station: str) -> bool:
        written = sum(row["t0"] < read["t1"] for row in self.by("row", station))
        is_on_its_way = read["k"] in ("rows", "tail") and written > len(self.rows_due(read, station))
        has_lost_a_card = bool(self.lost_cards(station, read["t1"]))
        causes = {
            "has a gap|has not all arrived|only the start of": is_on_its_way,
            "has a conflicting version": has_lost_a_card and read["t0"] < self.healed,
            "may have rows that|was removed, wiped or copied": has_lost_a_card,
        }
        return any(stands and re.search(words, line) for words, stands in causes.items())

    def last_confirmed(self, read: Entry, station: str) -> float:
        """When the last save of this name began that a `sync` or a `put --wait` had confirmed before the read."""
        puts = [put for put in self.by("put", station) if put["code"] == 0]
        waits = self.by("sync", station) + [put for put in puts if put["wait"]]
        waits = [wait for wait in waits if wait["code"] == 0 and wait["t1"] < read["t0"]]
        wipes = self.lost_cards(station, NEVER)

        def confirms(wait: Entry, put: Entry) -> bool:
            is_same_card = not any(put["t0"] < wipe["t1"] and wipe["t0"] < wait["t1"] for wipe in wipes)
            return wait is put or (put["t1"] < wait["t0"] and is_same_card)

        versions = (put for put in reversed(puts) if put["name"] == read["name"] and put["t1"] < read["t0"])
        return next((put["t0"] for put in versions if any(confirms(wait, put) for wait in waits)), -1)

    def get(self, read: Entry, station: str) -> None:
        puts = self.by("put", station)
        began = [put["t0"] for put in puts if (put["name"], put["sha"]) == (read["name"], read["sha"])]
        self.check("P30 a file or a delta reads as it was saved", began, read)
        if began:
            due = self.last_confirmed(read, station)
            self.check("P31 a read is fresh, at any priority", began[-1] >= due, read, gave=began, due=due)

    def rows_due(self, read: Entry, station: str) -> list[str]:
        """`sync` looks at the watched folder first, so it confirms each row that had ended when it began."""
        syncs = (sync["t0"] for sync in self.by("sync", station) if sync["code"] == 0 and sync["t1"] < read["t0"])
        last = max(syncs, default=-1)
        return [row["row"] for row in self.by("row", station) if row["t1"] < last]

    def rows(self, read: Entry, station: str) -> None:
        written = "".join(f"\n{row['row']}" for row in self.by("row", station)) + "\n"
        texts = [text for text in read["files"].values() if text]
        is_true = all(text.endswith("\n") and f"\n{text}" in written for text in texts)
        self.check("P59 a log reads as whole rows, in order", is_true, read)
        counts = Counter(row for text in texts for row in text.splitlines())
        self.once(read, counts)
        missing = [row for row in self.rows_due(read, station) if row not in counts]
        self.check("P62 a read has each row from before a sync", not missing, read, missing=missing[:3])

    def once(self, read: Entry, counts: Counter[str]) -> None:
        twice = [row for row, count in counts.items() if count > 1]
        is_right = not twice or "may have rows that" in read["said"]
        self.check("P58 rotated logs have each row once", is_right, read, twice=twice[:3])

    def tail(self, read: Entry, station: str) -> None:
        places = {row["row"]: place for place, row in enumerate(self.by("row", station))}
        given = [places.get(line["row"].rstrip("\n"), -1) for line in read["lines"]]
        self.check("tail gives true rows", -1 not in given, read)
        self.once(read, Counter(line["row"] for line in read["lines"]))
        due = len(self.rows_due(read, station))
        self.check("tail has the last row", max(given, default=-1) + 1 >= due, read, due=due)
        ends = {entry["rows"] - 1 for entry in self.by("rotation", station) if entry["rows"] <= due}
        self.check("tail has the end of each rotated log", ends <= set(given), read, ends=sorted(ends))

    def commits_due(self, read: Entry, station: str) -> int:
        """`sync` says so if an open database awaits its next snapshot."""
        syncs = (sync for sync in self.by("sync", station) if sync["code"] == 0 and sync["t1"] < read["t0"])
        last = max((sync["t0"] for sync in syncs if "open as a database" not in sync["said"]), default=-1)
        return sum(commit["t1"] < last or read["t0"] > self.healed for commit in self.by("commit", station))

    def query(self, read: Entry, station: str) -> None:
        integrity, count, total = read["found"]
        self.check("a live database reads as one commit", integrity == "ok" and count == total, read)
        due = self.commits_due(read, station)
        is_fresh = due <= (total or 0) <= len(self.by("commit", station))
        self.check("a database has each commit from before a sync", is_fresh, read, due=due)

    def followers(self) -> None:
        for who, stations in (("bob", ""), ("guest", "river-")):
            written = {row["row"] for row in self.of["row"] if row["who"].startswith(stations)}
            given = {row.rstrip("\n") for entry in self.by("followed", who) for row in entry["rows"]}
            for row in sorted(written | given):
                facts = {"who": who, "row": row, "given": row in given}
                self.check("a follower that is killed gives just the rows", row in written and row in given, facts)
        for life in self.of["followed"]:
            places = defaultdict(list)
            for row, place in zip(life["rows"], life["places"], strict=True):
                places[row.rstrip("\n")].append(place)
            twice = {row: its for row, its in places.items() if len(its) > 1 and not self.may_repeat(row, its, life)}
            self.check("a follower repeats a row only after a crash", not twice, life, twice=list(twice.items())[:3])
            if self.weather.has_quorum(life):
                self.check("a follower goes on until it is killed", life["code"] == -9, life)

    def may_repeat(self, row: str, places: list[str], life: Entry) -> bool:
        """A gateway that has crashed may save its last rows again, at the same place in the same file."""
        station = row.split(",")[1]
        written = min((it["t0"] for it in self.by("row", station) if it["row"] == row), default=NEVER)
        crashes = (it for it in self.by("fault", station) if it["kind"] in ("kill", "power"))
        if len(set(places)) == 1 and any(written < crash["t1"] and crash["t0"] < life["t1"] for crash in crashes):
            return True
        # KNOWN-LIMITS.md allows it after a card is wiped or restored.
        return bool(self.lost_cards(station, life["t1"]))

    def guests(self) -> None:
        for entry in self.of["guest lists"]:
            is_its_own = all(line["name"].startswith("river-") for line in entry["lines"])
            self.check("a guest lists no other station", is_its_own, entry)
        for entry in self.of["guest writes"]:
            self.check("a guest cannot write", entry["code"] != 0, entry)
        for entry in self.of["outcast"]:
            self.check(
                "B7 a removed guest or laptop reads nothing later", entry["code"] != 0 and not entry["size"], entry
            )

    def orders(self) -> None:
        honest = [entry for entry in self.of["send"] if entry["who"] != "thief"]
        sent = {entry["file"]: entry["sha"] for entry in honest}
        due = {entry["file"] for entry in honest if entry["code"] == 0}
        for entry in self.of["inbox"]:
            self.check("P131 only an admin's file appears, and whole", entry["files"].items() <= sent.items(), entry)
        for entry in {entry["who"]: entry for entry in self.of["inbox"]}.values():
            for file in due:
                self.check("P130 a file arrives", file in entry["files"], entry, file=file)
        for entry in self.of["received"]:
            for (file, sha), count in Counter(map(tuple, entry["files"])).items():
                self.check("P133 a command runs once at most", count == 1 and sent.get(file) == sha, entry, file=file)
        for entry in self.of["bad order"]:
            self.check("P136 a bad order is refused", entry["code"] in (2, None), entry)
        for entry in self.of["orders"]:
            allowed = {entry["expected"]} if entry["expected"] else self.last_budgets(entry["t0"])
            is_alike = len(set(entry["budgets"])) == 1 and entry["budgets"][0] in allowed
            self.check("P134 orders settle alike, expire and lapse", is_alike, entry, allowed=sorted(allowed))
            stuck = [line for line in entry["lines"] if line["state"] in ("waiting", "refused")]
            self.check("P130 no order is left waiting", not stuck, entry, stuck=stuck[:2])

    def last_budgets(self, before: float) -> set[int]:
        """Each admin's last order that succeeded, and any later one that was cut short."""
        budgets = set()
        for admin in ("ada", "bob"):
            for entry in reversed([entry for entry in self.by("set", admin) if entry["t0"] < before]):
                budgets.add(entry["budget"])
                if entry["code"] == 0:
                    break
        return budgets

    def radio(self) -> None:
        for put in self.of["put"]:
            if put["wait"] and self.is_held_back(put["name"]):
                self.check("P3 a wait for what is held back fails", put["code"] != 0, put)
        for entry in self.of["delta"]:
            self.check("a small change costs under a twentieth of its file", entry["sent"] < entry["size"] / 20, entry)
        replicated = {id: event["t1"] for event in reversed(self.of["replicated"]) for id in event["ids"]}
        for entry in self.of["backlog"]:
            puts = [put for put in self.by("put", entry["who"]) if entry["t0"] <= put["t0"] < entry["t1"]]
            arrivals = sorted((replicated.get(put["ids"][0][:16], NEVER), put["name"]) for put in puts)
            is_in_order = all(at < NEVER and name.endswith(".txt") for at, name in arrivals[:2])
            self.check("readings arrive before photographs", is_in_order, entry, arrivals=arrivals)

    def archives(self) -> None:
        for entry in self.of["searched"]:
            self.check("P132 no archive holds a sent file in the clear", not entry["found"], entry)
        for entry in self.of["copies"]:
            for count in entry["counts"]:
                self.check("each object has all its copies", count >= entry["wanted"], {"t0": entry["t0"], "n": count})


def report(path: Path) -> bool:
    judge = Judge([json.loads(line) for line in path.read_text().splitlines()])
    total = sum(map(len, judge.breaches.values()))
    print(f"{path}: {len(judge.of['fault'])} faults, {judge.seen.total()} checks, {total} breaches")
    for id, count in judge.passed_over.items():
        print(f"passed over {count}: the known issue {id}")
    for promise, count in sorted(judge.seen.items()):
        breaches = judge.breaches[promise]
        print(f"{f'BROKEN {len(breaches)} of' if breaches else 'held'} {count}: {promise}")
        for breach in breaches[:3]:
            print(f"    {json.dumps(breach)[:900]}")
    return total > 0


if __name__ == "__main__":
    sys.exit(report(Path(sys.argv[1])))
