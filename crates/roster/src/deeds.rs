//! All that some admins have signed, for the operator who is about to put them out.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_seal::{MachineId, ObjectId, RecordId, Signer};

use crate::account::Machines;
use crate::choices::choices;
use crate::past::Past;
use crate::stations::partings;
use crate::trust::{Decisions, allowed, statements};
use crate::view::View;
use crate::{Deed, Error, Invitation, Roster, Standing, Tip, Trust};

/// The difference that some admins' records make. New machines are left to [`Roster::plan_removal`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Deeds {
    /// The objects that only they hide. This ends with them, as do the next eight.
    pub retracted: Vec<ObjectId>,
    /// The objects that others hid, and only they show.
    pub restored: Vec<ObjectId>,
    /// The objects that they retracted or brought back, and that are the same without them.
    pub unchanged: Vec<ObjectId>,
    /// The machines of which they trust more or less than the others do.
    pub trust: BTreeMap<MachineId, TrustChange>,
    /// The allowances that they set, in bytes a month. `None` stands for all producers that have none of their own.
    pub allowances: BTreeMap<Option<MachineId>, u64>,
    /// The machines that they gave a contested name to.
    pub settled: BTreeSet<MachineId>,
    /// The gateways that lost a station by their settlements.
    pub parted: BTreeSet<MachineId>,
    /// The removed gateways that were admitted as several, each with the admission that they chose.
    pub chosen: BTreeMap<MachineId, RecordId>,
    /// The guests that read by their invitations.
    pub invitations: BTreeMap<MachineId, Invitation>,
    /// The machines that they removed, and that no other admin in office has. This outlasts them, as do the next two.
    pub removed: BTreeSet<MachineId>,
    /// The members that others admitted, and that they made admins or gave another address or site.
    pub altered: BTreeSet<MachineId>,
    /// The members that only they admitted, in another gateway's place. What these write is its station's
    /// latest, but reads warn of that until they are kept.
    pub replacements: BTreeSet<MachineId>,
}

/// A machine's trusted runs, with some admins' statements and without them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TrustChange {
    /// If they are heeded.
    pub with: Vec<Tip>,
    /// If they are not.
    pub without: Vec<Tip>,
    /// Whether reads warn of a cut-off even if they are heeded. Adopting their deeds must not end that.
    pub is_doubted: bool,
}

