//! What the lab's clients sent and got back, and what the lab did meanwhile.
//!
//! The figures and the verdicts both come from here, and not from the nodes' opinion of themselves.

mod book;
mod custody;
mod reads;

use std::collections::{BTreeSet, HashMap};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};

pub use book::{Book, Claim, Fate, Save};
pub use custody::{Custody, Look};
pub use reads::{Answer, Confirmation, Read, Readable, Wanted};

use crate::harness::{Id, Role};
use crate::measure::Lines;
use crate::workload::{Action, Name, Nodes};

/// When certain kinds of event last happened.
#[derive(Clone, Copy, Debug, Default)]
pub struct Marks {
    /// The first fault of any kind.
    pub first_fault: Option<Instant>,
    /// A fault that took copies on archives away, or out of reach.
    pub copies_lost: Option<Instant>,
    /// A removal or an admission.
    pub roster_changed: Option<Instant>,
    /// When every archive was first seen to have the roster as it is now.
    pub roster_spread: Option<Instant>,
    /// The end of a partition, or the return of an archive or an analyst.
    pub healed: Option<Instant>,
}

/// The record of one run. Every thread writes to it.
#[derive(Debug, Default)]
pub struct Record {
    books: Vec<Mutex<Book>>,
    custodies: Vec<Mutex<Custody>>,
    waiting: AtomicUsize,
    backlog_waiting: AtomicUsize,
    receipts: AtomicUsize,
    /// What a live read may ask for.
    pub readable: Readable,
    /// What the live archives' lines could carry.
    pub lines: Mutex<Lines>,
    /// Reads of the live load.
    pub reads: Mutex<Vec<Read>>,
    /// How long each acknowledged save of the live load took.
    pub save_times: Mutex<Vec<Duration>>,
    /// The live writes that were not acknowledged, by their objects' numbers. They may be in the mesh.
    pub refused_saves: Mutex<BTreeSet<usize>>,
    /// What the lab did, and when.
    pub timeline: Mutex<Vec<(Instant, String)>>,
    /// What it was asked to do, and could not.
    pub not_applied: Mutex<Vec<String>>,
    marks: Mutex<Marks>,
    /// The machines that were removed, and when the admin's command returned.
    pub removals: Mutex<Vec<(Name, Instant)>>,
    /// The longest that the lab took to start the link-up hooks of one event.
    pub slowest_nudge: Mutex<Duration>,
    /// How many stored objects the lab has damaged.
    pub damaged: Mutex<usize>,
    /// Processes that ended unasked, or would not start.
    pub crashes: Mutex<Vec<String>>,
}

impl Record {
    /// An empty record for a fleet of this size.
    pub fn new(gateways: usize, archives: usize, readable: Readable) -> Self {
        Self {
            books: (0..gateways).map(|_| Mutex::default()).collect(),
            custodies: (0..archives).map(|_| Mutex::default()).collect(),
            readable,
            ..Self::default()
        }
    }

