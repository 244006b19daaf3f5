"""NATS JetStream and SeaweedFS, each with three copies, and asked to sync. Neither uses TLS, or signs anything."""

import http.client
import json
import os
import socket
import subprocess
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path
from typing import Any

from testing.drivers.common.waiting import wait_until
from testing.drivers.cores.bench import SERVERS, Bench, Timing, Work
from testing.drivers.cores.writers import Write, time_writers

HOST = "127.0.0.1"
FIRST_PORT = 11_000
FIRST_CLUSTER_PORT = 11_010
STREAMS = 6
MESSAGE_BYTES = 1_000_000
# A backlog's small objects go to NATS this many at a time. More than two of the largest messages overflow its buffers.
MESSAGES_AT_ONCE = 8
LARGEST_AT_ONCE = 2


def start(bench: Bench, cleanup: ExitStack, server: int | None, *command: str | Path) -> int:
    folder = bench.servers_folder
    with open(folder / f"{server}.log", "wb") as log:
        env = {"PATH": os.environ["PATH"], "HOME": str(folder)}
        process = subprocess.Popen([*bench.pinned(server), *command], stdout=log, stderr=log, env=env, cwd=folder)
    cleanup.enter_context(process)
    cleanup.callback(process.kill)
    return process.pid


def wait_to(what: str, action: Callable[[], object]) -> None:
    def works() -> bool:
        try:
            return bool(action())
        except (OSError, RuntimeError):
            return False

    wait_until(what, works, poll_s=0.2)


class NatsClient:
    def __init__(self, server: int, timeout_s: float) -> None:
        self.socket = socket.create_connection((HOST, FIRST_PORT + server), timeout_s)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.lines, self.inbox = self.socket.makefile("rb"), os.urandom(6).hex().encode()
        self.socket.sendall(b'CONNECT {"verbose":false}\r\nSUB %s 1\r\n' % self.inbox)

    def close(self) -> None:
        self.lines.close()
        self.socket.close()

    def ask(self, subject: str, bodies: list[bytes]) -> list[Any]:
        messages = (b"PUB %s %s %d\r\n%s\r\n" % (subject.encode(), self.inbox, len(it), it) for it in bodies)
        self.socket.sendall(b"".join(messages))
        return [self.reply() for _ in bodies]

    def reply(self) -> Any:
        while not (line := self.lines.readline()).startswith(b"MSG"):
            if not line or line.startswith(b"-ERR"):
                raise RuntimeError(f"NATS: {line!r}")
            if line.startswith(b"PING"):
                self.socket.sendall(b"PONG\r\n")
        reply = json.loads(self.lines.read(int(line.split()[-1]) + 2))
        if "error" in reply:
            raise RuntimeError(f"NATS: {reply}")
        return reply


def play_nats(program: Path, bench: Bench, work: Work) -> Timing:
    def ask(subject: str, body: object) -> Any:
        with closing(NatsClient(0, timeout_s=1)) as client:
            return client.ask(f"$JS.API.STREAM.{subject}", [json.dumps(body).encode()])[0]

    def make_stream(name: str) -> int:
        """Gives its leader."""
        stream = {"name": name, "subjects": [name], "num_replicas": SERVERS, "storage": "file"}
        wait_to("a stream", lambda: ask(f"CREATE.{name}", stream))
        return int(ask(f"INFO.{name}", {})["cluster"]["leader"].removeprefix("n"))

    @contextmanager
    def connect(writer: int) -> Iterator[Write]:
        def write(_first: int, bodies: list[bytes]) -> None:
            parts = [it[at : at + MESSAGE_BYTES] for it in bodies for at in range(0, len(it), MESSAGE_BYTES)]
            step = LARGEST_AT_ONCE if is_large else len(parts)
            for at in range(0, len(parts), step):
                client.ask(f"s{writer % STREAMS}", parts[at : at + step])

        with closing(NatsClient(leaders[writer % STREAMS], timeout_s=120)) as client:
            yield write

    is_large = work.object_bytes > MESSAGE_BYTES
    with ExitStack() as cleanup:
        routes, servers = [f"nats://{HOST}:{FIRST_CLUSTER_PORT + it}" for it in range(SERVERS)], []
        for server in range(SERVERS):
            settings = {
                "server_name": f"n{server}",
                "listen": f"{HOST}:{FIRST_PORT + server}",
                "jetstream": {"store_dir": str(bench.servers_folder / str(server)), "sync_interval": "always"},
                "cluster": {"name": "c", "listen": f"{HOST}:{FIRST_CLUSTER_PORT + server}", "routes": routes},
            }
            path = bench.servers_folder / f"{server}.conf"
            path.write_text(json.dumps(settings, indent=1))
            if subprocess.run([program, "-t", "-c", path], capture_output=True).returncode:
                raise RuntimeError("nats-server refuses its settings: it needs to be 2.10 or later to sync each write")
            servers.append(start(bench, cleanup, server, program, "-c", path))
        leaders = [make_stream(f"s{number}") for number in range(STREAMS)]
        return time_writers(bench, work, servers, connect, 1 if work.is_live or is_large else MESSAGES_AT_ONCE)


def request(connection: http.client.HTTPConnection, method: str, path: str, body: bytes | None = None) -> Any:
    connection.request(method, path, body, {"Content-Type": "application/octet-stream"})
    reply = connection.getresponse()
    text = reply.read()
    if reply.status not in (200, 201):
        raise RuntimeError(f"SeaweedFS: {reply.status}: {text!r}")
    return json.loads(text)


def play_seaweedfs(program: Path, bench: Bench, work: Work) -> Timing:
    """Writers go straight to the volume servers. The master has none of the servers' cores."""

    def ask_master(path: str) -> Any:
        with closing(http.client.HTTPConnection(HOST, FIRST_CLUSTER_PORT, timeout=60)) as connection:
            return request(connection, "GET", path)

    @contextmanager
    def connect(writer: int) -> Iterator[Write]:
        def write(first: int, bodies: list[bytes]) -> None:
            for number, body in enumerate(bodies, first):
                volume, key = writer // SERVERS % SERVERS + 1, (writer + 1) << 32 | number
                request(connection, "PUT", f"/{volume},{key:x}01020304?fsync=true", body)

        with closing(http.client.HTTPConnection(HOST, FIRST_PORT + writer % SERVERS, timeout=120)) as connection:
            yield write

    with ExitStack() as cleanup:
        flags = [f"-ip={HOST}", f"-port={FIRST_CLUSTER_PORT}", "-mdir=master", "-peers=none", "-telemetry=false"]
        start(bench, cleanup, None, program, "master", *flags, "-defaultReplication=002")
        wait_to("the master", lambda: ask_master("/dir/status"))
        servers = []
        for server in range(SERVERS):
            (bench.servers_folder / str(server)).mkdir()
            flags = [f"-ip={HOST}", f"-port={FIRST_PORT + server}", f"-master={HOST}:{FIRST_CLUSTER_PORT}"]
            servers.append(start(bench, cleanup, server, program, "volume", *flags, f"-dir={server}", "-max=3"))
        wait_to("the volume servers", lambda: ask_master("/dir/status")["Topology"]["Max"] == 3 * SERVERS)
        ask_master(f"/vol/grow?count={SERVERS}&replication=002")
        return time_writers(bench, work, servers, connect)
