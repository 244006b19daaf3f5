//! The answers to a theft: whom a removal or a restatement should name, and all that is signed with it.
//!
//! Each is planned first, for the operator to read. None of this decides who belongs: records do.

use std::collections::BTreeSet;

use blindmesh_seal::{MachineId, Signer};

use crate::account::{Admissions, Machines};
use crate::author::tidy;
use crate::limits::MAX_MEMBERS;
use crate::past::{Index, Past};
use crate::view::{Effect, View};
use crate::{Deed, Error, Profile, Record, Role, Roster, Standing, Trust};

/// What removing some machines comes to.
#[derive(Clone, Debug, Default)]
pub struct RemovalPlan {
    /// Those of the named machines that no admin whom the remover trusts has removed yet.
    pub targets: Vec<MachineId>,
    /// The analysts and guests that owe their place to the named machines, in depth. They go too, since any of them
    /// may be the thief's second key.
    pub dependants: Vec<MachineId>,
    /// The gateways and archives that do. They stay, and raise an alert until they are kept or removed.
    pub staying: Vec<MachineId>,
    /// The machines that the operator has asked to keep.
    pub kept: Vec<MachineId>,
    /// Whether the operator has chosen what to trust. See [`Roster::cut_off`].
    pub is_cutoff: bool,
    /// Whether the operator has yet to say if they were stolen. See [`Roster::open_thefts`].
    pub leaves_theft_open: bool,
    /// Whether the operator says that they were not. See [`Roster::retire`].
    pub is_retirement: bool,
    /// The gateways that have not signed that they are closed. See [`Roster::was_retired_unheard`].
    pub unclosed: Vec<MachineId>,
}

/// Whom a restatement is to list.
#[derive(Clone, Debug)]
pub struct RestatementPlan {
    /// In order of id.
    pub stay: Vec<MachineId>,
    /// Those of them that are out, and that the operator did not name. Nothing tells a thief's removals from
    /// those that the laptop made before it was stolen, so only the operator can say that these are to return.
    pub returning: Vec<MachineId>,
    admin: MachineId,
    /// What those of them asked to be that a thief has since admitted as gateways.
    recast: Vec<Profile>,
}

impl Roster {
    /// Rule 5: plans for `admin` to remove `stolen`, even if those are out already.
    pub fn plan_removal(&self, admin: MachineId, stolen: &[MachineId], keep: &[MachineId]) -> RemovalPlan {
        let (admissions, view) = (Admissions::of(self), self.view());
        let is_believed = |key| self.member(key).is_some() && !stolen.contains(&key);
        let accounted = admissions.accounted_for(&[keep, &[admin]].concat(), is_believed);
        let was_removed = |machine| {
            self.graph().removals_of(machine).any(|removal| {
                let author = self.graph().record(removal).author();
                let is_ours =
                    accounted.contains(&author) && view.has_authority(author) && !stolen.contains(&author);
                view.effect(removal, machine) == Effect::Removes && is_ours
            })
        };
        let targets: Vec<_> =
            Machines::from_iter(stolen.iter().copied()).into_iter().filter(|&it| !was_removed(it)).collect();

        let (mut dependants, mut staying) = (Vec::new(), Vec::new());
        let owing = admissions.descended_from(stolen).into_iter();
        for id in owing.filter(|id| !accounted.contains(id) && !stolen.contains(id)) {
            match (self.machine(id).map(|machine| machine.role), self.standing(id)) {
                (Some(Role::Analyst | Role::Guest), Standing::Member | Standing::Void) => dependants.push(id),
                (_, Standing::Member) => staying.push(id),
                _ => {}
            }
        }
        RemovalPlan { targets, dependants, staying, kept: keep.to_vec(), ..RemovalPlan::default() }
    }

