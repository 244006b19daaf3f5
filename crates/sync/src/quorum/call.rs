//! One roll call: asking every archive of the live lists until the rule is met, or nobody is left to wait for.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;

use super::announcement::{Announcement, Verified};
use super::book::Parts;
use super::hand_over::is_upgrading;
use super::knowledge::Mark;
use super::line::{Learnt, Line, Ours, Subject};
use super::roll::Aim;
use super::rounds::Rounds;
use super::{CallId, Caller, Certainty, Finished, Knowledge, LiveLists, Roll, Scope, View};
use crate::cx::Cx;
use crate::follower::can_meet;
use crate::job::Outcome;
use crate::limits::{
    DIAL_TIMEOUT, HEDGE, NAMED_PRODUCERS, PARTS_PER_CALL, QUERY_SILENCE, QUERY_TIMEOUT, SILENCE,
};
use crate::news::News;
use crate::wire::{Piece, Stage};
use crate::{ConnId, Nonce, Now};

/// About how many producers share a part of the whole book.
const PRODUCERS_PER_PART: usize = 8;
/// A clerk gives an archive nothing more while this much waits to be sent to it.
const LONG_QUEUE_BYTES: usize = 64 << 10;
/// How long the archives that we can dial have to themselves, before others are asked through go-betweens.
const HEAD_START: Duration = Duration::from_millis(100);
/// The least that a round has, before late answers to the one before it are given a further one.
const LEAST_ROUND: Duration = Duration::from_millis(50);
/// How long archives that are being dialled are waited for, on top of so many round trips.
const TO_CONNECT: Duration = Duration::from_secs(10);
const ROUND_TRIPS: u32 = 4;
/// How long a call that is not certain waits for a change of the lists that is under way.
const HANDING_OVER: Duration = Duration::from_secs(5);
/// The same for the first list after an upgrade, while every archive answers. Each has first to announce all that it holds.
const UPGRADING: Duration = Duration::from_secs(30);

pub(super) struct Call {
    id: CallId,
    pub caller: Caller,
    aim: Aim,
    scope: Scope,
    subject: Subject,
    began: Now,
    give_up_at: Option<Now>,
    /// What our own disk must have, for us to count in a call that gives.
    our_mark: (u64, Mark),
    /// The lists under which the answers so far were asked for.
    stage: Stage,
    lines: BTreeMap<MachineId, Line>,
    rounds: Rounds,
    cut_at: Option<Now>,
    first_answer_took: Option<Duration>,
    /// When to look again for go-betweens, which takes long in a large mesh.
    next_detours: Now,
    /// Until when a read that is certain, and waits only to be thorough, takes no step.
    rests_until: Now,
    /// Whether a laptop has emptied a full page of its book while this call was open.
    pub has_seen_room_made: bool,
}

impl Call {
    pub fn new(
        cx: &mut Cx,
        knowledge: &mut Knowledge,
        (id, caller): (CallId, Caller),
        (aim, scope): (Aim, Scope),
        give_up_after: Option<Duration>,
    ) -> Self {
        let gift = aim.gives().then(|| cx.roster.heads().clone());
        let parts = parts_for(cx, &scope);
        knowledge.empty_tray(cx, &parts);
        let consults = matches!(caller, Caller::CatchUp | Caller::HandOver);
        let mut spells = BTreeMap::new();
        if caller == Caller::Check {
            spells.clone_from(&knowledge.spells);
            spells.insert(cx.me(), knowledge.spell());
        }
        Self {
            id,
            caller,
            aim,
            subject: Subject { parts, gift, consults, presents: Vec::new() },
            scope,
            began: cx.now,
            give_up_at: give_up_after.map(|patience| cx.now.saturating_add(patience)),
            our_mark: (knowledge.start_number, knowledge.mark()),
            stage: knowledge.lists.stage().clone(),
            lines: BTreeMap::new(),
            rounds: Rounds::after(spells),
            cut_at: None,
            first_answer_took: None,
            next_detours: cx.now,
            rests_until: cx.now,
            has_seen_room_made: false,
        }
    }

    /// For a call that has just been made, and compares no parts.
    pub fn present(&mut self, announcements: Vec<Verified>) {
        self.subject.presents = announcements;
    }

