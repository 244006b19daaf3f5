//! The engine's state, and the doors through which everything but a frame comes in.

use std::sync::Arc;
use std::time::Duration;

use blindmesh_roster::{Role, Roster};
use blindmesh_seal::{Entropy, MachineId, Signer};
use blindmesh_store::{Holdings, Outbox, Store};

use crate::alerts::Reports;
use crate::courier::Deliveries;
use crate::cx::cx;
use crate::disk::DiskJobs;
use crate::follower::Follower;
use crate::goal::Goals;
use crate::holder::Holder;
use crate::job::Outcome;
use crate::keys::Keys;
use crate::limits::HOUSEKEEPING;
use crate::line::Uplink;
use crate::membership::{Challenges, Membership};
use crate::outputs::Outputs;
use crate::parcels::holder_view;
use crate::peers::{Conns, Dialler, Sightings};
use crate::publisher::Publisher;
use crate::query::{Queries, Responder};
use crate::refusal::Handled;
use crate::transfer::Transfer;
use crate::{Action, Config, ConnId, Counters, Done, Event, Now, SyncId};

/// One machine's side of the protocol.
///
/// Each part of the protocol keeps its state in one field here, and its rules in an `impl Engine`
/// block in its own module. After any call, drain [`poll`](Self::poll).
pub struct Engine {
    pub(crate) config: Config,
    pub(crate) signer: Signer,
    pub(crate) role: Role,
    pub(crate) roster: Roster,
    pub(crate) store: Store,
    pub(crate) entropy: Box<dyn Entropy>,
    pub(crate) now: Now,
    pub(crate) started_at: Now,
    /// The link's budget is spent: only the roster moves.
    pub(crate) frugal: bool,
    pub(crate) out: Outputs,
    pub(crate) counters: Counters,
    next_housekeeping: Now,

    pub(crate) conns: Conns,
    pub(crate) dialler: Dialler,
    pub(crate) membership: Membership,
    pub(crate) challenges: Challenges,
    pub(crate) sightings: Sightings,
    pub(crate) reports: Reports,

    pub(crate) publisher: Publisher,
    pub(crate) transfer: Transfer,
    pub(crate) holder: Holder,
    pub(crate) disk_jobs: DiskJobs,
    pub(crate) deliveries: Deliveries,

    pub(crate) uplink: Uplink,
    pub(crate) follower: Follower,
    pub(crate) goals: Goals,
    pub(crate) queries: Queries,
    pub(crate) responder: Responder,
    pub(crate) keys: Keys,
}

impl Engine {
    /// Starts from what the disk has. Every start is treated as if that disk had been rolled back.
    pub fn new(
        config: Config,
        signer: Signer,
        mut roster: Roster,
        store: Store,
        outbox: Option<Arc<Outbox>>,
        entropy: Box<dyn Entropy>,
        now: Now,
    ) -> Self {
        let role = roster.machine(signer.id()).map_or(Role::Gateway, |me| me.role);
        let membership = Membership::load(&mut roster, &**store.disk());
        let mut engine = Self {
            publisher: Publisher::new(outbox),
            disk_jobs: DiskJobs::default(),
            transfer: Transfer::new(&store),
            config,
            signer,
            role,
            roster,
            store,
            entropy,
            now,
            started_at: now,
            frugal: false,
            out: Outputs::default(),
            counters: Counters::default(),
            next_housekeeping: now,
            conns: Conns::default(),
            dialler: Dialler::default(),
            membership,
            challenges: Challenges::default(),
            sightings: Sightings::default(),
            reports: Reports::default(),
            holder: Holder::default(),
            deliveries: Deliveries::default(),
            uplink: Uplink::default(),
            follower: Follower::default(),
            goals: Goals::default(),
            queries: Queries::default(),
            responder: Responder::default(),
            keys: Keys::default(),
        };
        engine.out.sleep_until(now);
        engine.list_dialable_archives();
        engine.membership.start(cx!(engine));
        engine.publisher.start(cx!(engine));
        engine.follower.start(cx!(engine));
        if role != Role::Gateway {
            engine.keys.start(cx!(engine));
        }
        engine.reports.start(cx!(engine));
        engine.set_goal(None);
        engine
    }

