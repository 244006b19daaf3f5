//! Stretches of the key logs that the disk could not read.
//!
//! They are not overwritten, since the error may pass, and they may have the only copy of a seal. Nor are they
//! forgotten, since a seal that no row names could never be erased. Each start, scrub and erasure tries them again.

use std::mem::replace;
use std::ops::Range;

use blindmesh_seal::saturating_usize;
use minicbor::{Decode, Encode};

use super::Store;
use super::keys::{KeyRow, Kind};
use crate::index::rows::{MAX_DISK_BYTES, Place, Tag, at_most};
use crate::key_record::KeyRecord;
use crate::log::{HEADER_BYTES, Log, LogName};
use crate::{Error, Result};

#[derive(Clone, Copy, Encode, Decode)]
struct Unread {
    #[n(0)]
    place: Place,
    #[cbor(n(1), decode_with = "at_most::<_, _, MAX_DISK_BYTES>")]
    bytes: u64,
    /// It is one record, which was to be overwritten.
    #[n(2)]
    is_erased: bool,
}

impl Unread {
    fn key(&self) -> Vec<u8> {
        [Tag::Unread.log_key(self.place.log), self.place.offset.to_be_bytes().to_vec()].concat()
    }
}

impl Store {
    /// Notes a stretch that may have records which no row names.
    pub(super) fn set_aside(&mut self, log: LogName, offsets: Range<u64>) {
        if !offsets.is_empty() {
            let place = Place { log, offset: offsets.start };
            self.note_unread(Unread { place, bytes: offsets.end - offsets.start, is_erased: false });
        }
    }

    /// Whether any of a stretch has been noted.
    pub(super) fn is_set_aside(&self, log: LogName, offsets: Range<u64>) -> Result<bool> {
        let all: Vec<Unread> = self.ledger.index.values(Tag::Unread.key(&[])).collect::<Result<_>>()?;
        Ok(all.iter().any(|&Unread { place, bytes, .. }| {
            place.log == log
                && place.offset < offsets.end
                && offsets.start < place.offset.saturating_add(bytes)
        }))
    }

    /// Notes a record, with a payload of `len` bytes, that could be neither overwritten nor read.
    pub(super) fn erase_later(&mut self, place: Place, len: usize) {
        self.note_unread(Unread { place, bytes: HEADER_BYTES + len as u64, is_erased: true });
    }

    fn note_unread(&mut self, unread: Unread) {
        self.ledger.index.set(unread.key(), &unread);
        self.progress.corrected();
    }

    /// Takes up each stretch that can now be read.
    pub(super) fn read_again(&mut self) -> Result<()> {
        let all: Vec<Unread> = self.ledger.index.values(Tag::Unread.key(&[])).collect::<Result<_>>()?;
        // All are asked for before any error is given, so that those that are cold are fetched together.
        let taken: Vec<_> = all.into_iter().map(|unread| self.take_up(unread)).collect();
        taken.into_iter().collect()
    }

    /// Whether records have been found again since this was last asked. Some of them may be due for erasure.
    pub fn take_found_again(&mut self) -> bool {
        std::mem::take(&mut self.has_found_again)
    }

    fn take_up(&mut self, unread @ Unread { place, bytes, is_erased }: Unread) -> Result<()> {
        let log = self.key_logs.reopen(place.log).and_then(|log| {
            log.file().read_at(place.offset, saturating_usize(bytes))?;
            Ok(log)
        });
        match log {
            Err(Error::Cold) => return Err(Error::Cold),
            Err(_) => return Ok(()),
            Ok(_) if is_erased => {
                self.progress.blanks.push((place, saturating_usize(bytes.saturating_sub(HEADER_BYTES))))
            }
            Ok(log) => self.file_records(&log, place.offset..place.offset + bytes)?,
        }
        self.ledger.index.delete(unread.key());
        self.progress.corrected();
        self.progress.wrote(0);
        Ok(())
    }

    /// Files a stretch's records. Those that have been fetched again since are erased here.
    fn file_records(&mut self, log: &Log, offsets: Range<u64>) -> Result<()> {
        let mut intact_to = offsets.start;
        for record in log.reader(offsets.start, offsets.end) {
            let record = record?;
            self.wipe_remnants(log.name(), replace(&mut intact_to, record.end())..record.offset);
            let Some(key) = KeyRecord::parse(self.mesh, &record) else { continue };
            let place = Place { log: log.name(), offset: record.offset };
            let row = KeyRow { place, len: record.payload.len(), kind: Kind::of(&key) };
            match self.ledger.index.get::<KeyRow>(&row.kind.key())? {
                None => {
                    self.has_found_again = true;
                    self.file_key(&key, place, row.len)?;
                }
                Some(other) if other != row => self.blank(row),
                Some(_) => {}
            }
        }
        self.wipe_remnants(log.name(), intact_to..offsets.end);
        Ok(())
    }
}
