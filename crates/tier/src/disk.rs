//! The [`Disk`] that the store sees: local files, and moved ones that look like them.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::io::{self, ErrorKind};
use std::ops::{Range, RangeInclusive};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use blindmesh_seal::saturating_usize;
use blindmesh_store::{Disk, File};
use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use tokio::runtime::{self, Handle};
use tokio::sync::{Notify, oneshot};

use crate::bucket::Bucket;
use crate::cache::{BLOCK_BYTES, Block, Cache};
use crate::mover::{self, Queue};
use crate::{Error, Line, Location, stubs};

const READ_AHEAD_BLOCKS: u64 = 4;
/// How many blocks that the bucket would not give are remembered.
const MAX_REFUSED: usize = 64;
/// How long a failed request keeps its place, so that an outage is not met with a storm.
pub(crate) const RETRY_AFTER: Duration = Duration::from_secs(1);

/// How to use the bucket.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// Finished files move, oldest first, until no more than this much of them is local. With `None`
    /// nothing moves.
    pub local_bytes: Option<u64>,
    /// How long a read may wait for a bucket that is failing, after which the bytes read as lost. One that is only slow is
    /// waited for. A running node must leave this at zero, since it must never take an outage for a loss.
    pub read_timeout: Duration,
    /// Settings of `object_store`'s S3 client, such as `endpoint`, that override the `AWS_*` variables.
    pub settings: Vec<(String, String)>,
    /// Whether a client that has no keys may ask the host's metadata service for some.
    pub uses_host_role: bool,
    /// The proxy and the limit on the rate.
    pub line: Line,
}

/// How the bucket is doing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    /// The finished files that are still local.
    pub local_bytes: u64,
    /// Why the last request failed, if it did, or else why a file cannot be read back, or moved.
    pub outage: Option<String>,
}

/// A local disk with a bucket behind it. It has a thread of its own, until it is dropped.
pub struct TieredDisk {
    tier: Arc<Tier>,
    worker: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

pub(crate) struct Tier {
    pub local: Arc<dyn Disk>,
    pub bucket: Bucket,
    pub options: Options,
    /// Never held while the disk is used, since `status` must answer when that has stalled.
    pub queue: Mutex<Queue>,
    /// Held while a local file is replaced or removed, and until the queue knows of that.
    pub naming: Mutex<()>,
    pub queued: Notify,
    pub cache: Mutex<Cache>,
    /// A fetch has ended: for readers that block.
    fetch_ended: Condvar,
    /// The same, for readers that do not.
    fetched: Notify,
    outage: Mutex<Option<String>>,
    /// Blocks whose last read failed, and why. No other request's success shows that they can be read.
    refused: Mutex<BTreeMap<Block, String>>,
    /// A recovery has waited in vain for the whole bucket, and does not wait again for each file.
    is_given_up: AtomicBool,
    /// Why a recovery last went on without some bytes.
    why_skipped: Mutex<Option<String>>,
    runtime: Handle,
}

impl TieredDisk {
    /// Makes a disk remember a bucket, from now on. If files have moved already, they must have been
    /// copied there, along with all else under the old prefix; until then the bucket counts as down.
    pub fn attach(local: &dyn Disk, location: &Location) -> Result<(), Error> {
        // A disk that is full must not be asked to write what it has already.
        if !stubs::location(local).is_ok_and(|known| known.as_ref() == Some(location)) {
            stubs::set_location(local, location)?;
        }
        // Now, since there may be no room later. If there is none now, each move tries again.
        stubs::make_folders(local).ok();
        Ok(())
    }

    /// Opens a disk with the bucket that it remembers, or gives `None` if it has none. Needs no network.
    pub fn open(local: Arc<dyn Disk>, options: Options) -> Result<Option<Self>, Error> {
        let Some(location) = stubs::location(&*local)? else { return Ok(None) };
        let bucket = Bucket::new(&location, &options)?;
        let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
        let tier = Arc::new(Tier {
            local,
            bucket,
            options,
            queue: Mutex::default(),
            naming: Mutex::default(),
            queued: Notify::new(),
            cache: Mutex::default(),
            fetch_ended: Condvar::new(),
            fetched: Notify::new(),
            outage: Mutex::default(),
            refused: Mutex::default(),
            is_given_up: AtomicBool::new(false),
            why_skipped: Mutex::default(),
            runtime: runtime.handle().clone(),
        });
        runtime.spawn(mover::run(tier.clone()));
        runtime.spawn(tier.clone().retry_refused());
        let (stop, stopped) = oneshot::channel();
        let thread = thread::Builder::new().name("tier".into()).spawn(move || {
            // Nothing is ever sent: the sender is dropped.
            runtime.block_on(stopped).ok();
            runtime.shutdown_timeout(RETRY_AFTER);
        })?;
        Ok(Some(Self { tier, worker: Some((stop, thread)) }))
    }

    /// Fails if no request could be signed. What does not need the bucket works all the same.
    pub fn check_keys(&self) -> Result<(), Error> {
        if self.tier.bucket.has_keys { Ok(()) } else { Err(Error::NoKeys) }
    }