    /// The roster as this node knows it.
    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    /// What this node has stored, for local reads.
    pub fn holdings(&mut self) -> Holdings<'_> {
        self.store.holdings()
    }

    /// Lets an attack put in the store what no peer could.
    #[cfg(feature = "testing")]
    pub fn tamper(&mut self) -> &mut Store {
        &mut self.store
    }

    /// This machine's key.
    pub fn signer(&self) -> &Signer {
        &self.signer
    }

    /// The link is up: try now. [`Event::Synced`] follows once this node has caught up, and all that it
    /// has saved so far is replicated.
    pub fn sync(&mut self, now: Now) -> SyncId {
        self.now = now;
        let id = SyncId(self.next_number());
        self.redial_now();
        self.publisher.on_nudge(cx!(self));
        self.set_goal(Some(id));
        self.wake_by(now);
        id
    }

    /// The outbox has grown.
    pub fn saved(&mut self, now: Now) {
        self.now = now;
        self.publisher.on_saved(cx!(self));
    }

    /// Says whether the link's budget is spent. While it is, only the roster is exchanged.
    pub fn set_frugal(&mut self, now: Now, frugal: bool) {
        self.now = now;
        if std::mem::replace(&mut self.frugal, frugal) != frugal {
            self.conns.ids().into_iter().for_each(|conn| self.close(conn, true));
        }
    }

    /// Takes the result of a job.
    pub fn finished(&mut self, now: Now, done: Done) {
        self.now = now;
        match done.holds {
            Some(conn) => self.end_check(conn, done.outcome),
            None => self.route_outcome(done.outcome).unwrap_or_default(),
        }
        self.route_news();
    }

    /// Routes the outcome of a check, and then the frames that waited for it.
    fn end_check(&mut self, conn: ConnId, outcome: Outcome) {
        let Some(open) = self.conns.get_mut(conn) else { return };
        open.turnstile.set_checking(false);
        if let Err(reason) = self.route_outcome(outcome) {
            self.refuse(conn, reason);
        }
        self.route_news();
        while let Some(frame) = self.conns.get_mut(conn).and_then(|open| open.turnstile.next()) {
            self.take_frame(conn, frame);
        }
    }

    /// Only the outcome of a check can refuse its connection.
    pub(crate) fn route_outcome(&mut self, outcome: Outcome) -> Handled {
        match outcome {
            Outcome::VerifiedNotes(notes) => self.keys.on_verified(cx!(self), notes)?,
            Outcome::Committed(committed) => self.disk_jobs.on_committed(cx!(self), committed),
            Outcome::BacklogRun(has_warmed) => self.disk_jobs.on_backlog_run(cx!(self), has_warmed),
            Outcome::VerifiedParcel(parcel) => self.on_verified_parcel(parcel?)?,
            Outcome::RosterSaved(saved) => self.membership.on_saved(cx!(self), saved),
            Outcome::Hashed(hashed) => self.transfer.on_hashed(cx!(self), hashed),
            Outcome::PartnerReceipt(receipt) => {
                self.holder.on_partner_receipt(cx!(self), holder_view!(self), receipt?)
            }
            Outcome::Salvaged(salvaged) => self.follower.on_salvaged(cx!(self), salvaged),
            Outcome::Signed(signed) => self.holder.on_signed(cx!(self), signed),
            Outcome::Reread(outcome) => self.holder.on_reread(cx!(self), holder_view!(self), outcome),
            Outcome::Publisher(finished) => self.publisher.on_finished(cx!(self), finished),
        }
        Ok(())
    }

    /// The next thing to do.
    pub fn poll(&mut self, now: Now) -> Option<Action> {
        self.now = now;
        self.route_news();
        if !self.out.has_actions() {
            self.disk_jobs.start_due_jobs(cx!(self));
        }
        self.out.next_action()
    }

    /// Makes everything durable, and blocks until it is. For a clean shutdown.
    pub fn flush(&mut self) {
        self.store.set_blocking(true);
        self.membership.flush(cx!(self));
        self.follower.save(cx!(self));
        self.reports.save(cx!(self));
        self.store.checkpoint_next();
        // The first may be one that was put off for want of room.
        for _ in 0..2 {
            let Some(commit) = self.store.begin_commit() else { break };
            self.disk_jobs.on_committed(cx!(self), commit.run());
            self.route_news();
        }
        self.publisher.flush(cx!(self));
    }

    /// When to call [`tick`](Self::tick). Any other call may bring it forward.
    pub fn next_tick(&self) -> Now {
        self.out.next_tick()
    }

    /// Lets time pass. From the first tick until [`flush`](Self::flush), no call waits for the disk.
    pub fn tick(&mut self, now: Now) {
        self.now = now;
        self.store.set_blocking(false);
        if now >= self.next_housekeeping {
            self.next_housekeeping = now + self.housekeeping_interval();
            self.housekeeping();
        }
        self.out.sleep_until(self.next_housekeeping);
        self.tick_dialler();
        if self.role != Role::Archive {
            self.tick_reporter();
            self.publisher.tick(cx!(self));
            self.route_news();
        }
        self.welcome_visitors();
        self.tick_follower();
        self.keys.tick(cx!(self));
        self.tick_goals();
        self.route_news();
    }

    /// A gateway may run on a battery, and has few slow deadlines.
    fn housekeeping_interval(&self) -> Duration {
        if self.role == Role::Gateway { 4 * HOUSEKEEPING } else { HOUSEKEEPING }
    }

    fn housekeeping(&mut self) {
        self.expire_conns();
        self.membership.tick(cx!(self));
        self.queries.expire(cx!(self));
        // Waits for cold bytes run out here, and a question that found no room is put again.
        self.on_warmed();
        self.uplink.housekeeping(cx!(self));
        self.follower.keep_house(cx!(self), self.holder.usual_wait(), &self.uplink);
        self.route_news();
        self.disk_jobs.keep_house(cx!(self));
        if self.role != Role::Gateway {
            self.challenges.expire(self.now, |asker, nonce| self.holder.awaits_answers(asker, nonce));
            self.holder.housekeeping(cx!(self), holder_view!(self));
            let followers = self.follower.census_takers(cx!(self));
            self.sightings.tick(cx!(self), &followers);
            self.reports.tick(cx!(self), &followers);
            self.keys.keep_house(cx!(self));
        }
    }

    pub(crate) fn me(&self) -> MachineId {
        self.signer.id()
    }

    pub(crate) fn emit(&mut self, event: Event) {
        cx!(self).emit(event);
    }

    pub(crate) fn commit_soon(&mut self) {
        cx!(self).commit_soon();
    }

    pub(crate) fn has_room(&self) -> bool {
        !self.store.is_full() && !self.store.is_failed()
    }

    pub(crate) fn wake_by(&mut self, at: Now) {
        self.out.wake_by(at);
    }

    pub(crate) fn is_due(&mut self, at: Now) -> bool {
        cx!(self).is_due(at)
    }

    pub(crate) fn next_number(&mut self) -> u64 {
        self.out.next_number()
    }
}
