//! What an answer lacks, or may lack, in words that say what to do about it.

use std::cmp::Reverse;
use std::fmt::{self, Display};
use std::ops::Range;

use blindmesh_roster::{Roster, StationName};
use blindmesh_seal::{MachineId, ONE_OUTBOX, ObjectId, Priority};
use blindmesh_store::Run;
use blindmesh_sync::{Certainty, Roll};

use super::Untold;
use super::accounts::Named;
use crate::catalog::Object;
use crate::keys::guest::AWAITS_AN_ANALYST;
use crate::{Conflict, Flaw, Result, Uninvited};

/// How many archives, or doubts, a message spells out.
const SPELLED_OUT: usize = 6;

/// One reason to think that an answer is not whole.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Doubt {
    /// This machine is out of the mesh, and is told nothing new.
    Removed,
    /// This machine is a guest, and may not read this.
    Uninvited(Uninvited),
    /// No archive answered.
    Offline,
    /// This machine founded the mesh, and knows of no archive. It cannot tell a new mesh from an old copy of its folder.
    NoArchives,
    /// This machine knows of one or two archives. The mesh may have grown without their hearing of it.
    FewArchives,
    /// This station has announced more runs than a reader has room for.
    Overflowed(StationName),
    /// The user did not want to wait for any.
    Unasked,
    /// These archives of a small list did not answer. The read is certain unless one of the others lies.
    Dark(Vec<String>),
    /// Too few archives answered for a certain read. These did not, or have yet to catch up.
    Uncertain(Vec<String>),
    /// No read can be certain, since the mesh's list of archives awaits this.
    NoList(String),
    /// The catalog could not take in all that the store has, for this reason.
    Unindexed(String),
    /// Some of one producer's objects are not among those that the answer was drawn from.
    Absent(Absent),
    /// Something is wrong with the file that has this full name.
    Flaw(String, Flaw),
    /// The latest version is not known to have replaced this other one.
    Conflict(Conflict),
    /// A listing leaves out earlier files of these names, which were overwritten.
    Folded(Vec<Fold>),
    /// Two machines were given one name at once, so their objects are under these names instead.
    Contested {
        /// The name.
        name: String,
        /// What each machine goes by.
        machines: Vec<String>,
    },
    /// Archives were put out that may have had the only copies of some of a station's writes.
    Unaccounted {
        /// The station.
        station: StationName,
        /// Whether those can only be writes that were never confirmed.
        is_unannounced: bool,
    },
    /// A store's files have this many places that cannot be read, and nothing says what lay there.
    Damaged(u64),
    /// Gateways were admitted both for this station and otherwise, so it may lack their objects, or have them wrongly.
    Moved {
        /// The station.
        station: StationName,
        /// What some of those gateways go by.
        gateways: Vec<String>,
    },
}

/// A name whose earlier files are only versions of it, though nobody has said that it is meant to be overwritten.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Fold {
    /// The full name.
    pub name: String,
    /// What an admin settles, to accept all such folds under it.
    pub id: ObjectId,
}

/// Objects whose names this node cannot know.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Absent {
    /// What their names start with, before the first slash.
    pub folder: StationName,
    /// How many there are, at least.
    pub objects: u64,
    /// How many of those could be on archives that were not heard, and so are not to be called lost.
    pub(super) perhaps_replicated: u64,
    /// Whether only an account tells of them, as at the end of a log.
    pub(super) is_only_told: bool,
    /// Why they are absent.
    pub why: Absence,
    producer: MachineId,
    /// The gateways that replaced it, all of whose objects are later.
    successors: Vec<MachineId>,
    /// Where they lie: neighbours in one outbox make one span.
    spans: Vec<Span>,
    /// Whether positions say what was written after them.
    is_located: bool,
    /// If they are holes in a log, the position that follows each.
    hole_ends: Vec<u64>,
    /// Those of them that their producer has named. Only lives can show that anything is later than these.
    named: Vec<Named>,
    /// If they could not be listed here, the positions that archives have all the same.
    claimed: Vec<Range<u64>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Span {
    /// From the first that is absent to the last.
    positions: Range<u64>,
    /// Where the ordinals begin of a disk that came after this one.
    next_outbox: Option<u64>,
}

