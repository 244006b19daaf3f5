//! Making writes durable, many at once and off the owner's thread.

use std::collections::BTreeMap;
use std::mem::take;
use std::ops::Range;

use blindmesh_seal::{BatchId, MachineId};

use super::Store;
use super::flush::Flush;
use crate::index::Checkpoint;
use crate::index::rows::{Condition, Place, Tag};
use crate::log::{HEADER_BYTES, LogName};
use crate::log_set::Unsynced;
use crate::segment::SEGMENTS;
use crate::{Error, Result, Run, Shelf};

/// Bounds what a restart must read again.
const CHECKPOINT_BYTES: u64 = 64 << 20;
/// A log stays open from when it is indexed until it is synced, and each start leaves two more.
const MAX_UNSYNCED_LOGS: usize = 64;
/// With this many checkpoints' worth of changes in memory, commits wait for the index after all.
const MAX_CHECKPOINT_LAG: usize = 16;

/// A point in the order of writes since the store was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WriteNumber(u64);

/// What has been written, and how much of it is safe.
#[derive(Default)]
pub(super) struct Progress {
    written: WriteNumber,
    durable: WriteNumber,
    unsynced_bytes: u64,
    bytes_since_checkpoint: u64,
    /// The index has changes that reading the logs' tails again would not repeat.
    needs_checkpoint: bool,
    /// A scrub has told of damage since the index was last corrected.
    pub is_damage_told: bool,
    pub state: CommitState,
    /// The batches whose large files the next commit is to move into place.
    pub linked: Vec<BatchId>,
    /// Records to overwrite, with their lengths.
    pub blanks: Vec<(Place, usize)>,
    /// What lies between records in key logs, and is to be wiped.
    pub remnants: Vec<(LogName, Range<u64>)>,
    /// The blanks and remnants that the running commit has taken.
    overwriting: Vec<(LogName, Range<u64>)>,
    /// Small files to replace.
    pub files: BTreeMap<&'static str, Vec<u8>>,
}

#[derive(Default)]
pub(super) enum CommitState {
    #[default]
    Idle,
    Running,
    /// The disk had no room for this commit. It is the next to run.
    Postponed(Commit),
    /// An fsync has failed. This lasts until the store is opened again.
    Failed,
}

impl Progress {
    pub fn wrote(&mut self, bytes: u64) {
        self.written.0 += 1;
        self.unsynced_bytes += bytes;
        self.bytes_since_checkpoint += bytes;
    }

    /// The stretches of key logs that this commit or the next overwrites.
    pub fn overwrites(&self) -> impl Iterator<Item = (LogName, Range<u64>)> {
        let stretch = |&(at, len): &(Place, usize)| {
            (at.log, at.offset..at.offset.saturating_add(HEADER_BYTES + len as u64))
        };
        self.blanks.iter().map(stretch).chain(self.remnants.iter().chain(&self.overwriting).cloned())
    }

    pub fn corrected(&mut self) {
        (self.needs_checkpoint, self.is_damage_told) = (true, false);
    }
}

/// The fsyncs for everything written before it began. It may run on any thread.
#[must_use = "no other commit can begin until this one has run and ended"]
pub struct Commit {
    flush: Box<Flush>,
    durable: Durable,
    bytes: u64,
}

/// A commit that has run, to be handed back to [`Store::end_commit`].
#[must_use = "no other commit can begin until this one has ended"]
pub struct Committed {
    commit: Commit,
    outcome: Result<()>,
}

/// What a commit made durable.
#[derive(Clone, Debug, Default)]
pub struct Durable {
    /// Every write up to and including this one.
    pub through: WriteNumber,
    /// The held runs, as they were when the commit began, of each producer whose runs had changed.
    pub held: Vec<(MachineId, Vec<Run>)>,
}

impl Commit {
    /// Blocks until the disk has it all.
    pub fn run(mut self) -> Committed {
        let outcome = self.flush.run();
        Committed { commit: self, outcome }
    }

    /// A segment has been dropped before this could run.
    pub(super) fn leave_out(&mut self, segment: LogName) {
        self.flush.logs.retain(|unsynced| unsynced.log.name() != segment);
    }
}

impl Store {
    /// The latest write of any kind.
    pub fn written(&self) -> WriteNumber {
        self.progress.written
    }

    /// The latest write that a commit has made durable.
    pub fn durable(&self) -> WriteNumber {
        self.progress.durable
    }

    /// False once the disk has failed, and while a commit is put off for want of room.
    pub fn can_commit(&self) -> bool {
        matches!(self.progress.state, CommitState::Idle | CommitState::Running)
    }

