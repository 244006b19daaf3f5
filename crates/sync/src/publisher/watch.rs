//! Noticing that an archive is letting us down. There are two ways, and a deadline for each.
//!
//! It may fall **silent**. No timeout can tell that from a bad link: a short one breaks healthy connections,
//! and a long one wastes the storm. So a gateway that has doubts keeps its connection, and dials a rival.
//! Whichever speaks first wins. If the link is to blame, the rival is held up just as much.
//!
//! Or it may talk, and not deliver. At any moment we wait for one thing first, its [`Debt`], and that can
//! become **overdue**.

use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::BatchId;

use crate::Now;
use crate::cx::Cx;
use crate::limits::{PARCEL_SILENCE, PROGRESS, QUEUE_STEP, QUEUE_WAIT, RECEIPTS_DUE};
use crate::peers::Conn;

/// Allowed for hashing, relaying and syncing a large object, on top of [`RECEIPTS_DUE`].
const ARCHIVE_BYTES_PER_MS: u64 = 500;
/// How late a word may be. There is no room for a lost packet: its second try is back before a rival's
/// handshake is done, and by then the doubt has cost only a few small packets.
const WORD_SLACK: Duration = Duration::from_millis(400);
/// How many words in a row may be missing while the upload moves.
const FLOW_INTERVALS: u32 = 3;
/// A crawl is judged over this long.
const CRAWL_WINDOW: Duration = Duration::from_secs(60);
/// Slower than any link that we expect. It is there for an archive that drips on purpose.
const CRAWL_BYTES_PER_S: u64 = 100;

/// How often we want word from the archive. Each costs two packets, which counts on a slow radio.
pub(super) fn progress_interval(rtt: Duration) -> Duration {
    (2 * rtt).clamp(PROGRESS, 4 * PROGRESS)
}

/// What we are waiting for. Its time runs for as long as it stays the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Debt {
    /// The roster of three archives, or records that one of them has signed for.
    Roster,
    /// Three receipts for a batch of this size, which the archive has.
    Receipts { batch: BatchId, bytes: u64 },
    /// Word that it has received this many bytes.
    Bytes(u64),
    /// The answer to the visit or the query with this number.
    Reply(u64),
}

impl Debt {
    /// The next milestone of an upload, for a link that usually carries `bytes_per_s`.
    pub fn bytes(received: u64, bytes_per_s: u64) -> Self {
        let step = CRAWL_BYTES_PER_S.max(bytes_per_s / 8) * CRAWL_WINDOW.as_secs();
        Self::Bytes((received / step + 1) * step)
    }
}

/// Why a rival is being dialled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Doubt {
    /// There has been no sign of life since this time. The next one ends the doubt.
    Silent(Now),
    /// It answers, but another would be quicker.
    Slow,
}

/// Factors by which deadlines stretch when leaving has not helped, since then no one archive is to blame.
#[derive(Clone, Copy)]
pub(super) struct Patience {
    /// For answers, after sessions that came to nothing.
    pub answers: u32,
    /// For crawls and queues, after archives that were slow.
    pub slowness: u32,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Unchanged,
    Doubted(Doubt),
    /// The doubt has ended.
    Spoke,
    /// It has been silent for longer than any connection lasts.
    Hopeless,
    Overdue {
        debt: Debt,
        has_outworn_excuse: bool,
    },
}

#[derive(Default)]
pub(super) struct Watch {
    /// Since when the archive has owed us something.
    owed_since: Option<Now>,
    /// What it owes first, and since when.
    debt: Option<(Debt, Now)>,
    /// When we asked for a prompt word, and how long that may take, until something is heard.
    prompt: Option<(Now, Duration)>,
    /// When the upload last moved.
    flowed_at: Now,
    doubt: Option<Doubt>,
    /// How much later its answers may be, for the queue that it says it has.
    excuse: Duration,
    /// How late it has been in all, since we last had nothing to publish.
    lateness: Duration,
}

impl Watch {
    pub fn new(now: Now) -> Self {
        Self { owed_since: Some(now), ..Self::default() }
    }

    pub fn is_owed(&self) -> bool {
        self.owed_since.is_some()
    }

    /// Unless something is owed already, allows only this long for the next word. Says whether it does.
    pub fn expect_word_if_idle(&mut self, now: Now, allowed: Duration) -> bool {
        let is_idle = !self.is_owed() && !self.expects_word();
        if is_idle {
            self.prompt = Some((now, allowed));
        }
        is_idle
    }

