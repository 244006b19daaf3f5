"""The record, arranged by object, for the judge to ask questions of."""

from collections import defaultdict
from dataclasses import dataclass, field
from math import inf

from .watched import Watched


@dataclass
class Saved:
    """An object whose `put` printed its line."""

    id: str
    name: str
    hash: str
    machine: str
    began: float
    ended: float
    replicated_at: float = inf
    receipts: list = field(default_factory=list)


class History:
    def __init__(self, entries):
        self._by_kind, self._faults = defaultdict(list), defaultdict(list)
        for entry in entries:
            self._by_kind[entry["kind"]].append(entry)
        for fault in self.all("fault"):
            for machine in fault["machines"]:
                self._faults[machine].append(fault)
        self.removed = {removal["target"] for removal in self.all("remove")}
        self.sent, self.objects, self.by_name = defaultdict(set), {}, defaultdict(list)
        for put in self.all("put"):
            self._take(put)
        self.by_machine = defaultdict(list)
        for saved in self.objects.values():
            self.by_machine[saved.machine].append(saved)
        self._confirm()
        self.watched = Watched(self.all("rows"))
        self.final_disks = self.all("disk", occasion="end")
        self.survivors = set().union(*(disk["held"] for disk in self.final_disks))

    def all(self, kind, **wanted):
        return [entry for entry in self._by_kind[kind] if wanted.items() <= entry.items()]

    def faults(self, machine, since, until, what=None):
        faults = (fault for fault in self._faults[machine] if what in (None, fault["what"]))
        return [fault for fault in faults if since <= fault["t"] and fault["began"] <= until]

    def lost_disk(self, machine, since, until=inf):
        return any(fault["loses_since"] is not None for fault in self.faults(machine, since, until))

    def was_destroyed(self, saved, until=inf):
        """Whether the driver took this object off its producer's disk."""
        losses = (fault["loses_since"] for fault in self.faults(saved.machine, saved.began, until))
        return any(since is not None and since <= saved.ended for since in losses)

    def replicated_before(self, read, versions):
        """Those of these that a read has to know of. A removed producer's may be suspect, and so hidden."""
        return [saved for saved in versions if saved.replicated_at < read["began"] and saved.machine not in self.removed]

    def _take(self, put):
        for name, hash in put["sent"].items():
            self.sent[name].add(hash)
        for id, name in put["saved"].items():
            saved = Saved(id, name, put["sent"][name], put["machine"], put["began"], put["t"])
            saved.replicated_at = put["t"] if put["wait"] else inf
            self.objects[id] = saved
            self.by_name[name].append(saved)

    def _confirm(self):
        """A client learns that an object is replicated from `put --wait`, from `events`, or from `sync`."""
        for event in self.all("replicated"):
            for saved in (self.objects[id] for id in event["ids"] if id in self.objects):
                saved.replicated_at = min(saved.replicated_at, event["t"])
                saved.receipts.append(event)
        syncs = defaultdict(list)
        for sync in self.all("sync", code=0):
            syncs[sync["machine"]].append(sync)
        for saved in self.objects.values():
            sync = next((sync for sync in syncs[saved.machine] if sync["began"] > saved.ended), None)
            if sync and not self.was_destroyed(saved, until=sync["t"]):
                saved.replicated_at = min(saved.replicated_at, sync["t"])
