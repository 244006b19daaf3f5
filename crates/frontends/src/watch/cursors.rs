//! How far each file has been saved. Cursors hold only numbers and hashes: no name, no plaintext.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use blindmesh_node::replace_file;
use minicbor::bytes::ByteArray;
use minicbor::{Decode, Encode};

use super::files::Stamp;
use super::fingerprint::Fingerprint;

/// Cursors are spread over this many files, so that one growing file among thousands of finished ones
/// does not wear out a memory card.
const SHARDS: u64 = 61;

/// The names that a cursor remembers: its first, and its latest.
const MAX_NAMES: usize = 8;

pub type NameHash = ByteArray<32>;

pub fn hash_name(name: &str) -> NameHash {
    blake3::derive_key("blindmesh/1 watched name", name.as_bytes()).into()
}

/// One incarnation of a file, which lasts for as long as the file only grows.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Cursor {
    /// Every name that it has had, the present one last.
    #[n(0)]
    pub names: Vec<NameHash>,
    /// Whether a part has been saved under the present name.
    #[n(1)]
    pub is_announced: bool,
    #[n(2)]
    pub is_compressed: bool,
    /// The file, as it was when it last matched.
    #[n(3)]
    pub stamp: Stamp,
    /// What has been saved.
    #[n(4)]
    pub saved: Fingerprint,
    /// What may have been. No other bytes may ever be saved at those offsets of this incarnation.
    #[n(5)]
    pub promised: Fingerprint,
    /// Where the next part begins for a reader. Compression makes it less than `saved.len`.
    #[n(6)]
    pub offset: u64,
    /// Whether the file has changed since all that was promised of it was last compared.
    #[cbor(n(7), default)]
    pub is_unchecked: bool,
    /// Its parts all lie before this position of the outbox.
    #[cbor(n(8), default)]
    pub outbox_end: u64,
    /// Whether one of them may have rotted there. No file carries on such a cursor.
    #[cbor(n(9), default)]
    pub may_have_gap: bool,
}

impl Cursor {
    pub fn new(name: NameHash, stamp: Stamp, is_compressed: bool) -> Self {
        let (saved, promised) = (Fingerprint::EMPTY, Fingerprint::EMPTY);
        let (is_announced, is_unchecked) = (false, false);
        Self {
            names: vec![name],
            is_announced,
            is_compressed,
            stamp,
            saved,
            promised,
            offset: 0,
            is_unchecked,
            outbox_end: 0,
            may_have_gap: false,
        }
    }

    pub fn is_named(&self, name: &NameHash) -> bool {
        self.names.last() == Some(name)
    }

    pub fn rename(&mut self, name: NameHash) {
        if self.names.len() == MAX_NAMES {
            self.names.remove(1);
        }
        self.names.push(name);
        self.is_announced = false;
    }
}

/// The highest number ever given out, and some of the cursors.
type Shard = (u64, BTreeMap<u64, Cursor>);

/// Every cursor, by the number of its incarnation.
#[derive(Default)]
pub struct Cursors {
    dir: PathBuf,
    all: BTreeMap<u64, Cursor>,
    highest: u64,
    dirty_shards: BTreeSet<u64>,
}

impl Cursors {
    /// A damaged shard costs only radio bytes: its files are saved again, as new versions.
    pub fn load(dir: &Path) -> io::Result<Self> {
        fs::create_dir_all(dir)?;
        dir.parent().map_or(Ok(()), |parent| File::open(parent)?.sync_all())?;
        let mut cursors = Self { dir: dir.to_owned(), ..Self::default() };
        for shard in 0..SHARDS {
            match fs::read(cursors.path(shard)).map(|bytes| cursors.add_shard(&bytes)) {
                Ok(true) => {}
                Ok(false) => tracing::warn!(shard, "damaged cursors: some watched files will be saved again"),
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                Err(error) => return Err(error),
            }
        }
        Ok(cursors)
    }

    /// Takes in the cursors of one file, and says whether it was intact.
    pub fn add_shard(&mut self, bytes: &[u8]) -> bool {
        let Some((highest, some)) = decode(bytes).filter(is_possible) else { return false };
        self.highest = self.highest.max(highest);
        self.all.extend(some);
        true
    }

    pub fn get(&self, number: u64) -> Option<&Cursor> {
        self.all.get(&number)
    }

    /// Oldest first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (u64, &Cursor)> {
        self.all.iter().map(|(number, cursor)| (*number, cursor))
    }

    /// Readers order a name's versions by this number, so it is the time, but never goes back.
    pub fn next_number(&mut self) -> u64 {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64;
        self.highest = now.max(self.highest + 1);
        self.highest
    }

    pub fn set(&mut self, number: u64, cursor: Cursor) {
        if self.get(number) != Some(&cursor) {
            self.all.insert(number, cursor);
            self.dirty_shards.insert(number % SHARDS);
        }
    }

    pub fn remove(&mut self, number: u64) {
        self.all.remove(&number);
        self.dirty_shards.insert(number % SHARDS);
    }

    pub fn remove_named(&mut self, name: &NameHash) {
        let named = self.all.extract_if(.., |_, cursor| cursor.is_named(name));
        self.dirty_shards.extend(named.map(|(number, _)| number % SHARDS));
    }

    /// Makes every change durable.
    pub fn commit(&mut self) -> io::Result<()> {
        self.dirty_shards.iter().try_for_each(|&shard| self.write(shard))?;
        self.dirty_shards.clear();
        Ok(())
    }

    fn write(&self, shard: u64) -> io::Result<()> {
        let some: BTreeMap<_, _> = self.iter().filter(|(number, _)| number % SHARDS == shard).collect();
        write_checked(&self.path(shard), (self.highest, some))
    }

    fn path(&self, shard: u64) -> PathBuf {
        self.dir.join(format!("cursors-{shard:02}"))
    }
}

pub fn write_checked(path: &Path, value: impl Encode<()>) -> io::Result<()> {
    let mut bytes = minicbor::to_vec(value).map_err(io::Error::other)?;
    bytes.extend(blake3::hash(&bytes).as_bytes());
    replace_file(path, &bytes)
}

/// What [`write_checked`] wrote, if it is intact.
pub fn decode<'a, T: Decode<'a, ()>>(bytes: &'a [u8]) -> Option<T> {
    let (cbor, checksum) = bytes.split_last_chunk::<32>()?;
    minicbor::decode(cbor).ok().filter(|_| blake3::hash(cbor) == *checksum)
}

/// Numbers are times and lengths are those of files, so all leave room to be added to.
fn is_possible((highest, cursors): &Shard) -> bool {
    let fits = |number: u64| i64::try_from(number).is_ok();
    let lengths_fit = |it: &Cursor| [it.offset, it.saved.len, it.promised.len].into_iter().all(fits);
    fits(*highest) && cursors.iter().all(|(number, cursor)| number <= highest && lengths_fit(cursor))
}
