//! A patch is one zstd frame of *steps*, so that it can be applied as it is read, with little memory.
//!
//! ```text
//! seek (i32) | changed (u32) | new (u32) | `changed` bytes, each to be added to the old program's next | `new` bytes
//! ```
//!
//! The numbers are little-endian. `seek` first moves the place in the old program.

use std::io::{self, BufRead, BufReader, ErrorKind, Read, Seek, Write};

use zstd_safe::{DCtx, DParameter, InBuffer, OutBuffer};

#[cfg(feature = "diff")]
pub use crate::diff::make;

/// The frame's window is at most 1 MiB.
pub(crate) const WINDOW_LOG: u32 = 20;
const BUFFER_BYTES: usize = 32 << 10;

/// Writes the `size` bytes of the new program. The caller checks their hash.
pub fn apply(patch: impl Read, old: impl Read + Seek, size: u64, new: &mut dyn Write) -> io::Result<()> {
    let mut context = DCtx::try_create().ok_or(ErrorKind::OutOfMemory)?;
    context.set_parameter(DParameter::WindowLogMax(WINDOW_LOG)).map_err(zstd_error)?;
    let mut steps = BufReader::new(Decompressed { context, frame: BufReader::new(patch) });
    let (mut old, mut left) = (BufReader::new(old), size);
    let (mut bytes, mut before) = (vec![0; BUFFER_BYTES], vec![0; BUFFER_BYTES]);
    while left > 0 {
        let mut head = [[0; 4]; 3];
        steps.read_exact(head.as_flattened_mut())?;
        old.seek_relative(i32::from_le_bytes(head[0]).into())?;
        for (length, is_changed) in [(head[1], true), (head[2], false)] {
            let length = u32::from_le_bytes(length);
            left = left.checked_sub(length.into()).ok_or(ErrorKind::InvalidData)?;
            for start in (0..length as usize).step_by(BUFFER_BYTES) {
                let bytes = &mut bytes[..BUFFER_BYTES.min(length as usize - start)];
                steps.read_exact(bytes)?;
                if is_changed {
                    old.read_exact(&mut before[..bytes.len()])?;
                    bytes.iter_mut().zip(&before).for_each(|(byte, old)| *byte = byte.wrapping_add(*old));
                }
                new.write_all(bytes)?;
            }
        }
    }
    Ok(())
}

struct Decompressed<R> {
    context: DCtx<'static>,
    frame: BufReader<R>,
}

impl<R: Read> Read for Decompressed<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            let (mut input, mut output) =
                (InBuffer::around(self.frame.fill_buf()?), OutBuffer::around(buffer));
            self.context.decompress_stream(&mut output, &mut input).map_err(zstd_error)?;
            let (taken, given) = (input.pos(), output.pos());
            self.frame.consume(taken);
            if given > 0 || taken == 0 {
                return Ok(given);
            }
        }
    }
}

pub(crate) fn zstd_error(code: usize) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, zstd_safe::get_error_name(code))
}
