//! Removing machines: first a plan, for the operator to read, and then the records.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindmesh_roster::{Deeds, Role, Roster, Standing, Trust, Unheard};
use blindmesh_seal::{GenerationId, MachineId};
use blindmesh_sync::limits::COPIES;
use serde::{Deserialize, Serialize};

use super::landmarks::Spacing;
use super::turns::Turn;
use super::unheard::may_lose_writes;
use super::unread::AnnouncedRuns;
use super::{Admin, AdminError, Cutoff, DeedsOutline, Described, Tally, describe, find_all, names_of};
use crate::{Error, Result};

/// How long a removal that waits for no proof looks for one, which only spares its plan a warning.
pub(super) const A_GLANCE: Duration = Duration::from_millis(500);

/// What an operator asks for.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Removal {
    /// The machines, by name or id.
    pub targets: Vec<String>,
    /// Admins. What owes its place to them is removed, whatever its role.
    pub admitted_by: Vec<String>,
    /// Machines to keep, among those that the targets admitted. This machine is always spared.
    pub keep: Vec<String>,
    /// How much of what they wrote stays trusted.
    pub cutoff: Cutoff,
    /// Whether the operator says that they were not stolen. That, or a cut-off, spares the alert that asks.
    pub not_stolen: bool,
    /// Retire gateways even if they have not signed that they are closed.
    #[serde(default)]
    pub unclosed: bool,
    /// The wills of archives among them, as `retire` printed them.
    pub wills: Vec<String>,
    /// Sign again all that would end with the admins among them.
    pub keep_deeds: bool,
    /// Go ahead even if no admin, fewer than three archives, or too few copies would be left.
    pub force: bool,
    /// How long to wait for objects that are on their way to the archives that stay.
    pub timeout: Duration,
}

/// What a removal would do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RemovalOutline {
    /// The machines that were named.
    pub targets: Vec<Tally>,
    /// The analysts that they admitted, in depth, which go with them.
    pub dependants: Vec<Tally>,
    /// The members that any of those admitted, and that stay.
    pub staying: Vec<(Role, String)>,
    /// Every machine in those lists, with its id and who admitted it.
    pub machines: Vec<Described>,
    /// What else the admins among those that go have signed.
    pub deeds: DeedsOutline,
    /// Each admin who chose to trust less of a machine than this does, with what it chose.
    #[serde(default)]
    pub cutoffs: Vec<(String, Tally)>,
    /// The machines that are out already, and that this says were not stolen.
    pub not_stolen: Vec<String>,
    /// The targets that have been removed already.
    #[serde(default)]
    pub were_out: Vec<String>,
    /// The archives that are retired with no will, and so take their seats with them.
    #[serde(default)]
    pub without_heirs: Vec<String>,
    /// What may be given up with them.
    #[serde(flatten)]
    pub risks: Risks,
}

/// What may be given up with machines that are put out with no proof that they can be spared.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Risks {
    /// Whether archives that go may hold writes of which no other knows.
    pub may_lose_writes: bool,
    /// The laptops that go, if they may be the last that can open some data.
    pub last_to_open: Vec<String>,
    /// The gateways and laptops that go, and last said that they had so many objects which have not arrived.
    pub unsent: BTreeMap<String, u64>,
    /// The gateways and laptops that go, unless they are closed. Only its own disk can show that one has saved nothing since it last spoke.
    pub may_have_unsent: Vec<String>,
    /// The gateways that are retired, and have not signed that they are closed. Reads of their stations will say so.
    pub unclosed: Vec<String>,
}

