//! Every machine's description and standing, worked out once for each change of the roster.

use std::collections::BTreeMap;

use blindmesh_seal::MachineId;

use crate::graph::Grant;
use crate::view::View;
use crate::{Member, Role, Standing};

pub(crate) struct Entry {
    pub member: Member,
    pub standing: Standing,
    /// The grant that describes it.
    pub grant: Grant,
}

pub(crate) struct Membership {
    /// Every machine ever admitted, in order of id.
    entries: Vec<Entry>,
    /// Positions in `entries`, in order of name.
    by_name: Vec<usize>,
    /// Positions of the current archives and analysts, which are few and often asked for.
    archives: Vec<usize>,
    analysts: Vec<usize>,
}

impl Membership {
    pub(crate) fn of(view: &View<'_>) -> Self {
        let mut entries = Vec::with_capacity(view.graph.grants.len());
        entries.extend(view.graph.grants.keys().filter_map(|&machine| describe(view, machine)));
        let by_name = give_unique_names(view, &mut entries);
        let current = |role: Role| {
            let holds = |entry: &Entry| entry.standing == Standing::Member && entry.member.role == role;
            (0..entries.len()).filter(|&at| holds(&entries[at])).collect()
        };
        Self { archives: current(Role::Archive), analysts: current(Role::Analyst), by_name, entries }
    }

    pub(crate) fn get(&self, machine: MachineId) -> Option<&Entry> {
        let at = self.entries.binary_search_by_key(&machine, |entry| entry.member.id).ok()?;
        Some(&self.entries[at])
    }

    pub(crate) fn named(&self, name: &str) -> Option<&Entry> {
        let at = self.by_name.binary_search_by_key(&name, |&at| &self.entries[at].member.name).ok()?;
        Some(&self.entries[self.by_name[at]])
    }

    pub(crate) fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.entries.iter()
    }

    pub(crate) fn archives(&self) -> impl ExactSizeIterator<Item = &Member> {
        self.archives.iter().map(|&at| &self.entries[at].member)
    }

    pub(crate) fn analysts(&self) -> impl ExactSizeIterator<Item = &Member> {
        self.analysts.iter().map(|&at| &self.entries[at].member)
    }
}

/// A key may have been admitted more than once. Grants that are not void come first; then roles that
/// the machine itself had to sign for, so that no admin can turn an analyst into a gateway; then the last.
fn describe(view: &View<'_>, machine: MachineId) -> Option<Entry> {
    let graph = view.graph;
    let precedence = |grant: &&Grant| (graph.profile(grant).role, grant.admin, graph.rank(grant.record));
    let valid = view.valid_grants_to(machine).max_by_key(precedence);
    let grant = *valid.or_else(|| view.grants_to(machine).max_by_key(precedence))?;
    let profile = graph.profile(&grant);
    let member = Member {
        id: machine,
        name: profile.name.clone(),
        role: profile.role,
        admin: grant.admin,
        address: profile.address.clone(),
        site: profile.site.clone(),
        sealing_key: profile.sealing_key.clone(),
    };
    Some(Entry { member, standing: view.standing(machine), grant })
}

/// Concurrent admissions can give one name twice. A member keeps it before a machine that is out, so
/// that a thief's claim ends with its removal; then the earlier admission. The others get a suffix
/// that no request can ask for. Returns the entries' positions in order of name.
fn give_unique_names(view: &View<'_>, entries: &mut [Entry]) -> Vec<usize> {
    let mut claims: Vec<usize> = (0..entries.len()).collect();
    claims.sort_by_key(|&at| {
        (entries[at].standing != Standing::Member, view.graph.rank(entries[at].grant.profile.0))
    });
    let mut taken = BTreeMap::new();
    for at in claims {
        let member = &mut entries[at].member;
        if taken.contains_key(&member.name) {
            let id = member.id.to_string();
            let short = format!("{}~{}", member.name, &id[..8]);
            member.name = if taken.contains_key(&short) { format!("{}~{id}", member.name) } else { short };
        }
        taken.insert(member.name.clone(), at);
    }
    taken.into_values().collect()
}
