//! Keeping what a pinned delta rests on, which may have another name.

use std::sync::Arc;

use blindmesh_seal::{MachineId, ObjectId};

use super::keeper::Stop;
use super::{Pins, Scope};
use crate::resolve::layout::Lookup;

/// A base is noted as a growing file is, under a number that is made from its id.
pub(super) fn number_of(base: ObjectId) -> u64 {
    u64::from_le_bytes(*base.as_bytes().first_chunk().expect("an id has 32 bytes"))
}

impl Pins {
    /// Has a base kept under its delta's name, whether the walk has passed it over or it is still to arrive.
    /// Only this walk's own note shows that it is seen to. An earlier walk may have left it half fetched.
    pub(super) async fn keep_base(
        &self,
        scope: &Arc<Scope>,
        producer: MachineId,
        base: ObjectId,
        name: String,
    ) -> Result<(), Stop> {
        if self
            .within(scope, move |shelves| shelves.names_of(producer, number_of(base)))
            .await?
            .contains(&name)
        {
            return Ok(());
        }
        self.indexer.catch_up().await?;
        let (places, ours) =
            (self.indexer.query(move |snapshot, _| snapshot.places(&base)).await?, scope.clone());
        self.within(scope, move |shelves| {
            let mut batches =
                places.iter().map(|(batch, _)| batch).filter(|batch| batch.producer == producer);
            batches.try_for_each(|batch| shelves.owe(&ours, batch))?;
            shelves.put_file(producer, number_of(base), &name)
        })
        .await
    }
}
