//! The agenda: rows that the store's owner keeps in the index, because they are too many for its memory.
//!
//! They are saved together with each checkpoint, and go when the index is rebuilt. So their owner must be able to make them again.

use minicbor::{Decode, Encode};

use super::Store;
use crate::Result;
use crate::index::rows::Tag;

impl Store {
    /// One row of the agenda.
    pub fn agenda_row<T: Encode<()> + for<'b> Decode<'b, ()>>(&self, key: &[u8]) -> Result<Option<T>> {
        self.ledger.index.get(&Tag::Agenda.key(&[key]))
    }

    /// The rows from this key on, in order, as far as they share its first byte.
    pub fn agenda_from<T: Encode<()> + for<'b> Decode<'b, ()>>(
        &self,
        key: &[u8],
    ) -> impl Iterator<Item = Result<T>> + use<'_, T> {
        self.ledger.index.scan(Tag::Agenda.key(&[key]), 2).map(|row| Ok(row?.1))
    }

    /// Sets a row, or with `None` deletes it.
    pub fn set_agenda_row<T: Encode<()> + for<'b> Decode<'b, ()>>(&mut self, key: &[u8], row: Option<&T>) {
        let (index, key) = (&mut self.ledger.index, Tag::Agenda.key(&[key]));
        match row {
            Some(row) => index.set(key, row),
            None => index.delete(key),
        }
        // Nothing else may be written for long, and the rows wait in memory until a commit.
        if index.pending_rows() >= self.options.checkpoint_rows {
            self.progress.wrote(0);
        }
    }
}