    /// The archive that this nonce was put to.
    pub fn asked_with(&self, nonce: Nonce) -> Option<MachineId> {
        self.lines.iter().find(|(_, line)| line.has_nonce(nonce)).map(|(&archive, _)| archive)
    }

    pub fn on_piece(&mut self, cx: &mut Cx, archive: MachineId, conn: ConnId, piece: Piece) {
        let Some(line) = self.lines.get_mut(&archive) else { return };
        match piece {
            Piece::Announcements(sent) => line.on_announcements(cx, conn, sent),
            Piece::Response(response, signature) => {
                line.on_response(cx, (archive, conn), *response, signature)
            }
            Piece::Unreached => line.on_lost(conn),
        }
    }

    /// What came with the answer to a nonce has been checked, and is in the book.
    pub fn on_checked(&mut self, knowledge: &Knowledge, learnt: &mut Learnt, nonce: Nonce, is_genuine: bool) {
        if let Some(line) = self.lines.values_mut().find(|line| line.has_nonce(nonce)) {
            line.on_checked(is_genuine, &mut Ours::new(&self.subject, knowledge), learnt);
        }
    }

    pub fn on_closed(&mut self, conn: ConnId) {
        self.lines.values_mut().for_each(|line| line.on_lost(conn));
    }

    pub fn expire(&mut self, cx: &mut Cx) {
        let shared_rtt = cx.conns.shared_rtt(cx.role, cx.now);
        for line in self.lines.values_mut() {
            line.expire(cx, shared_rtt);
            line.bound_questions();
        }
    }

    /// No answer so far counts.
    pub fn begin_afresh(&mut self) {
        (self.lines, self.rounds, self.cut_at) = Default::default();
    }

    /// Takes every step that can be taken now. Gives the outcome, if the call is over.
    pub fn advance(
        &mut self,
        cx: &mut Cx,
        view: View,
        knowledge: &mut Knowledge,
        learnt: &mut Learnt,
    ) -> Option<Roll> {
        if !cx.is_due(self.rests_until) {
            return None;
        }
        // An archive of a new list may have answered before anything was handed over to it.
        if self.stage != *knowledge.lists.stage() {
            self.stage = knowledge.lists.stage().clone();
            self.begin_afresh();
        }
        self.take_answers(cx, knowledge, learnt);
        let mut archives = self.aim.whom_to_ask(&knowledge.lists);
        let counts_us = cx.role == Role::Archive && archives.remove(&cx.me());
        let is_storing = counts_us && !self.count_ourselves(cx, view, knowledge);
        let mut certainty = self.rounds.judge(self.aim, &knowledge.lists);
        let mut wants_cut =
            certainty != Certainty::Certain && self.rounds.is_worth_a_cut(self.aim, &knowledge.lists);
        if wants_cut && self.is_round_over(cx) {
            self.rounds.cut();
            (self.cut_at, wants_cut) = (Some(cx.now), false);
            if counts_us {
                self.count_ourselves(cx, view, knowledge);
            }
            certainty = self.rounds.judge(self.aim, &knowledge.lists);
        }
        if certainty != Certainty::Certain && !self.give_up_at.is_some_and(|at| cx.is_due(at)) {
            let is_waiting = self.ask_all(cx, view, knowledge, &archives);
            if is_waiting || is_storing || wants_cut || self.awaits_hand_over(cx, &knowledge.lists) {
                return None;
            }
        }
        let holds_a_seat = || cx.roster.seats().holders.contains(&cx.me());
        if self.caller != Caller::Inquiry || certainty == Certainty::Uncertain || !holds_a_seat() {
            return Some(self.roll(knowledge, certainty, archives));
        }
        self.ask_all(cx, view, knowledge, &archives);
        let mut rest = archives.clone();
        self.rounds.answered().for_each(|(archive, _)| _ = rest.remove(&archive));
        if rest.iter().filter(|&&archive| self.may_yet_answer(cx, view, archive)).count() > 0 {
            // In a storm a dozen of these are open, and each step looks at every archive.
            self.rests_until = cx.now + (cx.now - self.began) / 16;
            return None;
        }
        // One that has begun to answer may have named records that have yet to come.
        let is_thorough = !rest.iter().any(|it| self.lines.get(it).is_some_and(Line::has_response));
        tracing::debug!(is_thorough, ms = (cx.now - self.began).as_millis(), "a read for gateways has ended");
        Some(Roll { is_thorough, ..self.roll(knowledge, certainty, archives) })
    }