/// Why objects are absent.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Absence {
    /// Their producer sent later ones first, and has since been removed or wiped. Had it sent in order, nothing would have shown that.
    Abandoned,
    /// Their producer's disk failed to read them, and it has not given them up.
    HeldUp,
    /// They rotted on their producer before it could send them.
    Lost,
    /// Three archives had them, and none has now.
    Vanished,
    /// They are lost, and this machine's operator has said that it is known.
    WrittenOff,
    /// They are announced, and no archive in reach has handed them over.
    Unfetched,
    /// They came, and could not be stored here, for this reason.
    Unstored(String),
    /// They are listed, and no live archive holds them, so a pin cannot keep them.
    NoCopy,
    /// Their labels cannot be opened yet.
    Sealed,
    /// The same, on a guest: no analyst has handed out their keys.
    Unhanded,
    /// They cannot be opened, and are suspect. A thief can make some that never open, so `write-off` ends this.
    SealedSuspect,
    /// They are suspect, and beyond what this machine takes from one that is out.
    Capped,
    /// They are missing from the one archive's folder that is being read, or are damaged there.
    NotInFolder,
    /// If there are any, they went with archives that were put out.
    Unaccounted,
    /// There may be none.
    Untold(Untold),
}

impl Absence {
    /// The reasons that say that a producer's disk failed before it had sent them.
    pub const UNSENT: [Self; 2] = [Self::HeldUp, Self::Lost];
    /// The reasons that say that they are listed, and have not been opened.
    pub const SEALED: [Self; 3] = [Self::Sealed, Self::Unhanded, Self::SealedSuspect];
}

/// All the doubts about one answer.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Doubts(Vec<Doubt>);

impl Doubt {
    /// The doubts that a roll call leaves. `list_trouble` says what the list of archives awaits.
    pub(super) fn of_roll(
        roster: &Roster,
        roll: &Roll,
        list_trouble: impl Fn() -> Option<String>,
    ) -> Vec<Self> {
        let mut names =
            Vec::from_iter(roll.dark.union(&roll.unsure).map(|&id| roster.name_of(id).to_string()));
        names.sort_by(|a, b| (a.len(), a).cmp(&(b.len(), b)));
        let of_the_mesh = match roll.certainty {
            Certainty::IfNotGrown if roster.archives().len() == 0 => Some(Self::NoArchives),
            Certainty::IfNotGrown => Some(Self::FewArchives),
            Certainty::Certain => None,
            Certainty::IfNobodyLies => Some(Self::Dark(names)),
            Certainty::Uncertain if roll.answered.is_empty() => Some(Self::Offline),
            Certainty::Uncertain => Some(list_trouble().map_or(Self::Uncertain(names), Self::NoList)),
        };
        // A removal names what is trusted of its machine, so a thief's announcements end with it.
        let overflowed = roll.overflowed.iter().filter(|&&it| roster.member(it).is_some());
        of_the_mesh
            .into_iter()
            .chain(overflowed.map(|&it| Self::Overflowed(roster.station_of(it).name)))
            .collect()
    }

    /// The doubt about these names, if there are any.
    pub(crate) fn of_folds(folds: Vec<Fold>) -> Option<Self> {
        (!folds.is_empty()).then_some(Self::Folded(folds))
    }

    /// The only station that it bears on.
    fn folder(&self) -> Option<&StationName> {
        match self {
            Self::Absent(Absent { folder, .. })
            | Self::Moved { station: folder, .. }
            | Self::Unaccounted { station: folder, .. }
            | Self::Overflowed(folder) => Some(folder),
            _ => None,
        }
    }

    /// Whether something that was saved for good could exist, and not have been found.
    pub fn may_hide_replicated(&self) -> bool {
        match self {
            Self::NoArchives | Self::FewArchives | Self::Uncertain(_) | Self::NoList(_) => true,
            _ => self.is_lack(),
        }
    }

    /// Its words among other doubts. If one of those [may hide](Self::may_hide_replicated) something, it vouches for nothing.
    pub fn words(&self, may_hide_replicated: bool) -> String {
        match self {
            Self::Dark(dark) if may_hide_replicated => {
                format!("Dark (not answering): {}. What is missing here may be there.", spell_out(dark, ", "))
            }
            _ => self.to_string(),
        }
    }

