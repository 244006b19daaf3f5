//! What a disk's other logs had yet to send when an object was saved.
//!
//! A log that is overtaken by a more urgent one has no gap to show for it. So each batch says what was waiting beside it.
//! That is noted as its objects are saved, and not as they leave, since a batch must have the same id whenever it is signed.

use std::ops::Range;

use crate::layout::{Fields, put_varint};
use crate::{Dot, LOSS_LOG, Missed, Priority};

/// The most that a list of these takes.
pub(super) const MAX_WAITING_BYTES: usize = 1 + (Priority::ALL.len() - 1) * (9 + 9 + 8 + 5);

/// The objects of one log that were saved, and not yet replicated.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Waiting {
    /// There is at least one.
    pub positions: Range<u64>,
    /// The life of the last, up to and including it. A copy of the disk may give its position to another object.
    pub last: Dot,
}

impl Waiting {
    /// The last of them.
    pub fn missed(&self) -> Missed {
        let after = Dot { end: self.last.end.saturating_sub(1), ..self.last };
        Missed { position: self.positions.end - 1, after, is_exact: true }
    }

    /// Appends a list, which has at most one for each other log.
    pub fn put_all(all: &[Self], out: &mut Vec<u8>) {
        put_varint(out, all.len() as u64);
        for Self { positions, last } in all {
            put_varint(out, positions.start);
            put_varint(out, positions.end - positions.start);
            out.extend_from_slice(&last.life.to_le_bytes());
            put_varint(out, last.end.into());
        }
    }

    /// Takes such a list from the start of these bytes.
    pub fn take_all(bytes: &mut &[u8]) -> Option<Vec<Self>> {
        let mut fields = Fields(bytes);
        let count = fields.varint().ok().filter(|&count| count < Priority::ALL.len() as u64)?;
        let all = (0..count).map(|_| Self::read(&mut fields)).collect();
        *bytes = fields.0;
        all
    }

    fn read(fields: &mut Fields) -> Option<Self> {
        let (start, len) = (fields.varint().ok()?, fields.varint().ok()?);
        let (life, end) = (fields.u64().ok()?, fields.varint().ok()?.try_into().ok()?);
        let last = Dot { life, end, is_heard: false };
        (len > 0 && start + len <= LOSS_LOG).then_some(Self { positions: start..start + len, last })
    }
}
