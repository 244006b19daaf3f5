"""The reader gives back the files of the frozen archive, and of one that the real program has just made."""

import contextlib
import itertools
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
import unittest
from pathlib import Path

from blake3 import blake3

READER = Path(__file__).parents[1]
REPOSITORY = READER.parents[1]
VECTORS = REPOSITORY / "testing/vectors/frozen"
BLINDMESH = REPOSITORY / os.environ.get("BLINDMESH_PROGRAMS", "target/debug") / "blindmesh"
PATIENCE_S = 120
# A loopback address of this process's own. A port that the kernel had found free could be taken before its archive started.
ADDRESSES = (f"127.{1 + os.getpid() // 256 % 250}.{os.getpid() % 256}.250:{port}" for port in itertools.count(17_000))


def read(phrase, *arguments):
    """Runs the reader, and gives its exit code, its complaints and the files."""
    with tempfile.TemporaryDirectory() as out:
        command = [sys.executable, "-m", "blindmesh_reader", "--out", out, *arguments]
        done = subprocess.run(command, input=phrase, text=True, capture_output=True, cwd=READER)
        files = {str(path.relative_to(out)): path.read_bytes() for path in Path(out).rglob("*") if path.is_file()}
    return done.returncode, done.stderr, files


class FrozenArchive(unittest.TestCase):
    frozen = json.loads((VECTORS / "archive.json").read_text())

    def test_every_sound_file_comes_back_and_the_rotten_one_is_named(self):
        code, complaints, files = read(self.frozen["phrase"], VECTORS / "archive")
        found = {name: {"blake3": blake3(data).hexdigest(), "len": len(data)} for name, data in files.items()}
        self.assertEqual(found | {"gauge-7/rotten.txt": None}, self.frozen["files"])
        self.assertNotIn("gauge-7/rotten.txt", files)
        self.assertIn("gauge-7/rotten.txt was not written", complaints)
        self.assertEqual(code, 3)

    def test_the_last_life_of_a_gateway_wins_and_each_conflict_is_named(self):
        lives = json.loads((VECTORS / "lives.json").read_text())
        code, complaints, files = read(lives["phrase"], VECTORS / "lives")
        self.assertEqual({name: data.decode() for name, data in files.items()}, lives["files"])
        of_station, *of_names = complaints.splitlines()
        self.assertEqual([line.split()[0] for line in of_names], lives["conflicts"])
        self.assertIn("gauge-7 has two cards of the first release", of_station)
        self.assertEqual(code, 3)

    def test_a_second_folder_fills_a_hole_in_the_roster_of_the_first(self):
        with tempfile.TemporaryDirectory() as holed:
            twice = (VECTORS / "archive/data/files/roster").read_bytes()
            roster = bytearray(twice[: len(twice) // 2 - 4])
            roster[100] ^= 1
            Path(holed, "identity").mkdir()
            Path(holed, "identity/roster").write_bytes(roster)
            files = read(self.frozen["phrase"], holed, VECTORS / "archive")[2]
        self.assertEqual(files, read(self.frozen["phrase"], VECTORS / "archive")[2])

    def test_a_mistyped_producer_is_not_an_empty_dataset(self):
        code, complaints, _ = read(self.frozen["phrase"], "--producer", "gauge-8", VECTORS / "archive")
        self.assertEqual(code, 1)
        self.assertIn("no machine is called gauge-8", complaints)

    def test_another_phrase_reads_nothing(self):
        code, complaints, files = read("abandon " * 23 + "art", VECTORS / "archive")
        self.assertEqual((code, files), (1, {}))
        self.assertIn("no folder has the roster of this phrase's mesh", complaints)


class Mesh:
    """An admin, a second laptop, a gateway and three archives, as real processes on loopback."""

    def __init__(self, root, stack):
        self.root, self.stack = root, stack
        self.phrase = json.loads(self.run("ada", "init", "--name", "ada"))["recovery_phrase"]
        self.archives = ["archive-1", "archive-2", "archive-3"]
        for name in self.archives:
            self.admit(name, "archive", "--address", next(ADDRESSES))
        self.admit("bob", "analyst")
        self.admit("gauge", "gateway")
        for name in [*self.archives, "gauge"]:
            self.run(name, "join", root / "ticket")

    def admit(self, name, role, *flags):
        request = json.loads(self.run(name, "request", "--role", role, "--name", name, *flags))["request"]
        (self.root / "request").write_text(request)
        (self.root / "ticket").unlink(missing_ok=True)
        self.run("ada", "admit", "--role", role, "--out", self.root / "ticket", self.root / "request")

    def command(self, machine, *arguments):
        return [BLINDMESH, "--json", "--dir", self.root / machine, *arguments]

    def run(self, machine, *arguments, data=None):
        command = self.command(machine, *arguments)
        return subprocess.run(command, input=data, stdout=subprocess.PIPE, check=True, timeout=PATIENCE_S).stdout

    def start(self, machine, *flags):
        log = self.stack.enter_context(open(self.root / f"{machine}.log", "wb"))
        process = subprocess.Popen(self.command(machine, "run", *flags), stdout=log, stderr=log)
        self.stack.enter_context(process)
        self.stack.callback(process.terminate)
        return process

    def wait_until_saved(self, count):
        deadline = time.monotonic() + PATIENCE_S
        while len(self.run("gauge", "ls").splitlines()) < count:
            assert time.monotonic() < deadline, f"the gateway never saved {count} objects"
            time.sleep(0.05)


def fill(mesh):
    """Writes a backlog that a removal covers, versions, a file that grows and a retraction. Gives the files."""
    noise = random.Random(1).randbytes
    files = {"empty": b"", "one chunk": noise(65536), "2027/Gießen.raw": noise(1_000_000), "2027": b"not a folder"}
    files["rows.csv"] = "".join(f"{n},{n * n % 1999 / 120}\n" for n in range(9000)).encode() + noise(140_000)
    files["weir.jpg"] = (REPOSITORY / "testing/workloads/sensor/pictures/restarts.jpg").read_bytes()
    files["notes.txt"] = b"the second version"
    mesh.run("gauge", "put", "--name", "notes.txt", "-", data=b"the first version")
    for name, data in files.items():
        mesh.run("gauge", "put", "--name", name, "-", data=data)
    wrong = json.loads(mesh.run("gauge", "put", "--name", "notes.txt", "-", data=b"a mistake"))["id"]
    for archive in mesh.archives:
        mesh.start(archive)
    mesh.run("ada", "remove", "bob", "--yes")
    mesh.run("ada", "sync")

    log = mesh.root / "logger/level.csv"
    log.parent.mkdir()
    log.write_bytes(b"12:00,1.25\n")
    mesh.run("gauge", "sync")
    mesh.start("gauge", "--watch", log.parent, "--watch-interval", "50ms", "--watch-gather-for", "0s")
    mesh.wait_until_saved(len(files) + 3)
    with open(log, "ab") as file:
        file.write(b"12:15,1.31\n")
    mesh.wait_until_saved(len(files) + 4)
    mesh.run("gauge", "sync")
    mesh.run("ada", "sync")
    mesh.run("ada", "retract", wrong)
    for machine in ["ada", *mesh.archives]:
        mesh.run(machine, "sync")

    clashing = next(o for o in map(json.loads, mesh.run("ada", "ls").splitlines()) if o["name"] == "gauge/2027")
    files[f"2027~{clashing['id'][:8]}"] = files.pop("2027")
    return {f"gauge/{name}": data for name, data in (files | {"level.csv": log.read_bytes()}).items()}


class FreshArchive(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.root = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        with contextlib.ExitStack() as running:
            mesh = Mesh(cls.root, running)
            cls.phrase, cls.files = mesh.phrase, fill(mesh)

    def test_every_file_comes_back_from_one_archive(self):
        self.assertEqual(read(self.phrase, self.root / "archive-1"), (0, "", self.files))

    def test_a_second_archive_fills_the_holes_of_the_first(self):
        holed = shutil.copytree(self.root / "archive-2", self.root / "holed")
        for large in (holed / "data/large").iterdir():
            large.write_bytes(b"rot" + large.read_bytes()[3:])
        _, _, files = read(self.phrase, holed)
        self.assertEqual(self.files.keys() - files.keys(), {"gauge/2027/Gießen.raw"})
        self.assertEqual(read(self.phrase, holed, self.root / "archive-3")[2], self.files)


class LostVersion(unittest.TestCase):
    def complaints_after(self, is_followed):
        """A gateway's second version of a name rots before it is sent."""
        root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        with contextlib.ExitStack() as running:
            mesh = Mesh(root, running)
            for archive in mesh.archives:
                mesh.start(archive)
            mesh.run("gauge", "put", "--wait", "--name", "level", "-", data=b"older")
            mesh.run("gauge", "put", "--name", "level", "-", data=random.Random(1).randbytes(40_000))
            log = max((root / "gauge/data/outbox").glob("0*"))
            with open(log, "r+b") as file:
                file.seek(len(log.read_bytes().rstrip(b"\0")) - 20_000)
                file.write(b"rot")
            # Or the gateway would mend it.
            for parity in log.parent.glob("parity-*"):
                parity.unlink()
            if is_followed:
                mesh.run("gauge", "put", "--name", "other", "-", data=b"later")
            deadline = time.monotonic() + PATIENCE_S
            while not all(b"gateway_saved_lost" in mesh.run(archive, "status") for archive in mesh.archives):
                self.assertLess(time.monotonic(), deadline, "the loss is not reported")
                subprocess.run(mesh.command("gauge", "sync", "--timeout", "5s"), capture_output=True)
        code, complaints, files = read(mesh.phrase, *(root / archive for archive in mesh.archives))
        self.assertEqual((code, files["gauge/level"]), (3, b"older"))
        return complaints

    def test_a_loss_at_the_end_of_a_log_is_named(self):
        self.assertIn("gauge has lost the objects from", self.complaints_after(is_followed=False))

    def test_so_is_a_gap(self):
        self.assertIn("gauge has lost the objects from", self.complaints_after(is_followed=True))
