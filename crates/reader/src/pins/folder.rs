//! The locker's files: making them, mending them, and erasing them.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use blindmesh_platform::files::sync_dir;
use blindmesh_platform::stand_in;
use rusqlite::types::Value;
use rusqlite::{Connection, Row, params_from_iter};

use super::locker::checked;
use crate::Result;
use crate::catalog::secrecy::Secrecy;
use crate::content::database::{self, Leftovers, Pages};

const DATABASE: &str = "pins.sqlite";

pub(super) struct Folder {
    path: PathBuf,
    pub secrecy: Secrecy,
    /// Where a new database is put together.
    mending: PathBuf,
    /// What has this name is never opened again, and is erased at the next start if not before.
    erasing: PathBuf,
    /// The other folders that have been in use, and had a bad inode. Each is erased once it is marked as unwanted.
    others: Vec<PathBuf>,
    /// The same for the two folders above, whose files are never wanted.
    spoilt: Vec<PathBuf>,
}

impl Folder {
    pub fn new(path: &Path, secrecy: Secrecy) -> Self {
        let [(path, others), (mending, of_mending), (erasing, of_erasing)] =
            ["", "mending", "erasing"].map(|extension| {
                let named = path.with_extension(extension);
                let in_use = stand_in::in_use(&named, |it| is_unwanted(it) || stand_in::is_spoilt_folder(it));
                let is_other = |it: &PathBuf| *it != in_use && (stand_in::is_there(it) || is_unwanted(it));
                let others = Vec::from_iter(stand_in::all(&named).into_iter().filter(is_other));
                (in_use, others)
            });
        Self { path, secrecy, mending, erasing, others, spoilt: [of_mending, of_erasing].concat() }
    }

    /// Takes in what can be read by now of the other folders, since there may be no link to fetch that again.
    pub fn take_over(&self) {
        for other in self.others.iter().filter(|other| !is_unwanted(other)) {
            let old = other.join(DATABASE);
            let taken = match old.try_exists() {
                Ok(false) => Ok(()),
                Ok(true) if self.exists() => self.finish_erasing().and_then(|()| self.mend_with(Some(&old))),
                // Perhaps only its log has a bad inode, and then it cannot be opened where it is.
                Ok(true) => self.adopt(&old),
                Err(_) => continue,
            };
            // It stays unmarked until then, as on a full disk, and the next start tries again.
            if let Err(error) = taken.and_then(|()| mark_unwanted(other)) {
                tracing::warn!(%error, "some of what was pinned cannot be used for now");
            }
        }
    }

    /// Whether a folder is left that could not be erased, or taken in.
    pub fn has_leftovers(&self) -> bool {
        self.others.iter().chain(&self.spoilt).any(|folder| stand_in::is_there(folder))
    }

    fn adopt(&self, database: &Path) -> Result<()> {
        fs::create_dir(&self.path)?;
        fs::rename(database, self.path.join(DATABASE))?;
        Ok(sync_dir(&self.path)?)
    }

    /// Whether there is a database, or will be once [`finish_erasing`](Self::finish_erasing) has run.
    pub fn exists(&self) -> bool {
        self.path.exists() || self.mending.exists()
    }

    /// Moves a database that is stored otherwise to a new file: one from before checksums, or from before a passphrase came or went.
    pub fn convert(&self) -> Result<()> {
        self.finish_erasing()?;
        if database::is_stored_as(&self.path.join(DATABASE), &self.secrecy.pages()) {
            Ok(())
        } else {
            self.mend()
        }
    }

    /// Opens the database, or creates it.
    pub fn connect(&self) -> Result<Connection> {
        self.finish_erasing()?;
        let (path, pages) = (self.path.join(DATABASE), self.secrecy.pages());
        if let Err(error) = self.convert() {
            // What it has can still be read, as on a disk with no room for a second copy.
            tracing::warn!(%error, "what is pinned could not be moved to a new file, so nothing more can be pinned");
            let db = database::open_unchecked(&path, &self.secrecy.key)?;
            db.execute_batch("PRAGMA secure_delete = ON")?;
            return Ok(db);
        }
        database::check_files(&path, &pages)?;
        open_in(&self.path, &pages).inspect(blindmesh_store::replay::stamp_if_bare)
    }

    /// Puts a new database in the place of this one, with all that is kept and still intact. It has no walks.
    pub fn mend(&self) -> Result<()> {
        self.mend_with(None)
    }

