"""One machine, driven only through the command line of docs/INTERFACE.md."""

import json
import signal
import subprocess
import threading
import time
from pathlib import Path
from subprocess import DEVNULL, PIPE
from typing import NamedTuple

from . import clocks

PATIENCE_S = 90


class Answer(NamedTuple):
    code: int
    out: bytes
    error: str
    began: float

    def lines(self):
        """Only whole lines count: a killed command may have printed half of one."""
        return [json.loads(line) for line in self.out.split(b"\n")[:-1]]

    def facts(self):
        return {"began": self.began, "code": self.code, "error": self.error[-2000:]}


class Machine:
    def __init__(self, program, root, name, record):
        self.name, self.role = name, name.split("-")[0]
        self.address, self.link_prefix, self.clock_offset_s = None, [], 0
        self.mount, self.log, self.image = root / name, root / f"{name}.log", root / f"{name}.image"
        self.folder, self.watched, self.disk = self.mount / "node", root / f"{name}.watched", None
        self.mount.mkdir()
        self.fault_lock = threading.Lock()
        self._program, self._record = [program, "--json", "--dir", self.folder], record
        self._node, self._commands, self._is_off, self._lock = None, set(), False, threading.Lock()

    def ask(self, *arguments, send=b"", patience_s=PATIENCE_S):
        """Runs one command. Gives nothing if the machine is switched off."""
        with self._lock:
            if self._is_off:
                return None
            began = self._record.now()
            command = subprocess.Popen(self._command(*arguments), stdin=PIPE, stdout=PIPE, stderr=PIPE)
            self._commands.add(command)
        timer = threading.Timer(patience_s, command.kill)
        timer.start()
        out, error = command.communicate(send)
        timer.cancel()
        clocks.tidy_after(command)
        with self._lock:
            self._commands.discard(command)
        return Answer(command.returncode, out, error.decode(errors="replace"), began)

    def must(self, *arguments, send=b""):
        answer = self.ask(*arguments, send=send)
        if answer.code:
            raise RuntimeError(f"{self.name}: {arguments}: {answer.error}")
        return answer.lines()[0]

    def start(self):
        """Starts the node, and follows its events. No command runs meanwhile, to take the folder from it."""
        self.switch_off()
        with open(self.log, "ab") as log:
            self._node = subprocess.Popen(self._command("run"), stdin=DEVNULL, stdout=log, stderr=log)
        deadline = time.monotonic() + PATIENCE_S
        while self._node.poll() is None and time.monotonic() < deadline and not self._follow():
            time.sleep(0.05)
        self._is_off = False

    def kill(self):
        """Kills the node alone. Commands go on, on the folder."""
        node, self._node = self._node, None
        if node and node.poll() is not None:
            said = self.log.read_text(errors="replace")[-400:]
            self._record.note("died", machine=self.name, code=node.returncode, said=said)
        elif node:
            threads = len(list(Path(f"/proc/{node.pid}/task").iterdir()))
            self._record.note("threads", machine=self.name, count=threads)
            node.kill()
            node.wait()
            clocks.tidy_after(node)

    def switch_off(self):
        """Kills the node and every command, and allows no more until the next start."""
        self.kill()
        with self._lock:
            self._is_off, commands = True, list(self._commands)
        for command in commands:
            command.kill()
            command.wait()

    def pause(self):
        self._node.send_signal(signal.SIGSTOP)

    def resume(self):
        self._node.send_signal(signal.SIGCONT)

    def _command(self, *arguments):
        return [*self.link_prefix, *clocks.prefix(self.clock_offset_s), *self._program, *arguments]

    def _follow(self):
        follower = subprocess.Popen([*self._program, "events"], stdin=DEVNULL, stdout=PIPE, stderr=DEVNULL)
        is_following = bool(follower.stdout.readline())
        threading.Thread(target=self._note_events, args=[follower], daemon=True).start()
        return is_following

    def _note_events(self, follower):
        with follower:
            for event in (json.loads(line) for line in follower.stdout if line.endswith(b"\n")):
                if event["event"] == "replicated":
                    self._record.note("replicated", machine=self.name, ids=event["ids"], holders=event["holders"])
