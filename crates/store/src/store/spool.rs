//! Large objects on their way in. What has arrived outlives a lost connection, and a restart.

use std::sync::Arc;

use blindmesh_seal::{MAX_OBJECT_BYTES, MachineId, ObjectId};
use bytes::Bytes;

use super::Store;
use crate::large::file_bytes;
use crate::{Disk, Error, LargeWriter, Result, VerifiedFile};

const SPOOL: &str = "spool";
/// How many unfinished objects are kept for one producer, besides those being written now.
const MAX_IDLE_SPOOLS: usize = 4;

/// The start of a large object. Nobody else can open it until this, and what it becomes, is dropped.
pub struct Spool {
    disk: Arc<dyn Disk>,
    writer: LargeWriter,
    id: ObjectId,
    size: u64,
    claim: Arc<()>,
}

impl Spool {
    /// The bytes so far.
    pub fn len(&self) -> u64 {
        self.writer.size()
    }

    /// Whether nothing has arrived yet.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Adds the next bytes.
    pub fn append(&mut self, bytes: &[u8]) -> Result<()> {
        if bytes.len() as u64 > self.size - self.len() {
            return Err(Error::Invalid("more bytes than the object has"));
        }
        self.writer.append(bytes)
    }

    /// Reads back what has arrived, unchecked, to pass it on.
    pub fn read(&self, offset: u64, max: usize) -> Result<Bytes> {
        self.writer.read(offset, max)
    }

    /// Checks the whole object and makes it durable. Blocks; it may run on any thread.
    ///
    /// If the hash is wrong, the spool is discarded and the error is [`Error::Damaged`]. That need not
    /// be the last sender's fault: an earlier one, or a power cut, may have left bad bytes. If the
    /// disk is only full, the spool is kept.
    pub fn finish(self) -> Result<VerifiedFile> {
        if self.len() < self.size {
            return Err(Error::Invalid("the object is not all here"));
        }
        let path = self.writer.path().to_owned();
        let synced = match self.writer.add_outboard() {
            Ok(id) if id == self.id => self.writer.sync(id),
            Ok(_) | Err(Error::Damaged) => Err(Error::Damaged),
            Err(error) => return Err(error),
        };
        if synced.is_err() {
            // After a failed fsync the file may read well and still not be on the disk.
            self.disk.remove(&path)?;
        }
        Ok(VerifiedFile { file: synced?, claim: Some(self.claim) })
    }
}

impl Store {
    /// Opens the spool for a large object, with whatever has arrived before. Fails with
    /// [`Error::Busy`] if it is open already.
    pub fn spool(&mut self, producer: MachineId, id: ObjectId, size: u64) -> Result<Spool> {
        self.check_writable()?;
        if size > MAX_OBJECT_BYTES {
            return Err(Error::Invalid("the object is too large"));
        }
        self.claims.retain(|_, claim| claim.strong_count() > 0);
        let path = Spooled { producer, id, size }.path();
        if self.claims.contains_key(&path) {
            return Err(Error::Busy);
        }
        let writer = match LargeWriter::resume(&*self.disk, &path, size) {
            Err(Error::Missing) => self.new_spool(producer, &path, size)?,
            writer => writer?,
        };
        let claim = Arc::new(());
        self.claims.insert(path, Arc::downgrade(&claim));
        Ok(Spool { disk: self.disk.clone(), writer, id, size, claim })
    }

    /// Every spool, with its bytes so far.
    pub fn spools(&self) -> Vec<(MachineId, ObjectId, u64)> {
        self.spooled().map(|spool| (spool.producer, spool.id, self.spooled_bytes(&spool))).collect()
    }

    /// Throws away what has arrived of an object, unless its spool is open.
    pub fn discard_spool(&mut self, producer: MachineId, id: ObjectId) -> Result<()> {
        let mut idle = self.idle_spools(producer).filter(|spool| spool.id == id);
        Ok(idle.try_for_each(|spool| self.disk.remove(&spool.path()))?)
    }

    /// Makes room by discarding the producer's spools that would be cheapest to send again.
    fn new_spool(&self, producer: MachineId, path: &str, size: u64) -> Result<LargeWriter> {
        let mut idle: Vec<_> = self.idle_spools(producer).collect();
        idle.sort_by_cached_key(|spool| std::cmp::Reverse(self.spooled_bytes(spool)));
        idle.iter().skip(MAX_IDLE_SPOOLS - 1).try_for_each(|spool| self.disk.remove(&spool.path()))?;
        if !self.has_room(file_bytes(size)) {
            return Err(Error::Full);
        }
        self.disk.create_dir(SPOOL)?;
        LargeWriter::create(&*self.disk, path)
    }

    fn idle_spools(&self, producer: MachineId) -> impl Iterator<Item = Spooled> {
        let is_idle =
            |spool: &Spooled| self.claims.get(&spool.path()).is_none_or(|claim| claim.strong_count() == 0);
        self.spooled().filter(move |spool| spool.producer == producer && is_idle(spool))
    }

    /// A spool that cannot be listed is only sent again.
    fn spooled(&self) -> impl Iterator<Item = Spooled> {
        self.disk.list(SPOOL).unwrap_or_default().into_iter().filter_map(|name| Spooled::parse(&name))
    }

    fn spooled_bytes(&self, spool: &Spooled) -> u64 {
        LargeWriter::resume(&*self.disk, &spool.path(), spool.size).map_or(0, |writer| writer.size())
    }
}

/// A spool's name. It has the size, so that an offer that lies about that cannot touch an honest one.
struct Spooled {
    producer: MachineId,
    id: ObjectId,
    size: u64,
}

impl Spooled {
    fn path(&self) -> String {
        format!("{SPOOL}/{}-{}-{}", self.producer, self.id, self.size)
    }

    fn parse(name: &str) -> Option<Self> {
        let (producer, rest) = name.split_once('-')?;
        let (id, size) = rest.split_once('-')?;
        Some(Self { producer: producer.parse().ok()?, id: id.parse().ok()?, size: size.parse().ok()? })
    }
}
