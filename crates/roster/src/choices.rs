//! Rule 9, for a gateway that has been admitted as several machines.
//!
//! It signs for neither its name nor its station, so only an admin can say which admission is true. For a member that is
//! another admission. A removed key can have none, and its successors go where it does, so a settlement *chooses* for it.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_seal::{MachineId, RecordId};

use crate::graph::{Grant, Graph};
use crate::membership::{Entry, telling_grants};
use crate::names::SUFFIX_DIGITS;
use crate::past::Index;
use crate::view::View;
use crate::{Deed, Profile, Record, Role, Roster, Standing};

/// For each machine, the admission that was chosen last, and then those of the choices which that had not seen.
pub(crate) type Choices = BTreeMap<MachineId, Vec<Grant>>;

/// The admissions of one machine among which an admin has yet to choose.
pub(crate) struct Question {
    pub profiles: Vec<Profile>,
    /// Whether an admin in office stands behind the one that describes it for now.
    pub is_backed: bool,
}

/// What these records choose.
pub(crate) fn choices<'a>(graph: &Graph, records: impl Iterator<Item = (Index, &'a Record)>) -> Choices {
    let mut all = BTreeMap::<_, Vec<_>>::new();
    for (index, record) in records {
        if let Deed::Settle { choice: Some(choice), .. } = record.deed()
            && let Some(grant) = admission(graph, choice.0, choice.1)
        {
            all.entry(choice.0).or_default().push((index, grant));
        }
    }
    let standing = |mut all: Vec<(Index, Grant)>| {
        all.sort_by_cached_key(|&(index, _)| std::cmp::Reverse(graph.rank(index)));
        Vec::from_iter(all.iter().filter(|it| !graph.saw(all[0].0, it.0)).map(|it| it.1))
    };
    all.into_iter().map(|(machine, all)| (machine, standing(all))).collect()
}

fn admission(graph: &Graph, machine: MachineId, record: RecordId) -> Option<Grant> {
    let record = graph.index(&record)?;
    graph.grants_to(machine).find(|grant| grant.record() == record && grant.is_admission()).copied()
}

impl Question {
    pub fn about(view: &View<'_>, entry: &Entry, choices: &Choices) -> Option<Self> {
        let (graph, id, ours) = (view.graph, entry.member.id, entry.grant.admission());
        let described = graph.profile(&entry.grant);
        let differs = |grant: &Grant| !graph.profile(grant).is_same_machine(described);
        let is_gateway = described.role == Role::Gateway;
        // A thief that has a removed gateway's key too can have it ask to be something else.
        if !view.grants_to(id).any(differs) || !is_gateway && entry.standing != Standing::Removed {
            return None;
        }
        let is_in_office = |grant: &Grant| view.has_authority(graph.admitter(grant));
        let replaces = |grant: &Grant| graph.profile(grant).replaces.is_some();
        let mut grants = telling_grants(view, id);
        let is_backed = entry.is_chosen || grants.iter().any(|it| !differs(it) && is_in_office(it));
        if entry.is_chosen {
            grants = choices.get(&id)?.iter().collect();
        } else if is_backed {
            // An admin that has since left may have put right the admission of one that stays.
            let corrects = |it: &Grant| replaces(it) && graph.saw(it.admission(), ours);
            grants.retain(|it| !graph.saw(ours, it.admission()) && (is_in_office(it) || corrects(it)));
        } else {
            // A thief can void the true admission, and it can choose against it.
            grants = view.grants_to(id).collect();
        }
        let bears = |it: &Grant| replaces(it) || is_gateway && graph.profile(it).role == Role::Gateway;
        grants.retain(|it| differs(it) && bears(it));
        let profiles = grants.iter().map(|it| graph.profile(it)).chain([described]);
        (!grants.is_empty()).then(|| Self { profiles: profiles.cloned().collect(), is_backed })
    }
}

impl Roster {
    /// Whether a gateway was admitted under several names, or for several stations, of which only an admin can
    /// [choose](Self::give_name) one.
    pub fn has_several_names(&self, machine: MachineId) -> bool {
        self.questions().contains_key(&machine)
    }

    /// The stations among which an admin has to choose for a gateway. Empty unless there are several, by `--replaces`.
    pub fn possible_stations(&self, machine: MachineId) -> BTreeSet<String> {
        let profiles = self.questions().get(&machine).map_or(&[][..], |it| &it.profiles);
        let stations = BTreeSet::from_iter(profiles.iter().map(|it| self.station_offered(it)));
        let are_several = stations.len() > 1 && profiles.iter().any(|it| it.replaces.is_some());
        if are_several { stations } else { BTreeSet::new() }
    }

    /// Each station that may lack a gateway of its own, or have another's, with those gateways.
    pub fn doubted_stations(&self) -> &BTreeMap<String, BTreeSet<MachineId>> {
        self.state().doubted_stations.get_or_init(|| {
            let mut doubted = BTreeMap::<_, BTreeSet<_>>::new();
            for (&gateway, question) in self.questions() {
                for station in self.stations_doubted_for(gateway, question) {
                    doubted.entry(station).or_default().insert(gateway);
                }
            }
            doubted
        })
    }

    fn stations_doubted_for(&self, gateway: MachineId, question: &Question) -> Vec<String> {
        let mut asked = Vec::from_iter(question.profiles.iter().map(|it| (self.station_asked(it), it)));
        let (own, is_out) = (self.station_of(gateway).name, self.member(gateway).is_none());
        // An admission that comes after a restatement joins no station, even the one that the true admission asks for.
        let is_astray = asked[0].0 != own.as_str() && asked.iter().any(|(_, it)| it.replaces.is_some());
        if !is_astray && asked.iter().all(|(station, _)| *station == asked[0].0) {
            return Vec::new();
        }
        // By asking for its name alone, a key that is out does not hold up a member's station.
        let is_a_members = |name: &str| {
            let owner = self.find(name).and_then(|it| self.member(it.id));
            owner.is_some_and(|it| self.station_of(it.id).name.as_str() == name)
        };
        asked.retain(|(station, profile)| {
            if station == own.as_str() {
                !question.is_backed
            } else {
                !(is_out && profile.replaces.is_none() && is_a_members(station))
            }
        });
        asked.into_iter().map(|(station, _)| station).collect()
    }

    /// What an admin calls the station of an admission, in choosing. The plain name will not do for a station of its own,
    /// if it may have replaced a gateway of that name: an admin who says that would mean the other.
    pub(crate) fn station_offered(&self, profile: &Profile) -> String {
        let mut rivals = self.questions().get(&profile.id).into_iter().flat_map(|it| &it.profiles);
        let is_namesake = |it: &Profile| {
            it.replaces.is_some() && self.station_asked(it).split('~').next() == Some(&profile.name)
        };
        if profile.replaces.is_none() && rivals.any(is_namesake) {
            return format!("{}~{}", profile.name, &profile.id.to_string()[..SUFFIX_DIGITS]);
        }
        self.station_asked(profile)
    }

    /// The station that an admission is for.
    fn station_asked(&self, profile: &Profile) -> String {
        let old = profile.replaces.as_deref();
        old.map_or_else(|| profile.name.to_string(), |&old| self.station_of(old).name.to_string())
    }

    fn questions(&self) -> &BTreeMap<MachineId, Question> {
        &self.state().membership.questions
    }
}
