"""A small mesh in a network namespace of its own, driven through the command line alone.

$BLINDMESH is the program, $BLINDMESH_OLDS/COMMIT/blindmesh are earlier releases, and $BLINDMESH_READER is the
folder tools/reader (by default, under the current folder). Needs root, for unshare.
A script exits 1 while its bug is there, 0 if not, and 2 if it could not set up.
"""

import atexit
import glob
import json
import os
import random
import shutil
import signal
import socket
import subprocess as sp
import sys
import tempfile
import time
from pathlib import Path

from _needs import installed, old

BIN = os.path.abspath(os.environ.get("BLINDMESH", "target/release/blindmesh"))
READER = os.path.abspath(os.environ.get("BLINDMESH_READER", "tools/reader"))
os.environ.update(
    AWS_EC2_METADATA_DISABLED="true",
    NO_COLOR="1",
    AWS_ENDPOINT="http://127.0.0.1:9000",
    AWS_ALLOW_HTTP="true",
    AWS_ACCESS_KEY_ID="testing-key",
    AWS_SECRET_ACCESS_KEY="testing-secret",
    AWS_REGION="us-east-1",
)
if not os.environ.get("IN_NS"):
    os.execvpe(
        "unshare",
        ["unshare", "-npf", "--kill-child", "--mount-proc", sys.executable, "-B", "-u", *sys.argv],
        os.environ | {"IN_NS": "1"},
    )
sp.run(["ip", "link", "set", "lo", "up"], check=True)
ROOT, NODES, FAULT = Path(tempfile.mkdtemp(prefix="o")), [], "--control" not in sys.argv


@atexit.register
def end():
    for node in NODES:
        node.stop(9)
    if not os.environ.get("KEEP"):
        shutil.rmtree(ROOT, ignore_errors=True)


sys.excepthook = lambda *e: (sys.__excepthook__(*e), end(), os._exit(2))


class Node:
    def __init__(s, name, *flags, bin=BIN):
        s.name, s.dir, s.flags, s.p, s.bin = name, ROOT / name, list(flags), None, bin
        NODES.append(s)

    def __call__(s, *words, data=b"", ok=True, limit=90):
        try:
            r = sp.run([s.bin, "--dir", s.dir, *map(str, words)], input=data, capture_output=True, timeout=limit)
        except sp.TimeoutExpired as e:
            r = sp.CompletedProcess(words, 124, e.stdout or b"", e.stderr or b"")
        r.rc, r.out, r.err = r.returncode, r.stdout, r.stderr.decode(errors="replace").strip()
        r.said = f"exit {r.rc}: {r.out[:600].decode(errors='replace').strip()!r} {r.err[:900]!r}"
        assert not ok or r.rc == 0, (s.name, words, r.said)
        return r

    def j(s, *words, **k):
        return [json.loads(line) for line in s(*words, "--json", **k).out.splitlines()]

    def put(s, name, data, *flags):
        return s.j("put", *flags, "--name", name, "-", data=data)[0]["id"]

    def status(s):
        return s.j("status", ok=False)[0]

    def alerts(s):
        return [a["code"] for a in s.status()["alerts"]]

    def start(s):
        log = open(f"{s.dir}.log", "ab")
        s.p = sp.Popen([s.bin, "--dir", s.dir, "run", *map(str, s.flags)], stdin=sp.DEVNULL, stdout=log, stderr=log)
        for _ in range(2000):
            assert s.p.poll() is None, f"{s.name} does not start: " + open(f"{s.dir}.log").read()[-500:]
            with socket.socket(socket.AF_UNIX) as c:
                if c.connect_ex(f"{s.dir}/run/socket") == 0:
                    return s
            time.sleep(0.02)
        raise Exception(s.name + " does not start")

    def stop(s, how=15):
        if s.p:
            s.p.send_signal(how), s.p.send_signal(signal.SIGCONT), s.p.wait()
            s.p = None
        return s

    def backup(s, tag="backup"):
        shutil.rmtree(f"{s.dir}.{tag}", ignore_errors=True)
        shutil.copytree(s.dir, f"{s.dir}.{tag}", ignore=shutil.ignore_patterns("socket"))

    def restore(s, tag="backup"):
        shutil.rmtree(s.dir)
        shutil.copytree(f"{s.dir}.{tag}", s.dir)

    def mirror(s, prefix="", *flags):
        out = Path(tempfile.mkdtemp(dir=ROOT))
        return with_files(s("get", "-r", prefix, "-o", out, *flags, ok=False), out)


