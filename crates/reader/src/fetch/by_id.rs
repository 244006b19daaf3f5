//! A read by id that waits only for what it needs: its batch, its key and its first bytes, beside a current roster.
//!
//! An id stands for the same bytes for ever, so no log is listed. The roster alone says whether it has been retracted, or its
//! producer is out. Nothing here shows that an id is missing: whatever is not found so is looked for in the logs.

use std::collections::BTreeSet;

use blindmesh_roster::Standing;
use blindmesh_seal::{Batch, MachineId, ObjectId};
use blindmesh_sync::{Keyed, Query, Reach, Reply};
use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::join;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::fetch::archives::Archives;
use crate::fetch::hedge::{LATE, Verdict};
use crate::fetch::object::{Located, Opened};
use crate::fetch::own::Unsent;
use crate::fetch::ranges::Ciphertext;
use crate::keys::guest::is_in_scope;
use crate::whole::POLL_INTERVAL;
use crate::{Demand, Doubts, Reader, Shortcuts};

/// What came of it.
pub(crate) enum Direct {
    /// With the doubts of the roll call.
    Opened(Box<Opened>, Located, Doubts),
    /// It is this producer's, and takes that station's logs to judge: it is a delta, or may be suspect.
    Of(MachineId),
    Unknown,
}

/// A batch that has an object, and whatever came with it.
struct Found {
    batch: Batch,
    capsules: Vec<Keyed>,
    proof: Bytes,
}

impl From<Batch> for Found {
    fn from(batch: Batch) -> Self {
        Self { batch, capsules: Vec::new(), proof: Bytes::new() }
    }
}

impl Archives {
    /// Asks each archive once. Those that are still connecting are waited for until `is_late`.
    async fn find(&self, id: ObjectId, is_late: impl Fn() -> bool) -> Option<Found> {
        let (roster, me) = (self.network.roster(), self.network.id());
        let query = Query::Find { id, guest: roster.is_guest(me).then_some(me) };
        let (tried, mut found) = (Mutex::new(BTreeSet::new()), None);
        loop {
            let was_late = is_late();
            let untried = || {
                let (mut archives, tried) = (self.network.sources(None), tried.lock());
                archives.retain(|archive| !tried.contains(archive));
                archives
            };
            let ask = |archive| {
                tried.lock().insert(archive);
                self.ask_if_prompt(archive, query.clone())
            };
            let judge = |reply| {
                let Reply::Found { batch, capsules, proof } = reply else { return Verdict::Elsewhere };
                let batch = Batch::verify(roster.mesh(), batch).ok();
                let batch = batch.filter(|batch| batch.items().any(|item| item.id == id));
                found = batch.map(|batch| Found { batch, capsules, proof });
                if found.is_some() { Verdict::Enough } else { Verdict::False }
            };
            let is_coming = |(archive, reach): &(MachineId, Reach)| {
                matches!(reach, Reach::Expected | Reach::Unheard) && !tried.lock().contains(archive)
            };
            if self.hedger.ask_among(0, untried, ask, judge).await
                || was_late
                || !self.network.reach().iter().any(is_coming) && untried().is_empty()
            {
                return found;
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}

impl Reader {
    pub(crate) async fn open_directly(&self, id: ObjectId) -> Direct {
        let (parts, nobody) = (&*self.parts, BTreeSet::new());
        // Without shortcuts, the caller goes on to ask the catalog about it.
        if self.shortcuts == Shortcuts::None || self.demand() == Demand::AtOnce {
            return Direct::Unknown;
        }
        if parts.indexer.own().unsent() != Unsent::Nothing && parts.indexer.update("").await.is_err() {
            return Direct::Unknown;
        }
        let Some(listed) = parts.indexer.locate(id).await.ok().filter(|it| !it.is_unsent()) else {
            return Direct::Unknown;
        };
        let calling = parts.checker.call_roll(&nobody, self.demand());
        let calling = calling.map(|roll| (roll, Instant::now())).shared();
        let opening = async {
            let is_late = || {
                let ended = calling.peek();
                ended.is_some_and(|(roll, at)| {
                    at.elapsed() > LATE || roll.as_ref().is_none_or(|it| it.answered.is_empty())
                })
            };
            let at_hand = match listed.places.first() {
                Some((batch, _)) => Some(parts.opener.listed_batch(batch, id).ok()?),
                None => parts.opener.found.get(&id),
            };
            let found = match at_hand {
                Some(batch) => batch.into(),
                None => parts.archives.find(id, is_late).await?,
            };
            let (was_early, batch) = (calling.peek().is_none(), found.batch.clone());
            match self.open_found(found, &listed).await {
                // The call may bring the first connections, or the roster that the capsule rests on.
                None if was_early => {
                    calling.clone().await;
                    self.open_found(batch.into(), &listed).await
                }
                opened => opened,
            }
        };
        let ((Some(roll), _), Some((object, located))) = join(calling.clone(), opening).await else {
            return Direct::Unknown;
        };
        let roster = parts.store.roster();
        if !is_in_scope(&roster, parts.store.id(), object.producer) {
            Direct::Unknown
        } else if roster.standing(object.producer) != Standing::Member || object.label.delta.is_some() {
            Direct::Of(object.producer)
        } else {
            Direct::Opened(Box::new(object), located, parts.checker.doubts_of(&roll))
        }
    }

    /// Tries once. `listed` has the object's places in the catalog, if any.
    async fn open_found(&self, found: Found, listed: &Located) -> Option<(Opened, Located)> {
        let (Found { batch, capsules, proof }, parts, id) = (found, &*self.parts, listed.id);
        if !is_in_scope(&parts.store.roster(), parts.store.id(), batch.producer()) {
            return None;
        }
        let (index, size) =
            (0..).zip(batch.items()).find(|(_, it)| it.id == id).map(|(at, it)| (at, it.size))?;
        let is_listed = !listed.places.is_empty();
        let located = if is_listed { listed.clone() } else { Located::at(id, batch.reference(), index) };
        let opening = async {
            parts.capsules.take_in(&batch, capsules).await;
            parts.opener.open_in((&batch, index), &located, self.demand()).await
        };
        // The bytes are checked against the id, so they need not wait for the key.
        let ciphertext = Ciphertext { id, size, batch: batch.reference(), index };
        let (object, has_header) = join(opening, parts.ranges.keep_first_bytes(ciphertext, &proof)).await;
        let object = object.ok()?;
        if !is_listed {
            // Anyone can list another's ciphertext. Its header tells whose it is.
            has_header.then_some(())?;
            object.decryptor().await.ok()?;
            parts.opener.found.insert(id, batch.clone(), batch.bytes().len());
        }
        Some((object, located))
    }
}
