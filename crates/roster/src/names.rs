//! Rule 9: a name belongs for good to its first admission.
//!
//! Of concurrent admissions neither is first, since a thief can choose its past. The name is then
//! *contested*: nobody has it, and each machine goes by `name~id`, until an admin settles it.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use blindmesh_seal::MachineId;

use crate::graph::Grant;
use crate::membership::{Entry, position, telling_grants, weight};
use crate::past::Index;
use crate::stations::Stations;
use crate::view::View;
use crate::{Deed, Error, MachineName, Member, Profile, Role, Roster, Standing, Station, StationName};

/// How many digits of its id follow a name that a machine does not own.
pub(crate) const SUFFIX_DIGITS: usize = 8;

/// Machines are given by their places among the entries.
pub(crate) struct Names {
    /// All of them, in order of name.
    by_name: Vec<usize>,
    /// Each name that machines of more than one station asked for, or that a machine has beside another.
    disputes: BTreeMap<String, Dispute>,
    stations: Stations,
}

#[derive(Default)]
struct Dispute {
    machines: BTreeSet<usize>,
    owner: Option<usize>,
}

/// How good a machine's entitlement to its name is.
pub(crate) struct Entitlement {
    strength: Strength,
    /// The grants of that strength.
    grants: Vec<Index>,
    pub first_admission: Index,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Strength {
    Void,
    /// A restatement had seen it, and left the machine out; or a settlement has chosen it. Its history keeps its name.
    LeftOut,
    Valid,
}

impl Entitlement {
    pub fn of(view: &View<'_>, entry: &Entry) -> Self {
        let (graph, id) = (view.graph, entry.member.id);
        let is_same = |grant: &&Grant| graph.profile(grant).is_same_machine(graph.profile(&entry.grant));
        let all: Vec<_> = view.grants_to(id).filter(is_same).map(|grant| grant.record()).collect();
        let valid: Vec<_> = view.valid_grants_to(id).filter(is_same).map(|grant| grant.record()).collect();
        let was_seen = |&grant: &Index| graph.restatements.iter().any(|&it| graph.saw(it, grant));
        let first_admission =
            all.iter().copied().min_by_key(|&it| graph.rank(it)).unwrap_or(entry.grant.record());
        let (strength, grants) = if !valid.is_empty() {
            (Strength::Valid, valid)
        } else if entry.is_chosen || all.iter().any(was_seen) {
            (Strength::LeftOut, all)
        } else {
            (Strength::Void, all)
        };
        Self { strength, grants, first_admission }
    }

    pub fn is_void(&self) -> bool {
        self.strength == Strength::Void
    }
}

/// What is needed to say who owns a name.
struct Ownership<'a> {
    view: &'a View<'a>,
    entries: &'a [Entry],
    stations: &'a Stations,
    /// For each machine, the settlements in its favour whose authors are still admins.
    settlements: BTreeMap<usize, Vec<Index>>,
}

impl Names {
    /// Adds a suffix to the name of each entry that does not own it.
    pub fn give(view: &View<'_>, entries: &mut [Entry]) -> Self {
        let (mut stations, settlements) = (Stations::of(view, entries), settlements(view, entries));
        let mut disputes = BTreeMap::<String, Dispute>::new();
        for (first, gateways) in stations.split_contested(entries) {
            disputes.entry(entries[first].member.name.to_string()).or_default().machines.extend(gateways);
        }
        let members = entries.iter().filter(|entry| entry.standing == Standing::Member);
        let in_use = LazyCell::new(|| BTreeSet::from_iter(members.map(|entry| entry.member.name.as_str())));
        let is_open = |(at, entry): &(usize, &Entry)| !entry.is_chosen && !settlements.contains_key(at);
        for (at, entry) in entries.iter().enumerate().filter(is_open) {
            let names = rivals(view, entry).into_iter().map(|it| it.name.as_str());
            // A key that is out must not hold up a member's name.
            for name in names.filter(|name| entry.standing == Standing::Member || !in_use.contains(name)) {
                disputes.entry(name.to_owned()).or_default().machines.insert(at);
            }
        }

        drop(in_use);

        let mut by_name: Vec<usize> = (0..entries.len()).collect();
        by_name.sort_by_key(|&at| &entries[at].member.name);
        let ownership = Ownership { view, entries, stations: &stations, settlements };
        let mut losers = Vec::<usize>::new();
        for namesakes in by_name.chunk_by(|&a, &b| entries[a].member.name == entries[b].member.name) {
            let name = entries[namesakes[0]].member.name.as_str();
            let owner = if disputes.contains_key(name) { None } else { ownership.owner(namesakes) };
            losers.extend(namesakes.iter().filter(|&&at| Some(at) != owner));
            if owner
                .is_none_or(|owner| namesakes.iter().any(|&at| stations.first(at) != stations.first(owner)))
            {
                let dispute = disputes.entry(name.to_owned()).or_default();
                dispute.machines.extend(namesakes);
                dispute.owner = owner;
            }
        }
        for at in losers {
            entries[at].member.name =
                MachineName::new(suffixed(entries[at].member.name.as_str(), entries, at).into());
        }
        by_name.sort_by_key(|&at| &entries[at].member.name);
        Self { by_name, disputes, stations }
    }
}

