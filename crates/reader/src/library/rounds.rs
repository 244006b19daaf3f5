//! A librarian's round: it brings every manifest up to date, and once those are replicated it saves a directory.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use blindmesh_seal::{Filing, MachineId, Mark, ObjectId};
use futures_util::future::{BoxFuture, try_join_all};
use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;
use tokio::time::{sleep, timeout};

use super::directory::filed_in;
use super::lock::{Latch, SheetLock};
use super::sheets::{Directory, Page, encode};
use super::{Address, Library, Manifest, Press, Root, Sizes, rows_of_checkpoint};
use crate::excerpt::{Labelled, NoShortcut, OpenBatch, Remote, Source, Tried};
use crate::tasks::ahead;
use crate::{Error, Reader, Result};

const PRODUCERS_AT_ONCE: usize = 16;
const PRODUCERS_PER_PAGE: usize = 128;
const RECEIPT_POLL: Duration = Duration::from_millis(10);
/// A round is given up if its link is gone for this long.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(120);

/// The node's way of saving.
pub trait Desk: Send + Sync {
    /// Closes a sheet with its lock, and saves it under a capsule that opens only the library's objects. Returns its id and
    /// its position. With no lock it is a latch, after which nothing more may be saved under that capsule.
    fn save(
        &self,
        bytes: Vec<u8>,
        filing: Filing,
        lock: Option<SheetLock>,
    ) -> BoxFuture<'_, io::Result<(ObjectId, u64)>>;
}

/// What a round came to.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Round {
    /// How many objects the manifests cover.
    pub objects: u64,
    /// How many of those this round added.
    pub added: u64,
    /// Whether some history was too long for one round.
    pub more: bool,
    /// The machines whose manifests stay as they were, each with the reason.
    pub behind: BTreeMap<String, String>,
}

/// How many positions a manifest covers, and where its root is.
type Entry = (u64, Address);

struct Publisher {
    reader: Reader,
    remote: Arc<Remote>,
    desk: Arc<dyn Desk>,
    last_directory: Option<u64>,
    /// It is saved with the first sheet, and only one try is made. `None` if that failed.
    latch: OnceCell<Option<Latch>>,
}

impl Reader {
    /// Whether the roster names this laptop as a librarian.
    pub fn is_librarian(&self) -> bool {
        self.parts.store.roster().librarians().any(|id| id == self.parts.indexer.own().id())
    }

    /// Does one round of a librarian's work.
    pub async fn update_library(&self, desk: Arc<dyn Desk>) -> Result<Round> {
        let _turn = self.parts.librarians.round.lock().await;
        let (remote, producers) = self.hear_all_under("").await?;
        if !self.is_librarian() {
            return Err(Error::NotLibrarian);
        }
        let round = async {
            let library = Library::of(&remote, self.parts.indexer.own().id()).await?;
            let last_directory = library.as_ref().map(|it| it.position);
            let publisher = Publisher {
                reader: self.clone(),
                remote: remote.clone(),
                desk,
                last_directory,
                latch: OnceCell::new(),
            };
            Arc::new(publisher).round(library, Vec::from_iter(producers)).await
        };
        round.await.map_err(|why| Error::LibraryStuck(why.to_string()))
    }
}

impl Publisher {
    async fn round(self: Arc<Self>, library: Option<Library>, mut producers: Vec<MachineId>) -> Tried<Round> {
        let (mut pages, mut round) = (Vec::new(), Round::default());
        for (library, index) in library
            .iter()
            .flat_map(|it| (0..it.directory.pages.len()).map(move |index| (it, index)))
            .collect::<Vec<_>>()
        {
            pages.push((library.page(&*self.remote, index).await?, &library.directory.pages[index].1));
        }
        let before = BTreeMap::from_iter(
            pages.iter().flat_map(|it| it.0.clone()).map(|(id, count, root)| (id, (count, root))),
        );
        let (mut entries, me) = (before.clone(), self.reader.parts.indexer.own().id());
        producers.retain(|&id| id != me);
        self.update_all(producers, &mut entries, &mut round).await;
        // Each round adds to the librarian's own log, and that alone must not call for another.
        let own_end = self.reader.parts.store.outbox().map(|outbox| outbox.end());
        if entries != before || own_end != self.last_directory.map(|position| position + 1) {
            self.update_all(vec![me], &mut entries, &mut round).await;
        }
        round.objects = entries.values().map(|(count, _)| count).sum();
        round.added = round.objects.saturating_sub(before.values().map(|(count, _)| count).sum());
        let all: Page = entries.iter().map(|(&id, (count, root))| (id, *count, root.clone())).collect();
        self.reader.parts.guest_manifests.hand_out(&self.remote, &all).await;
        if entries != before {
            let publish = async |page: Page| {
                let address = match pages.iter().find(|(known, _)| **known == page) {
                    Some(&(_, address)) => address.clone(),
                    None => self.publish(encode(&page)).await?,
                };
                Ok::<_, NoShortcut>((page[0].0, address))
            };
            let pages =
                try_join_all(Vec::from_iter(all.chunks(PRODUCERS_PER_PAGE).map(|it| publish(it.to_vec()))))
                    .await?;
            self.file(encode(&Directory { positions: round.objects, pages }), Filing::Directory).await?;
        }
        Ok(round)
    }

