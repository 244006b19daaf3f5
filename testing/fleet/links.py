"""The network between a mesh's machines, which can be cut and slowed. `streams.py` and `packets.py` each make one."""

import threading
from abc import ABC, abstractmethod
from collections.abc import Collection, Hashable
from contextlib import AbstractContextManager
from typing import Literal, NamedTuple

# A cut either closes connections, as a modem that hangs up does, or holds their bytes in silence, as a dead radio does.
How = Literal["reset", "hang"]


class Cut(NamedTuple):
    """Parts `side` from `others`, or from all the rest if that is None."""

    side: list[str]
    others: list[str] | None
    how: How

    def parts(self, one: str, other: str) -> bool:
        return self._keeps(one, other) or self._keeps(other, one)

    def _keeps(self, one: str, other: str) -> bool:
        is_beyond = other not in self.side if self.others is None else other in self.others
        return one in self.side and is_beyond


class Pace(NamedTuple):
    """One direction of a machine's line."""

    bytes_per_s: float | None = None
    delay_s: float = 0


class Line(NamedTuple):
    """What a machine's line is like when nothing is wrong with it. Only packets obey it."""

    up_kbit: int = 1_000_000
    down_kbit: int = 1_000_000
    round_trip_ms: int = 0
    loss: float = 0
    # Longer packets are dropped, with no ICMP.
    longest_packet: int = 1500


FAST = Line()
UNHINDERED = Pace()


class Links(ABC):
    """Machines are known by labels. Each change has taken effect when its call returns."""

    def __init__(self) -> None:
        self.addresses: dict[str, str] = {}
        self._cuts: dict[Hashable, tuple[Collection[str], Collection[str] | None, How]] = {}
        self._lock = threading.RLock()

    def cut(self, key: Hashable, side: Collection[str], others: Collection[str] | None, how: How) -> None:
        """On top of any other cut, until `mend` is given the same key."""
        with self._lock:
            self._cuts[key] = side, others, how
            self._apply_cuts()

    def mend(self, *keys: Hashable) -> None:
        with self._lock:
            for key in keys:
                self._cuts.pop(key, None)
            self._apply_cuts()

    def mend_all(self) -> None:
        self.mend(*list(self._cuts))

    def _cuts_by_address(self) -> list[Cut]:
        def addresses(labels: Collection[str]) -> list[str]:
            return [self.addresses[label] for label in labels]

        cuts = self._cuts.values()
        return [Cut(addresses(side), None if others is None else addresses(others), how) for side, others, how in cuts]

    @abstractmethod
    def add(self, label: str, line: Line = FAST) -> str:
        """Gives the new machine's address, on which all ports are its own."""

    @abstractmethod
    def slow(self, label: str, up: Pace = UNHINDERED, down: Pace = UNHINDERED) -> None:
        """Replaces whatever slowed this machine before."""

    @abstractmethod
    def settings(self, label: str) -> dict[str, str]:
        """What the machine's `config.toml` must say, for it to dial through these links."""

    @abstractmethod
    def loopback(self, label: str) -> str:
        """The address on which the machine serves its own users."""

    @abstractmethod
    def inside(self, label: str) -> AbstractContextManager[None]:
        """Meanwhile the calling thread is on that machine, and so is all that it starts or opens."""

    @abstractmethod
    def close(self) -> None: ...

    @abstractmethod
    def _apply_cuts(self) -> None: ...
