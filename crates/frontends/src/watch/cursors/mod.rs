//! How far each file has been saved. Cursors hold only numbers and hashes: no name, no plaintext.
//!
//! A cursor moves only after its part is durable, and it does no harm to save bytes twice. Each cursor has a
//! sector of one file, which is overwritten in place and wears a card little.

mod cursor;
pub mod resting;
pub mod shelf;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use blindmesh_platform::files::{FileExt, is_bad_inode, open_private, sync_dir};
use minicbor::bytes::ByteArray;
use minicbor::{Decode, Encode};

pub use self::cursor::{Cursor, Earlier, LONG_BYTES, Merge, Offered, Origin, Progress, Unended};
use self::resting::{Key, Resting, key_of};

const FILE: &str = "cursors";
pub const SLOT_BYTES: usize = 512;
const CHECKSUM_BYTES: usize = 8;

pub type NameHash = ByteArray<32>;

/// Waits until a file is durable.
pub type Fsync = Box<dyn Fn(&File) -> io::Result<()> + Send>;

pub fn hash_name(name: &str) -> NameHash {
    blindmesh_node::hash_name(name).into()
}

#[derive(Encode, Decode)]
pub enum Slot {
    /// How many objects the outbox had lost when the cursors were last checked against it, and how many of those were only unread.
    /// Last, whether files may still be found whose cursors were lost.
    #[n(0)]
    Losses(#[n(0)] u64, #[n(1)] Option<u64>, #[n(2)] Option<bool>),
    #[n(1)]
    Cursor(#[n(0)] u64, #[n(1)] Box<Cursor>),
}

/// As the outbox's marks give them.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Losses {
    pub lost: u64,
    pub unread: u64,
}

/// The cursors, by the number of its file.
pub struct Cursors {
    path: PathBuf,
    file: Arc<File>,
    sync: Fsync,
    /// Each with its slot. Slot 0 is for the losses.
    all: BTreeMap<u64, (u64, Box<Cursor>)>,
    pub resting: Resting,
    /// None rests while there are no more than this.
    pub many: usize,
    losses: Losses,
    free_slots: BTreeSet<u64>,
    slots: u64,
    /// The slots to write, each with its file's number if it has a cursor.
    dirty: BTreeMap<u64, Option<u64>>,
    needs_sync: bool,
    /// Whether some of the file could not be read or written, so that it is to be replaced.
    is_unsound: bool,
    /// Whether a file with no cursor may have had one, as on a new card.
    may_have_forgotten: bool,
}

impl Cursors {
    /// A damaged slot costs only radio bytes: its file is saved again, and a reader finds that it is the same. The cursors of `held` rows do not rest.
    pub fn load(dir: &Path, sync: Fsync, many: usize, held: &Range<u64>) -> io::Result<Self> {
        fs::create_dir_all(dir)?;
        let (path, file) = open_newest(dir)?;
        for folder in dir.ancestors().take(2) {
            sync_dir(folder)?;
        }
        let file = Arc::new(file);
        let resting = Resting::new(file.clone(), dir, many);
        let (all, losses, free_slots, dirty, needs_sync, is_unsound) = Default::default();
        let slots = (file.metadata()?.len() / SLOT_BYTES as u64).max(1);
        let mut cursors = Self {
            path,
            file,
            sync,
            all,
            resting,
            many,
            losses,
            free_slots,
            slots,
            dirty,
            needs_sync,
            is_unsound,
            may_have_forgotten: false,
        };
        let mut is_unreadable = false;
        for slot in 0..slots {
            let read = read_slot(&cursors.file, slot);
            is_unreadable |= read.is_err();
            if !matches!(read, Ok(Some(_))) && !is_blank(&cursors.file, slot) {
                cursors.set_may_have_forgotten(true);
            }
            cursors.take(slot, read.unwrap_or_default(), held);
        }
        cursors.is_unsound = is_unreadable;
        Ok(cursors)
    }

    fn take(&mut self, slot: u64, contents: Option<Slot>, held: &Range<u64>) {
        match (slot, contents) {
            (0, Some(Slot::Losses(lost, unread, may_have_forgotten))) => {
                self.losses = Losses { lost, unread: unread.unwrap_or(0) };
                self.may_have_forgotten = may_have_forgotten.unwrap_or(false);
            }
            (0, _) => {}
            (_, Some(Slot::Cursor(number, cursor))) => {
                // A power cut can leave a cursor in the slot that it once had, too.
                self.resting.key_of(number).and_then(|key| self.wake(key));
                self.remove(number);
                let may_rest = self.are_many() && cursor.held_among(held).is_none();
                self.all.insert(number, (slot, cursor));
                if may_rest {
                    self.rest(number, None);
                }
            }
            _ => _ = self.free_slots.insert(slot),
        }
    }

