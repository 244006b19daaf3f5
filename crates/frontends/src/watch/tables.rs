//! A few hashes of a database's rows, which show what a later one has of them. Its pages cannot, since a commit may move any.

use std::cmp::{Ordering, Reverse};
use std::collections::{BTreeMap, HashSet};
use std::io;

use blindmesh_node::TableRow;
use blindmesh_seal::leaving_no_plaintext;
use minicbor::{Decode, Encode};

use super::cursors::LONG_BYTES;
use super::landmarks::hash;
use super::source::Source;

/// A cursor has room on the disk for about so many.
const LEAST_TABLES: usize = 3;

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Tables {
    /// The few with the most rows, and then each other that is long.
    #[n(0)]
    largest: Box<[Table]>,
    /// A hash of the rows of all others.
    #[n(1)]
    others: u64,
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
    /// Its first row, one from its middle, and its last.
    #[n(3)]
    samples: [u32; 3],
    /// The first column in which its first and last rows differ, such as a time, and what the last has there.
    #[n(4)]
    key: (u16, u32),
    #[n(5)]
    is_long: bool,
    /// Whether it has been seen to gain rows, and to keep all that it had.
    #[n(6)]
    has_grown: bool,
    /// A hash of all that is in each of its first columns, in any order. If the first and last rows agree there, it is that
    /// of the integer key or of a later column, or zero.
    #[n(7)]
    columns: [u16; 3],
}

/// What has become of a database's rows in a later file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// Each table begins with all of them.
    Kept,
    /// Its readings go on, though some rows were changed or deleted.
    GoOn,
    /// Its tables have their keys still, and nothing shows more.
    Edited,
    /// A table's last rows have gone, or most of a long one, beside more that are as they were.
    Unclear,
    /// Most have gone, or most of a long table that grew.
    Gone { was_a_log: bool },
}

/// A table as it is read, beside its namesake in an earlier file.
#[derive(Default)]
struct Reading {
    table: Table,
    earlier: Table,
    bytes: u64,
    first: Vec<u8>,
    last: Vec<u8>,
    last_key: Option<u64>,
    /// How many rows it has up to the earlier one's last.
    up_to_the_last: u64,
    next_middle: u32,
    begins_with_all: bool,
    has_samples: [bool; 3],
    has_key: bool,
    columns: Vec<Column>,
    /// The hashes of its first values, each with its column.
    values: HashSet<(usize, u32)>,
    /// The integer key, which is in no column of a record.
    row_ids: Column,
}

#[derive(Clone, Copy, Default)]
struct Column {
    /// A hash of all its values, in any order. It ends as zero if the first and last rows agree.
    sum: u16,
    rises: u64,
    falls: u64,
    /// Whether two of a short table's rows agree there.
    has_repeats: bool,
}

impl Tables {
    /// Those of a file, and what it makes of the `earlier` ones. `None` unless it is a sound database.
    pub fn of(file: &Source, earlier: Option<&Self>) -> io::Result<Option<(Self, Fate)>> {
        let before = earlier.map_or(&[][..], |it| &it.largest);
        let mut all = BTreeMap::from_iter(
            before.iter().map(|&earlier| (earlier.name, Reading { earlier, ..Reading::default() })),
        );
        let (len, mut named) = (file.stat()?.len, (Vec::new(), hash(&[])));
        let is_sound = leaving_no_plaintext(|| {
            let is_sound = TableRow::each(len, &|offset, len| file.read(offset, len), &mut |row| {
                if named.0 != row.table {
                    named = (row.table.to_vec(), hash(row.table));
                }
                let renamed = || {
                    before.iter().copied().find(|it| it.samples[0] == hashes_of(&row).1).unwrap_or_default()
                };
                all.entry(named.1)
                    .or_insert_with(|| Reading { earlier: renamed(), ..Reading::default() })
                    .add(&row);
            });
            let moved = Vec::from_iter(
                all.iter()
                    .filter(|(name, it)| it.begins_with_all && it.earlier.name != **name)
                    .map(|(_, it)| it.earlier.name),
            );
            for (&name, it) in &mut all {
                if !it.begins_with_all && (it.earlier.name != name || moved.contains(&name)) {
                    it.earlier = Table::default();
                }
                it.finish(name);
            }
            is_sound
        })?;
        let others = sum(all.values().filter(|it| it.earlier.count == 0).map(|it| &it.table));
        let known = Vec::from_iter(all.values().filter(|it| it.earlier.count > 0));
        let fate = fate_of(&known, earlier.is_none_or(|it| [0, others].contains(&it.others)));
        let mut tables = Vec::from_iter(all.values().map(|it| it.table).filter(|it| it.count > 0));
        tables.sort_by_key(|it| Reverse(it.count));
        let rest = tables.split_off(tables.len().min(LEAST_TABLES));
        let (long, others): (Vec<_>, Vec<_>) = rest.into_iter().partition(|it| it.is_long);
        tables.extend(long);
        Ok(is_sound.then(|| (Self { largest: tables.into(), others: sum(others.iter()) }, fate)))
    }

