//! Hearing from every archive in turn, so that nothing that a thief signs can keep a gateway from a removal.
//!
//! A gateway talks to one archive, which chooses what it passes on, and a thief with an admin's key chooses
//! what the roster says of the others. So the gateway keeps a schedule of its own, on its disk, of every
//! address that an archive was ever admitted with. Those that are due at a sync are its *witnesses*. It asks
//! its archive for their signed answers, and dials those whose answer does not come.
//!
//! Nothing here asks whether a witness is a member, or what its role now is, and nothing needs a session.

use std::time::Duration;

use blindmesh_roster::{Address, Role};
use blindmesh_seal::{Heads, MachineId};
use blindmesh_store::{WriteNumber, files};

use super::calls::{Calls, is_stopped};
use super::clearance::{Clearance, seniors};
use super::schedule::{Outcome, Schedule};
use crate::cx::Cx;
use crate::limits::{JUNIORS_PER_SYNC, SILENCE};
use crate::{Action, ConnId, DialId, Embargo, Event, Now};

/// How long a sync leaves it to its archive to pass the answers on. A dial would compete with an upload.
const ANSWERS_WAIT: Duration = Duration::from_secs(30);
const SCHEDULE_FILE: &str = "witnesses";
/// An empty file that a gateway keeps while it runs.
const MARK: &str = "unfinished-run";

#[derive(Default)]
pub(super) struct Witnesses {
    schedule: Schedule,
    /// When the next round is due unasked.
    next_round: Now,
    round: Option<Round>,
    /// How many rounds never began, because the last one took their time.
    lost_rounds: u32,
    /// How many calls to junior addresses have been cut since the latest round began, and not counted.
    excused_calls: usize,
    calls: Calls,
    /// The round trip of the latest round that heard anybody.
    rtt: Duration,
    clearance: Clearance,
    /// Whether the last run did not end cleanly. A storm may then have taken archives too. It is only a hint.
    has_crashed: bool,
    /// Whether all have been called for the removal that the disk is refusing.
    has_spread: bool,
}

/// One sync's witnesses.
struct Round {
    began_at: Now,
    answers: Answers,
    /// A round counts, and dials, only once somebody has been heard. Until then the link may be down.
    link: Option<Link>,
    unheard: Vec<Address>,
    /// In a start's round, how many addresses the roster had, and which of any further ones are asked too.
    known_addresses: Option<(usize, Extra)>,
    /// Where the store's writes had got to when the finished round was saved.
    last_save: Option<WriteNumber>,
}

/// Whom a start asks out of turn, in case its card has returned to an image.
#[derive(Clone, Copy)]
enum Extra {
    /// The image is old.
    All,
    /// Nothing shows that any time has passed.
    ByChance,
}

/// How far our archive has come with passing on the witnesses' answers.
#[derive(Default, PartialEq, Eq)]
pub(super) enum Answers {
    #[default]
    Unasked,
    Awaited,
    Over,
}

impl Answers {
    pub fn end(&mut self) {
        if *self != Self::Unasked {
            *self = Self::Over;
        }
    }
}

/// When anybody was first and last heard in a round.
#[derive(Clone, Copy)]
struct Link {
    up_at: Now,
    heard_at: Now,
}

