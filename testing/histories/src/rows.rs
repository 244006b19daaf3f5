//! A history of real loggers, in which all that is listed under the station must have each row once.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, ensure};
use tempfile::TempDir;

use crate::gateway::{FINISHED_AFTER, Gateway, Image};
use crate::loggers::{Loggers, Row, STATE, Sightings, rows_of};
use crate::oracle::{Oracle, Tally};
use crate::promises::{self, Listing, text};
use crate::publish::Session;
use crate::record::{Record, brief};

const STEPS: std::ops::Range<u32> = 20..140;
const LOOK_INTERVAL: Duration = Duration::from_secs(5);
/// A file may need a look to be found, one to hold still, and one more if it has been moved as well.
const LOOKS_IN_PEACE: usize = 4;

pub struct Station {
    record: Record,
    oracle: Oracle,
    gateway: Gateway,
    images: Vec<Image>,
    /// What was last read, and the sizes of page in which that has been listed. It holds until a batch arrives.
    last_read: Option<(Rc<Listing>, BTreeSet<usize>)>,
    deletes: bool,
    swaps_cards: bool,
    root: TempDir,
}

impl Station {
    pub fn play(mut record: Record) -> Result<Tally> {
        let root = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir())?;
        let (deletes, swaps_cards) = (record.one_in(4) || record.is_deleting, record.one_in(2));
        (record.ledger.are_logs_declared, record.ledger.may_lose_its_card) = (record.one_in(4), swaps_cards);
        let declared = record.ledger.are_logs_declared;
        record.tell(format_args!("deletes: {deletes}, swaps cards: {swaps_cards}, declared: {declared}"));
        let gateway = Gateway::new(root.path(), Image::default(), deletes, &mut record)?;
        let oracle = Oracle::new(&root.path().join("catalog"))?;
        let mut station =
            Self { record, oracle, gateway, images: Vec::new(), last_read: None, deletes, swaps_cards, root };
        for _ in 0..station.record.dice.u32(STEPS) {
            station.step()?;
        }
        station.loggers().end_rows()?;
        station.look_in_peace(true)?;
        crate::lazy::compare_lazy_reads(&mut station.record, &mut station.oracle.tally)?;
        Ok(Tally { histories: 1, gatherings: station.record.gatherings, ..station.oracle.tally })
    }

    fn step(&mut self) -> Result<()> {
        // A gateway may stay off while its loggers go on.
        if self.record.one_in(3) {
            self.gateway.boot(&mut self.record)?;
        }
        match self.record.dice.u32(..100) {
            0..30 => self.loggers().act()?,
            30..55 => self.loggers().act().map(|()| self.look(LOOK_INTERVAL))?,
            55..57 => self.rotate_by_a_slow_copy()?,
            57..60 => self.pause()?,
            60..62 => self.correct()?,
            62..76 => self.leave_in_peace()?,
            76..82 => self.send_some()?,
            82..92 => self.harm()?,
            _ if self.swaps_cards => self.swap_cards()?,
            _ => {}
        }
        Ok(())
    }

    fn loggers(&mut self) -> Loggers<'_> {
        Loggers { folder: &mut self.gateway.logger, record: &mut self.record }
    }

    /// The loggers may write in the middle of it, or a kill end it.
    fn look(&mut self, after: Duration) {
        self.gateway.now += after;
        self.gateway.is_packer_behind = true;
        self.gateway.watch(self.record.one_in(4), &mut self.record);
        self.gateway.is_packer_behind = false;
        if self.gateway.process.is_none() {
            self.note_crash();
            self.note_stop();
        }
    }

    /// A look comes between the copying and the truncation.
    fn rotate_by_a_slow_copy(&mut self) -> Result<()> {
        // The watcher would delete the log while it is copied, which leaves two files.
        if self.deletes {
            return Ok(());
        }
        self.loggers().end_rows()?;
        self.loggers().copy_log()?;
        self.gateway.now += LOOK_INTERVAL;
        self.gateway.watch(false, &mut self.record);
        self.loggers().empty_copied_log()?;
        if self.record.one_in(3) {
            self.harm()?;
        }
        self.leave_in_peace()
    }

    fn correct(&mut self) -> Result<()> {
        self.loggers().end_rows()?;
        self.leave_in_peace()?;
        self.loggers().correct()?;
        self.leave_in_peace()
    }

    /// For long enough that every file is finished.
    fn pause(&mut self) -> Result<()> {
        self.loggers().end_rows()?;
        for _ in 0..2 {
            self.gateway.now += FINISHED_AFTER;
            self.gateway.watch(false, &mut self.record);
        }
        Ok(())
    }

    /// What a card has not sent is lost with it, so one that may be changed sends all.
    fn leave_in_peace(&mut self) -> Result<()> {
        let publishes = self.swaps_cards || self.record.one_in(2);
        self.look_in_peace(publishes)
    }

    fn look_in_peace(&mut self, publishes: bool) -> Result<()> {
        self.gateway.boot(&mut self.record)?;
        self.record.tell(format_args!("-- peace"));
        self.record.ledger.witness(&mut self.gateway.logger);
        for _ in 0..LOOKS_IN_PEACE {
            self.gateway.now += LOOK_INTERVAL;
            self.gateway.watch(false, &mut self.record);
        }
        if publishes {
            self.gateway.gather(false, &mut self.record);
            self.gateway.publish(Session::perfect(&self.record), &mut self.record);
            self.check_rows()?;
        }
        // No logger leaves a row half written until its file is finished.
        Ok(self.loggers().end_rows()?)
    }

    /// Over a link that may drop. What has arrived may lack rows, but must have only whole ones.
    fn send_some(&mut self) -> Result<()> {
        let record = &mut self.record;
        self.gateway.gather(false, record);
        let (is_newest_first, drops_after) = (record.one_in(2), Some(record.dice.usize(..4)));
        self.gateway.publish(Session { is_newest_first, drops_after, ..Session::perfect(record) }, record);
        self.read_all().map(drop)
    }

    fn harm(&mut self) -> Result<()> {
        let fault = self.record.pick(&["a kill", "a kill", "a power cut"]);
        self.record.tell(format_args!("{fault}"));
        if self.gateway.process.take().is_some_and(|it| it.is_packing()) {
            self.note_crash();
        }
        if fault == "a power cut" {
            self.note_crash();
            self.gateway.disk.crash(self.record.dice.u64(..));
            self.gateway.lose_unsynced_cursors()?;
        }
        self.note_stop();
        Ok(())
    }

    fn note_crash(&mut self) {
        self.record.ledger.has_crashed = true;
        self.record
            .ledger
            .crashed_on
            .extend(self.gateway.logger.files.values().flat_map(|it| rows_of(&it.bytes)));
    }

    /// The files that it had open are closed.
    fn note_stop(&mut self) {
        self.record.ledger.moved_out.clear();
        self.gateway.logger.files.values_mut().for_each(|file| file.sightings.is_open = false);
    }

    fn swap_cards(&mut self) -> Result<()> {
        self.loggers().end_rows()?;
        let (record, present) = (&mut self.record, self.gateway.image());
        let earlier = record.dice.choice(&self.images).cloned().unwrap_or_default();
        let deed = record.pick(&["image", "image", "image", "wipe", "restore", "restore all"]);
        record.tell(format_args!("{deed}"));
        let mut image = match deed {
            "image" => {
                self.images.push(present);
                return Ok(());
            }
            "wipe" => Image { files: present.files, ..Image::default() },
            "restore" => Image { files: present.files, ..earlier },
            _ => {
                present.files.iter().for_each(|(name, file)| record.ledger.note_leaving(name, file));
                earlier
            }
        };
        image.files.values_mut().for_each(|file| file.sightings = Sightings::default());
        record.ledger.is_past_unknown = true;
        self.gateway = Gateway::new(self.root.path(), image, self.deletes, record)?;
        self.note_stop();
        Ok(())
    }

    fn read_all(&mut self) -> Result<Rc<Listing>> {
        if self.oracle.take_new(&mut self.record)? {
            self.last_read = None;
        }
        let page = self.record.pick(&[1, 3, 1000]);
        let Some((listing, pages)) = &mut self.last_read else {
            let arrived = self.record.published().collect();
            let listing = Rc::new(promises::check(&self.oracle, page, &arrived, &self.record)?);
            self.last_read = Some((listing.clone(), [page].into()));
            return Ok(listing);
        };
        if pages.insert(page) {
            let names = self.oracle.names.list(page)?.into_iter().map(|it| it.name);
            ensure!(names.eq(listing.keys().cloned()), "paged: pages of {page} list other names");
        }
        Ok(listing.clone())
    }

    /// What is owed beyond the promises, once the gateway has been left in peace.
    fn check_rows(&mut self) -> Result<()> {
        let (files, mut places) = (self.read_all()?, BTreeMap::<&Row, Vec<&str>>::new());
        let (ledger, tally) = (&self.record.ledger, &mut self.oracle.tally);
        for (name, file) in files.iter() {
            file.rows.iter().for_each(|row| places.entry(row).or_default().push(name));
        }
        if let Some(row) = ledger.owed.iter().find(|row| !places.contains_key(row)) {
            anyhow::bail!("missing: no listed file has the row {:?}", text(row));
        }
        let doubled = places.iter().filter(|(row, names)| names.len() > ledger.written[**row]);
        for (row, names) in doubled.filter(|_| !self.record.goes_past_doubles) {
            let is_the_loggers =
                ledger.rewritten.contains(*row) && !names.iter().any(|name| name.contains('~'));
            ensure!(
                is_the_loggers || names.iter().any(|name| files[*name].warns),
                "twice: with no warning, {names:?} have the row {:?}",
                text(row)
            );
            ensure!(
                ledger.is_past_unknown || ledger.crashed_on.contains(*row) || ledger.rewritten.contains(*row),
                "twice: though the gateway had the proof, {names:?} have the row {:?}",
                text(row)
            );
        }
        for (name, file) in files.iter().filter(|(_, it)| it.warns) {
            // The file that it shares them with may be the start of one that has since been overwritten.
            let is_shared = |row: &Row| places[row].len() > 1 || ledger.overwritten.contains(row);
            ensure!(file.rows.iter().any(is_shared), "{name}: false alarm: it shares no row");
            tally.sharing_rows += 1;
        }
        // Each of the logger's files reads as it is, under its own name.
        for (&name, file) in &self.gateway.logger.files {
            let is_right = files.get(name).is_some_and(|it| it.rows == rows_of(&file.bytes));
            ensure!(is_right || ledger.is_past_unknown, "{name}: stale: it has {}", brief(&file.bytes));
        }
        let states =
            files.keys().filter(|name| name.starts_with(STATE.split('.').next().unwrap_or(STATE))).count();
        ensure!(
            states <= 1 || self.deletes || ledger.has_crashed || ledger.is_past_unknown,
            "{STATE}: cluttered: it is listed {states} times"
        );
        tally.reads += files.len() as u64;
        tally.aside += files.keys().filter(|name| name.contains('~')).count() as u64;
        Ok(())
    }
}