    /// The one that archives which were put out unheard leave about a producer's log.
    pub(crate) fn of_possible_losses(roster: &Roster, producer: MachineId) -> Option<Self> {
        let is_unannounced = roster.possible_losses(producer).map(|it| it.is_unannounced).min()?;
        Some(Self::Unaccounted { station: roster.station_of(producer).name, is_unannounced })
    }

    /// Whether it says only that another file may have some of one file's rows.
    pub(crate) fn is_of_repeated_rows(&self) -> bool {
        matches!(self, Self::Flaw(_, Flaw::Twin(..) | Flaw::SaidMerged(_)))
            || matches!(self, Self::Conflict(it) if it.cause == crate::Cause::SharedRows)
    }

    /// Whether it is of a kind that a read finds by comparing rows.
    pub fn is_of_compared_rows(&self) -> bool {
        self.is_of_repeated_rows()
            || matches!(self, Self::Flaw(_, Flaw::CopyOfRetracted(..)))
            || matches!(self, Self::Conflict(it) if it.cause == crate::Cause::SavedAgain)
    }

    /// Whether it says that no archive was heard at all.
    pub fn is_cut_off(&self) -> bool {
        matches!(self, Self::Removed | Self::Offline | Self::Unasked)
    }

    /// Whether too few archives were heard to know what an admin has retracted, or found suspect.
    pub(crate) fn may_miss_a_decision(&self) -> bool {
        self.is_cut_off() || matches!(self, Self::Uncertain(_) | Self::NoList(_))
    }

    /// Its kind, for programs.
    pub fn code(&self) -> &'static str {
        match self {
            Self::Removed
            | Self::Offline
            | Self::Unasked
            | Self::NoArchives
            | Self::FewArchives
            | Self::Overflowed(_)
            | Self::Dark(_)
            | Self::Uncertain(_)
            | Self::NoList(_)
            | Self::Unindexed(_) => "behind",
            Self::Contested { .. } | Self::Moved { .. } => "contested",
            Self::Uninvited(_) => "uninvited",
            Self::Flaw(_, flaw) => flaw.code(),
            Self::Conflict(_) => "conflict",
            Self::Folded(_) => "guessed",
            Self::Damaged(_) => "damaged",
            Self::Unaccounted { .. } => "lost",
            Self::Absent(absent) => match absent.why {
                Absence::HeldUp | Absence::NoCopy => "unsent",
                Absence::Abandoned | Absence::Lost | Absence::Vanished | Absence::WrittenOff => "lost",
                Absence::Unfetched | Absence::Unstored(_) => "behind",
                Absence::Sealed | Absence::Unhanded => "sealed",
                Absence::SealedSuspect | Absence::Capped => "suspect",
                Absence::NotInFolder => "damaged",
                Absence::Unaccounted => "lost",
                Absence::Untold(Untold::FirstCards) => "conflict",
                Absence::Untold(_) => "unsent",
            },
        }
    }
}

impl Absent {
    /// None so far.
    pub(crate) fn new(roster: &Roster, producer: MachineId, why: Absence) -> Self {
        let station = roster.station_of(producer);
        let later = roster.station_mates(producer).into_iter().skip(station.place as usize + 1);
        let (folder, successors) = (station.name, later.map(|machine| machine.id).collect());
        let (spans, hole_ends, named, claimed) = Default::default();
        Self {
            folder,
            objects: 0,
            perhaps_replicated: 0,
            is_only_told: false,
            why,
            producer,
            successors,
            spans,
            is_located: true,
            hole_ends,
            named,
            claimed,
        }
    }

    /// The doubt about these positions, if there are any. `runs` are as for [`located_in`](Self::located_in).
    pub(crate) fn doubt(
        roster: &Roster,
        producer: MachineId,
        why: Absence,
        positions: impl IntoIterator<Item = Range<u64>>,
        runs: &[Run],
    ) -> Option<Doubt> {
        let mut absent = Self::new(roster, producer, why);
        positions.into_iter().for_each(|positions| absent.add(positions));
        absent.located_in(runs).into_doubt()
    }

    pub(super) fn producer(&self) -> MachineId {
        self.producer
    }

    pub(crate) fn add(&mut self, positions: Range<u64>) {
        self.add_before(positions, None);
    }

