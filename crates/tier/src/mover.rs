//! Moving finished files to the bucket, one at a time.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use blindmesh_seal::saturating_usize;
use blindmesh_store::File;
use blindmesh_wait::Backoff;
use bytes::Bytes;
use tokio::time::{Instant, sleep, timeout};

use crate::bucket::Unfinished;
use crate::disk::{RETRY_AFTER, Tier};
use crate::stubs;

const PART_BYTES: u64 = 8 << 20;
const READ_BACK_BYTES: u64 = 4 << 20;
/// S3's limit.
const MAX_PARTS: u64 = 10_000;
/// With less free space than this, files move although they are within their allowance.
const LOW_DISK_BYTES: u64 = 1 << 30;
/// How often an idle archive makes sure that its bucket answers.
const PROBE_INTERVAL: Duration = Duration::from_secs(60);
/// Between tries to reach a bucket that is down.
const IN_AN_OUTAGE: Backoff = Backoff::new(RETRY_AFTER, Duration::from_secs(8));
/// Between tries at a file that fails to move. Each uploads all that lies before the bad place.
const WHILE_STUCK: Backoff = Backoff::new(RETRY_AFTER, Duration::from_secs(6 * 3600));
/// Between uploads that the bucket refuses, or does not give back. Each may cost a whole file of the archive's line.
const WHILE_REFUSED: Backoff = Backoff::new(RETRY_AFTER, Duration::from_secs(3600)).growing_by(4);
/// Between reads of an upload that does not show yet, as behind a cache that remembers a miss.
const WHILE_UNSEEN: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(8));
/// How long that may last before it counts as a refusal.
const UNSEEN_FOR: Duration = Duration::from_secs(75);

/// The finished files that are still local, oldest first.
#[derive(Default)]
pub(crate) struct Queue {
    order: VecDeque<String>,
    sizes: BTreeMap<String, u64>,
    bytes: u64,
    /// The file that is being moved, unless another has taken its path since.
    moving: Option<String>,
    /// Those that could not be read, or otherwise failed here, at their last try.
    stuck: BTreeMap<String, Stuck>,
    /// Set if the bucket answers, but failed the last upload, as when it is full. That holds for every file.
    refused: Option<Stuck>,
}

struct Stuck {
    why: String,
    backoff: Backoff,
    retry_at: Instant,
}

impl Stuck {
    fn new(why: String, mut backoff: Backoff) -> Self {
        Self { why, retry_at: Instant::now() + backoff.fail(), backoff }
    }
}

impl Queue {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn push(&mut self, path: &str, size: u64) {
        if !self.sizes.contains_key(path) {
            self.sizes.insert(path.to_owned(), size);
            self.order.push_back(path.to_owned());
            self.bytes += size;
        }
    }

    pub fn withdraw(&mut self, path: &str) {
        if self.moving.as_deref() == Some(path) {
            self.moving = None;
        }
        self.stuck.remove(path);
        if let Some(size) = self.sizes.remove(path) {
            self.bytes -= size;
            self.order.retain(|other| other != path);
        }
    }

    /// What keeps a file from moving, if anything here does.
    pub fn trouble(&self) -> Option<String> {
        let of_a_file = || self.stuck.first_key_value().map(|(path, stuck)| format!("{path}: {}", stuck.why));
        self.refused.as_ref().map(|refused| refused.why.clone()).or_else(of_a_file)
    }

    /// A full bucket may take all of a file before it says so. So the tries soon grow rare.
    fn pause(&mut self, failure: &Failure) {
        let backoff = self.refused.as_ref().map_or(WHILE_REFUSED, |last| last.backoff);
        let why = format!("nothing moves, and the tries grow rarer, down to one an hour: {failure}");
        self.refused = Some(Stuck::new(why, backoff));
    }

    /// A read error may pass, or may be a bad sector that the scrub will mend.
    fn put_off(&mut self, path: String, error: &io::Error) {
        let backoff = self.stuck.get(&path).map_or(WHILE_STUCK, |last| last.backoff);
        if self.sizes.contains_key(&path) {
            self.stuck.insert(path, Stuck::new(error.to_string(), backoff));
        }
    }

    /// Picks the oldest file that is not backing off, if there is too much. It goes to the back, so that one
    /// that cannot move holds up no other.
    fn next(&mut self, allowance: u64) -> Option<String> {
        if self.bytes <= allowance {
            self.refused = None;
            return None;
        }
        if self.refused.as_ref().is_some_and(|refused| Instant::now() < refused.retry_at) {
            return None;
        }
        let is_ready = |path| self.stuck.get(path).is_none_or(|stuck| Instant::now() >= stuck.retry_at);
        let ready = self.order.iter().position(is_ready)?;
        let path = self.order.remove(ready)?;
        self.order.push_back(path.clone());
        Some(self.moving.insert(path).clone())
    }
}

