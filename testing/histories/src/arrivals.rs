//! A history whose objects arrive one by one, as four logs that overtake each other would bring them.
//!
//! The gateway sees all that its loggers do, so every row is owed. One reader lists the station after each arrival.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;

use crate::gateway::{Gateway, Image};
use crate::habits::{Habits, STATE, readings_of};
use crate::loggers::Row;
use crate::oracle::{Oracle, Tally};
use crate::publish::Session;
use crate::record::{Batch, Record, index_of};

const STEPS: std::ops::Range<u32> = 8..30;
const LOOK_INTERVAL: Duration = Duration::from_secs(5);
const LOOKS_IN_PEACE: usize = 5;
const LOGS: usize = 4;

/// One listed file.
#[derive(Debug, PartialEq)]
struct Listed {
    rows: Vec<Row>,
    bytes: Vec<u8>,
    warns: bool,
}

type Listing = BTreeMap<String, Listed>;

pub struct Arrivals {
    record: Record,
    gateway: Gateway,
    root: TempDir,
}

impl Arrivals {
    pub fn play(mut record: Record) -> Result<Tally> {
        let root = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir())?;
        let gateway = Gateway::new(root.path(), Image::default(), false, &mut record)?;
        let mut history = Self { record, gateway, root };
        for _ in 0..history.record.dice.u32(STEPS) {
            history.step()?;
        }
        history.publish()?;
        let mut tally = history.deliver()?;
        crate::lazy::compare_lazy_reads(&mut history.record, &mut tally)?;
        Ok(tally)
    }

    fn step(&mut self) -> Result<()> {
        match self.record.dice.u32(..16) {
            0 => {
                self.record.tell(format_args!("a kill"));
                self.gateway.process = None;
            }
            1 => {
                self.publish()?;
                let files =
                    if self.record.one_in(2) { self.gateway.image().files } else { Default::default() };
                self.record.tell(format_args!("a new card, beside {} files", files.len()));
                let image = Image { files, ..Image::default() };
                self.gateway = Gateway::new(self.root.path(), image, false, &mut self.record)?;
            }
            _ => {}
        }
        self.gateway.boot(&mut self.record)?;
        look_in_peace(&mut self.gateway, &mut self.record);
        Habits { gateway: &mut self.gateway, record: &mut self.record }.act()?;
        look_in_peace(&mut self.gateway, &mut self.record);
        Ok(())
    }

    fn publish(&mut self) -> Result<()> {
        self.gateway.boot(&mut self.record)?;
        self.gateway.gather(false, &mut self.record);
        self.gateway.publish(Session::perfect(&self.record), &mut self.record);
        Ok(())
    }

    /// Each object is in any log. A log is sent from either end, and may wait for as long as the others take.
    fn order_of_arrival(&mut self) -> Vec<Batch> {
        let (mut logs, dice) = (Vec::from_iter((0..LOGS).map(|_| Vec::new())), &mut self.record.dice);
        for &Batch { era, first, ref objects } in &self.record.batches {
            for (first, &object) in (first..).zip(objects) {
                logs[dice.usize(..LOGS)].push(Batch { era, first, objects: vec![object] });
            }
        }
        logs.iter_mut().filter(|_| dice.bool()).for_each(|log| log.reverse());
        let mut order = Vec::new();
        while !logs.is_empty() {
            let at = dice.usize(..logs.len()).min(dice.usize(..logs.len()));
            order.extend(logs[at].pop());
            logs.retain(|log| !log.is_empty());
        }
        order
    }

    fn deliver(&mut self) -> Result<Tally> {
        let [watching, fresh] = ["watching", "fresh"].map(|name| Oracle::new(&self.root.path().join(name)));
        let (mut watching, mut fresh, mut arrived) = (watching?, fresh?, Vec::new());
        for (number, batch) in self.order_of_arrival().iter().enumerate() {
            self.record.tell(format_args!("{:?} arrives", batch.objects));
            watching.take_batch(number, batch, &self.record)?;
            fresh.take_batch(number, batch, &self.record)?;
            arrived.extend(&batch.objects);
            self.check_none_is_hidden(&watching, &arrived)?;
        }
        let (listing, afresh) = (self.list(&watching)?, self.list(&fresh)?);
        let differs = |name: &&String| listing.get(*name) != afresh.get(*name);
        let name = listing.keys().chain(afresh.keys()).find(differs);
        ensure!(name.is_none(), "remembered: a reader that watched differs from a fresh one on {name:?}");
        self.check_counts(&listing)?;
        Ok(Tally {
            histories: 1,
            reads: listing.len() as u64,
            aside: listing.keys().filter(|name| name.contains('~')).count() as u64,
            sharing_rows: listing.values().filter(|it| it.warns).count() as u64,
            ..Tally::default()
        })
    }

    fn list(&self, reader: &Oracle) -> Result<Listing> {
        let mut listing = Listing::new();
        for line in reader.names.list(usize::MAX)? {
            let answer = reader.names.latest(&line.name)?.context("listed, and not found")?;
            let (mut bytes, objects) = (Vec::new(), &self.record.objects);
            for (id, range) in answer.pieces.iter().filter_map(|(id, range)| Some(((*id)?, range))) {
                bytes.extend(&objects[index_of(&id)].bytes[range.start as usize..range.end as usize]);
            }
            let listed =
                Listed { rows: readings_of(&bytes), bytes, warns: line.shares_rows || answer.shares_rows };
            listing.insert(line.name, listed);
        }
        Ok(listing)
    }

    /// Each row that has arrived can be read in a listed file, even beside a gap. An overwritten state is warned of.
    fn check_none_is_hidden(&self, reader: &Oracle, arrived: &[usize]) -> Result<()> {
        let listing = self.list(reader)?;
        let objects = || arrived.iter().map(|&index| &self.record.objects[index]);
        let accounted = BTreeSet::from_iter(listing.values().flat_map(|it| it.rows.iter().cloned()));
        for object in objects().filter(|it| it.label.name != STATE) {
            let row = readings_of(&object.bytes).into_iter().find(|row| !accounted.contains(row));
            ensure!(row.is_none(), "hidden: {} had the row {:?}", object.label.name, row.map(text));
        }
        let mut states = objects().filter(|it| it.label.name == STATE).map(|it| &it.whole);
        let is_hidden = states.any(|state| listing.values().all(|it| it.bytes != *state));
        ensure!(!is_hidden || reader.names.warns_of_a_guess(STATE)?, "silent: a guess has hidden a {STATE}");
        Ok(())
    }

    /// Each row is listed as often as the loggers wrote it, and more often only with a warning.
    fn check_counts(&self, listing: &Listing) -> Result<()> {
        let mut places = BTreeMap::<&Row, Vec<&String>>::new();
        for (name, file) in listing {
            file.rows.iter().for_each(|row| places.entry(row).or_default().push(name));
        }
        for (row, &count) in &self.record.ledger.written {
            let names = places.remove(row).unwrap_or_default();
            let said = || format!("{:?} was written {count} times, and is in {names:?}", text(row.clone()));
            ensure!(names.len() >= count, "missing: {}", said());
            ensure!(
                names.len() == count || names.iter().any(|name| listing[*name].warns),
                "twice: {}",
                said()
            );
        }
        Ok(())
    }
}

pub fn look_in_peace(gateway: &mut Gateway, record: &mut Record) {
    for _ in 0..LOOKS_IN_PEACE {
        gateway.now += LOOK_INTERVAL;
        gateway.watch(false, record);
    }
}

fn text(row: Row) -> String {
    String::from_utf8_lossy(&row).into_owned()
}
