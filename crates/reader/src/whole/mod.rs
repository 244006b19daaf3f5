//! The one test of whether an answer is whole. Every read by name and every listing goes through it.
//!
//! 1. `roll_call` learns what is announced, from the first archives whose answers make that certain.
//! 2. `fetch` gets the announced batches of the producers in question that this node does not list.
//! 3. The catalog takes those in.
//! 4. `missed` and `holes` look at what the producers' logs still lack.
//!
//! Whatever goes wrong on the way becomes a [`Doubt`], and `demand` decides which of those stop the read.
//! [`Salvage`](crate::Salvage) has no archives to ask, and begins at step 4.

mod accounts;
mod claims;
mod demand;
mod doubt;
mod fetch;
mod holes;
mod lazy;
mod left;
mod missed;
mod outboxes;
mod roll_call;
mod write_off;

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use blindmesh_roster::{Role, Roster, Standing, StationName};
use blindmesh_seal::{BatchId, BatchRef, MachineId};
use blindmesh_store::files;
use blindmesh_sync::{Certainty, Reach};
use futures_util::future::join;
use futures_util::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::time::timeout;

pub(crate) use self::claims::POLL_INTERVAL;
pub use self::demand::{Demand, Weight};
pub use self::doubt::{Absence, Absent, Doubt, Doubts, Fold};
use self::fetch::{Fetcher, Missed};
use self::holes::Losses;
pub use self::holes::Untold;
pub(crate) use self::holes::{Fate, Hole, Log, all_holes, doubts_about, lacks_any};
pub(crate) use self::lazy::Heard;
use self::missed::MissedRuns;
use self::roll_call::RollCalls;
pub(crate) use self::roll_call::is_offline;
pub use self::write_off::Loss;
pub(crate) use self::write_off::are_written_off;
use crate::catalog::Snapshot;
use crate::catalog::indexer::Indexer;
use crate::fetch::archives::Archives;
use crate::keys::guest::{Uninvited, is_in_scope};
use crate::resolve::layout::Lookup;
use crate::{Error, Host, Logs, Network, Result, Store};

/// The store's file of the suspect data that this machine's operator does not expect to see.
const SUSPECTS_FILE: &str = "suspects-written-off";
/// The store's file of the producers whose suspect data a read has warned of, since any was last written off.
const WARNED_FILE: &str = "suspects-warned-of";

/// How long a user who will take what is at hand is kept waiting for something better.
const AT_HAND_TIMEOUT: Duration = Duration::from_secs(2);
/// Its roll call ends sooner, which leaves time to fetch from those that have answered.
const AT_HAND_CALL: Duration = Duration::from_millis(1200);

/// How long a read waits for keys that may be on their way.
const KEY_TIMEOUT: Duration = Duration::from_secs(5);

/// How many rebuilds of the catalog one read's doubts allow for. Another read's check says nothing of that.
#[derive(Default)]
pub(crate) struct Followed {
    rebuilds: AtomicU64,
    /// How many batches the store had lost when its check began. A rebuild leaves out the names of any more.
    batches_lost: AtomicU64,
    /// The producers that it has checked, each with what it was told of their batches that do not open.
    sealed: Mutex<BTreeMap<MachineId, Doubts>>,
}

impl Followed {
    pub fn rebuilds(&self) -> u64 {
        self.rebuilds.load(SeqCst)
    }

    fn note_sealed(&self, producers: &BTreeSet<MachineId>, sealed: &Doubts) {
        let of = |id| sealed.only(|doubt| matches!(doubt, Doubt::Absent(it) if it.producer() == id));
        self.sealed.lock().extend(producers.iter().map(|&id| (id, of(id))));
    }

    /// Those of these doubts that it has not been told.
    fn untold(&self, sealed: &Doubts) -> Doubts {
        let told = self.sealed.lock();
        sealed.only(|doubt| !told.values().flat_map(Doubts::iter).any(|it| it == doubt))
    }
}

