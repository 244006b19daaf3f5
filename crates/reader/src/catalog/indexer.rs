//! Keeping the catalog up with the store.
//!
//! One loop follows the store's arrivals: it reads a page of batches, fetches their seeds and opens
//! their labels while the page before is being written. Another tries again those that stayed sealed.
//! A read of one station takes that station's batches in ahead of the loop, and so waits for no other's.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use blindmesh_roster::Roster;
use blindmesh_seal::{Batch, BatchRef, Dot, Heads, Label, MachineId, ObjectId, ObjectKey, life_of};
use blindmesh_store::Cursor;
use blindmesh_sync::Fault;
use blindmesh_unseal::{Seed, object_keys, open_label};
use blindmesh_wait::Backoff;
use futures_util::FutureExt;
use futures_util::future::try_join;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::catalog::visibility::Visibility;
use crate::catalog::{Arrival, Catalog, Described, Snapshot, Writer};
use crate::fetch::object::Located;
use crate::fetch::own::Own;
use crate::keys::guest::{is_in_scope, station_in_catalog};
use crate::keys::seeds::{Capsules, Effort};
use crate::resolve::layout::Lookup;
use crate::resolve::versions::Comeback;
use crate::rounds::{Rounds, after_change};
use crate::tasks::{Turns, blocking};
use crate::whole::producers_under;
use crate::{Absence, Absent, Doubt, Doubts, Error, KeyStore, Result, Store};

/// A page is one transaction. It ends once it has this many objects, or bytes of batches.
const PAGE_OBJECTS: usize = 1 << 16;
const PAGE_BYTES: usize = 16 << 20;
const PAGE_BATCHES: usize = 4096;

/// Read under one hold of the engine's lock.
const BATCHES_AT_ONCE: usize = 32;

/// Arrivals that nobody is waiting for wait this long, and share a transaction.
const DELAY: Duration = Duration::from_millis(200);

const RETRIES: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(600));

/// The one way to the catalog, which it keeps up to date.
pub(crate) struct Indexer {
    store: Arc<dyn Store>,
    keys: Arc<dyn KeyStore>,
    capsules: Arc<Capsules>,
    own: Arc<Own>,
    catalog: Catalog,
    /// Each round takes in all that the store had when it began.
    arrivals: Rounds,
    /// Each round tries every batch that is still sealed.
    retries: Rounds,
    /// Batches that had rotted by the time that they were to be taken in, and have not come again.
    rotten: Mutex<BTreeSet<BatchRef>>,
    writer: Mutex<Option<Writer>>,
    is_damaged: AtomicBool,
    rebuilds: AtomicU64,
    progress: Mutex<Progress>,
    /// Held for a station's folder while a read takes it in ahead.
    turns: Turns<String>,
}

#[derive(Default)]
struct Progress {
    /// How far the catalog has every arrival, and the roster by which its names were found right. `None` after a failure.
    written: Option<(Cursor, Heads)>,
    /// Later arrivals that it has too.
    ahead: BTreeSet<BatchRef>,
}

/// Batches in order of arrival, and where the store's arrivals go on after them.
struct Page {
    batches: Vec<Batch>,
    cursor: Cursor,
    is_last: bool,
}

impl Lookup for Arc<Indexer> {
    /// Runs it again on a rebuilt catalog if it meets damage.
    async fn query<R: Send + 'static>(
        &self,
        query: impl Fn(&Snapshot, &Visibility) -> Result<R> + Send + Sync + 'static,
    ) -> Result<R> {
        let query = Arc::new(query);
        let run = || {
            let (this, query) = (self.clone(), query.clone());
            blocking(move || this.catalog.read(|snapshot| query(snapshot, &Visibility::new(&*this.store))))
        };
        match run().await {
            Err(Error::CatalogDamaged) => self.note_damage(),
            Err(Error::CatalogRebuilding) => {}
            result => return result,
        }
        self.catch_up().await?;
        run().await
    }
}

