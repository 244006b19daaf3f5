//! A publisher's dealings with one archive: checking in, catching up through it, and what it has been sent.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use blindmesh_roster::{Role, Roster};
use blindmesh_seal::{BatchId, CapsuleId, Heads, MachineId};
use blindmesh_store::Shelf;

use super::check::Check;
use super::flight::Flight;
use super::flights::Flights;
use super::grant::Grant;
use super::pace::Pace;
use super::watch::{Backoff, Hedge, Pending, Verdict, Vigilance, Watch};
use crate::cx::Cx;
use crate::limits::{
    FREE_PARKING_BYTES, PROGRESS, REMEMBERED_CAPSULES, RESUME_HINTS, RUNS_PER_PRODUCER, WITNESSES,
};
use crate::membership::Freshness;
use crate::statement::key_prefix;
use crate::wire::{Contents, Lane, Message, Report};
use crate::{ConnId, Nonce, Now, Refusal};

/// Beyond this round trip we take the link for a radio, which is slow to wake and charges for a knock.
const NEAR: Duration = Duration::from_millis(100);
/// Allowed on top of the round trip for the answer to a knock: before a live write, and otherwise.
const KNOCK_SLACK: Duration = Duration::from_millis(25);
const PROBE_SLACK: Duration = Duration::from_millis(100);
/// The same for the check of the roster, in which the archive asks two others.
const CHECK_SLACK: Duration = Duration::from_millis(400);
/// An archive may ask for a batch again for want of a capsule, or after a spoilt resume, but not for ever.
const RESENDS: u8 = 2;

/// Parked flights stay in memory too.
const MOST_PARKED_BYTES: u64 = 2 << 20;

pub(super) struct Session {
    pub sequels: crate::wire::Sequels,
    conn: ConnId,
    archive: MachineId,
    /// The round trip that the dial showed, and the least that it or any challenge has.
    rtt: Duration,
    least_rtt: Duration,
    watch: Watch,

    /// That of the latest challenge.
    nonce: Nonce,
    challenged_at: Now,
    freshness: Freshness,
    pub check: Check,
    /// When the roster should be fresh. `None` once that has passed in vain.
    check_due: Option<Now>,
    /// Heads that an archive signed and we have not been given.
    withheld: Heads,
    /// Whether a gateway has yet to hear its witnesses, after its start.
    is_held: bool,
    /// The room that the archive has granted for bodies meanwhile. `None` until we ask.
    parking_bytes: Option<u64>,
    /// Visits that await their welcome, by the engine's counter.
    visits: VecDeque<u64>,
    next_visit: Now,
    /// What the latest welcome said.
    has_room: Option<bool>,
    was_referred: bool,
    pub grant: Grant,
    /// Whether it has told of a queue, or of a thin line.
    has_given_excuse: bool,

    /// Bytes of bodies and batches: those that we sent, and those that the archive admits to.
    sent: u64,
    received: u64,
    /// Those that went before the handshake had ended.
    head_start_bytes: Option<u64>,
    /// How many more bytes newer ranges have sent than the oldest, since they were last behind.
    lead: u64,
    /// Capsules that the archive is taken to have. If it does not, it says `Lack`.
    capsules: BTreeSet<CapsuleId>,
    /// How much the archive has of uploads that were cut.
    resume_points: BTreeMap<Contents, u64>,
    resent: BTreeMap<BatchId, u8>,
}

impl Session {
    /// A session with an archive that is taken to have these `capsules`.
    pub fn new(
        cx: &mut Cx,
        conn: ConnId,
        archive: MachineId,
        capsules: &[CapsuleId],
        vigilance: Vigilance,
    ) -> Self {
        let rtt = cx.conns.get(conn).map_or(Duration::ZERO, |open| open.rtt);
        Self {
            sequels: Default::default(),
            conn,
            archive,
            rtt,
            least_rtt: rtt,
            watch: Watch::new(cx.now, rtt, vigilance),
            nonce: Nonce([0; 16]),
            challenged_at: cx.now,
            freshness: Freshness::default(),
            check: Check::new(cx, archive),
            check_due: Some(cx.now + rtt + CHECK_SLACK),
            withheld: Heads::default(),
            is_held: true,
            parking_bytes: None,
            visits: VecDeque::new(),
            next_visit: cx.now,
            has_room: None,
            was_referred: false,
            grant: Grant::default(),
            has_given_excuse: false,
            sent: 0,
            received: 0,
            head_start_bytes: None,
            lead: 0,
            capsules: capsules.iter().copied().collect(),
            resume_points: BTreeMap::new(),
            resent: BTreeMap::new(),
        }
    }

