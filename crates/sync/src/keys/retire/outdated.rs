//! The grace periods of rewraps that a later removal has made stale.
//!
//! Laptops may be removed often, and that must not put off the erasure of what a stolen laptop opens. So such a period runs on,
//! unless the rewrap's own author is out. At its end only what that rewrap replaced is erased, since a later one may not
//! have been checked yet.

use blindmesh_seal::{Note, NoteId};

use super::Openers;
use super::lists::List;
use crate::cx::Cx;
use crate::keys::{Keys, is_trusted};
use crate::limits::ERASED_AT_ONCE;

impl Keys {
    pub(super) fn erase_under_outdated(&mut self, cx: &mut Cx) {
        let ended = self.retirement.lists.ended(cx, List::Outdated, ERASED_AT_ONCE);
        // What is erased is resealed first, which takes a generation that no removed laptop has.
        if ended.is_empty() || cx.roster.first_closed_generation().is_none() {
            return;
        }
        for period in ended {
            let Some(openers) = self.openers(cx, period.capsule) else { continue };
            // It is forgotten only once a look finds nothing left.
            let Some(replaced) = replaced_by(cx, openers, period.note) else {
                self.retirement.lists.set_outdated(cx, period, false);
                continue;
            };
            if !self.erase(cx, period.capsule, replaced) {
                return;
            }
            self.review(cx, period.capsule);
        }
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
