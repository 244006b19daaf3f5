"""FORMAT.md, "The roster": who belongs, what each is called, and what is trusted."""

from functools import cached_property
from typing import NamedTuple

from .conventions import require
from .names import Names
from .phrase import mesh_id
from .records import Deed, Record, Role


class Machine(NamedTuple):
    name: str
    role: Role
    standing: str
    station: str
    place: int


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
            before = self.state(past)
            require(record.version >= next(iter(self.records.values())).version, "malformed")
            before.check(record)
            record.grants = before.completed_grants(record)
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
        self.deciding = {it.id for it in records if it.id in self.authorised or self._is_seated(it, set())}

    def check(self, record):
        """Refuses a record that may not follow exactly these."""
        if record.author != self.recovery:
            require(record.deed != Deed.RESTATE, "not-recovery-key")
            require(self.has_authority(record.author), "not-admin")
        for machine, grant in record.grants.items():
            if record.deed == Deed.ADMIT:
                require(machine != self.recovery and not self._is_barred(machine), "barred")
            else:
                roles = [earlier.grants[machine].role for earlier in self.grants.get(machine, [])]
                require(grant.role in roles, "unknown-machine")
        require(all(machine in self.grants for machine in [*record.trusts, *record.machines]), "unknown-machine")
        if record.deed == Deed.ADMIT and record.version == 2:
            self._check_names([grant.profile for grant in record.grants.values()])

    def completed_grants(self, record):
        """A seat gets its profile, and an admission of a key as another machine is no grant."""
        if record.deed == Deed.ADMIT:
            return {id: grant for id, grant in record.grants.items() if not self._is_another(grant.profile)}

        def last(id, role):
            return max((r for r in self.grants[id] if r.grants[id].role == role), key=self.rank).grants[id]

        return {id: last(id, seat.role)._replace(admin=seat.admin) for id, seat in record.grants.items()}

    def has_authority(self, key):
        return key == self.recovery or bool(self._appointments(key) and not self._standing_removals(key))

    def profiles(self, machine):
        return {record.grants[machine].profile for record in self.grants.get(machine, [])}

    def standing(self, machine):
        if self.valid_grants(machine) and not self._standing_removals(machine):
            return "member"
        return "removed" if self._is_barred(machine) else "void"

    @cached_property
    def _names(self):
        return Names(self)

    def doubted_stations(self):
        return self._names.doubted_stations()

    @cached_property
    def machines(self):
        names = self._names
        return {
            id: Machine(names.name(id), names.profiles[id].role, self.standing(id), *names.station(id))
            for id in self.grants
        }

    def heads(self):
        parents = {parent for record in self.records for parent in record.parents}
        return sorted(record.id for record in self.records if record.id not in parents)

    def generation(self):
        standing = [r for r in self.removals if any(self._ends_generations(r, machine) for machine in r.trusts)]
        needed = {record.id for record in standing + self.restatements}
        return min((g.id for g in self._with(Deed.GENERATION) if needed <= self.pasts[g.id]), default=None)

    def _ends_generations(self, removal, machine):
        could_read = any(it.role >= Role.GUEST for it in self.profiles(machine))
        return self._stands(removal, machine) and (could_read or not removal.is_retirement)

    def tips(self, machine):
        said = {tip for record in self._trusting(machine) for tip in record.trusts[machine]}
        return said | self._agreed_by_former_admins(machine)

    def rests_on_former_admins(self, machine):
        admissions = [record.grants[machine].admission for record in self.valid_grants(machine)]
        trusting = [record for record in self._trusting(machine) if record.trusts[machine]]
        return not any(self.has_authority(it.author) or it.author in self._retired for it in admissions + trusting)

    @cached_property
    def _retired(self):
        retired = set()
        for record in reversed(self.removals):
            counts = record.id in self.deciding and all(self.seen(record, it) for it in self.restatements)
            if counts and (self.has_authority(record.author) or record.author in retired):
                admins = [id for id in record.trusts if any(it.grants[id].admin for it in self.grants[id])]
                if all(it.is_retirement for id in admins for it in self._standing_removals(id)):
                    retired |= {id for id in admins if self._stands(record, id)}
        return retired

    def _trusting(self, machine):
        kept = []
        for record in self.records:
            if record.deed == Deed.DATE or not self._is_in_force(record) or machine not in record.trusts:
                continue
            if record.deed == Deed.REMOVE:
                if not self._stands(record, machine):
                    continue
                kept = [earlier for earlier in kept if not self.seen(record, earlier)]
            kept.append(record)

        def width(record):
            reached = positions = 0
            for start, end, _ in sorted(record.trusts[machine]):
                positions, reached = positions + max(0, end - max(start, reached)), max(reached, end)
            return positions, self.rank(record)

        narrowest = min((it for it in kept if it.deed == Deed.REMOVE and it.is_wary), key=width, default=None)
        return [it for it in kept if narrowest in (None, it) or self.seen(it, narrowest)]

    def cutoffs(self, machine):
        """Yields the tips of each cut-off that is not undone, with those of the admins in office who had seen it."""
        for cutoff in (it for it in self._with(Deed.REMOVE) if it.is_wary and machine in it.trusts):
            if self.standing(machine) == "member" or any(
                self.seen(it, cutoff) and machine in it.grants for it in self.restatements
            ):
                continue
            later = (it for it in self._trusting(machine) if self.seen(it, cutoff))
            informed = filter(self._is_choice, later)
            yield {tip for record in (cutoff, *informed) for tip in record.trusts[machine]}

    def _is_choice(self, record):
        is_removal = record.deed == Deed.REMOVE
        return is_removal if record.author == self.recovery else not is_removal or record.is_wary

    def tips_before(self, machine, successor, is_named):
        """`is_named(id)` says whether one of the successor's capsules names that record."""
        earlier = (
            record
            for record in self.records
            if is_named(record.id) or all(self.seen(it, record) for it in self.grants[successor])
        )
        trusted, tips = self.tips(machine), set()
        for record in earlier:
            named = set(record.trusts.get(machine, []))
            if self._is_in_force(record) or named <= trusted:
                tips |= named
        return tips

    def _agreed_by_former_admins(self, machine):
        removals = self._standing_removals(machine)
        if not self._grants_among(self._believed, machine) or any(self._is_heeded(it.author) for it in removals):
            return set()
        is_suspended = all(
            self._effect(it, machine) == "suspends" and all(self.seen(it, r) or r.is_wary for r in self.restatements)
            for it in removals
        )
        believed = [it for it in removals if it.id in self._believed or self._is_seated(it, self._believed)]
        said = [set(it.trusts[machine]) for it in (removals if is_suspended else believed)]
        return set.intersection(*said) if said else set()

    @cached_property
    def _believed(self):
        believed = set(self.authorised)

        def is_believed(record):
            return self._was_seen_by_removers(record, believed) and any(
                self.seen(record, it) and it.grants[record.author].admin for it in self._grants_among(believed, record.author)
            )

        while more := {record.id for record in self.records if record.id not in believed and is_believed(record)}:
            believed |= more
        return believed

    def _was_seen_by_removers(self, record, believed):
        removals = self._standing_removals(record.author)
        removers = [removal for removal in removals if self.seen(removal, record)]
        first = [removal for removal in removers if not any(self.seen(removal, other) for other in removals)]
        return removers == removals or any(removal.id in believed for removal in first)

    def _is_seated(self, record, believed):
        has_seat = any(it.deed == Deed.RESTATE for it in self._appointments(record.author))
        return has_seat and self._was_seen_by_removers(record, believed)

    def _is_in_force(self, record):
        return record.id in self.deciding and self._is_heeded(record.author)

    def _is_heeded(self, key):
        removals = self._standing_removals(key)
        are_old = all(removal.version == 1 for removal in removals)
        return self.has_authority(key) or are_old and any(self.has_authority(it.author) for it in removals)

    def retracted(self):
        retractions = {}
        for record in self.records:
            for target in record.objects if self._is_in_force(record) else []:
                earlier = retractions.get(target, [])
                if record.deed == Deed.RETRACT:
                    retractions[target] = earlier + [record]
                else:
                    retractions[target] = [other for other in earlier if not self.seen(record, other)]
        return {target for target, records in retractions.items() if records}

    def copies(self):
        said = self._with(Deed.COPIES)

        def is_replaced(record):
            later = (it for it in said if self.seen(it, record))
            return any(it.id in self.deciding or record.id not in self.deciding for it in later)

        numbers = [record.copies for record in said if not is_replaced(record)]
        return None if None in numbers else max(numbers, default=None)

    def draining(self):
        drains = sorted(filter(self._is_in_force, self._with(Deed.DRAIN)), key=self.rank)
        last = {record.machines[0]: record.begins for record in drains}
        return sorted(id for id, begins in last.items() if begins and self.standing(id) == "member")

    def _with(self, deed):
        return [record for record in self.records if record.deed == deed]

    def seen(self, record, other):
        return other.id in self.pasts[record.id]

    def rank(self, record):
        return len(self.pasts[record.id]), record.id

    def _survives(self, record, machine):
        return machine == self.recovery or all(self.seen(record, r) or machine in r.grants for r in self.restatements)

    def _effect(self, removal, machine):
        if any(self.seen(r, removal) and machine in r.grants for r in self.restatements):
            return None
        if self._survives(removal, removal.author):
            return "removes"
        unaware = [r for r in self.restatements if not self.seen(removal, r)]
        confirmations = list(self._confirmations(machine))
        if all(r.is_wary for r in unaware):
            is_needed = any(self._is_needed(r, machine) for r in unaware)
            suspends = not is_needed and all(self.seen(removal, grant) for grant in confirmations)
        else:
            can_read = any(profile.role >= Role.GUEST for profile in self.profiles(machine))
            suspends = can_read and not confirmations and all(r.version == 2 for r in unaware)
        return "suspends" if suspends and all(machine in r.grants for r in unaware) else None

    def _is_needed(self, restatement, machine):
        archives = {id for id, seat in restatement.grants.items() if seat.role == Role.ARCHIVE}
        concurrent = [it for it in self.removals if not self.seen(it, restatement) and not self.seen(restatement, it)]
        return machine in archives and len(archives.difference(*(it.trusts for it in concurrent))) < 3

    def _confirmations(self, machine):
        unanswered = {removal.id for removal in self.removals if machine in removal.trusts}
        for grant in sorted(self.grants[machine], key=self.rank):
            is_by_recovery = (grant.deed, grant.author) == (Deed.ADMIT, self.recovery)
            if unanswered & self.pasts[grant.id] or is_by_recovery and any(self.seen(grant, r) for r in self.restatements):
                yield grant
            unanswered -= self.pasts[grant.id]

    def _stands(self, removal, machine):
        return self._effect(removal, machine) is not None

    def _standing_removals(self, machine):
        return [removal for removal in self.removals if machine in removal.trusts and self._stands(removal, machine)]

    def valid_grants(self, machine):
        return self._grants_among(self.authorised, machine)

    def _grants_among(self, ids, machine):
        return [record for record in self.grants.get(machine, []) if record.id in ids and self._survives(record, machine)]

    def _appointments(self, machine):
        return [record for record in self.valid_grants(machine) if record.grants[machine].admin]

    def _is_authorised(self, record):
        return record.author == self.recovery or (
            all(self.seen(removal, record) for removal in self._standing_removals(record.author))
            and any(self.seen(record, appointment) for appointment in self._appointments(record.author))
        )

    def _is_barred(self, machine):
        removals = [removal for removal in self.removals if machine in removal.trusts]
        if self.valid_grants(machine):
            return any(self._effect(removal, machine) == "removes" for removal in removals)
        admissions = [record for record in self.grants.get(machine, []) if record.deed == Deed.ADMIT]
        return bool(removals) or not all(self._survives(admission, machine) for admission in admissions)

    def _is_another(self, profile):
        return profile.id in self.grants and profile not in self.profiles(profile.id)

    def _check_names(self, profiles):
        new_names = set()
        for profile in profiles:
            require(not self._is_another(profile), "already-member")
            if profile.id in self.grants:
                continue
            replaced = self._predecessors(profile)
            namesakes = {id for id in self.grants if any(other.name == profile.name for other in self.profiles(id))}
            holders = [id for id in namesakes - replaced if self.standing(id) != "void"]
            require(not holders and profile.name not in new_names, "name-taken")
            new_names.add(profile.name)

    def _predecessors(self, profile):
        if profile.replaces is None:
            return set()
        roles = {other.role for other in self.profiles(profile.replaces) | {profile}}
        require(roles == {Role.GATEWAY} and self.standing(profile.replaces) == "removed", "cannot-replace")
        found, waiting = set(), {profile.replaces}
        while waiting:
            found |= waiting
            waiting = {other.replaces for id in waiting for other in self.profiles(id)} - found - {None}
        return found

    def undecided(self):
        retracted, lapsed = self.retracted(), {}
        for record in self.records:
            for target in record.objects:
                earlier = lapsed.get(target, [])
                if self._is_in_force(record):
                    lapsed[target] = [other for other in earlier if not self.seen(record, other)]
                elif (record.deed == Deed.RETRACT) != (target in retracted):
                    lapsed[target] = earlier + [record]
        return {target for target, records in lapsed.items() if records}
