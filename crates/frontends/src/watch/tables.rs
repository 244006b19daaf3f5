//! A few hashes of a database's rows, which show what a later one has of them. Its pages cannot, since a commit may move any.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io;

use blindmesh_node::TableRow;
use blindmesh_seal::leaving_no_plaintext;
use minicbor::{Decode, Encode};

use super::cursors::LONG_BYTES;
use super::landmarks::hash;
use super::source::Source;

/// A cursor has room for so many.
const MAX_TABLES: usize = 3;

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Tables {
    /// Those with the most rows.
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
}

/// What has become of a database's rows in a later file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// Each table begins with all of them.
    Kept,
    /// Its readings go on, though some rows were changed or deleted.
    GoOn,
    /// Only short tables have changed, and they have their keys still.
    Edited,
    /// A table's last rows have gone, beside more that are as they were.
    Unclear,
    /// Most have gone.
    Gone { had_grown: bool },
}

/// A table as it is read, beside its namesake in an earlier file.
#[derive(Default)]
struct Reading {
    table: Table,
    earlier: Table,
    bytes: u64,
    first: Vec<u8>,
    last: Vec<u8>,
    next_middle: u32,
    begins_with_all: bool,
    has_samples: [bool; 3],
    has_key: bool,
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
                all.entry(named.1).or_default().add(&row);
            });
            all.iter_mut().for_each(|(&name, it)| it.finish(name));
            is_sound
        })?;
        let others = sum(all.values().filter(|it| it.earlier.count == 0).map(|it| &it.table));
        let known = Vec::from_iter(all.values().filter(|it| it.earlier.count > 0));
        let fate = fate_of(&known, earlier.is_none_or(|it| [0, others].contains(&it.others)));
        let mut tables = Vec::from_iter(all.values().map(|it| it.table).filter(|it| it.count > 0));
        tables.sort_by_key(|it| Reverse(it.count));
        let (largest, others) = tables.split_at(tables.len().min(MAX_TABLES));
        Ok(is_sound.then(|| (Self { largest: largest.into(), others: sum(others.iter()) }, fate)))
    }
}

fn fate_of(tables: &[&Reading], are_others_kept: bool) -> Fate {
    if are_others_kept && tables.iter().all(|it| it.begins_with_all) {
        return Fate::Kept;
    }
    let (going_on, ended): (Vec<&Reading>, Vec<_>) = tables.iter().partition(|it| it.goes_on());
    // Each of a logger's databases may have the same table of settings.
    let is_of_readings =
        |it: &&Reading| it.table.has_grown || it.earlier.is_long && it.table.all != it.earlier.all;
    if going_on.iter().any(is_of_readings) {
        return Fate::GoOn;
    }
    let gone = Vec::from_iter(ended.iter().copied().filter(|it| it.earlier.count > 1 && !it.has_key));
    let rows = |tables: &[&Reading]| tables.iter().map(|it| it.earlier.count).sum::<u64>();
    let has_a_long = |tables: &[&Reading]| tables.iter().any(|it| it.earlier.is_long);
    match has_a_long(&going_on) {
        false if rows(&gone) > rows(&going_on) => {
            Fate::Gone { had_grown: gone.iter().any(|it| it.was_emptied()) }
        }
        _ if !gone.is_empty() || has_a_long(&ended) => Fate::Unclear,
        true => Fate::GoOn,
        false => Fate::Edited,
    }
}

impl Reading {
    fn add(&mut self, row: &TableRow) {
        let long = u64::from_le_bytes(std::array::from_fn(|index| row.hash.as_bytes()[index]));
        let (table, short) = (&mut self.table, (long >> 32) as u32);
        table.count += 1;
        table.all = (table.all.rotate_left(29) ^ long).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        if table.count == 1 {
            (self.first, table.samples[0], self.next_middle) = (row.start.to_vec(), short, short);
        }
        if table.count.is_power_of_two() {
            table.samples[1] = std::mem::replace(&mut self.next_middle, short);
        }
        table.samples[2] = short;
        row.start.clone_into(&mut self.last);
        self.bytes += row.start.len() as u64;
        self.begins_with_all |= (table.count, table.all) == (self.earlier.count, self.earlier.all);
        self.has_samples.iter_mut().zip(self.earlier.samples).for_each(|(has, it)| *has |= it == short);
        self.has_key = self.has_key
            || self.earlier.count > 1 && key_of(row.start, self.earlier.key.0) == self.earlier.key;
    }

    fn finish(&mut self, name: u32) {
        let mut columns = TableRow::columns(&self.first).zip(TableRow::columns(&self.last));
        let column = columns.position(|(first, last)| first != last).and_then(|it| it.try_into().ok());
        (self.table.name, self.table.key) = (name, key_of(&self.last, column.unwrap_or(0)));
        self.table.is_long = self.table.count > 1 && self.bytes >= LONG_BYTES;
        self.table.has_grown = self.begins_with_all && self.table.count > self.earlier.count
            || self.earlier.has_grown && self.goes_on();
    }

    /// Whether it has the earlier one's last row, or has corrected that beside others which are as they were.
    fn goes_on(&self) -> bool {
        self.has_samples[2] || self.has_key && self.has_samples.contains(&true)
    }

    /// Whether the earlier one grew, and nothing of it is found.
    fn was_emptied(&self) -> bool {
        self.earlier.has_grown && !self.has_samples.contains(&true)
    }
}

fn key_of(record: &[u8], column: u16) -> (u16, u32) {
    let value = TableRow::columns(record).nth(column.into());
    (column, value.map_or(0, |(kind, bytes)| crc32fast::hash(bytes) ^ u32::try_from(kind).unwrap_or(0)))
}

fn sum<'a>(tables: impl Iterator<Item = &'a Table>) -> u64 {
    tables.fold(0, |sum, it| sum.wrapping_add(it.all ^ u64::from(it.name)))
}
