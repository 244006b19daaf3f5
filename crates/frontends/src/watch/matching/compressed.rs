//! A log that a rotation has compressed. The log stays listed, so that a pattern finds it, and its copy is not sent.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::io::{self, Read};

use blindmesh_seal::{Displaces, leaving_no_plaintext};

use super::following::MAX_CANDIDATES;
use super::{Matcher, Scan};
use crate::watch::cursors::{Cursor, Merge, Origin, hash_name};
use crate::watch::fingerprint::Fingerprint;
use crate::watch::found::{Found, ToSave};
use crate::watch::kept::{Ending, Remnant};
use crate::watch::outline::{Outline, Stretch};
use crate::watch::piece::{Bytes, PieceReader};
use crate::watch::records::{SAMPLE_BYTES, is_line_end, unrotated};
use crate::watch::source::{Scrap, Source};
use crate::watch::unpacking::Compression;

/// A copy that has more than this beyond what is saved of its log is saved as it is. That much of one is in memory at a time.
const MAX_UNSAVED_BYTES: u64 = 2 << 20;

impl Matcher {
    pub(super) fn leave_out_compressed(&mut self, scan: &mut Scan, found: &mut BTreeMap<String, Found>) {
        let mut remnants = Vec::new();
        self.awaited.clear();
        let is_beside_its_original =
            |name: &&String| Compression::of(name).is_some_and(|it| found.contains_key(it.1));
        let beside_originals = BTreeSet::from_iter(found.keys().filter(is_beside_its_original).cloned());
        // A log has one copy, and the one that bears its name comes first.
        let lost =
            HashSet::<_>::from_iter(self.unclaimed.iter().filter_map(|&it| scan.cursors.get(it)?.name));
        let mut files = Vec::from_iter(found.iter_mut());
        files.sort_by_cached_key(|(name, _)| {
            !Compression::of(name).is_some_and(|it| lost.contains(&hash_name(it.1)))
        });
        for (name, file) in files {
            let is_declared = scan.options.policy.is_overwritten(name);
            file.number
                .inspect(|&own| scan.cursors.update(own, |it| it.is_declared_overwritten = is_declared));
            let (Some((compression, stem)), Some(own)) = (Compression::of(name), file.number) else {
                continue;
            };
            let is_new = scan.cursors.get(own).is_some_and(|it| it.is_arriving && it.known_len() == 0);
            let has_original = beside_originals.contains(name);
            if !is_new {
                self.note_saved_copy(scan, name, file);
                continue;
            }
            if !has_original && self.lately_gone(scan, stem).next().is_none() {
                continue;
            }
            // A compressor can write nothing for long, and deletes its original only once it has closed the copy.
            let is_open = || scan.open(name, file).is_ok_and(|it| it.has_a_writer() == Some(true));
            let is_whole = if has_original { file.has_paused() } else { file.holds_still() } && !is_open();
            // Until its log is durable, it may be the only copy of some rows.
            let is_log_waiting = self.lately_gone(scan, stem).any(|(_, it)| it.durable.is_some());
            if !is_whole && !file.is_overdue() || is_log_waiting {
                self.awaited.extend(Vec::from_iter(self.lately_gone(scan, stem).map(|(number, _)| number)));
                file.to_save = ToSave::Nothing;
                continue;
            }
            let search = |copy| leaving_no_plaintext(|| self.original_of(scan, stem, compression, &copy));
            let Ok(original) = scan.open(name, file).and_then(search) else {
                // One that is too much to unpack is saved, and readers are told of the log whose name it bears.
                let names = [stem, unrotated(stem)].map(|name| Some(hash_name(name)));
                let log =
                    self.lately_gone(scan, stem).find(|(_, it)| names.contains(&it.name)).map(|it| it.0);
                scan.cursors.update(own, |it| it.repeats = log);
                continue;
            };
            let Some((number, unsaved)) = original else { continue };
            if scan.cursors.get(number).is_some_and(|it| it.is_repeated || it.was_put_aside) {
                scan.cursors.update(own, |it| it.repeats = Some(number));
                continue;
            }
            if scan.cursors.get(own).is_some_and(|it| it.follows_a_saved_file) {
                scan.cursors.update(own, |it| it.repeats = Some(number));
                let len = scan
                    .cursors
                    .get(number)
                    .filter(|it| it.has_grown && unsaved.is_none())
                    .map(|it| it.saved.len);
                scan.cursors.update(own, |it| it.repeated_lens = len.zip(Some(file.stamp.len)));
                scan.cursors.update(number, |log| log.is_repeated = true);
                continue;
            }
            file.to_save = ToSave::Nothing;
            if let Some(remnant) = unsaved {
                let Remnant { from, to, .. } = remnant;
                let copy = scan.remnants.copy(PieceReader::new(remnant.copy, from, to), to.len - from.len);
                let Some(copy) = scan.trouble.attempt(name, copy) else { continue };
                scan.handles.close(number);
                remnants.extend(self.save_remnant(scan, number, Remnant { copy, ..remnant }));
            } else {
                let noted = scan.note_copy(own, number, name, file);
                scan.trouble.attempt(name, noted);
            }
        }
        found.extend(remnants);
    }

