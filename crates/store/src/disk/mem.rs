//! A disk in memory that fails as real ones do, for tests and the simulator.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::Arc;

use blindmesh_seal::saturating_usize;
use bytes::Bytes;
use parking_lot::Mutex;

use super::random::Random;
use super::{Disk, File};

/// What a write that is cut short keeps or loses as a whole.
const SECTOR_BYTES: usize = 512;
/// What the operating system reads or writes as a whole.
const PAGE_BYTES: usize = 4096;

/// A disk in memory. Clones are handles to the same disk.
#[derive(Clone, Default)]
pub struct MemDisk(Arc<Mutex<State>>);

/// A copy of all that a [`MemDisk`] held at one moment.
#[derive(Clone)]
pub struct Snapshot(Image);

#[derive(Default)]
struct State {
    image: Image,
    /// Handles from before a crash or a restore stop working.
    boot: u64,
    /// Not part of the image: randomness does not repeat when a disk is restored.
    nonces: Random,
    capacity: Option<u64>,
    /// How many more syncs succeed, if not all do.
    syncs_left: Option<u64>,
    is_uncached: bool,
    is_failing_reads: bool,
    /// How many calls a real disk could have made wait.
    waits: u64,
    changes: u64,
    power_lasts_until: Option<u64>,
}

#[derive(Clone, Default)]
struct Image {
    names: BTreeMap<String, u64>,
    durable_names: BTreeMap<String, u64>,
    inodes: BTreeMap<u64, Inode>,
    next_inode: u64,
}

#[derive(Clone, Default)]
struct Inode {
    bytes: Vec<u8>,
    durable_len: usize,
    /// What the medium still holds for each sector changed since the last sync.
    undo: BTreeMap<usize, Vec<u8>>,
    handles: usize,
    /// Reads that reach beyond this offset fail.
    unreadable: Option<(u64, ErrorKind)>,
    /// The pages that cannot be read, nor written in part.
    bad_pages: BTreeSet<usize>,
    is_unopenable: bool,
    refuses_next_sync: bool,
}

impl MemDisk {
    /// An empty disk with no limit to its size.
    pub fn new() -> Self {
        Self::default()
    }

