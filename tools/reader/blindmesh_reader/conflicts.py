"""FORMAT.md, "Reading a dataset": the versions that the latest is not proved to have replaced."""

import time
from collections import Counter, defaultdict
from collections.abc import Callable
from itertools import groupby

from .capsules import Dot
from .places import Part, time_of

_START_OF_2020_NS = 1577836800 * 10**9
_DAY_NS = 86400 * 10**9


class History:
    """What one producer's capsules and batches show of its lives."""

    def __init__(self, batches, proved, chains, whole_files):
        """`proved` are the batches all of whose labels opened, and `whole_files` the ids of the objects that are no parts."""
        batches_at = Counter(at for batch in batches for at in range(batch.first, batch.end))
        self._overlapped = {
            at
            for batch in batches
            if any(batches_at[at] > 1 for at in range(batch.first, batch.end))
            for at in range(batch.first, batch.end)
        }
        batches = [batch for batch in batches if batch.has_life]
        self._after = {batch.capsule[:8]: chains[batch.capsule].after for batch in batches if batch.capsule in chains}
        self._starts = [(batch.ordinal, batch.capsule[:8]) for batch in batches]
        self._last_dots = {it.id: (it.capsule[:8], it.first_link + len(it.items), False) for it in proved}
        saved = defaultdict(set)
        for batch in (batch for batch in proved if batch.has_life):
            for index, item in enumerate(batch.items):
                saved[batch.capsule[:8], batch.first_link + index].add(item.id)
        self._split_at = {}
        for (life, link), objects in saved.items():
            if len(objects) > 1:
                self._split_at[life] = min(link, self._split_at.get(life, link))
        self._replaced = set()
        lives = defaultdict(list)
        for batch in (batch for batch in proved if batch.has_life):
            lives[batch.capsule[:8]].append(batch)
        for life, its_batches in lives.items():
            self._find_replaced(life, its_batches, whole_files)
        for life, count in Counter(capsule[:8] for capsule in {batch.capsule for batch in batches}).items():
            if count > 1:
                self._after[life], self._split_at[life] = [], 0

    def _find_replaced(self, life, batches, whole_files):
        objects = sorted(
            ((it.first_link + n, it.first + n, item.id, it.id) for it in batches for n, item in enumerate(it.items)),
            reverse=True,
        )
        if life not in self._split_at and len({it[:2] for it in objects}) > len({it[0] for it in objects}):
            return
        slack = {it.id: it.first_link - it.first for it in batches}
        gone_on_from = {it.prev for it in batches if it.prev in slack and slack[it.prev] != slack[it.id]}
        replaced, least = [], defaultdict(lambda: 2**64)
        for link, same_link in groupby(objects, key=lambda it: it[0]):
            same_link = list(same_link)
            replaced += [
                (link, id, batch) for _, position, id, batch in same_link if least[_log_of(position)] <= position
            ]
            for _, position, _, _ in same_link:
                least[_log_of(position)] = min(least[_log_of(position)], position)
        self._replaced |= {(life, link + 1) for link, _, _ in replaced}
        if any(id in whole_files or batch in gone_on_from for _, id, batch in replaced):
            self._split_at[life] = min(replaced[-1][0], self._split_at.get(life, 2**16))

    def conflicts(self, latest, versions, settled, begins_with):
        """Those of `versions` that conflict. `begins_with(other)` says whether `latest` has all its bytes.

        `settled` are the versions that an admin has settled.
        """
        if not latest.era:
            return []
        others = [other for other in versions if other is not latest]
        same = [other for other in others if _is_same(other, latest)]
        below = (other for other in others if other.lateness() < latest.lateness())
        before = max(below, key=lambda it: it.lateness(), default=None)
        is_repeat = before and _has_same_rows(before, latest) and self.on_the_disk_of(latest)(before)
        first_save = before if is_repeat else latest
        past = self._past([it.dot for it in [first_save, *same, *settled]], True)
        own = self._past([it.dot for it in [latest, *settled] if it.dot], False)
        greatest = max(versions, key=lambda it: it.lateness())

        def conflicts(other):
            if not other.dot:
                return False
            is_listed = _is_same_file(other, latest) and other.era != latest.era
            is_listed = is_listed and bool(other.label.part.displaces or latest.label.part.displaces)
            is_own = (is_listed or self._is_in(own, other)) and other.dot[:2] not in self._replaced
            has_other_rows = _is_same_file(other, latest) and not is_own and not begins_with(other)
            may_be_a_copys = other is greatest and other.era > latest.era and other not in same
            may_be_a_copys = may_be_a_copys and not any(_is_gathered_in(other, it, latest.era) for it in versions)
            if may_be_a_copys and not (_is_same_file(other, latest) and begins_with(other)):
                return True
            return has_other_rows or not (other in same or self._is_in(past, other))

        ends = {it.era: it for it in sorted(others, key=lambda it: it.lateness()) if it.era and it.era < latest.era}
        old = [it for it in ends.values() if not it.dot] + [_dated_later_without_era(others, latest)]
        later = [it for it in old if it and _is_dated_later(it, latest) and not self._is_before_upgrade(it, latest)]
        return list(filter(conflicts, others)) + later

    def ends_among(self, parts: list[Part]) -> list[Part]:
        """Those that no greater one goes on from, the one that their name would read as first. They come the least first."""
        ends: list[Part] = []
        dots: list[Dot] = []
        starts, is_had = set(), self.reached_by([])
        for it in reversed(parts):
            if not ends or it.dot and (not is_had(it) or self.is_replaced(it)):
                ends += [it] if it.label.part.after is None or (it.end(), it.label.part.after) not in starts else []
                dots.append(it.dot)
                is_had = self.reached_by(dots)
            starts.add((it.label.part.offset, it.label.part.before))
        for _ in ends[1:]:
            later = next((index for index, it in enumerate(ends) if self.is_proved_later(it, ends[0])), 0)
            ends.insert(0, ends.pop(later))
        return ends

    def is_replaced(self, part: Part) -> bool:
        return bool(part.dot) and part.dot[:2] in self._replaced

    def on_the_disk_of(self, version):
        """A test of whether this version reaches another with no heard dot."""
        return self.reached_by([version.dot])

    def reached_by(self, dots: list[Dot]) -> Callable[[Part], bool]:
        own = self._past(dots, False)
        return lambda other: bool(other.dot) and self._is_in(own, other)

    def is_proved_later(self, one, other):
        if not (one.dot and other.dot):
            return False
        return self._is_in(self._past([one.dot], True), other) and not self._is_in(self._past([other.dot], True), one)

    def comes_after_record(self, version, record_id):
        return record_id[:8] in self._past([version.dot], True)

    def unproved_by(self, tips, versions, latest):
        """Those of `versions` that these tips do not show to be older than a later gateway's `latest`."""
        same = [other for other in versions if _is_same(other, latest)]
        past = self._past([self._last_dots.get(tip.batch) for tip in tips] + [it.dot for it in same], True)
        greatest = max(versions, key=lambda it: it.lateness())

        def is_proved(other):
            is_within = any(tip.start <= other.position < tip.end for tip in tips)
            if not other.dot:
                return is_within or other is not greatest
            return self._is_in(past, other) or is_within and other.position not in self._overlapped

        return [other for other in versions if other not in same and not is_proved(other)]

    def _is_before_upgrade(self, version, latest):
        starts = [(start, life) for start, life in self._starts if abs(start - version.position) < 2**32]
        past = self._past([latest.dot], True)
        is_since = any(life in past for _, life in starts)
        return is_since and version.position not in self._overlapped and version.position < min(starts)[0]

    def _past(self, dots, with_heard):
        """How far into each life these dots reach."""
        past, dots = {}, list(filter(None, dots))
        while dots:
            life, end, _ = dots.pop()
            if life not in past:
                dots += [dot for dot in self._after.get(life, []) if with_heard or not dot.is_heard]
            past[life] = max(end, past.get(life, 0))
        return past

    def _is_in(self, past, version):
        life, end, _ = version.dot
        return end <= min(past.get(life, 0), self._split_at.get(life, end))


