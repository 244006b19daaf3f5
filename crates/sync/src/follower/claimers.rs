//! Which archives claim anything of each producer, and when that last changed.
//!
//! With shares, a few archives in a hundred have a producer. So a count of its copies looks at those few lists, and is
//! not repeated while they stay the same.

use blindmesh_seal::MachineId;
use foldhash::HashMap;

/// An archive is named by its place among the [`Claims`](super::Claims).
#[derive(Default)]
pub(super) struct Claimers(HashMap<MachineId, Entry>);

#[derive(Default)]
struct Entry {
    /// In order, and never empty.
    places: Vec<u16>,
    changed_at_version: u64,
}

impl Claimers {
    pub fn of(&self, producer: MachineId) -> impl Iterator<Item = usize> {
        #[cfg(any(test, feature = "testing"))]
        crate::effort::note_look();
        self.0.get(&producer).into_iter().flat_map(|entry| &entry.places).map(|&place| place.into())
    }

    pub fn has(&self, producer: MachineId) -> bool {
        self.0.contains_key(&producer)
    }

    /// A producer that nobody claims may have been claimed at any version.
    pub fn may_have_changed(&self, producer: MachineId, since_version: u64) -> bool {
        self.0.get(&producer).is_none_or(|entry| entry.changed_at_version > since_version)
    }

    /// The producers that somebody claims, and whose claims have changed. They are in order of id.
    pub fn changed_since(&self, version: u64) -> Vec<MachineId> {
        let changed = self.0.iter().filter(|(_, entry)| entry.changed_at_version > version);
        let mut changed = Vec::from_iter(changed.map(|(&producer, _)| producer));
        changed.sort_unstable();
        changed
    }

    /// One archive's claim of a producer has changed, or what that counts for.
    pub fn note(&mut self, producer: MachineId, place: usize, claims_any: bool, version: u64) {
        let place = u16::try_from(place).expect("a roster has fewer archives");
        let entry = self.0.entry(producer).or_default();
        entry.changed_at_version = version;
        match (entry.places.binary_search(&place), claims_any) {
            (Err(at), true) => entry.places.insert(at, place),
            (Ok(at), false) => _ = entry.places.remove(at),
            (Ok(_), true) | (Err(_), false) => {}
        }
        if entry.places.is_empty() {
            self.0.remove(&producer);
        }
    }
}
