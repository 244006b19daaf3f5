//! Making a patch. bsdiff finds the steps, and its three streams are woven into one.

use std::io::{self, ErrorKind, Read};

use bzip2::read::BzDecoder;
use zstd_safe::{CCtx, CParameter};

use crate::patch::{WINDOW_LOG, zstd_error};

const LEVEL: i32 = 19;
const BSDIFF_HEADER_BYTES: usize = 32;

/// The patch that makes `new` of `old`. If `old` is empty, it has the whole of `new`.
pub fn make(old: &[u8], new: &[u8]) -> io::Result<Vec<u8>> {
    if i32::try_from(old.len().max(new.len())).is_err() {
        return Err(ErrorKind::FileTooLarge.into());
    }
    // The same program under another serial then takes no time.
    let start = old.iter().zip(new).take_while(|(a, b)| a == b).count();
    let end = old[start..].iter().rev().zip(new[start..].iter().rev()).take_while(|(a, b)| a == b).count();
    let (old, new) = (&old[start..old.len() - end], &new[start..new.len() - end]);
    let mut steps = [head(0, start as i64, 0)?, vec![0; start]].concat();
    let reached = weave(old, new, &mut steps)?;
    steps.extend(head(old.len() as i64 - reached, end as i64, 0)?);
    steps.resize(steps.len() + end, 0);
    let mut context = CCtx::try_create().ok_or(ErrorKind::OutOfMemory)?;
    context.set_parameter(CParameter::CompressionLevel(LEVEL)).map_err(zstd_error)?;
    context.set_parameter(CParameter::WindowLog(WINDOW_LOG)).map_err(zstd_error)?;
    let mut frame = Vec::with_capacity(zstd_safe::compress_bound(steps.len()));
    context.compress2(&mut frame, &steps).map_err(zstd_error)?;
    Ok(frame)
}

/// Adds the steps that make `new`, and says how far they move the place in `old`.
fn weave(old: &[u8], new: &[u8], steps: &mut Vec<u8>) -> io::Result<i64> {
    if old.is_empty() || new.is_empty() {
        steps.extend([&head(0, 0, new.len() as i64)?, new].concat());
        return Ok(0);
    }
    let mut bsdiff = Vec::new();
    // In one piece, since each cut between threads costs bytes.
    let differ = qbsdiff::Bsdiff::new(old, new).parallel_scheme(qbsdiff::ParallelScheme::Never);
    differ.compression_level(1).compare(&mut bsdiff)?;
    let (header, streams) = bsdiff.split_at(BSDIFF_HEADER_BYTES);
    let length = |field| usize::try_from(number(header.as_chunks().0[field])).map_err(io::Error::other);
    let (packed_controls, streams) = streams.split_at(length(1)?);
    let (changed, extra) = streams.split_at(length(2)?);
    let (mut changed, mut extra, mut controls) = (BzDecoder::new(changed), BzDecoder::new(extra), Vec::new());
    BzDecoder::new(packed_controls).read_to_end(&mut controls)?;
    // bsdiff seeks at the end of a step.
    let (mut reached, mut seek) = (0, 0);
    for control in controls.as_chunks().0.as_chunks().0 {
        let [changed_bytes, new_bytes, next_seek] = control.map(number);
        steps.extend(head(seek, changed_bytes, new_bytes)?);
        changed.by_ref().take(changed_bytes.unsigned_abs()).read_to_end(steps)?;
        extra.by_ref().take(new_bytes.unsigned_abs()).read_to_end(steps)?;
        (reached, seek) = (reached + seek + changed_bytes, next_seek);
    }
    Ok(reached)
}

fn head(seek: i64, changed: i64, new: i64) -> io::Result<Vec<u8>> {
    let fields = [seek, changed, new].into_iter().map(|it| i32::try_from(it).map(i32::to_le_bytes));
    Ok(fields.collect::<Result<Vec<_>, _>>().map_err(io::Error::other)?.concat())
}

/// bsdiff writes a sign and a magnitude.
fn number(bytes: [u8; 8]) -> i64 {
    let signed = i64::from_le_bytes(bytes);
    if signed < 0 { -(signed & i64::MAX) } else { signed }
}
