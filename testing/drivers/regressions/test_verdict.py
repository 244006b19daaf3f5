"""The rule that tells a regression from noise."""

import random
import unittest

from .verdict import MOST_ROUNDS, Comparison, Figure, Verdict


def verdict(before, after):
    """As compare_commits.py reaches it: round by round, for as long as the figure asks for more."""
    comparison = Comparison(Figure("wait_s"))
    for _ in range(MOST_ROUNDS):
        comparison.runs["before"].append(before())
        comparison.runs["after"].append(after())
        if not comparison.needs_more_runs():
            break
    return comparison.verdict()


def share_flagged(growth, noise):
    dice, trials = random.Random(0), 5_000
    verdicts = [
        verdict(lambda: dice.lognormvariate(0, noise), lambda: growth * dice.lognormvariate(0, noise)) for _ in range(trials)
    ]
    return verdicts.count(Verdict.WORSE) / trials


class VerdictTest(unittest.TestCase):
    def test_noise_alone_is_hardly_ever_called_worse(self):
        self.assertLess(share_flagged(growth=1, noise=0.5), 0.005)

    def test_a_fifth_more_is_found_through_noise_of_a_twentieth(self):
        self.assertGreater(share_flagged(growth=1.2, noise=0.05), 0.95)

    def test_a_steady_change_within_the_tolerance_is_not_remarked(self):
        self.assertIs(verdict(lambda: 100, lambda: 105), Verdict.SAME)

    def test_a_wait_that_never_ends_is_worse(self):
        self.assertIs(verdict(lambda: 100, lambda: float("inf")), Verdict.WORSE)

    def test_less_is_better(self):
        self.assertIs(verdict(lambda: 100, lambda: 50), Verdict.BETTER)
