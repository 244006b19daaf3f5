use std::num::NonZeroU64;

use super::*;
use crate::kit::{ARCHIVES, GATEWAYS, Kit, id};

const TB: u64 = 1_000_000_000_000;

fn numbered(kind: u8, number: usize) -> MachineId {
    let mut bytes = [kind; 32];
    bytes[..8].copy_from_slice(&(number as u64).to_be_bytes());
    MachineId::from_bytes(bytes)
}

/// Equal archives, but for what `describe` changes.
fn shares(copies: usize, archives: usize, describe: impl Fn(usize, &mut Archive)) -> Shares {
    let archive = |number| {
        let (id, offer) = (numbered(0, number), Offer { room: NonZeroU64::new(TB), ..Offer::default() });
        let mut archive = Archive {
            id,
            seed: Seed::of(id),
            site: None,
            offer,
            listens: true,
            is_seasoned: true,
            counts: true,
            is_full: false,
            has_unfit: false,
        };
        describe(number, &mut archive);
        archive
    };
    Shares::new(Some(copies), (0..archives).map(archive).collect())
}

/// The numbers of the keepers of each of many producers.
fn all_keepers(shares: &Shares) -> Vec<Vec<usize>> {
    let of = |producer| {
        let Keepers::These(keepers) = shares.keepers(numbered(1, producer)) else { panic!("all keep all") };
        keepers.iter().map(|&id| shares.archives.iter().position(|it| it.id == id).unwrap()).collect()
    };
    (0..2000).map(of).collect()
}

fn places(keepers: &[usize], is_meant: impl Fn(usize) -> bool) -> usize {
    keepers.iter().filter(|&&number| is_meant(number)).count()
}

#[test]
fn an_archive_comes_first_in_proportion_to_its_room() {
    for unit in [100_000, 100 * TB] {
        let shares = shares(3, 4, |n, it| it.offer.room = NonZeroU64::new(unit * (n as u64 + 1)));
        let firsts = Vec::from_iter(all_keepers(&shares).iter().map(|keepers| keepers[0]));
        for number in 0..4 {
            assert!(places(&firsts, |n| n == number).abs_diff(200 * (number + 1)) < 60, "{unit} {number}");
        }
    }
}

#[test]
fn a_new_archive_takes_places_and_moves_no_other() {
    let [before, after] = [20, 21].map(|archives| all_keepers(&shares(6, archives, |_, _| {})));
    assert_ne!(before, after);
    for (before, after) in before.iter().zip(&after) {
        assert!(after.len() == 6 && after.iter().all(|number| *number == 20 || before.contains(number)));
    }
}

#[test]
fn the_first_keeper_is_fast() {
    let shares = shares(6, 20, |n, it| it.offer.is_fast = n < 2);
    assert!(all_keepers(&shares).iter().all(|keepers| keepers[0] < 2));
}

#[test]
fn a_site_gets_a_third_of_the_places_or_as_few_as_can_be() {
    for (sites, most) in [(5, 2), (3, 2), (2, 3), (1, 6)] {
        for keepers in all_keepers(&shares(6, 30, |n, it| it.site = Some(format!("site-{}", n % sites)))) {
            assert_eq!(keepers.len(), 6);
            assert!((0..sites).all(|site| places(&keepers, |n| n % sites == site) <= most));
        }
    }
}

#[test]
fn new_archives_leave_three_places_to_the_seasoned_whatever_they_offer() {
    for copies in [3, 6] {
        let shares = shares(copies, 30, |n, it| {
            if n >= 10 {
                it.is_seasoned = false;
                it.offer = Offer { room: NonZeroU64::new(u64::MAX), is_fast: true, sleeps: false };
            }
        });
        assert!(all_keepers(&shares).iter().all(|keepers| places(keepers, |n| n < 10) == 3));
    }
}

#[test]
fn the_full_and_those_that_do_not_count_get_no_place_and_rank_last() {
    let shares = shares(3, 8, |n, it| (it.is_full, it.counts) = (n == 0, n != 1));
    for (producer, keepers) in all_keepers(&shares).into_iter().enumerate() {
        let mut ranked = Vec::from_iter(0..8);
        ranked.sort_by_key(|&n| shares.rank(numbered(1, producer), numbered(0, n)));
        assert_eq!((&ranked[..3], places(&ranked[6..], |n| n < 2)), (&keepers[..], 2));
    }
}

#[test]
fn every_archive_that_declares_no_room_keeps_everything() {
    let shares = shares(3, 8, |n, it| it.offer.room = it.offer.room.filter(|_| n >= 4));
    assert!(all_keepers(&shares).iter().all(|keepers| keepers.len() == 4 && places(keepers, |n| n < 4) == 4));
}

#[test]
fn all_archives_are_keepers_until_an_admin_sets_a_number() {
    let (mut kit, producer) = (Kit::new(GATEWAYS[0]), id(GATEWAYS[0]));
    let keepers = |kit: &Kit| ARCHIVES.iter().filter(|name| kit.shares.is_keeper(producer, id(name))).count();
    assert_eq!(keepers(&kit), ARCHIVES.len());
    kit.set_copies(3);
    assert_eq!(keepers(&kit), 3);
}

#[test]
fn in_a_national_mesh_a_dark_third_leaves_next_to_nothing_unreadable_and_a_dark_site_nothing() {
    let shares = shares(6, 120, |n, it| {
        let room = match n {
            ..20 => 120 * TB,
            20..60 => 24 * TB,
            60.. => 8 * TB,
        };
        it.offer = Offer { room: NonZeroU64::new(room), is_fast: n < 20, sleeps: false };
        it.site = Some(format!("site-{}", n % 5));
    });
    let all = all_keepers(&shares);
    assert!(all.iter().all(|keepers| (0..5).all(|site| places(keepers, |n| n % 5 != site) >= 4)));
    let (thirds, mut unreadable) = (1000, 0);
    for third in 0..thirds {
        let mut archives = Vec::from_iter(0..120);
        archives.sort_by_cached_key(|n| *blake3::hash(format!("{third} {n}").as_bytes()).as_bytes());
        unreadable += all.iter().filter(|keepers| keepers.iter().all(|n| archives[..40].contains(n))).count();
    }
    let percent = 100.0 * unreadable as f64 / (thirds * all.len()) as f64;
    println!("{percent:.3}% of the producers have all their keepers in a third that is dark");
    assert!(percent < 0.15);
}

#[test]
fn four_copies_are_kept_at_three_sites_if_there_are_three_and_evenly_at_two() {
    for (sites, most) in [(3, 2), (2, 2)] {
        for keepers in all_keepers(&shares(4, 9, |n, it| it.site = Some(format!("site-{}", n % sites)))) {
            assert!(
                (0..sites).all(|site| (1..=most).contains(&places(&keepers, |n| n % sites == site))),
                "{keepers:?}"
            );
        }
    }
}
