//! Keeping machines that are in doubt, and setting allowances.

use blindmesh_roster::{Role, Roster, Standing};
use blindmesh_seal::MachineId;
use serde::{Deserialize, Serialize};

use super::{
    Admin, AdminError, Chosen, Described, describe, find_all, find_at_stations, names_chosen, names_of,
};
use crate::Result;

/// What an operator asks for.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Keeping {
    /// Machines, by name or id. One whose name is contested also gets that name.
    pub machines: Vec<String>,
    /// Removed admins. The gateways and archives that owe their place to them are kept, but no analyst or guest:
    /// those can read, so each must be named.
    pub admitted_by: Vec<String>,
    /// Likewise keep the gateways and archives whose removal is in doubt.
    pub doubted: bool,
}

/// A keeping that is ready to be signed.
#[derive(Debug)]
pub struct KeepingPlan {
    /// For the operator: all that are kept.
    pub outline: Vec<Described>,
    roster: Roster,
    admitted_again: Vec<MachineId>,
    given_names: Vec<MachineId>,
    chosen: Vec<Chosen>,
}

impl Admin {
    /// Works out whom a keeping names, and changes nothing.
    pub fn plan_keeping(&self, keeping: &Keeping) -> Result<KeepingPlan> {
        let roster = self.authority.roster()?;
        let (named, doubted) = (find_at_stations(&roster, &keeping.machines)?, roster.doubted(self.id()));
        let disputed: Vec<_> = roster.disputed_names().flat_map(|(_, _, machines)| machines).collect();
        let given_names: Vec<_> = named.iter().copied().filter(|id| disputed.contains(id)).collect();
        let (mut admitted_again, out): (Vec<_>, Vec<_>) = named
            .into_iter()
            .partition(|id| roster.standing(*id) == Standing::Member || doubted.contains(id));
        let has_a_choice = |id| roster.has_several_names(id) && roster.standing(id) == Standing::Removed;
        if let Some(&machine) = out.iter().find(|&&id| !given_names.contains(&id) && !has_a_choice(id)) {
            return Err(AdminError::NotKeepable(roster.name_of(machine)).into());
        }
        admitted_again.extend(self.left_by(&roster, &keeping.admitted_by)?);
        if keeping.doubted {
            let cannot_read = |id: &MachineId| roster.machine(*id).is_some_and(|it| !it.role.reads());
            admitted_again.extend(doubted.into_iter().filter(cannot_read));
        }
        admitted_again.sort_unstable();
        admitted_again.dedup();
        let chosen = names_chosen(&roster, &keeping.machines)?;
        admitted_again
            .retain(|&id| !roster.has_several_names(id) || chosen.iter().any(|it| it.gateway == id));
        let mut outline = describe(&roster, [&admitted_again[..], &out].concat());
        for Chosen { gateway, name, .. } in &chosen {
            outline.iter_mut().filter(|it| it.id == *gateway).for_each(|it| it.name.clone_from(name));
        }
        Ok(KeepingPlan { outline, roster, admitted_again, given_names, chosen })
    }

    /// Signs a keeping, and returns the names that the machines then have.
    pub async fn keep(&self, plan: KeepingPlan) -> Result<Vec<String>> {
        self.run(move |this| {
            let KeepingPlan { outline, mut roster, admitted_again, given_names, chosen } = plan;
            this.authority.check_is_admin()?;
            let now = this.driver.roster();
            let has_gone =
                |id| now.standing(id) != Standing::Member && now.standing(id) != roster.standing(id);
            if let Some(gone) = outline.iter().find(|machine| has_gone(machine.id)) {
                return Err(AdminError::WentMeanwhile(gone.name.clone()).into());
            }
            // Signed on the roster that the operator was shown, so that it overrules no removal that they were not.
            roster.keep(&this.cx.signer, &admitted_again)?;
            for Chosen { gateway, name, station } in chosen {
                roster.give_name(&this.cx.signer, gateway, &name, station.as_deref())?;
            }
            roster.settle(&this.cx.signer, &given_names)?;
            this.authority.enact(&roster)?;
            let is_analyst = |machine: &&Described| machine.role == Role::Analyst;
            this.authority.grant_all(outline.iter().filter(is_analyst).map(|machine| machine.id))?;
            Ok(names_of(&roster, outline.iter().map(|machine| machine.id)))
        })
        .await
    }

    /// Sets how many bytes a month the archives take from these producers or, if none is named, from
    /// each that has no allowance of its own.
    pub async fn allow(&self, producers: &[String], monthly_bytes: u64) -> Result<()> {
        let roster = self.authority.roster()?;
        let producers =
            producers.iter().map(|name| roster.identify_member(name)).collect::<Result<Vec<_>, _>>()?;
        self.sign(roster, |roster, signer| roster.allow(signer, &producers, monthly_bytes)).await
    }

    /// Makes an admin's laptop a librarian, or ends that.
    pub async fn name_librarian(&self, name: &str, is_named: bool) -> Result<()> {
        let roster = self.authority.roster()?;
        let machine = roster.identify(name)?;
        if is_named && !roster.is_admin(machine) {
            return Err(super::AdminError::LibrarianNotAdmin(name.to_owned()).into());
        }
        self.sign(roster, |roster, signer| roster.name_librarian(signer, machine, is_named)).await
    }

    /// The gateways and archives that owe their place only to these admins.
    pub(super) fn left_by(&self, roster: &Roster, admins: &[String]) -> Result<Vec<MachineId>> {
        Ok(roster.plan_removal(self.id(), &find_all(roster, admins)?, &[]).staying)
    }
}