/// The entries are in order of id, so only a neighbour's can start alike.
fn suffixed(name: &str, entries: &[Entry], at: usize) -> String {
    let id = entries[at].member.id.to_string();
    let neighbours = [at.wrapping_sub(1), at + 1].into_iter().filter_map(|other| entries.get(other));
    let is_unique =
        neighbours.into_iter().all(|it| it.member.id.to_string()[..SUFFIX_DIGITS] != id[..SUFFIX_DIGITS]);
    format!("{name}~{}", if is_unique { &id[..SUFFIX_DIGITS] } else { &id })
}

/// The profiles of a key that was admitted concurrently as different machines, by admins of equal weight.
/// None, once a later admission has seen them all and chosen.
fn rivals<'a>(view: &View<'a>, entry: &Entry) -> Vec<&'a Profile> {
    let (graph, chosen) = (view.graph, entry.grant);
    let is_same = |grant: &&Grant| graph.profile(grant).is_same_machine(graph.profile(&chosen));
    if view.grants_to(entry.member.id).all(|grant| is_same(&grant)) {
        return Vec::new();
    }
    let (same, mut others): (Vec<&Grant>, Vec<&Grant>) =
        telling_grants(view, entry.member.id).into_iter().partition(is_same);
    let most = same.iter().map(|grant| weight(view, grant)).max();
    // A gateway signs for no name, and a thief can void what the stolen laptop had admitted. So the true one may be void.
    if most == Some((Role::Gateway, false)) {
        let all = view.grants_to(entry.member.id);
        others = all.filter(|grant| !is_same(grant) && graph.profile(grant).role == Role::Gateway).collect();
    }
    let is_rival = |grant: &&Grant| {
        Some(weight(view, grant).1) >= most.map(|(_, is_admin)| is_admin)
            && !graph.saw(chosen.admission(), grant.admission())
    };
    let mut rivals: Vec<_> = others.into_iter().filter(is_rival).collect();
    if !rivals.is_empty() {
        rivals.extend(same.first());
    }
    rivals.into_iter().map(|grant| graph.profile(grant)).collect()
}

fn settlements(view: &View<'_>, entries: &[Entry]) -> BTreeMap<usize, Vec<Index>> {
    let mut settlements = BTreeMap::<_, Vec<_>>::new();
    for (index, record) in view.heeded_settlements() {
        if let Deed::Settle { machines, .. } = record.deed() {
            for at in machines.iter().filter_map(|&machine| position(entries, machine)) {
                settlements.entry(at).or_default().push(index);
            }
        }
    }
    settlements
}