/// Takes a read through the four steps.
pub(crate) struct Checker {
    network: Arc<dyn Network>,
    store: Arc<dyn Store>,
    logs: Arc<dyn Logs>,
    indexer: Arc<Indexer>,
    roll_calls: Arc<RollCalls>,
    /// Those of users who will take what is at hand.
    hasty_calls: Arc<RollCalls>,
    fetcher: Fetcher,
    missed: MissedRuns,
    losses: Losses,
    /// How many rebuilds of the catalog any check has followed.
    rebuilds_checked: AtomicU64,
    /// Held while either file of suspects is changed.
    suspect_files: Mutex<()>,
}

impl Checker {
    pub fn new(host: &Arc<impl Host>, archives: Arc<Archives>, indexer: Arc<Indexer>) -> Self {
        let (network, store, logs) = (host.clone(), host.clone(), host.clone());
        let roll_calls = RollCalls::new(network.clone(), archives.hedger.clone(), None);
        let hasty_calls = RollCalls::new(network.clone(), archives.hedger.clone(), Some(AT_HAND_CALL));
        let missed = MissedRuns::new(logs.clone());
        let fetcher = Fetcher::new(archives, logs.clone());
        let losses = Losses::new(host);
        Self {
            network,
            store,
            logs,
            indexer,
            roll_calls,
            hasty_calls,
            fetcher,
            missed,
            losses,
            rebuilds_checked: AtomicU64::default(),
            suspect_files: Mutex::default(),
        }
    }

    pub async fn run(&self) {
        join(self.roll_calls.run(), self.hasty_calls.run()).await;
    }

    /// For a read that begins now.
    pub fn followed(&self) -> Followed {
        Followed {
            rebuilds: self.rebuilds_checked.load(SeqCst).into(),
            batches_lost: self.store.batches_lost().into(),
            sealed: Mutex::default(),
        }
    }

    pub async fn check(&self, prefix: &str, demand: Demand, followed: &Followed) -> Result<Doubts> {
        self.check_after(None, prefix, demand, followed).await
    }

    /// The same for a read that may have called the roll already, and taken some stations from an excerpt.
    pub async fn check_after(
        &self,
        heard: Option<&Heard>,
        prefix: &str,
        demand: Demand,
        followed: &Followed,
    ) -> Result<Doubts> {
        let lost = self.store.batches_lost();
        let doubts = self.check_once(heard, prefix, demand, followed).await?;
        // The scrub may have taken a batch away after we looked for those that we lack.
        if self.store.batches_lost() == lost {
            Ok(doubts)
        } else {
            self.check_once(heard, prefix, demand, followed).await
        }
    }

    async fn check_once(
        &self,
        heard: Option<&Heard>,
        prefix: &str,
        demand: Demand,
        followed: &Followed,
    ) -> Result<Doubts> {
        followed.batches_lost.store(self.store.batches_lost(), SeqCst);
        let mut doubts = self.get_news(heard, prefix, demand).await?;
        doubts.extend(self.indexer.update(prefix).await?);
        let mut producers = producers_under(&self.store.roster(), self.store.id(), prefix);
        producers.retain(|id| heard.is_none_or(|heard| !heard.excerpted.contains(id)));
        let rebuilds = self.indexer.rebuilds();
        let mut sealed = self.sealed(&producers).await?;
        if sealed.any_sealed() && !doubts.is_cut_off() {
            self.await_keys(&producers, demand).await?;
            sealed = self.sealed(&producers).await?;
        }
        followed.note_sealed(&producers, &sealed);
        doubts.extend(sealed);
        self.rebuilds_checked.fetch_max(rebuilds, SeqCst);
        // A read that hears no archive is warned that anything may be missing.
        followed.rebuilds.store(if doubts.is_cut_off() { u64::MAX } else { rebuilds }, SeqCst);
        doubts.extend(self.losses.holes(&producers, &doubts));
        doubts.extend(producers.iter().flat_map(|&producer| self.losses.vanished(producer)));
        doubts.extend(producers.iter().filter_map(|&producer| self.losses.unaccounted(producer)));
        doubts.extend(self.doubts_of_the_roster(prefix));
        doubts.extend(self.indexer.rotten_under(prefix));
        Ok(doubts)
    }