    pub fn conn(&self) -> ConnId {
        self.conn
    }

    pub fn rtt(&self) -> Duration {
        self.rtt
    }

    pub fn archive(&self) -> MachineId {
        self.archive
    }
}

/// Checking in.
impl Session {
    /// The first visit challenges the archive to show a fresh roster, and so does any that names `witnesses`.
    pub fn visit(
        &mut self,
        cx: &mut Cx,
        (eras, shown): (&super::Eras, Option<u32>),
        report: Option<Report>,
        witnesses: Option<Vec<MachineId>>,
        description: Option<u32>,
    ) {
        let is_first = self.has_room.is_none() && self.visits.is_empty();
        let mut challenge = None;
        if is_first || witnesses.is_some() {
            (self.nonce, self.challenged_at) = (cx.nonce(), cx.now);
            challenge = Some(self.nonce);
            self.check.on_challenge(cx);
        }
        let witnesses = witnesses.map(|named| named.into_iter().take(WITNESSES).map(key_prefix).collect());
        self.visits.push_back(cx.next_number());
        self.next_visit = cx.now + cx.config.sync_interval;
        // Any other machine's store may have fetched the runs of its other disks.
        let has_only_its_own = cx.role == Role::Gateway && cx.config.keep != crate::Keep::All;
        let held = if has_only_its_own { cx.store.runs(Shelf::Held, cx.me()) } else { &[] };
        let runs = held.iter().take(RUNS_PER_PRODUCER).copied().collect();
        let progress_ms = u16::try_from(self.watch.progress_interval().as_millis()).unwrap_or(u16::MAX);
        let report = report.map(Box::new);
        let (tip, other_ends) = (eras.tip(), Some(eras.other_ends()).filter(|ends| !ends.is_empty()));
        cx.send(
            self.conn,
            &Message::Visit {
                challenge,
                runs,
                progress_ms,
                report,
                tip,
                shown,
                witnesses,
                other_ends,
                description,
            },
        );
        cx.wake_by(cx.now);
    }

    /// Whether a visit that was made after `number` awaits its welcome.
    pub fn is_visiting_since(&self, number: u64) -> bool {
        self.visits.back().is_some_and(|&latest| latest >= number)
    }

    pub fn next_visit(&self) -> Now {
        self.next_visit
    }

    pub fn hang_up_and_visit_again(&mut self, cx: &mut Cx) {
        self.next_visit = cx.now;
        cx.close(self.conn, true);
    }

    /// Says which visit this welcomes. `None` if there is none.
    pub fn on_welcome(&mut self, has_room: bool) -> Option<u64> {
        self.visits.pop_front().inspect(|_| self.has_room = Some(has_room))
    }

    pub fn is_welcomed(&self) -> bool {
        self.has_room == Some(true)
    }

    /// Says whether this referral is the session's first. Each is written to the disk, so no other counts.
    pub fn on_referral(&mut self) -> bool {
        !std::mem::replace(&mut self.was_referred, true)
    }

    pub fn is_full(&self) -> bool {
        self.has_room == Some(false)
    }
}

/// Catching up on the roster.
impl Session {
    pub fn may_send_pages(&self, cx: &Cx) -> bool {
        self.is_cleared() && self.check.holds(cx)
    }

    /// Whether pages may leave for as long as the check of the roster holds.
    pub fn is_cleared(&self) -> bool {
        self.has_fresh_roster() && !self.is_held
    }

    /// Whether it has yet to be cleared for the first time.
    pub fn is_held(&self) -> bool {
        self.is_held
    }

    /// Whether the check of the roster has taken much more than its round trip.
    pub fn is_check_late(&self) -> bool {
        self.check_due.is_none()
    }

