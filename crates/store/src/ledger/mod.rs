//! Which batches are here: their rows in the index, and each producer's runs in memory.
//!
//! Every change goes through [`Ledger::update`], which keeps the two in step. They check each other:
//! if the rows do not bear out the runs, the index is rebuilt.

mod ids;
mod twins;
mod walk;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use blindmesh_seal::{BatchId, BatchRef, MAX_POSITION, MachineId, life_of};
use minicbor::{Decode, Encode};

use crate::index::Index;
use crate::index::rows::{PRODUCER_PREFIX_BYTES, Place, Row, Tag, at_most};
use crate::lives::Lives;
use crate::log::LogName;
use crate::run::Runs;
use crate::{Layers, Result, Run, Shelf};

static NOTHING: Shelved = Shelved { runs: Runs::EMPTY, objects: 0, rivals: None };

pub(crate) struct Ledger {
    pub index: Index,
    pub ids: ids::Ids,
    producers: BTreeMap<MachineId, [Shelved; 2]>,
    /// Producers whose runs have changed since they were last put in the index.
    unsaved: BTreeSet<MachineId>,
    /// Producers whose held runs have changed since they were last reported.
    pub unreported: BTreeSet<MachineId>,
    /// The lives of what has come or ceased to be held since the last commit began.
    pub unnoted: BTreeMap<MachineId, Lives>,
}

/// What one producer has on one shelf.
#[derive(Clone, Default, Encode, Decode)]
struct Shelved {
    #[n(0)]
    runs: Runs,
    #[cbor(n(1), decode_with = "at_most::<_, _, MAX_POSITION>")]
    objects: u64,
    /// Its layers above 0. Earlier builds did not count them.
    #[n(2)]
    rivals: Option<Layers>,
}

impl Ledger {
    /// Takes the runs from the index's last checkpoint.
    pub fn load(index: Index) -> Result<Self> {
        let producers: BTreeMap<_, [Shelved; 2]> =
            index.values(Tag::Producer.key(&[])).collect::<Result<_>>()?;
        if !producers.values().flatten().all(|shelved| shelved.runs.are_possible()) {
            return Err(index.distrust("a producer's runs are empty, or out of order"));
        }
        let mut ledger = Self {
            ids: ids::Ids::load(&index)?,
            index,
            producers,
            unsaved: BTreeSet::new(),
            unreported: BTreeSet::new(),
            unnoted: BTreeMap::new(),
        };
        for producer in Vec::from_iter(ledger.producers()) {
            ledger.count_earlier_rivals(Shelf::Listed, producer)?;
            ledger.count_earlier_rivals(Shelf::Held, producer)?;
            // An earlier build noted no lives, and a log that loses its end loses a tip.
            for run in ledger.runs(Shelf::Held, producer).as_slice().to_vec() {
                if let Some(tip) = ledger.row_ending(producer, run.end, run.tip)? {
                    ledger.note_life(&tip);
                }
            }
        }
        Ok(ledger)
    }

    /// Puts the runs that have changed into the index, for its next checkpoint.
    pub fn save(&mut self) {
        for producer in std::mem::take(&mut self.unsaved) {
            let key = Tag::Producer.key(&[producer.as_bytes()]);
            match self.producers.get(&producer) {
                Some(shelves) => self.index.set(key, &(producer, shelves.clone())),
                None => self.index.delete(key),
            }
        }
    }

    pub fn producers(&self) -> impl Iterator<Item = MachineId> {
        self.producers.keys().copied()
    }

    pub fn runs(&self, shelf: Shelf, producer: MachineId) -> &Runs {
        &self.shelved(shelf, producer).runs
    }

    pub fn objects(&self, shelf: Shelf, producer: MachineId) -> u64 {
        self.shelved(shelf, producer).objects
    }

    /// The layers of a shelf, as far as `runs` have them. Those are its runs, now or a while ago.
    pub fn layers(&self, shelf: Shelf, producer: MachineId, runs: &[Run]) -> Layers {
        Layers::of(runs, self.shelved(shelf, producer).rivals.as_ref())
    }

    pub fn row(&self, batch: &BatchRef) -> Result<Option<Row>> {
        Ok(self.row_ending(batch.producer, batch.end(), batch.id)?.filter(|row| row.batch == *batch))
    }

    /// The row of a batch that something else in the index has named.
    pub fn named_row(&self, batch: &BatchRef) -> Result<Row> {
        self.row(batch)?.ok_or_else(|| self.index.distrust("a row names a batch that has none"))
    }

    /// A producer's rows that end after a position, by their ends.
    pub fn rows_after(&self, producer: MachineId, position: u64) -> impl Iterator<Item = Result<Row>> {
        let from = Tag::Batch.key(&[producer.as_bytes(), &position.saturating_add(1).to_be_bytes()]);
        self.index.scan(from, PRODUCER_PREFIX_BYTES).map(|row| {
            let (key, filed) = row?;
            Row::parse(&key, filed).ok_or_else(|| self.index.distrust("a key is malformed"))
        })
    }

    /// The rows at and after a place, in the order in which they were written.
    pub fn rows_from(&self, place: Place) -> impl Iterator<Item = Result<Row>> {
        self.index.scan(place.key(), 1).map(|alias| self.named_row(&alias?.1))
    }

