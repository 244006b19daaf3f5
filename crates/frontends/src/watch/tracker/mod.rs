//! The steps of a round: deciding what to save, noting what was saved, and deleting what is done with.

mod cutting;
mod deletion;
mod glancing;
mod intake;
mod left;
mod memos;
mod proof;
mod queue;
mod sweep;
mod vouching;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use blindmesh_node::OutboxMarks;
use blindmesh_node::Room;
use blindmesh_platform::files::Writes;
use blindmesh_seal::{Displaces, Entropy, OsEntropy};

use self::cutting::WallClock;
pub(super) use self::left::Left;
use self::proof::Proof;
pub(super) use self::queue::Queue;
use super::allowance::Allowances;
use super::cards::{Folder, is_silence};
use super::cursors::resting::{Key, key_of};
use super::cursors::{Cursor, Cursors, Fsync, NameHash, Offered};
use super::files::Listed;
use super::found::{Found, ToSave};
use super::handles::Handles;
use super::kept::Remnants;
use super::matching::{Matcher, Scan};
use super::missed::Missed;
use super::piece::{Bytes, Piece};
use super::policy::Kind;
use super::presence::Presence;
use super::rereading::Rereading;
use super::roots::Root;
use super::sides::SideFiles;
use super::trouble::{Trouble, explained};
use super::uptime::Uptime;
use super::{Options, gathering, losses, upgrade};

const MANY_CURSORS: usize = 1024;
/// What an alert calls the cursors.
pub(super) const CURSORS: &str = "the record of what is saved";

/// What a tracker takes from the machine that it runs on, or from a model of one.
pub struct Surroundings {
    /// For files' numbers, and marks.
    pub entropy: Box<dyn Entropy>,
    /// For the cursors.
    pub sync: Fsync,
    /// The node's own keys and data, which must never be watched.
    pub own_folders: Vec<PathBuf>,
    /// No cursor rests while there are no more than this, and a scan takes up half as many more.
    pub many_cursors: usize,
    /// A look saves so many bytes itself, in pieces of up to half as many. It leaves the rest to the packer.
    pub at_once_bytes: u64,
    /// The most that the spool takes.
    pub most_spooled_bytes: u64,
}

impl Default for Surroundings {
    fn default() -> Self {
        Self {
            entropy: Box::new(OsEntropy),
            sync: Box::new(File::sync_data),
            own_folders: Vec::new(),
            many_cursors: MANY_CURSORS,
            at_once_bytes: 512 << 10,
            most_spooled_bytes: 2 << 30,
        }
    }
}

/// What is known of the watched folders.
pub struct Tracker {
    options: Options,
    state: PathBuf,
    /// That of its own folder, for the spool and snapshots.
    room: Room,
    cursors: Cursors,
    presence: Presence,
    folder: Folder,
    handles: Handles,
    sides: SideFiles,
    proof: Proof,
    allowances: Allowances,
    rereading: Rereading,
    clock: WallClock,
    uptime: Uptime,
    remnants: Remnants,
    /// `None` if the kernel tells of none.
    writes: Option<Writes>,
    /// Whether a piece has been hurried in this run.
    has_hurried: bool,
    left_alone: usize,
    matcher: Matcher,
    missed: Missed,
    entropy: Box<dyn Entropy>,
    found: BTreeMap<String, Found>,
    /// The names under which the held rows were saved, as far as this process has seen them. Cursors have only hashes.
    held_names: HashMap<NameHash, String>,
    /// Until the first look: the files that the last process saw, and did not save all of.
    left_unsaved: HashSet<Key>,
    /// The files of which the last scan found pieces, each with what a crash had left on offer.
    offered: Vec<(u64, Option<Offered>)>,
    /// Whether it only gathers. It then lacks the settings by which to judge a new file.
    is_standing_in: bool,
    has_backlog: bool,
    /// Whether the last look left files for the next.
    has_deferred: bool,
    sweep: sweep::Sweep,
    /// As in the outbox's marks, at the last scan.
    hearings: u64,
    /// When the last `sync` was taken up.
    asked_at: Option<Instant>,
    /// How many pieces the last scan found, and how many of those are neither saved nor wait to be.
    scanned_pieces: usize,
    unsaved_pieces: usize,
    queue: Queue,
    at_once_bytes: u64,
    most_spooled_bytes: u64,
    /// Whether the last look found a file in the place of another.
    has_displaced: bool,
    rows_saved_at: Option<Instant>,
    /// As in [`Left`].
    stillest_saved: Option<Duration>,
    trouble: Trouble,
}

