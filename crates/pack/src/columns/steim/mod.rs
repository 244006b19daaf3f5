//! The records of miniSEED, whose samples a recorder has already packed by one of Steim's schemes.
//!
//! That leaves little for zstd. So the differences are taken out of their words, and predicted. The words follow from
//! the differences, as a rule, and all that is left of the records is packed as a block of its own.

mod filter;
mod words;

use self::filter::{ORDER, Weights, predict};
use self::words::{FRAME_BYTES, SHAPES, Shape, expected};
use super::ans::{Decoder, Encoder};
use super::header::{Input, Output, Table};
use super::model::Model;
use super::odds::Odds;
use crate::block::{pack_remainder, unpack_remainder};
use crate::{BadPacking, Result, require};

/// The first two words of a record's data are samples, and no differences.
const SAMPLE_BYTES: usize = 8;

/// What all of a block's records have in common.
#[derive(Clone, Copy)]
struct Layout {
    /// Where the first begins.
    lead: usize,
    header: usize,
    frames: usize,
    scheme: usize,
}

impl Layout {
    /// A block that begins inside a record mostly begins with a frame.
    fn of(block: &[u8]) -> Option<Self> {
        (0..8192).step_by(FRAME_BYTES).find_map(|lead| Self::at(block, lead))
    }

    /// By blockette 1000 of a big-endian record that begins at `lead`.
    fn at(block: &[u8], lead: usize) -> Option<Self> {
        let record = block.get(lead..).filter(|it| it.len() > FRAME_BYTES && b"DRQM".contains(&it[6]))?;
        require(record[..6].iter().all(|byte| matches!(byte, b'0'..=b'9' | b' ' | 0))).ok()?;
        let short = |at: usize| Some(usize::from(u16::from_be_bytes(*record.get(at..)?.first_chunk()?)));
        let mut blockettes = std::iter::successors(short(46), |&at| short(at + 2).filter(|&next| next > at));
        let at = blockettes.find(|&at| short(at) == Some(1000))?;
        let &[encoding @ (10 | 11), 1, size @ 7..=16] = record.get(at + 4..at + 7)? else { return None };
        let header = short(44).filter(|&header| header % FRAME_BYTES == 0 && header < 1 << size)?;
        Some(Self {
            lead,
            header,
            frames: ((1 << size) - header) / FRAME_BYTES,
            scheme: usize::from(encoding - 10),
        })
    }

    fn record_bytes(self) -> usize {
        self.header + self.frames * FRAME_BYTES
    }
}

/// Each word's shape, and all the differences, unless some word has no shape.
fn take_apart(data: &[u8], shapes: &[Shape]) -> Option<(Vec<u8>, Vec<i32>)> {
    let (mut chosen, mut differences) = (Vec::new(), Vec::new());
    for (number, frame) in data.chunks_exact(FRAME_BYTES).enumerate() {
        let words = frame.as_chunks().0;
        let (codes, first) = (u32::from_be_bytes(words[0]), if number == 0 { 3 } else { 1 });
        require(codes >> (32 - 2 * first) == 0).ok()?;
        for (at, word) in words.iter().map(|word| u32::from_be_bytes(*word)).enumerate().skip(first) {
            let shape = shapes.iter().position(|shape| shape.is_of(codes >> (30 - 2 * at) & 3, word))?;
            chosen.push(shape as u8);
            differences.extend(shapes[shape].differences(word));
        }
    }
    Some((chosen, differences))
}

pub(crate) fn has_records(block: &[u8]) -> bool {
    Layout::of(block).is_some()
}

