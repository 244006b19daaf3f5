"""Whoever has seized an archive, and speaks in its place."""

import os
import random
from types import SimpleNamespace

from ..known.hostile import Seized
from ..known.wire import BULK

WHOLE = 2
LIES = ["has nothing", "claims all", "sends rubbish", "forges receipts", "keeps silent"]


class Liar(Seized):
    """`told` counts each lie, so that the record shows which were really heard."""

    def __init__(self, machine, archives, dice):
        self.dice, self.told = random.Random(dice.random()), dict.fromkeys(LIES, 0)
        self.claims_all = dice.random() < 0.6
        others = [SimpleNamespace(dir=it.as_enrolled, address=True) for it in archives if it is not machine]
        mesh = SimpleNamespace(nodes=others)
        super().__init__(SimpleNamespace(dir=machine.dir, address=machine.config["listen"], mesh=mesh, stop=machine.stop))

    def claims(self):
        self.told["claims all" if self.claims_all else "has nothing"] += 1
        return dict(self.true_list) if self.claims_all else {}

    def on_Ping(self, line, number, *_):
        if line in self.followers:
            self.announce([line])
        line.say("Unreachable", self.unreachable())
        line.say("Pong", number, WHOLE)

    def on_Visit(self, line, nonce, *_):
        self.welcome(line, nonce, has_room=True)

    def on_Data(self, line, _lane, data):
        line.received += len(data)

    def on_Batch(self, line, _lane, batch):
        """It keeps nothing. Its own receipt is true in form, and comes thrice, or beside two that it has made up."""
        line.received += len(batch)
        id = self.key.digest("batch", batch[:-64])
        own = [_short(self.key.id, 4), self.key.signature("receipt", id + b"".join(line.heads))]
        forged = [[_short(other, 4), os.urandom(64)] for other in self.dice.sample(self.archives, 2)]
        self.told["forges receipts"] += 1
        line.say("Receipts", _short(id, 8), self.dice.choice([[own] * 3, [own, *forged]]))

    def on_Want(self, line, want, *_):
        if self._answers():
            self.told["sends rubbish"] += 1
            line.frame(0x20 + BULK, b"\3\1" + os.urandom(self.dice.randrange(100, 900)))
            super().on_Want(line, want)

    def on_Query(self, line, number, query, *_):
        if self._answers():
            super().on_Query(line, number, query)

    def _answers(self):
        is_silent = self.dice.random() < 0.3
        self.told["keeps silent"] += is_silent
        return not is_silent


def _short(id, length):
    return int.from_bytes(id[:length], "big")
