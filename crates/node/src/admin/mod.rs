//! Administration: founding a mesh, and every change that a person makes to its roster.
//!
//! All of it works offline. A change is signed on the roster that this machine has, stored durably,
//! and then travels as any record does.

pub(crate) mod admit;
pub(crate) mod authority;
mod copies;
mod deeds;
mod enrol;
mod error;
mod keep;
mod landmarks;
mod last_keys;
mod late_batches;
mod log;
mod recover;
mod remove;
mod restate;
mod retract;
mod shares;
mod trust;
mod turns;
mod unheard;
mod unread;
mod will;

use std::sync::Arc;

use blindmesh_roster::{Role, Roster};
use blindmesh_seal::{MachineId, Signer};
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, RwLock};

pub use admit::{Admission, Admitted};
pub(crate) use authority::Authority;
use blindmesh_reader::Archives;
pub use blindmesh_reader::{Including, Salvage, Salvaged, SalvagedFile, SuspectFile, SuspectFiles};
pub use blindmesh_unseal::RecoveryKey;
pub use deeds::{DeedsOutline, NamedObject, Retrusted};
pub use enrol::{Founded, Joined, init, init_with_archives, join, request, request_offering};
pub use error::AdminError;
pub use keep::{Keeping, KeepingPlan};
pub use log::Unclear;
pub use recover::{Recovered, rejoin, roster_in, salvage};
pub use remove::{Removal, RemovalOutline, RemovalPlan, Removed, Risks};
pub use restate::{Restated, Restatement, RestatementOutline, RestatementPlan};
pub use retract::Retraction;
pub use shares::CopiesOutline;
pub use trust::{Cutoff, Tally};
pub use will::retire;

use crate::context::Context;
use crate::driver::Driver;
use crate::local_store::LocalStore;
use crate::read::LazyReader;
use crate::{Result, blocking};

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

/// Makes an operator's changes to the roster.
#[derive(Clone)]
pub struct Admin {
    reader: Arc<LazyReader>,
    /// A reader that cannot be opened must not hold up a removal, so these are asked without it.
    archives: Arc<Archives>,
    store: LocalStore,
    driver: Arc<Driver>,
    authority: Authority,
    cx: Arc<Context>,
    /// Shared by the changes that have begun.
    under_way: Arc<RwLock<()>>,
    /// Held by the removal of archives whose turn it is.
    removing: Arc<Mutex<()>>,
}

impl Admin {
    pub(crate) fn new(
        reader: Arc<LazyReader>,
        archives: Arc<Archives>,
        store: LocalStore,
        driver: Arc<Driver>,
    ) -> Self {
        let (authority, cx) = (Authority::new(driver.clone()), driver.cx().clone());
        Self {
            reader,
            archives,
            store,
            authority,
            cx,
            driver,
            under_way: Arc::default(),
            removing: Arc::default(),
        }
    }

    /// Waits for the changes that earlier commands had begun to write, even if those commands have gone.
    pub async fn finish_earlier_changes(&self) {
        drop(self.under_way.write().await);
    }

    /// Has this node show the alerts that wait for an admin's decision, even if it is no admin's.
    pub fn watch_over_roster(&self) {
        self.driver.with_engine(|engine, _| engine.watch_over_roster());
    }

    fn id(&self) -> MachineId {
        self.cx.signer.id()
    }

    /// Does work that waits for the disk. Once it has begun, it ends even if the caller has gone.
    async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Self) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (this, begun) = (self.clone(), self.under_way.clone().read_owned().await);
        blocking(move || {
            let _until_done = begun;
            work(&this)
        })
        .await
    }

    /// Signs a change on a copy of the roster, and enacts it.
    async fn sign<T>(
        &self,
        mut roster: Roster,
        change: impl FnOnce(&mut Roster, &Signer) -> Result<T, blindmesh_roster::Error>,
    ) -> Result<()> {
        // The copy may have been taken before a long read.
        self.authority.check_is_admin()?;
        change(&mut roster, &self.cx.signer)?;
        self.run(move |this| this.authority.enact(&roster)).await
    }
}

/// The machines, present or past, that have these names or ids.
fn find_all(roster: &Roster, names: &[String]) -> Result<Vec<MachineId>> {
    names.iter().map(|name| Ok(roster.identify(name)?)).collect()
}

/// Like [`find_all`], but each name may come after a station's, as `STATION/NAME`.
fn find_at_stations(roster: &Roster, words: &[String]) -> Result<Vec<MachineId>> {
    words
        .iter()
        .map(|word| Ok(roster.identify(word.split_once('/').map_or(word, |(_, name)| name))?))
        .collect()
}

/// What the operator has called a gateway that was admitted under several names, or for several stations.
#[derive(Debug)]
struct Chosen {
    gateway: MachineId,
    name: String,
    station: Option<String>,
}

fn names_chosen(roster: &Roster, words: &[String]) -> Result<Vec<Chosen>> {
    let mut chosen = Vec::new();
    for (machine, word) in find_at_stations(roster, words)?.into_iter().zip(words) {
        let (station, word) = word.split_once('/').map_or((None, &word[..]), |(it, name)| (Some(it), name));
        if roster.has_several_names(machine) {
            let stations = roster.possible_stations(machine);
            if !stations.is_empty() && station.is_none_or(|it| !stations.contains(it)) {
                let stations = Vec::from_iter(stations).join(" and ");
                return Err(AdminError::SeveralStations { name: roster.name_of(machine), stations }.into());
            }
            if word.parse::<MachineId>().is_ok() {
                return Err(AdminError::SeveralNames(roster.name_of(machine)).into());
            }
            let name = word.split_once('~').map_or(word, |(name, _)| name).to_owned();
            chosen.push(Chosen { gateway: machine, name, station: station.map(str::to_owned) });
        } else if station.is_some_and(|it| it != roster.station_of(machine).name.as_str()) {
            return Err(AdminError::OtherStation(roster.name_of(machine)).into());
        }
    }
    Ok(chosen)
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
