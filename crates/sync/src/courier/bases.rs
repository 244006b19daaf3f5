//! Carrying a gateway's question whether the archives can give what its deltas rest on, and the answer back.
//!
//! The laptop or archive that imports the question asks it as the gateway would have, and signs what it is told.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_roster::Role;
use blindmesh_seal::{Domain, MachineId, Priority, Signature};
use minicbor::{Decode, Encode};

use crate::cx::Cx;
use crate::limits::{ANNOUNCING, ASKED_BASES};
use crate::wire::Message;
use crate::{ConnId, Event, Now};

pub(super) const FILE: &str = "carried-bases";
/// How many questions one letter has. The rest go in a later one.
pub(crate) const MOST_QUESTIONS: usize = 16;
/// How many answers are kept for the way back. A producer that misses one asks again.
const MOST_KEPT: usize = 512;

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct Question {
    #[n(0)] pub producer: MachineId,
    /// As in `WantBases`.
    #[n(1)] pub positions: Vec<u64>,
    #[n(2)] pub batches: Vec<Option<u32>>,
    /// How far each outbox was released. A later delta needs a later answer.
    #[n(3)] pub released: Vec<u64>,
}

/// A signed question, or a signed answer to one.
#[derive(Clone, Debug, Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct Signed<T> {
    #[n(0)] contents: T,
    #[n(1)] signer: MachineId,
    #[n(2)] signature: Signature,
}

#[derive(Clone, Debug, Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct Answer {
    #[n(0)] question: Signed<Question>,
    /// The positions that no archive could read back.
    #[n(1)] lacking: Vec<u64>,
    /// As in `Bases`.
    #[n(2)] are_lost: Option<bool>,
}

impl<T: Encode<()>> Signed<T> {
    pub fn new(cx: &Cx, contents: T) -> Self {
        Self { signature: cx.signer.sign(Domain::Bases, &bytes_of(&contents)), signer: cx.me(), contents }
    }

    fn is_signed(&self, cx: &Cx) -> bool {
        self.signature.verify(cx.roster.mesh(), self.signer, Domain::Bases, &bytes_of(&self.contents)).is_ok()
    }
}

impl Signed<Answer> {
    /// The question, what is lacking, and whether that is lost; if this machine asked, and a present laptop or archive has answered.
    pub fn open(&self, cx: &Cx) -> Option<(&Question, &[u64], bool)> {
        let Answer { question, lacking, are_lost } = &self.contents;
        let is_trusted = question.signer == cx.me()
            && cx.roster.member(self.signer).is_some_and(|it| may_answer(it.role))
            && question.is_signed(cx)
            && self.is_signed(cx);
        is_trusted.then_some((&question.contents, lacking, *are_lost == Some(true)))
    }
}

#[derive(Default)]
pub(crate) struct CarriedBases {
    waiting: Vec<Signed<Question>>,
    /// An archive's answer does not say what it is to, so each is asked one thing at a time.
    pending: BTreeMap<ConnId, Signed<Question>>,
    /// Those that have been asked the last of the waiting.
    asked: BTreeSet<ConnId>,
    ask_more_at: Now,
    /// The oldest first. They are read when they are first needed.
    answers: Option<Vec<Signed<Answer>>>,
}

impl CarriedBases {
    pub fn on_letter(&mut self, cx: &Cx, author: MachineId, questions: &[Signed<Question>]) {
        let is_sound = |it: &&Signed<Question>| {
            let Question { producer, positions, batches, released } = &it.contents;
            [*producer, it.signer] == [author; 2]
                && positions.len().max(batches.len()) <= ASKED_BASES
                && released.len() <= Priority::ALL.len()
                && it.is_signed(cx)
        };
        if may_answer(cx.role) && cx.roster.member(author).is_some() {
            self.waiting.retain(|it| it.signer != author);
            self.waiting.extend(questions.iter().take(MOST_QUESTIONS).filter(is_sound).cloned());
            self.asked.clear();
        }
    }

    /// Asks one more archive, if none is about to answer. Says whether an answer is worth waiting for.
    pub fn advance(&mut self, cx: &mut Cx) -> bool {
        let Some(question) = self.waiting.last() else { return false };
        self.pending.retain(|&conn, _| cx.conns.get(conn).is_some());
        let is_free = |conn: &ConnId| !self.asked.contains(conn) && !self.pending.contains_key(conn);
        let unasked = cx.conns.archives().filter(|(conn, open)| open.their_heads.is_some() && is_free(conn));
        let next = unasked.min_by_key(|(_, open)| open.rtt).map(|(conn, _)| conn);
        let is_pending = self.pending.values().any(|it| it.contents == question.contents);
        if let Some(conn) = next.filter(|_| !is_pending || cx.now >= self.ask_more_at) {
            let Question { producer, positions, batches, .. } = question.contents.clone();
            cx.send(conn, &Message::WantCarriedBases { producer, positions, batches });
            self.pending.insert(conn, question.clone());
            self.asked.insert(conn);
            self.ask_more_at = cx.now + ANNOUNCING / 4;
        } else if !is_pending && !self.asked.is_empty() {
            self.waiting.clear();
        }
        self.has_questions()
    }

    pub fn has_questions(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Their producers ask again in their next files.
    pub fn drop_questions(&mut self) {
        self.waiting.clear();
    }

    pub fn on_bases(
        &mut self,
        cx: &mut Cx,
        conn: ConnId,
        lacking: Vec<u64>,
        is_cut_off: bool,
        are_lost: Option<bool>,
    ) {
        let Some(question) = self.pending.remove(&conn) else { return };
        cx.emit(Event::Delivered);
        if is_cut_off && !lacking.is_empty()
            || self.waiting.pop_if(|it| it.contents == question.contents).is_none()
        {
            return;
        }
        self.asked.clear();
        let (producer, answer) = (question.signer, Signed::new(cx, Answer { question, lacking, are_lost }));
        let is_of_producer = |it: &Signed<Answer>| it.contents.question.signer == producer;
        let all = self.answers(cx);
        all.push(answer);
        let surplus = all.iter().filter(|it| is_of_producer(it)).count().saturating_sub(MOST_QUESTIONS);
        all.extract_if(.., |it| is_of_producer(it)).take(surplus).for_each(drop);
        all.drain(..all.len().saturating_sub(MOST_KEPT));
        cx.save_state(FILE, all);
        cx.commit_soon();
    }

    pub fn answers(&mut self, cx: &mut Cx) -> &mut Vec<Signed<Answer>> {
        self.answers.get_or_insert_with(|| cx.load_state(FILE))
    }
}

/// A gateway is the likeliest machine to be stolen.
fn may_answer(role: Role) -> bool {
    matches!(role, Role::Analyst | Role::Archive)
}

fn bytes_of(contents: &impl Encode<()>) -> Vec<u8> {
    minicbor::to_vec(contents).expect("a Vec takes any write")
}