    /// Signs a plan: keeps whom it keeps, removes the machines in `trusted`, and gives back the names that
    /// those had contested. A generation may have to be [minted](Self::mint) next.
    pub fn remove_as_planned(
        &mut self,
        signer: &Signer,
        plan: &RemovalPlan,
        trusted: Vec<Trust>,
    ) -> Result<(), Error> {
        let mut next = self.clone();
        let kept: Vec<_> = plan.kept.iter().copied().filter(|&id| self.member(id).is_some()).collect();
        let leaving: Machines = trusted.iter().map(|trust| trust.machine).collect();
        unless_full(next.admit_again(signer, &kept))?;
        if !trusted.is_empty() {
            let removal = Deed::Remove { targets: tidy(trusted.clone()) };
            next.sign_as(signer, removal, |signer, parents, deed| {
                Record::sign_removal(signer, parents, deed, plan)
            })?;
        }
        let owners: Vec<_> = next
            .disputed_names()
            .filter_map(|(_, owner, machines)| {
                let left = machines.iter().filter(|id| !leaving.contains(id) && next.member(**id).is_some());
                let [&only] = Vec::from_iter(left)[..] else { return None };
                let was_disturbed = owner.is_none() && machines.iter().any(|id| leaving.contains(id));
                (was_disturbed && !plan.staying.contains(&only) && !next.has_several_names(only))
                    .then_some(only)
            })
            .collect();
        if next.is_admin(signer.id()) {
            unless_full(next.settle(signer, &owners))?;
            // A removal has room only for each machine's longest runs, and a thief can make longer ones.
            unless_full(next.vouch(signer, next.still_untrusted(trusted)))?;
        }
        *self = next;
        Ok(())
    }

    /// Rule 3: plans a restatement, on the laptop `admin`, that undoes the work of whoever has `stolen`.
    ///
    /// It lists the members that there would be without the thief's removals, less the stolen machines and
    /// the analysts that owe their place to them, plus `keep`. It makes no difference whether `stolen` have
    /// been removed: that is the first answer to a theft, and says nothing of the removals that it had seen.
    /// One of those analysts' removals is believed only if an honest admin had seen it, and removed that analyst
    /// on some other occasion.
    pub fn plan_restatement(
        &self,
        admin: MachineId,
        stolen: &[MachineId],
        keep: &[MachineId],
    ) -> RestatementPlan {
        let (graph, keep) = (self.graph(), [keep, &[admin]].concat());
        let tainted = self.tainted(stolen, &keep);
        let is_honest = |record: Index| !tainted.contains(&graph.record(record).author());
        let about_theft = Past::from_iter(stolen.iter().flat_map(|&key| graph.removals_of(key)));
        let mut forged = Past::default();
        for removal in BTreeSet::from_iter(graph.removals()) {
            let mut answers = graph.removals_of(graph.record(removal).author());
            let excuses = |it| graph.saw(it, removal) && !about_theft.contains(it) && is_honest(it);
            if !is_honest(removal) && !answers.any(excuses) {
                forged.insert(removal);
            }
        }
        let view = View::ignoring(graph, &graph.all, forged);
        // An analyst that has been made a gateway is in as much doubt as any other that a stolen key admitted.
        let is_clear = |id: &MachineId| {
            !tainted.contains(id) && self.recast(&view, *id).is_none_or(|it| !it.role.reads())
        };
        let stays = |id: &MachineId| keep.contains(id) || is_clear(id) && view.is_member(*id);
        let stay =
            self.those_that_fit(self.machines().map(|machine| machine.id).filter(stays), stolen, &keep);
        let doubted = self.doubted(admin);
        let returns = |id: &MachineId| self.standing(*id) == Standing::Removed || doubted.contains(id);
        let returning = stay.iter().copied().filter(|id| returns(id) && !keep.contains(id)).collect();
        let recast = stay.iter().filter_map(|&id| self.recast(&view, id)).cloned().collect();
        RestatementPlan { stay, returning, admin, recast }
    }

