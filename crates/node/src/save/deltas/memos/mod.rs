//! The memos that a gateway has, and the one place that says whether a delta may still rest on one.

mod orphans;

use std::sync::{Arc, OnceLock};

use blindmesh_seal::{MachineId, Priority};
use blindmesh_store::{Outbox, Outboxes};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};

use super::large_names::LargeNames;
use super::locks::{Key, Window};
use super::memo::{Losses, Memo, Prospect, Subject, Version};
use super::shelf::Shelf;
use crate::OutboxMarks;
use crate::context::Context;
use crate::roster_copy::RosterCopy;
use crate::threads::blocking;

/// The memory of all comparisons that are under way. An object that finds none left is saved whole.
const ROOM_BYTES: usize = 6 << 20;
/// Held objects get no more memos once theirs take this much memory.
const HELD_BYTES: usize = 1 << 20;
/// The memo of a new file that is smaller than this is written only when the node stops. Thousands may come each second.
const WORTH_A_WRITE_BYTES: u64 = 256 << 10;
/// Once there are this many stubs, no further file begins a chain of deltas.
const MAX_STUBS: usize = 1024;

/// What a gateway remembers of its recent objects.
pub struct Memos {
    /// Under which windows are hashed.
    pub(super) secret: Key,
    /// Under which blocks are.
    pub(super) seed: u64,
    pub(super) room: Arc<Semaphore>,
    pub(crate) large_names: LargeNames,
    shelf: Shelf,
    /// The oldest first. They are read when they are first needed.
    entries: OnceLock<Mutex<Vec<Entry>>>,
    /// The memos of the objects that are queued for the disk.
    queued: Mutex<Vec<Arc<Memo>>>,
    left_queue: Notify,
    /// Those of the objects that are held. Nothing may rest on one until it is let go, since it may be replaced instead.
    held: Mutex<Vec<(Memo, Vec<u8>)>>,
    me: MachineId,
    outboxes: Arc<Outboxes>,
    roster: Arc<RosterCopy>,
}

struct Entry {
    memo: Arc<Memo>,
    bytes: u64,
    /// The encrypted part, unless it is on the shelf.
    unwritten: Option<Vec<u8>>,
}

/// The memo of an object that is not saved yet, and so has no position.
pub(in crate::save) struct Draft {
    memos: Arc<Memos>,
    memo: Arc<Memo>,
    sealed: Vec<u8>,
}

impl Prospect {
    /// How many memos are kept, and how many bytes of them.
    fn room(self) -> (usize, u64) {
        match self {
            Self::Changing => (256, 32 << 20),
            Self::Packable => (128, 8 << 20),
            Self::Dense => (16, 4 << 20),
        }
    }
}

impl Memos {
    /// Nothing may have been saved since the outbox was opened.
    pub(crate) fn open(cx: &Context, outboxes: Arc<Outboxes>, roster: Arc<RosterCopy>) -> Self {
        let derive = |purpose| blake3::derive_key(purpose, &*cx.signer.key().to_seed());
        let seed = derive("blindmesh/7 blocks");
        let (entries, queued, left_queue, held) = Default::default();
        let memos = Self {
            secret: derive("blindmesh/7 windows"),
            seed: u64::from_le_bytes(std::array::from_fn(|index| seed[index])),
            room: Arc::new(Semaphore::new(ROOM_BYTES)),
            shelf: Shelf { folder: cx.folder.data_dir().join("memos"), secret: derive("blindmesh/7 memos") },
            large_names: LargeNames(cx.folder.data_dir().join("large-names")),
            me: cx.signer.id(),
            entries,
            queued,
            left_queue,
            held,
            outboxes,
            roster,
        };
        // A folder that is copied while its node runs can get memos of objects that its outbox never had.
        let mut strange = memos.shelf.positions();
        // A stub of a held delta stays, since nothing can rest on it.
        let is_stub = |position| memos.shelf.sealed_part(position).is_ok_and(|sealed| sealed.is_empty());
        strange.retain(|&position| {
            !(memos.has_had(position)
                || memos.outboxes.normal().span().contains(&position) && is_stub(position))
        });
        if !strange.is_empty() {
            strange.into_iter().for_each(|position| memos.shelf.remove(position));
            memos.shelf.sync();
        }
        memos.forget_puts(&cx.folder.data_dir());
        memos.recall_bases();
        memos
    }