    /// Adds positions of an outbox that is known to be earlier than the one that begins at `next_outbox`.
    fn add_before(&mut self, positions: Range<u64>, next_outbox: Option<u64>) {
        self.objects = self.objects.saturating_add(positions.end - positions.start);
        let is_same_outbox = |span: &&mut Span| {
            span.next_outbox == next_outbox && span.positions.start.abs_diff(positions.start) < ONE_OUTBOX
        };
        match self.spans.last_mut().filter(is_same_outbox) {
            Some(Span { positions: all, .. }) => {
                *all = all.start.min(positions.start)..all.end.max(positions.end)
            }
            None => self.spans.push(Span { positions, next_outbox }),
        }
    }

    pub(super) fn add_hole(&mut self, positions: Range<u64>, next_outbox: Option<u64>) {
        self.hole_ends.push(positions.end);
        self.add_before(positions, next_outbox);
    }

    /// Adds what stands for objects that may lie anywhere on their disk.
    pub(super) fn add_untold(&mut self, positions: Range<u64>, next_outbox: Option<u64>) {
        self.is_located = false;
        self.add_before(positions, next_outbox);
    }

    pub(super) fn add_named(&mut self, named: &[Named]) {
        self.named.extend_from_slice(named);
    }

    /// Those that this machine has named.
    pub(crate) fn named_by(&self, producer: MachineId) -> &[Named] {
        if producer == self.producer { &self.named } else { &[] }
    }

    pub(super) fn claimed_at(self, claimed: Vec<Range<u64>>) -> Self {
        Self { claimed, ..self }
    }

    /// The position that follows each hole, if all that is absent is holes in this producer's log.
    pub(crate) fn hole_ends_of(&self, producer: MachineId) -> Option<&[u64]> {
        (producer == self.producer && !self.hole_ends.is_empty()).then_some(&self.hole_ends)
    }

    /// Positions tell what came first only in a log that has not forked.
    pub(crate) fn located_in(mut self, runs: &[Run]) -> Self {
        let runs = Vec::from_iter(runs.iter().filter(|run| !run.is_of_losses()));
        self.is_located &= !runs.is_empty() && runs.windows(2).all(|pair| pair[0].end <= pair[1].start);
        self
    }

    pub(crate) fn into_doubt(self) -> Option<Doubt> {
        (self.objects > 0).then_some(Doubt::Absent(self))
    }

