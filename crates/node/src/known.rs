//! Listing the objects that a node knows of, as a machine that reads no names sees them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use blindmesh_roster::Roster;
use blindmesh_seal::{Batch, BatchRef, Item, MachineId, ObjectId};
use blindmesh_store::{self as store, Cut, Holdings, Shelf};
use serde::{Deserialize, Serialize};

use crate::walk::{OutboxWalk, StoreWalk, if_intact, positions_of};
use crate::{MachineName, Node, Result, StationName};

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
    node: Node,
    outbox: Option<OutboxWalk>,
    /// The positions that were listed from the outbox.
    from_outbox: Vec<Range<u64>>,
    store: Option<StoreWalk>,
    /// Whose batches are being listed, and what has been listed of those that may have twins.
    with_twins: (Option<MachineId>, BTreeSet<ObjectId>),
}

impl Node {
    /// Lists each object in the outbox and the store, once.
    pub fn known(&self) -> Known {
        let (node, outbox) = (self.clone(), OutboxWalk::new(self));
        Known { node, outbox, from_outbox: Vec::new(), store: None, with_twins: Default::default() }
    }
}

impl Known {
    /// Some more objects, possibly none, or `None` at the end.
    pub async fn next_page(&mut self) -> Result<Option<Vec<KnownObject>>> {
        if let Some(outbox) = &mut self.outbox
            && let Some(cut) = outbox.next().await?
        {
            return Ok(Some(self.list_cut(&cut)));
        }
        let store = self.store.get_or_insert_with(|| StoreWalk::new(&self.node));
        let Some(batches) = store.next(&self.node).await? else { return Ok(None) };
        let mut page = Vec::new();
        for batch in batches {
            page.extend(self.list_batch(&batch).await?);
        }
        Ok(Some(page))
    }

    async fn list_batch(&mut self, batch: &Batch) -> Result<Vec<KnownObject>> {
        let (node, reference, producer) = (&self.node, batch.reference(), batch.producer());
        if self.with_twins.0 != Some(producer) {
            self.with_twins = (Some(producer), BTreeSet::new());
        }
        let held_in_twins = node.read_store(|store| held_in_twins(store, &reference)).await?;
        let from_outbox = if producer == node.id() { &self.from_outbox[..] } else { &[] };
        let from_outbox = listed_from_outbox(node, from_outbox, batch).await?;
        let (held, copies, suspect) = node.with_engine(|engine, now| {
            let held = engine.holdings().contains(Shelf::Held, &reference);
            (held, engine.copies(now, &reference), engine.is_suspect(&reference))
        });
        let (roster, mut objects) = (node.roster(), Vec::new());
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

    fn list_cut(&mut self, cut: &Cut) -> Vec<KnownObject> {
        let positions = positions_of(cut);
        match self.from_outbox.last_mut() {
            Some(last) if last.end == positions.start => last.end = positions.end,
            _ => self.from_outbox.push(positions),
        }
        let (roster, producer) = (self.node.roster(), self.node.id());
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

/// A position that was listed from the outbox is the same object, unless the outbox shows a fork.
async fn listed_from_outbox(node: &Node, listed: &[Range<u64>], batch: &Batch) -> Result<BTreeSet<u64>> {
    let shift = node.with_engine(|engine, _| engine.outbox_shift());
    let positions = batch.first().saturating_sub(shift)..batch.end().saturating_sub(shift);
    let is_listed = |at: &u64| listed.iter().any(|run| run.contains(at));
    let mut twins: BTreeSet<_> = positions.clone().filter(is_listed).map(|at| at + shift).collect();
    let Some(mut outbox) = OutboxWalk::over(node, positions).filter(|_| !twins.is_empty()) else {
        return Ok(twins);
    };
    let ids = ids_by_position(batch);
    while let Some(cut) = outbox.next().await? {
        for (position, item) in positions_of(&cut).map(|at| at + shift).zip(&cut.draft.items) {
            if ids.get(&position) != Some(&item.id) {
                twins.remove(&position);
            }
        }
    }
    Ok(twins)
}

fn ids_by_position(batch: &Batch) -> BTreeMap<u64, ObjectId> {
    (batch.first()..).zip(batch.items().map(|item| item.id)).collect()
}
