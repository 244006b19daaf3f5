//! Loggers as they are in the field, and the rows that they are owed. Every row is unlike every other.
//!
//! The [`Ledger`] knows only what the loggers did, and when a gateway had the chance to look.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use crate::logger::{LoggedFile, Logger};
use crate::record::Record;

pub const HEADER: &[u8] = b"time,level\n";
pub const STATE: &str = "state.json";
const WINDOW: &str = "window.csv";
const RECORDING: &str = "recording.bin";
const ROTATED: [&str; 3] = ["level.csv", "level.1.csv", "level.2.csv"];
const COPIED: [&str; 2] = ["rain.log", "rain.log.1"];
const EMPTIED: &str = "flow.csv";
const INCOMING: [&str; 3] = ["incoming/0.csv", "incoming/1.csv", "incoming/2.csv"];
const DONE: [&str; 3] = ["done/0.csv", "done/1.csv", "done/2.csv"];
const RECORDED: [&str; 2] = ["done/0.bin", "done/1.bin"];
const LOGS: [&str; 5] = [ROTATED[0], COPIED[0], EMPTIED, INCOMING[0], INCOMING[1]];
/// A gateway may be told that these are logs.
pub const LOG_PATTERNS: [&str; 5] = ["level*.csv", "rain.log*", "flow.csv", "incoming/*", "done/*.csv"];

const WINDOW_ROWS: usize = 6;
const RECORDING_BYTES: usize = 12_000;
/// Nothing tells two recordings that share less than a few kilobytes from two that share a header.
const FIRST_RECORDS: usize = 110;

pub type Row = Vec<u8>;

#[derive(Default)]
pub struct Ledger {
    /// How many files of the loggers' have had each row at once. Only a plain copy makes that more than one.
    pub written: BTreeMap<Row, usize>,
    /// The rows that a gateway has had the chance to save, and that no logger has overwritten.
    pub owed: BTreeSet<Row>,
    /// The rows that one has. A card that is put back cannot know that, and does not save them again.
    pub overwritten: BTreeSet<Row>,
    /// Those that a logger has written again in place. If their file had grown, it stays listed beside the new one.
    pub rewritten: BTreeSet<Row>,
    /// The lines that a look saw unended, and that never were ended.
    pub unended: Vec<Row>,
    /// Rows of files that have left the folder, which a gateway that keeps running can still read.
    pub moved_out: Vec<Row>,
    /// Whether the gateway is told which files are logs.
    pub are_logs_declared: bool,
    /// Whether the gateway's card may be changed before it has sent what it has saved.
    pub may_lose_its_card: bool,
    /// Whether a crash may have hidden from the gateway what it had saved last.
    pub has_crashed: bool,
    /// The rows that the folder had when it did.
    pub crashed_on: BTreeSet<Row>,
    /// Whether something has happened after which no gateway could know whether two files share rows.
    pub is_past_unknown: bool,
}

/// What the looks so far have shown of one file.
#[derive(Clone, Default)]
pub struct Sightings {
    /// Its length at the last, if it had rows.
    len: Option<usize>,
    has_grown: bool,
    /// Whether the process that is running has seen it.
    pub is_open: bool,
}

impl Ledger {
    /// The gateway is about to be left in peace with these files.
    pub fn witness(&mut self, logger: &mut Logger) {
        for file in logger.files.values_mut() {
            let rows = rows_of(&file.bytes);
            let len = (!rows.is_empty()).then(|| rows.iter().map(Vec::len).sum());
            let Sightings { len: before, has_grown, .. } = file.sightings;
            file.sightings =
                Sightings { len, has_grown: has_grown || before.is_some() && before < len, is_open: true };
            let may_be_owed = |row: &Row| !self.is_past_unknown || !self.overwritten.contains(row);
            self.owed.extend(rows.into_iter().filter(may_be_owed));
        }
        self.owed.extend(self.moved_out.drain(..));
    }

    /// The watcher has deleted this file, so it must have saved it.
    pub fn note_deleted(&mut self, name: &str, file: &LoggedFile) {
        if self.may_lose_its_card {
            // A card from before knows nothing of that.
            self.note_leaving(name, file);
        } else {
            self.owed.extend(rows_of(&file.bytes));
        }
    }

    /// A file that no gateway could know for a log may be taken for one that was overwritten, and its rows with it.
    pub fn note_leaving(&mut self, name: &str, file: &LoggedFile) {
        let is_log = name != STATE && name != WINDOW && !name.ends_with(".bin");
        if !(is_log && (self.are_logs_declared || file.sightings.has_grown)) {
            self.withdraw(rows_of(&file.bytes));
        }
    }