    /// Earlier releases kept the memos of files that were put, which confirm guesses at those. They never made `large-names`.
    fn forget_puts(&self, data: &std::path::Path) {
        if !self.large_names.0.exists() && self.shelf.folder.exists() {
            self.retain(|Entry { memo, .. }| memo.latest().file.is_some());
            self.shelf.sync();
            std::fs::remove_file(data.join("answered-deltas")).ok();
        }
        blindmesh_platform::files::open_private(&self.large_names.0).ok();
    }

    /// Has the store keep what the deltas rest on that an earlier process left unsent.
    fn recall_bases(&self) {
        if self.shelf.positions().into_iter().all(|position| self.is_released(position)) {
            return;
        }
        for Entry { memo, .. } in
            self.entries().lock().iter().filter(|it| !self.is_released(it.memo.latest().position))
        {
            let (delta, bases) = (memo.latest().position, memo.chain.iter().rev().skip(1));
            if let Some(outbox) = self.outboxes.at(delta) {
                outbox.note_bases(delta, bases.map(|it| it.base.position));
            }
        }
    }

    /// Whether all of these would outlast damage to any one copy. If not, a delta would be less safe than the whole file.
    /// One that is unsent is given a second copy here. One that is replicated must be in the store, to be sent again.
    /// A card that has no room for the second copy has none for the whole file either, so there it is given parity,
    /// if that fits.
    pub(super) async fn secure(self: &Arc<Self>, positions: Vec<u64>) -> bool {
        let is_secured = |outbox: &Arc<Outbox>, position| {
            position >= outbox.cursor().position
                && match outbox.keep_twice(position) {
                    Err(blindmesh_store::Error::Full) => {
                        matches!(outbox.protect_base(position), Ok(()) | Err(blindmesh_store::Error::Full))
                    }
                    kept => kept.is_ok(),
                }
                || outbox.has_copy(position)
        };
        let outboxes = self.outboxes.clone();
        blocking(move || positions.into_iter().all(|at| outboxes.at(at).is_some_and(|it| is_secured(it, at))))
            .await
    }

    /// The room that this would take.
    pub(super) fn bytes_to_secure(&self, chain: &[Version]) -> u64 {
        let needs_twin = |at: u64| self.outboxes.at(at).is_some_and(|outbox| outbox.needs_twin(at));
        chain.iter().filter(|it| needs_twin(it.base.position)).map(|it| it.sent_bytes).sum()
    }

    fn has_had(&self, position: u64) -> bool {
        let settled = |outbox: &Arc<Outbox>| outbox.start()..outbox.maybe_held_from().unwrap_or(outbox.end());
        self.outboxes.at(position).is_some_and(|outbox| settled(outbox).contains(&position))
    }

    /// Whether the object at this position is replicated, or else counted as lost.
    pub(super) fn is_released(&self, position: u64) -> bool {
        self.outboxes.at(position).is_some_and(|outbox| position < outbox.cursor().position)
    }

    pub(super) fn losses(&self) -> Losses {
        let write_offs = self.roster.get().write_offs_of(self.me);
        Losses {
            rotted: self.outboxes.total(Outbox::rotted),
            unread: self.outboxes.total(Outbox::unread),
            write_offs,
        }
    }

