//! The pieces that wait to be packed, so that no look has to wait for them.
//!
//! To a look, such a piece is saved: its cursor has moved in memory, and the file's next piece goes on from it. The
//! cursor's slot on the card moves only once the piece is durable. So after a crash, it is read from the file again.

use std::collections::{HashSet, VecDeque};
use std::ops::Range;
use std::time::{Duration, Instant, UNIX_EPOCH};

use blindmesh_node::Room;
use blindmesh_seal::{Displaces, Priority};

use super::Tracker;
use crate::watch::cursors::{Cursor, Progress, hash_name};
use crate::watch::found::Found;
use crate::watch::kept::Remnants;
use crate::watch::missed::Missed;
use crate::watch::piece::{Bytes, MAX_PART_BYTES, Piece};
use crate::watch::round::Packed;
use crate::watch::spool::Spool;

/// Once the spool has this much, it takes only files that were changed [`LATELY`]. A backlog would be written twice.
const AMPLE_BYTES: u64 = 64 << 20;
const LATELY: Duration = Duration::from_secs(600);
/// Copying a longer piece would itself hold up the look.
const LONGEST_COPY_BYTES: u64 = 256 << 20;
const MAX_RESTLESS: usize = 64;
const MAX_WAITING: usize = 2048;
/// Each is an open file.
const MAX_SNAPSHOTS: usize = 32;
/// A file that is no log, and is overwritten faster than it can be packed, has so many of its states waiting, and then skips some.
const MAX_STATES: usize = 2;

#[derive(Default)]
pub struct Queue {
    /// In the order of the looks. Those of one file, or of one name, are saved in that order.
    waiting: Vec<Waiting>,
    spool: Spool,
    /// A log whose piece there was no room to copy.
    unguarded: Option<String>,
    /// The last names whose files changed while they were packed in place.
    restless: VecDeque<String>,
    /// The errors in reading since the last round, each with its file's name.
    read_faults: Vec<(String, String)>,
}

struct Waiting {
    piece: Piece,
    /// Its cursor, before it moved past this piece.
    before: Progress,
    since: Instant,
    is_with_the_packer: bool,
    /// Why the last attempt to save it failed.
    fault: Option<String>,
}

impl Queue {
    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    /// Whether a look is to take no more of the file with this name, until something has been packed.
    pub fn has_enough_of(&self, name: &str, found: &Found) -> bool {
        let own = || self.waiting.iter().map(|it| &it.piece).filter(|it| it.name == name);
        own().any(Piece::is_read_in_place)
            || own().filter(|it| !it.is_of_a_log).count() >= MAX_STATES
            || own().next().is_some() && !is_worth_copying(found, self.copied_bytes())
    }

    /// Whether one of their files has more than a look has taken of it.
    pub fn has_more_behind(&self) -> bool {
        let mut files = HashSet::new();
        self.moving().rev().any(|it| files.insert(it.piece.number) && it.piece.more_follows)
    }

    /// Since when the first has waited, or a file that must wait for one.
    pub fn waiting_since<'a>(&self, found: impl Fn(&str) -> Option<&'a Found>) -> Option<Instant> {
        let behind = |it: &Waiting| {
            found(&it.piece.name).filter(|file| self.has_enough_of(&it.piece.name, file))?.waiting_since()
        };
        self.moving().map(|it| behind(it).map_or(it.since, |since| since.min(it.since))).min()
    }

    /// Those that no fault holds up.
    fn moving(&self) -> impl DoubleEndedIterator<Item = &Waiting> {
        let faulty = Vec::from_iter(self.waiting.iter().filter(|it| it.fault.is_some()));
        self.waiting.iter().filter(move |it| !faulty.iter().any(|other| other.is_in_line_with(&it.piece)))
    }

    fn copied_bytes(&self) -> u64 {
        self.waiting.iter().filter(|it| !it.piece.is_read_in_place()).map(|it| it.piece.size()).sum()
    }

    /// How far a file is durable, if any of its pieces wait.
    pub fn durable(&self, number: u64) -> Option<Box<Progress>> {
        let own = self.waiting.iter().filter(|it| it.piece.number == number);
        own.map(|it| it.before).reduce(Progress::and_then).map(Box::new)
    }
}

