//! One roll call's dealings with one archive: which way to ask it, what to ask, and when its answer counts.
//!
//! An answer names the parts of the book in which the archive has something else than we do. It counts once we have learnt
//! what those held, from this archive or from any other. If the call gives, the archive must also have stored what we had.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use blindmesh_seal::{Domain, Heads, MachineId, Signature};

use super::announcement::{Announcement, Verified};
use super::book::Parts;
use super::respond::signed_bytes;
use super::roll::Aim;
use super::rounds::{Moment, Spell};
use super::{Knowledge, LiveLists, View};
use crate::cx::Cx;
use crate::limits::{
    ANNOUNCEMENT_PAGE_BYTES, ANSWER_BYTES, FRAME_BYTES, HEDGE, QUERY_SILENCE, QUERY_TIMEOUT,
    SLOWEST_REPLY_RATE,
};
use crate::wire::{self, Call, Gift, Message, PartDigest, Response};
use crate::{ConnId, Nonce, Now};

/// What each archive may send unasked: a few announcements, which is all that a read of one station needs.
const UNASKED_BYTES: usize = 3 << 10;
/// How many connections to an archive are tried, and how many go-betweens. The first may have died long ago.
const TRIES: usize = 2;
/// No honest archive needs more questions than this for one answer: it is a gigabyte of pages.
const QUESTIONS: u32 = 4_096;

/// The parts of archives' books that have been learnt, by number and digest.
pub(super) type Learnt = BTreeSet<(usize, PartDigest)>;

/// What every line of a call asks about.
pub(super) struct Subject {
    pub parts: Parts,
    /// If the call gives: our roster when it began.
    pub gift: Option<Heads>,
    pub consults: bool,
    /// What a call that compares no parts gives with its first question.
    pub presents: Vec<Verified>,
}

#[derive(Default)]
pub(super) struct Line {
    state: State,
    /// The ways that have let us down.
    failed: BTreeSet<Way>,
    /// A go-between has had no answer from it, so another would have none either.
    is_mute: bool,
    /// The start number of its last response, and what it had then that we need not be sent.
    start_number: Option<u64>,
    its_parts: Learnt,
    long_answer: Option<LongAnswer>,
    owed: Owed,
    questions: u32,
}

/// A read's answer that takes several pages. It counts as the answer to its first question, since the archive's book has only grown
/// since. So each part is learnt once. To learn every part as it is at the last page, we would chase a busy book for ever.
struct LongAnswer {
    asked: Moment,
    was_sure: bool,
    lacking_parts: BTreeSet<usize>,
}

#[derive(Default)]
enum State {
    #[default]
    Idle,
    Asked(Question),
    /// Its response is here. We may still lack its roster.
    Answered(Question, Response),
    /// The signatures of what it sent are being checked.
    Checking(Question, Response),
    /// It has named parts that nobody has sent yet.
    Unlearnt(Question, Response),
    /// It has lied, or cannot store.
    Useless,
}

/// What an archive must yet store, under its present start number, to count in a call that gives.
#[derive(Default)]
enum Owed {
    #[default]
    Unknown,
    These(VecDeque<Verified>),
    Nothing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Way {
    Direct(ConnId),
    Through(ConnId),
}

impl Way {
    pub fn conn(self) -> ConnId {
        let (Self::Direct(conn) | Self::Through(conn)) = self;
        conn
    }
}

struct Question {
    nonce: Nonce,
    way: Way,
    moment: Moment,
    /// The hash of a call that is passed on, which the archive signs.
    digest: Option<[u8; 32]>,
    wants_page: bool,
    /// How many of the owed announcements went with it.
    given: usize,
    at: Now,
    heard_at: Now,
    /// When we first knew that the archive had read it.
    seen_read_at: Option<Now>,
    /// How many bytes its connection had brought before.
    received_before: u64,
    received: Vec<Announcement>,
    received_bytes: usize,
}

/// An answer that counts.
pub(super) struct Counted {
    pub asked: Moment,
    pub spell: Spell,
    pub is_sure: bool,
}

impl Line {
    pub fn is_idle(&self) -> bool {
        matches!(self.state, State::Idle)
    }