impl Indexer {
    pub fn new(
        host: &Arc<impl Store + KeyStore>,
        capsules: Arc<Capsules>,
        own: Own,
        catalog: Catalog,
    ) -> Self {
        let (arrivals, retries, rotten, writer, is_damaged, rebuilds, progress, turns) = Default::default();
        let own = Arc::new(own);
        let (store, keys) = (host.clone(), host.clone());
        Self {
            store,
            keys,
            capsules,
            own,
            catalog,
            arrivals,
            retries,
            rotten,
            writer,
            is_damaged,
            rebuilds,
            progress,
            turns,
        }
    }

    pub async fn run(self: &Arc<Self>) {
        tokio::join!(self.follow_arrivals(), self.retry_sealed());
    }

    /// Fails whoever waits for [`run`](Self::run), now or later.
    pub fn close(&self) {
        self.arrivals.close();
        self.retries.close();
    }

    pub fn own(&self) -> &Arc<Own> {
        &self.own
    }

    /// How often the catalog has been thrown away. A rebuild is hurried, and may leave batches sealed that were open.
    pub fn rebuilds(&self) -> u64 {
        self.rebuilds.load(SeqCst)
    }

    /// Waits until the catalog has every batch that the store has now.
    pub async fn catch_up(&self) -> Result<()> {
        self.arrivals.request().await
    }

    /// The same, and until that would outlast a power cut.
    pub async fn make_durable(self: &Arc<Self>) -> Result<()> {
        self.catch_up().await?;
        let this = self.clone();
        blocking(move || this.catalog.make_durable()).await
    }

    /// Tries every batch that is still sealed.
    pub async fn try_sealed(&self) -> Result<()> {
        self.retries.request().await
    }

    pub fn try_sealed_soon(&self) {
        self.retries.nudge();
    }

    /// Has the catalog take in all that this machine has under a prefix. The doubt is about what it could not.
    pub async fn update(self: &Arc<Self>, prefix: &str) -> Result<Option<Doubt>> {
        let updated = if self.own.may_have(prefix) {
            self.update_own().await
        } else if self.is_caught_up() || self.take_in_station(prefix).boxed().await.is_some() {
            Ok(None)
        } else {
            self.catch_up().await.map(|()| None)
        };
        match updated {
            Err(Error::CatalogStuck(why)) => Ok(Some(Doubt::Unindexed(why))),
            updated => updated,
        }
    }

    /// How far the catalog has every arrival, unless a round has to look at it first.
    fn written_to(&self) -> Option<Cursor> {
        let (cursor, heads) = self.progress.lock().written.clone()?;
        let is_sound = !self.is_damaged.load(SeqCst) && self.store.is_current(cursor);
        (is_sound && heads == *self.store.roster().heads()).then_some(cursor)
    }

    /// Whether a round would find nothing to do.
    fn is_caught_up(&self) -> bool {
        self.written_to().is_some_and(|cursor| self.store.arrivals(cursor, 1).is_ok_and(|it| it.0.is_empty()))
    }

    /// `None` if the prefix is not of one station, or anything is amiss. A round then sees to it.
    async fn take_in_station(self: &Arc<Self>, prefix: &str) -> Option<()> {
        let folder = format!("{}/", prefix.split_once('/')?.0);
        let producers = producers_under(&self.store.roster(), self.store.id(), prefix);
        producers.first()?;
        let _turn = self.turns.take(folder).await;
        let (this, rebuilds) = (self.clone(), self.rebuilds());
        let batches = blocking(move || this.read_lacking(&producers)).await?;
        if batches.is_empty() {
            return Some(());
        }
        let (this, arrivals) = (self.clone(), self.open_batches(batches, Effort::Hurried).await);
        let adding = self.write(move |writer| {
            // The store may have been rolled back since they were read.
            if this.rebuilds() != rebuilds {
                return Err(Error::CatalogRebuilding);
            }
            let added = this.add_with(writer, arrivals, None)?;
            this.progress.lock().ahead.extend(added);
            Ok(())
        });
        adding.await.ok()
    }

