"""When the documents say that a request works. Both judges go by this, and it looks only at the recorder's faults."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from math import ceil, inf

from .evidence import Event

# A fault counts for this long after it ends, while machines start, dial again, and become sure.
RECOVERY_S = 5
# A request that must work, and takes longer than this, stands still. Bytes add their time on the slowest line.
STALL_S, SLOWEST_BYTES_PER_S = 30, 8_000
# These make a machine slower or wrong about the time, and never dark (P29, P113).
_NEVER_DARK = "busy", "clock", "slow"


class Weather:
    def __init__(self, faults: Iterable[Event], archives: Collection[str], fewest: int) -> None:
        """`archives` are all that were ever members, and `fewest` is how many the shortest list had."""
        self._faults, self._archives = [it for it in faults if it["kind"] not in _NEVER_DARK], set(archives)
        # DESIGN.md, "Quorums": what a wait can do without, and a read even if all the others have just restarted.
        quorum = ceil(fewest / 2) + 1
        self._spare = min(fewest - quorum, quorum - 3)

    def has_quorum(self, request: Event) -> bool:
        return self._most_dark(request) <= self._spare

    def has_a_holder(self, request: Event) -> bool:
        """Whether one of any three archives is in reach too."""
        return self._most_dark(request) <= min(2, self._spare)

    def fruitless(self, waits: Iterable[Event]) -> Iterator[Event]:
        """Each wait that failed, stretched back over those of its machine that failed just before it with a quorum."""
        failed: dict[str, list[Event]] = defaultdict(list)
        for wait in sorted(waits, key=lambda it: it["t1"]):
            earlier = failed[wait["who"]]
            earlier[:] = [it for it in [*earlier, wait] if wait["code"] != 0 and self.has_quorum(_span(it, wait))]
            if earlier:
                yield _span(earlier[0], wait)

    def _most_dark(self, request: Event) -> int:
        faults = [it for it in self._faults if it["t0"] <= request["t1"] and request["t0"] <= it["t1"] + RECOVERY_S]
        faults = [it for it in faults if self._hidden_by(it, request["who"])]

        def dark_at(moment: float) -> set[str]:
            standing = (it for it in faults if it["t0"] <= moment <= it["t1"] + RECOVERY_S)
            return {archive for fault in standing for archive in self._hidden_by(fault, request["who"])}

        return max((len(dark_at(max(request["t0"], it["t0"]))) for it in faults), default=0)

    def _hidden_by(self, fault: Event, who: str) -> set[str]:
        if fault["kind"] == "split":
            return {it for it in self._archives if (it in fault["side"]) != (who in fault["side"])}
        if fault["who"] == who:
            return set(fault.get("others") or self._archives)
        return {fault["who"]} & self._archives


def has_run_out_of_time(wait: Event) -> bool:
    """The recorder's own limits are short, so such waits are judged together: see `Weather.fruitless`."""
    return bool(wait["code"] is None or wait["t1"] - wait["t0"] >= wait.get("limit_s", inf))


def _span(first: Event, last: Event) -> Event:
    return last | {"t0": first["t0"]}
