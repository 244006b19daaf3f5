//! Memory for the keys that outlive a call: a chain's next link, and the keys of objects being saved.
//!
//! Moving a Rust value leaves its bytes behind, and swap keeps whatever it was once given. So these keys
//! stay in one place, in pages that are locked in RAM, until they are wiped.

use std::sync::{Mutex, MutexGuard, PoisonError};

use zeroize::Zeroize;

use crate::secret::Secret;

const KEYS_PER_BLOCK: usize = 128;

type Slot = &'static mut [u8; 32];

struct Pool {
    free: Vec<Slot>,
    has_unlocked_block: bool,
}

static POOL: Mutex<Pool> = Mutex::new(Pool { free: Vec::new(), has_unlocked_block: false });

impl Pool {
    fn get() -> MutexGuard<'static, Self> {
        POOL.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Blocks are never given back, so the pool stays as large as the most keys that were ever held at once.
    fn take(&mut self) -> Option<Slot> {
        if self.free.is_empty() {
            let block = Box::leak(Box::new([[0; 32]; KEYS_PER_BLOCK]));
            match region::lock(block.as_ptr(), size_of_val(block)) {
                // The block is never given back, so it stays locked.
                Ok(guard) => std::mem::forget(guard),
                Err(_) => self.has_unlocked_block = true,
            }
            self.free.extend(block);
        }
        self.free.pop()
    }
}

/// Whether the system lets this process keep its keys out of swap.
pub fn keys_are_locked_in_ram() -> bool {
    drop(LockedSecret::new(&[0; 32]));
    !Pool::get().has_unlocked_block
}

/// Thirty-two secret bytes that never move. The slot is gone only while it is being dropped.
pub(crate) struct LockedSecret(Option<Slot>);

impl LockedSecret {
    pub(crate) fn new(bytes: &[u8; 32]) -> Self {
        let mut secret = Self(Pool::get().take());
        secret.set(bytes);
        secret
    }

    pub(crate) fn set(&mut self, bytes: &[u8; 32]) {
        self.0.iter_mut().for_each(|slot| **slot = *bytes);
    }

    pub(crate) fn as_bytes(&self) -> &[u8; 32] {
        self.0.as_deref().expect("a secret keeps its slot until it is dropped")
    }

    /// A copy on the stack, so call this inside [`leaving_no_trace`](crate::secret::leaving_no_trace).
    pub(crate) fn load(&self) -> Secret {
        Secret::new(*self.as_bytes())
    }
}

impl Clone for LockedSecret {
    fn clone(&self) -> Self {
        Self::new(self.as_bytes())
    }
}

impl Drop for LockedSecret {
    fn drop(&mut self) {
        if let Some(slot) = self.0.take() {
            slot.zeroize();
            Pool::get().free.push(slot);
        }
    }
}

impl std::fmt::Debug for LockedSecret {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("..")
    }
}