    /// A log may go only after its copy has been saved. If it grew, the copy is then merged into it. Otherwise both stay listed,
    /// and readers are told why.
    fn note_saved_copy(&mut self, scan: &mut Scan, name: &str, copy: &mut Found) -> Option<()> {
        let ((compression, stem), own) = Compression::of(name).zip(copy.number)?;
        if scan.cursors.get(own).filter(|it| it.has_parts_of_its_own())?.repeats.is_some() {
            return self.merge_into_its_log(scan, copy);
        }
        self.lately_gone(scan, stem)
            .find(|(_, log)| !log.is_gone && log.stamp.changed() <= copy.stamp.changed())?;
        let file = scan.open(name, copy).ok()?;
        let (number, unsaved) =
            leaving_no_plaintext(|| self.original_of(scan, stem, compression, &file)).ok()??;
        let log = scan.cursors.get(number).filter(|it| !it.is_repeated && !it.was_put_aside)?;
        let is_made_of_it = scan.cursors.get(own)?.was_made_from(log, copy);
        let is_overwritten = scan.cursors.get(own)?.displaces() == Displaces::Version;
        if !log.has_grown || !is_made_of_it || is_overwritten || unsaved.is_some() {
            scan.cursors.update(number, |log| log.merge = Some(Merge::twin(own)));
            return None;
        }
        let len = log.saved.len;
        scan.cursors
            .update(own, |it| (it.repeats, it.repeated_lens) = (Some(number), Some((len, copy.stamp.len))));
        scan.cursors.update(number, |log| log.is_repeated = true);
        self.merge_into_its_log(scan, copy)
    }

    /// Has a copy that is saved leave the listing once all of its log has arrived. The file then goes on as if it never was saved.
    fn merge_into_its_log(&mut self, scan: &mut Scan, copy: &mut Found) -> Option<()> {
        let own = copy.number?;
        let is_ready = |it: &&Cursor| it.is_announced && !it.has_unsaved() && !it.is_declared_overwritten;
        let saved = scan.cursors.get(own).filter(is_ready)?.clone();
        let (len, _) = saved.repeated_lens.filter(|&(_, own)| own == saved.saved.len)?;
        let merge = Some(Merge::at_start_of(saved.repeats?, len));
        scan.cursors.update(own, |it| (it.name, it.stamp, it.merge) = (None, it.stamp.of_no_file(), merge));
        scan.handles.close(own);
        self.unclaimed.insert(own);
        copy.number = Some(scan.begin(Cursor { origin: Origin::Repeat, held: None, outline: None, ..saved }));
        copy.to_save = ToSave::Nothing;
        Some(())
    }