    /// An empty disk whose nonces differ from those of disks with other seeds.
    pub fn with_seed(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(State { nonces: Random(seed), ..State::default() })))
    }

    /// Cuts the power and brings it back. Each unsynced sector, length and name survives or not, as
    /// the seed decides; seed 0 loses them all. Syncs work again, and old handles do not.
    pub fn crash(&self, seed: u64) {
        let mut random = Random(seed);
        let mut survives = || seed != 0 && !random.next().is_multiple_of(3);
        let mut state = self.0.lock();
        let image = &mut state.image;
        let paths: BTreeSet<String> = image.names.keys().chain(image.durable_names.keys()).cloned().collect();
        for path in paths {
            if survives() {
                image.persist_name(&path);
            }
        }
        image.names = image.durable_names.clone();
        image.inodes.values_mut().for_each(|inode| inode.crash(&mut survives));
        state.reboot();
    }

    /// Makes every call fail after this many more changes, until [`crash`](Self::crash) or
    /// [`revive`](Self::revive).
    pub fn halt_after(&self, changes: u64) {
        let mut state = self.0.lock();
        state.power_lasts_until = Some(state.changes + changes);
    }

    /// As when only the process died: nothing is lost, and nothing has become durable.
    pub fn revive(&self) {
        self.0.lock().reboot();
    }

    /// How many writes, syncs and changes of name there have been.
    pub fn changes(&self) -> u64 {
        self.0.lock().changes
    }

    /// How many calls there have been that a real disk could have made wait.
    pub fn waits(&self) -> u64 {
        self.0.lock().waits
    }

    /// Says whether reads find their bytes in the operating system's cache. At first, all do.
    pub fn set_cached(&self, is_cached: bool) {
        self.0.lock().is_uncached = !is_cached;
    }

    /// Limits the bytes that all files together may hold.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.0.lock().capacity = bytes;
    }

    /// Makes syncs fail, or work again.
    pub fn fail_syncs(&self, failing: bool) {
        self.0.lock().syncs_left = failing.then_some(0);
    }

    /// Whether the next sync would fail.
    pub fn is_failing_syncs(&self) -> bool {
        self.0.lock().syncs_left == Some(0)
    }

    /// Makes syncs fail once this many more have succeeded.
    pub fn fail_syncs_after(&self, syncs: u64) {
        self.0.lock().syncs_left = Some(syncs);
    }

    /// Makes a file's next sync fail, and drop what was written since the last, as Linux does. Later ones succeed.
    pub fn refuse_next_sync(&self, path: &str) {
        self.with_inode(path, |inode| inode.refuses_next_sync = true);
    }

    /// Copies the disk, unsynced writes and all.
    pub fn snapshot(&self) -> Snapshot {
        Snapshot(self.0.lock().image.clone())
    }

    /// Puts a copy back. Old handles stop working.
    pub fn restore(&self, snapshot: &Snapshot) {
        let mut state = self.0.lock();
        state.image = snapshot.0.clone();
        state.reboot();
    }

    /// Every file's path and length, sorted.
    pub fn files(&self) -> Vec<(String, u64)> {
        let image = &self.0.lock().image;
        image
            .names
            .iter()
            .map(|(path, inode)| (path.clone(), image.inodes[inode].bytes.len() as u64))
            .collect()
    }

    /// Rots one bit. False if the file has no such bit.
    pub fn flip_bit(&self, path: &str, bit: u64) -> bool {
        let image = &mut self.0.lock().image;
        let inode = image.names.get(path).and_then(|inode| image.inodes.get_mut(inode));
        inode
            .and_then(|inode| inode.bytes.get_mut((bit / 8) as usize))
            .map(|byte| *byte ^= 1 << (bit % 8))
            .is_some()
    }

    /// Rots that bit and its neighbour, which is more than a CRC can undo.
    pub fn flip_two_bits(&self, path: &str, bit: u64) -> bool {
        self.flip_bit(path, bit) && self.flip_bit(path, bit ^ 1)
    }

    /// Makes reads of a file fail beyond an offset, or work again.
    pub fn fail_reads(&self, path: &str, beyond: Option<(u64, ErrorKind)>) {
        self.with_inode(path, |inode| inode.unreadable = beyond);
    }

    /// Makes every read fail, as in a brown-out, or work again. No byte is changed.
    pub fn fail_all_reads(&self, failing: bool) {
        self.0.lock().is_failing_reads = failing;
    }

    /// Makes the page at this offset of a file unreadable, until it is written whole.
    pub fn spoil_sector(&self, path: &str, offset: u64) {
        self.with_inode(path, |inode| _ = inode.bad_pages.insert(saturating_usize(offset) / PAGE_BYTES));
    }

    /// Makes a file fail to open, as with a bad inode, or open again.
    pub fn fail_opening(&self, path: &str, failing: bool) {
        self.with_inode(path, |inode| inode.is_unopenable = failing);
    }

    /// Ends every fault of reading, and finds all the bytes as they were.
    pub fn mend_reads(&self) {
        let mut state = self.0.lock();
        state.is_failing_reads = false;
        for inode in state.image.inodes.values_mut() {
            (inode.unreadable, inode.bad_pages, inode.is_unopenable) = Default::default();
        }
    }

    fn with_inode(&self, path: &str, change: impl FnOnce(&mut Inode)) {
        let image = &mut self.0.lock().image;
        if let Some(inode) = image.names.get(path).and_then(|inode| image.inodes.get_mut(inode)) {
            change(inode);
        }
    }

    fn handle(&self, state: &mut State, inode: u64) -> Arc<dyn File> {
        state.image.inodes.entry(inode).or_default().handles += 1;
        Arc::new(MemFile { disk: self.clone(), inode, boot: state.boot })
    }
}

impl State {
    fn reboot(&mut self) {
        self.boot += 1;
        self.power_lasts_until = None;
        self.syncs_left = None;
        self.image.inodes.values_mut().for_each(|inode| inode.handles = 0);
        self.image.collect_garbage();
    }

    fn check_power(&mut self) -> io::Result<()> {
        self.waits += 1;
        match self.power_lasts_until {
            Some(last) if self.changes > last => Err(io::Error::other("the disk has halted")),
            _ => Ok(()),
        }
    }

    fn change(&mut self) -> io::Result<()> {
        self.changes += 1;
        self.check_power()
    }

    fn sync(&mut self) -> io::Result<()> {
        self.change()?;
        if let Some(left) = &mut self.syncs_left {
            *left = left.checked_sub(1).ok_or_else(|| io::Error::other("the sync failed"))?;
        }
        Ok(())
    }

