"""The `blindmesh relay` processes that answer this process's calls. Each answers one at a time, and is used again."""

from __future__ import annotations

import atexit
import contextlib
import json
import os
import struct
import subprocess
import tempfile
from collections import defaultdict
from dataclasses import dataclass, field

# The kinds of frame, and their header: a kind and a length.
MESSAGE, DATA, END, FAILURE, LACK, WARNING = range(1, 7)
HEADER = struct.Struct("<BI")

# The program's command, whose paths are absolute, and its environment.
Setting = tuple[tuple[str, ...], frozenset[tuple[str, str]]]
# A program that keeps changing its environment must not gather processes.
MOST_SETTINGS = 8


@dataclass
class Answer:
    lines: list[bytes] = field(default_factory=list)
    data: list[bytes] = field(default_factory=list)
    warnings: list[bytes] = field(default_factory=list)
    # The last frame's kind, and its text.
    ending: int = END
    failure: bytes = b""


class Relay:
    def __init__(self, setting: Setting) -> None:
        command, environment = setting
        self._said = tempfile.TemporaryFile()
        pipe = subprocess.PIPE
        self._process = subprocess.Popen(
            [*command, "relay"], stdin=pipe, stdout=pipe, stderr=self._said, env=dict(environment), cwd=os.sep
        )
        assert self._process.stdin and self._process.stdout
        self._requests, self._answers = self._process.stdin, self._process.stdout

    def ask(self, words: list[str]) -> Answer | None:
        """`None` if the process has ended."""
        try:
            self._requests.write(json.dumps(words).encode() + b"\n")
            self._requests.flush()
        except OSError:
            return None
        answer = Answer()
        frames = {MESSAGE: answer.lines, DATA: answer.data, WARNING: answer.warnings}
        while len(header := self._answers.read(HEADER.size)) == HEADER.size:
            kind, length = HEADER.unpack(header)
            payload = self._answers.read(length)
            if kind not in frames:
                answer.ending, answer.failure = kind, payload
                return answer
            frames[kind].append(payload)
        return None

    def end(self) -> bytes:
        """Waits for it to let go of the node, and returns what it has said on standard error."""
        # A fork of this process may have the pipe open too, so an empty line says that there is no more.
        with contextlib.suppress(OSError), self._requests:
            self._requests.write(b"\n")
        self._answers.close()
        self._process.wait()
        with self._said:
            self._said.seek(0)
            return self._said.read().removeprefix(b"error: ")

    def interrupt(self) -> None:
        self._process.kill()
        self.end()


# By the process that started them too, since a fork must not use its parent's.
_IDLE: defaultdict[tuple[int, Setting], list[Relay]] = defaultdict(list)


def ask(setting: Setting, words: list[str]) -> Answer:
    idle = _IDLE[os.getpid(), setting]
    while True:
        try:
            relay, is_new = idle.pop(), False
        except IndexError:
            if len(_IDLE) > MOST_SETTINGS:
                _end_all(but=idle)
            try:
                relay, is_new = Relay(setting), True
            except OSError as error:
                # Libraries would take an OSError to mean that there is no such file.
                return Answer(ending=FAILURE, failure=f"the blindmesh program cannot be started: {error}".encode())
        try:
            answer = relay.ask(words)
        except BaseException:
            relay.interrupt()
            raise
        if answer:
            idle.append(relay)
            return answer
        # One that has been idle may have ended by itself, and a read can always be asked for again.
        said = relay.end()
        if is_new:
            return Answer(ending=FAILURE, failure=said or b"the blindmesh program was killed")


@atexit.register
def _end_all(but: list[Relay] | None = None) -> None:
    for (process, _), idle in list(_IDLE.items()):
        with contextlib.suppress(IndexError):
            while idle is not but and process == os.getpid():
                idle.pop().end()
