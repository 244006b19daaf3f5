"""Judges an answer against the model, from both sides: it must not be wrong in silence, nor warn without a cause.

The only excuses are in causes.py. A warning is excused by the cause that it names, and excuses only what that cause does.
"""

import re
from collections import Counter
from dataclasses import dataclass

from .causes import (
    ABANDONED,
    COPIED,
    GAP,
    LAPSED,
    LATE,
    LEFT_OUT,
    OFFLINE,
    OTHER_ROWS,
    PARTED,
    SAVED_AGAIN,
    SHARED,
    SUSPECT,
    UNORDERED,
    is_warning,
    named,
    real_doubts,
    unfounded,
)
from .model import Known
from .story import Failure

# What the name of a file that is aside has before its ending.
KEY = r"~[0-9a-f]{16}"


def name_before_aside(name):
    before, count = re.subn(KEY, "", name)
    return before if count else None


def judge_rows(files, word, kept=b""):
    """`files` are all that a station lists. Each row is in them once, and those of `kept` are all there."""
    counts = Counter(row for name, data in files.items() if name.endswith((".csv", ".dat")) for row in _rows(data))
    if lost := [row for row in _rows(kept) if row not in counts]:
        raise Failure("rows lost", f"{len(lost)}, such as {lost[0]}, are in none of {sorted(files)}")
    if "may have rows that" not in word and (twice := [row for row, count in counts.items() if count > 1]):
        names = [name for name, data in files.items() if twice[0] in data]
        raise Failure("rows twice without a word", f"{len(twice)}, such as {twice[0]}, in {names}")


def _rows(data):
    return [line for line in data.splitlines() if not line.startswith(b"#")]


@dataclass
class Answer:
    """What one way of reading said of one name."""

    way: str
    # None if the name was not found, or the read was refused.
    data: bytes = None
    word: str = ""
    is_refused: bool = False
    # The bytes that were asked for, if not all.
    part: slice = None
    # Whether the reader asked for what is at hand, so that gaps are left out.
    is_stale: bool = False
    # What was said where ordinary users do not look, such as an HTTP header. It needs a cause, and excuses nothing.
    aside: str = ""

    @property
    def codes(self):
        return set(filter(None, self.aside.split(", ")))

    def is_of(self, write):
        if self.part:
            return self.data == write.data[self.part]
        if write.appended_at is None or len(self.data) <= write.appended_at:
            return self.data == write.data
        return write.data.startswith(self.data) and self.data.endswith(b"\n")

    def __str__(self):
        gave = (
            "refused" if self.is_refused else "found nothing" if self.data is None else f"gave {len(self.data)} bytes"
        )
        return f"{self.way} {gave}, and said {self.word or None!r:.500}" + (f" ({self.aside})" if self.aside else "")


