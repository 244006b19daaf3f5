//! Brings the copies of a row of autumn's repeated hour together.
//!
//! Each file places such a row by its own order. A copy that begins in the second pass cannot know that, and a record that
//! is written again looks like the second pass.

use std::collections::{HashMap, HashSet};

use crate::record::{AMBIGUOUS, Record};

/// No clock goes back by over two hours, so both passes lie within this.
const BOTH_PASSES_MICROS: i64 = 4 * 3_600_000_000;

/// One station's records, from its first in a repeated hour on.
#[derive(Default)]
pub struct Autumn(Vec<u8>);

impl Autumn {
    /// Whether a record comes too late to be held with the others.
    pub fn ends_before(&self, record: Record) -> bool {
        Record::first_of(&self.0).map(Record::key).is_some_and(|first| {
            let key = record.key();
            key.station != first.station
                || key.at > first.at + BOTH_PASSES_MICROS
                || self.0.len() >= super::MAX_GROUP_BYTES
        })
    }

    /// Says whether it has kept the record for now.
    pub fn holds(&mut self, record: Record) -> bool {
        let holds = !self.0.is_empty() || record.is(AMBIGUOUS);
        if holds {
            self.0.extend_from_slice(record.0);
        }
        holds
    }

    /// Gives up its records in the table's order, with the copies of each at one time.
    pub fn release(&mut self, is_numbered: impl Fn(Record) -> bool) -> Vec<Vec<u8>> {
        let held = std::mem::take(&mut self.0);
        // By identity, which is the same in both passes. Each list is in the order of time.
        let (mut copies, mut times) = (HashMap::<_, Vec<_>>::new(), HashSet::new());
        for record in Record::each_of(&held).filter(|it| it.is(AMBIGUOUS)) {
            copies.entry(record.id()).or_default().push(record);
            times.insert((record.file(), record.key().at));
        }
        let mut moves = HashMap::new();
        for copies in copies.values() {
            let (first, last) = (copies[0], copies[copies.len() - 1]);
            let (early, late) = copies.split_at(copies.partition_point(|it| it.key().at == first.key().at));
            let [in_early, in_late] =
                [early, late].map(|it| HashSet::<_>::from_iter(it.iter().map(|it| it.file())));
            let has_another_then = |file: &usize| times.contains(&(*file, first.key().at));
            if is_numbered(first) && !in_early.is_disjoint(&in_late) {
                moves.extend(late.iter().map(|it| (it.key(), first)));
            } else if is_numbered(first) || in_late.difference(&in_early).any(has_another_then) {
                // Equal rows with no numbers may be two readings, unless a file with both passes has only the later.
                moves.extend(
                    early.iter().filter(|it| !in_late.contains(&it.file())).map(|it| (it.key(), last)),
                );
            }
        }
        let place =
            |it: Record| it.at_time_of(*moves.get(&it.key()).filter(|to| to.id() == it.id()).unwrap_or(&it));
        let mut records = Vec::from_iter(Record::each_of(&held).map(place));
        records.sort_by_key(|it| Record(it).key());
        records
    }
}
