//! Finding the columns in a text, and a short description of each.
//!
//! All of this is guesswork, and no part of the format: a poor guess costs bytes, and nothing else.
//! [`scan`] finds the numbers and sorts them into columns, [`grid`] finds each column's steps and forms,
//! and [`regress`] its predictor.

mod grid;
mod regress;
mod scan;

use std::collections::HashMap;
use std::hash::Hash;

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
        |at: usize| (&text[end_before(at)..numbers[at].span().start], usize::from(numbers[at].column));
    // The cells that follow a column's own. The text begins as if it followed the first column.
    let following = |column: usize| {
        members[column].iter().map(|&at| usize::from(at) + 1).chain((column == 0).then_some(0))
    };

    // Any link will do for the end, if it begins with the bytes that are left.
    let (end, last_column) = (numbers.len(), usize::from(numbers[numbers.len() - 1].column));
    let rest = &text[end_before(end)..];
    let like = following(last_column).rfind(|&at| at < end && link_to(at).0.starts_with(rest));
    let last = like.map_or((rest, last_column), link_to);
    cells[end] = cells[members[last.1].last().map_or(0, |&at| at.into())];

    for (number, column) in table.columns.iter_mut().enumerate() {
        let (links, choices) =
            by_frequency(following(number).map(|at| if at < end { link_to(at) } else { last }));
        column.links = links.into_iter().map(|(text, to)| Link { text: text.to_vec(), to }).collect();
        following(number).zip(choices).for_each(|(at, choice)| cells[at].link = choice);
    }
}

/// The distinct items with the commonest first, and where each item is in that list.
fn by_frequency<T: Copy + Eq + Hash>(items: impl Iterator<Item = T>) -> (Vec<T>, Vec<u16>) {
    let (mut distinct, mut numbers) = (Vec::<(T, u16)>::new(), HashMap::with_hasher(RandomState::default()));
    let mut last = 0;
    let number = |item| {
        if distinct.get(last).is_none_or(|&(known, _)| known != item) {
            last = *numbers.entry(item).or_insert(distinct.len());
            distinct.extend((last == distinct.len()).then_some((item, 0)));
        }
        distinct[last].1 += 1;
        last as u16
    };
    let mut choices: Vec<u16> = items.map(number).collect();
    let mut order: Vec<usize> = (0..distinct.len()).collect();
    order.sort_by_key(|&number| std::cmp::Reverse(distinct[number].1));
    let mut places = vec![0; order.len()];
    order.iter().zip(0..).for_each(|(&number, place)| places[number] = place);
    choices.iter_mut().for_each(|choice| *choice = places[usize::from(*choice)]);
    (order.iter().map(|&number| distinct[number].0).collect(), choices)
}

/// The commonest item.
fn mode<T: Copy + Eq + Hash>(items: impl Iterator<Item = T>) -> Option<(T, usize)> {
    let (distinct, choices) = by_frequency(items);
    Some((*distinct.first()?, choices.iter().filter(|&&choice| choice == 0).count()))
}