    /// These producers' batches that the catalog lacks, unless they fill a page.
    fn read_lacking(&self, producers: &BTreeSet<MachineId>) -> Option<Vec<Batch>> {
        let (mut cursor, mut batches) = (self.written_to()?, Vec::new());
        while !is_full(&batches) {
            let (mut arrived, next) = self.store.arrivals(cursor, BATCHES_AT_ONCE).ok()?;
            let is_last = arrived.len() < BATCHES_AT_ONCE;
            arrived.retain(|it| producers.contains(&it.producer) && !self.is_ahead(it));
            self.read_batches(&arrived, &mut batches).ok()?;
            if is_last {
                return Some(batches);
            }
            cursor = next;
        }
        None
    }

    fn is_ahead(&self, batch: &BatchRef) -> bool {
        self.progress.lock().ahead.contains(batch) && !self.rotten.lock().contains(batch)
    }

    /// The outbox comes first, and then the store. Objects move from the one to the other, so that order misses none.
    async fn update_own(self: &Arc<Self>) -> Result<Option<Doubt>> {
        let mut added = self.add_outbox().await;
        // A round may move the catalog to where there is room.
        if added.as_ref().is_err_and(Error::is_full) && self.catch_up().await.is_ok() {
            added = self.add_outbox().await;
        }
        let sealed = match added {
            // A rebuild adds the outbox too.
            Err(Error::CatalogDamaged) => {
                self.note_damage();
                None
            }
            added => added.map_err(|error| Error::CatalogStuck(error.to_string()))?,
        };
        let released = self.store.outbox().map_or(0, |outbox| outbox.cursor().position);
        self.catch_up().await?;
        self.write(move |writer| writer.drop_released(released)).await.map(|()| sealed)
    }

    async fn add_outbox(self: &Arc<Self>) -> Result<Option<Doubt>> {
        let own = self.own.clone();
        self.write(move |writer| own.add_to(writer)).await
    }

    pub async fn locate(self: &Arc<Self>, id: ObjectId) -> Result<Located> {
        Ok(Located { id, time_ns: 0, places: self.query(move |snapshot, _| snapshot.places(&id)).await? })
    }

    /// Checks the whole catalog, and rebuilds it if need be. Returns whether it was intact.
    pub async fn verify(self: &Arc<Self>) -> Result<bool> {
        self.catch_up().await?;
        let this = self.clone();
        match blocking(move || this.catalog.read(|snapshot| snapshot.check())).await {
            Err(Error::CatalogDamaged) => {
                self.note_damage();
                self.catch_up().await.map(|()| false)
            }
            checked => checked.map(|()| true),
        }
    }

    /// The batches that the catalog had to skip. It may be rebuilt at any time, and so skip one after a check.
    pub fn rotten_under(&self, prefix: &str) -> Doubts {
        let rotten = self.rotten.lock().clone();
        if rotten.is_empty() {
            return Doubts::default();
        }
        let roster = self.store.roster();
        let doubt = |producer| {
            let positions = rotten.iter().filter(|batch| batch.producer == producer).map(BatchRef::positions);
            Absent::doubt(&roster, producer, Absence::Unfetched, positions, &[])
        };
        producers_under(&roster, self.store.id(), prefix).into_iter().filter_map(doubt).collect()
    }

    pub fn forget_rotten(&self) {
        self.rotten.lock().clear();
    }

    /// Has the catalog rebuilt, before anything more is read from it.
    fn note_damage(&self) {
        self.is_damaged.store(true, SeqCst);
        self.arrivals.nudge();
    }

    async fn follow_arrivals(self: &Arc<Self>) {
        let (mut changes, mut is_untidy) = (self.store.changes(), true);
        loop {
            tokio::select! {
                () = self.arrivals.wanted() => {}
                () = after_change(&mut changes, DELAY) => {}
                () = sleep(DELAY), if is_untidy => {}
            }
            changes.mark_unchanged();
            let round = self.arrivals.begin();
            let result = self.take_in_or_rebuild().await;
            self.arrivals.end(round, result.as_ref().err());
            let is_current = self.store.alerts().track(Fault::CatalogBehind, result).is_some();
            // Tidying only saves time, and the next round meets any fault that it does.
            is_untidy = is_current && self.write(Writer::tidy).await.unwrap_or(false);
        }
    }

