"""A small mesh of real nodes, in network, process and mount namespaces of its own (so it needs root).

$BLINDMESH is the program, and $BLINDMESH_OLDS/COMMIT/blindmesh are earlier releases.
A script exits 1 while its bug is there, 0 if not, and 2 if it could not set up. `--control` leaves the trigger out.
A script with several cases plays each on a mesh of its own. Give a case's name to play only that one.
"""

import atexit
import collections
import json
import os
import random
import shutil
import signal
import socket
import struct
import subprocess as sp
import sys
import tempfile
import threading
import time
import traceback
from contextlib import suppress
from pathlib import Path

from _needs import installed, old

BIN = os.path.abspath(os.environ.get("BLINDMESH", "target/release/blindmesh"))
FAULT = "--control" not in sys.argv
os.environ.update(AWS_EC2_METADATA_DISABLED="true", NO_COLOR="1")
if not os.environ.get("IN_NS"):
    os.execvpe(
        "unshare",
        ["unshare", "-npf", "--kill-child", "--mount-proc", sys.executable, "-Bu", *sys.argv],
        os.environ | {"IN_NS": "1"},
    )
sp.run(["ip", "link", "set", "lo", "up"], check=True)
TOP, CHILDREN, MOUNTS, PORTS = Path(tempfile.mkdtemp(prefix="k")), [], [], iter(range(7400, 9000))


def spawn(command, **more):
    CHILDREN.append(sp.Popen(list(map(str, command)), **more))
    return CHILDREN[-1]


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
        shutil.rmtree(TOP, ignore_errors=True)


sys.excepthook = lambda *e: (sys.__excepthook__(*e), print("could not set up:", repr(e[1])[:400]), end(), os._exit(2))


def within(seconds, holds):
    deadline = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


def until(holds, why, seconds=60):
    assert within(seconds, holds), why


class Node:
    def __init__(self, mesh, name):
        self.name, self.dir, self.program, self.port, self.p, self.env, self.wrap = (
            name,
            mesh.root / name,
            mesh.program,
            next(PORTS),
            None,
            {},
            [],
        )

    def command(self, *words):
        return [*self.wrap, self.program, "--dir", str(self.dir), *map(str, words)]

    def __call__(self, *words, data=b"", ok=True, limit=90):
        run = sp.run(self.command(*words), input=data, capture_output=True, timeout=limit, env=os.environ | self.env)
        run.rc, run.out, run.err = run.returncode, run.stdout, run.stderr.decode(errors="replace").strip()
        assert not ok or run.rc == 0, (self.name, words, run.rc, run.err)
        return run

    def may(self, *words, **more):
        return self(*words, ok=False, **more)

    def j(self, *words, **more):
        return [json.loads(line) for line in self(*words, "--json", **more).out.splitlines()]

    def put(self, name, data, *flags):
        return self.j("put", *flags, "--name", name, "-", data=data)[0]["id"]

    def status(self):
        return self.j("status", ok=False)[0]

    def count(self, what):
        return self.status()["objects"][what]

    def alerts(self):
        return [alert["code"] for alert in self.status()["alerts"]]

    def removed(self):
        return [member["name"] for member in self.j("members") if member["removed"]]

    def configure(self, *lines):
        append(self.dir / "config.toml", "".join(line + "\n" for line in lines).encode())

    def launch(self, *flags):
        log = open(f"{self.dir}.log", "ab")
        self.p = spawn(self.command("run", *flags), stdin=sp.DEVNULL, stdout=log, stderr=log, env=os.environ | self.env)

    def start(self, *flags):
        self.launch(*flags)
        for _ in range(3000):
            assert self.p.poll() is None, (self.name, "ends", open(f"{self.dir}.log").read()[-300:])
            for path in [*self.dir.glob("run/socket"), *self.dir.glob("*sock*"), *self.dir.glob("run/*.sock")]:
                with socket.socket(socket.AF_UNIX) as probe:
                    if probe.connect_ex(str(path)) == 0:
                        return self
            time.sleep(0.02)
        raise Exception(self.name + " does not start")

    def stop(self, how=signal.SIGTERM):
        if self.p:
            self.p.send_signal(how)
            self.p.wait()
            self.p = None

    def restart(self, *flags):
        self.stop()
        self.start(*flags)

    def watch(self, folder, *flags):
        self.restart("--watch", folder, "--watch-interval", "200ms", "--watch-gather-for", "0s", *flags)

    def deliver(self, path, data):
        """Moves a file into a watched folder, and says whether the gateway saves it."""
        saved = lambda: {it["id"] for it in self.j("ls", ok=False)}
        before, draft = saved(), TOP / "draft"
        draft.write_bytes(data)
        draft.rename(path)
        return within(30, lambda: saved() - before)

    def settle(self, pause=0.8):
        """Lets the watcher look a few times, and then syncs."""
        time.sleep(pause)
        return self("sync", "--timeout", "60s")

    def wipe(self):
        self.stop()
        shutil.rmtree(self.dir / "data")

    def image(self):
        return shutil.copytree(self.dir, f"{self.dir}.image{next(PORTS)}", ignore=shutil.ignore_patterns("*sock*"))

    def restore(self, image):
        self.stop()
        shutil.rmtree(self.dir)
        shutil.copytree(image, self.dir)

    def follow(self, *words):
        """A list that grows by each line of JSON that the command prints."""
        lines, child = [], spawn(self.command(*words, "--json"), stdout=sp.PIPE)
        background(lambda: [lines.append(json.loads(line)) for line in child.stdout])
        return lines