    /// How much has been written and is not yet durable.
    pub fn unsynced_bytes(&self) -> u64 {
        self.progress.unsynced_bytes
    }

    /// Begins a commit, unless one is running or there is nothing to do or to report.
    ///
    /// This is also when the store looks after itself: it rebuilds a wrong index and keeps to its
    /// budget. So call it after reads too, and now and then when idle. It is cheap if nothing is due.
    pub fn begin_commit(&mut self) -> Option<Commit> {
        if matches!(self.progress.state, CommitState::Postponed(_)) {
            // Dropping old segments may be what makes room for it.
            self.upkeep_error = self.keep_room().err();
        }
        match take(&mut self.progress.state) {
            CommitState::Idle => {}
            CommitState::Postponed(commit) => {
                self.progress.state = CommitState::Running;
                return Some(commit);
            }
            state @ (CommitState::Running | CommitState::Failed) => {
                self.progress.state = state;
                return None;
            }
        }
        self.upkeep_error = self.maintain().err().filter(|error| !matches!(error, Error::Cold));
        let Progress { written, durable, needs_checkpoint, .. } = self.progress;
        let index = &mut self.ledger.index;
        index.collect();
        let is_lagging = index.pending_rows() / MAX_CHECKPOINT_LAG > self.options.checkpoint_rows;
        let (is_writing, is_broken) = (index.is_writing(), index.is_broken() && !self.is_blocking);
        let is_idle =
            written == durable && !needs_checkpoint && !is_broken && self.ledger.unreported.is_empty();
        if self.is_failed() || is_idle {
            return None;
        }
        self.progress.state = CommitState::Running;
        let changed = take(&mut self.ledger.unreported);
        let held = self.held_runs(changed);
        // Rot that has been reported must not be forgotten by a restart.
        let is_awaited = needs_checkpoint || is_lagging;
        let mut flush = self.begin_flush(&held, is_awaited || (!is_writing && self.is_checkpoint_due()));
        flush.defers_checkpoint = self.options.checkpoint_in_background && !is_awaited;
        // If no index can stand in for it meanwhile, it stays broken, and the next commit tries again.
        if is_broken && let Ok(index) = self.take_index() {
            flush.index = Some((index, self.options.index.clone()));
        }
        Some(Commit {
            flush: Box::new(flush),
            durable: Durable { through: written, held },
            bytes: self.progress.unsynced_bytes,
        })
    }

    /// Ends a commit. After an error, nothing that it covered may be acknowledged. [`Error::Full`] only puts
    /// it off, and [`Error::Damaged`] is a large file that had gone. After [`Error::Failed`], no more can begin.
    pub fn end_commit(&mut self, committed: Committed) -> Result<Durable> {
        self.progress.state = CommitState::Idle;
        if matches!(committed.outcome, Err(Error::Cold)) {
            self.progress.state = CommitState::Postponed(committed.commit);
            return Err(Error::Full);
        }
        let Committed { commit: Commit { mut flush, durable, bytes }, outcome } = committed;
        let unlinked = take(&mut flush.unlinked);
        self.end_flush(*flush, outcome)?;
        self.progress.durable = durable.through;
        self.progress.unsynced_bytes -= bytes;
        if unlinked.is_empty() {
            return Ok(durable);
        }
        // The runs in hand still have those batches, so the next commit reports afresh.
        self.ledger.unreported.extend(durable.held.iter().map(|(producer, _)| *producer));
        for id in unlinked {
            if let Some(batch) = self.ledger.index.get(&Tag::Large.key(&[id.as_bytes()]))? {
                self.set_condition(self.ledger.named_row(&batch)?, Condition::Rotten)?;
            }
        }
        Err(Error::Damaged)
    }

    /// Commits on this thread.
    pub fn commit(&mut self) -> Result<Durable> {
        match self.begin_commit() {
            Some(commit) => self.end_commit(commit.run()),
            None if self.is_failed() => Err(Error::Failed),
            None => Ok(Durable { through: self.durable(), held: Vec::new() }),
        }
    }

    /// Has the next commit save the index too. For a clean shutdown: only an archive can tell damage beyond the
    /// index's last checkpoint from a write that a crash cut short.
    pub fn checkpoint_next(&mut self) {
        self.progress.needs_checkpoint |= self.ledger.index.pending_rows() > 0;
    }

    pub(super) fn is_checkpoint_due(&self) -> bool {
        self.ledger.index.pending_rows() >= self.options.checkpoint_rows
            || self.progress.bytes_since_checkpoint >= CHECKPOINT_BYTES
            || self.segments.unsynced.len() + self.key_logs.unsynced.len() >= MAX_UNSYNCED_LOGS
    }

