//! Following batches in the order in which they came.

use blindmesh_seal::BatchRef;
use minicbor::{Decode, Encode};

use super::Store;
use crate::Result;
use crate::index::rows::Place;

/// The last arrival that a reader has seen. It can be kept across restarts and rebuilds of the
/// index. The default is before the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Cursor(#[n(0)] Option<Place>);

impl Store {
    /// Up to `max` listed batches that came after a cursor, and the cursor after them. A batch comes
    /// again when it gains its bodies. A cursor that is not [current](Self::is_current) starts over.
    pub fn arrivals(&self, after: Cursor, max: usize) -> Result<(Vec<BatchRef>, Cursor)> {
        if self.is_indexing() {
            // The cursor would pass batches that have yet to be found.
            return Err(crate::Error::Index);
        }
        let last = after.0.filter(|_| self.is_current(after));
        let from = last.map_or(Place::START, |place| Place { offset: place.offset + 1, ..place });
        let rows: Vec<_> = self.ledger.rows_from(from).take(max).collect::<Result<_>>()?;
        let cursor = Cursor(rows.last().map(|row| row.filed.place).or(last));
        Ok((rows.iter().map(|row| row.batch).collect(), cursor))
    }

    /// False if the place that a cursor names is gone: the store was wiped or rolled back, or has
    /// dropped that segment.
    pub fn is_current(&self, cursor: Cursor) -> bool {
        let extents = self.segments.extents();
        cursor.0.is_none_or(|place| extents.get(&place.log).is_some_and(|extent| place.offset < extent.size))
    }
}
