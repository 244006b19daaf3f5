"""FORMAT.md, "What never came": the objects that a producer saved, and that no folder has."""

from collections.abc import Iterator

import cbor2

from .batches import Batch, Waiting
from .cbor import one_cbor_item
from .conventions import Refused, derive, signed_id
from .records import array, byte_string, typed
from .roster import State

ONE_OUTBOX = 2**32


def signed_losses(mesh, contents):
    """Yields each producer and position for which a file of reports has that producer's word."""
    for visit in typed(one_cbor_item(contents), list):
        producer, report, *_, passed_on = array(visit, 7)
        for loss in filter(None, [passed_on, *array(report or [], 13)[11:]]):
            position, dot, is_kept, signature = array(loss, 4)
            signed = cbor2.dumps([typed(position, int), array(dot, 2), is_kept])
            try:
                signed_id("loss", mesh, byte_string(producer, 32), signed, byte_string(signature, 64))
            except Refused:
                continue
            yield producer, position


def unsigned_losses(contents: bytes) -> Iterator[tuple[bytes, int]]:
    """Yields each producer that a file of reports knows to have lost objects, with the last position that it was done with."""
    for visit in typed(one_cbor_item(contents), list):
        producer, report = array(visit, 2)
        if done_before := array(report or [], 7)[6]:
            yield byte_string(producer, 32), typed(done_before, int) - 1


def unused_spans(contents):
    """Yields each producer, with the start and end of positions that it has said never had an object."""
    for visit in typed(one_cbor_item(contents), list):
        producer, report = array(visit, 2)
        *_, signature, _, _, unused = array(report or [], 11)
        for span in typed(signature and unused or [], list):
            yield byte_string(producer, 32), *(typed(it, int) for it in array(span, 2))


def announced_head(announcement: bytes) -> bytes:
    """The head of the last batch of an announced run."""
    return typed(array(one_cbor_item(announcement), 1)[0], bytes)


def gaps(batches):
    """Yields the positions before and between one producer's batches that are of their outboxes, and that none of them has."""
    reached, is_last_named = None, False
    for batch in sorted(batches, key=lambda it: (it.first, it.end)):
        start = batch.outbox_start
        is_guessed = reached is not None and not (is_last_named and start is not None) and batch.first - reached < ONE_OUTBOX
        begins = reached if is_guessed else max(reached or 0, batch.first if start is None else start)
        if begins < batch.first:
            yield range(begins, batch.first)
        reached, is_last_named = max(batch.end, reached or 0), start is not None


def left_waiting(batches: list) -> Iterator[tuple[range, Waiting, bool]]:
    """Yields what the last batch of each log says was waiting and no batch has: its positions, that word, and whether
    another object has the place of the last."""
    filled = [(it.first, it.end) for it in batches]
    for waiting in {it for batch in last_batches(batches) for it in batch.waiting or []}:
        last = waiting.positions.stop - 1
        yield from ((gap, waiting, False) for gap in without(waiting.positions, filled))
        there = [it for it in batches if it.first <= last < it.end]
        if there and not any(has_last(it, waiting) for it in there):
            yield range(last, last + 1), waiting, True


def has_last(batch: Batch, waiting: Waiting) -> bool:
    link = batch.first_link + waiting.positions.stop - 1 - batch.first
    return int.from_bytes(batch.capsule[:8], "little") == waiting.life and link + 1 >= waiting.end


def last_batches(batches: list) -> list:
    followed = {it.prev for it in batches}
    return [it for it in batches if it.id not in followed]


def silent_last_batches(batches: list, is_out: bool) -> list:
    """The last batch of each era that has ended, if it is from before batches said what was waiting."""
    lasts = {it.era.id: it for it in sorted(batches, key=lambda it: it.ordinal) if it.era}
    tips = last_batches(batches)
    return [it for era, it in lasts.items() if it.waiting is None and it in tips and (is_out or era < max(lasts))]


def has_two_first_cards(batches: list) -> bool:
    objects = {(at, item.id) for it in batches if it.era is None for at, item in enumerate(it.items, it.first)}
    positions = {at for at, _ in objects}
    return len(positions) < len(objects) or max(positions, default=0) - min(positions, default=0) >= ONE_OUTBOX


def was_retired_unheard(roster: State, producer: bytes) -> bool:
    is_noted = any(producer in it.unclosed for it in roster.records)
    return is_noted and roster.standing(producer) != "member"


def write_off_id(producer: bytes, end: int, life: int = 0) -> bytes:
    return derive("blindmesh/6 write-off", producer + end.to_bytes(8, "little") + life.to_bytes(8, "little"))


def possible_losses(roster, producer: bytes) -> list[bool]:
    """For each time that three archives were put out unheard, and that is not written off: whether a read was certain."""
    notes = sorted((it for it in roster.records if it.unheard), key=roster.rank)
    went: dict[bytes, int] = {}
    for place, note in enumerate(notes):
        for archive in note.unheard.leaving:
            if archive in roster.grants and roster.standing(archive) != "member":
                went.setdefault(archive, place)
    found = []
    for note in notes:
        gone = sorted(went[it] for it in {*note.unheard.leaving, *note.unheard.staying} if it in went)
        if len(gone) < 3:
            continue
        last = notes[gone[2]]
        came_later = all(roster.seen(it, last) for it in roster.grants[producer])
        is_written_off = derive("blindmesh/8 possible loss", last.id + producer) in roster.retracted()
        if not (came_later or is_written_off):
            found.append(last.unheard.was_certain)
    return found


def without(positions: range, stretches: list[tuple[int, int]]) -> list[range]:
    """What is left of some positions."""
    left = [positions]
    for start, end in stretches:
        parts = [(range(it.start, min(it.stop, start)), range(max(it.start, end), it.stop)) for it in left]
        left = [part for pair in parts for part in pair if part]
    return left