    /// Blocks until [`status`](Self::status) can say whether what has moved is in reach, which it cannot at first.
    /// A bucket that takes longer than `limit` counts as down until it answers.
    pub fn probe(&self, limit: Duration) {
        if matches!(stubs::is_in_use(&*self.tier.local), Ok(false)) {
            return;
        }
        let (tier, (noted, first)) = (self.tier.clone(), mpsc::channel());
        self.tier.runtime.spawn(async move {
            let answer = tokio::time::timeout(limit, tier.bucket.check_landmark()).await;
            let mut outcome = match answer {
                Ok(answer) => tier.note(answer),
                Err(_) => tier.note(Err("it has not answered since this node started")),
            };
            noted.send(()).ok();
            while outcome.is_none() {
                tokio::time::sleep(RETRY_AFTER).await;
                outcome = tier.note(tier.bucket.check_landmark().await);
            }
        });
        first.recv().ok();
    }

    /// How the bucket is doing.
    pub fn status(&self) -> Status {
        let outage = self.tier.outage.lock().clone();
        let outage = outage.or_else(|| self.tier.refused.lock().values().next().cloned());
        let queue = self.tier.queue.lock();
        Status { local_bytes: queue.bytes(), outage: outage.or_else(|| queue.trouble()) }
    }

    /// Forgets what has been fetched, so that a check sees the bucket as it is.
    pub fn drop_cache(&self) {
        self.tier.cache.lock().clear();
    }

    /// Why some bytes have read as lost though the bucket may have them, if any have. See [`Options::read_timeout`].
    pub fn why_skipped(&self) -> Option<String> {
        self.tier.why_skipped.lock().clone()
    }

    /// Whether bytes are on their way from a bucket that is not failing.
    pub fn is_fetching(&self) -> bool {
        let is_awaited = self.tier.cache.lock().is_fetching();
        is_awaited && self.tier.outage.lock().is_none()
    }

    /// Waits until cold bytes have been fetched since the last call, so that reads are worth trying again.
    pub async fn fetched(&self) {
        self.tier.fetched.notified().await;
    }

    /// Puts a new file at a path. If the old one is being moved, that must not remove the new.
    fn replacing<T>(&self, path: &str, replace: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let _naming = self.tier.naming.lock();
        let replaced = replace()?;
        self.tier.queue.lock().withdraw(path);
        self.tier.refused.lock().retain(|block, _| *block.0 != *path);
        Ok(replaced)
    }
}

impl Drop for TieredDisk {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.worker.take() {
            drop(stop);
            // A panic there has been printed already.
            thread.join().ok();
        }
    }
}

impl Disk for TieredDisk {
    fn create_dir(&self, dir: &str) -> io::Result<()> {
        self.tier.local.create_dir(dir)
    }

    fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        let mut names = BTreeSet::new();
        self.visit(dir, &mut |name| _ = names.insert(name))?;
        Ok(names.into_iter().collect())
    }

    fn visit(&self, dir: &str, visit: &mut dyn FnMut(String)) -> io::Result<()> {
        // In this order, a file that is moving just now shows up at least once.
        self.tier.local.visit(dir, visit)?;
        self.tier.local.visit(&stubs::of(dir), visit)
    }

    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.replacing(path, || self.tier.local.create(path))
    }

    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        match self.tier.local.open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                let size = stubs::read(&*self.tier.local, path)?;
                Ok(Arc::new(MovedFile { tier: self.tier.clone(), path: path.into(), size }))
            }
            file => file,
        }
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.replacing(to, || self.tier.local.rename(from, to))
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        self.replacing(to, || self.tier.local.link(from, to))
    }

    /// Nothing is ever deleted from the bucket, so its credentials need no right to.
    fn remove(&self, path: &str) -> io::Result<()> {
        self.replacing(path, || self.tier.local.remove(path))?;
        self.tier.local.remove(&stubs::of(path))
    }

    fn sync_dir(&self, dir: &str) -> io::Result<()> {
        self.tier.local.sync_dir(dir)
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.tier.local.free_bytes()
    }

    fn nonce(&self) -> io::Result<u64> {
        self.tier.local.nonce()
    }

    fn check_in_place(&self) -> io::Result<()> {
        self.tier.local.check_in_place()
    }

    fn finish(&self, path: &str) {
        if let Ok(size) = self.tier.local.open(path).and_then(|file| file.size()) {
            self.tier.queue.lock().push(path, size);
            self.tier.queued.notify_one();
        }
    }
}

impl Tier {
    /// Notes how a request went, and logs when an outage begins and ends.
    pub fn note<T>(&self, result: Result<T, impl Display>) -> Option<T> {
        // No lock is held while it logs, since the log may be on a disk that has stalled.
        let before =
            std::mem::replace(&mut *self.outage.lock(), result.as_ref().err().map(ToString::to_string));
        match (before, &result) {
            (None, Err(error)) => {
                tracing::warn!(%error, "the bucket does not answer, so what has moved there cannot be read for now")
            }
            (Some(_), Ok(_)) => tracing::info!("the bucket answers again"),
            _ => {}
        }
        result.ok()
    }

