//! What an import took, and what it could not.

use std::collections::BTreeMap;
use std::ops::Range;

use blindmesh_seal::MachineId;
use blindmesh_sync::courier::{Entry, Found, Rejection};
use rangemap::{RangeMap, RangeSet};
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// Beyond this many, stretches of damage are only counted.
const LISTED_DAMAGE: usize = 8;

/// What came of importing a file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Imported {
    /// The machine that exported it, if that is known.
    pub from: Option<String>,
    /// Roster records that were new here.
    pub records: u64,
    /// Its objects that three archives now have. Their receipts go into this machine's next export.
    pub delivered: u64,
    /// This machine's objects that its receipts showed to be replicated.
    pub replicated: u64,
    /// This machine's objects that still are not.
    pub unreplicated: u64,
    /// Those of them whose receipts are good, but come after an object that has none yet. The next trip mends that.
    pub out_of_turn: u64,
    /// Orders to this gateway that were new here.
    #[serde(default)]
    pub orders: u64,
    /// Always 0. It stays for the programs that read it.
    #[serde(default)]
    pub unshown: u64,
    /// Its deltas that rest on what the archives could not give, and whose files have to be saved again.
    #[serde(default)]
    pub orphans: u64,
    /// Empty if all of it was taken.
    pub problems: Vec<Problem>,
}

/// Something in a file that was not taken.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Problem {
    /// `damaged`, `cut_short`, `no_roster`, `missing`, `refused`, `undelivered`, `unannounced` or `receipts_refused`.
    pub code: String,
    /// How many objects it concerns, if that is known.
    pub objects: Option<u64>,
    /// For people.
    pub message: String,
}

#[derive(Default)]
pub(super) struct Tally {
    /// Objects that were handed over for delivery, or would have been had there been a link.
    pub for_archives: u64,
    pub replicated: u64,
    pub out_of_turn: u64,
    pub orders: u64,
    pub is_loss_untold: bool,
    pub is_unannounced: bool,
    has_entries: bool,
    from: Option<String>,
    records: u64,
    roster: Option<Result<(), Rejection>>,
    /// How many objects the file should have: by its letter, and better by its end.
    expected: u64,
    has_end: bool,
    /// Which file its letters are of: their author, and the number of that export.
    file: Option<(MachineId, Option<u32>)>,
    /// Whether an earlier file of the same stream had no end.
    was_cut_before: bool,
    /// How many objects the earlier files of the same stream should have.
    expected_before: u64,
    /// Why the roster of one of those was not taken.
    missed_before: Option<String>,
    damage: Vec<Range<u64>>,
    unlisted_damage: u64,
    /// Objects, by whose they are and why.
    refused: BTreeMap<(String, Rejection), u64>,
    /// The positions whose receipts were refused, and those whose receipts were good. A file may have both for one object.
    doubted: RangeMap<u64, Rejection>,
    proved: RangeSet<u64>,
}

impl Tally {
    pub fn note(&mut self, found: &Found) {
        self.has_entries |= matches!(found, Found::Entry(_));
        let lettered = match found {
            Found::Entry(Entry::Letter(letter)) => Some((letter.author, letter.export)),
            _ => None,
        };
        let follows_an_end = self.has_end && matches!(found, Found::Entry(_));
        let is_of_another_file = lettered.zip(self.file).is_some_and(|(next, this)| next != this);
        if follows_an_end || is_of_another_file {
            self.begin_another_file();
        }
        self.file = lettered.or(self.file);
        match found {
            Found::Damage(bytes) if self.damage.len() < LISTED_DAMAGE => self.damage.push(bytes.clone()),
            Found::Damage(_) => self.unlisted_damage += 1,
            Found::Entry(Entry::Letter(letter)) => {
                self.expected = letter
                    .all_waiting()
                    .map(|log| log.end.saturating_sub(log.start))
                    .fold(0, u64::saturating_add);
            }
            Found::Entry(Entry::End { objects }) => (self.expected, self.has_end) = (*objects, true),
            Found::Entry(_) => {}
        }
    }

    fn begin_another_file(&mut self) {
        self.missed_before = self.why_no_roster();
        self.expected_before = self.expected_before.saturating_add(self.expected);
        self.was_cut_before |= !self.has_end;
        (self.expected, self.has_end, self.roster, self.file) = (0, false, None, None);
    }

