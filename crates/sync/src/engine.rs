//! The engine's state, and the doors through which everything but a frame comes in.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use blindmesh_roster::{Role, Roster};
use blindmesh_seal::{Entropy, MachineId, Signer};
use blindmesh_store::{Outbox, Store};

use crate::commit::Commits;
use crate::copies::{
    Alarm, Announcer, Audits, Claims, Fetcher, Goals, Load, Lost, Overgrown, Salvager, Scrubber, SuspectBytes,
};
use crate::courier::Deliveries;
use crate::job::Outcome;
use crate::limits::{HOUSEKEEPING, TRANSMIT_BYTES};
use crate::notes::NoteState;
use crate::parcel::{Precedence, Staging};
use crate::peers::{Challenges, Conns, Dialler, Quorum, Sightings};
use crate::publish::Publisher;
use crate::query::Queries;
use crate::relay::Relays;
use crate::{Action, Config, ConnId, Counters, Done, Event, Nonce, Now, SyncId};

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
    pub(crate) actions: VecDeque<Action>,
    pub(crate) counters: Counters,
    next_tick: Now,
    next_housekeeping: Now,
    next_number: u64,

    pub(crate) conns: Conns,
    pub(crate) dialler: Dialler,
    pub(crate) quorum: Quorum,
    pub(crate) challenges: Challenges,
    pub(crate) sightings: Sightings,

    pub(crate) publisher: Publisher,
    pub(crate) staging: Staging,
    pub(crate) precedence: Precedence,
    pub(crate) relays: Relays,
    pub(crate) commits: Commits,
    pub(crate) deliveries: Deliveries,

    pub(crate) claims: Claims,
    pub(crate) announcer: Announcer,
    pub(crate) fetcher: Fetcher,
    pub(crate) load: Load,
    pub(crate) goals: Goals,
    pub(crate) alarm: Alarm,
    pub(crate) lost: Lost,
    pub(crate) overgrown: Overgrown,
    pub(crate) audits: Audits,
    pub(crate) scrubber: Scrubber,
    pub(crate) salvager: Salvager,
    pub(crate) queries: Queries,
    pub(crate) notes: NoteState,
    pub(crate) suspect_bytes: SuspectBytes,
}

impl Engine {
    /// Starts from what the disk has. Every start is treated as if that disk had been rolled back.
    pub fn new(
        config: Config,
        signer: Signer,
        roster: Roster,
        store: Store,
        outbox: Option<Arc<Outbox>>,
        entropy: Box<dyn Entropy>,
        now: Now,
    ) -> Self {
        let role = roster.machine(signer.id()).map_or(Role::Gateway, |me| me.role);
        let mut engine = Self {
            publisher: Publisher::new(outbox),
            commits: Commits::new(store.mark()),
            config,
            signer,
            role,
            roster,
            store,
            entropy,
            now,
            started_at: now,
            frugal: false,
            actions: VecDeque::new(),
            counters: Counters::default(),
            next_tick: now,
            next_housekeeping: now,
            next_number: 0,
            conns: Conns::default(),
            dialler: Dialler::default(),
            quorum: Quorum::default(),
            challenges: Challenges::default(),
            sightings: Sightings::default(),
            staging: Staging::default(),
            precedence: Precedence::default(),
            relays: Relays::default(),
            deliveries: Deliveries::default(),
            claims: Claims::default(),
            announcer: Announcer::default(),
            fetcher: Fetcher::default(),
            load: Load::default(),
            goals: Goals::default(),
            alarm: Alarm::default(),
            lost: Lost::new(),
            overgrown: Overgrown::new(),
            audits: Audits::default(),
            scrubber: Scrubber::default(),
            salvager: Salvager::default(),
            queries: Queries::default(),
            notes: NoteState::default(),
            suspect_bytes: SuspectBytes::default(),
        };
        engine.load_roster();
        engine.load_spools();
        engine.load_home();
        engine.load_claims();
        engine.load_notes();
        engine.load_lost();
        engine.load_scrub();
        engine.load_suspect_bytes();
        engine.set_goal(None);
        engine
    }

    /// The roster as this node knows it.
    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    /// The store, for local reads.
    pub fn store(&mut self) -> &mut Store {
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
        self.nudge_publisher();
        self.set_goal(Some(id));
        self.wake_by(now);
        id
    }

