//! What a roll call is for, and what it found.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_seal::MachineId;
use blindmesh_store::Run;

use super::{Lists, Tally};
use crate::limits::COPIES;

/// Names a roll call until its outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallId(pub(crate) u64);

/// Why the roll is called.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// To learn all that was announced before the call began.
    Read,
    /// To have a quorum store what this node knows.
    Announce,
    /// Both at once: one step of a hand-over.
    HandOver,
    /// To learn what this one archive knows.
    Compare(MachineId),
}

impl Purpose {
    /// Whether an archive counts only once its disk has what we knew when the call began.
    pub(super) fn gives(self) -> bool {
        !matches!(self, Self::Read | Self::Compare(_))
    }

    pub(super) fn whom_to_ask(self, lists: &Lists) -> BTreeSet<MachineId> {
        if let Self::Compare(archive) = self { [archive].into() } else { lists.archives() }
    }

    pub(super) fn judge(self, lists: &Lists, tally: &Tally) -> Certainty {
        let is_done = match self {
            Self::Read => lists.is_certain(tally),
            Self::Announce => lists.is_announced(tally),
            Self::HandOver => lists.is_handed_over(tally),
            Self::Compare(archive) => tally.contains_key(&archive),
        };
        if is_done {
            Certainty::Certain
        } else if self == Self::Read && lists.is_certain_if_none_lies(tally) {
            Certainty::IfNobodyLies
        } else {
            Certainty::Uncertain
        }
    }
}

/// Whose announcements a call is about. Every call is also about the roster, and the lists of archives.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Scope {
    /// Every producer's.
    All,
    /// Those of these producers.
    Producers(BTreeSet<MachineId>),
}

/// Whether a call did what it was for, the worst first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Certainty {
    /// Too few archives answered.
    #[default]
    Uncertain,
    /// So few of a small list answered that one of them could hide a write by lying.
    IfNobodyLies,
    /// It did.
    Certain,
}

/// A run that a quorum may have been told of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Announced {
    /// Its chain may pass through forks. It names no base.
    pub run: Run,
    /// The archives that signed that they held it.
    pub holders: [MachineId; COPIES],
}

/// What a roll call found.
#[derive(Clone, Debug, Default)]
pub struct Roll {
    /// Whether enough archives answered.
    pub certainty: Certainty,
    /// The archives whose answers counted.
    pub answered: BTreeSet<MachineId>,
    /// Those of them that had yet to catch up.
    pub unsure: BTreeSet<MachineId>,
    /// The others of the live lists. A call that is certain does not wait for them, so they may well be up.
    pub dark: BTreeSet<MachineId>,
    /// Each producer's announced runs, if the engine's driver made the call.
    pub announced: BTreeMap<MachineId, Vec<Announced>>,
}

/// Who is told of a call's outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Caller {
    Driver,
    /// This archive, in order to become sure.
    CatchUp,
    /// This archive, in order to learn what it missed while it was cut off.
    Comparison,
    /// This archive, for a publisher that waits.
    Check,
    /// This archive's `sync`.
    Sync,
}
