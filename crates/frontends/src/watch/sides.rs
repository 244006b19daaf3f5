//! Finding a database's write-ahead log and journal, without which its own file may be no state that it ever had.
//!
//! They lie beside it, wherever that now is. If it has been parted from them, what the last look saw of them still counts.

use std::collections::{BTreeMap, HashSet};
use std::fs::File;
use std::io;

use blindmesh_platform::files::{present_path, sync_dir};

use super::cards::{Folder, Place};
use super::database::{self, HotJournal, JOURNAL, WAL};
use super::files::{Stamp, unless_gone};
use super::found::Found;
use super::handles::Handles;
use super::source::Source;
use super::trouble::Trouble;

/// So many logs are kept open.
const MAX_KEPT: usize = 64;

/// What is known of the side files of all the folder's databases.
#[derive(Default)]
pub struct SideFiles {
    /// The names beside which the last listing found a write-ahead log, even one that is ignored.
    pub wals: HashSet<String>,
    /// Those of them whose log has commits, and has had no database beside it since it was first listed.
    strays: Vec<String>,
    /// Those that have no database beside them.
    stray_journals: Vec<HotJournal>,
    /// The databases that are kept open.
    seen: Vec<Seen>,
}

/// A database, as a look last found it together with its side files.
struct Seen {
    name: String,
    stamp: Stamp,
    wal: Option<Source>,
    /// Whether its writer had died in the midst of a commit.
    is_torn: bool,
}

/// The way to one database's side files.
pub struct Sides {
    /// Where it is. `None` if it has been deleted.
    place: Option<Place>,
    /// The log from which it has been parted.
    parted_wal: Option<Source>,
    /// Whether it has been parted from a journal that it needs.
    pub lacks_its_journal: bool,
    /// The same, by what an earlier run saw, or by a journal in the folder that fits it.
    pub may_lack_its_journal: bool,
}

impl SideFiles {
    /// Those of the database that is listed under this name, or of one that has left the folder.
    pub fn of(&self, folder: &Folder, listed_as: Option<&str>, file: &Source) -> io::Result<Sides> {
        let stamp = Stamp::of(file)?;
        let place = match listed_as {
            Some(name) => Some(folder.place(name)),
            None => file.with(|it| Ok(present_path(it)))?.map(|path| Place { path, card: file.card() }),
        };
        let Some(seen) = self.moved(listed_as, stamp) else {
            return Ok(Sides {
                place,
                parted_wal: None,
                lacks_its_journal: false,
                may_lack_its_journal: false,
            });
        };
        let former = folder.place(&seen.name);
        let lacks_its_journal = seen.is_torn && !stamp.was_written_since(seen.stamp)
            || former.run(Stamp::at).is_err() && database::is_torn(file, &Sides::beside(former))?;
        Ok(Sides { place, parted_wal: seen.wal_for(stamp), lacks_its_journal, may_lack_its_journal: false })
    }

    /// The stamp of a listed file. If that is a database, it changes with its log too.
    pub fn stamp_of(&self, folder: &Folder, name: &str, own: Stamp) -> Stamp {
        let wal = if self.wals.contains(name) {
            folder.place(&format!("{name}{WAL}")).run(Stamp::at).ok()
        } else {
            self.moved(Some(name), own).and_then(|seen| Stamp::of(&seen.wal_for(own)?).ok())
        };
        wal.map_or(own, |wal| own.with_wal(wal))
    }

    /// Call it after each listing. `known` is what `wals` was before that.
    pub fn find_strays(&mut self, folder: &Folder, known: &HashSet<String>, trouble: &mut Trouble) {
        let is_stray = |name: &str| {
            let place = folder.place(name);
            let is_alone = place.run(Stamp::at).map(|it| it.len).or_else(unless_gone)? == 0;
            io::Result::Ok(is_alone && Sides::beside(place).wal()?.map_or(Ok(false), database::has_a_commit)?)
        };
        let doubtful = self.wals.iter().filter(|name| !known.contains(*name) || self.strays.contains(name));
        self.strays =
            doubtful.filter(|name| folder.lists(name) && is_stray(name).unwrap_or(true)).cloned().collect();
        self.strays.sort();
        for name in &self.strays {
            trouble.note(
                &format!("{name}{WAL}"),
                "its database has gone, and its commits may not be saved. Put it beside that database, under that \
                 one's name with `-wal` added. If its commits are not wanted, delete it",
            );
        }
    }

    /// Call it after each listing, with the names beside which that found a journal.
    pub fn find_stray_journals(&mut self, folder: &Folder, names: &[String], trouble: &mut Trouble) {
        let of_stray = |place: Place| {
            let is_alone = place.run(Stamp::at).map(|it| it.len).or_else(unless_gone)? == 0;
            let journal = if is_alone { Sides::beside(place).journal()? } else { None };
            journal.map_or(Ok(None), |it| HotJournal::of(&it))
        };
        self.stray_journals =
            names.iter().filter_map(|it| trouble.attempt(it, of_stray(folder.place(it)))).collect();
    }