    /// A guest hears nothing of contests over other stations than its own.
    fn doubts_of_the_roster(&self, prefix: &str) -> Vec<Doubt> {
        let (roster, me) = (self.store.roster(), self.store.id());
        let mut doubts = contests_under(&roster, prefix);
        if let Some(invitation) = roster.invitation(me) {
            doubts.retain(
                |doubt| !matches!(doubt, Doubt::Moved { station, .. } if !invitation.names(station.as_str())),
            );
            // Its listings may lack the contestants, which go by other names meanwhile.
            let folders =
                roster.disputed_names().filter(|it| invitation.names(it.0)).map(|it| format!("{}/", it.0));
            doubts.extend(
                folders.filter(|it| it.starts_with(prefix)).filter_map(|it| contest_over(&roster, &it)),
            );
        }
        doubts.extend(Uninvited::to(&roster, me, prefix).map(Doubt::Uninvited));
        doubts
    }

    /// Opens what a rebuild has left sealed of a read's stations. It fails if it cannot, or if batches have rotted away
    /// meanwhile, since that read has already told of its doubts.
    pub async fn check_rebuilt(&self, demand: Demand, followed: &Followed) -> Result<()> {
        let rebuilds = self.indexer.rebuilds();
        let mut producers = BTreeSet::from_iter(followed.sealed.lock().keys().copied());
        if producers.is_empty() {
            producers = producers_under(&self.store.roster(), self.store.id(), "");
        }
        let is_offline = is_offline(&*self.network);
        // That one is warned that anything may be missing.
        let mut sealed = if demand == Demand::AtOnce {
            Doubts::default()
        } else {
            followed.untold(&self.sealed(&producers).await?)
        };
        if sealed.any_sealed() && !is_offline {
            self.await_keys(&producers, Demand::Whole).await?;
            sealed = followed.untold(&self.sealed(&producers).await?);
        }
        self.rebuilds_checked.fetch_max(rebuilds, SeqCst);
        if sealed.any_sealed() {
            return Err(Error::NotWhole(sealed));
        }
        if demand != Demand::AtOnce && self.store.batches_lost() != followed.batches_lost.load(SeqCst) {
            let why = "some lists of names rotted here during this read, and the next one fetches them again";
            return Err(Error::NotWhole(Doubt::Unindexed(why.into()).into()));
        }
        followed.rebuilds.fetch_max(rebuilds, SeqCst);
        Ok(())
    }

    /// Lists what only archives that we cannot dial have. The follower fetches nothing from those.
    pub async fn list_what_is_beyond_reach(&self) -> Result<()> {
        let reach = self.network.reach();
        let is_any = |kind| reach.iter().any(|(_, reach)| *reach == kind);
        if is_any(Reach::Followed) && (is_any(Reach::Unfollowed) || is_any(Reach::Detour)) {
            self.hear_of_the_mirrored().await?;
        }
        Ok(())
    }

    /// Lists all that is announced of the producers that this node mirrors. The follower does without archives that are slow to
    /// answer, or to be dialled. Returns whether too few answered to be certain of that.
    pub async fn list_all(&self) -> Result<bool> {
        let is_following = self.network.reach().iter().any(|(_, reach)| *reach == Reach::Followed);
        Ok(is_following && self.hear_of_the_mirrored().await?.is_uncertain())
    }

    async fn hear_of_the_mirrored(&self) -> Result<Doubts> {
        self.hear_archives_of(None, "", &self.roll_calls, |producer| self.logs.mirrors(producer)).await
    }

    /// The same, but a laptop that follows no archive calls the roll too, and lists nothing.
    pub async fn list_all_or_count(&self) -> Result<bool> {
        if self.network.reach().iter().any(|(_, reach)| *reach == Reach::Followed) {
            return self.list_all().await;
        }
        Ok(self.roll_calls.call(BTreeSet::new()).await.certainty == Certainty::Uncertain)
    }

    /// Lists every producer's batches, even on a laptop that follows no archive. Returns why some may still be missing.
    pub async fn list_every_batch(&self) -> Result<Doubts> {
        let doubts = self.hear_archives(None, "", &self.roll_calls).await?;
        self.list_claimed(producers_under(&self.store.roster(), self.store.id(), ""), || async { Ok(false) })
            .await?;
        Ok(doubts.only(Doubt::may_hide_replicated))
    }

