//! Any range of an object can be proved alone, and only by a holder of the right bytes.

use std::ops::Range;

use bao_tree::io::{outboard::PostOrderMemOutboard, sync::encode_ranges_validated};
use bao_tree::{BlockSize, ChunkNum, ChunkRanges};
use blake3::hazmat::{HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root};
use blindmesh_seal::{
    Entropy, Error, MAX_OBJECT_BYTES, ObjectId, SeededEntropy,
    range::{self, GROUP_BYTES, Passing, ProveError, from_memory, sliced},
};
use bytes::Bytes;
use proptest::{prelude::*, sample::Index};

struct Held {
    id: ObjectId,
    size: u64,
    data: Vec<u8>,
    outboard: Vec<u8>,
}

impl Held {
    fn new(size: u64) -> Self {
        let (mut data, mut outboard) = (vec![0; size as usize], Vec::new());
        SeededEntropy::new([7; 32]).fill(&mut data);
        let id = range::outboard(data.as_slice(), size, &mut outboard).unwrap();
        Self { id, size, data, outboard }
    }

    fn prove(&self, range: Range<u64>) -> Result<Bytes, ProveError> {
        range::prove(self.id, self.size, range, sliced(&self.data), from_memory(&self.outboard))
    }

    fn read(&self, range: Range<u64>) -> Result<Bytes, ProveError> {
        range::read_checked(self.id, self.size, range, sliced(&self.data), from_memory(&self.outboard))
    }
}

fn size_and_range() -> impl Strategy<Value = (u64, Range<u64>)> {
    let near_a_group = (1..5u64, 0..3u64).prop_map(|(groups, extra)| groups * GROUP_BYTES + extra - 1);
    prop_oneof![1..3000u64, 1..5 * GROUP_BYTES, near_a_group]
        .prop_flat_map(|size| (Just(size), 0..size, 0..size))
        .prop_map(|(size, a, b)| (size, a.min(b)..a.max(b) + 1))
}

proptest! {
    #[test]
    fn a_proof_gives_exactly_the_range((size, range) in size_and_range()) {
        let held = Held::new(size);
        let expected = &held.data[range.start as usize..range.end as usize];
        let proof = held.prove(range.clone()).unwrap();

        prop_assert_eq!(held.id, ObjectId::of(&held.data));
        prop_assert_eq!(held.outboard.len() as u64, range::outboard_len(size));
        prop_assert!(range::check(held.id, size, range.clone(), &proof).unwrap() == expected);
        prop_assert!(range::prove_small(held.id, &held.data, range.clone()).unwrap() == proof);
        prop_assert!(held.read(range).unwrap() == expected);
    }

    #[test]
    fn outboards_and_proofs_are_those_of_bao_tree((size, range) in size_and_range()) {
        let held = Held::new(size);
        let theirs = PostOrderMemOutboard::create(&held.data, BlockSize::from_chunk_log(6));
        let chunks = ChunkRanges::from(ChunkNum::full_chunks(range.start)..ChunkNum::chunks(range.end));
        let mut proof = Vec::new();
        encode_ranges_validated(&held.data[..], &theirs, &chunks, &mut proof).unwrap();

        prop_assert!(held.outboard == theirs.data);
        prop_assert!(held.prove(range).unwrap() == proof);
    }

    #[test]
    fn an_altered_proof_is_refused((size, range) in size_and_range(), at: Index) {
        let held = Held::new(size);
        let check = |proof: &[u8]| range::check(held.id, size, range.clone(), proof).err();
        let mut proof = held.prove(range.clone()).unwrap().to_vec();
        let at = at.index(proof.len());

        prop_assert_eq!(check(&proof[..at]), Some(Error::BadHash));
        prop_assert_eq!(check(&[&proof[..], &[0]].concat()), Some(Error::TrailingBytes));
        proof[at] ^= 1;
        prop_assert_eq!(check(&proof), Some(Error::BadHash));
    }

    #[test]
    fn no_claim_makes_the_checker_panic(size: u64, shift in 0..64u32, start: u64, len: u16, proof: Vec<u8>) {
        let (size, start) = (size >> shift, start >> shift);
        let range = start..start.saturating_add(len.into());
        prop_assert!(range::check(ObjectId::of(b"unrelated"), size, range, &proof).is_err());
    }
}

