"""FORMAT.md, "Reading a dataset": the versions that the latest is not known to have replaced."""

from collections import defaultdict
from itertools import dropwhile


class History:
    """What one producer's batches show of its eras."""

    def __init__(self, batches):
        batches = [batch for batch in batches if batch.era]
        self._eras = {batch.era.id: batch.era for batch in batches}
        shared = [era for era in self._eras.values() if era.is_shared]
        self._shared = {era.id for era in shared} | {id for era in shared for id, _ in _points(era)}
        links = defaultdict(set)
        for batch in batches:
            for index in range(len(batch.items)):
                links[batch.era.id, batch.first + index].add((batch.capsule, batch.first_link + index))
        self._forked = set()
        for batch in batches:
            places = ((batch.era.id, batch.first + index) for index in range(len(batch.items)))
            self._forked.update(dropwhile(lambda place: len(links[place]) == 1, places))

    def conflicts(self, latest, versions, prefixes):
        """Those of `versions` that conflict. `prefixes` are the ends and marks that `latest` is known to begin with."""
        own, heard = self._behind(latest)

        def conflicts(other):
            part = other.label.part
            is_branch = part and latest.label.part and part.file == latest.label.part.file
            is_prefix = part and (other.end(), part.after) in prefixes
            may_be_emptied = is_prefix and other.end() == 0 < latest.end() and not is_branch
            if other is latest or not other.era or (is_prefix and not may_be_emptied):
                return False
            if (other.era, other.position) in self._forked:
                return True
            if other.position < own.get(other.era, 0):
                return False
            is_clones = {other.era, latest.era} <= self._shared
            return is_branch or is_clones or other.position >= heard.get(other.era, 0)

        return list(filter(conflicts, versions))

    def _behind(self, latest):
        """How far its own disk got in each era, and how far it had heard that others did."""
        own, heard, points, era = {latest.era: latest.position}, {}, [], self._eras.get(latest.era)
        while era:
            points += [era.frontier] if era.frontier and era.heard_at <= latest.position else []
            parent = era.parent if era.parent and era.parent[0] < era.id else None
            own.update([parent] if parent else [])
            era = parent and self._eras.get(parent[0])
        while points:
            id, end = points.pop()
            points += _points(self._eras[id]) if id in self._eras and id not in heard else []
            heard[id] = max(end, heard.get(id, 0))
        return own, heard


def _points(era):
    return [point for point in (era.parent, era.frontier) if point]
