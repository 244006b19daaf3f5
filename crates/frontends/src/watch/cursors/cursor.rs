//! What is remembered of one file. The numbers that its fields skip were those of earlier builds.

use std::ops::Range;

use std::io;
use std::time::Instant;

use blindmesh_seal::{Anchor, Displaces, Extent, Lineage, Mark, Priority, Warrant};
use minicbor::{Decode, Encode};

use super::NameHash;
use crate::watch::files::Stamp;
use crate::watch::fingerprint::Fingerprint;
use crate::watch::gathering::Held;
use crate::watch::outline::{Outline, Rows, Stretch};
use crate::watch::source::Source;
use crate::watch::tables::Tables;

/// A thief could check guesses at fewer bytes than this, and other files may have the same by chance.
pub const LONG_BYTES: u64 = 4096;

/// What an earlier build's `habit` was of a file that it had seen to grow.
const APPENDS: u8 = 1;

/// One file, for as long as it only grows.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Cursor {
    /// Its name, until another file takes that.
    #[n(0)]
    pub name: Option<NameHash>,
    /// Whether the latest thing saved under that name is this file, as far as it is saved.
    #[n(1)]
    pub is_announced: bool,
    /// The file, as it was when it last matched.
    #[n(2)]
    pub stamp: Stamp,
    /// What has been saved.
    #[n(3)]
    pub saved: Fingerprint,
    /// Whether the file has yet to be compared with that, after it came to rest.
    #[n(4)]
    pub is_unchecked: bool,
    /// The position after its last part in one log, until that is known to be replicated. A file that is to be deleted keeps it.
    #[n(5)]
    pub unsent_until: Option<u64>,
    #[n(6)]
    pub origin: Origin,
    #[n(7)]
    pub held: Option<Held>,
    /// The mark of what has been saved.
    #[n(8)]
    pub mark: Mark,
    /// While `unsent_until` is set, none of its parts that may be unsent is before this position.
    #[n(9)]
    pub unsent_from: u64,
    /// The same two positions for each other log in which it may have unsent parts.
    #[n(40)]
    pub also_unsent: Option<Box<[Range<u64>]>>,
    /// Whether three archives have had all those positions.
    #[cbor(n(48), default)]
    pub is_replicated: bool,
    /// For each log, the stretch that has the parts which those no longer name. It is only a hint.
    #[n(59)]
    pub replicated: Option<Box<[Range<u64>]>>,
    /// Whether the file has left the folder, or another has its name.
    #[cbor(n(10), default)]
    pub is_gone: bool,
    #[cbor(n(11), default)]
    pub earlier: Earlier,
    /// Only an earlier build wrote this.
    #[n(12)]
    pub habit: Option<u8>,
    /// Whether it was given its name as a log is, and not in order to overwrite another file.
    #[cbor(n(14), default)]
    pub is_rotated: bool,
    /// Whether the logger has been seen to add to it, or to the file of which it is a new version.
    #[cbor(n(23), default)]
    pub has_grown: bool,
    /// What it is to the file that had its name before. An earlier build left none.
    #[n(26)]
    pub displaces: Option<Displaces>,
    /// Whether no part of it has been saved under its present name.
    #[cbor(n(27), default)]
    pub is_arriving: bool,
    /// Whether the file that had its name before had grown, and stays listed.
    #[cbor(n(28), default)]
    pub follows_a_log: bool,
    /// That of what has been saved or offered.
    #[n(29)]
    pub outline: Option<Outline>,
    /// The same, of a database's rows. Until it has its own, they are those of the file that it has overwritten.
    #[n(49)]
    pub tables: Option<Tables>,
    /// The time that its database had when that was seen to be whole only with its journal.
    #[n(51)]
    pub torn_at: Option<u64>,
    /// Whether a compressed file has been left unsaved as its copy. Any other with the same rows is another file.
    #[cbor(n(52), default, skip_if = "is_false")]
    pub is_repeated: bool,
    /// The length of the log that it `repeats`, and its own as they were compared, unless it is to stay listed beside that.
    #[n(53)]
    pub repeated_lens: Option<(u64, u64)>,
    /// Whether its name reads as an earlier file until a part of this one is saved.
    #[cbor(n(54), default, skip_if = "is_false")]
    pub follows_a_saved_file: bool,
    /// Whether the file before it had the same time and rows. Its parts then go by the gateway's clock.
    #[cbor(n(55), default, skip_if = "is_false")]
    pub has_a_stuck_time: bool,
    /// Set while a part is being saved. After a crash, nothing says whether it was.
    #[n(30)]
    pub offered: Option<Offered>,
    #[n(31)]
    pub unended: Option<Unended>,
    /// Whether its logger has been seen to leave a last line with no ending, or to overwrite one.
    #[cbor(n(32), default)]
    pub ends_open: bool,
    /// If it is a database: the length of the snapshot that last matched.
    #[n(33)]
    pub snapshot_len: Option<u64>,
    /// The file that it has overwritten, until a part has said so.
    #[n(34)]
    pub forerunner: Option<Forerunner>,
    /// Whether it was made from a [`Forerunner`], or its file changed as it was moved. Whatever has its name is then a version of it, unless it has grown.
    #[cbor(n(35), default)]
    pub is_overwritten: bool,
    /// Whether its name is declared overwritten, so that it will not stay listed.
    #[cbor(n(46), default)]
    pub is_declared_overwritten: bool,
    /// Set from when its rows are found in another file until a part has said so.
    #[n(36)]
    pub merge: Option<Merge>,
    /// Where its last stretch of less urgent parts begins, unless that is at its start.
    #[n(41)]
    pub anchor: Option<Anchor>,
    /// The log of its last bytes, if that is a less urgent one.
    #[n(42)]
    pub last_slow_log: Option<Priority>,
    /// The files that it has overwritten, if it displaces the last of them as a version.
    #[n(43)]
    pub lineage: Option<Lineage>,
    /// Whether `has_grown` is true only of the file of which it is a new version.
    #[cbor(n(44), default)]
    pub inherits_growth: bool,
    /// Whether it began as a second link to another cursor's file. Their inode then shows no move from one to the other.
    #[cbor(n(45), default)]
    pub is_a_link: bool,
    /// The log of which it is a compressed copy. Readers are told of that, if it is saved after all.
    #[n(47)]
    pub repeats: Option<u64>,
    /// The time that its database's own file had at the last snapshot, if its write-ahead log was newer.
    #[n(56)]
    pub written_before_its_wal: Option<u64>,
    /// Where the bytes begin that one look last found added to it. A file that was merged into it may lie there.
    #[n(57)]
    pub last_part_from: Option<u64>,
    /// Whether looks had missed it before another file took its name. Its rows then show no move, but only a twin.
    #[cbor(n(58), default, skip_if = "is_false")]
    pub was_put_aside: bool,
    /// Whether its card has heard of another since its last part, which a further part is to say.
    #[cbor(n(60), default, skip_if = "is_false")]
    pub is_unvouched: bool,
    /// The watcher's uptime in seconds, over all its starts, when its file was first seen with its stamp.
    #[n(62)]
    pub still_since_s: Option<u32>,
    /// When a look first found its file as it was last written. `None` if that was before this process began.
    #[cbor(skip)]
    pub seen_at: Option<Instant>,
    /// How far it had come before the pieces that wait to be packed, if there are any. The disk has only that.
    #[cbor(skip)]
    pub durable: Option<Box<Progress>>,
    /// The same for its forerunner, with the number of the file whose pieces wait.
    #[cbor(skip)]
    pub durable_forerunner: Option<Box<(u64, Option<Forerunner>)>>,
}

