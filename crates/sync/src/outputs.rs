//! What handlers have asked for, until the engine or its driver takes it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::chores::Chores;
use crate::limits::{ALL_BACKLOG_BYTES, BACKLOG_BYTES, BACKLOG_PAUSE_BYTES, BACKLOG_SPARING_BYTES};
use crate::news::News;
use crate::rush::SigningPace;
use crate::{Action, ConnId, Now, wire};

/// About what one packet carries.
const PACKET_BYTES: usize = 1_200;

#[derive(Default)]
pub(crate) struct Outputs {
    actions: VecDeque<Action>,
    news: VecDeque<News>,
    /// Each connection's unsent control messages.
    queues: BTreeMap<ConnId, Vec<u8>>,
    /// The connections that have an [`Action::Wake`] waiting.
    waking: BTreeSet<ConnId>,
    next_tick: Now,
    commit_due: Option<Now>,
    last_number: u64,
    pub signing: SigningPace,
    pub chores: Chores,
    /// The hash of what each part's file was last known to have.
    pub files: BTreeMap<&'static str, blake3::Hash>,
}

impl Outputs {
    pub fn act(&mut self, action: Action) {
        self.actions.push_back(action);
    }

    pub fn has_actions(&self) -> bool {
        !self.actions.is_empty()
    }

    pub fn next_action(&mut self) -> Option<Action> {
        let action = self.actions.pop_front()?;
        if let Action::Wake(conn) = action {
            self.waking.remove(&conn);
        }
        Some(action)
    }

    pub fn tell(&mut self, news: News) {
        self.news.push_back(news);
    }

    pub fn next_news(&mut self) -> Option<News> {
        self.news.pop_front()
    }

    pub fn wake(&mut self, conn: ConnId) {
        if self.waking.insert(conn) {
            self.act(Action::Wake(conn));
        }
    }

    /// A queue that is over its limit takes nothing more, and stays over until its connection is dropped.
    pub fn queue(&mut self, conn: ConnId, frame: &[u8]) {
        if !self.is_overflowing(conn) {
            self.queues.entry(conn).or_default().extend_from_slice(frame);
            self.wake(conn);
        }
    }

    /// The same, but the connection is woken only once there is enough for a packet.
    pub fn queue_unhurried(&mut self, conn: ConnId, frame: &[u8]) {
        if self.queued_bytes(conn) + frame.len() >= PACKET_BYTES {
            return self.queue(conn, frame);
        }
        self.queues.entry(conn).or_default().extend_from_slice(frame);
    }

    pub fn queued_bytes(&self, conn: ConnId) -> usize {
        self.queues.get(&conn).map_or(0, Vec::len)
    }

    pub fn is_backed_up(&self, conn: ConnId) -> bool {
        self.queued_bytes(conn) > BACKLOG_SPARING_BYTES
    }

    pub fn is_overflowing(&self, conn: ConnId) -> bool {
        self.queued_bytes(conn) > BACKLOG_BYTES
    }

    /// The connections that have to go, for the long queues to fit their common bound.
    pub fn longest_queues_beyond_bound(&self) -> Vec<ConnId> {
        let lengths = self.queues.iter().map(|(&conn, queue)| (queue.len(), conn));
        let long = BTreeSet::from_iter(lengths.filter(|&(bytes, _)| bytes > 2 * BACKLOG_PAUSE_BYTES));
        let mut sum = 0;
        let is_beyond = |&(bytes, _): &(usize, ConnId)| {
            sum += bytes;
            sum > ALL_BACKLOG_BYTES
        };
        long.into_iter().filter(is_beyond).map(|(_, conn)| conn).collect()
    }

    /// Moves queued frames to `out`, up to the one that reaches `max_bytes`.
    pub fn take_frames(&mut self, conn: ConnId, out: &mut Vec<u8>, max_bytes: usize) {
        match self.queues.get_mut(&conn).filter(|queue| queue.len() > max_bytes) {
            Some(queue) => out.extend(queue.drain(..wire::frames_reaching(queue, max_bytes))),
            None => out.extend(self.take_queue(conn)),
        }
    }

    /// The same, but it may stop inside a frame. No other frame may leave until the queue is empty.
    pub fn take_bytes(&mut self, conn: ConnId, out: &mut Vec<u8>, max_bytes: usize) {
        match self.queues.get_mut(&conn).filter(|queue| queue.len() > max_bytes) {
            Some(queue) => out.extend(queue.drain(..max_bytes)),
            None => out.extend(self.take_queue(conn)),
        }
    }

    pub fn take_queue(&mut self, conn: ConnId) -> Vec<u8> {
        self.queues.remove(&conn).unwrap_or_default()
    }

    pub fn wake_by(&mut self, at: Now) {
        self.next_tick = self.next_tick.min(at);
    }

    pub fn next_tick(&self) -> Now {
        self.next_tick
    }

    /// Forgets the deadlines asked for so far. A tick does so, and each part then asks again.
    pub fn sleep_until(&mut self, at: Now) {
        self.next_tick = at;
    }

    pub fn commit_by(&mut self, at: Now) {
        self.commit_due = Some(self.commit_due.map_or(at, |earlier| earlier.min(at)));
    }

    /// Whether to begin a commit. If one is wanted later, a tick is asked for then.
    pub fn take_due_commit(&mut self, now: Now, not_before: Now) -> bool {
        let Some(due) = self.commit_due.map(|at| at.max(not_before)) else { return false };
        if due <= now {
            self.commit_due = None;
        } else {
            self.wake_by(due);
        }
        due <= now
    }

    pub fn next_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn peers_that_do_not_read_share_one_bound_and_short_queues_are_never_dropped() {
        let mut out = Outputs::default();
        for (conn, mib) in [15, 14, 13, 12].into_iter().chain([1; 40]).enumerate() {
            out.queue(ConnId(conn as u64), &vec![0; mib << 20]);
        }
        assert_eq!(out.longest_queues_beyond_bound(), [ConnId(1), ConnId(0)]);
    }
}
