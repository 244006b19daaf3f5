"""FORMAT.md, "Conventions": numbers, hashes, seals and signatures."""

import hashlib

from blake3 import blake3
from cryptography.exceptions import InvalidSignature, InvalidTag
from cryptography.hazmat.primitives import hpke
from cryptography.hazmat.primitives.asymmetric import ed25519, mlkem, x25519
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms

SEAL_BYTES = 1168
SEALING_KEY_BYTES = 1216

_HPKE = hpke.Suite(hpke.KEM.MLKEM768_X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.CHACHA20_POLY1305)
_P = 2**255 - 19
_Y8 = 0x7A03AC9277FDC74EC6CC392CFA53202A0F67100D760B3CBA4FD84D3D706A17C7
_SMALL_ORDER_Y = {0, 1, _P - 1, _Y8, _P - _Y8}


class Refused(Exception):
    """Bytes that must not be taken. The message is the reason's name in FORMAT.md."""


def require(condition, reason):
    if not condition:
        raise Refused(reason)


def ascending(items):
    return all(a < b for a, b in zip(items, items[1:]))


class Fields:
    """Takes the fields of a format from the front of some bytes."""

    def __init__(self, data):
        self.data, self.at = data, 0

    def take(self, count):
        require(self.at + count <= len(self.data), "truncated")
        self.at += count
        return self.data[self.at - count : self.at]

    def taken(self):
        return self.data[: self.at]

    def rest(self):
        return self.take(len(self.data) - self.at)

    def end(self):
        require(self.at == len(self.data), "trailing-bytes")

    def uint(self, bits):
        return int.from_bytes(self.take(bits // 8), "little")

    def varint(self):
        value = 0
        for index in range(9):
            byte = self.uint(8)
            value |= (byte & 0x7F) << (7 * index)
            if byte < 0x80:
                require(byte != 0 or index == 0, "malformed")
                return value
        raise Refused("malformed")

    def ids(self, most):
        count = self.uint(16)
        require(count <= most, "out-of-bounds")
        return [self.take(32) for _ in range(count)]

    def heads(self):
        heads = self.ids(1024)
        require(ascending(heads), "malformed")
        return heads

    def version_and_suite(self, suites=(1,)):
        require(self.uint(8) == 1, "unknown-version")
        suite = self.uint(8)
        require(suite in suites, "unknown-suite")
        return suite


def hashed(data):
    return blake3(data).digest()


def keyed(key, data):
    return blake3(data, key=key).digest()


def derive(context, material, length=32):
    return blake3(material, derive_key_context=context).digest(length)


def digest(domain, mesh, data):
    return derive("blindmesh/1 " + domain, b"\x01\x01" + mesh + data)


def chacha20(key, data):
    """With a nonce and a first counter of zero."""
    return Cipher(algorithms.ChaCha20(key, bytes(16)), mode=None).decryptor().update(data)


class OpeningKey:
    """An X-Wing private key."""

    def __init__(self, seed):
        self.seed = seed
        expanded = hashlib.shake_256(seed).digest(96)
        halves = (
            mlkem.MLKEM768PrivateKey.from_seed_bytes(expanded[:64]),
            x25519.X25519PrivateKey.from_private_bytes(expanded[64:]),
        )
        self.sealing_key = b"".join(half.public_key().public_bytes_raw() for half in halves)
        self._key = hpke.MLKEM768X25519PrivateKey(*halves)

    def open(self, context, seal):
        try:
            return _HPKE.decrypt(seal, self._key, info=context)
        except (InvalidTag, ValueError):
            raise Refused("bad-seal") from None


def signed_id(domain, mesh, signer, body, signature):
    """Checks a signed thing, and gives its id. OpenSSL makes every check but that of small order."""
    message = digest(domain, mesh, body)
    for point in (signer, signature[:32]):
        require(int.from_bytes(point, "little") % 2**255 % _P not in _SMALL_ORDER_Y, "bad-signature")
    try:
        ed25519.Ed25519PublicKey.from_public_bytes(signer).verify(signature, message)
    except (InvalidSignature, ValueError):
        raise Refused("bad-signature") from None
    return message
