//! Dropping an old announcement whose batches this archive does not have.
//!
//! An announcement names the one before it. An archive that has missed some, and keeps none of that producer's batches, cannot
//! tell its old announcement from the other side of a fork. Its book would grow with each outage. So it asks three holders to
//! pledge the new run as passing through the old tip, which is the very proof that an announcement gives.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindmesh_seal::{BatchRef, MachineId};
use blindmesh_store::{Run, Shelf};
use blindmesh_wait::Backoff;

use super::announcement::Verified;
use super::{Knowledge, View};
use crate::cx::Cx;
use crate::limits::{COPIES, QUERY_SILENCE};
use crate::peers::Peer;
use crate::wire::{Message, Passes, Pledge};
use crate::{ConnId, Now};

/// An archive that is fetching the batches gets this long to see the link for itself.
const GRACE: Duration = Duration::from_secs(5);
/// Of a true fork, every try fails.
const RETRIES: Backoff = Backoff::new(Duration::from_secs(30), Duration::from_secs(24 * 3600));
const AT_ONCE: usize = 128;

#[derive(Default)]
pub(super) struct Links {
    /// When to look at each producer's page next, and how to back off if that fails.
    due: BTreeMap<MachineId, (Now, Backoff)>,
    open: BTreeMap<MachineId, Question>,
}

struct Question {
    tip: BatchRef,
    old: Run,
    asked_at: Now,
    pending: BTreeSet<ConnId>,
}

impl Question {
    fn passes(&self) -> Passes {
        Passes(vec![(self.old.end, self.old.tip)])
    }
}

impl Links {
    pub fn keep_house(&mut self, cx: &mut Cx, view: View, knowledge: &mut Knowledge) {
        for producer in knowledge.book.take_tangled() {
            self.due.entry(producer).or_insert((cx.now + GRACE, RETRIES));
        }
        self.open.retain(|_, question| cx.now < question.asked_at + QUERY_SILENCE);
        let due = self
            .due
            .iter()
            .filter(|(_, (at, _))| *at <= cx.now)
            .map(|(&producer, &(_, backoff))| (producer, backoff));
        for (producer, mut backoff) in Vec::from_iter(due.take(AT_ONCE.saturating_sub(self.open.len()))) {
            knowledge.tidy(cx, producer);
            let Some((old, new)) = draw_pair(cx, knowledge.book.of(producer)) else {
                self.due.remove(&producer);
                continue;
            };
            self.due.insert(producer, (cx.now + backoff.fail(), backoff));
            self.open.extend(ask(cx, view, old.run(), new).map(|question| (producer, question)));
        }
    }

    pub fn on_pledged(
        &mut self,
        cx: &Cx,
        knowledge: &mut Knowledge,
        archive: Peer,
        batch: BatchRef,
        pledge: &Pledge,
    ) {
        let Some(question) = self.open.get_mut(&batch.producer).filter(|it| it.tip == batch) else { return };
        // A pledge says nothing of a pass that lies before its start.
        let is_proof = question.pending.contains(&archive.conn)
            && pledge.signer == archive.id
            && pledge.start < question.old.end
            && pledge.is_for(cx.roster.mesh(), batch.id, &question.passes());
        if is_proof && question.pending.remove(&archive.conn) && question.pending.is_empty() {
            knowledge.book.drop_covered(batch.producer, &question.old);
            self.open.remove(&batch.producer);
            self.due.insert(batch.producer, (cx.now, RETRIES));
        }
    }
}

/// Any announcement of a page, with a longer one that spans it, and whose chain we cannot follow ourselves.
fn draw_pair<'a>(cx: &mut Cx, page: &'a [Verified]) -> Option<(&'a Verified, &'a Verified)> {
    let with_longer = |old: &'a Verified| {
        let new = page.iter().filter(|new| new.outgrows(&old.run())).max_by_key(|new| new.run().end)?;
        let parts = cx.store.cover(Shelf::Listed, new.producer(), &new.run()).unwrap_or_default();
        parts.last().is_none_or(|(_, positions)| positions.start >= old.run().end).then_some((old, new))
    };
    let pairs = Vec::from_iter(page.iter().filter_map(with_longer));
    cx.random_choice(&pairs).copied()
}

/// Asks three of the archives that claim both tips, at random, so that no liar is always among them.
fn ask(cx: &mut Cx, view: View, old: Run, new: &Verified) -> Option<Question> {
    let (claims, tip) = (view.follower.claims(), new.tip());
    let has_both =
        |archive| claims.covers(archive, &tip) && claims.run_at(archive, tip.producer, old.end - 1).is_some();
    let mut holders =
        Vec::from_iter(cx.conns.archives().filter(|(_, open)| has_both(open.peer)).map(|(conn, _)| conn));
    holders.sort_by_cached_key(|_| cx.random_u32());
    let holders = holders.get(..COPIES)?;
    let question = Question { tip, old, asked_at: cx.now, pending: holders.iter().copied().collect() };
    cx.send_all(holders, &Message::WantPledge { batch: tip, passes: question.passes() });
    Some(question)
}
