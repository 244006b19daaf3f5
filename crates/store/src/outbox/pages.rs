//! The two pages of the cursor's file, which must outlast a bad sector in either.
//!
//! Before it writes part of a page, the operating system reads the rest. That may fail, or bring back older bytes if
//! the disk has refused a write. So both are kept in memory, and each is only ever written whole.

use std::io;
use std::sync::Arc;

use blindmesh_seal::Priority;
use bytes::Bytes;
use parking_lot::Mutex;

use super::DIR;
use super::staged::Temporary;
use crate::{Disk, Error, File, Result};

const NAME: &str = "cursor";
/// A name with a bad inode can be neither opened nor replaced. Once this file is there, the other is out of date.
const STAND_IN: &str = "cursor.2";
pub const PAGE_BYTES: usize = 4096;

pub struct Pages {
    file: Arc<dyn File>,
    /// Whether the last fsync failed. It is held across each, since only one is told of a write that was dropped.
    has_sync_failed: Mutex<bool>,
    bytes: Mutex<Vec<u8>>,
}

impl Pages {
    /// A page that cannot be read is taken for blank, and the file is moved off its sectors if there is room.
    pub fn open(disk: &Arc<dyn Disk>, priority: Priority) -> Result<Self> {
        let path = &path_in_use(&**disk, priority);
        let file = match disk.open(path).map_err(Error::from) {
            Err(Error::Missing) => Some(disk.create(path)?),
            Err(Error::Damaged) => None,
            file => Some(file?),
        };
        let pages = [0, 1].map(|index| read_page(&**file.as_ref()?, index));
        let is_whole = pages.iter().all(Option::is_some);
        let bytes = pages.map(|page| page.unwrap_or(vec![0; PAGE_BYTES])).concat();
        let file = match file {
            Some(file) if is_whole => file,
            Some(old) => write_anew(disk, path, &bytes).unwrap_or(old),
            None => write_anew(disk, path, &bytes)
                .or_else(|_| write_anew(disk, &path_of(STAND_IN, priority), &bytes))?,
        };
        Ok(Self { file, has_sync_failed: Mutex::default(), bytes: Mutex::new(bytes) })
    }

    /// The priority whose cursor has this name, if any has.
    pub fn owner_of(name: &str) -> Option<Priority> {
        let normal = [STAND_IN, NAME].into_iter().find(|normal| name.starts_with(normal))?;
        Priority::ALL.into_iter().find(|priority| priority.file_name(normal) == name)
    }

    /// Whether [`open`](Self::open) would have to give up a page.
    pub fn is_unreadable(disk: &dyn Disk, priority: Priority) -> bool {
        match disk.open(&path_in_use(disk, priority)).map_err(Error::from) {
            Ok(file) => (0..2).any(|index| read_page(&*file, index).is_none()),
            Err(error) => matches!(error, Error::Damaged),
        }
    }

    /// Fewer bytes if the pages end first.
    pub fn read(&self, at: usize, len: usize) -> Bytes {
        self.bytes.lock().iter().skip(at).take(len).copied().collect()
    }

    /// The parts must lie within one page.
    pub fn write(&self, at: usize, parts: &[&[u8]]) -> io::Result<()> {
        let (new, page_at) = (parts.concat(), at - at % PAGE_BYTES);
        let mut bytes = self.bytes.lock();
        bytes[at..at + new.len()].copy_from_slice(&new);
        self.file.write_at(page_at as u64, &[&bytes[page_at..page_at + PAGE_BYTES]])
    }

    /// Says whether the file has what it should. If not, it is written again.
    pub fn scrub(&self) -> bool {
        let bytes = self.bytes.lock();
        let is_intact = bytes
            .chunks(PAGE_BYTES)
            .enumerate()
            .all(|(index, page)| read_page(&*self.file, index).is_some_and(|it| it == page));
        let is_mended = !is_intact && self.file.write_at(0, &[&bytes]).is_ok();
        drop(bytes);
        if is_mended {
            // If this fails, the next save writes it again.
            self.sync().ok();
        }
        is_intact
    }

    /// What a failed fsync may have dropped is written again first.
    pub fn sync(&self) -> io::Result<()> {
        let mut has_failed = self.has_sync_failed.lock();
        if *has_failed {
            self.file.write_at(0, &[&self.bytes.lock()])?;
        }
        let synced = self.file.sync();
        *has_failed = synced.is_err();
        synced
    }
}

fn path_of(name: &str, priority: Priority) -> String {
    format!("{DIR}/{}", priority.file_name(name))
}

fn path_in_use(disk: &dyn Disk, priority: Priority) -> String {
    let has_stand_in = disk.list(DIR).unwrap_or_default().contains(&priority.file_name(STAND_IN));
    path_of(if has_stand_in { STAND_IN } else { NAME }, priority)
}

fn read_page(file: &dyn File, index: usize) -> Option<Vec<u8>> {
    let mut page = file.read_at((index * PAGE_BYTES) as u64, PAGE_BYTES).ok()?.to_vec();
    page.resize(PAGE_BYTES, 0);
    Some(page)
}

fn write_anew(disk: &Arc<dyn Disk>, path: &str, bytes: &[u8]) -> Result<Arc<dyn File>> {
    let draft = Temporary::new(disk.clone())?;
    let file = disk.create(draft.path())?;
    file.write_at(0, &[bytes])?;
    file.sync()?;
    disk.rename(draft.path(), path)?;
    Ok(file)
}
