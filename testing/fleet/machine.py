"""One machine, driven only as a user would drive it: through the command line, and by signals."""

import json
import os
import re
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import AbstractContextManager, contextmanager, nullcontext
from pathlib import Path
from subprocess import DEVNULL, PIPE
from typing import Any

Word = str | int | Path
# A node logs this, as text or as JSON, once it takes commands.
_RUNNING = re.compile(r' running name=|"message":"running"')


class Machine:
    """Each harness adds what it records, and how it fails.

    `env` is added to the environment of the node and of each command. `inside` puts the calling thread, and so all
    that it starts, on this machine's network.
    """

    def __init__(self, name: str, folder: Path, program: Path | str, log: Path) -> None:
        self.name, self.dir, self.program, self.log = name, folder, program, log
        self.env: dict[str, str] = {}
        self.inside: Callable[[], AbstractContextManager[None]] = nullcontext
        self.process: subprocess.Popen[bytes] | None = None
        self._log_start = 0
        self._commands: set[subprocess.Popen[bytes]] = set()
        self._gate, self._users, self._is_off = threading.Condition(), 0, False

    # Commands

    def command(self, *words: Word) -> list[str]:
        return [str(word) for word in (self.program, "--dir", self.dir, *words)]

    def spawn(self, *words: Word, **streams: Any) -> subprocess.Popen[bytes]:
        with self.inside():
            return subprocess.Popen(self.command(*words), env=os.environ | self.env, **streams)

    def run(self, *words: Word, data: bytes = b"", limit_s: float) -> subprocess.CompletedProcess[bytes]:
        """Runs one command. It is killed at its limit, or if the machine is switched off: see `was_killed`."""
        with self.spawn(*words, stdin=PIPE, stdout=PIPE, stderr=PIPE) as command:
            self._commands.add(command)
            timer = threading.Timer(limit_s, command.kill)
            timer.start()
            try:
                out, error = command.communicate(data)
            finally:
                timer.cancel()
                command.kill()
                self._commands.discard(command)
        return subprocess.CompletedProcess(command.args, command.returncode, out, error)

    def must(self, *words: Word, send: bytes = b"") -> list[Any]:
        """Runs a command that has to succeed, and gives its lines of JSON."""
        raise NotImplementedError

    def write_config(self, settings: Mapping[str, object]) -> None:
        text = "".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items())
        path = self.dir / "config.toml"
        # A full card could not take even the same text again.
        if not path.exists() or path.read_text() != text:
            path.write_text(text)

    # The node

    def launch(self, *flags: Word) -> subprocess.Popen[bytes]:
        """Starts the node, and does not wait for it."""
        with open(self.log, "ab") as log:
            self._log_start = log.tell()
            self.process = self.spawn("run", *flags, stdin=DEVNULL, stdout=log, stderr=log)
        return self.process

    def is_starting(self) -> bool:
        """Whether the node has neither ended nor begun to answer. Asking `status` would race it for its folder."""
        is_alive = self.process is not None and self.process.poll() is None
        return is_alive and not _RUNNING.search(self._log_of_this_run())

    def last_words(self) -> str:
        return self._log_of_this_run().strip()[-600:]

    def send(self, how: int) -> None:
        if process := self.process:
            process.send_signal(how)

    def halt(self, how: int = signal.SIGKILL, limit_s: float | None = None) -> bool:
        """Ends the node, and says whether the signal was enough. Commands go on, on the folder."""
        process, self.process = self.process, None
        if process:
            process.send_signal(how)
            try:
                process.wait(limit_s)
            except subprocess.TimeoutExpired:
                process.kill()
                process.wait()
                return False
        return True

    def starve(self, seconds: float) -> None:
        """Gives the node a twentieth of the time, as on a machine that is overloaded."""
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            self.send(signal.SIGSTOP)
            time.sleep(0.38)
            self.send(signal.SIGCONT)
            time.sleep(0.02)

    def _log_of_this_run(self) -> str:
        with open(self.log, "rb") as log:
            log.seek(self._log_start)
            return log.read().decode(errors="replace")

    # The whole machine, where several threads use it

    @contextmanager
    def used(self) -> Iterator[None]:
        """Waits until the machine is on. Switching it off then waits for this, and kills its commands meanwhile."""
        with self._gate:
            self._gate.wait_for(lambda: not self._is_off)
            self._users += 1
        try:
            with self.inside():
                yield
        finally:
            with self._gate:
                self._users -= 1
                self._gate.notify_all()

    def bar_users(self) -> None:
        with self._gate:
            self._is_off = True

    def kill_commands(self) -> None:
        for command in list(self._commands):
            command.kill()

    def throw_out_users(self) -> None:
        with self._gate:
            while self._users:
                self.kill_commands()
                self._gate.wait(0.05)

    def admit_users(self) -> None:
        with self._gate:
            self._is_off = False
            self._gate.notify_all()


def was_killed(run: subprocess.CompletedProcess[bytes]) -> bool:
    return run.returncode == -signal.SIGKILL


def json_lines(output: bytes) -> list[Any]:
    """Only whole lines count: a killed command may have printed half of one."""
    return [json.loads(line) for line in output.split(b"\n")[:-1]]


def enrol(admin: Machine, role: str, requests: Mapping[Machine, list[str]], ticket: Path, *flags: Word) -> None:
    """Admits machines as docs/OPERATIONS.md says. Each has the flags of its request, and `flags` are for `admit`."""
    lines = ""
    for machine, more in requests.items():
        lines += machine.must("request", "--role", role, "--name", machine.name, *more)[0]["request"] + "\n"
    admin.must("admit", "--role", role, *flags, "--out", ticket, "-", send=lines.encode())
    for machine in requests:
        machine.must("join", ticket)