    pub fn have_rows(&self) -> bool {
        !self.largest.is_empty()
    }

    /// The same in less room, unless only the few largest are left.
    pub fn shorter(&self) -> Option<Self> {
        let kept = self.largest.len().saturating_sub(1).clamp(LEAST_TABLES, 2 * LEAST_TABLES);
        let (largest, dropped) = self.largest.split_at_checked(kept)?;
        let others = self.others.wrapping_add(sum(dropped.iter()));
        (!dropped.is_empty()).then(|| Self { largest: largest.into(), others })
    }
}

fn fate_of(tables: &[&Reading], are_others_kept: bool) -> Fate {
    if are_others_kept && tables.iter().all(|it| it.begins_with_all) {
        return Fate::Kept;
    }
    // Nothing that another table does makes up for those.
    if tables.iter().any(|it| it.earlier.is_long && it.earlier.has_grown && it.lacks_most()) {
        return Fate::Gone { was_a_log: true };
    }
    let (going_on, ended): (Vec<&Reading>, Vec<_>) = tables.iter().partition(|it| it.goes_on());
    let gone = Vec::from_iter(
        ended.iter().copied().filter(|it| it.earlier.count > 1 && !it.has_key && !it.is_of_state()),
    );
    let rows = |tables: &[&Reading]| tables.iter().map(|it| it.earlier.count).sum::<u64>();
    let has_a_long = |tables: &[&Reading]| tables.iter().any(|it| it.earlier.is_long);
    // Each of a logger's databases may have the same table of settings, and each day may end with the same row.
    let is_of_readings =
        |it: &&Reading| it.table.has_grown || it.earlier.is_long && it.table.count != it.earlier.count;
    let is_as_it_was = |it: &&Reading| it.earlier.is_long && it.begins_with_all;
    // One that came in one go and went, beside another that grows, is a queue.
    let has_a_log = going_on.iter().any(|it| it.table.has_grown);
    let is_given_up = |it: &Reading| it.lacks_most() && it.earlier.is_long && !has_a_log;
    if !has_a_long(&going_on) && rows(&gone) > rows(&going_on) {
        Fate::Gone { was_a_log: gone.iter().any(|it| it.was_a_log()) }
    } else if tables.iter().any(|it| is_given_up(it)) {
        Fate::Unclear
    } else if going_on.iter().any(|it| is_of_readings(it) || it.earlier.is_long && it.has_rolled_on()) {
        Fate::GoOn
    } else if !gone.is_empty() || has_a_long(&ended) || ended.iter().any(|it| it.may_be_another_days()) {
        Fate::Unclear
    } else if going_on.iter().any(is_as_it_was) {
        Fate::GoOn
    } else {
        Fate::Edited
    }
}

impl Reading {
    fn add(&mut self, row: &TableRow) {
        let (table, (long, short)) = (&mut self.table, hashes_of(row));
        table.count += 1;
        table.all = (table.all.rotate_left(29) ^ long).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        if table.count == 1 {
            (self.first, table.samples[0], self.next_middle) = (row.start.to_vec(), short, short);
        }
        if table.count.is_power_of_two() {
            table.samples[1] = std::mem::replace(&mut self.next_middle, short);
        }
        table.samples[2] = short;
        let mut before = TableRow::columns(&self.last);
        for (index, value) in TableRow::columns(row.start).enumerate() {
            if index == self.columns.len() {
                self.columns.push(Column::default());
            }
            self.columns[index].add(hash_of(value), before.next().map(|it| value.cmp(&it)));
            self.columns[index].has_repeats |=
                self.bytes < LONG_BYTES && !self.values.insert((index, hash_of(value)));
        }
        drop(before);
        if let Some(key) = row.key {
            self.row_ids.add(crc32fast::hash(&key.to_le_bytes()), None);
        }
        row.start.clone_into(&mut self.last);
        self.last_key = row.key;
        if short == self.earlier.samples[2] {
            self.up_to_the_last = table.count;
        }
        self.bytes += row.start.len() as u64;
        self.begins_with_all |= (table.count, table.all) == (self.earlier.count, self.earlier.all);
        self.has_samples.iter_mut().zip(self.earlier.samples).for_each(|(has, it)| *has |= it == short);
        self.has_key = self.has_key
            || self.earlier.count > 1 && key_of(row.start, row.key, self.earlier.key.0) == self.earlier.key;
    }