    pub fn has_a_stray_journal_for(&self, database: &Source) -> io::Result<bool> {
        self.stray_journals.iter().try_fold(false, |has, it| Ok(has || it.may_be_that_of(database)?))
    }

    /// Whether any database that has no write-ahead log beside it may have been parted from one.
    pub fn has_strays(&self) -> bool {
        !self.strays.is_empty()
    }

    /// Call it at the end of each look.
    pub fn note(&mut self, folder: &Folder, found: &BTreeMap<String, Found>, handles: &Handles) {
        let mut before = std::mem::take(&mut self.seen);
        // A log that lies beside another database is that one's.
        let is_anothers = |seen: &Seen| {
            self.wals.contains(&seen.name)
                && found.get(&seen.name).is_some_and(|it| !it.stamp.is_of_the_same_file(seen.stamp))
                && seen.wal.as_ref().and_then(|it| Stamp::of(it).ok()).is_some_and(|own| {
                    let there = folder.place(&format!("{}{WAL}", seen.name)).run(Stamp::at);
                    there.is_ok_and(|it| it.is_of_the_same_file(own))
                })
        };
        let is_open = |seen: &Seen| handles.iter().any(|(_, it)| it.stamp.is_of_the_same_file(seen.stamp));
        before.retain(|seen| is_open(seen) && !is_anothers(seen));
        self.seen = before;
        for (name, found) in found.iter().filter(|(_, it)| it.is_database && it.departed.is_none()) {
            // One that cannot be read now stays as it was last seen.
            let _ = found.number.and_then(|it| handles.get(it)).map(|file| self.note_one(folder, name, file));
        }
    }

    fn note_one(&mut self, folder: &Folder, name: &str, file: &Source) -> io::Result<()> {
        let sides = Sides::beside(folder.place(name));
        let stamp = Stamp::of(file)?;
        let has_room = self.seen.iter().filter(|it| it.wal.is_some() && it.name != name).count() < MAX_KEPT;
        let (wal, is_torn) = (sides.open(WAL)?, database::is_torn(file, &sides)?);
        let parted = self.of(folder, Some(name), file)?;
        let needs_the_old = match parted.parted_wal.filter(|_| wal.is_none()) {
            Some(old) => old.stat()?.links > 0 || !database::has_taken_in(file, old)?,
            None => parted.lacks_its_journal,
        };
        if !needs_the_old && sides.are_beside(stamp)? {
            let wal = wal.filter(|_| has_room);
            self.seen.retain(|it| !it.stamp.is_of_the_same_file(stamp));
            self.seen.push(Seen { name: name.to_owned(), stamp, wal, is_torn });
        }
        Ok(())
    }

    fn moved(&self, listed_as: Option<&str>, stamp: Stamp) -> Option<&Seen> {
        let seen = self.seen.iter().find(|it| it.stamp.is_of_the_same_file(stamp))?;
        (listed_as != Some(&seen.name)).then_some(seen)
    }
}

impl Seen {
    /// Its log, unless the database may have been written without that since.
    fn wal_for(&self, database: Stamp) -> Option<Source> {
        let is_older = |wal: &Source| wal.stat().is_ok_and(|wal| database.was_written_before(wal.changed));
        self.wal.clone().filter(|wal| {
            !database.was_written_since(self.stamp)
                || database.written_ns() > self.stamp.written_ns() && is_older(wal)
        })
    }
}

impl Sides {
    pub fn beside(place: Place) -> Self {
        Self { place: Some(place), parted_wal: None, lacks_its_journal: false, may_lack_its_journal: false }
    }

    /// Whether nothing can show that its journal has gone.
    pub fn is_deleted(&self) -> bool {
        self.place.is_none()
    }

    pub fn wal(&self) -> io::Result<Option<Source>> {
        Ok(self.open(WAL)?.or_else(|| self.parted_wal.clone()))
    }

    pub fn journal(&self) -> io::Result<Option<Source>> {
        self.open(JOURNAL)
    }

    /// Whether the database is still where they were sought.
    pub fn are_beside(&self, database: Stamp) -> io::Result<bool> {
        let Some(place) = &self.place else { return Ok(true) };
        place.run(Stamp::at).map(|it| it.is_of_the_same_file(database)).or_else(unless_gone)
    }

    /// Few loggers have each commit flushed, and a power cut would otherwise take back some that readers have had. They are
    /// worth saving even if this fails.
    pub fn flush_with(&self, database: &Source) {
        let sides = [self.wal(), self.journal()].into_iter().flatten().flatten();
        sides.chain([database.clone()]).for_each(|file| _ = file.with(File::sync_data));
        // A commit may lie in the making of a log, or the deleting of a journal.
        let _ = self.place.as_ref().map(|it| it.run(|path| path.parent().map_or(Ok(()), sync_dir)));
    }

    fn open(&self, ending: &str) -> io::Result<Option<Source>> {
        let Some(mut place) = self.place.clone() else { return Ok(None) };
        place.path.as_mut_os_string().push(ending);
        Source::open(&place).map(Some).or_else(unless_gone)
    }
}
