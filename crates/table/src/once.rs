//! The rule for rows: which of a station's records, in order of time, are readings.
//!
//! A dated row comes once if it has a record number, and otherwise as often as the file with most of it has it. An
//! undated row is never dropped. A follower gets only what the table has gained.

mod autumn;

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::{Result, ensure};

use self::autumn::Autumn;
use crate::record::{DATED, OLD, RETRACTED, Record};
use crate::table::Table;
use crate::trouble::Notes;

/// The rows of one station and time are compared in memory.
const MAX_GROUP_BYTES: usize = 64 << 20;
/// So many of a station's rows with no time are remembered, to see whether another file has them.
const MAX_UNDATED: usize = 1 << 20;

type Emit<'a> = &'a mut dyn FnMut(Record) -> Result<()>;
/// Takes a new dated record by which the table gains nothing, and the files that have it already: none if it is retracted.
type LeaveOut<'a> = &'a mut dyn FnMut(Record, &[usize]) -> Result<()>;

pub struct Once<'a> {
    leave_out: Option<LeaveOut<'a>>,
    table: &'a Table<'a>,
    autumn: Autumn,
    /// The records of one station and time.
    group: Vec<u8>,
    /// By identity.
    tallies: HashMap<u64, Tally>,
    /// The station whose rows with no time are being read, and the first file that has each of them.
    undated: (u32, HashMap<u64, usize>),
    /// By station: how often, and the words for the first time.
    found: BTreeMap<(u32, Finding), (u64, String)>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Finding {
    Rivals,
    Retracted,
    /// The same, where nobody has said that the two files belong together.
    RetractedStranger,
    LikeRetracted,
    UndatedRepeats,
}

#[derive(Default)]
struct Tally {
    /// How often the table has it so far.
    given: u32,
    /// The file whose records are being counted, and how many of it that has.
    in_file: (usize, u32),
    /// Those that have had it so far, if anyone is to be told.
    files: Vec<usize>,
}

impl<'a> Once<'a> {
    pub fn new(table: &'a Table) -> Self {
        Self {
            leave_out: None,
            table,
            autumn: Autumn::default(),
            group: Vec::new(),
            tallies: HashMap::new(),
            undated: Default::default(),
            found: BTreeMap::new(),
        }
    }

    pub fn telling(self, leave_out: LeaveOut<'a>) -> Self {
        Self { leave_out: Some(leave_out), ..self }
    }

    pub fn take(&mut self, record: Record, emit: Emit) -> Result<()> {
        if self.autumn.ends_before(record) {
            self.end_autumn(emit)?;
        }
        if self.autumn.holds(record) { Ok(()) } else { self.take_placed(record, emit) }
    }

    fn end_autumn(&mut self, emit: Emit) -> Result<()> {
        let records = self.autumn.release(|it| self.table.source_of(it).layout.is_numbered);
        records.iter().try_for_each(|it| self.take_placed(Record(it), emit))
    }

    fn take_placed(&mut self, record: Record, emit: Emit) -> Result<()> {
        let key = record.key();
        if Record::first_of(&self.group)
            .map(Record::key)
            .is_some_and(|it| (it.station, it.at) != (key.station, key.at))
        {
            self.end_group(emit)?;
        }
        let Some(time) = record.time() else { return self.take_undated(record, emit) };
        ensure!(
            self.group.len() < MAX_GROUP_BYTES,
            "{} has over 64 MiB of rows at {}, which are too many to compare",
            self.table.files[record.file()].station(),
            time.words()
        );
        self.group.extend_from_slice(record.0);
        Ok(())
    }

    fn take_undated(&mut self, record: Record, emit: Emit) -> Result<()> {
        if self.undated.0 != record.key().station {
            self.undated = (record.key().station, HashMap::new());
        }
        let known = &mut self.undated.1;
        // Once there is no room for more, any row of a later file may repeat one that was not remembered.
        let is_full = known.len() >= MAX_UNDATED;
        let first = if is_full {
            known.values().next().copied()
        } else {
            Some(*known.entry(record.id()).or_insert(record.file()))
        };
        if let Some(first) = first.filter(|&it| it != record.file()) {
            self.note_repeat(first, record);
        }
        if record.is(OLD | RETRACTED) { Ok(()) } else { emit(record) }
    }

