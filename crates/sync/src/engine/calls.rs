//! Roll calls and announcements, as the driver sees them, and where their messages go.

use std::collections::VecDeque;
use std::time::Duration;

use blindmesh_seal::MachineId;
use blindmesh_store::Run;

use super::Side;
use crate::follower::follows;
use crate::quorum::{Announced, CallId, Caller, Certainty, Heard, Purpose, Roll, Scope, Tally};
use crate::{Action, Engine, Now, SyncId};

/// A later wait implies an earlier one, so the oldest can be dropped.
const WAITS: usize = 64;
/// The pause after a read for an archive's `sync` that was not certain.
const RETRY: Duration = Duration::from_millis(500);

/// The waits for announcements whose objects are not all replicated yet, each with the position after those.
pub(super) type Waits = VecDeque<(SyncId, Option<Vec<u64>>)>;

/// What an archive's `sync` waits for. One read is under way at a time, however many wait.
#[derive(Default)]
pub(super) struct FullSync {
    stage: Stage,
    /// When the last one that ended had begun.
    done: Option<Now>,
    not_before: Now,
}

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    Reading(Now),
    Fetching(Now, Vec<(MachineId, Run)>),
}

impl Engine {
    /// Asks the archives of every live list. [`Action::Roll`] always follows, at the first answers that are enough.
    /// A gateway has one connection, and cannot be certain.
    pub fn call_roll(
        &mut self,
        now: Now,
        purpose: Purpose,
        scope: Scope,
        give_up_after: Option<Duration>,
    ) -> CallId {
        self.begin_activity(now);
        // The link may just have come back.
        if self.conns.archives().next().is_none() {
            self.dialler.redial_now(cx!(self));
        }
        let id = self.roll_calls.begin(cx!(self), Caller::Driver, purpose, scope, give_up_after);
        self.roll_calls.advance(cx!(self), quorum_view!(self), id);
        id
    }

    /// Waits until all that is saved so far is replicated, and then asks whether it is announced.
    /// [`Event::Announced`](crate::Event::Announced) follows. That costs radio, so it is only for a user who waits.
    pub fn await_announced(&mut self, now: Now) -> SyncId {
        self.begin_activity(now);
        let id = SyncId(self.out.next_number());
        if self.waits.len() >= WAITS {
            self.waits.remove(1);
        }
        self.side.with_publisher(|it| it.ask_again_if_unsettled());
        let saved_ends = self.side.with_publisher(|it| it.saved_ends(cx!(self)));
        self.waits.push_back((id, saved_ends));
        self.out.wake_by(now);
        id
    }

    pub(super) fn tick_waits(&mut self) {
        if self.waits.is_empty() && self.side.with_publisher(|it| it.wants_proof(cx!(self))) {
            self.await_announced(self.now);
        }
        while let Some((wait, saved_ends)) = self.waits.front_mut() {
            if let Side::Gateway { publisher } | Side::Analyst { publisher, .. } = &mut self.side {
                *saved_ends = saved_ends.take().or_else(|| publisher.saved_ends(cx!(self)));
                if saved_ends.as_ref().and_then(|ends| publisher.landed_through(cx!(self), ends)).is_none() {
                    return publisher.ask_ahead(cx!(self), *wait, saved_ends.as_deref().unwrap_or_default());
                }
                if publisher.awaits_losses(cx!(self)) {
                    return;
                }
                publisher.await_announced(cx!(self), *wait, saved_ends.as_deref().unwrap_or_default());
            } else {
                cx!(self).emit(crate::Event::Announced { wait: *wait, is_announced: true });
            }
            self.waits.pop_front();
        }
    }

    /// Whether this archive has made a certain read since it last may have forgotten something.
    pub fn is_sure(&self) -> bool {
        self.roll_calls.is_sure()
    }

    /// A producer's announced runs, as far as this node has heard of them.
    pub fn announced(&self, producer: MachineId) -> Vec<Announced> {
        self.roll_calls.knowledge.announced(self.roster.mesh(), producer)
    }