impl Tracker {
    /// Takes up the cursors in `state`. Nothing may have been saved to this `outbox` since it was opened.
    pub fn open(
        state: &Path,
        options: Options,
        outbox: OutboxMarks,
        Surroundings { entropy, sync, own_folders, many_cursors, at_once_bytes, most_spooled_bytes }: Surroundings,
    ) -> io::Result<Self> {
        let mut cursors = Cursors::load(state, sync, many_cursors, &outbox.held())?;
        upgrade::take_over(state, &mut cursors)?;
        let unsaved = cursors.iter().filter(|(_, cursor)| cursor.has_unsaved());
        let left_unsaved = unsaved.filter_map(|(_, cursor)| cursor.name.map(key_of)).collect();
        losses::check_at_start(&mut cursors, outbox)?;
        let presence = Presence::new(state, own_folders);
        let (found, has_backlog, has_displaced, trouble) = Default::default();
        Ok(Self {
            folder: Folder::new(&options),
            options,
            state: state.to_owned(),
            room: Room::alone(state),
            cursors,
            presence,
            handles: Handles::default(),
            sides: SideFiles::default(),
            proof: Proof::new(outbox),
            allowances: Allowances::default(),
            rereading: Rereading::default(),
            clock: WallClock::default(),
            uptime: Uptime::load(state),
            remnants: Remnants::new(Room::alone(state)),
            writes: None,
            has_hurried: false,
            left_alone: 0,
            matcher: Matcher::default(),
            missed: Missed::default(),
            entropy,
            found,
            held_names: HashMap::new(),
            left_unsaved,
            offered: Vec::new(),
            is_standing_in: false,
            has_backlog,
            has_deferred: false,
            sweep: Default::default(),
            hearings: 0,
            asked_at: None,
            scanned_pieces: 0,
            unsaved_pieces: 0,
            queue: Queue::default(),
            at_once_bytes,
            most_spooled_bytes,
            has_displaced,
            rows_saved_at: None,
            stillest_saved: None,
            trouble,
        })
    }

    /// Has it only gather from now on.
    pub(super) fn stand_in(&mut self) {
        self.is_standing_in = true;
    }

    /// Has these tell of each write to a log that is open.
    pub(super) fn hear_of(&mut self, writes: Writes) {
        self.writes = Some(writes);
    }

    /// Finds what is new.
    pub(super) fn scan(&mut self, now: Instant, outbox: OutboxMarks) -> Vec<Piece> {
        self.hear(outbox);
        self.check_against(outbox);
        self.let_rest(&outbox.held());
        self.has_backlog = false;
        self.look(now);
        let mut pieces = self.new_pieces(now);
        self.vouch(&mut pieces);
        self.handles.watch_logs(&self.folder, &self.cursors, self.writes.as_ref());
        let has_unended =
            self.cursors.resting.unended() > 0 || self.found.values().any(|it| it.unended_row.is_some());
        if self.options.delete || has_unended || self.queue.len() > 0 {
            self.uptime.record(now, self.options.finished_after);
        }
        (self.scanned_pieces, self.unsaved_pieces) = (pieces.len(), pieces.len());
        self.stillest_saved = None;
        if self.commit() { pieces } else { Vec::new() }
    }

    /// Whether these pieces are rows that could later be gathered, with those that are `held` already.
    pub(super) fn may_hold(&self, pieces: &[Piece], held: Range<u64>) -> bool {
        let with_cursors = pieces.iter().filter_map(|piece| Some((piece, self.cursors.get(piece.number)?)));
        // A file that is rewritten at every scan would have a hold begun and given up each time.
        !self.has_displaced
            && !self.has_deferred
            && !self.listed().any(|(_, _, cursor)| cursor.is_renamed_while(&held))
            // A part that only gives a file its name must not be gathered into the rows before or after it.
            && pieces.iter().all(|piece| piece.is_of_a_stream && (piece.size() > 0 || piece.from.len == 0))
            && !with_cursors.clone().any(|(piece, it)| piece.size() == 0 && it.held_among(&held).is_some())
            && gathering::are_all_of(self.listed().map(|(_, _, cursor)| cursor), &held)
            && gathering::has_room(with_cursors, self.cursors.iter().map(|(_, cursor)| cursor), &held)
    }

