//! Finding the columns in a text, and a short description of each.
//!
//! All of this is guesswork, and no part of the format: a poor guess costs bytes, and nothing else.
//! [`scan`] finds the numbers and sorts them into columns, [`grid`] finds each column's steps and forms,
//! and [`regress`] its predictor.

mod grid;
mod regress;
mod scan;

use std::collections::HashMap;
use std::hash::{Hash, Hasher};

use foldhash::fast::RandomState;

use super::Cell;
use super::header::{Link, Table};
pub(super) use regress::fit as fit_predictors;
use scan::Number;

/// Which cells are a column's.
type Members = Vec<u16>;

/// A table, and the cells that give the text and then one number more, which the decoder cuts off.
pub(super) fn table(text: &[u8]) -> Option<(Table, Vec<Cell>)> {
    let mut numbers = scan::numbers(text);
    let count = numbers.iter().map(|number| usize::from(number.column) + 1).max()?;
    let mut members = vec![Members::new(); count];
    for (at, number) in numbers.iter().enumerate() {
        members[usize::from(number.column)].push(at as u16);
    }
    let (mut cells, mut table) = (vec![Cell::default(); numbers.len() + 1], Table::default());
    for members in &members {
        let own: Vec<Number> = members.iter().map(|&at| numbers[usize::from(at)]).collect();
        let column = grid::fit(text, &own, |nth, padded, cell| {
            let at = usize::from(members[nth]);
            (numbers[at], cells[at]) = (padded, cell);
        });
        table.columns.push(column?);
    }
    regress::fit(&mut table, &members, &cells);
    link(text, &numbers, &members, &mut table, &mut cells);
    Some((table, cells))
}

/// Gives each column its links, and each cell its own. The last cell is made here.
fn link(text: &[u8], numbers: &[Number], members: &[Members], table: &mut Table, cells: &mut [Cell]) {
    let end_before = |at: usize| at.checked_sub(1).map_or(0, |before| numbers[before].span().end);
    let link_to =
        |at: usize| (Short(&text[end_before(at)..numbers[at].span().start]), usize::from(numbers[at].column));
    // The cells that follow a column's own. The text begins as if it followed the first column.
    let following = |column: usize| {
        members[column].iter().map(|&at| usize::from(at) + 1).chain((column == 0).then_some(0))
    };

    // Any link will do for the end, if it begins with the bytes that are left.
    let (end, last_column) = (numbers.len(), usize::from(numbers[numbers.len() - 1].column));
    let rest = &text[end_before(end)..];
    let like = following(last_column).rfind(|&at| at < end && link_to(at).0.0.starts_with(rest));
    let last = like.map_or((Short(rest), last_column), link_to);
    cells[end] = cells[members[last.1].last().map_or(0, |&at| at.into())];

    for (number, column) in table.columns.iter_mut().enumerate() {
        let (links, choices) =
            by_frequency(following(number).map(|at| if at < end { link_to(at) } else { last }));
        column.links = links.into_iter().map(|(text, to)| Link { text: text.0.to_vec(), to }).collect();
        following(number).zip(choices).for_each(|(at, choice)| cells[at].link = choice);
    }
}

/// The distinct items with the commonest first, and where each item is in that list.
fn by_frequency<T: Copy + Eq + Hash>(items: impl Iterator<Item = T>) -> (Vec<T>, Vec<u16>) {
    let mut counts = Counts::default();
    let mut choices = Vec::from_iter(items.map(|item| counts.add(item) as u16));
    let distinct = counts.distinct;
    let mut order: Vec<usize> = (0..distinct.len()).collect();
    order.sort_by_key(|&number| std::cmp::Reverse(distinct[number].1));
    let mut places = vec![0; order.len()];
    order.iter().zip(0..).for_each(|(&number, place)| places[number] = place);
    choices.iter_mut().for_each(|choice| *choice = places[usize::from(*choice)]);
    (order.iter().map(|&number| distinct[number].0).collect(), choices)
}

/// The commonest item, and how often it comes.
fn mode<T: Copy + Eq + Hash>(items: impl Iterator<Item = T>) -> Option<(T, usize)> {
    let mut counts = Counts::default();
    items.for_each(|item| _ = counts.add(item));
    counts.distinct.into_iter().rev().max_by_key(|it| it.1).map(|(item, count)| (item, count.into()))
}

/// Distinct items in the order in which they came, and how often each has.
struct Counts<T> {
    distinct: Vec<(T, u16)>,
    numbers: HashMap<T, usize, RandomState>,
    last: usize,
}

impl<T> Default for Counts<T> {
    fn default() -> Self {
        Self { distinct: Vec::new(), numbers: HashMap::default(), last: 0 }
    }
}

impl<T: Copy + Eq + Hash> Counts<T> {
    /// Gives the item's place. Most are the same as the last, and so need no hashing.
    #[inline(always)]
    fn add(&mut self, item: T) -> usize {
        if self.distinct.get(self.last).is_none_or(|&(known, _)| known != item) {
            self.last = *self.numbers.entry(item).or_insert(self.distinct.len());
            self.distinct.extend((self.last == self.distinct.len()).then_some((item, 0)));
        }
        self.distinct[self.last].1 += 1;
        self.last
    }
}

/// A few bytes, which are compared sooner than a call to the library is made.
#[derive(Clone, Copy, Eq)]
struct Short<'a>(&'a [u8]);

impl PartialEq for Short<'_> {
    #[inline(always)]
    fn eq(&self, other: &Self) -> bool {
        self.0.len() == other.0.len()
            && if self.0.len() <= 1 { self.0.first() == other.0.first() } else { self.0 == other.0 }
    }
}

impl Hash for Short<'_> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0.hash(hasher);
    }
}
