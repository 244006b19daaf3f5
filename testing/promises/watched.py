"""What the loggers wrote, for the judge to compare reads with."""

from collections import defaultdict

from blake3 import blake3


class Watched:
    """A *life* is one file, from its first row on, under whatever names it has had."""

    def __init__(self, notes):
        self._bytes, self._lives, self._last_names = defaultdict(bytearray), defaultdict(list), {}
        for note in notes:
            life = note["machine"], note["life"]
            self._bytes[life] += note["text"].encode()
            self._last_names[life] = note["name"]
            if life not in self._lives[note["name"]]:
                self._lives[note["name"]].append(life)

    def __contains__(self, name):
        return name in self._lives

    def had(self, name, start, end, hash, is_range=False):
        """Whether a file of this name had these bytes there. Only a range may stop inside a line."""
        lives = (self._bytes[life] for life in self._lives.get(name, []))
        matches = (data for data in lives if blake3(data[start:end]).hexdigest() == hash)
        return any(is_range or _is_line_end(data, end) for data in matches)

    def life_with(self, name, start, end, hash):
        """Which of the files that have had this name, counted from 0, had these bytes there. Any has no bytes."""
        lives = (self._bytes[life] for life in self._lives[name])
        return next((n for n, data in enumerate(lives) if end > start and blake3(data[start:end]).hexdigest() == hash), None)

    def is_left(self, name):
        """Whether a file has this name at the end. One that was renamed has all its rows under the new name only."""
        return name in self._last_names.values()

    def last_hash(self, name):
        return blake3(self._bytes[self._lives[name][-1]]).hexdigest()


def _is_line_end(data, offset):
    return offset == 0 or data[offset - 1 : offset] == b"\n"
