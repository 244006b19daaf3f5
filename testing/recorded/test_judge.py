"""The judge can fail: each of many lies, told in a real record, must be caught."""

import unittest
from pathlib import Path
from types import SimpleNamespace

from .falsify import uncaught_lies
from .judge import load
from .judge_shares import in_its_share


class Falsified(unittest.TestCase):
    def test_every_lie_is_caught(self):
        self.assertEqual(uncaught_lies(load(Path(__file__).with_name("sample.jsonl.gz"))), [])

    def test_an_archive_owes_what_it_ends_with_unless_that_is_spare_or_makes_up_for_a_later_loss(self):
        disks = {"a1": ["own", "spare"], "a2": ["own", "spare", "other"], "a3": ["spare", "other"]}
        evidence = SimpleNamespace(
            copies=2,
            roles=dict.fromkeys(disks, "archive"),
            faults={who: [] for who in disks},
            of={"disk": [{"who": who, "held": held, "occasion": "end"} for who, held in disks.items()]},
            struck=lambda *_, but: False,
        )
        sync, writes = {"who": "a1", "t0": 50, "t1": 51}, [{"id": id} for id in ("own", "spare", "other")]
        self.assertEqual(in_its_share(evidence, sync, writes), [{"id": "own"}])
        evidence.faults["a2"].append({"kind": "wipe", "t0": 60, "t1": 61})
        self.assertEqual(in_its_share(evidence, sync, writes), [])
