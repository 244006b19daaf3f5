//! Opening a store.
//!
//! A start costs a look at each file's name, each producer's runs, and the logs' tails since the last
//! checkpoint.

use std::collections::BTreeMap;
use std::sync::Arc;

use blindmesh_seal::{BatchId, BatchRef, MeshId};

use super::arrivals::Epoch;
use super::rotten::RottenFiles;
use super::spared::Spared;
use super::{Options, Progress, Store, erasing, spool};
use crate::disk::NonBlocking;
use crate::held::EverHeld;
use crate::index::rows::{Condition, Head, Tag};
use crate::index::{Index, IndexLocation};
use crate::key_record::KEYS;
use crate::ledger::Ledger;
use crate::log_set::LogSet;
use crate::segment::{LARGE, SEGMENTS, UNCOMMITTED, has_bad_inode, large_path, remove_unless_bad};
use crate::{Disk, Error, Result};

const INDEX_VERSION: u8 = 1;
/// How many fsyncs may fail at a start. A process leaves few logs unsynced.
const FAILURES_FORGIVEN: usize = 4;

impl Store {
    /// Opens the store on a disk, or starts an empty one. All that it then lists is there and durable,
    /// whatever has happened to the disk or the index since it was last open.
    pub fn open(disk: Arc<dyn Disk>, mesh: MeshId, options: Options) -> Result<Self> {
        // A file's first fsync is told of a write that the disk dropped before this start. It is then read again, as it really is.
        for _ in 0..FAILURES_FORGIVEN {
            match Self::try_open(disk.clone(), mesh, options.clone()) {
                Err(Error::Failed) => {}
                opened => return opened,
            }
        }
        Self::try_open(disk, mesh, options)
    }

    fn try_open(disk: Arc<dyn Disk>, mesh: MeshId, options: Options) -> Result<Self> {
        let mut store = Self::unread(disk, mesh, options, Index::create(&IndexLocation::Memory)?)?;
        // A process that was killed may have left names that are not durable.
        store.disk.sync_dir(LARGE)?;
        // Nothing was signed for these, and their records may not have survived.
        for name in store.disk.list(UNCOMMITTED)? {
            if !has_bad_inode(&*store.disk, &format!("{LARGE}/{name}")) {
                remove_unless_bad(&*store.disk, &format!("{UNCOMMITTED}/{name}"))?;
            }
        }
        if let Err(error) = erasing::finish_torn(&*store.disk) {
            tracing::warn!(%error, "an erasure that was cut short could not be finished; the scrub will meet it");
        }
        match store.resume().and_then(|()| store.check_large_files()) {
            Err(Error::Index) => {
                store.replace_index()?;
                store.read_tails()?;
                store.check_large_files()?;
            }
            resumed => resumed?,
        }
        // The list may be lost, or the folder older than such lists.
        for batch in store.damaged() {
            if let Ok(Some(row)) = store.ledger.row(&batch) {
                store.rotten_files.note(&row);
            }
        }
        // The next scrub tries again.
        store.read_again().ok();
        if !store.options.keep_reader_seals {
            store.erase_unwanted_seals()?;
        }
        // Which spare copies are needed is known only once their producer has started.
        if !store.options.is_spare {
            store.upkeep_error = store.keep_room().err();
        }
        store.checkpoint()?;
        store.ledger.unreported.clear();
        Ok(store)
    }

    /// A store that has yet to compare its index with its logs.
    pub(super) fn unread(disk: Arc<dyn Disk>, mesh: MeshId, options: Options, index: Index) -> Result<Self> {
        disk.create_dir(LARGE)?;
        disk.create_dir(UNCOMMITTED)?;
        Ok(Self {
            rotten_files: RottenFiles::load(&*disk),
            ever_held: options.notes_what_it_holds.then(|| EverHeld::load(&*disk)),
            segments: LogSet::open(disk.clone(), SEGMENTS, Tag::Segment)?,
            key_logs: LogSet::open(disk.clone(), KEYS, Tag::KeyLog)?,
            ledger: Ledger::load(index)?,
            spools: spool::load(&*disk),
            spared: Spared::default(),
            owners_disk: disk.clone(),
            queue: NonBlocking::new(disk.clone()),
            is_blocking: true,
            remembered: Vec::new(),
            disk,
            mesh,
            options,
            progress: Progress::default(),
            epoch: Epoch::default(),
            rotten_indexes: 0,
            rotten_envelopes: 0,
            rotten_keys: 0,
            hung_indexes: 0,
            batches_lost: 0,
            has_found_again: false,
            upkeep_error: None,
            last_read: None,
            unfit: BTreeMap::new(),
            quota_left: None,
            envelopes: BTreeMap::new(),
        })
    }

    pub(super) fn head(&self) -> Head {
        Head { version: INDEX_VERSION, mesh: self.mesh, keep_reader_seals: self.options.keep_reader_seals }
    }

    /// Goes on from the index's last checkpoint.
    fn resume(&mut self) -> Result<()> {
        let loaded = Index::open(&self.options.index).and_then(|index| index.map(Ledger::load).transpose());
        self.rotten_indexes += u64::from(loaded.is_err());
        self.ledger = loaded?.ok_or(Error::Index)?;
        if self.ledger.index.get(&Tag::Head.key(&[]))? != Some(self.head()) {
            return Err(Error::Index);
        }
        self.file_capsules_by_producer()?;
        self.catch_up()
    }

    /// Takes in what has happened to the logs since the index saw them.
    pub(super) fn catch_up(&mut self) -> Result<()> {
        // A key log that has shrunk may have been put back as it was before an erasure.
        if !self.key_logs.load(&self.ledger.index)?.is_empty() {
            return Err(self.ledger.index.distrust("a key log is missing or cut short"));
        }
        let lost = self.segments.load(&self.ledger.index)?;
        self.load_epoch()?;
        for segment in lost {
            self.lose_segment(segment)?;
        }
        self.load_envelopes()?;
        self.read_tails()
    }

    /// What is cold, or beyond the start's allowance, is left to [`Store::maintain`].
    fn read_tails(&mut self) -> Result<()> {
        match self.index_logs(self.options.start_bytes) {
            Err(Error::Cold) => Ok(()),
            read => read,
        }
    }

    /// Stops claiming large objects whose files are gone, and tells the disk that the rest are finished.
    /// There may be millions, so it keeps only the start of each name.
    pub(super) fn check_large_files(&mut self) -> Result<()> {
        let start = |id: BatchId| id.as_bytes().first_chunk::<8>().copied();
        let mut present = Vec::new();
        self.disk.visit(LARGE, &mut |name| {
            if let Ok(id) = name.parse() {
                present.extend(start(id));
                self.disk.finish(&large_path(id));
            }
        })?;
        present.sort_unstable();
        let is_gone = |batch: &BatchRef| start(batch.id).is_none_or(|id| present.binary_search(&id).is_err());
        let claimed = self.ledger.index.values(Tag::Large.key(&[]));
        let gone: Vec<_> =
            claimed.filter(|batch| batch.as_ref().map_or(true, is_gone)).collect::<Result<_>>()?;
        gone.iter().try_for_each(|batch| self.set_condition(self.ledger.named_row(batch)?, Condition::Rotten))
    }
}