    /// Notes a piece that is saved, or waits to be.
    fn note_taken(&mut self, piece: &Piece) {
        if piece.size() > 0 {
            self.cursors
                .update(piece.number, |it| it.last_part_from = Some(piece.from.len).filter(|&it| it > 0));
        }
        if let Some(found) = self.found.get_mut(&piece.name) {
            found.note_saved(piece);
            self.stillest_saved = self.stillest_saved.max(Some(found.still_for()));
        }
        self.unsaved_pieces = self.unsaved_pieces.saturating_sub(1);
    }

    fn note_durable(&mut self, piece: &Piece) {
        if piece.is_on_allowance {
            self.allowances.refund(&piece.name, piece.size(), piece.copied_bytes);
        }
        // A power cut that took back both a cursor and its file, on a share, would leave no sign that rows had gone.
        if piece.size() > 0 {
            self.cursors.sync_soon();
        }
    }

    /// Ends a round, which has saved these pieces, each at its position.
    pub(super) fn settle(&mut self, saved: &[(Piece, u64)], held: Range<u64>) {
        for (piece, position) in saved {
            self.cursors.update(piece.number, |cursor| cursor.note_saved(piece, *position, &held));
            self.note_taken(piece);
            self.note_durable(piece);
        }
        self.note_faults_of_packing();
        // A piece that fails now may still have been saved before a crash.
        for (number, earlier) in std::mem::take(&mut self.offered).into_iter().rev() {
            self.cursors
                .update(number, |cursor| cursor.offered = earlier.filter(|it| it.len > cursor.saved.len));
        }
        for found in self.found.values_mut() {
            if matches!(found.to_save, ToSave::Snapshot(_)) && is_saved(&self.cursors, found) {
                self.stillest_saved = self.stillest_saved.max(Some(found.still_for()));
            }
            // A snapshot takes room on the card.
            found.to_save = ToSave::Nothing;
        }
        self.trouble.has_hindered_saving = !self.trouble.is_empty() || self.missed.has_readings();
        if self.trouble.is_empty() && !self.has_backlog {
            // Each file of a declared log is saved from its remnant once the next has come.
            let is_kept = |name: &str, found: &Found| {
                self.options.policy.kind_of(name) == Some(Kind::Log)
                    && found.number.is_some_and(|it| self.remnants.get(it).is_some())
            };
            for (name, _) in
                self.found.iter().filter(|(name, found)| found.is_elusive() && !is_kept(name, found))
            {
                self.trouble.note(name, "it is rewritten each time before it can be read");
            }
        }
        self.missed.report(&mut self.trouble);
        self.note_a_full_spool();
        self.has_backlog &= self.unsaved_pieces < self.scanned_pieces;
        self.note_held_names();
        self.commit();
    }

    /// The pieces to put in place of the held rows, if there are any and it is safe to.
    ///
    /// The cursors are made durable first. A power cut could otherwise take one back to a row inside its gathered
    /// part, and the next part would begin where none ends.
    pub(super) fn prepare_to_gather(&mut self, held: &Range<u64>) -> Option<Vec<Piece>> {
        let pieces = self.gathered(held)?;
        self.cursors.sync_soon();
        self.commit().then_some(pieces)
    }

    /// A piece for each file with held rows, if every such file is still here and that makes fewer objects.
    fn gathered(&self, held: &Range<u64>) -> Option<Vec<Piece>> {
        if !gathering::are_all_of(self.listed().map(|(_, _, cursor)| cursor), held) {
            return None;
        }
        let files = self.listed().filter(|(_, _, cursor)| cursor.held_among(held).is_some()).count();
        if !(1..held.end - held.start).contains(&(files as u64)) {
            return None;
        }
        let mut pieces = Vec::new();
        for (name, number, cursor) in self.listed() {
            let Some(rows) = cursor.held_among(held) else { continue };
            let is_renamed = cursor.is_renamed_while(held);
            // Its cursor no longer knows which files it overwrote under its old name.
            if is_renamed && rows.displaces == Some(Displaces::Version) {
                return None;
            }
            pieces.push(Piece {
                bytes: self.bytes_of(name, number),
                name: self.held_names.get(&rows.name)?.clone(),
                number,
                origin: cursor.origin,
                earlier: cursor.earlier,
                from: rows.from,
                to: cursor.saved,
                before: rows.before,
                after: cursor.mark,
                written_ns: rows.written_ns,
                more_follows: false,
                is_of_a_stream: true,
                is_of_a_log: true,
                is_hurried: false,
                is_on_allowance: false,
                waiting_since: None,
                copied_bytes: 0,
                unfit_bytes: None,
                displaces: rows.displaces.unwrap_or(Displaces::Log),
                anchor: cursor.anchor_for(rows.from.len),
                warrant: self.warrant(name, number, cursor).filter(|_| !is_renamed),
                log: None,
            });
        }
        Some(pieces)
    }