    /// Whether their places show that all were written before this object, but for those that are named.
    /// `is_after` says whether it comes after all that another log has before some position.
    pub(crate) fn precedes(&self, object: &Object, is_after: impl Fn(u64) -> Result<bool>) -> Result<bool> {
        if object.producer() != self.producer {
            return Ok(self.successors.contains(&object.producer()));
        }
        if self.why == Absence::Untold(Untold::FirstCards) {
            return Ok(object.era().is_some());
        }
        for Span { positions, next_outbox } in &self.spans {
            let is_of_later_disk =
                next_outbox.is_some_and(|start| (start..start + ONE_OUTBOX).contains(&object.ordinal()));
            let is_later = if Priority::at(positions.start) == Priority::at(object.position()) {
                positions.end <= object.position() && object.position() - positions.start < ONE_OUTBOX
            } else {
                is_after(positions.end)?
            };
            if !(is_of_later_disk || self.is_located && is_later) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

impl Doubts {
    /// Each of them, in no special order.
    pub fn iter(&self) -> impl Iterator<Item = &Doubt> {
        self.0.iter()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether any says that this node lacks something.
    pub fn any_lack(&self) -> bool {
        self.iter().any(Doubt::is_lack)
    }

    /// Whether a key could end any of them.
    pub(super) fn any_sealed(&self) -> bool {
        self.iter().any(|doubt| matches!(doubt, Doubt::Absent(it) if Absence::SEALED.contains(&it.why)))
    }

    /// The error for a guest that may not read what it asked for. No other doubt matters then.
    pub(crate) fn refusal_of_guest(&self) -> Option<crate::Error> {
        self.iter().find_map(|doubt| {
            if let Doubt::Uninvited(why) = doubt { Some(crate::Error::Uninvited(why.clone())) } else { None }
        })
    }

    /// Whether no archive was heard at all.
    pub fn is_cut_off(&self) -> bool {
        self.iter().any(Doubt::is_cut_off)
    }

    /// Whether some archives answered, and too few for a certain read.
    pub(super) fn is_uncertain(&self) -> bool {
        self.iter().any(|doubt| matches!(doubt, Doubt::Uncertain(_) | Doubt::NoList(_)))
    }

    /// Whether they tell already that this node lacks these positions, which archives have.
    pub(super) fn are_of_unlisted(&self, producer: MachineId, positions: &Range<u64>) -> bool {
        let has_all = |claimed: &Range<u64>| claimed.start <= positions.start && positions.end <= claimed.end;
        self.iter().any(|doubt| {
            matches!(doubt, Doubt::Absent(it) if it.producer == producer && it.claimed.iter().any(has_all))
        })
    }

    /// Those that pass a test.
    pub fn only(&self, bears: impl Fn(&Doubt) -> bool) -> Self {
        self.iter().filter(|doubt| bears(doubt)).cloned().collect()
    }

    /// Leaves out the folds under names that are not wanted.
    pub fn with_folds_under(self, is_wanted: impl Fn(&str) -> bool) -> Self {
        let narrowed = |doubt| match doubt {
            Doubt::Folded(all) => Doubt::of_folds(all.into_iter().filter(|it| is_wanted(&it.name)).collect()),
            other => Some(other),
        };
        self.into_iter().filter_map(narrowed).collect()
    }

    /// Leaves out those about objects that are absent for any of these reasons.
    pub fn without(&self, reasons: &[Absence]) -> Self {
        self.only(|doubt| !matches!(doubt, Doubt::Absent(absent) if reasons.contains(&absent.why)))
    }

    /// Leaves out those about objects of which only their producer's account tells.
    pub fn shown_by_batches(&self) -> Self {
        self.only(|doubt| !matches!(doubt, Doubt::Absent(absent) if absent.is_only_told))
    }

    /// Those that a listing tells of. A loss that is written off is told only to whoever reads, or keeps a copy of, a
    /// file that it may have cut short.
    pub fn for_listing(&self) -> Self {
        self.without(&[Absence::WrittenOff])
    }

    /// Just those that [`for_listing`](Self::for_listing) leaves out.
    pub fn written_off(&self) -> Self {
        self.only(|doubt| matches!(doubt, Doubt::Absent(Absent { why: Absence::WrittenOff, .. })))
    }

    /// Whether something that was saved for good could exist, and not have been found.
    pub fn may_hide_replicated(&self) -> bool {
        self.iter().any(Doubt::may_hide_replicated)
    }

    /// Those that bear on the names that start with any of these prefixes.
    pub fn under(&self, prefixes: &[impl AsRef<str>]) -> Self {
        let is_asked = |folder: &StationName| prefixes.iter().any(|prefix| folder.may_hold(prefix.as_ref()));
        self.only(|doubt| doubt.folder().is_none_or(is_asked))
    }

    /// Those that are about no one station, and so bear on every name.
    pub fn of_the_mesh(&self) -> Self {
        self.only(|doubt| doubt.folder().is_none())
    }

    /// Those that bear on one name.
    pub(crate) fn about(&self, name: &str) -> Self {
        let folder = name.split_once('/').map_or(name, |(folder, _)| folder);
        self.only(|doubt| doubt.folder().is_none_or(|it| it.as_str() == folder))
    }
}

impl From<Doubt> for Doubts {
    fn from(doubt: Doubt) -> Self {
        Self(vec![doubt])
    }
}

impl FromIterator<Doubt> for Doubts {
    fn from_iter<I: IntoIterator<Item = Doubt>>(doubts: I) -> Self {
        Self(doubts.into_iter().collect())
    }
}

impl Extend<Doubt> for Doubts {
    fn extend<I: IntoIterator<Item = Doubt>>(&mut self, doubts: I) {
        for doubt in doubts {
            // A listing has one warning of folds, however many pages it has.
            if let Doubt::Folded(more) = &doubt
                && let Some(Doubt::Folded(all)) = self.0.iter_mut().find(|it| matches!(it, Doubt::Folded(_)))
            {
                for fold in more {
                    if let Err(at) = all.binary_search(fold) {
                        all.insert(at, fold.clone());
                    }
                }
            } else if !self.0.contains(&doubt) {
                self.0.push(doubt);
            }
        }
    }
}

impl IntoIterator for Doubts {
    type Item = Doubt;
    type IntoIter = std::vec::IntoIter<Doubt>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
    }
}

/// A line for each, the worst first.
impl Display for Doubts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut doubts: Vec<_> = self.iter().collect();
        doubts.sort_by_key(|doubt| Reverse(doubt.weight()));
        let lines = Vec::from_iter(doubts.iter().map(|doubt| doubt.words(self.may_hide_replicated())));
        f.write_str(&spell_out(&lines, "\n"))
    }
}

impl Display for Doubt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Removed => f.write_str("This machine is out of the mesh, so it gets no new data. Ask an admin why."),
            Self::Offline => f.write_str(
                "There is no archive in reach, so this machine may be behind, and lack newer data. See `blindmesh status`.",
            ),
            Self::NoArchives => f.write_str(
                "This machine knows of no archive. Unless the mesh is new, it is behind, and needs a ticket from another admin.",
            ),
            Self::FewArchives => f.write_str(
                "This machine knows of fewer than three archives, so no read is certain. If more have been admitted, it is behind.",
            ),
            Self::Overflowed(station) => write!(
                f,
                "{station} has sent its data in more separate pieces than this machine can keep track of, so it may be behind. If that gateway is stolen or copied, an admin should remove it."
            ),
            Self::Dark(dark) => write!(
                f,
                "Dark (not answering): {}. You still have all that was replicated, and can be behind only on newer data.",
                spell_out(dark, ", ")
            ),
            Self::Uncertain(dark) => write!(
                f,
                "{} archives are dark (not answering, or yet to catch up): {}. That leaves too few for a certain read, so this machine may be behind. Read again when they are back. An admin should remove any that is gone for good.",
                dark.len(),
                spell_out(dark, ", ")
            ),
            Self::NoList(awaited) => {
                write!(f, "No read is certain yet, so this machine may be behind. The mesh waits: {awaited}.")
            }
            Self::Unindexed(why) => {
                write!(f, "The catalog of names is behind, and cannot be updated: {why}.")
            }
            Self::Uninvited(why) => why.fmt(f),
            Self::Absent(absent) => absent.fmt(f),
            Self::Conflict(conflict) => conflict.fmt(f),
            Self::Flaw(name, flaw) => flaw.describe(name, f),
            Self::Folded(folds) => write!(
                f,
                "Earlier files are not listed under {}, because they were overwritten. `ls --versions NAME` has them, and \
                 `rows` has their rows. If such a name is a log, declare it in `watch-logs`. To leave its earlier files and rows \
                 out with no warning, declare it in `watch-overwritten`, or have an admin run `blindmesh settle {}`, which also takes a pattern.",
                spell_out(&Vec::from_iter(folds.iter().map(|it| &it.name)), ", "),
                Vec::from_iter(folds.iter().take(SPELLED_OUT).map(|it| it.id.to_string())).join(" ")
            ),
            Self::Unasked => f.write_str("No archive was asked, so this machine may be behind, and lack newer data."),
            Self::Contested { name, machines } => write!(
                f,
                "The name {name} is contested: two machines were given it. Until an admin settles that with `blindmesh keep`, read under {}.",
                spell_out(machines, " or ")
            ),
            Self::Moved { station, gateways } => write!(
                f,
                "The station {station} is contested: a thief may have moved {} into it or out of it. An admin settles that with `blindmesh keep STATION/NAME`, even for a gateway that has been removed.",
                spell_out(gateways, " and ")
            ),
            Self::Unaccounted { station, is_unannounced } => write!(
                f,
                "Some of {station}'s {} may be lost, since archives were put out that may have had the only copies. Its files may be missing, short, or an old version. This ends once an admin runs `blindmesh write-off`.",
                if *is_unannounced { "unconfirmed writes" } else { "writes" }
            ),
            Self::Damaged(places) => write!(
                f,
                "The folder is damaged in {places} {}, which may have held anything: try another archive's.",
                if *places == 1 { "place" } else { "places" }
            ),
        }
    }
}