    /// Whether an archive has had less time than a gateway would give a dial to it. Its silence before this call counts.
    fn may_yet_answer(&self, cx: &mut Cx, view: View, archive: MachineId) -> bool {
        let Some((conn, open)) = cx.conns.to_archive(archive).and_then(|it| Some((it, cx.conns.get(it)?)))
        else {
            let is_dark = view.follower.claims().get(archive).is_none_or(|it| it.is_dark(cx.now));
            return !is_dark && !cx.is_due(self.began + SILENCE);
        };
        // The next call can then count from this check.
        if !open.is_being_checked()
            && open.heard_at < self.began
            && cx.is_due(self.began + open.first_word_time())
        {
            cx.tell(News::CheckArchive(conn));
        }
        let since = if open.is_being_checked() { open.checked_at.min(self.began) } else { self.began };
        // The last heartbeat of one that has gone may have been timed in a crowd. A gateway goes by whoever answers, too.
        let rtt_now = self.first_answer_took.filter(|_| open.heard_at < self.began);
        let rtt = rtt_now.map_or(open.rtt, |it| it.min(open.rtt));
        !cx.is_due(since + SILENCE + (6 * rtt).min(SILENCE))
    }

    fn take_answers(&mut self, cx: &mut Cx, knowledge: &mut Knowledge, learnt: &mut Learnt) {
        if self.lines.is_empty() {
            // An archive that lags will name these parts once ours have moved on.
            learnt.extend(knowledge.book.digests(&self.subject.parts).into_iter().enumerate());
        }
        for line in self.lines.values_mut() {
            match line.take_news(cx, self.aim, knowledge) {
                Some((_, news)) if news.is_empty() => {
                    line.on_checked(true, &mut Ours::new(&self.subject, knowledge), learnt);
                }
                Some((nonce, news)) => {
                    let (id, mesh) = (self.id, cx.roster.mesh());
                    cx.run(super::effort_to_check(&news), move || {
                        Outcome::Quorum(Finished::Answer(id, nonce, verify_all(mesh, news)))
                    });
                }
                None => {}
            }
        }
        let (mut ours, mut spells) = (Ours::new(&self.subject, knowledge), Vec::new());
        let mut paging =
            self.lines.values().filter_map(Line::paging_since).filter(|&at| !cx.is_due(at + HEDGE)).count();
        // One archive can lie, and send useless pages for ever. So after a moment a second is asked too.
        let most_paging = if paging > 0 && cx.is_due(self.began + HEDGE) { 2 } else { 1 };
        for (&archive, line) in &mut self.lines {
            match line.unlearnt(&mut ours, learnt) {
                Some(0) => {
                    if let Some(it) = line.conclude(self.aim.gives(), &knowledge.lists) {
                        self.rounds.count(archive, it.asked, it.spell, it.is_sure);
                        spells.push((archive, it.spell));
                        self.first_answer_took.get_or_insert(cx.now - self.began);
                    }
                }
                // Most archives have the same, so one is asked for much, and the others wait to see if that will do.
                Some(unlearnt) if paging < most_paging || unlearnt <= self.subject.parts.count() / 8 => {
                    line.ask_for_page(cx, archive, self.rounds.next_moment(), &mut ours, learnt);
                    paging += 1;
                    cx.wake_by(cx.now + HEDGE);
                }
                Some(_) | None => {}
            }
        }
        knowledge.spells.extend(spells);
    }

    /// A mesh that has only just been founded, or has only just lost archives, is a moment away from lists that will do.
    fn awaits_hand_over(&self, cx: &mut Cx, lists: &LiveLists) -> bool {
        let is_for_a_user = matches!(self.caller, Caller::Driver | Caller::Check);
        let is_changing = is_for_a_user && (lists.is_awaited() || lists.is_changing(cx));
        let have_all_answered =
            || lists.members().iter().all(|&it| self.rounds.answered().any(|(id, _)| id == it));
        let patience = if is_upgrading(cx, lists) && have_all_answered() { UPGRADING } else { HANDING_OVER };
        is_changing && self.first_answer_took.is_some_and(|took| !cx.is_due(self.began + took + patience))
    }

