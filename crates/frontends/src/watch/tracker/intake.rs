//! Choosing the files that one scan attends to, so that a folder of any size is worked through in little memory.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;
use std::time::Instant;

use super::{Tracker, is_saved};
use crate::watch::cursors::resting::{Key, key_of};
use crate::watch::cursors::{Cursor, hash_name};
use crate::watch::database::WAL;
use crate::watch::files::{self, Listed, Stamp};
use crate::watch::found::Found;
use crate::watch::roots::Root;

/// One listing, as it goes.
struct Intake<'a> {
    now: Instant,
    before: &'a mut BTreeMap<String, Found>,
    /// Of the cursors that are awake. Their files must be attended to, or would be taken to have gone.
    names: HashSet<Key>,
    inodes: HashSet<u64>,
    room: usize,
}

impl Tracker {
    /// Lets the cursors rest whose files have nothing to do, if there are many.
    pub(super) fn let_rest(&mut self, held: &Range<u64>) {
        self.matcher.let_gone_rest(&mut self.cursors, &self.handles);
        if !self.cursors.are_many() {
            return;
        }
        // A file that has grown may have the rows of one that a later scan finds missing.
        let mut may_stay = if self.has_deferred { self.cursors.many / 16 } else { 0 };
        self.found.retain(|_, found| {
            if found.last_part_from > Some(0) && may_stay > 0 {
                may_stay -= 1;
                return true;
            }
            let is_saved = is_saved(&self.cursors, found);
            let cursor = found.number.and_then(|number| self.cursors.get(number));
            let idle = cursor.filter(|it| (is_saved || found.awaits_ending) && it.held_among(held).is_none());
            let stillness =
                idle.and_then(|it| found.stillness(it.is_unchecked, !is_saved || self.options.delete));
            !found.number.zip(stillness).is_some_and(|(number, it)| self.cursors.rest(number, Some(it)))
        });
    }

    /// Lists the folder into `found`, and wakes the cursors that are needed. It leaves in `before` the files that have gone.
    pub(super) fn take_in(
        &mut self,
        roots: &[Root],
        before: &mut BTreeMap<String, Found>,
        now: Instant,
    ) -> Listed {
        let present = || self.cursors.iter().filter(|(_, cursor)| !cursor.is_gone || cursor.name.is_none());
        let names = present().filter_map(|(_, cursor)| cursor.name.map(key_of)).collect();
        let inodes = present().map(|(_, cursor)| cursor.stamp.inode).collect();
        let mut intake = Intake { now, before, names, inodes, room: self.room() };
        let (folder, mut trouble) = (self.folder.clone(), std::mem::take(&mut self.trouble));
        self.has_deferred = false;
        let mut listed = files::list(&folder, roots, &mut trouble, &mut |name, stamp| {
            // Its log may be listed after it, so this goes by the last listing to say that it has one.
            let wal = self.wals.contains(name).then(|| folder.place(&format!("{name}{WAL}")).run(Stamp::at));
            self.consider(
                &mut intake,
                name,
                wal.and_then(Result::ok).map_or(stamp, |wal| stamp.with_wal(wal)),
            )
        });
        self.trouble = trouble;
        self.wals = std::mem::take(&mut listed.wals).into_iter().collect();
        self.left_unsaved.clear();
        self.wake_missing(self.has_deferred || listed.has_failed);
        listed
    }

    #[cfg(test)]
    pub(in crate::watch) fn awake(&self) -> usize {
        self.cursors.iter().count()
    }

    /// Files that cannot be saved stay in memory, so no more are taken up while there are many of those.
    pub(super) fn room(&self) -> usize {
        self.cursors.many.div_ceil(2).saturating_sub(self.unsaved_pieces)
    }

    fn consider(&mut self, intake: &mut Intake, name: &str, stamp: Stamp) {
        let (key, now, finished_after) = (key_of(hash_name(name)), intake.now, self.options.finished_after);
        let mut before = intake.before.remove(name);
        let is_awake = before.is_some() || intake.names.contains(&key);
        let mut is_unseen = self.left_unsaved.contains(&key);
        if let Some(rest) = self.cursors.resting.get_mut(key) {
            // Another file may have its name and be left for later, while its own is taken up under a new one.
            (rest.is_listed, is_unseen) = (rest.inode == stamp.short_inode(), rest.stillness.is_none());
            before = before.or_else(|| rest.stillness?.recall(stamp, now, finished_after));
            if !is_awake && rest.stillness.zip(before.as_ref()).is_some_and(|(it, found)| it.lasts(found)) {
                return;
            }
        }
        if !is_awake && !intake.inodes.contains(&stamp.inode) {
            self.has_deferred |= intake.room == 0;
            let Some(room) = intake.room.checked_sub(1) else { return };
            intake.room = room;
        }
        let woken = self.cursors.wake(key).and_then(|number| self.cursors.get(number));
        let mut found = Found::new(stamp, before.as_ref(), now, finished_after);
        // A gateway that is never up for long would otherwise wait for ever for such a file to hold still.
        if is_unseen && woken.is_none_or(Cursor::has_unsaved) {
            found.make_overdue();
        }
        self.found.insert(name.to_owned(), found);
    }

    /// Wakes the cursors whose names have gone: those that a file of this scan may have, and others as there is room.
    fn wake_missing(&mut self, is_partial: bool) {
        let inodes: HashSet<_> = self.found.values().map(|found| found.stamp.short_inode()).collect();
        let present = self.cursors.iter().filter(|(_, cursor)| !cursor.is_gone).count();
        let lost = present.saturating_sub(self.found.len());
        // A file that is left for the next scan may yet want any of them.
        let mut room = if is_partial { 0 } else { self.cursors.many.saturating_sub(lost) };
        let mut wanted = Vec::new();
        for (key, rest) in self.cursors.resting.iter_mut() {
            let is_wanted = room > 0 && rest.gone.is_none() || inodes.contains(&rest.inode);
            if !std::mem::take(&mut rest.is_listed) && is_wanted {
                room = room.saturating_sub(1);
                wanted.push(key);
            }
        }
        wanted.into_iter().for_each(|key| _ = self.cursors.wake(key));
    }
}
