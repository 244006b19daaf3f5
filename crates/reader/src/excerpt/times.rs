//! Which sheets a listing since some time must read: those that may be recent, and those that show a clock going back.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_roster::Roster;
use blindmesh_seal::MachineId;

use super::Producer;
use crate::catalog::Arrival;
use crate::library::{Pointer, Root, Uncompared};

/// What is known of a station's times. A librarian has compared the objects of each manifest with each other. That leaves the
/// objects that no manifest covers, and those of different gateways.
pub(super) struct Times {
    manifests: BTreeMap<MachineId, Compared>,
    uncompared: Uncompared,
}

struct Compared {
    place: u32,
    /// See [`Root::crossed`].
    crossed: Option<BTreeSet<u64>>,
    /// The latest time in the manifests of the station's earlier gateways.
    inherited_ns: u64,
}

impl Times {
    pub fn new(roster: &Roster, producers: &[Producer]) -> Self {
        let place = |producer: &Producer| roster.station_of(producer.id).place;
        let of_one = |producer: &Producer| {
            let earlier = producers.iter().filter(|it| place(it) < place(producer)).flat_map(|it| &it.root);
            let inherited_ns =
                earlier.flat_map(Root::pointers).map(|it| it.summary.latest_ns).max().unwrap_or(0);
            let crossed = producer.root.as_ref()?.crossed.clone();
            Some((producer.id, Compared { place: place(producer), crossed, inherited_ns }))
        };
        Self { manifests: producers.iter().filter_map(of_one).collect(), uncompared: Uncompared::default() }
    }

    pub fn take_in(&mut self, batch: &Arrival, is_covered: bool) {
        let manifest = self.manifests.get(&batch.batch.producer).filter(|_| is_covered);
        self.uncompared.add(batch, manifest.map_or(u64::MAX, |it| it.inherited_ns));
    }

    /// Whether an object of this sheet may have a later time than one that was saved after it, or the other way round.
    pub fn may_be_crossed(&self, producer: MachineId, sheet: &Pointer) -> bool {
        let Compared { place, crossed, inherited_ns } = &self.manifests[&producer];
        crossed.as_ref().is_none_or(|leaves| leaves.range(sheet.run.positions()).next().is_some())
            || sheet.summary.may_be_before(*inherited_ns)
            || self.uncompared.may_cross(&sheet.summary, *place)
    }
}
