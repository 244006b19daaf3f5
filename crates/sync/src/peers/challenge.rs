//! Hearing archives through another archive: signed answers to a fresh nonce.
//!
//! A publisher needs them to catch up over its one connection. An archive or an analyst needs them for
//! the heartbeats, and with them the have-lists, of archives that it cannot reach.

use std::collections::BTreeMap;
use std::time::Duration;

use blindmesh_seal::MachineId;

use crate::copies::HaveList;
use crate::limits::{CHALLENGES_PER_ARCHIVE, HEARTBEAT, LIVE_FOR, MIRRORED_RUNS, RELAYED_CHALLENGES};
use crate::refusal::Handled;
use crate::wire::{Message, ProducerRuns};
use crate::{Answer, ConnId, Engine, Nonce, Now, Refusal};

/// How long a direct dial gets before we try going round, and how soon we try again.
const PROBE_RETRY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Challenges {
    /// Challenges that we passed on: where the answers go, and since when.
    relayed: BTreeMap<Nonce, (ConnId, Now)>,
    /// How many we have passed on for each machine lately, and since when.
    spent: BTreeMap<MachineId, (usize, Now)>,
    /// Our own probes: of whom, and when.
    probes: BTreeMap<Nonce, (MachineId, Now)>,
    next_probe: BTreeMap<MachineId, Now>,
    /// Who relayed each archive's last heartbeat, and so can send its list as changes.
    relays: BTreeMap<MachineId, ConnId>,
}

/// Third archives' have-lists as they stand on one connection, so that only changes travel.
#[derive(Default)]
pub(crate) struct Mirrors {
    sent: BTreeMap<MachineId, HaveList>,
    /// Only of those that we probed through this peer, or it could hand us a full list for every archive.
    received: BTreeMap<MachineId, HaveList>,
}

impl Engine {
    pub(crate) fn on_challenge(&mut self, conn: ConnId, nonce: Nonce, with_list: bool) -> Handled {
        let list = with_list.then(|| {
            self.announce();
            self.claims.list_of(self.me()).map(HaveList::digest).unwrap_or_default()
        });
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
        if let Some(&(archive, asked_at)) = self.challenges.probes.get(&answer.nonce) {
            if archive == answer.signer {
                self.on_relayed_heartbeat(conn, answer, asked_at);
            }
        } else if let Some(&(asker, _)) = self.challenges.relayed.get(&answer.nonce) {
            if answer.signer == self.conns[conn].peer && self.conns.get(asker).is_some() {
                self.pass_back_answer(asker, answer);
            }
        } else {
            self.on_session_answer(conn, answer);
        }
        Ok(())
    }

    fn pass_back_answer(&mut self, asker: ConnId, answer: Answer) {
        if answer.list.is_none() {
            return self.holder.on_answer(crate::cx::cx!(self), asker, answer);
        }
        let Some(list) = self.claims.list_of(answer.signer).cloned() else { return };
        let before = self.conns[asker].mirrors.sent.insert(answer.signer, list.clone());
        let changes = list.changes_since(before.as_ref().unwrap_or(&HaveList::default()));
        self.send_have(&[asker], changes, before.is_none(), Some(answer.signer));
        self.send(asker, &Message::Answer(answer));
    }

    /// A relayed list counts for nothing until its owner's signed heartbeat names it.
    pub(crate) fn on_mirrored_have(
        &mut self,
        conn: ConnId,
        of: MachineId,
        changes: Vec<ProducerRuns>,
        fresh: bool,
    ) {
        let received = &mut self.conns[conn].mirrors.received;
        if let Some(list) = received.get_mut(&of) {
            list.apply(changes, fresh);
            if received.values().map(HaveList::total_runs).sum::<usize>() > MIRRORED_RUNS {
                received.remove(&of);
            }
        }
    }

    fn on_relayed_heartbeat(&mut self, conn: ConnId, answer: Answer, asked_at: Now) {
        let archive = answer.signer;
        self.challenges.probes.remove(&answer.nonce);
        self.count_towards_quorum(archive, answer.heads);
        let list = self.conns[conn].mirrors.received.get(&archive);
        let Some(list) = list.filter(|list| Some(list.digest()) == answer.list) else { return };
        if self.conns.to_archive(archive).is_none() {
            let changes = list.changes_since(&HaveList::default());
            self.take_claims(archive, changes, true);
            self.claims.heartbeat(archive, asked_at, false);
            self.challenges.relays.insert(archive, conn);
            self.challenges.next_probe.insert(archive, asked_at + HEARTBEAT);
            self.refresh_liveness();
            self.wake_by(self.now);
        }
    }

    pub(super) fn probe_unheard_archives(&mut self) {
        let now = self.now;
        let is_awaited = |nonce, asker| self.holder.awaits_answers(asker, nonce);
        let relayed = &mut self.challenges.relayed;
        relayed.retain(|&nonce, &mut (asker, since)| now < since + LIVE_FOR || is_awaited(nonce, asker));
        self.challenges.spent.retain(|_, (_, since)| now < *since + LIVE_FOR);
        self.challenges.probes.retain(|_, (_, since)| now < *since + LIVE_FOR);
        for archive in self.unheard_archives() {
            let first = if self.can_meet(archive) { self.started_at + PROBE_RETRY } else { now };
            if now >= *self.challenges.next_probe.entry(archive).or_insert(first) {
                self.probe(archive);
            }
        }
    }

    /// Whether one of the two has an address for the other to dial.
    pub(crate) fn can_meet(&self, archive: MachineId) -> bool {
        [archive, self.me()].iter().any(|&id| self.roster.machine(id).is_some_and(|it| it.address.is_some()))
    }

    /// The connected archives that may be able to reach this one.
    pub(crate) fn hearers_of(&self, archive: MachineId) -> impl Iterator<Item = ConnId> {
        self.conns
            .archives()
            .filter(move |(_, conn)| !conn.pulse.deaf_to.contains(&archive))
            .map(|(id, _)| id)
    }

    pub(crate) fn unheard_archives(&self) -> Vec<MachineId> {
        let others = self.roster.archives().map(|archive| archive.id).filter(|&id| id != self.me());
        others.filter(|&id| self.conns.to_archive(id).is_none()).collect()
    }

    /// Asks whoever relayed it last. If that fails, the next try is a random peer that can reach it.
    fn probe(&mut self, archive: MachineId) {
        let hearers: Vec<_> = self.hearers_of(archive).collect();
        let last = self.challenges.relays.remove(&archive).filter(|conn| hearers.contains(conn));
        let random = self.random_below(hearers.len() as u64) as usize;
        if let Some(through) = last.or(hearers.get(random).copied()) {
            let nonce = self.nonce();
            self.challenges.probes.insert(nonce, (archive, self.now));
            self.challenges.next_probe.insert(archive, self.now + PROBE_RETRY);
            self.conns[through].mirrors.received.entry(archive).or_default();
            self.send(through, &Message::Probe { nonce, archive });
        }
    }
}
