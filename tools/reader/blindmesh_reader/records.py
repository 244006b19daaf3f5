"""FORMAT.md, "The roster": the shape of one record."""

import re
from enum import IntEnum
from typing import NamedTuple

import cbor2

from .cbor import one_cbor_item
from .conventions import SEALING_KEY_BYTES, Fields, Refused, ascending, require, signed_id

_DEEDS = "FOUND ADMIT REMOVE RESTATE GENERATION VOUCH RETRACT RESTORE SETTLE ALLOW DATE COPIES DRAIN LIBRARIAN"
Deed = IntEnum("Deed", {name: number for number, name in enumerate(_DEEDS.split())} | {"INVITE": 20})
Role = IntEnum("Role", "GATEWAY ARCHIVE GUEST ANALYST", start=0)  # By weight.
_BY_NUMBER = {
    Deed: {deed.value: deed for deed in Deed},
    Role: dict(enumerate([Role.GATEWAY, Role.ARCHIVE, Role.ANALYST, Role.GUEST])),
}


class Profile(NamedTuple):
    """All that a machine's first admission fixes."""

    id: bytes
    role: Role
    name: str
    sealing_key: bytes | None
    replaces: bytes | None


class Grant(NamedTuple):
    role: Role
    admin: bool
    profile: Profile | None  # A seat has none, until the roster finds it.
    admission: "Record | None" = None  # The record that has the profile.


class Tip(NamedTuple):
    start: int
    end: int
    batch: bytes


class Unheard(NamedTuple):
    leaving: list[bytes]
    staying: list[bytes]
    was_certain: bool


class Record:
    """`grants` and `trusts` go by machine. What the deed does not have is empty."""

    def __init__(self, mesh, data):
        require(len(data) <= 901120, "out-of-bounds")
        fields = Fields(data)
        layout = fields.uint(8)
        require(layout in (1, 2), "unknown-version")
        require(fields.uint(8) == 1, "unknown-suite")
        require(len(data) >= 2 + 64, "truncated")
        author, parents, deed, sequel = array(one_cbor_item(data[2:-64]), 4)
        self.version = layout if sequel is None else 2
        hidden, wary, _, unheard, _, _, retires, unclosed = array([] if sequel is None else sequel, 8)
        self.is_retirement = retires is True
        self.unheard = _unheard(unheard)
        self.is_wary = wary is True
        self.author = byte_string(author, 32)
        self.parents = _ids(parents, 1024)
        require(ascending(self.parents), "malformed")
        self.sealing_key, self.grants, self.trusts, self.objects, self.machines = None, {}, {}, [], []
        self.parted, self.choice = [], None
        self.copies, self.begins = None, False
        self._read_deed(*array(deed, 4))
        require(len(data) <= 524288 or self.deed == Deed.RESTATE, "out-of-bounds")
        require(layout == 2 or self.deed < Deed.SETTLE, "malformed")
        if hidden is not None:
            require(self.deed == Deed.RESTORE and not self.objects, "malformed")
            self._read_deed(*array(hidden, 4))
            require(self.deed == Deed.ADMIT or self.deed >= Deed.SETTLE, "malformed")
        is_list = type(unclosed) is list and all(type(it) is int and 0 <= it < 2**32 for it in unclosed)
        places = set(unclosed) if is_list and self.deed == Deed.REMOVE else set()
        self.unclosed = {machine for at, machine in enumerate(self.trusts) if at in places}
        self.id = signed_id("record", mesh, self.author, data[:-64], data[-64:])

    def _read_deed(self, kind, first, second, third):
        self.deed = _one_of(Deed, kind)
        match self.deed:
            case Deed.FOUND | Deed.GENERATION:
                self.sealing_key = byte_string(first, SEALING_KEY_BYTES)
            case Deed.ADMIT:
                self.grants = _by_id(second, lambda item: _admission(item, first, self))
            case Deed.REMOVE | Deed.VOUCH | Deed.DATE:
                self.trusts = _by_id(first, _trust)
            case Deed.RESTATE:
                self.grants, self.trusts = _by_id(first, _seat), _by_id(second, _trust)
            case Deed.RETRACT | Deed.RESTORE:
                self.objects = _ids(first, 8192)
                if self.deed == Deed.RETRACT and second is not None:
                    require(len(typed(second, list)) <= len(first), "malformed")
                    for producer, position in (array(place, 2) for place in second):
                        require(byte_string(producer, 32) and typed(position, int) >= 0, "malformed")
            case Deed.SETTLE | Deed.ALLOW:
                self.machines = [byte_string(item, 32) for item in typed(first, list)]
                require(ascending(self.machines), "malformed")
                require(self.deed == Deed.SETTLE or typed(second, int) >= 0, "malformed")
                if _is_list_of_ids(second):
                    self.parted = second
                if _is_list_of_ids(third) and len(third) == 2:
                    self.choice = third
            case Deed.COPIES:
                require(first is None or 3 <= typed(first, int) <= 32, "malformed")
                self.copies = first
            case Deed.DRAIN | Deed.LIBRARIAN:
                self.machines = [byte_string(first, 32)]
                self.begins = typed(second, bool)
            case Deed.INVITE:
                self.machines = [byte_string(first, 32)]
                stations, until = array(second, 2)
                require(len(typed(stations, str)) <= 4096 and (until is None or typed(until, int) >= 0), "malformed")
                require(all(re.fullmatch(r"[A-Za-z0-9._~*?\[\]!-]+", it) for it in stations.split(",")), "malformed")


