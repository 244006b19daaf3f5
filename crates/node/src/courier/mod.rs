//! Writing and reading a courier's file. `blindmesh_sync::courier` has the format and the rules.

mod deliver;
pub(crate) mod dir;
mod export;
mod frontiers;
mod import;
mod losses;
mod orders;
mod report;
mod upgrades;

use std::sync::Arc;

use blindmesh_reader::Archives;

pub use export::Exported;
pub use import::{Import, Imports};
pub use report::{Imported, Problem};

use crate::Saver;
use crate::driver::Driver;
use crate::local_store::LocalStore;
use crate::orders::Orders;
use crate::upgrade::Upgrades;

/// A node's side of the courier's trip.
#[derive(Clone)]
pub struct Courier {
    /// Held by the import that is under way.
    importing: Arc<tokio::sync::Mutex<()>>,
    dir: dir::CourierDir,
    saver: Option<Arc<Saver>>,
    orders: Orders,
    upgrades: Upgrades,
    archives: Arc<Archives>,
    store: LocalStore,
    driver: Arc<Driver>,
}

impl Courier {
    pub(crate) fn new(
        saver: Option<Arc<Saver>>,
        orders: Orders,
        upgrades: Upgrades,
        archives: Arc<Archives>,
        store: LocalStore,
        driver: Arc<Driver>,
    ) -> Self {
        Self {
            importing: Arc::default(),
            dir: dir::CourierDir::of(&store),
            saver,
            archives,
            orders,
            upgrades,
            store,
            driver,
        }
    }
}
