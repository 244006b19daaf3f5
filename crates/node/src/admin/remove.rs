//! Removing machines: first a plan, for the operator to read, and then the records.

use std::time::Duration;

use blindmesh_roster::{Deeds, Role, Roster, Trust};
use blindmesh_seal::{GenerationId, MachineId};
use blindmesh_sync::limits::COPIES;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::{Admin, AdminError, Cutoff, DeedsOutline, Described, LOOK, Tally, describe, find_all, names_of};
use crate::{Error, Result};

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
}

/// The outcome of a removal.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Removed {
    /// The machines' names.
    pub removed: Vec<String>,
    /// The generation that came with it. A machine that removes itself leaves that to another admin.
    pub generation: Option<GenerationId>,
}

impl Admin {
    /// Works out what a removal would do, and changes nothing.
    pub async fn plan_removal(&self, removal: &Removal) -> Result<RemovalPlan> {
        let roster = self.authority.roster()?;
        let named =
            [find_all(&roster, &removal.targets)?, self.left_by(&roster, &removal.admitted_by)?].concat();
        let whom = roster.plan_removal(self.id(), &named, &find_all(&roster, &removal.keep)?);
        // Removing a machine again says afresh what is trusted, which must not happen by accident.
        let targets = if removal.cutoff == Cutoff::Everything { &whom.targets } else { &named };
        let leaving = [&targets[..], &whom.dependants].concat();
        let admins = [&named[..], &whom.dependants].concat();
        if removal.keep_deeds && admins.contains(&self.id()) {
            return Err(AdminError::KeepingOwnDeeds.into());
        }
        if leaving.is_empty() && !removal.keep_deeds {
            let name = names_of(&roster, named).pop();
            return Err(name.map_or(AdminError::NothingLeft, AdminError::AlreadyRemoved).into());
        }
        if !removal.force {
            check_what_is_left(&roster, &leaving)?;
            self.check_copies(&roster, &leaving, removal.timeout).await?;
        }

        let deeds = roster.deeds_of(&admins);
        let (mut trusted, mut tallies) = (Vec::new(), Vec::new());
        for &machine in &leaving {
            let cutoff = match removal.cutoff {
                Cutoff::Everything => &self.usual_cutoff(&roster, &deeds, machine),
                // An id marks a place in one log only. Vouching can add to the others later.
                Cutoff::Through(_) | Cutoff::Batches(_) if machine != leaving[0] => &Cutoff::Nothing,
                _ => &removal.cutoff,
            };
            let tips = match self.tips(machine, cutoff).await {
                // A second key's log is the thief's own work, and must not hold up the removal.
                Err(Error::Admin(AdminError::Unclear { .. })) if !named.contains(&machine) => Vec::new(),
                tips => tips?,
            };
            tallies.push(self.tally(machine, &tips).await);
            trusted.push(Trust { machine, tips });
        }
        let dependants = tallies.split_off(targets.len());
        let staying =
            describe(&roster, whom.staying.clone()).into_iter().map(|it| (it.role, it.name)).collect();
        let machines = describe(&roster, [&leaving[..], &whom.staying].concat());

        let kept_deeds = removal.keep_deeds.then(|| deeds.clone());
        let deeds = self.outline_deeds(&roster, &deeds, removal.keep_deeds).await?;
        let outline = RemovalOutline { targets: tallies, dependants, staying, machines, deeds };
        Ok(RemovalPlan { outline, roster, whom, trusted, kept_deeds })
    }

    /// Refuses to take an object below three copies. New objects always have few for a moment, so only those
    /// count that were at risk when it began, and still are after `timeout`.
    async fn check_copies(&self, roster: &Roster, leaving: &[MachineId], timeout: Duration) -> Result<()> {
        let archives: Vec<_> =
            roster.archives().map(|archive| archive.id).filter(|id| leaving.contains(id)).collect();
        if archives.is_empty() {
            return Ok(());
        }
        let count = || self.driver.with_engine(|engine, now| engine.resting_on(now, &archives));
        let Some(mut at_risk) = count() else {
            return if archives.len() < COPIES { Ok(()) } else { Err(AdminError::UncountedCopies.into()) };
        };
        let deadline = Instant::now() + timeout;
        while !at_risk.is_empty() && Instant::now() < deadline {
            sleep(10 * LOOK).await;
            let Some(now) = count() else { break };
            for (producer, positions) in &mut at_risk {
                *positions = now
                    .get(producer)
                    .map(|still| positions.intersection(still).collect())
                    .unwrap_or_default();
            }
            at_risk.retain(|_, positions| !positions.is_empty());
        }
        match at_risk.values().flat_map(|positions| positions.iter()).map(|it| it.end - it.start).sum() {
            0 => Ok(()),
            objects => Err(AdminError::TooFewCopies(objects).into()),
        }
    }

    /// Signs the removal, and mints the generation that comes with it.
    pub async fn remove(&self, plan: RemovalPlan) -> Result<Removed> {
        self.run(move |this| {
            let RemovalPlan { mut roster, whom, trusted, kept_deeds, .. } = plan;
            let removed = names_of(&roster, trusted.iter().map(|trust| trust.machine));
            // Signed on the roster that the operator was shown. Whomever a thief has admitted
            // since is then unseen, and so void.
            roster.remove_as_planned(&this.cx.signer, &whom, trusted)?;
            if let Some(deeds) = kept_deeds {
                roster.adopt(&this.cx.signer, &deeds)?;
            }
            roster.absorb(&this.driver.roster())?;
            // Both records travel together, so that no gateway is left without a generation in between.
            let generation = if roster.is_admin(this.id()) {
                Some(this.authority.mint_on(roster, &this.cx.signer)?)
            } else {
                this.authority.enact(&roster)?;
                None
            };
            Ok(Removed { removed, generation })
        })
        .await
    }
}

fn check_what_is_left(roster: &Roster, leaving: &[MachineId]) -> Result<(), AdminError> {
    if roster.analysts().all(|analyst| !analyst.admin || leaving.contains(&analyst.id)) {
        return Err(AdminError::LastAdmin);
    }
    let left = roster.archives().filter(|archive| !leaving.contains(&archive.id)).count();
    if left < roster.archives().len() && left < COPIES {
        return Err(AdminError::TooFewArchives(left));
    }
    Ok(())
}
