//! Small files that are replaced whole.
//!
//! Each holds its contents twice, as `contents | CRC | contents | CRC`, so that it outlives some rot. A name with a bad
//! inode cannot be replaced, so `NAME.2` then stands in for it, for good.

use std::sync::Arc;

use bytes::Bytes;

use super::Store;
use crate::segment::has_bad_inode;
use crate::{Disk, Error, File, Result};

pub(crate) const FILES: &str = "files";
/// Added to the name of a file that could not be read for a while, until that name is free.
pub(crate) const EARLIER: &str = "earlier";
pub(crate) const MOST_NAMESAKES: usize = 16;
const MAX_FILE_BYTES: usize = 256 << 20;
const PIECE_BYTES: usize = 64 << 10;
/// How much a file that has a reserve can grow on a full disk, both copies together.
const RESERVED_GROWTH_BYTES: usize = 128 << 10;

impl Store {
    /// Replaces a file atomically. Blocks until it is durable.
    pub fn save_file(&mut self, name: &str, contents: &[u8]) -> Result<()> {
        if self.is_failed() {
            return Err(Error::Failed);
        }
        save(&*self.disk, name, contents)
    }

    /// Replaces a file: at once if the store blocks, and otherwise with the next commit. A failure is logged, and a file that has a
    /// reserve is then tried again with each later commit.
    pub fn save_file_soon(&mut self, name: &'static str, contents: Vec<u8>) {
        if self.is_blocking {
            self.progress.files.remove(name);
            if !save_or_warn(&*self.disk, name, &contents) {
                self.progress.files.insert(name, contents);
            }
        } else {
            self.progress.files.insert(name, contents);
            self.progress.wrote(0);
        }
    }

    /// What was last saved under a name, or `None` if nothing was. Blocks.
    pub fn load_file(&self, name: &str) -> Result<Option<Bytes>> {
        load(&*self.disk, name)
    }
}

/// Replaces a file atomically. Blocks until it is durable.
pub fn save(disk: &dyn Disk, name: &str, contents: &[u8]) -> Result<()> {
    save_parts(disk, name, &[contents])
}

fn save_parts(disk: &dyn Disk, name: &str, parts: &[&[u8]]) -> Result<()> {
    let draft = format!("{}.new", path(name)?);
    disk.create_dir(FILES)?;
    replace(disk, name, (&draft, &*disk.create(&draft)?), parts)
}

/// False if it is to be tried again, as one that has a reserve is.
pub(super) fn save_or_warn(disk: &dyn Disk, name: &str, contents: &[u8]) -> bool {
    let saved = save(disk, name, contents).or_else(|error| {
        if has_reserve(disk, name) { save_into_reserve(disk, name, &[contents]) } else { Err(error) }
    });
    saved.inspect_err(|error| tracing::warn!(%error, name, "a file could not be saved")).is_ok()
        || !has_reserve(disk, name)
}

/// Like [`save`], for a file that a full disk must not refuse. It is written over blocks that the last save
/// set aside, and then sets aside as many again as the disk has room for.
pub fn save_into_reserve(disk: &dyn Disk, name: &str, parts: &[&[u8]]) -> Result<()> {
    let reserve = reserve_path(name)?;
    disk.create_dir(FILES)?;
    let file = disk.open(&reserve).or_else(|_| disk.create(&reserve)).map_err(Error::from);
    match file.and_then(|file| replace(disk, name, (&reserve, &*file), parts)) {
        // The blocks that were set aside may be bad ones.
        Err(Error::Io(_) | Error::Damaged) => save_parts(disk, name, parts)?,
        replaced => replaced?,
    }
    if let Err(error) = set_aside(disk, &reserve, 2 * total_len(parts) + RESERVED_GROWTH_BYTES) {
        tracing::debug!(%error, name, "less room than usual is set aside for the next save");
    }
    Ok(())
}

/// Sets room aside for a file that [`Store::save_file_soon`] writes, unless it has some. It is used only if the disk is full.
pub fn reserve(disk: &dyn Disk, name: &str, bytes: usize) -> Result<()> {
    let path = reserve_path(name)?;
    if disk.open(&path).and_then(|file| file.size()).is_ok_and(|size| size >= bytes as u64) {
        return Ok(());
    }
    disk.create_dir(FILES)?;
    set_aside(disk, &path, bytes)
}