    /// Learns the names of held rows while their files still have them, and forgets those of rows that have gone.
    fn note_held_names(&mut self) {
        let mut names = HashMap::new();
        for (name, _, cursor) in self.listed() {
            let Some(rows) = cursor.held else { continue };
            let is_unrenamed = cursor.name == Some(rows.name);
            let known =
                if is_unrenamed { Some(name) } else { self.held_names.get(&rows.name).map(String::as_str) };
            names.extend(known.map(|name| (rows.name, name.to_owned())));
        }
        self.held_names = names;
    }

    /// Records that these pieces have replaced the held objects, from position `first` on.
    pub(super) fn note_gathered(&mut self, pieces: &[Piece], first: u64) {
        // The outbox has shrunk. Cursors that did not know would take it for an older one, and save all again.
        self.cursors.sync_soon();
        for (piece, position) in pieces.iter().zip(first..) {
            self.cursors.update(piece.number, |cursor| cursor.note_saved(piece, position, &(0..0)));
        }
        self.commit();
    }

    pub(super) fn options(&self) -> &Options {
        &self.options
    }

    /// Whether the last scan left files for the next.
    pub fn has_deferred(&self) -> bool {
        self.has_deferred
    }

    pub(super) fn set_logs(&mut self, logs: Vec<blindmesh_node::Pattern>) {
        self.options.policy.logs = logs;
    }

    pub(super) fn set_timing(&mut self, timing: blindmesh_node::orders::WatchTiming) {
        (self.options.interval, self.options.gather_for) = (timing.interval, timing.gather_for);
    }

    /// Whether the last scan left bytes of the files that it took up, only because it or the packer had enough to do.
    pub(super) fn has_backlog(&self) -> bool {
        self.has_backlog || self.queue.has_more_behind()
    }

    /// Whether the last scan left files that it will have room for.
    pub(super) fn has_more_to_take_up(&self) -> bool {
        self.has_deferred && self.room() > 0
    }

    /// How long to wait before the next scan.
    pub fn pause(&self) -> Duration {
        let is_packer_busy = self.queue.len() > self.cursors.many / 8;
        if self.has_backlog || self.has_more_to_take_up() && !is_packer_busy {
            Duration::ZERO
        } else {
            self.options.interval
        }
    }

    /// How long to hold further rows once some have left. One of them may have waited for a scan already.
    pub(super) fn hold(&self) -> Duration {
        self.options.gather_for.saturating_sub(self.options.interval)
    }

    pub(super) fn note_rows(&mut self, now: Instant) {
        self.rows_saved_at = Some(now);
    }

    /// Whether no row has come for as long as rows are held.
    pub(super) fn has_been_quiet(&self, now: Instant) -> bool {
        self.rows_saved_at.is_some_and(|at| now - at >= self.hold())
    }

    /// What has gone wrong, until it is taken. It has held up no other file.
    pub fn trouble(&mut self) -> &mut Trouble {
        &mut self.trouble
    }

