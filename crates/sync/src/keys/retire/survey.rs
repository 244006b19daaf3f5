//! Going through every capsule and rewrap, after a start or a removal. It takes small steps, so that
//! neither waits for it however long the history is.

use std::time::Duration;

use blindmesh_roster::{Role, Roster};
use blindmesh_seal::{CapsuleId, GenerationId, MachineId, Note, NoteId, Subject};

use crate::cx::Cx;
use crate::keys::Keys;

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

/// Each goes on after that id.
#[derive(Clone, Copy)]
enum Step {
    /// For those that are listed as lacking a rewrap, and may have gone since.
    Listed(Option<CapsuleId>),
    Capsules(Option<CapsuleId>),
    /// For the rewraps whose capsules are not here, or not stale.
    Notes(Option<NoteId>),
}

type Basis = (Vec<GenerationId>, Vec<(MachineId, bool)>);

fn basis(roster: &Roster) -> Basis {
    let stale = roster.generations().map(|(id, _)| id).filter(|id| !roster.is_closed_to_those_out(*id));
    (stale.collect(), roster.analysts().map(|analyst| (analyst.id, analyst.admin)).collect())
}

impl Keys {
    pub(in crate::keys) fn begin_survey(&mut self, cx: &mut Cx) {
        if cx.role == Role::Archive {
            self.retirement.lists.load(cx);
            let next = Some(if self.lacks_rewraps() { Step::Listed(None) } else { Step::Capsules(None) });
            self.retirement.survey = Survey { next, step_at: cx.now, basis: basis(cx.roster) };
            cx.wake_by(cx.now);
        }
    }

    pub(in crate::keys) fn survey_if_outdated(&mut self, cx: &mut Cx) {
        if self.retirement.survey.basis != basis(cx.roster) {
            self.begin_survey(cx);
        }
    }

    pub(in crate::keys) fn survey_if_lists_are_gone(&mut self, cx: &mut Cx) {
        if cx.role == Role::Archive && super::Lists::are_gone(cx) {
            self.begin_survey(cx);
        }
    }

    pub(in crate::keys) fn is_surveying(&self) -> bool {
        self.retirement.survey.next.is_some() || self.waits_for_disk()
    }

    pub fn tick_survey(&mut self, cx: &mut Cx) {
        if self.is_surveying() && cx.is_due(self.retirement.survey.step_at) {
            self.step_survey(cx);
            if cx.store.written() > cx.store.durable() {
                cx.commit_soon();
            }
            self.retirement.survey.step_at = cx.now + STEP_EVERY;
            cx.wake_by(cx.now + STEP_EVERY);
            self.send_reports(cx);
        }
    }

    /// A node that is not running gets no ticks, and has no peer to keep waiting.
    pub(super) fn finish_survey_if_alone(&mut self, cx: &mut Cx) {
        while self.is_surveying() && cx.conns.iter().next().is_none() {
            if !self.step_survey(cx) {
                return;
            }
        }
    }

    /// False if the store could not be read, and the same step must be taken again.
    fn step_survey(&mut self, cx: &mut Cx) -> bool {
        if self.waits_for_disk() {
            return false;
        }
        let next = match self.retirement.survey.next {
            Some(Step::Listed(after)) => Ok(Some(self.survey_listed(cx, after))),
            Some(Step::Capsules(after)) => self.survey_capsules(cx, after),
            Some(Step::Notes(after)) => self.survey_notes(cx, after),
            None => Ok(None),
        };
        let Ok(next) = next else { return false };
        self.retirement.survey.next = next;
        true
    }

    fn survey_listed(&mut self, cx: &mut Cx, after: Option<CapsuleId>) -> Step {
        let page = Self::capsules_without_rewraps(cx, after, STEP_ROWS);
        page.iter().for_each(|&capsule| self.review(cx, capsule));
        page.get(STEP_ROWS - 1).map_or(Step::Capsules(None), |&last| Step::Listed(Some(last)))
    }

    fn survey_capsules(
        &mut self,
        cx: &mut Cx,
        after: Option<CapsuleId>,
    ) -> blindmesh_store::Result<Option<Step>> {
        let page = cx.store.capsules(after, STEP_ROWS)?;
        for capsule in &page {
            if self.is_stale(cx, capsule.generation) {
                self.review(cx, capsule.id);
            }
        }
        Ok(Some(page.last().map_or(Step::Notes(None), |last| Step::Capsules(Some(last.id)))))
    }

    fn survey_notes(&mut self, cx: &mut Cx, after: Option<NoteId>) -> blindmesh_store::Result<Option<Step>> {
        let page = cx.store.note_ids(after, STEP_ROWS)?;
        // All are asked for before any error is given, so that those that are cold are fetched together.
        for note in page.iter().map(|id| cx.store.note(id)).collect::<Vec<_>>() {
            if let Some(Subject::Rewrap { capsule }) = note?.as_ref().map(Note::subject)
                && !cx.store.capsule_summary(&capsule)?.is_some_and(|it| self.is_stale(cx, it.generation))
            {
                self.review(cx, capsule);
            }
        }
        Ok(page.last().map(|last| Step::Notes(Some(*last))))
    }
}
