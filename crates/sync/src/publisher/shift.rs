//! The steps of a shift, by which a disk that is put back at every boot goes on where its last boot ended.
//!
//! A power cut at any step must leave each object with one position.

use blindmesh_seal::OUTBOX_START_BITS;
use blindmesh_store::{OutboxCursor, WriteNumber};

use super::outbox::ShiftedOutbox;
use super::task::{self, Finished};
use crate::cx::Cx;
use crate::job::Effort;

/// No two outboxes start this far apart. A frontier that is further away would leave no room for sums of positions.
pub(super) const MAX_SHIFT: i64 = 2 << OUTBOX_START_BITS;

/// The end of the last boot's log.
#[derive(Clone, Copy)]
pub(super) enum Aim {
    /// That boot had this outbox too, so no shift is needed unless it went further.
    Ahead(OutboxCursor),
    /// It had another.
    Anywhere(OutboxCursor),
}

#[derive(Clone, Copy, Default)]
pub(super) enum Shift {
    #[default]
    None,
    /// It waits until all that an earlier boot published has left the outbox.
    Due(Aim),
    /// The outbox is making that durable, or a power cut would bring those objects back, to be shifted.
    Settling(Aim),
    /// The outbox durably begins at `front`.
    Ready { to: Aim, front: u64 },
    /// It is made. Nothing is signed until this write is durable, or the disk might forget the new positions.
    Saving(WriteNumber),
}

impl Shift {
    /// Whether objects that have never been signed are about to get other positions.
    pub fn is_due(self) -> bool {
        !matches!(self, Self::None | Self::Saving(_))
    }

    pub fn is_saving(self) -> bool {
        matches!(self, Self::Saving(_))
    }

    /// Asks for a shift, or with `None` calls one off. One that has been made stands.
    pub fn aim(&mut self, to: Option<Aim>) {
        if !self.is_saving() {
            *self = to.map_or(Self::None, Self::Due);
        }
    }

    /// The outbox has let go of all before `front`, and nothing after that is signed. If the shift can be made now,
    /// makes it, and says where the objects now begin.
    pub fn advance(&mut self, cx: &mut Cx, outbox: &mut ShiftedOutbox, front: u64) -> Option<OutboxCursor> {
        match *self {
            Self::Due(to) => {
                *self = Self::Settling(to);
                let outbox = outbox.clone();
                task::start(cx, outbox.priority(), Effort::Disk, move || Finished::Settled(outbox.settle()));
            }
            Self::Ready { to, front: durable } => {
                *self = Self::None;
                let (Aim::Ahead(start) | Aim::Anywhere(start)) = to;
                let is_needed = start.position > front || matches!(to, Aim::Anywhere(_));
                let shift = outbox.shift() + start.position.checked_signed_diff(front)?;
                if durable == front && is_needed && shift.abs() <= MAX_SHIFT {
                    outbox.set_shift(shift);
                    return Some(start);
                }
            }
            Self::None | Self::Settling(_) | Self::Saving(_) => {}
        }
        None
    }

    /// `front` is `None` if the disk failed. Then the log forks, which gives no wrong answer.
    pub fn on_settled(&mut self, front: Option<u64>) {
        if let Self::Settling(to) = *self {
            *self = front.map_or(Self::None, |front| Self::Ready { to, front });
        }
    }

    /// Says whether the wait for a shift to be saved has ended. A disk that can save nothing is not waited
    /// for, since its objects are safe only once they have left it.
    pub fn tick(&mut self, cx: &Cx) -> bool {
        let is_over =
            matches!(*self, Self::Saving(write) if write <= cx.store.durable() || !cx.store.can_commit());
        if is_over {
            *self = Self::None;
        }
        is_over
    }
}
