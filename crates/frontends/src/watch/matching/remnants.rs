//! What was seen of a file that has gone, and is not saved. It is saved from its remnant, or else an alert tells of it.

use std::collections::BTreeMap;
use std::io::{self, Read};

use blindmesh_seal::{Displaces, aside_name, leaving_no_plaintext};

use super::following::MAX_CANDIDATES;
use super::{Matcher, Scan};
use crate::watch::cursors::{Cursor, Unended, hash_name};
use crate::watch::fingerprint::Fingerprint;
use crate::watch::found::{Found, SETTLING, ToSave};
use crate::watch::kept::{Ending, Remnant};
use crate::watch::missed::Missed;
use crate::watch::piece::MAX_PART_BYTES;
use crate::watch::policy::Kind;
use crate::watch::records::Shape;
use crate::watch::source::Source;
use crate::watch::unpacking::is_any_zipped;

/// A cursor keeps only the hash of its name.
const UNNAMED: &str = "a file that has gone";

impl Remnant {
    /// Readers are told of a log's unended line, however whole it looks. A table that is written at once often has one.
    fn to_save(&self, cursor: &Cursor) -> ToSave {
        let is_torn = match self.ending {
            Ending::Ended => false,
            Ending::Unended { is_whole, is_torn } => is_torn || !is_whole || cursor.has_grown,
        };
        ToSave::Remnant { bytes: self.copy.clone(), to: self.to, is_torn }
    }
}

impl Scan<'_> {
    /// Whether other readings have taken the place of those that a table had after all that is saved of it. It is then another
    /// table. In a log that grows, they would be a correction or a new closing line.
    pub(super) fn has_replaced_its_remnant(
        &self,
        number: u64,
        cursor: &Cursor,
        name: &str,
        file: &Source,
    ) -> io::Result<bool> {
        let has_just_moved = cursor.is_arriving && cursor.is_rotated;
        let declared = self.options.policy.kind_of(name);
        if cursor.has_grown
            || has_just_moved
            || declared.map_or(!cursor.is_owed_its_end(), |it| it != Kind::Log)
        {
            return Ok(false);
        }
        let is_a_table = || {
            let is_kept = self.remnants.get(number).is_some();
            io::Result::Ok(
                is_kept
                    || declared.is_some()
                        && cursor.forerunner.is_none()
                        && Shape::of(file, file.stat()?.len)?.is_text(),
            )
        };
        Ok(self.lacks_its_remnant(number, cursor, file)? && is_a_table()?)
    }

    /// Whether a zip file in the folder has all that was seen of a log. That is saved like any other file.
    fn has_been_zipped(&self, cursor: &Cursor, found: &BTreeMap<String, Found>) -> bool {
        let Some(tail) = cursor.unended.map(|it| it.tail).filter(|it| it.end == cursor.stamp.len) else {
            return false;
        };
        let is_the_log = |stream: &mut dyn Read| {
            Ok(Fingerprint::of_stream(&mut *stream, cursor.saved.len)? == Some(cursor.saved)
                && tail.is_in_rest(stream, cursor.saved.len)?)
        };
        let zips = found.iter().filter(|(name, it)| {
            name.rsplit('.').next().is_some_and(|it| it.eq_ignore_ascii_case("zip"))
                && it.stamp.is_no_older_than(cursor.stamp)
        });
        zips.take(MAX_CANDIDATES).any(|(name, it)| {
            let search = |zip| leaving_no_plaintext(|| is_any_zipped(&zip, is_the_log));
            self.open(name, it).and_then(search).unwrap_or(false)
        })
    }

    /// Whether a file lacks the bytes that were seen after all that this cursor has saved.
    pub(super) fn lacks_its_remnant(&self, number: u64, cursor: &Cursor, file: &Source) -> io::Result<bool> {
        let is_a_line = |it: &Unended| it.tail.end > cursor.saved.len && it.may_be_a_reading();
        let has_it = match self.remnants.get(number).filter(|it| it.from == cursor.saved) {
            Some(remnant) => remnant.to.matches_end(file),
            // A restart has forgotten the line, though not its hash.
            None => cursor.unended.filter(is_a_line).map_or(Ok(true), |it| it.tail.is_in(file)),
        };
        Ok(!has_it?)
    }
}

impl Unended {
    fn may_be_a_reading(self) -> bool {
        !self.is_no_reading && !self.tail.is_padding()
    }
}

impl Cursor {
    /// Whether its remnant is to be saved before it is folded. A file that is written whole may have been seen in the midst of that.
    fn is_owed_its_end(&self) -> bool {
        self.is_announced && self.saved.len > 0 && !self.ends_open
    }

