//! Logs that the gate has kept, since the cursor passed something in them that is not known to be replicated.
//!
//! Such a log gets a second name, `aside-NAME`, and loses its first once the cursor has left it. An intact object
//! there is a *stray*. It is sent at the position that it was saved at, since readers take a hole for a loss until
//! it is filled. What cannot be read is tried again, until it can be or the operator writes it off.

use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;

use rangemap::RangeSet;

use super::audit::Audit;
use super::cursor::CursorFile;
use super::cut::Cutting;
use super::entry::{self, Entry};
use super::gate::Verdict;
use super::view::count;
use super::{Cut, DIR, Outbox};
use crate::log::{Log, LogName, Record};
use crate::{Disk, Error, Result};

const PREFIX: &str = "aside-";
/// No log has more objects.
const MOST_IN_A_LOG: u64 = 1 << 17;

/// What kept a log when it was last judged.
#[derive(Clone, Copy)]
pub struct Aside {
    strays: u64,
    /// No stray lies at or after this position.
    strays_end: u64,
    unread: u64,
}

/// What is set aside, in all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SetAside {
    /// Where its oldest log begins, if there is any.
    pub first: Option<u64>,
    /// How many objects were waiting to be sent at the last look.
    pub strays: u64,
    /// Up to how many could not be read then.
    pub unread: u64,
    /// This grows whenever another look is needed.
    pub changes: u64,
}

impl Aside {
    /// An earlier process set it aside, and its alert stands until it has been read.
    pub const UNSEEN: Self = Self { strays: 0, strays_end: u64::MAX, unread: 1 };

    fn of(verdict: &Verdict) -> Self {
        let strays_end = verdict.strays.last().map_or(0, |last| last.end);
        Self { strays: count(&verdict.strays), strays_end, unread: count(&verdict.unread) }
    }
}

pub fn path(log: LogName) -> String {
    format!("{DIR}/{PREFIX}{log}")
}

pub fn logs_among(names: &[String]) -> impl Iterator<Item = LogName> {
    names.iter().filter_map(|name| LogName::parse(name.strip_prefix(PREFIX)?))
}

/// The logs on a disk that are set aside and no longer in use, each with its path.
pub fn logs(disk: &dyn Disk) -> Result<Vec<(LogName, String)>> {
    let names = disk.list(DIR)?;
    Ok(logs_among(&names)
        .filter(|log| !names.contains(&log.to_string()))
        .map(|log| (log, path(log)))
        .collect())
}

impl Outbox {
    /// What the cursor has passed, and is not known to be replicated.
    pub fn aside(&self) -> SetAside {
        let gate = self.gate.lock();
        SetAside {
            first: gate.aside.keys().next().map(|log| log.number),
            strays: gate.aside.values().map(|it| it.strays).sum(),
            unread: gate.aside.values().map(|it| it.unread).sum(),
            changes: gate.changes,
        }
    }

    /// The positions of all that is in the logs in use, released or not. Proofs end with the process, so a start has
    /// to give those again.
    pub fn span(&self) -> Range<u64> {
        self.view.lock().span()
    }

    /// The positions that the logs which are set aside may have.
    pub fn spans_set_aside(&self) -> RangeSet<u64> {
        let aside: Vec<_> = self.gate.lock().aside.keys().copied().collect();
        aside.into_iter().map(|log| log.number..self.end_of(log)).filter(|span| !span.is_empty()).collect()
    }

    /// From the first to the last position that could not be read, or that waits in a log that is set aside.
    pub fn kept(&self) -> Option<Range<u64>> {
        let SetAside { strays, unread, .. } = self.aside();
        let mut kept = if strays + unread > 0 { self.spans_set_aside() } else { RangeSet::new() };
        kept.extend(self.view.lock().unread().iter().cloned());
        Some(kept.first()?.start..kept.last()?.end)
    }

    /// Whether any of these positions could not be read at the last try, or may be in a log that is set aside.
    pub fn is_in_doubt(&self, positions: Range<u64>) -> bool {
        !positions.is_empty() && self.spans_set_aside().overlaps(&positions) || self.is_unread(positions)
    }

    /// Reads all that is set aside again, and deletes what may go now. Blocks.
    pub fn review(&self) {
        if !self.is_trying_aside.load(SeqCst) {
            self.review_all(&mut self.cursor_file.lock(), false);
        }
    }

