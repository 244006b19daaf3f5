//! Finding the objects at the positions that retractions name. No index leads from a position to a name.

use blindmesh_seal::{MAX_BATCH_OBJECTS, MAX_POSITION, MachineId};
use rusqlite::{OptionalExtension, params};

use super::{Object, Snapshot};
use crate::Result;

/// Differs between any two states of one catalog.
pub(crate) type Stamp = Option<(i64, [u8; 32], i64, Option<i64>)>;

impl Snapshot<'_> {
    /// Visits the objects at these positions of a station's producers, and perhaps a few others.
    pub fn objects_at(
        &self,
        station: &str,
        places: impl Iterator<Item = (MachineId, u64)>,
        visit: impl FnMut(Object) -> Result<bool>,
    ) -> Result<()> {
        let select = "SELECT ?2 + b.lead FROM producers p CROSS JOIN batches b ON b.producer = p.number
            WHERE p.id = ?1 AND b.first BETWEEN ?2 - ?3 AND ?2 AND b.first + b.count > ?2";
        let (mut select, mut ordinals) = (self.db.prepare_cached(select)?, Vec::<i64>::new());
        for (producer, position) in places {
            let place = params![producer.as_bytes(), position.min(MAX_POSITION), MAX_BATCH_OBJECTS];
            for ordinal in select.query_map(place, |row| row.get(0))? {
                ordinals.push(ordinal?);
            }
        }
        let clauses = "WHERE o.name > ?1 AND o.name < ?1 || char(1114111)
            AND +o.ordinal IN (SELECT value FROM json_each(?2))";
        self.objects(clauses, params![station, format!("{ordinals:?}")], visit)
    }

    /// It changes when a batch comes or opens, and when this machine saves something.
    pub fn stamp(&self) -> Result<Stamp> {
        let select = "SELECT number, id, (SELECT count(*) FROM batches WHERE sealed),
            (SELECT max(ordinal) FROM objects WHERE batch = 0) FROM batches ORDER BY number DESC LIMIT 1";
        Ok(self.db.prepare_cached(select)?.query_row([], |row| row.try_into()).optional()?)
    }
}
