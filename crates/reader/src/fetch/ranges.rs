//! Fetching ranges of ciphertext, many to a query, each checked against its object's id.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use blindmesh_seal::{BatchRef, ObjectId, range, saturating_usize};
use blindmesh_sync::limits::{DIAL_TIMEOUT, QUERY_RANGE_BYTES, QUERY_RANGES, SMALL_ANSWER_BYTES};
use blindmesh_sync::{Query, Reply, first_bytes};
use blindmesh_wait::Backoff;
use bytes::Bytes;
use futures_util::FutureExt;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::fetch::cache::Cache;
use crate::fetch::coalesce::{self, Asked, Coalescer};
use crate::fetch::hedge::{Hedger, ROUND_TRIPS, Sources, Verdict};
use crate::fetch::object::Located;
use crate::fetch::throttle::Throttle;
use crate::fetch::window::Window;
use crate::pins::Locker;
use crate::whole::is_offline;
use crate::{Demand, Error, Network, Result, Store};

/// How long a read waits for what it needs: for an archive to restart, or for a key to be granted.
pub(crate) const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// On a slow link, one attempt can take longer than that. So the time of the first few that are long does not count.
const LONG_ATTEMPTS: u32 = 4;
/// How long archives may go on saying that some bytes are on their way from a bucket, while none says that its bucket answers.
const BUCKET_TIMEOUT: Duration = Duration::from_secs(300);
/// How long they may do so with no break, while each says that its bucket is down.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(30);
/// How long the word that a bucket answers is believed, since it may be a lie: a block and those that are read ahead of it, at 1 kB/s.
const SLOWEST_BUCKET: Duration = Duration::from_secs(90 * 60);
const RETRIES: Backoff = Backoff::new(Duration::from_millis(20), LONGEST_BACKOFF);
const LONGEST_BACKOFF: Duration = Duration::from_secs(1);
/// A larger object would push many small ones out of the cache, and those gain most from it.
const LARGEST_CACHED_BYTES: u64 = 1 << 20;

/// An object's bytes, in one of its batches.
#[derive(Clone, Copy)]
pub(crate) struct Ciphertext {
    pub id: ObjectId,
    pub size: u64,
    pub batch: BatchRef,
    pub index: u32,
}

type Wanted = Asked<(Ciphertext, Range<u64>), Bytes>;

pub(crate) struct Ranges {
    network: Arc<dyn Network>,
    store: Arc<dyn Store>,
    hedger: Arc<Hedger>,
    locker: Arc<Locker>,
    window: Window,
    throttle: Throttle,
    /// When an archive last said that some bytes were on their way. A query that is still queued has yet to hear that.
    put_off_at: Mutex<Option<Instant>>,
    wanted: Coalescer<(Ciphertext, Range<u64>), Bytes>,
    cache: Cache<(ObjectId, Range<u64>), Bytes>,
}

/// How long to go on asking for bytes that archives say are on their way, and of which none has come.
pub(crate) struct Patience {
    began: Instant,
    /// When an archive whose bucket answers last put them off. A bucket that falls silent is soon an alert there.
    assured_at: Instant,
    /// Since when every answer has been of an archive whose bucket is down.
    down_since: Option<Instant>,
}

impl Patience {
    pub fn new() -> Self {
        Self { began: Instant::now(), assured_at: Instant::now(), down_since: None }
    }

    fn on_sound_word(&mut self) {
        (self.assured_at, self.down_since) = (Instant::now(), None);
    }

    /// Notes that an archive has put them off, and whether it vouches for its bucket.
    pub fn on_word(&mut self, is_sound: bool) {
        if is_sound {
            self.on_sound_word();
        } else {
            self.down_since.get_or_insert_with(Instant::now);
        }
    }

    /// An archive that comes back may have been restarted, and has yet to try its bucket.
    pub fn on_silence(&mut self) {
        self.down_since = None;
    }

    pub fn is_spent(&self) -> bool {
        self.down_since.is_some_and(|it| it.elapsed() >= OUTAGE_TIMEOUT)
            || self.assured_at.elapsed() >= BUCKET_TIMEOUT
            || self.began.elapsed() >= SLOWEST_BUCKET
    }
}

impl Ranges {
    pub fn new(host: &Arc<impl Network + Store>, hedger: Arc<Hedger>, locker: Arc<Locker>) -> Self {
        let (window, throttle, put_off_at, wanted, cache) = Default::default();
        Self {
            network: host.clone(),
            store: host.clone(),
            hedger,
            locker,
            window,
            throttle,
            put_off_at,
            wanted,
            cache,
        }
    }

    /// Sends the queries that reads are waiting for.
    pub async fn run(self: &Arc<Self>) {
        let plan = |lot| {
            in_queries(lot, self.network.roster().copies().is_some())
                .into_iter()
                .map(|wanted| self.clone().fetch_together(wanted))
                .collect()
        };
        self.wanted.serve(coalesce::pause_if_busy, plan).await;
    }

    pub fn window(&self) -> &Window {
        &self.window
    }