    pub fn get(&self, number: u64) -> Option<&Cursor> {
        self.all.get(&number).map(|(_, cursor)| &**cursor)
    }

    pub fn has(&self, number: u64) -> bool {
        self.all.contains_key(&number) || self.resting.key_of(number).is_some()
    }

    /// Those that do not rest.
    pub fn iter(&self) -> impl Iterator<Item = (u64, &Cursor)> + Clone {
        self.all.iter().map(|(number, (_, cursor))| (*number, &**cursor))
    }

    pub fn insert(&mut self, number: u64, cursor: Cursor) {
        self.remove(number);
        let slot = self.free_slots.pop_first().unwrap_or(self.slots);
        self.slots = self.slots.max(slot + 1);
        self.all.insert(number, (slot, cursor.into()));
        self.dirty.insert(slot, Some(number));
    }

    pub fn update(&mut self, number: u64, change: impl FnOnce(&mut Cursor)) {
        let Some((slot, cursor)) = self.all.get_mut(&number) else { return };
        let before = cursor.clone();
        change(cursor);
        if *cursor != before {
            self.dirty.insert(*slot, Some(number));
        }
    }

    pub fn update_where(
        &mut self,
        is_wanted: impl Fn(&Cursor) -> bool,
        change: impl Fn(&mut Cursor),
    ) -> usize {
        let wanted: Vec<_> =
            self.iter().filter(|(_, cursor)| is_wanted(cursor)).map(|(number, _)| number).collect();
        wanted.iter().for_each(|&number| self.update(number, &change));
        wanted.len()
    }

    /// Its hashes are overwritten, since they would let a thief test guesses at what the file held.
    pub fn remove(&mut self, number: u64) {
        if let Some((slot, _)) = self.all.remove(&number) {
            self.free_slots.insert(slot);
            self.dirty.insert(slot, None);
        }
    }

    pub fn may_have_forgotten(&self) -> bool {
        self.may_have_forgotten
    }

    pub fn set_may_have_forgotten(&mut self, may: bool) {
        if std::mem::replace(&mut self.may_have_forgotten, may) != may {
            self.dirty.insert(0, None);
        }
    }

    pub fn losses(&self) -> Losses {
        self.losses
    }

    /// Records that all changes so far allow for this many losses.
    pub fn set_losses(&mut self, losses: Losses) -> io::Result<()> {
        self.sync_soon();
        self.commit()?;
        self.losses = losses;
        self.dirty.insert(0, None);
        self.commit()
    }

    /// Has the next commit wait for the disk.
    pub fn sync_soon(&mut self) {
        self.needs_sync = true;
    }

    /// Writes every change.
    ///
    /// Linux reads a page before it writes a part of it, so no slot near a bad sector can ever be written again.
    /// A new file is on other sectors.
    pub fn commit(&mut self) -> io::Result<()> {
        self.is_unsound = self.is_unsound || self.write_in_place().is_err();
        if self.is_unsound {
            self.write_new_file()?;
        }
        (self.dirty, self.needs_sync, self.is_unsound) = Default::default();
        Ok(())
    }

    fn write_in_place(&self) -> io::Result<()> {
        for (&slot, &number) in &self.dirty {
            self.file.write_all_at(&self.bytes_of(slot, number)?, slot * SLOT_BYTES as u64)?;
        }
        if self.needs_sync { (self.sync)(&self.file) } else { Ok(()) }
    }

    fn write_new_file(&mut self) -> io::Result<()> {
        let numbers: BTreeMap<_, _> = self.all.iter().map(|(&number, &(slot, _))| (slot, number)).collect();
        let draft = self.path.with_added_extension("new");
        // One that is left over may be on a bad sector too.
        fs::remove_file(&draft).or_else(crate::watch::files::unless_gone)?;
        let mut writer = BufWriter::new(open_private(&draft)?);
        for slot in 0..self.slots {
            let kept = self.resting.has_slot(slot).then(|| read_slot(&self.file, slot).ok()?).flatten();
            let number = numbers.get(&slot).copied();
            writer.write_all(&kept.map_or_else(|| self.bytes_of(slot, number), |it| it.encode())?)?;
        }
        let file = writer.into_inner()?;
        file.sync_data()?;
        fs::rename(draft, &self.path)?;
        self.file = Arc::new(file);
        self.resting.shelf.slots_file = self.file.clone();
        self.path.parent().map_or(Ok(()), sync_dir)
    }

