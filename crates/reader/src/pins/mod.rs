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
use std::ops::Range;
use std::path::Path;

use blindmesh_seal::{BatchRef, CapsuleId, ObjectId};
use blindmesh_sync::{Keyed, Reach};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use self::locker::{Locker, Shelves};
use crate::catalog::Object;
use crate::rounds::Rounds;
use crate::tasks::blocking;
use crate::{Absence, Absent, Answer, Error, Reader, Result};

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
    locker: Locker,
    /// In order. `None` until they have been read from the store.
    prefixes: Mutex<Option<Vec<String>>>,
    /// Ends the round that is under way, when the prefixes change.
    changed: Notify,
    /// Each round that is asked for tries all that is owed.
    pub rounds: Rounds,
}

impl Pins {
    pub fn new(folder: &Path) -> Self {
        let (prefixes, changed, rounds) = Default::default();
        Self { locker: Locker::new(folder), prefixes, changed, rounds }
    }
}

impl Reader {
    /// Keeps every name that starts with `prefix` readable with no link, from now on. Returns once all that
    /// exists so far is here. If that fails, the pin stays, and the node goes on trying.
    pub async fn pin(&self, prefix: &str) -> Result<Answer<()>> {
        self.change_prefixes(|prefixes| prefixes.push(prefix.to_owned()))?;
        let doubts = self.check(prefix).await?;
        self.0.pins.rounds.request().await?;
        // What never left its gateway cannot be kept, and waiting will not bring it. So it only warns.
        let of_archives = self.accept(doubts.clone().without(&Absence::Lost).without(&Absence::Reported))?;
        let mut doubts = doubts.for_listing();
        // With fewer than three archives unheard, what none of the rest holds is not replicated, and may never come.
        let has_heard_enough = !of_archives.may_hide_replicated();
        let (roster, mut batches, mut without_copy) = (self.0.host.roster(), 0, BTreeMap::new());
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
        doubts.extend(without_copy.into_values().filter_map(Absent::into_doubt));
        Ok(Answer { value: (), doubts })
    }

    /// An archive that has just died still counts as a copy, until its last heartbeat expires.
    fn is_claimed_in_reach(&self, batch: &BatchRef) -> bool {
        self.0.host.reach().into_iter().any(|(archive, reach)| {
            let runs = self.0.host.claimed(archive, batch.producer);
            matches!(reach, Reach::Followed | Reach::Unfollowed | Reach::Detour)
                && runs.iter().any(|run| run.positions().contains(&batch.first))
        })
    }

    /// Drops a pin, and erases what only it had kept.
    pub async fn unpin(&self, prefix: &str) -> Result<()> {
        if !self.prefixes()?.iter().any(|pinned| pinned == prefix) {
            return Err(Error::NotPinned(prefix.to_owned()));
        }
        self.change_prefixes(|prefixes| prefixes.retain(|pinned| pinned != prefix))?;
        let (reader, prefixes) = (self.clone(), self.prefixes()?);
        self.in_locker(move |shelves| shelves.resume(Walk::Pinned, &prefixes)).await?;
        blocking(move || reader.0.pins.locker.scour()).await
    }

    /// Drops every pin, and erases all that was kept, the seals of `--keep all` too.
    pub async fn unpin_all(&self) -> Result<()> {
        self.change_prefixes(Vec::clear)?;
        self.discard_locker().await
    }

    /// The pins, in order.
    pub async fn pins(&self) -> Result<Vec<Pinned>> {
        let prefixes = self.prefixes()?;
        if prefixes.is_empty() {
            return Ok(Vec::new());
        }
        self.in_locker(|shelves| prefixes.into_iter().map(|prefix| shelves.total(prefix)).collect()).await
    }

    /// Fetches what has been written under the pins since, as far as it can.
    pub(crate) async fn sync_pins(&self) -> Result<()> {
        for prefix in self.prefixes()? {
            self.check(&prefix).await?;
        }
        self.0.pins.rounds.request().await
    }