/// `None` if the block has no such record near its start.
pub(crate) fn pack(block: &[u8]) -> Option<Vec<u8>> {
    let layout = Layout::of(block)?;
    let (shapes, mut remainder) = (SHAPES[layout.scheme], block[..layout.lead].to_vec());
    let (mut records, mut chosen, mut differences) = (0, Vec::new(), Vec::new());
    for record in block[layout.lead..].chunks_exact(layout.record_bytes()) {
        let (header, data) = record.split_at(layout.header);
        let Some(apart) = take_apart(data, shapes) else { break };
        remainder.extend([header, &data[4..][..SAMPLE_BYTES]].concat());
        chosen.extend(apart.0);
        differences.extend(apart.1);
        records += 1;
    }
    require(records > 0).ok()?;
    remainder.extend(&block[layout.lead + records * layout.record_bytes()..]);

    let (mut out, remainder, weights) =
        (Output::default(), pack_remainder(remainder), filter::fit(&differences));
    for number in [
        layout.lead,
        layout.header,
        layout.frames,
        layout.scheme,
        records,
        differences.len(),
        remainder.len(),
    ] {
        out.put(number as u64);
    }
    out.0.extend(remainder);
    weights.iter().for_each(|&weight| out.put_signed(weight.into()));
    let (mut encoder, table) =
        (Encoder::with_capacity(2 * differences.len() + chosen.len()), Table::of_errors());
    let (mut model, mut odds) = (Model::new(&table), odds_of_shapes());
    for (at, difference) in differences.iter().enumerate() {
        model.put_value(
            &mut encoder,
            0,
            difference.wrapping_sub(predict(&weights, &differences[..at])).into(),
        );
    }
    let mut coming = &differences[..];
    for shape in chosen.into_iter().map(usize::from) {
        encoder.put_symbol(&mut odds, if shape == expected(shapes, coming) { 0 } else { 1 + shape });
        coming = &coming[shapes[shape].count..];
    }
    Some([out.0, encoder.finish()].concat())
}

pub(crate) fn unpack(packed: &[u8], len: usize) -> Result<Vec<u8>> {
    let mut input = Input(packed);
    let mut take = |least: u64, most: usize| input.take(least..=most as u64).map(|number| number as usize);
    let layout =
        Layout { lead: take(0, len)?, header: take(0, len)?, frames: take(1, len)?, scheme: take(0, 1)? };
    let (records, count) = (take(1, (len - layout.lead) / layout.record_bytes())?, take(0, 2 * len)?);
    let remainder = take(0, len).and_then(|bytes| input.take_bytes(bytes as u64))?;
    let remainder =
        unpack_remainder(remainder, len - records * (layout.frames * FRAME_BYTES - SAMPLE_BYTES))?;
    let mut weights: Weights = [0; ORDER];
    for weight in &mut weights {
        *weight = input.take_signed(1 << 31)? as i32;
    }
    let (mut decoder, table) = (Decoder::new(input.0)?, Table::of_errors());
    let (mut model, mut odds, mut differences) =
        (Model::new(&table), odds_of_shapes(), Vec::with_capacity(count));
    for _ in 0..count {
        differences
            .push(predict(&weights, &differences).wrapping_add(model.take_value(&mut decoder, 0)? as i32));
    }

    let (shapes, mut coming, mut block) = (SHAPES[layout.scheme], &differences[..], Vec::with_capacity(len));
    let (lead, rest) = remainder.split_at(layout.lead);
    let (headers, tail) = rest.split_at(records * (layout.header + SAMPLE_BYTES));
    block.extend_from_slice(lead);
    for header in headers.chunks(layout.header + SAMPLE_BYTES) {
        let (header, mut samples) = header.split_at(layout.header);
        block.extend_from_slice(header);
        for _ in 0..layout.frames {
            let (start, mut codes) = (block.len(), 0);
            block.extend([0; 4].iter().chain(std::mem::take(&mut samples)));
            while block.len() < start + FRAME_BYTES {
                let shape =
                    decoder.take_symbol(&mut odds).checked_sub(1).unwrap_or_else(|| expected(shapes, coming));
                let shape = shapes.get(shape).ok_or(BadPacking)?;
                block.extend(shape.word(coming.split_off(..shape.count).ok_or(BadPacking)?).to_be_bytes());
                codes = codes << 2 | shape.code;
            }
            block[start..][..4].copy_from_slice(&codes.to_be_bytes());
        }
    }
    block.extend_from_slice(tail);
    Ok(block)
}

fn odds_of_shapes() -> Odds {
    Odds::new(std::array::from_fn(|symbol| if symbol == 0 { 1000 } else { 1 }), 24)
}
