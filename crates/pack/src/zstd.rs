//! One zstd frame, without the four bytes that every frame begins with.

use std::cell::Cell;

use zstd_safe::{CCtx, CParameter, DCtx};

use crate::{BadPacking, Result, require};

const MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];

/// The slowest level that needs no more than a few megabytes for a block.
pub(crate) const BEST_LEVEL: i32 = 19;

// Making a context asks the processor what it can do, which in a virtual machine takes as long as
// decompressing 30 kB. So each thread keeps its own.
thread_local! {
    static COMPRESSOR: Cell<Option<CCtx<'static>>> = const { Cell::new(None) };
    static DECOMPRESSOR: Cell<Option<DCtx<'static>>> = const { Cell::new(None) };
}

/// Frees this thread's contexts, which hold scraps of the last plaintext.
pub(crate) fn forget() {
    COMPRESSOR.take();
    DECOMPRESSOR.take();
}

/// Fails only for want of memory.
pub(crate) fn compress(bytes: &[u8], level: i32) -> Option<Vec<u8>> {
    let mut context = COMPRESSOR.take().or_else(CCtx::try_create)?;
    context.set_parameter(CParameter::CompressionLevel(level)).ok()?;
    context.set_parameter(CParameter::ContentSizeFlag(false)).ok()?;
    let mut frame = Vec::with_capacity(zstd_safe::compress_bound(bytes.len()));
    context.compress2(&mut frame, bytes).ok()?;
    COMPRESSOR.set(Some(context));
    frame.drain(..MAGIC.len());
    Some(frame)
}

/// Decompresses in one step, so that no frame can ask for more memory than `max_len`.
pub(crate) fn decompress(bare: &[u8], max_len: usize) -> Result<Vec<u8>> {
    let frame = [&MAGIC, bare].concat();
    require(zstd_safe::find_frame_compressed_size(&frame) == Ok(frame.len()))?;
    let mut bytes = Vec::with_capacity(max_len);
    let mut context = DECOMPRESSOR.take().unwrap_or_default();
    context.decompress(&mut bytes, &frame).map_err(|_| BadPacking)?;
    DECOMPRESSOR.set(Some(context));
    require(bytes.len() <= max_len)?;
    Ok(bytes)
}
