//! Giving each of the folder's files its cursor.
//!
//! A file is known by its bytes. Inodes only give a hint: they are reused, a FAT card invents new ones
//! at every mount, and rotation by copying and truncating moves the bytes to another.
//!
//! A look has four rules. A file that has a cursor's inode and bytes was renamed (`following`). One that has its name and
//! bytes goes on (`checking`). A log that has gone or been emptied was carried, if all its bytes have just appeared in another
//! file (`following`, `merging`, `compressed`). Any other file is new (`labels`), and the last one's unended line is saved as
//! it is (`remnants`). Files that have left the folder, and are still open, go through the same rules (`departures`).

mod checking;
mod compressed;
mod departures;
mod following;
mod labels;
mod merging;
mod remnants;

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::io;
use std::ops::Range;
use std::time::Instant;

use blindmesh_node::Room;
use blindmesh_seal::{Displaces, Entropy};

use self::following::Move;
use self::labels::Label;
use self::merging::carry_long_parts;
use super::Options;
use super::allowance::Allowances;
use super::cards::Folder;
use super::cursors::{Cursor, Cursors, Merge, NameHash, Origin, hash_name};
use super::files::Stamp;
use super::found::{Found, ToSave};
use super::handles::Handles;
use super::identity::Identities;
use super::kept::Remnants;
use super::missed::Missed;
use super::outline::Outline;
use super::presence::Presence;
use super::records::{SAMPLE_BYTES, Shape, is_named_for_rows, is_padding, is_row, lines};
use super::sides::SideFiles;
use super::source::Source;
use super::tracker::Queue;
use super::trouble::Trouble;

#[derive(Default)]
pub struct Matcher {
    /// The cursors that the last look found no file for, and since when.
    missing: BTreeMap<u64, Instant>,
    /// Those that this look has found none for, so far.
    unclaimed: BTreeSet<u64>,
    /// Those whose names it has found with other files.
    replaced: BTreeSet<u64>,
    /// Those that a compressed file may yet prove to be a copy of. They do not count as gone, so a restart keeps their hashes.
    awaited: BTreeSet<u64>,
    /// The names of its strangers that begin with all of a deleted file, perhaps by chance, each with that file.
    twins: BTreeMap<String, u64>,
    /// The last stretches into which files were merged, each with its file.
    taken: VecDeque<(u64, Merge)>,
    /// The logs that this look has found begun again, each with its name.
    begun_again: BTreeMap<u64, String>,
}

/// What one scan works on.
pub struct Scan<'a> {
    pub folder: &'a Folder,
    pub options: &'a Options,
    /// Where snapshots are kept.
    pub room: &'a Room,
    pub presence: &'a Presence,
    pub sides: &'a SideFiles,
    pub queue: &'a Queue,
    pub cursors: &'a mut Cursors,
    pub handles: &'a mut Handles,
    pub trouble: &'a mut Trouble,
    pub missed: &'a mut Missed,
    pub remnants: &'a mut Remnants,
    pub entropy: &'a mut dyn Entropy,
    pub now: Instant,
    /// The uptime over all starts, from this one until now.
    pub uptime_s: Range<u32>,
    pub allowances: &'a Allowances,
    /// Whether some files were left for the next scan.
    pub is_partial: bool,
    /// Whether a card is silent, or a folder could not be read. Any file that is missing may be there.
    pub may_lack_files: bool,
    /// Set if a file has taken the name of another.
    pub has_displaced: bool,
    /// How many have been taken.
    pub snapshots: usize,
}

/// A file that is not the one which had its name at the last look.
struct Stranger<'a> {
    name: &'a str,
    found: &'a mut Found,
    /// That one, as this look found it.
    former: Option<(u64, Box<Cursor>)>,
}

