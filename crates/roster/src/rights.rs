//! Whether a record's author had the right to sign it. Only the record's own past is consulted, so
//! every node gives the same answer, whenever the record reaches it.

use blindmesh_seal::{MachineId, MeshId, SealingKey};

use crate::graph::Graph;
use crate::limits::{MAX_MEMBERS, MAX_RETRACTED, MAX_TIPS};
use crate::past::Past;
use crate::view::View;
use crate::{Deed, Error, Profile, Record, Role, Seat, Trust};

pub(crate) fn check(mesh: MeshId, graph: &Graph, record: &Record, past: &Past) -> Result<(), Error> {
    let view = View::new(graph, past);
    let author = record.author();
    match record.deed() {
        Deed::Found { recovery } => check_founding(mesh, author, recovery, past),
        _ if past.len() == 0 => Err(Error::Malformed("it has no past")),
        Deed::Restate { .. } if !graph.is_recovery_key(author) => Err(Error::NotRecoveryKey),
        _ if !view.has_authority(author) => Err(Error::NotAdmin(author)),
        Deed::Restate { seats, trusted } => check_seats(graph, seats, past).and(check_trust(&view, trusted)),
        Deed::Admit { admin, machines } => check_admission(&view, machines, *admin),
        Deed::Remove { targets: trusted } | Deed::Vouch { trusted } => check_trust(&view, trusted),
        Deed::Retract { objects } | Deed::Restore { objects } if objects.len() > MAX_RETRACTED => {
            Err(Error::Malformed("too many objects"))
        }
        Deed::Generation { .. } | Deed::Retract { .. } | Deed::Restore { .. } => Ok(()),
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
            return Err(Error::AdminNotAnalyst(machine.name.clone()));
        }
        if view.is_barred(machine.id) || view.graph.is_recovery_key(machine.id) {
            return Err(Error::Barred(machine.name.clone()));
        }
        if machine.role != Role::Gateway && !machine.has_consent() {
            return Err(Error::Malformed("a machine did not ask for this admission"));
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
            return Err(Error::AdminNotAnalyst(graph.profile(grant).name.clone()));
        }
    }
    Ok(())
}

fn check_trust(view: &View<'_>, trusted: &[Trust]) -> Result<(), Error> {
    check_ascending(trusted.iter().map(|trust| trust.machine))?;
    for Trust { machine, tips } in trusted {
        if view.grants_to(*machine).next().is_none() {
            return Err(Error::UnknownMachine(*machine));
        }
        if tips.len() > MAX_TIPS || tips.iter().any(|tip| tip.start >= tip.end) {
            return Err(Error::Malformed("bad trusted runs"));
        }
    }
    Ok(())
}

fn check_ascending(machines: impl Iterator<Item = MachineId>) -> Result<(), Error> {
    let ascending = machines.is_sorted_by(|a, b| a < b);
    ascending.then_some(()).ok_or(Error::Malformed("machines are repeated or out of order"))
}