    pub fn note_letter(&mut self, from: Option<String>, new_records: u64, taken: Result<(), Rejection>) {
        if self.roster != Some(Ok(())) {
            (self.from, self.roster) = (from, Some(taken));
        }
        self.records += new_records;
    }

    fn why_no_roster(&self) -> Option<String> {
        match self.roster {
            Some(Ok(())) => self.missed_before.clone(),
            Some(Err(rejection)) => Some(rejection.to_string()),
            None => Some("it is damaged".to_owned()),
        }
    }

    pub fn refuse(&mut self, producer: &str, objects: u64, rejection: Rejection) {
        // Anyone can make up keys, so strangers are counted together.
        let producer = if rejection == Rejection::UnknownProducer { "a stranger" } else { producer };
        *self.refused.entry((producer.to_owned(), rejection)).or_default() += objects;
    }

    pub fn note_proof(&mut self, positions: Range<u64>, taken: Result<u64, Rejection>) {
        match taken {
            Ok(objects) => {
                self.replicated += objects;
                self.proved.insert(positions);
            }
            Err(Rejection::OutOfTurn) => self.out_of_turn += positions.end - positions.start,
            Err(rejection) => self.doubted.insert(positions, rejection),
        }
    }

    pub fn report(&self, delivered: u64, unreplicated: u64) -> Result<Imported> {
        if !self.has_entries {
            return Err(Error::NotCourierFile);
        }
        let mut problems = self.problems_of_the_file();
        problems.extend(self.problems_of_objects(delivered));
        let Self { records, replicated, out_of_turn, .. } = *self;
        let from = self.from.clone();
        Ok(Imported {
            unshown: 0,
            orphans: 0,
            orders: self.orders,
            from,
            records,
            delivered,
            replicated,
            unreplicated,
            out_of_turn,
            problems,
        })
    }

    fn problems_of_the_file(&self) -> Vec<Problem> {
        let mut problems = Vec::new();
        let mut add =
            |code: &str, message| problems.push(Problem { code: code.into(), objects: None, message });
        for Range { start, end } in &self.damage {
            add("damaged", format!("bytes {start} to {end} of the file are damaged"));
        }
        if self.unlisted_damage > 0 {
            add("damaged", format!("so are {} more stretches", self.unlisted_damage));
        }
        if self.is_loss_untold {
            add(
                "undelivered",
                "it tells of a loss that the archives may not know of: run `blindmesh sync` here".to_owned(),
            );
        }
        if !self.has_end || self.was_cut_before {
            add("cut_short", "the file's end is missing".to_owned());
        }
        if let Some(why) = self.why_no_roster() {
            add("no_roster", format!("the roster was not taken ({why}), so a removal may have been missed"));
        }
        problems
    }

    fn problems_of_objects(&self, delivered: u64) -> Vec<Problem> {
        let mut problems = Vec::new();
        let mut add = |code: &str, objects: u64, what: &str| {
            let message = format!("{objects} {} {what}", if objects == 1 { "object" } else { "objects" });
            if objects > 0 {
                problems.push(Problem { code: code.into(), objects: Some(objects), message });
            }
        };
        let found = self.for_archives + self.refused.values().sum::<u64>();
        add(
            "missing",
            self.expected.saturating_add(self.expected_before).saturating_sub(found),
            "could not be found in it: export again at the source",
        );
        for ((producer, rejection), &objects) in &self.refused {
            add("refused", objects, &format!("from {producer} could not be taken: {rejection}"));
        }
        let undelivered = self.for_archives.saturating_sub(delivered);
        add(
            "undelivered",
            undelivered,
            "did not reach three archives: see `blindmesh status`, and import again",
        );
        add(
            "unannounced",
            if self.is_unannounced && undelivered == 0 { delivered } else { 0 },
            "reached three archives, but could not be announced, so readers may not see them yet: import again \
             when more archives are in reach",
        );
        let mut doubted = BTreeMap::<_, u64>::new();
        for (positions, rejection) in self.doubted.iter() {
            self.proved
                .gaps(positions)
                .for_each(|it| *doubted.entry(rejection).or_default() += it.end - it.start);
        }
        for (rejection, objects) in doubted {
            add("receipts_refused", objects, &format!("will wait here still: {rejection}"));
        }
        problems
    }
}
