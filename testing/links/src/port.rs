//! One node's link: a queue and a meter for each way.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use rand::Rng;
use tokio::time::Instant;

use crate::{Link, Traffic};

/// Where a node meets the network.
#[derive(Default)]
pub(crate) struct Port {
    link: Mutex<Link>,
    offline: AtomicBool,
    side: Mutex<Option<usize>>,
    pub outbound: Lane,
    pub inbound: Lane,
}

impl Port {
    pub fn link(&self) -> Link {
        *self.link.lock()
    }

    pub fn set_link(&self, link: Link) {
        *self.link.lock() = link;
    }

    pub fn is_online(&self) -> bool {
        !self.offline.load(Relaxed)
    }

    pub fn set_online(&self, online: bool) {
        self.offline.store(!online, Relaxed);
        if !online {
            self.outbound.empty();
            self.inbound.empty();
        }
    }

    pub fn side(&self) -> Option<usize> {
        *self.side.lock()
    }

    pub fn set_side(&self, side: Option<usize>) {
        *self.side.lock() = side;
    }

    pub fn reaches(&self, other: &Port) -> bool {
        let parted = self.side().zip(other.side()).is_some_and(|(ours, theirs)| ours != theirs);
        self.is_online() && other.is_online() && !parted
    }

    pub fn traffic(&self) -> Traffic {
        Traffic { sent: self.outbound.carried.load(Relaxed), received: self.inbound.carried.load(Relaxed) }
    }
}

/// One way of a link. Its queue is only a time, the moment at which all that was put on it will have
/// left, so a late wake delays some bytes but never lowers the rate.
#[derive(Default)]
pub(crate) struct Lane {
    busy_until: Mutex<Option<Instant>>,
    carried: AtomicU64,
    has_just_lost: AtomicBool,
}

impl Lane {
    /// Queues `bytes`, and returns when the last of them will have left.
    pub fn enqueue(&self, link: &Link, bytes: usize, now: Instant) -> Instant {
        let Some(rate) = link.bytes_per_s() else { return now };
        let mut busy_until = self.busy_until.lock();
        let start = busy_until.map_or(now, |until| until.max(now));
        *busy_until.insert(start + Duration::from_secs_f64(bytes as f64 / rate))
    }

    pub fn is_full(&self, link: &Link, now: Instant) -> bool {
        link.bits_per_s.is_some() && self.busy_until.lock().is_some_and(|until| until > now + link.queue())
    }

    /// Draws whether the next packet is lost.
    pub fn loses(&self, link: &Link, draws: &mut impl Rng) -> bool {
        let chance = link.chance_of_loss(self.has_just_lost.load(Relaxed));
        let is_lost = link.loss > 0.0 && draws.random::<f64>() < chance;
        self.has_just_lost.store(is_lost, Relaxed);
        is_lost
    }

    pub fn count(&self, bytes: usize) {
        self.carried.fetch_add(bytes as u64, Relaxed);
    }

    fn empty(&self) {
        *self.busy_until.lock() = None;
    }
}
