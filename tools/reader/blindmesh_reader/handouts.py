"""FORMAT.md, "Handouts"."""

from .capsules import Capsule
from .conventions import SEAL_BYTES, Fields, OpeningKey, digest, require, signed_id


class Handout:
    """Reading with the phrase needs no handouts. They are here so that the whole page is checked."""

    def __init__(self, mesh: bytes, data: bytes) -> None:
        fields = Fields(data)
        fields.version_and_suite()
        self.author, self.guest, self.producer = fields.take(32), fields.take(32), fields.take(32)
        kind = fields.uint(8)
        require(kind in (0, 1), "malformed")
        self.capsule = fields.take(32) if kind == 0 else None
        self.positions = fields.uint(64) if kind == 1 else None
        self.context = digest("handout seal", mesh, fields.taken())
        most, rest = SEAL_BYTES + 256 * kind, len(data) - len(fields.taken()) - 64
        self.sealed = fields.take(min(max(rest, SEAL_BYTES), most))
        body, signature = fields.taken(), fields.take(64)
        fields.end()
        signed_id("handout", mesh, self.author, body, signature)

    def open(self, key: OpeningKey) -> bytes:
        return bytes(key.open(self.context, self.sealed))

    def check_seed(self, key: OpeningKey, capsule: Capsule) -> None:
        require(self.capsule == capsule.id, "wrong-subject")
        capsule.chain(self.open(key))
