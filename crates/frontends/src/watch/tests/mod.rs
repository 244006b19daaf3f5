//! The tracker against a real folder, with a list of parts in place of a node and a clock of our own.
//!
//! Run these with nextest, which gives each a process. Under `cargo test`, a program that one test starts has every other
//! test's open files until its `exec`, and a lease then shows a writer that the logger does not have.

mod crashes;
mod crowds;
mod databases;
mod deleting;
mod keeping;
mod labels;
mod leaving;
mod merging;
mod moves;
mod records;
mod settings;
mod spool;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use blindmesh_node::{Alerts, Fault, OutboxMarks};
use blindmesh_platform::files::BAD_SECTOR;
use blindmesh_seal::{Displaces, Part, Warrant, aside_name, merged_name, name_before_aside};
use tempfile::TempDir;

use super::cursors::SLOT_BYTES;
use super::piece::Piece;
use super::{Options, Surroundings, Tracker};

const HOUR: Duration = Duration::from_secs(3600);

struct Logger {
    dir: TempDir,
    options: Options,
    tracker: Tracker,
    now: Instant,
    saved: Vec<(String, Part, Vec<u8>)>,
    outbox: OutboxMarks,
    /// What the packer has been given.
    packing: Vec<Piece>,
}

impl Logger {
    fn new() -> Self {
        Self::with(|_| ())
    }

