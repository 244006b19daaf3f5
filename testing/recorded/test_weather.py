"""Which faults excuse a refusal, and which do not."""

import unittest

from .weather import RECOVERY_S, Weather

READ = {"who": "ada", "t0": 100, "t1": 101}


def weather(archives, *faults):
    return Weather([{"t0": 90, "t1": 110} | it for it in faults], [f"a{n}" for n in range(archives)], archives)


def killed(count):
    return [{"who": f"a{n}", "kind": "kill"} for n in range(count)]


class Quorum(unittest.TestCase):
    def test_as_many_may_be_dark_as_the_design_says(self):
        for archives, dark in (7, 2), (9, 3), (30, 13):
            self.assertTrue(weather(archives, *killed(dark)).has_quorum(READ))
            self.assertFalse(weather(archives, *killed(dark + 1)).has_quorum(READ))
            self.assertEqual(weather(archives, *killed(dark)).has_a_holder(READ), dark == 2)

    def test_only_the_small_side_of_a_split_is_excused(self):
        for side, has_quorum in (["a0", "a1"], True), (["a0", "a1", "ada"], False), (["ben"], True):
            self.assertEqual(weather(7, {"who": "mesh", "kind": "split", "side": side}).has_quorum(READ), has_quorum)

    def test_a_machines_own_fault_excuses_it_until_it_has_recovered(self):
        for end, has_quorum in (99, False), (99 - RECOVERY_S, True):
            self.assertEqual(weather(7, {"who": "ada", "kind": "cut", "t1": end}).has_quorum(READ), has_quorum)

    def test_a_wrong_clock_or_a_few_broken_links_excuse_nothing(self):
        for fault in {"kind": "clock"}, {"kind": "partition", "others": ["a0", "a1"]}:
            self.assertTrue(weather(7, {"who": "ada"} | fault).has_quorum(READ))
