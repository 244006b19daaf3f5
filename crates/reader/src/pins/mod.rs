//! Reading with no link: what `pin` and `--keep all` keep on the disk.
//!
//! This is the one exception to the rule that an analyst stores nothing that opens an object. A pin keeps the
//! ciphertext under a prefix, and the seals of its capsules. A node that keeps every byte has the ciphertext in
//! its store already, and keeps every seal. No rewrap takes those back from a thief.
//!
//! `keeper` follows the store's arrivals and fetches what is to be kept, and `locker` holds it, in a `folder`.

mod bases;
mod everything;
mod folder;
mod keeper;
mod locker;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use blindmesh_roster::Roster;
use blindmesh_seal::{BatchRef, MachineId, name_before_aside};
use blindmesh_store::files;
use blindmesh_sync::Reach;
use blindmesh_sync::limits::COPIES;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

pub(crate) use self::folder::erase_folder;
use self::keeper::Stop;
pub(crate) use self::locker::Locker;
use crate::catalog::Object;
use crate::catalog::indexer::Indexer;
use crate::fetch::ranges::Ranges;
use crate::keys::guest::is_in_scope;
use crate::keys::seeds::Capsules;
use crate::rounds::Rounds;
use crate::whole::producers_under;
use crate::{Absence, Absent, Answer, Doubt, Doubts, Error, Logs, Mirrored, Network, Reader, Result, Store};

/// The store's file of the pinned prefixes. Unlike what they cover, they cannot be fetched again.
pub(crate) const PREFIXES_FILE: &str = "pins";

/// A disk that loses what it was just given, this often in a row, fails a `pin`.
const TRIES_AGAINST_ROT: usize = 4;

/// A pinned prefix, and how much is under it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pinned {
    /// What the names start with.
    pub prefix: String,
    /// Every version, and every part of a file that grew.
    pub objects: u64,
    /// Of ciphertext.
    pub bytes: u64,
}

/// One pass through the store's arrivals.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Walk {
    /// For the seals of every batch.
    All,
    /// For the seals and the ciphertext of what is pinned.
    Pinned,
}

/// What a walk keeps, as things stand at the start of a round.
struct Scope {
    walk: Walk,
    prefixes: Vec<String>,
    roster: Arc<Roster>,
    reader: MachineId,
    /// Those whose names could start with a prefix.
    producers: BTreeSet<MachineId>,
    /// If this changes, a batch that the walk has passed over may be wanted after all.
    key: Vec<u8>,
}

impl Scope {
    fn new(walk: Walk, prefixes: Vec<String>, roster: Arc<Roster>, reader: MachineId) -> Arc<Self> {
        let producers: BTreeSet<_> =
            prefixes.iter().flat_map(|prefix| producers_under(&roster, reader, prefix)).collect();
        let named = producers.iter().filter(|_| walk == Walk::Pinned || roster.is_guest(reader));
        let stations = Vec::from_iter(named.map(|&id| (id, roster.station_of(id).name.prefix())));
        let key = blake3::hash(&locker::encode((&prefixes, stations))).as_bytes().to_vec();
        Arc::new(Self { walk, prefixes, roster, reader, producers, key })
    }

    fn is_for_all(&self) -> bool {
        self.walk == Walk::All
    }

    fn has_producer(&self, producer: MachineId) -> bool {
        if self.is_for_all() {
            is_in_scope(&self.roster, self.reader, producer)
        } else {
            self.producers.contains(&producer)
        }
    }

    fn has_name(&self, name: &str) -> bool {
        !self.is_for_all() && self.prefixes.iter().any(|prefix| name.starts_with(prefix))
    }
}