    async fn take_in_or_rebuild(self: &Arc<Self>) -> Result<()> {
        let mut result = if self.is_damaged.load(SeqCst) {
            Err(Error::CatalogDamaged)
        } else {
            self.take_in_arrivals().await
        };
        if matches!(result, Err(Error::CatalogDamaged)) {
            result = self.rebuild(Catalog::discard).await;
        }
        while result.as_ref().is_err_and(Error::is_full) && self.catalog.can_move() {
            result = self.rebuild(Catalog::move_on).await;
        }
        result.inspect_err(|_| *self.progress.lock() = Progress::default())?;
        self.catalog.admit_readers();
        Ok(())
    }

    async fn rebuild(self: &Arc<Self>, leave: fn(&Catalog) -> Result<()>) -> Result<()> {
        tracing::info!("rebuilding the catalog");
        let this = self.clone();
        blocking(move || {
            let mut writer = this.writer.lock();
            (*writer, *this.progress.lock()) = (None, Progress::default());
            this.rebuilds.fetch_add(1, SeqCst);
            leave(&this.catalog)?;
            this.is_damaged.store(false, SeqCst);
            Ok::<_, Error>(())
        })
        .await?;
        self.add_outbox().await?;
        self.take_in_arrivals().await
    }

    async fn take_in_arrivals(self: &Arc<Self>) -> Result<()> {
        // The store had listed these before this round began, so it will pass them.
        let passed = self.progress.lock().ahead.clone();
        let mut saved = self.saved_cursor().await?;
        let (mut arrivals, mut cursor, mut is_last) = self.open_page(saved).await?;
        while !is_last {
            let written = self.add(arrivals, Some(cursor));
            saved = cursor;
            ((), (arrivals, cursor, is_last)) = try_join(written, self.open_page(cursor)).await?;
        }
        if cursor != saved {
            self.add(arrivals, Some(cursor)).await?;
        }
        self.progress.lock().ahead.retain(|batch| !passed.contains(batch));
        Ok(())
    }

    /// Where the catalog got to. It counts as damaged if the roster has since renamed a producer.
    async fn saved_cursor(self: &Arc<Self>) -> Result<Cursor> {
        let (roster, me) = (self.store.roster(), self.store.id());
        let heads = roster.heads().clone();
        let saved = self.write(move |writer| {
            let renamed = writer
                .producers()
                .any(|(producer, station)| *station != station_in_catalog(&roster, me, producer));
            if renamed { Err(Error::CatalogDamaged) } else { writer.cursor() }
        });
        saved.await.inspect(|&cursor| self.progress.lock().written = Some((cursor, heads)))
    }

    async fn open_page(self: &Arc<Self>, after: Cursor) -> Result<(Vec<Arrival>, Cursor, bool)> {
        let this = self.clone();
        let Page { mut batches, cursor, is_last } = blocking(move || this.read_page(after)).await?;
        // A read may be fetching the same seeds.
        let roster = self.store.roster();
        for producer in BTreeSet::from_iter(batches.iter().map(Batch::producer)) {
            drop(self.turns.take(roster.station_of(producer).name.prefix()).await);
        }
        batches.retain(|batch| !self.is_ahead(&batch.reference()));
        Ok((self.open_batches(batches, Effort::Hurried).await, cursor, is_last))
    }

    fn read_page(&self, after: Cursor) -> Result<Page> {
        let mut page = Page { batches: Vec::new(), cursor: after, is_last: false };
        while !page.is_last && !is_full(&page.batches) {
            // The store has been rolled back, and the catalog lists what it no longer has.
            if !self.store.is_current(page.cursor) {
                return Err(Error::CatalogDamaged);
            }
            let (arrived, cursor) = self.store.arrivals(page.cursor, BATCHES_AT_ONCE)?;
            (page.is_last, page.cursor) = (arrived.len() < BATCHES_AT_ONCE, cursor);
            self.read_batches(&arrived, &mut page.batches)?;
        }
        Ok(page)
    }

