//! Deciding that this node has caught up: after its start, and after each call to `sync`.

use std::collections::VecDeque;
use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;
use blindmesh_store::Run;

use crate::limits::COPIES;
use crate::peers::Conn;
use crate::{Engine, Event, Now, SyncId};

/// Once some archives have answered, how long the rest are waited for.
const STRAGGLERS: Duration = Duration::from_millis(1_500);
const CHECK_EVERY: Duration = Duration::from_millis(20);
/// A later goal implies an earlier one, so the oldest can be dropped.
const GOALS: usize = 64;

#[derive(Default)]
pub(crate) struct Goals {
    open: VecDeque<Goal>,
    has_caught_up: bool,
    /// When a goal last went ahead without enough archives to hold an object between them.
    doubted_at: Option<Now>,
}

struct Goal {
    /// `None` is the goal of starting, which does not wait for our own objects.
    sync: Option<SyncId>,
    since: Now,
    /// What has to be replicated.
    saved_end: u64,
    /// A gateway needs a summary from after this point of the engine's counter.
    summary_after: Option<u64>,
    /// What archives claimed, once they had answered, and we still lack.
    targets: Option<Vec<(MachineId, MachineId, Vec<Run>)>>,
}

impl Engine {
    /// Whether this node has the roster of three archives, and all that they had when it started.
    /// Until then it says that it is behind, and never that something does not exist.
    pub fn is_caught_up(&self) -> bool {
        self.goals.has_caught_up
    }

    /// Whether the syncs since then may have missed a replicated object, all its holders being silent.
    pub fn may_have_missed_objects(&self, since: Now) -> bool {
        self.goals.doubted_at.is_some_and(|at| at >= since)
    }

    pub(crate) fn set_goal(&mut self, sync: Option<SyncId>) {
        if self.goals.open.len() >= GOALS {
            self.goals.open.remove(1);
        }
        let saved_end = sync.map_or(0, |_| self.publisher.saved_end());
        self.goals.open.push_back(Goal {
            sync,
            since: self.now,
            saved_end,
            summary_after: None,
            targets: None,
        });
        for conn in self.conns.archive_ids() {
            if self.conns[conn].their_heads.is_some() {
                self.ping(conn);
            }
        }
        self.recount_quorum();
    }

    pub(crate) fn tick_goals(&mut self) {
        while let Some(mut goal) = self.goals.open.pop_front() {
            if !self.is_reached(&mut goal) {
                return self.goals.open.push_front(goal);
            }
            self.goals.has_caught_up = true;
            if let Some(id) = goal.sync {
                self.emit(Event::Synced(id));
            }
        }
    }

    fn is_reached(&mut self, goal: &mut Goal) -> bool {
        let Some(landed) = self.landed_through(goal.saved_end) else { return false };
        if self.role == Role::Gateway {
            let after =
                *goal.summary_after.get_or_insert(goal.sync.map_or(0, |SyncId(number)| number.max(landed)));
            if !self.is_visited_since(after) {
                return false;
            }
        }
        self.quorum.is_reached()
            && self.roster.member(self.me()).is_some()
            && self.notes_are_shared()
            && (!self.is_follower() || self.has_fetched(goal))
    }

    fn has_fetched(&mut self, goal: &mut Goal) -> bool {
        if goal.targets.is_none() && self.have_archives_answered(goal.since) {
            if self.may_all_holders_be_out_of_reach(goal.since) {
                self.goals.doubted_at = Some(self.now);
            }
            let unsettled = self.fetcher.unsettled();
            goal.targets = Some(
                unsettled
                    .map(|(archive, producer)| {
                        (archive, producer, self.claims.runs(archive, producer).to_vec())
                    })
                    .collect(),
            );
        }
        let Some(targets) = &mut goal.targets else { return false };
        while let Some((archive, producer, runs)) = targets.last() {
            let is_moot = !self.claims.counts(*archive)
                || self.is_capped(*producer)
                || self.overgrown.contains_key(producer)
                || !self.fetcher.is_unsettled(*archive, *producer);
            if !is_moot && !self.has_all(*producer, runs) {
                self.wake_by(self.now + CHECK_EVERY);
                return false;
            }
            targets.pop();
        }
        true
    }

    /// Whether the archives that have not answered since then could hold an object between them.
    ///
    /// We can fetch nothing from one that only dials. But a publisher gave its object to one that can be
    /// dialled, so live ones that only dial are no cause for doubt until some other is silent.
    fn may_all_holders_be_out_of_reach(&self, since: Now) -> bool {
        let has_answered = |archive| match self.conns.to_archive(archive) {
            Some(conn) => self.conns[conn].pulse.answered.is_some_and(|at| at >= since),
            None => archive == self.me(),
        };
        let unheard: Vec<_> = self.roster.archives().filter(|archive| !has_answered(archive.id)).collect();
        unheard.len() >= COPIES
            && unheard.iter().any(|archive| self.can_meet(archive.id) || !self.claims.counts(archive.id))
    }

    /// Every archive that can be reached has sent its have-list since `since`, and one has our roster.
    fn have_archives_answered(&mut self, since: Now) -> bool {
        let has_answered = |conn: &Conn| conn.pulse.answered.is_some_and(|at| at >= since);
        let is_level =
            |conn: &Conn| has_answered(conn) && conn.their_heads.as_ref() == Some(self.roster.heads());
        let others: Vec<_> =
            self.roster.archives().map(|archive| archive.id).filter(|&id| id != self.me()).collect();
        if !others.is_empty() && !self.conns.archives().any(|(_, conn)| is_level(conn)) {
            return false;
        }
        let is_settled = |archive| match self.conns.to_archive(archive) {
            Some(conn) => has_answered(&self.conns[conn]),
            None if self.role == Role::Gateway => true,
            None if self.can_meet(archive) => self.dialler.has_failed(archive, since),
            // We could fetch nothing from it, so it is enough to know whether it lives.
            None => {
                self.claims.get(archive).is_some_and(|it| it.is_live)
                    || self.hearers_of(archive).next().is_none()
            }
        };
        others.into_iter().all(is_settled) || self.is_due(since + STRAGGLERS)
    }
}