    /// Says whether the link's budget is spent. While it is, only the roster is exchanged.
    pub fn set_frugal(&mut self, now: Now, frugal: bool) {
        self.now = now;
        if std::mem::replace(&mut self.frugal, frugal) != frugal {
            self.conns.ids().into_iter().for_each(|conn| self.close(conn, true));
        }
    }

    /// Appends the next frames for a connection, or nothing.
    ///
    /// Call it only when the socket has taken the last lot: a batch is signed here, as it leaves.
    pub fn transmit(&mut self, now: Now, conn: ConnId, out: &mut Vec<u8>) {
        self.now = now;
        let start = out.len();
        self.take_control(conn, out);
        // On a slow radio, a TLS record takes seconds, and none of it can be read before its end.
        if out.len() == start {
            self.transmit_flights(conn, out);
        }
        self.transmit_parcels(conn, out, start + TRANSMIT_BYTES);
        if let Some(open) = self.conns.get_mut(conn).filter(|_| out.len() > start) {
            open.sent_at = now;
        }
    }

    /// Takes the result of a job.
    pub fn finished(&mut self, now: Now, done: Done) {
        self.now = now;
        match done.0 {
            Outcome::Aside(sequel) => sequel(self),
            Outcome::Committed(committed) => self.on_committed(committed),
            Outcome::Hashed(arrival, file) => self.on_hashed(*arrival, file),
            Outcome::Released(cursor, result) => self.on_released(cursor, result),
        }
    }

    /// The next thing to do.
    pub fn poll(&mut self, now: Now) -> Option<Action> {
        self.now = now;
        if self.actions.is_empty() {
            self.start_commit_if_due();
        }
        let action = self.actions.pop_front()?;
        if let Action::Wake(conn) = action {
            self.conns.woken(conn);
        }
        Some(action)
    }

    /// When to call [`tick`](Self::tick). Any other call may bring it forward.
    pub fn next_tick(&self) -> Now {
        self.next_tick
    }

    /// Lets time pass.
    pub fn tick(&mut self, now: Now) {
        self.now = now;
        if now >= self.next_housekeeping {
            self.next_housekeeping = now + self.housekeeping_interval();
            self.housekeeping();
        }
        self.next_tick = self.next_housekeeping;
        self.tick_dialler();
        self.tick_publisher();
        self.tick_lobby();
        self.tick_announcer();
        self.tick_fetcher();
        self.tick_survey();
        self.tick_inbox();
        self.tick_goals();
        self.tick_commits();
    }

    /// A gateway may run on a battery, and has few slow deadlines.
    fn housekeeping_interval(&self) -> Duration {
        if self.role == Role::Gateway { 4 * HOUSEKEEPING } else { HOUSEKEEPING }
    }

    fn housekeeping(&mut self) {
        self.expire_conns();
        self.expire_queries();
        self.retry_errands();
        self.refresh_liveness();
        self.tick_scrub();
        self.tick_salvage();
        self.save_suspect_bytes();
        // Reads by the driver may have found rot, which only a commit reports.
        self.commit_soon();
        if self.role != Role::Gateway {
            self.tick_heartbeats();
            self.tick_load();
            self.tick_relays();
            self.tick_sightings();
            self.tick_alarm();
            self.tick_audits();
            self.tick_notes();
        }
    }

    pub(crate) fn me(&self) -> MachineId {
        self.signer.id()
    }

    pub(crate) fn emit(&mut self, event: Event) {
        self.actions.push_back(Action::Event(event));
    }

    /// Asks for a tick no later than `at`.
    pub(crate) fn wake_by(&mut self, at: Now) {
        self.next_tick = self.next_tick.min(at);
    }

    /// Whether a deadline has passed. If not, a tick is asked for when it does.
    pub(crate) fn is_due(&mut self, at: Now) -> bool {
        if at > self.now {
            self.wake_by(at);
        }
        at <= self.now
    }

    /// A number that this engine has not used before.
    pub(crate) fn next_number(&mut self) -> u64 {
        self.next_number += 1;
        self.next_number
    }

    pub(crate) fn nonce(&mut self) -> Nonce {
        let mut bytes = [0; 16];
        self.entropy.fill(&mut bytes);
        Nonce(bytes)
    }

    /// A random number below `bound`, or zero if that is zero.
    pub(crate) fn random_below(&mut self, bound: u64) -> u64 {
        (u128::from_le_bytes(self.nonce().0) % u128::from(bound.max(1))) as u64
    }
}
