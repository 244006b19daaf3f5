//! What is wrong with one file, as against a whole producer's log or the archives.

use std::fmt;
use std::ops::Range;

use blindmesh_seal::ObjectId;

use crate::Fold;

/// Why what a name reads as is not simply the last thing that was written under it, whole.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// These bytes have not arrived. The rest can be read.
    Gap(Range<u64>),
    /// Parts of the gap have arrived, and are suspect.
    SuspectParts,
    /// Parts of it are retracted, and were left out.
    RetractedParts,
    /// It has a row that this retracted part of its station has too.
    CopyOfRetracted(ObjectId, Likeness),
    /// It was asked for by its id, which has stood for more rows than are left since some were retracted.
    CutVersion,
    /// It, or a part of it, was retracted under this id by an admin who is out, and is read again.
    LapsedRetraction(ObjectId),
    /// A later version, or a part, was brought back under this id by an admin who is out, and is hidden again.
    LapsedRestoration(ObjectId),
    /// An admin chose not to trust it, and that choice has lapsed, or another's prevails.
    PastCutoff,
    /// Its gateway deleted the bytes before this offset, so nobody knows whether the logger added to them or replaced them.
    /// The id is this version's.
    Joined(u64, ObjectId),
    /// A gateway of an earlier release said that another file has its rows, and not which. The id stands for all such words of its.
    SaidMerged(ObjectId),
    /// This file has its bytes or its undated rows too, and may be its copy, or its original. The id ends the warning.
    Twin(String, ObjectId),
    /// Its last line has no ending, and may have been cut short. The id ends the warning.
    HalfRow(ObjectId),
    /// It is no file, and stands for the folded files of another name.
    Folded(Fold),
    /// Its producer had more of it, which has not arrived.
    Unfinished,
    /// This later version has not all arrived, so the one before it was read.
    LaterUnfinished(ObjectId),
    /// There is no link, and its pin has not fetched the latest of it, so what is kept was read.
    LaterNotKept,
    /// There is a later version, by a machine that is out, which no admin has vouched for.
    LaterSuspect,
    /// It has versions of any age that no admin has vouched for. That matters only to a reader of every version.
    SuspectVersions,
    /// All its versions are suspect or retracted.
    Hidden {
        /// Whether one of them is suspect, and no admin has retracted it.
        is_suspect: bool,
    },
    /// It was asked for by its id, and is suspect.
    Suspect,
    /// It was asked for by its id, and is retracted.
    Retracted,
    /// It was asked for by this id, and is only one part of its file.
    OnePart(ObjectId),
    /// It is the log or journal of an earlier version of a database.
    StaleSideFile,
}

/// What a file has in common with retracted data. The least comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Likeness {
    /// Rows with no date, which any two readings may have.
    UndatedRows,
    /// The retracted data cannot be fetched now.
    Unknown,
    /// Dated rows, or other bytes that no logger writes twice.
    DatedRows,
}

