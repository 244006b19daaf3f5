//! Following the store's arrivals, and fetching what is to be kept of each.
//!
//! A batch is first written down as owed, and struck off once it is kept. So one that cannot be fetched holds
//! up no other, and a restart goes on where it was.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindmesh_seal::{Batch, BatchRef, CapsuleId, saturating_usize};
use blindmesh_sync::{Fault, Keyed};
use futures_util::{StreamExt, TryFutureExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep_until};

use super::locker::BLOCK_BYTES;
use super::{Pins, Walk};
use crate::indexer::describe;
use crate::ranges::Ciphertext;
use crate::rounds::after_change;
use crate::seeds::{Effort, Seeds, capsules_of};
use crate::tasks::blocking;
use crate::whole::producers_under;
use crate::{Error, Result};

/// Arrivals that nobody is waiting for wait this long, and share a round.
const DELAY: Duration = Duration::from_secs(1);
/// How often what could not be fetched is tried again, unasked.
const RETRY: Duration = Duration::from_secs(60);

const ARRIVALS_AT_ONCE: usize = 256;
const BATCHES_AT_ONCE: usize = 64;
const BLOCKS_AHEAD: usize = 64;

/// For each walk, the number of the last batch that it has tried.
type Tried = [i64; 2];

/// An object that is pinned.
struct Wanted {
    name: String,
    ciphertext: Ciphertext,
}

impl Pins {
    pub async fn run(&self) {
        let mut changes = self.store.changes();
        let (mut tried, mut retry_at) = (Tried::default(), Instant::now() + RETRY);
        loop {
            tokio::select! {
                () = self.rounds.wanted() => tried = Tried::default(),
                () = sleep_until(retry_at) => (tried, retry_at) = (Tried::default(), Instant::now() + RETRY),
                () = after_change(&mut changes, DELAY) => {}
            }
            changes.mark_unchanged();
            let round = self.rounds.begin();
            let result = tokio::select! {
                biased;
                () = self.changed.notified() => continue,
                result = self.keep_all_owed(&mut tried) => result,
            };
            // If it cannot be discarded either, the alert stands, and the next round tries again.
            if matches!(result, Err(Error::CatalogDamaged)) && self.locker.discard().await.is_ok() {
                tried = Tried::default();
            }
            self.store.alerts().track(Fault::PinsBehind, result);
            self.rounds.end(round, None);
        }
    }

    async fn keep_all_owed(&self, tried: &mut Tried) -> Result<()> {
        let (prefixes, mut batches) = (self.prefixes()?, 0);
        let everything = if self.store.keeps_all() { vec![String::new()] } else { Vec::new() };
        for (walk, prefixes) in [(Walk::All, everything), (Walk::Pinned, prefixes)] {
            if prefixes.is_empty() {
                continue;
            }
            self.note_arrivals(walk, &prefixes).await?;
            while self.network.is_online()
                && self.keep_some(walk, &prefixes, &mut tried[walk as usize]).await?
            {}
            self.each_missed(walk, |_| batches += 1).await?;
        }
        if batches == 0 { Ok(()) } else { Err(Error::NotAllPinned { batches }) }
    }

    /// Visits the batches that are owed, but for suspect ones. Those are still tried, since an admin may vouch for them.
    pub(super) async fn each_missed(&self, walk: Walk, mut visit: impl FnMut(BatchRef)) -> Result<()> {
        let mut after = 0;
        loop {
            let owed = self.locker.run(move |shelves| shelves.owed(walk, after, ARRIVALS_AT_ONCE)).await?;
            let Some(&(last, _)) = owed.last() else { return Ok(()) };
            for (_, batch) in owed {
                if !self.store.is_suspect(&batch) {
                    visit(batch);
                }
            }
            after = last;
        }
    }

    async fn note_arrivals(&self, walk: Walk, prefixes: &[String]) -> Result<()> {
        let (store, locker, prefixes) = (self.store.clone(), self.locker.clone(), prefixes.to_vec());
        blocking(move || {
            let mut cursor = locker.with(|shelves| shelves.resume(walk, &prefixes))?;
            loop {
                let (mut batches, next) = store.arrivals(cursor, ARRIVALS_AT_ONCE)?;
                if batches.is_empty() {
                    return Ok(());
                }
                let roster = store.roster();
                let producers: BTreeSet<_> =
                    prefixes.iter().flat_map(|prefix| producers_under(&roster, prefix)).collect();
                batches.retain(|batch| producers.contains(&batch.producer));
                locker.with(|shelves| shelves.advance(walk, &prefixes, next, &batches))?;
                cursor = next;
            }
        })
        .await
    }