impl Display for Absent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { folder, why, .. } = self;
        let sure = self.objects.saturating_sub(self.perhaps_replicated);
        let objects = if sure == 0 { self.objects } else { sure };
        let (noun, are) = if objects == 1 { ("object", "is") } else { ("objects", "are") };
        match why {
            Absence::Untold(_) => write!(f, "Some objects of {folder} may be ")?,
            _ => write!(f, "At least {objects} {noun} of {folder} {are} ")?,
        }
        f.write_str(match why {
            _ if sure == 0 => {
                "either lost, or on archives that are not in reach. Any of its older files may be short, or an old \
                 version, so read again when those are back."
            }
            Absence::HeldUp => {
                "held up: its disk failed to read them, and they will come if it reads them again. Until then, any of \
                 its older files may be short, or an old version, so read again later. Only if that disk is beyond \
                 cure, an admin can run `blindmesh write-off`."
            }
            Absence::Lost => {
                "lost: its disk damaged them before they were sent, or every archive has lost them. Any of its older files may be short, or an old \
                 version. To accept that and read them, an admin must run `blindmesh write-off`."
            }
            Absence::Vanished => {
                "lost: three archives had them, and no archive in reach has them now. Its files may be short, or an \
                 old version. If its gateway cannot send them again, run `blindmesh write-off` to accept that."
            }
            Absence::Abandoned => {
                "unsent: it sends its newest data first, and was removed, wiped or copied before it had sent those. \
                 They come only if that card runs again. Its older files may be short, or an old version. If it \
                 will not, an admin can run `blindmesh write-off`."
            }
            Absence::NoCopy => {
                "not kept yet, because no archive in reach has a copy. The pin will fetch them once their gateway \
                 has sent them again."
            }
            Absence::WrittenOff => "lost, and written off. Its older files may be short, or an old version.",
            Absence::Unfetched => {
                "missing: this machine is behind, and no archive in reach sends them, though three have signed for them. \
                 Files may be missing or out of date, so read again when those are back. See `blindmesh status`."
            }
            Absence::Unstored(why) => return write!(f, "missing: this machine is behind, and cannot store more: {why}."),
            Absence::Sealed => {
                "sealed, and cannot be opened yet. Leave `blindmesh run` going here and on another analyst's laptop, \
                 which sends the keys. If that does not help, an archive that has them must return, or an admin must \
                 run `blindmesh recover keys`."
            }
            Absence::Unhanded => return write!(f, "sealed, and waiting for a key: {AWAITS_AN_ANALYST}."),
            Absence::SealedSuspect => {
                "suspect, and cannot be opened here yet, so any of its names may have a later version that was left out. \
                 Another analyst's laptop sends the keys when it syncs. If they are a thief's, `blindmesh write-off` on \
                 your laptop ends this warning."
            }
            Absence::Capped => {
                "suspect, and beyond what this laptop takes from a removed machine, so any of its names may have a later \
                 version that was left out. If that is honest data, an admin can run `blindmesh vouch`. If not, \
                 `blindmesh write-off` on your laptop ends this warning."
            }
            Absence::Untold(Untold::Retired) => {
                "unsent: its gateway was retired before it had run `blindmesh close`. Its files may be missing, \
                 short, or an old version. If `blindmesh status` on that card shows nothing unsent, or the card is gone, an \
                 admin can run `blindmesh write-off`."
            }
            Absence::Untold(Untold::Overtaken) => {
                "unsent: a card that is no longer in use ran an earlier release, which did not sign what it had yet to \
                 send. Its files may be missing, short, or an old version. To accept that, an admin can run \
                 `blindmesh write-off`."
            }
            Absence::Untold(Untold::FirstCards) => {
                "out of order: the first release saved them on two cards, and only a clock says which was later. A name \
                 that both saved may read as its older version, which `ls --versions` shows. To accept that, an admin must \
                 run `blindmesh write-off`."
            }
            Absence::Unaccounted => "perhaps lost, with archives that were put out.",
            Absence::NotInFolder => "missing or damaged in this folder: try another archive's.",
        })
    }
}

fn spell_out(items: &[impl Display], separator: &str) -> String {
    let mut said: Vec<_> = items.iter().take(SPELLED_OUT).map(ToString::to_string).collect();
    if items.len() > SPELLED_OUT {
        said.push(format!("and {} more", items.len() - SPELLED_OUT));
    }
    said.join(separator)
}
