//! Asking archives. `answer` is their side.
//!
//! An analyst cannot dial an archive that has no address. So another archive passes its queries on.
//! The analyst checks batches, capsules and bytes itself, and need not trust that one with them. Nor need it
//! take that one's word for what the other holds: that comes signed, over a nonce.

mod answer;

use std::collections::BTreeMap;
use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::{BatchRef, MachineId};

pub(crate) use self::answer::{Responder, View};
use crate::cx::Cx;
use crate::follower::{Follower, unheard_archives};
use crate::limits::{
    FIRST_WORD, FRAME_BYTES, PASSED_ON_QUERIES, QUERY_SILENCE, QUERY_TIMEOUT, SLOWEST_REPLY_RATE,
};
use crate::news::News;
use crate::refusal::Handled;
use crate::statement::prefix;
use crate::wire::{Message, Query, Reply};
use crate::{Action, ConnId, Nonce, Now, QueryId, Refusal};

/// Our queries that await a reply.
#[derive(Default)]
pub(crate) struct Queries {
    open: BTreeMap<u64, Open>,
    /// How many of those each connection has, if any.
    open_by_conn: BTreeMap<ConnId, usize>,
    /// How many replies each connection has brought in about the last second.
    replies: BTreeMap<ConnId, usize>,
}

struct Open {
    conn: ConnId,
    asker: Asker,
    at: Now,
    /// How many bytes its connection had brought by then.
    received_before: u64,
    /// If it is about runs, and is being passed on: who must sign the reply, and over what.
    challenge: Option<(MachineId, Nonce)>,
    /// The archive that it is being passed on to.
    beyond: Option<MachineId>,
}

/// Who gets the reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Asker {
    Driver,
    Audit(MachineId),
    Preview(MachineId),
    Comparison(MachineId),
    Ancestry {
        producer: MachineId,
        archive: MachineId,
    },
    Salvage,
    /// This archive, for the keys of what a producer has sent again.
    Keys,
    /// An analyst whose query we passed on, and its own number for that.
    Analyst(ConnId, u64),
}

impl Queries {
    fn on(&self, conn: ConnId) -> usize {
        self.open_by_conn.get(&conn).copied().unwrap_or(0)
    }

    /// About how long a new query would wait, in thousandths of a second. So each archive is asked as much as it answers.
    fn wait_on(&self, conn: ConnId) -> usize {
        self.on(conn) * 1000 / (self.replies.get(&conn).unwrap_or(&0) + 4)
    }

    fn passed_on_for(&self, conn: ConnId) -> usize {
        self.open
            .values()
            .filter(|open| matches!(open.asker, Asker::Analyst(asker, _) if asker == conn))
            .count()
    }

    /// The archives to ask about a batch, or about anything, best first.
    pub fn sources(&self, cx: &mut Cx, follower: &Follower, batch: Option<&BatchRef>) -> Vec<MachineId> {
        let turn = cx.random_below(u64::MAX);
        let mut indirect = unheard_archives(cx);
        indirect.retain(|&archive| batch.is_some() && Self::has_go_between(cx, follower, archive));
        let greeted = cx.conns.archives().filter(|(_, conn)| conn.their_heads.is_some());
        let lacks = |archive| batch.is_some_and(|batch| !follower.claims().covers(archive, batch));
        let mut ranked: Vec<_> = greeted
            .map(|(id, conn)| {
                let shuffled = prefix(conn.peer.as_bytes()) ^ turn;
                let rank = (
                    follower.claims().is_last_choice(cx, conn),
                    self.wait_on(id),
                    conn.rtt.as_millis() / 50,
                    shuffled,
                );
                (lacks(conn.peer), false, rank, conn.peer)
            })
            .collect();
        ranked
            .extend(indirect.into_iter().map(|archive| (lacks(archive), true, Default::default(), archive)));
        ranked.sort_unstable();
        ranked.into_iter().map(|(.., archive)| archive).collect()
    }

