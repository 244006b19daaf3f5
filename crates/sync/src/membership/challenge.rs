//! Hearing archives through another archive: signed answers to a fresh nonce.
//!
//! A publisher needs them to catch up over its one connection. An archive or an analyst needs them for
//! the heartbeats, and with them the have-lists, of archives that it cannot reach.
//!
//! An answer costs a signature, so each machine has one challenge at a time with each archive. Its next
//! waits for that answer. Nothing is counted and nothing expires: an archive answers every challenge, or
//! its connection ends.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use blindmesh_seal::MachineId;

use crate::cx::Cx;
use crate::wire::Message;
use crate::{Answer, ConnId, Nonce};

/// The challenges that this archive puts to others, on behalf of those who cannot reach them.
#[derive(Default)]
pub(crate) struct Challenges {
    /// By the connection to the archive that is asked.
    archives: BTreeMap<ConnId, Queues>,
}

#[derive(Default)]
struct Queues {
    /// Each machine's challenges. The first has been sent.
    by_machine: BTreeMap<MachineId, VecDeque<Request>>,
    /// Those that have been sent, so that an answer finds its machine.
    sent: BTreeSet<(Question, MachineId)>,
}

#[derive(Clone, Copy)]
struct Request {
    asker: ConnId,
    question: Question,
    is_refilling: Option<bool>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Question {
    nonce: Nonce,
    with_list: bool,
}

impl Challenges {
    /// Challenges the archive at `to` on behalf of whoever is at `asker`.
    pub fn pass_on(&mut self, cx: &mut Cx, asker: ConnId, to: ConnId, nonce: Nonce, with_list: bool) {
        self.enqueue(cx, to, Request { asker, question: Question { nonce, with_list }, is_refilling: None });
    }

    fn enqueue(&mut self, cx: &mut Cx, to: ConnId, request @ Request { asker, question, .. }: Request) {
        let (Some(open), Some(_)) = (cx.conns.get(asker), cx.conns.get(to)) else { return };
        let queues = self.archives.entry(to).or_default();
        let queue = queues.by_machine.entry(open.peer).or_default();
        let sent = queue.pop_front();
        // An asker wants an answer only to its latest question of each kind. That bounds the queue.
        queue.retain(|old| {
            let is_superseded = old.asker == asker && old.question.with_list == question.with_list;
            !is_superseded && cx.conns.get(old.asker).is_some()
        });
        queue.push_back(request);
        match sent {
            Some(sent) => queue.push_front(sent),
            None => queues.send_first(cx, to, open.peer),
        }
    }

    pub fn on_probe(
        &mut self,
        cx: &mut Cx,
        asker: ConnId,
        nonce: Nonce,
        archive: MachineId,
        is_refilling: Option<bool>,
    ) {
        if let Some(to) = cx.conns.to_archive(archive) {
            self.enqueue(
                cx,
                to,
                Request { asker, question: Question { nonce, with_list: true }, is_refilling },
            );
        }
    }

    /// Takes an answer that came on `conn`, and says who is waiting for it. An archive may answer only for itself.
    pub fn on_answer(&mut self, cx: &mut Cx, conn: ConnId, answer: &Answer) -> Option<ConnId> {
        if cx.conns.get(conn)?.peer != answer.signer {
            return None;
        }
        let queues = self.archives.get_mut(&conn)?;
        let question = Question { nonce: answer.nonce, with_list: answer.list.is_some() };
        let &(asked, machine) = queues.sent.range((question, MachineId::from_bytes([0; 32]))..).next()?;
        if asked != question {
            return None;
        }
        queues.sent.remove(&(question, machine));
        let Request { asker, .. } = queues.by_machine.get_mut(&machine)?.pop_front()?;
        queues.send_first(cx, conn, machine);
        cx.conns.get(asker).map(|_| asker)
    }

    pub fn on_closed(&mut self, conn: ConnId) {
        self.archives.remove(&conn);
    }
}

impl Queues {
    fn send_first(&mut self, cx: &mut Cx, to: ConnId, machine: MachineId) {
        match self.by_machine.get(&machine).and_then(VecDeque::front) {
            Some(&Request { question: question @ Question { nonce, with_list }, is_refilling, .. }) => {
                self.sent.insert((question, machine));
                cx.send(to, &Message::Challenge { nonce, with_list, is_refilling });
            }
            None => {
                self.by_machine.remove(&machine);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kit::{ARCHIVES, GATEWAYS, Kit, signer};

    fn nonce(number: usize) -> Nonce {
        Nonce((number as u128).to_le_bytes())
    }

    fn answer(kit: &Kit, number: usize) -> Answer {
        Answer::sign(&signer(ARCHIVES[1]), nonce(number), kit.roster.heads(), None)
    }

    #[test]
    fn an_answer_goes_back_to_its_asker_once_and_only_from_its_signer() {
        let (mut kit, mut challenges) = (Kit::new(ARCHIVES[0]), Challenges::default());
        let [asker, asked, other] = [GATEWAYS[0], ARCHIVES[1], ARCHIVES[2]].map(|name| kit.connect(name));
        challenges.pass_on(&mut kit.cx(), asker, asked, nonce(0), false);
        challenges.pass_on(&mut kit.cx(), asker, other, nonce(0), false);
        let answer = answer(&kit, 0);
        assert_eq!(challenges.on_answer(&mut kit.cx(), other, &answer), None);
        assert_eq!(challenges.on_answer(&mut kit.cx(), asked, &answer), Some(asker));
        assert_eq!(challenges.on_answer(&mut kit.cx(), asked, &answer), None);
    }

    #[test]
    fn one_machine_cannot_use_up_the_challenges_of_another() {
        let (mut kit, mut challenges) = (Kit::new(ARCHIVES[0]), Challenges::default());
        let [greedy, honest, asked] = [GATEWAYS[0], GATEWAYS[1], ARCHIVES[1]].map(|name| kit.connect(name));
        (1..=65_536).for_each(|n| challenges.pass_on(&mut kit.cx(), greedy, asked, nonce(n), false));
        assert_eq!(kit.sent(asked).len(), 1);
        challenges.pass_on(&mut kit.cx(), honest, asked, nonce(0), false);
        assert_eq!(kit.sent(asked).len(), 1);
        assert_eq!(challenges.archives[&asked].by_machine.values().map(VecDeque::len).sum::<usize>(), 3);
    }

    #[test]
    fn challenges_that_had_to_wait_are_sent_in_turn() {
        let (mut kit, mut challenges) = (Kit::new(ARCHIVES[0]), Challenges::default());
        let [first, clone, asked] = [GATEWAYS[0], GATEWAYS[0], ARCHIVES[1]].map(|name| kit.connect(name));
        let askers = [first, clone, first];
        for (number, asker) in askers.into_iter().enumerate() {
            challenges.pass_on(&mut kit.cx(), asker, asked, nonce(number), false);
        }
        for (number, asker) in askers.into_iter().enumerate() {
            assert_eq!(kit.sent(asked).len(), 1);
            let answer = answer(&kit, number);
            assert_eq!(challenges.on_answer(&mut kit.cx(), asked, &answer), Some(asker));
        }
        assert!(challenges.archives[&asked].by_machine.is_empty());
    }
}
