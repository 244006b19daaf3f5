"""A script that must find all well never ends in silence."""

import unittest

from .results import UNREADY, ending, judge

NOT_SET_UP = [(2, "SETUP: no link", ""), (1, "", "Traceback"), (0, "LOST: it was sent first", ""), (-9, "", "")]


def result(how, should_be_well=True, is_last_try=False):
    return judge(ending(*how), how[1], should_be_well, True, is_last_try)[0]


class Races(unittest.TestCase):
    def test_a_settled_one_that_never_sets_up_fails(self):
        for how in NOT_SET_UP:
            self.assertEqual((result(how), result(how, is_last_try=True)), (UNREADY, "failed"))

    def test_a_settled_one_that_shows_its_bug_is_not_played_again(self):
        self.assertEqual(result((1, "BUG: a row is lost", "")), "failed")
        self.assertEqual(result((1, "BUG: a row is lost", "Traceback")), "failed")

    def test_that_of_an_open_bug_refuses_no_work(self):
        for how in [*NOT_SET_UP, (0, "MISSED: all is well", "")]:
            self.assertEqual(result(how, should_be_well=False, is_last_try=True), "skipped")
