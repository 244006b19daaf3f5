use proptest::prelude::*;

use super::huffman::{Padding, Reader, Tile, Writer};
use super::scan::{Place, Scan};
use super::*;
use crate::Effort;

const SEQUENTIAL: [&str; 5] = ["colour", "grey", "restarts", "scans", "fine"];

fn picture(name: &str) -> Vec<u8> {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/workloads/sensor/pictures");
    std::fs::read(format!("{folder}/{name}.jpg")).unwrap()
}

/// Bytes for each byte, once they have come back. The packer itself asserts that each way of packing gives them back.
fn cost(bytes: &[u8]) -> f64 {
    let Some(payload) = crate::pack(bytes, Effort::Thorough) else { return 1.0 };
    assert!(crate::unpack(&payload, bytes.len() as u64).unwrap() == bytes);
    payload.len() as f64 / bytes.len() as f64
}

/// A picture's header, and then `count` tiles. Its own go round, each changed by `change`.
fn rewritten(name: &str, count: usize, padding: fn(usize) -> u32, change: fn(&mut Tile)) -> Vec<u8> {
    let bytes = picture(name);
    let run = Finder::default().find(&bytes).0.remove(0);
    let (scan, mut out): (&Scan, _) = (&run.scan, bytes[..run.start.0].to_vec());
    let (mut writer, mut place, mut tile) = (Writer::new(&mut out, 1), Place::default(), Tile::default());
    let mut reader = Reader::new(&bytes, run.start, run.place);
    for nth in 0..count {
        if nth % run.tiles == 0 {
            reader = Reader::new(&bytes, run.start, run.place);
        }
        reader.read(scan, &mut tile).unwrap();
        change(&mut tile);
        if let Some(number) = place.restart(scan) {
            let count = writer.padding_count();
            writer.restart(Padding { count, bits: padding(nth) % (1 << count) }, number);
        }
        writer.write(scan, &place, &tile).unwrap();
        place.pass(scan, &tile);
    }
    out
}

#[test]
fn sequential_pictures_shrink_and_a_progressive_one_comes_back() {
    for name in SEQUENTIAL {
        assert!(cost(&picture(name)) < 0.95, "{name}: {}", cost(&picture(name)));
    }
    assert!(cost(&picture("progressive")) <= 1.0);
}

#[test]
fn a_large_picture_shrinks_in_every_block_whatever_it_pads_with() {
    let bytes = rewritten("restarts", 25_000, |nth| [0, u32::MAX, nth as u32 / 7][nth / 12 % 3], |_| ());
    let mut finder = Finder::default();
    assert!(bytes.len() > 2 * BLOCK_BYTES);
    for block in bytes.chunks_exact(BLOCK_BYTES) {
        let packed = pack(block, &finder.find(block)).unwrap();
        assert!(packed.len() < BLOCK_BYTES * 9 / 10);
        assert!(unpack(&packed, BLOCK_BYTES).unwrap() == block);
    }
}

#[test]
fn a_block_may_end_at_any_byte_of_a_header_a_tile_or_a_restart() {
    let bytes = &picture("restarts")[..1600];
    for cut in 0..bytes.len() - 400 {
        let (mut finder, rest) = (Finder::default(), &bytes[cut..]);
        finder.find(&bytes[..cut]);
        let pictures = finder.find(rest);
        assert!(pictures.len_bytes() + 100 > rest.len().min(950), "{cut}");
        assert!(unpack(&pack(rest, &pictures).unwrap(), rest.len()).unwrap() == rest, "{cut}");
    }
}

#[test]
fn a_preview_that_is_spread_over_segments_and_the_picture_behind_it_are_both_found() {
    let (preview, own) = (picture("restarts"), picture("colour"));
    let segments = preview.chunks(3000).flat_map(|it| [&[0xff, 0xe2, 0x0b, 0xba], it].concat());
    let bytes = [&own[..2], &Vec::from_iter(segments), &own[2..], b"and what some cameras add"].concat();
    assert!(Finder::default().find(&bytes).len_bytes() > bytes.len() - 1500);
    assert!(cost(&bytes) < 0.9);
}

#[test]
fn zeros_that_a_camera_spells_out_needlessly_are_kept() {
    let bytes = rewritten("colour", 700, |_| 0, |tile| tile.last += if tile.last < 40 { 16 } else { 0 });
    assert!(Finder::default().find(&bytes).len_bytes() > bytes.len() - 700);
    assert!(cost(&bytes) < 0.9);
}

#[test]
fn the_largest_values_come_back() {
    let extreme = |tile: &mut Tile| tile.values.iter_mut().for_each(|value| *value = 1023 * value.signum());
    let bytes = rewritten("fine", 144, |_| 0, extreme);
    let packed = pack(&bytes, &Finder::default().find(&bytes)).unwrap();
    assert!(unpack(&packed, bytes.len()).unwrap() == bytes);
}

#[test]
fn tiles_that_would_take_too_long_for_their_bytes_are_neither_packed_nor_unpacked() {
    let bytes = rewritten("colour", 700, |_| 0, |tile| *tile = Tile { last: 48, ..Tile::default() });
    assert!(pack(&bytes, &Finder::default().find(&bytes)).is_none());

    let padded = [&bytes[..], &[0xff, 0xd9], &[7; 2000]].concat();
    let packed = pack(&padded, &Finder::default().find(&padded)).unwrap();
    assert!(unpack(&packed, padded.len()).unwrap() == padded);
    assert!(unpack(&packed, bytes.len()).is_err());
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(100))]

    #[test]
    fn damaged_pictures_come_back_and_their_spoilt_payloads_do_no_harm(
        name in prop::sample::select(&SEQUENTIAL),
        flips in prop::collection::vec((any::<prop::sample::Index>(), any::<u8>(), any::<bool>()), 0..6),
    ) {
        let mut bytes = picture(name);
        for (at, bits, is_in_header) in &flips {
            let within = if *is_in_header { 620 } else { bytes.len() };
            bytes[at.index(within)] ^= bits;
        }
        let Some(payload) = crate::pack(&bytes, Effort::Thorough) else { return Ok(()) };
        prop_assert!(crate::unpack(&payload, bytes.len() as u64).unwrap() == bytes);
        for (at, bits, _) in flips {
            let mut spoilt = payload.clone();
            spoilt[at.index(payload.len())] ^= bits;
            prop_assert!(crate::unpack(&spoilt, bytes.len() as u64).ok().is_none_or(|it| it.len() == bytes.len()));
        }
    }
}
