"""Judges an answer against the model, from both sides: it must not be wrong in silence, nor warn without a cause.

The only excuses are the `Cause`s below, each of which a document lists. The wording of a warning is never looked at.
"""

from dataclasses import dataclass
from typing import NamedTuple

from .model import Known
from .story import Failure


class Cause(NamedTuple):
    """A reason for which a read may warn."""

    what: str
    may_refuse: bool = False
    may_be_older: bool = False


# READING.md, "Is the answer whole?"
DARK = Cause("one or two archives are dark, or catching up")
PARTED = Cause("three archives are dark", may_refuse=True, may_be_older=True)
OFFLINE = Cause("no archive is in reach", may_refuse=True, may_be_older=True)
SENDING = Cause("the gateway's objects are on their way")
ABANDONED = Cause("the gateway was wiped or removed before it had sent everything")
ROTTED = Cause("objects rotted on their gateway", may_refuse=True)
GAP = Cause("a part of the file may be missing or hidden", may_refuse=True)
# DESIGN.md, "Versions and growing files"
UNORDERED = Cause("two disks wrote the name, and neither had heard of the other")
COPIED = Cause("the same, and one was restored or cloned, so the guess may be wrong", may_be_older=True)
LATE = Cause("a replaced gateway's write came too late for its replacement to have heard of it")
OTHER_ROWS = Cause("another disk's file had rows that this one lacks")
# WATCHING.md, "A file that has lost rows"
BEGUN_AGAIN = Cause("a file lacks rows of an earlier one, and its gateway did not see the logger replace that")
# DESIGN.md, "The roster", rule 6
SUSPECT = Cause("a later version is suspect")
LAPSED = Cause("a removed admin had retracted it")
LEFT_OUT = Cause("a listing leaves out names whose versions are all suspect or retracted")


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
        self.station, self.name, self.writes = station, name, station.writes.get(name, [])
        self._sure = [write for write in self.writes if write.must_show]
        shown = [write for write in self.writes if write.may_show]
        self.latest = [write for write in shown if not any(sure.is_later_than(write) for sure in self._sure)]
        self.causes = {*causes, *self._own_causes()}

    @property
    def may_be_absent(self):
        return not self._sure or self.may_be_older

    @property
    def may_be_hidden(self):
        return not self._sure and any(write.suspect != Known.NO or write.retracted != Known.NO for write in self.writes)

    @property
    def may_be_older(self):
        return any(cause.may_be_older for cause in self.causes)

    @property
    def may_refuse(self):
        return any(cause.may_refuse for cause in self.causes)

    def judge(self, answer):
        if answer.is_refused:
            self._require(self.may_refuse, "refusal with no cause", answer)
        elif answer.data is None:
            self._require(self.may_be_absent, "replicated name not found", answer)
        else:
            self._judge_bytes(answer)

    def judge_word(self, answer):
        self._require(self.causes or not (answer.word or answer.aside), "warning with no cause", answer)

    def fail(self, kind, detail):
        causes = sorted(cause.what for cause in self.causes)
        writes = "".join(f"\n    {'*' if write in self.latest else ' '} {write}" for write in self.writes[-12:])
        raise Failure(kind, f"{self.name}: {detail}\n  Causes: {causes}\n  Writes (* may be the latest):{writes}")

    def _judge_bytes(self, answer):
        matches = [write for write in self.writes if answer.is_of(write)]
        shown = [write for write in matches if write.may_show]
        latest = [write for write in shown if write in self.latest]
        if latest:
            is_hiding = all(self._is_followed_by_suspect(write) for write in latest)
            self._require(answer.word or not is_hiding, "suspect version left out without a word", answer)
            is_undecided = all(write.is_undecided for write in latest)
            self._require(answer.word or not is_undecided, "lapsed retraction without a word", answer)
        elif shown and not self._is_a_beginning(answer):
            self._require(answer.word, "older version without a word", answer)
            self._require(self.may_be_older, "older version", answer)
        elif matches and not shown and not self._is_a_beginning(answer):
            self.fail("suspect or retracted bytes", answer)
        else:
            self._judge_pieces(answer)

    def _judge_pieces(self, answer):
        """It is no version that was ever written. That is right only for a file that is not all here, with a word."""
        is_short = any(write.data.startswith(answer.data) for write in self.writes)
        self._require(answer.word, "short file without a word" if is_short else "wrong bytes", answer)
        if not self._is_a_beginning(answer):
            has_gap = answer.is_stale and self.may_refuse and self._has_only_true_lines(answer.data)
            self._require(has_gap, "short file" if is_short else "wrong bytes", answer)

    def _is_a_beginning(self, answer):
        """Whether it is as much as has come of a latest file, and no less than could be read before."""
        if answer.part or GAP not in self.causes:
            return False
        is_shortened = any(
            len(sure.data) > len(answer.data) and sure.data.startswith(answer.data) for sure in self._sure
        )
        return not is_shortened and any(write.data.startswith(answer.data) for write in self.latest)

    def _has_only_true_lines(self, data):
        lines = set(data.split(b"\n"))
        return any(lines.issubset(write.data.split(b"\n")) for write in reversed(self.writes) if write.may_show)

    def _is_followed_by_suspect(self, write):
        suspects = (other for other in self.writes if other.is_replicated and other.suspect == Known.YES)
        later = (other for other in suspects if other.retracted == Known.NO and other.is_later_than(write))
        return any(other.data != write.data for other in later)

    def _own_causes(self):
        if self.station.is_sending:
            yield SENDING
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
        if write.file and self._may_follow_a_break(write):
            yield BEGUN_AGAIN
        if any(
            lost.disk.producer.place >= producer.place for lost in self.station.abandoned - write.known_past - {write}
        ):
            yield ABANDONED
        same = [other for other in self.writes if other is write or other.must_show and other.data == write.data]
        known = set(same).union(*(other.known_past for other in same))
        for other in self.writes:
            if not other.may_show or other.disk is write.disk:
                continue
            if other.disk.producer is producer and other not in known and write not in other.own_past:
                yield COPIED if producer.was_copied else UNORDERED
            if other.disk.producer.place < producer.place and other not in known:
                yield LATE
            if other.file and write.file and other not in write.own_past and not write.data.startswith(other.data):
                yield OTHER_ROWS

    def _may_follow_a_break(self, write):
        if write.renamed_from and self._may_follow_a_break(write.renamed_from):
            return True
        writes = self.station.writes[write.name]
        first = next(other for other in writes if other.file is write.file)
        earlier = [other for other in writes if other.file and other.made < first.made]
        seen_at = max((other.made for other in earlier if other.is_replicated and other.saved_by < first.made), default=0)
        is_break = any(seen_at < moment < first.saved_by for moment in self.station.breaks)
        return is_break and any(other.may_show and not write.data.startswith(other.data) for other in earlier)

    def _require(self, condition, kind, answer):
        if not condition:
            self.fail(kind, answer)
