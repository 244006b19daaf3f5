//! A folder into which files are written under the names that their producers gave them.

mod staged;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use blindmesh_node::{Fingerprint, Folder, Stat};
use blindmesh_platform::files::{self, FileId, TIME_STEP_NS};
use blindmesh_platform::names;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub use self::staged::{Change, Staged, Written};
use crate::copies::Notes;

/// The last six digits of a copy's time are its version's. This is what they span: 1 ms, or 100 ms on Windows.
const DIGITS_SPAN_NS: u64 = DIGITS * TIME_STEP_NS;
const DIGITS: u64 = 1_000_000;

const SAME_AS_ANOTHER: &str = "this disk takes its name for another's, as if upper and lower case were the same. \
     Read it with `blindmesh get NAME -o FILE`";

/// The longest name of a file that disks take.
const MAX_STEP_BYTES: usize = 255;

/// What shows that a copy is current, without any record beside it.
///
/// A gateway's clock may stand still, and a thief's says what it likes, so two versions can agree in size and time. The
/// time is therefore true only to [`DIGITS_SPAN_NS`], and a [`Stamper`] gives its last digits. Where a disk keeps no such
/// digits, no copy matches. Those are only six, so the whole fingerprint goes into an attribute too, or else into [`Notes`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub size: u64,
    pub time_ns: u64,
    /// `None` for a copy whose version is not known.
    pub fingerprint: Option<Fingerprint>,
}

/// Makes a stamp's last digits from the file's fingerprint and a secret of this machine's. Without the secret, a
/// thief could try forgeries until one had the stamp of the honest version, and its copy would never be replaced.
#[derive(Clone, Copy)]
pub struct Stamper {
    secret: [u8; 32],
}

impl Stamper {
    pub fn of(machine: &Folder) -> Result<Self> {
        Ok(Self {
            secret: blake3::derive_key("blindmesh/1 stamps of copies", &*machine.machine_key()?.to_seed()),
        })
    }

    pub fn stamp(self, file: &Stat) -> Stamp {
        self.stamp_parts(&file.fingerprint, file.time_ns, file.size)
    }

    /// Whether a copy is what this file was at some earlier time.
    pub async fn is_start_of(self, file: &blindmesh_node::File, copy: Stamp) -> bool {
        let is_it = |fingerprint: &Fingerprint, time_ns| {
            copy.matches(self.stamp_parts(fingerprint, time_ns, copy.size))
        };
        // If that cannot be found out, all of the file is fetched again.
        file.has_ended_at(copy.size, is_it).await.unwrap_or(false)
    }

    fn stamp_parts(self, fingerprint: &Fingerprint, time_ns: u64, size: u64) -> Stamp {
        let hash = blake3::keyed_hash(&self.secret, fingerprint);
        let digits =
            hash.as_bytes().iter().fold(0, |digits, &byte| (digits << 8 | u64::from(byte)) % (DIGITS - 1));
        Stamp {
            size,
            time_ns: (time_ns - time_ns % DIGITS_SPAN_NS).saturating_add((digits + 1) * TIME_STEP_NS),
            fingerprint: Some(*fingerprint),
        }
    }
}

impl Stamp {
    /// Has no last digits, so it is never taken for current.
    pub fn plain(file: &Stat) -> Self {
        Self { size: file.size, time_ns: file.time_ns - file.time_ns % DIGITS_SPAN_NS, fingerprint: None }
    }

    /// Whether a copy that has this stamp is of that version.
    pub fn matches(self, version: Self) -> bool {
        self == version && self.fingerprint.is_some()
    }

    fn time(self) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_nanos(self.time_ns)
    }
}

pub struct Destination<'a> {
    folder: &'a Path,
    /// Each file so far, and where it was. A stick may take `a` and `A` for one name.
    written: Mutex<BTreeMap<FileId, PathBuf>>,
    notes: Option<Mutex<Notes>>,
    /// The copies that more may be added to, as they were when that was asked for.
    to_extend: Mutex<BTreeMap<String, Stamp>>,
    /// The names in each folder, as the disk spelt them when it was last asked, or as they have been written since.
    listings: Mutex<BTreeMap<PathBuf, BTreeSet<String>>>,
}