    /// Reads what a review would, but holds no lock and changes nothing, so it can be left behind if a sector hangs. Until it
    /// ends, nothing that is set aside is reviewed or cut, and that counts as it did. Cuts take the log that it waits for
    /// as unreadable, and go on to the next.
    pub fn try_reading_aside(&self, on_progress: &dyn Fn()) {
        self.is_trying_aside.store(true, SeqCst);
        self.read_aside(on_progress, &|log| *self.awaited_log.lock() = log);
        self.is_trying_aside.store(false, SeqCst);
    }

    /// A [`review`](Self::review) that holds up no save or release if a sector hangs, since it meets that before it takes a lock.
    pub fn review_beside_saves(&self) {
        if !self.is_trying_aside.load(SeqCst) {
            self.read_aside(&|| (), &|_| ());
            self.review();
        }
    }

    fn read_aside(&self, on_progress: &dyn Fn(), on_awaiting: &dyn Fn(Option<LogName>)) {
        let logs: Vec<_> = self.gate.lock().aside.keys().copied().collect();
        for name in logs {
            on_progress();
            on_awaiting(Some(name));
            let audited = self.open_and_audit(name, self.passed_in(name));
            on_awaiting(None);
            let Ok((log, audit)) = audited else { continue };
            let mut has_stray = false;
            for entry in &audit.unproved {
                on_progress();
                if let Ok((_, body)) = self.parts_of(&log, entry)
                    && !has_stray
                {
                    has_stray = body.is_none_or(|file| file.find_harm_and_tell(on_progress).is_none());
                }
            }
        }
    }

    /// Like [`cut`](Self::cut), but of the strays.
    pub fn cut_strays(&self, from: u64, max_bytes: usize) -> Option<Cut> {
        if self.is_trying_aside.load(SeqCst) {
            return None;
        }
        let aside = self.gate.lock().aside.clone();
        let mut logs = aside.into_iter().filter(|(_, it)| it.strays_end > from);
        logs.find_map(|(name, _)| {
            let (log, audit) = self.open_and_audit(name, self.passed_in(name)).ok()?;
            self.cut_from(&log, audit.unproved.into_iter().filter(|it| it.position >= from), max_bytes)
        })
    }

    pub(super) fn may_be_stray(&self, position: u64) -> bool {
        let last = self
            .gate
            .lock()
            .aside
            .iter()
            .rfind(|(log, _)| log.number <= position)
            .map(|(&log, &it)| (log, it));
        last.is_some_and(|(log, it)| position < it.strays_end.min(self.end_of(log)))
    }

    pub(super) fn set_aside(&self, log: LogName, verdict: &Verdict) {
        tracing::warn!(%log, "a file of the outbox is set aside, since not all of it is known to be replicated");
        let mut gate = self.gate.lock();
        gate.aside.insert(log, Aside::of(verdict));
        gate.changes += 1;
        drop(gate);
        self.mark_deleted_bodies(log).ok();
        // Before the cursor is written. Failing this, it keeps its first name, and the next start judges it again.
        self.link_aside(log).ok();
    }

    pub(super) fn link_aside(&self, log: LogName) -> Result<()> {
        self.disk.link(&log.path(DIR), &path(log))?;
        Ok(self.disk.sync_dir(DIR)?)
    }

    /// If `gives_up`, what cannot be read now is counted as lost.
    pub(super) fn review_all(&self, cursor: &mut CursorFile, gives_up: bool) {
        let logs: Vec<_> = self.gate.lock().aside.keys().copied().collect();
        for log in logs {
            if let Err(error) = self.review_log(log, cursor, gives_up) {
                tracing::warn!(%error, "a file that was set aside could not be cleared; that is tried again");
            }
        }
        self.drop_spent_covers();
    }

    fn review_log(&self, log: LogName, cursor: &mut CursorFile, gives_up: bool) -> Result<()> {
        // Failing this, the worst is a false alert.
        self.mark_deleted_bodies(log).ok();
        let mut verdict = self.judge(log, self.passed_in(log), true);
        let mut lost = &verdict.rotten_records | &verdict.rotten_parts;
        let given_up = {
            let mut gate = self.gate.lock();
            if gives_up {
                gate.given_up.extend(verdict.unread.iter().cloned());
            }
            &gate.given_up & &verdict.unread
        };
        for positions in given_up {
            verdict.unread.remove(positions.clone());
            lost.insert(positions);
        }
        self.count_released_losses(&lost, cursor)?;
        self.gate.lock().aside.insert(log, Aside::of(&verdict));
        if !self.retire_aside(log, &verdict)? && verdict.strays.is_empty() && !self.is_in_use(log) {
            self.blank_spent_capsules(log, &verdict.unread)?;
        }
        Ok(())
    }