    /// How many more archives could go dark with reads still certain, by their last heartbeats.
    /// `None` if reads are not certain now.
    pub fn spare_archives(&mut self, now: Now) -> Option<usize> {
        self.now = now;
        let tally = self.tally_of_the_live();
        // A laptop reaches all the others through one that it can dial. If we hear one only through another, our dials to it fail.
        let is_met = |archive| archive == self.me() || self.conns.to_archive(archive).is_some();
        let ways_in =
            tally.keys().filter(|&&archive| is_met(archive) && self.can_be_dialled(archive)).count();
        Some(self.roll_calls.knowledge.lists.spare(&tally)?.min(ways_in.saturating_sub(1)))
    }

    /// What a roll call would find, if every archive that is live answered it.
    pub(super) fn tally_of_the_live(&mut self) -> Tally {
        self.follower.refresh_liveness(cx!(self));
        // A laptop that follows no archive has no heartbeats, and goes by its connections.
        let (has_heartbeats, me) = (follows(cx!(self)), self.me());
        let live = self.follower.claims().iter().filter(|&(archive, holder)| {
            holder.is_live || !has_heartbeats && self.conns.to_archive(archive).is_some()
        });
        let is_sure = |archive, is_unsure: bool| if archive == me { self.is_sure() } else { !is_unsure };
        live.map(|(archive, it)| {
            (archive, Heard { is_sure: is_sure(archive, it.is_unsure), is_steady: true })
        })
        .collect()
    }

    /// Whether this archive has all that was announced before `since`. The first call sets about finding out.
    /// It is no goal, since it can be out of reach for long, and later goals would wait behind it.
    pub fn has_all_replicated(&mut self, now: Now, since: Now) -> bool {
        self.now = now;
        while self.full_sync.done < Some(since) {
            match &mut self.full_sync.stage {
                Stage::Idle if now >= self.full_sync.not_before => {
                    self.roll_calls.begin(cx!(self), Caller::Sync, Purpose::Read, Scope::All, None);
                    self.full_sync.stage = Stage::Reading(now);
                }
                Stage::Idle | Stage::Reading(_) => return false,
                Stage::Fetching(began, owed) => {
                    while owed
                        .pop_if(|(producer, run)| !self.follower.must_wait_for(cx!(self), *producer, run))
                        .is_some()
                    {}
                    if !owed.is_empty() {
                        return false;
                    }
                    (self.full_sync.done, self.full_sync.stage) = (Some(*began), Stage::Idle);
                }
            }
        }
        self.is_sure() && self.is_caught_up()
    }

    pub(super) fn on_called(&mut self, caller: Caller, call: CallId, roll: Roll) {
        match (caller, &self.full_sync.stage) {
            (Caller::Driver, _) => {
                self.out.act(Action::Roll { call, roll: Roll { keyless: self.keyless_archives(), ..roll } })
            }
            (Caller::Sync, &Stage::Reading(began)) if roll.certainty > Certainty::Uncertain => {
                self.full_sync.stage = Stage::Fetching(began, self.announced_runs());
            }
            (Caller::Sync, _) => {
                (self.full_sync.stage, self.full_sync.not_before) = (Stage::Idle, self.now + RETRY)
            }
            (Caller::Inquiry, _) => self.list_keepers.inquiries.on_read(cx!(self), call, &roll),
            (Caller::Clearance, _) => self
                .side
                .with_publisher(|it| it.on_roster_read(cx!(self), roll.certainty != Certainty::Uncertain)),
            (Caller::Losses, _) => self.loss_checks.on_read(cx!(self), roll.certainty),
            (Caller::HandOver, _) => {
                self.list_keepers.hand_over.on_called(
                    cx!(self),
                    &mut self.roll_calls.knowledge.lists,
                    roll.certainty,
                );
                self.out.wake_by(self.now);
            }
            (Caller::Rewrap, _) => {
                let book = self.roll_calls.knowledge.book.iter().map(|it| (it.producer(), it.announced()));
                let announced = (roll.certainty > Certainty::Uncertain).then(|| book.collect());
                self.side.with_keys(|it| it.on_announcements_read(cx!(self), announced));
            }
            (Caller::CatchUp | Caller::Comparison | Caller::Check, _) => {}
        }
    }

    pub(super) fn read_for_rewrap(&mut self) {
        self.roll_calls.begin(cx!(self), Caller::Rewrap, Purpose::Read, Scope::All, None);
    }

    pub(super) fn announced_runs(&self) -> Vec<(MachineId, Run)> {
        self.roll_calls.knowledge.book.iter().map(|it| (it.producer(), it.run())).collect()
    }
}
