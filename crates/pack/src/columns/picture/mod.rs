//! JPEGs, without loss.
//!
//! A JPEG codes each *tile* of eight by eight pixels alone, by fixed codes. This reads the tiles back, and codes each by
//! what its neighbours suggest. A block is *runs* of whole tiles, with all else between them as it is. It brings its own
//! tables, so it is read alone like any other, and no picture is ever in memory.

mod find;
mod huffman;
mod model;
mod scan;
#[cfg(test)]
mod tests;

pub use find::{Finder, Pictures};
use huffman::{Padding, Reader, Tile, Writer};
use model::Model;
use scan::Scan;

use super::ans::{Decoder, Encoder};
use super::header::{Input, Output, framed, unframed};
use crate::{BLOCK_BYTES, Result, require};

/// An encoder keeps all of a stream's symbols until its end, so this bounds its memory.
const TILES_PER_STREAM: usize = 1024;
/// A JPEG takes at least two bits for a tile.
const MAX_TILES: u64 = 4 * BLOCK_BYTES as u64;
/// Photographs have two or three. This bounds the time that a block can take, whoever made it.
const MAX_VALUES_PER_BYTE: usize = 8;

pub(crate) fn pack(block: &[u8], pictures: &Pictures) -> Option<Vec<u8>> {
    let (mut description, mut streams, mut model, mut done) =
        (Output::default(), Output::default(), Model::new(), 0);
    let mut values_left = MAX_VALUES_PER_BYTE * block.len();
    description.put(pictures.0.len() as u64);
    for run in &pictures.0 {
        let (scan, (start, skip)) = (&*run.scan, run.start);
        description.put_bytes(block.get(done..start)?);
        description.put((0x100 | u64::from(*block.get(start)?)) >> (8 - skip));
        description.put(run.tiles as u64);
        scan.put(&run.place, &mut description);
        model.begin_run(scan);
        let (mut reader, mut tile) = (Reader::new(block, run.start, run.place), Tile::default());
        for tiles in streams_of(run.tiles) {
            let mut encoder = Encoder::with_capacity(32 * tiles);
            for _ in 0..tiles {
                let slot = scan.slots[reader.place.slot];
                if let Some(padding) = reader.read(scan, &mut tile)? {
                    model.padding(&mut encoder, padding);
                }
                model.tile(&mut encoder, scan, slot, &mut tile).ok()?;
                values_left = values_left.checked_sub(tile.last + 1)?;
            }
            streams.put_bytes(&encoder.finish());
        }
        done = reader.position().0;
    }
    description.0.extend_from_slice(&block[done..]);
    Some([framed(description.0)?, streams.0].concat())
}

pub(crate) fn unpack(packed: &[u8], len: usize) -> Result<Vec<u8>> {
    let (description, streams) = unframed(packed)?;
    let (mut input, mut streams) = (Input(&description), Input(streams));
    let (mut block, mut model, mut values) = (Vec::with_capacity(len), Model::new(), 0);
    for _ in 0..input.take(1..=u64::MAX)? {
        block.extend_from_slice(input.take_counted_bytes()?);
        let mut writer = Writer::new(&mut block, input.take(1..=u8::MAX.into())? as u8);
        let tiles = input.take(1..=MAX_TILES)? as usize;
        let ((scan, mut place), mut tile) = (Scan::take(&mut input)?, Tile::default());
        model.begin_run(&scan);
        for tiles in streams_of(tiles) {
            let mut decoder = Decoder::new(streams.take_counted_bytes()?)?;
            for _ in 0..tiles {
                if let Some(number) = place.restart(&scan) {
                    let padding =
                        model.padding(&mut decoder, Padding { count: writer.padding_count(), bits: 0 });
                    writer.restart(padding, number);
                }
                model.tile(&mut decoder, &scan, scan.slots[place.slot], &mut tile)?;
                writer.write(&scan, &place, &tile)?;
                place.pass(&scan, &tile);
                values += tile.last + 1;
                require(writer.out.len() <= len && values <= MAX_VALUES_PER_BYTE * len)?;
            }
        }
    }
    require(streams.0.is_empty())?;
    block.extend_from_slice(input.0);
    Ok(block)
}

/// How many of a run's tiles each of its streams has.
fn streams_of(tiles: usize) -> impl Iterator<Item = usize> {
    (0..tiles).step_by(TILES_PER_STREAM).map(move |done| TILES_PER_STREAM.min(tiles - done))
}
