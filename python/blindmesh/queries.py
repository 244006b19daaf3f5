"""Keeps each of DuckDB's queries, and each of pyarrow's reads, to one version of a name.

DuckDB calls `open(url, "rb")`, and then asks for the size and the date by the URL, and not of the open file. It dates only
the files that it reads in pieces, such as Parquet. It opens those again in each thread, and takes all to be one file.
It may also close a CSV file once it has learnt its columns, and open it again for its rows. Each query begins with a `glob`.

pyarrow, and so pandas, opens a Parquet file for its footer, closes it, and opens it again for its pages.
"""

import threading
import warnings
import weakref
from dataclasses import dataclass
from types import CodeType, FrameType

from .program import Doubt, NotWhole


def _warn(text):
    """Each time, since the query that was warned a moment ago may have been another."""
    warnings.warn_explicit(text, Doubt, "blindmesh", 0)


def arrow_handler(caller):
    """pyarrow wraps a file system in a new handler for each read or dataset. That is all that ties its openings together."""
    is_arrow = caller and caller.f_globals.get("__name__") == "pyarrow.fs" and caller.f_code.co_name == "open_input_file"
    return caller.f_locals.get("self") if is_arrow else None


def first_opened_by(handler, latest):
    first = vars(handler).setdefault("_blindmesh_opened", {}).setdefault(latest["name"], latest)
    if first["fingerprint"] != latest["fingerprint"]:
        _warn(f"{latest['name']} was saved again since this read or dataset began. This is the version that it began with.")
    return first


def _place_of(caller: FrameType | None) -> list[tuple[CodeType, int]]:
    """Where in the user's code a call is made, with every call that led there. DuckDB's own threads have no place."""
    place = []
    while caller:
        place.append((caller.f_code, caller.f_lasti))
        caller = caller.f_back
    return place


@dataclass
class _Opening:
    file: weakref.ref
    details: dict
    thread: int
    place: list[tuple[CodeType, int]]
    is_dated: bool = False
    is_sized: bool = False
    is_of_an_earlier_query: bool = False
    # The thread that began its query, and whether that has since gone on to another.
    begun_by: int | None = None
    is_left: bool = False

    def may_share_a_query_with(self, later: "_Opening") -> bool:
        """One query globs all its names at one place. A loop that leaves its results unfinished looks just the same."""
        return not (self.is_of_an_earlier_query and self.place and later.place and self.place != later.place)


class Queries:
    """The files that are open in DuckDB's way. `latest` is always what a name's `info` has just given."""

    def __init__(self):
        self._openings, self._lock = [], threading.Lock()
        # The version of each name that the latest query has opened, until it is opened from another place.
        self._sniffed = {}
        self._begun_at: dict[str, list[tuple[CodeType, int]]] = {}
        self._begun_by: dict[str, int] = {}

    def begin(self, names, caller):
        """Notes that a query is about to open these."""
        names = set(names)
        with self._lock:
            self._sniffed.update(dict.fromkeys(names))
            self._begun_at.update(dict.fromkeys(names, _place_of(caller)))
            for opening in self._openings:
                opening.is_of_an_earlier_query |= opening.details["name"] in names
                opening.is_left |= opening.details["name"] in names and opening.begun_by == threading.get_ident()
            self._begun_by.update(dict.fromkeys(names, threading.get_ident()))

    def _withdraw_older(self, latest: dict) -> None:
        """A result that was left unfinished makes way for its own thread's next query, and fails if it is read again."""
        name = latest["name"]
        for opening in list(self._openings):
            is_older = opening.details["name"] == name and opening.details["fingerprint"] != latest["fingerprint"]
            if is_older and opening.is_left and opening.is_dated and not getattr(opening.file(), "closed", True):
                self._openings.remove(opening)
                if withdraw := getattr(opening.file(), "withdraw", None):
                    withdraw(f"{name} was saved again, and a later query has read that version: run this one again")
                _warn(f"{name} was saved again while an unfinished result had it open. Do not read more of that result.")

    def open(self, latest, make_file, caller):
        with self._lock:
            self._withdraw_older(latest)
            details = self._choose(latest, lambda opening: opening.is_dated, is_opening=True)
            sniffed = self._sniffed.get(details["name"]) or details
            file = make_file(details, sniffed["fingerprint"] != details["fingerprint"])
            begun_by, place = self._begun_by.get(details["name"]), _place_of(caller)
            self._openings.append(_Opening(weakref.ref(file), details, threading.get_ident(), place, begun_by=begun_by))
            return file

    def just_opened(self, name):
        """The version that this thread has just opened, the first time that its size is asked for."""
        with self._lock:
            own = [opening for opening in self._openings if opening.thread == threading.get_ident()]
            if not own or own[-1].is_sized or own[-1].details["name"] != name or getattr(own[-1].file(), "closed", True):
                return None
            own[-1].is_sized = True
            self._keep_to_sniffed(own[-1])
            self._refuse_a_mixture(own[-1])
            return own[-1].details

    def _keep_to_sniffed(self, opening):
        """Only the question about its size shows that an opening is DuckDB's own."""
        name = opening.details["name"]
        if name in self._sniffed and self._sniffed[name] is None:
            self._sniffed[name] = opening.details
            return
        is_that_query = opening.place in ([], self._begun_at.get(name))
        sniffed = self._sniffed.get(name) if is_that_query else self._sniffed.pop(name, None)
        if sniffed and sniffed["fingerprint"] != opening.details["fingerprint"]:
            if not hasattr(opening.file(), "go_back_to"):
                raise NotWhole(f"{name} was saved again while a query was opening it: run that again")
            _warn(f"{name} was saved again since this query began. This is the version that it began with.")
            opening.details = sniffed
            opening.file().go_back_to(sniffed)

    def _refuse_a_mixture(self, opening: _Opening) -> None:
        """A file that is not dated is read afresh each time, so a query that names it twice could get two versions."""
        name, fingerprint = opening.details["name"], opening.details["fingerprint"]
        others = [it for it in self._openings if it.details["name"] == name and it.details["fingerprint"] != fingerprint]
        if rivals := [it for it in others if it.is_sized and it.may_share_a_query_with(opening)]:
            # A result that stays open must not fail the next try too.
            self._openings = [it for it in self._openings if it not in rivals]
            raise NotWhole(f"{name} was saved again while this query, or an unfinished result, had it open: run that again")

    def asked_about(self, latest, is_dated=False):
        """The version that this thread opened last, if it is still open."""
        with self._lock:
            return self._choose(latest, lambda opening: opening.thread == threading.get_ident(), is_dated)

    def _choose(self, latest, is_wanted, is_dated=False, is_opening=False):
        self._openings = [opening for opening in self._openings if not getattr(opening.file(), "closed", True)]
        found = [opening for opening in self._openings if opening.details["name"] == latest["name"] and is_wanted(opening)]
        if not found:
            return latest
        found[-1].is_dated |= is_dated
        # Nothing tells whose opening this is, so an older version is never given in silence, nor at all once another query has begun.
        if found[-1].details["fingerprint"] != latest.get("fingerprint"):
            if is_opening and any(opening.is_of_an_earlier_query for opening in found):
                raise NotWhole(f"{latest['name']} was saved again while another query has it open: close that one's result")
            _warn(f"{latest['name']} was saved again while a query had it open. This is the version that was open.")
        return found[-1].details