    /// Says whether it has just become so.
    pub fn notice_late_check(&mut self, cx: &mut Cx) -> bool {
        !self.has_fresh_roster() && self.check_due.take_if(|due| cx.is_due(*due)).is_some()
    }

    /// Says whether that is news.
    pub fn release(&mut self) -> bool {
        std::mem::take(&mut self.is_held)
    }

    /// The same as [`has_shown_fresh_roster`](Self::has_shown_fresh_roster), with an archive that has room.
    pub fn has_fresh_roster(&self) -> bool {
        self.is_welcomed() && self.has_shown_fresh_roster()
    }

    /// Whether we have the roster of three archives, and of every signer since.
    pub fn has_shown_fresh_roster(&self) -> bool {
        self.has_room.is_some() && self.freshness.is_reached() && !self.is_withholding()
    }

    fn is_withholding(&self) -> bool {
        self.withheld.iter().next().is_some()
    }

    pub fn nonce(&self) -> Nonce {
        self.nonce
    }

    /// The latest challenge has come back signed. Nobody can make that take less than a round trip, and a dial that lost a packet took more.
    pub fn on_signed_challenge(&mut self, cx: &Cx) {
        self.least_rtt = self.least_rtt.min(cx.now - self.challenged_at);
    }

    pub fn least_rtt(&self) -> Duration {
        self.least_rtt
    }

    /// An archive has just signed these heads, or declared them in this session.
    pub fn on_answer(&mut self, roster: &Roster, archive: MachineId, heads: Heads) {
        self.expect_heads(roster, &heads);
        self.freshness.add(archive, heads);
        self.check.on_answer(archive);
    }

    /// An archive signed these heads. Nothing more is published until we have them, and all before them:
    /// otherwise a harmless record could be handed over, and the removal behind it forgotten.
    pub fn expect_heads(&mut self, roster: &Roster, heads: &Heads) {
        self.withheld =
            Heads::new(self.withheld.iter().chain(heads.iter()).filter(|id| !roster.contains(id)));
    }

    /// Says whether we have the roster of three archives.
    pub fn recount(&mut self, roster: &Roster) -> bool {
        self.expect_heads(roster, &Heads::default());
        self.check.recount(roster);
        self.freshness.recount(roster)
    }

    /// Makes do with this one archive's roster for all but pages, if we have caught up since our start. Says whether that is news.
    pub fn settle(&mut self, cx: &Cx) -> bool {
        let may_settle =
            cx.has_quorum && self.is_welcomed() && !self.is_withholding() && !self.freshness.is_reached();
        if may_settle {
            self.freshness.set_reached();
        }
        may_settle
    }
}

/// Uploading.
impl Session {
    /// Counts bytes of bodies or of a batch, and says how many there have been.
    pub fn on_sent(&mut self, bytes: usize) -> u64 {
        self.sent += bytes as u64;
        self.sent
    }

    /// Counts what was sent before the handshake ended.
    pub fn go_on_from(&mut self, head_start: &Self) {
        (self.sent, self.lead, self.head_start_bytes) =
            (head_start.sent, head_start.lead, Some(head_start.sent));
    }

    pub fn head_start_bytes(&self) -> Option<u64> {
        self.head_start_bytes
    }

    pub fn sent(&self) -> u64 {
        self.sent
    }

    /// How many bytes of flights may be parked. If only the check after a start holds pages back, asks for room for a backlog of this size.
    pub fn parking_bytes(&mut self, cx: &mut Cx, backlog_bytes: u64) -> u64 {
        if self.parking_bytes.is_none() && self.has_fresh_roster() && self.is_held {
            self.parking_bytes = Some(0);
            // More may be saved meanwhile.
            cx.send(
                self.conn,
                &Message::WantParking(MOST_PARKED_BYTES.min(backlog_bytes + backlog_bytes / 4)),
            );
        }
        FREE_PARKING_BYTES.max(self.parking_bytes.unwrap_or(0))
    }

    /// Whether a page may be cleared at any moment, and would then wait behind what is being written.
    pub fn expects_clearance(&self) -> bool {
        !self.is_cleared() && self.parking_bytes.is_none_or(|granted| granted == 0)
    }

