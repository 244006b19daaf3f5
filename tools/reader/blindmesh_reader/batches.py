"""FORMAT.md, "Batches"."""

from typing import NamedTuple

from .conventions import Fields, hashed, keyed, require, signed_id
from .objects import plaintext_length

MOST_BYTES = 262144


class Item(NamedTuple):
    id: bytes
    access_record: bytes
    size: int
    label: bytes


class Batch:
    def __init__(self, mesh, data):
        require(len(data) <= MOST_BYTES, "out-of-bounds")
        fields = Fields(data)
        fields.version_and_suite()
        flags = fields.uint(8)
        require(flags < 4, "malformed")
        self.producer = fields.take(32)
        self.first, count = fields.uint(64), fields.uint(16)
        self.end = self.first + count
        require(1 <= count <= 1024 and self.end <= 2**62, "out-of-bounds")
        self.capsule, self.first_link = fields.take(32), fields.uint(16)
        require(self.first_link + count <= 65536, "out-of-bounds")
        self.prev = fields.take(32) if flags & 1 else None
        self.cover, self.cover_link = (fields.take(32), fields.uint(16)) if flags & 2 else (None, None)
        self.items = [_item(fields) for _ in range(count)]
        self.is_large = sum(item.size for item in self.items) > MOST_BYTES
        require(count == 1 or not self.is_large, "out-of-bounds")
        body, signature = fields.taken(), fields.take(64)
        fields.end()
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


def _item(fields):
    object_id, access_record, size = fields.take(32), fields.take(32), fields.varint()
    plaintext_length(size)
    label_length = fields.varint()
    require(label_length <= 1337, "out-of-bounds")
    return Item(object_id, access_record, size, fields.take(label_length))


def _xor(a, b):
    return bytes(x ^ y for x, y in zip(a, b))
