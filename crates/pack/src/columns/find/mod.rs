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

use super::Cell;
use super::header::{Link, Table};
use scan::Number;

/// Beyond this, a block's cells would take more memory than a gateway can spare.
const MAX_CELLS: usize = 48 * 1024;

/// A table, and the cells that give the text and then one number more, which the decoder cuts off.
pub(super) fn table(text: &[u8]) -> Option<(Table, Vec<Cell>)> {
    let numbers = scan::numbers(text);
    let count = numbers.iter().map(|number| usize::from(number.column) + 1).max()?;
    if numbers.len() > MAX_CELLS {
        return None;
    }
    let mut members = vec![Vec::new(); count];
    numbers.iter().enumerate().for_each(|(at, number)| members[usize::from(number.column)].push(at));

    let mut cells = vec![Cell::default(); numbers.len()];
    let (mut starts, mut table) = (vec![0; numbers.len()], Table::default());
    for members in &members {
        let own: Vec<Number> = members.iter().map(|&at| numbers[at]).collect();
        let (column, fitted) = grid::fit(text, &own)?;
        for (&at, (start, cell)) in members.iter().zip(fitted) {
            (starts[at], cells[at]) = (start, cell);
        }
        table.columns.push(column);
    }
    regress::fit(&mut table, &members, &cells);
    link(text, &numbers, &starts, &mut table, &mut cells);
    Some((table, cells))
}

/// Gives each column its links, and each cell its own. `starts` says where each number's padding starts.
fn link(text: &[u8], numbers: &[Number], starts: &[usize], table: &mut Table, cells: &mut Vec<Cell>) {
    let mut leaving = vec![Vec::new(); table.columns.len()];
    let (mut from, mut end) = (0, 0);
    for (at, (number, &start)) in numbers.iter().zip(starts).enumerate() {
        let to = usize::from(number.column);
        leaving[from].push((at, (&text[end..start], to)));
        (from, end) = (to, number.span().end);
    }
    // Any link will do for the end, if it begins with the bytes that are left.
    let mut usual = leaving[from].iter().rev().map(|&(_, link)| link);
    let last = usual.find(|(bytes, _)| bytes.starts_with(&text[end..])).unwrap_or((&text[end..], from));
    leaving[from].push((numbers.len(), last));
    let like = numbers.iter().rposition(|number| usize::from(number.column) == last.1);
    cells.push(cells[like.unwrap_or_default()]);

    for (column, leaving) in table.columns.iter_mut().zip(leaving) {
        let (links, choices) = by_frequency(leaving.iter().map(|&(_, link)| link));
        column.links = links.into_iter().map(|(text, to)| Link { text: text.to_vec(), to }).collect();
        leaving.iter().zip(choices).for_each(|(&(at, _), choice)| cells[at].link = choice);
    }
}

/// The distinct items with the commonest first, and where each item is in that list.
fn by_frequency<T: Copy + Eq + Hash>(items: impl Iterator<Item = T>) -> (Vec<T>, Vec<usize>) {
    let (mut distinct, mut numbers) = (Vec::<(T, usize)>::new(), HashMap::new());
    let mut last = 0;
    let mut number = |item| {
        if distinct.get(last).is_none_or(|&(known, _)| known != item) {
            last = *numbers.entry(item).or_insert(distinct.len());
            distinct.extend((last == distinct.len()).then_some((item, 0)));
        }
        distinct[last].1 += 1;
        last
    };
    let numbered: Vec<usize> = items.map(&mut number).collect();
    let mut order: Vec<usize> = (0..distinct.len()).collect();
    order.sort_by_key(|&number| std::cmp::Reverse(distinct[number].1));
    let mut places = vec![0; order.len()];
    order.iter().enumerate().for_each(|(place, &number)| places[number] = place);
    (
        order.iter().map(|&number| distinct[number].0).collect(),
        numbered.iter().map(|&number| places[number]).collect(),
    )
}

/// The commonest item.
fn mode<T: Copy + Eq + Hash>(items: impl Iterator<Item = T>) -> Option<(T, usize)> {
    let (distinct, choices) = by_frequency(items);
    Some((*distinct.first()?, choices.iter().filter(|&&choice| choice == 0).count()))
}
