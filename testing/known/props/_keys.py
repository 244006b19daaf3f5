"""A small mesh on loopback, driven through the command line alone. $BLINDMESH is the program.

`opened_by` uses the project's own Python reader (tools/reader), so it needs the checkout on PYTHONPATH.
"""

import atexit
import contextlib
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
os.environ.update(AWS_EC2_METADATA_DISABLED="true", NO_COLOR="1")
ROOT, NODES = Path(tempfile.mkdtemp(prefix="k")), []
FAULT = "--control" not in sys.argv
_ports = iter(range(10_000, 32_000))


@atexit.register
def clean_up():
    for node in NODES:
        node.stop(signal.SIGKILL)
    if not os.environ.get("KEEP"):
        shutil.rmtree(ROOT, ignore_errors=True)


sys.excepthook = lambda *error: (
    sys.__excepthook__(*error),
    clean_up(),
    print("could not set up", flush=True),
    os._exit(2),
)


class Node:
    def __init__(self, name, *flags, folder=None):
        self.name, self.dir, self.flags, self.process = name, ROOT / (folder or name), list(flags), None
        NODES.append(self)

    def __call__(self, *words, data=b"", ok=True, limit=120):
        run = subprocess.run(
            [PROGRAM, "--dir", self.dir, *map(str, words)], input=data, capture_output=True, timeout=limit
        )
        run.code, run.out, run.err = run.returncode, run.stdout, run.stderr.decode(errors="replace").strip()
        assert not ok or run.code == 0, (self.name, words, run.code, run.err)
        return run

    def json(self, *words, **how):
        return [json.loads(line) for line in self(*words, "--json", **how).out.splitlines()]

    def status(self):
        return self.json("status", ok=False)[0]

    def put(self, name, data, *flags):
        return self.json("put", *flags, "--name", name, "-", data=data)[0]["id"]

    def configure(self, text):
        with open(self.dir / "config.toml", "a") as file:
            file.write(text + "\n")

    def start(self):
        log = open(f"{self.dir}.log", "ab")
        command = [PROGRAM, "--dir", self.dir, "run", *map(str, self.flags)]
        self.process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        for _ in range(1500):
            with socket.socket(socket.AF_UNIX) as probe:
                if probe.connect_ex(str(self.dir / "run/socket")) == 0:
                    return self
            time.sleep(0.02)
        raise RuntimeError(f"{self.name} does not start")

    def stop(self, how=signal.SIGTERM):
        if self.process:
            self.process.send_signal(how)
            self.process.send_signal(signal.SIGCONT)
            self.process.wait()
            self.process = None


def port():
    """A port below those that the kernel hands out. It is free, since each script has its own network."""
    return next(_ports)


def enrol(admin, role, nodes, *flags, offline=False):
    requests = Path(f"{nodes[0].dir}.requests")
    place = lambda: ["--address", f"127.0.0.1:{port()}"] if role == "archive" else []
    requests.write_text(
        "".join(n.json("request", "--role", role, "--name", n.name, *place())[0]["request"] + "\n" for n in nodes)
    )
    admin(
        "admit",
        "--role",
        role,
        *(["--sync-timeout", "0s"] if offline else []),
        *flags,
        "--out",
        f"{requests}.ticket",
        requests,
    )
    for node in nodes:
        node("join", f"{requests}.ticket")
    return nodes if len(nodes) > 1 else nodes[0]


def mesh(count=3, *archive_flags):
    """The admin `ada`, which is stopped, and running archives."""
    ada = Node("ada")
    (ROOT / "phrase").write_text(ada.json("init", "--name", "ada")[0]["recovery_phrase"])
    archives = enrol(ada, "archive", [Node(f"a{n}", *archive_flags) for n in range(count)], offline=True)
    for archive in archives:
        archive.start()
    ada("sync")
    return ada, archives


def within(seconds, holds):
    end = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > end:
            return False
        time.sleep(0.2)
    return True


def verdict(failed, why):
    print(("FAIL: " if failed else "ok: ") + why)
    sys.exit(int(bool(failed)))