    pub fn on_parking(&mut self, granted_bytes: u64) {
        self.parking_bytes = Some(granted_bytes.min(MOST_PARKED_BYTES));
    }

    pub fn lead(&self) -> u64 {
        self.lead
    }

    /// Counts a step of the oldest range, or of a newer one.
    pub fn count_share(&mut self, is_oldest: bool, bytes: usize) {
        self.lead = if is_oldest { self.lead.saturating_sub(bytes as u64) } else { self.lead + bytes as u64 };
    }

    pub fn received(&self) -> u64 {
        self.received
    }

    pub fn on_received(&mut self, bytes: u64) {
        self.received = bytes.clamp(self.received, self.sent);
    }

    /// A batch is replicated, which shows that this many bytes have arrived.
    pub fn on_delivery(&mut self, received: u64) {
        self.on_received(received);
        self.resent.clear();
        self.watch.on_delivery();
    }

    pub fn may_resend(&mut self, batch: BatchId) -> bool {
        let times = self.resent.entry(batch).or_default();
        *times = times.saturating_add(1);
        *times <= RESENDS
    }

    /// Whether a capsule still has to be sent. From now on it is taken as sent.
    pub fn needs_capsule(&mut self, id: CapsuleId) -> bool {
        if self.capsules.len() >= REMEMBERED_CAPSULES {
            self.forget_capsules();
        }
        self.capsules.insert(id)
    }

    pub fn forget_capsules(&mut self) {
        self.capsules.clear();
    }

    pub fn on_resume(&mut self, contents: Contents, offset: u64) {
        if self.resume_points.len() >= 2 * RESUME_HINTS {
            self.resume_points.pop_first();
        }
        self.resume_points.insert(contents.resume_key(), offset);
    }

    /// Whether the archive has said that it has the start of this parcel.
    pub fn has_start_of(&self, contents: Contents) -> bool {
        self.resume_points.get(&contents.resume_key()).is_some_and(|&at| at > 0)
    }

    /// Where to start a parcel. A resume point is good for one try.
    pub fn resume_at(&mut self, contents: Contents) -> u64 {
        self.resume_points.remove(&contents.resume_key()).filter(|&at| at <= contents.size()).unwrap_or(0)
    }

    pub fn abort_large(&self, cx: &mut Cx) {
        cx.send(self.conn, &Message::Abort(Lane::UrgentLarge));
    }
}

/// Watching the archive.
impl Session {
    pub fn watch(&mut self) -> &mut Watch {
        &mut self.watch
    }

    pub fn is_waiting(&self) -> bool {
        self.watch.is_waiting()
    }

    pub fn was_silent(&self) -> bool {
        self.watch.was_silent()
    }

    pub fn on_excuse(&mut self) {
        self.has_given_excuse = true;
    }

    pub fn has_given_excuse(&self) -> bool {
        self.has_given_excuse
    }

    /// What we wait for first. `flights` count only while we are publishing.
    pub fn pending(&self, cx: &Cx, flights: Option<&Flights>) -> Option<Pending> {
        let for_flights = match flights {
            // It owes no receipts yet, but must go on saying that it has our bodies.
            Some(flights) if self.is_held => flights.is_sending(self.received).then_some(Pending::Bytes),
            Some(flights) => flights.pending(self.received),
            None => None,
        };
        let is_page_waiting =
            !self.is_held && flights.is_some_and(|it| it.iter().any(Flight::lacks_only_its_page));
        let lacks_roster = !self.freshness.is_reached() || self.is_withholding();
        let roster = (lacks_roster || is_page_waiting && !self.check.holds(cx)).then_some(Pending::Roster);
        roster.or(for_flights).or(self.visits.front().copied().map(Pending::Reply))
    }

    pub fn judge(
        &mut self,
        cx: &mut Cx,
        pending: Option<Pending>,
        patience: Option<Duration>,
        backoff: Backoff,
    ) -> Verdict {
        let Some(open) = cx.conns.get(self.conn) else { return Verdict::Unchanged };
        match self.watch.judge(cx, open, pending, backoff) {
            Verdict::Unchanged => self.watch.judge_lateness(cx, patience),
            verdict => verdict,
        }
    }

