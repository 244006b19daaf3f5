//! Making a patch. bsdiff finds the steps.

use std::io::{self, ErrorKind, Read};

use zstd_safe::{CCtx, CParameter};

use crate::patch::{WINDOW_LOG, zstd_error};

const LEVEL: i32 = 19;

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
    let reached = add_steps(old, new, &mut steps)?;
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
fn add_steps(old: &[u8], new: &[u8], steps: &mut Vec<u8>) -> io::Result<i64> {
    if old.is_empty() || new.is_empty() {
        steps.extend([&head(0, 0, new.len() as i64)?, new].concat());
        return Ok(0);
    }
    let mut found = Vec::new();
    bsdiff::diff(old, new, &mut found)?;
    // bsdiff seeks at the end of a step.
    let (mut rest, mut reached, mut seek) = (&found[..], 0, 0);
    while !rest.is_empty() {
        let mut control = [[0; 8]; 3];
        rest.read_exact(control.as_flattened_mut())?;
        let [changed_bytes, new_bytes, next_seek] = control.map(number);
        steps.extend(head(seek, changed_bytes, new_bytes)?);
        rest.by_ref().take((changed_bytes + new_bytes).unsigned_abs()).read_to_end(steps)?;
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