/// All of a cursor that a piece changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    saved: Fingerprint,
    mark: Mark,
    origin: Origin,
    forerunner: Option<Forerunner>,
    is_announced: bool,
    pub is_arriving: bool,
    /// Whether it has overwritten a file that waits too, and that did not overwrite the one before.
    pub follows_an_unsaved_file: bool,
}

/// How the start of a file was saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Origin {
    /// Like the rest.
    #[n(0)]
    Marked,
    /// This many bytes are in parts of the first format.
    #[n(1)]
    Unmarked(#[n(0)] u64),
    /// The first format saved it as gzip, under another name. Nothing can be added to that.
    #[n(2)]
    Gzipped,
    /// Some of it may never reach an archive.
    #[n(3)]
    Lost,
    /// Not at all, since it is only a compressed copy of a file that is saved.
    #[n(4)]
    Repeat,
}

/// The file that has taken up another's rows, and where they lie in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Merge {
    #[n(0)]
    pub into: u64,
    #[cbor(n(2), default)]
    pub start: u64,
    /// Zero if the two may be alike only by chance.
    #[n(1)]
    pub end: u64,
}

/// The deleted files that an earlier build joined this one to. A reader finds their bytes before its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Earlier {
    #[n(0)]
    pub len: u64,
    #[n(1)]
    pub mark: Mark,
    /// Whether they end in a part of the first format.
    #[n(2)]
    is_unmarked: bool,
    /// Whether some of them may still be only in the outbox.
    #[n(3)]
    pub may_be_unsent: bool,
}