impl Matcher {
    /// Adds to `found` the files that have left the folder with something to save. `before` is as the last look had them.
    pub fn assign(
        &mut self,
        scan: &mut Scan,
        found: &mut BTreeMap<String, Found>,
        before: &BTreeMap<String, Found>,
    ) {
        scan.forget_merged();
        self.begun_again.clear();
        self.unclaimed = scan.cursors.iter().map(|(number, _)| number).collect();
        self.pair(scan, found);
        carry_long_parts(found, before, scan.cursors);
        self.find_merges(scan, found);
        self.leave_out_compressed(scan, found);
        let mut departed = self.departed(scan, found, before);
        self.pair(scan, &mut departed);
        found.append(&mut departed);
        self.announce_merges(scan, found);
        self.save_remnants(scan, found);
        self.end_cut_short(scan, found);
        self.empty_side_files(scan, found);
        self.retire(scan, found, before);
    }

    /// Gives a cursor only to each file that is still the one which had its name. It decides nothing of any other.
    pub fn recognise(scan: &mut Scan, found: &mut BTreeMap<String, Found>) {
        let owners = owners(scan.cursors);
        for (name, file) in found {
            let owner = owners.get(&hash_name(name)).copied();
            file.number = owner.filter(|&number| scan.still_fits(number, name, file).unwrap_or(false));
        }
    }

    fn pair(&mut self, scan: &mut Scan, files: &mut BTreeMap<String, Found>) {
        if files.is_empty() {
            return;
        }
        let (owners, mut kept, mut strangers) = (owners(scan.cursors), Vec::new(), Vec::new());
        for (name, found) in files {
            let owner = owners.get(&hash_name(name)).copied();
            let owner = owner.map(|number| self.owner_after_a_crash(scan, number, name, found));
            let is_strange = match owner {
                Some(number) => scan.still_fits(number, name, found).map(|fits| !fits),
                None => Ok(true),
            };
            if scan.trouble.attempt(name, is_strange) {
                let former =
                    owner.and_then(|number| Some((number, scan.cursors.get(number)?.clone().into())));
                strangers.push(Stranger { name, found, former });
            } else {
                self.claim(owner, found);
                kept.push((name.as_str(), found));
            }
        }
        self.replaced = strangers.iter().filter_map(|it| Some(it.former.as_ref()?.0)).collect();
        strangers.sort_by_key(|it| it.former.is_none());
        self.twins.clear();
        // A file that has moved is displaced by nothing, so all moves are found before any name is taken.
        let mut placed_files = Identities::from_iter(kept.iter().map(|(_, found)| found.stamp.file));
        // A second link to a file that goes on is no other's copy, though it begins with that one's header.
        let is_a_link = |it: &Stranger| it.former.is_none() && placed_files.may_have(it.found.stamp.file);
        let moves =
            strangers.iter().map(|it| if is_a_link(it) { Ok(None) } else { self.find_move(scan, it) });
        let moves = Vec::from_iter(moves);
        self.follow_into_copies(scan, &mut kept);
        let mut strangers = Vec::from_iter(strangers.into_iter().zip(moves));
        self.put_lasting_links_first(&mut strangers);
        for (mut stranger, moved) in strangers {
            let placed = moved.and_then(|moved| self.place(scan, &mut stranger, moved, &placed_files));
            scan.trouble.attempt(stranger.name, placed);
            placed_files.extend(stranger.found.number.map(|_| stranger.found.stamp.file));
        }
    }

    /// A log is saved under the first of its new names. That is one which would otherwise read as an earlier file, or else
    /// the one with the most digits: a pattern finds `level-11.csv` among the other days, and `current.csv` will move on.
    fn put_lasting_links_first<T>(&self, strangers: &mut [(Stranger, T)]) {
        let rank = |it: &Stranger| {
            let own_name = it.name.rsplit('/').next().unwrap_or_default();
            (self.displaced_by(it).is_some(), own_name.bytes().filter(u8::is_ascii_digit).count())
        };
        let mut firsts = HashMap::new();
        for at in 0..strangers.len() {
            let file = strangers[at].0.found.stamp.file;
            let first = *firsts.entry(file).or_insert(at);
            let (own, other) = (&strangers[at].0, &strangers[first].0);
            if other.found.stamp.file.may_be(file) && rank(own) > rank(other) {
                strangers.swap(first, at);
            }
        }
    }