impl<'a> Destination<'a> {
    pub fn new(folder: &'a Path) -> Self {
        let (written, to_extend, listings) = Default::default();
        Self { folder, written, notes: None, to_extend, listings }
    }

    /// One whose copies this machine will know again.
    pub fn mirror(folder: &'a Path, machine: &Folder) -> Self {
        Self { notes: Some(Notes::load(machine, folder).into()), ..Self::new(folder) }
    }

    /// Of the plain file that has this name, if there is one.
    pub fn stamp_of(&self, name: &str) -> Option<Stamp> {
        let (path, found) = self.find(name).ok()?;
        let file = found.filter(fs::Metadata::is_file)?;
        let time = file.modified().ok()?.duration_since(SystemTime::UNIX_EPOCH).ok()?;
        let fingerprint =
            self.notes.as_ref().and_then(|it| it.lock().version_of(&path, &files::Stat::at(&path).ok()?));
        Some(Stamp { size: file.len(), time_ns: time.as_nanos().try_into().ok()?, fingerprint })
    }

    /// Keeps the file that has this name from being taken for another's. False if it has been already.
    pub fn keep(&self, name: &str) -> bool {
        self.path_of(name).is_ok_and(|path| !self.is_written(&path) && self.note_written(&path, None))
    }

    /// Another run may have replaced a copy since, and the disk may have given that one's number to another file.
    fn is_written(&self, path: &Path) -> bool {
        identity(path)
            .is_some_and(|file| self.written.lock().get(&file).is_some_and(|it| identity(it) == Some(file)))
    }

    /// False if there is no such file.
    fn note_written(&self, path: &Path, version: Option<Fingerprint>) -> bool {
        let Ok(file) = files::Stat::at(path) else { return false };
        self.written.lock().insert(file.id, path.to_owned());
        self.notes.iter().zip(version).for_each(|(notes, version)| notes.lock().note(path, &file, version));
        true
    }

    /// Notes the copy to which the next update of this name may add. It adds to no other, though that be as long.
    pub fn expect(&self, name: &str, copy: Stamp) {
        self.to_extend.lock().insert(name.to_owned(), copy);
    }

    /// Writes all of a file from `at` on, or none of that; and never in place of one that it has written.
    pub fn update(
        &self,
        name: &str,
        at: u64,
        stamp: Stamp,
        fill: impl FnOnce(&mut dyn Write) -> Result<()>,
    ) -> Result<Written> {
        self.commit(vec![self.stage(name, at, stamp, fill)?]).remove(0)
    }

    /// The plain files whose paths here start so. Those that cannot be looked at are left out.
    pub fn names_under(&self, prefix: &str) -> Vec<String> {
        let name_of = |entry: &walkdir::DirEntry| {
            let steps = entry.path().strip_prefix(self.folder).ok()?.iter().map(|step| step.to_str());
            Some(steps.collect::<Option<Vec<_>>>()?.join("/"))
        };
        let leads_there = |name: String| name.starts_with(prefix) || prefix.starts_with(&format!("{name}/"));
        let walk = walkdir::WalkDir::new(self.folder).min_depth(1).into_iter();
        let entries = walk.filter_entry(|entry| name_of(entry).is_some_and(leads_there)).flatten();
        let in_the_mesh = |entry: walkdir::DirEntry| {
            let name = name_of(&entry)?;
            let plain = name.strip_suffix("~file").unwrap_or(&name).replace("~folder/", "/");
            Some(if plain != name && self.path_of(&plain).is_ok_and(|it| it == entry.path()) {
                plain
            } else {
                name
            })
        };
        entries.filter(|entry| entry.file_type().is_file()).filter_map(in_the_mesh).collect()
    }

    /// Gives a copy a name that nothing has.
    pub fn rename(&self, name: &str, new_name: &str) -> Result<()> {
        let (stamp, mut from) = (self.stamp_of(name), self.path_of(name)?);
        if new_name.strip_prefix(name).is_some_and(|rest| rest.starts_with('/')) {
            // The file's name is to be its folder's.
            let out_of_the_way = self.path_of(&format!("{name}~file"))?;
            fs::rename(&from, &out_of_the_way)?;
            self.note_gone(&std::mem::replace(&mut from, out_of_the_way));
        }
        let to = self.path_of(new_name)?;
        ensure!(!self.is_written(&to), SAME_AS_ANOTHER);
        ensure!(!to.exists(), "{new_name} is there already");
        fs::create_dir_all(to.parent().unwrap_or(self.folder))?;
        fs::rename(&from, &to)?;
        self.note_gone(&from);
        self.note_made(&to);
        if let Some((notes, version)) = self.notes.as_ref().zip(stamp.and_then(|it| it.fingerprint)) {
            _ = files::Stat::at(&to).map(|it| notes.lock().note(&to, &it, version));
            notes.lock().write();
        }
        Ok(())
    }

