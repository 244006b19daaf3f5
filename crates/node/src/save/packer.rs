//! Turning an object's plaintext into its payload, a block at a time.

use std::collections::VecDeque;

use blindmesh_pack::{BLOCK_BYTES, Effort, Index, Plan, Planner};
use blindmesh_seal::leaving_no_plaintext;
use tokio::sync::OwnedSemaphorePermit;
use tokio::task::JoinHandle;

use crate::tasks::Tasks;
use crate::threads::{counted, joined};

/// Even thorough packing takes only a millisecond or two for this much, so it need not wait for a thread.
const BRIEF_BYTES: usize = 2 << 10;

pub(super) struct Packer {
    /// `None` leaves everything as it is.
    planner: Option<Planner>,
    block: Vec<u8>,
    /// The blocks before it that spare threads are packing, the oldest first.
    ahead: VecDeque<(JoinHandle<Packed>, OwnedSemaphorePermit)>,
    index: Index,
}

/// What a block packs to, if it shrinks, and the block.
type Packed = (Option<Vec<u8>>, Vec<u8>);

impl Packer {
    pub fn new(effort: Option<Effort>) -> Self {
        Self {
            planner: effort.map(Planner::new),
            block: Vec::new(),
            ahead: VecDeque::new(),
            index: Index::default(),
        }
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

    /// Ends the present block, and hands its payload to `take`. A full block's may wait for a later call.
    pub async fn end_block(&mut self, tasks: &Tasks, mut take: impl FnMut(&[u8])) {
        let plan = self.planner.as_mut().and_then(|it| leaving_no_plaintext(|| it.plan(&self.block)));
        let packed = match plan {
            Some(plan) if plan.effort() == Effort::Thorough && self.block.len() > BRIEF_BYTES => {
                let is_full = self.block.len() == BLOCK_BYTES;
                let job = job(plan, std::mem::take(&mut self.block));
                if is_full && let Some(turn) = self.spare_turn(tasks, &mut take).await {
                    return self.ahead.push_back((tokio::task::spawn_blocking(counted(job)), turn));
                }
                self.catch_up(&mut take).await;
                // Taking turns bounds the memory too: a block needs several megabytes.
                let packed;
                (packed, self.block) = tasks.long_job(job).await;
                packed
            }
            plan => plan.and_then(|plan| leaving_no_plaintext(|| plan.pack(&self.block))),
        };
        self.catch_up(&mut take).await;
        if !self.block.is_empty() {
            take(self.index.add(&self.block, packed.as_deref()));
            self.block.clear();
        }
    }

    /// Hands over the payload of every block that has been ended.
    pub async fn catch_up(&mut self, mut take: impl FnMut(&[u8])) {
        while self.take_oldest(&mut take).await {}
    }

    /// How much of the plaintext so far is pictures.
    pub fn picture_bytes(&self) -> u64 {
        self.planner.as_ref().map_or(0, Planner::picture_bytes)
    }

    /// What ends the payload, if anything was packed.
    pub fn finish(self) -> Option<Vec<u8>> {
        assert!(self.ahead.is_empty(), "the last block is never full, so it has waited for the others");
        self.index.finish()
    }

    /// Waits for this object's own turns to end, but for nobody else's.
    async fn spare_turn(
        &mut self,
        tasks: &Tasks,
        mut take: impl FnMut(&[u8]),
    ) -> Option<OwnedSemaphorePermit> {
        loop {
            let turn = tasks.spare_turn();
            if turn.is_some() || !self.take_oldest(&mut take).await {
                return turn;
            }
        }
    }

    /// Says whether there was one.
    async fn take_oldest(&mut self, mut take: impl FnMut(&[u8])) -> bool {
        let Some((job, _turn)) = self.ahead.pop_front() else { return false };
        let (packed, block) = joined(job).await;
        take(self.index.add(&block, packed.as_deref()));
        true
    }
}

fn job(plan: Plan, block: Vec<u8>) -> impl FnOnce() -> Packed {
    move || {
        crate::memory::make_room();
        (leaving_no_plaintext(|| plan.pack(&block)), block)
    }
}
