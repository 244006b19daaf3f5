"""What a host saw: a JSON line for each fact, with its `kind`, its `node` and its time, `at`."""

import hashlib
import json
import os
import sys
import threading
import time
import uuid

from common.node import CommandFailed

from .plan import KEPT_DIGITS


def short(object_id):
    return object_id[:KEPT_DIGITS]


def digest(content):
    return short(hashlib.sha256(content).hexdigest())


def digest_of_get(node, *arguments):
    """The digest of what `get` returns, or None if it fails."""
    try:
        return digest(node.output("get", *arguments))
    except CommandFailed as error:
        print(error, file=sys.stderr)
        return None


class Recorder:
    """Writes a file of its own, so that a line torn by a power cut can only be the last of its file."""

    def __init__(self, out):
        out.mkdir(parents=True, exist_ok=True)
        self._file = open(out / f"{uuid.uuid4().hex}.records", "x")
        self._lock = threading.Lock()

    def write(self, kind, node, at=None, **facts):
        line = json.dumps(dict(kind=kind, node=node, at=at or time.time(), **facts), separators=(",", ":"))
        with self._lock:
            print(line, file=self._file, flush=True)

    def make_durable(self):
        os.fsync(self._file.fileno())


class Records:
    """The records of all hosts, in order of time. Files that were collected twice count once."""

    def __init__(self, records):
        self._all = sorted(records, key=lambda record: record["at"])

    @classmethod
    def load(cls, folders):
        paths = sorted(
            (path for folder in folders for path in folder.rglob("*.records")),
            key=lambda path: path.stat().st_size,
        )
        fullest = {path.name: path for path in paths}
        return cls(
            json.loads(line) for path in fullest.values() for line in path.read_bytes().split(b"\n")[:-1]
        )

    def every(self, kind):
        return [record for record in self._all if record["kind"] == kind]

    def first(self, kind):
        """Each node's first record of this kind, by its name."""
        return {record["node"]: record for record in reversed(self.every(kind))}

    def last(self, kind):
        return {record["node"]: record for record in self.every(kind)}
