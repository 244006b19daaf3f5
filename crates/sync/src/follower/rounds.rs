//! The follower's [chores](crate::chores): when each is due, and taking a census a slice at a time.

use std::sync::Arc;

use blindmesh_roster::Role;

use super::census::{self, Census, Snapshot};
use super::{Follower, counts_by_runs, is_lazy, is_partial, producers};
use crate::Now;
use crate::chores::{Backlog, Chores, Slice};
use crate::cx::Cx;
use crate::limits::{CENSUS, REMEMBER_RUNS};
use crate::news::News;
use crate::wire::{Message, Summary};

/// Each pause is counted from the end of the work before it. Otherwise work that outlasts its pause would never stop.
#[derive(Default)]
pub(super) struct Rounds {
    next_darkness: Now,
    next_stranded: Now,
    next_census: Now,
    next_remembering: Now,
    /// As the last turn left it. So whoever keeps asking for `status` can slow the chores down, but not stop them.
    rests_until: Now,
    /// Housekeeping has come round since the chores last had a turn.
    is_turn_owed: bool,
    /// The producers that the present census has yet to count.
    uncounted: Backlog,
    /// Those whose runs have yet to be remembered this time.
    unremembered: Backlog,
    /// When the latest census began, and the version of the claims then.
    began: (Now, u64),
    /// When the latest began that has ended. Every tally held then, or was made later.
    held_at: Now,
    /// The version of the claims at that time, unless it found anything below three.
    safe_at_version: Option<u64>,
}

impl Follower {
    /// It takes no time for each producer, and so waits for no rest.
    pub(super) fn tell_of_darkness(&mut self, cx: &mut Cx) {
        if cx.now >= self.rounds.next_darkness {
            self.rounds.next_darkness = cx.now + CENSUS / 2;
            self.tell_of_reach(cx);
        }
    }

    fn tell_of_reach(&mut self, cx: &mut Cx) {
        if cx.role == Role::Archive {
            self.darkness.announce(cx, &self.census_takers(cx));
        }
    }

    pub(super) fn begin_chores(&mut self, cx: &mut Cx) {
        self.rounds.is_turn_owed = true;
        self.go_on_with_chores(cx);
    }

    /// Gives each chore that is due one slice, unless they are resting.
    pub(super) fn go_on_with_chores(&mut self, cx: &mut Cx) {
        if self.are_chores_waiting() && cx.is_due(self.rounds.rests_until) {
            self.rounds.is_turn_owed = false;
            Chores::run(cx, |cx, slice| {
                self.review_share(cx, slice);
                self.watch_copies(cx, slice);
                if !self.rounds.unremembered.is_empty() {
                    self.go_on_remembering(cx, slice);
                } else if self.last_summary.is_under_way() {
                    self.summarise(cx, slice);
                }
            });
            self.rounds.rests_until = cx.out.chores.rests_until();
            self.wake_for_chores(cx);
        }
    }

    fn are_chores_waiting(&self) -> bool {
        self.rounds.is_turn_owed
            || !self.rounds.uncounted.is_empty()
            || !self.rounds.unremembered.is_empty()
            || self.last_summary.is_under_way()
            || self.share.is_under_way()
            || self.stranded.is_under_way()
            || self.comparisons.is_under_way()
    }

    pub(super) fn review_share(&mut self, cx: &mut Cx, slice: &Slice) {
        let makes_way = self.fetcher.is_upload_arriving(cx.now);
        let Some(changed) = self.share.review(cx, &self.claims, makes_way, slice) else { return };
        if !changed.is_empty() || !self.share.is_under_way() {
            self.fetcher.set_share(self.share.producers());
        }
        for producer in changed {
            self.fetcher.reconsider_claims_of(cx, &self.claims, producer);
        }
    }

    pub(super) fn watch_copies(&mut self, cx: &mut Cx, slice: &Slice) {
        if self.stranded.is_under_way() {
            self.find_stranded(cx, slice);
        } else if cx.now >= self.rounds.next_stranded {
            self.claims.forget_hearsay_of_the_removed(cx);
            self.find_stranded(cx, slice);
            self.audit_the_scarce(cx);
        }
        let could_differ = self.rounds.safe_at_version != Some(self.claims.version());
        if !self.rounds.uncounted.is_empty() {
            self.count(cx, slice);
        } else if cx.now >= self.rounds.next_census && could_differ {
            self.begin_census(cx);
            self.count(cx, slice);
        }
        for (producer, found) in self.comparisons.tick(cx, &self.claims, &self.lost, &self.fork_limits, slice)
        {
            if self.claims.set_divergences(cx.me(), producer, found.clone()) {
                cx.send_all(&self.census_takers(cx), &Message::Divergences(producer, found));
            }
        }
        if cx.now >= self.rounds.next_remembering {
            self.begin_remembering(cx);
        }
    }

    fn find_stranded(&mut self, cx: &mut Cx, slice: &Slice) {
        self.rounds.next_stranded = cx.now + CENSUS / 2;
        if cx.role == Role::Archive {
            self.stranded.announce(cx, &self.claims, slice);
        }
    }

    /// Whether some of the figures that operators are shown may be out of date.
    pub fn is_counting(&self) -> bool {
        !self.rounds.uncounted.is_empty()
            || self.last_summary.is_under_way()
            || self.share.is_counting_short()
    }

    fn summarise(&mut self, cx: &Cx, slice: &Slice) {
        if counts_by_runs(cx) {
            self.last_summary.renew(cx.now, &Snapshot::of(cx, &self.claims, &self.lost), slice);
        } else {
            self.last_summary = Default::default();
        }
    }