    /// Whether an object may be saved as a delta of this memo's.
    pub(super) fn may_rest_on(&self, memo: &Memo, subject: &Subject, is_priority_fixed: bool) -> bool {
        // What is set aside is behind the cursor, and yet not replicated.
        let has_strays = self.outboxes.total(|outbox| outbox.aside().strays) > 0;
        let may_be_lost = memo.losses != self.losses() || has_strays || memo.has_any_among(&self.gone());
        let may_be_an_old_card = self.outboxes.normal().with_trail(|trail| trail.has_news());
        // It would have to follow its base into another log than the settings give it.
        let its_log =
            if is_priority_fixed { Priority::at(memo.latest().position) } else { memo.subject.priority };
        let would_change_logs = its_log != subject.priority && !self.is_released(memo.latest().position);
        let begins_a_chain = memo.chain.len() == 1 || memo.subject.name_hash != subject.name_hash;
        let could_not_be_followed = begins_a_chain
            && self.entries().lock().iter().filter(|it| it.memo.is_stub()).count() >= MAX_STUBS;
        !(memo.is_stub() || could_not_be_followed || may_be_lost || may_be_an_old_card || would_change_logs)
    }

    /// The memos of this name, and those that any of these windows fits, the newest first. It waits for any of those that
    /// is queued, so that a copy can follow its original at once.
    pub(super) async fn like(self: &Arc<Self>, subject: &Subject, windows: &[Window]) -> Vec<Arc<Memo>> {
        if self.entries.get().is_none() || !self.held.lock().is_empty() {
            let memos = self.clone();
            blocking(move || memos.add_those_let_go()).await;
        }
        let is_like =
            |memo: &&Arc<Memo>| memo.subject.name_hash == subject.name_hash || memo.fitting(windows) > 0;
        loop {
            let left_queue = self.left_queue.notified();
            if !self.queued.lock().iter().any(|memo| memo.fitting(windows) > 0) {
                return self
                    .entries()
                    .lock()
                    .iter()
                    .rev()
                    .map(|it| &it.memo)
                    .filter(is_like)
                    .cloned()
                    .collect();
            }
            left_queue.await;
        }
    }

    /// A memo's encrypted part.
    pub(super) async fn sealed_part(self: &Arc<Self>, memo: &Arc<Memo>) -> Option<Vec<u8>> {
        let unwritten =
            self.entries().lock().iter().find(|it| Arc::ptr_eq(&it.memo, memo))?.unwritten.clone();
        if unwritten.is_some() {
            return unwritten;
        }
        let (memos, position) = (self.clone(), memo.latest().position);
        blocking(move || memos.shelf.sealed_part(position).ok()).await
    }

    fn entries(&self) -> &Mutex<Vec<Entry>> {
        let entry = |(memo, bytes)| Entry { memo: Arc::new(memo), bytes, unwritten: None };
        self.entries.get_or_init(|| Mutex::new(self.shelf.load().into_iter().map(entry).collect()))
    }
}

/// Each of these may wait for the disk.
impl Memos {
    /// Forgets every memo, so that each file goes whole once more.
    pub(crate) fn forget_all(&self) {
        self.held.lock().clear();
        self.retain(|_| false);
    }

    /// The held objects are about to be replaced.
    pub(crate) fn forget_held(&self) {
        self.add_those_let_go();
        self.held.lock().clear();
        let held = self.outboxes.normal().held();
        self.retain(|Entry { memo, .. }| !held.contains(&memo.latest().position));
        self.shelf
            .positions()
            .into_iter()
            .filter(|it| held.contains(it))
            .for_each(|it| self.shelf.remove(it));
    }

    fn add_those_let_go(&self) {
        self.entries();
        let is_let_go =
            |(memo, _): &mut (Memo, _)| memo.latest().position < self.outboxes.normal().held().start;
        let let_go = Vec::from_iter(self.held.lock().extract_if(.., is_let_go));
        let_go.into_iter().for_each(|(memo, sealed)| self.add(memo, sealed));
    }

