//! Files that have left the folder: saving their last rows, and then forgetting them.

use std::collections::{BTreeMap, HashSet};
use std::io;
use std::time::Duration;

use blindmesh_seal::{Displaces, Lineage, aside_name};

use super::{Matcher, Scan, owners};
use crate::watch::cursors::resting::key_of;
use crate::watch::cursors::{Cursor, Cursors, hash_name};
use crate::watch::database::{SIDE_FILES, count_of_commits, is_database};
use crate::watch::files::Stamp;
use crate::watch::found::{Found, ToSave};
use crate::watch::handles::Handles;
use crate::watch::outline::Outline;
use crate::watch::source::Source;

/// For so long after a file has gone, a copy of it may still turn up.
pub(super) const COPYING: Duration = Duration::from_secs(600);

impl Matcher {
    /// Those that are still open and have changed, each under the name to save it by. That is its last, unless another
    /// file has taken that. It is then the one that readers list it under.
    pub(super) fn departed(
        &self,
        scan: &mut Scan,
        found: &BTreeMap<String, Found>,
        before: &BTreeMap<String, Found>,
    ) -> BTreeMap<String, Found> {
        let (mut departed, mut given_up) = (BTreeMap::new(), Vec::new());
        for (number, handle) in scan.handles.iter().filter(|(number, _)| self.unclaimed.contains(number)) {
            let Some(cursor) = scan.cursors.get(number) else { continue };
            let Ok(stamp) = scan.stamp_of_departed(cursor, &handle.file) else { continue };
            let has_changed = stamp.len != cursor.stamp.len || stamp.was_written_since(cursor.stamp);
            let is_still_here = found.values().any(|it| it.stamp.is_of_the_same_file(stamp));
            // Without its write-ahead log, a database may be older than its last snapshot.
            let lacks_its_log =
                cursor.snapshot_len.is_some() && stamp.written_ns() < cursor.stamp.written_ns();
            if is_still_here || lacks_its_log {
                continue;
            }
            // Only the end of a long file is compared as it grows, and this is the last chance to compare the rest.
            let was_edited = cursor.is_unchecked
                && cursor.snapshot_len.is_none()
                && !cursor.is_gone
                && cursor.saved.matches_all(&handle.file).is_ok_and(|matches| !matches);
            if !(was_edited || has_changed || cursor.has_unsaved() || !cursor.is_announced) {
                continue;
            }
            if !cursor.lives_on_in(&handle.file, stamp.len).unwrap_or(false) {
                continue;
            }
            let has_its_name = cursor.name == Some(hash_name(&handle.name));
            let name = if has_its_name { handle.name.clone() } else { aside_name(&handle.name, number) };
            if before.get(&name).is_some_and(|it| cursor.is_past_saving(&handle.file, it)) {
                given_up.push(number);
            } else if !found.contains_key(&name) {
                let mut file = Found::new(
                    stamp,
                    before.get(&name).filter(|it| !was_edited || it.departed.is_some()),
                    scan.now,
                    scan.options.finished_after,
                );
                file.departed = Some(handle.file.clone());
                departed.insert(name, file);
            }
        }
        given_up.into_iter().for_each(|number| scan.handles.close(number));
        departed
    }

    /// An earlier build saved a database's side files, and SQLite would lay an old one over a newer snapshot. So each
    /// gets a last version with nothing in it.
    pub(super) fn empty_side_files(&mut self, scan: &mut Scan, found: &mut BTreeMap<String, Found>) {
        let is_database = |it: &Found| it.number.and_then(|it| scan.cursors.get(it)?.snapshot_len).is_some();
        let databases = found.iter().filter(|(_, it)| is_database(it));
        let sides =
            databases.flat_map(|(name, it)| SIDE_FILES.map(|ending| (format!("{name}{ending}"), it.stamp)));
        let sides = Vec::from_iter(sides.filter(|(name, _)| !found.contains_key(name)));
        sides.iter().for_each(|(name, _)| _ = scan.cursors.wake(key_of(hash_name(name))));
        let owners = if sides.is_empty() { return } else { owners(scan.cursors) };
        for (name, mut stamp) in sides {
            let Some(&(mut number)) = owners.get(&hash_name(&name)) else { continue };
            stamp = stamp.of_no_file();
            stamp.len = 0;
            if scan.cursors.get(number).is_some_and(|it| it.saved.len > 0) {
                scan.cursors.remove(number);
                let lineage = Some(Lineage { first: number, is_sure: true });
                number = scan
                    .begin(Cursor { lineage, ..Cursor::new(hash_name(&name), stamp, Displaces::Version) });
            }
            if scan.cursors.get(number).is_some_and(|it| !it.is_announced) {
                let mut file = Found::new(stamp, None, scan.now, scan.options.finished_after);
                self.claim(Some(number), &mut file);
                file.to_save = ToSave::Emptiness;
                found.insert(name, file);
            }
        }
    }

    /// Whether the last scan did not find this cursor's file, which may yet turn up.
    pub fn is_missing(&self, number: u64) -> bool {
        self.missing.contains_key(&number)
    }