    /// The summary as the last census left it.
    pub fn summary(&self, cx: &Cx) -> Summary {
        self.last_summary.get(&Snapshot::of(cx, &self.claims, &self.lost))
    }

    /// The summary that a visitor is told. It does not wait for a long count.
    pub fn summary_for_visitors(&mut self, cx: &mut Cx) -> Summary {
        if is_partial(cx) && self.last_summary.is_due(cx.now, &self.claims) {
            if !self.last_summary.is_under_way() {
                Chores::run(cx, |cx, slice| self.summarise(cx, slice));
            }
            self.wake_for_chores(cx);
        }
        self.summary(cx)
    }

    fn wake_for_chores(&self, cx: &mut Cx) {
        if self.are_chores_waiting() {
            cx.wake_by(self.rounds.rests_until.max(cx.now));
        }
    }

    fn begin_census(&mut self, cx: &Cx) {
        self.rounds.began = (cx.now, self.claims.version());
        self.rounds.uncounted.extend(self.tallies.take_outdated(cx, &self.claims));
    }

    fn count(&mut self, cx: &mut Cx, slice: &Slice) {
        self.lost.reinstate(cx, &self.claims);
        let is_done = slice.work_off(&mut self.rounds.uncounted, |mut lot| {
            lot.retain(|&producer| cx.is_writer(producer));
            let fresh = census::take(cx, &mut self.claims, &self.lost, &self.previews, lot);
            self.comparisons.observe(cx, &self.claims, &fresh);
            self.alarm.observe(&fresh, &self.claims, cx.now);
            self.lost.observe(cx, &fresh);
            self.tallies.update(cx, &self.claims, fresh);
        });
        if is_done {
            self.end_census(cx, slice);
        }
    }

    fn end_census(&mut self, cx: &mut Cx, slice: &Slice) {
        let (began_at, version) = self.rounds.began;
        self.alarm.conclude(began_at);
        self.rounds.held_at = began_at;
        self.rounds.safe_at_version = (!self.alarm.is_any_scarce()).then_some(version);
        self.rounds.next_census = cx.now + CENSUS;
        let census = self.tallies.census().clone();
        self.previews.observe(cx, &self.claims, &census);
        if self.alarm.is_alarming() {
            // We may be the only witness, so the evidence is saved before anyone can see the alarm.
            self.lost.save_unlisted(cx);
            self.tell_of_reach(cx);
            if cx.role == Role::Archive {
                self.stranded.announce(cx, &self.claims, slice);
            }
        }
        if cx.role == Role::Analyst
            && !is_lazy(cx.role, cx.config)
            && Snapshot::of(cx, &self.claims, &self.lost).knows_of_the_lost(&census)
        {
            cx.tell(News::KnowsOfTheLost);
        }
    }

    /// Takes a census to its end, and says whether it is alarming. Every connection waits meanwhile.
    pub fn take_census(&mut self, cx: &mut Cx) -> (Arc<Census>, bool) {
        Chores::run_to_end(cx, |cx, slice| {
            self.begin_census(cx);
            self.count_for_operators(cx, slice);
        });
        self.census_so_far()
    }

    /// Does one slice of a census for somebody who asked at that time. Says whether the tallies now hold.
    pub fn count_for(&mut self, cx: &mut Cx, asked_at: Now) -> bool {
        Chores::run(cx, |cx, slice| {
            if cx.now == asked_at || self.rounds.began.0 < asked_at {
                self.begin_census(cx);
            } else {
                self.rounds.uncounted.extend(self.tallies.take_changed(cx, &self.claims));
            }
            self.count_for_operators(cx, slice);
        });
        if !self.rounds.uncounted.is_empty() {
            self.alarm.conclude(self.rounds.held_at);
        }
        self.wake_for_chores(cx);
        !(self.is_counting() || self.alarm.is_alarming() && self.stranded.is_under_way())
    }

    fn count_for_operators(&mut self, cx: &mut Cx, slice: &Slice) {
        self.count(cx, slice);
        self.summarise(cx, slice);
        self.share.count_short(cx, &self.claims, slice);
    }

    /// The tallies as they stand, and whether they are alarming.
    pub fn census_so_far(&self) -> (Arc<Census>, bool) {
        (self.tallies.census().clone(), self.alarm.is_alarming())
    }

    fn has_runs_to_remember(&self, cx: &Cx) -> bool {
        counts_by_runs(cx) && self.claims.live() > usize::from(cx.role == Role::Archive)
    }

    fn begin_remembering(&mut self, cx: &Cx) {
        self.rounds.next_remembering = cx.now + REMEMBER_RUNS;
        if self.has_runs_to_remember(cx) {
            self.rounds.unremembered.extend(producers(cx.roster));
        }
    }

    fn go_on_remembering(&mut self, cx: &mut Cx, slice: &Slice) {
        self.rounds.next_remembering = cx.now + REMEMBER_RUNS;
        self.summarise(cx, slice);
        // What is saved has to have a summary that is as new as its runs.
        if !self.last_summary.is_under_way()
            && slice.work_off(&mut self.rounds.unremembered, |lot| self.lost.remember(cx, &self.claims, lot))
        {
            let summary = self.summary(cx);
            self.lost.save_remembered(cx, summary);
        }
    }

    /// A node that counts by runs saves what it knows only from the have-lists: now and then, at each sync, and as it stops.
    pub fn remember_runs(&mut self, cx: &mut Cx) {
        self.begin_remembering(cx);
        if self.has_runs_to_remember(cx) {
            Chores::run_to_end(cx, |cx, slice| {
                self.begin_census(cx);
                self.count(cx, slice);
                self.go_on_remembering(cx, slice);
            });
        }
    }
}