    /// They must be on record before their evidence goes.
    fn count_released_losses(&self, lost: &RangeSet<u64>, cursor: &mut CursorFile) -> Result<()> {
        if !lost.is_empty() {
            let checkpoint = self.view.lock().lose_released(lost);
            self.note_last_loss();
            cursor.write(&checkpoint)?;
        }
        cursor.settle()
    }

    /// The log may lie here for long, and a thief must not find the seals of what is replicated.
    fn blank_spent_capsules(&self, name: LogName, unread: &RangeSet<u64>) -> Result<()> {
        let log = self.open_either(name)?;
        let spent = spent_capsules(&log, unread)?;
        spent.iter().try_for_each(|&(offset, len)| log.blank(offset, len, entry::SPENT))?;
        if !spent.is_empty() {
            log.file().sync()?;
        }
        Ok(())
    }

    pub(super) fn open_and_audit(&self, name: LogName, before: u64) -> Result<(Log, Audit)> {
        let (log, from) = (self.open_either(name)?, self.gate.lock().cleared(name));
        self.audit(&log, from, before).map(|audit| (log, audit))
    }

    pub(super) fn open_either(&self, name: LogName) -> Result<Log> {
        match Log::open(&*self.disk, DIR, name) {
            Err(Error::Missing) => Log::open_at(&*self.disk, &path(name), name),
            log => log,
        }
    }

    pub(super) fn is_in_use(&self, log: LogName) -> bool {
        self.view.lock().len_of(log).is_some()
    }

    /// The position before which the cursor has passed this log's objects.
    fn passed_in(&self, log: LogName) -> u64 {
        if self.is_in_use(log) { self.cursor().position } else { u64::MAX }
    }

    /// No object of this log should be at or after this position.
    pub(super) fn end_of(&self, log: LogName) -> u64 {
        let in_use = self.view.lock().start_after(log);
        let aside = self.gate.lock().aside.keys().map(|it| it.number).find(|&it| it > log.number);
        in_use.into_iter().chain(aside).fold(log.number.saturating_add(MOST_IN_A_LOG), u64::min)
    }

    fn cut_from(&self, log: &Log, mut entries: impl Iterator<Item = Entry>, max_bytes: usize) -> Option<Cut> {
        let (first, capsule, body) = entries.find_map(|entry| {
            let (capsule, body) = self.parts_of(log, &entry).ok()?;
            // All of it is read first, or each try would spend the radio on the part before a bad sector.
            body.as_ref().is_none_or(|file| file.find_harm().is_none()).then_some((entry, capsule, body))
        })?;
        let (place, mut cutting) = (first.capsule, Cutting::new(first, &capsule));
        if let Some(file) = body {
            return Some(cutting.with_body(capsule, file));
        }
        for entry in entries {
            if entry.capsule != place || !cutting.takes(&entry, &capsule, max_bytes) {
                break;
            }
            cutting.push(entry);
        }
        Some(cutting.finish(capsule))
    }
}

/// The offset and length of each copy of a capsule that no `unread` position can be under.
fn spent_capsules(log: &Log, unread: &RangeSet<u64>) -> Result<Vec<(u64, usize)>> {
    // An object is under the last capsule before it. These are the copies of that, and whether anything needs it.
    let (mut copies, mut is_needed) = (Vec::<Record>::new(), false);
    let (mut spent, mut reached, size) = (Vec::new(), 0, log.file().size()?);
    for record in log.reader(0, size) {
        let record = record?;
        is_needed |= std::mem::replace(&mut reached, record.end()) != record.offset;
        is_needed |= entry::position(&record).is_some_and(|position| unread.contains(&position));
        if record.kind == entry::CAPSULE {
            if copies.last().is_none_or(|copy| copy.payload != record.payload) {
                spent.extend(copies.drain(..).filter(|_| !is_needed));
                is_needed = false;
            }
            copies.push(record);
        }
    }
    spent.extend(copies.into_iter().filter(|_| !is_needed && reached == size));
    Ok(spent.iter().map(|copy| (copy.offset, copy.payload.len())).collect())
}