    /// False while our own disk is worth waiting for.
    fn count_ourselves(&mut self, cx: &mut Cx, view: View, knowledge: &mut Knowledge) -> bool {
        if self.our_mark.0 != knowledge.start_number {
            self.our_mark = (knowledge.start_number, knowledge.mark());
        }
        if self.aim.gives() && !(knowledge.is_durable(cx, self.our_mark.1) && view.is_roster_stored) {
            return knowledge.cannot_save() || cx.is_due(self.began + QUERY_SILENCE);
        }
        let asked = self.rounds.next_moment();
        self.rounds.count(cx.me(), asked, knowledge.spell(), knowledge.is_sure());
        true
    }

    /// A round that is under way gets as long as the call had taken before it.
    fn is_round_over(&self, cx: &mut Cx) -> bool {
        let Some(cut_at) = self.cut_at else { return true };
        let is_awaited =
            self.lines.iter().any(|(&archive, line)| line.is_busy() && self.rounds.awaits_again(archive));
        !is_awaited || cx.is_due(cut_at + (cut_at - self.began).max(LEAST_ROUND))
    }

    /// Asks each archive whose answer is due, and that can be asked. Says whether any is worth waiting for.
    fn ask_all(
        &mut self,
        cx: &mut Cx,
        view: View,
        knowledge: &Knowledge,
        archives: &BTreeSet<MachineId>,
    ) -> bool {
        let (mut ours, mut unasked) = (Ours::new(&self.subject, knowledge), Vec::new());
        let mut awaits_a_queue = false;
        for &archive in archives.iter().filter(|&&it| self.rounds.awaits(it)).collect::<Vec<_>>() {
            let line = self.lines.entry(archive).or_default();
            if line.is_idle() {
                match line.direct_way(cx, archive) {
                    // A call ends with its quorum, so the next would add to the others' queues without end.
                    Some(way)
                        if !self.subject.presents.is_empty()
                            && cx.out.queued_bytes(way.conn()) > LONG_QUEUE_BYTES =>
                    {
                        awaits_a_queue |= is_worth_waiting_for(cx, way.conn(), self.began)
                    }
                    Some(way) => line.ask(cx, (archive, way), self.rounds.next_moment(), &mut ours, false),
                    None => unasked.push(archive),
                }
            }
        }
        let is_busy = |lines: &BTreeMap<_, Line>| {
            awaits_a_queue || archives.iter().any(|it| lines.get(it).is_some_and(Line::is_busy))
        };
        if unasked.is_empty() {
            return is_busy(&self.lines);
        }
        let needs_detours = unasked.iter().any(|&it| self.rounds.awaits_again(it)) || !is_busy(&self.lines);
        if needs_detours || cx.is_due(self.next_detours.max(self.began + HEAD_START)) {
            self.next_detours = cx.now + HEAD_START;
            for &archive in &unasked {
                let line = self.lines.entry(archive).or_default();
                if let Some(way) = line.way_round(cx, view, archive) {
                    line.ask(cx, (archive, way), self.rounds.next_moment(), &mut ours, false);
                }
            }
        }
        is_busy(&self.lines) || unasked.iter().any(|&archive| self.is_expected(cx, view, archive))
    }

    /// Whether a connection to an archive may be about to open.
    fn is_expected(&self, cx: &Cx, view: View, archive: MachineId) -> bool {
        let is_dialled = can_meet(cx, archive)
            && !view.dialler.has_failed(archive, Now::ZERO)
            && cx.conns.to_archive(archive).is_none()
            && self.lines.get(&archive).is_none_or(Line::may_dial);
        let round_trip = self.first_answer_took.unwrap_or_default().max(cx.conns.line_delay.get(cx.now));
        let deadline = self.began + TO_CONNECT + ROUND_TRIPS * round_trip;
        if view.dialler.is_getting_through(cx.now) {
            return is_dialled && cx.now < deadline + DIAL_TIMEOUT;
        }
        // Until somebody answers, it may be our own link that has only just come back.
        let is_dark = view.follower.claims().get(archive).is_none_or(|it| it.is_dark(cx.now));
        is_dialled && cx.now < deadline && (!is_dark || self.first_answer_took.is_none())
    }

