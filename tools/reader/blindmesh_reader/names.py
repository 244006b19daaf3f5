"""FORMAT.md, "Names and stations": what each machine is called, and under which prefix it writes."""

from .records import Deed, Role

VOID, LEFT_OUT, VALID = range(3)


class Names:
    """Works the names out from a roster's `State`."""

    def __init__(self, state):
        self._state, self._contested = state, set()
        self._settlements = [r for r in state.records if r.deed == Deed.SETTLE and state.has_authority(r.author)]
        self._choices = {id: chosen for id in state.grants if (chosen := self._chosen(id))}
        self._described = {id: self._describe(id) for id in state.grants}
        self.profiles = {id: record.grants[id].profile for id, record in self._described.items()}
        self._lines = self._find_lines()
        members = {id for id in self.profiles if state.standing(id) == "member"}
        in_use = {self.profiles[id].name for id in members}
        for id in set(self.profiles).difference(self._choices, *(record.machines for record in self._settlements)):
            self._contested |= self._rival_names(id) - (set() if id in members else in_use)

    def name(self, machine):
        asked = self.profiles[machine].name
        if self._owner(asked) == machine:
            return asked
        is_unique = not any(other != machine and other[:4] == machine[:4] for other in self.profiles)
        return f"{asked}~{(machine[:4] if is_unique else machine).hex()}"

    def station(self, machine):
        """Its prefix, and its place among those that have written under it."""
        first, line = self._lines[machine]
        asked = self.profiles[first].name
        return asked if any(self.name(other) == asked for other in line) else self.name(first), line.index(machine)

    def doubted_stations(self):
        """Each that may lack a gateway of its own, or have another's, with those gateways."""
        doubted = {}
        for id in self.profiles:
            others, is_backed = self._in_question(id)
            asked = [(self.station(it.replaces)[0] if it.replaces in self.profiles else it.name, it) for it in others]
            stations = {station for station, _ in asked}
            if len(set(others)) > 1 and any(it.replaces for it in others):
                stations.add(self.station(id)[0])
            for station, profile in asked if len(stations) > 1 else []:
                is_idle = self._state.standing(id) != "member" and not profile.replaces and self._is_a_members(station)
                if not (is_backed if station == self.station(id)[0] else is_idle):
                    doubted.setdefault(station, set()).add(id)
        return doubted

    def _is_a_members(self, station):
        members = (id for id in self.profiles if self._state.standing(id) == "member")
        return any(self.name(id) == station == self.station(id)[0] for id in members)

    def _in_question(self, id):
        """The profiles among which an admin has to choose, and whether one in office stands behind the present one."""
        state, ours = self._state, self._described[id].grants[id]
        is_gateway = ours.role == Role.GATEWAY
        if not is_gateway and state.standing(id) != "removed":
            return [], True
        telling = [record.grants[id] for record in self._telling_grants(id)]
        is_backed = id in self._choices or any(it.profile == ours.profile and self._weight(it)[1] for it in telling)
        if id in self._choices:
            grants = [record.grants[id] for record in self._choices[id]]
        elif is_backed:
            grants = [
                it
                for it in telling
                if not state.seen(ours.admission, it.admission)
                and (self._weight(it)[1] or it.profile.replaces and state.seen(it.admission, ours.admission))
            ]
        else:
            grants = [record.grants[id] for record in state.grants[id]]
        bearing = (it.profile for it in grants if it.profile.replaces or is_gateway and it.role == Role.GATEWAY)
        return [ours.profile, *bearing], is_backed

    def _chosen(self, id):
        """The admission that was chosen last, and then those of the choices which that had not seen."""
        state = self._state
        admissions = {record.id: record for record in state.grants[id] if record.deed == Deed.ADMIT}
        choices = [r for r in self._settlements if r.choice and r.choice[0] == id and r.choice[1] in admissions]
        choices.sort(key=state.rank, reverse=True)
        chosen = [admissions[record.choice[1]] for record in choices if not state.seen(choices[0], record)]
        return chosen if state.standing(id) == "removed" else []

    def _telling_grants(self, id):
        return self._state.valid_grants(id) or self._state.grants[id]

    def _weight(self, grant):
        return grant.role, self._state.has_authority(grant.admission.author)

    def _describe(self, id):
        def rank(record):
            return self._state.rank(record.grants[id].admission)

        if id in self._choices:
            return self._choices[id][0]
        grants = self._telling_grants(id)
        chosen = max(grants, key=lambda record: (self._weight(record.grants[id]), rank(record))).grants[id]

        def says_more(grant):
            is_alike = grant.profile.name == chosen.profile.name and self._weight(grant) == self._weight(chosen)
            is_unseen = not self._state.seen(chosen.admission, grant.admission)
            return grant.profile.replaces and not chosen.profile.replaces and is_alike and is_unseen

        if fuller := [record for record in grants if says_more(record.grants[id])]:
            chosen = max(fuller, key=rank).grants[id]
        return max((record for record in grants if record.grants[id].profile == chosen.profile), key=rank)

    def _rival_names(self, id):
        grants, chosen = [record.grants[id] for record in self._telling_grants(id)], self._described[id].grants[id]
        most = max(self._weight(grant)[1] for grant in grants if grant.profile == chosen.profile)
        if chosen.role == Role.GATEWAY and not most:
            grants = [grant for record in self._state.grants[id] if (grant := record.grants[id]).role == Role.GATEWAY]
        rivals = {
            grant.profile.name
            for grant in grants
            if grant.profile != chosen.profile
            and self._weight(grant)[1] >= most
            and not self._state.seen(chosen.admission, grant.admission)
        }
        return rivals and rivals | {chosen.profile.name}

    def _same(self, id, records):
        return [record for record in records if record.grants[id].profile == self.profiles[id]]

    def _claim(self, id):
        """Its strength, and its grants of that strength."""
        state = self._state
        if valid := self._same(id, state.valid_grants(id)):
            return VALID, valid
        grants = self._same(id, state.grants[id])
        was_seen = any(state.seen(r, grant) for r in state.restatements for grant in grants)
        return LEFT_OUT if was_seen or id in self._choices else VOID, grants

    def _find_lines(self):
        """For each machine, its station's first gateway, and all of that station's in the order of their places."""

        def admitted(id):
            return min(map(self._state.rank, self._same(id, self._state.grants[id]))), id

        def is_member(id):
            return self._state.standing(id) == "member"

        def is_usurped(id):
            was_seen = any(self._state.seen(r, it) for r in self._state.restatements for it in self._state.grants[id])
            return was_seen and self._claim(id)[0] == VOID

        lines, left = {}, dict.fromkeys(sorted(self.profiles, key=admitted))
        while left:
            id = next((it for it in left if self.profiles[it].replaces not in left), next(iter(left)))
            del left[id]
            before = self.profiles[id].replaces
            joins = before in lines and not is_usurped(id) and not self._is_parted(id)
            lines[id] = lines[before] if joins else (id, [])
            lines[id][1].append(id)
        for id, (first, line) in list(lines.items()):
            line.sort(key=is_member)
            if sum(map(is_member, line)) > 1:
                self._contested.add(self.profiles[first].name)
                lines[id] = (id, [id])
        return lines

    def _is_parted(self, id):
        last = max((record for record in self._settlements if id in record.parted), key=self._state.rank, default=None)
        return last and all(self._state.seen(last, record) for record in self._settlements if id in record.machines)

    def _owner(self, name):
        namesakes = sorted(id for id, profile in self.profiles.items() if profile.name == name)
        winner = None if name in self._contested else self._winner(namesakes)
        if not winner:
            return None
        first, line = self._lines[winner]
        mates = [id for id in line if id in namesakes]
        return ([id for id in mates if id == first or self._claim(id)[0] != VOID] or mates)[-1]

    def _winner(self, namesakes):
        state = self._state

        def beats(winner, others, is_better):
            return all(self._lines[id][0] == self._lines[winner][0] or is_better(record) for record, id in others)

        if settled := [(record, id) for id in namesakes for record in self._settlements if id in record.machines]:
            last, winner = max(settled, key=lambda pair: state.rank(pair[0]))
            return winner if beats(winner, settled, lambda other: state.seen(last, other)) else None

        claims = {id: self._claim(id) for id in namesakes}
        best = max(strength for strength, _ in claims.values())
        grants = [(grant, id) for id, (strength, grants) in claims.items() if strength == best for grant in grants]
        first, winner = min(grants, key=lambda pair: state.rank(pair[0]))
        if beats(winner, grants, lambda other: state.seen(other, first)) and not self._may_be_usurper(winner, namesakes):
            return winner
        if all(record.version == 1 for record in state.records):
            admission = {id: self._described[id].grants[id].admission for id in namesakes}
            return min(namesakes, key=lambda id: (state.standing(id) != "member", state.rank(admission[id])))
        return None

    def _may_be_usurper(self, winner, namesakes):
        state, grants = self._state, self._same(winner, self._state.grants[winner])
        if all(it.version == 1 for it in state.records) or any(self._weight(it.grants[winner])[1] for it in grants):
            return False
        others = (id for id in namesakes if self._lines[id][0] != self._lines[winner][0])
        out = {id for id in others if self.profiles[id].role == Role.GATEWAY and state.standing(id) == "removed"}
        removals = (removal for removal in state.removals if not out.isdisjoint(removal.trusts))
        return any(not any(state.seen(removal, grant) for grant in grants) for removal in removals)
