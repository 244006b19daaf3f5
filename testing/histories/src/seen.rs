//! Loggers that give a gateway one scan to see each thing, and the promise that none of it is dropped.
//!
//! Every reading that a scan saw is listed once. Only a kill excuses a loss, and then an alert must tell of it.

use std::collections::BTreeSet;
use std::fs;
use std::time::Duration;

use anyhow::{Result, ensure};
use tempfile::TempDir;

use crate::arrivals::look_in_peace;
use crate::gateway::{Gateway, Image};
use crate::loggers::HEADER;
use crate::oracle::{Oracle, Tally};
use crate::promises::{bytes_of, text};
use crate::publish::Session;
use crate::record::Record;

const STEPS: std::ops::Range<u32> = 10..40;
const LOOK_INTERVAL: Duration = Duration::from_secs(5);
/// Each is a declared log.
const TABLE: &str = "incoming/table.csv";
const READING: &str = "incoming/reading.csv";
const BARE: &str = "incoming/reading";
const BURST: &str = "incoming/burst.bin";
const DROPS: [&str; 3] = ["done/0.csv", "done/1.csv", "done/2.csv"];
const GROWING: &str = "flow.csv";
const FILLED: &str = "level.csv";
const LINKED: &str = "level-11.csv";
const FILLED_BYTES: usize = 20_000;

/// Unlike every other, and without its ending.
type Reading = Vec<u8>;

pub struct Seen {
    record: Record,
    gateway: Gateway,
    /// The readings that no scan has seen yet, and those that one has.
    unseen: Vec<Reading>,
    seen: Vec<Reading>,
    /// Those that went while the gateway was down, if it then raised an alert.
    excused: BTreeSet<Reading>,
    has_been_killed: bool,
    padding: u8,
    root: TempDir,
}