    /// Hangs up on an archive for which we are still waiting.
    pub fn give_up(&self, cx: &mut Cx) {
        if self.is_withholding() {
            cx.count_refusal(self.archive, Refusal::Withholding);
        }
        cx.close(self.conn, false);
    }

    /// The hedge that stands at this instant, if any.
    pub fn hedge(&self, cx: &Cx) -> Option<Hedge> {
        self.watch.hedge(cx.conns.get(self.conn)?)
    }

    /// If we are hedging against silence: when that began, and when we noticed it.
    pub fn silence(&self, cx: &Cx) -> Option<(Now, Now)> {
        self.watch.silence(cx.conns.get(self.conn)?)
    }

    /// Whether we have been hedging against silence for less time than a handshake takes.
    pub fn is_doubt_young(&self, cx: &Cx) -> bool {
        self.silence(cx).is_some_and(|(_, doubted_at)| cx.now < doubted_at + self.rtt * 3 / 2)
    }

    /// Whether the archive has said nothing lately.
    pub fn is_quiet(&self, cx: &Cx) -> bool {
        cx.conns.get(self.conn).is_some_and(|open| cx.now > open.heard_at + PROGRESS)
    }

    /// Finds out whether a connection that was idle is still alive.
    pub fn probe(&mut self, cx: &mut Cx) {
        self.knock(cx, self.rtt * 3 / 2 + PROBE_SLACK);
    }

    /// For a request that gets no `Progress` while it is worked on. Its connection may die meanwhile, like any other.
    pub fn probe_if_unanswered(&mut self, cx: &mut Cx, asked_at: Now) {
        let quiet_since = cx.conns.get(self.conn).map_or(cx.now, |open| open.heard_at.max(asked_at));
        if cx.is_due(quiet_since + PROGRESS + 2 * self.rtt) {
            self.probe(cx);
        }
    }

    /// Whether a knock is unanswered, so that the connection is more suspect than the archive.
    pub fn is_probing(&self) -> bool {
        self.watch.expects_word()
    }

    /// Probes before a live write. Receipts wait for three disks, so their being late says little, and
    /// the write would sit out the whole allowance for silence.
    pub fn knock_if_idle(&mut self, cx: &mut Cx, pace: &Pace) {
        // The dial may have been timed in a crowd.
        let rtt = pace.least_wait().map_or(self.rtt, |wait| wait.min(self.rtt));
        // In a mesh that is slow all over, a dial for every write would only add to the load.
        let allowed = rtt * 3 / 2 + KNOCK_SLACK + pace.last_wait().min(PROGRESS);
        if rtt <= NEAR && self.is_quiet(cx) {
            self.knock(cx, allowed);
        }
    }

    /// For how long a radio's connection had been idle, when the wait began that has ended in silence.
    pub fn pause_before_silence(&self, cx: &Cx) -> Option<Duration> {
        let (waiting_since, _) = self.silence(cx)?;
        Some(waiting_since - cx.conns.get(self.conn)?.heard_at).filter(|&it| it > PROGRESS && self.rtt > NEAR)
    }

    /// After anything like a pause that has killed a connection before, only a knock goes on this one, and home is dialled at once.
    /// Says whether that is news.
    pub fn presume_dead_after(&mut self, cx: &mut Cx, pause: Option<Duration>) -> bool {
        let is_long = cx
            .conns
            .get(self.conn)
            .zip(pause)
            .is_some_and(|(open, pause)| cx.now > open.heard_at + pause / 2);
        is_long && self.knock(cx, Duration::ZERO)
    }

    pub fn is_presumed_dead(&self) -> bool {
        self.watch.is_presumed_dead()
    }

    fn knock(&mut self, cx: &mut Cx, allowed: Duration) -> bool {
        let is_idle = self.watch.expect_word_if_idle(cx.now, allowed);
        if is_idle {
            cx.send(self.conn, &Message::Knock);
            cx.wake_by(cx.now);
        }
        is_idle
    }
}
