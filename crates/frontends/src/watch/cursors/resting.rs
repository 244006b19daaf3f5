//! Cursors that are left on the disk while nothing happens to their files, since a gateway has no room for all of a large folder.
//!
//! Only enough is kept at hand to know when one must be woken. Nothing else sees a cursor that rests.

use std::collections::BinaryHeap;
use std::fs::File;
use std::num::NonZero;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use blindmesh_platform::files::FileExt;

use super::shelf::{Bits, Shelf};
use super::{Cursor, Cursors, NameHash, SLOT_BYTES, Slot, read_slot};
use crate::watch::files::Stamp;
use crate::watch::found::Stillness;
use crate::watch::identity::Hint;

/// How many more cursors are kept than the folder has ever had files.
const MAX_GONE: usize = 4096;
/// So many times as many rest in memory as may be awake.
const IN_MEMORY_FACTOR: u64 = 16;
pub(super) const REST_BYTES: usize = 72;

/// The start of a name's hash. Of two names that share one, only one rests.
pub type Key = u64;

pub struct Resting {
    pub(in crate::watch) shelf: Shelf,
    /// Those whose files the listing that is under way has found.
    listed: Bits,
    gone: Bits,
    unsent: Bits,
    /// Those whose files have a last row that has not ended.
    unended: Bits,
    /// The most files that the folder has been seen to have.
    most_present: Option<usize>,
}

pub struct Rest {
    pub key: Key,
    pub(super) number: u64,
    pub(super) slot: u32,
    unsent_until: Option<NonZero<u64>>,
    pub file: Hint,
    stamp_digest: u16,
    /// The end of the length of what is saved.
    len: u32,
    /// `None` if its file is to be looked at as soon as may be.
    pub stillness: Option<Stillness>,
    /// If its file has gone: when that last changed, in seconds.
    pub gone: Option<NonZero<u32>>,
}

pub fn key_of(name: NameHash) -> Key {
    u64::from_le_bytes(std::array::from_fn(|index| name[index]))
}

#[expect(clippy::cast_possible_truncation, reason = "it is only a hint")]
fn short_len(cursor: &Cursor) -> u32 {
    cursor.saved.len as u32
}

impl Rest {
    /// `None` if the cursor has no name.
    pub(super) fn of(number: u64, slot: u32, cursor: &Cursor, stillness: Option<Stillness>) -> Option<Self> {
        let changed_s = u32::try_from(cursor.stamp.changed().0).ok().and_then(NonZero::new);
        Some(Self {
            key: key_of(cursor.name?),
            number,
            slot,
            unsent_until: cursor.unsent_end().and_then(NonZero::new),
            file: cursor.stamp.file.hint(),
            stamp_digest: cursor.stamp.short_digest(),
            len: short_len(cursor),
            stillness,
            gone: cursor.is_gone.then(|| changed_s.unwrap_or(NonZero::<u32>::MIN)),
        })
    }

    /// Whether its cursor is likely to have this stamp.
    pub fn is_likely_of(&self, stamp: Stamp) -> bool {
        self.stamp_digest == stamp.short_digest()
    }

    pub fn unsent_until(&self) -> Option<u64> {
        self.unsent_until.map(NonZero::get)
    }

    pub(super) fn encode(&self, epoch: Instant) -> [u8; REST_BYTES] {
        let halves = u64::from(self.gone.map_or(0, NonZero::get)) << 32 | u64::from(self.file.0);
        let hints = u64::from(self.len) << 32 | u64::from(self.stamp_digest);
        let own = [self.key, self.number, self.unsent_until().unwrap_or(0), halves, hints];
        let words = own.into_iter().chain(self.stillness.map_or([0; 4], |it| it.to_words(epoch)));
        let mut bytes = [0; REST_BYTES];
        bytes.as_chunks_mut().0.iter_mut().zip(words).for_each(|(place, word)| *place = word.to_le_bytes());
        bytes
    }

    #[expect(clippy::cast_possible_truncation, reason = "each was as narrow before")]
    pub(super) fn decode(slot: u32, bytes: &[u8; REST_BYTES], epoch: Instant) -> Self {
        let [key, number, unsent_until, halves, hints, stillness @ ..]: [u64; 9] =
            std::array::from_fn(|index| u64::from_le_bytes(bytes.as_chunks().0[index]));
        Self {
            key,
            number,
            slot,
            unsent_until: NonZero::new(unsent_until),
            file: Hint(halves as u32),
            stamp_digest: hints as u16,
            len: (hints >> 32) as u32,
            stillness: Stillness::from_words(stillness, epoch),
            gone: NonZero::new((halves >> 32) as u32),
        }
    }
}