    fn free_bytes(&self) -> u64 {
        let Some(capacity) = self.capacity else { return u64::MAX };
        let named: BTreeSet<_> = self.image.names.values().collect();
        capacity.saturating_sub(named.iter().map(|inode| self.image.inodes[inode].bytes.len() as u64).sum())
    }
}

impl Image {
    fn find(&self, path: &str) -> io::Result<u64> {
        self.names.get(path).copied().ok_or_else(|| ErrorKind::NotFound.into())
    }

    fn persist_name(&mut self, path: &str) {
        match self.names.get(path) {
            Some(&inode) => self.durable_names.insert(path.to_owned(), inode),
            None => self.durable_names.remove(path),
        };
    }

    fn collect_garbage(&mut self) {
        let named: BTreeSet<_> = self.names.values().chain(self.durable_names.values()).collect();
        self.inodes.retain(|number, inode| inode.handles > 0 || named.contains(number));
    }
}

impl Inode {
    fn has_bad_page(&self, offset: u64, len: usize) -> bool {
        let start = saturating_usize(offset);
        let end = start.saturating_add(len).min(self.bytes.len());
        start < end && self.bad_pages.range(start / PAGE_BYTES..end.div_ceil(PAGE_BYTES)).next().is_some()
    }

    /// A write mends the bad pages that it covers, and fails at one that it would have to read first.
    fn mend(&mut self, start: usize, end: usize) -> io::Result<()> {
        self.bad_pages.retain(|page| page * PAGE_BYTES < start || end < (page + 1) * PAGE_BYTES);
        let is_hit = self.bad_pages.range(start / PAGE_BYTES..end.div_ceil(PAGE_BYTES)).next().is_some();
        if is_hit { Err(io::Error::other("a sector could not be read")) } else { Ok(()) }
    }

    /// Remembers what the medium holds in a range that is about to change.
    fn touch(&mut self, from: usize, to: usize) {
        for sector in from / SECTOR_BYTES..to.div_ceil(SECTOR_BYTES) {
            let start = sector * SECTOR_BYTES;
            let old = self.bytes.get(start..self.bytes.len().min(start + SECTOR_BYTES)).unwrap_or_default();
            self.undo.entry(sector).or_insert_with(|| old.to_vec());
        }
    }

    fn crash(&mut self, survives: &mut impl FnMut() -> bool) {
        let (shorter, longer) =
            (self.bytes.len().min(self.durable_len), self.bytes.len().max(self.durable_len));
        let len = match (survives(), survives()) {
            (false, _) => self.durable_len,
            (true, false) => shorter.midpoint(longer),
            (true, true) => self.bytes.len(),
        };
        self.bytes.resize(longer.next_multiple_of(SECTOR_BYTES), 0);
        for (sector, mut old) in std::mem::take(&mut self.undo) {
            let start = sector * SECTOR_BYTES;
            if let Some(bytes) = self.bytes.get_mut(start..start + SECTOR_BYTES).filter(|_| !survives()) {
                old.resize(SECTOR_BYTES, 0);
                bytes.copy_from_slice(&old);
            }
        }
        self.bytes.truncate(len);
        self.durable_len = len;
    }
}

impl Disk for MemDisk {
    fn create_dir(&self, _dir: &str) -> io::Result<()> {
        self.0.lock().check_power()
    }

    fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        let mut state = self.0.lock();
        state.check_power()?;
        Ok(state.image.names.keys().filter_map(|path| name_in(dir, path)).map(str::to_owned).collect())
    }

    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        let mut state = self.0.lock();
        state.change()?;
        let inode = state.image.next_inode;
        state.image.next_inode += 1;
        state.image.names.insert(path.to_owned(), inode);
        Ok(self.handle(&mut state, inode))
    }

    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        let mut state = self.0.lock();
        state.check_power()?;
        let inode = state.image.find(path)?;
        if state.image.inodes.get(&inode).is_some_and(|it| it.is_unopenable) {
            return Err(ErrorKind::InvalidData.into());
        }
        Ok(self.handle(&mut state, inode))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.link(from, to)?;
        self.0.lock().image.names.remove(from);
        Ok(())
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.0.lock();
        state.change()?;
        let inode = state.image.find(from)?;
        state.image.names.insert(to.to_owned(), inode);
        Ok(())
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        let mut state = self.0.lock();
        state.change()?;
        state.image.names.remove(path);
        Ok(())
    }

    fn sync_dir(&self, dir: &str) -> io::Result<()> {
        let mut state = self.0.lock();
        state.sync()?;
        let image = &mut state.image;
        image.durable_names.retain(|path, _| name_in(dir, path).is_none());
        let inside = image.names.iter().filter(|(path, _)| name_in(dir, path).is_some());
        image.durable_names.extend(inside.map(|(path, &inode)| (path.clone(), inode)));
        image.collect_garbage();
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let mut state = self.0.lock();
        state.waits += 1;
        Ok(state.free_bytes())
    }

    fn nonce(&self) -> io::Result<u64> {
        Ok(self.0.lock().nonces.next())
    }

    fn check_in_place(&self) -> io::Result<()> {
        Ok(())
    }
}