pub(crate) struct Pins {
    network: Arc<dyn Network>,
    store: Arc<dyn Store>,
    logs: Arc<dyn Logs>,
    capsules: Arc<Capsules>,
    ranges: Arc<Ranges>,
    indexer: Arc<Indexer>,
    locker: Arc<Locker>,
    /// How many blocks have been fetched since the start.
    fetched: AtomicU64,
    /// In order. `None` until they have been read from the store.
    prefixes: Mutex<Option<Vec<String>>>,
    /// One for each of them.
    mirrored: Mutex<Vec<Mirrored>>,
    /// Ends the round that is under way, when the prefixes change.
    changed: Notify,
    /// Each round that is asked for tries all that is owed.
    rounds: Rounds,
}

impl Reader {
    /// Keeps every name that starts with `prefix` readable with no link, from now on. Returns once all that
    /// exists so far is here, and would outlast a power cut. If that fails, the pin stays, and the node goes on trying.
    pub async fn pin(&self, prefix: &str) -> Result<Answer<()>> {
        let (pins, store) = (&self.parts.pins, &self.parts.store);
        // The check comes first, since it may bring a wider invitation.
        if store.roster().is_guest(store.id())
            && let Some(refusal) = self.check(prefix).await?.refusal_of_guest()
        {
            return Err(refusal);
        }
        pins.change_prefixes(|prefixes| prefixes.push(prefix.to_owned()))?;
        pins.scope()?;
        let (doubts, missed) =
            self.fetch_until_intact(&[prefix.to_owned()], || self.fetch_pinned(prefix)).await?;
        let mut doubts = self.demand().accept(doubts.for_listing())?;
        let has_heard_all_holders = !doubts.without(&Absence::UNSENT).may_hide_replicated();
        doubts.extend(pins.without_copy(missed, has_heard_all_holders)?);
        Ok(Answer { value: (), doubts })
    }

    /// Reads back all that is pinned, and fetches again what has rotted. It fails if the link goes before all is here.
    pub async fn mend_pins(&self) -> Result<()> {
        let prefixes = self.parts.pins.prefixes()?;
        let fetch = || async {
            self.sync().await?;
            self.parts.pins.fetch_missed().await?;
            self.expect_listed(&prefixes).await
        };
        if prefixes.is_empty() { Ok(()) } else { self.fetch_until_intact(&prefixes, fetch).await }
    }

    /// Fails if the dark archives could have more under these prefixes than is listed here.
    ///
    /// A batch is owed only once it has arrived, so no round misses one that never did.
    async fn expect_listed(&self, prefixes: &[String]) -> Result<()> {
        if heard_if_enough(&self.parts.pins.network.reach()).is_some() {
            return Ok(());
        }
        let is_unlisted = |doubt: &Doubt| {
            matches!(doubt, Doubt::Uncertain(_) | Doubt::Absent(Absent { why: Absence::Unfetched, .. }))
                || doubt.is_cut_off()
        };
        for prefix in prefixes {
            let doubts = self.check(prefix).await?.for_listing();
            if doubts.iter().any(is_unlisted) {
                return Err(Error::PinsInDoubt(doubts));
            }
        }
        Ok(())
    }

    /// What this disk had already counts only if it can be read back. What cannot is fetched again.
    async fn fetch_until_intact<T, F: Future<Output = Result<T>>>(
        &self,
        prefixes: &[String],
        fetch: impl Fn() -> F,
    ) -> Result<T> {
        let (pins, mut tries) = (&self.parts.pins, 1..TRIES_AGAINST_ROT);
        loop {
            let lost = pins.store.batches_lost();
            let fetched = fetch().await?;
            pins.make_durable().await?;
            pins.read_back_batches(prefixes).await?;
            let batches = u64::from(!pins.verify().await?) + pins.store.batches_lost() - lost;
            if batches == 0 {
                return Ok(fetched);
            }
            tries.next().ok_or(Error::NotAllPinned { batches })?;
        }
    }

