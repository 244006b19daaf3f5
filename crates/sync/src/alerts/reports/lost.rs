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
    /// Keeps it if it is this gateway's word, and says whether that is news. The stamp says when it was first heard of.
    pub fn note(&mut self, mesh: MeshId, gateway: MachineId, object: LostObject, stamp_ms: u64) -> bool {
        let key = (object.is_kept, object.position, object.after.life);
        if self.0.contains_key(&key) || !object.is_signed_by(mesh, gateway) {
            return false;
        }
        self.0.insert(key, RelayedReport { stamp_ms, ..RelayedReport::of_lost(gateway, object) });
        if self.0.len() > MOST {
            // Most that were only unread have come since. A loss further on casts doubt on all that an earlier one would,
            // unless another copy of the disk had that one. So the oldest goes, which the others' disks have been shown.
            let keys = Vec::from_iter(self.0.keys().copied());
            let outdone = || {
                let outdone =
                    keys.windows(2).filter(|pair| pair[1].1 - pair[0].1 < ONE_OUTBOX).map(|pair| pair[0]);
                outdone.min_by_key(|key| self.0[key].stamp_ms).unwrap_or(keys[0])
            };
            let dropped = keys.iter().copied().find(|&(is_kept, ..)| is_kept).unwrap_or_else(outdone);
            self.0.remove(&dropped);
        }
        self.0.contains_key(&key)
    }

    /// The stamp for a loss that its gateway tells of now. The last one runs on, so that a wrong clock does no harm.
    pub fn next_stamp(&self, clock_ms: u64) -> u64 {
        self.0.values().map(|it| it.stamp_ms.saturating_add(1)).fold(clock_ms, u64::max)
    }

    pub fn relayed(&self) -> impl Iterator<Item = RelayedReport> {
        self.0.values().copied()
    }

    pub fn all(&self) -> LostObjects {
        let mut objects = self.0.values().filter_map(|it| it.lost);
        std::array::from_fn(|_| objects.next())
    }
}
