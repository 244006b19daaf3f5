"""A small mesh of real processes on loopback, driven through the command line. $BLINDMESH is the program.

A script exits 1 while its fault is there, 0 once it is gone, and 2 if it could not set up.
"""

import atexit
import io
import json
import os
import random
import select
import shutil
import signal
import socket
import subprocess as sp
import sys
import tarfile
import tempfile
import threading
import time
from contextlib import suppress

BIN = os.environ.get("BLINDMESH", "target/release/blindmesh")
os.environ.update(AWS_EC2_METADATA_DISABLED="true", NO_COLOR="1")
ROOT, NODES, FAULT = tempfile.mkdtemp(prefix="s"), [], "--control" not in sys.argv
_ports = set()


def end():
    for node in NODES:
        node.stop(signal.SIGKILL)
    if not os.environ.get("KEEP"):
        shutil.rmtree(ROOT, ignore_errors=True)


atexit.register(end)
sys.excepthook = lambda *e: (sys.__excepthook__(*e), end(), print("could not set up", flush=True), os._exit(2))
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def port():
    while True:
        number = random.SystemRandom().randrange(10_000, 32_000)
        with socket.socket() as probe, suppress(OSError):
            probe.bind(("127.0.0.1", number))
            if number not in _ports:
                _ports.add(number)
                return number


class Link:
    """A SOCKS5 proxy on loopback for one machine's dials. It can be kept from some archives."""

    def __init__(s):
        s.blocked, s.open, s.lock = set(), set(), threading.Lock()
        s.listener = socket.create_server(("127.0.0.1", 0), backlog=256)
        s.url = f"socks5://127.0.0.1:{s.listener.getsockname()[1]}"
        threading.Thread(target=s._accept, daemon=True).start()

    def block(s, archives):
        with s.lock:
            s.blocked = {it.port for it in archives}
            for number, *ends in s.open:
                for it in ends if number in s.blocked else ():
                    with suppress(OSError):
                        it.shutdown(socket.SHUT_RDWR)

    def _accept(s):
        while True:
            threading.Thread(target=s._serve, args=(s.listener.accept()[0],), daemon=True).start()

    def _serve(s, near):
        entry = None
        with near, suppress(OSError, IndexError):
            take = lambda count: near.recv(count, socket.MSG_WAITALL)
            take(take(2)[1])
            near.sendall(b"\5\0")
            take(4 if take(4)[3] == 1 else take(1)[0])
            number = int.from_bytes(take(2), "big")
            if number in s.blocked or number not in _ports:
                return
            with socket.create_connection(("127.0.0.1", number)) as far:
                with s.lock:
                    if number in s.blocked:
                        return
                    s.open.add(entry := (number, near, far))
                for it in near, far:
                    it.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                near.sendall(b"\5\0\0\1" + bytes(6))
                back = threading.Thread(target=s._pump, args=(far, near), daemon=True)
                back.start()
                s._pump(near, far)
                back.join()
        with s.lock:
            s.open.discard(entry)

    @staticmethod
    def _pump(source, sink):
        with suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)
        for it in source, sink:
            with suppress(OSError):
                it.shutdown(socket.SHUT_RDWR)


class Node:
    def __init__(s, name, *flags):
        s.name, s.dir, s.flags, s.p, s.port, s.link = name, f"{ROOT}/{name}", list(flags), None, None, None
        s.prefix, s.env = [], {}
        NODES.append(s)

    def __repr__(s):
        return s.name

    def __call__(s, *words, data=b"", ok=True, limit=120):
        r = sp.run([BIN, "--dir", s.dir, *map(str, words)], input=data, capture_output=True, timeout=limit)
        r.rc, r.out, r.err = r.returncode, r.stdout, r.stderr.decode(errors="replace").strip()
        assert not ok or r.rc == 0, (s.name, words, r.rc, r.err)
        return r

    def j(s, *words, **more):
        return [json.loads(line) for line in s(*words, "--json", **more).out.splitlines()]

    def status(s):
        return s.j("status", ok=False)[0]

    def put(s, name, data, *flags, ok=True):
        return s("put", *flags, "--name", name, "-", data=data, ok=ok)

    def proxied(s):
        """From its next start, this machine dials through a link of its own."""
        s.link = s.link or Link()
        with open(s.dir + "/config.toml", "a") as file:
            print(f'proxy = "{s.link.url}"', file=file)
        return s

    def start(s, *flags):
        with open(s.dir + ".log", "ab") as log:
            s.p = sp.Popen(
                [*s.prefix, BIN, "--dir", s.dir, "run", *map(str, [*s.flags, *flags])],
                env=os.environ | s.env,
                stdin=sp.DEVNULL,
                stdout=log,
                stderr=log,
            )
        for _ in range(3000):
            with socket.socket(socket.AF_UNIX) as c:
                if c.connect_ex(s.dir + "/run/socket") == 0:
                    return s
            assert s.p.poll() is None, (s.name, "does not start", open(s.dir + ".log").read()[-400:])
            time.sleep(0.02)
        raise Exception(s.name + " does not start")

    def stop(s, how=signal.SIGTERM):
        if process := s.p:
            s.p = None
            process.send_signal(how)
            process.send_signal(signal.SIGCONT)
            process.wait()

    def image(s, part="", tag="image"):
        copy = f"{s.dir}.{tag}"
        shutil.rmtree(copy, ignore_errors=True)
        shutil.copytree(f"{s.dir}/{part}", copy, ignore=shutil.ignore_patterns("*sock*"))
        return copy

    def restore(s, copy, part=""):
        shutil.rmtree(s.dir)
        shutil.copytree(copy, f"{s.dir}/{part}")
        if part and s.link:
            s.proxied()


