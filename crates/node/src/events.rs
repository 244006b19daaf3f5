//! Telling those who follow a node what happens, without ever waiting for them.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use blindmesh_seal::ObjectId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

/// A follower may fall this far behind, which is a quarter of a million replicated objects.
const MAX_BACKLOG_BYTES: usize = 8 << 20;

/// Something that happened. Machines are given by name, or by id if they have none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Event {
    /// Three archives have signed for these objects.
    Replicated { ids: Vec<ObjectId>, holders: Vec<String> },
    /// The roster has changed, and now has this many members.
    Roster { members: usize },
    /// A connection to a member is up.
    Connected { peer: String },
    /// It is down again.
    Disconnected { peer: String },
    /// A peer, or something that it sent, was refused.
    Refused { peer: String, reason: String },
    /// This many stored records were found to have rotted.
    Damaged { records: u64 },
    /// The follower was too slow, and this many events were dropped here.
    Missed { events: u64 },
}

/// The events of a node, from the moment at which they were asked for.
#[derive(Debug)]
pub struct Events {
    mailbox: Arc<Mailbox>,
}

/// All who follow a node.
#[derive(Debug, Default)]
pub(crate) struct Followers {
    mailboxes: Mutex<Vec<Weak<Mailbox>>>,
}

#[derive(Debug, Default)]
struct Mailbox {
    unread: Mutex<Unread>,
    arrived: Notify,
}

#[derive(Debug, Default)]
struct Unread {
    events: VecDeque<Event>,
    bytes: usize,
    ended: bool,
}

impl Events {
    /// The next event, or `None` once the node has stopped. Cancelling it loses nothing.
    pub async fn next(&mut self) -> Option<Event> {
        loop {
            {
                let mut unread = self.mailbox.unread.lock();
                if unread.ended || !unread.events.is_empty() {
                    return unread.pop();
                }
            }
            self.mailbox.arrived.notified().await;
        }
    }

    /// The next event, if it has already happened.
    pub fn try_next(&mut self) -> Option<Event> {
        self.mailbox.unread.lock().pop()
    }
}

impl Followers {
    pub fn follow(&self) -> Events {
        let mailbox = Arc::default();
        let mut mailboxes = self.mailboxes.lock();
        mailboxes.retain(|mailbox| mailbox.strong_count() > 0);
        mailboxes.push(Arc::downgrade(&mailbox));
        Events { mailbox }
    }

    pub fn tell(&self, event: &Event) {
        self.each(|unread| unread.push(event));
    }

    pub fn end(&self) {
        self.each(|unread| unread.ended = true);
    }

    fn each(&self, change: impl Fn(&mut Unread)) {
        for mailbox in self.mailboxes.lock().iter().filter_map(Weak::upgrade) {
            change(&mut mailbox.unread.lock());
            mailbox.arrived.notify_one();
        }
    }
}

impl Unread {
    fn push(&mut self, event: &Event) {
        let event = match self.events.back_mut() {
            _ if self.bytes < MAX_BACKLOG_BYTES => event.clone(),
            Some(Event::Missed { events }) => return *events += 1,
            _ => Event::Missed { events: 1 },
        };
        self.bytes += event.weight_bytes();
        self.events.push_back(event);
    }

    fn pop(&mut self) -> Option<Event> {
        self.events.pop_front().inspect(|event| self.bytes -= event.weight_bytes())
    }
}

impl Event {
    /// Strangers can cause refusals at will, and a storm brings many connections, so those are quiet.
    pub(crate) fn log(&self) {
        match self {
            Self::Replicated { ids, holders } => tracing::debug!(objects = ids.len(), ?holders, "replicated"),
            Self::Roster { members } => tracing::info!(members, "the roster changed"),
            Self::Connected { peer } => tracing::debug!(peer, "connected"),
            Self::Disconnected { peer } => tracing::debug!(peer, "disconnected"),
            Self::Refused { peer, reason } => tracing::debug!(peer, reason, "refused"),
            Self::Damaged { records } => tracing::warn!(records, "found damage"),
            Self::Missed { .. } => {}
        }
    }

    /// Roughly what it takes in memory.
    fn weight_bytes(&self) -> usize {
        const WITH_ITS_NAMES: usize = 256;
        match self {
            Self::Replicated { ids, .. } => WITH_ITS_NAMES + size_of_val(&ids[..]),
            _ => WITH_ITS_NAMES,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_follower_is_told_how_much_it_missed() {
        let followers = Followers::default();
        let mut events = followers.follow();
        let event = Event::Replicated { ids: vec![ObjectId::from_bytes([1; 32]); 1024], holders: vec![] };
        (0..1000).for_each(|_| followers.tell(&event));

        let mut heard: Vec<_> = std::iter::from_fn(|| events.try_next()).collect();
        let Some(Event::Missed { events: missed }) = heard.pop() else { panic!("the gap was silent") };
        assert_eq!(heard.len() as u64 + missed, 1000);
    }
}