    fn mend_with(&self, other: Option<&Path>) -> Result<()> {
        erase_folder(&self.mending)?;
        if let Err(error) = self.copy_what_is_intact(other) {
            return erase_folder(&self.mending).and(Err(error));
        }
        // From here on, `finish_erasing` completes it after a crash.
        self.set_aside()?;
        self.finish_erasing()
    }

    /// What cannot be read just now is erased as soon as it can.
    pub fn erase(&self) -> Result<()> {
        self.others
            .iter()
            .filter(|other| stand_in::is_there(other))
            .try_for_each(|other| mark_unwanted(other))?;
        erase_folder(&self.mending)?;
        self.set_aside()?;
        self.finish_erasing()
    }

    /// Completes whatever a crash interrupted.
    pub fn finish_erasing(&self) -> Result<()> {
        if self.mending.exists() && !self.path.exists() {
            fs::rename(&self.mending, &self.path)?;
            sync_parent(&self.path)?;
        }
        for folder in self.others.iter().filter(|other| is_unwanted(other)).chain(&self.spoilt) {
            erase_what_can_be_read(folder)?;
        }
        erase_folder(&self.mending)?;
        erase_folder(&self.erasing)
    }

    fn set_aside(&self) -> Result<()> {
        erase_folder(&self.erasing)?;
        if self.path.exists() {
            fs::rename(&self.path, &self.erasing)?;
        }
        sync_parent(&self.path)
    }

    fn copy_what_is_intact(&self, other: Option<&Path>) -> Result<()> {
        let mut new = open_in(&self.mending, &self.secrecy.pages())?;
        // With no log, it takes no more room than the copy itself.
        new.execute_batch("PRAGMA journal_mode = OFF; PRAGMA synchronous = FULL")?;
        let copy = new.transaction()?;
        let open = |path| database::open_unchecked(path, &self.secrecy.key);
        for old in [&*self.path.join(DATABASE)].into_iter().chain(other).flat_map(open) {
            copy_table(&old, &copy, "objects", "name", |_| true)?;
            copy_table(&old, &copy, "capsules", "rowid", |row| is_intact(row, Ok(0), "keyed"))?;
            copy_table(&old, &copy, "blocks", "rowid", |row| is_intact(row, row.get("start"), "bytes"))?;
        }
        copy.commit()?;
        Ok(sync_dir(&self.mending)?)
    }
}

fn open_in(folder: &Path, pages: &Pages) -> Result<Connection> {
    fs::create_dir_all(folder)?;
    let db = database::open(&folder.join(DATABASE), Leftovers::Overwritten, pages)?;
    if db.pragma_query_value(None, "user_version", |row| row.get::<_, i64>(0))? == 0 {
        db.execute_batch("PRAGMA page_size = 16384; PRAGMA auto_vacuum = FULL")?;
        db.execute_batch(&format!("BEGIN; {} PRAGMA user_version = 2; COMMIT", include_str!("schema.sql")))?;
        sync_dir(folder)?;
        sync_parent(folder)?;
    }
    db.execute_batch("PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL; PRAGMA fullfsync = ON; PRAGMA secure_delete = ON")?;
    Ok(db)
}

/// Reads up to the first page that makes no sense, and then from the other end.
fn copy_table(
    old: &Connection,
    new: &Connection,
    table: &str,
    key: &str,
    is_sound: impl Fn(&Row) -> bool,
) -> Result<()> {
    for direction in ["ASC", "DESC"] {
        let Ok(mut select) = old.prepare(&format!("SELECT * FROM {table} ORDER BY {key} {direction}")) else {
            break;
        };
        let count = select.column_count();
        let mut insert =
            new.prepare(&format!("INSERT OR IGNORE INTO {table} VALUES ({})", vec!["?"; count].join(", ")))?;
        let mut rows = select.raw_query();
        while let Ok(Some(row)) = rows.next() {
            // A flipped bit can leave text that is not UTF-8.
            let values: Option<Vec<_>> = (0..count).map(|column| value_of(row, column)).collect();
            if let Some(values) = values.filter(|_| is_sound(row)) {
                insert.execute(params_from_iter(values))?;
            }
        }
    }
    Ok(())
}

fn value_of(row: &Row, column: usize) -> Option<Value> {
    match row.get_ref(column).ok()? {
        text @ rusqlite::types::ValueRef::Text(_) => Some(Value::Text(text.as_str().ok()?.to_owned())),
        other => Some(other.into()),
    }
}