    /// Whether a look has seen bytes of its file that are not saved, and may be readings.
    fn lacks_seen_bytes(&self) -> bool {
        let has_more =
            self.known_len() < self.stamp.len && self.unended.is_none_or(Unended::may_be_a_reading);
        let was_unpacked = self.offered.is_some_and(|it| it.len > self.saved.len && it.is_unpacked.is_some());
        self.snapshot_len.is_none() && (has_more || was_unpacked)
    }
}

impl Matcher {
    /// Has the unended line of a file saved first, if the one that has its name is about to fold it. Says whether there is one.
    pub(super) fn end_before_the_fold(
        &mut self,
        scan: &Scan,
        number: u64,
        name: &str,
        found: &mut Found,
    ) -> bool {
        let Some((remnant, cursor)) = scan.remnants.get(number).zip(scan.cursors.get(number)) else {
            return false;
        };
        if cursor.saved != remnant.from
            || !cursor.is_owed_its_end()
            || scan.options.policy.is_overwritten(name)
        {
            return false;
        }
        self.claim(Some(number), found);
        found.to_save = remnant.to_save(cursor);
        true
    }

    /// Adds to `found` those of the files that have gone or been displaced, and that can no longer be read.
    pub(super) fn save_remnants(&mut self, scan: &mut Scan, found: &mut BTreeMap<String, Found>) {
        scan.remnants.forget_the_spent(scan.cursors);
        let unread = scan
            .remnants
            .iter()
            .filter(|&(it, _)| self.unclaimed.contains(&it) && scan.handles.get(it).is_none());
        for (number, remnant) in Vec::from_iter(unread.map(|(number, it)| (number, it.clone()))) {
            let Some(cursor) = scan.cursors.get(number).filter(|it| it.merge.is_none()) else { continue };
            let aside = hash_name(&aside_name(&remnant.name, number));
            if cursor.name.is_none_or(|name| name == aside) {
                let may_turn_up = self.awaited.contains(&number)
                    || self.missing.get(&number).is_none_or(|&since| scan.now - since < SETTLING);
                if remnant.is_whole() || !may_turn_up {
                    found.extend(self.save_remnant(scan, number, remnant));
                }
            } else if cursor.name == Some(hash_name(&remnant.name))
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
        for (number, name) in self.begun_again.clone() {
            let is_past_reading = self.unclaimed.contains(&number) && scan.handles.get(number).is_none();
            let may_promise_more =
                |it: &Cursor| it.rows().is_some() && it.has_unsaved() && it.saved.len >= MAX_PART_BYTES / 2;
            let is_cut_short =
                |it: &Cursor| may_promise_more(it) && it.merge.is_none() && it.has_parts_of_its_own();
            if is_past_reading && scan.cursors.get(number).is_some_and(is_cut_short) {
                self.tell_of_missed(scan, number, found, &BTreeMap::new());
                let name = aside_name(&name, number);
                found.extend(self.save_as(scan, number, &name, ToSave::OnlyItsName).map(|it| (name, it)));
            }
        }
    }

    /// Call it as a cursor's file is taken to have gone. It tells of a log that had bytes which nothing has any more.
    pub(super) fn tell_of_missed(
        &self,
        scan: &mut Scan,
        number: u64,
        found: &BTreeMap<String, Found>,
        before: &BTreeMap<String, Found>,
    ) {
        let Some(cursor) = scan.cursors.get(number).filter(|it| !it.is_gone && it.lacks_seen_bytes()) else {
            return;
        };
        if cursor.merge.is_some() || scan.handles.get(number).is_some() || scan.remnants.get(number).is_some()
        {
            return;
        }
        let last_listed = || before.iter().find(|(_, it)| it.number == Some(number)).map(|(name, _)| name);
        let name = self.begun_again.get(&number).or_else(last_listed);
        let is_a_log = match name.and_then(|it| scan.options.policy.kind_of(it)) {
            Some(kind) => kind == Kind::Log,
            None => {
                // Its name has gone, but the scan that left those bytes took them for a log's.
                (cursor.has_grown || cursor.rows().is_some() || name.is_none() && cursor.unended.is_some())
                    && cursor.displaces() != Displaces::Version
                    && !cursor.is_declared_overwritten
            }
        };
        if is_a_log && !scan.has_been_zipped(cursor, found) {
            scan.missed.note(name.map_or(UNNAMED, String::as_str), Missed::ROWS, scan.now);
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
