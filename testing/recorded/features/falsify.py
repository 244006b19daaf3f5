"""One forgery of a clean record for each check of the judge, which that check must catch."""

from collections.abc import Callable, Iterator

from .judge import Entry, Judge

# The words that begin a check's name, and the entries that are added to the record.
Forgery = tuple[str, list[Entry]]
STATION = "river-1"


class Forger:
    def __init__(self, entries: list[Entry]) -> None:
        self.entries, self.end = entries, entries[-1]["t1"]

    def like(self, kind: str, is_meant: Callable[[Entry], object] = bool, /, **changes: object) -> list[Entry]:
        """The last such entry that succeeded, if it has a code, with some facts changed."""
        alike = (it for it in reversed(self.entries) if it["k"] == kind and not it.get("code") and is_meant(it))
        return [next(alike) | changes]

    def later(self, kind: str, seconds: float = 1, /, **facts: object) -> list[Entry]:
        """An entry after all the others, when no fault stands."""
        self.end += 1 + seconds
        return [{"k": kind, "who": STATION, "t0": self.end - seconds, "t1": self.end, "code": 0, "said": ""} | facts]

    def writes(self) -> Iterator[Forgery]:
        put = {"name": f"{STATION}/x", "sha": "0", "ids": []}
        yield "P2 ", self.later("put", wait=False, code=1, **put)
        yield "P3 a wait for what is held back", self.later("put", wait=True, **put | {"name": f"{STATION}/x.mp4"})
        yield "P62 a sync that succeeds", self.later("sync", said="the watched folder was not looked at")
        dark = [{"k": "fault", "who": f"a{n}", "kind": "kill", "t0": self.end, "t1": self.end + 9} for n in range(3)]
        yield "P3 P4", dark + self.later("sync", code=3, said="too few archives are in reach")
        yield "P6 ", [it for _ in range(4) for it in self.later("sync", 10, code=1, said="timed out after 10s")]
        yield "an admin's command", self.later("librarian", who="ada", code=3)
        yield "a small change", self.like("delta", sent=10**6)
        backlog = self.later("backlog")
        yield "readings arrive before", [*backlog, backlog[0] | put | {"k": "put", "wait": False, "ids": ["0"]}]

    def reads(self) -> Iterator[Forgery]:
        def is_of_station(read: Entry) -> bool:
            return STATION in (read.get("station"), read.get("name", "").removesuffix("/debug.log"))

        (rows,), (tail,) = self.like("rows", is_of_station), self.like("tail", is_of_station)
        first = next(it for it in self.entries if it["k"] == "put" and is_of_station(it))
        in_the_storm = {"t0": self.like("healed")[0]["t0"] - 1e-3, "t1": self.like("healed")[0]["t0"]}
        yield "P30", self.like("get", is_of_station, sha="0")
        yield "P31", self.like("get", is_of_station, sha=first["sha"], said="! Any words at all.")
        yield "P32", self.like("get", is_of_station, code=1, said="it was not found")
        yield "P32", self.like("query", is_of_station, code=1, said="it was not found")
        yield "P34", self.like("get", is_of_station, code=3, said="That leaves too few for a certain read")
        yield "P34", self.like("rows", is_of_station, code=3, said="level.csv has a gap")
        yield "a healed mesh answers", self.like("get", is_of_station, code=3)
        yield "P20 a warning", self.like("get", is_of_station, said="! It may have rows that another has.")
        waited = {"who": "cat", "name": f"{STATION}/x", "sha": "0", "said": "! Waiting for another command to finish."}
        yield "P20 a warning", self.later("get", **waited)
        yield "P20 a warning", [it.copy() for it in self.later("get", 60, **waited) * 2]
        yield "P20 nothing replicated", self.like("get", is_of_station, said="1 object is lost: three archives had it")
        yield "P59", [rows | {"files": {"level.csv": "half a ro"}}]
        yield "P58", [rows | {"files": rows["files"] | {"copy": max(rows["files"].values(), key=len)}}]
        yield "P58", [tail | {"lines": tail["lines"] * 2}]
        yield "P62 a read", [rows | {"files": {}, "said": "! Any words at all."}]
        yield "tail gives true rows", [tail | {"lines": [{"row": "0\n"}]}]
        yield "tail has the last row", [tail | {"lines": []}]
        yield "tail has the end", [tail | {"lines": []}, *self.later("rotation", rows=1)]
        yield "a live database", self.like("query", is_of_station, found=["ok", 1, 2])
        yield "a database has each commit", self.like("query", is_of_station, found=["ok", 0, 0], **in_the_storm)
        yield "what is ignored", self.like("get", is_of_station, name=f"{STATION}/ignored.bak")
        yield "du adds up", self.like("du", listed=[1])
        yield "--arrived-since", self.like("arrived", lines=[])

    def followers(self) -> Iterator[Forgery]:
        row = self.like("row", lambda it: it["who"] == STATION)[0]["row"]
        life = {"who": "bob", "code": -9, "rows": [], "places": []}
        yield "a follower that is killed", self.later("followed", **life | {"rows": ["0,x"], "places": ["a 0"]})
        yield "a follower repeats", self.later("followed", **life | {"rows": [row] * 2, "places": ["a 0"] * 2})
        crash = self.later("fault", kind="kill")
        yield (
            "a follower repeats",
            crash + self.later("followed", **life | {"rows": [row] * 2, "places": ["a 0", "b 0"]}),
        )
        yield "a follower goes on", self.later("followed", **life | {"code": 1})

    def others(self) -> Iterator[Forgery]:
        stolen = next(it for it in self.entries if it["k"] == "send" and it["who"] == "thief")
        yield "the run finishes", self.later("broken")
        yield "P97", self.later("crash")
        yield "a healed mesh syncs", self.later("drain", code=3)
        yield "the librarian's", self.later("manifests", code=3)
        yield "a guest reads no other", self.like("get", who="guest", name="hill-1/debug.log")
        yield "a guest lists", self.later("guest lists", lines=[{"name": "hill-1/debug.log"}])
        yield "a guest cannot write", self.later("guest writes")
        yield "B7", self.later("outcast", size=1)
        yield "P130 a file", self.like("inbox", files={})
        yield "P130 no order", self.like("orders", lines=[{"state": "waiting"}])
        yield "P131", self.like("inbox", files={stolen["file"]: stolen["sha"]})
        yield "P132", self.later("searched", found="segments/1")
        yield "P133", self.like("received", files=self.like("received")[0]["files"] * 2)
        yield "P134", self.like("orders", budgets=[1, 2])
        yield "P136", self.later("bad order")
        yield "each object has", self.like("copies", counts=[2])


def unproved_checks(entries: list[Entry]) -> list[str]:
    """Those that miss a forgery, and those that have none."""
    truth, forger = Judge(entries), Forger(entries)
    forgeries = [*forger.writes(), *forger.reads(), *forger.followers(), *forger.others()]

    def breaches(judge: Judge, words: str) -> int:
        return sum(len(found) for check, found in judge.breaches.items() if check.startswith(words))

    missed = [words for words, more in forgeries if breaches(Judge(entries + more), words) <= breaches(truth, words)]
    return missed + [check for check in truth.seen if not check.startswith(tuple(words for words, _ in forgeries))]
