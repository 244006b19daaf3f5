//! Reading a station with a long history, at a cost that follows what is read.
//!
//! An *excerpt* is a catalog that is made for one read, and `kept` for half a minute. It has the last batches of each log, and
//! whichever of a librarian's sheets bear on the answer. The same rules judge it as judge the laptop's own catalog, which
//! none of this ever enters. Where a shortcut is in doubt, the station is listed whole instead.
//!
//! - `source` and `remote` fetch batches and sheets, and `outline` finds where a log's chains lie.
//! - `station` reads a station's `log`s backwards, until `needs` says that the rest cannot matter. `chains` keeps their order across what is unread, `holes` says what they lack, `times` where their clock went back, and `rows` which files have rows of a period.
//! - `view` chooses the stations that are read so, and `unfold` reads the parts that a sheet has left out.

mod chains;
mod holes;
mod kept;
mod log;
mod needs;
mod outline;
mod remote;
mod rows;
mod source;
mod station;
mod times;
mod unfold;
mod view;

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use blindmesh_roster::Roster;
use blindmesh_seal::{BatchId, Dot, MachineId, ObjectId};
use parking_lot::{Mutex, RwLock};

pub(crate) use self::holes::holes_among;
pub(crate) use self::kept::Kept;
pub(crate) use self::log::trusted_runs;
pub use self::needs::Want;
pub(crate) use self::outline::{Outline, goes_on_from, joined};
pub(crate) use self::remote::{Fetched, Remote};
pub(crate) use self::source::{
    Labelled, NoShortcut, OpenBatch, Source, Tried, batches_at, head_at, run_of, take_first, walk_back,
};
pub(crate) use self::station::{Pace, Producer, excerpt_station};
pub(crate) use self::unfold::{Placed, parts_back, parts_of};
pub use self::view::Shortcuts;
pub(crate) use self::view::{FEW_POSITIONS, View, few_positions, stations_of};
use crate::Result;
use crate::catalog::visibility::Visibility;
use crate::catalog::{Arrival, Scratch, Snapshot};
use crate::library::Folded;
use crate::resolve::layout::Lookup;
use crate::tasks::blocking;

pub(crate) struct Excerpt {
    /// It says which stretches had to be read, so a later one must not judge them.
    roster: Arc<Roster>,
    catalog: Scratch,
    suspect: RwLock<HashSet<BatchId>>,
    folded: Mutex<HashMap<ObjectId, Folded>>,
    /// It is empty unless rows were wanted.
    pub in_period: Mutex<rows::InPeriod>,
    /// The prefixes of the stations whose logs have holes that may yet fill.
    pub backlogged: Mutex<HashSet<String>>,
}

impl Excerpt {
    pub fn new(roster: Arc<Roster>) -> Result<Self> {
        Ok(Self {
            roster,
            catalog: Scratch::new()?,
            suspect: RwLock::default(),
            folded: Mutex::default(),
            in_period: Mutex::default(),
            backlogged: Mutex::default(),
        })
    }

    /// What a part stands for, if that is more than itself.
    pub fn fold_of(&self, part: &ObjectId) -> Option<Folded> {
        self.folded.lock().get(part).cloned()
    }

    /// A batch that is here already stays as it is.
    pub async fn add(self: &Arc<Self>, arrivals: Vec<Arrival>, folded: &[Folded]) -> Result<()> {
        if arrivals.is_empty() {
            return Ok(());
        }
        self.folded.lock().extend(folded.iter().map(|it| (it.id, it.clone())));
        let this = self.clone();
        blocking(move || this.catalog.add(arrivals)).await
    }

    /// In each pair of objects that are here, a chain of batches leads from the first to the second.
    async fn join(self: &Arc<Self>, producer: MachineId, pairs: Vec<[Dot; 2]>) -> Result<()> {
        if pairs.is_empty() {
            return Ok(());
        }
        let this = self.clone();
        blocking(move || this.catalog.join(producer, &pairs)).await
    }

    pub fn distrust(&self, batches: impl Iterator<Item = BatchId>) {
        self.suspect.write().extend(batches);
    }

    fn read<R>(&self, query: impl FnOnce(&Snapshot, &Visibility) -> Result<R>) -> Result<R> {
        let visibility =
            Visibility::judging(self.roster.clone(), |batch| self.suspect.read().contains(&batch.id));
        self.catalog.read(|snapshot| query(snapshot, &visibility))
    }
}

impl Lookup for Arc<Excerpt> {
    async fn query<R: Send + 'static>(
        &self,
        query: impl Fn(&Snapshot, &Visibility) -> Result<R> + Send + Sync + 'static,
    ) -> Result<R> {
        let this = self.clone();
        blocking(move || this.read(query)).await
    }
}