#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error(transparent)]
    Local(#[from] io::Error),
    #[error(transparent)]
    Bucket(#[from] object_store::Error),
    /// The bucket had answered just before.
    #[error("the bucket did not take an upload: {0}")]
    Upload(object_store::Error),
    #[error("the bucket took an upload, and does not give it back: {0}")]
    Unreadable(String),
}

/// Proof that the bucket has given back every byte of a local file. Only that lets the file go.
struct ReadBack {
    path: String,
    /// That of the bucket's object, which may be longer.
    size: u64,
}

/// Moves files, and does the tier's other chores, for ever.
pub(crate) async fn run(tier: Arc<Tier>) {
    let (mut next_probe, mut outage) = (Instant::now(), IN_AN_OUTAGE);
    loop {
        tier.cache.lock().expire();
        let next = allowance(&tier).and_then(|allowance| tier.queue.lock().next(allowance));
        let outcome = match &next {
            Some(path) => move_file(&tier, path.clone()).await,
            None if tier.options.local_bytes.is_some() && Instant::now() >= next_probe => reach(&tier).await,
            None => {
                // Look again when a file is queued, or after a while.
                timeout(RETRY_AFTER, tier.queued.notified()).await.ok();
                continue;
            }
        };
        let succeeded = match (outcome, next) {
            (Ok(()), _) => tier.note(Ok::<_, Failure>(())),
            (Err(Failure::Local(error)), Some(path)) => {
                tracing::warn!(%error, path, "a file cannot be moved to the bucket, so it stays on this disk and is tried again later");
                tier.queue.lock().put_off(path, &error);
                None
            }
            (Err(error @ (Failure::Upload(_) | Failure::Unreadable(_))), _) => {
                tracing::warn!(%error, "a file stays on this disk, and is tried again later");
                tier.queue.lock().pause(&error);
                // The next look tells a refusal from an outage.
                next_probe = Instant::now();
                None
            }
            (Err(error), _) => tier.note(Err(error)),
        };
        match succeeded {
            Some(()) => (next_probe, outage) = (Instant::now() + PROBE_INTERVAL, IN_AN_OUTAGE),
            None => sleep(outage.fail()).await,
        }
    }
}

fn allowance(tier: &Tier) -> Option<u64> {
    let is_low = || tier.local.free_bytes().is_ok_and(|free| free < LOW_DISK_BYTES);
    tier.options.local_bytes.map(|bytes| if is_low() { 0 } else { bytes })
}

/// Makes sure that the bucket is the one to which files have moved before, or makes it so for the first.
async fn reach(tier: &Arc<Tier>) -> Result<(), Failure> {
    if on_disk(tier, |tier| stubs::is_in_use(&*tier.local)).await? {
        match tier.bucket.check_landmark().await {
            Err(object_store::Error::NotFound { .. }) if has_a_moved_file(tier).await? => {
                tier.bucket.set_landmark().await?
            }
            checked => checked?,
        }
        return Ok(abort_unfinished(tier).await?);
    }
    tier.bucket.set_landmark().await?;
    // Until a bucket has shown that it can be read, the operator is free to name another.
    tier.bucket.check_landmark().await?;
    Ok(on_disk(tier, |tier| stubs::set_in_use(&*tier.local)).await?)
}

/// Whether this is the right place, though it lacks the landmark. A wrong or emptied one has none of the files either.
async fn has_a_moved_file(tier: &Arc<Tier>) -> Result<bool, Failure> {
    for (path, size) in on_disk(tier, |tier| stubs::last_few(&*tier.local)).await? {
        if tier.bucket.size_if_there(&path).await? == Some(size) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Drops the parts that a failure, a stop or a crash has left in the bucket.
async fn abort_unfinished(tier: &Arc<Tier>) -> io::Result<()> {
    let Some(upload) = on_disk(tier, |tier| Ok(stubs::unfinished(&*tier.local))).await? else {
        return Ok(());
    };
    match tier.bucket.abort_parts(&upload).await {
        Ok(()) => note_unfinished(tier, None).await,
        // The parts only take room, so they must not stop the moves.
        Err(error) => {
            tracing::warn!(%error, "an unfinished upload cannot be aborted, and takes room in the bucket")
        }
    }
    Ok(())
}

/// A full disk must be able to move a file, so it goes without the note.
async fn note_unfinished(tier: &Arc<Tier>, upload: Option<Unfinished>) {
    if let Err(error) = on_disk(tier, move |tier| stubs::set_unfinished(&*tier.local, upload.as_ref())).await
    {
        tracing::debug!(%error, "an upload could not be noted");
    }
}

/// A crash at any point leaves the file local, or in the bucket with its stub, or both.
async fn move_file(tier: &Arc<Tier>, path: String) -> Result<(), Failure> {
    reach(tier).await?;
    let file = match tier.local.open(&path) {
        // What is gone is for the scrub to report, and is queued again once it is repaired.
        Err(error) if error.kind() == ErrorKind::NotFound => {
            tier.queue.lock().withdraw(&path);
            return Ok(());
        }
        file => file?,
    };
    let moved = match upload(tier, path, &file).await {
        Err(Failure::Bucket(error)) => return Err(Failure::Upload(error)),
        moved => moved?,
    };
    tier.queue.lock().refused = None;
    // The handle goes there too, since freeing a big file's blocks is slow, and must come after the lock is let go.
    Ok(on_disk(tier, move |tier| leave_stub(tier, &moved, file)).await?)
}

fn leave_stub(tier: &Tier, ReadBack { path, size }: &ReadBack, file: Arc<dyn File>) -> io::Result<()> {
    match stubs::write(&*tier.local, path, *size) {
        Err(error) if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => {
            stubs::write_hollow(&*tier.local, path, *size)?;
            remove_moved(tier, path)?;
            drop(file);
            // Some backups would copy a hole as so many zeros. If the room has gone again, it still serves.
            stubs::write(&*tier.local, path, *size).ok();
            Ok(())
        }
        written => written.and_then(|()| remove_moved(tier, path)),
    }
}

fn remove_moved(tier: &Tier, path: &str) -> io::Result<()> {
    let _naming = tier.naming.lock();
    if tier.queue.lock().moving.as_deref() == Some(path) {
        tier.cache.lock().forget(path);
        tier.local.remove(path)?;
        tier.queue.lock().withdraw(path);
    }
    Ok(())
}

async fn upload(tier: &Arc<Tier>, path: String, file: &Arc<dyn File>) -> Result<ReadBack, Failure> {
    let size = file.size()?;
    // Ours is then from a backup, and the rest of the bucket's may be nowhere else.
    if let Some(longer) = tier.bucket.size_if_there(&path).await?.filter(|&there| there > size) {
        return match read_back(tier, path, file, Duration::ZERO).await {
            Err(Failure::Unreadable(why)) => {
                Err(io::Error::other(format!("the bucket has a longer file of this name: {why}")).into())
            }
            outcome => Ok(ReadBack { size: longer, ..outcome? }),
        };
    }
    if size <= PART_BYTES {
        tier.bucket.put(&path, read(tier, file, 0, size).await?).await?;
    } else {
        let upload = tier.bucket.begin_parts(&path).await?;
        note_unfinished(tier, Some(upload.clone())).await;
        let sent = send_parts(tier, file, size, &upload).await;
        if sent.is_ok() || tier.bucket.abort_parts(&upload).await.is_ok() {
            note_unfinished(tier, None).await;
        }
        sent?;
    }
    read_back(tier, path, file, UNSEEN_FOR).await
}

/// Compares the whole file with what the ranged reads give on which every later reader depends.
/// Nothing else moves while it waits for a range to show.
async fn read_back(
    tier: &Arc<Tier>,
    path: String,
    file: &Arc<dyn File>,
    patience: Duration,
) -> Result<ReadBack, Failure> {
    let size = file.size()?;
    for offset in (0..size).step_by(saturating_usize(READ_BACK_BYTES)) {
        let range = offset..size.min(offset + READ_BACK_BYTES);
        let ours = read(tier, file, offset, range.end - offset).await?;
        let (mut backoff, mut waited) = (WHILE_UNSEEN, Duration::ZERO);
        loop {
            let why = match tier.bucket.read_at_pace(&path, range.clone()).await {
                Ok(theirs) if theirs == ours => break,
                Ok(_) => "its bytes differ".to_owned(),
                Err(error) => error.to_string(),
            };
            if waited >= patience {
                return Err(Failure::Unreadable(why));
            }
            // If nothing at all can be read, that is an outage, and is told at once.
            tier.note(tier.bucket.check_landmark().await);
            let pause = backoff.fail();
            sleep(pause).await;
            waited += pause;
        }
    }
    Ok(ReadBack { path, size })
}

async fn send_parts(
    tier: &Arc<Tier>,
    file: &Arc<dyn File>,
    size: u64,
    upload: &Unfinished,
) -> Result<(), Failure> {
    let part_bytes = PART_BYTES.max(size.div_ceil(MAX_PARTS));
    let mut parts = Vec::new();
    for offset in (0..size).step_by(saturating_usize(part_bytes)) {
        let part = read(tier, file, offset, part_bytes).await?;
        parts.push(tier.bucket.put_part(upload, parts.len(), part).await?);
    }
    Ok(tier.bucket.finish_parts(upload, parts, saturating_usize(PART_BYTES)).await?)
}

async fn read(tier: &Arc<Tier>, file: &Arc<dyn File>, offset: u64, len: u64) -> io::Result<Bytes> {
    let file = file.clone();
    on_disk(tier, move |_| file.read_at(offset, saturating_usize(len))).await
}

/// Waits for the local disk without holding up fetches.
async fn on_disk<T: Send + 'static>(
    tier: &Arc<Tier>,
    work: impl FnOnce(&Tier) -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let tier = tier.clone();
    tokio::task::spawn_blocking(move || work(&tier)).await?
}