    /// The file that had a stranger's name, unless that has moved to another.
    fn displaced_by<'a>(&self, stranger: &'a Stranger) -> Option<&'a (u64, Box<Cursor>)> {
        stranger.former.as_ref().filter(|(number, _)| self.unclaimed.contains(number))
    }

    fn claim(&mut self, number: Option<u64>, found: &mut Found) {
        found.number = number;
        found.was_put_off = false;
        number.inspect(|number| _ = self.unclaimed.remove(number));
    }

    /// Has something saved of a file that has gone, under a name that the folder does not have.
    fn save_as(&mut self, scan: &mut Scan, number: u64, name: &str, to_save: ToSave) -> Option<Found> {
        let mut found =
            Found::new(scan.cursors.get(number)?.stamp, None, scan.now, scan.options.finished_after);
        scan.rename(Move { number, has_changed: false }, name, &mut found, Displaces::Log);
        self.claim(Some(number), &mut found);
        found.to_save = to_save;
        Some(found)
    }

    /// Gives a stranger its name, and the cursor that has `moved` or else a new one. `placed_files` have cursors already.
    fn place(
        &mut self,
        scan: &mut Scan,
        stranger: &mut Stranger,
        moved: Option<Move>,
        placed_files: &Identities,
    ) -> io::Result<()> {
        let (name, stamp) = (stranger.name, stranger.found.stamp);
        let file = scan.open(name, stranger.found)?;
        let is_known = || placed_files.may_have(stamp.file) || scan.cursors.resting.has_file(stamp);
        let is_a_link = moved.is_none() && file.stat()?.links > 1 && is_known();
        // A log would have each row twice. But a name that has been saved must not go on reading as an earlier file.
        if is_a_link && self.displaced_by(stranger).is_none() && scan.may_be_a_log(name, &file, stamp)? {
            stranger.found.note_progress();
            return Ok(());
        }
        let moved = moved.map(|it| self.with_its_forerunner_first(scan, it, name, stamp));
        let mover = moved.and_then(|it| scan.cursors.get(it.number));
        // A card that has only just found the two cannot have seen either grow.
        let is_rotated = mover.is_some_and(|it| it.is_log() || it.displaces() == Displaces::Unknown);
        let displaced = stranger.former.as_ref().filter(|(number, _)| self.unclaimed.contains(number));
        let Label { displaces, lineage, has_grown } = match displaced {
            Some((number, old)) => scan.label_after(*number, old, stranger, &file, is_rotated)?,
            None => scan.label_of_a_free_name(stranger, moved.is_none()),
        };
        if let Some(&(number, ref old)) = displaced {
            if moved.is_none()
                && scan.presence.is_in_sight(scan.folder, name)
                && is_too_soon(old, stranger.found, &file, displaces)?
            {
                stranger.found.was_put_off = true;
                return Ok(());
            }
            if displaces == Displaces::Version {
                if moved.is_none() && self.end_before_the_fold(scan, number, name, stranger.found) {
                    return Ok(());
                }
                scan.remnants.forget(number);
            } else {
                self.begun_again.insert(number, name.to_owned());
            }
            if old.stamp == stamp && stranger.found.has_paused() {
                stranger.found.note_unstamped_change();
            }
            self.displace(scan, number, stamp, displaces);
        }
        let number = match moved {
            Some(moved) => scan.rename(moved, name, stranger.found, displaces),
            None => {
                let mut cursor = next_after(stranger, &file, displaces)?;
                cursor.follows_a_saved_file = displaced.is_some_and(|(_, old)| {
                    old.origin != Origin::Repeat && (old.known_len() > 0 || old.follows_a_saved_file)
                });
                let number = scan.begin(cursor);
                if let Some(&twin) = self.twins.get(name) {
                    scan.cursors.update(twin, |cursor| _ = cursor.merge.get_or_insert(Merge::twin(number)));
                }
                number
            }
        };
        scan.cursors.update(number, |cursor| {
            (cursor.lineage, cursor.is_a_link) = (lineage, cursor.is_a_link || is_a_link);
            if has_grown {
                (cursor.has_grown, cursor.inherits_growth) = (true, false);
            }
        });
        self.claim(Some(number), stranger.found);
        if moved.is_none_or(|it| !it.has_changed) {
            scan.still_fits(number, name, stranger.found)?;
        }
        Ok(())
    }

    /// Takes a cursor's name for the file with this stamp.
    fn displace(&mut self, scan: &mut Scan, number: u64, by: Stamp, displaces: Displaces) {
        let Some(old) = scan.cursors.get(number) else { return };
        let (is_in_place, was_gone) = (old.stamp.is_of_the_same_file(by), old.is_gone);
        let was_put_aside = was_gone
            && old.has_grown
            && !old.may_recur()
            && !old.is_repeated
            && self.missing.contains_key(&number);
        scan.has_displaced = true;
        if is_in_place || displaces == Displaces::Version {
            scan.handles.close(number);
        }
        // It may yet be written to, or turn up as a copy, or among the files that were left for the next scan.
        let may_turn_up = !was_gone && (displaces != Displaces::Version || scan.is_partial);
        if may_turn_up || scan.handles.get(number).is_some() || scan.remnants.get(number).is_some() {
            scan.cursors.update(number, |cursor| {
                cursor.name = None;
                if is_in_place {
                    cursor.stamp = cursor.stamp.of_no_file();
                }
            });
        } else if was_put_aside && displaces != Displaces::Version {
            scan.cursors.update(number, |cursor| {
                (cursor.name, cursor.stamp, cursor.was_put_aside) = (None, cursor.stamp.of_no_file(), true);
            });
        } else {
            scan.cursors.remove(number);
            self.unclaimed.remove(&number);
        }
    }
}