impl Ownership<'_> {
    /// Which of the machines that asked for one name has it: the latest of them at the station that won, and a void one last.
    fn owner(&self, namesakes: &[usize]) -> Option<usize> {
        let winner = match namesakes {
            [only] => return Some(*only),
            _ if namesakes.iter().any(|at| self.settlements.contains_key(at)) => {
                self.by_settlement(namesakes)?
            }
            _ => self
                .by_first_admission(namesakes)
                .filter(|&winner| !self.may_be_usurper(winner, namesakes))
                .or_else(|| self.as_in_version_1(namesakes))?,
        };
        let at_station =
            namesakes.iter().filter(|&&at| self.stations.first(at) == self.stations.first(winner));
        at_station.copied().max_by_key(|&at| (!self.stations.is_void(at), self.stations.place(at)))
    }

    /// The last settlement, if it had seen every one that favours another station.
    fn by_settlement(&self, namesakes: &[usize]) -> Option<usize> {
        let in_favour =
            |&at: &usize| self.settlements.get(&at).into_iter().flatten().map(move |&it| (it, at));
        let mut all = namesakes.iter().flat_map(in_favour);
        let (last, winner) = all.clone().max_by_key(|&(record, _)| self.view.graph.rank(record))?;
        all.all(|(other, at)| self.are_one_station(at, winner) || self.view.graph.saw(last, other))
            .then_some(winner)
    }

    /// Among the strongest entitlements, the one that every other station's had seen.
    fn by_first_admission(&self, namesakes: &[usize]) -> Option<usize> {
        let entitlements: Vec<_> =
            namesakes.iter().map(|&at| (at, Entitlement::of(self.view, &self.entries[at]))).collect();
        let best = entitlements.iter().map(|(_, entitlement)| entitlement.strength).max()?;
        let strongest = entitlements.iter().filter(|(_, entitlement)| entitlement.strength == best);
        let mut grants =
            strongest.flat_map(|(at, entitlement)| entitlement.grants.iter().map(|&grant| (grant, *at)));
        let (first, winner) = grants.clone().min_by_key(|&(grant, _)| self.view.graph.rank(grant))?;
        grants
            .all(|(other, at)| self.are_one_station(at, winner) || self.view.graph.saw(other, first))
            .then_some(winner)
    }

    /// Whether no admin in office stands behind the winner, and another station's gateway of that name was removed by one
    /// who knew nothing of it. A thief can weaken the true claim, and a removed key cannot be admitted again to mend that.
    fn may_be_usurper(&self, winner: usize, namesakes: &[usize]) -> bool {
        let (view, graph, entry) = (self.view, self.view.graph, &self.entries[winner]);
        let is_same = |grant: &&Grant| graph.profile(grant).is_same_machine(graph.profile(&entry.grant));
        let grants = Vec::from_iter(view.grants_to(entry.member.id).filter(is_same));
        if !graph.has_version_2 || grants.iter().any(|it| view.has_authority(graph.admitter(it))) {
            return false;
        }
        let others = namesakes.iter().filter(|&&at| !self.are_one_station(at, winner));
        others
            .map(|&at| &self.entries[at])
            .filter(|it| it.member.role == Role::Gateway && it.standing == Standing::Removed)
            .flat_map(|it| view.removals_of(it.member.id))
            .any(|removal| !grants.iter().any(|it| graph.saw(removal, it.record())))
    }

    /// A roster that has only records of version 1 reads as it did: a member wins, and then the lower rank.
    fn as_in_version_1(&self, namesakes: &[usize]) -> Option<usize> {
        let graph = self.view.graph;
        if graph.has_version_2 {
            return None;
        }
        let order = |entry: &Entry| (entry.standing != Standing::Member, graph.rank(entry.grant.admission()));
        namesakes.iter().copied().min_by_key(|&at| order(&self.entries[at]))
    }

    fn are_one_station(&self, one: usize, other: usize) -> bool {
        self.stations.first(one) == self.stations.first(other)
    }
}

impl Roster {
    /// A machine that was ever admitted, by its name or its id in hex.
    pub fn find(&self, name_or_id: &str) -> Option<&Member> {
        if let Ok(id) = name_or_id.parse() {
            return self.machine(id);
        }
        let by_name = &self.names().by_name;
        let at = by_name.binary_search_by_key(&name_or_id, |&at| self.at(at).name.as_str()).ok()?;
        Some(self.at(by_name[at]))
    }

