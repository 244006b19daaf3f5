//! Deleting the files that are finished and saved.

use std::fs::File;
use std::io;
use std::ops::Range;

use blindmesh_node::OutboxMarks;
use blindmesh_platform::files::{Lease, open_without_following};

use super::Tracker;
use crate::watch::cards::Place;
use crate::watch::database::{WAL, count_of_commits, is_torn};
use crate::watch::doomed;
use crate::watch::files::Stamp;
use crate::watch::sides::Sides;
use crate::watch::source::Source;

impl Tracker {
    pub(in crate::watch) fn is_deletion_due(&self) -> bool {
        self.options.delete && self.found.keys().any(|name| self.is_done_with(name))
    }

    /// The names of the files that are finished and saved, and that nothing has open.
    pub(in crate::watch) fn closed_and_done_with(&mut self) -> Vec<String> {
        let mut names: Vec<_> = self.found.keys().filter(|name| self.is_done_with(name)).cloned().collect();
        names.retain(|name| {
            let lease = self.lease(name);
            self.trouble.attempt(name, lease).is_some()
        });
        self.keep_open();
        names
    }

    /// The stretches of the outbox in which these files may have parts, in order and apart.
    pub(in crate::watch) fn unsent_of(&self, names: &[String]) -> Vec<Range<u64>> {
        let cursors = names.iter().filter_map(|name| self.cursor_of(self.found.get(name)?));
        let mut stretches: Vec<_> = cursors.flat_map(|(_, it)| it.unsent()).collect();
        stretches.sort_by_key(|stretch| stretch.start);
        let mut joined: Vec<Range<u64>> = Vec::new();
        for stretch in stretches {
            match joined.last_mut() {
                Some(last) if stretch.start <= last.end => last.end = last.end.max(stretch.end),
                _ => joined.push(stretch),
            }
        }
        joined
    }

    /// Deletes these files, but for those that the outbox's losses call for saving again.
    pub(in crate::watch) fn delete_finished(&mut self, names: &[String], outbox: OutboxMarks) {
        self.check_against(outbox);
        // A cursor is marked only once its file has gone. After a crash in between, the next scan finds it missing.
        for name in names {
            let Some(number) =
                self.found.get(name).and_then(|it| it.number).filter(|_| self.is_done_with(name))
            else {
                continue;
            };
            let deleted = self.delete(name, number);
            if self.trouble.attempt(name, deleted) {
                self.found.remove(name);
                self.cursors.update(number, |cursor| cursor.is_gone = true);
            }
        }
        self.keep_open();
        self.cursors.sync_soon();
        self.commit();
    }

    pub(super) fn is_done_with(&self, name: &str) -> bool {
        let Some(found) = self.found.get(name) else { return false };
        let is_safe =
            self.cursor_of(found).is_some_and(|(_, it)| it.durable.is_none() && self.may_delete_file_of(it));
        is_safe && found.is_finished() && self.is_saved(found) && found.departed.is_none()
    }

    /// Deletes a file if nothing has it open, and every byte of it has been saved. Says whether it did.
    fn delete(&mut self, name: &str, number: u64) -> io::Result<bool> {
        let (Some(lease), Some(cursor)) = (self.lease(name)?, self.cursors.get(number)) else {
            return Ok(false);
        };
        let (place, stamp) = (self.folder.place(name), cursor.stamp);
        let file = Source::of(File::try_clone(lease.file())?, place.card.clone());
        let (sides, is_database) = (Sides::beside(place.clone()), cursor.snapshot_len.is_some());
        let may_lack_its_log = is_database && self.sides.has_strays() && count_of_commits(&file)?.is_none();
        if may_lack_its_log || is_database && is_torn(&file, &sides)? {
            return Ok(false);
        }
        // A database's last commits may be only in its log, which must go with it.
        if is_database && sides.wal()?.is_some() {
            return Err(io::Error::other(format!(
                "it is saved, but is not deleted while {name}{WAL} is there. SQLite removes that when the database \
                 is next opened and closed"
            )));
        }
        if !cursor.saved.matches_all(&file)? {
            // Its stamp may not show the change, so the next scan is made to look.
            self.found.remove(name);
            self.cursors.update(number, |cursor| cursor.is_unchecked = true);
            return Ok(false);
        }
        place.run(move |path| {
            Ok(Stamp::at(path)? == stamp
                && lease.is_unbroken()
                && doomed::delete_unless_wanted(path, &lease)?)
        })
    }

    /// `None` if something has the file open. The watcher's own handle would count, so that is closed.
    fn lease(&mut self, name: &str) -> io::Result<Option<Lease>> {
        if let Some(number) = self.found.get(name).and_then(|found| found.number) {
            self.handles.close(number);
        }
        take_lease(&self.folder.place(name))
    }
}

fn take_lease(place: &Place) -> io::Result<Option<Lease>> {
    place.run(|path| {
        Lease::take(open_without_following(path)?).map_err(|error| {
            io::Error::other(format!(
                "it is saved, but is not deleted, since nothing shows whether a program has it open. That takes a \
                 local disk, and a node that owns the file or has CAP_LEASE ({error})"
            ))
        })
    })
}