impl Resting {
    pub(super) fn new(slots_file: Arc<File>, scratch: &Path, many: usize) -> Self {
        let shelf =
            Shelf::new(slots_file, scratch.to_owned(), (many as u64).saturating_mul(IN_MEMORY_FACTOR));
        let (listed, gone, unsent, unended) = Default::default();
        Self { shelf, listed, gone, unsent, unended, most_present: None }
    }

    pub(super) fn has_slot(&self, slot: u64) -> bool {
        u32::try_from(slot).is_ok_and(|slot| self.shelf.live.has(slot))
    }

    pub fn key_of(&self, number: u64) -> Option<Key> {
        self.shelf.find(number, |rest| rest.number == number).map(|rest| rest.key)
    }

    /// Whether one of them is that of the file with this stamp. A slot names no card, so it takes a birth or equal times.
    pub fn has_file(&self, stamp: Stamp) -> bool {
        let is_its_own = |rest: Rest| match read_slot(&self.shelf.slots_file, rest.slot.into()) {
            Ok(Some(Slot::Cursor(_, it))) => {
                it.stamp.is_surely_of_the_same_file(stamp)
                    || it.stamp.is_of_the_same_file(stamp)
                        && it.stamp.len == stamp.len
                        && !stamp.was_written_since(it.stamp)
            }
            _ => false,
        };
        let present = self.shelf.live.without(&self.gone);
        self.shelf.among(&present).filter(|rest| rest.file == stamp.file.hint()).any(is_its_own)
    }

    /// How many of their files have a last row that has not ended.
    pub fn unended(&self) -> u64 {
        self.unended.count() as u64
    }

    pub fn get(&self, key: Key) -> Option<Rest> {
        self.shelf.find(key, |rest| rest.key == key)
    }

    pub fn set_listed(&mut self, rest: &Rest, is_listed: bool) {
        self.listed.set(rest.slot, is_listed);
        self.shelf.mend();
    }

    /// Ends a listing, and shows those whose files it has not found.
    pub fn each_unlisted(&mut self, visit: impl FnMut(Rest)) {
        let unlisted = self.shelf.live.without(&std::mem::take(&mut self.listed));
        self.shelf.among(&unlisted).for_each(visit);
    }

    fn put(&mut self, rest: &Rest) {
        self.shelf.put(rest);
        self.gone.set(rest.slot, rest.gone.is_some());
        self.unsent.set(rest.slot, rest.unsent_until.is_some());
        self.unended.set(rest.slot, rest.stillness.is_some_and(|it| it.has_unended_row));
    }

    fn take(&mut self, key: Key) -> Option<Rest> {
        let rest = self.get(key)?;
        for bits in
            [&mut self.shelf.live, &mut self.listed, &mut self.gone, &mut self.unsent, &mut self.unended]
        {
            bits.set(rest.slot, false);
        }
        Some(rest)
    }
}

impl Cursors {
    pub fn are_many(&self) -> bool {
        self.all.len() > self.many
    }

    /// Leaves a cursor on the disk, if it is there and has a name. Says whether it did.
    pub fn rest(&mut self, number: u64, stillness: Option<Stillness>) -> bool {
        let Some((slot, cursor)) = self.all.get(&number) else { return false };
        let is_written = !self.dirty.contains_key(slot) && !self.is_unsound && cursor.durable.is_none();
        let rest = u32::try_from(*slot).ok().and_then(|slot| Rest::of(number, slot, cursor, stillness));
        let Some(rest) = rest.filter(|it| is_written && self.resting.get(it.key).is_none()) else {
            return false;
        };
        self.resting.put(&rest);
        self.all.remove(&number);
        true
    }

