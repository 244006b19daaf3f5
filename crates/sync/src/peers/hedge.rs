//! Slow peers: when to ask another, and whom to ask last.
//!
//! To *hedge* is to ask another peer as well, without giving up on the first. Relays, challenges and reads all
//! do so once a request has taken a few times the [`UsualWait`]. The late peer then gets a penalty, and is the last
//! choice until that ends. Nobody is ever ruled out.

use std::collections::BTreeMap;
use std::time::Duration;

use blindmesh_seal::MachineId;

use crate::Now;

/// A request is late once it has taken this many times as long as is usual.
const LATE_FACTOR: u32 = 4;

/// How long one kind of request usually takes. All peers share it, so a slow one cannot set its own standard,
/// and when all are slow none is late.
#[derive(Clone, Copy, Debug, Default)]
pub struct UsualWait(Duration);

impl UsualWait {
    /// Starts from one answer's wait.
    pub fn of(wait: Duration) -> Self {
        Self(wait)
    }

    /// Takes in how long a good answer took.
    pub fn note(&mut self, wait: Duration) {
        self.0 = (7 * self.0 + wait) / 8;
    }

    /// The moving average.
    pub fn get(self) -> Duration {
        self.0
    }

    /// How long to wait before asking another peer, which is never less than `least`.
    pub fn timeout(self, least: Duration) -> Duration {
        least.max(LATE_FACTOR * self.0)
    }
}

/// The peers that have let us down, and until when each is the last choice.
#[derive(Debug, Default)]
pub struct Penalties(BTreeMap<MachineId, Now>);

impl Penalties {
    /// Gives a peer a penalty of this `length`, unless it has a longer one.
    pub fn add(&mut self, peer: MachineId, now: Now, length: Duration) {
        self.0.retain(|_, end| *end > now);
        let end = self.0.entry(peer).or_default();
        *end = (now + length).max(*end);
    }

    /// What is left of a peer's penalty, which is zero if it has none. Peers are ranked by it.
    pub fn left(&self, peer: MachineId, now: Now) -> Duration {
        self.0.get(&peer).map_or(Duration::ZERO, |end| end.saturating_sub(now))
    }

    /// Whether a peer has a penalty.
    pub fn has(&self, peer: MachineId, now: Now) -> bool {
        !self.left(peer, now).is_zero()
    }

    /// The peer whose penalty ends last.
    pub fn worst(&self) -> Option<MachineId> {
        self.0.iter().max_by_key(|&(_, end)| end).map(|(&peer, _)| peer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn when_every_answer_is_slow_none_is_late() {
        let mut usual = UsualWait::default();
        assert_eq!(usual.timeout(SECOND), SECOND);
        (0..3).for_each(|_| usual.note(5 * SECOND));
        assert!(usual.timeout(SECOND) > 5 * SECOND);
    }

    #[test]
    fn a_penalty_ends_and_a_shorter_one_does_not_cut_it_short() {
        let (mut penalties, peer) = (Penalties::default(), MachineId::from_bytes([1; 32]));
        penalties.add(peer, Now::ZERO, 10 * SECOND);
        penalties.add(peer, SECOND, SECOND);
        assert!(penalties.has(peer, 9 * SECOND) && !penalties.has(peer, 10 * SECOND));
    }
}
