//! The alerts that follow from the roster alone. An admin has them, since only it can end them. So does a node that
//! watches over the mesh, since admins' laptops are mostly shut.

use std::collections::BTreeSet;

use blindmesh_roster::{Roster, Standing};
use blindmesh_seal::MachineId;

use super::alerts::list;
use crate::{Engine, Fault};

impl Engine {
    /// Has this node show what any admin's laptop would of the roster.
    pub fn watch_over_roster(&mut self) {
        self.watches_over_roster = !self.roster.is_guest(self.me());
    }

    pub(super) fn roster_alerts(&self) -> Vec<(Fault, String)> {
        if self.roster.is_admin(self.me()) {
            roster_alerts(&self.roster, &[self.me()])
        } else if self.watches_over_roster {
            roster_alerts(
                &self.roster,
                &Vec::from_iter(self.roster.analysts().filter(|it| it.admin).map(|it| it.id)),
            )
        } else {
            Vec::new()
        }
    }
}

fn roster_alerts(roster: &Roster, admins: &[MachineId]) -> Vec<(Fault, String)> {
    let name = |id: MachineId| roster.name_of(id).to_string();
    let with_admitter = |id| format!("{} (by {})", name(id), roster.name_of_admitter(id));
    let doubted = BTreeSet::from_iter(admins.iter().flat_map(|&admin| roster.doubted(admin)));
    let void =
        roster.with_standing(Standing::Void).map(|machine| machine.id).filter(|id| !doubted.contains(id));
    let contested = roster.disputed_names().filter_map(|(_, owner, machines)| {
        let is_member = |id| roster.member(id).is_some();
        let is_manned = |&id: &_| is_member(id) || roster.station_mates(id).iter().any(|it| is_member(it.id));
        let is_open = owner.is_none() && machines.iter().any(is_manned);
        is_open.then(|| Vec::from_iter(machines.into_iter().map(with_admitter)).join(" and "))
    });
    let moved = roster.doubted_stations().iter().flat_map(|(station, gateways)| {
        let is_member = |id| roster.member(id).is_some();
        // A contest is listed above, unless it is among machines that are out. Those may have a successor.
        let has_heir = move |id| !is_member(id) && roster.station_mates(id).iter().any(|it| is_member(it.id));
        let is_uncontested = roster.contestants(station).is_empty();
        let open = gateways.iter().filter(move |&&id| is_uncontested || has_heir(id));
        open.map(move |&id| format!("{} may belong to {station}", with_admitter(id)))
    });
    let mut unaccounted =
        Vec::from_iter(BTreeSet::from_iter(admins.iter().flat_map(|&admin| roster.unaccounted(admin))));
    // Analysts first: they can read, and the list may be cut short.
    unaccounted.sort_by_key(|&id| std::cmp::Reverse(roster.machine(id).map(|machine| machine.role)));

    let lists = [
        (Fault::VoidMembers, list(void.map(name))),
        (Fault::UnaccountedMembers, list(unaccounted.into_iter().map(with_admitter))),
        (Fault::DoubtedRemoval, list(doubted.iter().copied().map(name))),
        (Fault::TheftUnanswered, list(roster.open_thefts().into_iter().map(name))),
        (Fault::ContestedName, list(contested.chain(moved))),
    ];
    lists
        .into_iter()
        .filter_map(|(fault, names)| Some((fault, format!("{}: {}", fault.cause(), names?))))
        .collect()
}
