"""What was written, by whom, and what is sure about each write. It knows nothing of how the program works.

Nodes run on while a history is played, so the model seldom knows whether a write has arrived. A write is *possible* from
the moment that it is made, and *replicated* only once the program has said so.
"""

from dataclasses import dataclass, field
from enum import Enum
from itertools import count
from math import inf

# The order in which things really happened.
_moments = count()


def now():
    return next(_moments)


class Known(Enum):
    NO = "no"
    PERHAPS = "perhaps"
    YES = "yes"


@dataclass(eq=False)
class Station:
    """A prefix of names."""

    name: str
    writes: dict = field(default_factory=dict)
    # Whether anything may be on its way to the archives.
    is_sending: bool = False
    # Writes that were not known to be replicated when their disk was lost.
    abandoned: set = field(default_factory=set)
    # Whether every analyst has just accepted their loss, so that no listing may warn of it.
    is_written_off: bool = False
    # When the first tick was put on its card: see `settle.await_scans`.
    first_tick_at: float = inf

    @property
    def may_have_a_backlog(self):
        """Whether it has, since the mesh last settled, saved something that is not yet known to have arrived."""
        unsure = (write for write in self.all_writes() if not write.is_replicated)
        return self.is_sending and any(not it.file or it.saved_by == inf or it in self.abandoned for it in unsure)

    def lasting_rows(self):
        """WATCHING.md: a file that grew always stays listed. A gateway saw one grow if two of its states were confirmed."""
        watched = [write for write in self.all_writes() if write.file]
        if any(not write.suspect == write.retracted == Known.NO for write in watched):
            return b""
        states = {}
        for write in watched:
            if write.is_replicated:
                states.setdefault(write.file, []).append(write.data)
        return b"".join(data[-1] for data in states.values() if len(data) > 1)

    def all_writes(self):
        return [write for writes in self.writes.values() for write in writes]


@dataclass(eq=False)
class Producer:
    """A machine's identity, whichever disks it has had."""

    name: str
    station: Station
    # How many machines it replaces.
    place: int = 0
    # Whether its folder has been restored or cloned, after which the order of two disks can be guessed wrong.
    was_copied: bool = False
    had_wrong_clock: bool = False
    # What its predecessors had replicated when it was admitted.
    comes_after: set = field(default_factory=set)

    def writes(self):
        return [write for write in self.station.all_writes() if write.disk.producer is self]


@dataclass(eq=False, repr=False)
class Write:
    """A name's whole contents, as one `put`, one upload, or one act of a logger left them."""

    name: str
    data: bytes
    disk: "Disk"
    # The times that a listing may give it.
    times_s: list
    id: str = None
    # Whether the logger went on to rename its file, which then leaves this name.
    has_moved: bool = False
    # Writes to one watched file share this. Others have none.
    file: object = None
    # Of rows that were appended, a scan may find only the first few. This is where they begin.
    appended_at: int = None
    made: int = field(default_factory=now)
    # A watched file is saved some time after it is written, but no later than this.
    saved_by: float = inf
    is_replicated: bool = False
    suspect: Known = Known.NO
    retracted: Known = Known.NO
    # Whether a removed admin had retracted it, and no admin has decided since.
    is_undecided: bool = False
    # Whether its disk was copied when the watcher may not have saved it yet, so that each copy may do so by itself.
    may_be_saved_twice: bool = False
    # Earlier writes of its own disk; and those as well as all that its disk had surely heard of.
    own_past: frozenset = frozenset()
    known_past: frozenset = frozenset()

    @property
    def may_show(self):
        return Known.YES not in (self.suspect, self.retracted)

    @property
    def must_show(self):
        return self.is_replicated and self.suspect == self.retracted == Known.NO

    def is_later_than(self, other):
        mine, theirs = self.disk.producer.place, other.disk.producer.place
        if mine != theirs:
            return mine > theirs
        return self.made > (other.made if self.disk is other.disk else other.saved_by)

    def __repr__(self):
        facts = [f"{len(self.data)} bytes", f"disk {self.disk.number} of {self.disk.producer.name}"]
        facts += ["replicated"] if self.is_replicated else []
        facts += [
            f"{what}: {known.value}" for what in ("suspect", "retracted") if (known := getattr(self, what)) != Known.NO
        ]
        return f"write {self.made} ({', '.join(facts)})"