/// A removal that is ready to be signed.
#[derive(Debug)]
pub struct RemovalPlan {
    /// For the operator.
    pub outline: RemovalOutline,
    roster: Roster,
    whom: blindmesh_roster::RemovalPlan,
    trusted: Vec<Trust>,
    kept_deeds: Option<Deeds>,
    not_stolen: Vec<MachineId>,
    /// The machines for whose theft only the admins that go have answered, if their word is to stand.
    kept_answers: Vec<MachineId>,
    /// The note of the archives that go unheard.
    unheard: Option<Unheard>,
    /// How long its checks may wait. A removal that is forced has none.
    checks_within: Option<Duration>,
    /// How long it may wait for its turn, if it takes one. A removal that is forced, and may be of a thief, does not.
    turn_within: Option<Duration>,
}

/// The outcome of a removal.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Removed {
    /// The machines' names.
    pub removed: Vec<String>,
    /// Those of them that had been removed already.
    #[serde(default)]
    pub were_out: Vec<String>,
    /// The generation that is closed to them. A machine that removes itself leaves that to another admin.
    pub generation: Option<GenerationId>,
    /// Whether that is the one that was in use, since they were not stolen and could never read.
    #[serde(default)]
    pub kept_generation: bool,
    /// Those of them of which an admin has yet to say whether they were stolen.
    pub theft_unanswered: Vec<String>,
}

