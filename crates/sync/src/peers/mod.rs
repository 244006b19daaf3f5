//! Who is connected, and who is alive.

mod callers;
mod conn;
mod crowd;
mod delay;
mod dial;
mod frames;
mod hedge;
mod lifecycle;
mod sightings;
mod tab;

pub use self::lifecycle::first_of_the_commonest;
pub(crate) use self::tab::{Expense, GRACE_BYTES};
use blindmesh_seal::MachineId;
pub(crate) use callers::Callers;
pub(crate) use conn::{Conn, Conns, Peer};
pub(crate) use crowd::spare_publisher;
pub(crate) use dial::Dialler;
pub use hedge::{Penalties, UsualWait};
pub(crate) use lifecycle::{expire, replaced_by, role_of};
pub(crate) use sightings::Sightings;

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

/// Ranks the archives that a producer would turn to if it lost `first`, lowest first. Those at another site
/// come first, since a site may be lost whole. The best are the *standbys*.
pub(crate) fn succession(
    cx: &Cx,
    producer: MachineId,
    first: MachineId,
    archive: MachineId,
) -> (bool, bool, u64) {
    let site = |id| cx.roster.machine(id).and_then(|machine| machine.site.as_deref());
    let shares_site = site(first).is_some() && site(first) == site(archive);
    (!cx.shares.is_keeper(producer, archive), shares_site, cx.shares.rank(producer, archive))
}
