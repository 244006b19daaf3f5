"""The node that the modules here share: a machine of the fleet, which a script calls as it would type a command.

$BLINDMESH is the program. A script exits 1 while its bug is there, 0 if not, and 2 if it could not set up.
"""

import atexit
import glob
import json
import os
import random
import select
import shutil
import signal
import socket
import subprocess as sp
import sys
import tempfile
import threading
import time
from contextlib import suppress
from pathlib import Path

from testing.fleet.machine import Machine, was_killed
from testing.known.outcome import FAULT

BIN = os.path.abspath(os.environ.get("BLINDMESH", "target/release/blindmesh"))
os.environ.update(AWS_EC2_METADATA_DISABLED="true", NO_COLOR="1")
# The runner gives each script namespaces of its own. One that is started by hand makes them itself.
if not os.environ.get("IN_NS"):
    alone = ["unshare", "-npf", "--kill-child", "--mount-proc", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    os.execvpe("unshare", [*alone, sys.executable, "-Bu", *sys.argv], os.environ | {"IN_NS": "1"})

ROOT, NODES, CHILDREN, MOUNTS = Path(tempfile.mkdtemp(prefix="k")), [], [], []
# These lie below the ports that the kernel gives to dials.
PORTS = iter(range(7400, 9000))
BEGAN = time.monotonic()
# The exit code of a command that `may_hang`, and did.
HUNG = 124


def end_children():
    while CHILDREN:
        child = CHILDREN.pop()
        child.kill()
        child.wait()


@atexit.register
def end():
    end_children()
    for place in MOUNTS:
        sp.run(["umount", "-l", place], capture_output=True)
    if not os.environ.get("KEEP"):
        shutil.rmtree(ROOT, ignore_errors=True)


sys.excepthook = lambda *e: (sys.__excepthook__(*e), print("could not set up:", repr(e[1])[:400]), end(), os._exit(2))


class Node(Machine):
    """`flags` are for each `run`, and `ask` for its request. `wrap` is a command under which the program runs."""

    limit_s = 90

    def __init__(self, name, *flags, folder=None, program=BIN, ask=(), listens=True):
        folder = ROOT / (folder or name)
        super().__init__(name, folder, program, Path(f"{folder}.log"))
        self.flags, self.ask, self.listens, self.wrap = list(flags), list(ask), listens, []
        self.port, self.address = next(PORTS), None
        NODES.append(self)

    def __repr__(self):
        return self.name

    @property
    def p(self):
        return self.process

    @p.setter
    def p(self, process):
        self.process = process

    # Commands

    def command(self, *words):
        return [*self.wrap, *super().command(*words)]

    def __call__(self, *words, data=b"", ok=True, limit="usual", may_hang=False):
        limit_s = self.limit_s if limit == "usual" else limit
        run = self.run(*words, data=data, limit_s=limit_s)
        if was_killed(run) and not may_hang:
            if not ok:
                # It is being judged, so this is no failed set-up, which would be tried again.
                verdict(True, f"{self.name}: {words} hung for {limit_s} s")
            raise sp.TimeoutExpired(run.args, limit_s, run.stdout, run.stderr)
        run.rc = HUNG if was_killed(run) else run.returncode
        run.out, run.err = run.stdout, run.stderr.decode(errors="replace").strip()
        run.said = f"exit {run.rc}: {run.out[:600].decode(errors='replace').strip()!r} {run.err[:900]!r}"
        assert not ok or run.rc == 0, (self.name, words, run.rc, run.err)
        return run

    def may(self, *words, **more):
        return self(*words, ok=False, **more)

    def j(self, *words, **more):
        return [json.loads(line) for line in self(*words, "--json", **more).out.splitlines()]

    def put(self, name, data, *flags):
        return self.j("put", *flags, "--name", name, "-", data=data)[0]["id"]

    def may_put(self, name, data, *flags):
        return self.may("put", *flags, "--name", name, "-", data=data)

    def status(self):
        return self.j("status", ok=False)[0]

    def count(self, what):
        return self.status()["objects"][what]

    def held(self):
        return self.count("held")

    def ids(self):
        return {it["id"] for it in self.j("ls", "--objects", ok=False) if it["held"]}

    def alerts(self):
        return [alert["code"] for alert in self.status()["alerts"]]

    def removed(self):
        return [member["name"] for member in self.j("members") if member["removed"]]

    def follow(self, *words):
        """A list that grows by each line of JSON that the command prints."""
        lines, child = [], self.spawn(*words, "--json", stdout=sp.PIPE)
        CHILDREN.append(child)
        background(lambda: [lines.append(json.loads(line)) for line in child.stdout])
        return lines

    def mirror(self, prefix="", *flags):
        out = Path(tempfile.mkdtemp(dir=ROOT))
        return with_files(self.may("get", "-r", prefix, "-o", out, *flags), out)

    # The node

    def configure(self, *lines):
        append(self.dir / "config.toml", "".join(line + "\n" for line in lines).encode())

    def launch(self, *flags):
        CHILDREN.append(super().launch(*self.flags, *flags))

    def answers(self):
        """A node that was killed has left its socket behind. Earlier releases had it in other places."""
        for path in [*self.dir.glob("run/socket"), *self.dir.glob("*sock*"), *self.dir.glob("run/*.sock")]:
            with socket.socket(socket.AF_UNIX) as probe:
                if probe.connect_ex(str(path)) == 0:
                    return True
        return False

    def starts(self, *flags):
        """Starts it, and says whether it came up."""
        self.launch(*flags)
        has_ended = lambda: self.process.poll() is not None
        assert within(120, lambda: has_ended() or self.answers(), pause=0.02), (self.name, "hangs at its start")
        return not has_ended()

    def start(self, *flags):
        assert self.starts(*flags), (self.name, "ends", self.last_words()[-300:])
        return self

    def stop(self, how=signal.SIGTERM):
        self.send(how)
        # It may have been paused.
        self.halt(signal.SIGCONT)
        return self

    def restart(self, *flags):
        self.stop().start(*flags)

    # A gateway that watches

    def watch(self, folder, *flags):
        self.restart("--watch", folder, "--watch-interval", "200ms", "--watch-gather-for", "0s", *flags)

    def deliver(self, path, data):
        """Moves a file into a watched folder, and says whether the gateway saves it."""
        saved = lambda: {it["id"] for it in self.j("ls", ok=False)}
        before, draft = saved(), ROOT / "draft"
        draft.write_bytes(data)
        draft.rename(path)
        return within(30, lambda: saved() - before)

    def settle(self, pause=0.8, seconds=60):
        """Lets the watcher look a few times, and then syncs."""
        time.sleep(pause)
        return self("sync", "--timeout", f"{seconds}s", limit=seconds + 30)

    def settle_beside_a_loss(self):
        """The same where the archives may have lost an earlier write. A sync then tells of that, and of nothing else."""
        time.sleep(0.8)
        sync = self.may("sync", "--timeout", "60s", limit=90)
        assert sync.rc == 0 or sync.rc == 3 and "every archive has lost" in sync.err and "Besides" not in sync.err, sync.err

    # Its folder

    def wipe(self):
        self.stop()
        shutil.rmtree(self.dir / "data")

    def image(self, part=""):
        copy = f"{self.dir}.image{next(PORTS)}"
        return shutil.copytree(self.dir / part, copy, ignore=shutil.ignore_patterns("*sock*"))

    def restore(self, image, part=""):
        self.stop()
        shutil.rmtree(self.dir)
        shutil.copytree(image, self.dir / part)


def write_requests(role, nodes):
    """Gives the file that has them, which is named after the first node."""
    file = Path(f"{nodes[0].dir}.request")
    file.write_bytes(b"")
    for node in nodes:
        node.address = f"127.0.0.1:{node.port}" if role == "archive" and node.listens else None
        place = ["--address", node.address] if node.address else []
        request = node.j("request", "--role", role, "--name", node.name, *place, *node.ask)[0]["request"]
        append(file, f"{request}\n".encode())
    return file


def admit(by, role, nodes, *flags):
    file = write_requests(role, nodes)
    by("admit", "--role", role, *flags, "--out", f"{file}.ticket", file)
    for node in nodes:
        node("join", f"{file}.ticket")
    return nodes


def found_by(admin):
    """The recovery phrase is then in the file `phrase`, beside the admin's folder."""
    admin.phrase = admin.j("init", "--name", admin.name)[0]["recovery_phrase"]
    admin.dir.with_name("phrase").write_text(admin.phrase)
    return admin


def settle(admin, archives, holds=lambda status: True):
    """Waits until each of these archives that runs has the admin's roster, and has caught up."""
    admin("sync")
    digest = admin.status()["roster"]["digest"]
    has_caught_up = lambda status: status["state"] == "ready" or "awaits_list" in status
    is_settled = lambda status: has_caught_up(status) and status["roster"]["digest"] == digest and holds(status)
    until(lambda: all(is_settled(it.status()) for it in archives if it.process), "the archives do not settle")


def within(seconds, holds, pause=0.2):
    deadline = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > deadline:
            return False
        time.sleep(pause)
    return True


def until(holds, why, seconds=60):
    assert within(seconds, holds), why


def background(work, *arguments):
    def run():
        with suppress(OSError, IndexError):
            work(*arguments)

    threading.Thread(target=run, daemon=True).start()


def append(path, data):
    with open(path, "ab") as file:
        file.write(data)


def with_files(run, out):
    run.files = {str(it.relative_to(out)): it.read_bytes() for it in out.rglob("*") if it.is_file()}
    shutil.rmtree(out)
    return run


def say(*words):
    print(f"[{time.monotonic() - BEGAN:6.1f}]", *words, flush=True)


def verdict(failed, saw):
    print(("FAIL: " if failed else "ok: ") + saw, flush=True)
    sys.exit(int(bool(failed)))