impl Waiting {
    fn is_in_line_with(&self, piece: &Piece) -> bool {
        self.piece.number == piece.number || self.piece.name == piece.name
    }

    /// Takes in the next rows of its file, since each part costs radio bytes. Says whether it could.
    fn take_in(&mut self, next: &Piece) -> bool {
        let own = &self.piece;
        let goes_on = (own.number, &own.name, own.to, own.after, own.warrant)
            == (next.number, &next.name, next.from, next.before, next.warrant)
            && own.is_of_a_stream
            && next.is_of_a_stream
            && own.size() + next.size() <= MAX_PART_BYTES
            && !self.is_with_the_packer;
        let own = &mut self.piece;
        let (true, Bytes::Spooled(bytes), Bytes::Spooled(more)) = (goes_on, &mut own.bytes, &next.bytes)
        else {
            return false;
        };
        bytes.append(more);
        (own.to, own.after, own.written_ns, own.more_follows) =
            (next.to, next.after, next.written_ns, next.more_follows);
        true
    }
}

impl Tracker {
    /// Has this node's spare copies make way for the spool and for snapshots. It blocks.
    pub(in crate::watch) fn share_room(&mut self, node: &Room) {
        self.room = node.at(&self.state);
        self.remnants = Remnants::new(self.room.clone());
    }

    /// Parts a scan's pieces into those that take no time to pack, and those that are to wait.
    pub(in crate::watch) fn sort_out(&self, pieces: Vec<Piece>) -> (Vec<Piece>, Vec<Piece>) {
        let mut by_size = Vec::from_iter(&pieces);
        by_size.sort_by_key(|it| it.size());
        let (mut later, mut total) = (HashSet::new(), 0);
        for piece in by_size {
            total += piece.size();
            if piece.size() > self.at_once_bytes / 2
                || piece.size() > 0 && total > self.at_once_bytes
                || self.queue.waiting.iter().any(|it| it.is_in_line_with(piece))
            {
                later.insert(piece.number);
            }
        }
        pieces.into_iter().partition(|it| !later.contains(&it.number))
    }

    /// Whether the rows that are held must be gathered before these pieces may wait.
    pub(in crate::watch) fn has_held_rows_before(&self, pieces: &[Piece], held: &Range<u64>) -> bool {
        pieces.iter().filter_map(|it| self.cursors.get(it.number)).any(|it| it.held_among(held).is_some())
    }

    /// Copies these pieces into the spool, as far as that is needed and there is room.
    pub(in crate::watch) fn spool(&mut self, pieces: Vec<Piece>) -> Vec<Piece> {
        let (mut spooled, mut copied_bytes) = (Vec::new(), self.queue.copied_bytes());
        let room = MAX_WAITING.saturating_sub(self.queue.len());
        for mut piece in pieces.into_iter().take(room) {
            let is_a_snapshot = matches!(&piece.bytes, Bytes::In(it) if it.is_private());
            if piece.size() == 0 || is_a_snapshot && self.queue.len() + spooled.len() < MAX_SNAPSHOTS {
                spooled.push(piece);
                continue;
            }
            // A long recording is seldom touched again, and would be written to the card twice.
            let may_change = piece.is_of_a_log
                || piece.size() <= MAX_PART_BYTES
                || piece.displaces == Displaces::Version
                || self.queue.restless.contains(&piece.name);
            let is_wanted = !piece.is_read_in_place()
                || may_change
                    && self.found.get(&piece.name).is_some_and(|it| is_worth_copying(it, copied_bytes));
            // The card must still have room for all of it once it is packed.
            let total = copied_bytes + piece.size();
            let has_room = piece.size() <= LONGEST_COPY_BYTES
                && total <= self.most_spooled_bytes
                && self.room.free_bytes() > total + piece.size();
            match (is_wanted && has_room).then(|| self.queue.spool.add(piece.reader(), &self.room)) {
                Some(Ok(Some(bytes))) => (piece.bytes, copied_bytes) = (Bytes::Spooled(bytes), total),
                Some(Ok(None)) => continue,
                _ if is_a_snapshot => continue,
                _ if is_wanted && piece.is_of_a_log => self.queue.unguarded = Some(piece.name.clone()),
                _ => {}
            }
            spooled.push(piece);
        }
        spooled
    }

