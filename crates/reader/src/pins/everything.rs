//! Seeing that a laptop which keeps every byte holds all that it lists.

use std::collections::BTreeSet;

use blindmesh_seal::BatchRef;
use blindmesh_store::Cursor;
use blindmesh_sync::Reach;
use blindmesh_sync::limits::QUERY_RANGE_BYTES;
use futures_util::{StreamExt, stream};

use super::keeper::ARRIVALS_AT_ONCE;
use super::{Pins, heard_if_enough};
use crate::fetch::ranges::Ciphertext;
use crate::fetch::slices::cut;
use crate::fetch::window::read_ahead;
use crate::keys::guest::is_in_scope;
use crate::keys::seeds::{Effort, capsules_of};
use crate::tasks::blocking;
use crate::{Error, Reader, Result, Store};

/// About the memory that a piece takes beside its bytes.
const PIECE_BYTES: u64 = 4 << 10;

impl Reader {
    /// Fails if this laptop is to keep every byte, and lacks some that an archive may have.
    ///
    /// A roll call lists batches through any archive, but the node brings bodies only from those that it follows. The rest
    /// are fetched here, as a read fetches them.
    pub async fn expect_all_held(&self) -> Result<()> {
        let (store, network) = (&self.parts.store, &self.parts.pins.network);
        if !store.keeps_all() {
            return Ok(());
        }
        let ours = store.clone();
        let mut lacking = blocking(move || unheld(&*ours)).await?;
        if !lacking.is_empty() {
            network.sync().await;
            self.parts.pins.hold_what_no_followed_archive_has(&lacking).await?;
        }
        let has_heard_enough = heard_if_enough(&network.reach()).is_some();
        lacking.retain(|batch| !store.is_held(batch) && (!has_heard_enough || store.copies(batch) > 0));
        match lacking.iter().map(|batch| u64::from(batch.count)).sum() {
            0 => Ok(()),
            objects => Err(Error::NotAllHeld { objects }),
        }
    }
}

impl Pins {
    async fn hold_what_no_followed_archive_has(&self, batches: &[BatchRef]) -> Result<()> {
        let reach = self.network.reach().into_iter();
        let followed = Vec::from_iter(reach.filter(|(_, it)| *it == Reach::Followed).map(|(id, _)| id));
        // A producer's batches have the same keepers, so one failure is enough to wait for.
        let mut given_up = BTreeSet::new();
        for batch in batches {
            let is_wanted = !(given_up.contains(&batch.producer)
                || self.store.is_held(batch)
                || self.is_claimed_by(&followed, batch)
                || self.store.copies(batch) == 0);
            if is_wanted && self.fetch_and_hold(*batch).await.is_none() {
                given_up.insert(batch.producer);
            }
        }
        Ok(self.store.make_durable().await?)
    }

    /// The caller sees for itself what is still lacking, and a disk that fails raises its own alert.
    async fn fetch_and_hold(&self, reference: BatchRef) -> Option<()> {
        let store = self.store.clone();
        let begin = move || store.batch(&reference).and_then(|batch| Ok((store.gather(&batch)?, batch)));
        let (mut gathered, batch) = blocking(begin).await.ok()?;
        // A batch is held only once its capsules are here too. Opening them stores them, without their seals.
        self.capsules.open_afresh(capsules_of([&batch]), Effort::Thorough).await;
        let objects = (0..).zip(batch.items());
        let objects =
            objects.map(|(index, it)| Ciphertext { id: it.id, size: it.size, batch: reference, index });
        let ranges = self.ranges.clone();
        let pieces = Vec::from_iter(objects).into_iter().flat_map(|object| {
            cut(0..object.size, QUERY_RANGE_BYTES, QUERY_RANGE_BYTES).map(move |range| (object, range))
        });
        let fetches = stream::iter(pieces).map(move |(object, range)| {
            let ranges = ranges.clone();
            (range.end - range.start + PIECE_BYTES, async move { ranges.fetch(object, &range).await })
        });
        let share = self.ranges.window().share();
        let mut fetched = read_ahead(fetches, move || share.bytes()).boxed();
        while let Some(bytes) = fetched.next().await {
            let bytes = bytes?;
            gathered = blocking(move || gathered.append(&bytes).map(|()| gathered)).await.ok()?;
        }
        let store = self.store.clone();
        blocking(move || store.hold(&batch, gathered.into_bodies(&batch)?).ok()).await
    }
}

/// The listed batches whose bodies are not here, and that a read by name could want.
fn unheld(store: &dyn Store) -> Result<Vec<BatchRef>> {
    let (roster, mut cursor, mut found) = (store.roster(), Cursor::default(), Vec::new());
    loop {
        let (batches, next) = store.arrivals(cursor, ARRIVALS_AT_ONCE)?;
        if batches.is_empty() {
            return Ok(found);
        }
        found.extend(batches.into_iter().filter(|batch| {
            !(store.is_held(batch) || store.is_suspect(batch) || store.is_written_off(batch))
                && is_in_scope(&roster, store.id(), batch.producer)
                && store.batch(batch).is_ok_and(|it| it.objects() > 0)
        }));
        cursor = next;
    }
}
