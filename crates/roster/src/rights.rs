//! Whether a record's author had the right to sign it. Only the record's own past is consulted, so
//! every node gives the same answer, whenever the record reaches it.

use std::cell::LazyCell;
use std::collections::BTreeSet;

use blindmesh_seal::{MachineId, MeshId, SealingKey};

use crate::graph::{Graph, Precedent};
use crate::limits::{COPIES_ALLOWED, MAX_MEMBERS, MAX_RETRACTED, MAX_TIPS};
use crate::past::Past;
use crate::view::View;
use crate::{Deed, Error, Profile, Record, Role, Seat, Standing, Trust};

pub(crate) fn check(mesh: MeshId, graph: &Graph, record: &Record, past: &Past) -> Result<(), Error> {
    let view = View::new(graph, past);
    let author = record.author();
    match record.deed() {
        Deed::Found { recovery } => check_founding(mesh, author, recovery, past),
        _ if past.len() == 0 => Err(Error::Malformed("it has no past")),
        _ if record.is_version_1() && !graph.record(0).is_version_1() => {
            Err(Error::Malformed("it is of version 1, and the mesh was founded later"))
        }
        Deed::Restate { .. } if !graph.is_recovery_key(author) => Err(Error::NotRecoveryKey),
        _ if !view.has_authority(author) => Err(Error::NotAdmin(author)),
        Deed::Restate { seats, trusted } => check_seats(graph, seats, past).and(check_trust(&view, trusted)),
        Deed::Admit { machines, .. }
            if record.is_version_1() && machines.iter().any(|it| it.replaces.is_some()) =>
        {
            Err(Error::Malformed("it is of version 1, and replaces a gateway"))
        }
        Deed::Admit { admin, machines } if record.is_version_1() => check_admission(&view, machines, *admin),
        Deed::Admit { admin, machines } => {
            check_admission(&view, machines, *admin).and_then(|()| check_names(&view, machines, past))
        }
        Deed::Settle { machines, .. } | Deed::Allow { producers: machines, .. } => {
            check_known(&view, machines.iter().copied())
        }
        Deed::Remove { targets: trusted } | Deed::Vouch { trusted } | Deed::Date { runs: trusted } => {
            check_trust(&view, trusted)
        }
        Deed::Retract { objects, .. } | Deed::Restore { objects }
            if objects.iter().count() > MAX_RETRACTED =>
        {
            Err(Error::Malformed("too many objects"))
        }
        Deed::Retract { objects, places: Some(places) } if places.len() > objects.iter().count() => {
            Err(Error::Malformed("more places than objects"))
        }
        Deed::Librarian { machine, .. } => check_known(&view, [*machine].into_iter()),
        Deed::Invite { guest, invitation } => {
            check_known(&view, [*guest].into_iter()).and(invitation.check_shape())
        }
        Deed::Drain { archive, .. } => check_known(&view, [*archive].into_iter()),
        Deed::Copies { copies: Some(copies) } if !COPIES_ALLOWED.contains(copies) => {
            Err(Error::Malformed("too few copies, or too many"))
        }
        Deed::Copies { .. } | Deed::Generation { .. } | Deed::Retract { .. } | Deed::Restore { .. } => Ok(()),
    }
}

fn check_founding(mesh: MeshId, author: MachineId, recovery: &SealingKey, past: &Past) -> Result<(), Error> {
    if past.len() != 0 {
        return Err(Error::Malformed("a founding has no past"));
    }
    if MeshId::of(author, recovery) != mesh {
        return Err(Error::NotRecoveryKey);
    }
    Ok(())
}

fn check_admission(view: &View<'_>, machines: &[Profile], admin: bool) -> Result<(), Error> {
    check_ascending(machines.iter().map(|machine| machine.id))?;
    for machine in machines {
        machine.check_shape()?;
        if admin && machine.role != Role::Analyst {
            return Err(Error::AdminNotAnalyst(machine.name.to_string()));
        }
        if view.is_barred(machine.id) || view.graph.is_recovery_key(machine.id) {
            return Err(Error::Barred(machine.name.to_string()));
        }
        if machine.role != Role::Gateway && !machine.has_consent() {
            return Err(Error::Malformed("a machine did not ask for this admission"));
        }
    }
    Ok(())
}

/// Rule 9: a machine's first admission fixes what it is, and takes its name for good.
fn check_names(view: &View<'_>, machines: &[Profile], past: &Past) -> Result<(), Error> {
    let (mut new_names, mut replaceable) = (BTreeSet::new(), BTreeSet::new());
    let mut is_replaceable = |old| {
        let is_gateway = |grant| view.graph.profile(grant).role == Role::Gateway;
        // One that is not ends the check, so each is looked at once.
        !replaceable.insert(old)
            || view.grants_to(old).all(is_gateway) && view.standing(old) == Standing::Removed
    };
    for machine in machines {
        match view.graph.precedent(machine, past) {
            Precedent::Same => continue,
            Precedent::Other => return Err(Error::AlreadyMember(machine.name.to_string())),
            Precedent::None => {}
        }
        if machine
            .replaces
            .as_deref()
            .is_some_and(|&old| machine.role != Role::Gateway || !is_replaceable(old))
        {
            return Err(Error::CannotReplace(machine.name.to_string()));
        }
        let replaced = LazyCell::new(|| view.graph.predecessors(machine, past).0);
        // A void machine gives way: it may be a thief's.
        let holds_name = |other| view.standing(other) != Standing::Void && !replaced.contains(&other);
        if view.graph.namesakes(&machine.name, past).any(holds_name) || !new_names.insert(&machine.name) {
            let taken = if machine.role == Role::Gateway { Error::NameTaken } else { Error::NameSpent };
            return Err(taken(machine.name.to_string()));
        }
    }
    Ok(())
}

fn check_seats(graph: &Graph, seats: &[Seat], past: &Past) -> Result<(), Error> {
    if seats.len() > MAX_MEMBERS {
        return Err(Error::Full("members"));
    }
    check_ascending(seats.iter().map(|seat| seat.id))?;
    for seat in seats {
        let grant = graph.last_grant(seat.id, seat.role, past).ok_or(Error::UnknownMachine(seat.id))?;
        if seat.admin && seat.role != Role::Analyst {
            return Err(Error::AdminNotAnalyst(graph.profile(grant).name.to_string()));
        }
    }
    Ok(())
}

fn check_trust(view: &View<'_>, trusted: &[Trust]) -> Result<(), Error> {
    check_known(view, trusted.iter().map(|trust| trust.machine))?;
    for Trust { tips, .. } in trusted {
        if tips.iter().count() > MAX_TIPS || tips.iter().any(|tip| tip.start >= tip.end) {
            return Err(Error::Malformed("bad trusted runs"));
        }
    }
    Ok(())
}

fn check_known(view: &View<'_>, mut machines: impl Iterator<Item = MachineId> + Clone) -> Result<(), Error> {
    check_ascending(machines.clone())?;
    machines
        .find(|&machine| view.grants_to(machine).next().is_none())
        .map_or(Ok(()), |it| Err(Error::UnknownMachine(it)))
}

fn check_ascending(machines: impl Iterator<Item = MachineId>) -> Result<(), Error> {
    if !machines.is_sorted_by(|a, b| a < b) {
        return Err(Error::Malformed("machines are repeated or out of order"));
    }
    Ok(())
}
