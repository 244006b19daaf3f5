//! Every machine's description and standing, worked out once for each change of the roster.

use std::collections::BTreeMap;
use std::sync::Arc;

use blindmesh_seal::MachineId;

use crate::addresses::{Address, addresses};
use crate::choices::{Choices, Question, choices};
use crate::graph::{Grant, Graph};
use crate::names::Names;
use crate::view::View;
use crate::{MachineName, Member, Particulars, Profile, Role, Standing, Text};

pub(crate) struct Entry {
    pub member: Member,
    pub standing: Standing,
    /// The grant that describes it.
    pub grant: Grant,
    /// Whether a settlement has said so.
    pub is_chosen: bool,
}

pub(crate) struct Membership {
    /// Every machine ever admitted, in order of id.
    entries: Vec<Entry>,
    pub names: Names,
    pub questions: BTreeMap<MachineId, Question>,
    pub addresses: Vec<Address>,
    /// Positions of the current archives and analysts, which are few and often asked for.
    archives: Vec<usize>,
    analysts: Vec<usize>,
}

impl Membership {
    pub(crate) fn of(view: &View<'_>) -> Self {
        let mut entries = Vec::with_capacity(view.graph.machines().count());
        let choices = choices(view.graph, view.heeded_settlements());
        let mut by_site = BySite::new();
        entries.extend(
            view.graph.machines().filter_map(|machine| describe(view, machine, &choices, &mut by_site)),
        );
        let question = |entry: &Entry| Some((entry.member.id, Question::about(view, entry, &choices)?));
        let questions = entries.iter().filter_map(question).collect();
        let names = Names::give(view, &mut entries);
        let current = |role: Role| {
            let holds = |entry: &Entry| entry.standing == Standing::Member && entry.member.role == role;
            (0..entries.len()).filter(|&at| holds(&entries[at])).collect()
        };
        let addresses = addresses(view.graph);
        Self {
            archives: current(Role::Archive),
            analysts: current(Role::Analyst),
            names,
            questions,
            addresses,
            entries,
        }
    }

    pub(crate) fn get(&self, machine: MachineId) -> Option<&Entry> {
        Some(&self.entries[position(&self.entries, machine)?])
    }

    pub(crate) fn entries(&self) -> &[Entry] {
        &self.entries
    }

    pub(crate) fn archives(&self) -> impl ExactSizeIterator<Item = &Member> {
        self.archives.iter().map(|&at| &self.entries[at].member)
    }

    pub(crate) fn analysts(&self) -> impl ExactSizeIterator<Item = &Member> {
        self.analysts.iter().map(|&at| &self.entries[at].member)
    }
}

pub(crate) fn position(entries: &[Entry], machine: MachineId) -> Option<usize> {
    entries.binary_search_by_key(&machine, |entry| entry.member.id).ok()
}

/// The grants that say what a machine is: those that are not void, or failing that all.
pub(crate) fn telling_grants<'a>(view: &View<'a>, machine: MachineId) -> Vec<&'a Grant> {
    let valid: Vec<_> = view.valid_grants_to(machine).collect();
    if valid.is_empty() { view.grants_to(machine).collect() } else { valid }
}

/// Orders concurrent admissions of one key as different machines. Roles that the machine itself had to sign
/// for come first, so that no admin can turn an analyst into a gateway. Then comes the word of an admin who
/// is still one, so that a thief's ends with its removal.
pub(crate) fn weight(view: &View<'_>, grant: &Grant) -> (Role, bool) {
    (view.graph.profile(grant).role, view.has_authority(view.graph.admitter(grant)))
}

/// The one of a machine's telling grants that describes it, unless a settlement has chosen.
fn prevailing(view: &View<'_>, grants: &[&Grant]) -> Option<Grant> {
    let graph = view.graph;
    let chosen = grants.iter().max_by_key(|grant| (weight(view, grant), graph.rank(grant.admission())))?;
    // One admin may have known whose place a gateway takes, while another did not. Without that, its station would
    // read as the earlier gateway left it.
    let says_more = |grant: &&&Grant| {
        let (theirs, ours) = (graph.profile(grant), graph.profile(chosen));
        (theirs.replaces.is_some() && ours.replaces.is_none() && theirs.name == ours.name)
            && weight(view, grant) == weight(view, chosen)
            && !graph.saw(chosen.admission(), grant.admission())
    };
    let chosen =
        grants.iter().filter(says_more).max_by_key(|grant| graph.rank(grant.admission())).unwrap_or(chosen);
    // Later admissions as the same machine may have moved its address.
    let same = grants.iter().filter(|grant| graph.profile(grant).is_same_machine(graph.profile(chosen)));
    latest_change(graph, same.map(|grant| **grant).collect())
}

/// The last of one machine's grants, in order of rank. But one that only says again what its author knew, as `keep` does,
/// undoes no change that it had not seen.
fn latest_change(graph: &Graph, mut grants: Vec<Grant>) -> Option<Grant> {
    grants.sort_by_key(|grant| graph.rank(grant.admission()));
    let mut change = *grants.first()?;
    for grant in &grants {
        let (profile, saw) =
            (graph.profile(grant), |it: &Grant| graph.saw(grant.admission(), it.admission()));
        let is_repeat = || graph.grants_to(profile.id).any(|it| saw(it) && graph.profile(it) == profile);
        if profile != graph.profile(&change) && (saw(&change) || !is_repeat()) {
            change = *grant;
        }
    }
    grants.into_iter().rfind(|grant| graph.profile(grant) == graph.profile(&change))
}

fn describe(view: &View<'_>, machine: MachineId, choices: &Choices, by_site: &mut BySite) -> Option<Entry> {
    let (grants, standing) = (telling_grants(view, machine), view.standing(machine));
    let choice = choices.get(&machine).filter(|_| standing == Standing::Removed).map(|all| all[0]);
    let grant = choice.or_else(|| prevailing(view, &grants))?;
    let profile = view.graph.profile(&grant);
    let member = Member {
        id: machine,
        name: MachineName::new(profile.name.clone()),
        role: profile.role,
        admin: grants.iter().any(|grant| grant.admin),
        particulars: particulars_of(profile, by_site),
    };
    Some(Entry { member, standing, grant, is_chosen: choice.is_some() })
}

/// The particulars of the machines that have nothing but a site, or not even that.
type BySite = BTreeMap<Option<Text>, Arc<Particulars>>;

fn particulars_of(profile: &Profile, by_site: &mut BySite) -> Arc<Particulars> {
    let make = || {
        Arc::new(Particulars {
            address: profile.address.clone().map(String::from),
            site: profile.site.clone().map(String::from),
            offer: profile.offer.as_deref().copied().unwrap_or_default(),
            sealing_key: profile.sealing_key.clone().filter(|_| profile.role == Role::Analyst),
        })
    };
    let has_only_a_site =
        profile.address.is_none() && profile.sealing_key.is_none() && profile.offer.is_none();
    if has_only_a_site { by_site.entry(profile.site.clone()).or_insert_with(make).clone() } else { make() }
}
