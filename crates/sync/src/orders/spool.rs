//! An attachment on a disk and on a link: its ciphertext in *pieces*, each of which ends with the hash of the next.
//!
//! An order signs the hash of the first. So each piece is checked as it arrives, whoever sends it, and a transfer
//! resumes after any piece with nothing but the spool itself. Whatever takes a disk here blocks.

use std::io;

use blindmesh_seal::saturating_usize;
use blindmesh_store::Disk;
use bytes::Bytes;

use super::Attachment;

/// The length of every piece but the last, whose hash of the next is zeros.
pub const PIECE_BYTES: usize = 4096;
/// The most pieces that are read or sent at once.
pub const MOST_PIECES: u32 = 64;
const HASH_BYTES: usize = 32;
const DIR: &str = "attachments";

/// How far a spool has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reach {
    /// How much of it is there.
    pub bytes: u64,
    next_hash: [u8; HASH_BYTES],
}

impl Reach {
    /// That of an empty spool.
    pub fn start_of(file: Attachment) -> Self {
        Self { bytes: 0, next_hash: file.hash }
    }

    /// `None` unless these are the next pieces of the file.
    pub fn after(mut self, file: Attachment, pieces: &[u8]) -> Option<Self> {
        for piece in pieces.chunks(PIECE_BYTES) {
            let expected_len = PIECE_BYTES.min(saturating_usize(file.size.checked_sub(self.bytes)?));
            if piece.len() != expected_len || blake3::hash(piece) != self.next_hash {
                return None;
            }
            self = Self { bytes: self.bytes + piece.len() as u64, next_hash: *piece.last_chunk()? };
        }
        Some(self)
    }
}

/// Cuts ciphertext into pieces.
pub fn chain(ciphertext: &[u8]) -> (Attachment, Vec<u8>) {
    let parts = ciphertext.chunks(PIECE_BYTES - HASH_BYTES);
    let mut spool = vec![0; ciphertext.len() + parts.len() * HASH_BYTES];
    let mut hash = [0; HASH_BYTES];
    for (piece, part) in spool.chunks_mut(PIECE_BYTES).zip(parts).rev() {
        piece[..part.len()].copy_from_slice(part);
        piece[part.len()..].copy_from_slice(&hash);
        hash = blake3::hash(piece).into();
    }
    (Attachment { hash, size: spool.len() as u64 }, spool)
}

/// How much ciphertext a file has.
pub fn ciphertext_bytes(file: Attachment) -> u64 {
    file.size.saturating_sub(file.size.div_ceil(PIECE_BYTES as u64) * HASH_BYTES as u64)
}

/// The ciphertext in some checked pieces.
pub fn ciphertext_in(pieces: &[u8]) -> impl Iterator<Item = &[u8]> {
    pieces.chunks(PIECE_BYTES).map(|piece| &piece[..piece.len().saturating_sub(HASH_BYTES)])
}

/// Writes checked pieces. Only a whole spool is synced, since every start checks what there is.
pub fn write(disk: &dyn Disk, file: Attachment, offset: u64, pieces: &[u8]) -> io::Result<()> {
    disk.create_dir(DIR)?;
    let spool = if offset == 0 { disk.create(&path(file))? } else { disk.open(&path(file))? };
    spool.write_at(offset, &[pieces])?;
    if offset + pieces.len() as u64 == file.size {
        // The cache would go on showing what the disk has refused, and a second sync would report no error.
        sync(disk, file).inspect_err(|_| drop(remove(disk, file)))?;
    }
    Ok(())
}

fn sync(disk: &dyn Disk, file: Attachment) -> io::Result<()> {
    disk.open(&path(file))?.sync()?;
    disk.sync_dir(DIR)
}

/// Where to go on from. A spool counts as whole only once it is synced, which its writer may not have lived to do.
pub fn resume(disk: &dyn Disk, file: Attachment) -> Reach {
    let reach = scan(disk, file);
    if reach.bytes < file.size || sync(disk, file).is_ok() { reach } else { Reach::start_of(file) }
}

/// Reads up to `count` pieces of a whole spool. `None` if there are none, or they have rotted.
pub fn read(disk: &dyn Disk, file: Attachment, offset: u64, count: u32) -> Option<Bytes> {
    let spool = disk.open(&path(file)).ok()?;
    let mut reach = Reach { bytes: offset, next_hash: file.hash };
    if offset > 0 {
        reach.next_hash =
            *spool.read_at(offset.checked_sub(HASH_BYTES as u64)?, HASH_BYTES).ok()?.first_chunk()?;
    }
    let len =
        saturating_usize(file.size.checked_sub(offset)?).min(count.min(MOST_PIECES) as usize * PIECE_BYTES);
    let pieces = spool.read_at(offset, len).ok().filter(|pieces| len > 0 && pieces.len() == len)?;
    reach.after(file, &pieces).map(|_| pieces)
}

/// The paths of the spools that have their whole length, and are not intact.
pub fn rotten(disk: &dyn Disk) -> Vec<String> {
    let is_whole = |file: &Attachment| {
        disk.open(&path(*file)).and_then(|it| it.size()).is_ok_and(|size| size == file.size)
    };
    list(disk)
        .into_iter()
        .filter(is_whole)
        .filter(|&file| scan(disk, file).bytes < file.size)
        .filter(is_whole)
        .map(path)
        .collect()
}

/// How much of a spool is there, and intact.
pub(super) fn scan(disk: &dyn Disk, file: Attachment) -> Reach {
    let mut reach = Reach::start_of(file);
    let Ok(spool) = disk.open(&path(file)) else { return reach };
    while reach.bytes < file.size
        && let Some(piece) = spool.read_at(reach.bytes, PIECE_BYTES).ok().filter(|it| !it.is_empty())
        && let Some(further) = reach.after(file, &piece)
    {
        reach = further;
    }
    reach
}

/// Every spool on a disk.
pub fn list(disk: &dyn Disk) -> Vec<Attachment> {
    let parse = |name: &String| {
        let (hash, size) = name.split_once('-')?;
        Some(Attachment { hash: hex::FromHex::from_hex(hash).ok()?, size: size.parse().ok()? })
    };
    disk.list(DIR).unwrap_or_default().iter().filter_map(parse).collect()
}

/// Deletes one.
pub fn remove(disk: &dyn Disk, file: Attachment) -> io::Result<()> {
    disk.remove(&path(file))
}

fn path(file: Attachment) -> String {
    format!("{DIR}/{}-{}", hex::encode(file.hash), file.size)
}