impl Scan<'_> {
    fn open(&self, name: &str, found: &Found) -> io::Result<Source> {
        found.departed.clone().map_or_else(|| Source::open(&self.folder.place(name)), Ok)
    }

    /// Whether a file that has a cursor under another name is a log, or shows nothing else as yet.
    fn may_be_a_log(&self, name: &str, file: &Source, stamp: Stamp) -> io::Result<bool> {
        let is_a_log =
            |it: &Cursor| it.stamp.is_of_the_same_file(stamp) && (it.has_grown || it.rows().is_some());
        let shape = Shape::of(file, stamp.len)?;
        let shows_it = stamp.len == 0
            || shape.is_text()
                && (shape.looks_like_rows() || shape.may_have_rows() && file.has_a_writer() == Some(true))
            || self.cursors.iter().any(|(_, it)| is_a_log(it));
        Ok(is_named_for_rows(name) || shows_it && !self.options.policy.is_overwritten(name))
    }

    /// Returns the file's number.
    fn begin(&mut self, cursor: Cursor) -> u64 {
        let number = loop {
            let number = random(self.entropy);
            if !self.cursors.has(number) {
                break number;
            }
        };
        self.cursors.insert(number, Cursor { seen_at: Some(self.now), ..cursor });
        // Were its number forgotten in a power cut, the file would be listed twice.
        self.cursors.sync_soon();
        number
    }

    fn rename(&mut self, moved: Move, name: &str, found: &mut Found, displaces: Displaces) -> u64 {
        self.cursors.update(moved.number, |cursor| {
            cursor.is_rotated |= displaces != Displaces::Version;
            cursor.is_overwritten |= moved.has_changed && !cursor.saved.is_blank();
            (cursor.name, cursor.displaces) = (Some(hash_name(name)), Some(displaces));
            (cursor.is_arriving, cursor.is_announced, cursor.is_gone, cursor.is_unchecked) =
                (true, false, false, true);
        });
        self.cursors.sync_soon();
        found.to_save = ToSave::OnlyItsName;
        moved.number
    }
}

