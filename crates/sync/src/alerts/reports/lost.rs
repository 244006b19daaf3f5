//! The objects that a gateway has signed that it lost, on any of its disks or their images.

use std::collections::BTreeMap;

use blindmesh_seal::{Life, MachineId, MeshId, ONE_OUTBOX};

use crate::wire::{LostObject, RelayedReport};

const MOST: usize = 8;

/// As many of them as are kept.
pub type LostObjects = [Option<LostObject>; MOST];

#[derive(Clone, Default)]
pub(super) struct Lost(BTreeMap<(bool, u64, Life), RelayedReport>);

impl Lost {
    /// Keeps it if it is this gateway's word, and says whether that is news.
    pub fn note(&mut self, mesh: MeshId, gateway: MachineId, object: LostObject) -> bool {
        let key = (object.is_kept, object.position, object.after.life);
        if self.0.contains_key(&key) || !object.is_signed_by(mesh, gateway) {
            return false;
        }
        self.0.insert(key, RelayedReport::of_lost(gateway, object));
        if self.0.len() > MOST {
            // Most that were only unread have come since. A later loss on the same disk casts doubt on all that one would.
            let keys = Vec::from_iter(self.0.keys().copied());
            let outdone =
                || keys.windows(2).find(|pair| pair[1].1 - pair[0].1 < ONE_OUTBOX).unwrap_or(&keys)[0];
            self.0.remove(&keys.iter().copied().find(|&(is_kept, ..)| is_kept).unwrap_or_else(outdone));
        }
        self.0.contains_key(&key)
    }

    pub fn relayed(&self) -> impl Iterator<Item = RelayedReport> {
        self.0.values().copied()
    }

    pub fn all(&self) -> LostObjects {
        let mut objects = self.0.values().filter_map(|it| it.lost);
        std::array::from_fn(|_| objects.next())
    }
}
