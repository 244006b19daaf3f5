//! Gathering other archives' answers to a visitor's challenge.
//!
//! The visitor needs enough for a quorum before it can publish, and then those of the witnesses that it named.
//! Every packet costs it radio bytes, so they go in one lot if that holds it up little, and otherwise in two.
//! A visitor with a backlog is told early which witnesses are silent or out of reach, and dials them while we go on waiting.

use std::collections::BTreeSet;
use std::time::Duration;

use blindmesh_seal::MachineId;

use crate::collector::{Collector, usual_rank};
use crate::cx::Cx;
use crate::limits::{QUEUE_WAIT, SILENCE, WITNESSES};
use crate::membership::rosters_needed;
use crate::news::News;
use crate::peers::Conn;
use crate::statement::key_prefix;
use crate::wire::Message;
use crate::{Answer, ConnId, Nonce, Now};

/// How long archives get to answer before more are asked.
const ASK_MORE_AFTER: Duration = Duration::from_millis(500);
/// How long witnesses are waited for, beyond three times their round trip, or what the quorum took.
const WITNESS_WAIT: Duration = Duration::from_secs(1);
/// A witness that has said nothing at all for this long, beyond the same, is not likely to answer.
const WITNESS_SILENCE: Duration = Duration::from_millis(400);
/// The least time between two looks for such witnesses.
const TELLING_PAUSE: Duration = Duration::from_millis(100);
/// How long a quorum's answers wait for the witnesses', so as to go with them.
const JOINING_WAIT: Duration = Duration::from_millis(20);
/// The same for a visitor that has nothing to publish. It expects word within [`PROGRESS`](crate::limits::PROGRESS).
const IDLE_JOINING_WAIT: Duration = Duration::from_millis(500);

/// A visitor's request for other archives' signed answers.
pub(crate) struct Challenge {
    pub nonce: Nonce,
    /// The first bytes of the keys of those whose answers it wants in any case.
    pub witnesses: Vec<u32>,
    /// Whether it has objects that wait for the answers.
    pub has_backlog: bool,
}

pub(super) struct Gathering {
    visitor: ConnId,
    challenge: Challenge,
    answered: Collector<()>,
    asked_at: Option<Now>,
    unsent: Vec<Answer>,
    /// When there were enough answers for a quorum.
    quorum_at: Option<Now>,
    is_quorum_sent: bool,
    told_silent: Vec<u32>,
    next_telling: Now,
}

impl Gathering {
    pub fn new(cx: &Cx, visitor: ConnId, mut challenge: Challenge) -> Self {
        challenge.witnesses.truncate(WITNESSES);
        challenge.witnesses.sort_unstable();
        let (asked_at, unsent, quorum_at) = Default::default();
        Self {
            visitor,
            challenge,
            answered: Collector::new(cx.now),
            asked_at,
            unsent,
            quorum_at,
            is_quorum_sent: false,
            told_silent: Vec::new(),
            next_telling: cx.now,
        }
    }

    pub fn nonce(&self) -> Nonce {
        self.challenge.nonce
    }

    pub fn lacks_quorum(&self) -> bool {
        self.quorum_at.is_none()
    }

    /// Whether a quorum's answers are waiting for the witnesses'.
    pub fn is_joining(&self) -> bool {
        self.quorum_at.is_some() && !self.is_quorum_sent
    }

    pub fn on_answer(&mut self, cx: &Cx, answer: Answer) {
        let is_wanted = self.lacks_quorum() || self.challenge.names(answer.signer);
        // Heads that we cannot supply would make the visitor take us for the one who withholds them.
        if is_wanted && cx.roster.knows(&answer.heads) && self.answered.add(answer.signer, ()) {
            self.unsent.push(answer);
        }
    }

    /// Asks whom it should, and passes on what it should. False once there is nothing more to do.
    pub fn advance(&mut self, cx: &mut Cx) -> bool {
        // Our own welcome counts as one.
        let missing = self.answered.missing(cx, rosters_needed(cx.roster).saturating_sub(1));
        match self.asked_at {
            None => self.ask(cx, missing),
            Some(at) if missing > 0 && cx.now > at + ASK_MORE_AFTER => {
                cx.tell(News::CheckArchives(at));
                self.ask(cx, missing);
            }
            Some(_) => {}
        }
        if missing > 0 {
            return cx.now < self.answered.began_at + QUEUE_WAIT;
        }
        let quorum_at = *self.quorum_at.get_or_insert(cx.now);
        // To give up on a witness costs the visitor a dial.
        let is_last = self.awaited(cx).all(|open| {
            cx.now
                > quorum_at + 3 * open.rtt.min(SILENCE).max(quorum_at - self.answered.began_at) + WITNESS_WAIT
        });
        let wait = if self.challenge.has_backlog { JOINING_WAIT } else { IDLE_JOINING_WAIT };
        let is_quorum_due = !self.is_quorum_sent && cx.is_due(quorum_at + wait);
        let is_telling_due = is_quorum_due || self.is_quorum_sent && cx.now >= self.next_telling;
        let mut silent = Vec::new();
        if !is_last && self.challenge.has_backlog && is_telling_due {
            self.next_telling = cx.now + TELLING_PAUSE;
            silent = self.untold_silent(cx, quorum_at - self.answered.began_at);
        }
        if is_last || is_quorum_due || !silent.is_empty() {
            self.is_quorum_sent = true;
            self.send_answers(cx, is_last);
        }
        if !silent.is_empty() {
            self.told_silent.extend(&silent);
            cx.send(self.visitor, &Message::WitnessesAreSilent(silent));
        }
        !is_last
    }

