//! Keeping both copies of a capsule intact. Parity leaves them out, so each is all that the other can be mended from.

use std::collections::BTreeMap;
use std::ops::Range;

use blindmesh_seal::saturating_usize;
use bytes::Bytes;

use super::entry::{self, CAPSULE, CapsulePlace, Entry, SPACER, SPACER_BYTES};
use super::{DIR, Outbox};
use crate::Result;
use crate::log::{HEADER_BYTES, Log, LogName};

/// From the end of the first copy to the start of the second.
const BETWEEN: u64 = HEADER_BYTES + SPACER_BYTES as u64;

impl Outbox {
    /// Reads both copies of each capsule that an unsent object needs, and writes a damaged one again from the other.
    /// Gives the paths of the logs that had such a one. Blocks.
    pub fn scrub_capsules(&self) -> Vec<String> {
        let logs = self.view.lock().logs_before(u64::MAX);
        let damaged = logs.into_iter().filter(|&log| self.scrub_capsules_of(log).unwrap_or(false));
        damaged.map(|log| log.path(DIR)).collect()
    }

    fn scrub_capsules_of(&self, name: LogName) -> Result<bool> {
        let Some(len) = self.view.lock().len_of(name) else { return Ok(false) };
        // A damaged record must not be taken for a second copy while it can be mended.
        self.mend_logs(name.number..name.number + 1, false);
        let (log, mut needed) = (Log::open(&*self.disk, DIR, name)?, BTreeMap::new());
        for record in log.reader(0, len) {
            let record = record?;
            let (offset, object) = (record.offset, Some(record).filter(|it| it.kind == entry::OBJECT));
            if let Some(Entry { capsule, position, .. }) = object.and_then(|it| Entry::decode(it.payload)) {
                needed.entry(capsule.offset).or_insert((capsule, offset, position)).2 = position;
            }
        }
        let mut has_damage = false;
        for (place, first_object, last_position) in needed.into_values() {
            let Some((offset, capsule)) = lone_copy(&log, place, first_object) else { continue };
            // A seal must not be written back once it has been erased, which takes one of these.
            let _no_erasing = (self.cursor_file.lock(), self.tail.lock());
            if last_position >= self.cursor().position && log.is_in_place() {
                has_damage = true;
                // If this fails, the next scrub counts it again.
                log.overwrite(offset, CAPSULE, &capsule).and_then(|()| Ok(log.file().sync()?)).ok();
            }
        }
        Ok(has_damage)
    }
}

/// If just one copy is intact: where the other lies, and what it should be. `first_object` is the offset of the
/// first intact object that needs it.
fn lone_copy(
    log: &Log,
    CapsulePlace { offset, len }: CapsulePlace,
    first_object: u64,
) -> Option<(u64, Bytes)> {
    let spacer = offset + HEADER_BYTES + u64::from(len);
    // Earlier versions wrote no spacer, and so have objects there. If those have rotted too, a copy in their place costs nothing.
    let end = spacer + BETWEEN + (spacer - offset);
    let has_rotted = || {
        log.file().read_at(spacer, saturating_usize(end - spacer)).is_ok()
            && log.reader(spacer, first_object).next().is_none()
    };
    let has_spacer = || match log.kind_at(spacer) {
        Some(kind) => kind == SPACER,
        None => first_object == end || first_object > end && has_rotted(),
    };
    match [offset, spacer + BETWEEN].map(|at| read(log, at, CAPSULE, len as usize)) {
        [None, Some(second)] => Some((offset, second)),
        [Some(first), None] if has_spacer() => Some((spacer + BETWEEN, first)),
        _ => None,
    }
}

/// Whether this stretch of a log is one copy of a capsule, and the other can be read.
pub(super) fn has_other_copy(log: &Log, stretch: &Range<u64>) -> bool {
    let bytes = stretch.end - stretch.start;
    let others = [stretch.start.checked_sub(BETWEEN + bytes), Some(stretch.end + BETWEEN)];
    let len = saturating_usize(bytes.saturating_sub(HEADER_BYTES));
    others.into_iter().flatten().any(|at| read(log, at, CAPSULE, len).is_some())
}

fn read(log: &Log, offset: u64, kind: u8, len: usize) -> Option<Bytes> {
    log.read(offset, len).ok().filter(|it| it.kind == kind).map(|it| it.payload)
}
