//! Following the store's arrivals, and fetching what is to be kept of each.
//!
//! A batch is first written down as owed, and struck off once it is kept. So one that cannot be fetched holds
//! up no other, and a restart goes on where it was.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use blindmesh_seal::{Batch, BatchRef, CapsuleId, MachineId, aside_name, saturating_usize};
use blindmesh_store::Cursor;
use blindmesh_sync::{Fault, Keyed};
use futures_util::{StreamExt, TryFutureExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep_until};

use super::locker::{BLOCK_BYTES, Shelves};
use super::{Pins, Scope, Walk};
use crate::catalog::indexer::describe;
use crate::fetch::ranges::Ciphertext;
use crate::keys::seeds::{Effort, Seeds, capsules_of};
use crate::resolve::layout::Lookup;
use crate::resolve::naming::possible_tags;
use crate::rounds::after_change;
use crate::tasks::blocking;
use crate::whole::{is_offline, producers_under};
use crate::{Error, Result};

/// Arrivals that nobody is waiting for wait this long, and share a round.
const DELAY: Duration = Duration::from_secs(1);
/// How often what could not be fetched is tried again, unasked.
const RETRY: Duration = Duration::from_secs(60);

pub(super) const ARRIVALS_AT_ONCE: usize = 256;
const BATCHES_AT_ONCE: usize = 64;
const BLOCKS_AHEAD: usize = 64;

/// For each walk, the number of the last batch that it has tried.
type Tried = [i64; 2];

/// An object that has a name.
#[derive(Clone)]
struct Named {
    name: String,
    /// The growing file that it is a part of.
    file: Option<u64>,
    /// What it rests on, if it is a delta.
    base: Option<blindmesh_seal::ObjectId>,
    ciphertext: Ciphertext,
}

/// Why a round ended early.
pub(super) enum Stop {
    /// Its walk has to start over, since the locker was mended or erased, or the pins have changed.
    Outdated,
    Failed(Error),
}

impl<E: Into<Error>> From<E> for Stop {
    fn from(error: E) -> Self {
        Self::Failed(error.into())
    }
}

impl Pins {
    pub async fn run(&self) {
        let mut changes = self.store.changes();
        let (mut tried, mut retry_at) = (Tried::default(), Instant::now() + RETRY);
        // The first round finishes any `unpin` that a crash interrupted.
        self.rounds.nudge();
        loop {
            tokio::select! {
                () = self.rounds.wanted() => tried = Tried::default(),
                () = sleep_until(retry_at) => (tried, retry_at) = (Tried::default(), Instant::now() + RETRY),
                () = after_change(&mut changes, DELAY) => {}
            }
            changes.mark_unchanged();
            let (round, is_early) = (self.rounds.begin(), self.is_about_to_connect());
            let result = tokio::select! {
                biased;
                () = self.changed.notified() => continue,
                result = self.keep_all_owed(&mut tried) => result,
            };
            let result = match result {
                Ok(()) => Ok(()),
                Err(Stop::Failed(error)) => Err(error),
                Err(Stop::Outdated) => {
                    self.rounds.nudge();
                    continue;
                }
            };
            // Whoever asked finds out what is still owed, and whether that matters.
            let is_told = |error: &&Error| !matches!(error, Error::NotAllPinned { .. } | Error::PinsDamaged);
            self.rounds.end(round, result.as_ref().err().filter(is_told));
            if is_early && matches!(result, Err(Error::NotAllPinned { .. })) {
                // There was nobody to ask. The first connection brings another round.
                tried = Tried::default();
            } else {
                self.store.alerts().track(Fault::PinsBehind, result);
            }
        }
    }

    fn is_about_to_connect(&self) -> bool {
        !self.network.is_online() || self.network.sources(None).is_empty() && !is_offline(&*self.network)
    }

