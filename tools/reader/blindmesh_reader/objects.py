"""FORMAT.md, "Objects"."""

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM, ChaCha20Poly1305

from . import packing
from .conventions import Fields, Refused, chacha20, keyed, require

HEADER_BYTES = 34
CHUNK_BYTES = 65536
TAG_BYTES = 16
MOST_SHORT_BYTES = HEADER_BYTES + 1024

_CIPHERS = {1: AESGCM, 2: ChaCha20Poly1305}
_SHORT_SUITE = 3
_SYNTHETIC_SUITE = 5


class _Synthetic:
    """Suite 5, in the shape of the library's ciphers."""

    def __init__(self, body_key, tag_key):
        self._body_key, self._tag_key = body_key, tag_key

    def decrypt(self, nonce, sealed, _associated_data):
        encrypted, tag = sealed[:-TAG_BYTES], sealed[-TAG_BYTES:]
        chunk = chacha20(keyed(self._body_key, tag), encrypted)
        if keyed(keyed(self._tag_key, nonce), chunk)[:TAG_BYTES] != tag:
            raise InvalidTag
        return chunk


def bind(key, mesh, producer):
    return keyed(key, b"object" + mesh + producer)


def _chunks_in(size):
    return max(1, -(-(size - HEADER_BYTES) // (CHUNK_BYTES + TAG_BYTES)))


def payload_length(size, label_version):
    """Refuses a size that no object has."""
    if label_version == 2 and size <= MOST_SHORT_BYTES:
        require(size >= HEADER_BYTES, "out-of-bounds")
        return size - HEADER_BYTES
    length = size - HEADER_BYTES - TAG_BYTES * _chunks_in(size)
    require(length >= 0 and size <= 2**44, "out-of-bounds")
    require(max(1, -(-length // CHUNK_BYTES)) == _chunks_in(size), "out-of-bounds")
    return length


def plaintext_length(item, label):
    if label.delta:
        return label.delta.size
    return payload_length(item.size, item.label_version) if label.packed is None else label.packed


def plaintext(bound, item, label, ciphertext):
    """Yields what was saved, a piece at a time. The object is next in the stream `ciphertext`."""
    require(label.is_understood, "unknown-version")
    payload = Payload(bound, ciphertext, item.size)
    require(payload.length == payload_length(item.size, item.label_version), "out-of-bounds")
    if label.packed is None:
        yield from payload.pieces()
    else:
        yield from packing.unpack(payload.read, payload.length, label.packed)


class Payload:
    """Decrypts any of the object that is the next `size` bytes of the stream `ciphertext`."""

    def __init__(self, bound, ciphertext, size):
        require(size >= HEADER_BYTES, "truncated")
        header = Fields(ciphertext.read(HEADER_BYTES))
        suite = header.version_and_suite([*_CIPHERS, _SHORT_SUITE, _SYNTHETIC_SUITE])
        kind, commitment = header.taken(), header.take(32)
        key = keyed(bound, b"body" + kind)
        if suite == _SHORT_SUITE:
            require(size <= MOST_SHORT_BYTES, "out-of-bounds")
            encrypted = ciphertext.read(size - HEADER_BYTES)
            require(commitment == keyed(keyed(bound, b"tag" + kind), encrypted), "wrong-key")
            self.length, self._last = len(encrypted), (0, chacha20(key, encrypted))
        else:
            self.length, self._last = payload_length(size, 1), (None, None)
            require(commitment == keyed(bound, b"commit" + kind), "wrong-key")
            self._cipher = _CIPHERS[suite](key) if suite in _CIPHERS else _Synthetic(key, keyed(bound, b"tag" + kind))
            self._file, self._start = ciphertext, ciphertext.tell()

    def pieces(self):
        return map(self._chunk, range(max(1, -(-self.length // CHUNK_BYTES))))

    def read(self, start, end):
        first = start // CHUNK_BYTES
        chunks = b"".join(map(self._chunk, range(first, -(-end // CHUNK_BYTES))))
        return chunks[start - first * CHUNK_BYTES : end - first * CHUNK_BYTES]

    def _chunk(self, index):
        if self._last[0] != index:
            left = self.length - index * CHUNK_BYTES
            self._file.seek(self._start + index * (CHUNK_BYTES + TAG_BYTES))
            sealed = self._file.read(min(left, CHUNK_BYTES) + TAG_BYTES)
            nonce = bytes(3) + index.to_bytes(8, "big") + bytes([left <= CHUNK_BYTES])
            try:
                self._last = index, self._cipher.decrypt(nonce, sealed, None)
            except InvalidTag:
                raise Refused("bad-chunk") from None
        return self._last[1]
