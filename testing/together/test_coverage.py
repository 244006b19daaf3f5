"""No command or flag escapes the histories without a reason."""

import unittest

from .coverage import drawn, excused, offered
from .test_histories import PROGRAM


class Coverage(unittest.TestCase):
    def test_every_command_and_flag_is_drawn_or_listed_with_a_reason(self):
        advice = "Draw these in testing/together/features, or say in testing/together/coverage.py why not."
        self.assertEqual(sorted(offered(PROGRAM) - drawn() - excused()), [], advice)

    def test_nothing_is_listed_that_the_program_lacks(self):
        self.assertEqual(sorted((drawn() | excused()) - offered(PROGRAM)), [])

    def test_no_flag_is_both_drawn_and_excused(self):
        self.assertEqual(sorted(use for use in drawn() & excused() if " --" in use), [])