impl Admin {
    /// Works out what a removal would do, and changes nothing.
    pub async fn plan_removal(&self, removal: &Removal) -> Result<RemovalPlan> {
        let mut roster = self.authority.roster()?;
        let named =
            [find_all(&roster, &removal.targets)?, self.left_by(&roster, &removal.admitted_by)?].concat();
        for will in &removal.wills {
            let will: blindmesh_roster::Will = will.parse()?;
            if !named.contains(&will.archive) {
                return Err(AdminError::WillOfAnother(roster.name_of(will.archive)).into());
            }
            roster.record_will(&self.cx.signer, will)?;
        }
        let mut whom = roster.plan_removal(self.id(), &named, &find_all(&roster, &removal.keep)?);
        whom.is_cutoff = removal.cutoff != Cutoff::Everything;
        (whom.leaves_theft_open, whom.is_retirement) = (!removal.not_stolen, removal.not_stolen);
        // To remove one that was retired, and not to say so again, is to say that it may have been stolen after all.
        let was_retired = |it: &MachineId| roster.is_retired(*it) && !whom.targets.contains(it);
        let reopened =
            BTreeSet::from_iter(named.iter().copied().filter(|it| !removal.not_stolen && was_retired(it)));
        whom.targets.extend(&reopened);
        let open_thefts = roster.open_thefts();
        let mut not_stolen = open_thefts.clone();
        not_stolen.retain(|machine| removal.not_stolen && named.contains(machine));
        // Removing a machine again says afresh what is trusted, which must not happen by accident.
        let targets = if removal.cutoff == Cutoff::Everything { &whom.targets } else { &named };
        let leaving = [&targets[..], &whom.dependants].concat();
        let admins = [&named[..], &whom.dependants].concat();
        if removal.keep_deeds && admins.contains(&self.id()) {
            return Err(AdminError::KeepingOwnDeeds.into());
        }
        if leaving.is_empty() && !removal.keep_deeds && not_stolen.is_empty() {
            let name = names_of(&roster, named).pop();
            return Err(name.map_or(AdminError::NothingLeft, AdminError::AlreadyRemoved).into());
        }
        if !removal.force {
            self.check_removal(&leaving, removal.timeout).await?;
        }

        // A laptop that may be a thief's goes at once.
        let needs_proof = removal.not_stolen && !removal.force;
        let patience = if needs_proof { removal.timeout } else { removal.timeout.min(A_GLANCE) };
        let last_to_open = self.last_to_open(&roster, &leaving, patience).await;
        if needs_proof {
            last_to_open.check_is_none()?;
        }
        // A guest has no batches, so its removal waits for no archive.
        let are_all_guests = leaving.iter().all(|&machine| roster.is_guest(machine));
        let announced = if are_all_guests { Default::default() } else { self.hear_of(&leaving).await };
        let unsent = self.unsent_of(&roster, &leaving, &announced);
        if let Some((name, &objects)) = unsent.first_key_value().filter(|_| needs_proof) {
            return Err(AdminError::Unsent { name: name.clone(), objects }.into());
        }
        let archives = Vec::from_iter(roster.archives().map(|it| it.id).filter(|it| leaving.contains(it)));
        let unheard = if removal.force { self.note_for(&archives, removal.timeout).await } else { None };
        let mut unclosed = writers_among(&roster, &leaving);
        unclosed.retain(|&it| !self.driver.with_engine(|engine, _| engine.is_closed(it)));
        let may_have_unsent = names_of(&roster, unclosed.clone());
        unclosed
            .retain(|&it| removal.not_stolen && roster.member(it).is_some_and(|it| it.role == Role::Gateway));
        let mut risks = Risks {
            last_to_open: last_to_open.laptops,
            unsent,
            may_have_unsent,
            unclosed: names_of(&roster, unclosed.clone()),
            ..Risks::default()
        };
        if let Some(unheard) = unheard.clone() {
            let (mut after, nothing) = (roster.clone(), |&machine| Trust { machine, tips: [].into() });
            after.note_unheard(&self.cx.signer, unheard)?;
            after.remove(&self.cx.signer, archives.iter().map(nothing).collect())?;
            risks.may_lose_writes = may_lose_writes(&roster, &after);
        }

        whom.unclosed = unclosed;

        let deeds = roster.deeds_of(&admins);
        let (mut trusted, mut tallies) = (Vec::new(), Vec::new());
        for &machine in &leaving {
            let cutoff = match removal.cutoff {
                Cutoff::Everything => &self.usual_cutoff(&roster, &deeds, machine),
                // An id marks a place in one log only. Vouching can add to the others later.
                Cutoff::Through(_) | Cutoff::Batches(_) if machine != leaving[0] => &Cutoff::Nothing,
                _ => &removal.cutoff,
            };
            let mut tips = match self.tips(machine, cutoff, &leaving, &announced).await {
                // A second key's log is the thief's own work, and must not hold up the removal.
                Err(Error::Admin(AdminError::Unclear { .. } | AdminError::Unread(_)))
                    if !named.contains(&machine) =>
                {
                    Vec::new()
                }
                tips => tips?,
            };
            // This removal will replace the earlier one, and this laptop may know of less than that trusted.
            if *cutoff == Cutoff::Everything && open_thefts.contains(&machine) {
                let earlier = roster.trusted(machine).unwrap_or_default();
                tips = BTreeSet::from_iter(tips.into_iter().chain(earlier)).into_iter().collect();
            }
            if removal.cutoff == Cutoff::Everything && reopened.contains(&machine) {
                tips = roster.trusted(machine).unwrap_or_default();
            }
            let mut tally = self.tally(machine, &tips).await;
            if removal.not_stolen
                && *cutoff == Cutoff::Nothing
                && tally.suspect > 0
                && named.contains(&machine)
            {
                return Err(AdminError::MayBePlanted(tally.name).into());
            }
            // A record that removes its own author says nothing of what is trusted.
            if leaving.contains(&self.id()) && roster.member(machine).is_some() && tally.trusted > 0 {
                if needs_proof {
                    return Err(AdminError::RetiringItself(tally.name).into());
                }
                tally = self.tally(machine, &[]).await;
            }
            tallies.push(tally);
            trusted.push(Trust { machine, tips: tips.into() });
        }
        let adopted =
            deeds.trust.iter().filter(|(machine, _)| removal.keep_deeds && !leaving.contains(machine));
        let counts = leaving.iter().copied().zip(tallies.iter().map(|tally| tally.trusted));
        let counts = counts
            .chain(adopted.map(|(&machine, change)| (machine, self.count(machine, &change.with).trusted)));
        let cutoffs =
            counts.filter_map(|(machine, trusted)| self.narrower_cutoff(&roster, machine, trusted)).collect();
        self.add_landmarks(&mut trusted, if removal.not_stolen { Spacing::WIDE } else { Spacing::USUAL })
            .await;
        if needs_proof && !removal.unclosed && !risks.unclosed.is_empty() {
            return Err(AdminError::Unclosed(risks.unclosed.join(", ")).into());
        }
        let dependants = tallies.split_off(targets.len());
        let staying =
            describe(&roster, whom.staying.clone()).into_iter().map(|it| (it.role, it.name)).collect();
        let machines = describe(&roster, [&leaving[..], &whom.staying].concat());

        let is_believed = (removal.keep_deeds || removal.not_stolen) && !leaving.contains(&self.id());
        let believed = if removal.keep_deeds { &admins } else { &named };
        let kept_answers = if is_believed { roster.thefts_answered_by(believed) } else { Vec::new() };
        let kept_deeds = removal.keep_deeds.then(|| deeds.clone());
        let ended = roster.deeds_ended_by(&admins, &[]);
        let deeds = self.outline_deeds(&roster, (&deeds, &ended), removal.keep_deeds).await?;
        let outline = RemovalOutline {
            without_heirs: names_of(
                &roster,
                leaving
                    .iter()
                    .copied()
                    .filter(|it| removal.not_stolen && roster.seats().holders.contains(it)),
            ),
            targets: tallies,
            dependants,
            staying,
            machines,
            deeds,
            cutoffs,
            risks,
            not_stolen: names_of(&roster, not_stolen.clone()),
            were_out: names_of(
                &roster,
                targets.iter().copied().filter(|&it| roster.standing(it) == Standing::Removed),
            ),
        };
        let checks_within = (!removal.force).then_some(removal.timeout);
        let may_wait = !removal.force || removal.not_stolen && !removal.timeout.is_zero();
        Ok(RemovalPlan {
            turn_within: may_wait.then_some(removal.timeout),
            outline,
            roster,
            whom,
            trusted,
            kept_deeds,
            not_stolen,
            kept_answers,
            unheard,
            checks_within,
        })
    }

