//! Asking other archives for their signatures: who has been asked, who has answered, and when to ask more.
//!
//! Each user has its own question, its own ranking and its own patience. An archive is asked once on each connection until it
//! has answered, so one that comes back is asked again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindmesh_seal::MachineId;

use crate::cx::Cx;
use crate::peers::{Conn, affinity};
use crate::{ConnId, Now};

pub(crate) struct Collector<T> {
    pub began_at: Now,
    asked: BTreeMap<ConnId, MachineId>,
    /// Those on which an answer is still counted on.
    pending: BTreeSet<ConnId>,
    /// When those are taken to be slow.
    late_at: Option<Now>,
    /// Ours may be among them.
    answers: BTreeMap<MachineId, T>,
}

/// The usual ranking, lowest first. It spreads the members' questions over the archives that have been answering.
pub(crate) fn usual_rank(cx: &Cx, member: MachineId, open: &Conn) -> impl Ord + use<> {
    (cx.conns.is_unreliable(open, cx.now), affinity(member, open.peer))
}

impl<T> Collector<T> {
    pub fn new(now: Now) -> Self {
        let (asked, pending, answers) = Default::default();
        Self { began_at: now, asked, pending, late_at: None, answers }
    }

    pub fn unasked<'a>(&self, cx: &Cx<'a>) -> impl Iterator<Item = (ConnId, &'a Conn)> {
        let is_new =
            |conn, open: &Conn| !self.asked.contains_key(&conn) && !self.answers.contains_key(&open.peer);
        cx.conns.archives().filter(move |&(conn, open)| is_new(conn, open))
    }

    /// The connections on which to ask now: at most `count`, the lowest ranks first. One that has no rank is not asked.
    #[must_use]
    pub fn choose<R: Ord>(
        &mut self,
        cx: &Cx,
        count: usize,
        rank: impl Fn(&Conn) -> Option<R>,
    ) -> Vec<ConnId> {
        let ranked =
            BTreeSet::from_iter(self.unasked(cx).filter_map(|(conn, open)| Some((rank(open)?, conn))));
        ranked
            .into_iter()
            .take(count)
            .map(|(_, conn)| conn)
            .inspect(|&conn| self.note_asked(cx, conn))
            .collect()
    }

    /// For a user that has chosen by itself.
    pub fn note_asked(&mut self, cx: &Cx, conn: ConnId) {
        self.asked.extend(cx.conns.get(conn).map(|open| (conn, open.peer)));
        self.pending.insert(conn);
    }

    /// Gives all that have not answered another turn.
    pub fn forget_asking(&mut self) {
        self.asked.clear();
    }

    pub fn has_asked_any(&self) -> bool {
        !self.asked.is_empty()
    }

    /// The archives that have been asked, and have given no answer that counts.
    pub fn unanswered(&self) -> impl Iterator<Item = MachineId> {
        self.asked.values().copied().filter(|archive| !self.answers.contains_key(archive))
    }

    /// An archive has replied, with or without a signature, or its connection has closed. False if we were not waiting for it.
    pub fn stop_waiting_for(&mut self, conn: ConnId) -> bool {
        self.pending.remove(&conn)
    }

    pub fn is_waiting_for(&self, conn: ConnId) -> bool {
        self.pending.contains(&conn)
    }

    pub fn pending(&self) -> usize {
        self.pending.len()
    }

    /// An archive's first answer stands. Says whether this is that.
    pub fn add(&mut self, archive: MachineId, answer: T) -> bool {
        let is_first = !self.answers.contains_key(&archive);
        self.answers.entry(archive).or_insert(answer);
        is_first
    }

    pub fn answers(&self) -> &BTreeMap<MachineId, T> {
        &self.answers
    }

    /// How many more answers of other archives it takes to have `wanted` of them.
    pub fn missing(&self, cx: &Cx, wanted: usize) -> usize {
        wanted.saturating_sub(self.answers.len() - usize::from(self.answers.contains_key(&cx.me())))
    }

    /// Allows this long before [`Self::is_late`].
    pub fn allow(&mut self, cx: &mut Cx, time: Duration) {
        self.late_at = Some(cx.now + time);
        cx.wake_by(cx.now + time);
    }

    /// Whether the time that was allowed has run out. It says so once.
    pub fn is_late(&mut self, cx: &mut Cx) -> bool {
        self.late_at.take_if(|at| cx.is_due(*at)).is_some()
    }

    /// The same, or no time is allowed yet, as before the first question.
    pub fn is_due(&mut self, cx: &mut Cx) -> bool {
        self.late_at.is_none() || self.is_late(cx)
    }

    pub fn age(&self, now: Now) -> Duration {
        now - self.began_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kit::{ARCHIVES, Kit, id};

    #[test]
    fn an_archive_is_asked_again_only_on_a_new_connection_and_only_until_it_has_answered() {
        let (mut kit, mut collector) = (Kit::new(ARCHIVES[0]), Collector::new(Now::ZERO));
        let conns = [1, 2, 3].map(|number| kit.connect(ARCHIVES[number]));
        let rank = |open: &Conn| (open.peer != id(ARCHIVES[3])).then_some(open.peer != id(ARCHIVES[2]));
        let chosen = [1, 5, 5].map(|count| collector.choose(&kit.cx(), count, rank));
        assert_eq!(chosen, [vec![conns[1]], vec![conns[0]], vec![]]);

        assert_eq!([0, 1, 1].map(|number| collector.add(id(ARCHIVES[number]), ())), [true, true, false]);
        assert_eq!(collector.missing(&kit.cx(), 2), 1);
        let again = [1, 2].map(|number| kit.connect(ARCHIVES[number]));
        assert_eq!(collector.choose(&kit.cx(), 5, rank), again[1..]);
    }
}
