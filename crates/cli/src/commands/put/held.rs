//! The lines that `put --wait` holds back. Offline, there may be more than a gateway has memory for.
//!
//! They have names in them, so they reach the disk only as ciphertext, under keys that stay in memory.

use std::fs::File;
use std::io::{Read, Seek, Write};
use std::path::PathBuf;

use anyhow::Result;
use blindmesh_seal::{
    Encryptor, Label, MachineId, MeshId, ObjectKey, OsEntropy, PerPriority, Priority, saturating_usize,
};
use blindmesh_unseal::Decryptor;

use super::{HasSaved, Line};

/// About this much is kept in memory, and sealed at a time.
const BLOCK_BYTES: usize = 256 << 10;

/// No block leaves this process, so none belongs to a mesh or a machine.
const MESH: MeshId = MeshId::from_bytes([0; 32]);
const MACHINE: MachineId = MachineId::from_bytes([0; 32]);

pub struct Held {
    folder: PathBuf,
    /// It has no name, and so goes with the process.
    file: Option<File>,
    /// The key and the length of each block in the file.
    blocks: Vec<(ObjectKey, u64)>,
    /// The lines since, in JSON.
    recent: Vec<u8>,
    lasts: PerPriority<Option<HasSaved>>,
}

impl Held {
    pub fn new(folder: PathBuf) -> Self {
        Self { folder, file: None, blocks: Vec::new(), recent: Vec::new(), lasts: PerPriority::default() }
    }

    pub fn push(&mut self, line: Line) -> Result<()> {
        let log = line.position.map(Priority::at).unwrap_or_default();
        self.lasts[log] = Some(HasSaved(line.id, line.position));
        serde_json::to_writer(&mut self.recent, &line)?;
        if self.recent.len() >= BLOCK_BYTES { self.spill() } else { Ok(()) }
    }

    /// The question about the last object in each log.
    pub fn lasts(&self) -> impl Iterator<Item = HasSaved> {
        self.lasts.values().flatten().copied()
    }

    /// The least urgent log that any is in.
    pub fn least_urgent(&self) -> Option<Priority> {
        Priority::ALL.into_iter().rfind(|&log| self.lasts[log].is_some())
    }

    /// All that is held so far, unless that is nothing.
    pub fn take(&mut self) -> Option<Self> {
        let is_empty = self.blocks.is_empty() && self.recent.is_empty();
        (!is_empty).then(|| std::mem::replace(self, Self::new(self.folder.clone())))
    }

    /// In the order in which they came.
    pub fn try_for_each(self, mut visit: impl FnMut(Line) -> Result<()>) -> Result<()> {
        let mut visit_all = |json: &[u8]| {
            serde_json::Deserializer::from_slice(json).into_iter().try_for_each(|line| visit(line?))
        };
        if let Some(mut file) = self.file {
            file.rewind()?;
            for (key, size) in self.blocks {
                visit_all(&read_block(&mut file, key, size)?)?;
            }
        }
        visit_all(&self.recent)
    }

    fn spill(&mut self) -> Result<()> {
        let (mut encryptor, mut ciphertext) = (Encryptor::new(MESH, MACHINE, &mut OsEntropy), Vec::new());
        encryptor.update(&self.recent, &mut ciphertext);
        let sealed = encryptor.finish(&Label::new("lines", 0), &mut ciphertext)?;
        let file = self.file.take().map_or_else(|| tempfile::tempfile_in(&self.folder), Ok)?;
        self.file.insert(file).write_all(&ciphertext)?;
        self.blocks.push((sealed.key, sealed.item.size));
        self.recent.clear();
        Ok(())
    }
}

fn read_block(file: &mut File, key: ObjectKey, size: u64) -> Result<Vec<u8>> {
    let (mut ciphertext, mut json) = (vec![0; saturating_usize(size)], Vec::new());
    file.read_exact(&mut ciphertext)?;
    let mut decryptor = Decryptor::new(MESH, MACHINE, key, size);
    decryptor.update(&ciphertext, &mut json)?;
    decryptor.finish()?;
    Ok(json)
}

#[cfg(test)]
mod tests {
    use blindmesh_platform::files::FileExt;
    use blindmesh_seal::ObjectId;

    use super::*;

    #[test]
    fn many_lines_come_back_in_order_and_wait_neither_in_memory_nor_as_plaintext() {
        let folder = tempfile::tempdir().unwrap();
        let mut held = Held::new(folder.path().to_owned());
        for size in 0..10_000 {
            held.push(Line {
                id: ObjectId::of(b""),
                name: format!("telltale/{size}"),
                size,
                unchanged: false,
                position: None,
            })
            .unwrap();
            assert!(held.recent.len() < BLOCK_BYTES);
        }
        let mut on_disk = vec![0; 2 * BLOCK_BYTES];
        held.file.as_ref().unwrap().read_exact_at(&mut on_disk, 0).unwrap();
        assert_eq!(memchr::memmem::find(&on_disk, b"telltale"), None);

        let mut sizes = Vec::new();
        let note = |line: Line| {
            sizes.push(line.size);
            Ok(())
        };
        held.take().unwrap().try_for_each(note).unwrap();
        assert!(sizes.into_iter().eq(0..10_000) && held.take().is_none());
    }
}
