"""FORMAT.md, "Capsules" and "Notes"."""

from contextlib import suppress
from typing import NamedTuple

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV

from .conventions import SEAL_BYTES, Fields, OpeningKey, Refused, derive, digest, hashed, keyed, require, signed_id


class Dot(NamedTuple):
    life: bytes
    end: int
    is_heard: bool


def read_dots(fields):
    count, dots = fields.varint(), []
    require(1 <= count <= 64, "out-of-bounds")
    for _ in range(count):
        life, rest = fields.take(8), fields.varint()
        require(rest < 2**33, "out-of-bounds")
        dots.append(Dot(life, rest >> 1, bool(rest & 1)))
    return dots


class Capsule:
    def __init__(self, mesh, data):
        fields = Fields(data)
        version = fields.uint(8)
        require(version in (1, 3), "unknown-version")
        require(fields.uint(8) == 1, "unknown-suite")
        self.producer = fields.take(32)
        self.heads = fields.heads()
        self.after = read_dots(fields) if version == 3 else []
        target = fields.uint(8)
        require(target in (0, 1), "malformed")
        self.generation = fields.take(32) if target == 0 else None
        self.readers = [self.generation] if target == 0 else fields.ids(128)
        self.commitment = fields.take(32)
        self.context = digest("seal", mesh, fields.taken())
        recovery_hash, reader_hash = fields.take(32), fields.take(32)
        self.id = digest("capsule", mesh, fields.taken())

        self.recovery_seal = fields.take(SEAL_BYTES)
        self.has_reader_seal = fields.at < len(data) or not self.readers
        self.reader_seals = [fields.take(SEAL_BYTES) for _ in self.readers if self.has_reader_seal]
        fields.end()
        require(hashed(self.recovery_seal) == recovery_hash, "bad-hash")
        require(not self.has_reader_seal or hashed(b"".join(self.reader_seals)) == reader_hash, "bad-hash")

    def open_for_recovery(self, key):
        return self.chain(key.open(self.context, self.recovery_seal))

    def open_for(self, reader, key):
        """`reader` is the id of the generation or the analyst whose key this is."""
        require(self.has_reader_seal and reader in self.readers, "no-seal")
        return self.chain(key.open(self.context, self.reader_seals[self.readers.index(reader)]))

    def chain(self, seed):
        require(keyed(seed, b"commit") == self.commitment, "wrong-seed")
        return Chain(self.producer, self.after, keyed(seed, b"chain" + self.id))


class Chain:
    """An opened capsule. It remembers its last link, because links are mostly asked for in order."""

    def __init__(self, producer, after, first_link):
        self.producer, self.after = producer, after
        self._first = self._last = (0, first_link)

    def link(self, number):
        at, link = self._last if self._last[0] <= number else self._first
        for _ in range(at, number):
            link = keyed(link, b"next")
        self._last = (number, link)
        return link


class Note:
    """Reading with the phrase needs no notes. They are here so that the whole page is checked."""

    def __init__(self, mesh, data):
        fields = Fields(data)
        fields.version_and_suite()
        self.mesh = mesh
        self.author = fields.take(32)
        self.heads = fields.heads()
        self.generation = fields.take(32)
        kind = fields.uint(8)
        require(kind in (0, 1, 3, 4), "malformed")
        self.is_envelope, self.is_reseal = kind == 0, kind >= 3
        self.subject = fields.take(32)
        overhead, rest = SEAL_BYTES - 32, len(data) - len(fields.taken()) - 64
        reseal_bytes = min(max(rest, overhead), overhead + 262_144)
        self.payload = fields.take({0: SEAL_BYTES, 1: 48}.get(kind, reseal_bytes))
        body, signature = fields.taken(), fields.take(64)
        fields.end()
        self.id = signed_id("note", mesh, self.author, body, signature)

    def open_envelope(self, key, generation_sealing_key):
        context = digest("envelope", self.mesh, self.generation + self.subject)
        secret = OpeningKey(key.open(context, self.payload))
        require(secret.sealing_key == generation_sealing_key, "wrong-secret")
        return secret

    def open_rewrap(self, generation_key, capsule):
        require(self.subject == capsule.id, "wrong-subject")
        cipher = AESSIV(derive("blindmesh/1 rewrap", generation_key.seed, 64))
        try:
            return capsule.chain(cipher.decrypt(self.payload, [self.generation, capsule.id]))
        except InvalidTag:
            raise Refused("bad-seal") from None

    def open_reseal(self, generation_key):
        """The reader seal, which may be empty, and the notes."""
        fields = Fields(generation_key.open(digest("reseal", self.mesh, self.generation + self.subject), self.payload))
        parts = []
        while fields.at < len(fields.data) or not parts:
            parts.append(fields.take(fields.uint(64)))
        return parts[0], [Note(self.mesh, part) for part in parts[1:]]

    def chains(self, capsule, generations, own_key):
        """Each chain that these keys get out of a rewrap or a reseal, however deep it lies."""
        if self.generation not in generations:
            return
        if not self.is_reseal:
            with suppress(Refused):
                yield self.open_rewrap(generations[self.generation], capsule)
            return
        seals, notes = self.open_reseal(generations[self.generation])
        for at, reader in enumerate(capsule.readers):
            with suppress(Refused):
                seal = seals[at * SEAL_BYTES :][:SEAL_BYTES]
                yield capsule.chain(generations.get(reader, own_key).open(capsule.context, seal))
        for note in notes:
            yield from note.chains(capsule, generations, own_key)
