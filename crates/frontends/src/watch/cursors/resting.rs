//! Cursors that are left on the disk while nothing happens to their files, since a gateway has no room for all of a large folder.
//!
//! Only enough stays in memory to know when one must be woken. Nothing else sees a cursor that rests.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZero;

use blindmesh_platform::files::FileExt;

use super::{Cursor, Cursors, NameHash, SLOT_BYTES, Slot, read_slot};
use crate::watch::files::Stamp;
use crate::watch::found::Stillness;

/// How many more cursors are kept than the folder has ever had files.
const MAX_GONE: usize = 4096;

/// The start of a name's hash. Of two names that share one, only one rests.
pub type Key = u64;

#[derive(Default)]
pub struct Resting {
    all: BTreeMap<Key, Rest>,
    numbers: BTreeSet<u64>,
    /// The most files that the folder has been seen to have.
    most_present: Option<usize>,
}

pub struct Rest {
    number: u64,
    slot: u32,
    unsent_until: Option<NonZero<u64>>,
    /// The end of its file's inode number.
    pub inode: u32,
    stamp_digest: u16,
    /// `None` if its file is to be looked at as soon as may be.
    pub stillness: Option<Stillness>,
    /// Whether the listing that is under way has found its file.
    pub is_listed: bool,
    /// If its file has gone: when that last changed, in seconds.
    pub gone: Option<NonZero<u32>>,
}

pub fn key_of(name: NameHash) -> Key {
    u64::from_le_bytes(std::array::from_fn(|index| name[index]))
}

impl Rest {
    /// Whether its cursor is likely to have this stamp.
    pub fn is_likely_of(&self, stamp: Stamp) -> bool {
        self.stamp_digest == stamp.short_digest()
    }

    pub fn unsent_until(&self) -> Option<u64> {
        self.unsent_until.map(NonZero::get)
    }
}

impl Resting {
    pub(super) fn slots(&self) -> impl Iterator<Item = u64> {
        self.all.values().map(|rest| rest.slot.into())
    }

    pub(super) fn has(&self, number: u64) -> bool {
        self.numbers.contains(&number)
    }

    pub fn key_of(&self, number: u64) -> Option<Key> {
        let mut all = self.has(number).then(|| self.all.iter())?;
        all.find(|(_, rest)| rest.number == number).map(|(&key, _)| key)
    }

    /// Whether the file of one of them may have this inode.
    pub fn may_have(&self, stamp: Stamp) -> bool {
        self.all.values().any(|rest| rest.gone.is_none() && rest.inode == stamp.short_inode())
    }

    /// How many of their files have a last row that has not ended.
    pub fn unended(&self) -> u64 {
        self.all.values().filter(|rest| rest.stillness.is_some_and(|it| it.has_unended_row)).count() as u64
    }

    pub fn get(&self, key: Key) -> Option<&Rest> {
        self.all.get(&key)
    }

    pub fn get_mut(&mut self, key: Key) -> Option<&mut Rest> {
        self.all.get_mut(&key)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (Key, &mut Rest)> {
        self.all.iter_mut().map(|(&key, rest)| (key, rest))
    }
}

impl Cursors {
    pub fn are_many(&self) -> bool {
        self.all.len() > self.many
    }

    /// Leaves a cursor on the disk, if it is there and has a name. Says whether it did.
    pub fn rest(&mut self, number: u64, stillness: Option<Stillness>) -> bool {
        let Some((slot, cursor)) = self.all.get(&number) else { return false };
        let is_written = !self.dirty.contains_key(slot) && !self.is_unsound;
        let key = cursor.name.map(key_of).filter(|key| is_written && !self.resting.all.contains_key(key));
        let (Some(key), Ok(slot)) = (key, u32::try_from(*slot)) else { return false };
        let changed_s = u32::try_from(cursor.stamp.changed().0).ok().and_then(NonZero::new);
        let gone = cursor.is_gone.then(|| changed_s.unwrap_or(NonZero::<u32>::MIN));
        let (unsent_until, inode) = (cursor.unsent_end().and_then(NonZero::new), cursor.stamp.short_inode());
        let stamp_digest = cursor.stamp.short_digest();
        let rest =
            Rest { number, slot, unsent_until, inode, stamp_digest, stillness, is_listed: false, gone };
        self.resting.all.insert(key, rest);
        self.resting.numbers.insert(number);
        self.all.remove(&number);
        true
    }

    /// Forgets the oldest files that have gone. So many are kept that a card which is put back is not sent again, and
    /// so few that they never take much more memory than the files did.
    pub fn forget_the_oldest(&mut self) {
        let total = self.all.len() + self.resting.all.len();
        let gone = || self.resting.all.iter().filter_map(|(&key, rest)| Some((rest.gone?, key)));
        let count = gone().count();
        let present = total - count - self.iter().filter(|(_, cursor)| cursor.is_gone).count();
        let most = self.resting.most_present.unwrap_or(total.saturating_sub(MAX_GONE)).max(present);
        let excess = total.saturating_sub(most + MAX_GONE).min(count);
        let mut oldest = if excess > 0 { Vec::from_iter(gone()) } else { Vec::new() };
        oldest.sort_unstable();
        self.resting.most_present = Some(most);
        for (_, key) in oldest.into_iter().take(excess) {
            self.wake(key).into_iter().for_each(|number| self.remove(number));
        }
    }

    /// Reads a cursor back, and returns its number. One that cannot be read is lost, as it would be at a start.
    pub fn wake(&mut self, key: Key) -> Option<u64> {
        let rest = self.resting.all.remove(&key)?;
        self.resting.numbers.remove(&rest.number);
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
        self.update_waking(|it| it.unsent_until().is_some_and(&is_such_end), is_wanted, change)
    }

    /// The same for any cursor. It reads each one that rests, unless its file has gone.
    pub fn update_all(&mut self, is_wanted: impl Fn(&Cursor) -> bool, change: impl Fn(&mut Cursor)) {
        self.update_waking(|it| it.gone.is_none(), &is_wanted, change);
    }

    fn update_waking(
        &mut self,
        may_be_wanted: impl Fn(&Rest) -> bool,
        is_wanted: impl Fn(&Cursor) -> bool + Copy,
        change: impl Fn(&mut Cursor),
    ) -> usize {
        let mut count = self.update_where(is_wanted, &change);
        let to_wake = self.resting.all.iter().filter(|(_, it)| may_be_wanted(it));
        for key in Vec::from_iter(to_wake.map(|(&key, _)| key)) {
            let Rest { stillness, .. } = self.resting.all[&key];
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
