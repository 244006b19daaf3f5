//! What is missing, and what of that is lost.
//!
//! A position is *missing* if no archive is known to have it. It is *lost* if no archive that we have not heard can have it either:
//!
//! | The position | It is not lost while |
//! |---|---|
//! | is announced | one of the three that pledged it is an unheard member. |
//! | was announced, and a certain read has no trace of that | (nothing: a quorum has forgotten it). |
//! | only had receipts | three archives are unheard, since those may be its signers. |
//!
//! So an outage alone loses nothing.

use std::collections::BTreeSet;

use blindmesh_seal::MachineId;
use blindmesh_store::{Run, Shelf};
use rangemap::RangeSet;

use super::{View, set_of, without};
use crate::cx::Cx;
use crate::follower::is_partial;
use crate::limits::COPIES;
use crate::statement::short;
use crate::wire::{Question, Standing};

pub(super) fn missing(cx: &Cx, view: View, producer: MachineId, question: &Question) -> RangeSet<u64> {
    let mut missing = question.positions(|_| true);
    let held =
        || cx.store.runs(Shelf::Held, producer).iter().chain(view.follower.claims().believed_runs(producer));
    held().map(Run::positions).filter(|it| !it.is_empty()).for_each(|it| missing.remove(it));
    // Another card may have saved something else at the same positions. Only an archive that follows the log can tell.
    if is_partial(cx) && !cx.shares.is_keeper(producer, cx.me()) {
        return missing;
    }
    for (last, tip) in question.0.iter().filter_map(|it| Some((it.positions().next_back()?, it.tip?))) {
        let is_supplanted = || {
            let listed = cx.store.at(Shelf::Listed, producer, last).unwrap_or_default();
            !listed.is_empty() && listed.iter().all(|batch| short(batch.id) != tip)
        };
        if !held().any(|run| run.end == last + 1 && short(run.tip) == tip)
            && !view.follower.is_unsettled_at(producer, last)
            && is_supplanted()
        {
            missing.insert(last..last + 1);
        }
    }
    missing
}

/// Where this archive has lost one side of a fork, and no live archive may have it. No other can know of that.
pub(super) fn lost_sides(cx: &Cx, view: View, producer: MachineId) -> RangeSet<u64> {
    let (lacked, claims) = (cx.store.no_longer_held_of(producer), view.follower.claims());
    let sides = lacked.bands().filter(|&it| it.layer() > 0 && !claims.may_have_live_copies(producer, it));
    set_of(sides.map(|band| band.positions()))
}

/// The announced positions that one of these archives has pledged.
pub(super) fn pledged_by(view: View, producer: MachineId, archives: &BTreeSet<MachineId>) -> RangeSet<u64> {
    let announced = view.book.of(producer).iter().map(|it| it.announced());
    set_of(
        announced.filter(|it| it.holders.iter().any(|it| archives.contains(it))).map(|it| it.run.positions()),
    )
}

/// It holds only after a certain read, and with fresh lists from all archives but the `unheard`.
pub(super) fn lost_among(
    missing: RangeSet<u64>,
    view: View,
    (producer, question): (MachineId, &Question),
    unheard: &BTreeSet<MachineId>,
) -> RangeSet<u64> {
    let lost = without(missing, &pledged_by(view, producer, unheard));
    if unheard.len() < COPIES {
        return lost;
    }
    without(
        lost,
        &without(question.positions(|it| it == Standing::Replicated), &view.book.positions(producer)),
    )
}
