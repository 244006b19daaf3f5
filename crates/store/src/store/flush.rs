//! The disk's part of a commit, which runs on another thread.

use std::collections::BTreeMap;
use std::mem::take;
use std::ops::Range;
use std::sync::Arc;

use blindmesh_seal::BatchId;

use super::erased::erasable_len;
use super::erasing::{self, Blanks};
use super::files;
use super::rotten::RottenFiles;
use crate::disk::NonBlocking;
use crate::held::HeldNote;
use crate::index::rows::Place;
use crate::index::{Checkpoint, Index, IndexLocation};
use crate::key_record::{CAPSULE, ERASED, KEYS};
use crate::log::{Log, LogName};
use crate::log_set::Unsynced;
use crate::segment::{LARGE, UNCOMMITTED, has_bad_inode, large_path, uncommitted_path};
use crate::{Disk, Error, Result};

/// More than this is no torn record, and may be all that an operator has to work with.
const MAX_REMNANT_BYTES: u64 = 256 << 10;

pub(super) struct Flush {
    pub disk: Arc<dyn Disk>,
    pub queue: NonBlocking,
    pub logs: Vec<Unsynced>,
    pub dirs: Vec<&'static str>,
    pub linked: Vec<BatchId>,
    /// The batches whose large files turned out not to be there to be linked to.
    pub unlinked: Vec<BatchId>,
    /// Until it is saved. A full disk must not fail a commit for this: the next one tries again.
    pub rotten_files: Option<RottenFiles>,
    pub held: Option<HeldNote>,
    pub blanks: Blanks,
    /// Those of them that lie where the disk cannot be read.
    pub unerased: Vec<(Place, usize)>,
    pub remnants: Vec<(LogName, Range<u64>)>,
    pub files: BTreeMap<&'static str, Vec<u8>>,
    /// An index that is broken, and then the empty one that takes its place.
    pub index: Option<(Index, IndexLocation)>,
    pub checkpoint: Option<Checkpoint>,
    /// Leaves the checkpoint unwritten, for the index to write once this has ended.
    pub defers_checkpoint: bool,
    pub finished: Vec<String>,
}

impl Flush {
    /// [`Error::Cold`] means that nothing was done, for want of room, and that it can be run again.
    pub fn run(&mut self) -> Result<()> {
        self.queue.write_out().map_err(|_| Error::Cold)?;
        self.sync().map_err(|error| if matches!(error, Error::Cold) { Error::Failed } else { error })
    }

    fn sync(&mut self) -> Result<()> {
        let failed = self.queue.take_failed_links();
        self.unlinked = failed.iter().filter_map(|path| path.split_once('/')?.1.parse().ok()).collect();
        self.logs.iter().try_for_each(Unsynced::sync)?;
        self.dirs.iter().try_for_each(|dir| self.disk.sync_dir(dir))?;
        self.place_large_files()?;
        if self.rotten_files.as_ref().is_some_and(|list| list.save(&*self.disk).is_ok()) {
            self.rotten_files = None;
        }
        if !self.unlinked.is_empty() {
            self.held = None;
        }
        self.held.iter_mut().for_each(|note| note.write(&*self.disk));
        // If erasing fails halfway, the rewraps that take the place of what is gone must not be taken back.
        self.logs.clear();
        if !self.blanks.is_empty() {
            erasing::begin(&*self.disk, &self.blanks);
            take(&mut self.blanks).into_iter().try_for_each(|(name, records)| self.erase(name, &records))?;
            erasing::end(&*self.disk);
        }
        self.tidy();
        if let Some((broken, location)) = self.index.take() {
            self.index = Some((broken.replace(&location)?, location));
        }
        if !self.defers_checkpoint
            && let Some(checkpoint) = &mut self.checkpoint
        {
            checkpoint.write();
        }
        self.finished.iter().for_each(|path| self.disk.finish(path));
        Ok(())
    }

    /// Does what no promise rests on, and so must not fail a commit.
    fn tidy(&mut self) {
        for (name, gap) in &self.remnants {
            let log = Log::open(&*self.disk, KEYS, *name);
            if let Err(error) =
                log.and_then(|log| wipe(&log, gap.clone()).and(log.file().sync().map_err(Error::from)))
            {
                tracing::warn!(%error, log = %name, "what is left of a damaged seal or note could not be erased");
            }
        }
        self.files.retain(|name, contents| !files::save_or_warn(&*self.disk, name, contents));
    }

    fn place_large_files(&mut self) -> Result<()> {
        for &batch in &self.linked {
            let (from, to) = (uncommitted_path(batch), large_path(batch));
            match self.disk.rename(&from, &to).map_err(Error::from) {
                // It was put twice, or has been dropped for the budget.
                Err(Error::Missing) => continue,
                // It is read from where it is.
                Err(_) if has_bad_inode(&*self.disk, &to) => {
                    self.disk.sync_dir(UNCOMMITTED)?;
                    continue;
                }
                renamed => renamed?,
            }
            // A rename does nothing if both names are of one file.
            self.disk.remove(&from)?;
            self.finished.push(to);
        }
        if self.linked.is_empty() { Ok(()) } else { Ok(self.disk.sync_dir(LARGE)?) }
    }

    /// Overwrites records of a key log, given their offsets and lengths.
    fn erase(&mut self, name: LogName, records: &[(u64, usize)]) -> Result<()> {
        let unerased = |&(offset, len)| (Place { log: name, offset }, len);
        let log = match Log::open(&*self.disk, KEYS, name) {
            Err(Error::Missing) => return Ok(()),
            Err(error) if error.is_want_of_descriptors() || matches!(error, Error::Damaged) => {
                self.unerased.extend(records.iter().map(unerased));
                return Ok(());
            }
            log => log?,
        };
        let size = log.file().size()?;
        for record @ &(offset, len) in records.iter().filter(|&&(offset, _)| offset < size) {
            match log.blank(offset, len, ERASED) {
                // Linux reads a page before it changes a part of it. To write it whole would cost the other records there.
                Err(_) if matches!(log.read_unchecked(offset, len), Err(Error::Damaged)) => {
                    log.blank_in_part(offset, len);
                    self.unerased.push(unerased(record));
                }
                blanked => blanked?,
            }
        }
        Ok(log.file().sync()?)
    }
}

/// Leaves nothing in a gap that a scrub would take for an erased record which has rotted.
fn wipe(log: &Log, mut gap: Range<u64>) -> Result<()> {
    if gap.end - gap.start <= MAX_REMNANT_BYTES {
        return log.wipe(gap, CAPSULE, ERASED);
    }
    while !gap.is_empty() {
        let piece = log.piece_at(gap.start, gap.end)?;
        if let Some(len) = erasable_len(&piece) {
            log.blank(gap.start, len, ERASED)?;
        }
        gap.start += piece.bytes;
    }
    Ok(())
}