    /// Checks all that is kept, and returns whether it was intact. What was not is fetched again.
    pub(crate) async fn verify_pins(&self) -> Result<bool> {
        if !self.0.pins.locker.exists() {
            return Ok(true);
        }
        let is_intact = match self.in_locker(|shelves| shelves.verify()).await {
            Err(Error::CatalogDamaged) => self.discard_locker().await.map(|()| false),
            verified => verified,
        };
        self.0.pins.rounds.nudge();
        is_intact
    }

    /// Whether this machine is meant to read a name with no link.
    pub(crate) fn is_meant_to_keep(&self, name: &str) -> Result<bool> {
        let is_pinned = self.prefixes()?.iter().any(|prefix| name.starts_with(prefix));
        Ok(self.0.pins.locker.exists() && (is_pinned || self.0.host.keeps_all()))
    }

    /// Whether an object's bytes, and the seals that open them, are all on this disk. Blocks.
    pub(crate) fn is_kept(&self, object: &Object) -> bool {
        let is_kept_from = |reference: &BatchRef| {
            let batch = self.0.host.batch(reference)?;
            let Some(item) = batch.items().find(|item| item.id == object.key.id) else { return Ok(false) };
            let is_held = self.0.host.is_held(reference);
            self.0.pins.locker.with(|shelves| {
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

    /// A range of an object's ciphertext, if it is pinned.
    pub(crate) async fn pinned_range(&self, id: ObjectId, range: Range<u64>) -> Option<Bytes> {
        self.0.pins.locker.exists().then_some(())?;
        self.in_locker(move |shelves| shelves.read(id, range)).await.ok()?
    }

    /// Those of these capsules that are kept, with what opens them.
    pub(crate) async fn kept_capsules(&self, ids: Vec<CapsuleId>) -> BTreeMap<CapsuleId, Keyed> {
        if ids.is_empty() || !self.0.pins.locker.exists() {
            return BTreeMap::new();
        }
        let find = |shelves: Shelves<'_>| {
            ids.into_iter()
                .filter_map(|id| Some(shelves.capsule(id).transpose()?.map(|it| (id, it))))
                .collect()
        };
        self.in_locker(find).await.unwrap_or_default()
    }

    async fn in_locker<R: Send + 'static>(
        &self,
        work: impl FnOnce(Shelves<'_>) -> Result<R> + Send + 'static,
    ) -> Result<R> {
        let reader = self.clone();
        blocking(move || reader.0.pins.locker.with(work)).await
    }

    async fn discard_locker(&self) -> Result<()> {
        let reader = self.clone();
        blocking(move || reader.0.pins.locker.discard()).await
    }

    fn prefixes(&self) -> Result<Vec<String>> {
        self.loaded_prefixes(&mut self.0.pins.prefixes.lock())
    }

    fn loaded_prefixes(&self, slot: &mut Option<Vec<String>>) -> Result<Vec<String>> {
        if slot.is_none() {
            let saved = blindmesh_store::files::load(&*self.0.host.disk(), PREFIXES_FILE)?;
            *slot = Some(saved.and_then(|bytes| minicbor::decode(&bytes).ok()).unwrap_or_default());
        }
        Ok(slot.clone().unwrap_or_default())
    }

    fn change_prefixes(&self, change: impl FnOnce(&mut Vec<String>)) -> Result<()> {
        let mut slot = self.0.pins.prefixes.lock();
        let mut prefixes = self.loaded_prefixes(&mut slot).unwrap_or_default();
        change(&mut prefixes);
        prefixes.sort();
        prefixes.dedup();
        let bytes = minicbor::to_vec(&prefixes).expect("a Vec takes any write");
        blindmesh_store::files::save(&*self.0.host.disk(), PREFIXES_FILE, &bytes)?;
        *slot = Some(prefixes);
        self.0.pins.changed.notify_waiters();
        self.0.pins.rounds.nudge();
        Ok(())
    }
}
