//! Which version each copy in a folder is, where that folder's disk keeps no extended attributes to say so.
//!
//! The notes lie in the machine's own folder, and have no names. One that is lost or wrong only has a file fetched again.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use blindmesh_node::{Fingerprint, Folder};
use blindmesh_platform::files::Stat;

/// Hashes of the copy's path and of its state just after it was written, and then its version's fingerprint.
type Note = [[u8; 32]; 3];

pub struct Notes {
    file: PathBuf,
    by_path: BTreeMap<[u8; 32], Note>,
}

impl Notes {
    pub fn load(machine: &Folder, destination: &Path) -> Self {
        let destination = std::path::absolute(destination).unwrap_or_else(|_| destination.to_owned());
        let file = machine.data_dir().join("copies").join(hex::encode(hash_of(&destination)));
        let bytes = fs::read(&file).unwrap_or_default();
        let notes = bytes.as_chunks().0.as_chunks().0.iter();
        let by_path = BTreeMap::from_iter(notes.map(|note: &Note| (note[0], *note)));
        // Each write adds a note, and a crash can leave half of one.
        if bytes.len() > 2 * by_path.len() * size_of::<Note>()
            || !bytes.len().is_multiple_of(size_of::<Note>())
        {
            _ = fs::write(&file, Vec::from_iter(by_path.values().flatten().flatten().copied()));
        }
        Self { file, by_path }
    }

    /// `None` if the copy has been touched since it was noted.
    pub fn fingerprint_of(&self, copy: &Path) -> Option<Fingerprint> {
        let [_, state, fingerprint] = *self.by_path.get(&hash_of(copy))?;
        (state_of(copy).ok()? == state).then_some(fingerprint)
    }

    pub fn note(&mut self, copy: &Path, fingerprint: Fingerprint) -> io::Result<()> {
        let note = [hash_of(copy), state_of(copy)?, fingerprint];
        self.by_path.insert(note[0], note);
        self.file.parent().map_or(Ok(()), fs::create_dir_all)?;
        File::options().create(true).append(true).open(&self.file)?.write_all(note.as_flattened())
    }
}

fn hash_of(path: &Path) -> [u8; 32] {
    blake3::hash(path.as_os_str().as_encoded_bytes()).into()
}

/// No program can set the time of a file's last change.
fn state_of(copy: &Path) -> io::Result<[u8; 32]> {
    let Stat { id, changed: (seconds, nanoseconds), .. } = Stat::at(copy)?;
    Ok(blake3::hash(
        [id.inode.to_le_bytes(), seconds.to_le_bytes(), nanoseconds.to_le_bytes()].as_flattened(),
    )
    .into())
}