    /// The archives that owe this laptop a word, each with how much later it is than a healthy one would be.
    /// None counts unless another has spoken since it was asked, for the fault may be our own line's.
    pub fn silences(&self, cx: &Cx) -> BTreeMap<MachineId, Duration> {
        let direct = cx.conns.archives().filter(|(_, conn)| conn.is_overdue(cx.now));
        let direct = direct.map(|(_, conn)| (conn.peer, conn.asked_at.get(), conn.first_word_time()));
        // The oldest comes last, and so stands.
        let passed_on = self.open.values().rev().filter_map(|open| {
            let archive = open.beyond.filter(|&it| cx.conns.to_archive(it).is_none())?;
            Some((archive, open.at, 2 * cx.conns.get(open.conn)?.first_word_time()))
        });
        let owing = Vec::from_iter(direct.chain(passed_on));
        if owing.is_empty() {
            return BTreeMap::new();
        }
        let last_word = cx.conns.archives().map(|(_, conn)| conn.heard_at).max().unwrap_or_default();
        let on_our_line = FIRST_WORD + cx.conns.shared_rtt(cx.role, cx.now);
        let late_by = |(archive, asked_at, allowed): (_, Now, Duration)| {
            let late = cx.now.checked_sub(asked_at + allowed.max(on_our_line))?;
            (last_word > asked_at).then_some((archive, late))
        };
        owing.into_iter().filter_map(late_by).collect()
    }

    /// Asks an archive, through another if need be. [`Action::Reply`] always follows.
    pub fn ask(&mut self, cx: &mut Cx, follower: &Follower, archive: MachineId, mut query: Query) -> QueryId {
        if let Some(conn) = cx.conns.to_archive(archive) {
            return self.put(cx, conn, Asker::Driver, query);
        }
        let Some(conn) = self.go_between(cx, follower, archive) else {
            let query = QueryId(cx.next_number());
            cx.act(Action::Reply { query, reply: None });
            return query;
        };
        let challenge = match &mut query {
            Query::Runs(_, nonce) => Some((archive, *nonce.insert(cx.nonce()))),
            _ => None,
        };
        let number = self.begin(cx, conn, Asker::Driver, challenge);
        self.open.entry(number).and_modify(|open| open.beyond = Some(archive));
        cx.send(conn, &Message::PassOn { number, archive, query });
        QueryId(number)
    }

    /// Whether there is any [`go_between`](Self::go_between). Each query asks that of every archive, so it ranks none.
    pub fn has_go_between(cx: &Cx, follower: &Follower, archive: MachineId) -> bool {
        cx.role == Role::Analyst && !follower.go_betweens_to(cx, archive).is_empty()
    }

    /// The best connection over which an analyst can have a query passed on to an archive.
    pub fn go_between(&self, cx: &Cx, follower: &Follower, archive: MachineId) -> Option<ConnId> {
        if cx.role != Role::Analyst {
            return None;
        }
        let is_last_choice =
            |conn| cx.conns.get(conn).is_none_or(|it| follower.claims().is_last_choice(cx, it));
        follower
            .go_betweens_to(cx, archive)
            .into_iter()
            .min_by_key(|&conn| (is_last_choice(conn), self.on(conn)))
    }

    pub fn put(&mut self, cx: &mut Cx, conn: ConnId, asker: Asker, query: Query) -> QueryId {
        let number = self.begin(cx, conn, asker, None);
        cx.send(conn, &Message::Query { number, query });
        QueryId(number)
    }

    fn begin(
        &mut self,
        cx: &mut Cx,
        conn: ConnId,
        asker: Asker,
        challenge: Option<(MachineId, Nonce)>,
    ) -> u64 {
        if let Asker::Audit(_) = asker {
            // An audit has no timeout here. One that the auditor has given up makes way for the next.
            let given_up = self.open.iter().find(|(_, open)| open.asker == asker).map(|(&number, _)| number);
            given_up.and_then(|number| self.take(number));
        }
        let number = cx.next_number();
        let received_before = cx.conns.get(conn).map_or(0, |open| open.received_bytes);
        self.open.insert(number, Open { conn, asker, at: cx.now, received_before, challenge, beyond: None });
        *self.open_by_conn.entry(conn).or_default() += 1;
        number
    }

    fn take(&mut self, number: u64) -> Option<Open> {
        let open = self.open.remove(&number)?;
        match self.on(open.conn) - 1 {
            0 => self.open_by_conn.remove(&open.conn),
            left => self.open_by_conn.insert(open.conn, left),
        };
        Some(open)
    }

    pub fn on_pass_on(
        &mut self,
        cx: &mut Cx,
        conn: ConnId,
        number: u64,
        archive: MachineId,
        query: Query,
    ) -> Handled {
        // The archive would hang up on us for a query that it refuses.
        if !answer::may_ask(Role::Archive, &query) {
            return Err(Refusal::TooMuch);
        }
        match cx.conns.to_archive(archive) {
            Some(to) if self.passed_on_for(conn) < PASSED_ON_QUERIES => {
                self.put(cx, to, Asker::Analyst(conn, number), query);
            }
            _ => cx.send(conn, &Message::Reply { number, reply: Reply::Unreached }),
        }
        Ok(())
    }

    pub fn awaits_reply(&self, conn: ConnId, number: u64) -> bool {
        self.open.get(&number).is_some_and(|open| open.conn == conn)
    }