    /// Lists all that has arrived from these producers, whether or not it is announced.
    pub async fn list_batches_of(&self, producers: BTreeSet<MachineId>) {
        self.list_all_of(&producers).await;
    }

    async fn list_all_of(&self, producers: &BTreeSet<MachineId>) -> Vec<Missed> {
        let roll = self.roll_calls.call(producers.clone()).await;
        let missed = self.fetcher.fetch_announced(&roll, producers).await;
        self.fetcher.fetch_claimed(&self.archives(), producers).count().await;
        missed
    }

    /// Lists what each archive in reach claims of these producers, until `is_found`.
    pub async fn list_claimed<F: Future<Output = Result<bool>>>(
        &self,
        producers: BTreeSet<MachineId>,
        is_found: impl Fn() -> F,
    ) -> Result<()> {
        let mut archives = self.fetcher.fetch_claimed(&self.archives(), &producers);
        while archives.next().await.is_some() && !is_found().await? {}
        Ok(())
    }

    fn archives(&self) -> BTreeSet<MachineId> {
        self.store.roster().archives().map(|archive| archive.id).collect()
    }

    /// Whether a listed log under this prefix has a hole, so that a file may have a gap.
    pub fn has_holes_under(&self, prefix: &str) -> bool {
        producers_under(&self.store.roster(), self.store.id(), prefix)
            .into_iter()
            .any(|it| self.losses.lacks_any(it))
    }

    /// Whether it may yet come.
    pub fn has_backlog_under(&self, prefix: &str) -> bool {
        producers_under(&self.store.roster(), self.store.id(), prefix)
            .into_iter()
            .any(|it| self.losses.has_backlog(it))
    }

    /// What an admin could write off under this prefix.
    pub async fn losses(&self, prefix: &str) -> Result<Vec<Loss>> {
        let producers = producers_under(&self.store.roster(), self.store.id(), prefix);
        let missed = self.list_all_of(&producers).await;
        let of_logs = producers.into_iter().flat_map(|producer| self.losses.not_written_off(producer));
        Ok(of_logs.chain(missed.iter().flat_map(|it| self.missed.losses(it))).collect())
    }

    /// Accepts what only this laptop cannot take in or open. Returns how many objects that adds.
    pub async fn write_off(&self, prefix: &str) -> Result<u64> {
        self.indexer.forget_rotten();
        self.write_off_suspects(&producers_under(&self.store.roster(), self.store.id(), prefix)).await
    }

    /// Notes that these doubts go to a user. A `write-off` may be meant for anything, and reads say no more of the suspect
    /// data that it accepts, so it accepts only what they have warned of.
    pub fn note_told(&self, doubts: &Doubts) {
        let told = BTreeSet::from_iter(doubts.iter().filter_map(|doubt| match doubt {
            Doubt::Absent(it) if matches!(it.why, Absence::SealedSuspect | Absence::Capped) => {
                Some(it.producer())
            }
            _ => None,
        }));
        if !told.is_empty() {
            let _changing = self.suspect_files.lock();
            let warned = suspects_warned_of(&*self.store);
            if !told.is_subset(&warned) {
                // If that fails, the warning only goes on.
                _ = save_cbor(&*self.store, WARNED_FILE, &warned | &told);
            }
        }
    }

    /// The suspect data that [`write_off`](Self::write_off) would accept.
    pub async fn unread_suspects(&self, prefix: &str) -> Vec<Loss> {
        let roster = self.store.roster();
        let (sealed, capped) = self.warned_suspects(&producers_under(&roster, self.store.id(), prefix)).await;
        let sealed = sealed.iter().map(|it| (it.producer, it.count.into(), Absence::SealedSuspect));
        let loss = |(producer, objects, why)| Loss {
            producer,
            station: roster.station_of(producer).name,
            objects,
            why,
            ids: Vec::new(),
        };
        sealed.chain(capped.into_iter().map(|it| (it, 1, Absence::Capped))).map(loss).collect()
    }

