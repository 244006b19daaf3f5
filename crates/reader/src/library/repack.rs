//! Successive parts of one file, packed again as one object. It is read only if it matches a hash that their gateway sealed.

use std::ops::Range;

use blindmesh_seal::{Checkpoint, Mark};
use blindmesh_store::Run;
use bytes::Bytes;

use super::Address;
use crate::excerpt::{Labelled, NoShortcut, OpenBatch, Placed, Source, Tried, parts_back, run_of};

/// A checkpoint's parts are looked for among no more objects than this.
const MOST_POSITIONS: u64 = 1 << 14;

pub(crate) struct Repack {
    /// Which bytes of the file it has.
    pub bytes: Range<u64>,
    address: Address,
    checkpoint: Checkpoint,
    first_mark: Mark,
    /// Two folds that share it take turns, so that the second finds it fetched.
    turn: tokio::sync::Mutex<()>,
}

impl Repack {
    /// The one that a leaf offers for the checkpoint of this part.
    pub fn new((address, first_mark): &(Address, Mark), witness: Labelled) -> Option<Self> {
        let checkpoint = witness.label.checkpoint?;
        let bytes = checkpoint.bytes_of(witness.label.part?, witness.size)?;
        Some(Self {
            bytes,
            address: address.clone(),
            checkpoint,
            first_mark: *first_mark,
            turn: Default::default(),
        })
    }

    pub async fn read(&self, source: &dyn Source) -> Tried<Bytes> {
        let _turn = self.turn.lock().await;
        let bytes = source.load(&self.address).await?;
        if !self.checkpoint.matches(self.first_mark, &bytes) {
            return Err(NoShortcut::FalseSheet("it has rows that the station did not write"));
        }
        Ok(bytes)
    }
}

/// The parts that a checkpoint stands for, if they are all in the run behind it, and the mark that its hash begins with.
pub(crate) async fn rows_of_checkpoint(
    source: &dyn Source,
    batch: &OpenBatch,
    witness: Labelled<'_>,
    run_start: u64,
) -> Option<(Vec<Placed>, Mark)> {
    let part = witness.label.part?;
    let (bytes, mark) = (witness.label.checkpoint?.bytes_of(part, witness.size)?, part.marks?.after);
    let run =
        Run { start: witness.position.saturating_sub(MOST_POSITIONS).max(run_start), ..run_of(&batch.batch) };
    let (wanted, step) =
        ((part.file, bytes.start, (bytes.end, mark)), (bytes.end - bytes.start) / witness.size.max(1));
    let parts = parts_back(source, (batch.batch.producer(), run), wanted, step).await.ok()??;
    let first_mark = parts.first().filter(|first| first.part.offset == bytes.start)?.part.marks?.after;
    Some((parts, first_mark))
}