    /// Forgets the memos of the parts whose files have gone, given a file's key and the hash of its name.
    /// A delta that is not replicated leaves a stub, since it may yet turn out to be an orphan, and its file come back.
    pub fn forget_files(&self, has_gone: impl Fn(u64, [u8; 32]) -> bool) {
        self.add_those_let_go();
        // Read first, since an orphan is known to be one by the time that it is released.
        let (marks, mut stubs) = (OutboxMarks::of_all(&self.outboxes), Vec::new());
        self.note_the_bereft();
        self.retain(|Entry { memo, .. }| {
            let has_left = memo.latest().file.is_none_or(|file| has_gone(file, memo.subject.name_hash));
            let is_owed = memo.is_bereft || !marks.is_released_through(memo.latest().position + 1);
            let is_needed = !has_left || memo.chain.len() > 1 && is_owed;
            if is_needed && has_left != memo.has_left {
                stubs.push(Memo { locks: Vec::new(), has_left, ..Memo::clone(memo) });
            }
            is_needed && has_left == memo.has_left
        });
        for stub in stubs {
            self.shelf.write(&stub, &[]);
            self.entries().lock().push(Entry { memo: Arc::new(stub), bytes: 0, unwritten: None });
        }
    }

    /// Drops the hashes of some memos.
    fn make_stubs(&self, is_chosen: impl Fn(&Memo) -> bool, is_bereft: bool) {
        let mut stubs = Vec::new();
        for entry in self.entries().lock().iter_mut().filter(|it| is_chosen(&it.memo)) {
            if !entry.memo.is_stub() || is_bereft && !entry.memo.is_bereft {
                entry.memo = Arc::new(Memo { locks: Vec::new(), is_bereft, ..Memo::clone(&entry.memo) });
                (entry.bytes, entry.unwritten) = (0, None);
                stubs.push(entry.memo.clone());
            }
        }
        for stub in stubs {
            self.shelf.write(&stub, &[]);
        }
    }

    /// Writes the memos that are only in memory.
    pub(crate) fn write_all(&self) {
        let take = |entry: &mut Entry| Some((entry.memo.clone(), entry.unwritten.take()?));
        self.note_the_bereft();
        let Some(entries) = self.entries.get() else { return };
        self.add_those_let_go();
        let unwritten = Vec::from_iter(entries.lock().iter_mut().filter_map(take));
        for (memo, sealed) in unwritten {
            self.shelf.write(&memo, &sealed);
        }
    }

    fn add(&self, mut memo: Memo, sealed: Vec<u8>) {
        let (subject, size, is_whole) = (memo.subject, memo.size, memo.chain.len() == 1);
        let (file, mut rotated) = (memo.watched_file(), Vec::new());
        // The file that had this name may live on under another, and is sent again if it is an orphan.
        let may_be_rotated_orphan = |old: &Memo| {
            old.chain.len() > 1
                && old.watched_file().is_some_and(|it| Some(it) != file)
                && (!self.is_released(old.latest().position) || old.is_bereft)
        };
        self.retain(|Entry { memo: old, .. }| {
            // The start of a file that is slowly written again must leave the old memo for the rest.
            let overlap = old.overlap_with(&subject, size);
            let is_replaced =
                overlap > old.size / 2 || overlap > 0 && is_whole && old.subject.offset == subject.offset;
            // A stub leaves the memo before it to serve the next version.
            let is_replaced = is_replaced && (old.is_stub() || !memo.is_stub());
            if is_replaced {
                memo.prospect = Prospect::Changing;
            }
            if is_replaced && may_be_rotated_orphan(old) {
                rotated.push(old.latest().position);
                return true;
            }
            !is_replaced
        });
        if !rotated.is_empty() {
            self.make_stubs(|old| rotated.contains(&old.latest().position), false);
        }
        let (prospect, bytes) = (memo.prospect, sealed.len() as u64);
        let is_worth_a_write = size >= WORTH_A_WRITE_BYTES || !is_whole;
        if is_worth_a_write && !self.shelf.write(&memo, &sealed) {
            return;
        }
        let unwritten = Some(sealed).filter(|_| !is_worth_a_write);
        self.entries().lock().push(Entry { memo: Arc::new(memo), bytes, unwritten });
        self.make_room(prospect);
    }

