//! Administration: founding a mesh, and every change that a person makes to its roster.
//!
//! All of it works offline. A change is signed on the roster that this machine has, stored durably,
//! and then travels as any record does.

pub(crate) mod admit;
mod deeds;
mod enrol;
mod error;
mod keep;
pub(crate) mod keys;
mod log;
mod recover;
mod remove;
mod restate;
mod retract;
mod trust;

use blindmesh_roster::{Role, Roster};
use blindmesh_seal::MachineId;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;

pub use admit::{Admission, Admitted};
pub use blindmesh_reader::{Including, Salvage, Salvaged, SalvagedFile, SuspectFile, SuspectFiles};
pub use blindmesh_unseal::RecoveryKey;
pub use deeds::{DeedsOutline, NamedObject, Retrusted};
pub use enrol::{Founded, Joined, init, join, request};
pub use error::AdminError;
pub use keep::{Keeping, KeepingPlan};
pub use log::Unclear;
pub use recover::{Recovered, rejoin, roster_in, salvage};
pub use remove::{Removal, RemovalOutline, RemovalPlan, Removed};
pub use restate::{Restated, Restatement, RestatementOutline, RestatementPlan};
pub use trust::{Cutoff, Tally};

use crate::{Node, Result};

/// How often a command that waits for the archives looks again.
const LOOK: std::time::Duration = std::time::Duration::from_millis(20);

/// A machine as a plan shows it. A name proves nothing, so it comes with the id and who admitted it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Described {
    /// What it does.
    pub role: Role,
    /// Its name.
    pub name: String,
    /// Its key.
    pub id: MachineId,
    /// The name of the admin that first admitted it.
    pub admitted_by: String,
}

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
    names.iter().map(|name| Ok(roster.identify(name)?)).collect()
}

/// The machines' names, in order.
fn names_of(roster: &Roster, machines: impl IntoIterator<Item = MachineId>) -> Vec<String> {
    let mut names: Vec<_> =
        machines.into_iter().filter_map(|id| Some(roster.machine(id)?.name.to_string())).collect();
    names.sort_unstable();
    names.dedup();
    names
}

/// The machines, by role and then by name.
fn describe(roster: &Roster, machines: impl IntoIterator<Item = MachineId>) -> Vec<Described> {
    let describe = |id| {
        let (machine, admitted_by) = (roster.machine(id)?, roster.name_of_admitter(id).to_owned());
        Some(Described { role: machine.role, name: machine.name.to_string(), id, admitted_by })
    };
    let mut described: Vec<_> = machines.into_iter().filter_map(describe).collect();
    described.sort_unstable();
    described
}
