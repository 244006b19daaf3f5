//! The grace periods of rewraps that a later removal has made stale.
//!
//! Laptops may be removed often, and that must not put off the erasure of what a stolen laptop opens. So such a period runs on,
//! unless the rewrap's own author is out. At its end only what that rewrap replaced is erased, since a later one may not
//! have been checked yet.

use blindmesh_seal::{CapsuleId, Note, NoteId};

use super::{Openers, Retirement, Rewrapped};
use crate::Now;
use crate::cx::Cx;
use crate::keys::{Keys, is_trusted};
use crate::limits::ERASED_AT_ONCE;

impl Retirement {
    /// Goes on with the periods that a capsule's stale rewraps had begun, just `before` or when the node last ran.
    pub(super) fn keep_periods(
        &mut self,
        cx: &Cx,
        capsule: CapsuleId,
        before: Option<Rewrapped>,
        stale: &[Note],
    ) {
        for note in stale {
            let running = before.filter(|it| it.note == note.id()).map(|it| it.erase_at);
            let saved =
                self.grace.served_by(note).map(|it| cx.now + cx.config.retire_after.saturating_sub(it));
            if let Some(erase_at) = running.or(saved) {
                self.outdated.entry((capsule, note.id())).or_insert(erase_at);
                self.outdated_due = self.outdated_due.min(erase_at);
            }
        }
    }
}

impl Keys {
    pub(super) fn erase_under_outdated(&mut self, cx: &mut Cx) {
        // What is erased is resealed first, which takes a generation that no removed laptop has.
        if cx.now < self.retirement.outdated_due || cx.roster.first_closed_generation().is_none() {
            return;
        }
        let expired = self.retirement.outdated.iter().filter(|(_, at)| **at <= cx.now);
        for (capsule, rewrap) in Vec::from_iter(expired.map(|(it, _)| *it).take(ERASED_AT_ONCE)) {
            let Some(openers) = self.openers(cx, capsule) else { continue };
            // It is forgotten only once a look finds nothing left.
            let Some(replaced) = replaced_by(cx, openers, rewrap) else {
                self.retirement.outdated.remove(&(capsule, rewrap));
                continue;
            };
            if !self.erase(cx, capsule, replaced) {
                return;
            }
            self.review(cx, capsule);
        }
        self.retirement.outdated_due = self.retirement.outdated.values().copied().min().unwrap_or(Now::MAX);
    }
}

/// The openers as they were while this rewrap was live, if its author is still trusted and they had anything to erase.
fn replaced_by(cx: &Cx, mut openers: Openers, rewrap: NoteId) -> Option<Openers> {
    let is_by_member = |note: &&Note| is_trusted(cx.roster, note.author()) && !note.is_reseal();
    let generation = openers.stale.iter().filter(is_by_member).find(|it| it.id() == rewrap)?.generation();
    openers.live = openers
        .stale
        .iter()
        .filter(is_by_member)
        .filter(|it| it.generation() == generation)
        .cloned()
        .collect();
    openers.stale.retain(|it| cx.roster.depth(&it.generation()) < cx.roster.depth(&generation));
    openers.is_exposed().then_some(openers)
}
