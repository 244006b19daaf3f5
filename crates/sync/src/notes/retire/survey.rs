//! Going through every capsule and rewrap, after a start or a removal. It takes small steps, so that
//! neither waits for it however long the history is.

use std::time::Duration;

use blindmesh_roster::{Role, Roster};
use blindmesh_seal::{CapsuleId, GenerationId, MachineId, Note, NoteId, Subject};

use crate::Engine;

const STEP_ROWS: usize = 64;
/// From the start of one step to that of the next. A step takes about half of it.
const STEP_EVERY: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct Survey {
    next: Option<Step>,
    step_at: Duration,
    /// All that the last survey took from the roster.
    basis: Basis,
}

#[derive(Clone, Copy)]
enum Step {
    CapsulesAfter(Option<CapsuleId>),
    /// For the rewraps whose capsules are not here, or not stale.
    NotesAfter(Option<NoteId>),
}

type Basis = (Vec<GenerationId>, Vec<MachineId>);

fn basis(roster: &Roster) -> Basis {
    let usable = roster.generations().map(|(id, _)| id).filter(|id| roster.is_usable_generation(*id));
    (usable.collect(), roster.analysts().map(|analyst| analyst.id).collect())
}

impl Engine {
    pub(in crate::notes) fn begin_survey(&mut self) {
        if self.role == Role::Archive {
            let next = Some(Step::CapsulesAfter(None));
            self.notes.retirement.survey = Survey { next, step_at: self.now, basis: basis(&self.roster) };
            self.wake_by(self.now);
        }
    }

    pub(in crate::notes) fn survey_if_outdated(&mut self) {
        if self.notes.retirement.survey.basis != basis(&self.roster) {
            self.begin_survey();
        }
    }

    pub(in crate::notes) fn is_surveying(&self) -> bool {
        self.notes.retirement.survey.next.is_some() || self.notes.waits_for_disk()
    }

    pub(crate) fn tick_survey(&mut self) {
        if self.is_surveying() && self.is_due(self.notes.retirement.survey.step_at) {
            self.step_survey();
            self.notes.retirement.survey.step_at = self.now + STEP_EVERY;
            self.wake_by(self.now + STEP_EVERY);
            self.send_reports();
        }
    }

    /// A node that is not running gets no ticks, and has no peer to keep waiting.
    pub(super) fn finish_survey_if_alone(&mut self) {
        while self.is_surveying() && self.conns.iter().next().is_none() && self.step_survey() {}
    }

    /// False if the store could not be read, and the same step must be taken again.
    fn step_survey(&mut self) -> bool {
        if self.notes.waits_for_disk() {
            return false;
        }
        let next = match self.notes.retirement.survey.next {
            Some(Step::CapsulesAfter(after)) => self.survey_capsules(after),
            Some(Step::NotesAfter(after)) => self.survey_notes(after),
            None => Ok(None),
        };
        next.map(|next| self.notes.retirement.survey.next = next).is_ok()
    }

    fn survey_capsules(&mut self, after: Option<CapsuleId>) -> blindmesh_store::Result<Option<Step>> {
        let page = self.store.capsules(after, STEP_ROWS)?;
        for capsule in &page {
            if self.is_stale(capsule.generation) {
                self.review(capsule.id);
            }
        }
        Ok(Some(page.last().map_or(Step::NotesAfter(None), |last| Step::CapsulesAfter(Some(last.id)))))
    }

    fn survey_notes(&mut self, after: Option<NoteId>) -> blindmesh_store::Result<Option<Step>> {
        let page = self.store.note_ids(after, STEP_ROWS)?;
        // All are asked for before any error is given, so that those that are cold are fetched together.
        for note in page.iter().map(|id| self.store.note(id)).collect::<Vec<_>>() {
            if let Some(Subject::Rewrap { capsule }) = note?.as_ref().map(Note::subject)
                && !self.store.capsule_summary(&capsule)?.is_some_and(|it| self.is_stale(it.generation))
            {
                self.review(capsule);
            }
        }
        Ok(page.last().map(|last| Step::NotesAfter(Some(*last))))
    }
}