    /// Lets the cursors of files that have gone rest, unless a copy of one may be about to turn up.
    pub fn let_gone_rest(&mut self, cursors: &mut Cursors, handles: &Handles) {
        let is_idle = |number| {
            handles.get(number).is_none() && (cursors.are_many() || !self.missing.contains_key(&number))
        };
        let gone = Vec::from_iter(
            cursors
                .iter()
                .filter(|&(number, it)| it.is_gone && it.merge.is_none() && is_idle(number))
                .map(|it| it.0),
        );
        for number in gone {
            // Only one that has a name can rest.
            if cursors.get(number).is_some_and(|it| it.name.is_none()) && !self.missing.contains_key(&number)
            {
                cursors.remove(number);
            } else if cursors.rest(number, None) {
                self.missing.remove(&number);
            }
        }
    }

    /// Notes which files have gone, and forgets those that are past hope.
    pub(super) fn retire(
        &mut self,
        scan: &mut Scan,
        found: &BTreeMap<String, Found>,
        last_look: &BTreeMap<String, Found>,
    ) {
        let waiting: HashSet<_> =
            found.iter().filter(|(_, it)| it.number.is_none()).map(|(it, _)| hash_name(it)).collect();
        let before = std::mem::take(&mut self.missing);
        // A displaced log's copy may be among the files that were left for the next scan.
        let mut may_wait = if scan.is_partial { scan.cursors.many } else { 0 };
        for number in std::mem::take(&mut self.unclaimed) {
            let Some(cursor) = scan.cursors.get(number) else { continue };
            if self.awaited.contains(&number) {
                self.missing.insert(number, before.get(&number).copied().unwrap_or(scan.now));
                continue;
            }
            let since = match (before.get(&number), cursor.name) {
                (Some(&since), _) => since,
                (None, Some(_)) if cursor.is_gone || scan.may_lack_files => continue,
                // One look shows nothing. A logger may delete a file and make it again, and a listing may miss one
                // that is being moved.
                (None, name) => {
                    if name.is_none() && !scan.is_partial {
                        self.tell_of_missed(scan, number, found, last_look);
                    }
                    scan.cursors.update(number, |cursor| cursor.is_gone = name.is_none());
                    self.missing.insert(number, scan.now);
                    continue;
                }
            };
            let may_be_merged = scan.is_partial && cursor.may_be_merged();
            if cursor.name.is_some_and(|name| may_be_merged || scan.may_lack_files || waiting.contains(&name))
            {
                self.missing.insert(number, since);
                continue;
            }
            let (is_nameless, is_recent) = (cursor.name.is_none(), scan.now - since <= COPYING);
            let waits = is_nameless && is_recent && cursor.is_log() && may_wait > 0;
            may_wait -= usize::from(waits);
            let may_be_written = scan.may_still_be_written(number, cursor.is_log() && is_recent);
            if scan.trouble.gone.is_none() && !scan.is_partial {
                self.tell_of_missed(scan, number, found, last_look);
            }
            scan.cursors.update(number, |cursor| cursor.is_gone = true);
            if !may_be_written {
                scan.handles.close(number);
            }
            let has_room = !is_nameless || waits || !scan.cursors.are_many();
            if is_recent && (has_room || scan.remnants.get(number).is_some()) || may_be_written {
                self.missing.insert(number, since);
            } else if is_nameless {
                scan.cursors.remove(number);
            }
        }
        let forgotten =
            Vec::from_iter(scan.handles.iter().map(|(it, _)| it).filter(|&it| !scan.cursors.has(it)));
        forgotten.into_iter().for_each(|number| scan.handles.close(number));
        scan.cursors.forget_the_oldest();
        if !scan.is_partial && !scan.may_lack_files && scan.trouble.gone.is_none() && !found.is_empty() {
            scan.cursors.set_may_have_forgotten(false);
        }
    }
}

impl Cursor {
    /// Whether it is a database that has left in the midst of a commit, and has no other to save or has been waited for enough.
    fn is_past_saving(&self, file: &Source, last_look: &Found) -> bool {
        let has_no_more =
            || count_of_commits(file).is_ok_and(|it| it.is_some() && it == self.saved_commits());
        last_look.is_refused
            && last_look.departed.is_some()
            && file.has_a_writer() != Some(true)
            && (last_look.is_finished() || has_no_more())
    }

    /// Whether its own file still has what was saved of it. Once that has left the folder, it may be shredded, or used
    /// for something else.
    fn lives_on_in(&self, file: &Source, len: u64) -> io::Result<bool> {
        Ok(match self.outline {
            Some(Outline::Database(_)) => is_database(file)?,
            _ if self.saved.matches_end(file)? => true,
            Some(outline) => outline.ends_in(file, len)?,
            None => self.is_overwritten,
        })
    }
}

impl Scan<'_> {
    fn stamp_of_departed(&self, cursor: &Cursor, file: &Source) -> io::Result<Stamp> {
        let own = Stamp::of(file)?;
        let wal =
            if cursor.snapshot_len.is_some() { self.sides.of(self.folder, None, file)?.wal()? } else { None };
        wal.map_or(Ok(own), |wal| Ok(own.with_wal(Stamp::of(&wal)?)))
    }

    /// A logger goes on writing to a file that it has open, wherever that is moved. The kernel may not say whether it has.
    fn may_still_be_written(&self, number: u64, is_likely: bool) -> bool {
        let (Some(file), Some(cursor)) = (self.handles.get(number), self.cursors.get(number)) else {
            return false;
        };
        // Its last write may have come since this look read it.
        file.has_a_writer().unwrap_or(is_likely)
            || is_likely && file.stat().is_ok_and(|it| it.len > cursor.stamp.len)
    }
}