class Minio:
    """A real S3 server on loopback, with the bucket `cold`. `minio` must be on the PATH."""

    def __init__(s):
        s.p, s.dir = None, ROOT / "minio"
        NODES.append(s)
        s.start().client.create_bucket(Bucket="cold")

    def start(s):
        import boto3

        env = os.environ | dict(
            MINIO_ROOT_USER="testing-key",
            MINIO_ROOT_PASSWORD="testing-secret",
            MINIO_BROWSER="off",
            MINIO_UPDATE="off",
            HOME=str(ROOT),
        )
        s.p = sp.Popen(
            [installed("minio"), "server", "--address", "127.0.0.1:9000", s.dir],
            env=env,
            stdout=sp.DEVNULL,
            stderr=sp.DEVNULL,
        )
        s.client = boto3.client(
            "s3",
            endpoint_url="http://127.0.0.1:9000",
            aws_access_key_id="testing-key",
            aws_secret_access_key="testing-secret",
            region_name="us-east-1",
        )
        for _ in range(100):
            try:
                socket.create_connection(("127.0.0.1", 9000)).close(), s.client.list_buckets()
                return s
            except Exception:
                time.sleep(0.2)
        raise Exception("minio does not start")

    stop = Node.stop

    def keys(s):
        return [o["Key"] for o in s.client.list_objects_v2(Bucket="cold").get("Contents", [])]


def with_files(r, out):
    r.files = {str(p.relative_to(out)): p.read_bytes() for p in out.rglob("*") if p.is_file()}
    shutil.rmtree(out)
    return r


def enrol(by, role, nodes, *flags, request=()):
    path = ROOT / f"{nodes[0].name}.req"
    address = lambda n: ["--address", f"127.0.0.1:{7400 + NODES.index(n)}"] if role == "archive" else []
    path.write_text(
        "".join(
            n.j("request", "--role", role, "--name", n.name, *address(n), *request)[0]["request"] + "\n" for n in nodes
        )
    )
    is_first = by.bin == BIN and not any(n.p for n in NODES if isinstance(n, Node))
    by("admit", "--role", role, *(["--sync-timeout", "0s"] if is_first else []), *flags, "--out", f"{path}.t", path)
    for n in nodes:
        n("join", f"{path}.t")
    return nodes


def mesh(archives=3, bin=BIN, request=()):
    """The admin `ada`, whose node is stopped, and running archives."""
    ada = Node("ada", bin=bin)
    (ROOT / "phrase").write_text(ada.j("init", "--name", "ada")[0]["recovery_phrase"])
    A = enrol(ada, "archive", [Node(f"a{i}", bin=bin) for i in range(archives)], request=request)
    for a in A:
        a.start()
    ada("sync")
    return ada, A


def phrase():
    return (ROOT / "phrase").read_bytes()


def rescue(archives, *flags):
    """`recover read`"""
    out = Path(tempfile.mkdtemp(dir=ROOT))
    froms = [word for a in archives for word in ("--from", getattr(a, "dir", a))]
    return with_files(
        Node("nobody")(
            "recover", "read", "--stale", *froms, "--output", out, *flags, data=phrase(), ok=False, limit=200
        ),
        out,
    )


def python_reader(archives, *flags):
    out = Path(tempfile.mkdtemp(dir=ROOT))
    r = sp.run(
        [
            sys.executable,
            "-B",
            "-m",
            "blindmesh_reader",
            "--out",
            out,
            *flags,
            *(getattr(a, "dir", a) for a in archives),
        ],
        input=phrase(),
        capture_output=True,
        cwd=READER,
    )
    r.rc, r.out, r.err = r.returncode, r.stdout, r.stderr.decode(errors="replace").strip()
    r.said = f"exit {r.rc}: {r.out.decode().strip()!r} {r.err[-900:]!r}"
    return with_files(r, out)


def within(seconds, holds):
    limit = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > limit:
            return False
        time.sleep(0.2)
    return True


def rows(first, count, tag=""):
    at = lambda i: time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(1_780_000_000 + 300 * i))
    return "".join(f"{at(i)},{tag}{i},{1200 + i * 7 % 13}\n" for i in range(first, first + count)).encode()


def append(path, data):
    with open(path, "ab") as file:
        file.write(data)


def verdict(failed, why):
    print(("FAIL: " if failed else "ok: ") + why)
    sys.exit(int(bool(failed)))


LOGGER = ROOT / "logger"
LOGGER.mkdir()
WATCH = ["--watch", LOGGER, "--watch-interval", "200ms", "--watch-gather-for", "0s"]
NO_LINK = ["--proxy", "socks5://127.0.0.1:1"]


def rot(folder, ciphertext):
    """Flips two bits of this object, in whichever file of the folder has it."""
    paths = [p for p in folder.iterdir() if p.is_file() and ciphertext in p.read_bytes()]
    assert paths, "the object was not found"
    for path in paths:
        data = bytearray(path.read_bytes())
        data[data.find(ciphertext) + 5] ^= 3
        path.write_bytes(data)


def count_rows(r):
    return {name: data.count(b"\n") for name, data in sorted(r.files.items())}
