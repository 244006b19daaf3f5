//! Noticing that an archive is letting us down. There are two ways, and a timeout for each.
//!
//! It may fall **silent**. No timeout can tell that from a bad link: a short one breaks healthy connections,
//! and a long one wastes the storm. So the gateway *hedges*: it keeps its connection, and dials a rival.
//! Whichever speaks first wins. If the link is to blame, the rival is held up just as much. Only the archive's
//! own words count, since the host of a frozen archive goes on taking bytes.
//!
//! Or it may talk, and not deliver. At any moment one thing is [`Pending`] first, and that can **time out**.
//! That takes seconds, since a move may cost a backlog much. A live write moves cheaply, so it hedges once it is **late**.
//! The pace of an upload is for `crawl` to judge.

use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::BatchId;

use crate::Now;
use crate::cx::Cx;
use crate::limits::{PARCEL_SILENCE, PROGRESS, QUEUE_STEP, QUEUE_WAIT, RECEIPTS_DUE, progress_in_queue};
use crate::peers::Conn;

/// Allowed for hashing, relaying and syncing a large object, on top of [`RECEIPTS_DUE`].
const ARCHIVE_BYTES_PER_MS: u64 = 500;
/// How late a word may be. There is no room for a lost packet: its second try is back before a rival's
/// handshake is done, and by then the hedge has cost only a few small packets.
const WORD_SLACK: Duration = Duration::from_millis(400);

/// What we are waiting for. Its time runs for as long as it stays the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Pending {
    /// The roster of three archives, or records that one of them has signed for.
    Roster,
    /// Three receipts for a batch of this size, which the archive has.
    Receipts { batch: BatchId, bytes: u64 },
    /// Word that it has received what is being sent.
    Bytes,
    /// The answer to the visit or the query with this number.
    Reply(u64),
}

impl Pending {
    fn timeout(self, rtt: Duration, backoff: Backoff) -> Option<Duration> {
        let handling = match self {
            Self::Bytes => return None,
            Self::Roster | Self::Reply(_) => Duration::ZERO,
            Self::Receipts { bytes, .. } => Duration::from_millis(bytes / ARCHIVE_BYTES_PER_MS),
        };
        Some((RECEIPTS_DUE + 3 * rtt + handling) * backoff.answers)
    }
}

/// Why a rival is being dialled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Hedge {
    /// The archive was last heard at this time. Its next word ends the hedge.
    Silent(Now),
    /// It answers, but another would be quicker.
    Slow,
    /// It has taken far longer than is usual to deliver anything. Its next delivery ends the hedge.
    Late,
}

/// How often to ask for `Progress`. Each costs two packets, which counts on a slow radio.
#[derive(Clone, Copy)]
pub(super) enum Vigilance {
    Usual,
    /// The wait for a missed word is then most of what a failover costs.
    WithStandby,
    /// Archives often fail together.
    AfterFailure,
}

/// Factors by which timeouts grow when leaving has not helped, since then no one archive is to blame.
#[derive(Clone, Copy)]
pub(super) struct Backoff {
    /// For answers, after sessions that came to nothing.
    pub answers: u32,
    /// For queues, after archives that were slow.
    pub slowness: u32,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Unchanged,
    /// A word is late, so a rival is to be dialled.
    Hedge(Hedge),
    /// The hedge is no longer needed.
    Recovered,
    /// It has been silent for longer than any connection lasts.
    Dead,
    TimedOut {
        pending: Pending,
        /// It has asked us to wait for its queue, and we have waited for as long as we will.
        has_queued_too_long: bool,
    },
}

#[derive(Default)]
pub(super) struct Watch {
    /// How often we have asked the archive to send `Progress` while we wait.
    progress_interval: Duration,
    /// Since when we have been waiting for anything at all.
    waiting_since: Option<Now>,
    /// What we wait for first, and since when.
    pending: Option<(Pending, Now)>,
    /// Since when it has owed us something small, and delivered nothing.
    owed_since: Option<Now>,
    /// When we asked for a prompt word, and how long that may take, until something is heard.
    prompt: Option<(Now, Duration)>,
    hedge: Option<Hedge>,
    hedged_at: Now,
    /// Whether a standby hears nothing from the archive. A late word is then no lost packet.
    is_accused: bool,
    /// How much later its answers may be, for the queue that it says it has.
    queue_wait: Duration,
    /// How late it has been in all, since we last had nothing to publish.
    lateness: Duration,
    /// How late what is pending is, on top of that.
    overdue_for: Duration,
}

