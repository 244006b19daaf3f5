//! Whether a laptop that keeps every byte holds all that it lists.

use blindmesh_seal::BatchRef;
use blindmesh_store::Cursor;

use super::heard_if_enough;
use super::keeper::ARRIVALS_AT_ONCE;
use crate::guest::is_in_scope;
use crate::tasks::blocking;
use crate::{Error, Reader, Result, Store};

impl Reader {
    /// Fails if this laptop is to keep every byte, and lacks some that an archive may have.
    ///
    /// A roll call lists batches through any archive, but bodies come only from those that the laptop follows.
    pub async fn expect_all_held(&self) -> Result<()> {
        let (store, network) = (&self.parts.store, &self.parts.pins.network);
        if !store.keeps_all() {
            return Ok(());
        }
        let ours = store.clone();
        let mut lacking = blocking(move || unheld(&*ours)).await?;
        if !lacking.is_empty() {
            network.sync().await;
        }
        let has_heard_enough = heard_if_enough(&network.reach()).is_some();
        lacking.retain(|batch| !store.is_held(batch) && (!has_heard_enough || store.copies(batch) > 0));
        match lacking.iter().map(|batch| u64::from(batch.count)).sum() {
            0 => Ok(()),
            objects => Err(Error::NotAllHeld { objects }),
        }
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
