//! Hearing archives through another archive: signed answers to a fresh nonce.
//!
//! A publisher needs them to catch up over its one connection. An archive or an analyst needs them for
//! the heartbeats, and with them the have-lists, of archives that it cannot reach.

use std::collections::BTreeMap;

use blindmesh_seal::MachineId;

use crate::cx::cx;
use crate::limits::{CHALLENGES_PER_ARCHIVE, LIVE_FOR, RELAYED_CHALLENGES};
use crate::refusal::Handled;
use crate::wire::Message;
use crate::{Answer, ConnId, Engine, Nonce, Now, Refusal};

#[derive(Default)]
pub(crate) struct Challenges {
    /// Challenges that we passed on: where the answers go, and since when.
    relayed: BTreeMap<Nonce, (ConnId, Now)>,
    /// How many we have passed on for each machine lately, and since when.
    spent: BTreeMap<MachineId, (usize, Now)>,
}

impl Engine {
    pub(crate) fn on_challenge(&mut self, conn: ConnId, nonce: Nonce, with_list: bool) -> Handled {
        let list = with_list.then(|| self.follower.announced_digest(cx!(self)));
        self.send(conn, &Message::Answer(Answer::sign(&self.signer, nonce, self.roster.heads(), list)));
        Ok(())
    }

    /// Challenges an archive on behalf of whoever is at `asker`.
    pub(crate) fn pass_on_challenge(&mut self, asker: ConnId, to: ConnId, nonce: Nonce, with_list: bool) {
        // Each machine has a share, or one could use up the table and leave every gateway unanswered.
        let share = CHALLENGES_PER_ARCHIVE * self.roster.archives().len();
        let Some(open) = self.conns.get(asker) else { return };
        let (spent, _) = self.challenges.spent.entry(open.peer).or_insert((0, self.now));
        if *spent < share && self.challenges.relayed.len() < RELAYED_CHALLENGES {
            *spent += 1;
            self.challenges.relayed.entry(nonce).or_insert((asker, self.now));
            self.send(to, &Message::Challenge { nonce, with_list });
        }
    }

    pub(crate) fn on_probe(&mut self, conn: ConnId, nonce: Nonce, archive: MachineId) -> Handled {
        if let Some(to) = self.conns.to_archive(archive) {
            self.pass_on_challenge(conn, to, nonce, true);
        }
        Ok(())
    }

    pub(crate) fn on_answer(&mut self, conn: ConnId, answer: Answer) -> Handled {
        if !answer.is_signed(self.roster.mesh()) {
            return Err(Refusal::BadStatement);
        }
        if self.follower.has_probed(answer.nonce) {
            self.follower.on_answer(cx!(self), conn, answer);
        } else if let Some(&(asker, _)) = self.challenges.relayed.get(&answer.nonce) {
            if answer.signer == self.conns[conn].peer && self.conns.get(asker).is_some() {
                self.pass_back_answer(asker, answer);
            }
        } else {
            self.publisher.on_answer(cx!(self), conn, &answer);
        }
        Ok(())
    }

    fn pass_back_answer(&mut self, asker: ConnId, answer: Answer) {
        if answer.list.is_none() {
            return self.holder.on_answer(crate::cx::cx!(self), asker, answer);
        }
        self.follower.pass_on_heartbeat(cx!(self), asker, answer);
    }

    pub(crate) fn expire_challenges(&mut self) {
        let now = self.now;
        let is_awaited = |nonce, asker| self.holder.awaits_answers(asker, nonce);
        let relayed = &mut self.challenges.relayed;
        relayed.retain(|&nonce, &mut (asker, since)| now < since + LIVE_FOR || is_awaited(nonce, asker));
        self.challenges.spent.retain(|_, (_, since)| now < *since + LIVE_FOR);
    }
}
