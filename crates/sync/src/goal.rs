//! Deciding that this node has caught up: after its start, and after each call to `sync`.

use std::collections::VecDeque;

use blindmesh_roster::Role;

use crate::cx::cx;
use crate::follower::CatchUp;
use crate::{Engine, Event, SyncId};

/// A later goal implies an earlier one, so the oldest can be dropped.
const GOALS: usize = 64;

#[derive(Default)]
pub(crate) struct Goals {
    open: VecDeque<Goal>,
}

struct Goal {
    /// `None` is the goal of starting, which does not wait for our own objects.
    sync: Option<SyncId>,
    /// What has to be replicated.
    saved_end: Option<u64>,
    /// A gateway needs a summary from after this point of the engine's counter.
    summary_after: Option<u64>,
    catch_up: CatchUp,
}

impl Engine {
    pub(crate) fn set_goal(&mut self, sync: Option<SyncId>) {
        if self.goals.open.len() >= GOALS {
            self.goals.open.remove(1);
        }
        let saved_end = sync.map_or(Some(0), |_| self.publisher.saved_end());
        let catch_up = self.follower.begin_catching_up(cx!(self));
        self.goals.open.push_back(Goal { sync, saved_end, summary_after: None, catch_up });
    }

    pub(crate) fn tick_goals(&mut self) {
        while let Some(mut goal) = self.goals.open.pop_front() {
            if !self.is_reached(&mut goal) {
                return self.goals.open.push_front(goal);
            }
            self.follower.on_caught_up();
            self.keys.on_caught_up();
            if let Some(id) = goal.sync {
                self.emit(Event::Synced(id));
            }
        }
    }

    fn is_reached(&mut self, goal: &mut Goal) -> bool {
        goal.saved_end = goal.saved_end.or(self.publisher.saved_end());
        let Some(landed) = goal.saved_end.and_then(|end| self.publisher.landed_through(cx!(self), end))
        else {
            return false;
        };
        if self.role == Role::Gateway {
            let after =
                *goal.summary_after.get_or_insert(goal.sync.map_or(0, |SyncId(number)| number.max(landed)));
            if !self.publisher.is_visited_since(cx!(self), after) {
                return false;
            }
        }
        self.has_quorum()
            && !self.store.is_indexing()
            && self.roster.member(self.me()).is_some()
            && self.keys.are_shared(cx!(self))
            && self.follower.has_fetched(cx!(self), &self.dialler, &mut goal.catch_up)
    }
}
