//! Patches make their programs, and no patch makes the applier panic or write too much.

use std::io::Cursor;

use blindmesh_upgrade::patch::{apply, make};
use proptest::collection::vec;
use proptest::prelude::*;

fn noise(seed: u8, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    blake3::Hasher::new().update(&[seed]).finalize_xof().fill(&mut bytes);
    bytes
}

fn applied(patch: &[u8], old: &[u8], size: usize) -> Option<Vec<u8>> {
    let mut new = Vec::new();
    let outcome = apply(patch, Cursor::new(old), size as u64, &mut new);
    assert!(new.len() <= size);
    outcome.ok().map(|()| new)
}

#[test]
fn moved_code_with_shifted_addresses_costs_little() {
    let old = noise(1, 400_000);
    let shifted =
        old[..150_000].iter().enumerate().map(|(at, byte)| byte.wrapping_add(u8::from(at % 64 == 0)));
    let new = [&old[200_000..], &noise(2, 1000), &Vec::from_iter(shifted)].concat();
    let patch = make(&old, &new).unwrap();
    assert!(patch.len() < 2000, "{} bytes", patch.len());
    assert_eq!(applied(&patch, &old, new.len()).as_ref(), Some(&new));
    assert_eq!(applied(&patch[..patch.len() / 2], &old, new.len()), None);
    assert_eq!(applied(&patch, &old[..1000], new.len()), None);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn any_program_is_made_of_any_other(parts in vec((0..4_u8, 0..300_usize, 0..3_u8), 0..8)) {
        let side = |skipped| Vec::from_iter(parts.iter().filter(|it| it.2 != skipped).flat_map(|it| noise(it.0, it.1)));
        let (old, new) = (side(0), side(1));
        prop_assert_eq!(applied(&make(&old, &new).unwrap(), &old, new.len()), Some(new));
    }

    #[test]
    fn any_steps_are_survived(steps in vec(prop_oneof![Just(0_u8), Just(0), any::<u8>()], 0..80)) {
        let mut frame = Vec::with_capacity(1000);
        zstd_safe::compress(&mut frame, &steps, 1).unwrap();
        applied(&frame, &noise(1, 100), 50);
    }
}
