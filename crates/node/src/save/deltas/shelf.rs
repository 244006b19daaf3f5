//! The memos' files, each named for its object's position: `length u32 ‖ memo ‖ its keyed hash ‖ encrypted part`.
//!
//! A delta's is made durable, since only that has its file sent again if a base is lost. Any other that is missing or
//! torn costs only radio bytes. The object is saved by then, so no failure here is an error.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::PathBuf;

use blindmesh_platform::files::{open_private, sync_dir};
use blindmesh_seal::{saturating_u32, saturating_usize};

use super::locks::Key;
use super::memo::Memo;

/// No file is longer.
const MAX_BYTES: u64 = 4 << 20;

pub struct Shelf {
    pub folder: PathBuf,
    pub secret: Key,
}

impl Shelf {
    pub fn positions(&self) -> Vec<u64> {
        let entries = fs::read_dir(&self.folder).into_iter().flatten().map_while(Result::ok);
        entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect()
    }

    /// Every memo with the length of its file, the oldest first. Those that cannot be read are removed.
    pub fn load(&self) -> Vec<(Memo, u64)> {
        let mut all = Vec::new();
        for position in self.positions() {
            match self.open(position).and_then(|(memo, file)| Ok((memo, file.metadata()?))) {
                Ok((memo, metadata)) => all.push((metadata.modified().ok(), memo, metadata.len())),
                Err(_) => self.remove(position),
            }
        }
        all.sort_by_key(|(time, memo, _)| (*time, memo.latest().position));
        all.into_iter().map(|(_, memo, len)| (memo, len)).collect()
    }

    pub fn sealed_part(&self, position: u64) -> io::Result<Vec<u8>> {
        let (_, file) = self.open(position)?;
        let mut bytes = Vec::with_capacity(saturating_usize(file.metadata()?.len().min(MAX_BYTES)));
        file.take(MAX_BYTES).read_to_end(&mut bytes).map(|_| bytes)
    }

    /// Says whether it could.
    pub fn write(&self, memo: &Memo, sealed: &[u8]) -> bool {
        let (position, bytes) =
            (memo.latest().position, minicbor::to_vec(memo).expect("a Vec takes any write"));
        let start =
            [&saturating_u32(bytes.len()).to_le_bytes()[..], &bytes, self.hash(&bytes).as_bytes()].concat();
        let write = || {
            // Never with its parents, which would hide that the node's folder has gone.
            if fs::create_dir(&self.folder).is_ok() {
                self.folder.parent().and_then(|parent| sync_dir(parent).ok());
            }
            let mut file = open_private(&self.path(position))?;
            file.set_len(0)?;
            file.write_all(&start).and_then(|()| file.write_all(sealed))?;
            if memo.chain.len() > 1 {
                file.sync_all().ok();
                self.sync();
            }
            io::Result::Ok(())
        };
        write().inspect_err(|_| self.remove(position)).is_ok()
    }

    pub fn remove(&self, position: u64) {
        fs::remove_file(self.path(position)).ok();
    }

    /// Keeps a power cut from bringing back what was removed.
    pub fn sync(&self) {
        sync_dir(&self.folder).ok();
    }

    /// The file is left at its encrypted part.
    fn open(&self, position: u64) -> io::Result<(Memo, File)> {
        let (mut file, mut len, mut bytes, mut hash) =
            (File::open(self.path(position))?, [0; 4], Vec::new(), [0; 32]);
        file.read_exact(&mut len)?;
        (&file).take(MAX_BYTES.min(u32::from_le_bytes(len).into())).read_to_end(&mut bytes)?;
        file.read_exact(&mut hash)?;
        let memo = (self.hash(&bytes) == hash).then(|| minicbor::decode::<Memo>(&bytes).ok()).flatten();
        let memo = memo.filter(|memo| memo.latest().position == position);
        Ok((memo.ok_or(io::ErrorKind::InvalidData)?, file))
    }

    fn hash(&self, memo: &[u8]) -> blake3::Hash {
        blake3::keyed_hash(&self.secret, memo)
    }

    fn path(&self, position: u64) -> PathBuf {
        self.folder.join(position.to_string())
    }
}