    /// As [`read`](Self::read), but a small object that was read lately is not fetched again. Its key still must be.
    pub async fn read_through_cache(
        &self,
        object: &Located,
        size: u64,
        range: Range<u64>,
        demand: Demand,
    ) -> Result<Bytes> {
        if let Some(bytes) = self.cache.get(&(object.id, range.clone())) {
            return Ok(bytes);
        }
        if let Some(first) = self.cache.get(&(object.id, first_bytes(size)))
            && let Some(bytes) = first.get(saturating_usize(range.start)..saturating_usize(range.end))
        {
            return Ok(first.slice_ref(bytes));
        }
        let bytes = self.read(object, size, range.clone(), demand).await?;
        if size <= LARGEST_CACHED_BYTES {
            // They may be a slice of a whole reply.
            self.cache.insert((object.id, range), Bytes::copy_from_slice(&bytes), bytes.len());
        }
        Ok(bytes)
    }

    /// Has an object's [`first_bytes`] at hand, from this proof of them or else by one try. False if they are not to be had.
    pub async fn keep_first_bytes(&self, object: Ciphertext, proof: &[u8]) -> bool {
        let (id, range) = (object.id, first_bytes(object.size));
        if self.cache.get(&(id, range.clone())).is_some() {
            return true;
        }
        let bytes = match range::check(id, object.size, range.clone(), proof) {
            Ok(bytes) => Some(bytes),
            Err(_) if self.locker.range(id, range.clone()).await.is_some() => return true,
            Err(_) => self.fetch(object, &range).await,
        };
        bytes.map(|it| self.cache.insert((id, range), Bytes::copy_from_slice(&it), it.len())).is_some()
    }

    /// A range of an object of this size, from a pin or from any of its batches.
    pub async fn read(
        &self,
        object: &Located,
        size: u64,
        range: Range<u64>,
        demand: Demand,
    ) -> Result<Bytes> {
        self.with_retries(demand, || async {
            if let Some(bytes) = self.locker.range(object.id, range.clone()).await {
                return Ok(bytes);
            }
            for &(batch, index) in &object.places {
                if let Some(bytes) =
                    self.fetch(Ciphertext { id: object.id, size, batch, index }, &range).await
                {
                    return Ok(bytes);
                }
            }
            Err(Error::Unreachable(object.id))
        })
        .await
    }

    /// Tries this node's store, and then each archive once, or until it has fetched the bytes from its bucket.
    pub async fn fetch(&self, object: Ciphertext, range: &Range<u64>) -> Option<Bytes> {
        if self.store.is_held(&object.batch)
            && let Ok(proof) = self.store.prove(&object.batch, object.index, range.clone())
            && let Ok(bytes) = range::check(object.id, object.size, range.clone(), &proof)
        {
            return Some(bytes);
        }
        self.wanted.ask((object, range.clone())).await
    }

    /// Tries again for a while after any failure that the mesh may mend by itself.
    pub async fn with_retries<R, F: Future<Output = Result<R>>>(
        &self,
        demand: Demand,
        attempt: impl Fn() -> F,
    ) -> Result<R> {
        let (mut deadline, mut backoff, mut long_attempts) = (Instant::now() + READ_TIMEOUT, RETRIES, 0);
        loop {
            let (began, result) = (Instant::now(), attempt().await);
            if began.elapsed() > LONGEST_BACKOFF && long_attempts < LONG_ATTEMPTS {
                (deadline, long_attempts) = (deadline + began.elapsed(), long_attempts + 1);
            }
            match result {
                Err(Error::Unreachable(_)) if !self.network.is_online() => return Err(Error::Offline),
                Err(Error::Unreachable(id))
                    if demand.takes_what_is_at_hand() && is_offline(&*self.network) =>
                {
                    return Err(Error::NotHere(id));
                }
                Err(Error::Unreachable(_) | Error::NoKey(_) | Error::Unlisted(_))
                    if Instant::now() < deadline + self.time_to_connect() => {}
                result => return result,
            }
            sleep(backoff.fail()).await;
        }
    }

    /// What a full line adds before any archive can be asked. A read that began on a guess must outlast the roll call.
    fn time_to_connect(&self) -> Duration {
        let for_dials = if self.network.is_connecting() { DIAL_TIMEOUT } else { Duration::ZERO };
        ROUND_TRIPS * self.network.line_delay() + for_dials
    }

    async fn fetch_together(self: Arc<Self>, wanted: Vec<Wanted>) {
        let wanted = Mutex::new(BTreeMap::from_iter(wanted.into_iter().enumerate()));
        let (patience, mut is_coming) = (Mutex::new(Patience::new()), false);
        loop {
            is_coming = self.ask_in_turn(&wanted, &patience).await.unwrap_or_else(|| {
                patience.lock().on_silence();
                // A connection that ends says nothing of the bucket, and is mostly dialled again at once.
                is_coming && !is_offline(&*self.network)
                    || self.put_off_at.lock().is_some_and(|at| at.elapsed() < READ_TIMEOUT)
            });
            if !is_coming || patience.lock().is_spent() {
                return;
            }
            sleep(LONGEST_BACKOFF).await;
        }
    }