def _unheard(item: object) -> Unheard | None:
    if type(item) is not list or len(item) < 3:
        return None
    is_one = _is_list_of_ids(item[0]) and _is_list_of_ids(item[1]) and type(item[2]) is bool
    return Unheard(*item[:3]) if is_one else None


def _is_list_of_ids(item):
    return type(item) is list and all(type(id) is bytes and len(id) == 32 for id in item)


def array(item, fields):
    """An array's first fields, with null for those that are missing."""
    return (typed(item, list) + [None] * fields)[:fields]


def typed(item, kind):
    require(type(item) is kind, "malformed")
    return item


def byte_string(item, length):
    require(len(typed(item, bytes)) == length, "malformed")
    return item


def profile(item, is_request=False):
    machine, role, name, site, address, sealing_key, consent, replaces, offer = fields = array(item, 9)
    role = _one_of(Role, role)
    for text in [name] if site is None else [name, site]:
        require(re.fullmatch("[A-Za-z0-9][A-Za-z0-9._-]{0,62}", typed(text, str)), "bad-name")
    require(address is None or re.fullmatch("[!-.0-~]+:[!-.0-~]+", typed(address, str)), "malformed")
    require((sealing_key is not None) == (role >= Role.GUEST), "malformed")
    if sealing_key is not None:
        byte_string(sealing_key, SEALING_KEY_BYTES)
    byte_string(machine, 32)
    if is_request or role != Role.GATEWAY:
        _check_consent([*fields[:6], None, replaces, _offer(offer)], byte_string(consent, 64))
    require(replaces is None or not is_request, "malformed")
    return Profile(machine, role, name, sealing_key, None if replaces is None else byte_string(replaces, 32))


def _offer(item):
    """An offer as consent covers it, or None if the item is anything else."""
    if type(item) is not list or len(item) < 3:
        return None
    room, is_fast, sleeps = item[:3]
    is_room = room is None or type(room) is int and 0 < room < 2**64
    return item[:3] if is_room and type(is_fast) is type(sleeps) is bool else None


def _check_consent(fields, consent):
    while fields[-1] is None:
        fields.pop()
    try:
        signed_id("request", bytes(32), fields[0], cbor2.dumps(fields), consent)
    except Refused:
        raise Refused("malformed") from None


def _admission(item, admin, record):
    admitted = profile(item)
    require(record.version == 2 or admitted.replaces is None, "malformed")
    return admitted.id, _grant(admitted.role, admin, admitted)._replace(admission=record)


def _seat(item):
    machine, role, admin = array(item, 3)
    return byte_string(machine, 32), _grant(_one_of(Role, role), admin, None)


def _grant(role, admin, admitted):
    require(not typed(admin, bool) or role == Role.ANALYST, "malformed")
    return Grant(role, admin, admitted)


def _trust(item):
    machine, tips = array(item, 2)
    require(len(typed(tips, list)) <= 128, "malformed")
    return byte_string(machine, 32), [_tip(*array(tip, 3)) for tip in tips]


def _tip(start, end, batch):
    require(0 <= typed(start, int) < typed(end, int), "malformed")
    return Tip(start, end, byte_string(batch, 32))


def _ids(items, most):
    require(len(typed(items, list)) <= most, "malformed")
    return [byte_string(item, 32) for item in items]


def _by_id(items, read):
    pairs = [read(item) for item in typed(items, list)]
    require(ascending([machine for machine, _ in pairs]), "malformed")
    return dict(pairs)


def _one_of(choices, number):
    require(typed(number, int) in _BY_NUMBER[choices], "malformed")
    return _BY_NUMBER[choices][number]
