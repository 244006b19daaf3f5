//! Which version each copy in a folder is.
//!
//! A copy's extended attributes say so, with a checksum of its bytes. A note says that it has not been touched since, so
//! that it need not be read. The notes lie in the machine's own folder, and have no names. One that is lost or wrong only has
//! a copy read again, or fetched again where the disk keeps no attributes.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use blindmesh_node::{Fingerprint, Folder};
use blindmesh_platform::files::{self, Stat};

/// The extended attribute that says which version a copy was, when it was written.
pub const VERSION_ATTRIBUTE: &str = "user.blindmesh.version";
/// This one has the start of that, and the CRC-32 that the copy's bytes then had.
const SUM_ATTRIBUTE: &str = "user.blindmesh.sum";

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

    /// `None` if the copy has been edited, or was not made by `get -r`.
    pub fn version_of(&mut self, copy: &Path) -> Option<Fingerprint> {
        let noted = self.fingerprint_of(copy);
        let Some(version) = files::attribute(copy, VERSION_ATTRIBUTE) else { return noted };
        // A missing attribute reads as zeros.
        if version == [0; 32] {
            return None;
        }
        if noted != Some(version) {
            let sum = sum_from(copy, 0, 0).ok()?;
            match kept_sum(copy, version) {
                Some(kept) if kept != sum => return None,
                Some(_) => {}
                // An earlier release wrote it.
                None => _ = keep_sum(copy, version, sum),
            }
            _ = self.note(copy, version);
        }
        Some(version)
    }

    /// Notes a copy that has just been written. If it was only added to, this is given the size and version that it had.
    pub fn note_written(
        &mut self,
        copy: &Path,
        version: Fingerprint,
        before: Option<(u64, Fingerprint)>,
    ) -> io::Result<()> {
        if files::attribute::<32>(copy, VERSION_ATTRIBUTE).is_some() {
            let (from, sum) =
                before.and_then(|(size, version)| Some((size, kept_sum(copy, version)?))).unwrap_or_default();
            keep_sum(copy, version, sum_from(copy, from, sum)?)?;
        }
        self.note(copy, version)
    }

    /// `None` if the copy has been touched since it was noted.
    fn fingerprint_of(&self, copy: &Path) -> Option<Fingerprint> {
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

fn kept_sum(copy: &Path, version: Fingerprint) -> Option<u32> {
    let [start @ .., a, b, c, d]: [u8; 12] = files::attribute(copy, SUM_ATTRIBUTE)?;
    version.starts_with(&start).then(|| u32::from_le_bytes([a, b, c, d]))
}

fn keep_sum(copy: &Path, version: Fingerprint, sum: u32) -> io::Result<()> {
    files::set_attribute(&File::open(copy)?, SUM_ATTRIBUTE, &[&version[..8], &sum.to_le_bytes()].concat())
}

/// Of all of a copy, given the `sum` of its bytes before some offset.
fn sum_from(copy: &Path, offset: u64, sum: u32) -> io::Result<u32> {
    let (mut file, mut hasher) =
        (BufReader::new(File::open(copy)?), crc32fast::Hasher::new_with_initial(sum));
    file.seek(SeekFrom::Start(offset))?;
    while let bytes @ [_, ..] = file.fill_buf()? {
        let len = bytes.len();
        hasher.update(bytes);
        file.consume(len);
    }
    Ok(hasher.finalize())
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