fn name_in<'a>(dir: &str, path: &'a str) -> Option<&'a str> {
    path.strip_prefix(dir)?.strip_prefix('/')
}

struct MemFile {
    disk: MemDisk,
    inode: u64,
    boot: u64,
}

impl MemFile {
    /// Runs `before` on the disk, then `action` on this file with what `before` gave.
    fn with<A, T>(
        &self,
        before: impl FnOnce(&mut State) -> io::Result<A>,
        action: impl FnOnce(&mut Inode, A) -> T,
    ) -> io::Result<T> {
        let mut state = self.disk.0.lock();
        if state.boot != self.boot {
            return Err(io::Error::other("this handle is from before a restart"));
        }
        let given = before(&mut state)?;
        Ok(action(state.image.inodes.entry(self.inode).or_default(), given))
    }
}

impl File for MemFile {
    fn size(&self) -> io::Result<u64> {
        self.with(|state| state.check_power(), |inode, ()| inode.bytes.len() as u64)
    }

    fn read_at(&self, offset: u64, len: usize) -> io::Result<Bytes> {
        let read = |inode: &mut Inode, is_failing: bool| {
            let rest = inode.bytes.get(saturating_usize(offset)..).unwrap_or_default();
            match inode.unreadable {
                _ if is_failing || inode.has_bad_page(offset, len) => Err(ErrorKind::InvalidData.into()),
                Some((from, kind)) if offset.saturating_add(len as u64) > from => Err(kind.into()),
                _ => Ok(Bytes::copy_from_slice(&rest[..len.min(rest.len())])),
            }
        };
        self.with(|state| state.check_power().map(|()| state.is_failing_reads), read)?
    }

    fn read_if_cached(&self, offset: u64, len: usize) -> Option<Bytes> {
        let read = |inode: &mut Inode, is_uncached: bool| {
            let bytes = inode.bytes.get(saturating_usize(offset)..)?.get(..len)?;
            let is_readable = inode.unreadable.is_none() && !inode.has_bad_page(offset, len);
            (!is_uncached && is_readable).then(|| Bytes::copy_from_slice(bytes))
        };
        self.with(|state| Ok(state.is_uncached || state.is_failing_reads), read).ok()?
    }

    fn write_at(&self, offset: u64, parts: &[&[u8]]) -> io::Result<()> {
        let (data, start) = (parts.concat(), saturating_usize(offset));
        let write = |inode: &mut Inode, free: u64| {
            let limit = (inode.bytes.len() as u64).saturating_add(free);
            let end = saturating_usize((offset + data.len() as u64).min(limit));
            if end > start {
                inode.mend(start, end)?;
                inode.touch(start, end);
                inode.bytes.resize(inode.bytes.len().max(end), 0);
                inode.bytes[start..end].copy_from_slice(&data[..end - start]);
            }
            if end < start + data.len() { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
        };
        self.with(|state| state.change().map(|()| state.free_bytes()), write)?
    }

    fn truncate(&self, len: u64) -> io::Result<()> {
        self.with(State::change, |inode, ()| {
            inode.touch(saturating_usize(len), inode.bytes.len());
            inode.bytes.resize(saturating_usize(len), 0);
        })
    }

    fn sync(&self) -> io::Result<()> {
        self.with(State::sync, |inode, ()| {
            if std::mem::take(&mut inode.refuses_next_sync) {
                inode.crash(&mut || false);
                return Err(io::Error::other("the sync failed"));
            }
            inode.undo.clear();
            inode.durable_len = inode.bytes.len();
            Ok(())
        })?
    }

    fn check_in_place(&self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for MemFile {
    fn drop(&mut self) {
        self.with(|_| Ok(()), |inode, ()| inode.handles -= 1).ok();
    }
}