    async fn fetch(self: Arc<Self>, block: Block, size: u64) {
        let start = block.1 * BLOCK_BYTES;
        let range = start..size.min(start + BLOCK_BYTES);
        let bytes = if self.options.read_timeout.is_zero() {
            self.read(&block, range).await
        } else {
            Some(self.read_or_give_up(&block.0, range).await.unwrap_or_default())
        };
        if bytes.is_none() {
            tokio::time::sleep(RETRY_AFTER).await;
        }
        self.cache.lock().end_fetch(block, bytes);
        self.fetch_ended.notify_all();
        self.fetched.notify_one();
    }

    async fn read(&self, block: &Block, range: Range<u64>) -> Option<Bytes> {
        let result = self.bucket.read(&block.0, range).await;
        let mut refused = self.refused.lock();
        match &result {
            Ok(_) => drop(refused.remove(block)),
            Err(_) if refused.len() == MAX_REFUSED => {}
            Err(error) => drop(refused.insert(block.clone(), error.to_string())),
        }
        drop(refused);
        self.note(result)
    }

    /// Asks again for what was refused, for ever, since its reader may have given up.
    async fn retry_refused(self: Arc<Self>) {
        loop {
            tokio::time::sleep(RETRY_AFTER).await;
            let blocks: Vec<_> = self.refused.lock().keys().cloned().collect();
            for block in blocks {
                let start = block.1 * BLOCK_BYTES;
                if self.read(&block, start..start + 1).await.is_none() {
                    break;
                }
            }
        }
    }

    /// For a recovery, which changes nothing and must go on to what it can read.
    async fn read_or_give_up(&self, path: &str, range: Range<u64>) -> Option<Bytes> {
        let deadline = Instant::now() + self.options.read_timeout;
        while !self.is_given_up.load(Relaxed) {
            let error = match self.bucket.read(path, range.clone()).await {
                Ok(bytes) => return Some(bytes),
                Err(error) => error,
            };
            let is_gone = matches!(error, object_store::Error::NotFound { .. });
            if is_gone || Instant::now() >= deadline {
                *self.why_skipped.lock() = Some(error.to_string());
                // One file that fails must not cost the others.
                self.is_given_up.fetch_or(!is_gone && !self.bucket.answers().await, Relaxed);
                break;
            }
            tokio::time::sleep(RETRY_AFTER).await;
        }
        None
    }
}

/// A file that is in the bucket.
struct MovedFile {
    tier: Arc<Tier>,
    path: Arc<str>,
    size: u64,
}

impl MovedFile {
    /// These blocks, if they are all here. Asks for those that are not.
    fn blocks(&self, cache: &mut Cache, numbers: RangeInclusive<u64>) -> Option<Vec<Bytes>> {
        let block = |number| (self.path.clone(), number);
        let (first, last) = (*numbers.start(), *numbers.end());
        let is_streaming = first.checked_sub(1).is_some_and(|before| cache.has(&block(before)));
        let ahead = if is_streaming { READ_AHEAD_BLOCKS } else { 0 };
        for number in first..self.size.div_ceil(BLOCK_BYTES).min(last + 1 + ahead) {
            if cache.begin_fetch(&block(number)) {
                self.tier.runtime.spawn(self.tier.clone().fetch(block(number), self.size));
            }
        }
        numbers.map(|number| cache.get(&block(number))).collect()
    }

    fn wait_for_blocks(&self, numbers: RangeInclusive<u64>) -> io::Result<Vec<Bytes>> {
        let mut cache = self.tier.cache.lock();
        loop {
            if let Some(blocks) = self.blocks(&mut cache, numbers.clone()) {
                return Ok(blocks);
            }
            if self.tier.options.read_timeout.is_zero() {
                return Err(ErrorKind::WouldBlock.into());
            }
            // Every fetch ends once its bytes have stopped arriving.
            self.tier.fetch_ended.wait(&mut cache);
        }
    }
}

impl File for MovedFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.size)
    }

    fn read_at(&self, offset: u64, len: usize) -> io::Result<Bytes> {
        let end = self.size.min(offset.saturating_add(len as u64));
        if offset >= end {
            return Ok(Bytes::new());
        }
        let mut bytes = Vec::with_capacity(saturating_usize(end - offset));
        for block in self.wait_for_blocks(offset / BLOCK_BYTES..=(end - 1) / BLOCK_BYTES)? {
            let at = offset + bytes.len() as u64;
            let rest = block.get((at % BLOCK_BYTES) as usize..).unwrap_or_default();
            bytes.extend_from_slice(&rest[..rest.len().min(saturating_usize(end - at))]);
            if (block.len() as u64) < BLOCK_BYTES {
                break;
            }
        }
        Ok(bytes.into())
    }

    fn write_at(&self, _offset: u64, _parts: &[&[u8]]) -> io::Result<()> {
        Err(ErrorKind::ReadOnlyFilesystem.into())
    }

    fn truncate(&self, _len: u64) -> io::Result<()> {
        Err(ErrorKind::ReadOnlyFilesystem.into())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn check_in_place(&self) -> io::Result<()> {
        Ok(())
    }
}
