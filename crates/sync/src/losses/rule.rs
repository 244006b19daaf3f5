//! What is missing, and what follows from that.
//!
//! A write is *missing* if no archive in reach has it. After a certain read, and with fresh lists, it is one of these:
//!
//! | It is | if |
//! |---|---|
//! | *lost* | every member has said that it lacks it. |
//! | *out of reach* | darkness alone explains it, and that has not lasted a day. Nothing is done about it. |
//! | *unfound* | neither holds. It is an alert and is sent again, though an archive that is unheard may have it. |

use std::collections::BTreeSet;
use std::time::Duration;

use blindmesh_seal::MachineId;
use blindmesh_store::{Result, Run, Shelf, Store};
use rangemap::RangeSet;

use super::{View, set_of, without};
use crate::cx::Cx;
use crate::limits::COPIES;
use crate::statement::short;
use crate::wire::{Question, Standing, Stretch};

/// How long a dark archive is trusted to come back with its copies.
const DARKNESS_EXCUSED: Duration = Duration::from_secs(24 * 60 * 60);

/// Whether some runs have a batch, which is known by its end and the start of its id. The best answer comes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Holding {
    Lacks,
    /// One goes on beyond it, and this store cannot trace that chain.
    CannotTell,
    Has,
}

/// What the archives in reach have of a question's writes.
#[derive(Default)]
pub(super) struct Search {
    pub missing: RangeSet<u64>,
    /// Where they have something, which may be what another card saved there.
    pub untraced: RangeSet<u64>,
}

pub(crate) fn holding(
    store: &Store,
    producer: MachineId,
    runs: &BTreeSet<Run>,
    (end, tip): (u64, u32),
) -> Result<Holding> {
    if runs.iter().any(|run| (run.end, short(run.tip)) == (end, tip)) {
        return Ok(Holding::Has);
    }
    let mut holding = Holding::Lacks;
    for run in runs.iter().filter(|run| run.start < end && end < run.end) {
        match store.chain(Shelf::Listed, producer, run, end.saturating_sub(1)..end, true, 1)?.first() {
            Some((batch, _)) if (batch.end(), short(batch.id)) == (end, tip) => return Ok(Holding::Has),
            Some(_) => {}
            None => holding = Holding::CannotTell,
        }
    }
    Ok(holding)
}

/// It fails while the index has to be read first.
pub(super) fn search(cx: &Cx, view: View, producer: MachineId, question: &Question) -> Result<Search> {
    let claimed = view.follower.claims().live_runs(producer).flat_map(|(_, runs)| runs);
    let held = BTreeSet::from_iter(cx.store.runs(Shelf::Held, producer).iter().chain(claimed).copied());
    let missing = without(question.positions(|_| true), &set_of(held.iter().map(Run::positions)));
    let mut search = Search { missing, ..Search::default() };
    // Another card may have saved something else at the same positions. The producer traces how far back that goes.
    for (positions, tip) in question.0.iter().filter_map(Stretch::with_tip) {
        match holding(&cx.store, producer, &held, (positions.end, tip))? {
            Holding::Has => {}
            Holding::CannotTell => search.untraced.insert(positions),
            Holding::Lacks => search.missing.insert(positions.end - 1..positions.end),
        }
    }
    Ok(search)
}

/// The positions that the book has, but for each stretch that is to be signed for, and whose tip it is not known to have.
pub(super) fn announced(
    cx: &Cx,
    view: View,
    producer: MachineId,
    question: &Question,
) -> Result<RangeSet<u64>> {
    let runs = BTreeSet::from_iter(view.book.of(producer).iter().map(|it| it.run()));
    let mut announced = view.book.positions(producer);
    for (positions, tip) in
        question.0.iter().filter(|it| it.standing == Standing::Lost).filter_map(Stretch::with_tip)
    {
        if holding(&cx.store, producer, &runs, (positions.end, tip))? != Holding::Has {
            announced.remove(positions);
        }
    }
    Ok(announced)
}

/// Where this archive has lost one side of a fork, and no live archive may have it. No other can know of that.
pub(super) fn lost_sides(cx: &Cx, view: View, producer: MachineId) -> RangeSet<u64> {
    let (lacked, claims) = (cx.store.no_longer_held_of(producer), view.follower.claims());
    let sides = lacked.bands().filter(|&it| it.layer() > 0 && !claims.may_have_live_copies(producer, it));
    set_of(sides.map(|band| band.positions()))
}

