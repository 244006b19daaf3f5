//! Reading one object: its key from a seed, and its bytes from this node or any archive.

use std::ops::Range;
use std::time::Duration;

use blindmesh_seal::object::CHUNK_BYTES;
use blindmesh_seal::{Batch, BatchRef, Item, Label, MachineId, ObjectId, ObjectKey, saturating_usize};
use blindmesh_store::LargeFile;
use blindmesh_unseal::{RangeDecryptor, object_key, open_label};
use bytes::Bytes;
use futures_util::future::try_join;
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep};

use crate::catalog::is_unsent;
use crate::error::Hint;
use crate::keys::Shut;
use crate::ranges::Ciphertext;
use crate::slices::{Shape, Slice};
use crate::{Demand, Doubts, Error, Reader, Result};

/// How long a read waits for what it needs: for an archive to restart, or for a key to be granted.
const READ_PATIENCE: Duration = Duration::from_secs(10);
const FIRST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

const RECENT_BATCHES: usize = 16;

/// An object, and the batches that may hold it, each with its index there.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Located {
    pub id: ObjectId,
    /// When it was saved, if it was found by its name.
    pub time_ns: u64,
    pub places: Vec<(BatchRef, u32)>,
}

/// An object whose key is known.
pub(crate) struct Opened {
    pub id: ObjectId,
    pub producer: MachineId,
    pub label: Label,
    /// Of the ciphertext.
    size: u64,
    payload_len: u64,
    key: ObjectKey,
    body: Body,
    decryptor: OnceCell<RangeDecryptor>,
    /// The payload's last chunk, if a read needed that first for its index.
    tail: OnceCell<Bytes>,
}

/// Where an object's ciphertext is.
pub(crate) enum Body {
    /// In these batches, here or on the archives.
    Published(Vec<(BatchRef, u32)>),
    /// Read from the outbox.
    Small(Bytes),
    /// In the outbox.
    Large(LargeFile),
}

impl Opened {
    pub fn new(producer: MachineId, item: &Item, key: ObjectKey, label: Label, body: Body) -> Self {
        let (size, payload_len) = (item.size, item.payload_len().unwrap_or_default());
        let (decryptor, tail) = Default::default();
        Self { id: item.id, producer, label, size, payload_len, key, body, decryptor, tail }
    }

    pub fn plaintext_len(&self) -> u64 {
        self.label.packed.unwrap_or(self.payload_len)
    }

    /// Where the payload's last chunk begins.
    fn tail_start(&self) -> u64 {
        self.payload_len.saturating_sub(1) / CHUNK_BYTES as u64 * CHUNK_BYTES as u64
    }
}

impl Reader {
    /// Finds the object's key, in whichever of its batches will give it up.
    pub(crate) async fn open_object(&self, located: &Located) -> Result<Opened> {
        self.patiently(|| async {
            let mut failure = Error::Unlisted(located.id);
            for place in &located.places {
                match self.open_at(located, *place).await {
                    Ok(opened) => return Ok(opened),
                    Err(error) => failure = error,
                }
            }
            Err(failure)
        })
        .await
    }

    pub(crate) async fn open_at(&self, located: &Located, (batch, index): (BatchRef, u32)) -> Result<Opened> {
        let id = located.id;
        if is_unsent(&batch) {
            if let Some(opened) = self.open_in_outbox(id, batch.first).await? {
                return Ok(opened);
            }
            let published = self.locate(id).await?;
            let place =
                published.places.iter().find(|(batch, _)| !is_unsent(batch)).ok_or(Error::Unlisted(id))?;
            return Box::pin(self.open_at(&published, *place)).await;
        }
        let batch = match self.listed_batch(&batch, id) {
            Err(Error::Unlisted(_)) => {
                let folder = self.0.host.roster().station_of(batch.producer).name.prefix();
                Box::pin(self.check(&folder)).await?;
                self.listed_batch(&batch, id)?
            }
            listed => listed?,
        };
        let item = batch.items().nth(index as usize).filter(|item| item.id == id);
        let item = item.ok_or_else(|| Error::NotFound {
            what: id.to_string(),
            hint: Hint::List,
            doubts: Doubts::default(),
        })?;
        let seeds = self.seeds_of(&batch).await;
        let (seed, cover) = seeds.of(&batch).ok_or_else(|| match seeds.shut(&batch) {
            Some(Shut::NoKey) => Error::NoKey(id),
            Some(Shut::Garbage) => Error::Garbage(id),
            None => Error::Unreachable(id),
        })?;
        let key = object_key(&batch, index, seed, cover).map_err(|_| Error::Garbage(id))?;
        let label = open_label(self.0.mesh, batch.producer(), &key, &item).map_err(|_| Error::Garbage(id))?;
        let opened =
            Opened::new(batch.producer(), &item, key, label, Body::Published(located.places.clone()));
        // Anyone can list another's ciphertext under a label of their own. Its header tells whose it is.
        if located.places.iter().any(|(other, _)| other.producer != opened.producer) {
            self.decryptor(&opened).await?;
        }
        Ok(opened)
    }