    /// The suspect batches that do not open, and the producers whose cap has kept some out, of which reads still warn.
    async fn warned_suspects(
        &self,
        producers: &BTreeSet<MachineId>,
    ) -> (Vec<blindmesh_seal::BatchRef>, Vec<MachineId>) {
        let suspects = self.indexer.query(|snapshot, visibility| {
            let mut suspects = Vec::new();
            for producer in snapshot.sealed_producers()? {
                snapshot.each_sealed_batch(producer, |batch| suspects.push(batch))?;
            }
            suspects.retain(|batch| visibility.is_suspect_batch(batch));
            Ok(suspects)
        });
        // A catalog that cannot be read must not keep other losses from being accepted.
        let (mut suspects, mut capped) =
            (suspects.await.unwrap_or_default(), Vec::from_iter(self.logs.capped()));
        let (warned, known) =
            (&suspects_warned_of(&*self.store) & producers, suspects_written_off(&*self.store));
        suspects.retain(|it| warned.contains(&it.producer) && !known.0.contains(&it.id));
        capped.retain(|it| warned.contains(it) && !known.1.contains(it));
        (suspects, capped)
    }

    async fn write_off_suspects(&self, producers: &BTreeSet<MachineId>) -> Result<u64> {
        let (suspects, capped) = self.warned_suspects(producers).await;
        let _changing = self.suspect_files.lock();
        let (warned, mut known) = (suspects_warned_of(&*self.store), suspects_written_off(&*self.store));
        let sealed: u64 =
            suspects.iter().filter(|it| known.0.insert(it.id)).map(|it| u64::from(it.count)).sum();
        // Nothing here says how many the cap has kept out.
        let objects = sealed + capped.into_iter().filter(|&it| known.1.insert(it)).count() as u64;
        if objects > 0 {
            save_cbor(&*self.store, SUSPECTS_FILE, known)?;
            save_cbor(&*self.store, WARNED_FILE, &warned - producers)?;
        }
        Ok(objects)
    }

    async fn get_news(&self, heard: Option<&Heard>, prefix: &str, demand: Demand) -> Result<Doubts> {
        let roster = self.store.roster();
        if roster.archives().len() == 0 {
            // The one analyst of a new mesh may read what it has saved.
            let analysts = roster.machines().filter(|machine| machine.role == Role::Analyst).count();
            return Ok(if analysts > 1 { Doubt::Offline } else { Doubt::NoArchives }.into());
        }
        match demand {
            Demand::Whole | Demand::NoLack => self.hear_archives(heard, prefix, &self.roll_calls).await,
            Demand::AtHand if is_offline(&*self.network) => Ok(Doubt::Offline.into()),
            Demand::AtHand => {
                let heard = self
                    .fetcher
                    .unless_stalled(AT_HAND_TIMEOUT, self.hear_archives(heard, prefix, &self.hasty_calls));
                heard.await.unwrap_or(Ok(Doubt::Offline.into()))
            }
            Demand::AtOnce => {
                let claimed = self.fetcher.fetch_shown(producers_under(&roster, self.store.id(), prefix));
                self.fetcher.unless_stalled(AT_HAND_TIMEOUT, claimed).await;
                Ok(Doubt::Unasked.into())
            }
        }
    }

    async fn hear_archives(&self, heard: Option<&Heard>, prefix: &str, calls: &RollCalls) -> Result<Doubts> {
        self.hear_archives_of(heard, prefix, calls, |id| {
            heard.is_none_or(|heard| !heard.excerpted.contains(&id))
        })
        .await
    }