    pub fn expects_word(&self) -> bool {
        self.prompt.is_some()
    }

    /// Leaving costs a handshake and all that is in flight, and when every archive is busy it only makes
    /// them busier. So we wait our turn. A liar gains [`QUEUE_WAIT`], and then goes to the back of the line.
    pub fn on_queue(&mut self, length: u32) {
        self.excuse = QUEUE_WAIT.min(QUEUE_STEP * length);
    }

    pub fn forgive(&mut self) {
        self.lateness = Duration::ZERO;
    }

    pub fn doubt(&mut self, doubt: Doubt) {
        self.doubt = Some(doubt);
    }

    pub fn on_flow(&mut self, now: Now) {
        self.flowed_at = now;
    }

    pub fn standing_doubt(&self, open: &Conn) -> Option<Doubt> {
        self.doubt.filter(|doubt| !matches!(doubt, Doubt::Silent(since) if self.alive_at(open) > *since))
    }

    /// The last sign of life. On a lossy link the archive's words can be held up for seconds while the upload
    /// moves. But a frozen archive's host takes bytes too, so that counts only for a while.
    fn alive_at(&self, open: &Conn) -> Now {
        self.flowed_at.clamp(open.heard_at, open.heard_at + FLOW_INTERVALS * progress_interval(open.rtt))
    }

    pub fn judge(&mut self, cx: &mut Cx, open: &Conn, debt: Option<Debt>, patience: Patience) -> Verdict {
        self.prompt.take_if(|(asked_at, _)| open.heard_at >= *asked_at);
        let is_owed = debt.is_some() || self.expects_word();
        self.owed_since = is_owed.then(|| self.owed_since.unwrap_or(cx.now));
        let standing = self.standing_doubt(open).filter(|_| is_owed);
        if std::mem::replace(&mut self.doubt, standing) != standing {
            cx.wake_by(cx.now);
            return Verdict::Spoke;
        }
        self.overdue(cx.now, open, debt, patience).unwrap_or_else(|| self.silence(cx, open, patience))
    }

    fn silence(&self, cx: &mut Cx, open: &Conn, patience: Patience) -> Verdict {
        let Some(since) = self.owed_since.map(|since| since.max(self.alive_at(open))) else {
            return Verdict::Unchanged;
        };
        let allowed = match self.prompt {
            _ if cx.role != Role::Gateway => open.patience(),
            Some((_, allowed)) => allowed,
            // An archive that has been quiet for an interval speaks as soon as it has our first bytes.
            None => {
                let until_next_word = (open.heard_at + progress_interval(open.rtt)).saturating_sub(since);
                until_next_word.max(open.rtt) + open.rtt / 3 + WORD_SLACK
            }
        };
        match self.doubt {
            None if cx.is_due(since + allowed * patience.answers) => {
                Verdict::Doubted(Doubt::Silent(self.alive_at(open)))
            }
            Some(_) if cx.now > since + 2 * PARCEL_SILENCE => Verdict::Hopeless,
            _ => Verdict::Unchanged,
        }
    }

    fn overdue(&mut self, now: Now, open: &Conn, debt: Option<Debt>, patience: Patience) -> Option<Verdict> {
        let allowed = |debt| match debt {
            Debt::Bytes(_) => CRAWL_WINDOW * patience.slowness,
            Debt::Roster | Debt::Reply(_) => (RECEIPTS_DUE + 3 * open.rtt) * patience.answers,
            Debt::Receipts { bytes, .. } => {
                let handling = Duration::from_millis(bytes / ARCHIVE_BYTES_PER_MS);
                (RECEIPTS_DUE + 3 * open.rtt + handling) * patience.answers
            }
        };
        if let Some((paid, since)) = self.debt.take_if(|(old, _)| Some(*old) != debt) {
            self.lateness += now.saturating_sub(since + allowed(paid));
        }
        let (debt, since) = *self.debt.get_or_insert((debt?, now));
        // The excuse wears out, or a liar could deliver every batch at the last moment.
        let unspent = (QUEUE_WAIT * patience.slowness).saturating_sub(self.lateness);
        // Only an archive that goes on talking is refusing. Silence is for the rivals to settle.
        self.debt.take_if(|_| open.heard_at > since + allowed(debt) + self.excuse.min(unspent))?;
        Some(Verdict::Overdue { debt, has_outworn_excuse: unspent < self.excuse })
    }
}
