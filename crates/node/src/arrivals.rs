//! Noticing what reaches the archives, from their have-lists. That fetches nothing, so it knows no names.

use std::collections::BTreeMap;
use std::sync::Arc;

use blindmesh_seal::MachineId;
use blindmesh_store::Layers;

use crate::StationName;
use crate::driver::Driver;

/// Counts the objects that two archives have come to hold.
pub struct Arrivals {
    driver: Arc<Driver>,
    /// The most positions that each producer has been seen to have.
    seen: BTreeMap<MachineId, u64>,
}

impl Arrivals {
    pub(crate) fn from_now(driver: Arc<Driver>) -> Self {
        let mut arrivals = Self { driver, seen: BTreeMap::new() };
        arrivals.take();
        arrivals
    }

    /// How many objects each station has sent since this was last asked, if it has sent any.
    pub fn take(&mut self) -> BTreeMap<StationName, u64> {
        let (roster, mut arrived) = (self.driver.roster(), BTreeMap::new());
        for producer in roster.machines().map(|it| it.id).filter(|&id| id != self.driver.cx().signer.id()) {
            let mut runs = self.driver.with_engine(|engine, _| engine.runs_of(producer));
            runs.retain(|run| !run.is_of_losses());
            let count = Layers::at_most(&runs)
                .bands()
                .map(|band| band.positions().end - band.positions().start)
                .sum();
            let seen = self.seen.entry(producer).or_default();
            if count > *seen {
                *arrived.entry(roster.station_of(producer).name).or_default() +=
                    count - std::mem::replace(seen, count);
            }
        }
        arrived
    }
}
