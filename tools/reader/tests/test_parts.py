"""Parts that disagree, which only a gateway that was restored from an image makes, and files with gaps."""

import unittest
from dataclasses import dataclass

from blindmesh_reader.dataset import _has_all_that_came, _unbroken_line
from blindmesh_reader.labels import Label, Part


@dataclass
class Saved:
    text: str
    label: Label
    hidden: bool = False

    def end(self):
        return self.label.part.offset + len(self.text)

    def sound_place(self):
        return "anywhere"

    def plaintext(self, _):
        yield self.text.encode()


def save(*parts):
    """Each part is `(offset, text)`, in the order of saving."""
    return [Saved(text, Label(time, None, Part(1, offset), None, "log")) for time, (offset, text) in enumerate(parts)]


def read(*parts):
    saved = save(*parts)
    return "".join(part.text for part in _unbroken_line(saved, max(part.end() for part in saved)))


class TwoLives(unittest.TestCase):
    def test_the_longer_is_read_alone(self):
        both = [(0, "ab"), (2, "cd"), (4, "ef"), (2, "1"), (3, "2"), (4, "345")]
        self.assertEqual(read(*both[:5]), "abcdef")
        self.assertEqual(read(*both), "ab12345")


class Gaps(unittest.TestCase):
    def test_a_later_file_must_have_the_rows_on_both_sides(self):
        torn = save((0, "ab"), (4, "ef"))
        texts = [b"abcdef", b"abcdefg", b"abcde", b"abcd?fg", b"?bcdefg"]
        self.assertEqual([_has_all_that_came(text, torn, torn[-1]) for text in texts], [True, True, False, False, False])

    def test_a_file_that_ends_in_one_proves_nothing(self):
        torn = save((0, "ab"), (4, ""))
        self.assertFalse(_has_all_that_came(b"abcde", torn, torn[-1]))
