//! Deleting the files that are finished and saved.

use std::ops::Range;
use std::{fs, io};

use blindmesh_node::OutboxMarks;

use super::{CURSORS, Tracker};
use crate::watch::files::{self, Stamp};
use crate::watch::losses;

impl Tracker {
    pub(in crate::watch) fn is_deletion_due(&self) -> bool {
        self.options.delete && self.found.keys().any(|name| self.is_done_with(name))
    }

    /// The names of the files that are finished and saved, and that no process has open.
    pub(in crate::watch) fn closed_and_done_with(&self) -> Vec<String> {
        let held_open = (self.held_open)(&self.options.folder);
        let is_closed = |name: &str| !held_open.contains(&self.path_of(name));
        self.found.keys().filter(|name| self.is_done_with(name) && is_closed(name)).cloned().collect()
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
        // Asked again, since reading the outbox back can take long.
        let held_open = (self.held_open)(&self.options.folder);
        for name in names {
            if self.is_done_with(name) && !held_open.contains(&self.path_of(name)) {
                let deleted = self.delete(name);
                self.trouble.attempt(name, deleted);
            }
        }
        self.commit();
    }

    fn is_done_with(&self, name: &str) -> bool {
        self.found.get(name).is_some_and(|found| found.is_finished() && self.is_saved(found))
    }

    /// Deletes a file if every byte of it has been saved. If not, the next scan starts it afresh.
    fn delete(&mut self, name: &str) -> io::Result<()> {
        let Some((number, cursor)) = self.found.get(name).and_then(|found| self.cursor_of(found)) else {
            return Ok(());
        };
        let path = self.path_of(name);
        let is_intact = cursor.saved.matches_all(&files::open(&path)?)?;
        if Stamp::at(&path)? != cursor.stamp {
            return Ok(());
        }
        if is_intact {
            fs::remove_file(path)?;
        }
        self.cursors.remove(number);
        self.cursors.sync_soon();
        Ok(())
    }
}