    async fn keep_all_owed(&self, tried: &mut Tried) -> Result<(), Stop> {
        self.locker.finish_erasing().await?;
        let (pinned, mut batches) = (self.scope()?, 0);
        let all = self
            .store
            .keeps_all()
            .then(|| Scope::new(Walk::All, Vec::new(), pinned.roster.clone(), pinned.reader));
        let pinned = (!pinned.prefixes.is_empty() || self.locker.exists()).then_some(pinned);
        for scope in all.into_iter().chain(pinned) {
            let tried = &mut tried[scope.walk as usize];
            if self.resume(&scope).await? {
                *tried = 0;
                self.locker.make_durable().await?;
            }
            if scope.is_for_all() || !scope.prefixes.is_empty() {
                while self.note_arrivals(&scope).await? {}
            }
            while self.network.is_online() && self.keep_some(&scope, tried).await? {}
            batches += self.missed(&scope).await?.len() as u64;
        }
        if batches == 0 { Ok(()) } else { Err(Error::NotAllPinned { batches }.into()) }
    }

    /// Starts a walk over, unless it has the same scope as before, and the store still has all that it has passed.
    /// Returns whether it did.
    async fn resume(&self, scope: &Arc<Scope>) -> Result<bool> {
        let (scope, store) = (scope.clone(), self.store.clone());
        let resume = move |shelves: Shelves<'_>| match shelves.cursor(&scope)? {
            Some(cursor) if store.is_current(cursor) => Ok(false),
            _ => shelves.restart(&scope).map(|()| true),
        };
        self.locker.run(resume).await
    }

    /// Works on the locker, if this walk is still the one under way. So nothing is put back after an `unpin`.
    pub(super) async fn within<R: Send + 'static>(
        &self,
        scope: &Arc<Scope>,
        work: impl Fn(Shelves<'_>) -> Result<R> + Send + 'static,
    ) -> Result<R, Stop> {
        let scope = scope.clone();
        let work = move |shelves: Shelves<'_>| shelves.cursor(&scope)?.map(|_| work(shelves)).transpose();
        self.locker.run(work).await?.ok_or(Stop::Outdated)
    }

    /// The batches that are owed, but for suspect ones. Those are still tried, since an admin may vouch for them.
    pub(super) async fn missed(&self, scope: &Arc<Scope>) -> Result<Vec<BatchRef>, Stop> {
        let ours = scope.clone();
        let owed = self.within(scope, move |shelves| shelves.owed(&ours, 0, u32::MAX as usize)).await?;
        Ok(owed.into_iter().map(|(_, batch)| batch).filter(|batch| !self.store.is_suspect(batch)).collect())
    }

    /// Writes down the next few arrivals as owed. False if there are none.
    async fn note_arrivals(&self, scope: &Arc<Scope>) -> Result<bool, Stop> {
        let (store, ours) = (self.store.clone(), scope.clone());
        self.within(scope, move |shelves| {
            let (batches, next) =
                store.arrivals(shelves.cursor(&ours)?.unwrap_or_default(), ARRIVALS_AT_ONCE)?;
            if batches.is_empty() {
                return Ok(false);
            }
            for batch in batches.iter().filter(|batch| ours.has_producer(batch.producer)) {
                shelves.owe(&ours, batch)?;
            }
            shelves.advance(&ours, next).map(|()| true)
        })
        .await
    }

    /// Reads every batch that may have a name under these prefixes. The store stops listing those that have rotted.
    pub(super) async fn read_back_batches(&self, prefixes: &[String]) -> Result<()> {
        use blindmesh_store::Error::{Damaged, Missing};
        let (store, roster) = (self.store.clone(), self.store.roster());
        let producers =
            BTreeSet::from_iter(prefixes.iter().flat_map(|it| producers_under(&roster, self.store.id(), it)));
        blocking(move || {
            let (mut batches, mut cursor) = store.arrivals(Cursor::default(), ARRIVALS_AT_ONCE)?;
            while !batches.is_empty() {
                for batch in batches.iter().filter(|batch| producers.contains(&batch.producer)) {
                    match store.batch(batch) {
                        Ok(_) | Err(Damaged | Missing) => {}
                        Err(error) => return Err(error.into()),
                    }
                }
                (batches, cursor) = store.arrivals(cursor, ARRIVALS_AT_ONCE)?;
            }
            Ok(())
        })
        .await
    }

    /// Tries the next few batches that are owed. False if there are none.
    async fn keep_some(&self, scope: &Arc<Scope>, tried: &mut i64) -> Result<bool, Stop> {
        let (after, ours) = (*tried, scope.clone());
        let owed = self.within(scope, move |shelves| shelves.owed(&ours, after, BATCHES_AT_ONCE)).await?;
        let Some(&(last, _)) = owed.last() else { return Ok(false) };
        let (batches, mut settled) = self.read_owed(owed)?;
        let seeds = self.capsules.open_afresh(capsules_of(batches.values()), Effort::Thorough).await;
        let mut wanted = Vec::new();
        for (&number, batch) in batches.iter().filter(|(_, batch)| seeds.of(batch).is_some()) {
            let objects =
                if scope.is_for_all() { Vec::new() } else { self.wanted_of(scope, batch, &seeds).await? };
            if scope.is_for_all() || !objects.is_empty() {
                self.keep_seals(scope, batch, &seeds.openers, &objects).await?;
            }
            settled.insert(number);
            wanted.extend(objects.into_iter().map(|object| (number, object.ciphertext)));
        }
        let failed = self.keep_blocks(scope, wanted).await?;
        settled.retain(|number| !failed.contains(number));
        self.within(scope, move |shelves| settled.iter().try_for_each(|&number| shelves.settle(number)))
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
                Ok(read) if read.objects() > 0 && !self.store.is_written_off(&batch) => {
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

    /// A batch's objects that are pinned, once for each pinned name that needs them.
    async fn wanted_of(&self, scope: &Arc<Scope>, batch: &Batch, seeds: &Seeds) -> Result<Vec<Named>, Stop> {
        let (arrival, producer) = (describe(&scope.roster, batch, seeds.of(batch)), batch.producer());
        let objects = (0..).zip(batch.items()).zip(arrival.objects).filter_map(|((index, item), object)| {
            // A library's capsule opens the whole fleet, so no pin may keep it.
            let (label, ciphertext) = (
                object.label.filter(|label| label.filing.is_none())?,
                Ciphertext { id: item.id, size: item.size, batch: arrival.batch, index },
            );
            let (name, file) =
                (arrival.station.name.full_name(&label.name), label.part.map(|part| part.file));
            // A pin may name a file by what it is called since another displaced it. That pin may outlast one of the name itself.
            let tags = possible_tags(item.id, file, batch.era().map(|era| era.id));
            let asides = tags.into_iter().map(|tag| aside_name(&name, tag));
            let has_own_pin = |aside: &String| {
                scope.prefixes.iter().any(|it| aside.starts_with(it) && !name.starts_with(it))
            };
            let names = Vec::from_iter(asides.filter(has_own_pin).chain([name.clone()]));
            let base = label.delta.map(|it| it.base.id);
            Some(names.into_iter().map(move |name| Named { name, file, base, ciphertext }))
        });
        let objects = Vec::from_iter(objects.flatten());
        let pinned = objects.iter().filter(|object| scope.has_name(&object.name));
        for (file, name) in
            BTreeSet::from_iter(pinned.filter_map(|object| Some((object.file?, object.name.clone()))))
        {
            self.keep_file(scope, producer, file, name).await?;
        }
        let ours = scope.clone();
        let wanted = self.within(scope, move |shelves| {
            let mut wanted = Vec::new();
            for object in &objects {
                let mut names = match object.file {
                    Some(file) => shelves.names_of(producer, file)?,
                    None => Vec::from_iter(ours.has_name(&object.name).then(|| object.name.clone())),
                };
                names.extend(shelves.names_of(producer, super::bases::number_of(object.ciphertext.id))?);
                wanted.extend(names.into_iter().map(|name| Named { name, ..object.clone() }));
            }
            Ok(wanted)
        });
        let wanted = wanted.await?;
        for (base, name) in wanted.iter().filter_map(|it| Some((it.base?, &it.name))) {
            if !wanted.iter().any(|it| it.ciphertext.id == base && it.name == *name) {
                self.keep_base(scope, producer, base, name.clone()).await?;
            }
        }
        Ok(wanted)
    }

    /// Has all of a growing file kept under a name, with the parts that the walk has passed over under other names.
    async fn keep_file(
        &self,
        scope: &Arc<Scope>,
        producer: MachineId,
        file: u64,
        name: String,
    ) -> Result<(), Stop> {
        if self.within(scope, move |shelves| shelves.names_of(producer, file)).await?.contains(&name) {
            return Ok(());
        }
        self.indexer.catch_up().await?;
        let (wanted, ours) = (name.clone(), scope.clone());
        let others = self
            .indexer
            .query(move |snapshot, _| snapshot.batches_of_other_names(producer, file, &wanted))
            .await?;
        self.within(scope, move |shelves| {
            others.iter().try_for_each(|batch| shelves.owe(&ours, batch))?;
            shelves.put_file(producer, file, &name)
        })
        .await
    }

    async fn keep_seals(
        &self,
        scope: &Arc<Scope>,
        batch: &Batch,
        openers: &BTreeMap<CapsuleId, Keyed>,
        objects: &[Named],
    ) -> Result<(), Stop> {
        let capsules: Vec<_> =
            batch.capsules().filter_map(|id| Some((id, openers.get(&id)?.clone()))).collect();
        let (batch, objects, for_all) = (batch.clone(), objects.to_vec(), scope.is_for_all());
        self.within(scope, move |shelves| {
            capsules.iter().try_for_each(|(id, keyed)| shelves.put_capsule(*id, keyed, for_all))?;
            objects
                .iter()
                .try_for_each(|it| shelves.put_object(&it.name, it.ciphertext.id, it.ciphertext.size, &batch))
        })
        .await
    }

    /// Returns the numbers of the batches of which some block could not be fetched.
    async fn keep_blocks(
        &self,
        scope: &Arc<Scope>,
        mut objects: Vec<(i64, Ciphertext)>,
    ) -> Result<BTreeSet<i64>, Stop> {
        objects.dedup_by_key(|(number, object)| (*number, object.id));
        let blocks = objects.into_iter().flat_map(|(number, object)| {
            (0..object.size).step_by(saturating_usize(BLOCK_BYTES)).map(move |start| (number, object, start))
        });
        let keep = |(number, object, start)| {
            self.keep_block(scope, object, start).map_ok(move |is_kept| (number, is_kept))
        };
        let (mut kept, mut failed) =
            (stream::iter(blocks).map(keep).boxed().buffer_unordered(BLOCKS_AHEAD), BTreeSet::new());
        while let Some((number, is_kept)) = kept.try_next().await? {
            if !is_kept {
                failed.insert(number);
            }
        }
        Ok(failed)
    }

    async fn keep_block(&self, scope: &Arc<Scope>, object: Ciphertext, start: u64) -> Result<bool, Stop> {
        let id = object.id;
        if self.within(scope, move |shelves| shelves.has_block(id, start)).await? {
            return Ok(true);
        }
        let Some(bytes) = self.ranges.fetch(object, &(start..object.size.min(start + BLOCK_BYTES))).await
        else {
            return Ok(false);
        };
        self.fetched.fetch_add(1, Relaxed);
        self.within(scope, move |shelves| shelves.put_block(id, start, &bytes)).await.map(|()| true)
    }
}
