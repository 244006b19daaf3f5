"""A few histories: the fewest, from seed 0 on, in which every feature is switched on."""

import hashlib
import os
import unittest
from itertools import count
from pathlib import Path

from .__main__ import parse_options, run
from .features import OPTIONAL, WRITERS
from .history import draw, draw_harsh

PROGRAM = Path(os.environ.get("BLINDMESH_PROGRAMS", "target/debug"), "blindmesh").resolve()
FIRST_RELEASE = os.environ.get("BLINDMESH_OLD")


class Histories(unittest.TestCase):
    def test_every_answer_agrees_with_the_model(self):
        arguments = ["--program", str(PROGRAM), "--histories", str(_enough_for_every_feature())]
        arguments += ["--old-program", FIRST_RELEASE] if FIRST_RELEASE else []
        self.assertEqual(run(parse_options(arguments)), {})

    def test_an_archive_fetches_a_long_fork_without_pausing_at_each_batch(self):
        arguments = ["--program", str(PROGRAM), "--seed", "1932", "--features", "watch,s3,restores,busy,clones"]
        self.assertEqual(run(parse_options(arguments)), {})

    def test_rows_stay_listed_that_a_power_cut_or_the_default_watch_delete_takes(self):
        arguments = ["--program", str(PROGRAM), "--seed", "0", "--features", "put,lost_rows"]
        self.assertEqual(run(parse_options(arguments)), {})

    def test_a_seed_always_draws_the_same_steps(self):
        self.assertEqual(draw(7), draw(7, draw(7).features))

    def test_seeds_that_once_failed_are_drawn_as_they_were(self):
        plans = [tuple(draw(seed)) for seed in [*range(20), 1587, 1932, 500807, 501121, 501960]]
        self.assertEqual(hashlib.sha256(repr(plans).encode()).hexdigest()[:16], "30d9a4250792f7ea")

    def test_a_harsh_history_only_adds_features(self):
        self.assertEqual(draw_harsh(7).features[: len(draw(7).features)], draw(7).features)


def _enough_for_every_feature():
    unseen = {*WRITERS, *OPTIONAL}
    for seed in count():
        unseen -= set(draw(seed).features)
        if not unseen:
            return seed + 1
