"""Like _mesh.py, but in namespaces of its own."""

# Needs root (for unshare), and $BLINDMESH or the default below. Exits 1 while the bug is there, 0 if not, and 2 if the
# script itself fails.
import atexit
import glob
import json
import os
import shutil
import signal
import socket
import subprocess as sp
import sys
import tempfile
import time

BIN = os.environ.get("BLINDMESH", "target/release/blindmesh")
os.environ.update(AWS_EC2_METADATA_DISABLED="true", NO_COLOR="1")
if not os.environ.get(
    "IN_NS"
):  # a network and process namespace of its own: nothing else is in reach, and all ends with the script
    os.execvpe(
        "unshare",
        ["unshare", "-npf", "--kill-child", "--mount-proc", sys.executable, "-B", *sys.argv],
        os.environ | {"IN_NS": "1"},
    )
sp.run(["ip", "link", "set", "lo", "up"], check=True)
ROOT = tempfile.mkdtemp(prefix="t")
NODES = []


def end():
    for n in NODES:
        n.stop(9)
    if not os.environ.get("KEEP"):
        shutil.rmtree(ROOT, ignore_errors=True)


atexit.register(end)


class Node:
    def __init__(s, name, *flags):
        s.name, s.dir, s.flags, s.p = name, f"{ROOT}/{name}", list(flags), None
        NODES.append(s)

    def __call__(s, *w, data=b"", ok=True, limit=90):
        r = sp.run([BIN, "--dir", s.dir, *map(str, w)], input=data, capture_output=True, timeout=limit)
        r.rc, r.out, r.err = r.returncode, r.stdout, r.stderr.decode(errors="replace").strip()
        assert not ok or r.rc == 0, (s.name, w, r.rc, r.err)
        return r

    def j(s, *w, **k):
        return [json.loads(line) for line in s(*w, "--json", **k).out.splitlines()]

    def put(s, name, data, *f):
        return s.j("put", *f, "--name", name, "-", data=data)[0]["id"]

    def start(s):
        log = open(s.dir + ".log", "ab")
        s.p = sp.Popen([BIN, "--dir", s.dir, "run", *s.flags], stdin=sp.DEVNULL, stdout=log, stderr=log)
        for _ in range(1000):
            for path in glob.glob(s.dir + "/run/*"):
                with socket.socket(socket.AF_UNIX) as c:
                    if c.connect_ex(path) == 0:
                        return s
            time.sleep(0.02)
        raise Exception(s.name + " does not start")

    def stop(s, sig=15):
        if s.p:
            s.p.send_signal(sig)
            s.p.send_signal(signal.SIGCONT)
            s.p.wait()
            s.p = None


def enrol(by, role, nodes, *f):
    r = f"{ROOT}/{nodes[0].name}.req"
    open(r, "w").write(
        "".join(
            n.j(
                "request",
                "--role",
                role,
                "--name",
                n.name,
                *(["--address", f"127.0.0.1:{7400 + NODES.index(n)}"] if role == "archive" else []),
            )[0]["request"]
            + "\n"
            for n in nodes
        )
    )
    by("admit", "--role", role, "--sync-timeout", "1s" if by.p else "0s", *f, "--out", r + ".t", r)
    for n in nodes:
        n("join", r + ".t")
    return nodes


def mesh(archives=3, *laptop_flags):
    lap = Node("lap", *laptop_flags)
    open(ROOT + "/phrase", "w").write(lap.j("init", "--name", "lap")[0]["recovery_phrase"])
    A = enrol(lap, "archive", [Node(f"a{i}", "--uplink", "1000mbit") for i in range(archives)])
    for n in A + [lap]:
        n.start()
    lap("sync")
    return lap, A


sys.excepthook = lambda *e: (sys.__excepthook__(*e), end(), os._exit(2))
FAULT = "--control" not in sys.argv
