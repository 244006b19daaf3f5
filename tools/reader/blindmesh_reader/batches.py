"""FORMAT.md, "Batches"."""

from typing import NamedTuple

import cbor2

from .capsules import Dot, read_dots
from .conventions import Fields, Refused, hashed, keyed, require, signed_id
from .objects import payload_length

MOST_BYTES = 262144
FLAGS_BELOW = {1: 4, 2: 64, 3: 32, 4: 2048}
LOSS_LOG = 2**61


class Item(NamedTuple):
    id: bytes
    access_record: bytes
    size: int
    label: bytes
    label_version: int


class Era(NamedTuple):
    """An id is `(number, tag)`, and a point is `(id, position)`."""

    id: tuple
    frontier: tuple | None
    predecessors: int | None


class Account(NamedTuple):
    """Stretches are `(start, end)`, and an object is `(position, life, link)`."""

    lost: list[tuple[int, int]]
    unread: list[tuple[int, int]]
    unused: list[tuple[int, int]]
    last_lost: tuple[int, int, int] | None
    last_unread: tuple[int, int, int] | None


class Waiting(NamedTuple):
    """What one log had yet to send. Its last object had the link before `end`."""

    positions: range
    life: int
    end: int


class Head:
    """A batch's place in its producer's log. A batch of an earlier version is its own head: see `read_head`."""

    def __init__(self, mesh: bytes, data: bytes) -> None:
        fields = Fields(data)
        self._read_place(fields, self._read_positions(fields))
        fields.take(32)
        body, signature = fields.taken(), fields.take(64)
        fields.end()
        self.id = signed_id("batch", mesh, self.producer, body, signature)

    def _read_positions(self, fields: Fields) -> int:
        """Reads what every version begins with, and gives the flags."""
        self.version = fields.uint(8)
        require(self.version in FLAGS_BELOW, "unknown-version")
        require(fields.uint(8) == 1, "unknown-suite")
        flags: int = fields.uint(8) if self.version == 1 else fields.varint()
        require(flags < FLAGS_BELOW[self.version] and (self.version == 2 or flags & 8 or not flags & 1040), "malformed")
        self.producer = fields.take(32)
        self.first, self.count = fields.uint(64), fields.uint(16)
        self.end, self.ordinal = self.first + self.count, self.first
        self.waiting: list[Waiting] | None = []
        require(1 <= self.count <= 1024 and self.end <= 2**62, "out-of-bounds")
        return flags

    def _read_place(self, fields: Fields, flags: int) -> None:
        """Reads the rest of a head's fields, in version 4."""
        require(not flags & 128 or self.first >= LOSS_LOG and self.count == 1 and not flags & 518, "malformed")
        self.prev = fields.take(32) if flags & 1 else None
        self.era = _era(fields, flags)
        self.outbox_start = self.first - fields.varint() if flags & 32 else None
        require((self.outbox_start or 0) >= 0, "out-of-bounds")
        optional = _optional_fields(fields) if flags & 64 else {}
        if (lead := _whole_varint(optional.get(4, b""))) is not None:
            self.ordinal = (self.first + lead) % 2**61
        if (waiting := _waiting(optional.get(6, b""))) is not None or self.ordinal != self.first:
            self.waiting = waiting
        self.follows = _follows(optional.get(8, b""))
        self.had = _had(optional.get(10, b"")) if self.follows else []


def read_head(mesh: bytes, data: bytes) -> Head:
    return Head(mesh, data) if data[:1] == b"\x04" else read_batch(mesh, data)


def read_batch(mesh: bytes, data: bytes) -> "Batch | AccountBatch":
    """The flag of an account is the first that takes a second byte."""
    is_account = data[:1] == b"\x00" or data[:1] == b"\x04" and data[2:3] >= b"\x80" and data[3:4] in (b"\x01", b"\x05")
    return AccountBatch(mesh, data) if is_account else Batch(mesh, data)


