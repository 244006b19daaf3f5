//! Keeping files open, so that one which is moved away or deleted can still be read to its end.

use std::collections::BTreeMap;
use std::time::Duration;

use blindmesh_platform::files::{Watch, Writes, open_files_hinder_none};

use super::cards::Folder;
use super::cursors::Cursors;
use super::files::Stamp;
use super::found::{Found, ToSave};
use super::source::Source;

/// So many files are kept open: those that were written last.
const MAX_OPEN: usize = 128;
/// A card cannot be unmounted while a file on it is open. So on a card, a file is closed once it has been still for
/// this long.
const ON_A_CARD: Duration = Duration::from_secs(60);

/// By the numbers of their files.
#[derive(Default)]
pub struct Handles(BTreeMap<u64, Handle>);

pub struct Handle {
    pub file: Source,
    /// The last that it had in the folder.
    pub name: String,
    pub stamp: Stamp,
    /// Its length when a look first found it open with anything in it.
    first_len: u64,
    /// Whether its logger may add to it.
    pub is_of_a_log: bool,
    watch: Option<Watch>,
}

impl Handles {
    pub fn get(&self, number: u64) -> Option<&Source> {
        self.0.get(&number).map(|handle| &handle.file)
    }

    pub fn iter(&self) -> impl Iterator<Item = (u64, &Handle)> {
        self.0.iter().map(|(&number, handle)| (number, handle))
    }

    /// Whether this number's file is open, and is the one with this stamp. Its inode cannot have been given to another.
    pub fn has_file(&self, number: u64, stamp: Stamp) -> bool {
        self.0.get(&number).is_some_and(|it| it.stamp.is_of_the_same_file(stamp))
    }

    /// Whether it is open, has been added to in place, and is another than the one with this stamp.
    pub fn has_grown_apart_from(&self, number: u64, stamp: Stamp) -> bool {
        let has_grown = |it: &Handle| (1..it.stamp.len).contains(&it.first_len);
        self.0.get(&number).is_some_and(has_grown) && !self.has_file(number, stamp)
    }

    /// Notes that a file has been seen under this name, before its cursor can follow.
    pub fn rename(&mut self, number: u64, name: &str) {
        self.0.entry(number).and_modify(|handle| name.clone_into(&mut handle.name));
    }

    pub fn close(&mut self, number: u64) {
        self.0.remove(&number);
    }

    /// Opens the files that a look has found, as far as there is room.
    pub fn keep_open(&mut self, folder: &Folder, found: &BTreeMap<String, Found>) {
        let mut latest_first =
            Vec::from_iter(found.iter().filter_map(|(name, it)| Some((name, it.number?, it))));
        latest_first.sort_by_key(|(.., it)| std::cmp::Reverse(it.stamp.changed()));
        for (name, number, found) in latest_first {
            let is_idle = found.departed.is_none() && found.still_for() >= ON_A_CARD;
            if is_idle && folder.may_be_unmounted(name) {
                self.close(number);
            } else {
                self.keep(folder, name, number, found);
            }
        }
    }

    /// Notes which of them are logs, and has the kernel tell of `writes` to those.
    pub fn watch_logs(&mut self, folder: &Folder, cursors: &Cursors, writes: Option<&Writes>) {
        for (&number, handle) in &mut self.0 {
            let may_grow = cursors.get(number).is_some_and(|it| {
                it.snapshot_len.is_none() && (it.rows().is_some() || it.has_grown && !it.inherits_growth)
            });
            handle.is_of_a_log = may_grow && !folder.policy.is_overwritten(&handle.name);
            let (writes, kept) = (writes.filter(|_| handle.is_of_a_log), handle.watch.take());
            // Without one, it is still scanned.
            handle.watch = writes
                .cloned()
                .and_then(|writes| kept.or_else(|| handle.file.with(move |it| writes.watch(it)).ok()));
        }
    }

    fn keep(&mut self, folder: &Folder, name: &str, number: u64, found: &Found) {
        let stamp = found.stamp;
        // Until a look has compared the two, the file under a cursor's name may not be the cursor's own.
        if matches!(found.to_save, ToSave::Nothing)
            && self.0.get(&number).is_some_and(|it| !it.stamp.is_of_the_same_file(stamp))
        {
            return;
        }
        let mut kept = self.0.remove(&number).filter(|it| it.stamp.is_of_the_same_file(stamp));
        let name = match &kept {
            // One that has departed may be saved under a name that it never had.
            Some(kept) if found.departed.is_some() => kept.name.clone(),
            _ => name.to_owned(),
        };
        let first_len = kept.as_ref().map(|it| it.first_len).filter(|&len| len > 0).unwrap_or(stamp.len);
        let (is_of_a_log, watch) =
            kept.as_mut().map(|it| (it.is_of_a_log, it.watch.take())).unwrap_or_default();
        let open = || {
            let place = folder.place(&name);
            let may_keep = self.make_room(stamp) && place.run(open_files_hinder_none).unwrap_or(false);
            let file = may_keep.then(|| Source::open(&place))?.ok()?;
            let is_it = Stamp::of(&file).is_ok_and(|it| it.is_of_the_same_file(stamp));
            is_it.then_some(file)
        };
        if let Some(file) = kept.map(|it| it.file).or_else(|| found.departed.clone()).or_else(open) {
            self.0.insert(number, Handle { file, name, stamp, first_len, is_of_a_log, watch });
        }
    }

    /// Says whether there is room for a file with this stamp.
    fn make_room(&mut self, stamp: Stamp) -> bool {
        if self.0.len() < MAX_OPEN {
            return true;
        }
        let oldest = self.0.iter().map(|(&number, handle)| (handle.stamp.changed(), number)).min();
        oldest.is_some_and(|(changed, number)| changed < stamp.changed() && self.0.remove(&number).is_some())
    }
}
