"""Judges a record: `python3 -m testing.recorded.features.judge RECORD`.

A refusal is allowed until the mesh has healed. A read that exits 0 must be true, and fresh too unless it warns.
"""

import json
import sys
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

Entry = dict[str, Any]
NEVER = float("inf")


class Judge:
    def __init__(self, entries: list[Entry]) -> None:
        self.of: dict[str, list[Entry]] = defaultdict(list)
        for entry in entries:
            self.of[entry["k"]].append(entry)
        self.seen: Counter[str] = Counter()
        self.breaches: dict[str, list[Entry]] = defaultdict(list)
        self.wiped = self.of["began"][0]["wiped"]
        self.healed, self.courier = (min((e["t0"] for e in self.of[k]), default=NEVER) for k in ("healed", "courier"))
        for part in (self.run, self.reads, self.followers, self.guests, self.orders, self.radio, self.archives):
            part()

    def check(self, promise: str, holds: object, entry: Entry, **why: Any) -> None:
        self.seen[promise] += 1
        if not holds:
            self.breaches[promise].append(why | entry)

    def by(self, kind: str, who: str) -> list[Entry]:
        return [entry for entry in self.of[kind] if entry["who"] == who]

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
                    if read["t0"] > self.healed:
                        is_clean = read["code"] == 0 and (not read["said"] or station == self.wiped)
                        self.check("a healed mesh answers, and warns only of a wiped card", is_clean, read)
                    if read["code"] == 0:
                        judge(read, station)
                    elif read["code"] == 1 and "not found" in read["said"] and name:
                        self.check("P32 nothing confirmed is not found", self.last_confirmed(read, station) < 0, read)
                    elif read["code"] == 1 and "no name matches" in read["said"]:
                        self.check("P32 nothing confirmed is not found", not self.rows_due(read, station), read)

    def last_confirmed(self, read: Entry, station: str) -> float:
        """When the last save of this name began that a `sync` or a `put --wait` had confirmed before the read."""
        puts = [put for put in self.by("put", station) if put["code"] == 0]
        waits = self.by("sync", station) + [put for put in puts if put["wait"]]
        waits = [wait for wait in waits if wait["code"] == 0 and wait["t1"] < read["t0"]]
        wipes = [fault for fault in self.by("fault", station) if fault["kind"] == "wipe"]

        def confirms(wait: Entry, put: Entry) -> bool:
            is_same_card = not any(put["t0"] < wipe["t1"] and wipe["t0"] < wait["t1"] for wipe in wipes)
            return wait is put or (put["t1"] < wait["t0"] and is_same_card)

        versions = (put for put in reversed(puts) if put["name"] == read["name"] and put["t1"] < read["t0"])
        return next((put["t0"] for put in versions if any(confirms(wait, put) for wait in waits)), -1)

    def get(self, read: Entry, station: str) -> None:
        puts = self.by("put", station)
        began = [put["t0"] for put in puts if (put["name"], put["sha"]) == (read["name"], read["sha"])]
        self.check("P30 a file or a delta reads as it was saved", began, read)
        if began and not read["said"]:
            due = self.last_confirmed(read, station)
            self.check("P31 a silent read is fresh, at any priority", began[-1] >= due, read, gave=began, due=due)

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
        if not read["said"]:
            counts = Counter(row for text in texts for row in text.splitlines())
            twice = [row for row, count in counts.items() if count > 1]
            missing = [row for row in self.rows_due(read, station) if row not in counts]
            self.check("P58 rotated logs have each row once", not twice, read, twice=twice[:3])
            self.check("P62 a read has each row from before a sync", not missing, read, missing=missing[:3])

    def tail(self, read: Entry, station: str) -> None:
        places = {row["row"]: place for place, row in enumerate(self.by("row", station))}
        given = [places.get(line["row"].rstrip("\n"), -1) for line in read["lines"]]
        self.check("tail gives true rows", -1 not in given, read)
        if not read["said"]:
            due = len(self.rows_due(read, station))
            self.check("a silent tail has the last row", max(given, default=-1) + 1 >= due, read, due=due)

    def query(self, read: Entry, station: str) -> None:
        integrity, count, total = read["found"]
        self.check("a live database reads as one commit", integrity == "ok" and count == total, read)
        if read["t0"] > self.healed:
            self.check("a database's last commit arrives", total == len(self.by("commit", station)), read)

    def followers(self) -> None:
        for who, stations in (("bob", ""), ("guest", "river-")):
            written = {row["row"] for row in self.of["row"] if row["who"].startswith(stations)}
            given = {row.rstrip("\n") for entry in self.by("followed", who) for row in entry["rows"]}
            for row in sorted(written | given):
                facts = {"who": who, "row": row, "given": row in given}
                self.check("a follower that is killed gives just the rows", row in written and row in given, facts)

    def guests(self) -> None:
        for entry in self.of["guest lists"]:
            is_its_own = all(line["name"].startswith("river-") for line in entry["lines"])
            self.check("a guest lists no other station", is_its_own, entry)
        for entry in self.of["guest writes"]:
            self.check("a guest cannot write", entry["code"] != 0, entry)
        for entry in self.of["removed guest"]:
            self.check("a removed guest reads nothing later", entry["code"] != 0 and not entry["size"], entry)

    def orders(self) -> None:
        sent = {entry["file"]: entry["sha"] for entry in self.of["send"]}
        due = {entry["file"] for entry in self.of["send"] if entry["code"] == 0}
        for entry in self.of["inbox"]:
            self.check("P131 a file appears whole", entry["files"].items() <= sent.items(), entry)
        for entry in {entry["who"]: entry for entry in self.of["inbox"]}.values():
            for file in due:
                self.check("P130 a file arrives", file in entry["files"], entry, file=file)
        for entry in self.of["received"]:
            for (file, sha), count in Counter(map(tuple, entry["files"])).items():
                self.check("P133 a command runs once at most", count == 1 and sent[file] == sha, entry, file=file)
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
    for promise, count in sorted(judge.seen.items()):
        breaches = judge.breaches[promise]
        print(f"{f'BROKEN {len(breaches)} of' if breaches else 'held'} {count}: {promise}")
        for breach in breaches[:3]:
            print(f"    {json.dumps(breach)[:900]}")
    return total > 0


if __name__ == "__main__":
    sys.exit(report(Path(sys.argv[1])))
