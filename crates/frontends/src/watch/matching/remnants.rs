//! The last bytes of a file, kept in case it is truncated before they may be saved.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::Path;

use blindmesh_seal::aside_name;

use super::{Matcher, Scan};
use crate::watch::cursors::{Origin, hash_name};
use crate::watch::fingerprint::Fingerprint;
use crate::watch::found::{Found, ToSave};
use crate::watch::piece::Bytes;
use crate::watch::records::{SAMPLE_BYTES, lines, words};
use crate::watch::source::{Copy, Source};

/// Each is an open file.
const MAX_REMNANTS: usize = 128;

/// The bytes of a file between two fingerprints.
#[derive(Clone)]
pub struct Remnant {
    pub(super) name: String,
    pub(super) from: Fingerprint,
    pub(super) to: Fingerprint,
    pub(super) copy: Source,
}

impl Remnant {
    /// That of a last line with no ending, unless it may be half a row. It must have as many words as the line before, and
    /// two of three signs: its last word is no shorter, its logger has closed the file, and the last such line `was_whole`.
    pub fn of_last_row(
        name: &str,
        file: &Source,
        saved: Fingerprint,
        row: Range<u64>,
        was_whole: bool,
        scratch: &Path,
    ) -> io::Result<Option<Self>> {
        if row.end - row.start > SAMPLE_BYTES {
            return Ok(None);
        }
        let before = file.read(row.start.saturating_sub(SAMPLE_BYTES), row.start.min(SAMPLE_BYTES))?;
        let bytes = file.read(row.start, row.end - row.start)?;
        let Some(line) = lines(&before).next_back() else { return Ok(None) };
        let last_len = |line| words(line).last().map(<[u8]>::len);
        let signs = [last_len(&bytes) >= last_len(line), file.has_a_writer() != Some(true), was_whole];
        if words(&bytes).count() < words(line).count() || signs.into_iter().filter(|&it| it).count() < 2 {
            return Ok(None);
        }
        let ends = saved.extend(file, row.start)?.zip(saved.extend(file, row.end)?);
        let is_unchanged = file.read(row.start, row.end - row.start + 1)? == bytes;
        let Some((from, to)) = ends.filter(|_| is_unchanged) else { return Ok(None) };
        Ok(Some(Self { name: name.to_owned(), from, to, copy: Copy::of(bytes, scratch)? }))
    }
}

impl Matcher {
    pub fn keep_remnant(&mut self, number: u64, remnant: Option<Remnant>) {
        self.remnants.remove(&number);
        if self.remnants.len() < MAX_REMNANTS {
            self.remnants.extend(remnant.map(|it| (number, it)));
        }
    }

    /// Adds to `found` those of the files that another has displaced, and that can no longer be read.
    pub(super) fn save_remnants(&mut self, scan: &mut Scan, found: &mut BTreeMap<String, Found>) {
        self.remnants.retain(|&number, remnant| {
            scan.cursors.get(number).is_some_and(|it| it.saved == remnant.from && it.origin != Origin::Lost)
        });
        for (number, remnant) in self.remnants.clone() {
            let aside = hash_name(&aside_name(&remnant.name, number));
            let is_displaced = scan
                .cursors
                .get(number)
                .is_some_and(|it| it.name.is_none_or(|name| name == aside) && it.merge.is_none());
            if is_displaced && self.unclaimed.contains(&number) && scan.handles.get(number).is_none() {
                found.extend(self.save_remnant(scan, number, remnant));
            }
        }
    }

    pub(super) fn save_remnant(
        &mut self,
        scan: &mut Scan,
        number: u64,
        remnant: Remnant,
    ) -> Option<(String, Found)> {
        let name = aside_name(&remnant.name, number);
        let found =
            self.save_as(scan, number, &name, ToSave::Remnant(Bytes::Only(remnant.copy), remnant.to))?;
        Some((name, found))
    }
}