    /// Tries the next few batches that are owed. False if there are none.
    async fn keep_some(&self, walk: Walk, prefixes: &[String], tried: &mut i64) -> Result<bool> {
        let after = *tried;
        let owed = self.locker.run(move |shelves| shelves.owed(walk, after, BATCHES_AT_ONCE)).await?;
        let Some(&(last, _)) = owed.last() else { return Ok(false) };
        let (batches, mut settled) = self.read_owed(owed)?;
        let seeds = self.capsules.open_afresh(capsules_of(batches.values()), Effort::Thorough).await;
        let mut wanted = Vec::new();
        for (&number, batch) in batches.iter().filter(|(_, batch)| seeds.of(batch).is_some()) {
            let objects =
                if walk == Walk::All { Vec::new() } else { self.wanted_of(batch, &seeds, prefixes) };
            if walk == Walk::All || !objects.is_empty() {
                self.keep_seals(walk, batch, &seeds.openers, &objects).await?;
            }
            settled.insert(number);
            let is_held = || self.store.is_held(&batch.reference());
            if !(self.store.keeps_all() && is_held()) {
                wanted.extend(objects.into_iter().map(|object| (number, object.ciphertext)));
            }
        }
        let failed = self.keep_blocks(wanted).await?;
        settled.retain(|number| !failed.contains(number));
        self.locker
            .run(move |shelves| settled.into_iter().try_for_each(|number| shelves.settle(number)))
            .await?;
        *tried = last;
        Ok(true)
    }

    /// The batches by their numbers, and the numbers of those that are owed no longer. One that has rotted
    /// arrives anew.
    fn read_owed(&self, owed: Vec<(i64, BatchRef)>) -> Result<(BTreeMap<i64, Batch>, BTreeSet<i64>)> {
        use blindmesh_store::Error::{Damaged, Missing};
        let (mut batches, mut gone) = (BTreeMap::new(), BTreeSet::new());
        for (number, batch) in owed {
            match self.store.batch(&batch) {
                Ok(read) if !self.store.is_written_off(&batch) => {
                    batches.insert(number, read);
                }
                Ok(_) | Err(Damaged | Missing) => {
                    gone.insert(number);
                }
                Err(error) => return Err(error.into()),
            }
        }
        Ok((batches, gone))
    }

    fn wanted_of(&self, batch: &Batch, seeds: &Seeds, prefixes: &[String]) -> Vec<Wanted> {
        let arrival = describe(&self.store.roster(), batch, seeds.of(batch));
        let objects = (0..).zip(batch.items()).zip(arrival.objects).filter_map(|((index, item), object)| {
            let name = arrival.station.name.full_name(&object.label?.name);
            let ciphertext = Ciphertext { id: item.id, size: item.size, batch: arrival.batch, index };
            prefixes.iter().any(|prefix| name.starts_with(prefix)).then_some(Wanted { name, ciphertext })
        });
        objects.collect()
    }

    async fn keep_seals(
        &self,
        walk: Walk,
        batch: &Batch,
        openers: &BTreeMap<CapsuleId, Keyed>,
        objects: &[Wanted],
    ) -> Result<()> {
        let capsules: Vec<_> =
            batch.capsules().filter_map(|id| Some((id, openers.get(&id)?.clone()))).collect();
        let rows: Vec<_> =
            objects.iter().map(|it| (it.name.clone(), it.ciphertext.id, it.ciphertext.size)).collect();
        let batch = batch.clone();
        self.locker
            .run(move |shelves| {
                capsules.iter().try_for_each(|(id, keyed)| shelves.put_capsule(*id, keyed, walk))?;
                rows.iter().try_for_each(|(name, id, size)| shelves.put_object(name, *id, *size, &batch))
            })
            .await
    }

    /// Returns the numbers of the batches of which some block could not be fetched.
    async fn keep_blocks(&self, objects: Vec<(i64, Ciphertext)>) -> Result<BTreeSet<i64>> {
        let blocks = objects.into_iter().flat_map(|(number, object)| {
            (0..object.size).step_by(saturating_usize(BLOCK_BYTES)).map(move |start| (number, object, start))
        });
        let keep =
            |(number, object, start)| self.keep_block(object, start).map_ok(move |is_kept| (number, is_kept));
        let (mut kept, mut failed) =
            (stream::iter(blocks).map(keep).boxed().buffer_unordered(BLOCKS_AHEAD), BTreeSet::new());
        while let Some((number, is_kept)) = kept.try_next().await? {
            if !is_kept {
                failed.insert(number);
            }
        }
        Ok(failed)
    }

    async fn keep_block(&self, object: Ciphertext, start: u64) -> Result<bool> {
        let id = object.id;
        if self.locker.run(move |shelves| shelves.has_block(id, start)).await? {
            return Ok(true);
        }
        let Some(bytes) = self.ranges.fetch(object, &(start..object.size.min(start + BLOCK_BYTES))).await
        else {
            return Ok(false);
        };
        self.locker.run(move |shelves| shelves.put_block(id, start, &bytes)).await.map(|()| true)
    }
}
