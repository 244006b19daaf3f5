//! The file of an order: packed in blocks, encrypted as an object is, and cut into pieces.

use std::io::{self, Write};

use blindmesh_pack::{BLOCK_BYTES, Effort, Planner, unpack_block};
use blindmesh_seal::{
    Encryptor, Label, MachineId, MeshId, ObjectKey, OsEntropy, Signer, saturating_u32, saturating_usize,
};
use blindmesh_store::Disk;
use blindmesh_sync::orders::{Attachment, spool};
use blindmesh_unseal::Decryptor;

use super::instruction::SentFile;

/// The largest file that can be sent.
pub const MAX_FILE_BYTES: u64 = 64 << 20;
const PIECES_AT_ONCE: u32 = 8;
/// Each block follows its packed length, which is 0 if it is as it was.
const LENGTH_BYTES: usize = 4;

/// Why a file did not come out.
#[derive(Debug)]
pub(super) enum Failure {
    Rotten,
    Unwanted,
    Unreadable,
    Unwritable(io::Error),
}

/// Returns what the order says of the file, its attachment, and the spool.
pub(super) fn seal(
    signer: &Signer,
    name: String,
    contents: &[u8],
) -> crate::Result<(SentFile, Attachment, Vec<u8>)> {
    let (mut encryptor, mut ciphertext) =
        (Encryptor::new(signer.mesh(), signer.id(), &mut OsEntropy), Vec::new());
    let mut planner = Planner::new(Effort::Thorough);
    for block in contents.chunks(BLOCK_BYTES) {
        let packed = planner.plan(block).and_then(|plan| plan.pack(block));
        encryptor.update(&saturating_u32(packed.as_ref().map_or(0, Vec::len)).to_le_bytes(), &mut ciphertext);
        encryptor.update(packed.as_deref().unwrap_or(block), &mut ciphertext);
    }
    // The label is dropped, since the order has the name.
    let key = *encryptor.finish(&Label::new("attachment", 0), &mut ciphertext)?.key.as_bytes();
    let (attachment, pieces) = spool::chain(&ciphertext);
    Ok((SentFile { name, size: contents.len() as u64, key }, attachment, pieces))
}

/// Writes the file that a whole spool has. It blocks, and holds a block or two.
pub(super) fn open(
    disk: &dyn Disk,
    (mesh, author): (MeshId, MachineId),
    (file, attachment): (&SentFile, Attachment),
    out: &mut dyn Write,
) -> Result<(), Failure> {
    let mut decryptor =
        Decryptor::new(mesh, author, ObjectKey::from_bytes(file.key), spool::ciphertext_bytes(attachment));
    let (mut offset, mut payload, mut left) = (0, Vec::new(), file.size);
    while offset < attachment.size {
        let pieces = spool::read(disk, attachment, offset, PIECES_AT_ONCE).ok_or(Failure::Rotten)?;
        offset += pieces.len() as u64;
        for ciphertext in spool::ciphertext_in(&pieces) {
            decryptor.update(ciphertext, &mut payload).or(Err(Failure::Unreadable))?;
        }
        while let Some(block) = take_block(&mut payload, saturating_usize(left).min(BLOCK_BYTES))? {
            out.write_all(&block).map_err(Failure::Unwritable)?;
            left -= block.len() as u64;
        }
    }
    let is_whole = decryptor.finish().is_ok() && left == 0 && payload.is_empty();
    if is_whole { Ok(()) } else { Err(Failure::Unreadable) }
}

/// Takes a block that has `len` bytes of the file off the payload, if all of it is there.
fn take_block(payload: &mut Vec<u8>, len: usize) -> Result<Option<Vec<u8>>, Failure> {
    let Some((packed_len, rest)) = payload.split_first_chunk::<LENGTH_BYTES>() else { return Ok(None) };
    let packed_len = u32::from_le_bytes(*packed_len) as usize;
    if len == 0 || packed_len > BLOCK_BYTES {
        return Err(Failure::Unreadable);
    }
    let Some(stored) = rest.get(..if packed_len == 0 { len } else { packed_len }) else { return Ok(None) };
    let block = if packed_len == 0 {
        stored.to_vec()
    } else {
        unpack_block(stored, len).or(Err(Failure::Unreadable))?
    };
    payload.drain(..LENGTH_BYTES + stored.len());
    Ok(Some(block))
}
