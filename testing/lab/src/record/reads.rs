//! The live reads: what they may ask for, and what came back.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::{Fate, Save};
use crate::dataset::Phase;
use crate::harness::{self, Id};

/// One read by an analyst.
#[derive(Clone, Debug)]
pub struct Read {
    /// What it asked for.
    pub wanted: Wanted,
    /// Whether it asked by name, and not by id.
    pub is_by_name: bool,
    /// When its command was started.
    pub began: Instant,
    /// From when it was due until it ended.
    pub took: Duration,
    /// What came back.
    pub answer: Answer,
    /// Whether that came with a warning.
    pub has_warning: bool,
}

impl Read {
    /// Whether it gave the right bytes, with no warning.
    pub fn is_certain(&self) -> bool {
        self.answer == Answer::Right && !self.has_warning
    }
}

/// What a read gave.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// The bytes that were written.
    Right,
    /// Other bytes.
    Wrong,
    /// That there is no such object.
    Absent(String),
    /// Any other error.
    Refused(String),
}

impl Answer {
    /// Compares what `get` gave with what was written.
    pub fn to(got: harness::Result<Vec<u8>>, written: &[u8]) -> Self {
        let says_absent = |error: &harness::Error| matches!(error, harness::Error::Failed { code: Some(1), stderr, .. } if stderr.contains("not found"));
        match got {
            Ok(bytes) if bytes == written => Self::Right,
            Ok(_) => Self::Wrong,
            Err(error) if says_absent(&error) => Self::Absent(error.to_string()),
            Err(error) => Self::Refused(error.to_string()),
        }
    }
}

/// A replicated object.
#[derive(Clone, Copy, Debug)]
pub struct Wanted {
    /// Its gateway's number.
    pub gateway: usize,
    /// Its save.
    pub save: Save,
}

/// The event from which a program promises that readers have an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Confirmation {
    /// It is `announced`.
    Announced,
    /// It is `replicated`, in a program that announces nothing.
    Replicated,
}

/// The replicated objects, oldest first. In a run with no live reads it stays empty.
#[derive(Debug, Default)]
pub struct Readable(Option<Mutex<Objects>>);

#[derive(Debug)]
struct Objects {
    confirmation: Confirmation,
    replicated: Vec<Wanted>,
    announced: HashMap<Id, Instant>,
}

impl Readable {
    /// For a run that has live reads.
    pub fn new(confirmation: Confirmation) -> Self {
        Self(Some(Mutex::new(Objects { confirmation, replicated: Vec::new(), announced: HashMap::new() })))
    }

    pub(super) fn extend<'a>(&self, gateway: usize, saves: impl Iterator<Item = &'a Save>) {
        if let Some(objects) = &self.0 {
            objects.lock().replicated.extend(saves.map(|&save| Wanted { gateway, save }));
        }
    }

    /// Notes an `announced` event.
    pub fn announced(&self, ids: &[Id], at: Instant) {
        if let Some(objects) = &self.0 {
            let announced = &mut objects.lock().announced;
            ids.iter().for_each(|id| _ = announced.entry(*id).or_insert(at));
        }
    }

    /// One of them, if there is any. `pick` is told how many there are.
    pub fn pick(&self, pick: impl FnOnce(usize) -> usize) -> Option<Wanted> {
        let objects = self.0.as_ref()?.lock();
        objects.replicated.get(pick(objects.replicated.len())).copied()
    }

    /// The last to be replicated, of those that are confirmed.
    pub fn newest_confirmed(&self) -> Option<Wanted> {
        let objects = self.0.as_ref()?.lock();
        objects.replicated.iter().rfind(|it| objects.confirmed_at(&it.save).is_some()).copied()
    }

    /// When the writer was told that readers have an object.
    pub fn confirmed_at(&self, save: &Save) -> Option<Instant> {
        self.0.as_ref()?.lock().confirmed_at(save)
    }
}

impl Objects {
    /// History is saved with `--wait`, which ends only once it is confirmed.
    fn confirmed_at(&self, save: &Save) -> Option<Instant> {
        let Fate::Replicated { at: replicated_at, .. } = save.fate else { return None };
        if self.confirmation == Confirmation::Replicated || save.phase == Phase::History {
            return Some(replicated_at);
        }
        self.announced.get(&save.id).map(|at| replicated_at.max(*at))
    }
}