    fn withdraw(&mut self, rows: Vec<Row>) {
        self.moved_out.retain(|row| !rows.contains(row));
        rows.iter().for_each(|row| _ = self.owed.remove(row));
        self.overwritten.extend(rows);
    }
}

/// The whole rows or records of a file. What is not yet filled in is zeros.
pub fn rows_of(bytes: &[u8]) -> Vec<Row> {
    each_row(bytes).map(<[u8]>::to_vec).collect()
}

pub fn each_row(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    bytes.split_inclusive(|&byte| byte == b'\n').filter(|line| line.ends_with(b"\n") && *line != HEADER)
}

/// The loggers of one folder, at work.
pub struct Loggers<'a> {
    pub folder: &'a mut Logger,
    pub record: &'a mut Record,
}

impl Loggers<'_> {
    /// Does one thing.
    pub fn act(&mut self) -> io::Result<()> {
        self.end_rows()?;
        let (log, day) = (self.record.pick(&LOGS), self.record.dice.usize(..INCOMING.len()));
        match self.record.dice.u32(..40) {
            0..12 => self.append(log, 1),
            12 => self.append(log, 300),
            13..16 => self.begin_row(log),
            16..20 => self.rotate(),
            20 | 21 => self.copy_log().and_then(|()| self.empty_copied_log()),
            22 | 23 => self.empty(EMPTIED),
            24..27 => self.rename(INCOMING[day], DONE[day]),
            27 => self.move_out(log),
            28 => self.delete(log),
            29 => self.copy_aside(),
            30..34 => self.overwrite_state(),
            34..37 => self.slide_window(),
            _ => self.fill_in_record(),
        }
    }

    /// Writes the rest of each row that was half written.
    pub fn end_rows(&mut self) -> io::Result<()> {
        let unended =
            self.folder.files.iter_mut().filter_map(|(name, file)| Some((*name, file.rest.take()?)));
        Vec::from_iter(unended)
            .into_iter()
            .try_for_each(|(name, rest)| self.folder.append(name, &rest, self.record))
    }

    /// The first half of a rotation by copying.
    pub fn copy_log(&mut self) -> io::Result<()> {
        let Some(bytes) = self.bytes_of(COPIED[0]) else { return Ok(()) };
        self.delete(COPIED[1])?;
        self.folder.rewrite(COPIED[1], bytes, self.record)
    }

    /// The second. If the watcher has deleted the log meanwhile, the copy is a file of its own.
    pub fn empty_copied_log(&mut self) -> io::Result<()> {
        if !self.folder.files.contains_key(COPIED[0]) {
            return Ok(());
        }
        self.folder.rewrite(COPIED[0], Vec::new(), self.record)?;
        self.forget_sightings(COPIED[0]);
        Ok(())
    }

    fn append(&mut self, name: &'static str, count: usize) -> io::Result<()> {
        let header = if self.bytes_of(name).is_some_and(|it| !it.is_empty()) { &[][..] } else { HEADER };
        let rows = self.rows(count, "");
        self.folder.append(name, &[header, &rows].concat(), self.record)
    }

    /// A buffer fills in the middle of a number.
    fn begin_row(&mut self, name: &'static str) -> io::Result<()> {
        self.append(name, 1)?;
        let mut row = self.rows(1, "");
        let rest = row.split_off(row.len() - 3);
        self.folder.append(name, &row, self.record)?;
        self.folder.files.entry(name).and_modify(|file| file.rest = Some(rest));
        Ok(())
    }

    fn rotate(&mut self) -> io::Result<()> {
        self.rename(ROTATED[1], ROTATED[2])?;
        self.rename(ROTATED[0], ROTATED[1])?;
        if self.record.one_in(2) { self.folder.rewrite(ROTATED[0], Vec::new(), self.record) } else { Ok(()) }
    }

    fn rename(&mut self, from: &'static str, to: &'static str) -> io::Result<()> {
        if self.folder.files.contains_key(from) {
            self.leave(to);
        }
        self.folder.rename(from, to, self.record)
    }

    fn empty(&mut self, name: &'static str) -> io::Result<()> {
        self.leave(name);
        self.folder.rewrite(name, self.record.pick(&[HEADER, b""]).to_vec(), self.record)?;
        self.forget_sightings(name);
        Ok(())
    }

    fn delete(&mut self, name: &'static str) -> io::Result<()> {
        self.leave(name);
        self.folder.delete(name, self.record)
    }

    /// With rows that no look has seen.
    fn move_out(&mut self, name: &'static str) -> io::Result<()> {
        self.append(name, 1)?;
        let file = &self.folder.files[name];
        if file.sightings.is_open {
            self.record.ledger.moved_out.extend(rows_of(&file.bytes));
        }
        self.leave(name);
        self.folder.move_out(name, self.record)
    }

    /// Both are kept, so the logger itself has those rows twice.
    fn copy_aside(&mut self) -> io::Result<()> {
        let Some(bytes) = self.bytes_of(EMPTIED) else { return Ok(()) };
        rows_of(&bytes).into_iter().for_each(|row| *self.record.ledger.written.entry(row).or_default() += 1);
        self.delete(INCOMING[2])?;
        self.folder.rewrite(INCOMING[2], bytes, self.record)
    }

    /// Writes a log again, with another row in the place of its second. The gateway must have seen the rows after that.
    pub fn correct(&mut self) -> io::Result<()> {
        let name = self.record.pick(&LOGS);
        let mut rows = rows_of(&self.bytes_of(name).unwrap_or_default());
        let is_unique = |row: &Row| self.record.ledger.written[row] == 1;
        if rows.len() < 4 || !rows.iter().all(is_unique) {
            return Ok(());
        }
        // Both copies of a declared log stay.
        self.record.ledger.is_past_unknown |= self.record.ledger.are_logs_declared;
        let wrong = std::mem::replace(&mut rows[1], self.rows(1, ""));
        self.record.ledger.withdraw(vec![wrong]);
        self.record.ledger.rewritten.extend(rows.iter().cloned());
        self.folder.rewrite(name, [HEADER, &rows.concat()].concat(), self.record)?;
        self.forget_sightings(name);
        Ok(())
    }

    fn overwrite_state(&mut self) -> io::Result<()> {
        self.leave(STATE);
        let state = self.rows(1, "{\"volts\":");
        if self.record.one_in(2) {
            self.folder.delete(STATE, self.record)?;
        }
        self.folder.rewrite(STATE, state, self.record)
    }

    fn slide_window(&mut self) -> io::Result<()> {
        let mut rows = rows_of(&self.bytes_of(WINDOW).unwrap_or_default());
        rows.push(self.rows(1, ""));
        let kept = rows.split_off(rows.len().saturating_sub(WINDOW_ROWS));
        // It grows until it is full, and a file that grew stays listed.
        if rows.is_empty() {
            self.record.ledger.rewritten.extend(kept.iter().cloned());
        }
        self.record.ledger.withdraw(rows);
        self.folder.rewrite(WINDOW, [HEADER, &kept.concat()].concat(), self.record)
    }

    /// The recording has its full length from the start. It is put away now and then.
    fn fill_in_record(&mut self) -> io::Result<()> {
        let mut bytes = rows_of(&self.bytes_of(RECORDING).unwrap_or_default()).concat();
        self.record.ledger.rewritten.extend(rows_of(&bytes));
        bytes.extend(self.rows(if bytes.is_empty() { FIRST_RECORDS } else { 2 }, "\x01\x02"));
        bytes.resize(RECORDING_BYTES, 0);
        self.folder.rewrite(RECORDING, bytes, self.record)?;
        let put_away = self.record.pick(&RECORDED);
        if self.record.one_in(4) { self.rename(RECORDING, put_away) } else { Ok(()) }
    }

    fn leave(&mut self, name: &str) {
        if let Some(file) = self.folder.files.get(name) {
            self.record.ledger.note_leaving(name, file);
        }
    }

    fn forget_sightings(&mut self, name: &'static str) {
        self.folder.files.entry(name).and_modify(|file| file.sightings = Sightings::default());
    }

    fn bytes_of(&self, name: &str) -> Option<Vec<u8>> {
        self.folder.files.get(name).map(|file| file.bytes.clone())
    }

    fn rows(&mut self, count: usize, start: &str) -> Vec<u8> {
        let moment = self.record.next_moment();
        let end = if start.starts_with('{') { "}" } else { "" };
        let rows =
            (0..count).map(|index| format!("{start}18{moment:08}.{index:03},1234{end}\n").into_bytes());
        let rows = Vec::from_iter(rows);
        self.record.ledger.written.extend(rows.iter().map(|row| (row.clone(), 1)));
        rows.concat()
    }
}
