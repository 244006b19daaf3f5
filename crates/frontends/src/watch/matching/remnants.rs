//! The last bytes of a file, kept in case it is truncated or taken away before they may be saved.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use blindmesh_seal::aside_name;

use super::{Matcher, Scan};
use crate::watch::cursors::{Cursor, Origin, hash_name};
use crate::watch::fingerprint::Fingerprint;
use crate::watch::found::{Found, ToSave};
use crate::watch::piece::Bytes;
use crate::watch::records::{SAMPLE_BYTES, lines, words};
use crate::watch::source::{Masked, Source};

/// How much memory they may take, and about what each takes besides its bytes.
const MOST_BYTES: u64 = 2 << 20;
const OVERHEAD_BYTES: u64 = 400;

/// The bytes of a file between two fingerprints.
#[derive(Clone)]
pub struct Remnant {
    pub(super) name: String,
    pub(super) from: Fingerprint,
    pub(super) to: Fingerprint,
    pub(super) copy: Bytes,
    /// Whether they are a whole row even if their logger has truncated the file in the midst of its work.
    pub(super) looks_whole: bool,
    pub(super) was_closed: bool,
}

impl Remnant {
    /// That of a last line with no ending. To look whole, it must have as many words as the line before, and
    /// two of three signs: its last word is no shorter, its logger has closed the file, and the last such line `was_whole`.
    pub fn of_last_row(
        name: &str,
        file: &Source,
        saved: Fingerprint,
        row: Range<u64>,
        was_whole: bool,
    ) -> io::Result<Option<Self>> {
        if row.end - row.start > SAMPLE_BYTES {
            return Ok(None);
        }
        let before = file.read(row.start.saturating_sub(SAMPLE_BYTES), row.start.min(SAMPLE_BYTES))?;
        let bytes = file.read(row.start, row.end - row.start)?;
        let (line, has_a_writer) = (lines(&before).next_back().unwrap_or_default(), file.has_a_writer());
        let last_len = |line| words(line).last().map(<[u8]>::len);
        let signs = [last_len(&bytes) >= last_len(line), has_a_writer != Some(true), was_whole];
        let has_enough = !line.is_empty() && words(&bytes).count() >= words(line).count();
        let looks_whole = has_enough && signs.into_iter().filter(|&it| it).count() >= 2;
        let was_closed = has_a_writer == Some(false);
        if !looks_whole && !was_closed {
            return Ok(None);
        }
        let ends = saved.extend(file, row.start)?.zip(saved.extend(file, row.end)?);
        let is_unchanged = file.read(row.start, row.end - row.start + 1)? == bytes;
        let Some((from, to)) = ends.filter(|_| is_unchanged) else { return Ok(None) };
        Ok(Some(Self {
            name: name.to_owned(),
            from,
            to,
            copy: Bytes::Masked(Masked::of(bytes)?.into()),
            looks_whole,
            was_closed,
        }))
    }
}

impl Matcher {
    pub fn keep_remnant(&mut self, number: u64, remnant: Option<Remnant>) {
        let before = self.remnants.remove(&number);
        let Some(mut remnant) = remnant else { return };
        remnant.looks_whole |= before.is_some_and(|it| it.looks_whole && it.to == remnant.to);
        if self.remnants.values().map(|it| it.to.len - it.from.len + OVERHEAD_BYTES).sum::<u64>() < MOST_BYTES
        {
            self.remnants.insert(number, remnant);
        }
    }

    pub fn has_closed_remnant(&self, number: u64, name: &str) -> bool {
        self.remnants.get(&number).is_some_and(|it| it.was_closed && it.name == name)
    }

    /// Adds to `found` those of the files that have gone or been displaced, and that can no longer be read.
    pub(super) fn save_remnants(&mut self, scan: &mut Scan, found: &mut BTreeMap<String, Found>) {
        self.remnants.retain(|&number, remnant| {
            let follows = |it: &Cursor| it.saved == remnant.from && it.origin != Origin::Lost;
            scan.cursors.get(number).map_or(scan.cursors.has(number), follows)
        });
        let lost = self
            .remnants
            .iter()
            .filter(|(it, _)| self.unclaimed.contains(it) && scan.handles.get(**it).is_none());
        for (number, remnant) in Vec::from_iter(lost.map(|(&number, it)| (number, it.clone()))) {
            let aside = hash_name(&aside_name(&remnant.name, number));
            let is_displaced = scan
                .cursors
                .get(number)
                .is_some_and(|it| it.name.is_none_or(|name| name == aside) && it.merge.is_none());
            let has_left = |it: &&Cursor| {
                it.is_gone
                    && it.merge.is_none()
                    && it.name == Some(hash_name(&remnant.name))
                    && it.stamp.len == remnant.to.len
            };
            if is_displaced && remnant.looks_whole {
                found.extend(self.save_remnant(scan, number, remnant));
            } else if let Some(cursor) = scan.cursors.get(number).filter(has_left) {
                // A card that has dropped out may bring the file back.
                if !remnant.was_closed || scan.trouble.gone.is_some() || found.contains_key(&remnant.name) {
                    self.remnants.remove(&number);
                    continue;
                }
                let mut file = Found::new(cursor.stamp, None, scan.now, scan.options.finished_after);
                self.claim(Some(number), &mut file);
                file.to_save = ToSave::Remnant(remnant.copy, remnant.to);
                found.insert(remnant.name, file);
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
