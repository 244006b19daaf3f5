//! Reading with no link: what `pin` and `--keep all` keep on the disk.
//!
//! This is the one exception to the rule that an analyst stores nothing that opens an object. A pin keeps the
//! ciphertext under a prefix, and the seals of its capsules. A node that keeps every byte has the ciphertext in
//! its store already, and keeps every seal. No rewrap takes those back from a thief.
//!
//! `keeper` follows the store's arrivals and fetches what is to be kept, and `locker` holds it.

mod keeper;
mod locker;

use std::collections::BTreeMap;
use std::sync::Arc;

use blindmesh_seal::BatchRef;
use blindmesh_store::files;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

pub(crate) use self::locker::Locker;
use crate::catalog::Object;
use crate::ranges::Ranges;
use crate::rounds::Rounds;
use crate::seeds::Capsules;
use crate::{Absence, Absent, Answer, Doubt, Error, Network, Reader, Result, Store};

/// The store's file of the pinned prefixes. Unlike what they cover, they cannot be fetched again.
const PREFIXES_FILE: &str = "pins";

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

pub(crate) struct Pins {
    network: Arc<dyn Network>,
    store: Arc<dyn Store>,
    capsules: Arc<Capsules>,
    ranges: Arc<Ranges>,
    locker: Arc<Locker>,
    /// In order. `None` until they have been read from the store.
    prefixes: Mutex<Option<Vec<String>>>,
    /// Ends the round that is under way, when the prefixes change.
    changed: Notify,
    /// Each round that is asked for tries all that is owed.
    rounds: Rounds,
}

impl Reader {
    /// Keeps every name that starts with `prefix` readable with no link, from now on. Returns once all that
    /// exists so far is here. If that fails, the pin stays, and the node goes on trying.
    pub async fn pin(&self, prefix: &str) -> Result<Answer<()>> {
        let pins = &self.parts.pins;
        pins.change_prefixes(|prefixes| prefixes.push(prefix.to_owned()))?;
        let doubts = self.check(prefix).await?;
        pins.fetch_owed().await?;
        // What never left its gateway cannot be kept, and waiting will not bring it. So it only warns.
        let of_archives = self.demand().accept(doubts.without(&[Absence::Lost, Absence::Reported]))?;
        let mut doubts = doubts.for_listing();
        doubts.extend(pins.without_copy(!of_archives.may_hide_replicated()).await?);
        Ok(Answer { value: (), doubts })
    }

    /// Drops a pin, and erases what only it had kept.
    pub async fn unpin(&self, prefix: &str) -> Result<()> {
        let pins = &self.parts.pins;
        if !pins.prefixes()?.iter().any(|pinned| pinned == prefix) {
            return Err(Error::NotPinned(prefix.to_owned()));
        }
        pins.change_prefixes(|prefixes| prefixes.retain(|pinned| pinned != prefix))?;
        let prefixes = pins.prefixes()?;
        pins.locker.run(move |shelves| shelves.resume(Walk::Pinned, &prefixes)).await?;
        pins.locker.scour().await
    }

    /// Drops every pin, and erases all that was kept, the seals of `--keep all` too.
    pub async fn unpin_all(&self) -> Result<()> {
        self.parts.pins.change_prefixes(Vec::clear)?;
        self.parts.pins.locker.discard().await
    }

    /// The pins, in order.
    pub async fn pins(&self) -> Result<Vec<Pinned>> {
        let prefixes = self.parts.pins.prefixes()?;
        if prefixes.is_empty() {
            return Ok(Vec::new());
        }
        let locker = &self.parts.pins.locker;
        locker.run(|shelves| prefixes.into_iter().map(|prefix| shelves.total(prefix)).collect()).await
    }
}

impl Pins {
    pub fn new(
        host: &Arc<impl Network + Store>,
        capsules: Arc<Capsules>,
        ranges: Arc<Ranges>,
        locker: Arc<Locker>,
    ) -> Self {
        let (prefixes, changed, rounds) = Default::default();
        Self {
            network: host.clone(),
            store: host.clone(),
            capsules,
            ranges,
            locker,
            prefixes,
            changed,
            rounds,
        }
    }

