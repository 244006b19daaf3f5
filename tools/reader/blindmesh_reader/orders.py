"""FORMAT.md, "Orders". No dataset needs them: this shows that the page is enough to open one."""

import hmac
from dataclasses import dataclass

import cbor2
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives import hpke
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from .conventions import Refused, derive, digest, hashed, require, signed_id

_HPKE = hpke.Suite(hpke.KEM.X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.CHACHA20_POLY1305)
_PIECE_BYTES = 4096


@dataclass
class Order:
    author: bytes
    serial: int
    gateway: bytes
    seal: bytes | None
    prev: int | None
    attachment: tuple[bytes, int] | None


def read_order(mesh: bytes, mail: bytes) -> Order:
    body, signature = mail[:-64], mail[-64:]
    kind, [fields] = cbor2.loads(body)
    require(kind == 1, "malformed")
    (author, serial), gateway, (stage, sealed), prev, attachment = (fields + 2 * [None])[:5]
    seal = sealed[0] if stage == 1 else None
    require(len(seal or b"") <= 800, "malformed")
    signed_id("mail", mesh, author, body, signature)
    return Order(author, serial, gateway, seal, prev, attachment)


def order_key(mesh: bytes, signing_seed: bytes) -> X25519PrivateKey:
    """HPKE's DeriveKeyPair, which the library does not offer."""
    suite, material = b"HPKE-v1KEM\x00\x20", derive("blindmesh/5 order key", signing_seed + mesh)
    extracted = hmac.digest(b"", suite + b"dkp_prk" + material, "sha256")
    return X25519PrivateKey.from_private_bytes(hmac.digest(extracted, b"\x00\x20" + suite + b"sk\x01", "sha256"))


def open_order(mesh: bytes, order: Order, key: X25519PrivateKey) -> bytes | None:
    if order.seal is None:
        return None
    context = digest("order", mesh, order.author + order.serial.to_bytes(8, "little") + order.gateway)
    try:
        return _HPKE.decrypt(order.seal, key, info=context)
    except (InvalidTag, ValueError):
        raise Refused("bad-seal") from None


def ciphertext_in(spool: bytes, attachment: tuple[bytes, int]) -> bytes:
    (expected, size), parts = attachment, []
    require(len(spool) == size, "bad-hash")
    for start in range(0, size, _PIECE_BYTES):
        piece = spool[start : start + _PIECE_BYTES]
        require(hashed(piece) == expected, "bad-hash")
        parts.append(piece[:-32])
        expected = piece[-32:]
    return b"".join(parts)
