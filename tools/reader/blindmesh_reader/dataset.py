"""FORMAT.md, "Reading a dataset": from folders to objects, and from objects to files."""

from collections import defaultdict, deque
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from functools import partial
from tempfile import SpooledTemporaryFile

from blake3 import blake3

from . import deltas, labels, objects
from .batches import LOSS_LOG, AccountBatch, read_batch, read_head, Item
from .capsules import Capsule, Dot
from .conflicts import History
from .conventions import Refused, derive
from .folder import Place
from .losses import (
    announced_head,
    gaps,
    has_two_first_cards,
    left_waiting,
    unsigned_losses,
    silent_last_batches,
    was_retired_unheard,
    possible_losses,
    signed_losses,
    unused_spans,
    without,
    write_off_id,
)
from .places import Evidence, Places, file_of, join_id, said
from .records import Role
from .roster import Roster
from .rows import is_binary, rows
from .side_files import is_stale
from .stretches import sound_stretches

_LATEST_TIME = 2**63 - 1


class Unreadable(Exception):
    """A file cannot be given back whole."""


@dataclass
class Object:
    item: Item
    producer: bytes
    bound: bytes
    label: labels.Label
    position: int
    ordinal: int
    era: tuple
    dot: Dot | None
    comes_after: tuple | None = None
    hidden: bool = True
    suspect: bool = True
    past_cutoff: bool = True
    places: list = field(default_factory=list)
    # Of a delta: all that it rests on, the nearest first, or None if any is missing.
    bases: list | None = field(default_factory=list, compare=False, repr=False)

    @property
    def id(self):
        return self.item.id

    def end(self):
        return self.label.part.offset + objects.plaintext_length(self.item, self.label)

    def size(self):
        """Of the file that it is, or ends."""
        return self.end() if self.label.part else objects.plaintext_length(self.item, self.label)

    def lateness(self):
        part = self.label.part
        time, end = (part.file, self.end()) if part else (self.label.time_ns, -1)
        return self.era or (-1, min(time, _LATEST_TIME), end), self.ordinal, self.id

    def ids(self):
        """Its own id, that id as its producer lists it, and its file's."""
        return _ids(self.producer, self.id, self.label.part and self.label.part.file)

    def sound_place(self):
        return self._own_sound_place() if self.bases is not None and all(o._own_sound_place() for o in self.bases) else None

    def _own_sound_place(self):
        return next((place for place in self.places if _hash_at(place, self.item.size) == self.id), None)

    def plaintext(self, place):
        if not (delta := self.label.delta):
            yield from self._unpacked(place)
            return
        of_base = self.bases[0].plaintext(self.bases[0]._own_sound_place())
        with _spooled(of_base) as base, _spooled(self._unpacked(place)) as unpacked:
            yield from deltas.rebuild(base, unpacked, delta.size, delta.own_len)

    def _unpacked(self, place):
        with open(place.path, "rb") as file:
            file.seek(place.offset)
            yield from objects.plaintext(self.bound, self.item, self.label, file)


