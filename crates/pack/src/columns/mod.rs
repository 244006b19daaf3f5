//! Text as columns of numbers.
//!
//! The text is taken as *cells*: some literal bytes, and then a number that belongs to a column. Each
//! column lists the links that can follow it (the bytes, and the next column), and the forms in which
//! its numbers are written. So a cell is three things, of which the first and last are mostly certain:
//! a link, the error in a prediction of its value, and a form.
//!
//! Nothing here knows of lines, delimiters or dates. Only [`find`] does, and it can change freely.

#![expect(
    clippy::cast_possible_truncation,
    reason = "all here lies within one block, and narrows on purpose"
)]

mod ans;
mod find;
mod form;
pub(crate) mod fuzz;
mod header;
mod model;
mod odds;
pub(crate) mod picture;
pub(crate) mod records;
mod series;
pub(crate) mod steim;
mod style;
#[cfg(test)]
mod tests;

use ans::{Decoder, Encoder};
use header::{Column, Table};
use model::Model;

use crate::Result;

/// One step through a [`Table`].
#[derive(Clone, Copy, Debug, Default)]
struct Cell {
    /// Among the links of the column before.
    link: u16,
    value: i64,
    /// Among the forms of its own column.
    form: u16,
    /// What a form with slack adds to the digits.
    correction: i64,
}

/// `None` if the text has too few numbers to be worth it.
pub(crate) fn pack(text: &[u8]) -> Option<Vec<u8>> {
    let (table, cells) = find::table(text)?;
    let (mut model, mut encoder, mut at) = (Model::new(&table), Encoder::with_capacity(3 * cells.len()), 0);
    for cell in &cells {
        model.put_link(&mut encoder, at, cell.link.into());
        at = table.columns[at].links[usize::from(cell.link)].to;
        model.put_value(&mut encoder, at, cell.value);
        model.put_form(&mut encoder, at, cell.form.into());
        encoder.put_signed(table.columns[at].forms[usize::from(cell.form)].slack_bits, cell.correction);
    }
    Some([table.to_bytes()?, encoder.finish()].concat())
}

/// Every cell writes at least one byte, so this takes at most `len` steps.
pub(crate) fn unpack(packed: &[u8], len: usize) -> Result<Vec<u8>> {
    let (table, stream) = Table::parse(packed)?;
    let (mut model, mut decoder, mut at) = (Model::new(&table), Decoder::new(stream)?, 0);
    let mut text = Vec::with_capacity(len + style::ROOM_BYTES);
    while text.len() < len {
        let link = &table.columns[at].links[model.take_link(&mut decoder, at)?];
        match link.text[..] {
            [byte] => text.push(byte),
            _ => text.extend_from_slice(&link.text),
        }
        at = link.to;
        let Column { divisor, forms, .. } = &table.columns[at];
        let value = model.take_value(&mut decoder, at)?;
        let form = &forms[model.take_form(&mut decoder, at)?];
        form.write(value, *divisor, decoder.take_signed(form.slack_bits), &mut text)?;
    }
    text.truncate(len);
    Ok(text)
}
