//! Restating the roster with the recovery key: first a plan, for the operator to confirm.

use std::time::Duration;

use blindmesh_roster::{Deeds, Member, Role, Roster, Standing, Trust, Unheard};
use blindmesh_seal::{GenerationId, MachineId};
use blindmesh_unseal::RecoveryKey;
use serde::{Deserialize, Serialize};

use super::remove::{A_GLANCE, writers_among};
use super::unheard::may_lose_writes;
use super::{Admin, AdminError, DeedsOutline, Described, Risks, Tally, describe, find_all, names_of};
use crate::Result;

/// What an operator asks for.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Restatement {
    /// Stolen or lost machines. They are left out with the analysts that they admitted.
    pub without: Vec<String>,
    /// Machines to list whatever else is true of them. This machine is always listed.
    pub keep: Vec<String>,
    /// Whether to bring back the machines that those removed behind the other admins' backs. If there
    /// are any and this is not set, the plan is refused.
    pub undo_removals: bool,
    /// Sign again all that would end with the admins that it leaves out.
    pub keep_deeds: bool,
    /// How long to wait for the archives that it leaves out.
    pub timeout: Duration,
}

/// What a restatement would do.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RestatementOutline {
    /// Members that it lists.
    pub staying: Vec<(Role, String)>,
    /// Machines that are out, and that it lists.
    pub returning: Vec<(Role, String)>,
    /// Machines that it leaves out, and that are members or could still be readmitted.
    pub leaving: Vec<(Role, String)>,
    /// Machines that were removed, and that it leaves out.
    pub staying_out: Vec<(Role, String)>,
    /// Machines with more trusted runs than it can carry forward. The shortest become suspect.
    pub losing_trust: Vec<(Role, String)>,
    /// What it trusts of the members that it leaves out, and of the removed machines that it cuts off.
    #[serde(default)]
    pub tallies: Vec<Tally>,
    /// Every machine in those lists, with its id and who admitted it.
    pub machines: Vec<Described>,
    /// What else the admins that it leaves out have signed.
    pub deeds: DeedsOutline,
    /// What may be given up with the machines that it leaves out.
    #[serde(flatten)]
    pub risks: Risks,
}

/// A restatement that is ready to be signed.
#[derive(Debug)]
pub struct RestatementPlan {
    /// For the operator.
    pub outline: RestatementOutline,
    recovery: RecoveryKey,
    roster: Roster,
    whom: blindmesh_roster::RestatementPlan,
    trusted: Vec<Trust>,
    /// The gateways that were named, and that the thief may have put in others' places and removed again.
    cut_off: Vec<Trust>,
    /// The machines that were kept by name.
    keep: Vec<MachineId>,
    kept_deeds: Option<Deeds>,
    kept_answers: Vec<MachineId>,
    unheard: Option<Unheard>,
}

/// The outcome of a restatement.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Restated {
    /// How many machines are members now.
    pub members: usize,
    /// The generation that came with it.
    pub generation: GenerationId,
    /// The machines of which an admin has yet to say whether they were stolen.
    #[serde(default)]
    pub theft_unanswered: Vec<String>,
}