/// Frees the room that was set aside for a file, until its next save.
pub fn give_up_reserve(disk: &dyn Disk, name: &str) -> Result<()> {
    let file = disk.open(&reserve_path(name)?)?;
    file.truncate(0)?;
    Ok(file.sync()?)
}

/// Whether room was ever set aside for a file.
pub fn has_reserve(disk: &dyn Disk, name: &str) -> bool {
    reserve_path(name).is_ok_and(|path| disk.open(&path).is_ok())
}

fn replace(disk: &dyn Disk, name: &str, (draft, file): (&str, &dyn File), parts: &[&[u8]]) -> Result<()> {
    if total_len(parts) > MAX_FILE_BYTES {
        return Err(Error::Invalid("the file is too long"));
    }
    let crc = crc_of(parts);
    let twice = [parts, &[&crc], parts, &[&crc]].concat();
    file.write_at(0, &twice)?;
    file.truncate(total_len(&twice) as u64)?;
    file.sync()?;
    let (path, stand_in) = (path(name)?, stand_in_path(name)?);
    let needs_stand_in = match disk.open(&stand_in).map_err(Error::from) {
        Err(Error::Missing) => has_bad_inode(disk, &path),
        Ok(_) | Err(Error::Damaged) => true,
        // If there is one, it would hide this save.
        Err(error) => return Err(error),
    };
    disk.rename(draft, if needs_stand_in { &stand_in } else { &path })?;
    Ok(disk.sync_dir(FILES)?)
}

fn total_len(parts: &[&[u8]]) -> usize {
    parts.iter().map(|part| part.len()).sum()
}

fn set_aside(disk: &dyn Disk, path: &str, bytes: usize) -> Result<()> {
    // Ones, since some file systems give zeros no block.
    const PAGE: [u8; 4096] = [0xff; 4096];
    let file = disk.create(path)?;
    if file.allocate(bytes as u64).is_err() {
        (0..bytes).step_by(PAGE.len()).try_for_each(|offset| file.write_at(offset as u64, &[&PAGE]))?;
    }
    Ok(file.sync()?)
}

/// Makes an empty file, durably. It takes no block, so a disk may accept it when it accepts nothing else.
pub fn touch(disk: &dyn Disk, name: &str) -> Result<()> {
    let path = path(name)?;
    disk.open(&path).or_else(|_| disk.create(&path))?;
    Ok(disk.sync_dir(FILES)?)
}

/// Undoes [`touch`].
pub fn remove(disk: &dyn Disk, name: &str) -> Result<()> {
    Ok(disk.remove(&path(name)?)?)
}

/// The names of all the small files.
pub fn names(disk: &dyn Disk) -> Result<Vec<String>> {
    Ok(disk.list(FILES)?)
}

/// Reads a small file that [`Store::save_file`] wrote.
pub fn load(disk: &dyn Disk, name: &str) -> Result<Option<Bytes>> {
    match read(disk, &stand_in_path(name)?)? {
        None => read(disk, &path(name)?),
        stand_in => Ok(stand_in),
    }
}

/// All that can be read of what was saved under a name, and was then out of reach while something else was. It is for a start,
/// and for what must never be forgotten. If the file itself cannot be read, it joins those, so that no save replaces it.
pub fn load_earlier(disk: &dyn Disk, name: &str) -> Vec<Bytes> {
    let listed = names(disk).unwrap_or_default();
    let is_listed = |name: &String| listed.contains(name);
    let has_stand_in = is_listed(&format!("{name}.2"));
    let in_use = if has_stand_in { format!("{name}.2") } else { name.to_owned() };
    let asides = (1..MOST_NAMESAKES).map(|count| in_use.clone() + &format!(".{EARLIER}").repeat(count));
    let at = |name: &str| format!("{FILES}/{name}");
    if is_listed(&in_use)
        && !is_intact(disk, &at(&in_use)).unwrap_or(false)
        && read(disk, &at(&in_use)).is_err()
        && let Some(free) = asides.into_iter().find(|aside| !is_listed(aside))
    {
        // A name with a bad inode cannot be linked, and neither can it be replaced.
        disk.link(&at(&in_use), &at(&free)).ok();
    }
    let is_earlier = |other: &&String| {
        *other != &in_use
            && [name, &format!("{name}.2")].contains(&other.trim_end_matches(&format!(".{EARLIER}")))
    };
    listed.iter().filter(is_earlier).filter_map(|other| read(disk, &at(other)).ok()?).collect()
}