    /// The witnesses that are not likely to answer, and of which the visitor has not been told.
    fn untold_silent(&self, cx: &Cx, quorum_took: Duration) -> Vec<u32> {
        let mut silent = BTreeSet::from_iter(self.challenge.witnesses.iter().copied());
        // A dial to one that talks would cost the visitor a handshake.
        let may_answer = |open: &&Conn| {
            let asked_at = if open.is_being_checked() {
                open.checked_at.min(self.answered.began_at)
            } else {
                self.answered.began_at
            };
            let allowed = 3 * open.least_rtt.min(open.rtt).max(quorum_took) + WITNESS_SILENCE;
            cx.now <= asked_at.max(open.heard_at) + allowed
        };
        let hopeful = self.awaited(cx).filter(may_answer).map(|open| open.peer);
        for archive in hopeful.chain(self.answered.answers().keys().copied()).chain([cx.me()]) {
            silent.remove(&key_prefix(archive));
        }
        silent.into_iter().filter(|it| !self.told_silent.contains(it)).collect()
    }

    /// The connections to the witnesses that have yet to answer.
    fn awaited<'a>(&'a self, cx: &'a Cx) -> impl Iterator<Item = &'a Conn> {
        let awaited = self.answered.unanswered().filter(|&archive| self.challenge.names(archive));
        awaited.filter_map(|archive| cx.conns.get(cx.conns.to_archive(archive)?))
    }

    fn send_answers(&mut self, cx: &mut Cx, is_last: bool) {
        let Some(open) = cx.conns.get(self.visitor) else { return };
        let answers = std::mem::take(&mut self.unsent);
        let answers = answers.into_iter().map(|answer| answer.in_brief(&open.our_heads)).collect();
        cx.send(self.visitor, &Message::Answers { answers, is_last });
    }

    fn ask(&mut self, cx: &mut Cx, missing: usize) {
        let Some(visitor) = cx.conns.get(self.visitor) else { return };
        let witnesses = self.answered.unasked(cx).filter(|(_, open)| self.challenge.names(open.peer)).count();
        let rank = |open: &Conn| Some((!self.challenge.names(open.peer), usual_rank(cx, visitor.peer, open)));
        self.asked_at = Some(cx.now);
        // There is a spare for each, since any may have failed unnoticed.
        for to in self.answered.choose(cx, witnesses.max(2 * missing), rank) {
            cx.tell(News::Challenge { asker: self.visitor, to, nonce: self.nonce() });
        }
    }
}

impl Challenge {
    fn names(&self, archive: MachineId) -> bool {
        self.witnesses.binary_search(&key_prefix(archive)).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kit::{ARCHIVES, GATEWAYS, Kit, id, signer};

    #[test]
    fn a_visitor_hears_with_the_first_answers_of_a_witness_that_is_out_of_reach() {
        let (mut kit, nonce) = (Kit::new(ARCHIVES[0]), Nonce([1; 16]));
        ARCHIVES[2..].iter().for_each(|name| _ = kit.connect(name));
        let witnesses = ARCHIVES.iter().map(|name| key_prefix(id(name))).collect();
        let visitor = kit.connect(GATEWAYS[0]);
        let mut gathering =
            Gathering::new(&kit.cx(), visitor, Challenge { nonce, witnesses, has_backlog: true });
        gathering.advance(&mut kit.cx());
        for name in &ARCHIVES[3..] {
            let answer = Answer::sign(&signer(name), nonce, kit.roster.heads(), None);
            gathering.on_answer(&kit.cx(), answer);
        }
        gathering.advance(&mut kit.cx());
        kit.advance(JOINING_WAIT);
        assert!(gathering.advance(&mut kit.cx()), "one answer is still awaited");
        let sent = kit.sent(visitor);
        let [Message::Answers { .. }, Message::WitnessesAreSilent(named)] = &sent[..] else {
            panic!("{sent:?}")
        };
        assert_eq!(*named, [key_prefix(id(ARCHIVES[1]))]);
    }

    #[test]
    fn a_visitor_hears_early_of_a_witness_that_is_silent_and_not_of_one_that_is_only_late() {
        for is_talking in [false, true] {
            let (mut kit, nonce) = (Kit::new(ARCHIVES[0]), Nonce([1; 16]));
            let conns = Vec::from_iter(ARCHIVES[1..].iter().map(|name| kit.connect(name)));
            let witnesses = ARCHIVES[1..].iter().map(|name| key_prefix(id(name))).collect();
            let (visitor, challenge) =
                (kit.connect(GATEWAYS[0]), Challenge { nonce, witnesses, has_backlog: true });
            let mut gathering = Gathering::new(&kit.cx(), visitor, challenge);
            gathering.advance(&mut kit.cx());
            for name in &ARCHIVES[2..] {
                let answer = Answer::sign(&signer(name), nonce, kit.roster.heads(), None);
                gathering.on_answer(&kit.cx(), answer);
            }
            while gathering.advance(&mut kit.cx()) {
                kit.advance(Duration::from_millis(100));
                if is_talking {
                    kit.conns.get_mut(conns[0]).unwrap().heard_at = kit.now;
                }
            }
            let sent = kit.sent(visitor);
            assert!(matches!(sent.last(), Some(Message::Answers { is_last: true, .. })));
            let named = sent
                .into_iter()
                .flat_map(|it| if let Message::WitnessesAreSilent(named) = it { named } else { vec![] });
            assert_eq!(
                Vec::from_iter(named),
                Vec::from_iter((!is_talking).then(|| key_prefix(id(ARCHIVES[1]))))
            );
        }
    }
}
