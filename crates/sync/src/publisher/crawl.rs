//! Judging the pace of an upload, which only its archive can report.
//!
//! A slow archive cannot be told from a slow link, except by trying another. So an archive has [`WINDOW`] for each
//! *milestone*: a minute's worth at [`LEAST_BYTES_PER_S`], and at least all that the connection had taken when the
//! milestone began. What it says can never run ahead of what we have written, nor fall far behind. The time that it has
//! used outlasts its connections and our restarts.
//!
//! Each trial doubles the window, so a thin link costs only a few. Milestones that are reached early halve it again.

use std::time::Duration;

use blindmesh_seal::MachineId;
use minicbor::{Decode, Encode};

use super::session::Session;
use crate::cx::Cx;
use crate::transfer::LEAST_BYTES_PER_S;
use crate::{ConnId, Now};

const WINDOW: Duration = Duration::from_secs(60);
const DOUBLINGS: u32 = 10;
/// A longer gap between two words is silence, which a hedge settles.
const LONGEST_GAP: Duration = Duration::from_secs(10);
/// How far an archive is behind is saved in steps of this, so that one which keeps up costs the card nothing.
const SAVED_STEP_S: u64 = 10;
/// A rival that is reached this soon shows that the link was well while the archive crawled.
const PROMPT_DIAL: Duration = Duration::from_secs(3);
/// An archive is named once the next has taken this much, so many times as fast.
const PROOF_BYTES: u64 = 32 << 10;
const PROOF_FACTOR: f64 = 8.0;
/// We do not go back to it, so nothing else would end the alert.
const NAMED_FOR: Duration = Duration::from_secs(3600);
const FILE: &str = "crawl";

#[derive(Default)]
pub(super) struct Crawl {
    milestone: Option<Milestone>,
    last_look: Option<Look>,
    doublings: u32,
    saved: Saved,
    /// The archive that was last too slow, unless we have been back to it.
    left: Option<MachineId>,
    suspect: Option<Suspect>,
    /// The archive that was shown to be to blame, and when.
    culprit: Option<(MachineId, Now)>,
}

#[derive(Clone, Copy)]
struct Milestone {
    archive: MachineId,
    /// What the connection had taken at its start, and the archive had yet to admit to.
    unadmitted_bytes: u64,
    carried_bytes: u64,
    waited: Duration,
}

#[derive(Clone, Copy)]
struct Look {
    conn: ConnId,
    heard_at: Now,
    received: u64,
    was_sending: bool,
}

/// An archive that crawled, and gave no reason.
#[derive(Clone, Copy)]
struct Suspect {
    milestone: Milestone,
    at: Now,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Encode, Decode)]
struct Saved {
    /// An archive, and by how many seconds it is behind.
    #[n(0)]
    behind: Option<(MachineId, u64)>,
    #[n(1)]
    left: Option<MachineId>,
    #[n(2)]
    doublings: u32,
    /// An archive, and for how many seconds its queue has kept us waiting.
    #[n(3)]
    late: Option<(MachineId, u64)>,
}

impl Milestone {
    fn new(archive: MachineId, unadmitted_bytes: u64) -> Self {
        Self { archive, unadmitted_bytes, carried_bytes: 0, waited: Duration::ZERO }
    }

    fn bytes_per_s(self) -> f64 {
        self.carried_bytes as f64 / self.waited.as_secs_f64().max(0.001)
    }

    /// How much of it is done, on a link that usually carries this much.
    fn share_done(self, usual_bytes_per_s: u64) -> f64 {
        let least = LEAST_BYTES_PER_S.max(usual_bytes_per_s as f64 / 8.0) * WINDOW.as_secs_f64();
        self.carried_bytes as f64 / least.max(self.unadmitted_bytes as f64)
    }
}

impl Crawl {
    pub fn load(cx: &mut Cx) -> Self {
        let saved: Saved = cx.load_state(FILE);
        let resume = |(archive, seconds): (MachineId, u64)| Milestone {
            waited: Duration::from_secs(seconds.min(u32::MAX.into())),
            ..Milestone::new(archive, 0)
        };
        let (milestone, doublings) = (saved.behind.map(resume), saved.doublings.min(DOUBLINGS));
        Self { milestone, doublings, left: saved.left, saved, ..Self::default() }
    }

    pub fn left(&self) -> Option<MachineId> {
        self.left
    }

    /// The archive that an alert should name.
    pub fn culprit(&self, now: Now) -> Option<MachineId> {
        self.culprit.filter(|&(_, at)| now < at + NAMED_FOR).map(|(archive, _)| archive)
    }

    /// All that there was to send has left, and a batch of it is replicated.
    pub fn on_caught_up(&mut self, cx: &mut Cx, session: &Session) {
        self.look(cx, session, false);
        self.milestone = None;
        self.save(cx, None);
    }

