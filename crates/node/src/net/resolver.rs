//! Looking up the names in archives' addresses.
//!
//! The system's resolver keeps a thread until it is answered, and cannot be called off. A stolen admin chooses names and
//! their servers, and every address is dialled for ever. So a lookup has a thread of its own, and never one that the disk
//! needs. Those threads are bounded, and a thief's names cannot take the places of honest ones.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;

use blindmesh_roster::Roster;
use blindmesh_seal::MachineId;
use blindmesh_sync::limits::SENIOR_ADDRESSES;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};

/// How many lookups may run at once for members' junior addresses, and again for those of machines that are out.
const JUNIOR_LOOKUPS: usize = 16;

/// Which other names one may have to wait for.
#[derive(Clone, Copy)]
pub(super) enum Queue {
    /// None. The operator chose it, or it is among the first that this machine learned of.
    Senior,
    /// Other members', so a thief's hold it up only until they are removed.
    Member,
    Out,
}

impl Queue {
    pub fn of(roster: &Roster, archive: MachineId, address: &str) -> Self {
        let mut seniors = roster.addresses().iter().take(SENIOR_ADDRESSES);
        if seniors.any(|senior| senior.host_and_port == address) {
            Self::Senior
        } else if roster.member(archive).is_some() {
            Self::Member
        } else {
            Self::Out
        }
    }
}

pub(super) struct Resolver {
    look_up: fn(&str) -> io::Result<Vec<SocketAddr>>,
    /// Each name has one lookup at a time. The roster bounds their number.
    names: Mutex<BTreeMap<String, Arc<Semaphore>>>,
    members: Arc<Semaphore>,
    out: Arc<Semaphore>,
}

impl Default for Resolver {
    fn default() -> Self {
        Self {
            look_up: |name| Ok(name.to_socket_addrs()?.collect()),
            names: Mutex::default(),
            members: Arc::new(Semaphore::new(JUNIOR_LOOKUPS)),
            out: Arc::new(Semaphore::new(JUNIOR_LOOKUPS)),
        }
    }
}

impl Resolver {
    /// The addresses of a `HOST:PORT`. If this is dropped while it waits its turn, it leaves nothing behind.
    pub async fn resolve(&self, name: &str, queue: Queue) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = name.parse() {
            return Ok(vec![address]);
        }
        let own =
            self.names.lock().entry(name.to_owned()).or_insert_with(|| Semaphore::new(1).into()).clone();
        let shared = match queue {
            Queue::Senior => None,
            Queue::Member => Some(self.members.clone()),
            Queue::Out => Some(self.out.clone()),
        };
        let mut turns = Vec::new();
        for semaphore in std::iter::once(own).chain(shared) {
            turns.push(semaphore.acquire_owned().await.map_err(io::Error::other)?);
        }
        let ((sender, found), look_up, name) = (oneshot::channel(), self.look_up, name.to_owned());
        std::thread::Builder::new().name("lookup".to_owned()).spawn(move || {
            // This fails only if the dial has been called off.
            sender.send(look_up(&name)).ok();
            drop(turns);
        })?;
        found.await.map_err(io::Error::other)?
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
    use std::time::Duration;

    use futures_util::FutureExt;

    use super::*;

    static STUCK: AtomicUsize = AtomicUsize::new(0);

    fn look_up(name: &str) -> io::Result<Vec<SocketAddr>> {
        if name != "honest:1" {
            STUCK.fetch_add(1, SeqCst);
            std::thread::sleep(Duration::MAX);
        }
        Ok(vec![([127, 0, 0, 1], 1).into()])
    }

    #[tokio::test]
    async fn names_that_never_resolve_take_few_threads_and_hold_up_no_honest_one() {
        let resolver = Resolver { look_up, ..Resolver::default() };
        let dial_and_give_up = |name: &str, queue| resolver.resolve(name, queue).now_or_never();
        for (thiefs, honest) in [(Queue::Out, Queue::Member), (Queue::Member, Queue::Senior)] {
            for number in 0..1_000 {
                assert!(dial_and_give_up(&format!("junior-{number}:1"), thiefs).is_none());
                assert!(dial_and_give_up("senior:1", Queue::Senior).is_none());
                // A task that has done much is made to wait, whatever it asks for.
                tokio::task::yield_now().await;
            }
            assert!(resolver.resolve("honest:1", honest).await.is_ok());
        }
        assert!(STUCK.load(SeqCst) <= 2 * JUNIOR_LOOKUPS + 1);
    }
}