    /// Deletes a copy, but only if the copies of these other names have all its rows.
    pub fn remove_spare(&self, name: &str, others: &[String]) -> Result<()> {
        let path = self.path_of(name)?;
        let others = others.iter().filter_map(|other| self.path_of(other).ok());
        let others = Vec::from_iter(others.filter(|it| it.is_file() && identity(it) != identity(&path)));
        ensure!(crate::containment::is_within(&path, &others)?, "no other file here has all its rows");
        fs::remove_file(&path)?;
        self.note_gone(&path);
        Ok(())
    }

    fn path_of(&self, name: &str) -> Result<PathBuf> {
        self.find(name).map(|(path, _)| path)
    }

    /// Where a name goes, and what is there. Names come from gateways, and gateways get stolen.
    fn find(&self, name: &str) -> Result<(PathBuf, Option<fs::Metadata>)> {
        let (mut path, mut steps, mut found) = (self.folder.to_owned(), name.split('/').peekable(), None);
        while let Some(step) = steps.next() {
            ensure!(!matches!(step, "" | "." | ".."), "this name would lead out of the folder");
            let (step, is_folder) = (names::file_name(step), steps.peek().is_some());
            let may_be_there = found.is_some() || path == self.folder;
            path.push(shortened(&step));
            found = may_be_there.then(|| path.symlink_metadata().ok()).flatten();
            // Names are never deleted, so what was once a file can be a folder too.
            if found.as_ref().is_some_and(|it| if is_folder { it.is_file() } else { it.is_dir() }) {
                path.set_file_name(shortened(&format!(
                    "{step}~{}",
                    if is_folder { "folder" } else { "file" }
                )));
                found = path.symlink_metadata().ok();
            }
            let is_anothers =
                names::is_spelt_otherwise(&path) || found.is_some() && self.has_other_case(&path);
            ensure!(!is_anothers, SAME_AS_ANOTHER);
            let is_link = found.as_ref().is_some_and(fs::Metadata::is_symlink);
            ensure!(!is_link, "{} is a link, which may lead out of the folder", path.display());
        }
        Ok((path, found))
    }

    /// Keeps the listings current, so that no folder is read again for each file that is added to it.
    fn note_made(&self, path: &Path) {
        let mut listings = self.listings.lock();
        for (folder, name) in path.ancestors().take_while(|it| *it != self.folder).filter_map(folder_and_name)
        {
            if let Some(listing) = listings.get_mut(folder).filter(|it| !it.contains(name)) {
                listing.insert(name.to_owned());
            }
        }
    }

    fn note_gone(&self, path: &Path) {
        if let Some((folder, name)) = folder_and_name(path) {
            self.listings.lock().get_mut(folder).map(|it| it.remove(name));
        }
    }

    /// Whether a folder lists this name only in another case.
    fn has_other_case(&self, path: &Path) -> bool {
        let Some((folder, name)) = folder_and_name(path) else { return false };
        let mut listings = self.listings.lock();
        let listing = listings.entry(folder.to_owned()).or_default();
        if !listing.contains(name) {
            let entries = fs::read_dir(folder).into_iter().flatten().flatten();
            *listing = entries.filter_map(|entry| entry.file_name().into_string().ok()).collect();
        }
        !listing.contains(name) && listing.iter().any(|other| folded(other) == folded(name))
    }
}

/// Two small letters can share a capital, as Greek's sigmas do, and two capitals a small letter.
pub fn folded(name: &str) -> String {
    name.to_uppercase().to_lowercase()
}

fn folder_and_name(path: &Path) -> Option<(&Path, &str)> {
    path.parent().zip(path.file_name()?.to_str())
}

