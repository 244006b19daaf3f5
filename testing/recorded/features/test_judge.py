"""Each check of the judge can fail."""

import unittest
from pathlib import Path

from ..judge import load
from .falsify import unproved_checks


class Falsified(unittest.TestCase):
    def test_every_check_catches_a_forgery(self):
        self.assertEqual(unproved_checks(load(Path(__file__).with_name("sample.jsonl.gz"))), [])