    fn end_group(&mut self, emit: Emit) -> Result<()> {
        let group = std::mem::take(&mut self.group);
        match Record::first_of(&group) {
            Some(first) if self.table.given.as_ref().is_some_and(|it| it.has_time_of(self.table, first)) => {
                self.judge(&group, emit)?
            }
            Some(only) if only.0.len() == group.len() && !only.is(OLD | RETRACTED) => emit(only)?,
            Some(first) if self.are_one_days(first, &group) => {
                Record::each_of(&group).try_for_each(&mut *emit)?
            }
            Some(_) => self.judge(&group, emit)?,
            None => {}
        }
        self.group = group;
        self.group.clear();
        Ok(())
    }

    /// Whether they are all new rows of one day in one file, with no numbers. Nothing is then left out, or told.
    fn are_one_days(&self, first: Record, group: &[u8]) -> bool {
        let is_alike = |it: Record| {
            (it.file(), it.source()) == (first.file(), first.source())
                && !it.is(OLD | RETRACTED)
                && it.time().is_some_and(|it| it.is_a_day)
        };
        Record::each_of(group).all(is_alike) && !self.table.source_of(first).layout.is_numbered
    }

    fn judge(&mut self, group: &[u8], emit: Emit) -> Result<()> {
        let (table, records) = (self.table, Record::each_of(group));
        let layout = |it: Record| &table.source_of(it).layout;
        let is_bare = |it: Record| table.source_of(it).is_bare;
        // A copy that has lost its header is known by its values alone. A header of its own counts before a borrowed one.
        let rank = |it: Record| (is_bare(it), !layout(it).has_header());
        let mut named = HashMap::new();
        if records.clone().any(is_bare) {
            let mut with_names = Vec::from_iter(records.clone().filter(|&it| layout(it).has_header()));
            with_names.sort_by_key(|&it| rank(it));
            with_names.into_iter().for_each(|it| _ = named.entry(it.values()).or_insert((rank(it), it.id())));
        }
        let is_a_copy =
            |it: Record| is_bare(it) && named.get(it.values()).is_some_and(|best| best.0 < rank(it));
        let id = |it: Record| if is_a_copy(it) { named[it.values()].1 } else { it.id() };
        self.tallies.clear();
        self.tallies.shrink_to(64);
        for record in records.clone().filter(|it| it.is(OLD) && it.is(DATED)) {
            let tally = self.tallies.entry(id(record)).or_default();
            tally.files.extend(self.leave_out.is_some().then(|| record.file()));
            tally.count(record, layout(record).is_numbered);
        }
        self.tallies.values_mut().for_each(|it| it.in_file = (0, 0));
        let (mut first, mut is_contested) = (None::<Record>, false);
        // The retracted files that have each identity, and each list of values.
        let (mut by_id, mut by_values) = (HashMap::<_, BTreeSet<_>>::new(), HashMap::<_, BTreeSet<_>>::new());
        for record in records.clone().filter(|it| it.is(RETRACTED) && it.is(DATED)) {
            by_id.entry(id(record)).or_default().insert(record.file());
            by_values.entry(record.values()).or_default().insert(record.file());
        }
        let bearing_on = |record: Record, retracted: Option<&BTreeSet<usize>>| {
            let file = &table.files[record.file()];
            retracted?
                .iter()
                .map(|&at| &table.files[at])
                .find(|it| !it.spares.contains(&file.version.key) && !it.spares.contains(&file.name))
        };
        let shown = records.filter(|it| !it.is(RETRACTED));
        for record in shown.clone().filter(|&it| !is_a_copy(it)).chain(shown.filter(|&it| is_a_copy(it))) {
            let tally = self.tallies.entry(id(record)).or_default();
            let (retracted, earlier) = (bearing_on(record, by_id.get(&id(record))), tally.in_file);
            let is_retracted = retracted.is_some();
            tally.given = tally.given.max(table.given.as_ref().map_or(0, |it| it.count_of(table, record)));
            let is_news = !is_retracted && tally.count(record, layout(record).is_numbered);
            if let Some(leave_out) = self.leave_out.as_mut().filter(|_| record.is(DATED) && !record.is(OLD)) {
                if is_retracted || !is_news {
                    leave_out(record, if is_retracted { &[] } else { &tally.files })?;
                }
                tally.files.extend((!is_retracted).then(|| record.file()));
            }
            if let Some(retracted) = retracted {
                let finding =
                    if retracted.is_a_stranger { Finding::RetractedStranger } else { Finding::Retracted };
                self.note(finding, record, || {
                    format!(
                        "A row of {} was left out, since it equals a retracted one. If it is no copy, an admin can bring it back with `blindmesh settle {}`.",
                        table.files[record.file()].name, retracted.settled_by
                    )
                });
                continue;
            } else if !record.is(OLD) && bearing_on(record, by_values.get(record.values())).is_some() {
                self.note(Finding::LikeRetracted, record, || table.files[record.file()].name.clone());
            } else if !record.is(DATED) && earlier.1 > 0 && earlier.0 != record.file() {
                self.note_repeat(earlier.0, record);
            }
            let first = *first.get_or_insert(record);
            // A day's rows in one file are simply that day's.
            let is_one_day = first.file() == record.file() && record.time().is_some_and(|it| it.is_a_day);
            if !is_contested && id(first) != id(record) && record.is(DATED) && !is_one_day && earlier.1 == 0 {
                is_contested = true;
                let names = [first, record].map(|it| &table.files[it.file()].name);
                let time = record.time().map(|it| it.words()).unwrap_or_default();
                let files = if names[0] == names[1] {
                    names[0].clone()
                } else {
                    format!("{} and {}", names[0], names[1])
                };
                self.note(Finding::Rivals, record, || format!("{time}, in {files}"));
            }
            if if record.is(DATED) { is_news } else { !record.is(OLD) } {
                emit(record)?;
            }
        }
        Ok(())
    }

