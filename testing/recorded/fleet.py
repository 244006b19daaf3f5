"""Real processes, and around them links that can be cut, clocks, disks, a bucket, and a hook for messages."""

import asyncio
import fcntl
import json
import mmap
import os
import re
import shutil
import signal
import struct
import subprocess
import threading
import time
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qs, urlparse

SHIM_FIELDS = ["clock_offset_s", "is_glitching", "bad_inode", "bad_offset", "failed_reads"]  # As in shim.c.


def spawn(work, *arguments):
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


def sh(*command):
    subprocess.run(command, check=True, capture_output=True)


class Record:
    def __init__(self, path):
        self.file, self.lock, self.began = open(path, "w"), threading.Lock(), time.monotonic()

    def now(self):
        return round(time.monotonic() - self.began, 4)

    def add(self, k, **fields):
        fields.setdefault("t1", self.now())
        fields.setdefault("t0", fields["t1"])
        with self.lock:
            print(json.dumps({"k": k, **fields}), file=self.file, flush=True)


class Links:
    """One SOCKS5 port for each machine. A cut either resets connections, or lets their bytes hang."""

    def __init__(self, host):
        self.host, self.owners, self.cuts, self.open, self.loop = host, {}, {}, set(), asyncio.new_event_loop()
        self.slow = {}  # A machine's bytes a second, and its delay.
        self.loop.set_exception_handler(lambda *_: None)
        spawn(self.loop.run_forever)

    def port_for(self, name):
        serving = asyncio.start_server(lambda *ends: self.serve(name, *ends), self.host, 0)
        return asyncio.run_coroutine_threadsafe(serving, self.loop).result().sockets[0].getsockname()[1]

    def state(self, a, b):
        """A cut is (side, other side or None for everyone, how)."""
        for side, other, how in list(self.cuts.values()):
            if any(x in side and (y not in side if other is None else y in other) for x, y in [(a, b), (b, a)]):
                return how

    def cut(self, key, side, other, how):
        self.cuts[key] = (side, other, how)
        reset = lambda: [end.transport.abort() for a, b, end in list(self.open) if self.state(a, b) == "reset"]
        self.loop.call_soon_threadsafe(reset)

    async def serve(self, name, near_in, near_out):
        with suppress(OSError, EOFError):
            await near_in.readexactly((await near_in.readexactly(2))[1])
            near_out.write(b"\5\0")
            kind = (await near_in.readexactly(4))[3]
            host = await near_in.readexactly(4 if kind == 1 else (await near_in.readexactly(1))[0])
            host, port = (
                ".".join(map(str, host)) if kind == 1 else host.decode(),
                int.from_bytes(await near_in.readexactly(2), "big"),
            )
            peer = self.owners.get(port, "outside")
            while self.state(name, peer) == "hang" and not near_in.at_eof():
                await asyncio.sleep(0.1)
            if host == self.host and not self.state(name, peer):
                far_in, far_out = await asyncio.open_connection(host, port)
                near_out.write(b"\5\0\0\1" + bytes(6))
                ends = {(name, peer, near_out), (name, peer, far_out)}
                self.open |= ends
                await asyncio.gather(self.pump(name, peer, near_in, far_out), self.pump(name, peer, far_in, near_out))
                self.open -= ends
        near_out.close()

    async def pump(self, a, b, source, sink):
        with suppress(OSError):
            while data := await source.read(1 << 14 if a in self.slow or b in self.slow else 1 << 16):
                for rate, delay in filter(None, [self.slow.get(a), self.slow.get(b)]):
                    await asyncio.sleep(len(data) / rate + delay * (len(data) < 1 << 14))
                while self.cuts and self.state(a, b) == "hang":
                    await asyncio.sleep(0.1)
                sink.write(data)
                await sink.drain()
        sink.close()


class Outside(ThreadingHTTPServer):
    """Just enough of S3 for a cold store, and the address `/hook` for messages. Either can be down."""

    def __init__(self, host, record):
        self.objects, self.parts, self.down, self.record = {}, {}, set(), record
        super().__init__((host, 0), Handler)
        self.url = f"http://{host}:{self.server_address[1]}"
        spawn(self.serve_forever)

    def handle_error(self, *_):
        pass


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def reply(self, code, data=b"", **headers):
        self.send_response(code)
        for name, value in {
            "Content-Length": len(data),
            "ETag": '"x"',
            "Last-Modified": self.date_time_string(),
            **headers,
        }.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else data)

    def serve(self):
        world, url, length = self.server, urlparse(self.path), int(self.headers.get("Content-Length", 0))
        key, query, data = url.path, parse_qs(url.query, True), self.rfile.read(length)
        if len(data) < length:
            raise OSError("cut short")
        if key == "/hook":
            world.record.add("message", taken="hook" not in world.down, message=json.loads(data))
            return self.reply(500 if "hook" in world.down else 200)
        if "bucket" in world.down:
            return self.reply(503)
        if "uploads" in query:
            world.parts[key] = {}
            return self.reply(
                200, b"<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>"
            )
        if self.command == "POST":
            world.objects[key] = b"".join(part for _, part in sorted(world.parts.pop(key).items()))
            return self.reply(200, b'<CompleteMultipartUploadResult><ETag>"x"</ETag></CompleteMultipartUploadResult>')
        if self.command == "PUT" and "partNumber" in query:
            world.parts[key][int(query["partNumber"][0])] = data
        elif self.command == "PUT":
            world.objects[key] = data
        if self.command in ("PUT", "DELETE"):
            return self.reply(200)
        if (whole := world.objects.get(key)) is None:
            return self.reply(404)
        if not (span := re.match(r"bytes=(\d+)-(\d+)", self.headers.get("Range", ""))):
            return self.reply(200, whole)
        first, last = int(span[1]), min(int(span[2]), len(whole) - 1)
        if first > last:
            return self.reply(416)
        self.reply(206, whole[first : last + 1], **{"Content-Range": f"bytes {first}-{last}/{len(whole)}"})

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve


class Answer:
    def __init__(self, words, t0, t1, code, out, said):
        self.words, self.t0, self.t1, self.code, self.out, self.said = words, t0, t1, code, out, said
        self.facts = {"t0": t0, "t1": t1, "code": code, "said": said[:6000]}

    def lines(self):
        return [json.loads(line) for line in self.out.split(b"\n")[:-1] if line.startswith(b"{")]


class Machine:
    def __init__(self, fleet, name, role, station=None, own_disk=False, runs=True, **config):
        self.fleet, self.name, self.role, self.station, self.runs = fleet, name, role, station or name, runs
        self.home, self.program, self.process, self.image = fleet.root / name, fleet.program, None, None
        self.dir, self.shim, self.disk = (
            self.home / "node",
            fleet.root / f"{name}.shim",
            own_disk and fleet.root / f"{name}.ext4",
        )
        self.config = {"proxy": f"socks5://{fleet.host}:{fleet.links.port_for(name)}", **config}
        self.env = {
            **os.environ,
            "LD_PRELOAD": str(fleet.root / "shim.so"),
            "SHIM_STATE": str(self.shim),
            "NO_COLOR": "1",
        }
        self.trouble, self.gate, self.users, self.commands, self.closed = (
            threading.Lock(),
            threading.Condition(),
            0,
            set(),
            False,
        )
        self.as_enrolled = fleet.root / f"{name}.enrolled"
        self.shim.write_bytes(bytes(8 * len(SHIM_FIELDS)))
        self.home.mkdir()
        fleet.machines[name] = self
        if self.disk:
            sh("truncate", "-s4G", self.disk)
            sh(
                "mkfs.ext4",
                "-qF",
                "-b4096",
                "-N16384",
                "-Jsize=16",
                "-Enodiscard,lazy_itable_init=1,lazy_journal_init=1",
                self.disk,
            )
            self.mount()

    def mount(self):
        sh("mount", "-o", "loop,discard,commit=600,noinit_itable,noatime", self.disk, self.home)

    def unmount(self):
        while subprocess.run(["umount", self.home], capture_output=True).returncode and self.home.is_mount():
            time.sleep(0.05)

    def cut_power(self):
        """Drops all that was not synced."""
        assert self.home.is_mount()
        root = os.open(self.home, os.O_RDONLY)
        fcntl.ioctl(root, 0x8004587D, struct.pack("I", 2))
        os.close(root)
        self.unmount()
        self.mount()
        try:
            os.utime(self.home)
        except OSError:  # Some mount namespace still holds the halted file system. A copy is a new disk.
            self.unmount()
            sh("cp", "--sparse=always", self.disk, f"{self.disk}.new")
            os.replace(f"{self.disk}.new", self.disk)
            self.mount()

    @contextmanager
    def full(self, room_bytes=0):
        with open(self.home / "filler", "wb") as file:
            for step in (64 << 20, 1 << 20, 4 << 10):
                with suppress(OSError):
                    while True:
                        os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, step)
            file.truncate(max(0, os.fstat(file.fileno()).st_size - room_bytes))
        yield
        (self.home / "filler").unlink()
        self.flush()

    def flush(self):
        if self.disk:
            sh("sync", "--file-system", self.home)

    def configure(self, **changes):
        self.config = {key: value for key, value in {**self.config, **changes}.items() if value is not None}
        (self.dir / "config.toml").write_text(
            "".join(f"{key.replace('_', '-')} = {json.dumps(value)}\n" for key, value in self.config.items())
        )
        self.flush()

    @contextmanager
    def shimmed(self, facts, **values):
        """Sets these fields of the shim for a while, and notes how many reads failed."""
        with open(self.shim, "r+b") as file, mmap.mmap(file.fileno(), 0) as state:
            struct.pack_into("5q", state, 0, *(values.get(field, 0) for field in SHIM_FIELDS))
            try:
                yield
            finally:
                facts["failed_reads"] = struct.unpack("5q", state)[-1]
                state[:] = bytes(len(state))

    @contextmanager
    def used(self):
        with self.gate:
            self.gate.wait_for(lambda: not self.closed)
            self.users += 1
        try:
            yield
        finally:
            with self.gate:
                self.users -= 1
                self.gate.notify_all()

    def call(self, *words, data=b"", limit=90, must=False):
        """The code is None if the command was killed, by a fault or at its limit."""
        with self.used():
            t0, pipe = self.fleet.record.now(), subprocess.PIPE
            command = subprocess.Popen(
                [self.program, "--dir", self.dir, *map(str, words)], stdin=pipe, stdout=pipe, stderr=pipe, env=self.env
            )
            self.commands.add(command)
            timer = threading.Timer(limit, command.kill)
            timer.start()
            out, said = command.communicate(data)
            timer.cancel()
            self.commands.discard(command)
            answer = Answer(
                words,
                t0,
                self.fleet.record.now(),
                None if command.returncode == -9 else command.returncode,
                out,
                said.decode(errors="replace").strip(),
            )
        if answer.code not in (None, 0, 1, 2, 3) or "panicked" in answer.said:
            self.fleet.record.add("crash", who=self.name, what=str(words[0]), **answer.facts)
        assert not must or answer.code == 0, f"{self.name}: {words} exits {answer.code}: {answer.said}"
        return answer

    def start(self):
        if self.runs and not self.process:
            with open(self.fleet.root / f"{self.name}.log", "ab") as log:
                process = self.process = subprocess.Popen(
                    [self.program, "--dir", self.dir, "run"],
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    env=self.env,
                )
            self.fleet.record.add("start", who=self.name)
            spawn(self._notice_end, process)

    def _notice_end(self, process):
        code = process.wait()
        if self.process is process:
            said = (self.fleet.root / f"{self.name}.log").read_text(errors="replace")[-600:]
            self.fleet.record.add("crash", who=self.name, what="run", code=code, said=said)
            t0 = self.fleet.record.now()
            time.sleep(2)
            with self.trouble:
                if self.process is process:
                    self.process = None
                    self.start()
            self.fleet.record.add("fault", who=self.name, kind="ended", t0=t0)

    def send(self, number):
        if process := self.process:
            process.send_signal(number)

    def stop(self, how=signal.SIGKILL):
        process, self.process = self.process, None
        if process:
            process.send_signal(how)
            try:
                process.wait(90)
            except subprocess.TimeoutExpired:
                self.fleet.record.add(
                    "crash", who=self.name, what="stop", code=None, said="still running 90 s after SIGTERM"
                )
                process.kill()
                process.wait()

    @contextmanager
    def switched_off(self, how=signal.SIGKILL):
        """Nothing uses the folder meanwhile."""
        with self.gate:
            self.closed = True
        self.stop(how)
        with self.gate:
            while self.users:
                for command in list(self.commands):
                    command.kill()
                self.gate.wait(0.05)
        try:
            yield
        finally:
            self.flush()
            self.start()
            with self.gate:
                self.closed = False
                self.gate.notify_all()

    def copy_to(self, path):
        shutil.rmtree(path, ignore_errors=True)
        sh("cp", "-a", self.dir, path)