    /// Tries to fetch all that is owed, and waits for that.
    pub async fn fetch_owed(&self) -> Result<()> {
        self.rounds.request().await
    }

    /// Fails whoever waits for that, now or later.
    pub fn close(&self) {
        self.rounds.close();
    }

    /// The doubts about the pinned batches that no archive has. It fails if any other is still owed.
    ///
    /// With fewer than three archives unheard, what none of the rest holds is not replicated, and may never come.
    async fn without_copy(&self, has_heard_enough: bool) -> Result<Vec<Doubt>> {
        let (roster, mut batches, mut without_copy) = (self.store.roster(), 0, BTreeMap::new());
        self.each_missed(Walk::Pinned, |batch| {
            if has_heard_enough && !self.is_claimed_in_reach(&batch) {
                let none_yet = || Absent::new(&roster, batch.producer, Absence::NoCopy);
                without_copy.entry(batch.producer).or_insert_with(none_yet).add(batch.positions());
            } else {
                batches += 1;
            }
        })
        .await?;
        if batches > 0 {
            return Err(Error::NotAllPinned { batches });
        }
        Ok(without_copy.into_values().filter_map(Absent::into_doubt).collect())
    }

    /// An archive that has just died still counts as a copy, until its last heartbeat expires.
    fn is_claimed_in_reach(&self, batch: &BatchRef) -> bool {
        self.network.reach().into_iter().any(|(archive, reach)| {
            let runs = self.network.claimed(archive, batch.producer);
            reach.can_be_asked() && runs.iter().any(|run| run.positions().contains(&batch.first))
        })
    }

    /// Checks all that is kept, and returns whether it was intact. What was not is fetched again.
    pub async fn verify(&self) -> Result<bool> {
        if !self.locker.exists() {
            return Ok(true);
        }
        let is_intact = match self.locker.run(|shelves| shelves.verify()).await {
            Err(Error::CatalogDamaged) => self.locker.discard().await.map(|()| false),
            verified => verified,
        };
        self.rounds.nudge();
        is_intact
    }

    /// Whether this machine is meant to read a name with no link.
    pub fn is_meant_to_keep(&self, name: &str) -> Result<bool> {
        let is_pinned = match self.prefixes() {
            // What was fetched is still here, and is not to be withheld from someone who has no link.
            Err(Error::PinsDamaged) => true,
            prefixes => prefixes?.iter().any(|prefix| name.starts_with(prefix)),
        };
        Ok(self.locker.exists() && (is_pinned || self.store.keeps_all()))
    }

    /// Whether an object's bytes, and the seals that open them, are all on this disk. Blocks.
    pub fn is_kept(&self, object: &Object) -> bool {
        let is_kept_from = |reference: &BatchRef| {
            let batch = self.store.batch(reference)?;
            let Some(item) = batch.items().find(|item| item.id == object.key.id) else { return Ok(false) };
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
        object.is_unsent() || object.all_batches().any(|batch| is_kept_from(batch).unwrap_or(false))
    }

    pub fn prefixes(&self) -> Result<Vec<String>> {
        self.loaded_prefixes(&mut self.prefixes.lock())
    }

    fn loaded_prefixes(&self, slot: &mut Option<Vec<String>>) -> Result<Vec<String>> {
        if let Some(prefixes) = slot {
            return Ok(prefixes.clone());
        }
        let prefixes = match files::load(&*self.store.disk(), PREFIXES_FILE) {
            Ok(Some(bytes)) => minicbor::decode(&bytes).map_err(|_| Error::PinsDamaged)?,
            Ok(None) => Vec::new(),
            Err(blindmesh_store::Error::Damaged) => return Err(Error::PinsDamaged),
            Err(error) => return Err(error.into()),
        };
        Ok(Vec::clone(slot.insert(prefixes)))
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
        files::save(&*self.store.disk(), PREFIXES_FILE, &bytes)?;
        *slot = Some(prefixes);
        self.changed.notify_waiters();
        self.rounds.nudge();
        Ok(())
    }
}
