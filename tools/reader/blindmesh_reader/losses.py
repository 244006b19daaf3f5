"""FORMAT.md, "What never came": the objects that a producer saved, and that no folder has."""

import cbor2

from .cbor import one_cbor_item
from .conventions import Refused, signed_id
from .records import array, byte_string, typed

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


def unused_spans(contents):
    """Yields each producer, with the start and end of positions that it has said never had an object."""
    for visit in typed(one_cbor_item(contents), list):
        producer, report = array(visit, 2)
        *_, signature, _, _, unused = array(report or [], 11)
        for span in typed(signature and unused or [], list):
            yield byte_string(producer, 32), *(typed(it, int) for it in array(span, 2))


def gaps(batches):
    """Yields the positions between one producer's batches that none of them has."""
    reached = None
    for first, end in sorted((batch.first, batch.end) for batch in batches):
        if reached is not None and 0 < first - reached < ONE_OUTBOX:
            yield range(reached, first)
        reached = max(end, reached or 0)