    /// Syncs everything and saves the index, on this thread. No commit may be running.
    pub(super) fn checkpoint(&mut self) -> Result<()> {
        let mut flush = self.begin_flush(&self.held_runs(self.producers()), true);
        let outcome = flush.run();
        self.end_flush(flush, outcome)
    }

    fn held_runs(&self, producers: impl IntoIterator<Item = MachineId>) -> Vec<(MachineId, Vec<Run>)> {
        producers.into_iter().map(|producer| (producer, self.runs(Shelf::Held, producer).to_vec())).collect()
    }

    fn begin_flush(&mut self, held: &[(MachineId, Vec<Run>)], with_checkpoint: bool) -> Flush {
        let (mut logs, mut dirs, mut finished) = (Vec::new(), Vec::new(), Vec::new());
        for set in [&mut self.key_logs, &mut self.segments] {
            logs.extend(take(&mut set.unsynced).into_values());
            dirs.extend(take(&mut set.has_unsynced_names).then_some(set.dir));
        }
        // Key logs stay where their records can be erased.
        self.key_logs.finished.clear();
        finished.extend(take(&mut self.segments.finished).iter().map(|name| name.path(SEGMENTS)));
        self.progress.overwriting = self.progress.overwrites().collect();
        let mut blanks = BTreeMap::<_, Vec<_>>::new();
        for (place, len) in take(&mut self.progress.blanks) {
            blanks.entry(place.log).or_default().push((place.offset, len));
        }
        let may_checkpoint = with_checkpoint && !self.ledger.index.is_broken();
        let checkpoint = if may_checkpoint { Some(self.begin_checkpoint()) } else { None };
        let (linked, rotten_files) = (take(&mut self.progress.linked), self.rotten_files.take_unsaved());
        let lives = take(&mut self.ledger.unnoted);
        let layers = held.iter().map(|(id, runs)| (*id, self.ledger.layers(Shelf::Held, *id, runs)));
        Flush {
            disk: self.disk.clone(),
            queue: self.queue.clone(),
            remnants: take(&mut self.progress.remnants),
            files: take(&mut self.progress.files),
            index: None,
            unlinked: Vec::new(),
            unerased: Vec::new(),
            logs,
            dirs,
            linked,
            rotten_files,
            held: self.ever_held.as_mut().and_then(|ever_held| ever_held.begin_note(layers, lives)),
            blanks,
            checkpoint,
            defers_checkpoint: false,
            finished,
        }
    }

    fn begin_checkpoint(&mut self) -> Checkpoint {
        self.progress.needs_checkpoint = false;
        self.progress.bytes_since_checkpoint = 0;
        self.ledger.save();
        self.segments.save(&mut self.ledger.index);
        self.key_logs.save(&mut self.ledger.index);
        let head = self.head();
        self.ledger.index.set(Tag::Head.key(&[]), &head);
        self.ledger.index.begin_checkpoint()
    }

    fn end_flush(&mut self, flush: Flush, outcome: Result<()>) -> Result<()> {
        self.progress.overwriting = Vec::new();
        if let Err(error) = outcome {
            tracing::error!(%error, "the disk failed to keep a write (fsync), so nothing more is stored here: check the disk, and restart");
            self.progress.state = CommitState::Failed;
            self.take_back(&flush.logs);
            return Err(Error::Failed);
        }
        flush
            .files
            .into_iter()
            .for_each(|(name, contents)| _ = self.progress.files.entry(name).or_insert(contents));
        if flush.rotten_files.is_some() {
            self.rotten_files.save_again();
        }
        if let Some((ever_held, note)) = self.ever_held.as_mut().zip(flush.held) {
            ever_held.end_note(note);
        }
        if let Some(checkpoint) = flush.checkpoint {
            self.ledger.index.end_checkpoint(checkpoint);
        }
        flush.unerased.into_iter().for_each(|(place, len)| self.erase_later(place, len));
        flush.index.map_or(Ok(()), |(index, _)| self.start_afresh(index))
    }

    /// After a failed fsync, Linux goes on serving the pages that it could not write, and the next
    /// fsync succeeds. A restart would take them for durable, so they are cut off now.
    fn take_back(&self, logs: &[Unsynced]) {
        let later = self.segments.unsynced.values().chain(self.key_logs.unsynced.values());
        for Unsynced { log, from } in later.chain(logs) {
            if let Err(error) = log.file().truncate(*from) {
                tracing::error!(%error, log = %log.name(), "the disk may have lost its last writes, and they cannot be taken back: reboot this machine");
            }
        }
    }
}