    /// The rows of the batches that begin within a stretch of one segment.
    pub fn rows_between(&self, log: LogName, offsets: Range<u64>) -> Result<Vec<Row>> {
        let end = Place { log, offset: offsets.end };
        let rows = self.rows_from(Place { log, offset: offsets.start });
        rows.take_while(|row| !matches!(row, Ok(row) if row.filed.place >= end)).collect()
    }

    /// The same batches by their offsets. These lie side by side in the index, where their rows do not.
    pub fn placed_between(&self, log: LogName, offsets: Range<u64>) -> Result<Vec<(u64, BatchRef)>> {
        let prefix_len = Tag::Place.log_key(log).len();
        let aliases = self.index.scan(Place { log, offset: offsets.start }.key(), prefix_len).map(|alias| {
            let (key, batch) = alias?;
            let offset =
                key[prefix_len..].try_into().map_err(|_| self.index.distrust("a key is malformed"))?;
            Ok((u64::from_be_bytes(offset), batch))
        });
        aliases.take_while(|alias| !matches!(alias, Ok((offset, _)) if *offset >= offsets.end)).collect()
    }

    /// Replaces a batch's row, and moves the batch on or off each shelf to match.
    pub fn update(&mut self, old: Option<Row>, new: Option<Row>) -> Result<()> {
        let Some(row) = new.or(old).filter(|_| old != new) else { return Ok(()) };
        // Lookups are checked against the listed runs, so those change last.
        for shelf in [Shelf::Held, Shelf::Listed] {
            let is_on = |row: Option<Row>| row.is_some_and(|row| row.is_on(shelf));
            match (is_on(old), is_on(new)) {
                (false, true) => self.shelve(shelf, &row)?,
                (true, false) => self.unshelve(shelf, &row)?,
                _ => {}
            }
        }
        old.iter().flat_map(Row::aliases).for_each(|alias| self.index.delete(alias));
        new.iter().flat_map(Row::aliases).for_each(|alias| self.index.set(alias, &row.batch));
        if new.is_some() {
            self.index.set(Tag::Batch.key_of(&row.batch), &row.filed);
        } else {
            self.index.delete(Tag::Batch.key_of(&row.batch));
            self.index.delete(Tag::Twins.key_of(&row.batch));
            if self.runs(Shelf::Listed, row.batch.producer).as_slice().is_empty() {
                self.producers.remove(&row.batch.producer);
            }
        }
        Ok(())
    }

    fn shelve(&mut self, shelf: Shelf, row: &Row) -> Result<()> {
        let beside = self.beside(shelf, row)?;
        let fork = self.fork_before(shelf, row)?;
        let shelved = self.shelved_mut(shelf, row.batch.producer);
        if let Some((run, parent)) = fork {
            shelved.runs.split(run, row.batch.first, parent);
        }
        shelved.runs.add(row.run());
        shelved.objects += if row.is_account() { 0 } else { beside.only_here };
        let all = &beside.others | &beside.own;
        shelved.rivals.get_or_insert_default().count_rivals(row.batch.positions(), &all);
        if shelf == Shelf::Held {
            self.note_life(row);
        }
        Ok(())
    }

    fn note_life(&mut self, row: &Row) {
        let lives = self.unnoted.entry(row.batch.producer).or_default();
        lives.add((row.batch.positions(), life_of(row.filed.capsule)));
    }

    fn unshelve(&mut self, shelf: Shelf, row: &Row) -> Result<()> {
        let beside = self.beside(shelf, row)?;
        let run = self.locate(shelf, *row)?;
        let shelved = self.shelved_mut(shelf, row.batch.producer);
        shelved.runs.remove(run, row.run());
        shelved.objects = shelved.objects.saturating_sub(if row.is_account() { 0 } else { beside.only_here });
        shelved.rivals.get_or_insert_default().count_rivals(row.batch.positions(), &beside.others);
        // Its life may have been forgotten since it came, and is needed to tell it from whatever takes its place.
        if shelf == Shelf::Held {
            self.note_life(row);
        }
        Ok(())
    }

    /// If a new batch's parent lies inside a run: that run, and the parent.
    fn fork_before(&self, shelf: Shelf, row: &Row) -> Result<Option<(usize, BatchId)>> {
        let BatchRef { producer, first, .. } = row.batch;
        let is_inner = |parent: &BatchId| self.runs(shelf, producer).with_tip(first, *parent).is_none();
        let Some(parent) = row.filed.prev.filter(is_inner) else { return Ok(None) };
        Ok(self.run_of(shelf, producer, first, parent)?.map(|run| (run, parent)))
    }

    fn row_ending(&self, producer: MachineId, end: u64, id: BatchId) -> Result<Option<Row>> {
        let last = end.saturating_sub(1);
        if self.runs(Shelf::Listed, producer).overlapping(last..end).next().is_none() {
            return Ok(None);
        }
        let key = Tag::Batch.batch_key(producer, end, id);
        Ok(self.index.get(&key)?.and_then(|filed| Row::parse(&key, filed)))
    }

    fn shelved(&self, shelf: Shelf, producer: MachineId) -> &Shelved {
        self.producers.get(&producer).map_or(&NOTHING, |shelves| &shelves[shelf as usize])
    }

    fn shelved_mut(&mut self, shelf: Shelf, producer: MachineId) -> &mut Shelved {
        self.unsaved.insert(producer);
        if shelf == Shelf::Held {
            self.unreported.insert(producer);
        }
        &mut self.producers.entry(producer).or_default()[shelf as usize]
    }
}