    /// Whatever one archive lacks is asked of the next. Returns whether to come back for what is left, if any answered.
    async fn ask_in_turn(
        &self,
        wanted: &Mutex<BTreeMap<usize, Wanted>>,
        patience: &Mutex<Patience>,
    ) -> Option<bool> {
        let bytes = wanted.lock().values().map(|((_, range), _)| range.end - range.start).sum();
        let place = self.throttle.admit(bytes).await;
        wanted.lock().retain(|_, (_, answer)| !answer.is_closed());
        let Some(batch) = wanted.lock().values().next().map(|((object, _), _)| object.batch) else {
            return Some(false);
        };
        let archives = || {
            let next = wanted.lock().values().next().map_or(batch, |((object, _), _)| object.batch);
            Sources::of(&*self.network, Some(&next))
        };
        let (count, mut is_coming) = (wanted.lock().len(), None);
        let ask = |archive| {
            let (wanted, asked_at) = (wanted.lock(), Instant::now());
            let slots = Vec::from_iter(wanted.keys().copied());
            let ranges = wanted.values().map(|((it, range), _)| (it.batch, it.index, range.clone()));
            let reply = self.network.ask(archive, Query::Ranges(ranges.collect()));
            reply.map(move |reply| Some((archive, asked_at, slots, reply?)))
        };
        let judge = |(archive, asked_at, slots, reply): (_, Instant, Vec<usize>, _)| {
            is_coming = is_coming.max(Some(matches!(reply, Reply::Behind)));
            if matches!(reply, Reply::Behind) {
                *self.put_off_at.lock() = Some(Instant::now());
                patience.lock().on_word(self.network.holds_soundly(archive, &batch));
            }
            let Reply::Ranges(proofs) = reply else { return Verdict::Lacking };
            self.window.note_answer(archive, asked_at.elapsed());
            hand_over(&mut wanted.lock(), slots.into_iter().zip(proofs))
        };
        if self.hedger.ask_among(bytes, archives, ask, judge).await {
            place.note_delivery();
            return Some(false);
        }
        if wanted.lock().len() < count {
            *patience.lock() = Patience::new();
        }
        // An archive that had some ranges at hand has not said whether the others are on their way.
        is_coming.map(|is_coming| is_coming || wanted.lock().len() < count)
    }
}

/// Cuts a lot into what one query can ask for. If archives keep shares, each producer has holders of its own.
/// Small objects go apart, so that they wait for no large one.
fn in_queries(mut lot: Vec<Wanted>, keep_shares: bool) -> Vec<Vec<Wanted>> {
    let holders = |((object, _), _): &Wanted| {
        (object.size > SMALL_ANSWER_BYTES, keep_shares.then_some(object.batch.producer))
    };
    lot.sort_by_key(holders);
    let (mut queries, mut bytes) = (Vec::<Vec<Wanted>>::new(), 0);
    for wanted in lot.into_iter().filter(|(_, answer)| !answer.is_closed()) {
        let len = wanted.0.1.end - wanted.0.1.start;
        bytes += len;
        let last = queries.last_mut().filter(|last| holders(&last[0]) == holders(&wanted));
        match last.filter(|last| last.len() < QUERY_RANGES && bytes <= QUERY_RANGE_BYTES) {
            Some(last) => last.push(wanted),
            None => {
                queries.push(vec![wanted]);
                bytes = len;
            }
        }
    }
    queries
}

/// Gives each range whose proof is good to whoever wants it. An empty proof is of a range that the archive lacks.
fn hand_over(wanted: &mut BTreeMap<usize, Wanted>, proofs: impl Iterator<Item = (usize, Bytes)>) -> Verdict {
    let mut is_false = false;
    for (slot, proof) in proofs.filter(|(_, proof)| !proof.is_empty()) {
        let Some(((object, range), _)) = wanted.get(&slot) else { continue };
        let Ok(bytes) = range::check(object.id, object.size, range.clone(), &proof) else {
            is_false = true;
            continue;
        };
        if let Some((_, answer)) = wanted.remove(&slot) {
            // A read that has ended wants none.
            let _ = answer.send(bytes);
        }
    }
    if is_false {
        Verdict::False
    } else if wanted.values().all(|(_, answer)| answer.is_closed()) {
        Verdict::Enough
    } else {
        Verdict::Lacking
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_bucket_is_waited_for_while_its_archive_says_that_it_answers_but_not_for_ever() {
        for (answers_for, is_waited_for) in
            [(BUCKET_TIMEOUT, 2 * BUCKET_TIMEOUT), (Duration::MAX, SLOWEST_BUCKET)]
        {
            let (began, mut patience) = (Instant::now(), Patience::new());
            while !patience.is_spent() {
                sleep(LONGEST_BACKOFF).await;
                if began.elapsed() <= answers_for {
                    patience.on_sound_word();
                }
            }
            assert_eq!(began.elapsed(), is_waited_for);
        }
    }
}
