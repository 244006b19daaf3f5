//! What a card had yet to send in its other logs, by its own word, and whether that can still come.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use blindmesh_seal::{Batch, Dot, EraId, Point, Waiting};
use blindmesh_store::Run;
use rangemap::RangeSet;

use super::accounts::{Named, Told};
use super::holes::{Fate, Hole, Log, Untold};
use super::outboxes::Outboxes;

/// The last batch of each of a producer's logs and forks.
pub(super) struct LastWords<'a> {
    tips: Vec<Batch>,
    listed: RangeSet<u64>,
    outboxes: &'a Outboxes,
    /// The ordinal after the last that was signed in each era.
    reached: BTreeMap<EraId, u64>,
    /// The greatest era in which a log was forked from, by a copy of its card.
    outlived: Option<EraId>,
}

impl<'a> LastWords<'a> {
    pub fn of(log: &impl Log, runs: &[Run], outboxes: &'a Outboxes) -> Self {
        let tips = Vec::from_iter(runs.iter().filter_map(|run| Some((run, log.tip_of(run)?))));
        let (mut reached, mut outlived) = (BTreeMap::new(), None);
        for (run, tip) in &tips {
            let Some(Point { era, end }) = reach_of(tip) else { continue };
            reached.entry(era).and_modify(|it| *it = end.max(*it)).or_insert(end);
            let outlives = |(other, theirs): &(&Run, Batch)| {
                other.start < run.end && run.start < other.end && theirs.era().is_some_and(|it| it.id > era)
            };
            if tips.iter().any(outlives) && run.is_last_among(runs) {
                outlived = outlived.max(Some(era));
            }
        }
        let tips = tips.into_iter().filter(|(run, _)| run.is_last_among(runs)).map(|(_, tip)| tip).collect();
        Self { tips, listed: runs.iter().map(Run::positions).collect(), outboxes, reached, outlived }
    }

    /// Whether a card has signed that it took over from the one that had this era, which has signed nothing since.
    pub fn is_followed(&self, era: EraId, told: &Told) -> bool {
        let is_silent_since = |end| self.reached.get(&era).is_none_or(|&reached| reached <= end);
        told.follows.is_some_and(|it| era < it.era || era == it.era && is_silent_since(it.end))
    }

    /// What they say was waiting, and is neither listed nor in the `known` holes.
    pub fn holes(&self, log: &impl Log, told: &Told, known: &[Hole], is_out: bool) -> Vec<Hole> {
        let next_outbox = |tip: &Batch| self.outboxes.present_after(tip.first());
        let is_gone = |tip: &Batch, era| {
            is_out || next_outbox(tip).is_some() || Some(era) <= self.outlived || self.is_followed(era, told)
        };
        let tips = self.tips.iter().filter_map(|tip| Some((tip, reach_of(tip)?)));
        let mut tips = Vec::from_iter(tips.map(|(tip, reach)| (is_gone(tip, reach.era), reach, tip)));
        // A live card's backlog may have a dead one's positions, and must not stand for that. And a card's later word has
        // all that is left of its earlier ones.
        tips.sort_by_key(|&(is_gone, reach, _)| Reverse((is_gone, reach)));
        let mut holes = Vec::<(EraId, Hole)>::new();
        for (is_gone, reach, tip) in tips {
            let fate = if is_gone { Fate::Abandoned } else { Fate::Backlog };
            let Some(all) = tip.waiting() else {
                if is_gone && self.reached.get(&reach.era) == Some(&reach.end) {
                    let before = tip.first().saturating_sub(1)..tip.first();
                    holes.push((
                        reach.era,
                        Hole::new(before, Fate::Untold(Untold::Overtaken), next_outbox(tip)),
                    ));
                }
                continue;
            };
            for waiting in all {
                let others = || {
                    known
                        .iter()
                        .filter(|it| !is_gone || it.fate != Fate::Backlog)
                        .chain(holes.iter().map(|it| &it.1))
                };
                let mut accounted = &self.listed | &told.unused;
                accounted.extend(others().map(|it| it.positions.clone()));
                let (mut missing, last) =
                    (Vec::from_iter(accounted.gaps(&waiting.positions)), waiting.missed());
                let is_named = |it: &Named| {
                    it.object.position == last.position && it.object.after.life == last.after.life
                };
                let is_place_taken = if self.listed.contains(&last.position) {
                    let in_its_place = log.batches_at(last.position);
                    !in_its_place.is_empty() && !in_its_place.iter().any(|it| last.is_in(it))
                } else {
                    is_gone
                        && holes
                            .iter()
                            .any(|(era, it)| *era != reach.era && it.positions.contains(&last.position))
                };
                if is_place_taken && !others().flat_map(|it| &it.named).any(is_named) {
                    missing.push(last.position..last.position + 1);
                }
                let hole = |positions| {
                    Hole::new(positions, fate, next_outbox(tip)).up_to(named(
                        &waiting,
                        tip,
                        next_outbox(tip).map(|it| (it, reach.era, tip.first())),
                    ))
                };
                holes.extend(missing.into_iter().map(|positions| (reach.era, hole(positions))));
            }
        }
        holes.into_iter().map(|(_, hole)| hole).collect()
    }

    /// Whether any of that has yet to come, or they do not say.
    pub fn may_lack_any(&self) -> bool {
        let is_listed = |it: &Waiting| self.listed.gaps(&it.positions).next().is_none();
        !self.tips.iter().all(|tip| tip.waiting().is_some_and(|all| all.iter().all(is_listed)))
    }
}

/// Its era, and the ordinal after its last object.
fn reach_of(batch: &Batch) -> Option<Point> {
    Some(Point { era: batch.era()?.id, end: batch.ordinal() + u64::from(batch.count()) })
}

/// Whatever lives prove to be later than the last of those objects, or no earlier than the batch, is later than them all.
fn named(waiting: &Waiting, batch: &Batch, next_card: Option<(u64, EraId, u64)>) -> Named {
    let news = vec![waiting.last, Dot::own(batch.capsule(), batch.first_link() + 1)];
    Named { next_card, ..Named::new(waiting.missed(), false, news, RangeSet::new()) }
}
