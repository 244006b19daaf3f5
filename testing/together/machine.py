"""One machine, driven only as a user would drive it."""

import json
import os
import shutil
import subprocess
import time
from pathlib import Path
from subprocess import DEVNULL, PIPE
from typing import NamedTuple

from ..nodes import proxy
from .model import now
from .story import PATIENCE_S, Failure, wait_until

S3_PORT = 7434


class Reply(NamedTuple):
    code: int
    out: bytes
    error: str

    def lines(self):
        return [json.loads(line) for line in self.out.splitlines()]


class Machine:
    def __init__(self, name, home, address, program, story):
        self.name, self.home, self.address, self.program = name, home, address, program
        self.folder, self.log = home / "node", home.with_suffix(".log")
        self.settings, self.environment = {}, {}
        # What is wrong with it now, and the function that cures each.
        self.troubles = {}
        # Whether its folder, or any image of that, can show a run that did not end cleanly.
        self.was_killed = False
        self._story, self._node = story, None
        home.mkdir()

    @property
    def is_running(self):
        return self._node is not None

    def use_proxy(self):
        self.settings["proxy"] = f"socks5://{self.address}:{proxy.PORT}"

    def use_proxy_and_serve_s3(self):
        self.use_proxy()
        self.settings["s3"] = f"{self.address}:{S3_PORT}"

    def ask(self, *arguments, send=b"", patience_s=PATIENCE_S + 5, quietly=False):
        """Runs one command. What is asked `quietly` is left out of the story."""
        shown = f"{self.name}$ " + " ".join(map(str, arguments)).replace(f"{self.home.parent}/", "")
        with self.spawn(*arguments, stdin=PIPE, stdout=PIPE, stderr=PIPE) as command:
            try:
                out, error = command.communicate(send, patience_s)
            except subprocess.TimeoutExpired:
                command.kill()
                raise Failure("stands still", f"`{shown}` did not end in {patience_s} s") from None
        reply = Reply(command.returncode, out, error.decode(errors="replace").strip())
        if not quietly:
            self._story.tell(shown + (f"  -> exit {reply.code}" if reply.code else "") + _aside(reply.error), depth=2)
        if reply.code not in (0, 1, 3):
            raise Failure("crash", f"`{shown}` ended with {reply.code}: {reply.error}")
        return reply

    def must(self, *arguments, **options):
        reply = self.ask(*arguments, **options)
        if reply.code:
            raise Failure(f"{arguments[0]} failed", f"on {self.name}: {reply.error} {reply.out[-600:].decode()}")
        return reply.lines()

    def spawn(self, *arguments, **streams):
        self._note_use([str(argument) for argument in arguments])
        command = [self.program, "--json", "--dir", self.folder, *arguments]
        return subprocess.Popen(command, env={**os.environ, **self.environment}, **streams)

    def status(self):
        return self.must("status", quietly=True)[0]

    def alerts(self):
        return {alert["code"]: alert["message"] for alert in self.status()["alerts"]}

    def write_settings(self):
        text = "".join(f"{key} = {json.dumps(value)}\n" for key, value in self.settings.items())
        path = self.folder / "config.toml"
        # A full card could not take even the same text again.
        if not path.exists() or path.read_text() != text:
            path.write_text(text)

    def start(self):
        if self.is_running:
            return
        self._story.tell(f"{self.name} starts", depth=2)
        self.write_settings()
        self._note_use(["run", *(f"--{key}" for key in self.settings)])
        with open(self.log, "ab") as log:
            self._node = self.spawn("run", stdin=DEVNULL, stdout=log, stderr=log)
        wait_until("stands still", self._not_yet_answering)

    def stop(self, kill=False):
        if not self.is_running:
            return
        self.check_alive()
        self._story.tell(f"{self.name} {'is killed' if kill else 'stops'}", depth=2)
        if kill:
            self.was_killed = True
            self._node.kill()
        else:
            self._node.terminate()
        try:
            self._node.wait(PATIENCE_S)
        except subprocess.TimeoutExpired:
            raise Failure("stands still", f"{self.name} does not stop") from None
        self._node = None

    def send(self, signal):
        self._story.tell(f"{self.name} gets {signal.name}", depth=2)
        self._node.send_signal(signal)

    def check_alive(self):
        if self.is_running and self._node.poll() is not None:
            raise Failure("node died", f"{self.name} ended with {self._node.returncode}: {self.last_words()}")

    def last_words(self):
        return self.log.read_text(errors="replace")[-600:]

    def discard(self):
        if self.is_running:
            self._node.kill()
            self._node.wait()
            self._node = None

    def cure(self, trouble):
        if cure := self.troubles.pop(trouble, None):
            self._story.tell(f"cured on {self.name}: {trouble}")
            cure()

    def _not_yet_answering(self):
        """`events` is the one command that never stands in for the node, and so cannot take the folder from it."""
        self.check_alive()
        with self.spawn("events", stdin=DEVNULL, stdout=PIPE, stderr=DEVNULL) as events:
            is_following = bool(events.stdout.readline())
            events.kill()
        return None if is_following else f"{self.name} does not answer"

    def _note_use(self, words):
        command = " ".join(words[:2] if words[0] == "recover" else words[:1])
        flags = (word.split("=")[0] for word in words if word.startswith("--"))
        self._story.used.update([command], (f"{command} {flag}" for flag in flags))


class Gateway(Machine):
    """A machine that writes. `disk` is the model of its folder, and `card` is where its logger writes."""

    def __init__(self, name, home, address, program, story, disk):
        super().__init__(name, home, address, program, story)
        self.disk, self.card, self.clock_offset_s = disk, home.with_suffix(".card"), 0
        self.card.mkdir()
        self.use_proxy_and_serve_s3()
        self.settings.update({"watch": str(self.card), "watch-interval": "100ms"})

    def start(self):
        if not self.is_running and self.disk:
            self.station.breaks.append(now())
        super().start()

    @property
    def station(self):
        return self.disk.producer.station

    def clock_s(self):
        return time.time() + self.clock_offset_s


def copy_folder(source, target):
    """Makes `target` a copy of `source`, with the times of its files, and whatever it held before gone."""
    empty_folder(target)
    shutil.copytree(source, target, ignore=shutil.ignore_patterns("run"), dirs_exist_ok=True)


def empty_folder(folder: Path):
    """The folder itself stays, since it may be a mount point."""
    folder.mkdir(parents=True, exist_ok=True)
    for path in folder.iterdir():
        if path.is_dir():
            shutil.rmtree(path)
        else:
            path.unlink()


def _aside(error):
    return f"  [{' '.join(error.split()):.400}]" if error else ""
