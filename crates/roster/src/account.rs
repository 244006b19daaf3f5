//! Rule 5: whom an admin can account for.
//!
//! A thief's second key that removes the stolen laptop looks just like an honest admin that removes a
//! stolen founder. No rule can tell them apart, so each admin judges from where it stands: it trusts itself,
//! whoever brought it in, and the recovery key, then whom those admitted, and so on, but never through an admin that is out.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_seal::MachineId;

use crate::view::Effect;
use crate::{Member, Roster, Standing};

/// A set of machines, in order of id.
pub(crate) type Machines = BTreeSet<MachineId>;

/// Whom each key has admitted as what it is now, whether or not that admission is void.
pub(crate) struct Admissions {
    recovery: MachineId,
    by_author: BTreeMap<MachineId, Vec<MachineId>>,
}

impl Admissions {
    pub fn of(roster: &Roster) -> Self {
        let (graph, mut by_author) = (roster.graph(), BTreeMap::<_, Vec<_>>::new());
        for entry in roster.state().membership.entries() {
            // Whoever admitted a key as a gateway did not vouch for it as an analyst.
            let grants = graph.grants_to(entry.member.id).filter(|grant| {
                grant.is_admission() && graph.profile(grant).has_same_powers(graph.profile(&entry.grant))
            });
            for grant in grants {
                by_author.entry(graph.admitter(grant)).or_default().push(entry.member.id);
            }
        }
        Self { recovery: roster.recovery_id(), by_author }
    }

    /// `admins`, and all that they admitted, in depth.
    pub fn descended_from(&self, admins: &[MachineId]) -> Machines {
        self.reach(admins.to_vec(), |_| true)
    }

    /// The `trusted` machines, the recovery key, and all that those admitted, in depth. An admin's word
    /// counts only if it `is_believed`.
    pub fn accounted_for(&self, trusted: &[MachineId], is_believed: impl Fn(MachineId) -> bool) -> Machines {
        self.reach([trusted, &[self.recovery]].concat(), |admin| admin == self.recovery || is_believed(admin))
    }

    fn reach(&self, mut waiting: Vec<MachineId>, is_followed: impl Fn(MachineId) -> bool) -> Machines {
        let mut reached = Machines::new();
        while let Some(machine) = waiting.pop() {
            if reached.insert(machine) && is_followed(machine) {
                waiting.extend(self.by_author.get(&machine).into_iter().flatten());
            }
        }
        reached
    }
}

impl Roster {
    /// The members that owe their place only to admins that are out and may have been stolen, as far as `admin` can tell. Any of
    /// them may be a thief's, until it is [kept](Self::keep) or removed.
    pub fn unaccounted(&self, admin: MachineId) -> Vec<MachineId> {
        let (graph, view, accounted) = (self.graph(), self.view(), self.accounted_for(admin));
        let retired = view.retired_admins(|key| accounted.contains(&key) && view.has_authority(key));
        let is_inherited = |it: &Member| {
            let is_theirs =
                |grant| retired.contains(&graph.admitter(grant)) && graph.profile(grant).role == it.role;
            !it.role.reads() && view.valid_grants_to(it.id).any(is_theirs)
        };
        self.members().filter(|it| !accounted.contains(&it.id) && !is_inherited(it)).map(|it| it.id).collect()
    }

    /// The machines whose removal a restatement voided without having seen it, and that nobody whom `admin`
    /// can account for has kept since. The removal may have been honest.
    pub fn doubted(&self, admin: MachineId) -> Vec<MachineId> {
        let (graph, view, accounted) = (self.graph(), self.view(), self.accounted_for(admin));
        let is_believed = |key| accounted.contains(&key) && view.has_authority(key);
        let is_doubted = |&machine: &MachineId| {
            let was_answered = |removal| {
                graph
                    .grants_to(machine)
                    .any(|it| graph.saw(it.record(), removal) && is_believed(graph.admitter(it)))
            };
            graph.removals_of(machine).any(|removal| match view.effect(removal, machine) {
                Effect::Suspends => true,
                Effect::CastsDoubt => !was_answered(removal),
                Effect::Removes | Effect::Nothing => false,
            })
        };
        graph
            .targets()
            .filter(|&machine| self.standing(machine) != Standing::Removed)
            .filter(is_doubted)
            .collect()
    }

    pub(crate) fn accounted_for(&self, admin: MachineId) -> Machines {
        // Each has seen the last one's admission, so this ends.
        let sponsors = Vec::from_iter(std::iter::successors(Some(admin), |&it| self.sponsor_of(it)));
        Admissions::of(self).accounted_for(&sponsors, |key| self.member(key).is_some())
    }

    /// The member that brought a machine in. A thief can admit that again, but only beside or after the true admission.
    fn sponsor_of(&self, machine: MachineId) -> Option<MachineId> {
        let graph = self.graph();
        let first = graph.grants_to(machine).min_by_key(|grant| graph.rank(grant.record()))?;
        let is_undisputed = graph
            .grants_to(machine)
            .all(|it| it.record() == first.record() || graph.saw(it.record(), first.record()));
        Some(graph.admitter(first)).filter(|&it| is_undisputed && self.member(it).is_some())
    }
}