    /// Says whether it is time to try another archive. This one's queue `excuses` so much of its slowness.
    pub fn judge(
        &mut self,
        cx: &mut Cx,
        session: &mut Session,
        is_sending: bool,
        usual_bytes_per_s: u64,
        excused: Duration,
    ) -> bool {
        self.save_lateness(cx, session);
        let milestone = self.look(cx, session, is_sending);
        let (window, share) = (WINDOW * (1 << self.doublings), milestone.share_done(usual_bytes_per_s));
        let is_too_slow = share < 1.0 && milestone.waited > window + excused;
        if is_too_slow {
            self.doublings = DOUBLINGS.min(self.doublings + 1);
            self.suspect = (!session.has_given_excuse()).then_some(Suspect { milestone, at: cx.now });
        } else if share < 1.0 {
            let seconds = in_steps(milestone.waited.saturating_sub(window.mul_f64(share)));
            self.save(cx, (seconds > 0).then_some((milestone.archive, seconds)));
            return false;
        } else if milestone.waited < window / 4 {
            self.doublings = self.doublings.saturating_sub(1);
        }
        session.watch().add_lateness(milestone.waited.saturating_sub(window));
        self.milestone = None;
        self.look(cx, session, is_sending);
        self.save(cx, None);
        is_too_slow
    }

    /// A rival has been reached, and the slow archive is being left.
    pub fn on_left(&mut self, cx: &mut Cx, archive: MachineId) {
        self.suspect.take_if(|suspect| cx.now > suspect.at + PROMPT_DIAL);
        self.left = Some(archive);
        self.save(cx, None);
    }

    pub fn on_new_session(&mut self, session: &mut Session) {
        let archive = session.archive();
        self.left.take_if(|left| *left == archive);
        if let Some((_, seconds)) = self.saved.late.filter(|&(late, _)| late == archive) {
            session.watch().add_lateness(Duration::from_secs(seconds.min(u32::MAX.into())));
        }
    }

    /// The wait for an archive's queue must not begin again with each connection either.
    fn save_lateness(&mut self, cx: &mut Cx, session: &mut Session) {
        let seconds = in_steps(session.watch().lateness());
        let late = (seconds > 0).then_some((session.archive(), seconds));
        if std::mem::replace(&mut self.saved.late, late) != late {
            cx.save_state(FILE, &self.saved);
        }
    }

    /// Counts the bytes and the time since the last look.
    fn look(&mut self, cx: &Cx, session: &Session, is_sending: bool) -> Milestone {
        let (conn, archive, received) = (session.conn(), session.archive(), session.received());
        let heard_at = cx.conns.get(conn).map_or(Now::ZERO, |open| open.heard_at);
        let ours = self.milestone.filter(|it| it.archive == archive);
        let mut milestone = ours.unwrap_or(Milestone::new(archive, session.sent() - received));
        // An idle archive says nothing, so its time begins with the upload.
        let was_sending = self.last_look.is_some_and(|last| last.conn == conn && last.was_sending);
        let from = if was_sending { heard_at } else { cx.now };
        let last = self.last_look.replace(Look { conn, heard_at: from, received, was_sending: is_sending });
        let last = last.filter(|last| last.conn == conn);
        milestone.carried_bytes += received - last.map_or(0, |last| last.received);
        if let Some(last) = last.filter(|last| last.was_sending) {
            milestone.waited += heard_at.saturating_sub(last.heard_at).min(LONGEST_GAP);
        }
        self.milestone = Some(milestone);
        self.compare(cx.now, milestone);
        milestone
    }

    /// Clears the suspect, or names it, once the next archive has shown what the link carries.
    fn compare(&mut self, now: Now, next: Milestone) {
        let is_shown =
            |it: &mut Suspect| it.milestone.archive != next.archive && next.carried_bytes >= PROOF_BYTES;
        if let Some(Suspect { milestone, at }) = self.suspect.take_if(is_shown)
            && self.left == Some(milestone.archive)
            && now < at + WINDOW
            && next.bytes_per_s() > PROOF_FACTOR * milestone.bytes_per_s().max(LEAST_BYTES_PER_S / 4.0)
        {
            self.culprit = Some((milestone.archive, now));
        }
    }

    fn save(&mut self, cx: &mut Cx, behind: Option<(MachineId, u64)>) {
        let state = Saved { behind, left: self.left, doublings: self.doublings, ..self.saved };
        // Bytes are admitted in steps, so how far it is behind goes up and down. Only a new low is worth a write.
        let is_lower =
            |(archive, seconds)| self.saved.behind.is_none_or(|it| it.0 != archive || it.1 < seconds);
        let is_news = behind.is_some_and(is_lower) || self.milestone.is_none_or(|it| it.waited.is_zero());
        if is_news && std::mem::replace(&mut self.saved, state) != state {
            cx.save_state(FILE, &state);
        }
    }
}

fn in_steps(time: Duration) -> u64 {
    time.as_secs() - time.as_secs() % SAVED_STEP_S
}
