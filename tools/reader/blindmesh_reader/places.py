"""FORMAT.md, "Where a file is listed": moves, the files that are aside, and those that only begin another."""

import re
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import cache
from typing import Any

from .conventions import derive
from .databases import has_its_rows_in
from .rows import dated_rows, has_readings_that_vary, is_binary, rows

# An object of `dataset`, which imports this module.
Part = Any

_MAX_VERSIONS = 16
_ENDING = re.compile(r"\.([A-Za-z][^.]*)")
_ADDED_ENDINGS = {"gz", "bz2", "xz", "zst", "lz4", "zip", "Z", "bak", "backup", "old"}


@dataclass
class Evidence:
    """What a dataset knows of its objects."""

    station: Callable[[Part], str]
    is_later: Callable[[Part, Part], bool]
    is_on_disk_of: Callable[[Part, Part], bool]
    descends_from: Callable[[Part, Part], bool]
    #: The ends among one file's parts with one name and era. All but the first are side ends.
    ends_among: Callable[[list[Part]], list[Part]]
    is_replaced: Callable[[Part], bool]
    is_settled: Callable[[bytes], bool]
    #: What a file reads as up to a part, or None if that cannot be read. With True, retracted parts are read too.
    text: Callable[[Part, bool], bytes | None]


def aside_name(name: str, tag: int) -> str:
    dot = name.find(".", name.rfind("/") + 2)
    if dot < 0:
        return f"{name}~{tag:016x}"
    kinds = (it for it in _ENDING.finditer(name, dot + 1) if it[1] not in _ADDED_ENDINGS)
    return f"{name[: max((it.start() for it in kinds), default=dot)]}~{tag:016x}{name[dot:]}"


def said(it: Part) -> str:
    """What an object says of the file that had its name."""
    part = it.label.part
    if not part:
        return "version"
    return str(part.displaces or ("unknown" if part.takeover or _is_unvouched(part) else "version"))


def file_of(it: Part) -> tuple[bytes, int] | None:
    return (it.producer, it.label.part.file) if it.label.part else None


def _warrant(it: Part) -> str | None:
    return it.label.warrant.kind if it.label.warrant else None


def _other_keys(it: Part) -> list[int]:
    """Those of the files that a part says have its own file's rows."""
    warrant = it.label.warrant
    return [] if not warrant else [warrant.key] if warrant.kind == "twin" else [key for key, _, _ in warrant.extents]


def time_of(it: Part) -> int:
    return int(it.label.written_ns or it.label.time_ns)


def join_id(id: bytes) -> bytes:
    return bytes(255 - byte for byte in id)


def _is_merged(end: Part) -> bool:
    return bool(end.label.part and end.label.name == f".merged/{end.label.part.file:016x}")