/// Where the parts of an overwritten file end. If the new one is moved before it is saved, this one must move first, or
/// it would stay listed under their old name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Forerunner {
    #[n(0)]
    pub number: u64,
    #[n(1)]
    len: u64,
    #[n(2)]
    mark: Mark,
    #[n(3)]
    origin: Origin,
    /// Whether it is to stay listed beside the new one.
    #[cbor(n(4), default)]
    stays: bool,
    /// Whether it, or a file between the two, was moved, and a crash took that back.
    #[cbor(n(5), default, skip_if = "is_false")]
    is_left_behind: bool,
}

/// A file up to the end of a part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Offered {
    #[n(0)]
    pub len: u64,
    #[n(1)]
    digest: u64,
    /// If the same bytes are saved again, they get it again. Either part then leads on to the next, whichever has arrived.
    #[n(2)]
    pub mark: Option<Mark>,
    /// Set if they wait to be packed, so that a crash has most likely come before they were saved.
    #[n(3)]
    pub is_unpacked: Option<bool>,
}

/// The last bytes of a file, while they wait to be saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Unended {
    #[n(0)]
    pub tail: Stretch,
    /// Since when, in seconds by the gateway's clock.
    #[n(1)]
    pub since_s: u32,
    /// Whether no log lacks a reading if they go: their file is no log, they only close a document, or they were read as their
    /// file was being written anew.
    #[cbor(n(2), default, skip_if = "is_false")]
    pub is_no_reading: bool,
}

fn is_false(flag: &bool) -> bool {
    !flag
}

impl Progress {
    pub fn of(cursor: &Cursor) -> Self {
        let &Cursor { saved, mark, origin, forerunner, is_announced, is_arriving, .. } = cursor;
        Self { saved, mark, origin, forerunner, is_announced, is_arriving, follows_an_unsaved_file: false }
    }

    /// The same, with whatever a `later` one had still to tell readers.
    pub fn and_then(self, later: Self) -> Self {
        let is_lost = later.origin == Origin::Lost;
        Self {
            origin: if is_lost { Origin::Lost } else { self.origin },
            mark: if is_lost { later.mark } else { self.mark },
            is_announced: self.is_announced && later.is_announced,
            is_arriving: self.is_arriving || later.is_arriving,
            follows_an_unsaved_file: self.follows_an_unsaved_file || later.follows_an_unsaved_file,
            ..self
        }
    }
}

impl Merge {
    /// Into a file that begins with so many bytes of this one.
    pub fn at_start_of(into: u64, end: u64) -> Self {
        Self { into, start: 0, end }
    }

    pub fn twin(other: u64) -> Self {
        Self::at_start_of(other, 0)
    }

    pub fn warrant(self) -> Warrant {
        let Self { into: file, start, end } = self;
        if end == 0 { Warrant::Twin(file) } else { Warrant::Within(Extent { file, start, end }, None) }
    }
}

impl Earlier {
    /// Whether parts of the first format end at this offset of a file that follows these.
    pub fn is_unmarked_up_to(&self, offset: u64, origin: Origin) -> bool {
        if offset == 0 { self.is_unmarked } else { origin == Origin::Unmarked(offset) }
    }
}

impl Forerunner {
    /// What is saved under the name of this cursor.
    fn of(number: u64, cursor: &Cursor, stays: bool) -> Option<Self> {
        let &Cursor { saved, mark, origin, .. } = cursor;
        let own = cursor.has_parts_of_its_own().then_some(Self {
            number,
            len: saved.len,
            mark,
            origin,
            stays,
            is_left_behind: cursor.is_arriving && cursor.is_rotated,
        });
        cursor.forerunner.map(|it| Self { is_left_behind: cursor.has_left_its_forerunner(), ..it }).or(own)
    }

    /// A cursor that can only be given a name.
    pub fn cursor(self, name: NameHash, stamp: Stamp) -> Cursor {
        let Self { len, mark, origin, stays: has_grown, .. } = self;
        let saved = Fingerprint::blank(len);
        Cursor {
            saved,
            mark,
            origin,
            has_grown,
            is_overwritten: true,
            ..Cursor::new(name, stamp, Displaces::Log)
        }
    }
}

impl Offered {
    pub fn of(file: Fingerprint) -> Self {
        Self { len: file.len, digest: file.digest(&[0; 32]), mark: None, is_unpacked: None }
    }