class AccountBatch(Head):
    """A batch of a log of losses, which has no objects."""

    def __init__(self, mesh: bytes, data: bytes) -> None:
        fields, self.follows, self.had = Fields(data), None, []
        if data[0] == 0:
            self._read_earlier_loss(mesh, fields)
            return
        self._read_place(fields, self._read_positions(fields))
        head = fields.taken()
        lost, unread, unused = _stretches(fields), _stretches(fields), _stretches(fields)
        self.account = Account(lost, unread, unused, _maybe_missed(fields), _maybe_missed(fields))
        body, signature = head + hashed(fields.taken()[len(head) :]), fields.take(64)
        fields.end()
        self.id = signed_id("batch", mesh, self.producer, body, signature)

    def _read_earlier_loss(self, mesh: bytes, fields: Fields) -> None:
        fields.uint(8)
        require(fields.uint(8) == 1, "unknown-suite")
        self.producer = fields.take(32)
        position, life, link = lost = _missed(fields)
        self.first, self.end, self.prev = LOSS_LOG + position, LOSS_LOG + position + 1, None
        self.account, self.outbox_start = Account([(position, position + 1)], [], [], lost, None), None
        signature = fields.take(64)
        fields.end()
        self.id = signed_id("loss", mesh, self.producer, cbor2.dumps([position, [life, link], False]), signature)


def _skip_bases(fields: Fields) -> None:
    """Only an archive needs them. A reader goes by the labels."""
    count = fields.varint()
    require(1 <= count <= 1024, "out-of-bounds")
    for _ in range(count):
        fields.varint(), fields.take(2)


def _stretches(fields: Fields) -> list[tuple[int, int]]:
    count, stretches = fields.varint(), []
    require(count <= 16, "out-of-bounds")
    for _ in range(count):
        start, length = fields.varint(), fields.varint()
        require(length > 0 and start + length <= LOSS_LOG, "out-of-bounds")
        stretches.append((start, start + length))
    return stretches


def _maybe_missed(fields: Fields) -> tuple[int, int, int] | None:
    is_there = fields.uint(8)
    require(is_there in (0, 1, 3), "malformed")
    return _missed(fields) if is_there else None


def _missed(fields: Fields) -> tuple[int, int, int]:
    position = fields.uint(64)
    require(position < LOSS_LOG, "out-of-bounds")
    return position, fields.uint(64), _number(fields)


class Batch(Head):
    def __init__(self, mesh, data):
        require(len(data) <= MOST_BYTES, "out-of-bounds")
        fields = Fields(data)
        flags = self._read_positions(fields)
        self.has_old_labels = self.version == 1 or bool(flags & 4)
        if self.version == 4:
            self._read_place(fields, flags)
        head = fields.taken()
        self.capsule, self.first_link = fields.take(32), fields.uint(16)
        require(self.first_link + self.count <= 65536, "out-of-bounds")
        if self.version < 4:
            self.prev = fields.take(32) if flags & 1 else None
        self.cover, self.cover_link = (fields.take(32), fields.uint(16)) if flags & 2 else (None, None)
        if self.version == 4 and flags & 512:
            _skip_bases(fields)
        if self.version < 4:
            read_era = {2: _era_of_version_2, 3: _era}.get(self.version)
            self.era, self.outbox_start = read_era and read_era(fields, flags), None
        self.has_life = self.version > 2 and not self.has_old_labels and not flags & 256
        self.era_id = self.era.id if self.era else ()
        self.comes_after = self.era and self.era.frontier and (*self.era.frontier, bool(flags & 1024))
        self.items = [_item(fields, 1 if self.has_old_labels else 2) for _ in range(self.count)]
        self.is_large = sum(item.size for item in self.items) > MOST_BYTES
        require(self.count == 1 or not self.is_large, "out-of-bounds")
        body, signature = fields.taken(), fields.take(64)
        fields.end()
        if self.version == 4:
            body = head + hashed(body[len(head) :])
        self.id = signed_id("batch", mesh, self.producer, body, signature)

    def split(self, bodies):
        """Cuts a whole batch's bodies into its objects, and refuses them unless all are good."""
        fields = Fields(bodies)
        objects = [fields.take(item.size) for item in self.items]
        fields.end()
        require(all(hashed(body) == item.id for body, item in zip(objects, self.items)), "bad-hash")
        return objects

    def keys(self, chains):
        """Each item's key. `chains` has the opened capsules, by id."""
        chain = self._chain(chains, self.capsule)
        cover = self._chain(chains, self.cover).link(self.cover_link) if self.cover else None
        keys = []
        for index, item in enumerate(self.items):
            key = _xor(item.access_record, keyed(chain.link(self.first_link + index), b"wrap" + item.id))
            keys.append(_xor(key, keyed(cover, b"cover" + item.id)) if cover else key)
        return keys

    def _chain(self, chains, capsule):
        require(capsule in chains and chains[capsule].producer == self.producer, "wrong-capsule")
        return chains[capsule]