    /// If a machine is a gateway only because a thief has voided its admission as something else, that admission.
    fn recast<'a>(&self, without_thief: &View<'a>, machine: MachineId) -> Option<&'a Profile> {
        if self.machine(machine)?.role != Role::Gateway {
            return None;
        }
        let graph = without_thief.graph;
        let grants = without_thief.valid_grants_to(machine);
        let latest = grants.max_by_key(|grant| (graph.profile(grant).role, graph.rank(grant.admission())))?;
        Some(graph.profile(latest)).filter(|profile| profile.role != Role::Gateway)
    }

    /// Signs a plan, with the recovery key. Its laptop becomes an admin, and each name stays with a machine
    /// that it can account for. See [`Self::restate`] for `trusted`.
    pub fn restate_as_planned(
        &mut self,
        recovery: &Signer,
        plan: &RestatementPlan,
        trusted: Vec<Trust>,
    ) -> Result<(), Error> {
        let mut next = self.clone();
        next.restate(recovery, &plan.stay, trusted)?;
        next.admit_profiles(recovery, plan.recast.iter().cloned(), false)?;
        next.promote(recovery, plan.admin)?;
        let accounted = next.accounted_for(plan.admin);
        let owners = self.disputed_names().filter_map(|(_, owner, _)| owner);
        let moved =
            |id: &MachineId| self.machine(*id).map(|it| &it.name) != next.machine(*id).map(|it| &it.name);
        let owners: Vec<_> = owners.filter(|id| accounted.contains(id) && moved(id)).collect();
        next.settle(recovery, &owners)?;
        *self = next;
        Ok(())
    }

    /// Has an admin answer for the laptops that it has kept in a restatement by name, as a removal's `keep` does.
    /// Otherwise they would still go with the admin that admitted them.
    pub fn answer_for(&mut self, signer: &Signer, kept: &[MachineId]) -> Result<(), Error> {
        let mut laptops = self.unaccounted(signer.id());
        laptops.retain(|it| kept.contains(it) && self.member(*it).is_some_and(|it| it.role.reads()));
        unless_full(self.admit_again(signer, &laptops))
    }

    /// A thief can admit more machines than a restatement can list. The last that it admitted are left out.
    fn those_that_fit(
        &self,
        machines: impl Iterator<Item = MachineId>,
        stolen: &[MachineId],
        keep: &[MachineId],
    ) -> Vec<MachineId> {
        let (graph, admissions) = (self.graph(), Admissions::of(self));
        let accounted = admissions.accounted_for(keep, |key| !stolen.contains(&key));
        let admitted = |id| graph.grants_to(id).map(|grant| graph.rank(grant.record())).min();
        let mut machines: Vec<_> = machines.collect();
        machines.sort_by_cached_key(|&id| (!accounted.contains(&id), admitted(id)));
        machines.truncate(MAX_MEMBERS);
        machines.sort_unstable();
        machines
    }

    /// `stolen`, and every analyst or guest that owes its place to them, in depth.
    fn tainted(&self, stolen: &[MachineId], keep: &[MachineId]) -> Machines {
        let (graph, admissions) = (self.graph(), Admissions::of(self));
        let suspects = admissions.descended_from(stolen);
        let is_honest = |removal| {
            let author = graph.record(removal).author();
            !suspects.contains(&author) || keep.contains(&author)
        };
        let view = self.view();
        let is_believed = |key| !stolen.contains(&key) && !view.standing_removals(key).any(is_honest);
        let accounted = admissions.accounted_for(keep, is_believed);
        let is_laptop = |id: MachineId| self.machine(id).is_some_and(|machine| machine.role.reads());
        let owing = suspects.iter().copied().filter(|id| is_laptop(*id) && !accounted.contains(id));
        owing.chain(stolen.iter().copied()).collect()
    }
}

/// A roster that a thief has all but filled still takes the removal itself.
pub(crate) fn unless_full<T>(signed: Result<T, Error>) -> Result<(), Error> {
    match signed {
        Ok(_) | Err(Error::Full(_) | Error::NoRoomToRetract | Error::Flooded) => Ok(()),
        Err(error) => Err(error),
    }
}