    /// How many objects each of these has waiting, as far as this laptop's outbox or a gateway's last report or letter shows.
    pub(super) fn unsent_of(
        &self,
        roster: &Roster,
        leaving: &[MachineId],
        announced: &AnnouncedRuns,
    ) -> BTreeMap<String, u64> {
        let count = |id| {
            self.driver.with_engine(|it, now| {
                if id == self.id() {
                    it.status(now).objects.unreplicated
                } else {
                    it.unsent_of(id, announced.of(id), now)
                }
            })
        };
        let unsent = |id| (roster.name_of(id).to_string(), count(id));
        writers_among(roster, leaving).into_iter().map(unsent).filter(|it| it.1 > 0).collect()
    }

    /// Who chose to trust fewer than so many of a machine's objects, and how many.
    fn narrower_cutoff(&self, roster: &Roster, machine: MachineId, trusted: u64) -> Option<(String, Tally)> {
        let (author, tips) = roster.narrowest_cutoff(machine)?;
        let chosen = self.count(machine, &tips);
        (chosen.trusted < trusted).then(|| (roster.name_of(author).to_string(), chosen))
    }

    /// Checks the plan again, signs it, and mints the generation that comes with it.
    pub async fn remove(&self, plan: RemovalPlan) -> Result<Removed> {
        let mut archives = plan.leaving();
        archives.retain(|&id| plan.roster.archives().any(|it| it.id == id));
        let Some(timeout) = plan.turn_within.filter(|_| !archives.is_empty()) else {
            return self.check_and_sign(plan).await;
        };
        let forced_on = plan.checks_within.is_none().then(|| plan.roster.clone());
        self.in_turn(Turn { archives, timeout, forced_on }, Box::pin(self.check_and_sign(plan))).await
    }

