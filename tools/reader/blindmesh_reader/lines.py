"""FORMAT.md, "Requests and tickets". Reading needs neither; they are here so that the whole page is checked."""

import base64

from . import records
from .capsules import Note
from .cbor import one_cbor_item
from .conventions import Refused, hashed, require
from .roster import Roster


def read_request(line):
    return _read(line, "blindmesh-request-1:", _request)


def read_ticket(line):
    """Gives the roster and the envelopes."""
    return _read(line, "blindmesh-ticket-1:", _ticket)


def _read(line, prefix, parse):
    try:
        require(line.startswith(prefix), "damaged")
        text = line.removeprefix(prefix)
        data = base64.b64decode(text + "=" * (-len(text) % 4), altchars="-_", validate=True)
        require(hashed(data[:-8])[:8] == data[-8:], "damaged")
        return parse(one_cbor_item(data[:-8]))
    except (Refused, ValueError):
        raise Refused("damaged") from None


def _request(item):
    return records.profile(item, is_request=True)


def _ticket(item):
    mesh, signed_records, notes = records.array(item, 3)
    roster = Roster(records.byte_string(mesh, 32))
    for record in records.typed(signed_records, list):
        roster.take(records.typed(record, bytes))
    envelopes = [Note(mesh, records.typed(note, bytes)) for note in records.typed(notes, list)]
    require(all(note.is_envelope and _counts(roster, note) for note in envelopes), "damaged")
    return roster, envelopes


def _counts(roster, note):
    author = roster.state(roster.past_of(note.heads)).machines.get(note.author)
    return note.author == roster.recovery or (author and (author.role, author.standing) == (records.Role.ANALYST, "member"))