class Mesh:
    """The admin's laptop `ada` and the gateway `gauge`, both stopped, and running archives."""

    def __init__(self, archives=3, program=BIN, request=lambda n: [], prepare=lambda mesh: None):
        self.root, self.program, self.nodes = Path(tempfile.mkdtemp(prefix="", dir=TOP)), program, []
        self.ada, self.logger, self.phrase = self.node("ada"), self.root / "logger", self.root / "phrase"
        self.logger.mkdir()
        self.phrase.write_text(self.ada.j("init", "--name", "ada")[0]["recovery_phrase"])
        self.A = self.enrol("archive", [f"a{n}" for n in range(archives)], request=request)
        (self.gauge,) = self.enrol("gateway", ["gauge"])
        prepare(self)
        for archive in self.A:
            archive.start()
        self.settle()

    def node(self, name):
        self.nodes.append(Node(self, name))
        return self.nodes[-1]

    def requests(self, role, names, request=lambda n: []):
        nodes, file = [self.node(name) for name in names], self.root / f"{names[0]}.request"
        for n, node in enumerate(nodes):
            place = ["--address", f"127.0.0.1:{node.port}"] if role == "archive" else []
            append(
                file,
                node.j("request", "--role", role, "--name", node.name, *place, *request(n))[0]["request"].encode()
                + b"\n",
            )
        return nodes, file

    def enrol(self, role, names, *flags, request=lambda n: [], by=None):
        nodes, file = self.requests(role, names, request)
        offline = [] if any(it.p for it in self.nodes) and not by or self.program != BIN else ["--sync-timeout", "0s"]
        (by or self.ada)("admit", "--role", role, *offline, *flags, "--out", f"{file}.ticket", file)
        for node in nodes:
            node("join", f"{file}.ticket")
        return nodes

    @classmethod
    def founded_with_archives(cls):
        """Only `ada` and three archives, of which none has run yet."""
        mesh = cls.__new__(cls)
        mesh.root, mesh.program, mesh.nodes = Path(tempfile.mkdtemp(prefix="", dir=TOP)), BIN, []
        mesh.ada, (mesh.A, file) = mesh.node("ada"), mesh.requests("archive", ["a0", "a1", "a2"])
        mesh.ada("init", "--name", "ada", "--out", f"{file}.ticket", file)
        for archive in mesh.A:
            archive("join", f"{file}.ticket")
        return mesh

    def analyst(self, name, *flags):
        (node,) = self.enrol("analyst", [name], *flags)
        self.settle()
        node("sync")
        return node

    def settle(self):
        self.ada("sync")
        digest = self.ada.status()["roster"]["digest"]
        is_settled = lambda status: (
            (status["state"] == "ready" or "awaits_list" in status) and status["roster"]["digest"] == digest
        )
        until(lambda: all(is_settled(it.status()) for it in self.A if it.p), "the archives do not settle")

    def spread(self):
        for archive in self.A:
            archive.p and archive("sync", "--timeout", "60s")

    def files(self, prefix="gauge/"):
        """What `get -r` gives, by name, and how it ended."""
        folder = Path(tempfile.mkdtemp(dir=self.root))
        run = self.ada.may("get", "-r", prefix, "-o", folder, "--json")
        return {
            str(path.relative_to(folder)): path.read_bytes() for path in folder.rglob("[!.]*") if path.is_file()
        }, run

    def tally(self):
        files, run = self.files()
        return collections.Counter(line for data in files.values() for line in data.splitlines()), sorted(files), run


