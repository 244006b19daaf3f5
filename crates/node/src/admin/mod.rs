//! Administration: founding a mesh, and every change that a person makes to its roster.
//!
//! All of it works offline. A change is signed on the roster that this machine has, stored durably,
//! and then travels as any record does.

pub(crate) mod admit;
mod enrol;
mod error;
pub(crate) mod keys;
mod recover;
mod remove;
mod restate;
mod retract;
mod trust;

use blindmesh_roster::Roster;
use blindmesh_seal::MachineId;
use tokio::runtime::Handle;

pub use admit::Admitted;
pub use blindmesh_reader::{Salvage, Salvaged, SalvagedFile};
pub use blindmesh_unseal::RecoveryKey;
pub use enrol::{Founded, Joined, init, join, request};
pub use error::AdminError;
pub use recover::{Recovered, rejoin, roster_in, salvage};
pub use remove::{Removal, RemovalOutline, RemovalPlan, Removed};
pub use restate::{Restated, Restatement, RestatementOutline, RestatementPlan};
pub use trust::{Cutoff, Tally};

use crate::{Node, Result};

impl Node {
    /// A copy of the roster to sign on, if this machine has the right.
    fn roster_as_admin(&self) -> Result<Roster> {
        let roster = Roster::clone(&self.roster());
        if !roster.is_admin(self.id()) {
            return Err(AdminError::NotAdmin(self.name().to_owned()).into());
        }
        Ok(roster)
    }

    /// Takes all that this machine has signed on a copy of its roster, and tells its peers. It blocks until
    /// that is durable.
    fn enact(&self, signed: &Roster) -> Result<()> {
        self.with_engine(|engine, now| engine.add_roster(now, signed))?;
        Handle::current().block_on(self.roster_is_stored())
    }
}

/// The machines, present or past, that have these names or ids.
fn find_all(roster: &Roster, names: &[String]) -> Result<Vec<MachineId>> {
    let find = |name: &String| roster.find(name).ok_or_else(|| AdminError::UnknownName(name.clone()));
    names.iter().map(|name| Ok(find(name)?.id)).collect()
}

/// The machines' names, in order.
fn names_of(roster: &Roster, machines: impl IntoIterator<Item = MachineId>) -> Vec<String> {
    let mut names: Vec<_> =
        machines.into_iter().filter_map(|id| Some(roster.machine(id)?.name.clone())).collect();
    names.sort_unstable();
    names.dedup();
    names
}
