//! Blocks of moved files that have been fetched, or are on their way.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;

pub(crate) const BLOCK_BYTES: u64 = 1 << 20;
const MAX_BLOCKS: usize = 64;
const MAX_FETCHES: usize = 16;
/// A scrub or an audit must see the bucket as it is, not as it was.
const MAX_IDLE: Duration = Duration::from_secs(10);

/// A file's path, and a block's number within it.
pub(crate) type Block = (Arc<str>, u64);

#[derive(Default)]
pub(crate) struct Cache {
    /// With the time of each one's last use.
    fetched: BTreeMap<Block, (Bytes, Instant)>,
    /// False if the file has been replaced since the fetch began.
    fetching: BTreeMap<Block, bool>,
}

impl Cache {
    pub fn get(&mut self, block: &Block) -> Option<Bytes> {
        let (bytes, used) = self.fetched.get_mut(block)?;
        // One that came short may be whole in the bucket again, so no use keeps it here.
        if bytes.len() as u64 == BLOCK_BYTES {
            *used = Instant::now();
        }
        Some(bytes.clone())
    }

    pub fn has(&self, block: &Block) -> bool {
        self.fetched.contains_key(block)
    }

    pub fn is_fetching(&self) -> bool {
        !self.fetching.is_empty()
    }

    /// Says whether the caller should fetch a block, and then call [`Cache::end_fetch`].
    pub fn begin_fetch(&mut self, block: &Block) -> bool {
        let begins =
            !self.has(block) && !self.fetching.contains_key(block) && self.fetching.len() < MAX_FETCHES;
        if begins {
            self.fetching.insert(block.clone(), true);
        }
        begins
    }

    pub fn end_fetch(&mut self, block: Block, bytes: Option<Bytes>) {
        let (Some(true), Some(bytes)) = (self.fetching.remove(&block), bytes) else { return };
        self.fetched.insert(block, (bytes, Instant::now()));
        if self.fetched.len() > MAX_BLOCKS {
            let oldest =
                self.fetched.iter().min_by_key(|(_, (_, used))| *used).map(|(block, _)| block.clone());
            self.fetched.retain(|block, _| Some(block) != oldest.as_ref());
        }
    }

    /// Drops blocks that nobody is using, unless a reader may be waiting for the one beside them.
    pub fn expire(&mut self) {
        let is_awaited = |path: &Arc<str>| self.fetching.keys().any(|block| block.0 == *path);
        self.fetched.retain(|block, (_, used)| used.elapsed() < MAX_IDLE || is_awaited(&block.0));
    }

    pub fn clear(&mut self) {
        self.fetched.clear();
    }

    /// Drops all that is known of a file that has been replaced.
    pub fn forget(&mut self, path: &str) {
        self.fetched.retain(|block, _| *block.0 != *path);
        self.fetching
            .iter_mut()
            .filter(|(block, _)| *block.0 == *path)
            .for_each(|(_, wanted)| *wanted = false);
    }
}