class Name:
    """What the model allows one name to read as. `causes` are those that concern the reader, or the whole mesh."""

    def __init__(self, station, name, causes=()):
        self.station, self.name = station, name
        self.writes, self._sure = self._writes_and_sure()
        shown = [write for write in self.writes if write.may_show]
        self.latest = [write for write in shown if not any(sure.is_later_than(write) for sure in self._sure)]
        self.causes = {*causes, *self._own_causes()}
        if self._may_share_rows():
            self.causes.add(SHARED)
        if COPIED in self.causes and any(write.is_undecided for write in shown):
            self.causes.add(LAPSED)  # The guess may fall on that write, though it is not the latest.

    def _writes_and_sure(self):
        writes = self.station.writes.get(self.name, [])
        return writes, [write for write in writes if write.must_show]

    @property
    def may_be_absent(self):
        return not self._sure or self.may_be_older or self._may_have_moved

    @property
    def _may_have_moved(self):
        return any(write.has_moved for write in self.latest)

    @property
    def may_be_hidden(self):
        return not self._sure and any(write.suspect != Known.NO or write.retracted != Known.NO for write in self.writes)

    @property
    def may_be_older(self):
        return any(cause.may_be_older for cause in self.causes)

    @property
    def may_refuse(self):
        return any(cause.may_refuse for cause in self.causes)

    @property
    def grounds(self):
        """What a warning may truly tell of. That is more than `causes`, and the rest excuses no answer."""
        grounds = self.causes | ({LEFT_OUT} if self.may_be_hidden else set())
        grounds |= {UNORDERED for write in self.latest if write.may_be_saved_twice and write.disk.producer.was_copied}
        if PARTED in self.causes:
            # The write that ends a warning may be beyond the partition.
            grounds |= {SUSPECT for write in self.writes if write.suspect != Known.NO}
            grounds |= {cause for write in self.writes if write.may_show for cause in self._causes_if_read(write)}
        return grounds

    def judge(self, answer):
        if answer.is_refused:
            # S3.md: a loss that is written off still stops a read of a name that is not known.
            is_awaited = "and written off" in answer.word and not self._sure and answer.way.startswith("S3")
            self._require(is_awaited or self.is_rightly_refused(answer.word), "refusal with no cause", answer)
        elif answer.data is None:
            self._require(self.is_rightly_absent(answer.word), "replicated name not found", answer)
        else:
            self._judge_bytes(answer)
            is_insisted_on = answer.is_stale or answer.way.startswith("S3")
            self._require(is_insisted_on or not real_doubts(answer.word), "real doubt, and no refusal", answer)

    def judge_word(self, answer):
        is_known = answer.data is None or not answer.word or is_warning(answer.word)
        self._require(is_known, "warning that names no cause", answer)
        self._require(not unfounded(answer.word, answer.codes, self.grounds), "warning with no cause", answer)

    def told(self, word):
        return named(word, self.causes)

    def is_rightly_refused(self, word):
        return any(it.may_refuse for it in self.told(word)) or bool(named(real_doubts(word), self.grounds))

    def is_rightly_absent(self, word):
        if self._may_have_moved:
            return True
        return not self._sure or any(it.may_be_older and it.may_refuse for it in self.told(word))

    def fail(self, kind, detail):
        causes = sorted(cause.what for cause in self.causes)
        writes = "".join(f"\n    {'*' if write in self.latest else ' '} {write}" for write in self.writes[-12:])
        raise Failure(kind, f"{self.name}: {detail}\n  Causes: {causes}\n  Writes (* may be the latest):{writes}")

    def _judge_bytes(self, answer):
        matches = [write for write in self.writes if answer.is_of(write)]
        shown = [write for write in matches if write.may_show]
        latest = [write for write in shown if write in self.latest]
        told = self.told(answer.word)
        if latest:
            is_hiding = all(self._is_followed_by_suspect(write) for write in latest)
            self._require(told & {SUSPECT, GAP} or not is_hiding, "suspect version left out without a word", answer)
            is_undecided = all(write.is_undecided for write in latest)
            self._require(LAPSED in told or not is_undecided, "lapsed retraction without a word", answer)
        elif shown and not self._is_a_beginning(answer):
            self._require(answer.word, "older version without a word", answer)
            self._require(any(it.may_be_older for it in told), "older version", answer)
        elif matches and not shown and not self._is_a_beginning(answer):
            self.fail("suspect or retracted bytes", answer)
        else:
            self._judge_pieces(answer)

    def _judge_pieces(self, answer):
        """It is no version that was ever written. That is right only for a file that is not all here, with a word."""
        is_short = any(write.data.startswith(answer.data) for write in self.writes)
        is_told = any(it.may_refuse for it in self.told(answer.word))
        self._require(is_told, "short file without a word" if is_short else "wrong bytes", answer)
        if not self._is_a_beginning(answer):
            is_cut = any(words in answer.word for words in ("has a gap", "has suspect parts", "has retracted parts"))
            has_gap = is_cut and answer.is_stale and self.may_refuse and self._has_only_true_lines(answer.data)
            self._require(has_gap, "short file" if is_short else "wrong bytes", answer)

    def _is_a_beginning(self, answer):
        """Whether it is as much as has come of a latest file, and no less than could be read before."""
        if GAP not in self.causes:
            return False
        if answer.part:
            is_first = not self._sure and "only the start of a longer file" in answer.word
            return is_first and any(write.data[answer.part].startswith(answer.data) for write in self.latest)
        is_shortened = any(
            len(sure.data) > len(answer.data) and sure.data.startswith(answer.data) for sure in self._sure
        )
        return not is_shortened and any(write.data.startswith(answer.data) for write in self.latest)

    def _has_only_true_lines(self, data):
        lines = set(data.split(b"\n"))
        return any(lines.issubset(write.data.split(b"\n")) for write in reversed(self.writes) if write.may_show)

    def _is_followed_by_suspect(self, write):
        suspects = (other for other in self._of_one_name(write) if other.is_replicated and other.suspect == Known.YES)
        later = (other for other in suspects if other.retracted == Known.NO and other.is_later_than(write))
        return any(other.data != write.data for other in later)

    def _of_one_name(self, _write):
        return self.writes

    def _own_causes(self):
        if not self._sure and self.station.abandoned:
            yield ABANDONED
        for other in self.writes:
            if other.suspect != Known.NO and not any(sure.is_later_than(other) for sure in self._sure):
                yield GAP if other.file or not self._sure else SUSPECT
        for write in self.latest:
            yield from self._causes_if_read(write)

    def _causes_if_read(self, write):
        producer = write.disk.producer
        if write.is_undecided:
            yield LAPSED
        if write.file and not write.must_show:
            yield GAP
        if write.file and self._repeats_retracted_rows(write):
            yield SAVED_AGAIN
        if any(
            lost.disk.producer.place >= producer.place for lost in self.station.abandoned - write.known_past - {write}
        ):
            yield ABANDONED
        same = [other for other in self.writes if other is write or other.must_show and other.data == write.data]
        known = set(same).union(*(other.known_past for other in same))
        for other in self.writes:
            is_unheard = other.disk is not write.disk and other.disk.producer is producer and other not in known
            if is_unheard and other.suspect != Known.NO:
                yield SUSPECT  # It would be a conflict if it were trusted.
            if not other.may_show or other.disk is write.disk:
                continue
            if other.disk.producer is producer and other not in known and write not in other.own_past:
                yield COPIED if producer.was_copied else UNORDERED
            if other.disk.producer.place < producer.place and other not in known:
                yield LATE
            if other.file and write.file and other not in write.own_past and not write.data.startswith(other.data):
                yield OTHER_ROWS

    def _repeats_retracted_rows(self, write):
        retracted = (it for it in self.station.all_writes() if it.file and it.retracted == Known.YES)
        others = (it for it in retracted if it.file is not write.file or it.disk is not write.disk)
        rows = set(filter(None, write.data.split(b"\n")))
        return any(not rows.isdisjoint(it.data.split(b"\n")) for it in others)

    def _may_share_rows(self):
        """Whether a file of this name has the first row of another, or another that may have it cannot be read."""
        watched = [write for write in self.station.all_writes() if write.file]
        is_unreadable = {PARTED, OFFLINE} & self.causes or any(not write.must_show for write in watched)
        for write in (write for write in self.latest if write.file):
            others = [it for it in watched if it.file is not write.file and it.made > write.made or it.disk is not write.disk]
            first_row = write.data.partition(b"\n")[0]
            rivals = (it for it in others if it.data.startswith(first_row) and not it.data.startswith(write.data))
            if others and is_unreadable or any(rivals):
                return True
        return False

    def _require(self, condition, kind, answer):
        if not condition:
            self.fail(kind, answer)


class Aside(Name):
    """A file that stays listed though another has taken its name. It may be any that the logger wrote under that."""

    def _writes_and_sure(self):
        return [write for write in self.station.writes.get(name_before_aside(self.name), []) if write.file], []

    def _of_one_name(self, write):
        """A file that took its name is no later version of it."""
        return [other for other in self.writes if other.file is write.file]