def _dated_later_without_era(others, latest):
    """The greatest such version, or else the end of an earlier file, with which a card that was put back went on."""
    old = sorted((other for other in others if not other.era), key=lambda it: it.lateness())
    ends = {other.lateness()[0][1]: other for other in old}
    asked = old[-1:] + [end for end in reversed(ends.values()) if end.label.part]
    return next((other for other in asked if _is_dated_later(other, latest)), None)


def _is_dated_later(other, latest):
    return _START_OF_2020_NS <= latest.label.time_ns < other.label.time_ns < time.time_ns() + _DAY_NS


def _is_gathered_in(rows, part, era):
    if not (_is_same_file(rows, part) and part.era and part.era <= era and part.end() == rows.end()):
        return False
    ours, theirs = rows.label.part, part.label.part
    return theirs.offset <= ours.offset < rows.end() and ours.after == theirs.after


def _is_same_file(one, other):
    return one.label.part and other.label.part and one.label.part.file == other.label.part.file


def _has_same_rows(one: Part, other: Part) -> bool:
    if not _is_same_file(one, other) or time_of(one) != time_of(other):
        return False
    return max(one.label.part.offset, other.label.part.offset) < one.end() == other.end()


def _is_same(one, other):
    ours, theirs = one.label, other.label
    if not (ours.part and theirs.part and one.end() == other.end()):
        return False
    pairs = [(ours.part.after, theirs.part.after), (ours.digest, theirs.digest)]
    return any(a is not None and a == b for a, b in pairs)


def _log_of(position: int) -> int:
    return position >> 56 if position >> 56 <= 3 else 0