impl Seen {
    pub fn play(mut record: Record) -> Result<Tally> {
        record.ledger.are_logs_declared = true;
        let root = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir())?;
        let gateway = Gateway::new(root.path(), Image::default(), false, &mut record)?;
        let (padding, (unseen, seen, excused)) = (record.pick(&[0, 0xff]), Default::default());
        let mut history =
            Self { record, gateway, unseen, seen, excused, has_been_killed: false, padding, root };
        history.gateway.boot(&mut history.record)?;
        for _ in 0..history.record.dice.u32(STEPS) {
            history.step()?;
        }
        history.finish()
    }

    fn step(&mut self) -> Result<()> {
        if self.record.one_in(12) {
            return self.act_while_it_is_down();
        }
        // The same logger acts a few times running, or nothing would be overwritten at once.
        let logger = self.record.dice.u32(..8);
        for _ in 0..self.record.dice.u32(1..5) {
            self.act(logger)?;
            self.gateway.is_packer_behind = self.record.spools && !self.record.one_in(4);
            for _ in 0..self.record.pick(&[1, 1, 2, 4]) {
                self.gateway.now += LOOK_INTERVAL;
                self.record.tell(format_args!("a scan"));
                self.gateway.watch(false, &mut self.record);
            }
            self.seen.append(&mut self.unseen);
        }
        Ok(())
    }

    /// What has gone from the folder is saved before the kill. What is still there may be in the spool, or not have ended.
    fn act_while_it_is_down(&mut self) -> Result<()> {
        self.settle();
        if self.gateway.logger.files.contains_key(GROWING) && self.record.one_in(2) {
            self.add_to(GROWING)?;
            self.gateway.is_packer_behind = true;
            self.gateway.watch(false, &mut self.record);
            self.seen.append(&mut self.unseen);
        }
        self.record.tell(format_args!("a kill"));
        (self.gateway.process, self.has_been_killed) = (None, true);
        let (before, logger) = (self.in_the_folder(), self.record.dice.u32(..8));
        self.act(logger)?;
        if self.record.one_in(3) {
            self.unseen.retain(|it| {
                self.gateway.logger.files.get(GROWING).is_none_or(|log| count(it, &log.bytes) == 0)
            });
            self.gateway.logger.rewrite(GROWING, HEADER.to_vec(), &mut self.record)?;
        }
        self.gateway.boot(&mut self.record)?;
        self.settle();
        if !self.gateway.trouble().is_empty() {
            self.excused.extend(before.difference(&self.in_the_folder()).cloned());
        }
        self.seen.append(&mut self.unseen);
        Ok(())
    }

    fn in_the_folder(&self) -> BTreeSet<Reading> {
        let is_there =
            |it: &&Reading| self.gateway.logger.files.values().any(|file| count(it, &file.bytes) > 0);
        self.seen.iter().filter(is_there).cloned().collect()
    }

    fn settle(&mut self) {
        self.gateway.is_packer_behind = false;
        look_in_peace(&mut self.gateway, &mut self.record);
    }

    fn act(&mut self, logger: u32) -> Result<()> {
        match logger {
            0 => {
                let count = self.record.dice.usize(1..12);
                let mut rows = self.rows(count);
                rows.truncate(rows.len() - self.record.dice.usize(..2));
                self.overwrite(TABLE, [HEADER, &rows].concat())
            }
            1 => {
                let reading = self.reading();
                self.overwrite(READING, [HEADER, &reading].concat())
            }
            2 => {
                let reading = self.reading();
                self.overwrite(BARE, reading)
            }
            3 => {
                let samples = Vec::from_iter((0..600).map(|_| self.record.dice.u8(..)));
                let burst = [samples, self.reading()].concat();
                self.overwrite(BURST, burst)
            }
            4 => {
                let (name, reading) = (self.record.pick(&DROPS), self.reading());
                let other = self.record.pick(&DROPS);
                self.gateway.logger.delete(other, &mut self.record)?;
                self.overwrite(name, reading)
            }
            5 => self.add_or_truncate(),
            6 => self.fill_in(),
            _ => self.add_to_linked(),
        }
    }

    fn overwrite(&mut self, name: &'static str, bytes: Vec<u8>) -> Result<()> {
        if self.record.one_in(3) {
            self.gateway.logger.rewrite("new.tmp", bytes, &mut self.record)?;
            return Ok(self.gateway.logger.rename("new.tmp", name, &mut self.record)?);
        }
        Ok(self.gateway.logger.rewrite(name, bytes, &mut self.record)?)
    }

    /// The kernel tells of its last rows, and no scan sees them. It takes two scans to know an emptied log for a new one.
    fn add_or_truncate(&mut self) -> Result<()> {
        let is_known = self.gateway.logger.files.contains_key(GROWING) && self.gateway.process.is_some();
        if self.gateway.logger.files.get(GROWING).is_some_and(|it| it.bytes == HEADER) {
            self.gateway.watch(false, &mut self.record);
        }
        self.add_to(GROWING)?;
        if is_known && self.record.one_in(2) {
            self.gateway.glance();
            self.gateway.logger.rewrite(GROWING, HEADER.to_vec(), &mut self.record)?;
            if self.record.one_in(2) {
                self.add_to(GROWING)?;
            }
        }
        Ok(())
    }

    fn add_to(&mut self, name: &'static str) -> Result<()> {
        let header = if self.gateway.logger.files.contains_key(name) { b"" } else { HEADER };
        let rows = self.rows(2);
        Ok(self.gateway.logger.append(name, &[header, &rows].concat(), &mut self.record)?)
    }

    /// It is closed between rows.
    fn fill_in(&mut self) -> Result<()> {
        let old = self.gateway.logger.files.get(FILLED).map_or(HEADER, |it| &it.bytes);
        let mut bytes = Vec::from_iter(old.iter().copied().take_while(|&byte| byte != self.padding));
        if self.record.one_in(8) {
            bytes = HEADER.to_vec();
        }
        bytes.extend(self.rows(1));
        bytes.resize(FILLED_BYTES, self.padding);
        Ok(self.gateway.logger.rewrite(FILLED, bytes, &mut self.record)?)
    }

    fn add_to_linked(&mut self) -> Result<()> {
        let is_new = !self.gateway.logger.files.contains_key(LINKED);
        self.add_to(LINKED)?;
        let folder = &self.gateway.logger.folder;
        Ok(if is_new { fs::hard_link(folder.join(LINKED), folder.join("current.csv")) } else { Ok(()) }?)
    }

    fn reading(&mut self) -> Reading {
        let reading = format!("18{:08},12.34", self.record.next_moment()).into_bytes();
        self.unseen.push(reading.clone());
        reading
    }

    fn rows(&mut self, count: usize) -> Vec<u8> {
        (0..count).flat_map(|_| [self.reading(), b"\n".to_vec()].concat()).collect()
    }

    fn finish(mut self) -> Result<Tally> {
        // Long enough for every file to be finished.
        (0..4).for_each(|_| self.settle());
        let trouble = self.gateway.trouble();
        ensure!(self.has_been_killed || trouble.is_empty(), "alarmed: with no fault, {trouble}");
        self.gateway.gather(false, &mut self.record);
        self.gateway.publish(Session::perfect(&self.record), &mut self.record);
        let mut reader = Oracle::new(&self.root.path().join("reader"))?;
        for (number, batch) in self.record.batches.iter().enumerate() {
            reader.take_batch(number, batch, &self.record)?;
        }
        let mut files = Vec::new();
        for name in reader.names.list(usize::MAX)?.into_iter().map(|it| it.name) {
            let bytes = reader.names.latest(&name)?.map(|it| bytes_of(&it, &self.record));
            files.push((name, bytes.unwrap_or_default()));
        }
        for reading in &self.seen {
            let names = files.iter().flat_map(|(name, bytes)| vec![name; count(reading, bytes)]);
            let names = Vec::from_iter(names);
            ensure!(!names.is_empty() || self.excused.contains(reading), "dropped: {:?}", text(reading));
            // A preallocated log that was finished, and so saved with its padding, is another file once it is filled further.
            let is_filled = names.iter().all(|it| it.starts_with("level.") || it.starts_with("level~"));
            ensure!(names.len() <= 1 || is_filled, "twice: {:?} is in {names:?}", text(reading));
            ensure!(names.iter().all(|it| *it != "current.csv"), "misnamed: {LINKED} is saved as its link");
        }
        Ok(Tally { histories: 1, reads: files.len() as u64, ..Tally::default() })
    }
}

fn count(reading: &[u8], bytes: &[u8]) -> usize {
    bytes.windows(reading.len()).filter(|it| *it == reading).count()
}