impl Watch {
    pub fn new(now: Now, rtt: Duration, vigilance: Vigilance) -> Self {
        let interval = match vigilance {
            Vigilance::Usual => 2 * rtt,
            Vigilance::WithStandby => (PROGRESS * 3 / 2).clamp(rtt, 2 * rtt),
            Vigilance::AfterFailure => rtt,
        };
        let progress_interval = interval.clamp(PROGRESS, 4 * PROGRESS);
        Self { progress_interval, waiting_since: Some(now), ..Self::default() }
    }

    pub fn progress_interval(&self) -> Duration {
        self.progress_interval
    }

    pub fn is_waiting(&self) -> bool {
        self.waiting_since.is_some()
    }

    /// Unless we are waiting already, allows only this long for the next word. Says whether it does.
    pub fn expect_word_if_idle(&mut self, now: Now, allowed: Duration) -> bool {
        let is_idle = !self.is_waiting() && !self.expects_word();
        if is_idle {
            self.prompt = Some((now, allowed));
        }
        is_idle
    }

    pub fn expects_word(&self) -> bool {
        self.prompt.is_some()
    }

    /// Whether that word was allowed no time at all.
    pub fn is_presumed_dead(&self) -> bool {
        self.prompt.is_some_and(|(_, allowed)| allowed.is_zero())
    }

    /// Leaving costs a handshake and all that is in flight, and when every archive is busy it only makes
    /// them busier. So we wait our turn. A liar gains [`QUEUE_WAIT`], and then goes to the back of the line.
    pub fn on_queue(&mut self, tenths: u32) {
        self.queue_wait = QUEUE_WAIT.min(QUEUE_STEP * tenths);
    }

    /// How much later it may be for its queue. All such waits share one limit, or a liar could deliver every batch at
    /// the last moment.
    pub fn excused(&self, backoff: Backoff) -> Duration {
        self.queue_wait.min((QUEUE_WAIT * backoff.slowness).saturating_sub(self.lateness))
    }

    pub fn add_lateness(&mut self, late_by: Duration) {
        self.lateness += late_by;
    }

    pub fn lateness(&self) -> Duration {
        self.lateness + self.overdue_for
    }

    pub fn forget_lateness(&mut self) {
        self.lateness = Duration::ZERO;
    }

    pub fn is_accused(&self) -> bool {
        self.is_accused
    }

    /// Says whether that is a change.
    pub fn set_accused(&mut self, is_accused: bool) -> bool {
        std::mem::replace(&mut self.is_accused, is_accused) != is_accused
    }

    /// Whether the archive had missed a word, or a delivery, when it was last judged.
    pub fn was_silent(&self) -> bool {
        matches!(self.hedge, Some(Hedge::Silent(_) | Hedge::Late))
    }

    pub fn begin_hedge(&mut self, now: Now, hedge: Hedge) {
        (self.hedge, self.hedged_at) = (Some(hedge), now);
    }

    /// If we are hedging against silence: when that began, and when we noticed it.
    pub fn silence(&self, open: &Conn) -> Option<(Now, Now)> {
        let Hedge::Silent(heard_at) = self.hedge(open)? else { return None };
        Some((self.waiting_since?.max(heard_at), self.hedged_at))
    }

    /// The hedge, unless the archive has just ended it by speaking.
    pub fn hedge(&self, open: &Conn) -> Option<Hedge> {
        match self.hedge {
            Some(Hedge::Silent(heard_at)) if open.heard_at > heard_at => None,
            hedge => hedge,
        }
    }

    pub fn on_delivery(&mut self) {
        self.owed_since = None;
    }

