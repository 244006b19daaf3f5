//! The one test of whether an answer is whole. Every read by name and every listing goes through it.
//!
//! 1. `roll_call` asks the archives what they hold now.
//! 2. `fetch` gets the batches of the producers in question that this node does not list.
//! 3. The catalog takes those in.
//! 4. `holes` looks at what the producers' logs still lack.
//!
//! Whatever goes wrong on the way becomes a [`Doubt`]. `demand` decides which of those stop the read, and
//! which only warn. [`Salvage`](crate::Salvage) has no archives to
//! ask, and begins at step 4.

mod accounts;
mod demand;
mod doubt;
mod fetch;
mod holes;
mod outboxes;
mod roll_call;
mod write_off;

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use blindmesh_roster::{Role, Roster, Standing, StationName};
use blindmesh_seal::{BatchId, BatchRef, MachineId};
use blindmesh_store::files;
use blindmesh_sync::Reach;
use futures_util::future::join;
use parking_lot::Mutex;
use tokio::time::timeout;

pub use self::demand::{Demand, Weight};
pub use self::doubt::{Absence, Absent, Doubt, Doubts};
use self::fetch::Fetcher;
use self::holes::Losses;
pub(crate) use self::holes::{Fate, Hole, Log, all_holes, doubts_about};
pub(crate) use self::roll_call::is_offline;
use self::roll_call::{Patience, RollCalls};
pub use self::write_off::Loss;
use crate::catalog::Snapshot;
use crate::hedge::Hedger;
use crate::indexer::Indexer;
use crate::layout::Lookup;
use crate::{Error, Host, Logs, Network, Result, Store};

/// The store's file of the suspect data that this machine's operator does not expect to see.
const SUSPECTS_FILE: &str = "suspects-written-off";
/// The store's file of the producers whose suspect data a read has warned of, since any was last written off.
const WARNED_FILE: &str = "suspects-warned-of";

/// How long a user who will take what is at hand is kept waiting for something better.
const AT_HAND_TIMEOUT: Duration = Duration::from_secs(2);

/// How long a read waits for keys that may be on their way.
const KEY_TIMEOUT: Duration = Duration::from_secs(5);

/// How many rebuilds of the catalog one read's doubts allow for. Another read's check says nothing of that.
#[derive(Default)]
pub(crate) struct Followed {
    rebuilds: AtomicU64,
    /// How many batches the store had lost when its check began. A rebuild leaves out the names of any more.
    batches_lost: AtomicU64,
}

impl Followed {
    pub fn rebuilds(&self) -> u64 {
        self.rebuilds.load(SeqCst)
    }
}

/// Takes a read through the four steps.
pub(crate) struct Checker {
    network: Arc<dyn Network>,
    store: Arc<dyn Store>,
    logs: Arc<dyn Logs>,
    indexer: Arc<Indexer>,
    roll_calls: Arc<RollCalls>,
    fetcher: Fetcher,
    losses: Losses,
    /// How many rebuilds of the catalog any check has followed.
    rebuilds_checked: AtomicU64,
    /// Held while either file of suspects is changed.
    suspect_files: Mutex<()>,
}

impl Checker {
    pub fn new(host: &Arc<impl Host>, hedger: Arc<Hedger>, indexer: Arc<Indexer>) -> Self {
        let (network, store, logs) = (host.clone(), host.clone(), host.clone());
        let roll_calls = Arc::new(RollCalls::new(network.clone(), hedger.clone()));
        let fetcher = Fetcher::new(network.clone(), logs.clone(), hedger);
        let losses = Losses::new(host);
        Self {
            network,
            store,
            logs,
            indexer,
            roll_calls,
            fetcher,
            losses,
            rebuilds_checked: AtomicU64::default(),
            suspect_files: Mutex::default(),
        }
    }

    pub async fn run(&self) {
        self.roll_calls.run().await;
    }

    /// For a read that begins now.
    pub fn followed(&self) -> Followed {
        Followed {
            rebuilds: self.rebuilds_checked.load(SeqCst).into(),
            batches_lost: self.store.batches_lost().into(),
        }
    }

    pub async fn check(&self, prefix: &str, demand: Demand, followed: &Followed) -> Result<Doubts> {
        let lost = self.store.batches_lost();
        let doubts = self.check_once(prefix, demand, followed).await?;
        // The scrub may have taken a batch away after we looked for those that we lack.
        if self.store.batches_lost() == lost {
            Ok(doubts)
        } else {
            self.check_once(prefix, demand, followed).await
        }
    }