impl Roster {
    /// Accounts for every record that these admins have signed, even if they are out already.
    pub fn deeds_of(&self, admins: &[MachineId]) -> Deeds {
        let (view, admins) = (self.view(), Machines::from_iter(admins.iter().copied()));
        let with = Decisions::heeding(&view, |admin| view.has_authority(admin) || admins.contains(&admin));
        let without =
            Decisions::heeding(&view, |admin| view.has_authority(admin) && !admins.contains(&admin));
        let authors = &admins | &(&with.heeded - &without.heeded);

        let (mut deeds, mut objects) = (Deeds::default(), BTreeSet::new());
        let (mut producers, mut admitted) = (Machines::new(), Machines::new());
        for (_, record) in statements(&view, &authors) {
            // No wildcard: a new kind of deed must say here what is left of it when its author is out.
            match record.deed() {
                Deed::Retract { objects: named, .. } | Deed::Restore { objects: named } => {
                    objects.extend(named.iter())
                }
                Deed::Vouch { trusted } => producers.extend(trusted.iter().map(|trust| trust.machine)),
                Deed::Remove { targets } => producers.extend(targets.iter().map(|trust| trust.machine)),
                Deed::Allow { producers, .. } => {
                    let theirs = allowed(producers).filter(|&it| with.allowance(it) != without.allowance(it));
                    deeds.allowances.extend(theirs.filter_map(|it| Some((it, with.allowance(it)?))));
                }
                Deed::Settle { machines, .. } => deeds.settled.extend(machines),
                Deed::Admit { machines, .. } => admitted.extend(machines.iter().map(|machine| machine.id)),
                // It ends, which can only add a warning.
                Deed::Date { .. } => {}
                // It ends, and the archive has lost nothing.
                Deed::Drain { .. } => {}
                // It outlasts them.
                Deed::Copies { .. } => {}
                // It ends, which can only make reads slower.
                Deed::Librarian { .. } => {}
                // It ends. Those that are in force are found below.
                Deed::Invite { .. } => {}
                // Rule 4 retires it.
                Deed::Generation { .. } => {}
                // Only the recovery key signs these, and it is never out.
                Deed::Found { .. } | Deed::Restate { .. } => {}
            }
        }

        let invited =
            self.invitations_under(&view, |admin| view.has_authority(admin) || admins.contains(&admin));
        let theirs =
            invited.into_iter().filter(|(_, it)| it.givers.iter().all(|giver| admins.contains(giver)));
        deeds.invitations = theirs.map(|(guest, it)| (guest, it.invitation)).collect();
        for (gateway, parting) in partings(view.graph, statements(&view, &(&authors | &with.heeded))) {
            // To name it again would be to give it the station.
            deeds.settled.remove(&gateway);
            if authors.contains(&view.graph.record(parting).author()) && self.machine(gateway).is_some() {
                deeds.parted.insert(gateway);
            }
        }
        let all = choices(view.graph, statements(&view, &(&authors | &with.heeded)));
        for (machine, theirs) in choices(view.graph, statements(&view, &authors)) {
            // Another admin may have overruled them, or chosen otherwise at the same time.
            if all.get(&machine).is_some_and(|all| all.iter().all(|it| it.record() == theirs[0].record())) {
                deeds.chosen.insert(machine, view.graph.record(theirs[0].record()).id());
            }
        }
        let (hidden_with, hidden_without) = (with.retracted(&view), without.retracted(&view));
        for object in objects {
            match (hidden_with.binary_search(&object), hidden_without.binary_search(&object)) {
                (Ok(_), Err(_)) => deeds.retracted.push(object),
                (Err(_), Ok(_)) => deeds.restored.push(object),
                _ => deeds.unchanged.push(object),
            }
        }
        for machine in &producers - &admins {
            let change = TrustChange {
                with: with.trusted(view.graph, machine),
                without: without.trusted(view.graph, machine),
                is_doubted: self.cutoffs_overridden_by(&with, machine).next().is_some(),
            };
            if self.standing(machine) != Standing::Member && change.with != change.without {
                deeds.trust.insert(machine, change);
            }
            if was_removed_by(&view, machine, &admins) && !was_removed_by(&view, machine, &without.heeded) {
                deeds.removed.insert(machine);
            }
        }
        for machine in &admitted - &admins {
            self.account_for_admission(&view, machine, &admins, &mut deeds);
        }
        deeds
    }

    /// What other admins had decided, and these have ended by removing them. Machines that are `returning` get theirs back.
    ///
    /// Here `removed` holds the machines whose admissions became void.
    pub fn deeds_ended_by(&self, admins: &[MachineId], returning: &[MachineId]) -> Deeds {
        let graph = self.graph();
        let is_another_admin = |key| !admins.contains(&key) && graph.grants_to(key).any(|grant| grant.admin);
        let of_admins =
            graph.targets().filter(|&key| is_another_admin(key)).flat_map(|key| graph.removals_of(key));
        let theirs = Past::from_iter(of_admins.filter(|&it| admins.contains(&graph.record(it).author())));
        if theirs.len() == 0 {
            return Deeds::default();
        }
        let unharmed = View::ignoring(graph, &graph.all, theirs);
        let harmed = self.view().reinstating(returning.iter().copied().collect());
        let [with, without] = [&unharmed, &harmed].map(|view| {
            Decisions::heeding(view, |admin| view.has_authority(admin) && !admins.contains(&admin))
        });

        let [hidden_with, hidden_without] =
            [with.retracted(&unharmed), without.retracted(&harmed)].map(BTreeSet::from_iter);
        let mut deeds = Deeds {
            retracted: hidden_with.difference(&hidden_without).copied().collect(),
            restored: hidden_without.difference(&hidden_with).copied().collect(),
            ..Deeds::default()
        };
        for producer in graph.machines().map(Some).chain([None]) {
            let ended = with.allowance(producer).filter(|&bytes| Some(bytes) != without.allowance(producer));
            deeds.allowances.extend(ended.map(|bytes| (producer, bytes)));
        }
        for machine in graph.machines().filter(|it| !admins.contains(it) && !harmed.is_member(*it)) {
            let change = TrustChange {
                with: with.trusted(graph, machine),
                without: without.trusted(graph, machine),
                is_doubted: self.cutoffs_overridden_by(&with, machine).next().is_some(),
            };
            if !unharmed.is_member(machine) && change.with != change.without {
                deeds.trust.insert(machine, change);
            } else if unharmed.is_member(machine) && harmed.standing(machine) == Standing::Void {
                deeds.removed.insert(machine);
            }
        }
        deeds
    }

