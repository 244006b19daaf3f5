//! Finding the runs that three archives hold, and that nobody has announced.
//!
//! The first archive may have failed just after the third receipt. The copies may have come by repair, or from before
//! there were announcements. And a run whose pieces went to different archives is announced in pieces, until three have it
//! all. So every archive looks at each run of its own a few seconds after that has changed. The holders take turns,
//! so that one of them is first, and the others then find nothing to do.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use blindmesh_seal::MachineId;
use blindmesh_store::{Run, Shelf};

use super::book::Book;
use super::pledge::{Pledging, SHORT_GAP, Wish};
use super::{Knowledge, View};
use crate::Now;
use crate::cx::Cx;
use crate::limits::{ANNOUNCEMENT_GAP, ANNOUNCEMENT_GRACE, COPIES, RUNS_PER_PRODUCER};
use crate::peers::affinity;

/// How long a run is left to its first archive.
const GRACE: Duration = ANNOUNCEMENT_GRACE;
/// How long it is then left to each holder that is ahead of us, of so many at most.
const TURN: Duration = Duration::from_secs(1);
const TURNS: usize = 16;
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
/// How many producers are looked at in one round of housekeeping.
const AT_ONCE: usize = 256;

#[derive(Default)]
pub(super) struct Sweep {
    looks: BTreeMap<MachineId, Look>,
    /// The producers that we held runs of at the start, and have yet to find announced.
    stored: BTreeSet<MachineId>,
}

struct Look {
    at: Now,
    /// The producer's runs when the look was planned. Later ones are still the first archive's.
    runs: Vec<Run>,
    /// The next pause, if this look finds something that is still not announced.
    pause: Duration,
    has_waited_its_turn: bool,
    has_waited_a_gap: bool,
}

impl Sweep {
    pub fn start(&mut self, cx: &mut Cx, view: View) {
        self.stored = cx.store.producers().collect();
        self.look_at_all(cx, view);
    }

    pub fn has_done_stored_runs(&self) -> bool {
        self.stored.is_empty()
    }

    /// Plans a look at every producer, since those who pledged its runs may have left.
    pub fn look_at_all(&mut self, cx: &mut Cx, view: View) {
        for producer in Vec::from_iter(cx.store.producers()) {
            self.looks.insert(producer, Look::after(cx, view, producer, GRACE / 2));
        }
    }

    /// Another archive is in reach, so what could not be announced is worth trying soon.
    pub fn on_new_archive(&mut self, cx: &mut Cx) {
        for look in self.looks.values_mut().filter(|look| look.pause > 2 * GRACE) {
            (look.at, look.pause) = (look.at.min(cx.now + GRACE / 2), GRACE);
        }
    }

    pub fn on_changed(&mut self, cx: &mut Cx, view: View, producer: MachineId) {
        match self.looks.get_mut(&producer) {
            Some(look)
                if look.at > cx.now + SHORT_GAP + GRACE
                    && !look.has_waited_its_turn
                    && !look.has_waited_a_gap =>
            {
                *look = Look::after(cx, view, producer, GRACE)
            }
            Some(_) => {}
            None => _ = self.looks.insert(producer, Look::after(cx, view, producer, GRACE)),
        }
    }