    /// The machine that an operator means, even if a thief has had it called something else. A name that has meant
    /// several machines will not do, whoever owns it: it takes `name~id`, or the id. One of them may be a thief's decoy,
    /// and a station's name stands for each gateway that it has had.
    pub fn identify(&self, name_or_id: &str) -> Result<MachineId, Error> {
        match self.meanings_of(name_or_id)[..] {
            [] => Err(Error::UnknownName(name_or_id.to_owned())),
            [only] => Ok(only),
            ref all => {
                let name = name_or_id.split_once('~').map_or(name_or_id, |(name, _)| name);
                let machines = all.iter().filter_map(|&id| self.describe_meaning(name, id)).collect();
                Err(Error::AmbiguousName { name: name.to_owned(), machines })
            }
        }
    }

    /// The same for a command that can only be about a machine that is out.
    pub fn identify_one_out(&self, name_or_id: &str) -> Result<MachineId, Error> {
        self.identify_at_one_station(name_or_id, |it| self.member(it).is_none())
    }

    /// The same for one that can only be about a member.
    pub fn identify_member(&self, name_or_id: &str) -> Result<MachineId, Error> {
        self.identify_at_one_station(name_or_id, |it| self.member(it).is_some())
    }

    fn identify_at_one_station(
        &self,
        name_or_id: &str,
        can_be_meant: impl Fn(MachineId) -> bool,
    ) -> Result<MachineId, Error> {
        let mut meanings = self.meanings_of(name_or_id);
        let is_one_station =
            meanings.windows(2).all(|it| self.station_of(it[0]).name == self.station_of(it[1]).name);
        meanings.retain(|&it| can_be_meant(it));
        match meanings[..] {
            [only] if is_one_station => Ok(only),
            _ => self.identify(name_or_id),
        }
    }

    /// The gateway that a new one is to replace. Only a station's last can be, so a name that stays within one station will do.
    pub fn identify_replaced(&self, name_or_id: &str, new: MachineId) -> Result<MachineId, Error> {
        self.identify(name_or_id).or_else(|error| {
            let mates = self.find(name_or_id).map(|it| self.station_mates(it.id)).unwrap_or_default();
            let mut line = Vec::from_iter(mates.iter().map(|it| it.id));
            let is_one_station = self.meanings_of(name_or_id).iter().all(|id| line.contains(id));
            line.retain(|&id| id != new && !self.is_void_successor(id));
            line.pop().filter(|_| is_one_station).ok_or(error)
        })
    }

    /// The shortest word by which [`identify`](Self::identify) finds a machine.
    pub fn unambiguous_name(&self, machine: MachineId) -> String {
        let name = self.name_of(machine).to_string();
        match position(self.state().membership.entries(), machine) {
            Some(at) if self.identify(&name) != Ok(machine) => {
                suffixed(&name, self.state().membership.entries(), at)
            }
            _ => name,
        }
    }

    fn meanings_of(&self, name_or_id: &str) -> Vec<MachineId> {
        if let Ok(id) = name_or_id.parse() {
            return Vec::from_iter(self.machine(id).map(|it| it.id));
        }
        let (name, digits) = name_or_id.split_once('~').unwrap_or((name_or_id, ""));
        let mut meanings = BTreeSet::from_iter(self.namesakes(name));
        if let Some(owner) = self.find(name).filter(|it| self.station_of(it.id).name.as_str() == name) {
            meanings.extend(self.station_mates(owner.id).iter().map(|it| it.id));
        }
        meanings.into_iter().filter(|id| id.to_string().starts_with(digits)).collect()
    }

    /// Every key that was ever admitted under a name, in order.
    pub fn namesakes(&self, name: &str) -> Vec<MachineId> {
        Vec::from_iter(BTreeSet::from_iter(self.graph().namesakes(name, &self.graph().all)))
    }

    fn describe_meaning(&self, name: &str, machine: MachineId) -> Option<String> {
        let entries = self.state().membership.entries();
        let at = position(entries, machine)?;
        let (Entry { member, standing, grant, .. }, admitter) =
            (&entries[at], self.name_of_admitter(machine));
        let is_namesake = self.graph().grants_to(machine).any(|it| self.graph().profile(it).name == name);
        let name = if is_namesake { name } else { self.graph().profile(grant).name.as_str() };
        Some(format!("{} ({}, {standing}, admitted by {admitter})", suffixed(name, entries, at), member.role))
    }