    fn bytes_of(&self, slot: u64, number: Option<u64>) -> io::Result<[u8; SLOT_BYTES]> {
        match number.and_then(|number| Some((number, self.get(number)?))) {
            Some((number, cursor)) => Slot::Cursor(number, cursor.for_the_disk().into()).encode(),
            None if slot == 0 => {
                Slot::Losses(self.losses.lost, Some(self.losses.unread), Some(self.may_have_forgotten))
                    .encode()
            }
            None => Ok([0; SLOT_BYTES]),
        }
    }
}

/// A name with a bad inode can be neither opened nor replaced, so the cursors then begin again under the next.
fn open_newest(dir: &Path) -> io::Result<(PathBuf, File)> {
    let mut number = newest_in(dir)?;
    let file = match open_private(&path_of(dir, number)) {
        Err(error) if is_bad_inode(&error) => {
            number = number.saturating_add(1);
            open_private(&path_of(dir, number))
        }
        opened => opened,
    }?;
    // One that can be read again has hashes of files that may be gone.
    (1..number).for_each(|old| _ = fs::remove_file(path_of(dir, old)));
    Ok((path_of(dir, number), file))
}

fn newest_in(dir: &Path) -> io::Result<u8> {
    fs::read_dir(dir)?.try_fold(1, |newest, entry| {
        let name = entry?.file_name();
        let number = name.to_str().and_then(|name| name.strip_prefix(FILE)?.strip_prefix('.')?.parse().ok());
        Ok(newest.max(number.unwrap_or(1)))
    })
}

fn path_of(dir: &Path, number: u8) -> PathBuf {
    if number == 1 { dir.join(FILE) } else { dir.join(format!("{FILE}.{number}")) }
}

/// The names of the files that are there, by the cursors in `dir`, which a watcher may be using.
pub fn names_in(dir: &Path) -> HashSet<Key> {
    let Ok(file) = File::open(path_of(dir, newest_in(dir).unwrap_or(1))) else { return HashSet::new() };
    let slots = file.metadata().map_or(0, |it| it.len()) / SLOT_BYTES as u64;
    let name_in = |slot| match read_slot(&file, slot) {
        Ok(Some(Slot::Cursor(_, cursor))) if !cursor.is_gone => cursor.name.map(key_of),
        _ => None,
    };
    (1..slots).filter_map(name_in).collect()
}

/// Whether it is free, and not damaged or missing.
fn is_blank(file: &File, slot: u64) -> bool {
    let mut bytes = [0; SLOT_BYTES];
    file.read_exact_at(&mut bytes, slot * SLOT_BYTES as u64).is_ok() && bytes == [0; SLOT_BYTES]
}

fn read_slot(file: &File, slot: u64) -> io::Result<Option<Slot>> {
    let mut bytes = [0; SLOT_BYTES];
    match file.read_exact_at(&mut bytes, slot * SLOT_BYTES as u64) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
        read => read.map(|()| Slot::decode(&bytes)),
    }
}

impl Slot {
    /// A cursor that is too long gives up its hints, until it fits.
    pub fn encode(&self) -> io::Result<[u8; SLOT_BYTES]> {
        let mut bytes = [0; SLOT_BYTES];
        let (checksum, cbor) = bytes.split_at_mut(CHECKSUM_BYTES);
        if let Err(error) = minicbor::encode(self, &mut *cbor) {
            if let Self::Cursor(number, cursor) = self
                && let Some(shorter) = cursor.with_fewer_hints()
            {
                return Self::Cursor(*number, shorter.into()).encode();
            }
            return Err(io::Error::other(error));
        }
        checksum.copy_from_slice(&blake3::hash(cbor).as_bytes()[..CHECKSUM_BYTES]);
        Ok(bytes)
    }

    pub fn decode(bytes: &[u8; SLOT_BYTES]) -> Option<Self> {
        let (checksum, cbor) = bytes.split_at(CHECKSUM_BYTES);
        let slot =
            blake3::hash(cbor).as_bytes().starts_with(checksum).then(|| minicbor::decode(cbor).ok())?;
        match slot? {
            Self::Cursor(number, cursor) => Some(Self::Cursor(number, cursor.checked()?.into())),
            losses => Some(losses),
        }
    }
}