    async fn hear_archives_of(
        &self,
        heard: Option<&Heard>,
        prefix: &str,
        calls: &RollCalls,
        is_meant: impl Fn(MachineId) -> bool,
    ) -> Result<Doubts> {
        let meant = |roster: &Roster| {
            BTreeSet::from_iter(
                producers_under(roster, self.store.id(), prefix).into_iter().filter(|&id| is_meant(id)),
            )
        };
        loop {
            let asked = meant(&self.store.roster());
            let roll = async {
                match heard.filter(|heard| asked.is_subset(&heard.asked)) {
                    Some(heard) => heard.roll.clone(),
                    None => calls.call(asked.clone()).await,
                }
            };
            // The catalog comes before the fetch, since it is in reading a batch that the store finds it rotten.
            let (roll, updated) = join(roll, self.indexer.update(prefix)).await;
            updated?;
            let roster = self.store.roster();
            if roster.standing(self.indexer.own().id()) != Standing::Member {
                return Ok(Doubt::Removed.into());
            }
            // The answers may have come behind the admission of a producer that we did not ask about.
            if !meant(&roster).is_subset(&asked) {
                continue;
            }
            let mut doubts =
                Doubts::from_iter(Doubt::of_roll(&roster, &roll, || self.network.list_trouble()));
            self.fetcher.fetch_claimed(&roll.witnesses(roster.archives().len()), &asked).count().await;
            if doubts.is_cut_off() {
                return Ok(doubts);
            }
            let accepted = LazyCell::new(|| suspects_written_off(&*self.store).1);
            for missed in self.fetcher.fetch_news(&roll, &asked).boxed().await {
                if missed.why != Absence::Capped || !accepted.contains(&missed.producer) {
                    doubts.extend(self.missed.doubts(&missed));
                }
            }
            return Ok(doubts);
        }
    }

    /// Tries sealed batches again. If they stay shut, a sync may bring the envelope that opens them.
    async fn await_keys(&self, producers: &BTreeSet<MachineId>, demand: Demand) -> Result<()> {
        let opening = async {
            self.indexer.try_sealed().await?;
            if self.sealed(producers).await?.any_sealed()
                && timeout(KEY_TIMEOUT, self.network.sync()).await == Ok(true)
            {
                self.indexer.try_sealed().await?;
            }
            Ok(())
        };
        // Seals take as long as the link needs. What is still sealed after that becomes a doubt.
        let limit = if demand.takes_what_is_at_hand() { KEY_TIMEOUT } else { Duration::MAX };
        timeout(limit, opening).await.unwrap_or(Ok(()))
    }

    /// The batches that could not be opened. Those whose objects have opened in others are left out. No name reads as a
    /// suspect one, but a read must tell of it, and cannot know under which name.
    async fn sealed(&self, producers: &BTreeSet<MachineId>) -> Result<Doubts> {
        let (store, logs, producers) = (self.store.clone(), self.logs.clone(), producers.clone());
        let doubts = self.indexer.query(move |snapshot, visibility| {
            let (mut doubts, accepted) =
                (Doubts::default(), LazyCell::new(|| suspects_written_off(&*store).0));
            let shut =
                if visibility.roster.is_guest(store.id()) { Absence::Unhanded } else { Absence::Sealed };
            for producer in snapshot.sealed_producers()?.into_iter().filter(|id| producers.contains(id)) {
                // One that is written off may still have held a later version.
                let mut absent = [shut.clone(), Absence::WrittenOff]
                    .map(|why| Absent::new(&visibility.roster, producer, why));
                let mut sealed = BTreeSet::new();
                snapshot.each_sealed_batch(producer, |batch| _ = sealed.insert(batch))?;
                let is_open =
                    |batch: &BatchRef| !sealed.contains(batch) && !visibility.is_suspect_batch(batch);
                for batch in sealed.iter().filter(|batch| !visibility.is_suspect_batch(batch)) {
                    let may_have_twins = logs.batches_at(producer, batch.first).iter().any(is_open);
                    if !may_have_twins || !is_all_elsewhere(snapshot, &*store, batch, is_open)? {
                        absent[usize::from(store.is_written_off(batch))].add(batch.positions());
                    }
                }
                // Their positions say nothing, since they may be of a fork that the trusted runs do not show.
                let mut suspect =
                    Absent::new(&visibility.roster, producer, Absence::SealedSuspect).located_in(&[]);
                for batch in sealed.iter().filter(|batch| visibility.is_suspect_batch(batch)) {
                    let is_open = |other: &BatchRef| !sealed.contains(other);
                    let is_known = accepted.contains(&batch.id)
                        || store.is_written_off(batch)
                        || logs.batches_at(producer, batch.first).iter().any(is_open)
                            && is_all_elsewhere(snapshot, &*store, batch, is_open)?;
                    if !is_known {
                        suspect.add(batch.positions());
                    }
                }
                doubts.extend(suspect.into_doubt());
                let runs = logs.trusted_runs(producer);
                doubts.extend(absent.into_iter().filter_map(|absent| absent.located_in(&runs).into_doubt()));
            }
            Ok(doubts)
        });
        doubts.await
    }
}

