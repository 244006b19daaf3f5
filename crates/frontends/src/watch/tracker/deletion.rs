//! Deleting the files that are finished and saved.

use std::io;
use std::ops::Range;
use std::path::Path;

use blindmesh_node::OutboxMarks;
use blindmesh_platform::files::Lease;

use super::{CURSORS, Tracker};
use crate::watch::cursors::Cursor;
use crate::watch::ending::Ending;
use crate::watch::files::{self, Stamp};
use crate::watch::losses;

impl Tracker {
    pub(in crate::watch) fn is_deletion_due(&self) -> bool {
        self.options.delete && self.found.keys().any(|name| self.is_done_with(name))
    }

    /// The names of the files that are finished and saved, and that nothing has open.
    pub(in crate::watch) fn closed_and_done_with(&mut self) -> Vec<String> {
        let mut names: Vec<_> = self.found.keys().filter(|name| self.is_done_with(name)).cloned().collect();
        names.retain(|name| {
            let lease = lease(&self.path_of(name));
            self.trouble.attempt(name, lease).is_some()
        });
        names
    }

    /// The stretches of the outbox in which these files may have parts, in order and apart.
    pub(in crate::watch) fn unsent_of(&self, names: &[String]) -> Vec<Range<u64>> {
        let cursors = names.iter().filter_map(|name| self.cursor_of(self.found.get(name)?));
        let mut stretches: Vec<_> =
            cursors.filter_map(|(_, it)| Some(it.unsent_from..it.unsent_until?)).collect();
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
        let checked = losses::check(&mut self.cursors, outbox);
        self.trouble.attempt(CURSORS, checked);
        let names: Vec<_> = names.iter().filter(|name| self.is_done_with(name)).collect();
        let numbers: Vec<_> = names.iter().filter_map(|&name| self.found.get(name)?.number).collect();
        // This is durable first, so that no power cut can part a file from the next of its name. A scan that finds
        // the file still there takes it back.
        for (name, &number) in names.iter().zip(&numbers) {
            let file = files::open(&self.path_of(name)).ok();
            self.cursors.update(number, |cursor| {
                cursor.is_deleted = true;
                // No row could show that the next file was to replace a binary one, so that is never joined to it.
                cursor.is_taken_away = file
                    .as_ref()
                    .is_some_and(|it| files::has_binary_end(name, it, cursor.saved.len).unwrap_or(false));
                file.iter().for_each(|file| cursor.note_if_database(file));
                let rows = file.filter(|_| files::has_lines(name));
                cursor.ending = rows.and_then(|file| Ending::of(&file, cursor.saved.len));
            });
        }
        self.cursors.sync_soon();
        let is_noted = self.commit();
        for (name, number) in names.into_iter().zip(numbers) {
            let deleted = if is_noted { self.delete(name, number) } else { Ok(false) };
            if !self.trouble.attempt(name, deleted) {
                self.cursors.update(number, |cursor| cursor.is_deleted = false);
            } else if self.cursors.get(number).is_some_and(|it| it.is_log(name) || it.may_have_swollen()) {
                self.cursors.update(number, Cursor::forget_short_contents);
            } else {
                self.cursors.remove(number);
            }
        }
        self.cursors.sync_soon();
        self.commit();
    }

    fn is_done_with(&self, name: &str) -> bool {
        let Some(found) = self.found.get(name).filter(|found| found.is_finished()) else { return false };
        self.is_saved(found) && self.cursor_of(found).is_some_and(|(_, it)| found.has_rested_for(it.stay()))
    }

    /// Deletes a file if nothing has it open, and every byte of it has been saved. Says whether it did.
    fn delete(&mut self, name: &str, number: u64) -> io::Result<bool> {
        let path = self.path_of(name);
        let (Some(cursor), Some(lease)) = (self.cursors.get(number), lease(&path)?) else { return Ok(false) };
        if !cursor.saved.matches_all(lease.file())? {
            // Its stamp may not show the change, so the next scan is made to look.
            self.found.remove(name);
            self.cursors.update(number, |cursor| cursor.is_unchecked = true);
            return Ok(false);
        }
        if Stamp::at(&path)? != cursor.stamp || !lease.is_unbroken() {
            return Ok(false);
        }
        files::delete_unless_wanted(&path, &lease)
    }
}

/// `None` if something has the file open.
fn lease(path: &Path) -> io::Result<Option<Lease>> {
    Lease::take(files::open(path)?).map_err(|error| {
        io::Error::other(format!(
            "it is saved, but is not deleted, since nothing shows whether a program has it open. That takes a local \
             disk, and a node that owns the file or has CAP_LEASE ({error})"
        ))
    })
}