    /// Gives the doubts about a prefix, and the batches that are still owed.
    async fn fetch_pinned(&self, prefix: &str) -> Result<(Doubts, Vec<BatchRef>)> {
        let pins = &self.parts.pins;
        loop {
            let (doubts, fetched) = (self.check(prefix).await?, pins.fetched.load(Relaxed));
            pins.fetch_owed().await?;
            match pins.missed(&pins.scope()?).await {
                // On a poor link some blocks fail. It goes on for as long as others come.
                Ok(missed) if missed.is_empty() || pins.fetched.load(Relaxed) == fetched => {
                    return Ok((doubts, missed));
                }
                Ok(_) | Err(Stop::Outdated) => {}
                Err(Stop::Failed(error)) => return Err(error),
            }
        }
    }

    /// Drops a pin, and erases what only it had kept. False if some of that may lie where the disk cannot read.
    pub async fn unpin(&self, prefix: &str) -> Result<bool> {
        let pins = &self.parts.pins;
        if !pins.prefixes()?.iter().any(|pinned| pinned == prefix) {
            return Err(Error::NotPinned(prefix.to_owned()));
        }
        pins.change_prefixes(|prefixes| prefixes.retain(|pinned| pinned != prefix))?;
        let scope = pins.scope()?;
        pins.locker.run(move |shelves| shelves.restart(&scope)).await?;
        pins.locker.make_durable().await?;
        pins.locker.finish_erasing().await
    }

    /// Drops every pin, and erases all that was kept, the seals of `--keep all` too. False as for one pin.
    pub async fn unpin_all(&self) -> Result<bool> {
        let pins = &self.parts.pins;
        // Before, so that no crash leaves what `pin` no longer lists; and after, for what was fetched in between.
        pins.locker.erase().await?;
        pins.change_prefixes(Vec::clear)?;
        pins.locker.erase().await?;
        pins.locker.finish_erasing().await
    }

    /// The pins, in order.
    pub async fn pins(&self) -> Result<Vec<Pinned>> {
        let prefixes = self.parts.pins.prefixes()?;
        if prefixes.is_empty() {
            return Ok(Vec::new());
        }
        let locker = &self.parts.pins.locker;
        locker.run(move |shelves| prefixes.iter().map(|prefix| shelves.total(prefix.clone())).collect()).await
    }
}

impl Pins {
    pub fn new(
        host: &Arc<impl Network + Store + Logs>,
        capsules: Arc<Capsules>,
        ranges: Arc<Ranges>,
        indexer: Arc<Indexer>,
        locker: Arc<Locker>,
    ) -> Self {
        let (fetched, prefixes, mirrored, changed, rounds) = Default::default();
        Self {
            network: host.clone(),
            store: host.clone(),
            logs: host.clone(),
            capsules,
            ranges,
            indexer,
            locker,
            fetched,
            prefixes,
            mirrored,
            changed,
            rounds,
        }
    }

    /// Tries to fetch all that is owed, and waits for that.
    pub async fn fetch_owed(&self) -> Result<()> {
        match self.rounds.request().await {
            Err(Error::CatalogStuck(why)) => Err(Error::PinsStuck(why)),
            fetched => fetched,
        }
    }

    /// Tries again what a round has missed, for as long as blocks come. It fails if the dark archives could have it.
    ///
    /// What those in reach cannot give, for lack of a copy or a key, may never come, and only raises the alert.
    async fn fetch_missed(&self) -> Result<()> {
        let (mut awaited, mut fetched) = (None::<BTreeSet<_>>, None);
        loop {
            match self.missed(&self.scope()?).await {
                Ok(missed) => {
                    // What arrives meanwhile is left to the next sync.
                    let mut missed = BTreeSet::from_iter(missed.iter().map(|batch| batch.id));
                    missed.retain(|id| awaited.as_ref().is_none_or(|it| it.contains(id)));
                    if missed.is_empty() {
                        return Ok(());
                    }
                    let (reach, now) = (self.network.reach(), self.fetched.load(Relaxed));
                    let is_cut_off = !reach.iter().any(|(_, reach)| reach.can_be_asked());
                    let is_stuck = fetched.replace(now) == Some(now);
                    if is_cut_off || is_stuck && heard_if_enough(&reach).is_none() {
                        return Err(Error::NotAllPinned { batches: missed.len() as u64 });
                    }
                    if is_stuck {
                        return Ok(());
                    }
                    awaited = Some(missed);
                }
                Err(Stop::Outdated) if self.prefixes()?.is_empty() => return Ok(()),
                Err(Stop::Outdated) => {}
                Err(Stop::Failed(error)) => return Err(error),
            }
            self.fetch_owed().await?;
        }
    }

