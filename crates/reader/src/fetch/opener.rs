//! Finding an object's key, in whichever of its batches will give it up.

use std::collections::VecDeque;
use std::sync::Arc;

use blindmesh_seal::{Batch, BatchRef, ObjectId};
use blindmesh_store::Error::{Damaged, Missing};
use parking_lot::Mutex;

use crate::catalog::indexer::Indexer;
use crate::catalog::is_unsent;
use crate::fetch::cache::Cache;
use crate::fetch::object::{Body, Located, Opened};
use crate::fetch::ranges::Ranges;
use crate::keys::Shut;
use crate::keys::seeds::Capsules;
use crate::whole::Checker;
use crate::{Demand, Error, Result, Store};

const RECENT_BATCHES: usize = 16;

pub(crate) struct Opener {
    store: Arc<dyn Store>,
    capsules: Arc<Capsules>,
    ranges: Arc<Ranges>,
    indexer: Arc<Indexer>,
    checker: Arc<Checker>,
    /// The batches that were read last, since neighbouring objects mostly share one.
    recent: Mutex<VecDeque<Batch>>,
    /// The batches that archives have lately found for these ids. They are not listed.
    pub found: Cache<ObjectId, Batch>,
}

impl Opener {
    pub fn new(
        store: Arc<dyn Store>,
        capsules: Arc<Capsules>,
        ranges: Arc<Ranges>,
        indexer: Arc<Indexer>,
        checker: Arc<Checker>,
    ) -> Self {
        Self { store, capsules, ranges, indexer, checker, recent: Mutex::default(), found: Cache::default() }
    }

    pub async fn open(&self, object: &Located, demand: Demand) -> Result<Opened> {
        self.ranges.with_retries(demand, || self.open_once(object, demand)).await
    }

    pub async fn open_once(&self, object: &Located, demand: Demand) -> Result<Opened> {
        let mut failure = Error::Unlisted(object.id);
        for &(batch, index) in &object.places {
            let opened = if is_unsent(&batch) {
                self.open_unsent(object.id, batch.first, demand).await
            } else {
                self.open_published(object, (batch, index), demand).await
            };
            match opened {
                Ok(opened) => return Ok(opened),
                Err(error) => failure = error,
            }
        }
        Err(failure)
    }

    /// It may have been published since it was listed.
    async fn open_unsent(&self, id: ObjectId, position: u64, demand: Demand) -> Result<Opened> {
        if let Some(opened) = self.indexer.own().open(id, position).await? {
            return Ok(opened);
        }
        self.indexer.update("").await?;
        let published = self.indexer.locate(id).await?;
        let place =
            published.places.iter().find(|(batch, _)| !is_unsent(batch)).ok_or(Error::Unlisted(id))?;
        self.open_published(&published, *place, demand).await
    }

    async fn open_published(
        &self,
        object: &Located,
        (batch, index): (BatchRef, u32),
        demand: Demand,
    ) -> Result<Opened> {
        let id = object.id;
        let batch = match self.listed_batch(&batch, id) {
            Err(Error::Unlisted(_)) => {
                // It has rotted here, and a check fetches it again.
                let folder = self.store.roster().station_of(batch.producer).name.prefix();
                Box::pin(self.checker.check(&folder, demand, &self.checker.followed())).await?;
                self.listed_batch(&batch, id)?
            }
            listed => listed?,
        };
        self.open_in((&batch, index), object, demand).await
    }

    /// Opens an object at an index of a batch, which need not be listed here.
    pub async fn open_in(
        &self,
        (batch, index): (&Batch, u32),
        object: &Located,
        demand: Demand,
    ) -> Result<Opened> {
        let (id, seeds) = (object.id, self.capsules.seeds_of(batch).await);
        let seeds = seeds.of(batch).ok_or_else(|| match seeds.shut(batch) {
            Some(Shut::NoKey) => Error::NoKey(id),
            Some(Shut::NoHandout) => Error::NoHandout(id),
            Some(Shut::Garbage) => Error::Garbage(id),
            None => Error::Unreachable(id),
        })?;
        let body = Body::Published(object.clone(), self.ranges.clone(), demand);
        let opened = Opened::new(self.store.roster().mesh(), id, (batch, index), seeds, body)?;
        // Anyone can list another's ciphertext under a label of their own. Its header tells whose it is.
        if object.places.iter().any(|(other, _)| other.producer != opened.producer) {
            opened.decryptor().await?;
        }
        Ok(opened)
    }

    pub fn listed_batch(&self, batch: &BatchRef, id: ObjectId) -> Result<Batch> {
        if let Some(found) = self.found.get(&id).filter(|found| found.id() == batch.id) {
            return Ok(found);
        }
        if let Some(recent) = self.recent.lock().iter().find(|recent| recent.id() == batch.id) {
            return Ok(recent.clone());
        }
        let batch = match self.store.batch(batch) {
            Err(Damaged | Missing) => return Err(Error::Unlisted(id)),
            read => read?,
        };
        let mut recent = self.recent.lock();
        recent.truncate(RECENT_BATCHES - 1);
        recent.push_front(batch.clone());
        Ok(batch)
    }
}
