"""FORMAT.md, "An archive's folder". Nothing here is trusted yet: a CRC only finds accidents."""

import os
import re
import struct
import zlib
from pathlib import Path
from typing import NamedTuple

from .conventions import Fields, Refused

_SECTOR_BYTES, _STEP_BYTES = 4096, 1 << 20
_ENTRY = struct.Struct("<QBIII")
_CAPSULE, _ANNOUNCEMENT, _BARE_BATCH, _BATCH_WITH_BODIES = 1, 1, 1, 2


class Place(NamedTuple):
    path: Path
    offset: int


class Folder:
    def __init__(self, path, report):
        self.path, self.data, self.report = path, path / "data", report
        for stub in sorted(self.data.glob("cold-*/*")):
            if not (self.data / stub.parent.name.removeprefix("cold-") / stub.name).exists():
                report(stub, "is in the bucket: copy it back to read it")

    def records(self):
        for contents in (self._roster_file(), bytes(self._read(self.path / "identity/roster"))):
            fields = Fields(contents)
            try:
                while fields.at < len(contents):
                    yield fields.take(fields.uint(32))
            except Refused:
                self.report(self.path, "has a roster that is cut short")

    def reports(self):
        """The contents of each file of the gateways' reports."""
        paths = self._small_files("gateway-reports")
        if not paths and self._small_files("had-losses"):
            self.report(self.data / "files/gateway-reports", "is missing or damaged")
        return filter(None, map(self._small_file, paths))

    def capsules(self):
        return (payload for kind, payload, _ in self._entries("keys", self.report) if kind == _CAPSULE)

    def announcements(self):
        """A power cut may tear these, and other archives have them too. So damage to them is no loss."""
        return (payload for kind, payload, _ in self._entries("announced", lambda *_: None) if kind == _ANNOUNCEMENT)

    def batches(self):
        """Yields each batch, and where its bodies would be if they are small and came with it."""
        for kind, payload, end in self._entries("segments", self.report):
            if kind == _BARE_BATCH:
                yield payload, None
            elif kind == _BATCH_WITH_BODIES:
                yield payload, Place(end.path, end.offset + _ENTRY.size)

    def large(self, batch_id):
        paths = (folder / batch_id.hex() for name in ("large", "uncommitted") for folder in self._folders(name))
        return Place(next(filter(os.path.exists, paths), self.data / "large" / batch_id.hex()), 0)

    def _folders(self, name):
        """A folder and its stand-ins, the latest first."""
        names = [f"{name}.{number}" for number in range(9, 1, -1)] + [name]
        return [self.data / name for name in names if os.path.isdir(self.data / name)]

    def _small_files(self, name):
        """A small file and its stand-ins, as far as they are there."""
        paths = (folder / each for folder in self._folders("files") for each in (name, f"{name}.2"))
        return list(filter(os.path.exists, paths))

    def _roster_file(self):
        paths = (folder / name for folder in self._folders("files") for name in ("roster.2", "roster"))
        return self._small_file(next(filter(os.path.exists, paths), self.data / "files/roster"))

    def _small_file(self, path):
        data = bytes(self._read(path))
        for half in (data[: len(data) // 2], data[len(data) // 2 :]):
            if half[-4:] == struct.pack("<I", zlib.crc32(half[:-4])):
                return half[:-4]
        self.report(path, "is missing or damaged")
        return b""

    def _entries(self, folder, report):
        for path in sorted(path for each in self._folders(folder) for path in each.glob("*")):
            name = re.fullmatch("[0-9a-f]{16}-([0-9a-f]{16})", path.name)
            if name:
                yield from self._log(path, self._read(path), struct.pack("<Q", int(name[1], 16)), report)

    def _read(self, path):
        """A file's bytes, with zeros for any that the disk has lost. A log has about 128 MiB at most."""
        data = bytearray()
        try:
            with open(path, "rb") as file:
                size = os.fstat(file.fileno()).st_size
                for at in range(0, size, _STEP_BYTES):
                    data += _read_around_damage(file, at, min(_STEP_BYTES, size - at))
        except FileNotFoundError:
            pass
        except OSError as reason:
            self.report(path, f"cannot be read: {reason}")
        return data

    def _log(self, path, log, marker, report):
        sound_to, at = 0, log.find(marker, 0)
        while at >= 0:
            entry = _entry_at(log, at)
            if entry is None:
                at = log.find(marker, at + 1)
                continue
            if at > sound_to:
                report(path, f"is damaged from byte {sound_to} to {at}")
            kind, payload = entry
            sound_to = at + _ENTRY.size + len(payload)
            yield kind, payload, Place(path, sound_to)
            at = log.find(marker, sound_to)
        if sound_to < len(log):
            report(path, f"is torn or damaged from byte {sound_to} to its end")


def _entry_at(log, at):
    header = log[at : at + _ENTRY.size]
    if len(header) < _ENTRY.size:
        return None
    _, kind, length, payload_crc, header_crc = _ENTRY.unpack(header)
    if header_crc != zlib.crc32(struct.pack("<Q", at) + header[:17]) or length > 2**24:
        return None
    payload = bytes(log[at + _ENTRY.size : at + _ENTRY.size + length])
    return (kind, payload) if len(payload) == length and zlib.crc32(payload) == payload_crc else None


def _read_around_damage(file, at, count):
    try:
        return os.pread(file.fileno(), count, at).ljust(count, b"\0")
    except OSError:
        if count <= _SECTOR_BYTES:
            return bytes(count)
    sectors = range(at, at + count, _SECTOR_BYTES)
    return b"".join(_read_around_damage(file, start, min(_SECTOR_BYTES, at + count - start)) for start in sectors)
