"""Loggers, which append rows to files that their gateways watch. No fault reaches those files."""

import threading

from ..fleet.samples import rows
from .clients import MARK

STEADY, ROTATED, REWRITTEN = (f"{MARK}/{name}.csv" for name in ("steady", "rotated", "rewritten"))


class Logger:
    """Writes a file that only grows, one that is now and then renamed and begun again, and one that is rewritten."""

    def __init__(self, gateway, record):
        self.gateway, self.names = gateway, []
        # Where analysts keep their copies of its files.
        self.copies, self.copies_lock = gateway.watched.with_suffix(".copies"), threading.Lock()
        self._record, self._lock, self._lives = record, threading.Lock(), {STEADY: 0, ROTATED: 1}
        self._lives[REWRITTEN] = -1
        (gateway.watched / MARK).mkdir(parents=True)

    def act(self, dice):
        with self._lock:
            if dice.random() < 0.05 and (self.gateway.watched / ROTATED).exists():
                self._rotate()
            self._append(dice.choice([STEADY, ROTATED]), rows(dice, dice.choices([1, 20, 4000], [70, 29, 1])[0], MARK))

    def rewrite(self, dice):
        """Adds rows to the third file. It may first empty that, or delete it."""
        path = self.gateway.watched / REWRITTEN
        with self._lock:
            if dice.random() < 0.3 and path.exists():
                dice.choice([path.unlink, lambda: path.write_text("")])()
                self._lives[REWRITTEN] -= 1
            self._append(REWRITTEN, rows(dice, dice.choice([1, 20]), MARK))

    def _append(self, name, text):
        self._note(name, self._lives[name], text)
        with open(self.gateway.watched / name, "a") as file:
            file.write(text)

    def _rotate(self):
        life = self._lives[ROTATED]
        name = f"{MARK}/rotated-{life}.csv"
        self._note(name, life, "")
        (self.gateway.watched / ROTATED).rename(self.gateway.watched / name)
        self._lives[ROTATED] += 1

    def _note(self, name, life, text):
        """A life is one file, under whatever names. Rows are noted before anyone can have read them."""
        name = f"{self.gateway.name}/{name}"
        self._record.note("rows", machine=self.gateway.name, name=name, life=life, text=text)
        if name not in self.names:
            self.names.append(name)