    /// Makes all that a read with no link needs outlast a power cut: the batches, their names, and what is kept of them.
    pub async fn make_durable(&self) -> Result<()> {
        if self.locker.exists() {
            self.indexer.make_durable().await?;
            self.store.make_durable().await?;
            self.locker.make_durable().await?;
        }
        Ok(())
    }

    /// What is pinned now.
    fn scope(&self) -> Result<Arc<Scope>> {
        Ok(Scope::new(Walk::Pinned, self.prefixes()?, self.store.roster(), self.store.id()))
    }

    /// Fails whoever waits for that, now or later.
    pub fn close(&self) {
        self.rounds.close();
    }

    /// The doubts about the pinned batches that no archive has. It fails if any other is still owed.
    ///
    /// With fewer than three archives unheard, what none of the rest holds is not replicated, and may never come.
    fn without_copy(&self, missed: Vec<BatchRef>, has_heard_enough: bool) -> Result<Vec<Doubt>> {
        let (roster, mut batches, mut without_copy) = (self.store.roster(), 0, BTreeMap::new());
        // The link may have gone since the archives were asked.
        let heard = heard_if_enough(&self.network.reach()).filter(|_| has_heard_enough);
        for batch in missed {
            if heard.as_ref().is_some_and(|heard| !self.is_claimed_by(heard, &batch)) {
                let none_yet = || Absent::new(&roster, batch.producer, Absence::NoCopy);
                without_copy.entry(batch.producer).or_insert_with(none_yet).add(batch.positions());
            } else {
                batches += 1;
            }
        }
        if batches > 0 {
            return Err(Error::NotAllPinned { batches });
        }
        Ok(without_copy.into_values().filter_map(Absent::into_doubt).collect())
    }

    fn is_claimed_by(&self, archives: &[MachineId], batch: &BatchRef) -> bool {
        let mut runs = archives.iter().flat_map(|&archive| self.network.claimed(archive, batch.producer));
        runs.any(|run| run.positions().contains(&batch.first))
    }

    /// Checks all that is kept, and returns whether it was intact. What was not is fetched again.
    pub async fn verify(&self) -> Result<bool> {
        if !self.locker.exists() {
            return Ok(true);
        }
        let is_intact = self.locker.verify().await;
        self.rounds.nudge();
        is_intact
    }

    /// Whether this machine is meant to read a name with no link.
    pub fn is_meant_to_keep(&self, name: &str) -> Result<bool> {
        let former = name_before_aside(name).map_or_else(|| name.to_owned(), |(former, _)| former);
        let is_pinned = match self.prefixes() {
            // What was fetched is still here, and is not to be withheld from someone who has no link.
            Err(Error::PinsDamaged) => true,
            prefixes => prefixes?.iter().any(|prefix| name.starts_with(prefix) || former.starts_with(prefix)),
        };
        Ok(self.locker.exists() && (is_pinned || self.store.keeps_all()))
    }