/// Whether the file may be in the midst of being written again, so that what it lacks now shows nothing. Nothing is kept of
/// it meanwhile, so it must show no row of its own.
fn is_too_soon(old: &Cursor, new: &Found, file: &Source, displaces: Displaces) -> io::Result<bool> {
    let (is_overwritten, len) = (displaces == Displaces::Version, new.stamp.len);
    if old.is_gone || new.has_paused() || new.is_overdue() || new.is_database {
        return Ok(false);
    }
    if is_overwritten && (old.rows().is_none() || len >= old.saved.len) {
        return Ok(false);
    }
    if len == 0 || new.was_put_off || len >= old.known_len() {
        return Ok(len == 0);
    }
    let Some(opening) = old.outline.and_then(Outline::opening) else { return Ok(false) };
    let is_open = || file.has_a_writer() == Some(true);
    if opening.is_in(file)? {
        return Ok(!old.may_recur() || is_open());
    }
    let has_no_row = || Ok(old.rows().is_some() && !lines(&file.read(0, SAMPLE_BYTES)?).any(is_row));
    let may_be_its_start = !is_overwritten && len < opening.end && new.stamp.is_of_the_same_file(old.stamp);
    if may_be_its_start && !is_open() { has_no_row() } else { Ok(may_be_its_start) }
}

/// The cursor of a new file, with what the last one of its name shows of when to save it.
fn next_after(stranger: &Stranger, file: &Source, displaces: Displaces) -> io::Result<Cursor> {
    let mut cursor = Cursor::new(hash_name(stranger.name), stranger.found.stamp, displaces);
    let Some((number, former)) = &stranger.former else { return Ok(cursor) };
    cursor.has_a_stuck_time = former.is_gone
        && former.stamp.written_ns() == cursor.stamp.written_ns()
        && (former.has_a_stuck_time || former.may_have_a_stuck_time(file, cursor.stamp)?);
    let is_edited = || former.outline.map_or(Ok(false), |it| it.ends_in(file, cursor.stamp.len));
    if displaces != Displaces::Version {
        if !former.is_gone && is_edited()? {
            let is_in_place = former.stamp.is_of_the_same_file(cursor.stamp);
            if is_in_place {
                cursor.follow(*number, former, true);
            }
            // Readers compare only plain text, so they are told of a recording that was given its header, or of framed rows.
            let is_framed = file.read(0, 512)?.iter().filter(|it| matches!(it, 1..=8 | 14..=25)).count() > 1;
            let needs_telling = former.has_grown && (former.rows().is_none() || is_framed);
            // A crash may have kept the zeros that it was offered with from being saved. Readers then find it to go on here.
            if needs_telling && !(former.saved.len > 0 && former.saved.matches_all(file)?) {
                cursor.repeats = Some(*number);
            }
        }
        cursor.follows_a_log = former.has_grown;
        return Ok(cursor);
    }
    // A recording whose header counts its samples, or one that is filled in, grows by being rewritten.
    let is_recording = match former.outline {
        Some(Outline::Bytes { last, .. }) => {
            is_edited()?
                && (former.has_grown || file.read(last.end, 64)?.iter().any(|byte| !is_padding(byte)))
        }
        _ => false,
    };
    (cursor.has_grown, cursor.inherits_growth) = (is_recording, true);
    cursor.follow(*number, former, false);
    cursor.tables.clone_from(&former.tables);
    cursor.ends_open = former.ends_open || ends_open_as(former, file, cursor.stamp.len)?;
    Ok(cursor)
}

/// Whether both files end as a table does that is written whole. But the first may be a log that ended its line unseen, and
/// was begun again. So a line that is shorter than the row before it counts only from the second overwriting on.
fn ends_open_as(former: &Cursor, file: &Source, len: u64) -> io::Result<bool> {
    if len == 0 || former.unended.is_none() || former.rows().is_none() {
        return Ok(false);
    }
    let shape = Shape::of(file, len)?;
    Ok(shape.end_of_lines(file, shape.used.saturating_sub(1), shape.used)?.is_none()
        && (former.displaces() == Displaces::Version || !shape.ends_short_of(1, file)?))
}

fn owners(cursors: &Cursors) -> HashMap<NameHash, u64> {
    cursors.iter().filter_map(|(number, cursor)| Some((cursor.name?, number))).collect()
}

/// A number for a file, or a mark.
pub fn random(entropy: &mut dyn Entropy) -> u64 {
    let mut bytes = [0; 8];
    entropy.fill(&mut bytes);
    u64::from_le_bytes(bytes)
}
