"""The judge can fail: each of many lies, told in a real record, must be caught."""

import unittest
from pathlib import Path

from .falsify import uncaught_lies
from .judge import load


class Falsified(unittest.TestCase):
    def test_every_lie_is_caught(self):
        self.assertEqual(uncaught_lies(load(Path(__file__).with_name("sample.jsonl.gz"))), [])
