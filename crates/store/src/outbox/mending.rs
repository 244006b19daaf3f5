//! Parity for the files that have to wait, so that a flipped bit or a bad sector there costs nothing.
//!
//! A save does not wait for it, since most objects are replicated within moments. It leaves out capsules, which a log has twice,
//! so no seal is left to erase.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use blindmesh_seal::range::GROUP_BYTES;
use rangemap::RangeSet;

use super::entry::Entry;
use super::scan::Scan;
use super::staged::{self, Temporary};
use super::{DIR, Outbox, capsules, entry};
use crate::large::{LargeFile, file_bytes};
use crate::log::{Log, LogName};
use crate::parity::{Cover, Parity, SECTOR, Spare};
use crate::{Error, Options, Result};

const PREFIX: &str = "parity-";

/// A file that can have parity.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Waiting {
    Log(LogName),
    Body(u64),
}

/// The files that have parity, each with the size that it had then, if this process made that.
pub type Protected = BTreeMap<Waiting, Option<u64>>;

pub fn protected_among(names: &[String]) -> Protected {
    let parse = |name: &str| {
        LogName::parse(name).map(Waiting::Log).or(staged::large_position(name).map(Waiting::Body))
    };
    names.iter().filter_map(|name| Some((parse(name.strip_prefix(PREFIX)?)?, None))).collect()
}

impl Waiting {
    fn path(self) -> String {
        match self {
            Self::Log(name) => name.path(DIR),
            Self::Body(position) => staged::large_path(position),
        }
    }

    fn parity_path(self) -> String {
        self.path().replacen('/', &format!("/{PREFIX}"), 1)
    }
}

impl Outbox {
    /// Gives parity to the first file that waits, lacks it, and comes after the one that this gave last. Blocks.
    pub fn protect_next(&self, last: Option<Waiting>) -> Option<Waiting> {
        self.protect_next_from(0, last)
    }

    /// The same, among the files that have this position or a later one.
    pub fn protect_next_from(&self, position: u64, last: Option<Waiting>) -> Option<Waiting> {
        if position >= self.end() {
            return None;
        }
        let unreplaced = self.replacing.read();
        let mut waiting = self.view.lock().waiting();
        let first_log = self.view.lock().log_for(position).map(|(log, _)| log);
        waiting.retain(|&file, _| match file {
            Waiting::Log(name) => Some(name) >= first_log,
            Waiting::Body(at) => at >= position,
        });
        let is_due = |&(file, size): &(Waiting, u64)| {
            Some(file) > last && self.protected.lock().get(&file) != Some(&Some(size))
        };
        let (file, size) = waiting.into_iter().find(is_due).filter(|_| !self.is_failed())?;
        let _unreplaced = matches!(file, Waiting::Log(_)).then_some(unreplaced);
        let has_it = self.parity_of(file).is_some_and(|it| it.cover.len >= size);
        match if has_it {
            Ok(())
        } else {
            self.write_parity(file, size, 2 * Options::default().reserve_bytes)
        } {
            Ok(()) => _ = self.protected.lock().insert(file, Some(size)),
            Err(error) => tracing::debug!(%error, "a file that waits has no parity"),
        }
        self.drop_spent_parity();
        Some(file)
    }

    /// Deletes some parity, to make room for a save. False if there is none.
    pub fn drop_some_parity(&self) -> bool {
        let (needed, unsent) = (self.needed_bases(), self.cursor().position);
        let bases = needed.into_iter().flatten().filter(|&base| base >= unsent && self.needs_twin(base));
        let logs = |base| self.view.lock().log_for(base).map(|(log, _)| Waiting::Log(log));
        let kept =
            BTreeSet::from_iter(bases.flat_map(|base| logs(base).into_iter().chain([Waiting::Body(base)])));
        let last = self.protected.lock().keys().copied().rfind(|file| !kept.contains(file));
        last.inspect(|file| _ = self.protected.lock().remove(file))
            .map(|file| self.disk.remove(&file.parity_path()))
            .is_some()
    }

    /// Gives parity to an unsent object, in place of a second copy that does not fit. No save then takes its room. Blocks.
    pub fn protect_base(&self, position: u64) -> Result<()> {
        self.note_bases(position, [position]);
        let (log, _) = self.view.lock().log_for(position).ok_or(Error::Missing)?;
        let record = self.first_record(position)?;
        let (record_end, entry) = (record.end(), Entry::decode(record.payload).ok_or(Error::Damaged)?);
        let waiting = self.view.lock().waiting();
        for (file, enough) in [(Waiting::Log(log), record_end), (Waiting::Body(position), 0)] {
            let Some(&size) = waiting.get(&file) else { continue };
            if self.parity_of(file).is_none_or(|it| it.cover.len < enough) {
                // Parity would only keep damage that is there already.
                if matches!(file, Waiting::Body(_))
                    && !self.open_body(&entry).is_ok_and(|it| it.find_harm().is_none())
                {
                    return Err(Error::Damaged);
                }
                self.write_parity(file, size, 0)?;
                self.protected.lock().insert(file, Some(size));
            }
        }
        Ok(())
    }

    /// Reads all the parity, deletes what has rotted so that it is made again, and gives the paths of that. Blocks.
    pub fn scrub_parity(&self) -> Vec<String> {
        let all = Vec::from_iter(self.protected.lock().keys().copied());
        let rotten = all.into_iter().filter(|&file| !self.parity_of(file).is_some_and(|it| it.is_intact()));
        let paths =
            rotten.filter(|file| self.protected.lock().remove(file).is_some()).map(Waiting::parity_path);
        paths.inspect(|path| _ = self.disk.remove(path)).collect()
    }

