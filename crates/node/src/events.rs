//! Telling those who follow a node what happens, without ever waiting for them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst};

use blindmesh_seal::ObjectId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

/// A subscriber may fall this far behind, which is a quarter of a million replicated objects.
const MAX_UNREAD_BYTES: usize = 8 << 20;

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
    /// The subscriber was too slow, and this many events were dropped here.
    Missed { events: u64 },
}

/// The events of a node, from the moment at which they were asked for.
#[derive(Debug)]
pub struct Events {
    queue: UnboundedReceiver<Event>,
    unread: Arc<Unread>,
}

/// All who follow a node.
#[derive(Debug, Default)]
pub(crate) struct Subscribers {
    all: Mutex<Vec<(UnboundedSender<Event>, Arc<Unread>)>>,
}

#[derive(Debug, Default)]
struct Unread {
    bytes: AtomicUsize,
    /// While this is not zero, a `Missed` is queued. It is given the count when it is read.
    missed: AtomicU64,
}

impl Events {
    /// The next event, or `None` once the node has stopped. Cancelling it loses nothing.
    pub async fn next(&mut self) -> Option<Event> {
        let event = self.queue.recv().await?;
        Some(self.mark_read(event))
    }

    /// The next event, if it has already happened.
    pub fn try_next(&mut self) -> Option<Event> {
        let event = self.queue.try_recv().ok()?;
        Some(self.mark_read(event))
    }

    fn mark_read(&self, event: Event) -> Event {
        if let Event::Missed { .. } = event {
            return Event::Missed { events: self.unread.missed.swap(0, SeqCst) };
        }
        self.unread.bytes.fetch_sub(event.weight_bytes(), SeqCst);
        event
    }
}

impl Subscribers {
    pub fn subscribe(&self) -> Events {
        let ((sender, queue), unread) = (unbounded_channel(), Arc::<Unread>::default());
        let mut subscribers = self.all.lock();
        subscribers.retain(|(sender, _)| !sender.is_closed());
        subscribers.push((sender, unread.clone()));
        Events { queue, unread }
    }

    pub fn tell(&self, event: Event) {
        event.log();
        let subscribers = self.all.lock();
        // Sending fails only if the subscriber has gone.
        for (sender, unread) in subscribers.iter() {
            if unread.bytes.load(SeqCst) < MAX_UNREAD_BYTES {
                unread.bytes.fetch_add(event.weight_bytes(), SeqCst);
                sender.send(event.clone()).ok();
            } else if unread.missed.fetch_add(1, SeqCst) == 0 {
                sender.send(Event::Missed { events: 0 }).ok();
            }
        }
    }

    pub fn end(&self) {
        self.all.lock().clear();
    }
}

impl Event {
    /// Strangers can cause refusals at will, and a storm brings many connections, so those are quiet.
    fn log(&self) {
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
    fn a_slow_subscriber_is_told_how_much_it_missed() {
        let subscribers = Subscribers::default();
        let mut events = subscribers.subscribe();
        let event = Event::Replicated { ids: vec![ObjectId::from_bytes([1; 32]); 1024], holders: vec![] };
        (0..1000).for_each(|_| subscribers.tell(event.clone()));

        let mut heard: Vec<_> = std::iter::from_fn(|| events.try_next()).collect();
        let Some(Event::Missed { events: missed }) = heard.pop() else { panic!("the gap was silent") };
        assert_eq!(heard.len() as u64 + missed, 1000);
    }
}