    /// Whether something is on its way from the archive, or is being looked at.
    pub fn is_busy(&self) -> bool {
        !matches!(self.state, State::Idle | State::Useless)
    }

    pub fn has_response(&self) -> bool {
        !matches!(self.state, State::Idle | State::Asked(_))
    }

    /// Since when a whole page has been on its way.
    pub fn paging_since(&self) -> Option<Now> {
        self.question()
            .filter(|it| it.wants_page && !matches!(self.state, State::Unlearnt(..)))
            .map(|it| it.heard_at)
    }

    pub fn has_nonce(&self, nonce: Nonce) -> bool {
        self.question().is_some_and(|it| it.nonce == nonce)
    }

    fn question(&self) -> Option<&Question> {
        match &self.state {
            State::Asked(it) | State::Answered(it, _) | State::Checking(it, _) | State::Unlearnt(it, _) => {
                Some(it)
            }
            State::Idle | State::Useless => None,
        }
    }

    /// The connection to the archive itself, unless that has been tried.
    pub fn direct_way(&self, cx: &Cx, archive: MachineId) -> Option<Way> {
        let way = Way::Direct(cx.conns.to_archive(archive)?);
        (!self.failed.contains(&way) && self.may_dial()).then_some(way)
    }

    /// Whether a further connection to the archive would be tried.
    pub fn may_dial(&self) -> bool {
        self.failed.iter().filter(|way| matches!(way, Way::Direct(_))).count() < TRIES
    }

    pub fn way_round(&self, cx: &mut Cx, view: View, archive: MachineId) -> Option<Way> {
        if self.is_mute || self.failed.iter().filter(|way| matches!(way, Way::Through(_))).count() >= TRIES {
            return None;
        }
        let mut go_betweens = view.follower.go_betweens_to(cx, archive);
        go_betweens.retain(|&conn| {
            let is_fit = cx.conns.get(conn).is_some_and(|it| it.peer != archive && it.their_heads.is_some());
            is_fit && !self.failed.contains(&Way::Through(conn))
        });
        let is_reliable =
            |conn: &ConnId| cx.conns.get(*conn).is_some_and(|it| !cx.conns.is_unreliable(it, cx.now));
        if go_betweens.iter().any(is_reliable) {
            go_betweens.retain(is_reliable);
        }
        cx.random_choice(&go_betweens).copied().map(Way::Through)
    }

    /// Puts a question. `have` are the digests of our own parts.
    pub fn ask(
        &mut self,
        cx: &mut Cx,
        to: (MachineId, Way),
        moment: Moment,
        ours: &mut Ours,
        wants_page: bool,
    ) {
        let ((archive, way), mut have) = (to, ours.digests().to_vec());
        // An archive that is behind would send the same old parts again and again.
        if wants_page {
            self.its_parts.iter().for_each(|&(part, digest)| have[part] = digest);
        } else {
            self.long_answer = None;
        }
        if matches!(self.owed, Owed::Unknown) && !ours.subject.presents.is_empty() {
            self.owed = Owed::These(ours.subject.presents.iter().cloned().collect());
        }
        let gift = ours.subject.gift.as_ref().and_then(|heads| self.owed.next_gift(heads));
        let given = gift.as_ref().map_or(0, |gift| gift.announcements.len());
        let max_bytes = if wants_page { ANNOUNCEMENT_PAGE_BYTES } else { UNASKED_BYTES };
        let call = Call {
            nonce: cx.nonce(),
            producers: ours.subject.parts.named(),
            have,
            max_bytes: max_bytes.try_into().expect("a page fits a frame"),
            gift,
            consults: ours.subject.consults,
        };
        self.questions += 1;
        self.state = State::Asked(Question {
            nonce: call.nonce,
            way,
            moment,
            digest: matches!(way, Way::Through(_)).then(|| call.digest()),
            wants_page,
            given,
            at: cx.now,
            heard_at: cx.now,
            seen_read_at: None,
            received_before: cx.conns.get(way.conn()).map_or(0, |open| open.received_bytes),
            received: Vec::new(),
            received_bytes: 0,
        });
        let message = match way {
            Way::Direct(_) => Message::Call { call: Box::new(call), is_passed_on: false },
            Way::Through(_) => Message::PassCall { archive, call: Box::new(call) },
        };
        cx.send(way.conn(), &message);
    }

