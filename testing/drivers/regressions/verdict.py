"""Whether a figure got worse beyond the noise. journal/regressions.md says why by this rule.

It did if the medians are further apart than the figure's tolerance, and the runs themselves are all but separate:
of the 36 pairs of a run before and a run after, at most one points the other way. Noise does that once in 462 times.
"""

from dataclasses import dataclass, field
from enum import Enum
from statistics import median

LEAST_ROUNDS = 3
MOST_ROUNDS = 6
MOST_CONTRARY_PAIRS = 1


@dataclass(frozen=True)
class Figure:
    """Something of which less is better. `tolerance` is the share by which it may grow unremarked."""

    name: str
    tolerance: float = 0.10


class Verdict(Enum):
    WORSE = "WORSE"
    SAME = ""
    # Rounds are added only to make sure of what is worse, so this can rest on as few as three.
    BETTER = "looks better"


@dataclass
class Comparison:
    figure: Figure
    runs: dict = field(default_factory=lambda: {"before": [], "after": []})

    def needs_more_runs(self):
        # The median of a few runs is rough, so half the tolerance is reason enough to go on.
        return self.rounds() < LEAST_ROUNDS or self.is_above("after", "before", self.figure.tolerance / 2)

    def verdict(self):
        if self.rounds() >= MOST_ROUNDS and self.is_above("after", "before", self.figure.tolerance):
            return Verdict.WORSE
        if self.is_above("before", "after", self.figure.tolerance):
            return Verdict.BETTER
        return Verdict.SAME

    def describe(self, side):
        runs = self.runs[side]
        return f"{median(runs):.4g} ({min(runs):.4g} to {max(runs):.4g})"

    def rounds(self):
        return min(len(runs) for runs in self.runs.values())

    def is_above(self, side, other, share):
        high, low = self.runs[side], self.runs[other]
        contrary_pairs = sum(above <= below for above in high for below in low)
        return contrary_pairs <= MOST_CONTRARY_PAIRS and median(high) > median(low) * (1 + share)