def background(work, *arguments):
    def run():
        with suppress(OSError, IndexError):
            work(*arguments)

    threading.Thread(target=run, daemon=True).start()


class Firewall:
    """A SOCKS5 proxy through which these nodes dial from their next start. It reaches only the allowed archives."""

    def __init__(self, nodes, archives):
        self.open, door = [], socket.create_server(("127.0.0.1", next(PORTS)), backlog=256)
        self.allow(archives)
        for node in nodes:
            node.configure(f'proxy = "socks5://127.0.0.1:{door.getsockname()[1]}"')
        background(lambda: [background(self.serve, door.accept()[0]) for _ in iter(int, 1)])

    def allow(self, archives):
        self.ports = {archive.port for archive in archives}
        for port, *ends in list(self.open):
            port in self.ports or hang_up(*ends)

    def serve(self, near):
        take = lambda count: near.recv(count, socket.MSG_WAITALL)
        take(take(2)[1])
        near.sendall(b"\5\0")
        take(4 if take(4)[3] == 1 else take(1)[0])
        port, far = int.from_bytes(take(2), "big"), socket.socket()
        self.open.append((port, near, far))
        if port not in self.ports or far.connect_ex(("127.0.0.1", port)):
            return near.close(), far.close()
        for each in near, far:
            each.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        near.sendall(b"\5\0\0\1" + bytes(6))
        background(pump, far, near)
        pump(near, far)


def pump(source, sink):
    try:
        while data := source.recv(1 << 16):
            sink.sendall(data)
    finally:
        hang_up(source, sink)


def hang_up(*ends):
    for each in ends:
        with suppress(OSError):
            each.shutdown(socket.SHUT_RDWR)


def append(path, data):
    with open(path, "ab") as file:
        file.write(data)


def overwrite(path, at, data):
    with open(path, "r+b") as file:
        file.seek(at)
        file.write(data)


def flip(path, at=None, bits=0b110):
    """An outbox would undo a single bit."""
    data = path.read_bytes()
    at = len(data) // 2 if at is None else at
    overwrite(path, at, bytes([data[at] ^ bits]))


def entries(log):
    """The place, kind and payload's length of each entry of a log, as docs/FORMAT.md has them."""
    data, at = log.read_bytes(), 0
    while at + 21 <= len(data) and data[at : at + 8] == data[:8]:
        kind, length = struct.unpack_from("<BI", data, at + 8)
        yield at, kind, length
        at += 21 + length


