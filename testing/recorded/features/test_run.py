"""One mild run with the newer features keeps every promise."""

import shutil
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from .. import REPOSITORY
from ..test_run import PROGRAM


class MildRun(unittest.TestCase):
    def test_a_failing_mesh_with_shares_keeps_every_promise(self):
        record = Path(tempfile.mkdtemp(prefix="recorded-"), "record.jsonl")
        arguments = ["4", record, "--program", PROGRAM, "--mild", "--seconds", "25", "--copies", "4"]
        command = [sys.executable, "-m", "testing.recorded.features", *arguments]
        run = subprocess.run(command, cwd=REPOSITORY, capture_output=True, text=True, start_new_session=True)
        self.assertEqual(
            run.returncode, 0, f"\n{run.stdout}{run.stderr}\nThe record and the logs are in {record.parent}"
        )
        shutil.rmtree(record.parent)