fn is_intact(row: &Row, start: rusqlite::Result<u64>, column: &str) -> bool {
    let check = || checked(&row.get::<_, Vec<u8>>("id")?, start?, Some((row.get(column)?, row.get("crc")?)));
    check().is_ok()
}

/// Overwrites every file in a folder, and then deletes it.
pub(crate) fn erase_folder(folder: &Path) -> Result<()> {
    if !folder.exists() {
        return Ok(());
    }
    for entry in fs::read_dir(folder)? {
        overwrite(&entry?.path())?;
    }
    fs::remove_dir_all(folder)?;
    sync_parent(folder)
}

fn erase_what_can_be_read(folder: &Path) -> Result<()> {
    for file in fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path()) {
        if !stand_in::has_bad_inode(&file) {
            overwrite(&file).and_then(|()| fs::remove_file(&file))?;
        }
    }
    if is_unwanted(folder) && (fs::remove_dir(folder).is_ok() || !stand_in::is_there(folder)) {
        sync_parent(folder)?;
        fs::remove_file(mark_of(folder))?;
    }
    Ok(())
}

/// An empty file beside a folder, which says that nothing in it is to be used again.
fn mark_of(folder: &Path) -> PathBuf {
    folder.with_added_extension("unwanted")
}

fn is_unwanted(folder: &Path) -> bool {
    mark_of(folder).exists()
}

fn mark_unwanted(folder: &Path) -> Result<()> {
    File::create(mark_of(folder))?;
    sync_parent(folder)
}

fn overwrite(path: &Path) -> io::Result<()> {
    let mut file = File::options().write(true).open(path)?;
    io::copy(&mut io::repeat(0).take(file.metadata()?.len()), &mut file)?;
    file.sync_all()
}

fn sync_parent(path: &Path) -> Result<()> {
    Ok(path.parent().map_or(Ok(()), sync_dir)?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Names;

    fn folder_in(root: &Path, names: Names) -> Folder {
        Folder::new(
            &root.join("pins"),
            Secrecy::new(&blindmesh_unseal::OpeningKey::from_seed([1; 32]), names),
        )
    }

    #[test]
    fn what_was_pinned_before_pages_had_checksums_is_kept() {
        let root = tempfile::tempdir().unwrap();
        let folder = folder_in(root.path(), Names::InTheClear);
        fs::create_dir(&folder.path).unwrap();
        let (old, crc) = (
            Connection::open(folder.path.join(DATABASE)).unwrap(),
            crc32fast::hash(b"i\0\0\0\0\0\0\0\0kept"),
        );
        old.execute_batch(&format!("PRAGMA journal_mode = WAL; {}", include_str!("schema.sql"))).unwrap();
        old.execute("INSERT INTO blocks VALUES (?1, 0, ?2, ?3), (?1, 1, ?2, ?3)", (b"i", crc, b"kept"))
            .unwrap();
        drop(old);

        let count = "SELECT count(*) FROM blocks";
        assert_eq!(folder.connect().unwrap().query_row(count, [], |row| row.get(0)), Ok(1));
        assert!(database::is_stored_as(&folder.path.join(DATABASE), &Pages::default()));
    }

    #[test]
    fn what_is_pinned_outlasts_a_passphrase_and_a_flipped_bit_costs_only_its_block() {
        let root = tempfile::tempdir().unwrap();
        let [clear, secret] = [Names::InTheClear, Names::Encrypted].map(|it| folder_in(root.path(), it));
        let (db, block) = (clear.connect().unwrap(), b"otter".repeat(20_000));
        for id in [b"a", b"b", b"c"] {
            let crc = crc32fast::hash(&[&id[..], &[0; 8], &block].concat());
            db.execute("INSERT INTO blocks VALUES (?, 0, ?, ?)", (id, crc, &block)).unwrap();
        }
        drop(db);
        let count = |folder: &Folder| {
            folder.connect().unwrap().query_row("SELECT count(*) FROM blocks", [], |row| row.get(0))
        };
        assert_eq!(count(&secret), Ok(3));
        let (path, mut bytes) = (secret.path.join(DATABASE), fs::read(secret.path.join(DATABASE)).unwrap());
        assert!(!bytes.windows(5).any(|it| it == b"otter"));

        let at = bytes.len() - 10 * 16_384 + 500;
        bytes[at] ^= 1;
        fs::write(path, bytes).unwrap();
        secret.mend().unwrap();
        assert_eq!([&secret, &clear].map(count), [Ok(2), Ok(2)]);
    }
}