/// Beginning and ending a round.
impl Witnesses {
    pub fn start(&mut self, cx: &mut Cx) {
        let saved = cx.load_state::<Option<Schedule>>(SCHEDULE_FILE);
        self.schedule = saved.filter(Schedule::is_sound).unwrap_or_else(|| Schedule::new(cx));
        if cx.role == Role::Gateway {
            let disk = &**cx.store.disk();
            self.has_crashed = files::names(disk).is_ok_and(|names| names.iter().any(|name| name == MARK));
            files::touch(disk, MARK).ok();
        }
        let syncs = self.schedule.syncs_since_saved(cx);
        self.on_sync(cx);
        let Some(round) = &mut self.round else { return };
        // A gateway that returns to one image at each boot never leaves that image's turn. So it also takes the turns
        // that may have come since. Its card and its clock may show no sign of those, so chance adds some.
        round.unheard.extend(self.schedule.due_within(cx.roster, syncs.saturating_sub(1)));
        let known = cx.roster.addresses().len();
        round.known_addresses = match syncs {
            0 => Some((known, Extra::ByChance)),
            1 => None,
            _ => Some((known, Extra::All)),
        };
        if syncs == 0 {
            let drawn =
                self.schedule.draw_juniors(cx, 0).into_iter().filter(|it| !round.unheard.contains(it));
            round.unheard.extend(Vec::from_iter(drawn));
        }
        if let Some(spare) = self.schedule.draw_cheap_address(cx)
            && !round.unheard.contains(&spare)
        {
            round.unheard.push(spare);
        }
    }

    /// An image learns again at each boot of the archives that were admitted after it was made.
    pub fn on_roster_changed(&mut self, cx: &mut Cx) {
        if let Some(Round { known_addresses: Some((known, extra)), unheard, last_save: None, .. }) =
            &mut self.round
        {
            let first_new = std::mem::replace(known, cx.roster.addresses().len());
            match extra {
                Extra::All => unheard.extend(cx.roster.addresses().iter().skip(first_new).cloned()),
                Extra::ByChance => unheard.extend(self.schedule.draw_juniors(cx, first_new)),
            }
        }
    }

    /// Begins a round, unless one is under way.
    pub fn on_sync(&mut self, cx: &mut Cx) {
        if cx.role != Role::Gateway || self.round.is_some() {
            return;
        }
        self.clearance.on_sync();
        self.excused_calls = 0;
        self.schedule.skip(std::mem::take(&mut self.lost_rounds));
        self.next_round = cx.now + cx.config.sync_interval;
        self.round = Some(Round {
            began_at: cx.now,
            answers: Answers::Unasked,
            link: None,
            unheard: self.schedule.begin_sync(cx.roster),
            known_addresses: None,
            last_save: None,
        });
        self.schedule.date(cx);
    }

    pub fn is_done(&self) -> bool {
        self.round.is_none()
    }

    /// Whether a round has yet to hear anybody.
    pub fn awaits_link(&self) -> bool {
        self.round.as_ref().is_some_and(|round| round.link.is_none())
    }

    pub fn tick(&mut self, cx: &mut Cx, is_uploading: bool) {
        if cx.is_due(self.next_round) {
            self.on_sync(cx);
        }
        cx.conns.iter().for_each(|(conn, _)| self.listen_to(cx, conn));
        self.end_finished_calls(cx);
        self.spread_if_unstored(cx);
        self.dial_the_unheard(cx, is_uploading);
        self.end_round_if_over(cx);
    }

    pub fn on_committed(&self, cx: &mut Cx) {
        if self.round.as_ref().is_some_and(|round| round.last_save.is_some()) {
            cx.wake_by(cx.now);
        }
    }

    /// A round ends once the disk has it, or a gateway that is switched off after each sync would repeat it.
    fn end_round_if_over(&mut self, cx: &mut Cx) {
        let Some(round) = &mut self.round else { return };
        if round.link.is_none() || !round.unheard.is_empty() || !self.calls.are_over(cx) {
            return;
        }
        if round.last_save.is_none() {
            cx.save_state(SCHEDULE_FILE, &self.schedule);
            round.last_save = Some(cx.store.written());
        }
        if round.last_save <= Some(cx.store.durable()) || !cx.store.can_commit() {
            let intervals =
                (cx.now - round.began_at).as_millis() / cx.config.sync_interval.as_millis().max(1);
            self.lost_rounds = u32::try_from(intervals.saturating_sub(1)).unwrap_or(u32::MAX);
            self.round = None;
            cx.emit(Event::WitnessesAsked);
        }
    }

