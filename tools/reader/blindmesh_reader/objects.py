"""FORMAT.md, "Objects"."""

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM, ChaCha20Poly1305

from .conventions import Fields, Refused, keyed, require

HEADER_BYTES = 34
CHUNK_BYTES = 65536
TAG_BYTES = 16

_CIPHERS = {1: AESGCM, 2: ChaCha20Poly1305}


def bind(key, mesh, producer):
    return keyed(key, b"object" + mesh + producer)


def _chunks_in(size):
    return max(1, -(-(size - HEADER_BYTES) // (CHUNK_BYTES + TAG_BYTES)))


def plaintext_length(size):
    """Refuses a size that no object has."""
    length = size - HEADER_BYTES - TAG_BYTES * _chunks_in(size)
    require(length >= 0 and size <= 2**44, "out-of-bounds")
    require(max(1, -(-length // CHUNK_BYTES)) == _chunks_in(size), "out-of-bounds")
    return length


def decrypt(bound, ciphertext, size):
    """Yields the plaintext of the next `size` bytes of the stream `ciphertext`, a chunk at a time."""
    require(size >= HEADER_BYTES, "truncated")
    header = Fields(ciphertext.read(HEADER_BYTES))
    suite = header.version_and_suite(_CIPHERS)
    kind = header.taken()
    left = plaintext_length(size)
    require(header.take(32) == keyed(bound, b"commit" + kind), "wrong-key")
    cipher = _CIPHERS[suite](keyed(bound, b"body" + kind))
    for index in range(_chunks_in(size)):
        length = min(left, CHUNK_BYTES)
        left -= length
        nonce = bytes(3) + index.to_bytes(8, "big") + bytes([left == 0])
        yield _open(cipher, nonce, ciphertext.read(length + TAG_BYTES), "bad-chunk")


def _open(cipher, nonce, sealed, reason):
    try:
        return cipher.decrypt(nonce, sealed, None)
    except InvalidTag:
        raise Refused(reason) from None