    /// `patience` is for a delivery, if one is owed that another archive could take over at little cost.
    pub fn judge_lateness(&mut self, cx: &mut Cx, patience: Option<Duration>) -> Verdict {
        self.owed_since.take_if(|_| patience.is_none());
        if self.owed_since.is_none() && self.hedge.take_if(|hedge| *hedge == Hedge::Late).is_some() {
            return Verdict::Recovered;
        }
        let Some(patience) = patience else { return Verdict::Unchanged };
        let due = *self.owed_since.get_or_insert(cx.now) + patience;
        let is_late = self.hedge.is_none() && self.queue_wait.is_zero() && cx.is_due(due);
        if is_late { Verdict::Hedge(Hedge::Late) } else { Verdict::Unchanged }
    }

    pub fn judge(&mut self, cx: &mut Cx, open: &Conn, pending: Option<Pending>, backoff: Backoff) -> Verdict {
        if self.prompt.is_some_and(|(asked_at, _)| open.heard_at >= asked_at) {
            self.prompt = None;
        }
        if pending.is_some() || self.expects_word() {
            self.waiting_since.get_or_insert(cx.now);
        } else {
            self.waiting_since = None;
        }
        if self.hedge.is_some_and(|it| it != Hedge::Late)
            && (self.hedge(open).is_none() || !self.is_waiting())
        {
            self.hedge = None;
            return Verdict::Recovered;
        }
        self.note_pending(cx.now, open, pending, backoff);
        match self.judge_pending(open, backoff) {
            Verdict::Unchanged => self.judge_silence(cx, open, backoff),
            timed_out => timed_out,
        }
    }

    /// Starts the clock again if we now wait for something else.
    fn note_pending(&mut self, now: Now, open: &Conn, pending: Option<Pending>, backoff: Backoff) {
        if let Some((old, since)) = self.pending {
            if Some(old) == pending {
                return;
            }
            let due = old.timeout(open.rtt, backoff).map_or(now, |timeout| since + timeout);
            self.add_lateness(now.saturating_sub(due));
        }
        (self.pending, self.overdue_for) = (pending.map(|pending| (pending, now)), Duration::ZERO);
    }

    fn judge_pending(&mut self, open: &Conn, backoff: Backoff) -> Verdict {
        let Some((pending, since)) = self.pending else { return Verdict::Unchanged };
        let Some(timeout) = pending.timeout(open.rtt, backoff) else { return Verdict::Unchanged };
        let excused = self.excused(backoff);
        let deadline = since + timeout + excused;
        self.overdue_for = open.heard_at.saturating_sub(since + timeout);
        // Only an archive that talks after the deadline is refusing. Silence is for a hedge to settle.
        if open.heard_at <= deadline {
            return Verdict::Unchanged;
        }
        self.pending = None;
        self.lateness += std::mem::take(&mut self.overdue_for);
        Verdict::TimedOut { pending, has_queued_too_long: excused < self.queue_wait }
    }

    fn judge_silence(&self, cx: &mut Cx, open: &Conn, backoff: Backoff) -> Verdict {
        let Some(waiting_since) = self.waiting_since else { return Verdict::Unchanged };
        let since = waiting_since.max(open.heard_at);
        let timeout = match self.prompt {
            _ if cx.role != Role::Gateway => open.silence_timeout(),
            Some((_, allowed)) => allowed,
            // An archive that has been quiet for an interval speaks as soon as it has our first bytes.
            None => {
                let interval = self.progress_interval.max(progress_in_queue(self.queue_wait));
                let until_next_word = (open.heard_at + interval).saturating_sub(since);
                let jitter = if self.is_accused { Duration::ZERO } else { open.rtt / 3 };
                until_next_word.max(open.rtt) + jitter + WORD_SLACK
            }
        };
        let due = since + timeout * backoff.answers;
        match self.hedge {
            None if cx.is_due(due) => Verdict::Hedge(Hedge::Silent(open.heard_at)),
            // No other has answered, so home is worth a dial too.
            Some(Hedge::Late) if cx.is_due(due.max(self.hedged_at + 3 * open.rtt + WORD_SLACK)) => {
                Verdict::Hedge(Hedge::Silent(open.heard_at))
            }
            Some(_) if cx.now > since + 2 * PARCEL_SILENCE => Verdict::Dead,
            _ => Verdict::Unchanged,
        }
    }
}
