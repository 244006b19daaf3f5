//! Small files that are replaced whole.
//!
//! Each holds its contents twice, as `contents | CRC | contents | CRC`, so that it outlives some rot.

use bytes::Bytes;

use super::Store;
use crate::{Disk, Error, Result};

const FILES: &str = "files";
const MAX_FILE_BYTES: usize = 256 << 20;

impl Store {
    /// Replaces a file atomically. Blocks until it is durable.
    pub fn save_file(&mut self, name: &str, contents: &[u8]) -> Result<()> {
        if self.is_failed() {
            return Err(Error::Failed);
        }
        if contents.len() > MAX_FILE_BYTES {
            return Err(Error::Invalid("the file is too long"));
        }
        let path = path(name)?;
        let draft = format!("{path}.new");
        let crc = crc32fast::hash(contents).to_le_bytes();
        self.disk.create_dir(FILES)?;
        let file = self.disk.create(&draft)?;
        file.write_at(0, &[contents, &crc, contents, &crc])?;
        file.sync()?;
        self.disk.rename(&draft, &path)?;
        Ok(self.disk.sync_dir(FILES)?)
    }

    /// What was last saved under a name, or `None` if nothing was.
    pub fn load_file(&self, name: &str) -> Result<Option<Bytes>> {
        load(&*self.disk, name)
    }
}

/// Reads a small file that [`Store::save_file`] wrote.
pub fn load(disk: &dyn Disk, name: &str) -> Result<Option<Bytes>> {
    let file = match disk.open(&path(name)?).map_err(Error::from) {
        Err(Error::Missing) => return Ok(None),
        file => file?,
    };
    let half = (file.size()? / 2).min(MAX_FILE_BYTES as u64 + 4);
    let first = file.read_at(0, half as usize).ok().and_then(checked);
    match first {
        Some(contents) => Ok(Some(contents)),
        None => checked(file.read_at(half, half as usize)?).map(Some).ok_or(Error::Damaged),
    }
}

fn checked(copy: Bytes) -> Option<Bytes> {
    let (contents, crc) = copy.split_last_chunk()?;
    (crc32fast::hash(contents).to_le_bytes() == *crc).then(|| copy.slice(..contents.len()))
}

fn path(name: &str) -> Result<String> {
    let plain =
        !name.is_empty() && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
    if plain {
        Ok(format!("{FILES}/{name}"))
    } else {
        Err(Error::Invalid("a file's name must be a plain word"))
    }
}
