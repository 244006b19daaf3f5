//! Turning an object's plaintext into its payload, a block at a time.

use blindmesh_pack::{BLOCK_BYTES, Effort, Index, Planner};
use blindmesh_seal::leaving_no_plaintext;

use crate::tasks::Tasks;

/// Even thorough packing takes only a millisecond or two for this much, so it need not wait for a thread.
const BRIEF_BYTES: usize = 2 << 10;

pub(super) struct Packer {
    /// `None` leaves everything as it is.
    planner: Option<Planner>,
    block: Vec<u8>,
    index: Index,
}

impl Packer {
    pub fn new(effort: Option<Effort>) -> Self {
        Self { planner: effort.map(Planner::new), block: Vec::new(), index: Index::default() }
    }

    /// Takes what the present block has room for, and says whether that has filled it.
    pub fn fill(&mut self, plaintext: &mut &[u8]) -> bool {
        let (now, later) = plaintext.split_at(plaintext.len().min(BLOCK_BYTES - self.block.len()));
        if self.block.len() + now.len() > BLOCK_BYTES / 2 {
            // Doubling would take up to twice a block, all of which a gateway touches as it wipes it.
            self.block.reserve_exact(BLOCK_BYTES - self.block.len());
        }
        self.block.extend_from_slice(now);
        *plaintext = later;
        self.block.len() == BLOCK_BYTES
    }

    /// The plaintext that has yet to be packed.
    pub fn block(&self) -> &[u8] {
        &self.block
    }

    /// Gives up the present block, which is never full. The next [`fill`](Self::fill) must begin with it.
    pub fn take_block(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.block)
    }

    /// Ends the present block, and hands its payload to `take`.
    pub async fn end_block(&mut self, tasks: &Tasks, take: impl FnOnce(&[u8])) {
        if !self.block.is_empty() {
            let packed = self.pack(tasks).await;
            take(self.index.add(&self.block, packed.as_deref()));
            self.block.clear();
        }
    }

    /// How much of the plaintext so far is pictures.
    pub fn picture_bytes(&self) -> u64 {
        self.planner.as_ref().map_or(0, Planner::picture_bytes)
    }

    /// What ends the payload, if anything was packed.
    pub fn finish(self) -> Option<Vec<u8>> {
        self.index.finish()
    }

    async fn pack(&mut self, tasks: &Tasks) -> Option<Vec<u8>> {
        let planner = self.planner.as_mut()?;
        let plan = leaving_no_plaintext(|| planner.plan(&self.block))?;
        if plan.effort() == Effort::Quick || self.block.len() <= BRIEF_BYTES {
            return leaving_no_plaintext(|| plan.pack(&self.block));
        }
        // Taking turns bounds the memory too: a block needs several megabytes.
        let block = std::mem::take(&mut self.block);
        let pack = move || {
            crate::memory::make_room();
            (leaving_no_plaintext(|| plan.pack(&block)), block)
        };
        let packed;
        (packed, self.block) = tasks.long_job(pack).await;
        packed
    }
}
