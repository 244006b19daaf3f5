//! The note of the records that are being overwritten. A power cut can tear one, and only this tells that from rot.

use std::collections::BTreeMap;

use super::files;
use crate::key_record::{ERASED, KEYS};
use crate::log::{Log, LogName};
use crate::{Disk, Result};

const FILE: &str = "erasing";

/// The offset and length of each record, by its key log.
pub(super) type Blanks = BTreeMap<LogName, Vec<(u64, usize)>>;

/// A disk that is too full for the note must still erase, so a failure is only logged.
pub(super) fn begin(disk: &dyn Disk, blanks: &Blanks) {
    files::save_or_warn(disk, FILE, &minicbor::to_vec(blanks).expect("a Vec takes any write"));
}

/// A note that stays costs the next start a read of its records.
pub(super) fn end(disk: &dyn Disk) {
    files::remove(disk, FILE).ok();
}

/// Overwrites again each noted record that is neither intact nor erased. One that is intact is left to the usual rules,
/// since its log may have been put back from before the rewrap that replaces it.
pub(super) fn finish_torn(disk: &dyn Disk) -> Result<()> {
    let Some(note) = files::load(disk, FILE)? else { return Ok(()) };
    for (name, records) in minicbor::decode::<Blanks>(&note).unwrap_or_default() {
        let log = Log::open(disk, KEYS, name)?;
        for (offset, len) in records {
            if log.read_unchecked(offset, len).is_ok_and(|bytes| is_torn(&log, offset, len, &bytes)) {
                log.blank(offset, len, ERASED)?;
            }
        }
        log.file().sync()?;
    }
    end(disk);
    Ok(())
}

/// What a log has lost off its end is not made up for.
fn is_torn(log: &Log, offset: u64, len: usize, bytes: &bytes::Bytes) -> bool {
    bytes.len() as u64 == crate::log::HEADER_BYTES + len as u64 && log.check(offset, bytes).is_err()
}
