//! Keeping the roster readable for gateways that still run the first release.
//!
//! That program ignores a record's extra fields. So every record has its layout, and what it would refuse travels in an
//! extra field, behind a deed that does nothing. It then agrees with us on who is out, and so on which generations are
//! usable. Where it would not, an archive must turn it away.

use blindmesh_seal::MachineId;

use crate::graph::{Graph, Precedent};
use crate::past::Past;
use crate::view::{Effect, View};
use crate::{Deed, Profile, Record, Roster};

impl Roster {
    /// Whether the first release would take every record, and seal to nobody who is out.
    pub fn suits_first_release(&self) -> bool {
        self.state().suits_first_release && !self.is_flooded()
    }
}

pub(crate) fn is_suited_by(view: &View<'_>) -> bool {
    let graph = view.graph;
    // It would take a suspended gateway or archive for a member too, but neither has a key.
    let is_suspended = |&target: &MachineId| {
        let suffers =
            |effect| graph.removals_of(target).any(|removal| view.effect(removal, target) == effect);
        graph.could_read(target) && suffers(Effect::Suspends) && !suffers(Effect::Removes)
    };
    !graph.has_misread_record && !graph.removals.keys().any(is_suspended)
}

/// Whether this is an admission that the first release would refuse after this view, and can do without.
pub(crate) fn must_not_see(view: &View<'_>, deed: &Deed) -> bool {
    let Deed::Admit { admin, machines } = deed else { return false };
    machines.iter().any(|machine| is_barred(view, machine.id))
        && machines.iter().all(|machine| has_seat(view, machine, *admin))
}

/// Whether the first release would refuse a record with this past, or take it to grant something else.
pub(crate) fn misreads(graph: &Graph, record: &Record, past: &Past) -> bool {
    if !record.has_first_layout() {
        return true;
    }
    let Deed::Admit { admin, machines } = record.deed() else { return false };
    let view = &View::new(graph, past);
    if !record.is_seen_by_first_release() {
        return !machines.iter().all(|machine| has_seat(view, machine, *admin));
    }
    // We take no notice of such an admission, but the first release could seal to it.
    let gains_powers = |machine: &Profile| {
        graph.precedent(machine, past) == Precedent::Other
            && !view.grants_to(machine.id).any(|grant| graph.profile(grant).has_same_powers(machine))
    };
    machines.iter().any(|machine| is_barred(view, machine.id) || gains_powers(machine))
}

/// The first release bars such a key even once a restatement has brought it back.
fn is_barred(view: &View<'_>, machine: MachineId) -> bool {
    view.removals_of(machine).next().is_some() || view.was_left_out(machine)
}

/// Whether a restatement has given the machine all the powers that this admission does.
fn has_seat(view: &View<'_>, machine: &Profile, admin: bool) -> bool {
    let mut seats = view.valid_grants_to(machine.id).filter(|grant| !grant.is_admission());
    seats.any(|seat| view.graph.profile(seat).has_same_powers(machine) && (seat.admin || !admin))
}
