//! A log that a file of its last rows has replaced. The rows before those become a file of their own, into which the log
//! is merged, so that none is listed twice.

use std::collections::BTreeMap;
use std::io;

use blindmesh_node::RowTime;
use blindmesh_seal::{Displaces, aside_name, saturating_usize};

use super::{Matcher, Scan};
use crate::watch::cursors::{Cursor, Merge, hash_name};
use crate::watch::fingerprint::Fingerprint;
use crate::watch::found::{Found, ToSave};
use crate::watch::landmarks::{Landmarks, any_line};
use crate::watch::piece::Bytes;
use crate::watch::records::{SAMPLE_BYTES, Shape, is_line_end, is_row, lines};
use crate::watch::source::Source;

const BLOCK_BYTES: u64 = 64 << 10;

impl Matcher {
    /// Each is split once the new file has been saved.
    pub(super) fn split_trimmed(&mut self, scan: &mut Scan, found: &mut BTreeMap<String, Found>) {
        for (new, (old, log)) in std::mem::take(&mut self.trims) {
            let Some((name, file)) = found.iter().find(|(_, it)| it.number == Some(new)) else { continue };
            let (Some(saved), Some(cursor)) =
                (scan.cursors.get(new).map(|it| it.saved), scan.cursors.get(old))
            else {
                continue;
            };
            if saved.len == 0 || !self.unclaimed.contains(&old) {
                self.trims.insert(new, (old, log));
                continue;
            }
            let mut stamp = cursor.stamp.of_no_file();
            let dropped = scan.open(name, file).and_then(|tail| dropped_from(cursor, &log, &tail, saved));
            let Some((to, landmarks)) = scan.trouble.attempt(name, dropped) else { continue };
            stamp.len = to.len;
            let into = scan.begin(Cursor {
                landmarks: Some(landmarks),
                ..Cursor::new(hash_name(name), stamp, Displaces::Log)
            });
            let merge = Merge { rest: Some((new, saved.len)), ..Merge::at_start_of(into, to.len) };
            scan.cursors.update(old, |cursor| cursor.merge = Some(merge));
            scan.handles.close(old);
            let name = aside_name(name, into);
            let rows = ToSave::Remnant { bytes: Bytes::In(log), to, is_torn: false };
            found.extend(self.save_as(scan, into, &name, rows).map(|it| (name, it)));
        }
    }
}

/// The start of a log, if all the rest of it is what has been `saved` of `tail` begins with, after any header.
fn dropped_from(
    cursor: &Cursor,
    log: &Source,
    tail: &Source,
    saved: Fingerprint,
) -> io::Result<Option<(Fingerprint, Landmarks)>> {
    let (start, len) = (tail.read(0, SAMPLE_BYTES)?, cursor.saved.len);
    let header: usize =
        start.split_inclusive(is_line_end).take_while(|line| !is_row(line)).map(<[u8]>::len).sum();
    let first = lines(&start[header..]).next().filter(|row| RowTime::of(row) == RowTime::Date);
    let (header, mut cut) = (header as u64, 0);
    let is_found = any_line(log, 0..len, |line, end| {
        cut = end - line.len() as u64;
        Some(line) == first
    })?;
    let are_saved =
        cursor.has_parts_of_its_own() && log.stat()?.len == len && header + len - cut <= saved.len;
    if !(is_found
        && cut > header
        && are_saved
        && cursor.saved.matches_all(log)?
        && saved.matches_end(tail)?)
    {
        return Ok(None);
    }
    for offset in (cut..len).step_by(saturating_usize(BLOCK_BYTES)) {
        let size = BLOCK_BYTES.min(len - offset);
        if log.read(offset, size)? != tail.read(header + offset - cut, size)? {
            return Ok(None);
        }
    }
    let cut = Shape::of(log, len)?.aligned(cut);
    Ok(Fingerprint::EMPTY.extend(log, cut)?.zip(Some(Landmarks::of_rows(log, cut)?)))
}
