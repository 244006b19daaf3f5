//! A disk on which a sector that hangs reads as a bad one.
//!
//! A read that hangs cannot be called back. So files are first *scouted*, by a thread that can be left behind. While such a
//! thread waits, any other read of those bytes fails at once, and all that copes with a bad sector applies.

use std::io;
use std::ops::Range;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Weak};
use std::time::Duration;

use blindmesh_seal::saturating_usize;
use bytes::Bytes;
use parking_lot::Mutex;

use super::{Disk, File};
use crate::log::LogName;
use crate::outbox;

/// A scout reads this much at once, until that hangs.
const STRIDE_BYTES: u64 = 256 << 10;
const SECTOR_BYTES: u64 = 4096;
/// How much is given up at each hang in a file. The kernel reads ahead, so a sector's neighbours may hang with it.
const SKIPPED_BYTES: [u64; 3] = [SECTOR_BYTES, STRIDE_BYTES, u64::MAX];

/// See the module.
pub struct WaryDisk {
    disk: Arc<dyn Disk>,
    /// It is complete before the first file is opened.
    hangs: Vec<(LogName, Hang)>,
}

#[derive(Clone)]
struct Hang {
    bytes: Range<u64>,
    /// Where its scout is. This goes when the read returns.
    scout: Weak<Mutex<u64>>,
}

struct WaryFile {
    file: Arc<dyn File>,
    hangs: Vec<Hang>,
}

impl WaryDisk {
    /// Scouts the logs that a start has to read. If none hangs for `patience`, this gives back the disk as it is.
    pub fn around(disk: Arc<dyn Disk>, patience: Duration) -> Arc<dyn Disk> {
        let mut hangs = Vec::new();
        for (log, path) in outbox::logs_read_at_a_start(&*disk) {
            let Ok(file) = disk.open(&path) else { continue };
            let Some(Hang { bytes: Range { mut start, .. }, .. }) = scout(&file, 0, STRIDE_BYTES, patience)
            else {
                continue;
            };
            for skipped in SKIPPED_BYTES {
                let Some(Hang { bytes, scout }) = scout(&file, start, SECTOR_BYTES, patience) else { break };
                tracing::warn!(%log, "a read of the outbox hangs; the node starts without what lies there");
                start = bytes.start.saturating_add(skipped);
                hangs.push((log, Hang { bytes: bytes.start..start, scout }));
            }
        }
        if hangs.is_empty() { disk } else { Arc::new(Self { disk, hangs }) }
    }
}

/// Reads a file from `start` on, and gives the first read that hangs.
fn scout(file: &Arc<dyn File>, start: u64, stride: u64, patience: Duration) -> Option<Hang> {
    let (file, place, (moved, moves)) = (file.clone(), Arc::new(Mutex::new(start)), mpsc::channel());
    let scout = Arc::downgrade(&place);
    let read_all = move || {
        for offset in (start..file.size().unwrap_or(0)).step_by(saturating_usize(stride)) {
            *place.lock() = offset;
            if moved.send(()).is_err() {
                return;
            }
            // An error is for the real reader to meet.
            file.read_at(offset, saturating_usize(stride)).ok();
        }
    };
    let thread = std::thread::Builder::new().spawn(read_all).ok()?;
    loop {
        match moves.recv_timeout(patience) {
            Ok(()) => {}
            Err(RecvTimeoutError::Disconnected) => return thread.join().ok().and(None),
            Err(RecvTimeoutError::Timeout) => {
                let offset = *scout.upgrade()?.lock();
                return Some(Hang { bytes: offset..offset + stride, scout });
            }
        }
    }
}

impl Hang {
    fn lasts(&self) -> bool {
        self.scout.strong_count() > 0
    }
}

impl Disk for WaryDisk {
    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        // A log that is set aside has a second name, which ends in its first.
        let hangs = self.hangs.iter().filter(|(log, _)| path.ends_with(&log.to_string()));
        let hangs = hangs.map(|(_, hang)| hang.clone()).collect();
        Ok(Arc::new(WaryFile { file: self.disk.open(path)?, hangs }))
    }

    fn has_hung_read(&self) -> bool {
        self.hangs.iter().any(|(_, hang)| hang.lasts())
    }

    fn create_dir(&self, dir: &str) -> io::Result<()> {
        self.disk.create_dir(dir)
    }

    fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        self.disk.list(dir)
    }

    fn visit(&self, dir: &str, visit: &mut dyn FnMut(String)) -> io::Result<()> {
        self.disk.visit(dir, visit)
    }

    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.disk.create(path)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(from, to)
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.link(from, to)
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        self.disk.remove(path)
    }

    fn sync_dir(&self, dir: &str) -> io::Result<()> {
        self.disk.sync_dir(dir)
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.disk.free_bytes()
    }

    fn nonce(&self) -> io::Result<u64> {
        self.disk.nonce()
    }

    fn check_in_place(&self) -> io::Result<()> {
        self.disk.check_in_place()
    }
}

impl File for WaryFile {
    fn read_at(&self, offset: u64, len: usize) -> io::Result<Bytes> {
        let would_hang =
            |it: &Hang| it.lasts() && it.bytes.start < offset + len as u64 && offset < it.bytes.end;
        if self.hangs.iter().any(would_hang) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a read of this sector hangs"));
        }
        self.file.read_at(offset, len)
    }

    fn forget_cached(&self) {
        self.file.forget_cached();
    }

    fn size(&self) -> io::Result<u64> {
        self.file.size()
    }

    fn write_at(&self, offset: u64, parts: &[&[u8]]) -> io::Result<()> {
        self.file.write_at(offset, parts)
    }

    fn allocate(&self, len: u64) -> io::Result<()> {
        self.file.allocate(len)
    }

    fn truncate(&self, len: u64) -> io::Result<()> {
        self.file.truncate(len)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }

    fn check_in_place(&self) -> io::Result<()> {
        self.file.check_in_place()
    }
}
