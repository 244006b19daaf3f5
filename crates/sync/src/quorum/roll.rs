//! What a roll call is for, and what it found.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_seal::MachineId;
use blindmesh_store::Run;

use super::announcement::Announcement;
use super::book::Book;
use super::{Certainty, LiveLists, Purpose, Tally};
use crate::limits::COPIES;
use crate::wire::Stage;

/// Names a roll call until its outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallId(pub(crate) u64);

/// What ends a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Aim {
    /// The rule is met in every live list.
    Quorum(Purpose),
    /// We have learnt what this one archive knows.
    Compare(MachineId),
}

impl Aim {
    /// Whether an archive counts only once its disk has what we knew when the call began.
    pub fn gives(self) -> bool {
        matches!(self, Self::Quorum(purpose) if purpose != Purpose::Read)
    }

    pub fn whom_to_ask(self, lists: &LiveLists) -> BTreeSet<MachineId> {
        match self {
            Self::Quorum(_) => lists.members().clone(),
            Self::Compare(archive) => [archive].into(),
        }
    }

    /// Whether the answer of an archive at this stage may be counted.
    pub fn accepts(self, lists: &LiveLists, theirs: &Stage) -> bool {
        match self {
            Self::Quorum(purpose) => lists.counts(purpose, theirs),
            Self::Compare(_) => true,
        }
    }

    /// Whether an announcement that the book does not cover is worth adding. One that the book outgrows is nearly always stale.
    /// It would take three pledges to drop, and meanwhile pass to all who compare with us. No promise rests on a comparison,
    /// and whoever fetches the shorter side of a true fork announces it again.
    pub fn wants(self, book: &Book, announcement: &Announcement) -> bool {
        let is_outgrown =
            || book.of(announcement.producer()).iter().any(|it| it.outgrows(&announcement.run()));
        matches!(self, Self::Quorum(_)) || !is_outgrown()
    }

    pub fn judge(self, lists: &LiveLists, tally: &Tally) -> Certainty {
        match self {
            Self::Quorum(purpose) => lists.judge(purpose, tally),
            Self::Compare(archive) if tally.contains_key(&archive) => Certainty::Certain,
            Self::Compare(_) => Certainty::Uncertain,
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
    /// Whether the call went on until each of those had been silent for as long as a gateway would wait for it.
    pub is_thorough: bool,
    /// Whether the mesh has no first list yet, so that no answers could have been enough.
    pub awaits_list: bool,
    /// Each producer's announced runs, if the engine's driver made the call.
    pub announced: BTreeMap<MachineId, Vec<Announced>>,
    /// The producers of which some announced runs are left out, for want of room. Nothing is certain of those.
    pub overflowed: BTreeSet<MachineId>,
    /// The archives that are said to have batches whose keys are lost. Those are not announced, so a reader has to ask.
    pub keyless: BTreeSet<MachineId>,
}

impl Roll {
    /// The archives whose own word on what they have counts too, in a mesh of so many. With few answers, what any of them
    /// holds may never have been announced.
    pub fn witnesses(&self, archives: usize) -> BTreeSet<MachineId> {
        let are_few = self.certainty != Certainty::Certain || archives < crate::limits::COPIES;
        if are_few { &self.answered | &self.keyless } else { self.keyless.clone() }
    }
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
    /// This archive, for producers that ask what is lost.
    Losses,
    /// This archive, to change the list.
    HandOver,
    /// This archive, for gateways that have just started.
    Inquiry,
    /// This laptop, before its first page.
    Clearance,
    /// This archive's `sync`.
    Sync,
    /// This laptop, to tell whether a rewrap has ended.
    Rewrap,
}