class Disk:
    """One copy of a producer's folder, from when it was made, wiped or restored until it is lost."""

    def __init__(self, producer):
        self.producer, self.number = producer, now()
        self.own, self.heard = set(), set()
        # Puts and uploads that were confirmed as saved, and must arrive.
        self.outbox = []
        # The last write to each watched file that is there now, by its name on the card.
        self.files = {}
        # Of those, the ones that the watcher must yet save.
        self.unscanned = {}
        # Whether it has files to save whose bytes the archives may have already, so that no read can show it done.
        self.is_saving_again = False

    def save(self, name, data, times_s, id):
        write = self.attempt(name, data, times_s)
        write.id = id
        self.outbox.append(write)
        return write

    def attempt(self, name, data, times_s):
        """A write that was not confirmed, and so may or may not have been saved."""
        write = self._add(name, data, times_s)
        write.saved_by = write.made
        return write

    def write_file(self, name, data, times_s, like=None):
        """A watched file is new or rewritten. It is `like` an earlier write if it has been renamed, or is saved again."""
        write = self._add(name, data, times_s, file=object())
        if like and like.retracted != Known.NO:
            write.retracted = Known.PERHAPS
        self.files[name] = self.unscanned[name] = write
        return write

    def append(self, name, rows, times_s):
        last = self.files[name]
        grown = {"file": last.file, "appended_at": len(last.data), "retracted": last.retracted}
        self.files[name] = self.unscanned[name] = self._add(name, last.data + rows, times_s, **grown)
        return self.files[name]

    def delete_file(self, name):
        self.unscanned.pop(name, None)
        return self.files.pop(name)

    def find_files(self, files):
        """The card holds `files`, which another disk knew. What this one has not saved as it is now, it saves again."""
        mine, self.files, self.unscanned = self.files, {}, {}
        for name, write in files.items():
            self.write_file(name, write.data, write.times_s, like=write).appended_at = write.appended_at
            self.is_saving_again = True
            if name in mine and mine[name].data == write.data:
                # Nothing need tell this disk that the file was ever different.
                del self.unscanned[name]

    def copy(self):
        twin = Disk(self.producer)
        twin.own, twin.heard, twin.outbox = set(self.own), set(self.heard), list(self.outbox)
        twin.files, twin.unscanned, twin.is_saving_again = dict(self.files), dict(self.unscanned), self.is_saving_again
        for write in self.unscanned.values():
            write.may_be_saved_twice = True
        return twin

    def revive(self):
        """An image runs again, and may send what nobody could hear of while it lay in a drawer."""
        unsent = {write for write in self.own if not write.is_replicated}
        for write in self.producer.writes():
            write.known_past -= unsent - write.own_past
        self.producer.was_copied = self.producer.station.is_sending = True

    def confirm_outbox(self):
        for write in self.outbox:
            write.is_replicated = True
        self.outbox = []

    def confirm_files(self):
        for write in self.unscanned.values():
            write.is_replicated = True
        self.unscanned, self.is_saving_again = {}, False
        self._stop_saving()

    def lose(self):
        self.producer.station.abandoned.update(self.outbox, self.unscanned.values(), self._unsaved())
        self._stop_saving()

    def _unsaved(self):
        return [write for write in self.own if write.disk is self and write.saved_by == inf]

    def _stop_saving(self):
        for write in self._unsaved():
            write.saved_by = now()

    def _add(self, name, data, times_s, **more):
        station = self.producer.station
        past = {"own_past": frozenset(self.own), "known_past": frozenset(self.own | self.heard | self.producer.comes_after)}
        write = Write(f"{station.name}/{name}", data, self, times_s, **past, **more)
        station.writes.setdefault(write.name, []).append(write)
        station.is_sending = True
        self.own.add(write)
        return write
