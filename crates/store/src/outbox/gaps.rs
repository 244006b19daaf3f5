//! Positions that a start had to leave free, since it could read neither the end of the newest log nor a note of that end.
//!
//! They are *guessed* until that end has been read. What the log turns out not to have is then *unused*, and is no loss.
//! Each is an empty file, whose name says it all. If one cannot be made, its positions only count as lost.

use std::ops::Range;

use super::{DIR, Outbox, entry};
use crate::Result;
use crate::log::{Log, LogName};

const GUESSED: &str = "guessed";
const UNUSED: &str = "unused";
/// An account has room for no more. Further guesses count as lost, so that readers and the gateway agree.
const MOST_UNUSED: usize = blindmesh_seal::MAX_STRETCHES;

#[derive(Clone, PartialEq)]
pub struct Guess {
    pub positions: Range<u64>,
    /// If the log is shorter later, it has lost its end.
    pub log_bytes: u64,
}

impl Guess {
    fn path(&self) -> String {
        format!("{DIR}/{GUESSED}-{:x}-{:x}-{:x}", self.positions.start, self.positions.end, self.log_bytes)
    }
}

fn unused_path(positions: &Range<u64>) -> String {
    format!("{DIR}/{UNUSED}-{:x}-{:x}", positions.start, positions.end)
}

fn parse(name: &str) -> Option<(&str, Vec<u64>)> {
    let (kind, numbers) = name.split_once('-')?;
    Some((kind, numbers.split('-').map(|it| u64::from_str_radix(it, 16).ok()).collect::<Option<_>>()?))
}

impl Outbox {
    /// The positions that were left free and never had an object, in at most [`MAX_STRETCHES`](blindmesh_seal::MAX_STRETCHES) stretches.
    pub fn unused(&self) -> Vec<Range<u64>> {
        self.view.lock().unused().iter().take(MOST_UNUSED).cloned().collect()
    }

    /// Takes up what earlier starts left, and this one's guess.
    pub(super) fn load_gaps(&self, names: &[String], new: Option<Guess>) -> Result<()> {
        let end = self.end();
        for (name, (kind, numbers)) in names.iter().filter_map(|name| Some((name, parse(name)?))) {
            match (kind, &numbers[..]) {
                // The note of the reach has been lost, so these positions will be given out after all.
                (GUESSED | UNUSED, &[_, to, ..]) if to > end => {
                    self.disk.remove(&format!("{DIR}/{name}"))?;
                    self.disk.sync_dir(DIR)?;
                }
                (GUESSED, &[from, to, log_bytes]) if from < to => {
                    self.guesses.lock().push(Guess { positions: from..to, log_bytes })
                }
                (UNUSED, &[from, to]) if from < to => self.view.lock().note_unused(from..to),
                _ => {}
            }
        }
        if let Some(guess) = new {
            self.make_empty_file(&guess.path()).ok();
            self.guesses.lock().push(guess);
        }
        Ok(())
    }

    /// Tries to read the end of each log that has a guess among these positions. False if the disk gave an error.
    pub(super) fn check_guesses(&self, among: Range<u64>) -> bool {
        let (mut guesses, mut is_read) = (self.guesses.lock(), true);
        guesses.retain(|guess| {
            let is_among = guess.positions.start < among.end && among.start < guess.positions.end;
            !is_among || !self.check(guess).inspect_err(|_| is_read = false).unwrap_or(false)
        });
        is_read
    }

    /// Says whether it is a guess no more.
    fn check(&self, guess: &Guess) -> Result<bool> {
        let Some(name) = self.log_at(guess.positions.start) else { return Ok(false) };
        let Some(end) = end_if_whole(&self.open_either(name)?, guess.log_bytes)? else { return Ok(false) };
        let unused = end.max(guess.positions.start)..guess.positions.end;
        if !unused.is_empty() {
            if self.unused().len() == MOST_UNUSED || self.make_empty_file(&unused_path(&unused)).is_err() {
                return Ok(false);
            }
            self.view.lock().note_unused(unused);
        }
        self.disk.remove(&guess.path()).ok();
        Ok(true)
    }

    fn log_at(&self, position: u64) -> Option<LogName> {
        let in_use = self.view.lock().logs_before(position + 1);
        let aside = Vec::from_iter(self.gate.lock().aside.keys().copied());
        in_use.into_iter().chain(aside).filter(|log| log.number <= position).max()
    }

    fn make_empty_file(&self, path: &str) -> Result<()> {
        self.disk.create(path)?;
        Ok(self.disk.sync_dir(DIR)?)
    }
}

/// The position after a log's last object, unless its end has rotted. An error if that cannot be read.
fn end_if_whole(log: &Log, bytes: u64) -> Result<Option<u64>> {
    let (mut reader, mut len, mut end) = (log.reader(0, bytes), 0, log.name().number);
    while let Some(record) = reader.next().transpose()? {
        reader.take_read_error();
        len = record.end();
        end = entry::position(&record).map(|it| it + 1).or(entry::group_end(&record)).unwrap_or(end);
    }
    if reader.take_read_error() {
        return Err(crate::Error::Damaged);
    }
    Ok((log.file().size()? == bytes && log.is_cut_short(len, bytes)?).then_some(end))
}
