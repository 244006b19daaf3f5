//! Choosing the files that one scan attends to, so that a folder of any size is worked through in little memory.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;
use std::time::Instant;

use blindmesh_platform::files::is_in_memory;

use super::sweep::Sweep;
use super::{Tracker, is_saved};
use crate::watch::cursors::resting::{Key, key_of};
use crate::watch::cursors::{Cursor, hash_name};
use crate::watch::files::{self, Listed, Stamp};
use crate::watch::found::Found;
use crate::watch::identity::Identities;
use crate::watch::roots::Root;

/// One listing, as it goes.
struct Intake<'a> {
    now: Instant,
    before: &'a mut BTreeMap<String, Found>,
    /// Of the cursors that are awake. Their files must be attended to, or would be taken to have gone.
    names: HashSet<Key>,
    files: Identities,
    /// The other files that want a turn, as far as there is room. The most urgent is last, then one that a `sync` waits for,
    /// and then the one written last.
    queue: BTreeMap<(Urgency, bool, Option<u64>, String), Stamp>,
    sweep: Sweep,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Urgency {
    /// It looks as it did, and is only to be compared or deleted.
    Unchanged,
    New,
    /// It is likely to be a live log.
    Changed,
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
        let doomed: HashSet<_> = self.found.keys().filter(|name| self.is_done_with(name)).cloned().collect();
        self.found.retain(|name, found| {
            if found.long_parts.last().is_some_and(|it| it.bytes.start > 0)
                && !found.is_finished()
                && may_stay > 0
            {
                may_stay -= 1;
                return true;
            }
            let is_saved = is_saved(&self.cursors, found);
            let cursor = found.number.and_then(|number| self.cursors.get(number));
            let idle = cursor.filter(|it| (is_saved || found.awaits_ending) && it.held_among(held).is_none());
            let idle = idle.filter(|it| !it.is_unvouched && !doomed.contains(name));
            let stillness = idle.and_then(|it| found.stillness(it.is_unchecked, !is_saved));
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
        let files = present().map(|(_, cursor)| cursor.stamp.file).collect();
        let mut intake = Intake {
            now,
            before,
            names,
            files,
            queue: BTreeMap::new(),
            sweep: std::mem::take(&mut self.sweep),
        };
        let (folder, mut trouble) = (self.folder.clone(), std::mem::take(&mut self.trouble));
        self.has_deferred = false;
        let mut listed = files::list(&folder, roots, &mut trouble, &mut |name, stamp| {
            self.consider(&mut intake, name, self.sides.stamp_of(&folder, name, stamp));
        });
        self.trouble = trouble;
        // A database may have been listed before its log was found to be new.
        let known = std::mem::replace(&mut self.sides.wals, listed.wals.iter().cloned().collect());
        self.sides.find_strays(&folder, &known, &mut self.trouble);
        self.sides.find_stray_journals(&folder, &listed.journals, &mut self.trouble);
        for name in listed.wals.drain(..).filter(|name| !known.contains(name) && folder.lists(name)) {
            let Ok(Some(stamp)) = folder.place(&name).run(Stamp::of_plain_file) else { continue };
            intake.queue.retain(|(.., queued), _| *queued != name);
            intake.before.extend(self.found.remove_entry(&name));
            self.consider(&mut intake, &name, self.sides.stamp_of(&folder, &name, stamp));
        }
        for ((.., name), stamp) in std::mem::take(&mut intake.queue) {
            self.take_up(name, stamp, None, now);
        }
        if !matches!(intake.sweep, Sweep::Over) {
            self.doubt_stamps();
        }
        self.left_unsaved.clear();
        self.wake_missing(self.has_deferred || listed.has_failed, &intake.files);
        listed
    }

    #[cfg(test)]
    pub(in crate::watch) fn awake(&self) -> usize {
        self.cursors.iter().count()
    }

    #[cfg(test)]
    pub(in crate::watch) fn resting(&mut self) -> &mut crate::watch::cursors::resting::Resting {
        &mut self.cursors.resting
    }

    /// Has the files that the next listing finds go ahead of those that come later.
    pub(in crate::watch) fn begin_sweep(&mut self) {
        self.sweep = Sweep::Begun;
    }

    /// Notes that a `sync` wants whatever was written before the next look, even if no stamp shows it.
    pub(in crate::watch) fn note_asked(&mut self, now: Instant) {
        self.asked_at = Some(now);
        self.allowances.note_asked();
    }

    fn doubt_stamps(&mut self) {
        let unchecked: HashSet<_> =
            self.cursors.iter().filter(|(_, it)| it.is_unchecked).map(|(_, it)| it.name).collect();
        let mut all = std::mem::take(&mut self.found);
        for (name, found) in &mut all {
            found.is_in_doubt |=
                self.may_have_changed(name, found, unchecked.contains(&Some(hash_name(name))));
        }
        self.found = all;
    }

    /// Whether a file may have been written to before the last `sync`, in a way that no look has seen.
    fn may_have_changed(&self, name: &str, found: &Found, is_unchecked: bool) -> bool {
        self.asked_at.is_some_and(|at| !found.was_compared_since(at))
            && (is_unchecked && !found.was_compared_at_rest()
                || self.folder.place(name).run(is_in_memory).unwrap_or(false))
    }

    /// Whether each of those has been taken up.
    pub(in crate::watch) fn has_swept(&self) -> bool {
        matches!(self.sweep, Sweep::Over)
    }

    /// Files that cannot be saved stay in memory, so no more are taken up while there are many of those.
    pub(super) fn room(&self) -> usize {
        self.cursors.many.div_ceil(2).saturating_sub(self.unsaved_pieces)
    }

    /// Pieces that wait to be packed take no room from live logs.
    fn room_for(&self, urgency: Urgency) -> usize {
        self.room().saturating_sub(if urgency == Urgency::Changed { 0 } else { self.queue.len() })
    }

    fn consider(&mut self, intake: &mut Intake, name: &str, stamp: Stamp) {
        let (key, now) = (key_of(hash_name(name)), intake.now);
        let before = intake.before.remove(name);
        let is_awake = before.is_some() || intake.names.contains(&key);
        let mut urgency = Urgency::New;
        if let Some(rest) = self.cursors.resting.get(key) {
            // Another file may have its name and be left for later, while its own is taken up under a new one.
            self.cursors.resting.set_listed(&rest, rest.file == stamp.file.hint());
            urgency = if rest.is_likely_of(stamp) { Urgency::Unchanged } else { Urgency::Changed };
            let (stillness, unsent_until) = (rest.stillness, rest.unsent_until());
            let recalled = stillness.and_then(|it| it.recall(stamp, now, self.options.finished_after));
            if let Some((_, found)) =
                stillness.zip(recalled).filter(|(it, found)| !is_awake && it.lasts(found))
                && !(intake.sweep.has(key) && self.may_have_changed(name, &found, false))
            {
                if !found.is_finished() || !self.options.delete {
                    return;
                }
                if !self.may_delete(unsent_until) {
                    return self.proof.want_for(unsent_until);
                }
            }
        }
        if is_awake || intake.files.may_have(stamp.file) {
            return self.take_up(name.to_owned(), stamp, before, now);
        }
        let is_awaited = intake.sweep.has(key);
        let urgency = if is_awaited { urgency.max(Urgency::New) } else { urgency };
        intake.queue.insert((urgency, is_awaited, stamp.written_ns(), name.to_owned()), stamp);
        while intake
            .queue
            .first_key_value()
            .is_some_and(|(least, _)| intake.queue.len() > self.room_for(least.0))
        {
            if let Some(((_, true, _, name), _)) = intake.queue.pop_first() {
                self.sweep.add(key_of(hash_name(&name)));
            }
            self.has_deferred = true;
        }
    }

    fn take_up(&mut self, name: String, stamp: Stamp, before: Option<Found>, now: Instant) {
        let (key, finished_after) = (key_of(hash_name(&name)), self.options.finished_after);
        let rest = self.cursors.resting.get(key);
        let is_unseen = rest.as_ref().map_or(self.left_unsaved.contains(&key), |it| it.stillness.is_none());
        let before = before.or_else(|| rest?.stillness?.recall(stamp, now, finished_after));
        let woken = self.cursors.wake(key).and_then(|number| self.cursors.get(number));
        let may_have_unsaved = woken.is_none_or(Cursor::has_unsaved);
        let mut found = Found::new(stamp, before.as_ref(), now, finished_after);
        // A gateway that is never up for long would otherwise wait for ever for such a file to hold still.
        if is_unseen && may_have_unsaved {
            found.make_overdue();
        }
        self.found.insert(name, found);
    }

    /// Wakes the cursors whose names have gone: those that a file of this scan may have, and others as there is room.
    ///
    /// A file that is `known` has a cursor already. One that had gone by then can have had that inode only by chance.
    fn wake_missing(&mut self, is_partial: bool, known: &Identities) {
        let stamps = || self.found.values().map(|found| found.stamp);
        let inodes: HashSet<_> = stamps().map(|it| it.file.hint()).collect();
        let new: HashSet<_> =
            stamps().filter(|it| !known.may_have(it.file)).map(|it| it.file.hint()).collect();
        let present = self.cursors.iter().filter(|(_, cursor)| !cursor.is_gone).count();
        let lost = present.saturating_sub(self.found.len());
        // A file that is left for the next scan may yet want any of them.
        let mut room = if is_partial { 0 } else { self.cursors.many.saturating_sub(lost) };
        let mut wanted = Vec::new();
        self.cursors.resting.each_unlisted(|rest| {
            let may_be_here = if rest.gone.is_some() { &new } else { &inodes }.contains(&rest.file);
            if room > 0 && rest.gone.is_none() || may_be_here {
                room = room.saturating_sub(1);
                wanted.push(rest.key);
            }
        });
        wanted.into_iter().for_each(|key| _ = self.cursors.wake(key));
    }
}
