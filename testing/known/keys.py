"""What a thief does with stolen keys, as docs/FORMAT.md describes the bytes."""

import json
import os
import struct

import cbor2
from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey


def public(seed):
    return Ed25519PrivateKey.from_private_bytes(seed).public_key().public_bytes_raw()


def id_of(node):
    return public((node.dir / "identity/machine.key").read_bytes())


def split(data):
    records, at = [], 0
    while at < len(data):
        (length,) = struct.unpack_from("<I", data, at)
        records.append(data[at + 4 : at + 4 + length])
        at += 4 + length
    return records


def records_of(node):
    return split((node.dir / "identity/roster").read_bytes())


def plant(node, records):
    """Puts records in a stolen folder. Its program passes them on when it next connects."""
    (node.dir / "identity/roster").write_bytes(b"".join(struct.pack("<I", len(it)) + it for it in records))


class Key:
    """The signing key in a stolen folder."""

    def __init__(self, node):
        self.secret = Ed25519PrivateKey.from_private_bytes((node.dir / "identity/machine.key").read_bytes())
        self.id = self.secret.public_key().public_bytes_raw()
        self.mesh = bytes.fromhex(json.loads((node.dir / "identity/profile.json").read_text())["mesh"])

    def digest(self, domain, body):
        return blake3(b"\1\1" + self.mesh + body, derive_key_context="blindmesh/1 " + domain).digest()

    def signature(self, domain, body):
        return self.secret.sign(self.digest(domain, body))

    def sign(self, domain, body):
        return body + self.signature(domain, body)

    def heads(self, records):
        parents = {parent for it in records for parent in cbor2.loads(it[2:-64])[1]}
        return sorted({self.digest("record", it[:-64]) for it in records} - parents)

    def record(self, records, parents, deed):
        """Appends a record to `records`, and gives the past that ends with it."""
        records.append(self.sign("record", b"\1\1" + cbor2.dumps([self.id, sorted(parents), deed, []])))
        return [self.digest("record", records[-1][:-64])]

    def junk(self, records, parents, size):
        """A chain of records that do nothing, of about this many bytes in all."""
        for _ in range(size // 64_000):
            parents = self.record(records, parents, [7, [os.urandom(32) for _ in range(1877)]])
        return parents


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)
