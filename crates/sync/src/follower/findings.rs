//! Something that is worked out from each producer's claims, and kept until those change.

use blindmesh_seal::MachineId;
use foldhash::HashMap;

use super::Claims;
use crate::chores::{Backlog, Slice};

/// `M` is all else that the findings rest on.
pub(super) struct Findings<T, M> {
    found: HashMap<MachineId, T>,
    /// They are of this version of the claims, but for the `backlog`.
    version: u64,
    manner: Option<M>,
    backlog: Backlog,
}

impl<T, M> Default for Findings<T, M> {
    fn default() -> Self {
        Self { found: HashMap::default(), version: 0, manner: None, backlog: Backlog::default() }
    }
}

impl<T, M: PartialEq> Findings<T, M> {
    /// Works out again those that no longer hold, as far as the slice goes. Says whether that was all.
    /// A producer that nobody claims has none.
    pub fn renew(
        &mut self,
        claims: &Claims,
        manner: M,
        slice: &Slice,
        mut find: impl FnMut(MachineId) -> Option<T>,
    ) -> bool {
        if self.manner.as_ref() != Some(&manner) {
            (self.manner, self.version) = (Some(manner), 0);
        }
        if self.version != claims.version() {
            self.found.retain(|&producer, _| claims.is_claimed(producer));
            self.backlog.extend(claims.changed_since(std::mem::replace(&mut self.version, claims.version())));
        }
        slice.work_off(&mut self.backlog, |lot| {
            for producer in lot {
                self.found.remove(&producer);
                self.found.extend(find(producer).map(|it| (producer, it)));
            }
        })
    }

    pub fn is_under_way(&self) -> bool {
        !self.backlog.is_empty()
    }

    pub fn of(&self, producer: MachineId) -> Option<&T> {
        self.found.get(&producer)
    }

    /// In no order.
    pub fn all(&self) -> impl Iterator<Item = &T> {
        self.found.values()
    }
}