def _optional_fields(fields: Fields) -> dict[int, bytes]:
    length = fields.varint()
    require(1 <= length <= 1024, "out-of-bounds")
    optional, last = Fields(fields.take(length)), -1
    found = {}
    while len(optional.taken()) < length:
        number = optional.varint()
        require(number > last, "malformed")
        require(number % 2 == 0, "unknown-version")
        found[number] = optional.take(optional.varint())
        last = number
    return found


def _waiting(value: bytes) -> list[Waiting] | None:
    fields, found = Fields(value), []
    try:
        require((count := fields.varint()) <= 3, "out-of-bounds")
        for _ in range(count):
            start, length = fields.varint(), fields.varint()
            require(length > 0 and start + length <= LOSS_LOG, "out-of-bounds")
            found.append(Waiting(range(start, start + length), fields.uint(64), _number(fields)))
        fields.end()
    except Refused:
        return None
    return found


def _follows(value: bytes) -> tuple | None:
    fields = Fields(value)
    try:
        point: tuple = _point(fields)
        fields.end()
    except Refused:
        return None
    return point


def _had(value: bytes) -> list[Dot]:
    fields = Fields(value)
    try:
        dots: list[Dot] = read_dots(fields)
        fields.end()
    except Refused:
        return []
    return dots


def _whole_varint(value: bytes) -> int | None:
    """The number, if these bytes are one in its shortest form."""
    is_one = 1 <= len(value) <= 9 and all(byte >= 128 for byte in value[:-1]) and value[-1] < 128
    return Fields(value).varint() if is_one and (value[-1] > 0 or len(value) == 1) else None


def _era(fields, flags):
    era_id = _era_id(fields)
    return Era(era_id, _point(fields), _number(fields)) if flags & 8 else Era(era_id, None, None)


def _era_of_version_2(fields: Fields, flags: int) -> Era:
    era_id = _era_id(fields)
    if flags & 8:
        _point(fields)
    if not flags & 16:
        return Era(era_id, None, None)
    frontier, _ = _point(fields), _position(fields)
    return Era(era_id, frontier, era_id[0])


def _era_id(fields):
    return _number(fields), fields.uint(32)


def _number(fields):
    number = fields.varint()
    require(number < 2**32, "out-of-bounds")
    return number


def _point(fields):
    return _era_id(fields), _position(fields)


def _position(fields):
    position = fields.varint()
    require(position <= 2**62, "out-of-bounds")
    return position


def _item(fields, label_version):
    object_id, access_record, size = fields.take(32), fields.take(32), fields.varint()
    payload_length(size, label_version)
    label_length = fields.varint()
    require(label_length <= (1337 if label_version == 1 else 6144), "out-of-bounds")
    return Item(object_id, access_record, size, fields.take(label_length), label_version)


def _xor(a, b):
    return bytes(x ^ y for x, y in zip(a, b))