    async fn check_once(&self, prefix: &str, demand: Demand, followed: &Followed) -> Result<Doubts> {
        followed.batches_lost.store(self.store.batches_lost(), SeqCst);
        let mut doubts = self.get_news(prefix, demand).await?;
        doubts.extend(self.indexer.update(prefix).await?);
        let producers = producers_under(&self.store.roster(), prefix);
        let rebuilds = self.indexer.rebuilds();
        let mut sealed = self.sealed(&producers).await?;
        if sealed.any_sealed() && !doubts.is_cut_off() {
            self.await_keys(&producers, demand).await?;
            sealed = self.sealed(&producers).await?;
        }
        doubts.extend(sealed);
        self.rebuilds_checked.fetch_max(rebuilds, SeqCst);
        // A read that hears no archive is warned that anything may be missing.
        followed.rebuilds.store(if doubts.is_cut_off() { u64::MAX } else { rebuilds }, SeqCst);
        doubts.extend(self.losses.holes(&producers, &doubts));
        doubts.extend(producers.iter().flat_map(|&producer| self.losses.vanished(producer)));
        doubts.extend(contests_under(&self.store.roster(), prefix));
        doubts.extend(self.indexer.rotten_under(prefix));
        Ok(doubts)
    }

    /// Opens what a rebuild has left sealed. It fails if it cannot, or if batches have rotted away meanwhile, since the read
    /// that it serves has already told of its doubts.
    pub async fn check_rebuilt(&self, demand: Demand, followed: &Followed) -> Result<()> {
        let (rebuilds, producers) = (self.indexer.rebuilds(), producers_under(&self.store.roster(), ""));
        let is_offline = is_offline(&*self.network);
        // That one is warned that anything may be missing.
        let mut sealed =
            if demand == Demand::AtOnce { Doubts::default() } else { self.sealed(&producers).await? };
        if sealed.any_sealed() && !is_offline {
            self.await_keys(&producers, Demand::Whole).await?;
            sealed = self.sealed(&producers).await?;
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

    /// Lists what any archive has that is up, of the producers that this node mirrors. The follower does without those that are slow to answer, or to be dialled.
    /// Returns whether enough were dark to hide a replicated object.
    pub async fn list_all(&self) -> Result<bool> {
        let is_following = self.network.reach().iter().any(|(_, reach)| *reach == Reach::Followed);
        Ok(is_following && self.hear_of_the_mirrored().await?.are_of_enough_dark())
    }

    async fn hear_of_the_mirrored(&self) -> Result<Doubts> {
        self.hear_archives_of("", Patience::Sync, |producer| self.logs.mirrors(producer)).await
    }

    /// The same, but a laptop that follows no archive counts the dark too, and lists nothing.
    pub async fn list_all_or_count(&self) -> Result<bool> {
        if self.network.reach().iter().any(|(_, reach)| *reach == Reach::Followed) {
            return self.list_all().await;
        }
        let roll = self.roll_calls.call(BTreeSet::new(), Patience::Sync).await;
        Ok(Doubts::from_iter(roll.doubt(&self.store.roster())).are_of_enough_dark())
    }

    /// Lists every producer's batches, even on a laptop that follows no archive. Returns why some may still be missing.
    pub async fn list_every_batch(&self) -> Result<Doubts> {
        let doubts = self.hear_archives("", Patience::Full).await?;
        Ok(doubts
            .only(|doubt| doubt.is_lack() || matches!(doubt, Doubt::Dark(_)) && doubt.may_hide_replicated()))
    }

    pub async fn list_batches_of(&self, producers: BTreeSet<MachineId>) {
        let roll = self.roll_calls.call(producers.clone(), Patience::Hurried).await;
        self.fetcher.fetch_unlisted(&roll, &producers).await;
    }

    /// What an admin could write off under this prefix.
    pub async fn losses(&self, prefix: &str) -> Result<Vec<Loss>> {
        let producers = producers_under(&self.store.roster(), prefix);
        self.list_batches_of(producers.clone()).await;
        Ok(producers.into_iter().flat_map(|producer| self.losses.not_written_off(producer)).collect())
    }

    /// Accepts what only this laptop cannot take in or open. Returns how many objects that adds.
    pub async fn write_off(&self, prefix: &str) -> Result<u64> {
        self.indexer.forget_rotten();
        self.write_off_suspects(&producers_under(&self.store.roster(), prefix)).await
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

    async fn write_off_suspects(&self, producers: &BTreeSet<MachineId>) -> Result<u64> {
        let suspects = self.indexer.query(|snapshot, visibility| {
            let mut suspects = Vec::new();
            for producer in snapshot.sealed_producers()? {
                snapshot.each_sealed_batch(producer, |batch| suspects.push(batch))?;
            }
            suspects.retain(|batch| visibility.is_suspect_batch(batch));
            Ok(suspects)
        });
        // A catalog that cannot be read must not keep other losses from being accepted.
        let (mut suspects, mut capped) = (suspects.await.unwrap_or_default(), self.logs.capped());
        let _changing = self.suspect_files.lock();
        let (warned, mut known) = (suspects_warned_of(&*self.store), suspects_written_off(&*self.store));
        suspects.retain(|it| warned.contains(&it.producer) && producers.contains(&it.producer));
        capped.retain(|it| warned.contains(it) && producers.contains(it));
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

    async fn get_news(&self, prefix: &str, demand: Demand) -> Result<Doubts> {
        let roster = self.store.roster();
        if roster.archives().len() == 0 {
            // The one analyst of a new mesh may read what it has saved.
            let analysts = roster.machines().filter(|machine| machine.role == Role::Analyst).count();
            return Ok(if analysts > 1 { Doubt::Offline } else { Doubt::NoArchives }.into());
        }
        match demand {
            Demand::Whole | Demand::NoLack => self.hear_archives(prefix, Patience::Full).await,
            Demand::AtHand if is_offline(&*self.network) => Ok(Doubt::Offline.into()),
            Demand::AtHand => {
                let heard = self
                    .fetcher
                    .unless_stalled(AT_HAND_TIMEOUT, self.hear_archives(prefix, Patience::AtHand));
                heard.await.unwrap_or(Ok(Doubt::Offline.into()))
            }
            Demand::AtOnce => {
                let claimed = self.fetcher.fetch_claimed(producers_under(&roster, prefix));
                self.fetcher.unless_stalled(AT_HAND_TIMEOUT, claimed).await;
                Ok(Doubt::Unasked.into())
            }
        }
    }

    async fn hear_archives(&self, prefix: &str, patience: Patience) -> Result<Doubts> {
        self.hear_archives_of(prefix, patience, |_| true).await
    }

    async fn hear_archives_of(
        &self,
        prefix: &str,
        patience: Patience,
        is_meant: impl Fn(MachineId) -> bool,
    ) -> Result<Doubts> {
        let meant = |roster: &Roster| {
            BTreeSet::from_iter(producers_under(roster, prefix).into_iter().filter(|&id| is_meant(id)))
        };
        loop {
            let before = self.store.roster();
            let asked = meant(&before);
            // The catalog comes before the fetch, since it is in reading a batch that the store finds it rotten.
            let (roll, updated) =
                join(self.roll_calls.call(asked.clone(), patience), self.indexer.update(prefix)).await;
            updated?;
            let roster = self.store.roster();
            if roster.standing(self.indexer.own().id()) != Standing::Member {
                return Ok(Doubt::Removed.into());
            }
            // The answers may have come behind the admission of a producer that we did not ask about.
            // And those from before an archive's removal do not answer for it.
            let has_lost_none = before.archives().all(|archive| roster.member(archive.id).is_some());
            if meant(&roster).is_subset(&asked) && has_lost_none {
                let mut doubts = Doubts::from_iter(roll.doubt(&roster));
                doubts.extend(Doubt::ousted(&roster));
                let unlisted = self.fetcher.fetch_unlisted(&roll, &asked).await;
                let accepted = LazyCell::new(|| suspects_written_off(&*self.store).1);
                let is_news = |doubt: &Doubt| !matches!(doubt, Doubt::Absent(it) if it.why == Absence::Capped && accepted.contains(&it.producer()));
                doubts.extend(unlisted.into_iter().filter(is_news));
                let lacking = roll.lacking.iter().filter(|(producer, _)| asked.contains(producer));
                doubts
                    .extend(lacking.filter_map(|(&producer, it)| self.losses.known_elsewhere(producer, it)));
                return Ok(doubts);
            }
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
            for producer in snapshot.sealed_producers()?.into_iter().filter(|id| producers.contains(id)) {
                // One that is written off may still have held a later version.
                let mut absent = [Absence::Sealed, Absence::WrittenOff]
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

fn load_cbor<T: Default + for<'b> minicbor::Decode<'b, ()>>(store: &dyn Store, name: &str) -> T {
    let saved = files::load(&*store.disk(), name).ok().flatten();
    saved.and_then(|bytes| minicbor::decode(&bytes).ok()).unwrap_or_default()
}

fn save_cbor(store: &dyn Store, name: &str, value: impl minicbor::Encode<()>) -> Result<()> {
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

/// The machines whose objects could have names that start with `prefix`.
pub(crate) fn producers_under(roster: &Roster, prefix: &str) -> BTreeSet<MachineId> {
    let may_match = |producer: &MachineId| roster.station_of(*producer).name.may_hold(prefix);
    let writers = roster.machines().filter(|machine| machine.role != Role::Archive);
    writers.map(|machine| machine.id).filter(may_match).collect()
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
