//! The bound on how many calls a node serves at once, each of which holds memory and two descriptors.
//!
//! Beyond it, a command waits in the kernel's queue. Calls that can last for ever must not fill it, so each kind of those
//! has only a share, and one more is told that the node is [`Busy`].

use std::collections::BTreeMap;

use blindmesh_node::Role;
use blindmesh_platform::process::file_limit;
use parking_lot::Mutex;

const MOST_ON_A_GATEWAY: u64 = 256;
const MOST: u64 = 4096;

/// How many calls of each kind are being served. A process has one node.
static TAKEN: Mutex<BTreeMap<&str, usize>> = Mutex::new(BTreeMap::new());

/// The call was not begun, and can be made again later.
#[derive(Debug, thiserror::Error)]
#[error("too many commands like this one are waiting on the node: try again when some have ended")]
pub struct Busy;

/// One call's part of its kind's share.
pub struct Place(&'static str);

/// How many calls may be served at once. They get half of the descriptors at most.
pub fn in_all(role: Role) -> usize {
    let most = if role == Role::Gateway { MOST_ON_A_GATEWAY } else { MOST };
    blindmesh_seal::saturating_usize((file_limit() / 4).clamp(16, most))
}

impl Place {
    /// Takes one of the places of a kind that has so many eighths of all.
    pub fn take(role: Role, kind: &'static str, eighths: usize) -> Result<Self, Busy> {
        let mut taken = TAKEN.lock();
        let count = taken.entry(kind).or_default();
        if *count >= in_all(role) / 8 * eighths {
            return Err(Busy);
        }
        *count += 1;
        Ok(Self(kind))
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        TAKEN.lock().entry(self.0).and_modify(|count| *count -= 1);
    }
}
