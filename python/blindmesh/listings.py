"""Remembers what a listing gave, so that a log which is rotated before it is opened is not left out in silence."""

import threading
import time
from collections.abc import Callable, Iterable
from typing import Any

from .program import NotWhole, Program

# A listing is taken to have been dropped once none of its files has been opened for this long.
PAUSE_SECONDS = 60

Details = dict[str, Any]
Pattern = Callable[[str], object]


class Listings:
    """The files that have been listed, and not opened since."""

    def __init__(self, program: Program) -> None:
        self._program, self._lock, self._used_at = program, threading.Lock(), time.monotonic()
        self._unopened: dict[str, tuple[str, Pattern]] = {}

    def note(self, entries: Iterable[Details], is_wanted: Pattern) -> None:
        """`is_wanted` says whether the listing would have had a name."""
        with self._lock:
            self._use()
            self._unopened.update({it["name"]: (it["version"], is_wanted) for it in entries if it["type"] == "file"})

    def check(self, opened: Details) -> None:
        """Raises if the rows that a name was listed with are now under another that the listing would have had."""
        name = opened["name"]
        with self._lock:
            listed = self._use().pop(name, None) if name in self._unopened else None
        if listed is None or listed[0] == opened["version"]:
            return
        version, is_wanted = listed
        for now in self._program.lines("trace", "--", name, version):
            if now != name and is_wanted(now):
                raise NotWhole(f"the rows of {name} have moved to {now} since it was listed: list the files again")

    def _use(self) -> dict[str, tuple[str, Pattern]]:
        if time.monotonic() - self._used_at > PAUSE_SECONDS:
            self._unopened.clear()
        self._used_at = time.monotonic()
        return self._unopened
