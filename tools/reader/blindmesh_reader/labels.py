"""FORMAT.md, "Labels"."""

import re
from typing import NamedTuple

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305

from .conventions import Fields, Refused, chacha20, keyed, require
from .deltas import Delta, read_field

_CONTROL = re.compile("[\x00-\x1f\x7f-\x9f]")
_TOKEN = re.compile("[a-z0-9!#$%&'*+.^_`|~-]+")
_TAKEOVERS = {(("takes", "rows"),): "of rows", (("takes", "grown"),): "if it grew"}
_DISPLACES = {1024: "version", 2048: "log", 3072: "unknown"}
_WARRANTS = {0: "declared", 1: "guessed", 2: "sure", 3: "twin", 4: "within"}
_CHECKSUM_BYTES = {1: 4, 2: 4, 3: 8, 4: 20, 5: 32}


class Part(NamedTuple):
    """A part of version 1 has no marks."""

    file: int
    offset: int
    before: int | None = None
    after: int | None = None
    follows_unmarked: bool = False
    more_follows: bool = False
    takeover: str | None = None
    displaces: str | None = None


class Warrant(NamedTuple):
    kind: str
    key: int | None = None
    #: Of "within": the key of each other file, and the offsets between which it has the rows.
    extents: tuple[tuple[int, int, int], ...] = ()


class Label(NamedTuple):
    time_ns: int
    media_type: str | None
    part: Part | None
    md5: bytes | None
    name: str
    packed: int | None = None
    checksum: bytes | None = None
    headers: tuple = ()
    written_ns: int | None = None
    digest: int | None = None
    is_understood: bool = True
    delta: Delta | None = None
    is_filed: bool = False
    warrant: Warrant | None = None


def open_label(bound, object_id, sealed, version):
    return (_version_1 if version == 1 else _version_2)(bound, object_id, sealed)


def _version_2(bound, object_id, sealed):
    ciphertext, check = sealed[:-4], sealed[-4:]
    require(check == keyed(keyed(bound, b"label check" + object_id), ciphertext)[:4], "bad-label")
    fields = Fields(chacha20(keyed(bound, b"label stream" + object_id), ciphertext))
    flags = fields.varint()
    require(flags < 8192 and (flags & 2 or not flags & (16 | 128 | 256 | 3072)), "malformed")
    label = Label(
        time_ns=_time(fields),
        written_ns=_time(fields) if flags & 512 else None,
        media_type=_media_type(fields.take(fields.varint())) if flags & 1 else None,
        part=_marked_part(fields, flags) if flags & 2 else None,
        digest=fields.uint(64) if flags & 256 else None,
        md5=fields.take(16) if flags & 4 else None,
        packed=_at_most(fields.varint(), 2**44) if flags & 8 else None,
        checksum=_checksum(fields) if flags & 32 else None,
        headers=_headers(fields) if flags & 64 else (),
        **(_optional_fields(fields) if flags & 4096 else {}),
        name=_name(fields.rest()),
    )
    takeover = label.part and _TAKEOVERS.get(label.headers[:1])
    return label._replace(part=label.part._replace(takeover=takeover), headers=label.headers[1:]) if takeover else label


def _version_1(bound, object_id, sealed):
    try:
        fields = Fields(ChaCha20Poly1305(keyed(bound, b"label" + object_id)).decrypt(bytes(12), sealed, None))
    except InvalidTag:
        raise Refused("bad-label") from None
    flags = fields.uint(8)
    require(flags < 8, "malformed")
    return Label(
        time_ns=fields.uint(64),
        media_type=_media_type(fields.take(fields.uint(8))) if flags & 1 else None,
        part=Part(fields.uint(64), _at_most(fields.uint(64), 2**62)) if flags & 2 else None,
        md5=fields.take(16) if flags & 4 else None,
        name=_name(fields.rest()),
    )


def _time(fields):
    return min(fields.uint(48) * 10**6, 2**64 - 1)


def _at_most(number, most):
    require(number <= most, "out-of-bounds")
    return number


def _media_type(text):
    require(re.fullmatch(b"[\x20-\x7e]{1,255}", text), "malformed")
    return text.decode()


def _marked_part(fields, flags):
    file, offset = fields.uint(64), _at_most(fields.varint(), 2**62)
    before, after = fields.uint(64) if offset else 0, fields.uint(64)
    return Part(file, offset, before, after, bool(flags & 16), bool(flags & 128), None, _DISPLACES.get(flags & 3072))


def _optional_fields(fields):
    count, numbers, delta, warrant = fields.varint(), [], None, None
    require(count, "malformed")
    for _ in range(count):
        numbers.append(fields.varint())
        require(len(numbers) == 1 or numbers[-2] < numbers[-1], "malformed")
        data = fields.take(fields.varint())
        if numbers[-1] == 1:
            delta = read_field(data)
        if numbers[-1] == 14:
            warrant = _warrant(Fields(data))
    is_understood = not any(number % 2 for number in numbers if number != 1)
    return {"delta": delta, "is_understood": is_understood, "is_filed": 10 in numbers, "warrant": warrant}


def _warrant(fields: Fields) -> Warrant | None:
    kind = _WARRANTS.get(fields.varint())
    if kind is None:
        return None
    key = None if kind in ("declared", "within") else fields.uint(64)
    extents = []
    while rest := fields.rest():
        fields = Fields(rest)
        extents.append((fields.uint(64), fields.varint(), fields.varint()))
    require(len(extents) in ((1, 2) if kind == "within" else (0,)), "malformed")
    return Warrant(kind, key, tuple(extents))


def _checksum(fields):
    algorithm = fields.uint(8)
    require(algorithm in _CHECKSUM_BYTES, "malformed")
    return bytes([algorithm]) + fields.take(_CHECKSUM_BYTES[algorithm])


def _headers(fields):
    texts = [fields.take(fields.varint()) for _ in range(2 * fields.varint())]
    require(texts, "malformed")
    require(len(texts) <= 2 * 128 and sum(map(len, texts)) <= 4096, "out-of-bounds")
    texts = [_utf8(text, "malformed") for text in texts]
    headers = tuple(zip(texts[::2], texts[1::2]))
    require(all(_TOKEN.fullmatch(name) and not _CONTROL.search(value) for name, value in headers), "malformed")
    return headers


def _utf8(data, reason):
    try:
        return data.decode()
    except UnicodeDecodeError:
        raise Refused(reason) from None


def _name(data):
    name = _utf8(data, "bad-name")
    require(len(data) <= 1024 and not _CONTROL.search(name), "bad-name")
    require(not {"", ".", ".."} & set(name.split("/")), "bad-name")
    return name
