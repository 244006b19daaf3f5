"""The reader gives what `recover read` gives, from a folder that is damaged."""

import contextlib
import random
import subprocess
import tempfile
import unittest
from pathlib import Path

from .test_folders import PATIENCE_S, Mesh, read
from .test_watched import wait_until


class Damage(unittest.TestCase):
    def setUp(self):
        """A log of three parts, which do not compress, on an archive that has stopped."""
        self.root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.parts = [random.Random(seed).randbytes(20_000).hex().encode() + b"\n" for seed in range(3)]
        log = self.root / "logger/level.csv"
        log.parent.mkdir()
        with contextlib.ExitStack() as running:
            self.mesh = Mesh(self.root, running)
            for archive in self.mesh.archives:
                self.mesh.start(archive)
            self.mesh.start("gauge", "--watch", log.parent, "--watch-logs", "*.csv", "--watch-gather-for", "0s")
            wait_until(lambda: b"running" in (self.root / "gauge.log").read_bytes())
            for part in self.parts:
                with open(log, "ab", buffering=0) as file:
                    file.write(part)
                self.mesh.run("gauge", "sync")
            self.mesh.run("archive-1", "sync")
        self.folder = self.root / "archive-1"
        (self.segment,) = (self.folder / "data/segments").iterdir()

    def read_by_both(self):
        out, phrase = self.root / "out", self.root / "phrase"
        phrase.write_text(self.mesh.phrase)
        words = ["recover", "read", "--stale", "--from", self.folder, "-o", out, "--phrase-file", phrase]
        theirs = subprocess.run(self.mesh.command("ada", *words), capture_output=True, timeout=PATIENCE_S)
        code, _, files = read(self.mesh.phrase, self.folder)
        self.assertEqual((code, theirs.returncode), (3, 3))
        self.assertEqual(files, {str(it.relative_to(out)): it.read_bytes() for it in out.rglob("*") if it.is_file()})
        return files

    def test_the_parts_on_both_sides_of_a_rotten_one_are_written(self):
        data = bytearray(self.segment.read_bytes())
        data[len(data.rstrip(b"\0")) // 2] ^= 1
        self.segment.write_bytes(data)
        first, _, last = self.parts
        pieces = {"gauge/level.csv@bytes-0-40000": first, "gauge/level.csv@bytes-80002-120002": last}
        self.assertEqual(self.read_by_both(), pieces)

    def test_an_announced_write_is_missed_when_its_segment_is_gone(self):
        self.segment.unlink()
        self.assertEqual(self.read_by_both(), {})
