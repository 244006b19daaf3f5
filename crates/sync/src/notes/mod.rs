//! Notes: the envelopes that grant a generation, and the rewraps that replace a capsule's old seal.
//!
//! Only *live* notes spread by themselves. What the roster has made stale travels only beside a
//! capsule that has nothing else to open it, so whatever has been erased stays erased.
//!
//! - `take` decides what is stored, and `pull` finds what a peer has and we lack.
//! - `inbox` keeps a flood of rewraps from holding up receipts.
//! - `retire` tracks each capsule from "a removed laptop could open this" to "erased".

mod early;
mod inbox;
mod pull;
mod report;
mod retire;
mod take;
mod tree;

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_roster::{Role, Roster};
use blindmesh_seal::{CapsuleId, GenerationId, MachineId, Note, NoteId, Subject};
use blindmesh_store::Mark;

use self::inbox::Inbox;
use self::pull::Pull;
use self::report::Reports;
use self::retire::Retirement;
use self::tree::Tree;
pub(crate) use take::keyed;

use crate::refusal::Handled;
use crate::wire::{NoteMessage, Topic};
use crate::{ConnId, Engine, Refusal};

#[derive(Default)]
pub(crate) struct NoteState {
    envelopes: Tree,
    /// Empty, except on an archive.
    rewraps: Tree,
    /// The last write of a note, until it is durable. Meanwhile, nothing is reported or erased.
    written: Option<Mark>,
    /// Envelopes that came ahead of their generation's record.
    early: BTreeMap<ConnId, Vec<Note>>,
    reports: BTreeMap<ConnId, Reports>,
    pulls: BTreeMap<ConnId, Pull>,
    /// What waits for notes that are on their way from the disk: capsules to review, notes to store
    /// beside them, and peers' requests.
    unreviewed: BTreeSet<CapsuleId>,
    unstored: Vec<Note>,
    unanswered: BTreeMap<ConnId, (u64, Vec<NoteId>)>,
    inbox: Inbox,
    retirement: Retirement,
}

impl NoteState {
    fn waits_for_disk(&self) -> bool {
        !self.unreviewed.is_empty() || !self.unstored.is_empty()
    }

    fn tree(&mut self, topic: Topic) -> &mut Tree {
        match topic {
            Topic::Envelopes => &mut self.envelopes,
            Topic::Rewraps => &mut self.rewraps,
        }
    }
}

/// Whether a note is worth spreading: an envelope for an analyst, or an analyst's rewrap under a
/// generation that no removed machine has.
fn is_live(roster: &Roster, note: &Note) -> bool {
    let is_trusted = |machine| {
        roster.member(machine).is_some_and(|member| member.role == Role::Analyst)
            || machine == roster.recovery_id()
    };
    match note.subject() {
        Subject::Envelope { recipient } => roster.contains(&note.generation()) && is_trusted(recipient),
        Subject::Rewrap { .. } => roster.is_usable_generation(note.generation()) && is_trusted(note.author()),
    }
}

/// An author needs one note for a subject and a generation. If it signs more, the lowest id stands for
/// them all, so that it can neither flood the archives nor keep them from agreeing.
type Slot = (Subject, GenerationId, MachineId);

fn slot(note: &Note) -> Slot {
    (note.subject(), note.generation(), note.author())
}

fn lowest_ids(notes: &[Note]) -> BTreeMap<Slot, NoteId> {
    let mut lowest = BTreeMap::new();
    for note in notes {
        lowest.entry(slot(note)).and_modify(|id: &mut NoteId| *id = note.id().min(*id)).or_insert(note.id());
    }
    lowest
}

/// Brings a tree up to date with all the stored notes on some subjects.
fn refile(tree: &mut Tree, roster: &Roster, notes: &[Note]) {
    let lowest = lowest_ids(notes);
    for note in notes {
        tree.set(note.id(), is_live(roster, note) && lowest[&slot(note)] == note.id());
    }
}

impl Engine {
    pub(crate) fn load_notes(&mut self) {
        self.load_grace();
        self.recount_notes();
    }

    /// Works everything out afresh from the store, as after a start or after damage.
    pub(crate) fn recount_notes(&mut self) {
        if self.role != Role::Gateway {
            (self.notes.envelopes, self.notes.rewraps) = Default::default();
            self.notes.reports.values_mut().for_each(Reports::forget_pulls);
            self.refile_envelopes();
            self.begin_survey();
        }
    }

    pub(crate) fn notes_on_roster_changed(&mut self) {
        if self.role != Role::Gateway {
            self.notes.pulls.clear();
            self.take_early_envelopes();
            self.notes.reports.values_mut().for_each(Reports::forget_pulls);
            self.refile_envelopes();
            self.survey_if_outdated();
            self.send_reports();
        }
    }

    pub(crate) fn notes_on_close(&mut self, conn: ConnId) {
        self.notes.early.remove(&conn);
        self.notes.reports.remove(&conn);
        self.notes.pulls.remove(&conn);
        self.notes.unanswered.remove(&conn);
        self.notes.inbox.forget(conn);
    }

    pub(crate) fn notes_on_committed(&mut self) {
        if self.notes.written.take_if(|written| *written <= self.store.durable()).is_some() {
            self.send_reports();
            self.wake_by(self.now);
        }
    }

    pub(crate) fn notes_on_warmed(&mut self) {
        std::mem::take(&mut self.notes.unreviewed).into_iter().for_each(|capsule| self.review(capsule));
        let unstored = std::mem::take(&mut self.notes.unstored);
        self.store_live_notes(unstored);
        for (conn, (step, ids)) in std::mem::take(&mut self.notes.unanswered) {
            self.give_notes(conn, step, ids);
        }
    }

    pub(crate) fn tick_notes(&mut self) {
        self.erase_retired();
        self.save_grace();
        self.send_reports();
        self.tick_pulls();
    }

    pub(crate) fn on_note_message(&mut self, conn: ConnId, message: NoteMessage) -> Handled {
        // Neither end of a connection is a gateway, so at least one is an archive.
        let may_explore = |topic| topic == Topic::Envelopes || self.role == Role::Archive;
        match message {
            NoteMessage::Report(report) => self.on_report(conn, report),
            NoteMessage::Push(notes) => self.on_pushed_notes(conn, notes),
            NoteMessage::Explore { topic, .. } if !may_explore(topic) => Err(Refusal::Unexpected),
            NoteMessage::Explore { step, topic, twigs } => self.on_explore(conn, step, topic, twigs),
            NoteMessage::Branches { step, branches } => self.on_branches(conn, step, branches),
            NoteMessage::Want { step, ids } => self.on_wanted_notes(conn, step, ids),
            NoteMessage::Give { step, notes } => self.on_given_notes(conn, step, notes),
        }
    }

    fn refile_envelopes(&mut self) {
        let envelopes = self.store.envelopes().unwrap_or_default();
        refile(&mut self.notes.envelopes, &self.roster, &envelopes);
    }

    fn notes_are_durable(&self) -> bool {
        self.notes.written.is_none()
    }
}
