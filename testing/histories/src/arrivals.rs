//! A history whose objects arrive one by one, as four logs that overtake each other would bring them.
//!
//! The gateway sees all that its loggers do, so every row is owed. One reader lists the station after each arrival.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, ensure};
use tempfile::TempDir;

use crate::gateway::{Gateway, Image};
use crate::habits::{Habits, STATE};
use crate::loggers::{Row, rows_of};
use crate::oracle::{Oracle, Tally};
use crate::promises::{self, Listing, text};
use crate::publish::Session;
use crate::record::{Batch, Record};

const STEPS: std::ops::Range<u32> = 8..30;
const LOOK_INTERVAL: Duration = Duration::from_secs(5);
const LOOKS_IN_PEACE: usize = 5;
const LOGS: usize = 4;

pub struct Arrivals {
    record: Record,
    gateway: Gateway,
    cards: usize,
    root: TempDir,
}

impl Arrivals {
    pub fn play(mut record: Record) -> Result<Tally> {
        let root = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir())?;
        let gateway = Gateway::new(root.path(), Image::default(), false, &mut record)?;
        let mut history = Self { record, gateway, cards: 1, root };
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
                self.cards += 1;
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
        let (mut watching, mut fresh, mut arrived) = (watching?, fresh?, BTreeSet::new());
        for (number, batch) in self.order_of_arrival().iter().enumerate() {
            self.record.tell(format_args!("{:?} arrives", batch.objects));
            watching.take_batch(number, batch, &self.record)?;
            fresh.take_batch(number, batch, &self.record)?;
            arrived.extend(&batch.objects);
            promises::check(&watching, usize::MAX, &arrived, &self.record)?;
        }
        let list = |reader| promises::list(reader, usize::MAX, &self.record);
        let (listing, afresh) = (list(&watching)?, list(&fresh)?);
        let differs = |name: &&String| listing.get(*name) != afresh.get(*name);
        let name = listing.keys().chain(afresh.keys()).find(differs);
        ensure!(name.is_none(), "remembered: a reader that watched differs from a fresh one on {name:?}");
        self.check_counts(&fresh, &listing)?;
        Ok(Tally {
            histories: 1,
            reads: listing.len() as u64,
            aside: listing.keys().filter(|name| name.contains('~')).count() as u64,
            sharing_rows: listing.values().filter(|it| it.warns).count() as u64,
            ..Tally::default()
        })
    }

    /// Each row is listed as often as it was measured. It is more often only if a logger wrote it again, and less only in a fold.
    fn check_counts(&self, reader: &Oracle, listing: &Listing) -> Result<()> {
        let (ledger, mut places) = (&self.record.ledger, BTreeMap::<&Row, Vec<&String>>::new());
        for (name, file) in listing {
            file.rows.iter().for_each(|row| places.entry(row).or_default().push(name));
        }
        for (row, &count) in &ledger.written {
            let names = places.remove(row).unwrap_or_default();
            let said = || format!("{:?} was written {count} times, and is in {names:?}", text(row));
            let mut holders = self.record.objects.iter().filter(|it| rows_of(&it.bytes).contains(row));
            let is_folded = ledger.overwritten.contains(row)
                && holders.any(|it| reader.names.warns_of_a_guess(&it.label.name).unwrap_or(false));
            ensure!(names.len() >= count || is_folded, "missing: {}", said());
            let is_told =
                names.iter().any(|name| listing[*name].warns) || !names.iter().any(|name| name.contains('~'));
            ensure!(names.len() <= count || is_told, "twice: with no warning, {}", said());
            ensure!(names.len() <= count || ledger.rewritten.contains(row), "twice: {}", said());
        }
        for line in &ledger.unended {
            ensure!(
                listing.values().any(|it| it.bytes.ends_with(line)),
                "missing: the unended line {:?}",
                text(line)
            );
        }
        let states = listing.keys().filter(|name| name.starts_with("state")).count();
        ensure!(
            states <= self.cards,
            "{STATE}: cluttered: {} cards have listed it {states} times",
            self.cards
        );
        Ok(())
    }
}

pub fn look_in_peace(gateway: &mut Gateway, record: &mut Record) {
    for _ in 0..LOOKS_IN_PEACE {
        gateway.now += LOOK_INTERVAL;
        gateway.watch(false, record);
    }
}
