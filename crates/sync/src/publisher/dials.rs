//! A gateway's dials. It goes down a list of archives in a *round*, without waiting for a dial to fail.
//!
//! A dial that is called off before its handshake has cost two or three small packets, and a handshake costs
//! a kilobyte. So once a host answers, the other dials are called off, and it gets a round trip to itself.
//! In a failover that takes two hosts, since others may have failed too, and a frozen archive's host still answers.
//! So it does before a long upload, whose standby is the one that comes second. A dark archive or a lost packet then costs no timeout.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use blindmesh_seal::MachineId;

use crate::Now;
use crate::cx::Cx;
use crate::limits::{DIAL_STAGGER, STANDBYS};
use crate::news::News;

/// Between dials, before we know the round trip.
const FIRST_STAGGER: Duration = Duration::from_secs(1);
/// The lead of the first dial if two are wanted. Only a mishap should cost it the session.
const FIRST_DIALS_LEAD: Duration = Duration::from_millis(250);
/// Allowed for a host to answer, on top of the round trip.
const SLACK: Duration = Duration::from_millis(100);
/// An archive is not dialled again while a dial to it is younger than this, which no round trip is.
const REDIAL_AFTER: Duration = Duration::from_secs(5);
/// How many handshakes may be under way at once after trouble, or if two are wanted.
const RACING_HANDSHAKES: usize = 2;
const RTT_FILE: &str = "round-trip";

#[derive(Default)]
pub(super) struct Dials {
    /// Those that this round has still to dial.
    round: VecDeque<MachineId>,
    round_began: Now,
    pending: BTreeMap<MachineId, Dial>,
    next_at: Now,
    /// Whether an archive has just failed us, so that others may have failed too.
    is_after_trouble: bool,
    /// Whether two are to race even without that.
    wants_two: bool,
    /// The round trip of the last session.
    rtt: Option<Duration>,
    saved_rtt: Option<Duration>,
}

#[derive(Clone, Copy)]
struct Dial {
    began: Now,
    /// If its host has answered, when its handshake should be over.
    handshake_due: Option<Now>,
}

impl Dials {
    pub fn load(cx: &mut Cx) -> Self {
        let rtt = cx
            .load_state::<Option<u16>>(RTT_FILE)
            .map(|ms| Duration::from_millis(ms.into()).min(REDIAL_AFTER));
        Self { rtt, saved_rtt: rtt, ..Self::default() }
    }

    /// If a power cut interrupts a long upload, the next start can then pass dark archives without guessing how long an answer takes.
    /// On a long link, that guess would cost every start a needless dial.
    pub fn set_rtt(&mut self, cx: &mut Cx, rtt: Duration) {
        self.rtt = Some(rtt);
        let is_news = self.saved_rtt.is_none_or(|saved| saved.abs_diff(rtt) > SLACK + saved / 2);
        if (self.wants_two || rtt > FIRST_STAGGER) && is_news {
            self.saved_rtt = Some(rtt);
            cx.save_state(RTT_FILE, &u16::try_from(rtt.as_millis()).ok());
        }
    }

    pub fn set_wants_two(&mut self, wants_two: bool) {
        self.wants_two = wants_two;
    }

    /// The eligible dial that has come furthest.
    pub fn furthest(&self, is_eligible: impl Fn(MachineId) -> bool) -> Option<MachineId> {
        let eligible = self.pending.iter().filter(|&(&archive, _)| is_eligible(archive));
        eligible
            .min_by_key(|(_, dial)| (dial.handshake_due.is_none(), dial.began))
            .map(|(&archive, _)| archive)
    }

    /// Whether this archive's handshake is the next that is due to end.
    pub fn is_winning(&self, cx: &Cx, archive: MachineId) -> bool {
        let under_way = self.pending.iter().filter(|(_, dial)| dial.handshake_due > Some(cx.now));
        under_way.min_by_key(|(_, dial)| dial.handshake_due).is_some_and(|(&first, _)| first == archive)
    }

    /// Leaves a dial to somebody else.
    pub fn disown(&mut self, archive: MachineId) {
        self.pending.remove(&archive);
    }

    /// Calls off all that are under way. The next round may begin at `at`.
    pub fn stop_until(&mut self, cx: &mut Cx, at: Now) {
        self.round.clear();
        std::mem::take(&mut self.pending).into_keys().for_each(|archive| cx.tell(News::CancelDial(archive)));
        self.next_at = at;
    }