    pub fn on_reply(&mut self, cx: &mut Cx, conn: ConnId, number: u64, reply: Reply) {
        let Some(open) = self.open.get(&number).filter(|open| open.conn == conn) else { return };
        *self.replies.entry(conn).or_default() += 1;
        if open.challenge.is_some_and(|(archive, nonce)| !is_signed_by(cx, &reply, archive, nonce)) {
            // The next attempt goes through another archive.
            cx.penalise(conn);
            return self.end(cx, number, None);
        }
        self.end(cx, number, Some(reply).filter(|reply| !matches!(reply, Reply::Unreached)));
    }

    pub fn on_closed(&mut self, cx: &mut Cx, conn: ConnId) {
        let failed = self.open.iter().filter(|(_, open)| open.conn == conn).map(|(&number, _)| number);
        for number in Vec::from_iter(failed) {
            self.end(cx, number, None);
        }
    }

    pub fn expire(&mut self, cx: &mut Cx) {
        self.replies.values_mut().for_each(|replies| *replies = *replies * 3 / 4);
        self.replies.retain(|_, replies| *replies > 0);
        let shared_rtt = cx.conns.shared_rtt(cx.role, cx.now);
        let is_late = |open: &Open| {
            let Some(conn) = cx.conns.get(open.conn) else { return true };
            let is_silent =
                cx.now > open.at.max(conn.heard_at) + QUERY_SILENCE + 3 * conn.rtt.max(shared_rtt);
            let received_bytes = (conn.received_bytes - open.received_before).min(FRAME_BYTES as u64);
            let deadline = open.at + QUERY_TIMEOUT + Duration::from_secs(received_bytes) / SLOWEST_REPLY_RATE;
            !matches!(open.asker, Asker::Audit(_)) && (is_silent || cx.now > deadline)
        };
        let late: Vec<_> =
            self.open.iter().filter(|(_, open)| is_late(open)).map(|(&n, open)| (n, open.conn)).collect();
        for (number, conn) in late {
            cx.penalise(conn);
            self.end(cx, number, None);
        }
    }

    fn end(&mut self, cx: &mut Cx, number: u64, reply: Option<Reply>) {
        match self.take(number).map(|open| open.asker) {
            Some(Asker::Driver) => cx.act(Action::Reply { query: QueryId(number), reply }),
            Some(Asker::Audit(archive)) => cx.tell(News::AuditReply(archive, reply)),
            Some(Asker::Preview(archive)) => cx.tell(News::PreviewReply(archive, reply)),
            Some(Asker::Comparison(archive)) => cx.tell(News::ComparisonReply(archive, reply)),
            Some(Asker::Ancestry { producer, archive }) => {
                cx.tell(News::AncestryReply { producer, archive, reply })
            }
            Some(Asker::Salvage) => cx.tell(News::SalvageReply(reply)),
            Some(Asker::Keys) => cx.tell(News::KeysReply(reply)),
            Some(Asker::Analyst(conn, number)) => {
                cx.send(conn, &Message::Reply { number, reply: reply.unwrap_or(Reply::Unreached) });
            }
            None => {}
        }
    }
}

/// What an archive signs of a reply about runs.
fn digest_of(reply: &Reply) -> Option<[u8; 32]> {
    let Reply::Runs { runs, is_indexing, signed: _, unkeyed } = reply else { return None };
    let bytes = minicbor::to_vec((runs, is_indexing, unkeyed)).expect("a Vec takes any write");
    Some(blake3::derive_key("blindmesh 2 runs", &bytes))
}

