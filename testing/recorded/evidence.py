"""What the judge knows of a record, as its parts in other files see it."""

import re
from collections.abc import Collection
from functools import lru_cache
from typing import Any, Protocol

from .content import body, sha

Event = dict[str, Any]
# What the name of a file that is aside has before its ending.
KEY = re.compile(r"~[0-9a-f]{16}")


class Evidence(Protocol):
    of: dict[str, list[Event]]  # By kind.
    faults: dict[str, list[Event]]  # By machine.
    writes: dict[str, list[Event]]  # By name.
    by_id: dict[str, Event]
    hidings: dict[str, list[Event]]
    roles: dict[str, str]
    phases: dict[str, float]
    copies: int | None  # If the archives keep shares.

    def check(self, ids: str, holds: object, what: str, event: Event | None = None, **more: object) -> None: ...

    def known(self, id: str) -> bool: ...

    def struck(self, who: str, t0: float, t1: float, but: Collection[str] = ...) -> bool: ...

    def matches(self, name: str, got: Event, read: Event) -> list[tuple[Event, int]]: ...

    def doubts(self, read: Event, name: str) -> list[str]: ...


@lru_cache(None)
def digest(key: str, size: int, first: int | None = None, end: int | None = None) -> str:
    return sha(body(key, size)[first:end])


def could_rot(fault: Event, write: Event) -> bool:
    """Whether this rot on an archive can have cost it this write, whose keys are as old as its producer's run."""
    return bool(fault["kind"] == "rot" and fault["t1"] > write.get("run_began", 0))


def last_disks(evidence: Evidence) -> list[Event]:
    return [disk for disk in evidence.of["disk"] if disk["occasion"] == "end"]


def survivors(evidence: Evidence) -> set[str]:
    """The objects that some archive holds at the end."""
    return {id for disk in last_disks(evidence) for id in disk["held"]}


def is_written_in(found: Event, write: Event) -> bool:
    """Whether an object that was read from a disk has the bytes of this write, or a stretch of a watched file's."""
    end = found["offset"] + found["size"]
    fits = end <= write["size"] if write["way"] == "watch" else (found["offset"], end) == (0, write["size"])
    return fits and digest(write["key"], write["size"], found["offset"], end) == found["sha"]