    async fn check_and_sign(&self, mut plan: RemovalPlan) -> Result<Removed> {
        let leaving = plan.leaving();
        let removed = names_of(&plan.roster, leaving.clone());
        if let Some(timeout) = plan.checks_within {
            let mut gone = Vec::new();
            while let Some(pair) = self.next_to_retire(&plan, &gone, timeout).await? {
                let trusted = plan.trusted.extract_if(.., |trust| pair.contains(&trust.machine)).collect();
                if plan.whom.is_retirement {
                    plan.roster.retire(&self.cx.signer, trusted)?;
                } else {
                    plan.roster.remove(&self.cx.signer, trusted)?;
                }
                let signed = plan.roster.clone();
                self.run(move |this| this.enact_removal(&signed)).await?;
                gone.extend(pair);
            }
        }
        self.run(move |this| {
            let RemovalPlan {
                mut roster,
                whom,
                trusted,
                kept_deeds,
                not_stolen,
                kept_answers,
                outline,
                unheard,
                ..
            } = plan;
            let only_answers = trusted.is_empty() && kept_deeds.is_none() && !not_stolen.is_empty();
            roster.deny_theft(&this.cx.signer, &not_stolen)?;
            if let Some(unheard) = unheard {
                roster.note_unheard(&this.cx.signer, unheard)?;
            }
            // Signed on the roster that the operator was shown. Whomever a thief has admitted
            // since is then unseen, and so void.
            roster.remove_as_planned(&this.cx.signer, &whom, trusted)?;
            if let Some(deeds) = kept_deeds {
                roster.adopt(&this.cx.signer, &deeds)?;
            }
            roster.keep_answers(&this.cx.signer, &kept_answers)?;
            roster.absorb(&this.driver.roster())?;
            let kept_generation = !leaving.is_empty() && roster.current_generation().is_some();
            let generation = if roster.is_admin(this.id()) && !only_answers {
                Some(this.enact_removal(&roster)?)
            } else {
                this.authority.enact(&roster)?;
                None
            };
            let open = roster.open_thefts().into_iter().filter(|it| leaving.contains(it));
            let mut theft_unanswered = Vec::from_iter(open.map(|it| roster.unambiguous_name(it)));
            theft_unanswered.sort_unstable();
            Ok(Removed { removed, were_out: outline.were_out, generation, kept_generation, theft_unanswered })
        })
        .await
    }

    /// Gives the generation that is then in use. A new one travels with the removal, so that no gateway is left without.
    fn enact_removal(&self, signed: &Roster) -> Result<GenerationId> {
        match signed.current_generation() {
            Some(generation) => self.authority.enact(signed).map(|()| generation),
            None => self.authority.mint_on(signed, &self.cx.signer),
        }
    }

    /// Checks what is left of a plan, and gives the archives that must go before the rest of it, if any must.
    ///
    /// An upload can land on three archives just after any count. So fewer than that go at once, and it keeps a holder.
    async fn next_to_retire(
        &self,
        plan: &RemovalPlan,
        gone: &[MachineId],
        timeout: Duration,
    ) -> Result<Option<Vec<MachineId>>> {
        let archives = match self.check_removal(&plan.leaving(), timeout).await {
            Err(Error::Admin(why)) if !gone.is_empty() => {
                let removed = names_of(&plan.roster, gone.iter().copied());
                return Err(AdminError::PartlyRemoved { removed, why: Box::new(why) }.into());
            }
            checked => checked?,
        };
        Ok((archives.len() >= COPIES).then(|| archives[..COPIES - 1].to_vec()))
    }
}

pub(super) fn writers_among(roster: &Roster, machines: &[MachineId]) -> Vec<MachineId> {
    machines
        .iter()
        .copied()
        .filter(|&id| roster.member(id).is_some_and(|it| it.role != Role::Archive) && !roster.is_guest(id))
        .collect()
}

impl RemovalPlan {
    fn leaving(&self) -> Vec<MachineId> {
        self.trusted.iter().map(|trust| trust.machine).collect()
    }
}