    /// Signs again, as the signer's own, all that would end with those admins. Do so once they are out.
    /// No generation may be usable until the next [`Self::mint`].
    pub fn adopt(&mut self, signer: &Signer, deeds: &Deeds) -> Result<(), Error> {
        let Deeds {
            retracted,
            restored,
            unchanged,
            trust,
            allowances,
            settled,
            parted,
            chosen,
            invitations,
            removed: _,
            altered: _,
            replacements,
        } = deeds;
        let mut next = self.clone();
        next.retract(signer, retracted)?;
        next.restore(signer, restored)?;
        let undecided = Vec::from_iter(unchanged.iter().copied().filter(|object| next.is_undecided(object)));
        next.confirm(signer, &undecided)?;
        for (&machine, TrustChange { with, is_doubted, .. }) in trust {
            let wanted = vec![Trust { machine, tips: with.into() }];
            // Only a removal can take trust away.
            if next.trusted(machine).is_some_and(|now| now.iter().any(|tip| !with.contains(tip))) {
                next.cut_off(signer, wanted.clone())?;
            } else if *is_doubted {
                // To vouch would be to overrule the cut-off.
                next.remove(signer, wanted.clone())?;
            }
            next.vouch(signer, next.still_untrusted(wanted))?;
        }
        next.dismiss_cutoffs(signer, |_, machine| trust.get(&machine).is_some_and(|it| !it.is_doubted))?;
        for (producer, &monthly_bytes) in allowances {
            next.allow(signer, producer.as_slice(), monthly_bytes)?;
        }
        for (&guest, invitation) in invitations.iter().filter(|(guest, _)| self.member(**guest).is_some()) {
            next.invite(signer, guest, invitation)?;
        }
        next.choose(signer, chosen)?;
        let [settled, parted] = [settled, parted].map(|ids| Vec::from_iter(ids.iter().copied()));
        next.sign_settlement(signer, &settled, &parted)?;
        let unaccounted = Machines::from_iter(self.unaccounted(signer.id()));
        let is_in_doubt = |&it: &MachineId| unaccounted.contains(&it) || self.rests_on_former_admins(it);
        let replacements =
            replacements.iter().copied().filter(|&it| self.member(it).is_some()).filter(is_in_doubt);
        next.keep(signer, &Vec::from_iter(replacements))?;
        *self = next;
        Ok(())
    }

    /// Whether only these admins, or former ones, have put a gateway in another's place.
    pub fn is_replacement_by(&self, gateway: MachineId, admins: &[MachineId]) -> bool {
        let view = self.view();
        let mut admitters = view.valid_grants_to(gateway).map(|grant| self.graph().admitter(grant));
        self.station_of(gateway).place > 0
            && admitters.all(|it| admins.contains(&it) || !view.has_authority(it))
    }

    /// Notes what an admission by these admins does, beyond adding a machine with a name of its own.
    fn account_for_admission(
        &self,
        view: &View<'_>,
        machine: MachineId,
        admins: &Machines,
        deeds: &mut Deeds,
    ) {
        let (graph, Some(member)) = (self.graph(), self.member(machine)) else { return };
        let by_others: Vec<_> =
            view.valid_grants_to(machine).filter(|grant| !admins.contains(&graph.admitter(grant))).collect();
        let Some(last) = by_others.iter().max_by_key(|grant| graph.rank(grant.record())) else {
            if self.station_of(machine).place > 0 {
                deeds.replacements.insert(machine);
            }
            return;
        };
        let was_promoted = member.admin && !by_others.iter().any(|grant| grant.admin);
        if was_promoted || self.profile(machine) != Some(graph.profile(last)) {
            deeds.altered.insert(machine);
        }
    }
}

fn was_removed_by(view: &View<'_>, machine: MachineId, admins: &Machines) -> bool {
    view.standing_removals(machine).any(|removal| admins.contains(&view.graph.record(removal).author()))
}
