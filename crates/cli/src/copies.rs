//! Which version each copy in a folder is.
//!
//! A copy's extended attribute says so, with a checksum of its bytes. A note says that it has not been touched since, so
//! that it need not be read. The notes lie in the machine's own folder, and have no names. One that is lost or wrong only has
//! a copy read again, or fetched again where the disk keeps no attributes.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use blindmesh_node::{Fingerprint, Folder};
use blindmesh_platform::files::{self, Stat};

/// The extended attribute that says which version a copy was when it was written, and then the CRC-32 of its bytes and a 1.
/// It fits in an inode of ext4, where a second one would take a block.
const VERSION_ATTRIBUTE: &str = "user.blindmesh.version";
/// Earlier releases wrote only the version there. This one has the start of that, and the CRC-32.
const SUM_ATTRIBUTE: &str = "user.blindmesh.sum";

/// Hashes of the copy's path and of its state just after it was written, and then its version's fingerprint.
type Note = [[u8; 32]; 3];

pub struct Notes {
    file: PathBuf,
    by_path: BTreeMap<[u8; 32], Note>,
    unwritten: Vec<Note>,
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
        Self { file, by_path, unwritten: Vec::new() }
    }

    /// `None` if the copy, which is now as `stat` says, has been edited, or was not made by `get -r`.
    pub fn version_of(&mut self, copy: &Path, stat: &Stat) -> Option<Fingerprint> {
        let noted = self.by_path.get(&hash_of(copy)).filter(|it| it[1] == state_of(stat)).map(|it| it[2]);
        let Some((version, kept)) = mark_of(copy) else { return noted };
        // A missing attribute reads as zeros.
        if version == [0; 32] {
            return None;
        }
        if noted != Some(version) {
            let sum = sum_from(copy, 0, 0).ok()?;
            match kept {
                Some(kept) if kept != sum => return None,
                Some(_) => {}
                // An earlier release wrote it.
                None => _ = File::open(copy).map(|it| mark(&it, version, sum)),
            }
            _ = Stat::at(copy).map(|it| self.note(copy, &it, version));
        }
        Some(version)
    }

    pub fn note(&mut self, copy: &Path, stat: &Stat, fingerprint: Fingerprint) {
        let note = [hash_of(copy), state_of(stat), fingerprint];
        self.by_path.insert(note[0], note);
        self.unwritten.push(note);
    }

    /// A copy whose note is lost is only read or fetched again, so failures do not matter.
    pub fn write(&mut self) {
        let notes = std::mem::take(&mut self.unwritten);
        if !notes.is_empty() {
            _ = self.file.parent().map(fs::create_dir_all);
            let file = File::options().create(true).append(true).open(&self.file);
            _ = file.and_then(|mut it| it.write_all(notes.as_flattened().as_flattened()));
        }
    }
}

impl Drop for Notes {
    fn drop(&mut self) {
        self.write();
    }
}

/// A copy that cannot be marked is only fetched again.
pub fn mark(copy: &File, version: Fingerprint, sum: u32) {
    _ = files::set_attribute(copy, VERSION_ATTRIBUTE, &[&version[..], &sum.to_le_bytes(), &[1]].concat());
}

/// The version and the checksum that a copy was written with. `None` if its disk keeps no attributes.
fn mark_of(copy: &Path) -> Option<(Fingerprint, Option<u32>)> {
    let [version @ .., a, b, c, d, has_sum]: [u8; 37] = files::attribute(copy, VERSION_ATTRIBUTE)?;
    let of_earlier_release = || {
        let [start @ .., a, b, c, d]: [u8; 12] = files::attribute(copy, SUM_ATTRIBUTE)?;
        version.starts_with(&start).then_some([a, b, c, d])
    };
    let sum = if has_sum == 1 { Some([a, b, c, d]) } else { of_earlier_release() };
    Some((version, sum.map(u32::from_le_bytes)))
}

/// The checksum of a copy that has been added to since it was marked, when it had this size.
pub fn sum_after_adding(copy: &Path, size: u64) -> io::Result<u32> {
    match mark_of(copy) {
        Some((_, Some(sum))) => sum_from(copy, size, sum),
        Some((_, None)) => sum_from(copy, 0, 0),
        None => Err(io::ErrorKind::Unsupported.into()),
    }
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
fn state_of(&Stat { id, changed: (seconds, nanoseconds), .. }: &Stat) -> [u8; 32] {
    blake3::hash([id.inode.to_le_bytes(), seconds.to_le_bytes(), nanoseconds.to_le_bytes()].as_flattened())
        .into()
}