    pub fn keep_house(
        &mut self,
        cx: &mut Cx,
        view: View,
        knowledge: &mut Knowledge,
        pledging: &mut Pledging,
    ) {
        let due = self.looks.iter().filter(|(_, look)| look.at <= cx.now).map(|(&producer, _)| producer);
        for producer in Vec::from_iter(due.take(AT_ONCE)) {
            let Some(look) = self.looks.remove(&producer) else { continue };
            // Pieces that are fetched from a queue cannot be told from a fork until they join up, and pledges would only lengthen it.
            let has_announced_positions = |run: &Run| {
                knowledge
                    .book
                    .of(producer)
                    .iter()
                    .any(|it| it.run().start <= run.start && run.end <= it.run().end)
            };
            let is_announced_in_pieces = || {
                let announced = knowledge.book.positions(producer);
                look.runs.iter().all(|run| announced.gaps(&run.positions()).next().is_none())
            };
            let can_wait = view.follower.has_young_copies(producer)
                || view.follower.load().is_any_queuing() && look.runs.iter().all(has_announced_positions)
                || view.follower.load().are_most_queuing(cx) && is_announced_in_pieces();
            if !look.has_waited_a_gap && can_wait {
                let gap =
                    if view.follower.has_young_copies(producer) { ANNOUNCEMENT_GAP } else { LONGEST_PAUSE };
                self.looks.insert(producer, Look { at: cx.now + gap, has_waited_a_gap: true, ..look });
                continue;
            }
            knowledge.tidy(cx, producer);
            let unannounced =
                Vec::from_iter(look.runs.iter().filter(|run| {
                    !knowledge.book.is_covered_by_members(producer, run, cx.roster, &cx.store)
                }));
            // What the store holds is claimed only after a commit.
            let was_looked_at = |held: &Run| look.runs.iter().any(|run| run.start == held.start);
            if unannounced.is_empty() && cx.store.runs(Shelf::Held, producer).iter().all(was_looked_at) {
                self.stored.remove(&producer);
            }
            let wishes = Vec::from_iter(
                unannounced.iter().flat_map(|run| wishes_for(cx, view, &knowledge.book, producer, run)),
            );
            let turns = wishes.iter().map(|wish| holders_ahead(cx, producer, wish)).min().unwrap_or(0);
            if turns > 0 && !look.has_waited_its_turn {
                self.looks
                    .insert(producer, Look { at: cx.now + TURN * turns, has_waited_its_turn: true, ..look });
                continue;
            }
            if !pledging.is_busy_with(producer) {
                wishes.into_iter().for_each(|wish| pledging.wish(cx, producer, wish));
            }
            if look.runs != view.follower.claims().runs(cx.me(), producer) {
                self.looks.insert(producer, Look::after(cx, view, producer, GRACE));
            } else if !unannounced.is_empty() {
                self.looks.insert(producer, Look::after(cx, view, producer, look.pause));
            }
        }
    }
}

impl Look {
    fn after(cx: &Cx, view: View, producer: MachineId, pause: Duration) -> Self {
        let runs = view.follower.claims().runs(cx.me(), producer).to_vec();
        Self {
            at: cx.now + SHORT_GAP + pause,
            runs,
            pause: (2 * pause).min(LONGEST_PAUSE),
            has_waited_its_turn: false,
            has_waited_a_gap: false,
        }
    }
}

fn holders_ahead(cx: &Cx, producer: MachineId, wish: &Wish) -> u32 {
    let ahead = wish.holders.iter().filter(|&&it| affinity(producer, it) < affinity(producer, cx.me()));
    blindmesh_seal::saturating_u32(ahead.take(TURNS).count())
}

/// The last stretch of a run of ours that two other archives in reach claim too, and the earlier ones that nobody has announced.
///
/// Their other holders may have no connection to each other, and then only we can announce them.
pub(super) fn wishes_for(cx: &Cx, view: View, book: &Book, producer: MachineId, run: &Run) -> Vec<Wish> {
    let (announced, mut before, mut wishes) = (book.positions(producer), run.end, Vec::new());
    for _ in 0..RUNS_PER_PRODUCER {
        let Some((Range { start, end }, holders)) = last_shared(cx, view, producer, run, before) else {
            break;
        };
        let tips = cx.store.chain(Shelf::Held, producer, run, end - 1..end, true, 1).unwrap_or_default();
        if let Some((last, _)) = tips.first().filter(|(last, _)| start < last.end()) {
            wishes.push(Wish { run: Run { start, end: last.end(), base: None, tip: last.id }, holders });
        }
        let earlier = run.start..start.min(end);
        let Some(unannounced) = announced.gaps(&earlier).last() else { break };
        before = unannounced.end;
    }
    wishes
}

/// Where the two claims that come nearest to `before` overlap, which may be nowhere, and the archives whose claims are as good.
fn last_shared(
    cx: &Cx,
    view: View,
    producer: MachineId,
    run: &Run,
    before: u64,
) -> Option<(Range<u64>, Vec<MachineId>)> {
    let mut claimed = Vec::new();
    for (archive, runs) in view.follower.claims().live_runs(producer) {
        let overlapping = runs.iter().filter(|it| it.start < before && run.start < it.end);
        // A run with our very tip is surely on our side of any fork.
        let best =
            overlapping.map(|it| (it.end.min(before), it.tip == run.tip, it.start.max(run.start))).max();
        let is_in_reach = cx.conns.to_archive(archive).is_some();
        claimed.extend(
            best.filter(|_| is_in_reach)
                .map(|(end, is_same, start)| (end, is_same, std::cmp::Reverse(start), archive)),
        );
    }
    claimed.sort_unstable_by(|a, b| b.cmp(a));
    let &(end, is_same, from, _) = claimed.get(COPIES - 2)?;
    let start = from.0.max(claimed[0].2.0);
    let is_as_good = |it: &&(u64, bool, _, MachineId)| (it.0, it.1, it.2) >= (end, is_same, from);
    Some((start..end, claimed.iter().filter(is_as_good).map(|it| it.3).collect()))
}
