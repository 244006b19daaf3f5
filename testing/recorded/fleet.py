"""The recorded check's use of testing/fleet: machines that record what they do, a bucket, and a hook for messages."""

import json
import re
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, urlparse

from ..fleet import machine, shim
from ..fleet.disks import Disk, sh
from ..fleet.links import FAST, Pace
from ..fleet.machine import enrol, was_killed

ARCHIVE_PORT, S3_PORT = 7433, 7434


def spawn(work, *arguments):
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


def each(work, items, at_once=32):
    with ThreadPoolExecutor(at_once) as pool:
        return list(pool.map(work, list(items)))


class Record:
    def __init__(self, path):
        self.file, self.lock, self.began = open(path, "w"), threading.Lock(), time.monotonic()

    def now(self):
        return round(time.monotonic() - self.began, 4)

    def add(self, k, **fields):
        fields.setdefault("t1", self.now())
        fields.setdefault("t0", fields["t1"])
        with self.lock:
            if not self.file.closed:
                print(json.dumps({"k": k, **fields}), file=self.file, flush=True)

    def close(self):
        with self.lock:
            self.file.close()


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
            world.record.add("bucket refused")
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
        self.facts = {"t0": t0, "t1": t1, "code": code, "said": said}

    def lines(self):
        return [json.loads(line) for line in self.out.split(b"\n")[:-1] if line.startswith(b"{")]


