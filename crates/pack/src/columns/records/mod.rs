//! Binary records of one length as columns of numbers, as in Campbell's TOB1 and TOB3.
//!
//! A *group* is a list of fields that comes some number of times in a row, and the groups follow each other in a
//! circle. So a file of plain records has one group, and one whose records lie in frames has a second for what is between them.
//! Nothing here reads a file's header, which only its first block has.

mod field;
mod fields;
mod shape;

use self::field::{Field, Kind};
use super::Cell;
use super::ans::{Decoder, Encoder};
use super::find::fit_predictors;
use super::header::{Column, Input, MAX_COLUMNS, Output, Table, framed, unframed};
use super::model::Model;
use super::series::VALUE_BOUND;
use crate::{BLOCK_BYTES, BadPacking, Result, require};

struct Group {
    times: usize,
    fields: Vec<Field>,
}

/// Each field in the order in which it comes, for ever, with the number of its column.
fn in_order(groups: &[Group]) -> impl Iterator<Item = (usize, Field)> {
    let firsts = [0, groups[0].fields.len()];
    groups.iter().zip(firsts).cycle().flat_map(|(group, first)| {
        std::iter::repeat_n((first..).zip(group.fields.iter().copied()), group.times).flatten()
    })
}

/// The numbers in these bytes, as far as their fields are whole.
fn numbers<'a>(groups: &'a [Group], mut bytes: &'a [u8]) -> impl Iterator<Item = (usize, Field, i64)> {
    in_order(groups)
        .map_while(move |(column, field)| Some((column, field, field.read(bytes.split_off(..field.bytes)?))))
}

/// `None` if the block does not look like records.
pub(crate) fn pack(block: &[u8]) -> Option<Vec<u8>> {
    let (span, groups) = shape::find(block)?;
    let count = groups.iter().map(|group| group.fields.len()).sum();
    require(count <= MAX_COLUMNS).ok()?;
    let (mut series, mut end) = (vec![Vec::new(); count], span.start);
    for (column, field, number) in numbers(&groups, &block[span.clone()]) {
        series[column].extend((field.kind != Kind::Noise).then_some(number));
        end += field.bytes;
    }
    let lists = Vec::from_iter(series.into_iter().map(|series| fields::cheapest_list(&series).1));
    let value =
        |column: usize, number: i64| lists[column].binary_search(&number).map_or(number, |at| at as i64);

    let (mut members, mut cells) = (vec![Vec::new(); count], Vec::new());
    for (at, (column, field, number)) in (0..1 << 15).zip(numbers(&groups, &block[span.clone()])) {
        members[column].push(at);
        cells.push(Cell {
            value: if field.kind == Kind::Noise { 0 } else { value(column, number) },
            ..Cell::default()
        });
    }
    require(members.iter().all(|own| !own.is_empty())).ok()?;
    let mut table = Table { columns: vec![Column::default(); count] };
    fit_predictors(&mut table, &members, &cells);
    drop((members, cells));

    let mut out = Output::default();
    for literal in [&block[..span.start], &block[end..]] {
        out.put(literal.len() as u64);
        out.0.extend_from_slice(literal);
    }
    out.put(groups.len() as u64);
    for Group { times, fields } in &groups {
        out.put(*times as u64);
        out.put(fields.len() as u64);
        out.0.extend(fields.iter().map(|field| field.code()));
    }
    lists.iter().for_each(|list| out.put(list.len() as u64));
    for (column, number) in table.columns.iter().zip(0..) {
        out.put(column.predictor.period);
        out.put_behaviour(column, number);
    }

    let (mut encoder, steps) = (Encoder::with_capacity(block.len()), Table::of_errors());
    let mut model = Model::new(&steps);
    for list in &lists {
        list.iter()
            .zip([0].iter().chain(list))
            .for_each(|(next, last)| model.put_value(&mut encoder, 0, next - last));
    }
    let mut model = Model::new(&table);
    for (column, field, number) in numbers(&groups, &block[span]) {
        match field.kind {
            Kind::Noise => encoder.put_signed(8 * field.bytes as u8, number),
            _ => model.put_value(&mut encoder, column, value(column, number)),
        }
    }
    Some([framed(out.0)?, encoder.finish()].concat())
}

pub(crate) fn unpack(packed: &[u8], len: usize) -> Result<Vec<u8>> {
    let (description, stream) = unframed(packed)?;
    let mut input = Input(&description);
    let mut literal = || input.take(0..=len as u64).and_then(|len| input.take_bytes(len));
    let (lead, tail) = (literal()?, literal()?);
    let mut groups = Vec::new();
    for _ in 0..input.take(1..=2)? {
        let times = input.take(1..=BLOCK_BYTES as u64)? as usize;
        let codes = (0..input.take(1..=MAX_COLUMNS as u64)?).map(|_| input.take_small(Field::CODES - 1));
        groups.push(Group {
            times,
            fields: codes.map(|code| code.map(Field::from_code)).collect::<Result<_>>()?,
        });
    }
    let count = groups.iter().map(|group| group.fields.len()).sum();
    let lengths = (0..count).map(|_| input.take(0..=len as u64)).collect::<Result<Vec<_>>>()?;
    let mut table = Table { columns: vec![Column::default(); count] };
    for (number, column) in table.columns.iter_mut().enumerate() {
        column.predictor.period = input.take(0..=VALUE_BOUND - 1)?;
        input.take_behaviour(column, number, count)?;
    }
    require(input.0.is_empty() && lengths.iter().sum::<u64>() <= len as u64)?;

    let (mut decoder, steps) = (Decoder::new(stream)?, Table::of_errors());
    let (mut model, mut lists) = (Model::new(&steps), vec![Vec::<i64>::new(); count]);
    for (list, length) in lists.iter_mut().zip(lengths) {
        for _ in 0..length {
            list.push(model.take_value(&mut decoder, 0)?.wrapping_add(list.last().copied().unwrap_or(0)));
        }
    }
    let (mut model, mut block) = (Model::new(&table), Vec::with_capacity(len));
    block.extend_from_slice(lead);
    for (column, field) in in_order(&groups) {
        if block.len() + tail.len() >= len {
            break;
        }
        let number = match (field.kind, &lists[column][..]) {
            (Kind::Noise, _) => decoder.take_signed(8 * field.bytes as u8),
            (_, []) => model.take_value(&mut decoder, column)?,
            (_, list) => {
                let place = usize::try_from(model.take_value(&mut decoder, column)?).or(Err(BadPacking))?;
                *list.get(place).ok_or(BadPacking)?
            }
        };
        field.write(number, &mut block);
    }
    block.extend_from_slice(tail);
    Ok(block)
}
