//! Listing the objects that a node knows of, as a machine that reads no names sees them.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use blindmesh_roster::Roster;
use blindmesh_seal::{Batch, BatchRef, Item, MachineId, ObjectId};
use blindmesh_store::{self as store, Cut, Holdings, Shelf};
use serde::{Deserialize, Serialize};

use crate::driver::Driver;
use crate::local_store::LocalStore;
use crate::walk::{OutboxWalk, StoreWalk, if_intact};
use crate::{MachineName, Result, StationName};

/// An object in a listing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownObject {
    /// The hash of its ciphertext.
    pub id: ObjectId,
    /// The name of the machine that saved it.
    pub producer: MachineName,
    /// The folder that its name is in.
    pub station: StationName,
    /// The length of its payload, which is less than its plaintext's if that was packed.
    pub size: u64,
    /// Whether its ciphertext is on this machine.
    pub held: bool,
    /// Its live copies, as far as this machine knows.
    pub copies: usize,
    /// Whether its producer was removed without anyone vouching for it.
    pub suspect: bool,
}

/// A listing that is under way. Objects move from the outbox to the store, so it goes the same way.
pub struct Known {
    store: LocalStore,
    driver: Arc<Driver>,
    me: MachineId,
    outbox: Option<OutboxWalk>,
    /// The positions that were listed from the outbox.
    from_outbox: Vec<Range<u64>>,
    batches: Option<StoreWalk>,
    /// Whose batches are being listed, and what has been listed of those that may have twins.
    with_twins: (Option<MachineId>, BTreeSet<ObjectId>),
}

impl Known {
    pub(crate) fn new(store: LocalStore, driver: Arc<Driver>, me: MachineId) -> Self {
        let outbox = store.walk_outbox(0..u64::MAX);
        Self {
            store,
            driver,
            me,
            outbox,
            from_outbox: Vec::new(),
            batches: None,
            with_twins: Default::default(),
        }
    }

    /// Some more objects, possibly none, or `None` at the end.
    pub async fn next_page(&mut self) -> Result<Option<Vec<KnownObject>>> {
        if let Some(outbox) = &mut self.outbox
            && let Some(cut) = outbox.next().await?
        {
            return Ok(Some(self.list_cut(&cut)));
        }
        let walk = self.batches.get_or_insert_with(|| StoreWalk::new(&self.store));
        let Some(batches) = walk.next(&self.store).await? else { return Ok(None) };
        let mut page = Vec::new();
        for batch in batches {
            page.extend(self.list_batch(&batch).await?);
        }
        Ok(Some(page))
    }

    async fn list_batch(&mut self, batch: &Batch) -> Result<Vec<KnownObject>> {
        let (reference, producer) = (batch.reference(), batch.producer());
        if self.with_twins.0 != Some(producer) {
            self.with_twins = (Some(producer), BTreeSet::new());
        }
        let held_in_twins = self.store.read(|store| held_in_twins(store, &reference)).await?;
        let from_outbox = self.listed_from_outbox(batch).await?;
        let (held, copies, suspect) = self.driver.with_engine(|engine, now| {
            let held = engine.holdings().contains(Shelf::Held, &reference);
            (held, engine.copies(now, &reference), engine.is_suspect(&reference))
        });
        let (roster, mut objects) = (self.driver.roster(), Vec::new());
        for (position, item) in (batch.first()..).zip(batch.items()) {
            let is_repeat = held_in_twins.is_some() && !self.with_twins.1.insert(item.id);
            if !is_repeat && !from_outbox.contains(&position) {
                let held = held || held_in_twins.as_ref().is_some_and(|ids| ids.contains(&item.id));
                objects.push(KnownObject {
                    held,
                    copies,
                    suspect,
                    ..KnownObject::new(item, &roster, producer)
                });
            }
        }
        Ok(objects)
    }

    /// A position that was listed from the outbox is the same object, unless the outbox shows a fork.
    async fn listed_from_outbox(&self, batch: &Batch) -> Result<BTreeSet<u64>> {
        if batch.producer() != self.me {
            return Ok(BTreeSet::new());
        }
        let shift = self.driver.with_engine(|engine, _| engine.outbox_shift(batch.priority()));
        let positions = batch.first().saturating_sub_signed(shift)..batch.end().saturating_sub_signed(shift);
        let is_listed = |at: &u64| self.from_outbox.iter().any(|run| run.contains(at));
        let mut listed: BTreeSet<_> =
            positions.clone().filter(is_listed).map(|at| at.saturating_add_signed(shift)).collect();
        if !listed.is_empty()
            && let Some(mut outbox) = self.store.walk_outbox(positions)
        {
            let in_batch: BTreeSet<_> = (batch.first()..).zip(batch.items().map(|item| item.id)).collect();
            while let Some(cut) = outbox.next().await? {
                for (position, item) in
                    cut.positions().map(|at| at.saturating_add_signed(shift)).zip(&cut.draft.items)
                {
                    if !in_batch.contains(&(position, item.id)) {
                        listed.remove(&position);
                    }
                }
            }
        }
        Ok(listed)
    }

    fn list_cut(&mut self, cut: &Cut) -> Vec<KnownObject> {
        let positions = cut.positions();
        match self.from_outbox.last_mut() {
            Some(last) if last.end == positions.start => last.end = positions.end,
            _ => self.from_outbox.push(positions),
        }
        let (roster, producer) = (self.driver.roster(), self.me);
        let list = |item| KnownObject { held: true, ..KnownObject::new(item, &roster, producer) };
        cut.draft.items.iter().map(|item| list(item.as_item())).collect()
    }
}

impl KnownObject {
    fn new(item: Item<'_>, roster: &Roster, producer: MachineId) -> Self {
        let size = item.payload_len().unwrap_or_default();
        let (station, producer) = (roster.station_of(producer).name, roster.name_of(producer));
        Self { id: item.id, producer, station, size, held: false, copies: 0, suspect: false }
    }
}

/// The objects of the held batches that may be this one's twins. `None` if it can have no twins at all.
fn held_in_twins(store: &mut Holdings, batch: &BatchRef) -> store::Result<Option<BTreeSet<ObjectId>>> {
    let (twins, mut ids) = (store.possible_twins(batch)?, BTreeSet::new());
    for twin in &twins {
        if store.contains(Shelf::Held, twin)
            && let Some(twin) = if_intact(store.batch(twin))?
        {
            ids.extend(twin.items().map(|item| item.id));
        }
    }
    Ok((!twins.is_empty()).then_some(ids))
}