class Places:
    """`trusted` are the objects that are not suspect, the earliest first."""

    def __init__(self, trusted: list[Part], evidence: Evidence) -> None:
        self._is = evidence
        self._named: dict[tuple[str, str], list[Part]] = defaultdict(list)
        self._parts: dict[object, list[Part]] = defaultdict(list)
        spans: dict[tuple[object, str, object], list[Part]] = defaultdict(list)
        for it in trusted:
            self._named[evidence.station(it), it.label.name].append(it)
            if it.label.part:
                self._parts[file_of(it)].append(it)
                spans[file_of(it), it.label.name, it.era].append(it)
        self._spans = {span: evidence.ends_among(parts) for span, parts in spans.items()}
        self._ends: dict[object, list[Part]] = defaultdict(list)
        for (file, _, _), ends in self._spans.items():
            self._ends[file] += ends
        self._text = cache(lambda key: evidence.text(self._by_id[key], False))
        self._by_id: dict[object, Part] = {}

    def has_left_name(self, last: Part) -> bool:
        if _is_merged(last):
            return True
        later = self._later_ends(last)
        elsewhere = [it for it in later if it.label.name != last.label.name]
        if not elsewhere or later[-1].label.name == last.label.name:
            return False
        if not last.label.part.displaces and any(not it.label.part.displaces for it in elsewhere):
            return False
        return any(self._goes_on(last, it) for it in elsewhere)

    def has_no_claim(self, other: Part, latest: Part) -> bool:
        """Whether another disk's file is no rival for its name: it has moved on, or is only the start of another."""
        if not (latest.label.part and latest.label.part.displaces and other.label.part and other.end()):
            return False
        end = self._follow(other)
        if end.label.name != other.label.name:
            return any(self._is.is_on_disk_of(*it) for it in [(other, end), (end, latest), (latest, end)])
        is_aside, shown = self._place(end) not in (None, end.label.name), self.shown_end(end)
        start = other.label.part.offset
        before = (it for it in self._parts[file_of(other)] if it.label.part.offset < it.end() == start)
        has_grown_since = start < other.end() and any(time_of(latest) < time_of(it) < time_of(other) for it in before)
        is_shorter = other.end() < latest.end()
        is_dated_later = time_of(other) > time_of(latest) or is_shorter and time_of(other) == time_of(latest)
        era, reach, predates_start = latest.comes_after or ((), 0, False)
        is_beyond = other.position < reach and other.position >> 56 == reach >> 56
        is_after = not other.era or other.era == era and is_beyond and not predates_start
        seems_later = is_dated_later and not has_grown_since or is_shorter and not is_after
        return bool(is_aside and shown and not seems_later and self._is_found_again(end, shown))

    def asides(self) -> dict[str, Part]:
        """The last part of each file that is aside, by its full name."""
        ends = [end for ends in self._ends.values() for end in ends]
        ends += [it for named in self._named.values() if any(map(file_of, named)) for it in named if not file_of(it)]
        places = ((self._place(end), end) for end in ends)
        return {f"{self._is.station(end)}/{name}": end for name, end in places if name not in (None, end.label.name)}

    def guesses(self) -> dict[str, bytes]:
        """The full names under which a guess has hidden a file, each with the id that ends its warning."""
        found = {}
        for (station, name), named in self._named.items():
            ends = (it for it in named if file_of(it) and any(it is end for end in self._ends_beside(it)) and it.end())
            first = next(filter(self._is_hidden_by_a_guess, ends), None)
            if first and _warrant(named[-1]) != "declared" and not self._is.is_settled(join_id(first.id)):
                found[f"{station}/{name}"] = join_id(first.id)
        return found

    def unsettled_merges(self, end: Part) -> list[bytes]:
        """The id of each warning that another file may have this one's rows, as its gateway said."""
        says_twin = _warrant(end) == "twin" and not _is_merged(end)
        has_its_start = says_twin and any(it.label.part.offset == 0 for it in self._parts[file_of(end)])
        markers = self._markers(end) + [end] * has_its_start
        markers = [it for it in markers if it is end or _warrant(end) != "twin"]
        bearing = (it for it in markers if not it.label.warrant or self._listed_with_rows_of(it))
        ids = (it.id if it.label.warrant else derive("blindmesh/4 bare merges", it.producer) for it in bearing)
        return [id for id in ids if not self._is.is_settled(id)]

    def _markers(self, end: Part) -> list[Part]:
        keys = [end.label.part.file, 2**64 - 1 - end.label.part.file] if end.label.part else []
        return [it for key in keys for it in self._ends.get((end.producer, key), []) if _is_merged(it)]

    def shown_end(self, end: Part) -> Part | None:
        """What a file reads as under the name of its last part, though that be retracted."""
        if not end.hidden:
            return end
        at = end.label.part
        for it in sorted(self._parts.get(file_of(end), []), key=_order_in_file, reverse=True):
            marks = it.label.part.after, at.before
            if it.end() == at.offset and (marks[0] == marks[1] or None in marks):
                at = it.label.part
                if not it.hidden and it.label.name == end.label.name:
                    return it
                if not it.hidden:
                    label = it.label._replace(name=end.label.name)
                    return replace(
                        it, label=label, position=end.position, ordinal=end.ordinal, era=end.era, dot=end.dot
                    )
        return None

    def is_continued(self, end: Part, shown: Part) -> bool:
        """Whether a file that took this one's place, and could not know of it, begins with all of it."""
        ours, (after, word) = self._read(shown), self._successor(end)
        is_its_disks = after and file_of(end) and file_of(after) and self._is.is_on_disk_of(end, after)
        if word == "unknown" and not (is_its_disks or after.hidden) and has_its_rows_in(ours, self._read(after)):
            return True
        takers = self._branches(end) + [after] * (word == "unknown")
        lasts = (it for it in map(self._follow, takers) if self._has_listed_rows(it, end))
        return any(self._goes_on_as(end, shown, it) for it in lasts)

    def shares_rows(self, end: Part, shown: Part) -> bool:
        """Whether a file that took its place has a row of it, or one that a later disk found begins with it."""
        after, ours = self._successor(end)[0], self._read(shown)
        lasts = (self._last_version(self._follow(it)) for it in self._branches(end) + [after] * bool(after))
        takers = (self.shown_end(it) for it in lasts if self._has_listed_rows(it, end))
        texts = [self._read(it) for it in takers if it]
        if any(ours is None or it is None or rows(ours) & rows(it) for it in texts):
            return True
        return self._is_found_again(end, shown)

    def _is_found_again(self, end: Part, shown: Part) -> bool:
        """Whether it is continued, or a file of a disk that did not know of it begins with it."""
        if self.is_continued(end, shown):
            return True
        firsts = (it for it, *_ in self._parts.values() if self._is.station(it) == self._is.station(end))
        later = (it for it in firsts if not self._is.is_on_disk_of(end, it) and self._is.is_later(it, end))
        lasts = [it for it in map(self._follow, later) if file_of(it) != file_of(end) and self._place(it)]
        ours = self._read(shown) if lasts and file_of(end) else None
        return bool(ours and rows(ours)) and any((self._read(it) or b"").startswith(ours or b"") for it in lasts)

    def _goes_on_as(self, end: Part, shown: Part, last: Part) -> bool:
        later = self.shown_end(last)
        starts = tuple(it for it in (self._read(shown), self._is.text(shown, True)) if it is not None)
        text = self._read(later) if later else None
        return text is not None and text.startswith(starts) and not self._may_recur(end, starts[0], later)

    def _branches(self, end: Part) -> list[Part]:
        return [it for it in self._later_ends(end) if not self._goes_on(end, it)]

    def _has_listed_rows(self, last: Part, end: Part) -> bool:
        """Whether the file that ends so is listed, or is merged into listed files that all end later than `end`."""
        holders = self._listed_with_rows_of(last) if _is_merged(last) and self._merge_counts(last) else []
        return bool(self._place(last) or holders and all(self._is.is_later(it, end) for it in holders))

    def _may_recur(self, end: Part, text: bytes, heir: Part) -> bool:
        """Whether the logger may have written the same bytes a second time."""
        start = self._parts.get(file_of(heir), [heir])[0]
        are_two_keys = file_of(end) and file_of(heir) not in (None, file_of(end))
        has_grown_unseen = not self._is.is_on_disk_of(end, heir) and heir.size() > end.size() and said(start) != "log"
        if has_grown_unseen or not are_two_keys or time_of(end) in map(time_of, (start, heir)):
            return False
        if is_binary(text):
            return not self._had_grown(end)
        return bool(rows(text)) and not dated_rows(text) and not has_readings_that_vary(text)

    def _read(self, last: Part) -> bytes | None:
        self._by_id[last.producer, last.id] = last
        return self._text((last.producer, last.id))

    def _last_version(self, end: Part) -> Part:
        for _ in range(_MAX_VERSIONS):
            after, word = self._successor(end)
            if word != "version":
                return end
            end = self._follow(after)
        return self._follow(self._named[self._is.station(end), end.label.name][-1])

    def _merge_counts(self, marker: Part) -> bool:
        warrant = marker.label.warrant
        if not warrant:
            return self._is.is_settled(derive("blindmesh/4 bare merges", marker.producer))
        return warrant.kind == "within" and all(self._has_arrived(marker, *it) for it in warrant.extents)

    def _has_arrived(self, marker: Part, key: int, start: int, end: int) -> bool:
        for it in sorted(self._parts.get((marker.producer, key), []), key=_order_in_file, reverse=True):
            is_of_its_disk = self._is.is_on_disk_of(it, marker) or self._is.is_on_disk_of(marker, it)
            if it.label.part.offset < end <= it.end() and it.bases is not None and is_of_its_disk:
                end = it.label.part.offset
        return end <= start

    def _listed_with_rows_of(self, marker: Part) -> list[Part]:
        """The last part of each listed file in which a marker says that its own file's rows are."""
        keys, ends = _other_keys(marker), []
        for key in keys:
            parts = (it for it in self._parts.get((marker.producer, key), []) if not _is_merged(it))
            end = next(map(self._follow, parts), None)
            if end and self._place(end):
                ends.append(end)
            keys += [it for it in _other_keys(end) if it not in keys] if end else []
        return ends

    def _is_hidden_by_a_guess(self, end: Part) -> bool:
        after, word = self._successor(end)
        return word == "version" and self._follow(end) is end and self._ground(end, after) == "guess"

    def _ground(self, end: Part, after: Part) -> str | None:
        """Why an object that says "version" hides the file that ends so, if it does."""
        kind = _warrant(after)
        if kind == "declared" or not file_of(after) and (not file_of(end) or _warrant(end) == "declared"):
            return "word"
        if not (file_of(end) and file_of(after)):
            return None
        if not kind and _warrant(self._named[self._is.station(after), after.label.name][-1]) == "declared":
            return "word"
        if kind not in ("guessed", "sure"):
            earlier = [it for it in self._parts[file_of(end)] if it.label.part.offset < it.end() < end.end()]
            is_one_go = all(it.label.part.more_follows for it in earlier)
            return "guess" if is_one_go and any(not it.label.part.offset for it in self._parts[file_of(end)]) else None
        lineage = end.label.warrant.key if _warrant(end) in ("guessed", "sure") else None
        if after.label.warrant.key not in (end.label.part.file, lineage):
            return None
        if kind == "guessed" or after.end() % 512:
            return "guess"
        return "proof" if self._is.is_on_disk_of(end, after) else None

    def _follow(self, part: Part) -> Part:
        return next((it for it in reversed(self._later_ends(part)) if self._goes_on(part, it)), part)

    def _place(self, end: Part) -> str | None:
        """The name of the file that ends with this part. It has none if it goes on, or was overwritten."""
        later, name = self._later_ends(end), str(end.label.name)
        after, word = self._successor(end)
        if word == "version" or _is_merged(end) or any(self._goes_on(end, it) for it in later):
            return None
        if not after and all(it.label.name != name for it in later):
            return name
        if not end.label.part:
            return aside_name(name, int.from_bytes(end.id[:8], "big"))
        if not end.label.part.displaces and self._is.is_settled(end.id):
            return None
        if self._ends_ahead_of(end):
            return aside_name(name, int.from_bytes(end.id[:8], "big"))
        era = end.era[0] << 32 | end.era[1] if end.era else 0
        plain = aside_name(name, end.label.part.file)
        is_taken = any(it.label.name == plain and it.era != end.era for it in self._ends.get(file_of(end), []))
        return aside_name(name, end.label.part.file ^ (~era & 2**64 - 1)) if later or is_taken else plain

    def _later_ends(self, end: Part) -> list[Part]:
        ends = [it for it in self._ends.get(file_of(end), []) if self._is.is_later(it, end)]
        if id(end) in (beside := set(map(id, self._ends_beside(end)))):
            ends = self._ends_ahead_of(end) + [it for it in ends if id(it) not in beside]
        ends = [it for it in ends if not _is_merged(it) or self._merge_counts(it)]
        return sorted(ends, key=lambda it: sum(self._is.is_later(it, other) for other in ends))

    def _ends_beside(self, part: Part) -> list[Part]:
        return self._spans.get((file_of(part), part.label.name, part.era), [])

    def _ends_ahead_of(self, part: Part) -> list[Part]:
        """If it is a side end, the ends with its name and era that come before it."""
        ends = self._ends_beside(part)
        return ends[: next((index for index, it in enumerate(ends) if it is part), 0)]

    def _goes_on(self, end: Part, later: Part) -> bool:
        if self._ends_ahead_of(end):
            is_had = self._is.is_on_disk_of(end, later) and not self._is.is_replaced(end)
            return is_had or self._is.descends_from(later, end)
        is_same_span = (end.label.name, end.era) == (later.label.name, later.era)
        are_old = not (end.label.part.displaces or later.label.part.displaces)
        return is_same_span or are_old or self._is.is_on_disk_of(end, later) or self._is.descends_from(later, end)

    def _successor(self, end: Part) -> tuple[Part, str | None]:
        named = self._named[self._is.station(end), end.label.name]
        own = file_of(end) or end.id
        others = [it for it in named if (file_of(it) or it.id) != own and self._is.is_later(it, end)]
        counted = [it for it in others if not it.hidden or said(it) == "log"]
        if not counted or self._has_won_back_its_name(end, named):
            return None, None
        first, after = self._earliest(others), self._earliest(counted)
        word = self._word_on(end, first)
        return after, self._word_on(end, after) if word == "version" else word

    def _has_won_back_its_name(self, end: Part, named: list[Part]) -> bool:
        """Whether its name reads as this part, because that is proved later than the one that ranks highest."""
        shown = [it for it in named if not it.hidden]
        latest = shown.pop() if shown else None
        if latest is end:
            return False
        for it in reversed(shown):
            latest = it if self._is.is_later(it, latest) else latest
        return latest is end

    def _earliest(self, some: list[Part]) -> Part:
        found = some[0]
        for it in some:
            found = it if self._is.is_later(found, it) else found
        return found

    def _word_on(self, end: Part, after: Part) -> str:
        word = self._claim_on(end, after)
        return "unknown" if word == "version" and not self._ground(end, after) else word

    def _claim_on(self, end: Part, after: Part) -> str:
        part, word = after.label.part, said(after)
        if not (part and end.label.part):
            return "version"
        if word != "unknown" and self._is.is_on_disk_of(end, after):
            return word
        if word == "version":
            may_be_state = end.label.part.displaces in (None, "version")
        else:
            is_of_rows = part.takeover == "of rows" or _is_unvouched(part) and not part.file >> 39 & 1
            may_be_state = not part.displaces and not is_of_rows
        was_moved = end.label.part.displaces and self._parts[file_of(end)][0].label.name != end.label.name
        return "version" if may_be_state and not was_moved and not self._had_grown(end) else "unknown"

    def _had_grown(self, end: Part) -> bool:
        return any(0 < it.label.part.offset < it.end() <= end.end() for it in self._parts[file_of(end)])


def _order_in_file(it: Part) -> Any:
    return it.label.part.offset, it.end(), it.lateness()


def _is_unvouched(part: Any) -> bool:
    return not part.displaces and part.after is not None and part.file >> 40 == 0xFFFFFF