class Machine(machine.Machine):
    def __init__(self, fleet, name, role, station=None, own_disk=False, runs=True, line=FAST, **config):
        """`listen` and `s3`, if true, are given an address."""
        super().__init__(name, fleet.root / name / "node", fleet.program, fleet.root / f"{name}.log")
        self.fleet, self.role, self.station, self.runs = fleet, role, station or name, runs
        self.home, self.image, self.trouble = self.dir.parent, None, threading.Lock()
        self.launched = None  # When its node was launched, until that answers.
        self.as_enrolled = fleet.root / f"{name}.enrolled"
        self.shim = shim.Shim(fleet.shim, fleet.root / f"{name}.shim")
        self.env = {**self.shim.env, "NO_COLOR": "1"}
        # Any machine may rescue a folder that has a bucket. With no keys, it would ask the host's metadata service.
        self.env |= {
            "AWS_ACCESS_KEY_ID": "a",
            "AWS_SECRET_ACCESS_KEY": "b",
            "AWS_REGION": "x",
            "AWS_ENDPOINT": fleet.outside.url,
            "AWS_ALLOW_HTTP": "true",
        }
        address, self.inside = fleet.links.add(name, line), partial(fleet.links.inside, name)
        places = {"listen": f"{address}:{ARCHIVE_PORT}", "s3": f"{fleet.links.loopback(name)}:{S3_PORT}"}
        self.config = fleet.links.settings(name) | config | {key: places[key] for key in places.keys() & config}
        self.home.mkdir()
        self.disk = Disk(self.home, 4 << 30) if own_disk else None
        fleet.machines[name] = self

    def flush(self):
        if self.disk:
            self.disk.flush()

    def configure(self, **changes):
        self.config = {key: value for key, value in {**self.config, **changes}.items() if value is not None}
        self.write_config({key.replace("_", "-"): value for key, value in self.config.items()})
        self.flush()

    def call(self, *words, data=b"", limit=90, must=False):
        """The code is None if the command was killed, by a fault or at its limit."""
        with self.used():
            t0, run = self.fleet.record.now(), self.run(*words, data=data, limit_s=limit)
            code, said = None if was_killed(run) else run.returncode, run.stderr.decode(errors="replace").strip()
            answer = Answer(words, t0, self.fleet.record.now(), code, run.stdout, said)
        if "s3" in self.config and (launched := self.launched) and code is not None and self._awaits_commands():
            self.fleet.record.add("awaited", who=self.name, what=str(words[0]), launched=launched, **answer.facts)
        if answer.code not in (None, 0, 1, 2, 3) or "panicked" in answer.said:
            self.fleet.record.add("crash", who=self.name, what=str(words[0]), **answer.facts)
        assert not must or answer.code == 0, f"{self.name}: {words} exits {answer.code}: {answer.said}"
        return answer

    def _awaits_commands(self):
        return "waiting for the commands" in self.last_words() and self.is_starting()

    def must(self, *words, send=b""):
        return self.call(*words, "--json", data=send, must=True).lines()

    def start(self):
        if self.runs and not self.process:
            self.launched, process = self.fleet.record.now(), self.launch()
            self.fleet.record.add("start", who=self.name)
            spawn(self._notice_end, process)
            if self.role != "archive":
                spawn(self._follow, process)

    def _follow(self, process):
        while self.process is process and self.is_starting():
            time.sleep(0.02)
        self.launched = None if self.process is process else self.launched
        with self.spawn("events", "--json", stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as events:
            for event in (json.loads(line) for line in events.stdout if line.endswith(b"\n")):
                if event["event"] in ("replicated", "announced"):
                    ids, holders = [id[:16] for id in event["ids"]], event.get("holders", [])
                    self.fleet.record.add(event["event"], who=self.name, ids=ids, holders=holders)
                    self.fleet.signers.update(dict.fromkeys(ids if holders else [], holders))

    def _notice_end(self, process):
        code = process.wait()
        if self.process is process:
            self.fleet.record.add("crash", who=self.name, what="run", code=code, said=self.last_words())
            t0 = self.fleet.record.now()
            time.sleep(2)
            with self.trouble:
                if self.process is process:
                    self.process = None
                    self.start()
            self.fleet.record.add("fault", who=self.name, kind="ended", t0=t0)

    def stop(self, how=signal.SIGKILL):
        if not self.halt(how, 90):
            said = "still running 90 s after SIGTERM"
            self.fleet.record.add("crash", who=self.name, what="stop", code=None, said=said)

    @contextmanager
    def switched_off(self, how=signal.SIGKILL):
        """Nothing uses the folder meanwhile."""
        self.bar_users()
        self.stop(how)
        self.throw_out_users()
        try:
            yield
        finally:
            self.flush()
            self.start()
            self.admit_users()

    def copy_to(self, path):
        shutil.rmtree(path, ignore_errors=True)
        sh("cp", "-a", self.dir, path)


class Fleet:
    def __init__(self, root, record, program, links):
        self.root, self.record, self.program, self.links, self.machines = root, record, program, links, {}
        self.shim, self.slow, self.signers = shim.build(root / "shim.so"), {}, {}
        self.offer: list[str] = []  # What each archive declares.
        address = links.add("outside")
        with links.inside("outside"):
            self.outside = Outside(address, record)

    def set_slow(self, name, pace):
        """`pace` is the bytes a second and the delay, each way, or None."""
        self.slow[name] = pace
        self.links.slow(name, *[Pace(*pace or ())] * 2)

    def enrol(self, admin, machines, *flags):
        requests = {m: ["--address", m.config["listen"]] if "listen" in m.config else [] for m in machines}
        requests = {m: words + self.offer * (m.role == "archive") for m, words in requests.items()}
        enrol(admin, machines[0].role, requests, self.root / f"{machines[0].name}.ticket", *flags)
        for m in machines:
            m.configure()
            if m.role == "archive":  # A liar needs its id even while its disk is away.
                shutil.copytree(m.dir / "identity", m.as_enrolled / "identity")

    def finish(self, out, report):
        """Judges the record, and says whether the run failed. If so, every machine's folder is kept with the logs."""
        self.record.close()  # What the clients meet from now on is the recorder's doing.
        has_failed = True
        try:
            self._stop()
            has_failed = report(out)
        finally:
            patterns = ["*.log", "*.logger", "*/node", "*/logger", "rescue"] if has_failed else ["*.log"]
            paths = [path.relative_to(self.root) for pattern in patterns for path in self.root.glob(pattern)]
            archive = out.with_suffix(".folders.tar" if has_failed else ".logs.tgz").absolute()
            subprocess.run(["tar", "-Scaf", archive, "-C", self.root, *paths], capture_output=True)
            self._discard()
        return has_failed

    def _stop(self):
        for m in list(self.machines.values()):
            if m.disk:
                m.disk.thaw()
            m.runs = False
            m.bar_users()
            m.stop()
            m.kill_commands()

    def _discard(self):
        for m in list(self.machines.values()):
            if m.disk:
                m.disk.discard()
        self.links.close()
        shutil.rmtree(self.root, ignore_errors=True)
