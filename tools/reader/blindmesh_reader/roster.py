"""FORMAT.md, "The roster": who belongs, what each is called, and what is trusted."""

from functools import cached_property
from typing import NamedTuple

from .conventions import require
from .phrase import mesh_id
from .records import Deed, Record, Role


class Machine(NamedTuple):
    name: str
    role: Role
    standing: str


class Roster:
    """The records that were taken, parents first, and the past of each."""

    def __init__(self, mesh):
        self.mesh, self.recovery = mesh, None
        self.records, self.pasts = {}, {}

    def take(self, data):
        record = Record(self.mesh, data)
        past = self.past_of(record.parents)
        if record.deed == Deed.FOUND:
            require(not record.parents, "malformed")
            require(mesh_id(record.author, record.sealing_key) == self.mesh, "not-recovery-key")
            self.recovery = record.author
        else:
            require(record.parents, "malformed")
            self.state(past).check(record)
        self.records[record.id], self.pasts[record.id] = record, past

    def past_of(self, heads):
        require(all(head in self.records for head in heads), "missing-parent")
        return frozenset(heads).union(*(self.pasts[head] for head in heads))

    def state(self, within=None):
        return State(self, [record for record in self.records.values() if within is None or record.id in within])


class State:
    """What follows from one set of records, which includes the past of each."""

    def __init__(self, roster, records):
        self.records, self.pasts, self.recovery = records, roster.pasts, roster.recovery
        self.restatements, self.removals = self._with(Deed.RESTATE), self._with(Deed.REMOVE)
        self.grants = {}
        for record in records:
            for machine in record.grants:
                self.grants.setdefault(machine, []).append(record)
        # Whether a record is authorised rests on that of its past, which comes before it.
        self.authorised = set()
        for record in records:
            if self._is_authorised(record):
                self.authorised.add(record.id)

    def check(self, record):
        """Refuses a record that may not follow exactly these."""
        if record.author != self.recovery:
            require(record.deed != Deed.RESTATE, "not-recovery-key")
            require(self._appointments(record.author) and not self._standing_removals(record.author), "not-admin")
        for machine, grant in record.grants.items():
            if record.deed == Deed.ADMIT:
                require(machine != self.recovery and not self._is_barred(machine), "barred")
            else:
                roles = [earlier.grants[machine].role for earlier in self.grants.get(machine, [])]
                require(grant.role in roles, "unknown-machine")
        require(all(machine in self.grants for machine in record.trusts), "unknown-machine")

    def standing(self, machine):
        if self._valid_grants(machine) and not self._standing_removals(machine):
            return "member"
        return "removed" if self._is_barred(machine) else "void"

    @cached_property
    def machines(self):
        admissions = {machine: self._admission(machine) for machine in self.grants}
        machines, taken = {}, set()
        for machine in sorted(admissions, key=lambda m: (self.standing(m) != "member", self._rank(admissions[m]), m)):
            profile = admissions[machine].grants[machine].profile
            names = [profile.name, f"{profile.name}~{machine.hex()[:8]}", f"{profile.name}~{machine.hex()}"]
            name = next(name for name in names if name not in taken)
            taken.add(name)
            machines[machine] = Machine(name, profile.role, self.standing(machine))
        return machines

    def heads(self):
        parents = {parent for record in self.records for parent in record.parents}
        return sorted(record.id for record in self.records if record.id not in parents)

    def generation(self):
        standing = [r for r in self.removals if any(self._stands(r, machine) for machine in r.trusts)]
        needed = {record.id for record in standing + self.restatements}
        return min((g.id for g in self._with(Deed.GENERATION) if needed <= self.pasts[g.id]), default=None)

    def tips(self, machine):
        kept = []
        for record in self.records:
            if record.id not in self.authorised or machine not in record.trusts:
                continue
            if record.deed == Deed.REMOVE:
                if not self._stands(record, machine):
                    continue
                kept = [earlier for earlier in kept if not self._seen(record, earlier)]
            kept.append(record)
        return {tip for record in kept for tip in record.trusts[machine]}

    def retracted(self):
        retractions = {}
        for record in self.records:
            for target in record.objects if record.id in self.authorised else []:
                earlier = retractions.get(target, [])
                if record.deed == Deed.RETRACT:
                    retractions[target] = earlier + [record]
                else:
                    retractions[target] = [other for other in earlier if not self._seen(record, other)]
        return {target for target, records in retractions.items() if records}

    def _with(self, deed):
        return [record for record in self.records if record.deed == deed]

    def _seen(self, record, other):
        return other.id in self.pasts[record.id]

    def _rank(self, record):
        return len(self.pasts[record.id]), record.id

    def _survives(self, record, machine):
        return machine == self.recovery or all(self._seen(record, r) or machine in r.grants for r in self.restatements)

    def _stands(self, removal, machine):
        undone = any(self._seen(r, removal) and machine in r.grants for r in self.restatements)
        return self._survives(removal, removal.author) and not undone

    def _standing_removals(self, machine):
        return [removal for removal in self.removals if machine in removal.trusts and self._stands(removal, machine)]

    def _valid_grants(self, machine):
        return [r for r in self.grants.get(machine, []) if r.id in self.authorised and self._survives(r, machine)]

    def _appointments(self, machine):
        return [record for record in self._valid_grants(machine) if record.grants[machine].admin]

    def _is_authorised(self, record):
        return record.author == self.recovery or (
            all(self._seen(removal, record) for removal in self._standing_removals(record.author))
            and any(self._seen(record, appointment) for appointment in self._appointments(record.author))
        )

    def _is_barred(self, machine):
        admissions = [record for record in self.grants.get(machine, []) if record.deed == Deed.ADMIT]
        named = any(machine in removal.trusts for removal in self.removals)
        return named or not all(self._survives(admission, machine) for admission in admissions)

    def _admission(self, machine):
        """The record that has the machine's profile."""
        grants = self.grants[machine]
        best = max(self._valid_grants(machine) or grants, key=lambda r: (r.grants[machine][:2], self._rank(r)))
        role = best.grants[machine].role
        while best.deed != Deed.ADMIT:
            best = max((r for r in grants if self._seen(best, r) and r.grants[machine].role == role), key=self._rank)
        return best
