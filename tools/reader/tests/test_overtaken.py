"""Objects that a more urgent log has overtaken leave no gap in any log."""

import unittest
from types import SimpleNamespace

from blindmesh_reader.batches import Waiting
from blindmesh_reader.losses import left_waiting, silent_last_batches

LOW = 2 << 56
TWO = Waiting(range(LOW, LOW + 2), 7, 2)


def batch(first, life=7, link=0, waiting=(), era=0):
    place = {"id": (first, life), "prev": (first - 1, life), "first": first, "end": first + 1, "ordinal": link}
    keying = {"capsule": bytes([life]), "first_link": link}
    return SimpleNamespace(**place, **keying, waiting=waiting, era=SimpleNamespace(id=era))


class Overtaken(unittest.TestCase):
    def test_the_last_batch_says_what_has_not_come(self):
        reading = batch(0, link=2, waiting=[TWO])
        self.assertEqual([*left_waiting([reading])], [(TWO.positions, TWO, False)])
        self.assertEqual([*left_waiting([reading, batch(LOW)])], [(range(LOW + 1, LOW + 2), TWO, False)])
        self.assertEqual([*left_waiting([reading, batch(LOW), batch(LOW + 1, link=1)])], [])

    def test_another_cards_object_does_not_take_its_place(self):
        batches = [batch(0, link=2, waiting=[TWO]), batch(LOW), batch(LOW + 1, life=8, link=1)]
        self.assertEqual([*left_waiting(batches)], [(range(LOW + 1, LOW + 2), TWO, True)])

    def test_an_earlier_releases_last_batch_leaves_a_doubt_once_its_card_is_gone(self):
        last = batch(0, link=2, waiting=None)
        self.assertEqual(silent_last_batches([last], False), [])
        self.assertEqual(silent_last_batches([last], True), [last])
        self.assertEqual(silent_last_batches([last, batch(2**40, life=8, era=1)], False), [last])