    pub fn is_due(&self, cx: &mut Cx) -> bool {
        cx.is_due(self.next_at)
    }

    pub fn is_dialling(&self) -> bool {
        !self.pending.is_empty()
    }

    pub fn needs_round(&self) -> bool {
        self.round.is_empty()
    }

    pub fn begin_round(&mut self, cx: &Cx, archives: Vec<MachineId>) {
        // Rounds that follow each other unanswered are one long round.
        let began = if self.pending.is_empty() { cx.now } else { self.round_began };
        (self.round, self.round_began) = (archives.into(), began);
    }

    /// Whether this archive is next, and a dial to another may yet be answered.
    pub fn would_race(&self, cx: &mut Cx, archive: MachineId) -> bool {
        let latest = self.pending.values().map(|dial| dial.began).max();
        self.round.front() == Some(&archive) && latest.is_some_and(|began| !cx.is_due(began + REDIAL_AFTER))
    }

    /// Dials the next archive. After trouble, others may have failed too, so several go in one round trip.
    pub fn dial_next(&mut self, cx: &mut Cx, is_after_trouble: bool, may_fast_open: bool) {
        self.is_after_trouble = is_after_trouble;
        let is_hurried = is_after_trouble || self.pending.len() > usize::from(self.wants_two);
        let stagger =
            self.rtt.map_or(FIRST_STAGGER, |rtt| SLACK + if is_hurried { rtt / 3 } else { rtt * 5 / 4 });
        let stagger =
            if self.wants_two && self.pending.is_empty() { stagger.min(FIRST_DIALS_LEAD) } else { stagger };
        // The longer nobody answers, the likelier it is that the link is down. A long upload can afford more dials.
        let pause = (cx.now - self.round_began) / if self.wants_two { 16 } else { 4 };
        self.next_at = cx.now + stagger.max(DIAL_STAGGER.min(pause));
        cx.wake_by(self.next_at);
        while let Some(archive) = self.round.pop_front() {
            if self.pending.get(&archive).is_none_or(|dial| cx.now >= dial.began + REDIAL_AFTER) {
                let fast_open = may_fast_open && self.is_among_first_dials(archive);
                self.pending.insert(archive, Dial { began: cx.now, handshake_due: None });
                tracing::debug!(archive = cx.name_of(archive), "dialling");
                return cx.tell(News::Dial { archive, fast_open });
            }
        }
    }

    /// Whether a dial is one of those that are likely to win. Until we know the round trip, only the very first is.
    /// The others go without Fast Open, so they cost less, and get past a carrier that it upsets.
    fn is_among_first_dials(&self, archive: MachineId) -> bool {
        let first_dials = if self.rtt.is_some() { 1 + STANDBYS } else { 1 };
        self.pending.len() < first_dials && !self.pending.contains_key(&archive)
    }

    /// A host has answered. Its process may be frozen all the same, so later dials keep their turns.
    pub fn on_answered(&mut self, cx: &mut Cx, archive: MachineId) {
        let Some(dial) = self.pending.get_mut(&archive) else { return };
        tracing::debug!(archive = cx.name_of(archive), "a host has answered");
        let began = dial.began;
        let handshake_due = cx.now + (cx.now - began) * 5 / 4 + SLACK;
        dial.handshake_due = Some(handshake_due);
        let handshakes = self.pending.values().filter(|dial| dial.handshake_due > Some(cx.now)).count();
        if (self.is_after_trouble || self.wants_two) && handshakes < RACING_HANDSHAKES {
            return;
        }
        self.next_at = handshake_due;
        cx.wake_by(self.next_at);
        let mut unanswered: Vec<_> =
            self.pending.extract_if(.., |_, dial| dial.handshake_due.is_none()).collect();
        unanswered.sort_by_key(|(_, dial)| dial.began);
        for (other, dial) in unanswered.into_iter().rev() {
            cx.tell(News::CancelDial(other));
            if dial.began >= began {
                self.round.push_front(other);
            }
        }
    }

    /// Says whether that was the end of the round.
    pub fn on_failed(&mut self, cx: &Cx, archive: MachineId) -> bool {
        self.pending.remove(&archive);
        if !self.round.is_empty() {
            self.next_at = cx.now;
        }
        self.round.is_empty() && self.pending.is_empty()
    }
}
