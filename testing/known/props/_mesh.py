"""A small mesh on loopback, driven through the command line alone. $BLINDMESH is the program.

A script exits 1 while its fault is there, 0 once it is gone, and 2 if it could not set up.
"""

import atexit
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

PROGRAM = os.environ.get("BLINDMESH", "target/release/blindmesh")
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
ROOT, RUNNING = Path(tempfile.mkdtemp()), {}
LOGGER = ROOT / "logger"
LOGGER.mkdir()
# With --control, a script that reads FAULT leaves its trigger out, and must pass.
FAULT = "--control" not in sys.argv
_ports = iter(range(10_000, 32_000))


@atexit.register
def clean_up():
    for process in RUNNING.values():
        process.kill()
        process.wait()
    shutil.rmtree(ROOT, ignore_errors=True)


def bm(node, *words, check=True, data=b"", timeout=200):
    run = subprocess.run(
        [PROGRAM, "--dir", ROOT / node, *map(str, words)], input=data, capture_output=True, timeout=timeout
    )
    if check and run.returncode:
        print("set-up failed:", node, words, run.stderr.decode(errors="replace")[-400:])
        sys.exit(2)
    return run


def status(node):
    return json.loads(bm(node, "status", "--json", check=False).stdout)


def port():
    """A port below those that the kernel hands out. It is free, since each script has its own network."""
    return next(_ports)


def start(node, *flags, env=None):
    log = open(ROOT / f"{node}.log", "ab")
    command = [PROGRAM, "--dir", ROOT / node, "run", *map(str, flags)]
    RUNNING[node] = subprocess.Popen(command, env=os.environ | (env or {}), stdout=subprocess.DEVNULL, stderr=log)
    while RUNNING[node].poll() is None and not _answers(node):
        time.sleep(0.05)
    time.sleep(0.3)


def _answers(node):
    """A node that was killed has left its socket behind, so the file alone proves nothing."""
    with socket.socket(socket.AF_UNIX) as probe:
        return probe.connect_ex(str(ROOT / node / "run/socket")) == 0


def stop(node, how=signal.SIGTERM):
    process = RUNNING.pop(node)
    process.send_signal(how)
    process.wait()


def enrol(role, names, *flags, room=None):
    def request(index, name):
        place = ["--address", f"127.0.0.1:{port()}", "--site", f"site-{index % 3}"] if role == "archive" else []
        place += ["--room", room] if room else []
        return json.loads(bm(name, "request", "--role", role, "--name", name, "--json", *place).stdout)["request"]

    (ROOT / "requests").write_text("".join(request(*each) + "\n" for each in enumerate(names)))
    ticket = ROOT / f"{names[0]}.ticket"
    bm("ada", "admit", "--role", role, *flags, "--out", ticket, ROOT / "requests")
    for name in names:
        bm(name, "join", ticket)


def mesh(gateways=("gauge",), archives=3, room=None):
    """The laptop `ada`, gateways that are stopped, and running archives, whose names it returns."""
    names = [f"a{n + 1}" for n in range(archives)]
    (ROOT / "phrase").write_text(json.loads(bm("ada", "init", "--name", "ada", "--json").stdout)["recovery_phrase"])
    enrol("archive", names, room=room)
    enrol("gateway", gateways)
    for name in names:
        start(name)
    return names


def settle(seconds=1.2, node="gauge"):
    time.sleep(seconds)
    bm(node, "sync")


def sent(node="gauge"):
    return status(node)["link"]["sent"]


def within(seconds, holds):
    end = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > end:
            return False
        time.sleep(0.2)
    return True


def serve_s3(node="ada", read_timeout=60):
    """Starts the node with S3, and returns a client that does not retry."""
    import boto3
    from botocore.config import Config

    number = port()
    start(node, "--s3", number)
    keys = json.loads(bm(node, "s3-credentials", "--json").stdout)
    return boto3.client(
        "s3",
        endpoint_url=f"http://127.0.0.1:{number}",
        region_name="us-east-1",
        aws_access_key_id=keys["access_key"],
        aws_secret_access_key=keys["secret_key"],
        config=Config(retries={"total_max_attempts": 1}, read_timeout=read_timeout),
    )


def s3_get(s3, key):
    """The bytes, or else the status."""
    try:
        return s3.get_object(Bucket="blindmesh", Key=key)["Body"].read()
    except s3.exceptions.ClientError as error:
        return error.response["ResponseMetadata"]["HTTPStatusCode"]


def radio(rtt_ms, bits_per_s):
    """A shaped link that is up. Returns its address for --proxy, and a function that takes "up" or "down"."""
    command = [Path(PROGRAM).with_name("blindmesh-shaper"), f"{rtt_ms}ms,{bits_per_s}"]
    shaper = RUNNING[object()] = subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1
    )
    address = shaper.stdout.readline().strip()

    def link(state):
        print(state, file=shaper.stdin)
        shaper.stdout.readline()

    link("up")
    return f"socks5://{address}", link


def rows(first, count, seed=1):
    draw, level, warm = random.Random(seed * 1_000_003 + first), 1200, 9.0
    for i in range(first, first + count):
        level += draw.randint(-3, 3)
        warm += draw.uniform(-0.05, 0.05)
        at = time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(1_780_000_000 + 300 * i))
        yield at, i, level, round(warm, 2), round(12.6 + draw.uniform(-0.1, 0.1), 2)


def csv(first, count):
    return "".join(",".join(map(str, row)) + "\n" for row in rows(first, count))


def mirrored_rows(prefix):
    """Every line of every file that `get -r` gives, and how it ended."""
    folder = Path(tempfile.mkdtemp(dir=ROOT))
    run = bm("ada", "get", "-r", prefix, "-o", folder, check=False)
    return [line for path in folder.rglob("*") if path.is_file() for line in path.read_text().splitlines()], run


def verdict(failed, why):
    print(("FAIL: " if failed else "ok: ") + why)
    sys.exit(int(bool(failed)))
