"""What the scripts about laptops that fetch only part of a history share."""

import io
import json
import os
import shutil
import tarfile
import time

from _mesh import LOGGER, ROOT, bm, enrol, status, within

WATCH = ("--watch", LOGGER, "--watch-interval", "50ms", "--watch-gather-for", "0s")


def put_many(folder, count, size=20, node="gauge", wait=True):
    """Saves so many small files, as the rest of a station's history."""
    stream = io.BytesIO()
    with tarfile.open(fileobj=stream, mode="w") as tar:
        for number in range(count):
            entry = tarfile.TarInfo(f"{folder}/{number:05}.dat")
            entry.size, entry.mtime = size, int(time.time())
            tar.addfile(entry, io.BytesIO(os.urandom(size)))
    bm(node, "put", "--tar", *(["--wait"] if wait else []), "-", data=stream.getvalue())


def put(name, data, *flags, node="gauge"):
    return json.loads(bm(node, "put", "--json", "--name", name, *flags, "-", data=data).stdout)["id"]


def append(name, text):
    (LOGGER / name).parent.mkdir(parents=True, exist_ok=True)
    with open(LOGGER / name, "ab") as file:
        file.write(text if isinstance(text, bytes) else text.encode())


def append_unsent(name, text, node="gauge"):
    """Adds rows while the link is down, and waits until they are saved."""
    before = status(node)["objects"]["unreplicated"]
    append(name, text)
    within(10, lambda: status(node)["objects"]["unreplicated"] > before)


def laptop(name, keep=None, admin=False):
    enrol("analyst", [name], *(["--admin"] if admin else []))
    if keep:
        with open(ROOT / name / "config.toml", "a") as config:
            config.write(f'\nkeep = "{keep}"\n')
    bm("ada", "sync")
    bm(name, "sync")


def lines(node, *words):
    return [json.loads(line) for line in bm(node, *words, "--json", check=False).stdout.splitlines()]


def copy_folder(source, target):
    shutil.rmtree(ROOT / target, ignore_errors=True)
    shutil.copytree(ROOT / source, ROOT / target, ignore=shutil.ignore_patterns("socket"))


def said(run):
    return f"exit {run.returncode}, {len(run.stdout)} bytes" + (
        f", {run.stderr.decode(errors='replace').strip()!r}" if run.stderr else ", no warning"
    )
