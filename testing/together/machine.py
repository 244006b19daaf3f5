"""One machine, driven only as a user would drive it."""

import signal
import time
from subprocess import DEVNULL, PIPE
from typing import NamedTuple

from ..fleet import machine
from ..fleet.machine import json_lines, was_killed
from .story import PATIENCE_S, Failure, wait_until

S3_PORT = 7434


class Reply(NamedTuple):
    code: int
    out: bytes
    error: str

    def lines(self):
        return json_lines(self.out)


class Machine(machine.Machine):
    def __init__(self, name, home, links, program, story):
        super().__init__(name, home / "node", program, home.with_suffix(".log"))
        # Unlike its name, which a clone has too, its label is its own.
        self.home, self.folder, self.label, self.settings = home, self.dir, home.name, {}
        self._links, self.address = links, links.add(self.label)
        # What is wrong with it now, and the function that cures each.
        self.troubles = {}
        # Whether it has stopped or started since the mesh last settled, and since its node last finished a sync.
        self.has_restarted = self.is_unchecked = True
        self._story = story
        home.mkdir()

    @property
    def is_running(self):
        return self.process is not None

    def use_proxy(self):
        self.settings.update(self._links.settings(self.label))

    def use_proxy_and_serve_s3(self):
        self.use_proxy()
        self.settings["s3"] = f"{self.address}:{S3_PORT}"

    def ask(self, *arguments, send=b"", patience_s=PATIENCE_S + 5, quietly=False):
        """Runs one command. What is asked `quietly` is left out of the story."""
        shown = f"{self.name}$ " + " ".join(map(str, arguments)).replace(f"{self.home.parent}/", "")
        run = self.run(*arguments, data=send, limit_s=patience_s)
        if was_killed(run):
            raise Failure("stands still", f"`{shown}` did not end in {patience_s} s")
        reply = Reply(run.returncode, run.stdout, run.stderr.decode(errors="replace").strip())
        if not quietly and arguments[0] not in ("request", "join"):
            self._story.tell(shown + (f"  -> exit {reply.code}" if reply.code else "") + _aside(reply.error), depth=2)
        self.is_unchecked &= not (arguments[0] == "sync" and self.is_running and reply.code == 0)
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
        return super().spawn("--json", *arguments, **streams)

    def status(self):
        return self.must("status", quietly=True)[0]

    def alerts(self):
        return {alert["code"]: alert["message"] for alert in self.status()["alerts"]}

    def write_settings(self):
        self.write_config(self.settings)

    def start(self):
        if self.is_running:
            return
        self._story.tell(f"{self.name} starts", depth=2)
        self.write_settings()
        self._note_use(["run", *(f"--{key}" for key in self.settings)])
        self.launch()
        wait_until("stands still", lambda: self.is_starting() and f"{self.name} does not answer")
        self.check_alive()
        self._check_events()

    def stop(self, kill=False):
        if not self.is_running:
            return
        self.check_alive()
        self._story.tell(f"{self.name} {'is killed' if kill else 'stops'}", depth=2)
        self.has_restarted = self.is_unchecked = True
        if not self.halt(signal.SIGKILL if kill else signal.SIGTERM, PATIENCE_S):
            raise Failure("stands still", f"{self.name} does not stop")

    def send(self, how):
        self._story.tell(f"{self.name} gets {how.name}", depth=2)
        super().send(how)

    def check_alive(self):
        if self.is_running and self.process.poll() is not None:
            raise Failure("node died", f"{self.name} ended with {self.process.returncode}: {self.last_words()}")

    def cure(self, trouble):
        if cure := self.troubles.pop(trouble, None):
            self._story.tell(f"cured on {self.name}: {trouble}")
            cure()

    def _check_events(self):
        with self.spawn("events", stdin=DEVNULL, stdout=PIPE, stderr=DEVNULL) as events:
            is_following = bool(events.stdout.readline())
            events.kill()
        if not is_following:
            self.check_alive()
            raise Failure("events failed", f"{self.name} runs, and cannot be followed")

    def _note_use(self, words):
        command = " ".join(words[:2] if words[0] == "recover" else words[:1])
        flags = (word.split("=")[0] for word in words if word.startswith("--"))
        self._story.used.update([command], (f"{command} {flag}" for flag in flags))


class Gateway(Machine):
    """A machine that writes. `disk` is the model of its folder, and `card` is where its logger writes."""

    def __init__(self, name, home, links, program, story, disk):
        super().__init__(name, home, links, program, story)
        self.disk, self.card, self.clock_offset_s = disk, home.with_suffix(".card"), 0
        self.card.mkdir()
        self.use_proxy_and_serve_s3()
        self.settings.update({"watch": str(self.card), "watch-interval": "100ms"})

    @property
    def station(self):
        return self.disk.producer.station

    def clock_s(self):
        return time.time() + self.clock_offset_s


def _aside(error):
    return f"  [{' '.join(error.split()):.400}]" if error else ""