    fn save_progress(&self, cx: &mut Cx) {
        cx.save_state(SCHEDULE_FILE, &self.schedule);
    }
}

/// Hearing all of them, before the first page after a start.
impl Witnesses {
    pub fn clearance(&self) -> &Clearance {
        &self.clearance
    }

    pub fn clearance_mut(&mut self) -> &mut Clearance {
        &mut self.clearance
    }

    pub fn flush(&self, cx: &Cx) {
        if cx.role == Role::Gateway {
            files::remove(&**cx.store.disk(), MARK).ok();
        }
    }

    pub fn has_crashed(&self) -> bool {
        self.has_crashed
    }

    pub fn inquire_early(&mut self, cx: &mut Cx, conn: ConnId) {
        self.clearance.inquire_early(cx, conn, self.has_crashed);
    }

    /// Says whether pages may leave.
    pub fn recount(&mut self, cx: &mut Cx, rtt: Duration) -> bool {
        if cx.role == Role::Gateway {
            self.clearance.recount(cx);
        } else {
            self.clearance.await_dials(cx, rtt);
        }
        self.clearance.is_granted()
    }

    pub fn on_dial_failed(&mut self, cx: &mut Cx, archive: MachineId) {
        self.clearance.on_dial_failed(cx, archive);
    }

    /// Says whether to try another archive.
    pub fn seek_clearance(&mut self, cx: &mut Cx, conn: ConnId, rtt: Duration) -> bool {
        self.rtt = rtt;
        self.clearance.advance(cx, &mut self.calls, conn, rtt)
    }
}

/// Hearing witnesses without dialling them.
impl Witnesses {
    /// Whether the next visit has witnesses to name.
    pub fn has_unasked(&self) -> bool {
        self.round.as_ref().is_some_and(|round| round.answers == Answers::Unasked)
    }

    /// The archives whose answers the next visit should ask for, if it should.
    pub fn take_unasked(&mut self, cx: &Cx, has_work: bool) -> Option<Vec<MachineId>> {
        let has_work = has_work || self.clearance.is_demanded();
        let seniors =
            (has_work && cx.role == Role::Gateway).then(|| self.clearance.take_unasked(cx)).flatten();
        // A new challenge ends the last, so it names all that the round has yet to hear.
        let is_asked = |round: &&mut Round| round.answers == Answers::Unasked || seniors.is_some();
        let Some(round) = self.round.as_mut().filter(is_asked) else { return seniors };
        round.answers = Answers::Awaited;
        let mut named = seniors.unwrap_or_else(|| self.clearance.wanted_early(cx));
        let due = round.unheard.iter().map(|address| address.archive);
        named.extend(Vec::from_iter(due.filter(|archive| !named.contains(archive))));
        Some(named)
    }

    /// What the last archive was asked may never have reached it.
    pub fn on_new_session(&mut self) {
        self.clearance.try_afresh();
        if let Some(round) = &mut self.round {
            round.answers = Answers::Unasked;
        }
    }

    /// An archive has signed these heads in answer to the session's latest challenge.
    pub fn on_answer(&mut self, cx: &Cx, archive: MachineId, heads: &Heads) {
        if cx.roster.has_caught_up_with(heads) {
            self.clearance.on_heard(archive);
        }
        // Until the witnesses have been named, that challenge is older than this round.
        if !self.has_unasked() {
            self.on_heads(cx, archive, heads);
        }
    }

    pub fn on_last_answers(&mut self) {
        self.round.iter_mut().for_each(|round| round.answers.end());
        self.clearance.on_last_answers();
    }

