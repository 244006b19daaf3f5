//! What a database's snapshot has of the rows of the last. Its pages cannot tell, since a commit may move any.
//!
//! Mostly each table begins with all the rows that it had, which a few hashes in its cursor show. If rows were put in among
//! those, its [`RowList`] does. If some have gone, a sample of each large table shows whether most have.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashSet};
use std::io;
use std::path::Path;

use blindmesh_node::{RowTime, TableRow};
use blindmesh_seal::leaving_no_plaintext;
use minicbor::{Decode, Encode};

use super::outline::hash;
use super::row_list::RowList;
use super::sample::Sequel;
use super::source::Source;

const MAX_TABLES: usize = 256;
/// A day has at least so many readings, so fewer rows that keep their number are present values.
const FEW_ROWS: u64 = 24;
/// A table with fewer than this may be a queue beside a log, or have numbered channels.
const MANY_ROWS: u64 = 100;
/// No more things than this have their present values in one table.
const MAX_NAMES: usize = 4096;
const MANY_HOURS: u32 = 12;
const SAMPLED_ROWS: usize = 5;

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Tables {
    /// Those with the most rows first.
    #[n(0)]
    largest: Box<[Table]>,
    /// A hash of those that there is no room for. They pass only if they have not changed.
    #[n(1)]
    others: u64,
    #[n(2)]
    list: Option<RowList>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
struct Table {
    #[n(0)]
    name: u32,
    #[n(1)]
    count: u64,
    /// A hash of all its rows, in order.
    #[n(2)]
    all: u64,
    /// The least hashes of its rows. Only the largest tables have room for it.
    #[n(3)]
    sample: Option<[u32; SAMPLED_ROWS]>,
    /// A hash of the names of its rows, in any order, if each has one of its own.
    #[n(4)]
    names: Option<u32>,
}

impl Table {
    /// What it is, without what is kept only to judge another.
    fn rows(&self) -> (u32, u64, u64) {
        (self.name, self.count, self.all)
    }

    /// Whether a later one has new values for the same things.
    fn is_updated_in(&self, later: &Self) -> bool {
        self.count == later.count
            && (self.count < FEW_ROWS || self.names.is_some() && self.names == later.names)
    }
}

/// The names of a table's rows so far.
#[derive(Default)]
struct Names {
    seen: HashSet<u32>,
    /// That of the last row's time, and how often it has changed.
    hour: u32,
    hours: u32,
}

impl Names {
    /// A hash of what names this row, unless the table is now seen to be of readings. A channel may have only a number, as
    /// each of a day's readings may. But the channels are read at much the same time.
    fn add(&mut self, row: &TableRow) -> Option<u32> {
        let name = match row.text_with(RowTime::None) {
            Some(name) => hash(name),
            None => {
                let hour =
                    row.text_with(RowTime::Date).and_then(|it| it.get(.."2027-01-04 18".len())).map(hash);
                self.hours += u32::from(hour.is_some_and(|it| std::mem::replace(&mut self.hour, it) != it));
                let are_channels = match hour {
                    Some(_) => self.hours < MANY_HOURS,
                    None => (self.seen.len() as u64) < MANY_ROWS,
                };
                hash(&row.key.filter(|_| are_channels)?.to_le_bytes())
            }
        };
        (self.seen.len() < MAX_NAMES && self.seen.insert(name)).then_some(name)
    }
}

impl Tables {
    /// `None` unless it is a sound database.
    pub fn of(file: &Source) -> io::Result<Option<Self>> {
        Ok(read(file, |_, _| ())?.map(|tables| Self::new(tables, None)))
    }

    /// The same, for a cursor that had the `last` ones. Its rows are listed in the watcher's own folder.
    pub fn listing(file: &Source, state: &Path, last: Option<&Self>) -> io::Result<Option<Self>> {
        let mut list = RowList::begin(state, last.and_then(|it| it.list));
        Ok(read(file, |_, row| list.add(row))?.map(|tables| Self::new(tables, Some(list.finish()))))
    }

    fn new(mut tables: Vec<Table>, list: Option<RowList>) -> Self {
        tables.sort_by_key(|it| Reverse(it.count));
        let others = sum(&tables.split_off(tables.len().min(MAX_TABLES)));
        Self { largest: tables.into(), others, list }
    }

    /// Whether a file is a sound database with these rows and no others.
    pub fn are_all_of(&self, file: &Source) -> io::Result<bool> {
        Ok(Self::of(file)?.is_some_and(|it| {
            it.others == self.others
                && it.largest.iter().map(Table::rows).eq(self.largest.iter().map(Table::rows))
        }))
    }

    /// Whether a file is a sound database with every row of these. A table may have been renamed.
    pub fn are_in(&self, file: &Source, state: &Path) -> io::Result<bool> {
        if self.are_at_the_starts_of(file)? {
            return Ok(true);
        }
        let Some(mut search) = self.list.and_then(|it| it.search(state)) else { return Ok(false) };
        Ok(read(file, |_, row| search.show(row))?.is_some() && search.has_found_all())
    }

    /// What a file that lacks some of these rows has of the others.
    pub fn sequel(&self, file: &Source) -> io::Result<Sequel> {
        let mut lacking = HashSet::<u32>::from_iter(self.largest.iter().filter_map(|it| it.sample).flatten());
        let later = read(file, |_, row| _ = lacking.remove(&short_hash(row)))?.unwrap_or_default();
        let namesake =
            |table: &Table| later.iter().find(|it| it.name == table.name).copied().unwrap_or_default();
        let has_gone = |(rank, table): &(usize, &Table)| {
            let lacks_most = match table.sample {
                Some(sample) => {
                    let sampled = || sample.iter().filter(|it| **it != u32::MAX);
                    sampled().filter(|it| lacking.contains(it)).count() * 2 > sampled().count()
                }
                // An earlier build took no sample, so nothing shows that the file has the rows of the largest.
                None if *rank == 0 => namesake(table).all != table.all,
                None => namesake(table).count * 2 < table.count,
            };
            lacks_most && !table.is_updated_in(&namesake(table))
        };
        let gone = Vec::from_iter(self.largest.iter().enumerate().filter(has_gone).map(|(_, it)| it.count));
        let count: u64 = self.largest.iter().map(|it| it.count).sum();
        Ok(if gone.iter().any(|it| *it >= MANY_ROWS) || gone.iter().sum::<u64>() * 2 > count {
            Sequel::Replaces
        } else if count == 0 || self.largest.iter().map(|it| namesake(it).count).sum::<u64>() > count {
            Sequel::GoesOn
        } else {
            Sequel::Updates
        })
    }

    fn are_at_the_starts_of(&self, file: &Source) -> io::Result<bool> {
        let (mut lacking, mut matched) = (BTreeMap::<_, usize>::new(), Vec::new());
        self.largest.iter().for_each(|it| *lacking.entry((it.count, it.all)).or_default() += 1);
        let tables = read(file, |so_far, _| {
            let wanted = lacking.get_mut(&(so_far.count, so_far.all));
            if let Some(count) = wanted.filter(|it| **it > 0 && matched.last() != Some(&so_far.name)) {
                *count -= 1;
                matched.push(so_far.name);
            }
        })?;
        Ok(tables.is_some_and(|mut tables| {
            tables.retain(|it| !matched.contains(&it.name));
            lacking.values().all(|&count| count == 0) && [0, sum(&tables)].contains(&self.others)
        }))
    }

    pub fn have_rows(&self) -> bool {
        !self.largest.is_empty()
    }

    /// The same in less room, if that can be.
    pub fn shorter(&self) -> Option<Self> {
        let sampled = self.largest.iter().filter(|it| it.sample.is_some()).count();
        if sampled > 1 {
            let mut it = self.clone();
            it.largest[sampled / 2..].iter_mut().for_each(|it| (it.sample, it.names) = (None, None));
            return Some(it);
        }
        let kept = self.largest.len().checked_sub(1 + self.largest.len() / 16).filter(|&it| it > 0)?;
        let (largest, dropped) = self.largest.split_at(kept);
        Some(Self { largest: largest.into(), others: self.others.wrapping_add(sum(dropped)), ..*self })
    }
}

/// The tables that have rows. Each is shown as it is after each row.
fn read(file: &Source, mut visit: impl FnMut(Table, &TableRow)) -> io::Result<Option<Vec<Table>>> {
    let (len, mut tables, mut name) = (file.stat()?.len, Vec::<Table>::new(), Vec::new());
    let mut names = Names::default();
    let is_sound = leaving_no_plaintext(|| {
        TableRow::each(len, &|offset, len| file.read(offset, len), &mut |row| {
            if tables.is_empty() || name != row.table {
                row.table.clone_into(&mut name);
                names = Names::default();
                let (sample, names) = (Some([u32::MAX; SAMPLED_ROWS]), Some(0));
                tables.push(Table { name: hash(row.table), sample, names, ..Table::default() });
            }
            let table = tables.last_mut().expect("there is one by now");
            table.names = table.names.and_then(|sum| Some(sum.wrapping_add(names.add(&row)?)));
            if let Some(sample) = table.sample.as_mut().filter(|it| !it.contains(&short_hash(&row))) {
                sample[SAMPLED_ROWS - 1] = sample[SAMPLED_ROWS - 1].min(short_hash(&row));
                sample.sort_unstable();
            }
            let hash = u64::from_le_bytes(std::array::from_fn(|index| row.hash.as_bytes()[index]));
            table.count += 1;
            table.all = (table.all.rotate_left(29) ^ hash).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            visit(*table, &row);
        })
    })?;
    Ok(is_sound.then_some(tables))
}

fn short_hash(row: &TableRow) -> u32 {
    u32::from_le_bytes(std::array::from_fn(|index| row.likeness.as_bytes()[index]))
}

fn sum(tables: &[Table]) -> u64 {
    tables.iter().fold(0, |sum, it| sum.wrapping_add(it.all ^ u64::from(it.name)))
}