class Dataset:
    """`report(subject, problem)` is told of all damage. `only` keeps one producer's objects, by its name."""

    def __init__(self, recovery_key, folders, report, with_hidden=False, only=None):
        self._key, self._folders, self._report, self._with_hidden = recovery_key, folders, report, with_hidden
        # What is missing, and no fault of the folders: each with its station.
        self.accepted_losses: list[tuple[str, str]] = []
        self.roster = self._read_roster()
        self._producers = {id for id, machine in self.roster.machines.items() if only in (None, machine.station)}
        if only and not self._producers:
            raise Unreadable(f"no machine is called {only}")
        for station, gateways in sorted(self.roster.doubted_stations().items()):
            if only in (None, station):
                names = " and ".join(sorted(self.roster.machines[id].name for id in gateways))
                report(station, f"is contested: a thief may have moved {names} into it or out of it")
        self._undecided, self._retracted = self.roster.undecided(), set(self.roster.retracted())
        batches, places = self._read_batches()
        self._report_what_never_came(batches.values())
        chains = self._open_capsules()
        self._opened = defaultdict(int)
        self.objects = self._read_objects(chains, batches, places)
        proved = [batch for batch in batches.values() if self._opened[batch.id] == len(batch.items)]
        whole_files = {o.item.id for o in self.objects if not o.label.part}
        self._histories = {
            id: History(*([it for it in some if it.producer == id] for some in (batches.values(), proved)), chains, whole_files)
            for id in self._producers
        }
        self._versions = defaultdict(list)
        for version in (o for o in self.objects if not o.hidden):
            self._versions[version.producer, version.label.name].append(version)
        self._trusted = defaultdict(list)
        for version in (o for o in self.objects if not o.suspect):
            self._trusted[self.roster.machines[version.producer].station, version.label.name].append(version)
        self._parts = defaultdict(list)
        for part in sorted((o for o in self.objects if o.label.part and not o.suspect), key=lambda o: o.label.part.offset):
            self._parts[part.producer, part.label.part.file].append(part)
        trusted = sorted((o for o in self.objects if not o.suspect), key=self._lateness)
        order = self._is_later, self._is_on_disk_of, self._descends_from, self._ends_among, self._is_replaced
        self._places = Places(trusted, Evidence(self._station, *order, self._is_id_settled, self._text))
        last_retracted = {(file_of(o), o.label.name): o for o in trusted if o.hidden and o.label.part}
        stand_ins = ((o, self._places.shown_end(o)) for o in last_retracted.values())
        self._stand_ins = [it for o, it in stand_ins if it and it.position == o.position]

    def files(self):
        """Under each full name, the object that it reads as or ends with, and what is doubtful about that."""
        named, listed = defaultdict(list), {}
        for found in sorted(self.objects + self._stand_ins, key=self._lateness, reverse=True):
            named[f"{self._station(found)}/{found.label.name}"].append(found)
        for name, end in self._places.asides().items():
            if shown := self._places.shown_end(end):
                listed[name] = end, *self._choose([end, shown] if end.hidden else [end])
        for name, versions in named.items():
            latest, doubts = self._choose(versions) if _has_a_version_to_read(versions) else (None, [])
            if latest and not (latest.label.part and self._places.has_left_name(latest)):
                listed[name] = latest, latest, doubts
        files, retracted = {}, self._retracted_texts()
        undecided = (o for o in self.objects if o.suspect and o.label.part and not self._retracted & o.ids())
        suspect_ends = {file_of(o): o.end() for o in sorted(undecided, key=Object.end)}
        for name, (end, latest, doubts) in listed.items():
            if self._only_names_retracted_bytes(latest):
                continue
            is_compared = latest.label.part or self.is_aside(name, latest)
            is_undecided = end.label.part and suspect_ends.get(file_of(end), 0) > end.end()
            if is_compared and not is_undecided and self._places.is_continued(end, latest):
                continue
            id = join_id(latest.id) if end.label.part and not end.label.part.displaces else latest.id
            ids = [id] if is_compared and not self._is_id_settled(id) and self._places.shares_rows(end, latest) else []
            for id in ids + self._places.unsettled_merges(end):
                doubts.append(f"may have rows that another file has too: {id.hex()}")
            for id in self._retracted_within(latest, retracted):
                doubts.append(f"has rows again that an admin retracted: {id.hex()}")
            if is_stale(name, latest, named):
                doubts.append("belongs to an earlier version of its database")
                files[f"{name}@{latest.id.hex()[:12]}"] = latest, doubts
            else:
                files[name] = latest, doubts
        return files

    def _only_names_retracted_bytes(self, latest: Object) -> bool:
        part = latest.label.part
        if not part or not 0 < part.offset == latest.end():
            return False
        hidden = [o for o in self._parts[file_of(latest)] if o.hidden]
        return bool(hidden) and self._text(latest, False) == b""

    def _retracted_texts(self) -> list[tuple[Object, bytes]]:
        """Each retracted object that is not settled, with its own bytes."""
        hidden = (o for o in self.objects if o.hidden and not o.suspect and not self._is_settled(o))
        return [(o, b"".join(o.plaintext(place))) for o in hidden if (place := o.sound_place())]

    def _retracted_within(self, latest: Object, retracted: list[tuple[Object, bytes]]) -> list[bytes]:
        """The id of the first retracted object of which a file that was begun later has a row."""
        start = self._parts[file_of(latest)][0] if latest.label.part else latest
        others = (it for it in retracted if self._station(it[0]) == self._station(latest))
        earlier = [(o, theirs) for o, theirs in others if theirs and self._is_later(start, o)]
        text = (self._text(latest, False) if earlier else None) or b""
        own = rows(text)
        return [o.id for o, theirs in earlier if (theirs in text if is_binary(theirs) else own & rows(theirs))][:1]

    def stations(self) -> set[str]:
        return set(map(self._station, self.objects))

    def guesses(self) -> dict[str, bytes]:
        return self._places.guesses()

    def is_aside(self, name, latest):
        return name != f"{self._station(latest)}/{latest.label.name}"

    def _station(self, found):
        return self.roster.machines[found.producer].station

    def _is_later(self, one, other):
        lesser, greater = sorted([one, other], key=self._lateness)
        is_reversed = one.producer == other.producer and self._histories[one.producer].is_proved_later(lesser, greater)
        return one is not other and (one is greater) != is_reversed

    def _is_on_disk_of(self, earlier, later):
        return earlier.producer == later.producer and (not earlier.dot or self._histories[later.producer].on_the_disk_of(later)(earlier))

    def _ends_among(self, parts: list[Object]) -> list[Object]:
        return self._histories[parts[0].producer].ends_among(parts)

    def _is_replaced(self, part: Object) -> bool:
        return self._histories[part.producer].is_replaced(part)

    def _descends_from(self, later, earlier):
        joint = earlier.end(), earlier.label.part.after
        ends = ((o.end(), o.label.part.after) for o in [later, *self._leading_up_to(later)])
        return not earlier.end() or _has_marks(earlier) and joint in ends

    def _text(self, last, with_retracted):
        parts = self._parts.get(file_of(last), [])
        parts = [replace(o, hidden=False) for o in parts] if with_retracted else parts
        try:
            if not last.label.part:
                return b"".join(self.contents(last))
            return b"".join(_marked(parts, last) if _has_marks(last) else _unmarked(parts, last.end()))
        except (Refused, Unreadable):
            return None

    def _choose(self, latest_first):
        shown = [o for o in latest_first if not o.hidden]
        latest, doubts = shown[0], []
        passed_over = latest_first[: latest_first.index(latest)]
        if any(o.suspect for o in passed_over):
            doubts.append("has a later version that is suspect, and was left out")
        history, own = self._histories[latest.producer], [o for o in shown if o.producer == latest.producer]
        while later := next((o for o in own if history.is_proved_later(o, latest)), None):
            latest = later
        is_out = self.roster.machines[latest.producer].standing != "member"
        gap_end = self._gap_end(latest) if is_out else 0
        if gap_end or _is_unfinished(latest):
            doubts.append("has a latest version that is not all here")
            earlier = next((o for o in _tips(shown) if o is not latest and not _is_unfinished(o)), None)
            is_version = earlier and (said(latest) != "log" or file_of(earlier) == file_of(latest))
            least = 0 if latest.bases is None else gap_end or latest.size() + 1
            if is_version and earlier.size() >= least and self._is_whole(earlier):
                latest = earlier
        if _ends_in_half_a_row(latest, self._parts) and not any(
            it.end() == latest.end() and self._is_id_settled(it.id)
            for it in [latest, *self._parts[latest.producer, latest.label.part.file]]
        ):
            doubts.append(f"may end in half a row: {latest.id.hex()}")
        if latest.label.part and any(o.hidden for o in self._parts[latest.producer, latest.label.part.file]):
            doubts.append("has retracted parts, which were left out")
        if _is_joined(latest) and not self._is_join_settled(latest):
            doubts.append("is joined from several files, and its logger may have meant the last to replace the others")
        parts = self._parts[latest.producer, latest.label.part.file] if latest.label.part else []
        if any(o.ids() & self._undecided for o in [*passed_over, latest, *parts]):
            doubts.append("has data that a removed admin had retracted or brought back, which no longer counts")
        if latest.past_cutoff:
            doubts.append("has data that an admin chose not to trust, which no longer counts")
        return latest, doubts

    def _is_settled(self, version):
        return self._is_id_settled(version.id)

    def _is_id_settled(self, id: bytes) -> bool:
        return derive("blindmesh/5 settled", id) in self._retracted

    def _is_join_settled(self, last):
        parts = [o for o in self._parts[last.producer, last.label.part.file] if _is_joined(o)]
        joins = (at.offset for o in parts if ((at := o.label.part).before ^ at.after) >> 39)
        join = max((offset for offset in joins if offset <= last.label.part.offset), default=0)
        ids = (id for o in parts if join < o.end() and o.label.part.offset <= last.end() for id in [o.id, bytes(255 - b for b in o.id)])
        return any(derive("blindmesh/5 settled", id) in self._retracted for id in ids)

    def _leading_up_to(self, last):
        """Yields the parts whose rows this one goes on from."""
        if last.label.part and _has_marks(last):
            joints = {(last.label.part.offset, last.label.part.before)}
            for part in sorted(self._parts[last.producer, last.label.part.file], key=Object.end, reverse=True):
                if (at := part.label.part).offset < part.end() and (part.end(), at.after) in joints:
                    joints.add((at.offset, at.before))
                    yield part

    def _gap_end(self, last):
        """The least offset to which marks lead back from this object."""
        if not last.label.part or not _has_marks(last):
            return 0
        joints = {(last.end(), last.label.part.after)}
        for part in sorted(self._parts[last.producer, last.label.part.file], key=Object.end, reverse=True):
            if (part.end(), (at := part.label.part).after) in joints:
                joints.add((0, 0) if at.follows_unmarked else (at.offset, at.before))
        return min(joints)[0]

    def _is_whole(self, last):
        try:
            deque(self.contents(last), maxlen=0)
        except (Refused, Unreadable):
            return False
        return True

    def conflicts(self, latest):
        """The other versions of its name that it is not proved to have replaced."""

        def begins_with(other, one=latest):
            try:
                return b"".join(self.contents(one)).startswith(b"".join(self.contents(other)))
            except (Unreadable, Refused):
                return False

        versions = self._versions[latest.producer, latest.label.name] + [o for o in self._stand_ins if o is latest]
        settled = list(filter(self._is_settled, versions))
        earlier = {part.id for last in [latest, *settled] for part in self._leading_up_to(last)}
        own = self._histories[latest.producer].conflicts(latest, versions, settled, begins_with)
        own = [other for other in own if not self._places.has_no_claim(other, latest)]
        own = [other for other in own if other.bases is not None or self._lateness(other) < self._lateness(latest)]
        found = [*(other for other in own if other.id not in earlier), *self._of_other_gateways(latest)]
        found += self._saved_again(latest)
        found += [it for it in self._on_disks_put_back(latest) if it not in found and not begins_with(it)]
        return [other for other in found if not self._is_settled(other)]

    def _on_disks_put_back(self, latest: Object) -> Iterator[Object]:
        """The watched files that had its name on the last disks to have come back, if those took over from its own."""
        accounts = [it for it in self._accounts.values() if it.producer == latest.producer and it.had]
        if self.roster.machines[latest.producer].standing != "member" and not self._with_hidden:
            tips = (tip for tip in self.roster.tips(latest.producer) if tip[0] >= LOSS_LOG)
            accounts = [it for tip in tips for it in _walk_back(self._accounts, latest.producer, *tip) if it.had]
        last = max((it.follows for it in accounts), default=None)
        if not (last and latest.dot and (latest.era, latest.ordinal) < last):
            return
        versions = self._trusted[self.roster.machines[latest.producer].station, latest.label.name]
        for account in (it for it in accounts if it.follows == last):
            was_on_it = self._histories[latest.producer].reached_by(account.had)
            its = (o for o in versions if o.producer == latest.producer and (not o.dot or was_on_it(o)))
            had = max(its, key=Object.lateness, default=None)
            if was_on_it(latest) or not had or had.hidden or file_of(had) in (None, file_of(latest)):
                continue
            moves = (o for o in self._parts[file_of(had)] if o.label.name != had.label.name and o.lateness() > had.lateness())
            if not any(was_on_it(o) or o.era > last[0] for o in moves):
                yield had

    def _saved_again(self, latest):
        """The retracted parts whose bytes are read all the same, from other parts."""
        last, retracted = latest, []
        while last and last.label.part:
            parts = [o for o in self._parts[last.producer, last.label.part.file] if o.hidden and o.label.part.offset < o.end()]
            file = derive("blindmesh/2 file", last.producer + last.label.part.file.to_bytes(8, "little"))
            retracted += parts[-1:] if file in self._retracted else parts
            start = said(last) == "unknown" and self._start_of(last)
            last = start and self._version_before(start)
        if not retracted or not _has_marks(latest):
            return []
        parts = self._parts[latest.producer, latest.label.part.file]
        try:
            cuts = [(o.label.part.offset, o.end()) for o in _line_to(parts, latest)[0] if o.hidden]
            cuts = sorted({*cuts, *self._retracted_on_its_disk(latest)})
            text = b"".join(self.contents(latest))
        except (Refused, Unreadable):
            return []

        def is_read(part):
            start, before = part.label.part.offset, [cut for cut in cuts if cut[0] < part.end()]
            if any(start < end for _, end in before):
                return False
            place = part.sound_place()
            return not place or text.startswith(b"".join(part.plaintext(place)), start - sum(b - a for a, b in before))

        return list(filter(is_read, retracted))

    def _start_of(self, part):
        parts = self._parts[part.producer, part.label.part.file]
        return min((o for o in parts if o.label.part.offset == 0), key=self._lateness, default=None)

    def _version_before(self, part):
        versions = self._trusted[self.roster.machines[part.producer].station, part.label.name]
        earlier = (o for o in versions if self._lateness(o) < self._lateness(part))
        return max(earlier, key=self._lateness, default=None)

    def _of_other_gateways(self, latest):
        ours, history = self.roster.machines[latest.producer], self._histories[latest.producer]
        for id, machine in self.roster.machines.items():
            versions = self._versions.get((id, latest.label.name))
            if versions and machine.station == ours.station and machine.place < ours.place:
                if self.roster.rests_on_former_admins(latest.producer):
                    yield max(versions, key=Object.lateness)
                tips = self.roster.tips_before(id, latest.producer, partial(history.comes_after_record, latest))
                yield from self._histories[id].unproved_by(tips, versions, latest)

    def contents(self, latest):
        """Yields, piece by piece, the file whose latest object this is."""
        if latest.label.part:
            parts = self._parts[latest.producer, latest.label.part.file]
            if not _has_marks(latest):
                return _unmarked(parts, latest.end())
            return _marked(parts, latest, self._retracted_on_its_disk(latest))
        place = latest.sound_place()
        if place is None:
            raise Unreadable("no folder has a sound copy")
        return latest.plaintext(place)

    def _retracted_on_its_disk(self, latest: Object) -> list[tuple[int, int]]:
        """The stretches that are cut out of whichever part has them, in order."""
        parts = self._parts[latest.producer, latest.label.part.file]
        retracted = [o for o in parts if o.hidden and _has_marks(o) and not self._is_settled(o)]
        return sorted((o.label.part.offset, o.end()) for o in retracted if self._is_on_disk_of(o, latest))

    def intact_stretches(self, latest):
        """Yields the first and last offset, and then the pieces, of each stretch that can be read of a file that grew."""
        parts = self._parts[latest.producer, latest.label.part.file] if latest.label.part else []
        for stretch in sound_stretches(parts, latest) if parts else []:
            pieces = (piece for part in stretch for piece in part.plaintext(part.sound_place()))
            yield stretch[0].label.part.offset, stretch[-1].end() - 1, pieces

    def _lateness(self, found):
        return self.roster.machines[found.producer].place, found.lateness()

    def _each(self, what, found, read):
        for item in found:
            try:
                read(item)
            except Refused as reason:
                self._report(what, f"was refused: {reason}")

    def _read_roster(self):
        roster, taken = Roster(self._key.mesh), set()

        # A record that is refused for want of its parent may come again, after another folder's sound copy of that.
        def take(data):
            if data not in taken:
                roster.take(data)
                taken.add(data)

        for folder in self._folders:
            self._each("a roster record", folder.records(), take)
        if roster.recovery is None:
            raise Unreadable("no folder has the roster of this phrase's mesh")
        return roster.state()

    def _report_what_never_came(self, batches):
        losses, unsigned, unused, logs = set(), set(), set(), defaultdict(list)

        def read(contents):
            losses.update(signed := set(signed_losses(self._key.mesh, contents)))
            unsigned.update(it for it in unsigned_losses(contents) if it[0] not in dict(signed))
            unused.update(unused_spans(contents))

        for folder in self._folders:
            self._each("a file of reports", folder.reports(), read)
        for batch in batches:
            logs[batch.producer].append(batch)
        doubt = "so a file of that station may be missing, or older than its latest version"
        retracted = self.roster.retracted()

        def tell(producer: bytes, said: str, is_accepted: bool) -> None:
            station = self.roster.machines[producer].station
            if is_accepted:
                self.accepted_losses.append((station, said))
            else:
                self._report(station, said)

        def is_written_off(producer: bytes, positions: range) -> bool:
            accounts = [it.account for it in self._accounts.values() if it.producer == producer and it.id not in followed]
            named = [it for account in accounts for it in (account.last_lost, account.last_unread) if it and it[0] in positions]
            ends = [(positions.stop, 0), *((position + 1, life) for position, life, _ in named)]
            return all(write_off_id(producer, *it) in retracted for it in ends)

        followed = {batch.prev for batch in self._accounts.values()}
        for producer, position in sorted(losses):
            if producer in self._producers and not any(it.first <= position < it.end for it in logs[producer]):
                self._report(self.roster.machines[producer].station, f"has lost the object at {position}, {doubt}")
        told = {(producer, range(at, at + 1)) for producer, at in unsigned if producer in self._producers}
        for batch in (it for it in self._accounts.values() if it.producer in self._producers):
            unused.update((batch.producer, *it) for it in batch.account.unused)
            unread = [] if batch.id in followed else batch.account.unread
            told.update((batch.producer, range(*it)) for it in batch.account.lost + unread)
        told.update((producer, gap) for producer, log in logs.items() for gap in gaps(log))
        for producer, positions in sorted(told, key=lambda it: (it[0], it[1].start, it[1].stop)):
            filled = [(it.first, it.end) for it in logs[producer]] + [it[1:] for it in unused if it[0] == producer]
            for gap in without(positions, filled):
                said = f"has lost the objects from {gap.start} to {gap.stop}, or has yet to send them, {doubt}"
                tell(producer, said, is_written_off(producer, gap))
        for producer, log in logs.items():
            known = [(it.start, it.stop) for of, it in told if of == producer] + [it[1:] for it in unused if it[0] == producer]
            for positions, waiting, is_replaced in sorted(left_waiting(log), key=lambda it: (it[0].start, it[0].stop)):
                for gap in [positions] if is_replaced else without(positions, known):
                    known.append((gap.start, gap.stop))
                    said = f"has lost the objects from {gap.start} to {gap.stop}, or has yet to send them, {doubt}"
                    ends = [(gap.stop, 0), *([(gap.stop, waiting.life)] if gap.stop == waiting.positions.stop else [])]
                    tell(producer, said, all(write_off_id(producer, *it) in retracted for it in ends))
        for producer in sorted(self._producers):
            machine = self.roster.machines[producer]
            ends = [it.first for it in silent_last_batches(logs[producer], machine.standing != "member")]
            ends += [2**61] if machine.role == Role.GATEWAY and was_retired_unheard(self.roster, producer) else []
            if any(write_off_id(producer, end) not in retracted for end in ends):
                tell(producer, f"may have had unsent objects on a card that is no longer in use, {doubt}", True)
            if has_two_first_cards(logs[producer]) and write_off_id(producer, 2**61 - 1) not in retracted:
                tell(producer, "has two cards of the first release, so a name may read as its older version", False)
        for producer in sorted(self._producers):
            writes = self.roster.machines[producer].role in (Role.GATEWAY, Role.ANALYST)
            if writes and (were_certain := possible_losses(self.roster, producer)):
                tell(producer, f"may have lost writes with archives that were put out, {doubt}", all(were_certain))
        self._report_what_is_only_announced({batch.id for log in logs.values() for batch in log} | self._accounts.keys())

    def _report_what_is_only_announced(self, batch_ids):
        def read(announcement):
            head = read_head(self._key.mesh, announced_head(announcement))
            write_off = derive("blindmesh/6 write-off", head.producer + head.end.to_bytes(8, "little") + head.id[:8])
            is_owed = head.producer in self._producers and self.roster.machines[head.producer].standing == "member"
            if is_owed and head.id not in batch_ids and write_off not in written_off:
                said = f"has announced objects up to {head.end} that no folder has, so its files may be missing or old"
                missed.add((self.roster.machines[head.producer].station, said))

        missed, written_off = set(), self.roster.retracted()
        for folder in self._folders:
            self._each("an announcement", folder.announcements(), read)
        for station, said in sorted(missed):
            self._report(station, said)

    def _open_capsules(self):
        chains = {}

        def read(data):
            capsule = Capsule(self._key.mesh, data)
            if capsule.producer in self._producers and capsule.id not in chains:
                chains[capsule.id] = capsule.open_for_recovery(self._key.opening_key)

        for folder in self._folders:
            self._each("a capsule", folder.capsules(), read)
        return chains

    def _read_batches(self):
        batches, places, self._accounts = {}, defaultdict(list), {}

        def read(found):
            data, place = found
            batch = read_batch(self._key.mesh, data)
            if batch.producer not in self.roster.machines:
                raise Refused("unknown-machine")
            if isinstance(batch, AccountBatch):
                self._accounts[batch.id] = batch
            elif batch.producer in self._producers:
                batches[batch.id] = batch
                if batch.is_large:
                    places[batch.id] = [folder.large(batch.id) for folder in self._folders]
                elif place:
                    places[batch.id].append(place)

        for folder in self._folders:
            self._each("a batch", folder.batches(), read)
        return batches, places

    def _read_objects(self, chains, batches, places):
        found, trusted = {}, self._trusted(batches)
        undisputed = trusted - self._past_cutoffs(batches)
        # Of an object's twins, the first that opens describes it: a trusted one, of the least era.
        for batch in sorted(batches.values(), key=lambda b: (b.id not in trusted, b.era_id, b.first, b.id)):
            for index, offset, item, bound, label in self._open(batch, chains):
                self._opened[batch.id] += 1
                dot = None if not batch.has_life else Dot(batch.capsule[:8], batch.first_link + index + 1, False)
                position, ordinal = batch.first + index, batch.ordinal + index
                new = Object(item, batch.producer, bound, label, position, ordinal, batch.era_id, dot)
                new.comes_after = batch.comes_after
                known = found.setdefault((batch.producer, item.id), new)
                known.places += [Place(place.path, place.offset + offset) for place in places[batch.id]]
                if self._with_hidden or batch.id in trusted:
                    known.suspect = False
                if self._with_hidden or batch.id in undisputed:
                    known.past_cutoff = False
                if self._with_hidden or (batch.id in trusted and not self._retracted & known.ids()):
                    known.hidden = False
        self._find_bases(found)
        return list(found.values())

    def _find_bases(self, found):
        suspects = {key for key, known in found.items() if known.suspect}
        for delta in (o for o in found.values() if o.label.delta):
            last, bases = delta, []
            while last and last.label.delta and len(bases) < deltas.MOST_BASES:
                base, producer = last.label.delta.base, delta.producer
                last = found.get((producer, base.id))
                if last and base.rests_on != (last.label.delta and last.label.delta.base_hash):
                    last = None
                bases.append(last)
            delta.bases = bases if last and not last.label.delta else None
            delta.suspect = delta.suspect or any(o and (o.producer, o.id) in suspects for o in bases)
            delta.hidden = delta.hidden or delta.suspect

    def _open(self, batch, chains):
        try:
            keys = batch.keys(chains)
        except Refused as reason:
            self._report(f"batch {batch.id.hex()}", f"cannot be opened: {reason}")
            return
        offset = 0
        for index, (item, key) in enumerate(zip(batch.items, keys)):
            bound = objects.bind(key, self._key.mesh, batch.producer)
            try:
                label = labels.open_label(bound, item.id, item.label, item.label_version)
                if not label.is_filed:
                    yield index, offset, item, bound, label
            except Refused as reason:
                self._report(f"object {item.id.hex()}", f"cannot be opened: {reason}")
            offset += item.size

    def _trusted(self, batches):
        out = {id for id in self._producers if self.roster.machines[id].standing != "member"}
        trusted = {batch.id for batch in batches.values() if batch.producer not in out}
        for machine in out:
            for start, end, next_id in self.roster.tips(machine):
                log = self._accounts if start >= LOSS_LOG else batches
                behind = list(_walk_back(log, machine, start, end, next_id))
                trusted.update(batch.id for batch in behind)
                end = behind[-1].first if behind else end
                if end > start:
                    name = self.roster.machines[machine].name
                    self._report(name, f"has no batch that ends at {end}, so trusted ones before it look suspect")
        return trusted

    def _past_cutoffs(self, batches):
        past = set()
        for machine in self._producers:
            for tips in self.roster.cutoffs(machine):
                meant = {batch.id for tip in tips for batch in _walk_back(batches, machine, *tip)}
                past |= {batch.id for batch in batches.values() if batch.producer == machine} - meant
        return past