    async fn update_all(
        self: &Arc<Self>,
        producers: Vec<MachineId>,
        entries: &mut BTreeMap<MachineId, Entry>,
        round: &mut Round,
    ) {
        let with_entries =
            Vec::from_iter(producers.into_iter().map(|id| (self.clone(), id, entries.get(&id).cloned())));
        let update =
            |(this, id, entry): (Arc<Self>, _, _)| ahead(async move { (id, this.update(id, entry).await) });
        let mut updates = stream::iter(with_entries).map(update).buffer_unordered(PRODUCERS_AT_ONCE).boxed();
        while let Some((producer, updated)) = updates.next().await {
            match updated {
                Ok((entry, is_cut_short)) => {
                    entries.extend(entry.map(|entry| (producer, entry)));
                    round.more |= is_cut_short;
                }
                Err(why) => {
                    _ = round
                        .behind
                        .insert(self.remote.roster().name_of(producer).to_string(), why.to_string())
                }
            }
        }
    }

    /// The producer's new entry if it has changed, and whether more is left to cover.
    async fn update(&self, producer: MachineId, entry: Option<Entry>) -> Tried<(Option<Entry>, bool)> {
        let (source, mut runs) = (&*self.remote, self.remote.runs_of(producer));
        runs.retain(|run| !run.is_of_losses());
        let before = match entry {
            Some((_, address)) => Some(Root::read(&address, source).await?),
            None if runs.is_empty() => return Ok((None, false)),
            None => None,
        };
        let manifest = Manifest { source, press: self, producer, sizes: Sizes::USUAL };
        let mut held = self.remote.held_runs_of(producer);
        held.retain(|run| !run.is_of_losses());
        let (root, is_cut_short) = match manifest.extend(before.clone(), &runs).await {
            Err(NoShortcut::Unfetched) if !held.is_empty() => manifest.extend(before.clone(), &held).await?,
            extended => extended?,
        };
        if before.as_ref() == Some(&root) {
            return Ok((None, false));
        }
        Ok((Some((root.positions(), self.publish(encode(&root)).await?)), is_cut_short))
    }

    async fn file(&self, bytes: Vec<u8>, filing: Filing) -> Tried<Address> {
        let latch = self.latch.get_or_init(|| self.file_latch()).await.as_ref();
        let lock =
            latch.ok_or(NoShortcut::Unproved("three archives did not take its sheets"))?.lock_for(filing);
        let key = Some(lock.key.into());
        Ok(Address { lock: key, ..self.save(bytes, filing, Some(lock)).await?.1 })
    }

    async fn file_latch(&self) -> Option<Latch> {
        let (position, address) =
            self.save(Vec::new(), Filing::After(self.last_directory), None).await.ok()?;
        // Its seal leaves the disk with its log, which may have had something of the user's too.
        let drained = async {
            while self.reader.parts.store.outbox().is_some_and(|outbox| outbox.pending() > 0) {
                sleep(RECEIPT_POLL).await;
            }
        };
        timeout(RECEIPT_TIMEOUT, drained).await.ok().map(|()| Latch::new(position, address))
    }

    /// Returns the object's position too, once it is replicated.
    async fn save(&self, bytes: Vec<u8>, filing: Filing, lock: Option<SheetLock>) -> Tried<(u64, Address)> {
        let (id, position) = self.desk.save(bytes, filing, lock).await.map_err(Error::Io)?;
        let (store, logs) = (&self.reader.parts.store, &self.reader.parts.logs);
        let replicated = async {
            loop {
                let is_released = store.outbox().is_some_and(|outbox| position < outbox.cursor().position);
                let listed = if is_released {
                    logs.batches_at(self.reader.parts.indexer.own().id(), position)
                } else {
                    Vec::new()
                };
                // After a failover there may be two, of which only one was replicated.
                let best = listed.iter().max_by_key(|batch| store.copies(batch));
                match best.and_then(|batch| store.batch(batch).ok()) {
                    Some(batch) => return batch,
                    None => sleep(RECEIPT_POLL).await,
                }
            }
        };
        let batch = timeout(RECEIPT_TIMEOUT, replicated)
            .await
            .or(Err(NoShortcut::Unproved("three archives did not take its sheets")))?;
        let filed = self
            .remote
            .open(vec![batch])
            .await?
            .iter()
            .flat_map(|open| filed_in(&*self.remote, open))
            .find(|it| it.2.id == id);
        filed
            .map(|(.., address)| (position, address))
            .ok_or(NoShortcut::Unproved("another copy of this laptop is publishing too"))
    }
}

impl Press for Publisher {
    fn publish(&self, bytes: Vec<u8>) -> BoxFuture<'_, Tried<Address>> {
        Box::pin(self.file(bytes, Filing::After(self.last_directory)))
    }

    fn repack<'a>(
        &'a self,
        batch: &'a OpenBatch,
        part: Labelled<'a>,
        run_start: u64,
    ) -> BoxFuture<'a, Option<(Vec<u8>, Mark)>> {
        Box::pin(async move {
            let (parts, first_mark) = rows_of_checkpoint(&*self.remote, batch, part, run_start).await?;
            let bytes = self.reader.read_parts(&self.remote, &parts).await.ok()?;
            // A stolen gateway can seal any hash, and must not get an honest librarian accused.
            part.label.checkpoint?.matches(first_mark, &bytes).then(|| (bytes.into(), first_mark))
        })
    }
}
