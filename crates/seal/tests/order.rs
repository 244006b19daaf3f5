//! Lives and eras, which order one producer's disks, and the randomness that tells them apart.

use blindmesh_seal::{
    CapsuleId, Dot, ERAS_BEFORE_SHIFTING, Entropy, Era, EraId, Heard, OsEntropy, Point, RecordId, life_of,
};

fn point(number: u32, tag: u32, end: u64) -> Point {
    Point { era: EraId { number, tag }, end }
}

#[test]
fn a_frontier_is_news_if_it_is_further_in_our_era_or_in_another_that_is_no_older() {
    let tip = Some(point(5, 1, 100));
    let news = [point(5, 1, 101), point(5, 2, 1), point(6, 0, 1)];
    let stale = [point(5, 1, 100), point(5, 1, 99), point(4, 9, 900)];
    assert!(news.iter().all(|frontier| frontier.is_beyond(tip)));
    assert!(stale.iter().all(|frontier| !frontier.is_beyond(tip) && frontier.is_beyond(None)));
}

#[test]
fn only_an_era_with_many_before_it_may_be_shifted() {
    let after = |eras| Era {
        heard: Some(Heard { frontier: point(1, 1, 1), eras, is_return: false, predates_start: false }),
        ..Era::default()
    };
    assert!(!Era::default().may_be_shifted() && !after(ERAS_BEFORE_SHIFTING).may_be_shifted());
    assert!(after(ERAS_BEFORE_SHIFTING + 1).may_be_shifted());
}

#[test]
fn a_life_is_named_by_the_first_eight_bytes_of_an_id() {
    let id = std::array::from_fn(|at| at as u8 + 1);
    assert_eq!(life_of(CapsuleId::from_bytes(id)), 0x0807_0605_0403_0201);
    assert_eq!(Dot::of_record(RecordId::from_bytes(id)).life, 0x0807_0605_0403_0201);
}

#[test]
fn the_systems_entropy_never_repeats_even_from_a_box() {
    let mut entropy = Box::new(OsEntropy);
    let [mut one, mut other] = [[0; 32]; 2];
    entropy.fill(&mut one);
    entropy.fill(&mut other);
    assert_ne!(one, other);
}