def _ids(producer, id, file):
    of_file = None if file is None else derive("blindmesh/2 file", producer + file.to_bytes(8, "little"))
    return {id, derive("blindmesh/4 listing", producer + id), of_file}


def _spooled(pieces):
    file = SpooledTemporaryFile(64 << 20)
    for piece in pieces:
        file.write(piece)
    return file


def _walk_back(batches, machine, start, end, next_id):
    while (batch := batches.get(next_id)) and (batch.producer, batch.end) == (machine, end) and batch.first >= start:
        yield batch
        end, next_id = batch.first, batch.prev


def _has_marks(part):
    return part.label.part.after is not None


def _is_joined(last):
    return bool(last.label.part and not last.label.part.displaces and _has_marks(last) and last.label.part.after >> 40 == 0xFFFFFF)


def _ends_in_half_a_row(last, parts):
    if not (last.label.part and _has_marks(last)) or last.label.part.more_follows:
        return False
    saves = (it for it in parts[last.producer, last.label.part.file] if not it.label.part.more_follows)
    ends = {it.end() for it in saves if it.label.part.offset < it.end() < last.end()}
    bits = 16 if len(ends) >= 2 else 39
    return last.label.part.after % 2**bits == 2**bits - 1


def _is_unfinished(last):
    return last.bases is None or bool(last.label.part and last.label.part.more_follows)