impl Admin {
    /// Works out what a restatement would do, and changes nothing. This analyst need not be an
    /// admin, nor even still a member.
    pub async fn plan_restatement(
        &self,
        recovery: RecoveryKey,
        asked: &Restatement,
    ) -> Result<RestatementPlan> {
        self.check_recovery(&recovery)?;
        let roster = self.authority.roster_to_hand_out();
        let without = find_all(&roster, &asked.without)?;
        let keep = [find_all(&roster, &asked.keep)?, vec![self.id()]].concat();
        if let Some(&both) = without.iter().find(|machine| keep.contains(machine)) {
            return Err(AdminError::KeptAndLeftOut(roster.name_of(both)).into());
        }
        let whom = roster.plan_restatement(self.id(), &without, &keep);
        if !asked.undo_removals && !whom.returning.is_empty() {
            return Err(AdminError::WouldReturn(names_of(&roster, whom.returning)).into());
        }

        let stay = &whom.stay;
        let is_left_out = |machine: &MachineId| stay.binary_search(machine).is_err();
        let leaving: Vec<_> = roster.members().map(|member| member.id).filter(is_left_out).collect();
        let admins = [&leaving[..], &without].concat();
        let (mut deeds, ended) = (roster.deeds_of(&admins), roster.deeds_ended_by(&admins, stay));
        deeds.removed.retain(is_left_out);
        deeds.trust.retain(|machine, _| is_left_out(machine));
        let announced = self.hear_of(&leaving).await;
        let archives = roster.archives().map(|it| it.id).chain(roster.archives_left_out_unseen());
        let unheard = self.note_for(&Vec::from_iter(archives.filter(is_left_out)), asked.timeout).await;
        let last_to_open = self.last_to_open(&roster, &leaving, asked.timeout.min(A_GLANCE)).await.laptops;
        let unsent = self.unsent_of(&roster, &leaving, &announced);
        let may_have_unsent = names_of(&roster, writers_among(&roster, &leaving));
        let (mut planted, others): (Vec<MachineId>, Vec<_>) = admins
            .iter()
            .partition(|&&it| roster.member(it).is_none() && roster.is_replacement_by(it, &admins));
        let removed_by_them = roster.deeds_of(&others).removed;
        planted.retain(|&it| removed_by_them.contains(&it) || roster.rests_on_former_admins(it));
        // What they trusted is among their deeds. But nobody has said that these were not the thief's own, so the alert asks.
        let distrusted = planted.iter().filter(|_| !asked.keep_deeds);
        let cut_off = Vec::from_iter(distrusted.map(|&machine| Trust { machine, tips: [].into() }));
        let mut tallies = Vec::from_iter(cut_off.iter().map(|it| self.count(it.machine, &[])));
        let mut trusted = Vec::new();
        for machine in leaving {
            let tips =
                self.tips(machine, &self.usual_cutoff(&roster, &deeds, machine), &[], &announced).await?;
            tallies.push(self.count(machine, &tips));
            trusted.push(Trust { machine, tips: tips.into() });
        }
        let mut after = roster.clone();
        after.restate(&recovery.signer(), stay, trusted.clone())?;
        unheard.iter().try_for_each(|it| after.note_unheard(&recovery.signer(), it.clone()))?;
        let outline = RestatementOutline {
            risks: Risks {
                unclosed: Vec::new(),
                may_lose_writes: may_lose_writes(&roster, &after),
                last_to_open,
                unsent,
                may_have_unsent,
            },
            tallies,
            losing_trust: losing_trust(&roster, &after, &trusted, &deeds),
            deeds: self.outline_deeds(&roster, (&deeds, &ended), asked.keep_deeds).await?,
            ..outline(&roster, stay)
        };
        self.add_landmarks(&mut trusted, super::landmarks::Spacing::USUAL).await;
        let kept_deeds = asked.keep_deeds.then_some(deeds);
        let mut kept_answers = if asked.keep_deeds { roster.thefts_answered_by(&admins) } else { Vec::new() };
        kept_answers.retain(|it| !planted.contains(it));
        Ok(RestatementPlan {
            outline,
            recovery,
            roster,
            whom,
            trusted,
            cut_off,
            keep,
            kept_deeds,
            kept_answers,
            unheard,
        })
    }

    /// Signs the restatement, makes this machine an admin, and mints a generation.
    pub async fn restate(&self, plan: RestatementPlan) -> Result<Restated> {
        self.run(move |this| {
            let RestatementPlan {
                recovery,
                mut roster,
                whom,
                trusted,
                cut_off,
                keep,
                kept_deeds,
                kept_answers,
                unheard,
                ..
            } = plan;
            let signer = recovery.signer();
            unheard.into_iter().try_for_each(|it| roster.note_unheard(&signer, it))?;
            roster.restate_as_planned(&signer, &whom, trusted)?;
            roster.answer_for(&this.cx.signer, &keep)?;
            if let Some(deeds) = kept_deeds {
                roster.adopt(&signer, &deeds)?;
            }
            if !cut_off.is_empty() {
                roster.cut_off(&signer, cut_off)?;
            }
            roster.keep_answers(&signer, &kept_answers)?;
            let generation = this.authority.mint_on(&roster, &signer)?;
            let theft_unanswered =
                roster.open_thefts().into_iter().map(|it| roster.unambiguous_name(it)).collect();
            Ok(Restated { members: this.driver.roster().members().count(), generation, theft_unanswered })
        })
        .await
    }
}

fn outline(roster: &Roster, stay: &[MachineId]) -> RestatementOutline {
    let mut machines: Vec<&Member> = roster.machines().collect();
    machines.sort_unstable_by_key(|machine| (machine.role, &machine.name));
    let machines_described = describe(roster, machines.iter().map(|machine| machine.id));
    let mut outline = RestatementOutline { machines: machines_described, ..RestatementOutline::default() };
    for machine in machines {
        let group = match (stay.binary_search(&machine.id).is_ok(), roster.standing(machine.id)) {
            (true, Standing::Member) => &mut outline.staying,
            (true, _) => &mut outline.returning,
            (false, Standing::Removed) => &mut outline.staying_out,
            (false, _) => &mut outline.leaving,
        };
        group.push((machine.role, machine.name.to_string()));
    }
    outline
}

/// The machines with runs that were trusted, or were `meant` to be, and that there was no room for `after`.
fn losing_trust(before: &Roster, after: &Roster, meant: &[Trust], deeds: &Deeds) -> Vec<(Role, String)> {
    let is_losing = |machine: &&Member| {
        let Some(kept) = after.trusted(machine.id) else { return false };
        let meant =
            meant.iter().filter(|trust| trust.machine == machine.id).flat_map(|trust| trust.tips.iter());
        let earlier = match deeds.trust.get(&machine.id) {
            Some(change) => change.without.clone(),
            None => before.trusted(machine.id).unwrap_or_default(),
        };
        earlier.into_iter().chain(meant).any(|tip| kept.binary_search(&tip).is_err())
    };
    before.machines().filter(is_losing).map(|machine| (machine.role, machine.name.to_string())).collect()
}