def opened_by(laptop, disks, ciphertext):
    """Name -> bytes, of all that the keys in the folder `laptop` open, by the seals in the folders `disks`, as FORMAT.md
    describes. `ciphertext` is the folder of an archive, of which only batches and bodies are used."""
    import cbor2

    from tools.reader.blindmesh_reader import batches, labels, objects
    from tools.reader.blindmesh_reader.capsules import Capsule, Note
    from tools.reader.blindmesh_reader.conventions import SEAL_BYTES, OpeningKey, Refused, digest
    from tools.reader.blindmesh_reader.folder import Folder
    from tools.reader.blindmesh_reader.handouts import Handout

    mesh_id = bytes.fromhex(json.loads((laptop / "identity/profile.json").read_text())["mesh"])
    own, folder = OpeningKey((laptop / "identity/opening.key").read_bytes()), lambda path: Folder(path, lambda *_: None)

    def each(parse, many):
        for one in many:
            try:
                yield parse(one)
            except Refused:
                pass

    entries = [payload for disk in [laptop, *disks] for _, payload, _ in folder(disk)._entries("keys", lambda *_: None)]
    if (laptop / "identity/envelopes").exists():
        entries += map(bytes.fromhex, (laptop / "identity/envelopes").read_text().split())
    notes = list(each(lambda it: Note(mesh_id, it), entries))
    secret = lambda it: (
        it.generation,
        OpeningKey(own.open(digest("envelope", mesh_id, it.generation + it.subject), it.payload)),
    )
    generations = dict(each(secret, (it for it in notes if it.is_envelope)))

    # A reader seal follows its capsule's id in a key log, and the rest of its capsule in an outbox.
    files, chains = [path.read_bytes() for disk in [laptop, *disks] for path in disk.rglob("*") if path.is_file()], {}
    handouts = list(each(lambda it: Handout(mesh_id, it), entries))
    for data in set(folder(ciphertext).capsules()):
        for known in each(lambda it: Capsule(mesh_id, it), [data]):
            bare = data[: len(data) - SEAL_BYTES * len(known.reader_seals)]
            after = (piece for file in files for mark in (bare, known.id) for piece in file.split(mark)[1:])
            copies = {bare + piece[: SEAL_BYTES * len(known.readers)] for piece in after}
            tries = [(it, reader) for it in each(lambda it: Capsule(mesh_id, it), copies) for reader in it.readers]
            found = list(each(lambda it: it[0].open_for(it[1], generations.get(it[1], own)), tries))
            for note in (it for it in notes if not it.is_envelope and it.subject == known.id):
                found += note.chains(known, generations, own)
            found += each(lambda it: known.chain(it.open(own)), (it for it in handouts if it.capsule == known.id))
            chains.update((known.id, chain) for chain in found)

    # Each object that opens may be a librarian's sheet, with the keys of others in it.
    shut, opened, loose = [], {}, set()
    for data, place in folder(ciphertext).batches():
        batch = batches.read_batch(mesh_id, data)
        if isinstance(batch, batches.Batch) and place:
            place, offset = folder(ciphertext).large(batch.id) if batch.is_large else place, 0
            for item, key in zip(batch.items, next(each(batch.keys, [chains]), [None] * batch.count)):
                shut.append((batch.producer, item, place.path, place.offset + offset, key))
                offset += item.size

    def read(producer, item, path, offset, key):
        bound = objects.bind(key, mesh_id, producer)
        label = labels.open_label(bound, item.id, item.label, item.label_version)
        with open(path, "rb") as file:
            file.seek(offset)
            return label.name, b"".join(objects.plaintext(bound, item, label, file))

    def keys_in(value):
        if isinstance(value, bytes) and len(value) % 32 == 0:
            yield from (value[at : at + 32] for at in range(0, len(value), 32))
        for inner in value.values() if isinstance(value, dict) else value if isinstance(value, list) else []:
            yield from keys_in(inner)

    while True:
        before = len(loose)
        for entry in list(shut):
            for name, data in each(lambda key: read(*entry[:4], key), [entry[4]] if entry[4] else list(loose)):
                shut.remove(entry)
                opened[name] = data
                with contextlib.suppress(Exception):
                    loose.update(keys_in(cbor2.loads(data[1:])) if name == "library" else [])
                break
        if len(loose) == before:
            return opened


def copy_of(node, name):
    """The folder of a node as a thief takes it."""
    shutil.rmtree(ROOT / name, ignore_errors=True)
    subprocess.run(["cp", "-a", node.dir, ROOT / name], stderr=subprocess.DEVNULL)
    return ROOT / name


def left_to_do(archives):
    """How many capsules the archives have yet to rewrap, and to erase."""
    access = [archive.status()["access"] for archive in archives]
    return sum(it["to_rewrap"] for it in access), sum(it["to_erase"] for it in access)
