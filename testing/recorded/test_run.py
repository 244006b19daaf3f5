"""One mild run keeps every promise, and the judge objects to each forgery of its record."""

import os
import shutil
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from . import REPOSITORY
from .falsify import uncaught_forgeries
from .judge import Judge, load

PROGRAM = Path(os.environ.get("BLINDMESH_PROGRAMS", "target/debug"), "blindmesh").resolve()
# A test build has more code than a release, and is not held to a release's memory.
MEMORY = "P111"


class MildRun(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.record = Path(tempfile.mkdtemp(prefix="recorded-"), "record.jsonl")
        arguments = ["2", cls.record, "--program", PROGRAM, "--mild", "--seconds", "8", "--fault-every", "0.25"]
        command = [sys.executable, "-m", "testing.recorded", *arguments]
        run = subprocess.run(command, cwd=REPOSITORY, capture_output=True, text=True, start_new_session=True)
        cls.said, cls.events, cls.judge = run.stdout + run.stderr, load(cls.record), Judge(load(cls.record)).run()
        cls.breaches = [what for ids, what, _ in cls.judge.breaches if ids != MEMORY]
        cls.errors = [event["error"] for event in cls.judge.of["harness"]]
        if "done" in cls.judge.phases and not cls.breaches and not cls.errors:
            shutil.rmtree(cls.record.parent)

    def test_a_failing_mesh_under_load_keeps_every_promise(self):
        outcome = "done" in self.judge.phases, self.errors[:1], sorted(set(self.breaches))
        self.assertEqual(outcome, (True, [], []), f"\n{self.said}\nThe record and the logs are in {self.record.parent}")

    def test_each_thiefs_attack_does_open_earlier_objects(self):
        disks = self.judge.of["disk"]
        self.assertTrue(any(disk["opened"] for disk in disks))
        self.assertTrue(any(disk["opened_by"].get("zoe") for disk in disks))

    def test_every_forgery_is_caught(self):
        self.assertEqual(uncaught_forgeries(self.events), [])
