//! Opening a store, and bringing the index level with the logs.
//!
//! A start costs a look at each file's name, each producer's runs, and the logs' tails since the last
//! checkpoint. The same code, with every log counted as tail, rebuilds the index.

use std::collections::BTreeMap;
use std::mem::replace;
use std::sync::Arc;

use blindmesh_seal::{BatchId, BatchRef, MeshId};

use super::read::is_rot;
use super::rotten::RottenFiles;
use super::{Options, Progress, Store};
use crate::index::rows::{Condition, Head, Place, Tag};
use crate::index::{Index, IndexLocation};
use crate::key_record::{KEYS, KeyRecord};
use crate::ledger::Ledger;
use crate::log::LogName;
use crate::log_set::{Extent, LogSet};
use crate::segment::{Contents, Entries, Entry, LARGE, SEGMENTS, UNCOMMITTED, large_path, open_large};
use crate::{Disk, Error, Result};

const INDEX_VERSION: u8 = 1;

impl Store {
    /// Opens the store on a disk, or starts an empty one. All that it then lists is there and durable,
    /// whatever has happened to the disk or the index since it was last open.
    pub fn open(disk: Arc<dyn Disk>, mesh: MeshId, options: Options) -> Result<Self> {
        let mut store = Self::unread(disk, mesh, options, Index::create(&IndexLocation::Memory)?)?;
        // A process that was killed may have left names that are not durable.
        store.disk.sync_dir(LARGE)?;
        // Nothing was signed for these, and their records may not have survived.
        for name in store.disk.list(UNCOMMITTED)? {
            store.disk.remove(&format!("{UNCOMMITTED}/{name}"))?;
        }
        match store.resume().and_then(|()| store.check_large_files()) {
            Err(Error::Index) => store.rebuild().and_then(|()| store.check_large_files())?,
            resumed => resumed?,
        }
        // The list may be lost, or the folder older than such lists.
        for batch in store.damaged() {
            store.ledger.row(&batch).iter().flatten().for_each(|row| store.rotten_files.note(row));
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
            segments: LogSet::open(disk.clone(), SEGMENTS, Tag::Segment)?,
            key_logs: LogSet::open(disk.clone(), KEYS, Tag::KeyLog)?,
            ledger: Ledger::load(index)?,
            disk,
            mesh,
            options,
            progress: Progress::default(),
            rotten_indexes: 0,
            upkeep_error: None,
            last_read: None,
            claims: BTreeMap::new(),
        })
    }

    /// How much of the segments the index has yet to see, because they are in object storage.
    pub fn unread_bytes(&self) -> u64 {
        self.segments.unread().map(|(_, extent)| extent.size - extent.indexed).sum()
    }

    pub(super) fn head(&self) -> Head {
        Head { version: INDEX_VERSION, mesh: self.mesh, keep_reader_seals: self.options.keep_reader_seals }
    }

    /// Does what cannot be done while a commit runs.
    pub(super) fn maintain(&mut self) -> Result<()> {
        if self.ledger.index.is_broken() {
            self.rebuild()?;
        }
        self.keep_budget()?;
        self.read_key_logs()?;
        let oldest = self.segments.unread().next();
        oldest.map_or(Ok(()), |(name, extent)| self.read_segment(name, extent))
    }

    /// Goes on from the index's last checkpoint.
    fn resume(&mut self) -> Result<()> {
        let exists = matches!(&self.options.index, IndexLocation::File(path) if path.exists());
        let loaded = Index::open(&self.options.index).and_then(Ledger::load);
        self.ledger = loaded.inspect_err(|_| self.rotten_indexes += u64::from(exists))?;
        if self.ledger.index.get(&Tag::Head.key(&[]))? != Some(self.head()) {
            return Err(Error::Index);
        }
        self.catch_up()
    }

    /// Takes in what has happened to the logs since the index saw them.
    pub(super) fn catch_up(&mut self) -> Result<()> {
        // A key log that has shrunk may have been put back as it was before an erasure.
        if !self.key_logs.load(&self.ledger.index)?.is_empty() {
            return Err(self.ledger.index.distrust("a key log is missing or cut short"));
        }
        for segment in self.segments.load(&self.ledger.index)? {
            tracing::warn!(%segment, "a segment is missing or cut short");
            self.forget_segment(segment)?;
        }
        self.read_tails()
    }

    fn rebuild(&mut self) -> Result<()> {
        self.rotten_indexes += u64::from(self.ledger.index.is_broken());
        let mut unreported = std::mem::take(&mut self.ledger.unreported);
        unreported.extend(self.ledger.producers());
        // The old files must be closed before new ones take their names.
        self.ledger = Ledger::load(Index::create(&IndexLocation::Memory)?)?;
        self.ledger.index = Index::create(&self.options.index)?;
        self.ledger.unreported = unreported;
        self.segments.rewind();
        self.key_logs.rewind();
        self.progress.corrected();
        self.read_tails()
    }

    /// Indexes all that is unread, but for segments that are cold: those wait for [`Store::maintain`].
    fn read_tails(&mut self) -> Result<()> {
        self.read_key_logs()?;
        for (name, extent) in self.segments.unread().collect::<Vec<_>>() {
            match self.read_segment(name, extent) {
                Err(Error::Cold) => {}
                read => read?,
            }
        }
        Ok(())
    }

    fn read_key_logs(&mut self) -> Result<()> {
        let unread: Vec<_> = self.key_logs.unread().collect();
        unread.into_iter().try_for_each(|(name, extent)| self.read_key_log(name, extent))
    }

    fn read_key_log(&mut self, name: LogName, extent: Extent) -> Result<()> {
        let log = self.key_logs.adopt(name);
        if !is_rot(&log) {
            let mut intact_to = extent.indexed;
            for record in log?.reader(extent.indexed, extent.size) {
                let record = record?;
                self.wipe_remnants(name, replace(&mut intact_to, record.end())..record.offset);
                if let Some(key) = KeyRecord::parse(self.mesh, &record) {
                    self.file_key(&key, Place { log: name, offset: record.offset }, record.payload.len())?;
                }
                self.key_logs.update(name, |extent| extent.indexed = record.end());
                self.checkpoint_if_due()?;
            }
            self.wipe_remnants(name, intact_to..extent.size);
        }
        self.key_logs.update(name, |extent| extent.indexed = extent.size);
        Ok(())
    }

    fn read_segment(&mut self, name: LogName, extent: Extent) -> Result<()> {
        let log = self.segments.adopt(name);
        if !is_rot(&log) {
            for entry in Entries::new(self.mesh, &log?, extent.indexed, extent.size) {
                let entry = entry?;
                self.adopt(&entry)?;
                self.segments.update(name, |extent| extent.indexed = entry.end);
                self.checkpoint_if_due()?;
            }
        }
        self.segments.update(name, |extent| extent.indexed = extent.size);
        Ok(())
    }

    fn checkpoint_if_due(&mut self) -> Result<()> {
        if self.is_checkpoint_due() { self.checkpoint() } else { Ok(()) }
    }

    /// Files an entry that was found in a segment, unless the index knows of a better copy.
    pub(super) fn adopt(&mut self, entry: &Entry) -> Result<()> {
        let batch = &entry.batch;
        let condition = match entry.contents {
            Contents::Absent => Condition::Absent,
            Contents::Rotten => Condition::Rotten,
            Contents::Small(_) => Condition::Intact,
            Contents::Large => match open_large(&*self.disk, batch) {
                Ok(_) if !self.rotten_files.contains(batch.id()) => Condition::Intact,
                Ok(_) | Err(Error::Damaged) => Condition::Rotten,
                Err(Error::Missing) => Condition::Absent,
                Err(error) => return Err(error),
            },
        };
        let old = self.ledger.row(&batch.reference())?;
        if old.is_none_or(|old| old.filed.bodies < condition) {
            self.learn_twins(batch)?;
            self.file(batch, old, entry.place, condition)?;
        }
        Ok(())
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
