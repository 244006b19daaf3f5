//! The alerts that follow from the roster alone. Only an admin has them, since only it can end them.

use blindmesh_roster::{Roster, Standing};
use blindmesh_seal::MachineId;

use super::alerts::list;
use crate::Fault;

pub(super) fn roster_alerts(roster: &Roster, me: MachineId) -> Vec<(Fault, String)> {
    if !roster.is_admin(me) {
        return Vec::new();
    }
    let name = |id: MachineId| roster.name_of(id).to_string();
    let with_admitter = |id| format!("{} (by {})", name(id), roster.name_of_admitter(id));
    let doubted = roster.doubted(me);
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
    let mut unaccounted = roster.unaccounted(me);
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
