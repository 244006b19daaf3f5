//! Working out a backlog's batches ahead of time, so that the newest objects can go first.
//!
//! Each batch names the one before it, and that is what keeps a have-list short. A batch's id is a hash that
//! leaves out the signature, so it is known once its cut is. The newest batch can then name one that has yet
//! to be signed, and when the backlog has followed, archives have one run, as if all had come in order.
//!
//! If the backlog needs a cover after all, or part of it rots, its ids are others. That costs one more run. So a [`Foretold`] id is
//! only ever given to the next batch to name, and is never taken for that of a batch which has landed.

use blindmesh_seal::{BatchId, Draft, MachineId, MeshId};
use blindmesh_store::{Cut, Result};

use super::eras::Eras;
use super::flight::cost_of;
use super::outbox::ShiftedOutbox;

/// The newest objects go alone in a batch of about this size, so that they wait for little.
const NEWEST_BYTES: u64 = 8 << 10;
/// How much one task reads, so that an upload need not wait long for the disk.
const STEP_BYTES: u64 = 4 << 20;

/// A position, and the batch that is expected to end there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Foretold {
    pub position: u64,
    id: Option<BatchId>,
}

/// If a range is cut in batches of `batch_bytes`, one of them will end at `cursor`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Plan {
    pub cursor: Foretold,
    pub batch_bytes: usize,
    /// About what those batches cost to send, less those that have been cut since.
    pub bytes: u64,
}

/// Takes a plan further.
pub(crate) struct Planning {
    pub outbox: ShiftedOutbox,
    pub plan: Plan,
    /// The newest objects are those just before this position.
    pub end: u64,
    pub eras: Eras,
    pub mesh: MeshId,
    pub producer: MachineId,
}

pub(crate) struct Planned {
    /// It ends with a batch that no later save can add to.
    pub plan: Plan,
    /// If `end` was reached: that end, and the plan for all but the newest objects.
    pub jump: Option<(u64, Plan)>,
}

impl Planning {
    pub fn run(self) -> Result<Planned> {
        let (mut plan, end) = (self.plan, self.end);
        while plan.bytes - self.plan.bytes < STEP_BYTES {
            let cut = self.outbox.cut(plan.cursor.position, plan.batch_bytes)?;
            let Some(mut cut) = cut.filter(|cut| cut.draft.first < end).map(|cut| cut.ending_by(end)) else {
                return Ok(Planned { plan, jump: Some((end, plan)) });
            };
            if cut.positions().end >= end {
                cut.truncate(count_before_newest(&cut));
                return Ok(Planned { plan, jump: Some((end, self.extend(plan, cut))) });
            }
            plan = self.extend(plan, cut);
        }
        Ok(Planned { plan, jump: None })
    }

    fn extend(&self, plan: Plan, cut: Cut) -> Plan {
        if cut.draft.items.is_empty() {
            return plan;
        }
        let cursor = plan.cursor.then(self.mesh, self.producer, &self.eras, &cut.draft);
        Plan { cursor, bytes: plan.bytes + cost_of(&cut.draft), ..plan }
    }
}

impl Foretold {
    pub fn new(position: u64, id: Option<BatchId>) -> Self {
        Self { position, id }
    }

    /// The end of the batch that the next `draft` will become.
    pub(super) fn then(self, mesh: MeshId, producer: MachineId, eras: &Eras, draft: &Draft) -> Self {
        let mut draft = draft.clone();
        draft.era = eras.of(&draft);
        let id = draft.id(mesh, producer, self.prev_at(draft.first));
        Self::new(draft.first + draft.items.len() as u64, Some(id))
    }

    /// What a batch that begins at `first` is to name. That is nothing if rot has left a gap.
    pub fn prev_at(self, first: u64) -> Option<BatchId> {
        self.id.filter(|_| self.position == first)
    }
}

/// How many of a cut's objects are not among the newest. The last always is.
fn count_before_newest(cut: &Cut) -> usize {
    let mut bytes = 0;
    let newest = cut.draft.items.iter().rev().take_while(|item| {
        bytes += item.size + item.batch_bytes() as u64;
        bytes <= NEWEST_BYTES
    });
    cut.draft.items.len() - newest.count().max(1)
}