    /// How often a file has been mended since this was last asked.
    pub fn take_mended(&self) -> u64 {
        self.mended.swap(0, Relaxed)
    }

    /// Another file is about to take this log's name, and must never be mended into the old one.
    pub(super) fn drop_parity_of(&self, log: LogName) -> Result<()> {
        let file = Waiting::Log(log);
        self.disk.remove(&file.parity_path())?;
        let had_parity = self.protected.lock().remove(&file).is_some();
        if had_parity {
            self.disk.sync_dir(DIR)?;
        }
        Ok(())
    }

    pub(super) fn drop_spent_parity(&self) {
        if self.protected.lock().is_empty() {
            return;
        }
        let waiting = self.view.lock().waiting();
        let spent =
            Vec::from_iter(self.protected.lock().extract_if(.., |file, _| !waiting.contains_key(file)));
        spent.into_iter().for_each(|(file, _)| _ = self.disk.remove(&file.parity_path()));
    }

    /// Mends the logs that should have these positions. One with no parity is read only if it `has_rotted`, since a sector may hang.
    pub(super) fn mend_logs(&self, positions: Range<u64>, has_rotted: bool) {
        let first = self.view.lock().log_for(positions.start).map(|(log, _)| log);
        let logs = self.view.lock().logs_before(positions.end);
        for name in logs.into_iter().filter(|&log| Some(log) >= first) {
            let (parity, len) = (self.parity_of(Waiting::Log(name)), self.view.lock().len_of(name));
            let Some(len) = len.filter(|_| has_rotted || parity.is_some()) else { continue };
            let Ok(log) = Log::open(&*self.disk, DIR, name) else { continue };
            if let Some(parity) = parity
                && let Ok((gaps, _)) = survey(&log, parity.cover.len)
                && !gaps.is_empty()
            {
                // A save must not add to the last sector while that is replaced. To wait for one could be a deadlock.
                let no_save = self.tail.try_lock();
                let has_copy = |stretch: &Range<u64>| capsules::has_other_copy(&log, stretch);
                let spare = Spare { left_out: &has_copy, beyond_the_end: no_save.is_some() };
                self.mend(&parity, Waiting::Log(name), gaps, spare);
            }
            if has_rotted && let Ok((gaps, _)) = survey(&log, len) {
                gaps.into_iter().for_each(|gap| self.unflip_records(&log, gap));
            }
        }
    }

    /// The same for these bytes of a large body, and the hashes that prove them. False if it has no parity.
    pub(super) fn mend_body(&self, position: u64, body: &LargeFile, offsets: Range<u64>) -> bool {
        let groups = offsets.start / GROUP_BYTES * GROUP_BYTES..offsets.end.next_multiple_of(GROUP_BYTES);
        // The first of those hashes share a sector with the end of the body.
        let hashes = body.size() / SECTOR as u64 * SECTOR as u64..u64::MAX;
        let stretches = [groups, hashes].into_iter().filter(|it| !it.is_empty()).collect();
        let parity =
            self.parity_of(Waiting::Body(position)).filter(|it| it.cover.tag == *body.id().as_bytes());
        let spare = Spare { left_out: &|_| false, beyond_the_end: true };
        parity.map(|it| self.mend(&it, Waiting::Body(position), stretches, spare)).is_some()
    }

    /// If a power cut undoes this, it is done again.
    fn mend(&self, parity: &Parity, file: Waiting, stretches: RangeSet<u64>, spare: Spare) {
        if let Ok(file) = self.disk.open(&file.path())
            && stretches.into_iter().filter(|it| parity.mend(&*file, it.clone(), spare)).count() > 0
        {
            self.note_mended();
        }
    }

    pub(super) fn note_mended(&self) {
        tracing::warn!("unsent data was damaged on this disk, and has been mended: check the disk");
        self.mended.fetch_add(1, Relaxed);
    }

    fn parity_of(&self, file: Waiting) -> Option<Parity> {
        self.protected.lock().get(&file)?;
        Parity::open(self.disk.open(&file.parity_path()).ok()?)
    }

    fn write_parity(&self, file: Waiting, size: u64, left_free: u64) -> Result<()> {
        if self.disk.free_bytes()? < left_free + size / 15 {
            return Err(Error::Full);
        }
        let cover = match file {
            Waiting::Log(name) => {
                // Or the new parity would keep the damage that the old could still undo.
                self.mend_logs(name.number..name.number + 1, false);
                let (gaps, capsules) = survey(&Log::open(&*self.disk, DIR, name)?, size)?;
                Cover { tag: [0; 32], len: size, left_out: &gaps | &capsules }
            }
            Waiting::Body(position) => {
                let found = Scan::starting_at(position).next_if(self, |it, _| it.position == position)?;
                let item = found.ok_or(Error::Damaged)?.0.item;
                Cover { tag: *item.id.as_bytes(), len: file_bytes(item.size), left_out: RangeSet::new() }
            }
        };
        let name = Temporary::new(self.disk.clone())?;
        let draft = self.disk.create(name.path())?;
        Parity::write(&*draft, &cover, &*self.disk.open(&file.path())?)?;
        draft.sync()?;
        Ok(self.disk.rename(name.path(), &file.parity_path())?)
    }
}

/// Where the first `len` bytes of a log have no intact record, and where they have a capsule.
fn survey(log: &Log, len: u64) -> Result<(RangeSet<u64>, RangeSet<u64>)> {
    let (mut intact, mut capsules) = (RangeSet::new(), RangeSet::new());
    for record in log.reader(0, len) {
        let record = record?;
        intact.insert(record.offset..record.end());
        capsules.extend((record.kind == entry::CAPSULE).then(|| record.offset..record.end()));
    }
    Ok((intact.gaps(&(0..len)).collect(), capsules))
}
