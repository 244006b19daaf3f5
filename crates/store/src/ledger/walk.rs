//! Following chains of batches through runs and rows.

use std::ops::Range;

use blindmesh_seal::{BatchId, MachineId};

use super::Ledger;
use crate::index::rows::Row;
use crate::{Result, Run, Shelf};

/// Parts of a producer's runs: an index into the runs, and positions within that run.
pub(crate) type Parts = Vec<(usize, Range<u64>)>;

impl Ledger {
    /// The listed batches that cover a position. Each run that covers it has exactly one.
    pub fn covering(&self, producer: MachineId, position: u64) -> Result<Vec<Row>> {
        let expected =
            self.runs(Shelf::Listed, producer).overlapping(position..position.saturating_add(1)).count();
        let rows = self
            .rows_after(producer, position)
            .filter(|row| !matches!(row, Ok(row) if row.batch.first > position));
        let rows: Vec<Row> = rows.take(expected).collect::<Result<_>>()?;
        if rows.len() == expected { Ok(rows) } else { Err(self.index.distrust("a run has no row")) }
    }

    /// The parts of my runs on the chain behind a claim's tip, newest first.
    pub fn cover(&self, shelf: Shelf, producer: MachineId, claim: &Run) -> Result<Option<Parts>> {
        let runs = self.runs(shelf, producer);
        let mut next = self.run_of(shelf, producer, claim.end, claim.tip)?;
        if next.is_none() {
            return Ok(None);
        }
        let (mut parts, mut end) = (Vec::new(), claim.end);
        while let Some(index) = next.filter(|_| claim.start < end) {
            let run = runs.as_slice()[index];
            parts.push((index, run.start.max(claim.start)..end));
            end = run.start;
            next = run.base.filter(|_| claim.start < end).and_then(|base| runs.with_tip(end, base));
        }
        Ok(Some(parts))
    }

    /// Up to `max` batches that overlap `positions` on the chain behind a run's tip.
    pub fn chain(
        &self,
        shelf: Shelf,
        producer: MachineId,
        tip: &Run,
        positions: Range<u64>,
        newest_first: bool,
        max: usize,
    ) -> Result<Vec<Row>> {
        let mut parts =
            self.cover(shelf, producer, &Run { start: positions.start, ..*tip })?.unwrap_or_default();
        if !newest_first {
            parts.reverse();
        }
        let mut rows = Vec::new();
        for (run, part) in parts {
            let part = part.start..part.end.min(positions.end);
            if part.is_empty() || rows.len() == max {
                continue;
            }
            let mut row =
                self.member(shelf, producer, run, if newest_first { part.end - 1 } else { part.start })?;
            let mut later = None;
            loop {
                rows.push(row);
                let last =
                    if newest_first { row.batch.first <= part.start } else { row.batch.end() >= part.end };
                if last || rows.len() == max {
                    break;
                }
                row = if newest_first {
                    self.parent(&row)?
                } else {
                    let later = later.get_or_insert_with(|| self.rows_after(producer, row.batch.end()));
                    self.child_among(later, shelf, &row)?
                };
            }
        }
        Ok(rows)
    }

    /// The run that holds the batch with this end and id, if it is on the shelf.
    pub fn run_of(&self, shelf: Shelf, producer: MachineId, end: u64, id: BatchId) -> Result<Option<usize>> {
        let runs = self.runs(shelf, producer);
        if let Some(run) = runs.with_tip(end, id) {
            return Ok(Some(run));
        }
        if !runs.as_slice().iter().any(|run| run.start < end && end < run.end) {
            return Ok(None);
        }
        let row = self.row_ending(producer, end, id)?.filter(|row| row.is_on(shelf));
        row.map(|row| self.locate(shelf, row)).transpose()
    }

    /// The run that a shelved batch is in. Where runs lie side by side, this walks forward until only
    /// one of them is left.
    pub(super) fn locate(&self, shelf: Shelf, mut row: Row) -> Result<usize> {
        let runs = self.runs(shelf, row.batch.producer);
        let mut candidates: Vec<usize> = runs.overlapping(row.batch.first..row.batch.first + 1).collect();
        loop {
            candidates.retain(|&run| runs.as_slice()[run].end >= row.batch.end());
            match (runs.with_tip(row.batch.end(), row.batch.id), &candidates[..]) {
                (Some(run), _) | (None, &[run]) => return Ok(run),
                (None, []) => return Err(self.index.distrust("a row is in no run")),
                (None, _) => row = self.child(shelf, &row)?,
            }
        }
    }

    /// A run's batch at a position.
    fn member(&self, shelf: Shelf, producer: MachineId, run: usize, position: u64) -> Result<Row> {
        for row in self.covering(producer, position)? {
            if row.is_on(shelf) && self.locate(shelf, row)? == run {
                return Ok(row);
            }
        }
        Err(self.broken_chain())
    }

    /// The batch before one that does not start its run.
    fn parent(&self, row: &Row) -> Result<Row> {
        let prev = row.filed.prev.ok_or_else(|| self.broken_chain())?;
        self.row_ending(row.batch.producer, row.batch.first, prev)?.ok_or_else(|| self.broken_chain())
    }

    /// The batch after one that does not end its run.
    fn child(&self, shelf: Shelf, row: &Row) -> Result<Row> {
        self.child_among(self.rows_after(row.batch.producer, row.batch.end()), shelf, row)
    }

    /// The same, from rows that are in the order of their ends. So one scan serves a whole run.
    fn child_among(
        &self,
        mut later: impl Iterator<Item = Result<Row>>,
        shelf: Shelf,
        row: &Row,
    ) -> Result<Row> {
        let follows = |next: &Row| {
            next.batch.first == row.batch.end() && next.filed.prev == Some(row.batch.id) && next.is_on(shelf)
        };
        later.find(|next| next.as_ref().map_or(true, follows)).unwrap_or_else(|| Err(self.broken_chain()))
    }

    fn broken_chain(&self) -> crate::Error {
        self.index.distrust("a run's rows do not form a chain")
    }
}