    fn note_repeat(&mut self, first: usize, record: Record) {
        let files = self.table.files;
        self.note(Finding::UndatedRepeats, record, || {
            format!("{} and {}", files[first].name, files[record.file()].name)
        });
    }

    fn note(&mut self, finding: Finding, record: Record, words: impl FnOnce() -> String) {
        self.found.entry((record.key().station, finding)).or_insert_with(|| (0, words())).0 += 1;
    }

    pub fn finish(mut self, emit: Emit, notes: &mut Notes) -> Result<()> {
        self.end_autumn(emit)?;
        self.end_group(emit)?;
        for ((_, finding), (count, first)) in self.found {
            let more = if count > 1 {
                format!(" There are {} more such cases at that station.", count - 1)
            } else {
                String::new()
            };
            match finding {
                Finding::Rivals => notes.warn(
                    "rivals",
                    format!("Rows differ at {first}. All are kept, since they are a correction, or two instruments.{more}"),
                ),
                Finding::Retracted => notes.warn("retracted", format!("{first}{more}")),
                Finding::RetractedStranger => notes.lack("retracted", format!("{first}{more}")),
                Finding::LikeRetracted => notes.warn(
                    "retracted",
                    format!("A row of {first} has the time and values of a retracted one, under another header. It is kept, and may be a copy.{more}"),
                ),
                Finding::UndatedRepeats => notes.warn(
                    "repeats",
                    format!("{first} may have one row twice, or a retracted one. It has no sure date, so it is kept.{more}"),
                ),
            }
        }
        Ok(())
    }
}

impl Tally {
    /// Counts one more record of it. Says whether the table gains a row by that.
    fn count(&mut self, record: Record, is_numbered: bool) -> bool {
        let earlier = if self.in_file.0 == record.file() { self.in_file.1 } else { 0 };
        self.in_file = (record.file(), if is_numbered { 1 } else { earlier + 1 });
        let is_news = self.in_file.1 > self.given;
        self.given = self.given.max(self.in_file.1);
        is_news
    }
}