impl Flaw {
    pub(crate) fn code(&self) -> &'static str {
        match self {
            Self::Gap(_) => "gap",
            Self::SuspectParts | Self::LaterSuspect | Self::SuspectVersions | Self::Suspect => "suspect",
            Self::RetractedParts | Self::CopyOfRetracted(..) | Self::Retracted | Self::CutVersion => {
                "retracted"
            }
            Self::Unfinished | Self::LaterUnfinished(_) => "unfinished",
            Self::LapsedRetraction(_) | Self::LapsedRestoration(_) | Self::PastCutoff => "lapsed",
            Self::LaterNotKept => "behind",
            Self::Joined(..) => "joined",
            Self::SaidMerged(_) => "conflict",
            Self::Twin(..) => "twin",
            Self::HalfRow(_) => "torn",
            Self::Folded(_) => "folded",
            Self::Hidden { .. } => "hidden",
            Self::OnePart(_) => "part",
            Self::StaleSideFile => "leftover",
        }
    }

    pub(crate) fn describe(&self, name: &str, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const VOUCH: &str = "If that is honest data, an admin can run `blindmesh vouch`.";
        match self {
            Self::Gap(Range { start, end }) => write!(
                f,
                "{name} has a gap: bytes {start} to {end} have not arrived. \
                 `ls --versions {name}` lists what could be read before."
            ),
            Self::SuspectParts => write!(
                f,
                "{name} has suspect parts: they come from a machine that has been removed, so they count as missing. {VOUCH}"
            ),
            Self::StaleSideFile => write!(
                f,
                "{name} belongs to an earlier version of its database, and would spoil the present one, so it is not written \
                 beside that. An empty file that is put under its name ends this warning."
            ),
            Self::RetractedParts => write!(
                f,
                "{name} has retracted parts, which were left out. An admin has hidden them as wrong."
            ),
            Self::CopyOfRetracted(part, Likeness::Unknown) => write!(
                f,
                "{name} could not be compared with retracted rows of its station, since those cannot be fetched now. If they \
                 are lost, an admin can end this warning with `blindmesh settle {part}`."
            ),
            Self::CopyOfRetracted(part, _) => write!(
                f,
                "{name} has rows that are equal to retracted ones, so it may be a copy of those. An admin who has looked \
                 can end this warning with `blindmesh settle {part}`."
            ),
            Self::CutVersion => write!(
                f,
                "This version of {name} had rows that an admin has since retracted, so its id no longer gives the same bytes. \
                 Read the name without a version, or add --stale, for the rows that are left."
            ),
            Self::LapsedRetraction(id) => write!(
                f,
                "{name} has data that was retracted by an admin who has since been removed, so it may be wrong. \
                 An admin can hide it again with `blindmesh retract {id}`, or accept it with `blindmesh retract --undo {id}`."
            ),
            Self::LapsedRestoration(id) => write!(
                f,
                "{name} has retracted data that was brought back by an admin who has since been removed, so it is hidden again. \
                 An admin can show it with `blindmesh retract --undo {id}`, or keep it hidden with `blindmesh retract {id}`."
            ),
            Self::PastCutoff => write!(
                f,
                "{name} has data that an admin chose not to trust when removing its machine, so it may be forged. That choice no longer counts. \
                 An admin can make it again with `blindmesh remove` and a --trust flag, or accept the data with `blindmesh vouch`."
            ),
            Self::Joined(offset, id) => write!(
                f,
                "{name} is joined from several files: its gateway deleted it, and the logger made it again. That is the \
                 whole file if the logger appends. If it replaces the file, read only the last: `get {name} --range {offset}-`. \
                 This warning ends when an admin accepts the whole with `settle {id}`."
            ),
            Self::SaidMerged(id) => write!(
                f,
                "Another file may have the rows of {name} too: a gateway of an earlier release said so, and not which. \
                 Once that gateway has sent its backlog, an admin can take all such files of its out of the listing with \
                 `blindmesh settle {id}`."
            ),
            Self::Twin(other, id) => write!(
                f,
                "{name} may have rows that {other} has too, so one may be a copy. \
                 Both are listed. An admin can end this warning with `blindmesh settle {id}`."
            ),
            Self::HalfRow(id) => write!(
                f,
                "{name} may end in half a row: its logger left the last line unended. \
                 An admin can end this warning with `blindmesh settle {id}`."
            ),
            Self::Folded(fold) => {
                write!(f, "{name} is no file. {}", crate::Doubt::Folded(vec![fold.clone()]))
            }
            Self::Unfinished => {
                write!(
                    f,
                    "{name} is only the start of a longer file, whose rest has not arrived. Read it again later."
                )
            }
            Self::LaterUnfinished(id) => write!(
                f,
                "{name} has a later version, which has not all arrived, so this is the one before. \
                 To read what has: `get {name} --version {id} --stale`."
            ),
            Self::LaterNotKept => write!(
                f,
                "{name} has newer data, which this machine has not fetched yet, so this is the file as it was before. \
                 Run `blindmesh sync` when there is a link."
            ),
            Self::LaterSuspect => {
                write!(
                    f,
                    "{name} has a later version that is suspect, and was left out: it comes from a machine that has been removed. {VOUCH} \
                     If it is false, `blindmesh retract ID` ends this warning; `ls --versions {name}` gives the id."
                )
            }
            Self::SuspectVersions => write!(
                f,
                "{name} has versions that are suspect, and their rows were left out: they come from a machine that has been removed. \
                 {VOUCH} If they are false, `blindmesh retract ID` ends this warning; `ls --versions {name}` gives the ids."
            ),
            Self::Hidden { .. } => write!(
                f,
                "{name} has only suspect or retracted versions, so it does not read by name: see `ls --versions`."
            ),
            Self::Suspect => write!(f, "This version of {name} is suspect: a thief may have written it."),
            Self::Retracted => {
                write!(f, "This version of {name} has been retracted: an admin has hidden it as wrong.")
            }
            Self::OnePart(id) => write!(
                f,
                "This is only one part of {name}. To read the file up to its end: `get {name} --version {id}`."
            ),
        }
    }
}
