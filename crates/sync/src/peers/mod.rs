//! Who is connected, and who is alive.

mod awareness;
mod callers;
mod conn;
mod crowd;
mod delay;
mod dial;
mod frames;
mod hedge;
mod lifecycle;
mod sightings;
mod standbys;
mod tab;

pub use self::lifecycle::first_of_the_commonest;
pub(crate) use self::tab::{Expense, GRACE_BYTES};
use blindmesh_roster::Roster;
use blindmesh_seal::MachineId;
pub(crate) use callers::Callers;
pub(crate) use conn::{Conn, Conns, Peer};
pub(crate) use crowd::spare_publisher;
pub(crate) use dial::Dialler;
pub use hedge::{Penalties, UsualWait};
pub(crate) use lifecycle::{expire, replaced_by, role_of};
pub(crate) use sightings::Sightings;
pub(crate) use standbys::{far_from, standbys};

use crate::cx::Cx;
use crate::statement::prefix;

/// Ranks the archives for one producer, lowest first, the same way on every machine.
///
/// A gateway dials its first choice, which relays to the second and third. So load is spread with no
/// coordinator, and when the first fails, the gateway turns to one that has its latest batches.
pub fn affinity(producer: MachineId, archive: MachineId) -> u64 {
    let mixed =
        (prefix(producer.as_bytes()) ^ prefix(archive.as_bytes())).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (mixed ^ (mixed >> 32)).wrapping_mul(0xd6e8_feb8_6659_fd93)
}

/// Whether an archive can be dialled.
pub(crate) fn listens(roster: &Roster, archive: MachineId) -> bool {
    roster.member(archive).is_some_and(|member| member.address.is_some())
}

/// Ranks the archives that a producer would turn to if it lost `first`, lowest first. Its keepers come first, and
/// among them those at another site, since a site may be lost whole. The best are the *standbys*.
pub(crate) fn succession(
    cx: &Cx,
    producer: MachineId,
    first: MachineId,
    archive: MachineId,
) -> (bool, bool, u64) {
    (
        !cx.shares.is_keeper(producer, archive),
        share_site(cx.roster, first, archive),
        cx.shares.rank(producer, archive),
    )
}

/// Whether two archives have declared the same site.
pub(crate) fn share_site(roster: &Roster, one: MachineId, other: MachineId) -> bool {
    let site = |id| roster.machine(id).and_then(|machine| machine.site.as_deref());
    site(one).is_some() && site(one) == site(other)
}