    async fn open_batches(&self, batches: Vec<Batch>, effort: Effort<'_>) -> Vec<Arrival> {
        if batches.is_empty() {
            return Vec::new();
        }
        let (earlier_roster, me) = (self.store.roster(), self.store.id());
        let in_scope = Vec::from_iter(
            batches
                .iter()
                .filter(|it| it.account().is_none() && is_in_scope(&earlier_roster, me, it.producer()))
                .cloned(),
        );
        let (seeds, roster) = (self.capsules.seeds_for(&in_scope, effort).await, self.store.roster());
        let keys = self.keys.clone();
        blocking(move || {
            let arrival_of = |batch: &Batch| Arrival {
                station: station_in_catalog(&roster, me, batch.producer()),
                ..describe(&roster, batch, seeds.of(batch))
            };
            let mut arrivals = Vec::from_iter(batches.iter().map(arrival_of));
            // What a capsule comes after is in its header, so a batch that stays sealed breaks no proof of order.
            let mut sealed = BTreeSet::new();
            for arrival in arrivals.iter_mut().filter(|it| it.sealed && sealed.insert(it.capsule)) {
                if let Ok(Some(capsule)) = keys.capsule(&arrival.capsule) {
                    arrival.after = capsule.after().to_vec();
                }
            }
            arrivals
        })
        .await
    }

    async fn add(self: &Arc<Self>, arrivals: Vec<Arrival>, cursor: Option<Cursor>) -> Result<()> {
        let this = self.clone();
        self.write(move |writer| this.add_with(writer, arrivals, cursor).map(drop)).await
    }

    /// Returns the batches that it has added.
    fn add_with(
        &self,
        writer: &mut Writer,
        arrivals: Vec<Arrival>,
        cursor: Option<Cursor>,
    ) -> Result<BTreeSet<BatchRef>> {
        let any_sealed = arrivals.iter().any(|arrival| arrival.sealed);
        let added: BTreeSet<_> = arrivals.iter().map(|arrival| arrival.batch).collect();
        writer.add(arrivals, cursor)?;
        self.rotten.lock().retain(|batch| !added.contains(batch));
        if let (Some((written, _)), Some(cursor)) = (&mut self.progress.lock().written, cursor) {
            *written = cursor;
        }
        if any_sealed {
            self.retries.nudge();
        }
        Ok(added)
    }