    /// Whether an object's bytes, and the seals that open them, are all on this disk. Blocks.
    pub fn is_kept(&self, object: &Object) -> bool {
        let is_kept_from = |id, reference: &BatchRef| {
            let batch = self.store.batch(reference)?;
            let Some(item) = batch.items().find(|item| item.id == id) else { return Ok(false) };
            let is_held = self.store.is_held(reference);
            self.locker.with(|shelves| {
                for capsule in batch.capsules() {
                    if shelves.capsule(capsule)?.is_none() {
                        return Ok(false);
                    }
                }
                Ok(is_held || shelves.has_all_blocks(item.id, item.size)?)
            })
        };
        // What cannot be looked at could not be read either.
        let is_kept_from = |id, batch| is_kept_from(id, batch).unwrap_or(false);
        object.is_unsent()
            || object.all_batches().any(|batch| is_kept_from(object.key.id, batch))
                && object.bases.iter().all(|it| it.batches().any(|batch| is_kept_from(it.base.id, batch)))
    }

    pub fn prefixes(&self) -> Result<Vec<String>> {
        self.loaded_prefixes(&mut self.prefixes.lock())
    }

    fn loaded_prefixes(&self, slot: &mut Option<Vec<String>>) -> Result<Vec<String>> {
        if let Some(prefixes) = slot {
            return Ok(prefixes.clone());
        }
        let prefixes = match files::load(&*self.store.disk(), PREFIXES_FILE) {
            Ok(Some(bytes)) => minicbor::decode(&self.locker.secrecy().load(bytes.to_vec()))
                .map_err(|_| Error::PinsDamaged)?,
            // The list is out of reach, with its whole folder. To take it for empty would erase all that is pinned.
            Ok(None) if self.locker.exists() && self.locker.with(|shelves| shelves.has_objects())? => {
                return Err(Error::PinsDamaged);
            }
            Ok(None) => Vec::new(),
            Err(blindmesh_store::Error::Damaged) => return Err(Error::PinsDamaged),
            Err(error) => return Err(error.into()),
        };
        self.mirror(&prefixes);
        Ok(Vec::clone(slot.insert(prefixes)))
    }

    fn mirror(&self, prefixes: &[String]) {
        *self.mirrored.lock() = prefixes.iter().map(|prefix| Mirrored::new(&self.logs, prefix)).collect();
    }

    fn change_prefixes(&self, change: impl FnOnce(&mut Vec<String>)) -> Result<()> {
        let mut slot = self.prefixes.lock();
        let mut prefixes = match self.loaded_prefixes(&mut slot) {
            // Nothing can bring them back, and an alert has said so. To pin again is the cure.
            Err(Error::PinsDamaged) => Vec::new(),
            loaded => loaded?,
        };
        change(&mut prefixes);
        prefixes.sort();
        prefixes.dedup();
        let bytes = minicbor::to_vec(&prefixes).expect("a Vec takes any write");
        files::save(&*self.store.disk(), PREFIXES_FILE, &self.locker.secrecy().store(bytes))?;
        self.mirror(&prefixes);
        *slot = Some(prefixes);
        self.changed.notify_waiters();
        self.rounds.nudge();
        Ok(())
    }
}

/// The archives that say what they lack, unless the rest could have every copy of something replicated.
///
/// Only one that sends its have-list says so. One that might be reached through another may as well be dead.
fn heard_if_enough<T: Copy>(reach: &[(T, Reach)]) -> Option<Vec<T>> {
    let heard = Vec::from_iter(reach.iter().filter(|(_, it)| *it == Reach::Followed).map(|(id, _)| *id));
    (!heard.is_empty() && reach.len() - heard.len() < COPIES).then_some(heard)
}

#[cfg(test)]
mod tests {
    use super::Reach::{Detour, Followed, Gone, Unfollowed};
    use super::heard_if_enough;

    #[test]
    fn an_archive_that_might_be_reached_through_another_may_hold_what_is_missed() {
        let heard = |third| heard_if_enough(&[(0, Gone), (1, Gone), (2, third), (3, Followed)]);
        assert_eq!([Detour, Unfollowed, Gone].map(heard), [None, None, None]);
        assert_eq!(heard(Followed), Some(vec![2, 3]));
    }
}