def rot_unsent(gateway, bits=0b110):
    """Damages the longest entry of a stopped gateway's newest outbox log."""
    log = max(
        (gateway.dir / "data/outbox").glob("[0-9]*-*"), key=lambda it: (it.stat().st_size > 0, it.stat().st_mtime_ns)
    )
    at, _, length = max(entries(log), key=lambda it: it[2])
    flip(log, at + 21 + length * 3 // 4, bits)


def rows(first, last):
    stamp = lambda n: time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(1_780_000_000 + 300 * n))
    return "".join(
        f"{stamp(n)},{n},{9 + n * 7919 % 97 / 100:.2f},{1000 + n * n * 104729 % 8999}\n" for n in range(first, last + 1)
    ).encode()


def noise(size):
    """Text that does not compress much."""
    return b"".join(os.urandom(31).hex().encode() + b"\n" for _ in range(size // 63))


def tar(files):
    import io
    import tarfile

    out = io.BytesIO()
    with tarfile.open(fileobj=out, mode="w") as archive:
        for name, data in files:
            info = tarfile.TarInfo(name)
            info.size, info.mtime = len(data), int(time.time())
            archive.addfile(info, io.BytesIO(data))
    return out.getvalue()


def serve_s3(node):
    """Starts the node with S3. Gives a client, the address and the keys."""
    import boto3

    url = f"http://127.0.0.1:{node.port}"
    node.restart("--s3", node.port)
    keys = node.j("s3-credentials")[0]
    return (
        boto3.client(
            "s3",
            endpoint_url=url,
            region_name="us-east-1",
            aws_access_key_id=keys["access_key"],
            aws_secret_access_key=keys["secret_key"],
        ),
        url,
        keys,
    )


def filesystem(node):
    """The product's Python package, which is installed or on $PYTHONPATH."""
    os.environ["PATH"] = os.path.dirname(BIN) + ":" + os.environ["PATH"]
    import fsspec

    import blindmesh.filesystem

    (kind,) = [
        it
        for it in vars(blindmesh.filesystem).values()
        if isinstance(it, type) and getattr(it, "protocol", "") == "blindmesh"
    ]
    fsspec.register_implementation("blindmesh", kind, clobber=True)
    return fsspec.filesystem("blindmesh", dir=str(node.dir))


def clock(setting):
    """The environment in which a program has this clock, as `faketime` writes it."""
    library = sp.run(["faketime", "now", "printenv", "LD_PRELOAD"], capture_output=True, text=True, check=True).stdout
    return dict(
        LD_PRELOAD=library.strip(),
        FAKETIME=setting,
        FAKETIME_DONT_FAKE_MONOTONIC="1",
        NO_FAKE_STAT="1",
        FAKETIME_DISABLE_SHM="1",
    )


def is_silent(run):
    return run.rc == 0 and not run.err


def said(run):
    return f"exit {run.rc}, {run.out[:40]!r}{'...' * (len(run.out) > 40)}, " + (
        f"stderr {run.err[:260]!r}" if run.err else "no warning"
    )


def verdict(failed, saw):
    print(("FAIL: " if failed else "ok: ") + saw)
    sys.exit(int(bool(failed)))


def play(*cases):
    """Each case gives whether it failed, and what it saw."""
    asked, outcomes = [it for it in sys.argv[1:] if it[0] != "-"], {}
    for case in cases:
        if not asked or case.__name__ in asked:
            try:
                failed, saw = case()
                outcomes[case.__name__] = "FAIL" if failed else "ok"
            except Exception as error:
                outcomes[case.__name__], saw = (
                    "UNSET",
                    f"{repr(error)[:500]} at lines {[it.lineno for it in traceback.extract_tb(error.__traceback__)]}",
                )
            print(f"{outcomes[case.__name__]} {case.__name__}: {saw}")
            end_children()
    print(", ".join(f"{name} {outcome}" for name, outcome in outcomes.items()))
    sys.exit(1 if "FAIL" in outcomes.values() else 2 if "UNSET" in outcomes.values() or not outcomes else 0)
