//! Batches whose segment was found missing or cut short at a start. They count as damage until they are back.

use blindmesh_seal::{BatchRef, MachineId};

use super::Store;
use crate::index::rows::Tag;
use crate::log::LogName;
use crate::{Band, Layers, Result, Run, Shelf};

impl Store {
    /// The batches that went with their segment, and whose objects have not been stored again.
    pub fn lost(&self) -> Vec<BatchRef> {
        // What is left of a segment is read again, and may yet have them.
        if self.is_indexing() {
            return Vec::new();
        }
        let noted = self.ledger.index.values(Tag::Lost.key(&[])).map_while(Result::ok);
        noted.filter(|batch| !self.is_back(batch)).collect()
    }

    /// The positions that an archive has held, and holds no longer, whatever became of them.
    pub fn no_longer_held(&self) -> Vec<(MachineId, Band)> {
        self.once_held_beyond(|producer| self.runs(Shelf::Held, producer))
    }

    /// The same, of one producer.
    pub fn no_longer_held_of(&self, producer: MachineId) -> Layers {
        let ever_held = self.ever_held.as_ref().filter(|_| !self.is_indexing());
        ever_held.map(|it| it.lacking_of(producer, &self.layers(Shelf::Held, producer))).unwrap_or_default()
    }

    /// The positions that an archive has held, and that these runs do not have.
    pub fn once_held_beyond<'a>(&self, runs: impl Fn(MachineId) -> &'a [Run]) -> Vec<(MachineId, Band)> {
        let layers = |producer| self.ledger.layers(Shelf::Held, producer, runs(producer));
        self.ever_held.as_ref().filter(|_| !self.is_indexing()).map_or(Vec::new(), |it| it.lacking(layers))
    }

    /// How many different objects a shelf has at each of a producer's positions.
    pub fn layers(&self, shelf: Shelf, producer: MachineId) -> Layers {
        self.ledger.layers(shelf, producer, self.runs(shelf, producer))
    }

    /// Takes the batches of a segment that is not as the index knew it off the shelves.
    pub(super) fn lose_segment(&mut self, segment: LogName) -> Result<()> {
        let was_dropped = self.drops_segments() && !self.segments.extents().contains_key(&segment);
        if !was_dropped {
            tracing::warn!(%segment, "a file of stored objects is missing or cut short; an archive fetches them again from the others");
            for row in self.rows_in(segment)? {
                if row.is_on(self.owed_shelf()) || row.filed.bodies.is_damaged() {
                    self.ledger.index.set(Tag::Lost.key_of(&row.batch), &row.batch);
                }
            }
        }
        self.note_passed_over()?;
        self.forget_segment(segment)
    }

    /// The same as [`lost`](Self::lost), at the end of a scrub. Only an archive is sure to fetch them again, so any
    /// other store then forgets them.
    pub(super) fn report_lost(&mut self) -> Result<Vec<BatchRef>> {
        if self.is_indexing() {
            return Ok(Vec::new());
        }
        let lost = self.lost();
        for batch in self.ledger.index.values(Tag::Lost.key(&[])).collect::<Result<Vec<_>>>()? {
            if !self.options.keep_reader_seals || self.is_back(&batch) {
                self.ledger.index.delete(Tag::Lost.key_of(&batch));
                self.progress.corrected();
            }
        }
        Ok(lost)
    }

    /// An archive has signed for the bodies too, and a cut can take those and leave their batch listed.
    fn owed_shelf(&self) -> Shelf {
        if self.options.keep_reader_seals { Shelf::Held } else { Shelf::Listed }
    }

    /// Twins in other batches will do. So will the other side of a fork, but [`no_longer_held`](Self::no_longer_held) shows that.
    fn is_back(&self, batch: &BatchRef) -> bool {
        let runs = self.runs(self.owed_shelf(), batch.producer);
        let reach = |to: u64, run: &Run| if run.start <= to { to.max(run.end) } else { to };
        runs.iter().fold(batch.first, reach) >= batch.end()
    }
}
