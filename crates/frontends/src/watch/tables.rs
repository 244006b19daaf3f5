//! The one test of a database: whether its snapshot has every row of the last. Its pages cannot tell, since a commit may move any.
//!
//! Mostly each table begins with all the rows that it had, which a few hashes in its cursor show. If rows were put in among
//! those, its [`RowList`] does.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use blindmesh_node::TableRow;
use blindmesh_seal::leaving_no_plaintext;
use minicbor::{Decode, Encode};

use super::outline::hash;
use super::row_list::RowList;
use super::source::Source;

const MAX_TABLES: usize = 256;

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
        Ok(Self::of(file)?.is_some_and(|it| (&it.largest, it.others) == (&self.largest, self.others)))
    }

    /// Whether a file is a sound database with every row of these. A table may have been renamed.
    pub fn are_in(&self, file: &Source, state: &Path) -> io::Result<bool> {
        if self.are_at_the_starts_of(file)? {
            return Ok(true);
        }
        let Some(mut search) = self.list.and_then(|it| it.search(state)) else { return Ok(false) };
        Ok(read(file, |_, row| search.show(row))?.is_some() && search.has_found_all())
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
        let kept = self.largest.len().checked_sub(1 + self.largest.len() / 16).filter(|&it| it > 0)?;
        let (largest, dropped) = self.largest.split_at(kept);
        Some(Self { largest: largest.into(), others: self.others.wrapping_add(sum(dropped)), ..*self })
    }
}

/// The tables that have rows. Each is shown as it is after each row.
fn read(file: &Source, mut visit: impl FnMut(Table, &TableRow)) -> io::Result<Option<Vec<Table>>> {
    let (len, mut tables, mut name) = (file.stat()?.len, Vec::<Table>::new(), Vec::new());
    let is_sound = leaving_no_plaintext(|| {
        TableRow::each(len, &|offset, len| file.read(offset, len), &mut |row| {
            if tables.is_empty() || name != row.table {
                row.table.clone_into(&mut name);
                tables.push(Table { name: hash(row.table), ..Table::default() });
            }
            let table = tables.last_mut().expect("there is one by now");
            let hash = u64::from_le_bytes(std::array::from_fn(|index| row.hash.as_bytes()[index]));
            table.count += 1;
            table.all = (table.all.rotate_left(29) ^ hash).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            visit(*table, &row);
        })
    })?;
    Ok(is_sound.then_some(tables))
}

fn sum(tables: &[Table]) -> u64 {
    tables.iter().fold(0, |sum, it| sum.wrapping_add(it.all ^ u64::from(it.name)))
}
