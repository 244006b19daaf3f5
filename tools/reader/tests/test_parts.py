"""Parts that disagree, which only a gateway that was restored from an image makes."""

import unittest
from dataclasses import dataclass

from blindmesh_reader.dataset import _unbroken_line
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