    /// One gateway's part.
    pub fn book(&self, gateway: usize) -> MutexGuard<'_, Book> {
        self.books[gateway].lock()
    }

    /// Every gateway's part, locked one at a time.
    pub fn books(&self) -> impl Iterator<Item = MutexGuard<'_, Book>> {
        self.books.iter().map(Mutex::lock)
    }

    /// What one archive's disk has been seen to hold.
    pub fn custody(&self, archive: usize) -> MutexGuard<'_, Custody> {
        self.custodies[archive].lock()
    }

    /// Every archive's custody, locked one at a time.
    pub fn custodies(&self) -> impl Iterator<Item = MutexGuard<'_, Custody>> {
        self.custodies.iter().map(Mutex::lock)
    }

    /// Changes a gateway's book, and keeps the fleet's totals in step.
    pub fn update(&self, gateway: usize, change: impl FnOnce(&mut Book)) {
        let mut book = self.book(gateway);
        let before = book.tally();
        change(&mut book);
        let after = book.tally();
        // The differences may be negative, which wrapping arithmetic adds correctly.
        self.waiting.fetch_add(after.waiting.wrapping_sub(before.waiting), SeqCst);
        self.backlog_waiting.fetch_add(after.backlog_waiting.wrapping_sub(before.backlog_waiting), SeqCst);
        self.receipts.fetch_add(after.replicated - before.replicated, SeqCst);
        self.readable.extend(gateway, book.replicated().skip(before.replicated));
    }

    /// How many saved objects are neither replicated nor excused.
    pub fn waiting(&self) -> usize {
        self.waiting.load(SeqCst)
    }

    /// How many of those belong to the backlog.
    pub fn backlog_waiting(&self) -> usize {
        self.backlog_waiting.load(SeqCst)
    }

    /// How many objects are replicated. It only grows, so it also tells whether anything is moving.
    pub fn replicated(&self) -> usize {
        self.receipts.load(SeqCst)
    }

    /// Whether an object had a copy that the lab did not take away.
    fn must_survive(&self, book: &Book, save: &Save) -> bool {
        let intact = |archive: usize| !self.custody(archive).lost_since(save.at);
        match save.fate {
            Fate::Waiting => true,
            Fate::Excused => false,
            Fate::Replicated { .. } if !book.lost_since(save.at) => true,
            Fate::Replicated { claim: Some(claim), .. } => {
                book.claims()[claim].archives().any(|it| it < self.custodies.len() && intact(it))
            }
            Fate::Replicated { claim: None, .. } => {
                (0..self.custodies.len()).filter(|it| !intact(*it)).count() < 3
            }
        }
    }

    /// Every object that must be in the mesh at the end, with its gateway's number.
    pub fn survivors(&self) -> Vec<(usize, Save)> {
        let mut survivors = Vec::new();
        for (gateway, book) in self.books().enumerate() {
            survivors.extend(
                book.saves().iter().filter(|it| self.must_survive(&book, it)).map(|it| (gateway, *it)),
            );
        }
        survivors
    }

    /// How many they are.
    pub fn count_survivors(&self) -> usize {
        self.books().map(|book| book.saves().iter().filter(|it| self.must_survive(&book, it)).count()).sum()
    }

    /// The number of each acknowledged object that need not be in the mesh at the end, by its id.
    pub fn casualties(&self) -> HashMap<Id, usize> {
        let mut casualties = HashMap::new();
        for book in self.books() {
            let lost = book.saves().iter().filter(|it| !self.must_survive(&book, it));
            casualties.extend(lost.map(|it| (it.id, it.object)));
        }
        casualties
    }

    /// The moments so far.
    pub fn marks(&self) -> Marks {
        *self.marks.lock()
    }

    /// Notes an event that began at `at`, and has been applied.
    pub fn mark(&self, action: &Action, at: Instant) {
        let touches = |role| action.targets().iter().flat_map(Nodes::iter).any(|name| name.role == role);
        let mut marks = self.marks.lock();
        if action.is_fault() {
            marks.first_fault.get_or_insert(at);
        }
        match action {
            Action::Remove { .. } | Action::Admit { .. } => {
                (marks.roster_changed, marks.roster_spread) = (Some(at), None)
            }
            Action::Heal {} => marks.healed = Some(at),
            _ if action.is_fault() && touches(Role::Archive) => marks.copies_lost = Some(at),
            _ if !action.is_fault() && (touches(Role::Archive) || touches(Role::Analyst)) => {
                marks.healed = Some(at)
            }
            _ => {}
        }
    }

    /// Notes that every archive has the roster, unless it has changed again since `changed`.
    pub fn roster_has_spread(&self, changed: Option<Instant>) {
        let mut marks = self.marks.lock();
        if marks.roster_changed == changed {
            marks.roster_spread.get_or_insert_with(Instant::now);
        }
    }

    /// How many saves were acknowledged.
    pub fn count_saves(&self) -> usize {
        self.books().map(|book| book.saves().len()).sum()
    }

    /// Adds a line to the timeline.
    pub fn note(&self, what: impl ToString) {
        self.timeline.lock().push((Instant::now(), what.to_string()));
    }

    /// Lists something that the run could not apply.
    pub fn could_not_apply(&self, what: impl ToString) {
        self.not_applied.lock().push(what.to_string().split_whitespace().collect::<Vec<_>>().join(" "));
    }
}