    fn finish(&mut self, name: u32) {
        let mut columns = TableRow::columns(&self.first).zip(TableRow::columns(&self.last));
        let column = columns.position(|(first, last)| first != last).and_then(|it| it.try_into().ok());
        (self.table.name, self.table.key) = (name, key_of(&self.last, self.last_key, column.unwrap_or(0)));
        for (it, column) in self.columns.iter_mut().zip(0..=u16::MAX) {
            it.sum *= u16::from(value_of(&self.first, column) != value_of(&self.last, column));
        }
        let later = self.columns.iter().skip(self.table.columns.len());
        let mut more = [&self.row_ids].into_iter().chain(later).filter(|it| it.sum != 0);
        self.table.columns = std::array::from_fn(|index| {
            self.columns.get(index).filter(|it| it.sum != 0).or_else(|| more.next()).map_or(0, |it| it.sum)
        });
        self.table.is_long = self.table.count > 1 && self.bytes >= LONG_BYTES;
        self.table.has_grown = self.begins_with_all && self.table.count > self.earlier.count
            || self.earlier.has_grown && self.goes_on();
    }

    /// Whether it has the earlier one's last row, or has corrected that beside others which are as they were.
    fn goes_on(&self) -> bool {
        self.has_samples[2] || self.has_key && self.has_samples.contains(&true)
    }

    /// Whether rows follow the earlier one's last, as in a rolling window.
    fn has_rolled_on(&self) -> bool {
        self.has_samples[2] && self.table.samples[2] != self.earlier.samples[2]
    }

    fn is_of_state(&self) -> bool {
        !self.earlier.is_long && !self.earlier.has_grown && self.keeps_a_column()
    }

    /// Whether it has new values in order, as times are, and nothing that it has kept could name its rows.
    fn may_be_another_days(&self) -> bool {
        let is_kept = |it: &&Column| it.sum != 0 && self.earlier.columns.contains(&it.sum);
        let (kept, new): (Vec<&Column>, Vec<_>) = self.columns.iter().partition(is_kept);
        !self.has_key && kept.iter().all(|it| it.has_repeats) && new.iter().any(|it| it.is_in_order())
    }

    /// Whether it has the same names or numbers as before in one of its first columns.
    fn keeps_a_column(&self) -> bool {
        let mut columns = self.columns.iter().zip(self.earlier.columns);
        self.table.count == self.earlier.count
            && columns.any(|(now, before)| now.sum != 0 && now.sum == before)
    }

    /// Whether it has the same keys or names as before, wherever they are. Each day's table may have the same ids too,
    /// but its new times are in order.
    fn is_of_the_same_channels(&self) -> bool {
        let is_kept = |it: &Column| it.sum != 0 && self.earlier.columns.contains(&it.sum);
        self.table.count == self.earlier.count
            && self.columns.iter().chain([&self.row_ids]).any(is_kept)
            && self.columns.iter().all(|it| is_kept(it) || !it.is_in_order())
    }

    /// Whether it has room for under half of the earlier one's rows, or has none of those that were sampled.
    fn lacks_most(&self) -> bool {
        let most_kept = match self.has_samples {
            [.., true] => self.up_to_the_last,
            [false, false, _] => 0,
            _ => self.table.count,
        };
        most_kept * 2 < self.earlier.count
    }

    /// Whether nothing is found of the earlier one, though that grew, or was as long as a file of rows that counts as a log.
    fn was_a_log(&self) -> bool {
        let may_be_of_state = self.keeps_a_column() || self.is_of_the_same_channels();
        (self.earlier.has_grown || self.earlier.is_long && !may_be_of_state)
            && !self.has_samples.contains(&true)
    }
}

impl Column {
    /// `step` says how the value compares with that of the row before.
    fn add(&mut self, hash: u32, step: Option<Ordering>) {
        // A CRC is linear, so two runs of consecutive numbers would often have one sum.
        let stir = |it: u64| (it ^ it >> 29).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        self.sum = self.sum.wrapping_add((stir(stir(hash.into())) >> 48) as u16);
        self.rises += u64::from(step == Some(Ordering::Greater));
        self.falls += u64::from(step == Some(Ordering::Less));
    }

    /// Values are compared as they are stored, so a few steps of a series may go the other way.
    fn is_in_order(&self) -> bool {
        self.rises.max(self.falls) > 4 * (self.rises.min(self.falls) + 1)
    }
}

fn hashes_of(row: &TableRow) -> (u64, u32) {
    let long = u64::from_le_bytes(std::array::from_fn(|index| row.hash.as_bytes()[index]));
    (long, (long >> 32) as u32)
}

/// A row with another primary key is another, whatever it has in that column.
fn key_of(record: &[u8], primary: Option<u64>, column: u16) -> (u16, u32) {
    (column, value_of(record, column) ^ primary.map_or(0, |it| crc32fast::hash(&it.to_le_bytes())))
}

fn value_of(record: &[u8], column: u16) -> u32 {
    TableRow::columns(record).nth(column.into()).map_or(0, hash_of)
}

fn hash_of((kind, bytes): (u64, &[u8])) -> u32 {
    crc32fast::hash(bytes) ^ u32::try_from(kind).unwrap_or(0)
}

fn sum<'a>(tables: impl Iterator<Item = &'a Table>) -> u64 {
    tables.fold(0, |sum, it| sum.wrapping_add(it.all ^ u64::from(it.name)))
}