    /// The logs that a file with this stem may be a copy of. Many have the same header, so one with no row goes by its name.
    fn lately_gone<'a>(&self, scan: &'a Scan, stem: &str) -> impl Iterator<Item = (u64, &'a Cursor)> {
        let names = [stem, unrotated(stem)].map(|name| Some(hash_name(name)));
        let lost = self.unclaimed.iter().filter_map(|&number| Some((number, scan.cursors.get(number)?)));
        lost.filter(move |(number, it)| {
            let is_recent = !it.is_gone || self.missing.contains_key(number);
            let can_be_told =
                it.is_log() && it.is_distinct() || it.fits_any_log() && names.contains(&it.name);
            is_recent
                && !it.is_declared_overwritten
                && it.merge.is_none()
                && can_be_told
                && it.has_parts_of_its_own()
        })
    }

    /// The log that a file is a copy of, and what the copy has that is not saved of that.
    fn original_of(
        &self,
        scan: &Scan,
        stem: &str,
        compression: Compression,
        copy: &Source,
    ) -> io::Result<Option<(u64, Option<Remnant>)>> {
        let unpacked = || compression.unpack(copy, true);
        let (mut start, mut hashes) = (Vec::new(), HashMap::new());
        unpacked()?.take(SAMPLE_BYTES).read_to_end(&mut start)?;
        let mut logs = Vec::from_iter(self.lately_gone(scan, stem).filter(|(_, it)| {
            it.outline.and_then(Outline::opening).is_none_or(|it| it.opens(&start, &mut hashes))
        }));
        logs.sort_by_key(|(_, it)| (it.was_put_aside, it.is_repeated, Reverse(it.saved.len)));
        for (number, &Cursor { saved: from, .. }) in logs.into_iter().take(MAX_CANDIDATES) {
            let (mut stream, mut unsaved) = (unpacked()?, Vec::new());
            if Fingerprint::of_stream(&mut stream, from.len)? != Some(from) {
                continue;
            }
            let more = stream.take(MAX_UNSAVED_BYTES).read_to_end(&mut unsaved)? as u64;
            if more == 0 {
                return Ok(Some((number, None)));
            }
            if more == MAX_UNSAVED_BYTES {
                return Err(io::ErrorKind::OutOfMemory.into());
            }
            if !has_another_log(scan, number, &unsaved)
                && let Some(to) = Fingerprint::of_stream(compression.unpack(copy, false)?, from.len + more)?
            {
                let (name, copy) = (unrotated(stem).to_owned(), Bytes::Only(Scrap::of(unsaved)?));
                return Ok(Some((number, Some(Remnant { name, from, to, copy, ending: Ending::Ended }))));
            }
        }
        Ok(None)
    }
}

/// Whether some other log than this one begins at one of these lines, as after `cat *.csv | gzip`.
fn has_another_log(scan: &Scan, log: u64, bytes: &[u8]) -> bool {
    let others =
        scan.cursors.iter().filter(|&(number, it)| number != log && it.rows().is_some_and(|it| it.has_a_row));
    let openings = Vec::from_iter(others.filter_map(|(_, it)| it.outline?.opening()));
    let starts = (0..bytes.len()).filter(|&at| at == 0 || is_line_end(&bytes[at - 1]));
    Stretch::opens_any(&openings, starts.map(|at| &bytes[at..]))
}

impl Scan<'_> {
    /// The copy takes over the log's place in the outbox. So it is saved after all if that is lost.
    fn note_copy(&mut self, own: u64, log: u64, name: &str, found: &Found) -> io::Result<()> {
        let saved = Fingerprint::EMPTY.extend(&self.open(name, found)?, found.stamp.len)?;
        let (number, repeats) = (log, Some(log));
        let (Some(saved), Some(log)) = (saved, self.cursors.get(log).cloned()) else { return Ok(()) };
        self.cursors.update(own, |cursor| {
            let Cursor { name, stamp, .. } = *cursor;
            let (origin, is_gone) = (Origin::Repeat, false);
            let (held, outline, offered, unended, merge, snapshot_len) = Default::default();
            *cursor = Cursor {
                name,
                stamp,
                saved,
                origin,
                is_gone,
                held,
                outline,
                offered,
                unended,
                merge,
                snapshot_len,
                repeats,
                repeated_lens: Some((log.saved.len, saved.len)),
                tables: None,
                ..log
            };
            cursor.note_repeat();
        });
        self.cursors.update(number, |log| log.is_repeated = true);
        self.cursors.sync_soon();
        tracing::info!("a compressed file in the watched folder is not saved, since the log in it is");
        Ok(())
    }
}

impl Cursor {
    /// A repeat has no part, so none need give its name.
    pub fn note_repeat(&mut self) {
        (self.is_announced, self.is_arriving) = (true, false);
    }
}
