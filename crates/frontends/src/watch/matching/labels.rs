//! What a new file says of the one that had its name. This is the only place that decides.
//!
//! It says *version* if that one held the name until this look, never grew, is no declared log, and is no table whose rows the
//! new one lacks. Readers then fold that one, and warn that they have. It says *unknown* if the card has no memory of the
//! name, or the folder may have been put back, and otherwise *log*.

use std::io;
use std::time::Duration;

use blindmesh_node::RowTime;
use blindmesh_seal::{Displaces, Lineage};

use super::{Scan, Stranger};
use crate::watch::closings::has_grown_within;
use crate::watch::cursors::{Cursor, LONG_BYTES, Origin};
use crate::watch::database::count_of_commits;
use crate::watch::found::{Found, ToSave};
use crate::watch::outline::Outline;
use crate::watch::policy::Kind;
use crate::watch::sample::Sequel;
use crate::watch::source::Source;

/// No bytes tell a day's one row from a minute's present values. But a table that is updated no more often than this adds
/// under five files a day to a listing, so it stays whichever it is.
const SELDOM: Duration = Duration::from_hours(5);

#[derive(Clone, Copy)]
pub struct Label {
    pub displaces: Displaces,
    /// The files that it has overwritten, if it is a version.
    pub lineage: Option<Lineage>,
    /// Whether it is the last one, with more put in before its closing lines.
    pub has_grown: bool,
}

impl Cursor {
    /// Whether it was seen to grow or be rotated, or stands for a log that was.
    pub(in crate::watch) fn must_stay(&self) -> bool {
        self.has_grown && !self.inherits_growth
            || self.is_rotated && !self.is_overwritten && self.snapshot_len.is_none()
            || self.origin == Origin::Repeat
            // An earlier build may have joined deleted files to it.
            || self.earlier.len > 0
    }

    /// Whether it is a table or a database, and stays listed for the rows that the next file lacks.
    fn has_rows_that_are_not_in(&self, next: &Found, file: &Source) -> io::Result<bool> {
        let sequel = match (&self.tables, self.rows()) {
            (Some(tables), _) => {
                let snapshot = if let ToSave::Snapshot(it) = &next.to_save { &it.source } else { file };
                match tables.sequel(snapshot)? {
                    Sequel::Updates if !self.may_be_an_earlier_commit_of(next, file, snapshot)? => {
                        Sequel::Replaces
                    }
                    sequel => sequel,
                }
            }
            (None, Some(rows)) => match rows.sample {
                Some(sample) => sample.sequel(self.known_len(), rows.is_a_series, file, next.stamp.len)?,
                // An earlier build took no sample, so nothing shows that the next file has them.
                None if self.known_len() >= LONG_BYTES && rows.are_several() => Sequel::Replaces,
                None if rows.has_a_row && rows.is_a_series && rows.time != RowTime::None => Sequel::Replaces,
                None => return Ok(false),
            },
            (None, None) => return Ok(false),
        };
        let stood_ns =
            next.stamp.written_ns().zip(self.stamp.written_ns()).map(|(now, then)| now.abs_diff(then));
        Ok(match sequel {
            Sequel::GoesOn => false,
            Sequel::Updates => stood_ns.is_some_and(|it| Duration::from_nanos(it) >= SELDOM),
            Sequel::Replaces => true,
        })
    }

    /// Whether a database may be this one, after more commits. A copy over it keeps its inode, but seldom has a greater count.
    fn may_be_an_earlier_commit_of(
        &self,
        next: &Found,
        file: &Source,
        snapshot: &Source,
    ) -> io::Result<bool> {
        let is_itself =
            next.stamp.is_of_the_same_file(self.stamp) || next.stamp.file.was_born_with(self.stamp.file);
        Ok(match (self.outline, count_of_commits(snapshot)?) {
            // A logger that keeps its lock counts only its first commit.
            (Some(Outline::Database(Some(then))), Some(now)) => {
                now > then || now == then && is_itself && file.has_a_writer() == Some(true)
            }
            _ => is_itself,
        })
    }
}