    /// Moves their cursors past these pieces, in memory.
    pub(in crate::watch) fn enqueue(&mut self, pieces: Vec<Piece>, now: Instant) {
        for piece in pieces {
            let Some(mut before) = self.cursors.get(piece.number).map(Progress::of) else { continue };
            // Its word is of a file that a crash would keep from ever having had the name.
            before.follows_an_unsaved_file =
                self.queue.waiting.iter().any(|it| it.piece.is_followed_by(&piece) && it.before.is_arriving);
            self.cursors.update(piece.number, |cursor| cursor.move_past(&piece));
            self.note_taken(&piece);
            if piece.is_of_a_log {
                // After a power cut, only its cursor can tell that these rows were seen.
                self.cursors.sync_soon();
            }
            let number = piece.number;
            if !self
                .queue
                .waiting
                .iter_mut()
                .rfind(|it| it.is_in_line_with(&piece))
                .is_some_and(|it| it.take_in(&piece))
            {
                let since = piece.waiting_since.unwrap_or(now);
                self.queue.waiting.push(Waiting {
                    piece,
                    before,
                    since,
                    is_with_the_packer: false,
                    fault: None,
                });
            }
            self.cursors.update(number, |cursor| cursor.durable = self.queue.durable(number));
        }
    }

    /// The pieces that wait for no other. One that has failed is tried again only if `retries`.
    pub(in crate::watch) fn take_for_the_packer(&mut self, retries: bool) -> Vec<Piece> {
        let (mut numbers, mut names, mut pieces) = (HashSet::new(), HashSet::new(), Vec::new());
        for Waiting { piece, is_with_the_packer, fault, .. } in &mut self.queue.waiting {
            let is_first = numbers.insert(piece.number) & names.insert(piece.name.clone());
            if !is_first || *is_with_the_packer || fault.is_some() && !retries {
                continue;
            }
            // Only now is it known which logs the parts before it are in.
            if let Some(cursor) = self.cursors.get(piece.number) {
                piece.anchor = cursor.anchor_for(piece.from.len);
                piece.log = cursor.slow_log().filter(|_| piece.size() == 0);
            }
            *is_with_the_packer = true;
            pieces.push(piece.clone());
        }
        pieces
    }

    pub(in crate::watch) fn note_packed(&mut self, packed: Vec<(Piece, Packed)>, now: Instant) {
        for (piece, outcome) in packed {
            let Some(at) = self.queue.waiting.iter().position(|it| it.piece.number == piece.number) else {
                continue;
            };
            match outcome {
                Packed::At(position) => {
                    self.queue.waiting.remove(at);
                    self.cursors.update(piece.number, |cursor| {
                        cursor.note_log_of(&piece, Priority::at(position));
                        cursor.note_unsent(position);
                        cursor.durable = self.queue.durable(piece.number);
                    });
                    self.note_durable(&piece);
                    if self.queue.durable(piece.number).is_none() {
                        self.cursors.update_where(|it| it.awaits(&piece), |it| it.durable_forerunner = None);
                    }
                }
                Packed::Failed(_) if matches!(&piece.bytes, Bytes::In(it) if it.keeps_its_loggers_room()) => {
                    self.give_up(at, now);
                    self.handles.close(piece.number);
                    self.missed.note(&piece.name, Missed::ROOM, now);
                }
                Packed::Failed(fault) => {
                    let waiting = &mut self.queue.waiting[at];
                    (waiting.is_with_the_packer, waiting.fault) = (false, Some(fault));
                    waiting.piece.unfit_bytes = piece.unfit_bytes;
                }
                Packed::Unreadable(error) => {
                    self.give_up(at, now);
                    self.queue.read_faults.extend(error.map(|it| (piece.name.clone(), it)));
                    self.queue.restless.push_front(piece.name);
                    self.queue.restless.truncate(MAX_RESTLESS);
                }
            }
        }
        if self.queue.waiting.is_empty() {
            self.queue.spool = Spool::default();
        }
        self.commit();
    }

