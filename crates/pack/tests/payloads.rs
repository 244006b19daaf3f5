//! Whole payloads, of real logger files and of bytes that do not shrink.

use std::ops::Range;

use blindmesh_pack::{BLOCK_BYTES, Effort, Layout, Planner, pack, unpack};
use proptest::prelude::*;

fn real(file: &str) -> Vec<u8> {
    let path = format!("{}/../../testing/workloads/sensor/{file}.zst", env!("CARGO_MANIFEST_DIR"));
    let mut rows = Vec::with_capacity(4 << 20);
    zstd_safe::decompress(&mut rows, &std::fs::read(path).unwrap()).unwrap();
    rows
}

fn noise(len: usize) -> Vec<u8> {
    let mut state = len as u64 + 1;
    let mut next = || {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (state >> 56) as u8
    };
    (0..len).map(|_| next()).collect()
}

fn zstd_19(bytes: &[u8]) -> usize {
    zstd_safe::compress(&mut Vec::with_capacity(2 * bytes.len()), bytes, 19).unwrap()
}

#[test]
fn real_rows_shrink_to_a_sixth_though_cut_in_mid_row() {
    for file in ["schwingbach.csv", "toa5.dat", "usgs.rdb", "usgs.jsonl"] {
        let (mut plain, mut packed) = (0, 0);
        for object in real(file).chunks_exact(29_000).step_by(9) {
            let payload = pack(object, Effort::Thorough).unwrap();
            assert!(unpack(&payload, 29_000).unwrap() == object);
            (plain, packed) = (plain + object.len(), packed + payload.len());
        }
        assert!(packed * 6 < plain, "{file}: {packed} of {plain}");
    }
}

#[test]
fn text_that_is_no_table_is_no_larger_than_with_zstd() {
    let prose = &include_bytes!("../../../docs/FORMAT.md")[..20_000];
    assert!(pack(prose, Effort::Thorough).unwrap().len() <= zstd_19(prose));
}

#[test]
fn bytes_that_do_not_shrink_are_left_alone_and_hardly_looked_at() {
    assert_eq!(pack(&noise(3 * BLOCK_BYTES + 1), Effort::Thorough), None);
    assert_eq!(
        (0..3_000).filter(|&len| Planner::new(Effort::Thorough).plan(&noise(len)).is_some()).count(),
        0
    );
}

#[test]
fn a_payload_must_unpack_to_just_the_size_that_is_claimed() {
    let payload = pack(&[7; 1_000], Effort::Quick).unwrap();
    for size in [0, 999, 1_001, BLOCK_BYTES as u64 + 1, u64::MAX] {
        assert!(unpack(&payload, size).is_err(), "{size}");
    }
}

#[test]
fn any_range_is_read_from_the_blocks_that_hold_it_and_no_others() {
    let plaintext = [noise(BLOCK_BYTES + 9), real("toa5.dat")[..3 * BLOCK_BYTES].to_vec()].concat();
    let (payload, size) = (pack(&plaintext, Effort::Quick).unwrap(), plaintext.len() as u64);
    let layout = Layout::new(size, payload.len() as u64).unwrap();
    let at = |range: &Range<u64>| range.start as usize..range.end as usize;
    let near_an_edge = || (0..5u64, 0..3u64).prop_map(|(nth, by)| (nth * BLOCK_BYTES as u64 + by).max(1) - 1);
    proptest!(|(start in near_an_edge(), end in prop_oneof![near_an_edge(), Just(size)])| {
        let range = start..end.max(start);
        let blocks = layout.blocks(&range, &payload[at(&layout.index_range(&range))]).unwrap();
        let mut read = Vec::<u8>::new();
        for block in blocks {
            let wanted = range.start.max(block.plaintext.start)..range.end.min(block.plaintext.end);
            prop_assert!(!wanted.is_empty());
            let bytes = block.unpack(&payload[at(&block.payload)]).unwrap();
            read.extend(&bytes[at(&(wanted.start - block.plaintext.start..wanted.end - block.plaintext.start))]);
        }
        prop_assert!(read == plaintext[at(&range)]);
    });
}

const BINARY: [(&str, u8); 4] = [("mast.tob1", 3), ("mast.tob3", 3), ("anmo.mseed", 4), ("bgld.mseed", 4)];

fn binary(file: &str) -> Vec<u8> {
    std::fs::read(format!("{}/../../testing/workloads/sensor/binary/{file}", env!("CARGO_MANIFEST_DIR")))
        .unwrap()
}

#[test]
fn binary_records_are_packed_as_numbers_and_beat_zstd() {
    for (file, method) in BINARY {
        let bytes = binary(file);
        let payload = pack(&bytes, Effort::Thorough).unwrap();
        assert!(unpack(&payload, bytes.len() as u64).unwrap() == bytes);
        assert!(payload[0] == method && payload.len() < zstd_19(&bytes), "{file}: {}", payload.len());
    }
}

proptest! {
    /// The packer itself asserts that each way of packing gives the bytes back.
    #[test]
    fn spoilt_records_come_back_and_their_spoilt_payloads_do_no_harm(
        (file, _) in prop::sample::select(&BINARY),
        cut in (0..8usize, 0..3000usize),
        flips in prop::collection::vec((any::<prop::sample::Index>(), any::<u8>()), 0..8),
    ) {
        let whole = binary(file);
        let mut bytes = whole[32 * cut.0..whole.len() - cut.1].to_vec();
        flips.iter().for_each(|(at, bits)| *at.get_mut(&mut bytes) ^= bits);
        if let Some(payload) = pack(&bytes, Effort::Thorough) {
            prop_assert!(unpack(&payload, bytes.len() as u64).unwrap() == bytes);
            for (at, bits) in flips {
                for within in [16, 200, payload.len()] {
                    let mut spoilt = payload.clone();
                    spoilt[at.index(within.min(payload.len()))] ^= bits;
                    prop_assert!(unpack(&spoilt, bytes.len() as u64).ok().is_none_or(|it| it.len() == bytes.len()));
                }
            }
        }
    }
}