    /// Lists the folder, and gives each file its cursor.
    pub(super) fn look(&mut self, now: Instant) {
        let mut before = std::mem::take(&mut self.found);
        let (present, absent) = self.present_roots();
        self.trouble.gone.clone_from(&absent);
        if present.is_empty() {
            self.presence.lose_sight();
            self.handles = Handles::default();
            self.has_deferred = false;
            return;
        }
        self.folder.find_cards(&present, &self.state);
        self.presence.begin_look(&self.folder);
        if self.presence.have_cards_changed() {
            // Each learns its device again when its file is found, as after a start.
            self.cursors.update_where(|_| true, |it| it.stamp.file = it.stamp.file.on_any_card());
        }
        let Listed { mounts, has_failed, left_alone, .. } = self.take_in(&present, &mut before, now);
        let left_empty = present.iter().find_map(|root| {
            let error = self.presence.check_empty_points(&self.folder, root, &mut self.trouble).err()?;
            Some(complaint(&root.path, &error))
        });
        let root = &self.options.folders[0];
        let complaint = |error| complaint(root, &error);
        let cards = self.presence.check_below(root, &mounts, &mut self.trouble);
        self.trouble.gone = absent
            .or(self.folder.complaint())
            .or(cards.err().filter(|_| !has_failed).map(complaint))
            .or(left_empty);
        if left_alone > self.left_alone * 2 {
            tracing::info!(
                count = left_alone,
                "the watched folder has hidden or unfinished files, which are not saved"
            );
            self.left_alone = left_alone;
        }
        self.missed.forget_old(now);
        self.rereading.give_turns(self.found.values_mut(), now);
        self.allowances.refill(now, self.options.finished_after);
        let mut scan = Scan {
            folder: &self.folder,
            options: &self.options,
            room: &self.room,
            presence: &self.presence,
            sides: &self.sides,
            queue: &self.queue,
            cursors: &mut self.cursors,
            handles: &mut self.handles,
            trouble: &mut self.trouble,
            missed: &mut self.missed,
            remnants: &mut self.remnants,
            uptime_s: self.uptime.earlier_s()..self.uptime.seconds(now),
            entropy: &mut *self.entropy,
            now,
            allowances: &self.allowances,
            is_partial: self.has_deferred,
            may_lack_files: has_failed,
            has_displaced: false,
            snapshots: 0,
        };
        if self.is_standing_in {
            Matcher::recognise(&mut scan, &mut self.found);
        } else {
            self.matcher.assign(&mut scan, &mut self.found, &before);
        }
        self.has_displaced = scan.has_displaced;
        self.keep_open();
        self.sides.note(&self.folder, &self.found, &self.handles);
        self.note_held_names();
        for found in self.found.values_mut().filter(|found| is_saved(&self.cursors, found)) {
            found.note_progress();
        }
    }

    /// The folders that may be listed, and what is wrong with the others. One that is silent has not gone.
    fn present_roots(&mut self) -> (Vec<Root>, Option<String>) {
        let (mut present, mut complaints) = (Vec::new(), Vec::new());
        for root in &self.folder.roots {
            match self.presence.check(&self.folder, root, &mut self.trouble) {
                Err(error) if !is_silence(&error) => {
                    self.trouble.is_unreadable |=
                        error.raw_os_error().is_some() && error.kind() != io::ErrorKind::NotFound;
                    complaints.push(complaint(&root.path, &error));
                }
                _ => present.push(root.clone()),
            }
        }
        (present, (!complaints.is_empty()).then(|| complaints.join("; ")))
    }

    fn keep_open(&mut self) {
        self.handles.keep_open(&self.folder, &self.found);
    }

    /// Where the bytes of a file are. Its handle has them even if it is moved before they are read.
    fn bytes_of(&self, name: &str, number: u64) -> Bytes {
        self.handles
            .get(number)
            .map_or_else(|| Bytes::At(self.folder.place(name)), |it| Bytes::In(it.clone()))
    }

    /// The name, number and cursor of each file that was listed.
    fn listed(&self) -> impl Iterator<Item = (&str, u64, &Cursor)> {
        let with_cursors = self.found.iter().filter_map(|(name, found)| Some((name, self.cursor_of(found)?)));
        with_cursors.map(|(name, (number, cursor))| (name.as_str(), number, cursor))
    }

    fn cursor_of(&self, found: &Found) -> Option<(u64, &Cursor)> {
        found.number.and_then(|number| Some((number, self.cursors.get(number)?)))
    }

    fn is_saved(&self, found: &Found) -> bool {
        is_saved(&self.cursors, found)
    }

    fn commit(&mut self) -> bool {
        self.cursors.commit().map_err(|error| self.trouble.note(CURSORS, error)).is_ok()
    }
}

fn complaint(folder: &Path, error: &io::Error) -> String {
    format!("{}: {}", folder.display(), explained(error))
}

fn is_saved(cursors: &Cursors, found: &Found) -> bool {
    let cursor = found.number.and_then(|number| cursors.get(number));
    cursor.is_some_and(|it| it.is_announced && it.stamp == found.stamp && !it.has_unsaved())
}
