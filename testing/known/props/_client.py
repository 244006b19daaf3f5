"""What the scripts about clients share."""

import json
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

from _mesh import LOGGER, PROGRAM, ROOT, RUNNING, bm, port, start

# A script that fails by itself has shown nothing.
sys.excepthook = lambda *error: (sys.__excepthook__(*error), sys.exit(2))

QUICK = ("--watch", LOGGER, "--watch-interval", "100ms", "--watch-gather-for", "0s")


def log(name, text, mode="ab"):
    (LOGGER / name).parent.mkdir(parents=True, exist_ok=True)
    with open(LOGGER / name, mode) as file:
        file.write(text if isinstance(text, bytes) else text.encode())


def put(name, data, node="gauge", wait=True):
    flags = ["--wait"] if wait else []
    return json.loads(bm(node, "put", "--json", *flags, "--name", name, "-", data=data).stdout)["id"]


def names(*words, node="ada"):
    """The names that `ls` gives, and how it ended."""
    run = bm(node, "ls", "--names", "--json", *words, check=False)
    return [json.loads(line)["name"] for line in run.stdout.splitlines()], run


def start_s3(node="ada", *flags):
    """Starts the node with S3 on loopback. Returns its address and its two keys."""
    number = port()
    start(node, "--s3", number, *flags)
    keys = json.loads(bm(node, "s3-credentials", "--json").stdout)
    return f"127.0.0.1:{number}", keys["access_key"], keys["secret_key"]


def duck(address, key, secret):
    import duckdb
    import duckdb_extension_httpfs

    database = duckdb.connect(config={"autoinstall_known_extensions": False})
    database.sql(f"LOAD '{next(Path(duckdb_extension_httpfs.__file__).parent.rglob('*.duckdb_extension'))}'")
    database.sql(
        f"CREATE SECRET (TYPE s3, KEY_ID '{key}', SECRET '{secret}', ENDPOINT '{address}', URL_STYLE 'path', USE_SSL false)"
    )
    return database


class Follower:
    """`tail --follow --json`, with all that it has printed."""

    def __init__(self, pattern, *flags, node="ada"):
        command = [PROGRAM, "--dir", ROOT / node, "tail", "--follow", "--json", *flags, "--", pattern]
        pipe = subprocess.PIPE
        self.process = RUNNING[self] = subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=pipe, stderr=pipe, text=True
        )
        self.lines, self.warnings = [], []
        self.threads = [
            threading.Thread(
                target=lambda: [self.lines.append(json.loads(it)) for it in self.process.stdout if it.endswith("\n")],
                daemon=True,
            ),
            threading.Thread(
                target=lambda: [self.warnings.append(it.strip()) for it in self.process.stderr], daemon=True
            ),
        ]
        for thread in self.threads:
            thread.start()

    def rows(self):
        return [line["row"] for line in self.lines if line["ended"]]

    def stop(self, how=signal.SIGTERM, after=1.0):
        time.sleep(after)
        RUNNING.pop(self).send_signal(how)
        self.process.wait()
        for thread in self.threads:
            thread.join()
        return self