def _has_a_version_to_read(latest_first):
    """A log that is retracted does not give its name back."""
    shown = next((o for o in latest_first if not o.hidden), None)
    passed_over = latest_first[: latest_first.index(shown)] if shown else []
    return shown and not any(not o.suspect and said(o) == "log" and file_of(o) != file_of(shown) for o in passed_over)


def _tips(latest_first):
    """Yields the versions that no later part goes on from."""
    passed = set()
    for found in latest_first:
        part = found.label.part
        if not part or (part.file, found.end(), part.after) not in passed:
            yield found
        if part:
            passed |= {(part.file, found.end(), part.after), (part.file, part.offset, part.before)}


def _line_to(parts, latest):
    """The way back from `latest` that hides the fewest bytes, and the offset at which that ends."""
    best = {(0, 0): (0, None)}
    for part in sorted(filter(_has_marks, parts), key=Object.end):
        at, end = part.label.part, (part.end(), part.label.part.after)
        before = (0, None) if at.follows_unmarked else best.get((at.offset, at.before))
        is_step = at.offset < part.end() or at.follows_unmarked
        if before and is_step and (part.hidden or part.sound_place()):
            hidden = before[0] + part.hidden * (part.end() - at.offset)
            if end not in best or hidden < best[end][0]:
                best[end] = hidden, part
    line, joint = [], (latest.end(), latest.label.part.after)
    while joint[0] and not (line and line[-1].label.part.follows_unmarked):
        if joint not in best:
            raise Unreadable(f"no folder has sound parts that lead to byte {joint[0]}")
        line.append(best[joint][1])
        joint = line[-1].label.part.offset, line[-1].label.part.before
    return line, joint[0]