    pub fn on_announcements(&mut self, cx: &Cx, conn: ConnId, sent: Vec<wire::Announcement>) {
        let State::Asked(question) = &mut self.state else { return };
        if question.way.conn() == conn {
            for announcement in sent.into_iter().filter_map(|it| Announcement::parse(cx.roster.mesh(), it)) {
                question.received_bytes += announcement.wire_bytes();
                question.received.push(announcement);
            }
            question.heard_at = cx.now;
            if question.received_bytes > if question.wants_page { ANSWER_BYTES } else { UNASKED_BYTES } {
                self.fail();
            }
        }
    }

    pub fn on_response(
        &mut self,
        cx: &mut Cx,
        (archive, conn): (MachineId, ConnId),
        response: Response,
        signature: Option<Signature>,
    ) {
        let State::Asked(question) = &self.state else { return };
        let is_signed = |(it, call): (Signature, _)| {
            let signed = signed_bytes(call, &response);
            it.verify(cx.roster.mesh(), archive, Domain::Response, &signed).is_ok()
        };
        match question.way {
            way if way.conn() != conn => {}
            Way::Through(_) if !signature.zip(question.digest).is_some_and(is_signed) => {
                cx.penalise(conn);
                self.fail();
            }
            _ => {
                if let State::Asked(question) = std::mem::take(&mut self.state) {
                    self.state = State::Answered(Question { heard_at: cx.now, ..question }, response);
                }
            }
        }
    }

    /// A connection has closed, or the go-between on it has no connection to the archive.
    pub fn on_lost(&mut self, conn: ConnId) {
        if matches!(&self.state, State::Asked(it) | State::Answered(it, _) if it.way.conn() == conn) {
            self.fail();
        }
    }

    fn fail(&mut self) {
        self.failed.extend(self.question().map(|it| it.way));
        self.state = State::Idle;
    }

    /// Gives up on a question whose archive has fallen silent, or only drips.
    pub fn expire(&mut self, cx: &mut Cx, shared_rtt: Duration) {
        let is_unanswered = matches!(self.state, State::Asked(_));
        let (State::Asked(question) | State::Answered(question, _)) = &mut self.state else { return };
        let Some(open) = cx.conns.get(question.way.conn()) else { return self.fail() };
        let received_bytes = (open.received_bytes - question.received_before).min(FRAME_BYTES as u64);
        let earned = Duration::from_secs(received_bytes) / SLOWEST_REPLY_RATE;
        let heard_at = match question.way {
            // Once it has read the question, its other talk is no sign that it will answer.
            Way::Direct(_) if is_unanswered && open.has_read_until > question.at => {
                open.heard_at.min(*question.seen_read_at.get_or_insert(cx.now) + earned)
            }
            Way::Direct(_) => question.at.max(open.heard_at),
            // A go-between's heartbeats say nothing of the archive. Only much more may be its answer, arriving.
            Way::Through(_) => question.heard_at.max(open.heard_at.min(question.at + earned)),
        };
        let is_silent = cx.now > heard_at + QUERY_SILENCE + 3 * open.rtt.max(shared_rtt);
        if is_silent || cx.now > question.at + QUERY_TIMEOUT + earned {
            match question.way {
                Way::Direct(conn) => cx.penalise(conn),
                Way::Through(_) => self.is_mute |= open.heard_at > question.at,
            }
            self.fail();
        }
    }