    pub fn is(self, file: Fingerprint) -> bool {
        Self { mark: None, is_unpacked: None, ..self } == Self::of(file)
    }
}

impl Cursor {
    pub fn new(name: NameHash, stamp: Stamp, displaces: Displaces) -> Self {
        Self {
            name: Some(name),
            is_announced: false,
            stamp,
            saved: Fingerprint::EMPTY,
            is_unchecked: true,
            unsent_until: None,
            origin: Origin::Marked,
            held: None,
            mark: 0,
            unsent_from: 0,
            also_unsent: None,
            is_replicated: false,
            replicated: None,
            is_gone: false,
            earlier: Earlier::default(),
            habit: None,
            is_rotated: false,
            has_grown: false,
            displaces: Some(displaces),
            is_arriving: true,
            follows_a_log: false,
            outline: None,
            tables: None,
            torn_at: None,
            is_repeated: false,
            repeated_lens: None,
            follows_a_saved_file: false,
            has_a_stuck_time: false,
            offered: None,
            unended: None,
            ends_open: false,
            snapshot_len: None,
            forerunner: None,
            is_overwritten: false,
            is_declared_overwritten: false,
            merge: None,
            anchor: None,
            last_slow_log: None,
            lineage: None,
            inherits_growth: false,
            is_a_link: false,
            repeats: None,
            written_before_its_wal: None,
            last_part_from: None,
            was_put_aside: false,
            is_unvouched: false,
            still_since_s: None,
            seen_at: None,
            durable: None,
            durable_forerunner: None,
        }
    }

    /// Whether its forerunner is still under an earlier name.
    pub fn has_left_its_forerunner(&self) -> bool {
        self.forerunner.is_some_and(|it| it.is_left_behind || self.is_rotated)
    }

    /// Notes the file that it has overwritten, and whether that `stays` listed.
    pub fn follow(&mut self, number: u64, former: &Self, stays: bool) {
        self.forerunner = Forerunner::of(number, former, stays);
        self.durable_forerunner = match former.durable {
            Some(_) => Some(Box::new((number, Forerunner::of(number, &former.after_a_crash(), stays)))),
            None => former.forerunner.and(former.durable_forerunner.clone()),
        };
    }

    /// One that was read from a disk, unless its numbers are impossible.
    pub(super) fn checked(mut self) -> Option<Self> {
        self.has_grown |= self.habit.take() == Some(APPENDS);
        if self.displaces.is_none() && !self.is_announced {
            // An earlier build had yet to say what it displaces, in a way that has gone.
            (self.displaces, self.is_arriving) = (Some(Displaces::Unknown), true);
        }
        // An earlier build hashed rows in another way. They are hashed again when the file is next compared.
        self.outline.take_if(|it| it.rows().is_some_and(|rows| rows.words == 0));
        let is_possible = self.saved.is_possible()
            && self.earlier.len < 1 << 61
            && self.forerunner.is_none_or(|it| it.len < 1 << 62)
            && self.offered.is_none_or(|it| it.len < 1 << 62)
            && self.held.is_none_or(|held| held.from.len <= self.saved.len);
        is_possible.then_some(self)
    }

    /// As it would be if the pieces that wait had only been offered.
    pub fn as_far_as_durable(&self) -> Self {
        let Some(durable) = &self.durable else { return self.clone() };
        let Progress { saved, mark, origin, forerunner, is_announced, is_arriving, follows_an_unsaved_file } =
            durable.and_then(Progress::of(self));
        let is_ahead = self.saved.len > saved.len;
        Self {
            saved,
            mark,
            origin,
            forerunner,
            is_announced,
            is_arriving,
            displaces: if follows_an_unsaved_file { Some(Displaces::Log) } else { self.displaces },
            offered: self
                .offered
                .or(is_ahead.then(|| Offered::of(self.saved)))
                .map(|it| Offered { is_unpacked: is_ahead.then_some(true), ..it }),
            last_part_from: self.last_part_from.filter(|&it| it < saved.len),
            durable: None,
            ..self.clone()
        }
    }

    /// The same, if its forerunner's pieces were lost too.
    fn after_a_crash(&self) -> Self {
        let mut it = self.as_far_as_durable();
        if let Some(durable) = it.durable_forerunner.take() {
            it.forerunner = it.forerunner.and(durable.1);
        }
        it
    }

    /// Once its file has gone, the disk keeps nothing against which a thief could check a guess at a few bytes.
    pub(super) fn for_the_disk(&self) -> Self {
        let it = self.after_a_crash();
        if !it.is_gone {
            return it;
        }
        let saved = if it.saved.len < LONG_BYTES { Fingerprint::blank(it.saved.len) } else { it.saved };
        let (held, outline, tables, offered, unended) = Default::default();
        Self { saved, held, outline, tables, offered, unended, ..it }
    }

