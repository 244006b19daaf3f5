//! A data logger's folder, on a real file system, and a copy in memory of what is in it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use crate::loggers::Sightings;
use crate::record::{Record, brief};

pub const NAMES: [&str; 5] = ["a.csv", "a.csv.1", "b.csv", "state.txt", "photo.raw"];
const SUBFOLDERS: [&str; 2] = ["incoming", "done"];
/// Every new file of rows begins alike, and every row is as wide as every other: the worst case for stitching.
const HEADER: &[u8] = b"header\n";

#[derive(Clone)]
pub struct LoggedFile {
    pub bytes: Vec<u8>,
    written_at: u64,
    /// When it was last written, or given its name.
    pub changed_at: u64,
    /// The rest of a row that is half written.
    pub rest: Option<Vec<u8>>,
    pub sightings: Sightings,
    /// The name that the last scan found it under. If it goes before the next, its last rows are saved under that.
    scanned_as: Option<&'static str>,
}

pub type Files = BTreeMap<&'static str, LoggedFile>;

pub struct Logger {
    pub folder: PathBuf,
    pub files: Files,
}

impl Logger {
    /// A new folder with faithful copies of these files.
    pub fn with(folder: PathBuf, files: Files) -> io::Result<Self> {
        SUBFOLDERS.iter().try_for_each(|name| fs::create_dir_all(folder.join(name)))?;
        let logger = Self { folder, files };
        logger.files.keys().try_for_each(|name| logger.write_out(name))?;
        Ok(logger)
    }

    /// Does one thing that loggers do.
    pub fn act(&mut self, record: &mut Record) -> io::Result<()> {
        let (name, other) = (record.pick(&NAMES), record.pick(&NAMES));
        match record.dice.u32(..24) {
            0..12 => self.append_rows(record.pick(&["a.csv", "a.csv", "b.csv"]), 1, record),
            12 => self.append_rows(name, record.pick(&[2, 700]), record),
            13 => self.append(name, b"unen", record),
            14 | 15 => self.rename("a.csv", "a.csv.1", record),
            16 | 17 => self.rename(name, other, record),
            18 => self.copy_and_truncate(record),
            19 => self.rewrite(name, record.pick(&[HEADER, b""]).to_vec(), record),
            20 | 21 => self.rewrite("state.txt", record.pick(&[b"good\n", b"fail\n"]).to_vec(), record),
            22 => self.rewrite(name, [HEADER, &rows(2, record)].concat(), record),
            _ => self.delete(name, record),
        }
    }

    pub fn append_rows(&mut self, name: &'static str, count: usize, record: &mut Record) -> io::Result<()> {
        let header = if self.files.contains_key(name) { &[][..] } else { HEADER };
        self.append(name, &[header, &rows(count, record)].concat(), record)
    }

    pub fn append(&mut self, name: &'static str, more: &[u8], record: &mut Record) -> io::Result<()> {
        let before = self.files.get(name).map_or(&[][..], |file| &file.bytes);
        self.rewrite(name, [before, more].concat(), record)
    }

    /// In place, so that the file keeps its inode.
    pub fn rewrite(&mut self, name: &'static str, bytes: Vec<u8>, record: &mut Record) -> io::Result<()> {
        let now = record.next_moment();
        record.tell(format_args!("{name} is now {}", brief(&bytes)));
        record.note_contents(name, &bytes);
        let (sightings, scanned_as) =
            self.files.remove(name).map(|file| (file.sightings, file.scanned_as)).unwrap_or_default();
        self.files.insert(
            name,
            LoggedFile { bytes, written_at: now, changed_at: now, rest: None, sightings, scanned_as },
        );
        self.write_out(name)
    }

    fn copy_and_truncate(&mut self, record: &mut Record) -> io::Result<()> {
        let Some(file) = self.files.get("a.csv") else { return Ok(()) };
        self.rewrite("a.csv.1", file.bytes.clone(), record)?;
        self.rewrite("a.csv", HEADER.to_vec(), record)
    }

    pub fn rename(&mut self, from: &'static str, to: &'static str, record: &mut Record) -> io::Result<()> {
        let Some(file) = self.files.get(from).filter(|_| from != to).cloned() else { return Ok(()) };
        self.files.remove(from);
        self.remove(to, record);
        record.note_contents(to, &file.bytes);
        self.files.insert(to, LoggedFile { changed_at: record.next_moment(), ..file });
        record.tell(format_args!("{from} is renamed to {to}"));
        fs::rename(self.folder.join(from), self.folder.join(to))
    }

    pub fn delete(&mut self, name: &'static str, record: &mut Record) -> io::Result<()> {
        record.tell(format_args!("{name} is deleted"));
        self.remove(name, record).map_or(Ok(()), |_| fs::remove_file(self.folder.join(name)))
    }

    /// As logrotate does with `olddir`.
    pub fn move_out(&mut self, name: &'static str, record: &mut Record) -> io::Result<()> {
        record.tell(format_args!("{name} is moved out of the folder"));
        self.remove(name, record);
        fs::rename(
            self.folder.join(name),
            self.folder.with_file_name(format!("old-{}", record.next_moment())),
        )
    }

    /// Only a file that leaves the folder may have its last rows saved under a name that it no longer had.
    fn remove(&mut self, name: &str, record: &mut Record) -> Option<LoggedFile> {
        let file = self.files.remove(name)?;
        file.scanned_as.inspect(|scanned_as| record.note_contents(scanned_as, &file.bytes));
        Some(file)
    }

    /// A scan finds the files, and the one before had found them as in `seen`.
    ///
    /// A file that is back under its name, unwritten since, leaves no sign of having been away. So that is no change.
    /// The product finds such a sign if the folder was last changed within 10 ms of the file. The real clock would decide that,
    /// so the folders' times are taken away.
    pub fn note_scan(&mut self, seen: &mut Files) {
        for name in SUBFOLDERS.iter().chain(&[""]) {
            File::open(self.folder.join(name))
                .and_then(|it| it.set_modified(UNIX_EPOCH))
                .expect("it is ours");
        }
        for (name, file) in &mut self.files {
            file.scanned_as = Some(name);
            if let Some(before) = seen.get(name).filter(|before| before.written_at == file.written_at) {
                file.changed_at = file.changed_at.min(before.changed_at);
            }
        }
        seen.clone_from(&self.files);
    }

    /// The files that the watcher has deleted since this was last asked.
    pub fn take_deleted(&mut self) -> Vec<(&'static str, LoggedFile)> {
        self.files.extract_if(.., |name, _| !self.folder.join(name).exists()).collect()
    }

    fn write_out(&self, name: &str) -> io::Result<()> {
        let (mut file, LoggedFile { bytes, written_at, .. }) =
            (File::create(self.folder.join(name))?, &self.files[name]);
        file.write_all(bytes)?;
        // The real clock would make a seed's history depend on the speed of the machine.
        file.set_modified(UNIX_EPOCH + Duration::from_secs(*written_at))
    }
}

fn rows(count: usize, record: &mut Record) -> Vec<u8> {
    format!("{:06}\n", record.next_moment()).repeat(count).into()
}