    /// Once we know the roster and the lists that a response names, gives the announcements that are new to us.
    /// [`Self::on_checked`] is then due.
    pub fn take_news(
        &mut self,
        cx: &mut Cx,
        aim: Aim,
        knowledge: &Knowledge,
    ) -> Option<(Nonce, Vec<Announcement>)> {
        let State::Answered(question, response) = &self.state else { return None };
        if !cx.roster.has_caught_up_with(&response.heads) {
            return None;
        }
        if !aim.accepts(&knowledge.lists, &response.stage) {
            // The votes that we lack come ahead of an answer, or from the other archives just after it.
            if cx.is_due(question.heard_at + HEDGE) {
                self.state = State::Useless;
            }
            return None;
        }
        let State::Answered(mut question, response) = std::mem::take(&mut self.state) else { return None };
        // A digest leaves out who signed. So these would pass for a part that honest archives name, and add nothing to our book.
        question.received.retain(|it| it.has_rightful_signers(cx.roster));
        let is_news = |it: &&Announcement| knowledge.is_news(cx, it) && aim.wants(&knowledge.book, it);
        let news = question.received.iter().filter(is_news).cloned().collect();
        let nonce = question.nonce;
        self.state = State::Checking(question, response);
        Some((nonce, news))
    }

    /// What the archive sent is in our book, unless a signature was false.
    pub fn on_checked(&mut self, is_genuine: bool, ours: &mut Ours, learnt: &mut Learnt) {
        let State::Checking(mut question, response) = std::mem::take(&mut self.state) else { return };
        let parts = &ours.subject.parts;
        if !is_genuine || response.differing.iter().any(|&(part, _)| part as usize >= parts.count()) {
            self.failed.insert(question.way);
            return;
        }
        if self
            .start_number
            .replace(response.start_number)
            .is_some_and(|earlier| earlier != response.start_number)
        {
            // It may have lost what it was given, and this question did not ask about all of that.
            (self.owed, self.its_parts) = Default::default();
            if ours.subject.gift.is_some() || question.wants_page {
                return;
            }
        }
        let mut has_advanced = !question.wants_page || response.differing.is_empty();
        if !response.differing.is_empty() {
            let sent = parts.digests_of(question.received.drain(..).map(|it| (it.producer(), it.run())));
            for (part, digest) in differing(&response).filter(|&(part, digest)| sent[part] == digest) {
                learnt.insert((part, digest));
                has_advanced = true;
            }
        }
        if !has_advanced {
            self.failed.insert(question.way);
        } else if ours.subject.gift.is_some() && !self.owed.settle(&question, &response, ours) {
            self.state = State::Useless;
        } else {
            self.state = State::Unlearnt(question, response);
        }
    }

    /// How many of the parts that its response named we have yet to learn.
    pub fn unlearnt(&self, ours: &mut Ours, learnt: &mut Learnt) -> Option<usize> {
        let State::Unlearnt(_, response) = &self.state else { return None };
        let mut count = 0;
        for (part, digest) in self.needed(response) {
            if !learnt.contains(&(part, digest)) {
                if ours.digests()[part] == digest {
                    learnt.insert((part, digest));
                } else {
                    count += 1;
                }
            }
        }
        Some(count)
    }

    /// For when none is left. Without an answer that counts, the archive is to be asked again.
    pub fn conclude(&mut self, gives: bool, lists: &LiveLists) -> Option<Counted> {
        let State::Unlearnt(question, response) = std::mem::take(&mut self.state) else { return None };
        self.its_parts.clear();
        let spell = Spell { start_number: response.start_number, consulted: response.consulted };
        let is_sure = response.is_sure && lists.is_ours(&response.stage);
        let (asked, is_sure) = match self.long_answer.take() {
            Some(LongAnswer { asked, was_sure, .. }) => (asked, was_sure && is_sure),
            None => (question.moment, is_sure),
        };
        (!gives || matches!(self.owed, Owed::Nothing)).then_some(Counted { asked, spell, is_sure })
    }

