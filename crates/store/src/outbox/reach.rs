//! How far the newest log is known to have been durable, noted apart from it.
//!
//! Damage over a log's last objects and their commit record looks like a write that a crash tore. This
//! note tells the two apart. It is written after the fsync that it speaks of and needs none of its own,
//! so it may be behind the truth, but never ahead.

use std::sync::Arc;

use blindmesh_seal::MAX_POSITION;
use bytes::Buf;

use crate::File;

/// In the cursor's file, between its two copies, so that it needs no room on a full disk.
const AT: u64 = 2048;
const FIELDS_BYTES: usize = 8 + 8;

#[derive(Clone, Copy, Default)]
pub struct Reach {
    /// The position after the last object.
    pub end: u64,
    /// The length of its log.
    pub len: u64,
}

pub struct ReachNote(pub Arc<dyn File>);

impl ReachNote {
    pub fn read(&self) -> Option<Reach> {
        let bytes = self.0.read_at(AT, FIELDS_BYTES + 4).ok()?;
        let (mut fields, crc) = bytes.split_at_checked(FIELDS_BYTES)?;
        let is_intact = crc == crc32fast::hash(fields).to_le_bytes();
        let reach = Reach { end: fields.get_u64_le(), len: fields.get_u64_le() };
        (is_intact && reach.end <= MAX_POSITION).then_some(reach)
    }

    pub fn write(&self, reach: Reach) -> std::io::Result<()> {
        let fields = [reach.end.to_le_bytes(), reach.len.to_le_bytes()].concat();
        self.0.write_at(AT, &[&fields, &crc32fast::hash(&fields).to_le_bytes()])
    }
}