/// Whether a reply about runs is this archive's own answer to this nonce. Unless we know its roster too, it may
/// have producers that we did not ask about.
fn is_signed_by(cx: &Cx, reply: &Reply, archive: MachineId, nonce: Nonce) -> bool {
    let Reply::Runs { signed: Some(answer), .. } = reply else { return false };
    (answer.signer, answer.nonce, answer.list) == (archive, nonce, digest_of(reply))
        && answer.is_signed(cx.roster.mesh())
        && cx.roster.knows(&answer.heads)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kit::{ADMIN, ARCHIVES, Kit, id};

    #[test]
    fn a_go_between_can_change_nothing_in_a_reply_about_runs() {
        let (mut kit, mut archive) = (Kit::new(ADMIN), Kit::new(ARCHIVES[0]));
        let nonce = kit.cx().nonce();
        let run = blindmesh_store::Run {
            start: 0,
            end: 1,
            base: None,
            tip: blindmesh_seal::BatchId::from_bytes([0; 32]),
        };
        let reply = |kind, signed| Reply::Runs {
            runs: Vec::from_iter(
                (kind == 2).then(|| crate::wire::ProducerRuns { producer: id(ADMIN), runs: vec![run] }),
            ),
            is_indexing: kind == 3,
            signed,
            unkeyed: (kind == 1).then(|| vec![(id(ADMIN), run)]),
        };
        for sent in 0..4 {
            let cx = archive.cx();
            let answer =
                crate::Answer::sign(cx.signer, nonce, cx.roster.heads(), digest_of(&reply(sent, None)));
            for passed_on in 0..4 {
                let reply = reply(passed_on, Some(Box::new(answer.clone())));
                assert_eq!(is_signed_by(&kit.cx(), &reply, id(ARCHIVES[0]), nonce), sent == passed_on);
            }
        }
    }

    #[test]
    fn a_query_gets_one_reply_whether_its_archive_answers_falls_silent_or_hangs_up() {
        let (mut kit, mut queries, follower) = (Kit::new(ADMIN), Queries::default(), Follower::default());
        let conns = [0, 1, 2].map(|n| kit.connect(ARCHIVES[n]));
        let asked =
            [0, 1, 2].map(|n| queries.ask(&mut kit.cx(), &follower, id(ARCHIVES[n]), Query::Due(None)));
        queries.on_reply(&mut kit.cx(), conns[0], asked[1].0, Reply::Missing);
        queries.on_reply(&mut kit.cx(), conns[0], asked[0].0, Reply::Behind);
        queries.on_closed(&mut kit.cx(), conns[1]);
        kit.advance(2 * QUERY_SILENCE);
        queries.expire(&mut kit.cx());
        queries.on_closed(&mut kit.cx(), conns[2]);

        let replies = kit.take_actions(|action| matches!(action, Action::Reply { .. }));
        let replies = replies.iter().map(|action| match action {
            Action::Reply { query, reply } => (*query, reply.is_some()),
            _ => unreachable!(),
        });
        assert!(replies.eq(asked.into_iter().zip([true, false, false])));
    }

    #[test]
    fn a_laptop_gives_an_archive_that_was_quick_as_long_as_most_take_on_its_line() {
        for (slow_archives, is_given_up) in [(ARCHIVES.len() - 1, false), (1, true)] {
            let (mut kit, mut queries) = (Kit::new(ADMIN), Queries::default());
            let conns = ARCHIVES.map(|archive| kit.connect(archive));
            for (place, &conn) in conns.iter().rev().enumerate() {
                kit.conns.note_rtt(conn, if place < slow_archives { QUERY_SILENCE } else { Duration::ZERO });
            }
            queries.put(&mut kit.cx(), conns[0], Asker::Driver, Query::Due(None));
            kit.advance(3 * QUERY_SILENCE);
            queries.expire(&mut kit.cx());
            assert_eq!(queries.open.is_empty(), is_given_up);
        }
    }

    #[test]
    fn an_archive_is_silent_once_another_has_spoken_since_it_was_asked_and_until_it_speaks() {
        let (mut kit, mut queries) = (Kit::new(ADMIN), Queries::default());
        let [asked, other] = [0, 1].map(|n| kit.connect(ARCHIVES[n]));
        kit.advance(QUERY_SILENCE);
        queries.put(&mut kit.cx(), asked, Asker::Driver, Query::Due(None));
        kit.advance(QUERY_SILENCE);
        assert!(queries.silences(&kit.cx()).is_empty());
        kit.conns.get_mut(other).unwrap().heard_at = kit.now;
        assert!(queries.silences(&kit.cx()).into_keys().eq([id(ARCHIVES[0])]));
        kit.conns.get_mut(asked).unwrap().heard_at = kit.now;
        assert!(queries.silences(&kit.cx()).is_empty());
    }

    #[test]
    fn a_query_lasts_while_its_reply_is_arriving_and_not_while_it_only_drips() {
        for (bytes_per_s, is_given_up) in [(4_000, false), (10, true)] {
            let (mut kit, mut queries) = (Kit::new(ADMIN), Queries::default());
            let conn = kit.connect(ARCHIVES[0]);
            queries.put(&mut kit.cx(), conn, Asker::Driver, Query::Due(None));
            for _ in 0..2 * QUERY_TIMEOUT.as_secs() {
                kit.advance(Duration::from_secs(1));
                let open = kit.conns.get_mut(conn).unwrap();
                (open.heard_at, open.received_bytes) = (kit.now, open.received_bytes + bytes_per_s);
                queries.expire(&mut kit.cx());
            }
            assert_eq!(queries.open.is_empty(), is_given_up);
        }
    }
}