    /// Drops this piece and the rest of its file's, as a crash would. The next look reads them again, if they are still there.
    fn give_up(&mut self, at: usize, now: Instant) {
        let Waiting { piece, before, .. } = &self.queue.waiting[at];
        let (piece, was_arriving) = (piece.clone(), before.is_arriving);
        for next in self.queue.waiting.iter_mut().filter(|_| was_arriving) {
            if piece.is_followed_by(&next.piece) {
                next.piece.displaces = piece.displaces;
            }
        }
        self.queue.waiting.retain(|it| it.piece.number != piece.number);
        self.cursors.update(piece.number, |cursor| {
            *cursor = cursor.as_far_as_durable();
            cursor.is_unchecked = true;
        });
        let fall_back = |it: &mut Cursor| {
            it.forerunner = it.forerunner.and(it.durable_forerunner.as_ref().and_then(|it| it.1))
        };
        self.cursors.update_where(|it| it.awaits(&piece), fall_back);
        let is_here = |it: &&Found| it.number == Some(piece.number) && it.departed.is_none();
        let own = self.found.iter().find(|(_, it)| is_here(it));
        let has_it = own.is_some_and(|(name, _)| {
            // One that is found by its name may only have been renamed since.
            matches!(piece.bytes, Bytes::At(_))
                || self
                    .bytes_of(name, piece.number)
                    .open()
                    .and_then(|it| piece.to.matches_end(&it))
                    .unwrap_or(false)
        });
        if piece.is_of_a_log && !has_it {
            self.missed.note(&piece.name, Missed::ROWS, now);
        } else if !has_it && piece.is_read_in_place() && !self.options.policy.is_overwritten(&piece.name) {
            self.missed.note(&piece.name, Missed::STATE, now);
        }
        if was_arriving && piece.displaces != Displaces::Version {
            let name = Some(hash_name(&piece.name));
            let is_next = |it: &Cursor| it.name == name && it.displaces() == Displaces::Version;
            self.cursors.update_where(is_next, |it| it.displaces = Some(piece.displaces));
        }
    }

    /// Those that hinder saving.
    pub(super) fn note_faults_of_packing(&mut self) {
        let failed = self.queue.waiting.iter().filter_map(|it| Some((&it.piece.name, it.fault.as_ref()?)));
        let unread = std::mem::take(&mut self.queue.read_faults);
        for (name, fault) in failed.chain(unread.iter().map(|(name, fault)| (name, fault))) {
            self.trouble.note(name, fault);
        }
    }

    pub(super) fn note_a_full_spool(&mut self) {
        let waits = |name: &String| {
            self.queue.waiting.iter().any(|it| it.piece.name == *name && it.piece.is_read_in_place())
        };
        self.queue.unguarded = self.queue.unguarded.clone().filter(waits);
        if let Some(name) = &self.queue.unguarded {
            self.trouble.note(
                name,
                "the spool is full, so its rows would be lost if it were begun again before they are packed",
            );
        }
    }
}

/// A card may keep local time, so a change that a look has seen counts whatever its date.
fn is_worth_copying(found: &Found, copied_bytes: u64) -> bool {
    let now_s = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    copied_bytes < AMPLE_BYTES
        || found.has_changed
        || now_s.abs_diff(found.stamp.changed().0.unsigned_abs()) < LATELY.as_secs()
}

impl Cursor {
    /// Whether this piece is of the file that it has overwritten, and was waiting then.
    fn awaits(&self, piece: &Piece) -> bool {
        self.durable_forerunner.as_ref().is_some_and(|it| it.0 == piece.number)
    }
}

impl Piece {
    /// Whether the next piece calls this one's file a version, though this does not say that of the one before.
    fn is_followed_by(&self, next: &Self) -> bool {
        self.name == next.name
            && self.number != next.number
            && self.displaces != Displaces::Version
            && next.displaces == Displaces::Version
    }
}
