//! Removing machines: first a plan, for the operator to read, and then the records.

use blindmesh_roster::{Role, Roster, Standing, Trust};
use blindmesh_seal::{GenerationId, MachineId};
use blindmesh_sync::limits::COPIES;
use serde::{Deserialize, Serialize};

use super::{AdminError, Cutoff, Tally, find_all, names_of};
use crate::threads::blocking;
use crate::{Node, Result};

/// What an operator asks for.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Removal {
    /// The machines, by name or id.
    pub targets: Vec<String>,
    /// Analysts to spare, among those that the targets admitted. This machine is always spared.
    pub keep: Vec<String>,
    /// How much of what they wrote stays trusted.
    pub cutoff: Cutoff,
    /// Go ahead even if no admin, or fewer than three archives, would be left.
    pub force: bool,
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
}

/// A removal that is ready to be signed.
#[derive(Debug)]
pub struct RemovalPlan {
    /// For the operator.
    pub outline: RemovalOutline,
    roster: Roster,
    trusted: Vec<Trust>,
}

/// The outcome of a removal.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Removed {
    /// The machines' names.
    pub removed: Vec<String>,
    /// The generation that came with it. A machine that removes itself leaves that to another admin.
    pub generation: Option<GenerationId>,
}

impl Node {
    /// Works out what a removal would do, and changes nothing.
    pub async fn plan_removal(&self, removal: &Removal) -> Result<RemovalPlan> {
        let roster = self.roster_as_admin()?;
        let targets = find_all(&roster, &removal.targets)?;
        let keep = [find_all(&roster, &removal.keep)?, vec![self.id()]].concat();
        let dependants = roster.dependants(&targets, &keep);
        let leaving = [&targets[..], &dependants].concat();
        check_is_news(&roster, &targets, removal.cutoff)?;
        if !removal.force {
            check_what_is_left(&roster, &leaving)?;
        }

        let (mut trusted, mut tallies) = (Vec::new(), Vec::new());
        for &machine in &leaving {
            // An object marks a place in one log only. Vouching can add to the others later.
            let is_other_log = matches!(removal.cutoff, Cutoff::Through(_)) && machine != targets[0];
            let tips =
                self.tips(machine, if is_other_log { Cutoff::Nothing } else { removal.cutoff }).await?;
            tallies.push(self.tally(machine, &tips)?);
            trusted.push(Trust { machine, tips });
        }
        let dependants = tallies.split_off(targets.len());
        let outline =
            RemovalOutline { targets: tallies, dependants, staying: admitted_and_staying(&roster, &leaving) };
        Ok(RemovalPlan { outline, roster, trusted })
    }

    /// Signs the removal, and mints the generation that comes with it.
    pub async fn remove(&self, plan: RemovalPlan) -> Result<Removed> {
        let node = self.clone();
        blocking(move || {
            let RemovalPlan { mut roster, trusted, .. } = plan;
            let removed = names_of(&roster, trusted.iter().map(|trust| trust.machine));
            // Signed on the roster that the operator was shown. Whomever a thief has admitted
            // since is then unseen, and so void.
            roster.remove(&node.0.signer, trusted)?;
            roster.absorb(&node.roster())?;
            // Both records travel together, so that no gateway is left without a generation in between.
            let generation = if roster.is_admin(node.id()) {
                Some(node.mint_on(roster, &node.0.signer)?)
            } else {
                node.enact(&roster).map(|()| None)?
            };
            Ok(Removed { removed, generation })
        })
        .await
    }
}

/// Removing a machine again says afresh what is trusted, which must not happen by accident.
fn check_is_news(roster: &Roster, targets: &[MachineId], cutoff: Cutoff) -> Result<(), AdminError> {
    let removed = targets.iter().copied().filter(|&target| roster.standing(target) == Standing::Removed);
    match names_of(roster, removed).pop() {
        Some(name) if cutoff == Cutoff::Everything => Err(AdminError::AlreadyRemoved(name)),
        _ => Ok(()),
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

fn admitted_and_staying(roster: &Roster, leaving: &[MachineId]) -> Vec<(Role, String)> {
    let owes_its_place = |machine| roster.admitted_by(machine).is_some_and(|admin| leaving.contains(&admin));
    let staying =
        roster.members().filter(|member| !leaving.contains(&member.id) && owes_its_place(member.id));
    let mut staying: Vec<_> = staying.map(|member| (member.role, member.name.clone())).collect();
    staying.sort_unstable();
    staying
}
