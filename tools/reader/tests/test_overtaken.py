"""Objects that a more urgent log has overtaken leave no gap in any log."""

import unittest
from types import SimpleNamespace

from blindmesh_reader.losses import overtaken

LOW = 2 << 56


def batch(first, ordinal, outbox_start=0):
    return SimpleNamespace(first=first, end=first + 1, count=1, ordinal=ordinal, outbox_start=outbox_start)


class Overtaken(unittest.TestCase):
    def test_ordinals_count_what_has_not_come(self):
        self.assertEqual(overtaken([batch(LOW, 0, LOW), batch(0, 2)]), 1)
        self.assertEqual(overtaken([batch(0, 2)]), 2)

    def test_neither_a_gap_in_a_log_nor_a_new_card_counts(self):
        self.assertEqual(overtaken([batch(LOW, 0, LOW), batch(1, 2), batch(2**40, 2**40, 2**40)]), 0)