    fn listed_batch(&self, batch: &BatchRef, id: ObjectId) -> Result<Batch> {
        use blindmesh_store::Error::{Damaged, Missing};
        if let Some(recent) = self.0.recent_batches.lock().iter().find(|recent| recent.id() == batch.id) {
            return Ok(recent.clone());
        }
        let batch = match self.0.host.batch(batch) {
            Err(Damaged | Missing) => return Err(Error::Unlisted(id)),
            read => read?,
        };
        let mut recent = self.0.recent_batches.lock();
        recent.truncate(RECENT_BATCHES - 1);
        recent.push_front(batch.clone());
        Ok(batch)
    }

    /// The slices to fetch for a stretch of the plaintext.
    pub(crate) async fn plan(&self, object: &Opened, stretch: Range<u64>) -> Result<Vec<Slice>> {
        let garbage = |_| Error::Garbage(object.id);
        let shape = Shape::new(object.label.packed, object.payload_len).map_err(garbage)?;
        let index = shape.index_range(&stretch);
        if !index.is_empty() && index.end > object.tail_start() {
            let fetch = || self.fetch_payload(object, object.tail_start()..object.payload_len);
            object.tail.get_or_try_init(fetch).await?;
        }
        shape.slices(stretch, &self.read_payload(object, index).await?).map_err(garbage)
    }

    /// Reads a range of the payload whose ciphertext, with the header, fits in one query.
    pub(crate) async fn read_payload(&self, object: &Opened, range: Range<u64>) -> Result<Bytes> {
        let at = object.tail_start();
        let Some(tail) = object.tail.get().filter(|_| range.end > at) else {
            return self.fetch_payload(object, range).await;
        };
        let before = self.fetch_payload(object, range.start.min(at)..at).await?;
        Ok([
            &before,
            &tail[saturating_usize(range.start.saturating_sub(at))..saturating_usize(range.end - at)],
        ]
        .concat()
        .into())
    }

    async fn fetch_payload(&self, object: &Opened, range: Range<u64>) -> Result<Bytes> {
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        let start_len = RangeDecryptor::start_range(object.size).end;
        let needed = RangeDecryptor::ciphertext_range(object.size, &range);
        let (decryptor, ciphertext) = if needed.is_empty() {
            (self.decryptor(object).await?, Bytes::new())
        } else if needed.start == start_len {
            let mut chunks = self.fetch(object, 0..needed.end).await?;
            let start = chunks.split_to(saturating_usize(start_len));
            (object.decryptor.get_or_try_init(|| async { self.check_start(object, &start) }).await?, chunks)
        } else {
            try_join(self.decryptor(object), self.fetch(object, needed)).await?
        };
        Ok(decryptor.decrypt(range, &ciphertext).map_err(|_| Error::Garbage(object.id))?.into())
    }

    async fn decryptor<'a>(&self, object: &'a Opened) -> Result<&'a RangeDecryptor> {
        let start = RangeDecryptor::start_range(object.size);
        let fetch = || async { self.check_start(object, &self.fetch(object, start).await?) };
        object.decryptor.get_or_try_init(fetch).await
    }

    fn check_start(&self, object: &Opened, start: &[u8]) -> Result<RangeDecryptor> {
        let decryptor =
            RangeDecryptor::new(self.0.mesh, object.producer, &object.key, object.size, start).ok();
        decryptor.filter(|it| it.payload_len() == object.payload_len).ok_or(Error::Garbage(object.id))
    }

    /// Returns a range of ciphertext, checked against the object's id.
    async fn fetch(&self, object: &Opened, range: Range<u64>) -> Result<Bytes> {
        let (start, len) = (range.start, saturating_usize(range.end - range.start));
        let places = match &object.body {
            Body::Published(places) => places,
            Body::Small(bytes) => {
                return Ok(bytes.slice(saturating_usize(start)..saturating_usize(start) + len));
            }
            Body::Large(file) => return Ok(file.read(start, len)?),
        };
        self.patiently(|| async {
            if let Some(bytes) = self.pinned_range(object.id, range.clone()).await {
                return Ok(bytes);
            }
            for &(batch, index) in places {
                let ciphertext = Ciphertext { id: object.id, size: object.size, batch, index };
                if let Some(bytes) = self.fetch_from(ciphertext, &range).await {
                    return Ok(bytes);
                }
            }
            Err(Error::Unreachable(object.id))
        })
        .await
    }

    /// Tries again for a while after any failure that the mesh may mend by itself.
    async fn patiently<R, F: Future<Output = Result<R>>>(&self, attempt: impl Fn() -> F) -> Result<R> {
        let (deadline, mut pause) = (Instant::now() + READ_PATIENCE, FIRST_PAUSE);
        loop {
            match attempt().await {
                Err(Error::Unreachable(_)) if !self.0.host.is_online() => return Err(Error::Offline),
                Err(Error::Unreachable(id)) if self.demand() != Demand::Whole && self.is_offline() => {
                    return Err(Error::NotHere(id));
                }
                Err(Error::Unreachable(_) | Error::NoKey(_) | Error::Unlisted(_))
                    if Instant::now() < deadline => {}
                result => return result,
            }
            sleep(pause).await;
            pause = (pause * 2).min(LONGEST_PAUSE);
        }
    }
}