    /// A delta that is crowded out leaves a stub, so that its file is still sent again if a base is lost.
    fn make_room(&self, prospect: Prospect) {
        let ((most, most_bytes), mut count, mut bytes) = (prospect.room(), 0, 0);
        let mut crowded_deltas = Vec::new();
        self.retain(|entry| {
            let memo = &entry.memo;
            // `MAX_STUBS` bounds the stubs.
            if memo.is_stub() || memo.prospect != prospect {
                return true;
            }
            (count, bytes) = (count + 1, bytes + entry.bytes);
            let (has_room, is_delta) = (count <= most && bytes <= most_bytes, memo.chain.len() > 1);
            if is_delta && !has_room {
                crowded_deltas.push(memo.latest().position);
            }
            has_room || is_delta
        });
        if !crowded_deltas.is_empty() {
            self.make_stubs(|memo| crowded_deltas.contains(&memo.latest().position), false);
        }
    }

    /// Asks about the newest first.
    fn retain(&self, mut is_kept: impl FnMut(&Entry) -> bool) {
        let mut entries = self.entries().lock();
        entries.reverse();
        let gone = Vec::from_iter(entries.extract_if(.., |entry| !is_kept(entry)));
        entries.reverse();
        drop(entries);
        for entry in gone.iter().filter(|entry| entry.unwritten.is_none()) {
            self.shelf.remove(entry.memo.latest().position);
        }
    }
}

impl Draft {
    pub(super) fn new(memos: Arc<Memos>, memo: Memo, sealed: Vec<u8>) -> Self {
        Self { memos, memo: Arc::new(memo), sealed }
    }

    /// The memory that it takes.
    pub fn weight_bytes(&self) -> usize {
        self.sealed.len() + size_of_val(&self.memo.locks[..]) + size_of_val(&self.memo.chain[..])
    }

    /// Its object will now be saved, or fail, with no more help from its maker.
    pub fn note_queued(&self) {
        self.memos.queued.lock().push(self.memo.clone());
    }

    /// Its object is durable, and will keep this position. It may wait for the disk.
    pub fn note_saved(mut self, position: u64) {
        let (memo, sealed) = self.take_at(position);
        self.memos.add_those_let_go();
        self.memos.add(memo, sealed);
    }

    /// Its object is durable, and is held at this position.
    pub fn note_held(mut self, position: u64) {
        let (memo, sealed) = self.take_at(position);
        self.memos.add_those_let_go();
        // It may yet turn out to be an orphan, even after a restart.
        let stub = (memo.chain.len() > 1).then(|| Memo { locks: Vec::new(), ..memo.clone() });
        stub.iter().for_each(|stub| _ = self.memos.shelf.write(stub, &[]));
        let mut held = self.memos.held.lock();
        let replaced = held.extract_if(.., |(old, _)| old.overlap_with(&memo.subject, memo.size) > 0);
        replaced
            .filter(|(old, _)| old.chain.len() > 1)
            .for_each(|(old, _)| self.memos.shelf.remove(old.latest().position));
        if held.iter().map(|(_, sealed)| sealed.len()).sum::<usize>() < HELD_BYTES {
            held.push((memo, sealed));
        } else {
            held.extend(stub.map(|stub| (stub, Vec::new())));
        }
    }

    fn take_at(&mut self, position: u64) -> (Memo, Vec<u8>) {
        let mut memo = Memo::clone(&self.memo);
        memo.chain.last_mut().expect("a chain ends with the object itself").base.position = position;
        (memo, std::mem::take(&mut self.sealed))
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        self.memos.queued.lock().retain(|memo| !Arc::ptr_eq(memo, &self.memo));
        self.memos.left_queue.notify_waiters();
    }
}
