"""Remembers what a listing gave, so that a log which is rotated or merged is neither missed nor read twice."""

import os
import re
import threading
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from typing import Any

from .program import NotWhole, Program, escape

# A listing is taken to have been dropped once none of its files has been opened for this long.
PAUSE_SECONDS = 60
# A file that is merged into another may lose a header of this size.
HEADER_BYTES = 4096

Details = dict[str, Any]
Pattern = Callable[[str], object]


@dataclass
class _Listing:
    # Whether it would have had a name.
    is_wanted: Pattern
    # For each station, its files as they were opened.
    opened: dict[str, dict[str, Details]] = field(default_factory=dict)

    def opened_beside(self, name: str) -> dict[str, Details]:
        return self.opened.setdefault(name.partition("/")[0], {})


_Listed = tuple[Details, _Listing]


class _Lately:
    """The files that have lately been listed. One may be opened for its columns, and again for its rows."""

    def __init__(self) -> None:
        self._files: dict[str, _Listed] = {}
        self._used_at = time.monotonic()

    def add(self, files: Iterable[Details], listing: _Listing) -> None:
        self._use().update({it["name"]: (it, listing) for it in files})

    def find(self, name: str) -> _Listed | None:
        return self._use().get(name) if name in self._files else None

    def _use(self) -> dict[str, _Listed]:
        if time.monotonic() - self._used_at > PAUSE_SECONDS:
            self._files.clear()
        self._used_at = time.monotonic()
        return self._files


_LOCK = threading.Lock()
# pandas makes a new file system for each URL, so those of one machine also share what they have listed.
_SHARED: dict[object, _Lately] = {}


class Listings:
    """One file system's listings."""

    def __init__(self, program: Program) -> None:
        self._program, self._own = program, _Lately()
        self._shared = _SHARED.setdefault(program.command, _Lately())

    def note(self, entries: Iterable[Details], is_wanted: Pattern) -> None:
        """`is_wanted` says whether the listing would have had a name."""
        files, listing = [dict(it) for it in entries if it["type"] == "file"], _Listing(is_wanted)
        with _LOCK:
            self._own.add(files, listing)
            self._shared.add(files, listing)

    def check(self, opened: Details) -> None:
        """Raises if the files of this one's listing would together lack some rows, or have them twice."""
        name = opened["name"]
        with _LOCK:
            own, shared = self._own.find(name), self._shared.find(name)
            if not (found := own or shared):
                return
            listed, listing = found
            beside = listing.opened_beside(name)
            listed = beside.get(name, listed)
            has_changed = listed["version"] != opened["version"]
            others = [it for it in beside.values() if it["name"] != name] if has_changed else []
            beside[name] = opened
        if not has_changed:
            return
        names = self._trace(listed)
        for now in names:
            if now != name and listing.is_wanted(now):
                raise NotWhole(f"the rows of {name} have moved to {now} since it was listed: list the files again")
        gain = opened["size"] - (listed["size"] if name in names else 0)
        for other in self._changed([it for it in others if it["size"] <= gain + HEADER_BYTES]):
            if name in self._trace(other):
                with _LOCK:
                    beside.pop(other["name"], None)
                raise NotWhole(f"the rows of {other['name']} have moved to {name} since it was read: list them again")

    def _trace(self, file: Details) -> list[str]:
        return list(self._program.lines("trace", "--", file["name"], file["version"]))

    def _changed(self, files: list[Details]) -> list[Details]:
        """Those of one station's files that are no longer listed as they were."""
        if not files:
            return []
        start = escape(os.path.commonprefix([it["name"] for it in files]))
        listed = {(line["name"], line["id"]) for line in self._program.lines("ls", "--names", "--", f"{start}*")}
        return [it for it in files if (it["name"], it["version"]) not in listed]


def with_lasting_names(matches: Pattern) -> Pattern:
    """A lasting name has its key before the first dot. As for the program, it matches as if that were before any."""

    def matches_somehow(name: str) -> object:
        if not (lasting := re.fullmatch(r"(.*)(~[0-9a-f]{16})(\.[^/]*)", name)):
            return matches(name)
        stem, key, ending = lasting.groups()
        return any(matches(stem + ending[:at] + key + ending[at:]) for at, it in enumerate(ending) if it == ".")

    return matches_somehow
