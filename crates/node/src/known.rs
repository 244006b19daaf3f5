//! Listing the objects that a node knows of, as a machine that reads no names sees them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use blindmesh_roster::Roster;
use blindmesh_seal::{Batch, Item, MachineId, ObjectId};
use blindmesh_store::{self as store, Cut, Holdings, Shelf};
use serde::{Deserialize, Serialize};

use crate::walk::{OutboxWalk, ProducerWalk, StoreWalk, positions_of};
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
}

/// The objects of a batch that other batches have too, by position.
#[derive(Default)]
struct Twins {
    listed_earlier: BTreeSet<u64>,
    held_elsewhere: BTreeSet<u64>,
}

impl Node {
    /// Lists each object in the outbox and the store, once.
    pub fn known(&self) -> Known {
        Known { node: self.clone(), outbox: OutboxWalk::new(self), from_outbox: Vec::new(), store: None }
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
        let node = &self.node;
        let store = self.store.get_or_insert_with(|| StoreWalk::new(node));
        let Some((walk, batches)) = store.next(node).await? else { return Ok(None) };
        let mut page = Vec::new();
        for batch in batches {
            let mut twins = node.read_store(|store| twins_in_store(store, walk, &batch)).await?;
            if batch.producer() == node.id() {
                twins.listed_earlier.extend(twins_in_outbox(node, &self.from_outbox, &batch).await?);
            }
            page.extend(list_batch(node, &batch, &twins));
        }
        Ok(Some(page))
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

fn list_batch(node: &Node, batch: &Batch, twins: &Twins) -> impl Iterator<Item = KnownObject> {
    let (reference, roster, producer) = (batch.reference(), node.roster(), batch.producer());
    let (held, copies, suspect) = node.with_engine(|engine, now| {
        let held = engine.holdings().contains(Shelf::Held, &reference);
        (held, engine.copies(now, &reference), engine.is_suspect(&reference))
    });
    let items = (batch.first()..).zip(batch.items());
    items.filter(|(position, _)| !twins.listed_earlier.contains(position)).map(move |(position, item)| {
        let held = held || twins.held_elsewhere.contains(&position);
        KnownObject { held, copies, suspect, ..KnownObject::new(item, &roster, producer) }
    })
}

/// Twins share a position, so there are any only where a producer's runs overlap.
fn twins_in_store(store: &mut Holdings, walk: &ProducerWalk, batch: &Batch) -> store::Result<Twins> {
    let mut twins = Twins::default();
    for (index, run) in walk.runs.iter().enumerate().filter(|&(index, _)| index != walk.run) {
        let shared = batch.first().max(run.start)..batch.end().min(run.end);
        if shared.is_empty() {
            continue;
        }
        let ids = ids_by_position(batch);
        for rival in walk.read(store, run, shared, batch.count() as usize)?.0 {
            let is_held = store.contains(Shelf::Held, &rival.reference());
            for (position, _) in
                ids_by_position(&rival).into_iter().filter(|(at, id)| ids.get(at) == Some(id))
            {
                twins.listed_earlier.extend((index < walk.run).then_some(position));
                twins.held_elsewhere.extend(is_held.then_some(position));
            }
        }
    }
    Ok(twins)
}

/// A position that was listed from the outbox is the same object, unless the outbox shows a fork.
async fn twins_in_outbox(node: &Node, listed: &[Range<u64>], batch: &Batch) -> Result<BTreeSet<u64>> {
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