    /// The parts that a response names, less those that an earlier page of the same answer has settled.
    fn needed<'a>(&'a self, response: &'a Response) -> impl Iterator<Item = (usize, PartDigest)> {
        differing(response)
            .filter(|(part, _)| self.long_answer.as_ref().is_none_or(|it| it.lacking_parts.contains(part)))
    }

    /// Asks again, for a whole page of what we have yet to learn.
    pub fn ask_for_page(
        &mut self,
        cx: &mut Cx,
        archive: MachineId,
        moment: Moment,
        ours: &mut Ours,
        learnt: &Learnt,
    ) {
        let State::Unlearnt(question, response) = std::mem::take(&mut self.state) else { return };
        let lacking = self.needed(&response).filter(|it| !learnt.contains(it));
        let lacking_parts = BTreeSet::from_iter(lacking.map(|(part, _)| part));
        self.its_parts.retain(|(part, _)| differing(&response).all(|(other, _)| other != *part));
        self.its_parts.extend(differing(&response).filter(|(part, _)| !lacking_parts.contains(part)));
        if ours.subject.gift.is_none() {
            let first = self.long_answer.take().map(|it| (it.asked, it.was_sure));
            let (asked, was_sure) = first.unwrap_or((question.moment, response.is_sure));
            self.long_answer = Some(LongAnswer { asked, was_sure, lacking_parts });
        }
        self.ask(cx, (archive, question.way), moment, ours, true);
    }

    /// Stops asking an archive that keeps a call going without ever counting.
    pub fn bound_questions(&mut self) {
        if self.questions > QUESTIONS {
            self.state = State::Useless;
        }
    }
}

fn differing(response: &Response) -> impl Iterator<Item = (usize, PartDigest)> {
    response.differing.iter().map(|&(part, digest)| (part as usize, digest))
}

impl Owed {
    fn next_gift(&self, heads: &Heads) -> Option<Gift> {
        let announcements = match self {
            Self::Nothing => return None,
            Self::Unknown => Vec::new(),
            Self::These(owed) => {
                let mut bytes = 0;
                let has_room = |it: &&Verified| {
                    let is_first = bytes == 0;
                    bytes += it.wire_bytes();
                    is_first || bytes <= ANNOUNCEMENT_PAGE_BYTES
                };
                owed.iter().take_while(has_room).map(|it| it.to_wire()).collect()
            }
        };
        Some(Gift { heads: heads.clone(), announcements })
    }

    /// Takes in a response. False if the archive was to store something, and has not.
    fn settle(&mut self, question: &Question, response: &Response, ours: &Ours) -> bool {
        let left = match std::mem::replace(self, Self::Nothing) {
            Self::Nothing => return true,
            Self::Unknown if response.differing.is_empty() => VecDeque::new(),
            // Our book has only grown since the call began, so what it has now will do.
            Self::Unknown => {
                let contents = ours.knowledge.book.contents(&ours.subject.parts);
                differing(response).flat_map(|(part, _)| &contents[part]).map(|&it| it.clone()).collect()
            }
            Self::These(mut owed) => owed.split_off(question.given),
        };
        if !left.is_empty() {
            *self = Self::These(left);
        }
        response.is_kept
    }
}

/// Our own side of a comparison, for one pass over the lines. Its digests are worked out once, if at all.
pub(super) struct Ours<'a> {
    pub subject: &'a Subject,
    pub knowledge: &'a Knowledge,
    digests: Option<Vec<PartDigest>>,
}

impl<'a> Ours<'a> {
    pub fn new(subject: &'a Subject, knowledge: &'a Knowledge) -> Self {
        Self { subject, knowledge, digests: None }
    }

    fn digests(&mut self) -> &[PartDigest] {
        self.digests.get_or_insert_with(|| self.knowledge.book.digests(&self.subject.parts))
    }
}