    /// Forgets the oldest files that have gone. So many are kept that a card which is put back is not sent again, and
    /// so few that they never take much more memory than the files did.
    pub fn forget_the_oldest(&mut self) {
        let total = self.all.len() + self.resting.shelf.live.count();
        let count = self.resting.gone.count();
        let present = total - count - self.iter().filter(|(_, cursor)| cursor.is_gone).count();
        let most = self.resting.most_present.unwrap_or(total.saturating_sub(MAX_GONE)).max(present);
        let excess = total.saturating_sub(most + MAX_GONE).min(count);
        let mut oldest = BinaryHeap::new();
        for rest in self.resting.shelf.among(&self.resting.gone).take_while(|_| excess > 0) {
            oldest.push((rest.gone, rest.key));
            if oldest.len() > excess {
                oldest.pop();
            }
        }
        self.resting.most_present = Some(most);
        for (_, key) in oldest {
            self.wake(key).into_iter().for_each(|number| self.remove(number));
        }
    }

    /// Wakes the first that is wanted, of the cursors whose files are there and have just the bytes of this one's.
    pub fn wake_equal(&mut self, number: u64, is_wanted: impl Fn(&Cursor, &Cursor) -> bool) -> Option<u64> {
        let (own, Resting { shelf, gone, .. }) = (self.get(number)?, &self.resting);
        let is_equal = |rest: &Rest| match read_slot(&self.file, rest.slot.into()) {
            Ok(Some(Slot::Cursor(_, it))) => it.saved == own.saved && is_wanted(own, &it),
            _ => false,
        };
        let equal =
            shelf.among(&shelf.live.without(gone)).filter(|it| it.len == short_len(own)).find(is_equal)?;
        self.wake(equal.key)
    }

    /// Reads a cursor back, and returns its number. One that cannot be read is lost, as it would be at a start.
    pub fn wake(&mut self, key: Key) -> Option<u64> {
        let rest = self.resting.take(key)?;
        let slot = rest.slot.into();
        if let Ok(Some(Slot::Cursor(number, mut cursor))) = read_slot(&self.file, slot)
            && number == rest.number
        {
            cursor.seen_at = rest.stillness.map(|it| it.since);
            self.all.insert(number, (slot, cursor));
            return Some(number);
        }
        self.free_slots.insert(slot);
        self.dirty.insert(slot, None);
        self.set_may_have_forgotten(true);
        None
    }

    /// Changes the cursors, resting or not, whose parts may be unsent and have such an end. Says how many it changed.
    pub fn update_unsent(
        &mut self,
        is_such_end: impl Fn(u64) -> bool,
        is_wanted: impl Fn(&Cursor) -> bool,
        change: impl Fn(&mut Cursor),
    ) -> usize {
        let is_wanted = |it: &Cursor| it.unsent_end().is_some_and(&is_such_end) && is_wanted(it);
        let unsent = self.resting.shelf.among(&self.resting.unsent);
        let slots =
            unsent.filter(|it| it.unsent_until().is_some_and(&is_such_end)).map(|it| it.slot).collect();
        self.update_waking(slots, is_wanted, change)
    }

    /// The same for any cursor. It reads each one that rests, unless its file has gone.
    pub fn update_all(&mut self, is_wanted: impl Fn(&Cursor) -> bool, change: impl Fn(&mut Cursor)) {
        let Resting { shelf, gone, .. } = &self.resting;
        let slots = shelf.among(&shelf.live.without(gone)).map(|it| it.slot).collect();
        self.update_waking(slots, &is_wanted, change);
    }

    fn update_waking(
        &mut self,
        slots: Vec<u32>,
        is_wanted: impl Fn(&Cursor) -> bool + Copy,
        change: impl Fn(&mut Cursor),
    ) -> usize {
        let mut count = self.update_where(is_wanted, &change);
        for slot in slots {
            let Some(Rest { key, stillness, .. }) = self.resting.shelf.at(slot) else { continue };
            let Some(number) = self.wake(key) else { continue };
            if self.get(number).is_some_and(is_wanted) {
                count += 1;
                self.update(number, &change);
                self.write_now(number);
            }
            let is_announced = self.get(number).is_some_and(|it| it.is_announced);
            self.rest(number, stillness.filter(|_| is_announced));
        }
        count
    }

    /// If that fails, it is left to the next commit.
    fn write_now(&mut self, number: u64) {
        let Some(&(slot, _)) = self.all.get(&number) else { return };
        let bytes = self.bytes_of(slot, Some(number));
        if bytes.and_then(|bytes| self.file.write_all_at(&bytes, slot * SLOT_BYTES as u64)).is_ok() {
            self.dirty.remove(&slot);
        }
    }
}