def _marked(parts, latest, cuts=()):
    """Yields the file that ends with `latest`, less some stretches, which are in order."""
    line, start = _line_to(parts, latest)
    yield from _unmarked(parts, start)
    for part in (part for part in reversed(line) if not part.hidden):
        at = part.label.part.offset
        for piece in part.plaintext(part.sound_place()):
            kept_from = 0
            for first, end in (cut for cut in cuts if cut[0] < at + len(piece) and at < cut[1]):
                yield piece[kept_from : max(first - at, 0)]
                kept_from = max(kept_from, end - at)
            yield piece[kept_from:]
            at += len(piece)


def _unmarked(parts, length):
    parts = [part for part in parts if not _has_marks(part)]
    return _join(_unbroken_line(parts, length) or parts, length)


def _unbroken_line(parts, length):
    """The parts that lead from 0 to `length`, each ending where the next begins, if there are such and all are sound."""
    by_end, line, at, next_ns = defaultdict(list), [], length, 2**64
    for part in parts:
        if not part.hidden and part.label.part.offset < part.end():
            by_end[part.end()].append(part)
    while at > 0:
        if not by_end[at]:
            return None
        line.append(max(by_end[at], key=lambda part: (part.label.time_ns <= next_ns, part.label.time_ns)))
        at, next_ns = line[-1].label.part.offset, line[-1].label.time_ns
    return line[::-1] if all(part.sound_place() for part in line) else None


def _join(parts, length):
    """Yields bytes 0 to `length` of a file that grew. `parts` is in order of offset."""
    at, holding, ahead = 0, [], deque(parts)
    while at < length:
        while ahead and ahead[0].label.part.offset <= at:
            holding.append(ahead.popleft())
        holding = [part for part in holding if at < part.end()]
        shown = [part for part in holding if not part.hidden]
        if holding and not shown:
            at = min(holding[0].end(), ahead[0].label.part.offset if ahead else length)
            continue
        part, place = next(((part, place) for part in shown if (place := part.sound_place())), (None, None))
        if part is None:
            raise Unreadable(f"no folder has a sound part with byte {at}")
        offset = part.label.part.offset
        for chunk in part.plaintext(place):
            yield chunk[max(0, at - offset) : max(0, length - offset)]
            offset += len(chunk)
        at = part.end()


def _hash_at(place, size):
    hasher = blake3()
    try:
        with open(place.path, "rb") as file:
            file.seek(place.offset)
            while size and (piece := file.read(min(size, 1 << 20))):
                hasher.update(piece)
                size -= len(piece)
    except OSError:
        return None
    return hasher.digest()