    async fn write<R: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&mut Writer) -> Result<R> + Send + 'static,
    ) -> Result<R> {
        let this = self.clone();
        blocking(move || {
            let mut slot = this.writer.lock();
            let writer = slot.take().map_or_else(|| this.catalog.writer(), Ok)?;
            // If a rollback could not read, SQLite goes on believing the pages that it failed to commit.
            work(slot.insert(writer)).inspect_err(|_| *slot = None)
        })
        .await
    }

    /// Tries sealed batches again when asked, and otherwise less and less often: some never open.
    async fn retry_sealed(self: &Arc<Self>) {
        let rounds = &self.retries;
        let (mut pause, mut backoff) = (Duration::MAX, RETRIES);
        loop {
            let was_asked = timeout(pause, rounds.wanted()).await.is_ok();
            let round = rounds.begin();
            let result = self.open_sealed().await;
            if matches!(result, Err(Error::CatalogDamaged)) {
                self.note_damage();
            }
            rounds.end(round, None);
            if was_asked {
                backoff.reset();
            }
            pause = if matches!(result, Ok(0)) { Duration::MAX } else { backoff.fail() };
        }
    }

    /// Returns how many batches stay sealed.
    async fn open_sealed(self: &Arc<Self>) -> Result<usize> {
        let (mut after, mut still_sealed) = (0, 0);
        loop {
            let this = self.clone();
            let (last, batches) = blocking(move || this.read_sealed(after)).await?;
            let Some(last) = last else { return Ok(still_sealed) };
            if !self.capsules.can_fetch() {
                return Ok(batches.len());
            }
            let (sealed, opened) = self
                .open_batches(batches, Effort::Thorough)
                .await
                .into_iter()
                .partition(|batch| batch.sealed);
            self.add(opened, None).await?;
            still_sealed += Vec::len(&sealed);
            after = last;
        }
    }

    /// A page of sealed batches, and the number of the last.
    fn read_sealed(&self, after: i64) -> Result<(Option<i64>, Vec<Batch>)> {
        let sealed = self.catalog.read(|snapshot| snapshot.sealed_batches(after, PAGE_BATCHES))?;
        let (mut last, mut batches) = (None, Vec::new());
        for chunk in sealed.chunks(BATCHES_AT_ONCE) {
            let (numbers, references): (Vec<_>, Vec<_>) = chunk.iter().copied().unzip();
            self.read_batches(&references, &mut batches)?;
            last = numbers.last().copied();
            if is_full(&batches) {
                break;
            }
        }
        Ok((last, batches))
    }

    /// Skips a batch that has rotted. The store then stops listing it, so it is fetched again, and arrives anew.
    fn read_batches(&self, references: &[BatchRef], batches: &mut Vec<Batch>) -> Result<()> {
        for reference in references {
            match self.store.batch(reference) {
                // An account has no objects. It is read where holes are judged.
                Ok(batch) if batch.account().is_some() && Comeback::in_account(&batch).is_none() => {}
                Ok(batch) => batches.push(batch),
                Err(blindmesh_store::Error::Missing) => {}
                Err(blindmesh_store::Error::Damaged) => {
                    self.rotten.lock().insert(*reference);
                }
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }
}

fn is_full(page: &[Batch]) -> bool {
    page.len() >= PAGE_BATCHES
        || page.iter().map(|batch| batch.count() as usize).sum::<usize>() >= PAGE_OBJECTS
        || page.iter().map(|batch| batch.bytes().len()).sum::<usize>() >= PAGE_BYTES
}

/// Opens a batch's labels, given the seeds of its capsule and its cover.
pub(crate) fn describe(roster: &Roster, batch: &Batch, seeds: Option<(&Seed, Option<&Seed>)>) -> Arrival {
    let keys = seeds.and_then(|(seed, cover)| object_keys(batch, seed, cover).ok()).unwrap_or_default();
    describe_with(roster, batch, seeds.map(|(seed, _)| (&keys[..], seed.after())))
}

/// The same, given its objects' keys and what its capsule names.
pub(crate) fn describe_with(
    roster: &Roster,
    batch: &Batch,
    opened: Option<(&[ObjectKey], &[Dot])>,
) -> Arrival {
    let producer = batch.producer();
    let mut keys = opened.into_iter().flat_map(|(keys, _)| keys);
    let objects = batch.items().map(|item| {
        let label = keys.next().and_then(|key| open_label(roster.mesh(), producer, key, &item).ok());
        let size = label.as_ref().map(|label| item.plaintext_len(label)).or(item.payload_len());
        // A librarian's objects have no names, so no listing has them.
        let label = label.map(|it| {
            if it.filing.is_some() { Label { filing: it.filing, ..Label::new("", it.time_ns) } } else { it }
        });
        Described { id: item.id, size: size.unwrap_or_default(), label }
    });
    Arrival {
        lead: batch.ordinal().cast_signed() - batch.first().cast_signed(),
        batch: batch.reference(),
        prev: batch.prev(),
        era: batch.era(),
        capsule: batch.capsule(),
        link: batch.has_life().then(|| (life_of(batch.capsule()), batch.first_link())),
        after: opened.map_or(Vec::new(), |(_, after)| after.to_vec()),
        station: roster.station_of(producer),
        sealed: opened.is_none() && batch.account().is_none(),
        comeback: Comeback::in_account(batch),
        objects: objects.collect(),
    }
}