def enrol(by, role, names, *flags, proxied=False, request=()):
    nodes = [Node(name, *(["--uplink", "1000mbit"] if role == "archive" else [])) for name in names]
    path = f"{ROOT}/{names[0]}.request"
    with open(path, "w") as file:
        for node in nodes:
            node.port = port() if role == "archive" and not node.name.startswith("home") else None
            place = ["--address", f"127.0.0.1:{node.port}"] if node.port else []
            print(node.j("request", "--role", role, "--name", node.name, *place, *request)[0]["request"], file=file)
    is_up = any(it.port and it.p for it in NODES)
    by("admit", "--role", role, "--sync-timeout", "3s" if is_up else "0s", *flags, "--out", path + ".ticket", path)
    for node in nodes:
        node("join", path + ".ticket")
        if proxied:
            node.proxied()
    return nodes


def found(proxied=False):
    ada = Node("ada")
    ada.phrase = ada.j("init", "--name", "ada")[0]["recovery_phrase"]
    return ada.proxied() if proxied else ada


def mesh(archives=3, gateways=("gauge",), proxied=False):
    """The admin and the gateways, which are stopped, and the archives, which run."""
    ada = found(proxied)
    group = enrol(ada, "archive", [f"a{n + 1}" for n in range(archives)], proxied=proxied)
    gates = enrol(ada, "gateway", gateways, proxied=proxied)
    for it in group:
        it.start()
    settle(ada, group)
    return ada, gates, group


def settle(ada, group):
    ada("sync")
    digest = ada.status()["roster"]["digest"]
    is_settled = lambda it: (
        (it["state"] == "ready" or "awaits_list" in it) and it["roster"]["digest"] == digest and it["reads"]["certain"]
    )
    assert within(60, lambda: all(is_settled(it.status()) for it in group)), "the archives do not settle"


def split(*sides):
    """Each machine reaches only the archives of its own side. With one side, the network is whole."""
    for side in sides:
        for node in side:
            node.link.block([it for it in NODES if it.port and it not in side])


def within(seconds, holds):
    limit = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > limit:
            return False
        time.sleep(0.1)
    return True


def verdict(failed, why):
    print(("FAIL: " if failed else "ok: ") + why, flush=True)
    sys.exit(int(bool(failed)))


def each(work, items, at_once=8):
    from concurrent.futures import ThreadPoolExecutor

    with ThreadPoolExecutor(at_once) as pool:
        return list(pool.map(work, items))


def tar(files):
    out = io.BytesIO()
    with tarfile.open(fileobj=out, mode="w", format=tarfile.USTAR_FORMAT) as archive:
        for name, data in files:
            info = tarfile.TarInfo(name)
            info.size, info.mtime = len(data), int(time.time())
            archive.addfile(info, io.BytesIO(data))
    return out.getvalue()


def usage(node):
    """Memory in MiB (now, peak), open files, and seconds of processor."""
    fields = dict(line.split(":", 1) for line in open(f"/proc/{node.p.pid}/status"))
    times = open(f"/proc/{node.p.pid}/stat").read().rsplit(")", 1)[1].split()
    mib = lambda key: int(fields.get(key, "0").split()[0]) >> 10
    return (
        mib("VmRSS"),
        mib("VmHWM"),
        len(os.listdir(f"/proc/{node.p.pid}/fd")),
        (int(times[11]) + int(times[12])) / 100,
    )


def alerts(node):
    return sorted(it["code"] for it in node.status()["alerts"])


BEGAN = time.monotonic()


def say(*words):
    print(f"[{time.monotonic() - BEGAN:6.1f}]", *words, flush=True)
