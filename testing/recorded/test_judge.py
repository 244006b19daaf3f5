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
        def covers(way, id, who, size, key="noise 1", said="Held back or awaiting the budget"):
            write = {"who": who, "size": size, "id": "early", "way": "put", "t1": 1, "key": key}
            write |= {"rotted": inf, "after_rot": [], "dropped": inf}
            return Judge.covers(None, {"way": way, "id": id, "t0": 2, "t1": 3, "said": said}, write)

        self.assertFalse(covers("put --wait", "late", "budget", 70_000))
        self.assertTrue(covers("put --wait", "early", "budget", 70_000))
        self.assertTrue(covers("put --wait", "late", "budget", 20_000))
        self.assertTrue(covers("put --wait", "late", "plain", 70_000))
        self.assertTrue(covers("put --wait", "late", "budget", 70_000, key="rows 1"))
        self.assertTrue(covers("put --wait", "late", "budget", 70_000, said=""))
        self.assertTrue(covers("sync", None, "budget", 70_000))


class OutlivingACard(unittest.TestCase):
    """`logger1` watches a folder on another disk. What it is given by `put` is on its card alone."""

    PUT_BACK = {"kind": "rollback", "at": 20, "back_to": 5}
    ROT = {"kind": "card-rot"}

    def judged(self, way, fault, synced_at):
        write = {"k": "write", "name": "logger1/a", "way": way, "size": 1, "t0": 10, "t1": 11}
        events = [
            {"k": "mesh", "roles": {"logger1": "gateway"}},
            {"k": "phase", "phase": "healed", "t0": 30},
            write | {"id": None if way == "watch" else "a"},
            {"k": "fault", "t0": 20, "t1": 21} | fault,
            {"k": "confirm", "way": "sync", "code": 0, "t0": synced_at - 1, "t1": synced_at},
        ]
        return Judge([event | {"who": "logger1"} for event in events]).writes["logger1/a"][0]

    def test_a_later_sync_does_not_confirm_a_put_that_went_with_its_card(self):
        for fault in (self.PUT_BACK, self.ROT):
            with self.subTest(fault):
                self.assertEqual(self.judged("put", fault, 40)["safe"], inf)

    def test_it_does_confirm_a_watched_row(self):
        for fault in (self.PUT_BACK, self.ROT):
            write = self.judged("watch", fault, 40)
            self.assertEqual((write["safe"], write["dropped"]), (40, inf))

    def test_a_put_that_was_replicated_before_the_fault_is_still_owed(self):
        for fault in (self.PUT_BACK, self.ROT):
            self.assertEqual(self.judged("put", fault, 15)["safe"], 15)

    def test_so_is_one_that_the_card_still_has(self):
        for fault in (self.PUT_BACK | {"back_to": 12}, {"kind": "power", "at": 20}):
            write = self.judged("put", fault, 40)
            self.assertEqual((write["safe"], write["dropped"]), (40, inf))
