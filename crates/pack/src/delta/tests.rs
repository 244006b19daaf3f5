use proptest::collection::vec;
use proptest::prelude::*;

use super::*;

fn noise(seed: u64, len: usize) -> Vec<u8> {
    let word = |index: u64| hash::strong_hash(&index.to_le_bytes(), seed).to_le_bytes();
    (0..).flat_map(word).take(len).collect()
}

fn sketch_of(file: &[u8], step: usize) -> Sketch {
    let mut sketcher = Sketcher::new(7);
    file.chunks(step).for_each(|bytes| sketcher.update(bytes));
    Sketch::from_bytes(7, sketcher.finish().into_bytes()).unwrap()
}

fn delta(old: &[u8], to_base: Map, new: &[u8], step: usize) -> (Vec<u8>, Recipe) {
    let (mut matcher, mut checker) = (Matcher::new(sketch_of(old, step), to_base), Checker::default());
    let (mut own, mut recipe) = (Vec::new(), Vec::new());
    for bytes in new.chunks(step) {
        matcher.update(bytes, &mut own);
        checker.update(bytes);
    }
    checker.finish(matcher.finish(&mut own)).encode(&mut recipe);
    let recipe = Recipe::parse(&recipe, new.len() as u64, own.len() as u64).unwrap();
    (own, recipe)
}

fn rebuild(base: &[u8], (own, recipe): &(Vec<u8>, Recipe)) -> Vec<u8> {
    let (mut unpacked, own_len) = (own.clone(), own.len() as u64);
    recipe.encode(&mut unpacked);
    super::rebuild(base, &unpacked, own_len + recipe.map.copied_bytes(), own_len).unwrap()
}

/// Where, how much goes, how much comes, and whether that is zeros.
type Edit = (usize, usize, usize, bool);

fn edited(file: &[u8], edits: &[Edit]) -> Vec<u8> {
    let mut file = file.to_vec();
    for &(at, gone, added, is_blank) in edits {
        let start = at % (file.len() + 1);
        let bytes = if is_blank { vec![0; added] } else { noise(at as u64, added) };
        file.splice(start..file.len().min(start + gone), bytes);
    }
    file
}

fn edits() -> impl Strategy<Value = Vec<Edit>> {
    vec((any::<usize>(), 0..3000usize, 0..3000usize, any::<bool>()), 0..5)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    /// The longer files have blocks that have doubled twice.
    #[test]
    fn a_file_is_rebuilt_from_its_base_and_little_more_than_what_changed(
        len in 0..900_000usize, first in edits(), second in edits(), step in 100..70_000usize,
    ) {
        let old = noise(1, len);
        let (middle, slack) = (edited(&old, &first), |edits: usize| 2048 + edits * (3000 + 2 * 2048));
        let new = edited(&middle, &second);
        let to_middle = delta(&old, Map::identity(), &middle, step);
        prop_assert!(rebuild(&old, &to_middle) == middle);
        prop_assert!(to_middle.0.len() <= slack(first.len()));

        let past_middle = delta(&middle, Map::identity().through(&to_middle.1.map), &new, step);
        prop_assert!(rebuild(&old, &past_middle) == new);
        prop_assert!(past_middle.0.len() <= slack(first.len()) + slack(second.len()));
    }

    #[test]
    fn a_sliding_hash_is_that_of_each_block(bytes in vec(any::<u8>(), 0..200)) {
        prop_assert!(Roller::new(&bytes, 32).eq(bytes.windows(32).map(weak_hash)));
    }

    #[test]
    fn no_map_that_decodes_can_overflow(count in 0..4u8, bytes in vec(any::<u8>(), 0..80)) {
        if let Ok(map) = Map::decode(&mut &[&[count], &bytes[..]].concat()[..]) {
            map.through(&map).each_stretch(0..u64::MAX, |_, _| ());
        }
    }

    #[test]
    fn no_chain_is_longer_than_a_reader_takes(shrinking in 800..1000u64) {
        let (mut sizes, mut next) = (Vec::new(), 1 << 40);
        for _ in 0..2000 {
            sizes.truncate(versions_to_rest_on(&sizes));
            prop_assert!(sizes.len() <= MAX_BASES);
            sizes.push(next);
            next = (next * shrinking / 1000).max(40);
        }
    }
}

#[test]
fn a_reading_in_a_preallocated_file_takes_one_block_and_few_copies() {
    let old = [noise(1, 300), vec![0; 1200], noise(2, 20_000), vec![0; 200_000]].concat();
    for gone in [0, 20] {
        let new = edited(&old, &[(21_500, gone, 20, false)]);
        let made = delta(&old, Map::identity(), &new, 65_536);
        assert!(rebuild(&old, &made) == new);
        assert!(made.0.len() <= 1024 && made.1.map.count() <= 3, "{} {:?}", made.0.len(), made.1);
    }
}

#[test]
fn zeros_that_the_base_has_few_of_are_not_copied_block_by_block() {
    let old = [noise(1, 512), vec![0; 512], noise(2, 5120)].concat();
    let new = [&old[..], &[0; 200_000]].concat();
    assert_eq!(delta(&old, Map::identity(), &new, 65_536).1.map.count(), 1);
}

#[test]
fn a_wrong_byte_fails_the_check_of_its_span_alone() {
    let mut file = noise(1, 5_000_000);
    let (_, recipe) = delta(&file, Map::identity(), &file, 50_000);
    let span = span_bytes(5_000_000) as usize;
    file[span] ^= 1;
    let wrong = (0..).step_by(span).zip(file.chunks(span)).filter(|(at, it)| recipe.check(*at, it).is_err());
    assert_eq!(Vec::from_iter(wrong.map(|(at, _)| at)), [span as u64]);
}
