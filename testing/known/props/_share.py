"""A mesh with shares, in a network and process namespace of its own, driven through the command line alone.

Needs root (for unshare) and $BLINDMESH. A script exits 1 while its bug is there, 0 if not, and 2 if it could not set
up.
"""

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
if not os.environ.get("IN_NS"):
    os.execvpe(
        "unshare",
        ["unshare", "-npf", "--kill-child", "--mount-proc", sys.executable, "-B", "-u", *sys.argv],
        os.environ | {"IN_NS": "1"},
    )
sp.run(["ip", "link", "set", "lo", "up"], check=True)
ROOT, NODES, T0 = tempfile.mkdtemp(prefix="t"), [], time.time()
FAULT = "--control" not in sys.argv


def end():
    for n in NODES:
        n.stop(9)
    if os.environ.get("KEEP"):
        print("kept", ROOT, file=sys.stderr)
    else:
        shutil.rmtree(ROOT, ignore_errors=True)


atexit.register(end)
sys.excepthook = lambda *e: (sys.__excepthook__(*e), end(), os._exit(2))


def say(*words):
    print(f"[{time.time() - T0:5.1f}]", *words, flush=True)


class Node:
    def __init__(s, name, *flags, ask=()):
        s.name, s.dir, s.flags, s.ask, s.p = name, f"{ROOT}/{name}", list(flags), list(ask), None
        s.port = 7400 + len(NODES)
        NODES.append(s)

    def __repr__(s):
        return s.name

    def __call__(s, *w, data=b"", ok=True, limit=90):
        try:
            r = sp.run([BIN, "--dir", s.dir, *map(str, w)], input=data, capture_output=True, timeout=limit)
        except sp.TimeoutExpired as e:
            r = sp.CompletedProcess(w, "timeout", e.stdout or b"", e.stderr or b"")
        r.rc, r.out, r.err = r.returncode, r.stdout, r.stderr.decode(errors="replace").strip()
        assert not ok or r.rc == 0, (s.name, w, r.rc, r.err)
        return r

    def j(s, *w, **k):
        return [json.loads(line) for line in s(*w, "--json", **k).out.splitlines()]

    def status(s):
        return s.j("status", ok=False)[0]

    def held(s):
        return s.status()["objects"]["held"]

    def ids(s):
        return {o["id"] for o in s.j("ls", "--objects", ok=False) if o["held"]}

    def alerts(s):
        return [a["code"] for a in s.status()["alerts"]]

    def put(s, name, data, *f, **k):
        return s.j("put", *f, "--name", name, "-", data=data, **k)[0]["id"]

    def start(s):
        log = open(s.dir + ".log", "ab")
        s.p = sp.Popen([BIN, "--dir", s.dir, "run", *s.flags], stdin=sp.DEVNULL, stdout=log, stderr=log)
        for _ in range(1500):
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

    def wipe(s):
        shutil.rmtree(s.dir + "/data")

    def image(s):
        to = tempfile.mkdtemp(dir=ROOT) + "/image"
        shutil.copytree(s.dir, to, ignore=shutil.ignore_patterns("*sock*"))
        return to

    def restore(s, image):
        shutil.rmtree(s.dir)
        shutil.copytree(image, s.dir)


def archive(name, room="1GB", listens=True, ask=(), flags=()):
    n = Node(name, "--uplink", "1000mbit", *flags, ask=[*ask, *(["--room", room] if room else [])])
    n.listens = listens
    if listens:
        n.ask += ["--address", f"127.0.0.1:{n.port}"]
    return n


def enrol(by, role, nodes, *f):
    r = f"{ROOT}/{nodes[0].name}.req"
    open(r, "w").write(
        "".join(n.j("request", "--role", role, "--name", n.name, *n.ask)[0]["request"] + "\n" for n in nodes)
    )
    by("admit", "--role", role, "--sync-timeout", "3s" if any(n.p for n in NODES) else "0s", *f, "--out", r + ".t", r)
    for n in nodes:
        n("join", r + ".t")
    return nodes


def mesh(archives, copies, gateways=("gauge",)):
    """The admin `lap` and the archives, all running, and gateways that are stopped."""
    lap = Node("lap")
    open(ROOT + "/phrase", "w").write(lap.j("init", "--name", "lap")[0]["recovery_phrase"])
    if copies:
        lap("copies", copies, "--yes", "--sync-timeout", "0s")
    enrol(lap, "archive", archives)
    G = enrol(lap, "gateway", [Node(g) for g in gateways])
    for n in archives + [lap]:
        n.start()
    settle(lap, archives)
    return lap, G


def within(seconds, holds, pause=0.3):
    until = time.time() + seconds
    while not holds():
        if time.time() > until:
            return False
        time.sleep(pause)
    return True


def settle(lap, archives):
    lap("sync")
    digest = lap.status()["roster"]["digest"]
    ready = lambda s: (s["state"] == "ready" or "awaits_list" in s) and s["roster"]["digest"] == digest
    assert within(60, lambda: all(ready(a.status()) for a in archives if a.p)), "the archives do not settle"


def analyst(lap, name, *flags):
    [n] = enrol(lap, "analyst", [Node(name, *flags)])
    lap("sync")
    return n


def holders(archives, id):
    return [a for a in archives if a.p and id in a.ids()]


def verdict(failed, why):
    print(("FAIL: " if failed else "ok: ") + why)
    sys.exit(int(bool(failed)))


def mesh_with_a_small_first_keeper(fill, gateways=("gauge", "other")):
    """`small` is the only fast archive, so every gateway calls it first. With `fill`, the station `other` uses up its room."""
    A = [archive("small", room="1MB" if fill else "1GB", ask=["--fast"])] + [archive(f"big{i}") for i in range(4)]
    lap, G = mesh(A, 3, gateways)
    for n in range(22):
        G[-1].put(f"x{n}", os.urandom(60_000), "--wait")
    return lap, A, G


def mesh_with_homes(gateways=("gauge",), flags=()):
    """Four small rented archives with addresses, and three large home servers that only dial. The homes keep every station."""
    rented = [archive(f"rented{i}", room="20MB", flags=flags) for i in range(4)]
    homes = [archive(f"home{i}", room="100TB", listens=False, ask=["--sleeps"], flags=flags) for i in range(3)]
    lap, G = mesh(rented + homes, 3, gateways)
    return lap, rented, homes, G


def retire(lap, archives, leaving):
    """As the handbook says."""
    for a in leaving:
        lap("drain", a.name, "--wait", "--timeout", "60s")
        lap("remove", a.name, "--not-stolen", "--yes")
        settle(lap, [b for b in archives if b is not a])
        a.stop()
        archives.remove(a)