#[test]
fn rot_costs_only_its_own_group() {
    let mut held = Held::new(4 * GROUP_BYTES);
    held.data[GROUP_BYTES as usize + 5000] ^= 1;
    let in_rotten_group = GROUP_BYTES..GROUP_BYTES + 10;

    assert!(matches!(held.prove(in_rotten_group.clone()), Err(ProveError::Damaged)));
    assert!(matches!(held.read(in_rotten_group), Err(ProveError::Damaged)));
    assert!(held.read(0..GROUP_BYTES).is_ok());
    assert!(held.read(2 * GROUP_BYTES..4 * GROUP_BYTES).is_ok());
}

#[test]
fn a_short_file_or_a_rotten_outboard_is_damage() {
    let mut short = Held::new(4 * GROUP_BYTES);
    short.data.pop();
    assert!(matches!(short.read(0..short.size), Err(ProveError::Damaged)));

    let mut rotten = Held::new(4 * GROUP_BYTES);
    rotten.outboard[0] ^= 1;
    assert!(matches!(rotten.read(0..10), Err(ProveError::Damaged)));
}

#[test]
fn a_range_outside_the_object_is_the_askers_fault() {
    let held = Held::new(1000);
    for range in [0..1001, 5..5, 1000..1001] {
        assert!(matches!(held.prove(range), Err(ProveError::BadRange)));
    }
}

#[test]
fn an_audit_of_a_few_bytes_costs_two_kilobytes() {
    assert!(Held::new(12_000_000).prove(7_000_000..7_000_016).unwrap().len() <= 2048);
}

/// Only the path to the last group is real. Whatever lies to its left is known by a made-up hash.
#[test]
fn the_end_of_an_object_too_large_for_32_bits_is_proved() {
    const LEFT: [u8; 32] = [7; 32];
    for size in [4 << 30, (4 << 30) + GROUP_BYTES, MAX_OBJECT_BYTES] {
        let (group, start) = (vec![1; GROUP_BYTES as usize], size - GROUP_BYTES);
        let mut hash = blake3::Hasher::new().set_input_offset(start).update(&group).finalize_non_root();
        let mut pairs = [LEFT, hash].concat();
        for _ in 1..start.count_ones() {
            hash = merge_subtrees_non_root(&LEFT, &hash, Mode::Hash);
            pairs.extend([LEFT, hash].concat());
        }
        let id = ObjectId::from_bytes(merge_subtrees_root(&LEFT, &hash, Mode::Hash).into());
        let pairs_start = range::outboard_len(size) - pairs.len() as u64;
        let data = |at, len| sliced(&group)(at - start, len);
        let outboard = |at, buffer: &mut [u8]| from_memory(&pairs)(at - pairs_start, buffer);

        let proof = range::prove(id, size, size - 10..size, data, outboard).unwrap();
        assert_eq!(range::check(id, size, size - 10..size, &proof).unwrap(), group[..10]);
        assert_eq!(range::read_checked(id, size, start..size, data, outboard).unwrap(), group);
    }
}

#[test]
fn bytes_that_pass_give_the_same_outboard_and_only_the_rest_are_read_back() {
    for size in [3 * GROUP_BYTES, 5 * GROUP_BYTES + 7] {
        let data = Vec::from_iter((0..size).map(|at| (at % 251) as u8));
        let mut expected = Vec::new();
        let id = range::outboard(&data[..], size, &mut expected).unwrap();
        for (from, piece, groups_before) in [(0, 8_192, 0), (1, 70_001, 1), (2 * GROUP_BYTES, 999, 2)] {
            let (mut passing, mut outboard, read_bytes) =
                (Passing::from(from), Vec::new(), std::cell::Cell::new(0));
            data[usize::try_from(from).unwrap()..].chunks(piece).for_each(|it| passing.update(it));
            let read = |at, buffer: &mut [u8]| {
                read_bytes.set(read_bytes.get() + buffer.len() as u64);
                from_memory(&data)(at, buffer)
            };
            assert_eq!((passing.outboard(size, read, &mut outboard).unwrap(), &outboard), (id, &expected));
            assert_eq!(read_bytes.get(), groups_before * GROUP_BYTES + size % GROUP_BYTES);
        }
    }
}