    /// The same, without the hint that is cheapest to lose. A last line then waits afresh, or the outline is hashed again,
    /// or a file with held rows is saved again.
    pub(super) fn with_fewer_hints(&self) -> Option<Self> {
        let mut it = self.clone();
        if let Some(tables) = self.tables.as_ref().and_then(Tables::shorter) {
            return Some(Self { tables: Some(tables), ..it });
        }
        let lose_the_rest = |it: &mut Self| {
            (it.torn_at, it.is_repeated, it.repeated_lens, it.follows_a_saved_file, it.has_a_stuck_time) =
                Default::default();
            (it.was_put_aside, it.is_unvouched) = (false, false);
            it.forerunner.iter_mut().for_each(|it| it.is_left_behind = false);
            it != self
        };
        (it.outline.as_mut().is_some_and(Outline::drop_sample)
            || it.still_since_s.take().is_some()
            || it.last_part_from.take().is_some()
            || it.offered.as_mut().and_then(|it| it.mark.take()).is_some()
            || it.replicated.take().is_some()
            || it.written_before_its_wal.take().is_some()
            || it.offered.as_mut().and_then(|it| it.is_unpacked.take()).is_some()
            || it.tables.take().is_some()
            || it.unended.take().is_some()
            || it.outline.take().is_some()
            || it.held.take().is_some()
            || lose_the_rest(&mut it))
        .then_some(it)
    }

    /// A file that an earlier build saved has displaced whatever it was going to.
    pub fn displaces(&self) -> Displaces {
        self.displaces.unwrap_or(Displaces::Log)
    }

    pub fn rows(&self) -> Option<Rows> {
        self.outline?.rows()
    }

    /// How much of its file may have been saved.
    pub fn known_len(&self) -> u64 {
        self.offered.map_or(0, |it| it.len).max(self.saved.len)
    }

    /// Whether a file begins with all that may have been saved. Unless `is_whole`, only the end of that is checked.
    pub fn is_start_of(&self, file: &Source, is_whole: bool) -> io::Result<bool> {
        let has_saved =
            if is_whole { self.saved.matches_all(file)? } else { self.saved.matches_end(file)? };
        match self.offered.filter(|it| has_saved && it.len > self.saved.len) {
            Some(offered) => Ok(self.saved.extend(file, offered.len)?.is_some_and(|it| offered.is(it))),
            None => Ok(has_saved),
        }
    }

    /// Whether any more parts can follow those that it has.
    pub fn can_go_on(&self) -> bool {
        let has_lost_its_start = self.origin == Origin::Lost && self.earlier.may_be_unsent;
        self.origin != Origin::Gzipped && !has_lost_its_start
    }

    /// Whether some of it is saved, with nothing lost and nothing joined to it.
    pub fn has_parts_of_its_own(&self) -> bool {
        matches!(self.origin, Origin::Marked | Origin::Unmarked(_))
            && self.earlier.len == 0
            && self.saved.len > 0
    }

    /// Whether no more than a header is saved, with which each of its logger's files begins.
    pub fn fits_any_log(&self) -> bool {
        let is_a_header = self.rows().is_some_and(|it| !it.has_a_row) && self.known_len() < LONG_BYTES;
        !self.is_arriving && !self.has_grown && (self.known_len() == 0 || is_a_header)
    }

    /// Whether its file, as it was last seen, has bytes that are not saved, or is empty and not known to be.
    pub fn has_unsaved(&self) -> bool {
        let len = self.snapshot_len.unwrap_or(self.stamp.len);
        self.saved.len < len || len == 0 && !self.is_announced
    }

    /// What its next part follows.
    pub fn next_from(&self) -> (Fingerprint, Mark) {
        if self.origin == Origin::Lost {
            (Fingerprint::EMPTY, self.earlier.mark)
        } else {
            (self.saved, self.mark)
        }
    }

    /// Has the whole file saved again. What was saved still serves to recognise it.
    ///
    /// The file before it under its name may be lost too, and its word would then fall on a still earlier one.
    pub fn start_over(&mut self) {
        (self.also_unsent, self.replicated) = (None, None);
        (self.origin, self.is_announced, self.unsent_until, self.held) = (Origin::Lost, false, None, None);
        (self.displaces, self.is_arriving) = (Some(Displaces::Unknown), true);
    }
}