    /// Takes note of a connection, if its peer has been heard in this round.
    pub fn listen_to(&mut self, cx: &mut Cx, conn: ConnId) {
        let Some(open) = cx.conns.get(conn) else { return };
        if open.their_heads.as_ref().is_some_and(|heads| cx.roster.has_caught_up_with(heads)) {
            self.clearance.on_heard(open.peer);
        }
        let Some(round) = &mut self.round else { return };
        if open.heard_at < round.began_at || open.is_witness {
            return;
        }
        let is_first = round.link.is_none();
        let link = round.link.get_or_insert(Link { up_at: cx.now, heard_at: open.heard_at });
        link.heard_at = link.heard_at.max(open.heard_at);
        if is_first {
            self.rtt = open.rtt;
            // If this process ends before the round does, the next one knows who is overdue.
            self.save_progress(cx);
        }
        if let Some(heads) = &open.their_heads {
            self.on_heads(cx, open.peer, heads);
        }
    }

    fn on_heads(&mut self, cx: &Cx, archive: MachineId, heads: &Heads) {
        if let Some(round) = &mut self.round
            && cx.roster.has_caught_up_with(heads)
        {
            for address in round.unheard.extract_if(.., |address| address.archive == archive) {
                self.schedule.note(&address, Outcome::Heard);
            }
        }
    }
}

/// Dialling them.
impl Witnesses {
    /// If this dial is one of ours, takes its connection, and says how long the dial took.
    pub fn on_opened(&mut self, cx: &Cx, dial: DialId, conn: ConnId) -> Option<Duration> {
        self.calls.on_opened(cx, dial, conn)
    }

    /// Ends a call. Nothing happens if the dial is not one of ours.
    pub fn end_call(&mut self, cx: &mut Cx, dial: DialId) {
        let Some(call) = self.calls.end(cx, dial) else { return };
        let is_owed = call.was_brief(cx.now) && !cx.roster.is_left_out(call.address.archive);
        match call.conn {
            Some(_) if call.is_caught_up => self.schedule.note(&call.address, Outcome::Dialled),
            // It has the records that we are stopped for, so its turn goes on at the next sync.
            Some(_) if is_stopped(cx) => {}
            // A turn counts once its records have come. One that was dear counts anyway, or a thief could spend the radio's month.
            Some(_) if is_owed && seniors(cx).any(|it| *it == call.address) => {}
            // A thief can admit any number that cut every call.
            Some(_) if is_owed && self.excused_calls < JUNIORS_PER_SYNC => self.excused_calls += 1,
            Some(_) => self.schedule.note(&call.address, Outcome::CutShort),
            None if call.was_link_up => self.schedule.note(&call.address, Outcome::Silent),
            None => {}
        }
        self.save_progress(cx);
        cx.wake_by(cx.now);
    }

    /// A restart will lose a removal that the disk refuses. So it is left with every archive in reach, of which any can bring it back.
    fn spread_if_unstored(&mut self, cx: &mut Cx) {
        let is_unstored = cx.embargo == Some(Embargo::Unstored);
        if !std::mem::replace(&mut self.has_spread, is_unstored) && is_unstored {
            seniors(cx).for_each(|address| self.calls.dial(cx, address.clone(), false));
        }
    }

    fn dial_the_unheard(&mut self, cx: &mut Cx, is_uploading: bool) {
        let Some(round) = self.round.as_mut().filter(|round| !round.unheard.is_empty()) else { return };
        let Some(link) = round.link else { return };
        // A gateway that is out has no archive to ask, and its `sync` does not last long.
        let is_wait_over = round.answers == Answers::Over && !is_uploading
            || cx.roster.member(cx.me()).is_none()
            || cx.is_due(link.up_at + ANSWERS_WAIT);
        // The last sync ended too soon for one that is overdue, and so might this one.
        let is_next = |address: &mut Address| is_wait_over || self.schedule.is_overdue(address);
        for address in round.unheard.extract_if(.., is_next).take(self.calls.room()) {
            self.calls.dial(cx, address, cx.now < link.heard_at + SILENCE);
        }
    }

    fn end_finished_calls(&mut self, cx: &mut Cx) {
        for dial in self.calls.finished(cx, self.rtt) {
            cx.act(Action::CancelDial(dial));
            self.end_call(cx, dial);
        }
    }
}
