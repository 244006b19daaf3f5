//! The last bytes of a file, kept in case it is truncated, or leaves unopened, before they may be saved.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use blindmesh_seal::aside_name;

use super::{Matcher, Scan};
use crate::watch::cursors::{Cursor, Origin, hash_name};
use crate::watch::fingerprint::Fingerprint;
use crate::watch::found::{Found, SETTLING, ToSave};
use crate::watch::missed::Missed;
use crate::watch::piece::Bytes;
use crate::watch::records::{SAMPLE_BYTES, Shape, lines, words};
use crate::watch::source::{Scrap, Source};

/// Each takes about 300 bytes of memory, beside its row.
const MAX_REMNANTS: usize = 16_384;

/// The bytes of a file between two fingerprints.
#[derive(Clone)]
pub struct Remnant {
    pub(super) name: String,
    pub(super) from: Fingerprint,
    pub(super) to: Fingerprint,
    pub(super) copy: Bytes,
    /// Otherwise they may be half a row, and are saved only once no copy of their file has turned up.
    pub(super) is_whole: bool,
    pub(super) is_closed: bool,
    /// Whether it is a line with no ending, and whether that looks like half a row.
    is_unended: bool,
    is_torn: bool,
}

impl Remnant {
    /// That of whole rows, which are in this copy.
    pub fn of_rows(name: String, from: Fingerprint, to: Fingerprint, copy: Bytes) -> Self {
        Self { name, from, to, copy, is_whole: true, is_closed: true, is_unended: false, is_torn: false }
    }

    /// Readers are told of a log's unended line, however whole it looks. A table that is written at once often has one.
    fn to_save(&self, cursor: &Cursor) -> ToSave {
        ToSave::Remnant {
            bytes: self.copy.clone(),
            to: self.to,
            is_torn: self.is_torn || !self.is_whole || self.is_unended && cursor.has_grown,
        }
    }

    /// That of a last line with no ending. To be whole, it must have as many words as the line before, and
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
        let Some(line) = lines(&before).next_back() else { return Ok(None) };
        let last_len = |line| words(line).last().map(<[u8]>::len);
        let is_closed = file.has_a_writer() != Some(true);
        let signs = [last_len(&bytes) >= last_len(line), is_closed, was_whole];
        let has_each_word = words(&bytes).count() >= words(line).count();
        let is_whole = has_each_word && signs.into_iter().filter(|&it| it).count() >= 2;
        let ends = saved.extend(file, row.start)?.zip(saved.extend(file, row.end)?);
        let is_unchanged = file.read(row.start, row.end - row.start + 1)? == bytes;
        let Some((from, to)) = ends.filter(|_| is_unchanged) else { return Ok(None) };
        Ok(Some(Self {
            name: name.to_owned(),
            from,
            to,
            copy: Bytes::Only(Scrap::of(bytes)?),
            is_whole,
            is_closed,
            is_unended: true,
            is_torn: Shape::of(file, row.end)?.ends_in_half_a_row(file)?,
        }))
    }
}

impl Matcher {
    pub fn keep_remnant(&mut self, number: u64, remnant: Option<Remnant>) {
        self.remnants.remove(&number);
        if self.remnants.len() < MAX_REMNANTS {
            self.remnants.extend(remnant.map(|it| (number, it)));
        }
    }

    /// Has the unended line of a file saved first, if the one that has its name is about to fold it. Says whether there is one.
    pub(super) fn end_before_the_fold(
        &mut self,
        scan: &Scan,
        number: u64,
        name: &str,
        found: &mut Found,
    ) -> bool {
        let Some((remnant, cursor)) = self.remnants.remove(&number).zip(scan.cursors.get(number)) else {
            return false;
        };
        // A file that is written whole may have been seen in the midst of that.
        let is_owed = cursor.is_announced && cursor.saved == remnant.from && cursor.saved.len > 0;
        if !is_owed || cursor.ends_open || scan.options.policy.is_overwritten(name) {
            return false;
        }
        self.claim(Some(number), found);
        found.to_save = remnant.to_save(cursor);
        true
    }

    /// Adds to `found` those of the files that have gone or been displaced, and that can no longer be read.
    pub(super) fn save_remnants(&mut self, scan: &mut Scan, found: &mut BTreeMap<String, Found>) {
        self.remnants.retain(|&number, remnant| {
            let goes_on = |it: &Cursor| it.saved == remnant.from && it.origin != Origin::Lost;
            scan.cursors.has(number) && scan.cursors.get(number).is_none_or(goes_on)
        });
        let unread = self
            .remnants
            .iter()
            .filter(|&(&it, _)| self.unclaimed.contains(&it) && scan.handles.get(it).is_none());
        for (number, remnant) in Vec::from_iter(unread.map(|(&number, it)| (number, it.clone()))) {
            let Some(cursor) = scan.cursors.get(number).filter(|it| it.merge.is_none()) else { continue };
            let aside = hash_name(&aside_name(&remnant.name, number));
            if cursor.name.is_none_or(|name| name == aside) {
                let may_turn_up = self.awaited.contains(&number)
                    || self.missing.get(&number).is_none_or(|&since| scan.now - since < SETTLING);
                if remnant.is_whole || !may_turn_up {
                    found.extend(self.save_remnant(scan, number, remnant));
                }
            } else if (remnant.is_whole || remnant.is_closed) && cursor.name == Some(hash_name(&remnant.name))
                && cursor.stamp.len == remnant.to.len
                && self.missing.contains_key(&number)
                // A card that has dropped out may bring the file back.
                && !(scan.may_lack_files || scan.trouble.gone.is_some())
                && !found.contains_key(&remnant.name)
            {
                let mut file = Found::new(cursor.stamp, None, scan.now, scan.options.finished_after);
                self.claim(Some(number), &mut file);
                file.to_save = remnant.to_save(cursor);
                found.insert(remnant.name, file);
            }
        }
    }

    /// Gives a last part to each log whose rest will never come, or readers would wait for that for ever.
    pub(super) fn end_cut_short(&mut self, scan: &mut Scan, found: &mut BTreeMap<String, Found>) {
        for (number, name) in std::mem::take(&mut self.cut_short) {
            let is_past_reading = self.unclaimed.contains(&number) && scan.handles.get(number).is_none();
            let Some(log) = scan
                .cursors
                .get(number)
                .filter(|it| is_past_reading && it.merge.is_none() && it.has_parts_of_its_own())
            else {
                continue;
            };
            if log.stamp.len - log.saved.len > SAMPLE_BYTES {
                scan.missed.note(&name, Missed::ROWS, scan.now);
            }
            let name = aside_name(&name, number);
            found.extend(self.save_as(scan, number, &name, ToSave::OnlyItsName).map(|it| (name, it)));
        }
    }

    pub(super) fn save_remnant(
        &mut self,
        scan: &mut Scan,
        number: u64,
        remnant: Remnant,
    ) -> Option<(String, Found)> {
        let name = aside_name(&remnant.name, number);
        let to_save = remnant.to_save(scan.cursors.get(number)?);
        let found = self.save_as(scan, number, &name, to_save)?;
        Some((name, found))
    }
}