/// The batches, and the producers that are past the cap. A file that cannot be read only brings the warnings back.
fn suspects_written_off(store: &dyn Store) -> (BTreeSet<BatchId>, BTreeSet<MachineId>) {
    load_cbor(store, SUSPECTS_FILE)
}

fn suspects_warned_of(store: &dyn Store) -> BTreeSet<MachineId> {
    load_cbor(store, WARNED_FILE)
}

pub(crate) fn load_cbor<T: Default + for<'b> minicbor::Decode<'b, ()>>(store: &dyn Store, name: &str) -> T {
    let saved = files::load(&*store.disk(), name).ok().flatten();
    saved.and_then(|bytes| minicbor::decode(&bytes).ok()).unwrap_or_default()
}

pub(crate) fn save_cbor(store: &dyn Store, name: &str, value: impl minicbor::Encode<()>) -> Result<()> {
    Ok(files::save(&*store.disk(), name, &minicbor::to_vec(value).expect("a Vec takes any write"))?)
}

/// Whether each object of a batch is at the same position in another that `counts`.
fn is_all_elsewhere(
    snapshot: &Snapshot,
    store: &dyn Store,
    batch: &BatchRef,
    counts: impl Fn(&BatchRef) -> bool,
) -> Result<bool> {
    let Ok(signed) = store.batch(batch) else { return Ok(false) };
    for (position, item) in batch.positions().zip(signed.items()) {
        let is_twin = |(other, index): &(BatchRef, u32)| {
            other.producer == batch.producer && other.first + u64::from(*index) == position && counts(other)
        };
        if !snapshot.places(&item.id)?.iter().any(is_twin) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// The machines whose objects could have names that start with `prefix`, among those that `reader` lists.
pub(crate) fn producers_under(roster: &Roster, reader: MachineId, prefix: &str) -> BTreeSet<MachineId> {
    let may_match = |producer: &MachineId| roster.station_of(*producer).name.may_hold(prefix);
    // A station has the name of one of its machines.
    let machines = match prefix.split_once('/') {
        Some((station, _)) => roster.find(station).map(|it| roster.station_mates(it.id)).unwrap_or_default(),
        None => roster.machines().collect(),
    };
    machines
        .into_iter()
        .filter(|machine| machine.role.writes())
        .map(|machine| machine.id)
        .filter(may_match)
        .filter(|&id| is_in_scope(roster, reader, id))
        .collect()
}

/// A thief can put thousands of gateways in question.
const MOVED_NAMED: usize = 8;

/// The doubts about whose objects the names that start with `prefix` are.
pub(crate) fn contests_under(roster: &Roster, prefix: &str) -> Vec<Doubt> {
    let moved = roster.doubted_stations().iter().filter_map(|(name, gateways)| {
        let station = StationName::from_stored(name.clone());
        let gateways = gateways.iter().map(|&it| roster.name_of(it).to_string());
        (station.may_hold(prefix) && roster.contestants(name).is_empty())
            .then(|| Doubt::Moved { station, gateways: gateways.take(MOVED_NAMED).collect() })
    });
    moved.chain(contest_over(roster, prefix)).collect()
}

/// A wider listing shows each contestant's objects under a name of its own, and so lacks nothing.
pub(crate) fn contest_over(roster: &Roster, prefix: &str) -> Option<Doubt> {
    let (name, _) = prefix.split_once('/')?;
    let machines: Vec<_> = roster.contestants(name).iter().map(|machine| machine.name.to_string()).collect();
    (!machines.is_empty()).then(|| Doubt::Contested { name: name.to_owned(), machines })
}