fn read(disk: &dyn Disk, path: &str) -> Result<Option<Bytes>> {
    let file = match disk.open(path).map_err(Error::from) {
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

/// Whether [`load`] would give just these parts. It takes the memory of only one at a time.
pub fn has_contents(disk: &dyn Disk, name: &str, parts: &[&[u8]]) -> bool {
    let (Ok(file), crc, mut offset) = (open(disk, name), crc_of(parts), 0) else { return false };
    let is_next = |part: &[u8]| {
        let read = file.read_at(offset, part.len());
        offset += part.len() as u64;
        read.is_ok_and(|bytes| bytes == part)
    };
    parts.iter().copied().chain([&crc[..]]).all(is_next) && file.size().is_ok_and(|size| size / 2 == offset)
}

/// Reads both copies of each small file that is in use, and says which have rotted. A good copy is written over a bad one.
pub fn scrub(disk: &dyn Disk) -> Result<Vec<String>> {
    let listed = names(disk)?;
    let is_in_use = |name: &&String| {
        path(name.strip_suffix(".2").unwrap_or(name)).is_ok() && !listed.contains(&format!("{name}.2"))
    };
    let has_rotted = |name: &&String| match disk.open(&format!("{FILES}/{name}")).map_err(Error::from) {
        Err(Error::Missing) => false,
        file => !file.and_then(|file| mend(&*file)).unwrap_or(false),
    };
    Ok(listed.iter().filter(is_in_use).filter(has_rotted).cloned().collect())
}

/// Says whether it needed nothing. A save makes another file, so writing to this one in place can undo none.
fn mend(file: &dyn File) -> Result<bool> {
    let half = file.size()? / 2;
    let (good, bad) = match [0, half].map(|start| is_copy_intact(file, start).unwrap_or(false)) {
        [true, false] => (0, half),
        [false, true] => (half, 0),
        // One that was only touched is empty.
        [are_intact, _] => return Ok(are_intact || half == 0),
    };
    for offset in (0..half).step_by(PIECE_BYTES) {
        let len = blindmesh_seal::saturating_usize(half - offset).min(PIECE_BYTES);
        file.write_at(bad + offset, &[&file.read_at(good + offset, len)?])?;
    }
    file.sync()?;
    Ok(false)
}

/// Whether its first copy is right.
fn is_intact(disk: &dyn Disk, path: &str) -> Result<bool> {
    is_copy_intact(&*disk.open(path)?, 0)
}

/// It takes little memory, however long the copy at `start` is.
fn is_copy_intact(file: &dyn File, start: u64) -> Result<bool> {
    let mut hasher = crc32fast::Hasher::new();
    let len = (file.size()? / 2).saturating_sub(4).min(MAX_FILE_BYTES as u64) as usize;
    for offset in (0..len).step_by(PIECE_BYTES) {
        hasher.update(&file.read_at(start + offset as u64, PIECE_BYTES.min(len - offset))?);
    }
    Ok(file.read_at(start + len as u64, 4)? == hasher.finalize().to_le_bytes()[..])
}

fn open(disk: &dyn Disk, name: &str) -> Result<Arc<dyn File>> {
    match disk.open(&stand_in_path(name)?).map_err(Error::from) {
        Err(Error::Missing) => Ok(disk.open(&path(name)?)?),
        stand_in => stand_in,
    }
}

fn crc_of(parts: &[&[u8]]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    parts.iter().for_each(|part| hasher.update(part));
    hasher.finalize().to_le_bytes()
}

pub(crate) fn checked(copy: Bytes) -> Option<Bytes> {
    let (contents, crc) = copy.split_last_chunk()?;
    (crc32fast::hash(contents).to_le_bytes() == *crc).then(|| copy.slice(..contents.len()))
}

fn stand_in_path(name: &str) -> Result<String> {
    Ok(format!("{}.2", path(name)?))
}

fn reserve_path(name: &str) -> Result<String> {
    Ok(format!("{}.reserve", path(name)?))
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