class Fleet:
    def __init__(self, root, record, program):
        self.root, self.record, self.program, self.machines = root, record, program, {}
        self.host = f"127.77.{os.getpid() >> 8 & 255}.{os.getpid() % 250 + 2}"
        self.links, self.outside = Links(self.host), Outside(self.host, record)
        sh("cc", "-shared", "-fPIC", "-O2", Path(__file__).with_name("shim.c"), "-o", root / "shim.so", "-ldl")

    def enrol(self, admin, machines, *flags):
        requests, ticket, role = (
            self.root / f"{machines[0].name}.requests",
            self.root / f"{machines[0].name}.ticket",
            machines[0].role,
        )
        lines = []
        for machine in machines:
            address = ["--address", machine.config["listen"]] if "listen" in machine.config else []
            lines.append(
                machine.call("request", "--json", "--role", role, "--name", machine.name, *address, must=True).lines()[
                    0
                ]["request"]
            )
        requests.write_text("\n".join(lines) + "\n")
        admin.call("admit", "--role", role, *flags, "--out", ticket, requests, must=True)
        for machine in machines:
            machine.call("join", ticket, must=True)
            machine.configure()
            if role == "archive":  # A liar needs its id even while its disk is away.
                shutil.copytree(machine.dir / "identity", machine.as_enrolled / "identity")

    def close(self):
        for machine in list(self.machines.values()):
            if machine.disk and machine.home.is_mount():
                subprocess.run(["fsfreeze", "-u", machine.home], capture_output=True)
            machine.runs, machine.closed = False, True
            machine.stop()
            for command in list(machine.commands):
                command.kill()
        for machine in self.machines.values():
            if machine.disk:
                subprocess.run(["umount", "--lazy", machine.home], capture_output=True)
        shutil.rmtree(self.root, ignore_errors=True)
