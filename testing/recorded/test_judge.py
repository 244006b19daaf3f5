"""The judge can fail: each of many lies, told in a real record, must be caught."""

import unittest
from math import inf
from pathlib import Path

from .falsify import uncaught_lies
from .judge import Judge, load


class Falsified(unittest.TestCase):
    def test_every_lie_is_caught(self):
        self.assertEqual(uncaught_lies(load(Path(__file__).with_name("sample.jsonl.gz"))), [])


class Confirming(unittest.TestCase):
    def test_a_put_that_waits_confirms_all_before_it_but_what_a_budget_may_keep_from_the_link(self):
        def covers(way, id, who, size):
            write = {"who": who, "size": size, "id": "early", "way": "put", "t1": 1}
            write |= {"rotted": inf, "after_rot": [], "dropped": inf}
            return Judge.covers(None, {"way": way, "id": id, "t0": 2, "t1": 3}, write)

        self.assertFalse(covers("put --wait", "late", "budget", 70_000))
        self.assertTrue(covers("put --wait", "early", "budget", 70_000))
        self.assertTrue(covers("put --wait", "late", "budget", 20_000))
        self.assertTrue(covers("put --wait", "late", "plain", 70_000))
        self.assertTrue(covers("sync", None, "budget", 70_000))
