//! Telling this disk's own batches from those of other disks, among all that an archive shows.
//!
//! The trail forgets a life once a later one is replicated, and a less urgent log may still have objects of that life.
//! Then its outbox is read. Nothing is signed meanwhile, since the answer may begin an era.

use std::collections::VecDeque;
use std::time::Duration;

use blindmesh_seal::{Batch, Priority, saturating_usize};
use blindmesh_store::outbox::MAX_NEWS;
use blindmesh_store::{Error, Shelf};

use super::Publisher;
use super::flights::Flights;
use super::outbox::ShiftedOutbox;
use super::task::{self, Finished};
use crate::cx::Cx;
use crate::job::Effort;
use crate::{Keep, Now};

/// How long the store is waited for. After that a batch passes for another disk's, which can only cost a warning.
const COLD_PATIENCE: Duration = Duration::from_secs(5);
const COLD_RETRY: Duration = Duration::from_millis(5);

/// What waits behind a read of the disk, in the order in which it came. The read is for the first. If it is the store's, the
/// second field says when it began.
#[derive(Default)]
pub(super) struct Unjudged(VecDeque<Shown>, Option<Now>);

pub(super) enum Shown {
    Batch(Batch),
    End { digest: u32, is_crowded: bool },
}

enum Maker {
    ThisDisk,
    Another,
    Ask(ShiftedOutbox),
    /// The store has yet to read our copy.
    Cold,
}

impl Unjudged {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Flights {
    fn maker_of(&self, cx: &mut Cx, batch: &Batch) -> Maker {
        let log = Priority::at(batch.first());
        if self.lineage().remembers(batch) {
            return Maker::ThisDisk;
        }
        if self.logs().count() == 1 || self.logs().all(|it| it != log) || batch.account().is_some() {
            return Maker::Another;
        }
        let outbox = self.outbox(log);
        if outbox.cursor().prev == Some(batch.id()) || self.ranges().front(log).prev == Some(batch.id()) {
            Maker::ThisDisk
        } else if (outbox.cursor().position..outbox.end()).contains(&(batch.end() - 1)) {
            Maker::Ask(outbox.clone())
        } else {
            maker_by_copies(cx, batch)
        }
    }
}

fn has_last_of(outbox: &ShiftedOutbox, batch: &Batch) -> bool {
    batch.items().last().is_some_and(|item| outbox.has(batch.end() - 1, item.id))
        || outbox.cursor().prev == Some(batch.id())
}

/// A batch that was signed again has left its first form on some archive. Only a store that follows nobody shows what landed.
fn maker_by_copies(cx: &mut Cx, batch: &Batch) -> Maker {
    let (position, last) = (batch.end() - 1, batch.items().last().map(|item| item.id));
    if cx.config.keep != Keep::Own {
        return Maker::Another;
    }
    let stored = cx.store.at(Shelf::Listed, cx.me(), position);
    if matches!(stored, Err(Error::Cold)) {
        return Maker::Cold;
    }
    for ours in stored.iter().flatten() {
        let index = saturating_usize(position - ours.first);
        match cx.store.holdings().batch(ours) {
            Ok(ours) if ours.items().nth(index).map(|item| item.id) == last => return Maker::ThisDisk,
            Err(Error::Cold) => return Maker::Cold,
            _ => {}
        }
    }
    Maker::Another
}

impl Publisher {
    /// Takes one from a courier's file. That may wait for the disk.
    pub fn take_frontier(&mut self, cx: &mut Cx, batch: &Batch, is_crowded: bool) {
        self.flights.take_up_new_logs();
        let is_own = match self.flights.maker_of(cx, batch) {
            Maker::Ask(outbox) => has_last_of(&outbox, batch),
            maker => matches!(maker, Maker::ThisDisk),
        };
        self.flights.lineage_mut().take_frontier(cx, batch, is_own);
        if !is_crowded {
            self.take_over(cx);
        }
    }

    fn take_over(&mut self, cx: &mut Cx) {
        let has_work = self.flights.has_work();
        self.flights.lineage_mut().take_over(cx, has_work);
    }

    /// Takes one from an archive. No honest one shows more than fit, and leaving one out can only cost a warning.
    pub(super) fn take_shown(&mut self, cx: &mut Cx, shown: Shown) {
        let waiting = &mut self.flights.unjudged.0;
        if waiting.len() < 4 * MAX_NEWS {
            waiting.push_back(shown);
        }
        if waiting.len() == 1 {
            self.judge_shown(cx, None);
        }
    }

    pub(super) fn tick_shown(&mut self, cx: &mut Cx) {
        if self.flights.unjudged.1.is_some() {
            self.judge_shown(cx, None);
            if self.flights.unjudged.is_empty() {
                self.stir(cx);
            }
        }
    }

    /// `found` is whether the outbox has the first, if it has been read.
    pub(super) fn judge_shown(&mut self, cx: &mut Cx, mut found: Option<bool>) {
        while let Some(shown) = self.flights.unjudged.0.pop_front() {
            let batch = match shown {
                Shown::Batch(batch) => batch,
                Shown::End { digest, is_crowded } => {
                    self.flights.lineage().on_shown(cx, digest);
                    if is_crowded {
                        self.flights.lineage_mut().join_frontiers(cx);
                    } else {
                        self.take_over(cx);
                    }
                    continue;
                }
            };
            let cold_since = self.flights.unjudged.1.take().unwrap_or(cx.now);
            let is_own = match (found.take(), self.flights.maker_of(cx, &batch)) {
                (Some(is_own), _) => is_own,
                (None, Maker::Cold) if cx.now < cold_since + COLD_PATIENCE => {
                    self.flights.unjudged.0.push_front(Shown::Batch(batch));
                    self.flights.unjudged.1 = Some(cold_since);
                    return cx.wake_by(cx.now + COLD_RETRY);
                }
                (None, Maker::Ask(outbox)) => {
                    self.flights.unjudged.0.push_front(Shown::Batch(batch.clone()));
                    let log = outbox.priority();
                    return task::start(cx, log, Effort::Disk, move || {
                        Finished::Found(has_last_of(&outbox, &batch))
                    });
                }
                (None, maker) => matches!(maker, Maker::ThisDisk),
            };
            self.flights.lineage_mut().take_frontier(cx, &batch, is_own);
        }
    }
}