    /// The name of whoever first admitted a machine.
    pub fn name_of_admitter(&self, machine: MachineId) -> &str {
        let admitter = self.admitted_by(machine).and_then(|admitter| self.machine(admitter));
        admitter.map_or("the recovery phrase", |admitter| admitter.name.as_str())
    }

    /// Each name that several machines asked for, with its owner, if it has one, and those machines.
    pub fn disputed_names(&self) -> impl Iterator<Item = (&str, Option<MachineId>, Vec<MachineId>)> {
        self.names().disputes.iter().map(|(name, Dispute { machines, owner })| {
            let id = |at: usize| self.at(at).id;
            (name.as_str(), owner.map(id), machines.iter().copied().map(id).collect())
        })
    }

    /// The machines that contest a name, which so belongs to none of them. Empty for any other name.
    pub fn contestants(&self, name: &str) -> Vec<&Member> {
        let dispute = self.names().disputes.get(name).filter(|dispute| dispute.owner.is_none());
        dispute.into_iter().flat_map(|dispute| &dispute.machines).map(|&at| self.at(at)).collect()
    }

    /// Whether a machine contests any name.
    pub(crate) fn is_contestant(&self, machine: MachineId) -> bool {
        let mut contests = self.names().disputes.values().filter(|dispute| dispute.owner.is_none());
        position(self.state().membership.entries(), machine)
            .is_some_and(|at| contests.any(|contest| contest.machines.contains(&at)))
    }

    /// A machine's name, or its id if it was never admitted.
    pub fn name_of(&self, machine: MachineId) -> MachineName {
        self.machine(machine)
            .map_or_else(|| MachineName::new(machine.to_string().into()), |it| it.name.clone())
    }

    /// Where a machine's objects are filed. Those of a machine that was never admitted go under its id.
    pub fn station_of(&self, machine: MachineId) -> Station {
        let (entries, stations) = (self.state().membership.entries(), &self.names().stations);
        let Some(at) = position(entries, machine) else {
            return Station { name: StationName::from_stored(machine.to_string()), place: 0 };
        };
        let first = &entries[stations.first(at)];
        // The first gateway has a suffix if a later one took its name as well.
        let asked = self.graph().profile(&first.grant).name.as_str();
        let is_kept = stations.gateways(at).iter().any(|&other| self.at(other).name == asked);
        let name = if is_kept { asked } else { first.member.name.as_str() };
        Station {
            name: StationName::from_stored(name.to_owned()),
            place: stations.place(at).try_into().unwrap_or(u32::MAX),
        }
    }

    /// The machines that share this one's station, itself among them, in the order of their places.
    pub fn station_mates(&self, machine: MachineId) -> Vec<&Member> {
        let Some(at) = position(self.state().membership.entries(), machine) else { return Vec::new() };
        match self.names().stations.gateways(at) {
            [] => vec![self.at(at)],
            gateways => gateways.iter().map(|&at| self.at(at)).collect(),
        }
    }

    /// Whether a gateway took another's place by an admission that is void.
    pub fn is_void_successor(&self, machine: MachineId) -> bool {
        position(self.state().membership.entries(), machine)
            .is_some_and(|at| self.names().stations.is_void(at))
    }

    /// Whom a settlement in favour of these machines names, and whom it parts from their stations.
    pub(crate) fn settlement_for(&self, machines: &[MachineId]) -> (Vec<MachineId>, Vec<MachineId>) {
        let entries = self.state().membership.entries();
        let places = |ids: &[MachineId]| Vec::from_iter(ids.iter().filter_map(|&id| position(entries, id)));
        let namesakes = |at: usize| places(&self.namesakes(&self.graph().profile(&entries[at].grant).name));
        let (named, parted) = self.names().stations.settlement_for(entries, &places(machines), namesakes);
        let ids = |places: Vec<usize>| places.into_iter().map(|at| self.at(at).id);
        (ids(named).chain(machines.iter().copied()).collect(), ids(parted).collect())
    }

    fn names(&self) -> &Names {
        &self.state().membership.names
    }

    fn at(&self, at: usize) -> &Member {
        &self.state().membership.entries()[at].member
    }
}
