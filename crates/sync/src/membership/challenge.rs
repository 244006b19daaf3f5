//! Hearing archives through another archive: signed answers to a fresh nonce.
//!
//! A publisher needs them to catch up over its one connection. An archive or an analyst needs them for
//! the heartbeats, and with them the have-lists, of archives that it cannot reach.

use std::collections::BTreeMap;

use blindmesh_seal::MachineId;

use crate::cx::Cx;
use crate::limits::{CHALLENGES_PER_ARCHIVE, LIVE_FOR, RELAYED_CHALLENGES};
use crate::wire::Message;
use crate::{Answer, ConnId, Nonce, Now};

/// The challenges that this archive has put to others, on behalf of those who cannot reach them.
#[derive(Default)]
pub(crate) struct Challenges {
    /// Challenges that we passed on: where the answers go, and since when.
    relayed: BTreeMap<Nonce, (ConnId, Now)>,
    /// How many we have passed on for each machine lately, and since when.
    spent: BTreeMap<MachineId, (usize, Now)>,
}

impl Challenges {
    /// Challenges the archive at `to` on behalf of whoever is at `asker`.
    pub fn pass_on(&mut self, cx: &mut Cx, asker: ConnId, to: ConnId, nonce: Nonce, with_list: bool) {
        // Each machine has a share, or one could use up the table and leave every gateway unanswered.
        let share = CHALLENGES_PER_ARCHIVE * cx.roster.archives().len();
        let Some(open) = cx.conns.get(asker) else { return };
        let (spent, _) = self.spent.entry(open.peer).or_insert((0, cx.now));
        if *spent < share && self.relayed.len() < RELAYED_CHALLENGES {
            *spent += 1;
            self.relayed.entry(nonce).or_insert((asker, cx.now));
            cx.send(to, &Message::Challenge { nonce, with_list });
        }
    }

    pub fn on_probe(&mut self, cx: &mut Cx, conn: ConnId, nonce: Nonce, archive: MachineId) {
        if let Some(to) = cx.conns.to_archive(archive) {
            self.pass_on(cx, conn, to, nonce, true);
        }
    }

    /// Who is waiting for an answer that came on `conn`. An archive may answer only for itself.
    pub fn asker(&self, cx: &Cx, conn: ConnId, answer: &Answer) -> Option<ConnId> {
        let &(asker, _) = self.relayed.get(&answer.nonce)?;
        (cx.conns.get(conn)?.peer == answer.signer && cx.conns.get(asker).is_some()).then_some(asker)
    }

    /// Forgets old challenges, but not those whose asker `is_waiting` in a queue.
    pub fn expire(&mut self, now: Now, is_waiting: impl Fn(ConnId, Nonce) -> bool) {
        self.relayed.retain(|&nonce, &mut (asker, since)| now < since + LIVE_FOR || is_waiting(asker, nonce));
        self.spent.retain(|_, (_, since)| now < *since + LIVE_FOR);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kit::{ARCHIVES, GATEWAYS, Kit, signer};

    fn nonce(number: usize) -> Nonce {
        Nonce((number as u128).to_le_bytes())
    }

    #[test]
    fn an_answer_goes_back_to_its_asker_only_from_its_signer() {
        let (mut kit, mut challenges) = (Kit::new(ARCHIVES[0]), Challenges::default());
        let [asker, asked, other] = [GATEWAYS[0], ARCHIVES[1], ARCHIVES[2]].map(|name| kit.connect(name));
        challenges.pass_on(&mut kit.cx(), asker, asked, nonce(0), false);
        let answer = Answer::sign(&signer(ARCHIVES[1]), nonce(0), kit.roster.heads(), None);
        assert_eq!(challenges.asker(&kit.cx(), asked, &answer), Some(asker));
        assert_eq!(challenges.asker(&kit.cx(), other, &answer), None);
        challenges.expire(LIVE_FOR, |_, _| false);
        assert_eq!(challenges.asker(&kit.cx(), asked, &answer), None);
    }

    #[test]
    fn one_machine_cannot_use_up_the_challenges_of_another() {
        let (mut kit, mut challenges) = (Kit::new(ARCHIVES[0]), Challenges::default());
        let [greedy, honest, asked] = [GATEWAYS[0], GATEWAYS[1], ARCHIVES[1]].map(|name| kit.connect(name));
        (0..RELAYED_CHALLENGES)
            .for_each(|n| challenges.pass_on(&mut kit.cx(), greedy, asked, nonce(n), false));
        assert_eq!(kit.sent(asked).len(), CHALLENGES_PER_ARCHIVE * ARCHIVES.len());
        challenges.pass_on(&mut kit.cx(), honest, asked, nonce(RELAYED_CHALLENGES), false);
        assert_eq!(kit.sent(asked).len(), 1);
    }
}
