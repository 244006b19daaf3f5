//! A hash of each row of a database's last snapshot, in order. It shows that rows were only put in among those.
//!
//! It is a file beside the cursors, and only a hint: without it, such a snapshot counts as a new file. The hashes are keyed by
//! a secret that only the cursor has, so a list that outlives that confirms no guess at a row.

use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::path::{Path, PathBuf};

use blindmesh_node::TableRow;
use blindmesh_platform::files::open_private;
use blindmesh_seal::OsEntropy;
use minicbor::{Decode, Encode};

use super::matching::random;
use super::outline::hash;

const FOLDER: &str = "row-lists";
/// Each database has two, and the oldest go once there are more than this.
const MAX_LISTS: usize = 64;

type Entry = [u8; 8];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct RowList {
    #[n(0)]
    secret: u64,
    /// The file of the one before. A power cut may yet bring back the cursor that names that.
    #[n(1)]
    before: u32,
}

pub struct Writer {
    list: RowList,
    file: io::Result<BufWriter<File>>,
}

/// A search for a list's rows, in their order, among those of a later snapshot.
pub struct Search {
    list: RowList,
    file: BufReader<File>,
    wanted: Option<Entry>,
}

impl RowList {
    /// Begins the one that follows `last`, in the watcher's own folder.
    pub fn begin(state: &Path, last: Option<Self>) -> Writer {
        let list = Self { secret: random(&mut OsEntropy), before: last.map_or(0, Self::number) };
        last.inspect(|it| _ = fs::remove_file(path_of(state, it.before)));
        let file = make_room(&state.join(FOLDER)).and_then(|()| open_private(&path_of(state, list.number())));
        Writer { list, file: file.map(BufWriter::new) }
    }

    pub fn search(self, state: &Path) -> Option<Search> {
        let mut file = BufReader::new(File::open(path_of(state, self.number())).ok()?);
        Some(Search { list: self, wanted: next_in(&mut file), file })
    }

    fn number(self) -> u32 {
        hash(&self.secret.to_le_bytes())
    }

    fn entry(self, key: &[u8; 32], table: &[u8]) -> Entry {
        let hash = blake3::Hasher::new_keyed(key).update(&self.secret.to_le_bytes()).update(table).finalize();
        std::array::from_fn(|index| hash.as_bytes()[index])
    }

    /// The last entry. A list that a power cut has left short lacks it.
    fn end(self) -> Entry {
        self.entry(&[0; 32], &[])
    }
}

impl Writer {
    pub fn add(&mut self, row: &TableRow) {
        let entry = self.list.entry(row.hash.as_bytes(), row.table);
        if let Ok(Err(error)) = self.file.as_mut().map(|file| file.write_all(&entry)) {
            self.file = Err(error);
        }
    }

    /// The list is given even if it could not be written, so that the next one removes its file.
    pub fn finish(self) -> RowList {
        _ = self.file.and_then(|mut file| file.write_all(&self.list.end()).and_then(|()| file.flush()));
        self.list
    }
}

impl Search {
    pub fn show(&mut self, row: &TableRow) {
        if self.wanted == Some(self.list.entry(row.hash.as_bytes(), row.table)) {
            self.wanted = next_in(&mut self.file);
        }
    }

    pub fn has_found_all(self) -> bool {
        self.wanted == Some(self.list.end())
    }
}

fn next_in(file: &mut impl Read) -> Option<Entry> {
    let mut entry = Entry::default();
    file.read_exact(&mut entry).ok().map(|()| entry)
}

fn path_of(state: &Path, number: u32) -> PathBuf {
    state.join(FOLDER).join(format!("{number:08x}"))
}

fn make_room(folder: &Path) -> io::Result<()> {
    fs::create_dir_all(folder)?;
    let dated = |it: fs::DirEntry| Some((it.metadata().ok()?.modified().ok()?, it.path()));
    let mut lists = Vec::from_iter(fs::read_dir(folder)?.flatten().filter_map(dated));
    lists.sort();
    lists.iter().rev().skip(MAX_LISTS - 1).try_for_each(|(_, path)| fs::remove_file(path))
}