impl Scan<'_> {
    /// That of a file which takes this cursor's name. `is_rotated` says that it is a log, which had another name.
    pub(super) fn label_after(
        &self,
        number: u64,
        old: &Cursor,
        Stranger { name, found, .. }: &Stranger,
        file: &Source,
        is_rotated: bool,
    ) -> io::Result<Label> {
        let has_every_row = match (&found.to_save, &old.tables) {
            // One that is made again with just the same rows may be another dry day.
            (ToSave::Snapshot(new), Some(tables)) => {
                tables.are_in(&new.source, self.room.folder())?
                    && !(old.is_gone && tables.are_all_of(&new.source)?)
            }
            _ => false,
        };
        // The old file may have been moved out, or have grown since the last look.
        let new_id = file.stat()?.id;
        let own = self.handles.get(number).and_then(|it| it.stat().ok()).filter(|it| it.id != new_id);
        let lives_on = own.is_some_and(|it| it.links > 0 || old.rows().is_some() && it.len > old.stamp.len);
        // The card keeps no hash of a short file that has gone, so it cannot tell whether that has come back and goes on.
        let is_forgotten =
            old.saved.is_blank() && !old.is_overwritten && found.stamp.is_surely_of_the_same_file(old.stamp);
        // An earlier build may not have noted that a file grew.
        let is_unrecorded = old.outline.is_none()
            && old.saved.len > 0
            && !(old.is_gone || old.is_overwritten || found.is_database);
        // A folder that is put back brings files that were rotated away long ago, of which no cursor is left.
        let may_be_an_old_copy = !is_rotated
            && (!self.presence.is_in_sight(self.folder, name) || !found.stamp.is_no_older_than(old.stamp));
        let staying = if may_be_an_old_copy { Displaces::Unknown } else { Displaces::Log };
        // Its marker must say where its rows are, or they would repeat those of an earlier file in silence.
        let was_carried = found.stamp.len == 0
            && self.cursors.get(number).and_then(|it| it.merge).is_some_and(|it| it.end > 0);
        let has_grown = !(old.is_gone || lives_on || is_rotated || found.is_database)
            && old.offered.is_none()
            && old.has_parts_of_its_own()
            && has_grown_within(old.saved, file, found.stamp.len)?;
        let displaces = match self.options.policy.kind_of(name) {
            Some(Kind::Overwritten) => Displaces::Version,
            _ if has_every_row || has_grown => after(old, Displaces::Version),
            _ if is_forgotten || old.is_gone && old.known_len() == 0 => after(old, Displaces::Unknown),
            _ if is_unrecorded => after(old, Displaces::Unknown),
            _ if old.is_gone || lives_on || was_carried => after(old, staying),
            None if !old.must_stay() && !is_rotated && !old.has_rows_that_are_not_in(found, file)? => {
                after(old, Displaces::Version)
            }
            _ => after(old, staying),
        };
        let so_far = old.lineage.filter(|_| old.displaces() == Displaces::Version);
        let Lineage { first, is_sure } = so_far.unwrap_or(Lineage { first: number, is_sure: true });
        let lineage = Lineage { first, is_sure: is_sure && has_every_row };
        Ok(Label { displaces, lineage: (displaces == Displaces::Version).then_some(lineage), has_grown })
    }

    /// That of a file which takes a name that no other has.
    pub(super) fn label_of_a_free_name(&self, stranger: &Stranger, is_new: bool) -> Label {
        let name = stranger.name;
        let displaces = match &stranger.former {
            _ if self.options.policy.is_overwritten(name) => Displaces::Version,
            None if self.cursors.may_have_forgotten() => Displaces::Unknown,
            // A card that was put back has forgotten the later names.
            _ if is_new && !self.presence.is_in_sight(self.folder, name) => Displaces::Unknown,
            Some((_, former)) => after(former, Displaces::Log),
            None => Displaces::Log,
        };
        Label { displaces, lineage: None, has_grown: false }
    }
}

/// A label speaks of the last file that was saved under its name. If none of the old file's parts may have had that
/// name, the word must be true of the file before it too.
fn after(old: &Cursor, displaces: Displaces) -> Displaces {
    match old.displaces() {
        own if !old.is_arriving || own == displaces => displaces,
        Displaces::Unknown => Displaces::Unknown,
        _ => Displaces::Log,
    }
}