/// Those of the `missing` that the silence of the `unheard` does not explain. If nobody is unheard, they are lost.
pub(super) fn unexplained(
    cx: &Cx,
    view: View,
    (producer, question): (MachineId, &Question),
    missing: &RangeSet<u64>,
    unheard: &BTreeSet<MachineId>,
) -> RangeSet<u64> {
    let mut left = unclaimed(cx, view, producer, missing, unheard);
    // Nobody knows who signed for what was never announced. But three did.
    if excused(cx, view, unheard).count() >= COPIES {
        let unannounced =
            without(question.positions(|it| it == Standing::Replicated), &view.book.positions(producer));
        left = without(left, &unannounced);
    }
    left
}

/// Those of the `missing` that none of the `unheard` has claimed or pledged, or that another has pledged and now lacks.
pub(super) fn unclaimed(
    cx: &Cx,
    view: View,
    producer: MachineId,
    missing: &RangeSet<u64>,
    unheard: &BTreeSet<MachineId>,
) -> RangeSet<u64> {
    if missing.is_empty() {
        return RangeSet::new();
    }
    let (claims, excused) = (view.follower.claims(), BTreeSet::from_iter(excused(cx, view, unheard)));
    let pledged_by = |is_picked: &dyn Fn(&MachineId) -> bool| {
        let announced = view.book.of(producer).iter().map(|it| it.announced());
        set_of(announced.filter(|it| it.holders.iter().any(is_picked)).map(|it| it.run.positions()))
    };
    let claimed = set_of(excused.iter().flat_map(|&it| claims.runs(it, producer)).map(Run::positions));
    let theirs = &claimed | &pledged_by(&|it| excused.contains(it));
    let denied = pledged_by(&|it| claims.counts(*it) && !unheard.contains(it));
    without(missing.clone(), &without(theirs, &denied))
}

/// Those of the `lacked` that may be signed as lost. An earlier release knows nothing between lost and safe, and saves a watched
/// file again only for a loss. So for that alone, it is enough that none of the `unheard` is known to have had them.
pub(super) fn to_call_lost(
    view: View,
    (producer, question): (MachineId, &Question),
    lacked: &RangeSet<u64>,
    unheard: &BTreeSet<MachineId>,
) -> RangeSet<u64> {
    if question.epoch().is_some() && !unheard.is_empty() {
        return RangeSet::new();
    }
    let claimed = unheard.iter().flat_map(|&it| view.follower.claims().runs(it, producer));
    let announced = view.book.of(producer).iter().map(|it| it.announced());
    let pledged = announced.filter(|it| it.holders.iter().any(|it| unheard.contains(it)));
    let mut theirs = set_of(claimed.map(Run::positions).chain(pledged.map(|it| it.run.positions())));
    if unheard.len() >= COPIES {
        let replicated = question.positions(|it| it == Standing::Replicated);
        theirs.extend(without(replicated, &view.book.positions(producer)));
    }
    without(lacked.clone(), &theirs)
}

/// Where this store has the very batches of a producer's `copies`, and no keys for them.
pub(super) fn sealed(store: &Store, producer: MachineId, copies: &[Run]) -> Result<RangeSet<u64>> {
    let mut same = RangeSet::new();
    for (copy, &ours) in
        copies.iter().flat_map(|copy| store.runs(Shelf::Listed, producer).iter().map(move |it| (copy, it)))
    {
        if holding(store, producer, &BTreeSet::from([ours]), (copy.end, short(copy.tip)))? == Holding::Has {
            same.extend(set_of(Some(copy.start.max(ours.start)..copy.end)));
        }
    }
    Ok(if same.is_empty() { same } else { &same & &set_of(store.unkeyed(producer)?) })
}

/// Those whose silence may still explain something. An archive that has failed its audits is not believed, unless it has said why.
fn excused(cx: &Cx, view: View, unheard: &BTreeSet<MachineId>) -> impl Iterator<Item = MachineId> {
    let (claims, now) = (view.follower.claims(), cx.now);
    unheard.iter().copied().filter(move |&archive| {
        claims.get(archive).is_some_and(|it| {
            (it.is_live || now < it.unheard_since() + DARKNESS_EXCUSED)
                && (!it.is_discounted || it.is_unreadable() || !it.is_live)
        })
    })
}