    fn with(change: impl FnOnce(&mut Options)) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let folder = dir.path().canonicalize().unwrap().join("in");
        fs::create_dir(&folder).unwrap();
        let mut options =
            Options { interval: HOUR, gather_for: HOUR, finished_after: HOUR, ..Options::new(vec![folder]) };
        options.delete_unsent = true;
        change(&mut options);
        let tracker = open(&dir, &options, OutboxMarks::default());
        Self {
            dir,
            options,
            tracker,
            now: Instant::now(),
            saved: Vec::new(),
            outbox: OutboxMarks::default(),
            packing: Vec::new(),
        }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.options.folders[0].join(name)
    }

    fn append(&self, name: &str, text: &str) {
        let mut file = File::options().create(true).append(true).open(self.path(name)).unwrap();
        file.write_all(text.as_bytes()).unwrap();
    }

    fn write_at(&self, name: &str, text: &str, time: SystemTime) {
        fs::write(self.path(name), text).unwrap();
        File::open(self.path(name)).unwrap().set_modified(time).unwrap();
    }

    fn rename(&self, from: &str, to: &str) {
        fs::rename(self.path(from), self.path(to)).unwrap();
    }

    fn restart(&mut self) {
        self.packing.clear();
        self.tracker = open(&self.dir, &self.options, self.outbox);
    }

    fn scan(&mut self) -> Vec<Piece> {
        self.now += Duration::from_secs(1);
        self.tracker.scan(self.now, self.outbox)
    }

    fn save(&mut self, piece: Piece) -> Option<(Piece, u64)> {
        let (mut reader, mut bytes, meta) = (piece.reader(), Vec::new(), piece.meta(&[7; 32]));
        while !reader.is_done() {
            bytes.extend(reader.next_block().unwrap()?);
        }
        self.saved.push((meta.name, meta.part.unwrap(), bytes));
        self.outbox.end += 1;
        Some((piece, self.outbox.end - 1))
    }

    /// One whole round. Returns how many bytes it saved.
    fn round(&mut self) -> usize {
        let saved: Vec<_> = self.scan().into_iter().filter_map(|piece| self.save(piece)).collect();
        let bytes = saved.iter().map(|(piece, _)| piece.size() as usize).sum();
        self.settle(saved);
        let alerts = Alerts::default();
        self.tracker.trouble().report(&alerts);
        assert_eq!(alerts.standing(), [].into());
        bytes
    }

    fn settle(&mut self, saved: Vec<(Piece, u64)>) {
        self.tracker.settle(&saved, 0..0);
        drop(saved);
        if self.tracker.is_deletion_due() {
            let closed = self.tracker.closed_and_done_with();
            self.tracker.delete_finished(&closed, self.outbox);
        }
    }

    fn crash_after_saving(&mut self) {
        for piece in self.scan() {
            self.save(piece);
        }
        self.restart();
    }

    /// Enough rounds for any one act of the logger's. Returns how many bytes they saved.
    fn rest(&mut self) -> usize {
        (0..5).map(|_| self.round()).sum()
    }

    /// Appends each of these, with a look after each.
    fn log(&mut self, name: &str, texts: &[&str]) {
        for text in texts {
            self.append(name, text);
            self.round();
        }
    }

    fn write(&self, name: &str, bytes: impl AsRef<[u8]>) {
        fs::write(self.path(name), bytes).unwrap();
    }

    /// Puts a file in the place of another in one step.
    fn replace(&self, name: &str, bytes: impl AsRef<[u8]>) {
        self.write("new.tmp", bytes);
        self.rename("new.tmp", name);
    }

    fn remove(&self, name: &str) {
        fs::remove_file(self.path(name)).unwrap();
    }

    fn pause_until_deleted(&mut self, name: &str) {
        self.rest();
        self.now += HOUR;
        self.round();
        assert!(!self.path(name).exists());
    }

    /// What a round that meets trouble says of it.
    fn alert(&mut self) -> String {
        let saved: Vec<_> = self.scan().into_iter().filter_map(|piece| self.save(piece)).collect();
        self.settle(saved);
        let alerts = Alerts::default();
        std::mem::take(self.tracker.trouble()).report(&alerts);
        alerts.standing().remove(&Fault::WatchUnsaved).unwrap_or_default()
    }

    /// A part, and those that its marks lead back through. A gap fails the test.
    fn bytes_up_to(&self, last: &(String, Part, Vec<u8>)) -> Vec<u8> {
        let (mut parts, mut part) = (vec![&last.2[..]], last.1);
        while part.offset > 0 {
            let is_before = |(_, it, bytes): &&(_, Part, Vec<u8>)| {
                let end = (it.file, it.offset + bytes.len() as u64, it.marks.unwrap().after);
                !bytes.is_empty() && end == (part.file, part.offset, part.marks.unwrap().before)
            };
            let before = self.saved.iter().find(is_before).unwrap();
            parts.insert(0, &before.2);
            part = before.1;
        }
        parts.concat()
    }

    fn last_under(&self, name: &str) -> &(String, Part, Vec<u8>) {
        self.saved.iter().rfind(|saved| saved.0 == name).unwrap()
    }

    fn read_bytes(&self, name: &str) -> Vec<u8> {
        self.bytes_up_to(self.last_under(name))
    }

    fn read(&self, name: &str) -> String {
        String::from_utf8(self.read_bytes(name)).unwrap()
    }

    fn word_of(&self, name: &str) -> Displaces {
        self.last_under(name).1.displaces.unwrap()
    }

    /// Whether a listing warns that files are folded under this name.
    fn warns_of_a_fold(&self, name: &str) -> bool {
        matches!(self.last_under(name).1.warrant, Some(Warrant::Over(it)) if !it.is_sure)
    }

    /// Each file that a reader lists, in the order in which they began. One that was displaced has `~` after its name.
    fn listed(&self) -> Vec<(String, String)> {
        let last_of = |file| self.saved.iter().rfind(|saved| saved.1.file == file).unwrap();
        let (mut files, mut names) = (Vec::new(), BTreeMap::<u64, String>::new());
        let is_saved = |it: blindmesh_seal::Extent| {
            self.saved
                .iter()
                .any(|(_, part, bytes)| part.file == it.file && part.offset + bytes.len() as u64 >= it.end)
        };
        for (name, part, _) in &self.saved {
            match part.warrant {
                Some(Warrant::Within(first, rest)) if !(is_saved(first) && rest.is_none_or(is_saved)) => {
                    continue;
                }
                _ => {}
            }
            let other = names.iter().find(|it| *it.0 != part.file && it.1 == name);
            if let Some((&other, _)) = other {
                let is_its_start =
                    || self.bytes_up_to(last_of(part.file)).starts_with(&self.bytes_up_to(last_of(other)));
                match part.displaces.unwrap() {
                    Displaces::Version => {
                        let first_of = |it: &Part| {
                            if let Some(Warrant::Over(it)) = it.warrant { Some(it.first) } else { None }
                        };
                        let meant = first_of(&last_of(other).1).unwrap_or(other);
                        assert!(
                            part.warrant == Some(Warrant::Declared) || first_of(part) == Some(meant),
                            "{part:?}"
                        );
                        names.remove(&other)
                    }
                    Displaces::Unknown if is_its_start() => names.remove(&other),
                    Displaces::Log | Displaces::Unknown => names.insert(other, aside_name(name, other)),
                };
            }
            names.insert(part.file, name.clone());
            if !files.contains(&part.file) {
                files.push(part.file);
            }
        }
        names.retain(|&file, name| *name != merged_name(file));
        let shown = |name: String| name_before_aside(&name).map_or(name, |(name, _)| name + "~");
        let text_of = |file| String::from_utf8_lossy(&self.bytes_up_to(last_of(file))).into_owned();
        files.into_iter().filter_map(|file| Some((shown(names.remove(&file)?), text_of(file)))).collect()
    }

    #[track_caller]
    fn assert_lists(&self, expected: &[(&str, &str)]) {
        let listed = self.listed();
        let brief =
            Vec::from_iter(listed.iter().map(|(name, text)| format!("{name}: {} {text:.60}", text.len())));
        assert!(
            listed.iter().map(|(name, text)| (&**name, &**text)).eq(expected.iter().copied()),
            "{brief:#?}"
        );
    }
}

fn open(dir: &TempDir, options: &Options, outbox: OutboxMarks) -> Tracker {
    Tracker::open(&dir.path().join("state"), options.clone(), outbox, Surroundings::default()).unwrap()
}

fn rows(tag: &str, count: usize) -> String {
    (0..count).map(|row| format!("{tag},{row:06},12.5\n")).collect()
}

/// Rows with times, each different.
fn readings(minutes: std::ops::Range<u64>) -> String {
    minutes.map(|minute| format!("{},1.{:02}\n", 1_800_000_000 + minute * 60, minute % 97)).collect()
}

/// Bytes that are no text, with some that would end a line.
fn samples(range: std::ops::Range<u32>) -> Vec<u8> {
    range.flat_map(|it| [it + 1, it.wrapping_mul(2_654_435_761) | 1]).flat_map(u32::to_be_bytes).collect()
}