/// A step that is too long keeps its start and its end, with a hash of all of it between them.
fn shortened(step: &str) -> String {
    if step.len() <= MAX_STEP_BYTES {
        return step.to_owned();
    }
    let boundary = |from: usize| (from..).find(|&at| step.is_char_boundary(at)).unwrap_or(from);
    let hash = blake3::hash(step.as_bytes()).to_hex();
    format!("{}~{}~{}", &step[..boundary(180)], &hash[..32], &step[boundary(step.len() - 24)..])
}

fn identity(path: &Path) -> Option<FileId> {
    files::Stat::at(path).ok().map(|file| file.id)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn mirror(folder: &Path) -> Destination<'_> {
        Destination::mirror(folder, &Folder::new(folder.join(".machine")))
    }

    #[test]
    fn no_staged_file_shows_before_its_commit_and_one_that_fails_leaves_the_others() {
        let folder = tempfile::tempdir().unwrap();
        let (path, destination) = (|name: &str| folder.path().join(name), mirror(folder.path()));
        let stage = |name: &str, at| {
            let stamp = Stamp { size: at + 1, time_ns: 7, fingerprint: Some([1; 32]) };
            destination.stage(name, at, stamp, |file| Ok(file.write_all(b"x")?)).unwrap()
        };
        for name in ["log", "edited"] {
            fs::write(path(name), "1").unwrap();
            destination.expect(name, destination.stamp_of(name).unwrap());
        }
        let names = Vec::from_iter((0..100).map(|it| format!("day/{it}")));
        let staged =
            [stage("edited", 1), stage("log", 1)].into_iter().chain(names.iter().map(|it| stage(it, 0)));
        let staged = Vec::from_iter(staged);
        assert!(names.iter().all(|it| !path(it).exists()) && fs::read(path("log")).unwrap() == b"1");
        fs::write(path("edited"), "22").unwrap();

        let outcomes = destination.commit(staged);
        assert!(outcomes[0].is_err() && outcomes[1..].iter().all(Result::is_ok));
        assert_eq!(["edited", "log"].map(|it| fs::read_to_string(path(it)).unwrap()), ["22", "1x"]);
        assert!(names.iter().all(|it| destination.stamp_of(it).unwrap().fingerprint == Some([1; 32])));
    }

    #[test]
    #[cfg(unix)]
    fn no_name_leads_out_of_the_folder() {
        let folder = tempfile::tempdir().unwrap();
        std::os::unix::fs::symlink("/etc", folder.path().join("link")).unwrap();
        for name in ["", ".", "/etc/passwd", "../up", "gauge/../../up", "link/passwd", "link"] {
            assert!(Destination::new(folder.path()).path_of(name).is_err(), "{name:?} was allowed");
        }
        assert_eq!(
            Destination::new(folder.path()).path_of("gauge/a..b").unwrap(),
            folder.path().join("gauge/a..b")
        );
    }

    #[test]
    fn a_folder_tells_that_it_has_a_name_only_in_another_case() {
        let folder = tempfile::tempdir().unwrap();
        let destination = Destination::new(folder.path());
        fs::write(folder.path().join("Nível"), "").unwrap();
        let has_other = |name| destination.has_other_case(&folder.path().join(name));
        assert_eq!(["Nível", "nÍvel", "rain"].map(has_other), [false, true, false]);
        fs::write(folder.path().join("οδος"), "").unwrap();
        assert!(has_other("οδοσ"));
    }

    #[test]
    fn a_copy_is_replaced_unless_the_new_file_begins_with_it() {
        let folder = tempfile::tempdir().unwrap();
        let write = |text: &str| {
            let fill =
                |file: &mut dyn Write| Ok(text.bytes().try_for_each(|byte| file.write_all(&[byte]))?);
            Destination::new(folder.path()).update("a", 0, Stamp::default(), fill).unwrap().change
                == Change::Replaced
        };
        assert_eq!(["ab", "ab", "abc", "ab", "axc", ""].map(write), [false, false, false, true, true, true]);
    }

    #[test]
    fn a_forgery_that_has_the_stamp_of_a_version_under_one_secret_does_not_under_another() {
        let (thief, laptop) = (Stamper { secret: [0; 32] }, Stamper { secret: [1; 32] });
        let fingerprint = |number: u32| *blake3::hash(&number.to_le_bytes()).as_bytes();
        let stamp = |stamper: Stamper, number| stamper.stamp_parts(&fingerprint(number), 0, 4).time_ns;
        let mut seen = std::collections::BTreeMap::new();
        let alike = (0..).find_map(|number| Some((seen.insert(stamp(thief, number), number)?, number)));
        let (honest, forged) = alike.unwrap();
        assert_ne!(stamp(laptop, honest), stamp(laptop, forged));
    }

    #[test]
    fn two_versions_with_one_size_and_time_to_the_nanosecond_are_told_apart() {
        let folder = tempfile::tempdir().unwrap();
        let [old, new] = [1, 2].map(|byte| Stamp { size: 0, time_ns: 7, fingerprint: Some([byte; 32]) });
        let destination = mirror(folder.path());
        destination.update("a", 0, old, |_| Ok(())).unwrap();
        let copy = destination.stamp_of("a").unwrap();
        assert!(copy.matches(old) && !copy.matches(new));
    }

    #[test]
    fn rows_are_not_added_to_another_version_that_another_run_has_put_in_the_copys_place() {
        for (is_replaced, outcome) in [(false, "a1a2"), (true, "b1")] {
            let folder = tempfile::tempdir().unwrap();
            let write = |run: &Destination, at: u64, text: &str| {
                let stamp = Stamp {
                    size: at + 2,
                    time_ns: 7,
                    fingerprint: Some(blake3::hash(text.as_bytes()).into()),
                };
                run.update("a", at, stamp, |file| Ok(file.write_all(text.as_bytes())?)).is_ok()
            };
            let [first, slow, quick] = [(); 3].map(|()| mirror(folder.path()));
            assert!(write(&first, 0, "a1"));
            slow.expect("a", slow.stamp_of("a").unwrap());
            assert!(!is_replaced || write(&quick, 0, "b1"));
            assert_eq!(write(&slow, 2, "a2"), !is_replaced);
            assert_eq!(fs::read_to_string(folder.path().join("a")).unwrap(), outcome);
        }
    }

    #[test]
    #[cfg(unix)]
    fn a_copy_that_another_program_has_locked_fails_and_is_not_waited_for() {
        let folder = tempfile::tempdir().unwrap();
        let (path, stamp) = (folder.path().join("a"), Stamp { size: 2, time_ns: 7, fingerprint: None });
        fs::write(&path, "1").unwrap();
        let reader = fs::File::open(&path).unwrap();
        reader.lock_shared().unwrap();
        let ((ended, outcome), folder) = (std::sync::mpsc::channel(), folder.path().to_owned());
        std::thread::spawn(move || ended.send(Destination::new(&folder).update("a", 1, stamp, |_| Ok(()))));
        let error = outcome.recv_timeout(std::time::Duration::from_secs(60)).unwrap().unwrap_err();
        assert!(error.to_string().contains("locked"), "{error}");
    }

    #[test]
    fn a_file_that_has_the_number_of_a_copy_that_another_run_replaced_is_not_taken_for_that_copy() {
        let folder = tempfile::tempdir().unwrap();
        let destination = Destination::new(folder.path());
        for (earlier, later) in [("a", "b"), ("c", "d")] {
            destination.update(earlier, 0, Stamp::default(), |_| Ok(())).unwrap();
            // A disk gives a freed number to the next new file. A renaming makes sure of that.
            fs::rename(folder.path().join(earlier), folder.path().join(later)).unwrap();
            fs::write(folder.path().join(earlier), "").unwrap();
        }
        destination.update("b", 0, Stamp::default(), |_| Ok(())).unwrap();
        assert!(destination.keep("d") && !destination.keep("d"));
    }

    #[test]
    fn two_names_that_the_disk_takes_for_one_do_not_overwrite_each_other() {
        let folder = tempfile::tempdir().unwrap();
        let destination = Destination::new(folder.path());
        destination.update("A", 0, Stamp::default(), |_| Ok(())).unwrap();
        fs::hard_link(folder.path().join("A"), folder.path().join("a")).unwrap();
        assert!(destination.update("a", 0, Stamp::default(), |_| Ok(())).is_err());
        Destination::new(folder.path()).update("a", 0, Stamp::default(), |_| Ok(())).unwrap();
    }
}