    fn roll(&self, knowledge: &Knowledge, certainty: Certainty, mut dark: BTreeSet<MachineId>) -> Roll {
        let answered = BTreeSet::from_iter(self.rounds.answered().map(|(archive, _)| archive));
        let unsure =
            self.rounds.answered().filter(|(_, is_sure)| !is_sure).map(|(archive, _)| archive).collect();
        dark.retain(|archive| !answered.contains(archive));
        let found: Vec<&Verified> = match (&self.scope, self.caller) {
            (Scope::All, Caller::Driver) => knowledge.book.iter().collect(),
            (Scope::Producers(some), Caller::Driver) => {
                some.iter().flat_map(|&it| knowledge.book.of(it)).collect()
            }
            _ => Vec::new(),
        };
        let mut announced = BTreeMap::<_, Vec<_>>::new();
        found.into_iter().for_each(|it| announced.entry(it.producer()).or_default().push(it.announced()));
        let overflowed =
            announced.keys().copied().filter(|it| knowledge.book.overflowed().contains(it)).collect();
        let certainty = if self.aim.gives() { certainty } else { knowledge.lists.worth_of_read(certainty) };
        Roll {
            certainty,
            keyless: BTreeSet::new(),
            answered,
            unsure,
            dark,
            is_thorough: false,
            awaits_list: knowledge.lists.is_awaited(),
            announced,
            overflowed,
        }
    }
}

/// Whether a question would still be waited for, had it been queued when its call `began`. If so, asks for a tick to look again.
fn is_worth_waiting_for(cx: &mut Cx, conn: ConnId, began: Now) -> bool {
    let heard_at = cx.conns.get(conn).map_or(began, |open| open.heard_at.max(began));
    cx.wake_by(cx.now + LEAST_ROUND);
    cx.now < (heard_at + QUERY_SILENCE).min(began + QUERY_TIMEOUT)
}

/// To name many producers would cost more than to compare the whole book.
fn parts_for(cx: &Cx, scope: &Scope) -> Parts {
    let ranges = || (cx.roster.machines().count() / PRODUCERS_PER_PART).clamp(1, PARTS_PER_CALL);
    match scope {
        Scope::Producers(some) if some.len() <= NAMED_PRODUCERS || some.len() <= ranges() => {
            Parts::Named(some.iter().copied().collect())
        }
        _ => Parts::Ranges(ranges()),
    }
}

/// `None` if any signature is false.
pub(super) fn verify_all(mesh: blindmesh_seal::MeshId, news: Vec<Announcement>) -> Option<Vec<Verified>> {
    news.into_iter().map(|it| it.verify(mesh)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kit::{ARCHIVES, Kit, id};
    use crate::quorum::Purpose;

    #[test]
    fn a_slow_heartbeat_earns_an_archive_more_time_in_a_thorough_read_only_while_it_talks() {
        let (mut kit, follower, dialler) = (Kit::new(ARCHIVES[0]), Default::default(), Default::default());
        let view = View { follower: &follower, dialler: &dialler, is_roster_stored: true };
        let [silent, talking] = [ARCHIVES[1], ARCHIVES[2]].map(|name| kit.connect(name));
        [silent, talking].into_iter().for_each(|conn| kit.conns.note_rtt(conn, SILENCE / 2));
        kit.advance(SILENCE);
        let (who, what) = ((CallId(1), Caller::Inquiry), (Aim::Quorum(Purpose::Read), Scope::All));
        let mut call = Call::new(&mut kit.cx(), &mut Knowledge::default(), who, what, None);
        call.first_answer_took = Some(SILENCE / 100);
        for (hundredths, is_silent_awaited) in [(105, true), (2, false)] {
            kit.advance(hundredths * SILENCE / 100);
            kit.conns.get_mut(talking).unwrap().heard_at = kit.now;
            assert_eq!(call.may_yet_answer(&mut kit.cx(), view, id(ARCHIVES[1])), is_silent_awaited);
            assert!(call.may_yet_answer(&mut kit.cx(), view, id(ARCHIVES[2])));
        }
    }
}
