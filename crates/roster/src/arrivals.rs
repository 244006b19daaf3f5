//! A restatement's past, as it arrives: children first.
//!
//! A roster takes whatever the recovery key had seen, from anybody, and even if it is full. Each record names its parents
//! by their hashes, so in this order every one is known to be such a record at once, and can be kept until the rest has come.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_seal::{Heads, RecordId};
use bytes::Bytes;

use crate::past::Index;
use crate::{Deed, Error, Record, Roster};

/// Restatements that a roster lacks, and as much of their pasts as has come.
#[derive(Default)]
pub struct Arrivals(BTreeMap<RecordId, Record>);

impl Arrivals {
    /// Reads what [`Self::to_bytes`] wrote. What is damaged will be asked for again.
    pub fn from_bytes(roster: &Roster, file: &[u8]) -> Self {
        let records = Roster::split_bytes(file).filter_map(|bytes| Record::verify(roster.mesh(), bytes).ok());
        Self(records.map(|record| (record.id(), record)).collect())
    }

    /// In the layout of a roster's file.
    pub fn to_bytes(&self) -> Vec<u8> {
        Roster::with_file_parts(&Vec::from_iter(self.0.values().cloned()), |parts| parts.concat())
    }

    /// Takes a restatement, and gives its id.
    pub fn begin(&mut self, roster: &Roster, bytes: &[u8]) -> Result<RecordId, Error> {
        let record = Record::verify(roster.mesh(), bytes)?;
        if record.author() != roster.recovery_id() || !matches!(record.deed(), Deed::Restate { .. }) {
            return Err(Error::NotRecoveryKey);
        }
        let id = record.id();
        if !roster.contains(&id) {
            self.0.insert(id, record);
        }
        Ok(id)
    }

    /// The records that have to come next. None, once the restatement's whole past is here or in the roster.
    pub fn wanted(&self, roster: &Roster, restatement: RecordId) -> BTreeSet<RecordId> {
        self.walk(roster, restatement).1
    }

    /// Keeps those of these records, given children first, that the restatement had seen. Says whether any was new.
    pub fn add(&mut self, roster: &Roster, restatement: RecordId, records: &[Bytes]) -> Result<bool, Error> {
        let (mut wanted, before) = (self.wanted(roster, restatement), self.0.len());
        for bytes in records {
            if wanted.remove(&Record::id_of(roster.mesh(), bytes)?) {
                let record = Record::verify(roster.mesh(), bytes)?;
                wanted.extend(
                    record.parents().iter().filter(|id| !roster.contains(id) && !self.0.contains_key(id)),
                );
                self.0.insert(record.id(), record);
            }
        }
        Ok(self.0.len() > before)
    }

    /// The roster with a restatement of which nothing more is [wanted](Self::wanted).
    pub fn complete(&self, roster: &Roster, restatement: RecordId) -> Result<Roster, Error> {
        let mut grown = roster.clone();
        grown.extend(&self.walk(roster, restatement).0)?;
        Ok(grown)
    }

    /// Lets go of what the roster has. Says whether there was any.
    pub fn forget_known(&mut self, roster: &Roster) -> bool {
        self.0.extract_if(.., |id, _| roster.contains(id)).count() > 0
    }

    /// What has come of a record and its past, parents first, and the ids at which that ends.
    fn walk(&self, roster: &Roster, from: RecordId) -> (Vec<Record>, BTreeSet<RecordId>) {
        let (mut arrived, mut wanted, mut visited) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
        let mut steps = vec![(from, false)];
        while let Some((id, are_parents_done)) = steps.pop() {
            match self.0.get(&id) {
                _ if roster.contains(&id) => {}
                None => _ = wanted.insert(id),
                Some(record) if are_parents_done => arrived.push(record.clone()),
                Some(record) if visited.insert(id) => {
                    steps.push((id, true));
                    steps.extend(record.parents().iter().map(|parent| (parent, false)));
                }
                Some(_) => {}
            }
        }
        (arrived, wanted)
    }
}

impl Roster {
    /// Those of these records that a restatement had seen, and their past beyond `known`, children first.
    pub fn restated_past(
        &self,
        wanted: &[RecordId],
        known: &Heads,
    ) -> impl Iterator<Item = &Record> + use<'_> {
        let graph = self.graph();
        let restated = graph.closure(graph.restatements.iter().copied());
        let wanted = wanted.iter().filter_map(|id| graph.index(id)).filter(|&index| restated.contains(index));
        let past = graph.closure(wanted);
        let known = graph.closure(known.iter().filter_map(|id| graph.index(&id)));
        let is_sent = move |&index: &Index| past.contains(index) && !known.contains(index);
        (0..self.record_count()).rev().filter(is_sent).map(|index| graph.record(index))
    }
}
