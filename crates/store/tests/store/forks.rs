//! What an archive knows that it has lost, where two batches have the same positions.

use blindmesh_store::{Band, Disk, MemDisk, Options, Shelf, Store};

use crate::fixture::{Parcel, Producer, find, noise, open, options, options_with_index, scrub};

fn parcel(producer: &Producer, first: u64, objects: &[u64]) -> Parcel {
    producer.parcel(first, None, objects.iter().map(|&seed| noise(seed, 100)).collect())
}

fn lacks(store: &Store) -> Vec<Band> {
    store.no_longer_held().into_iter().map(|(_, band)| band).collect()
}

/// An archive that had these batches, and has lost the segment of the last. `check` sees it with its index, and without.
fn after_losing_the_last(producer: &Producer, parcels: &[Parcel], check: impl Fn(&mut Store)) {
    let dir = tempfile::tempdir().unwrap();
    for options in [options_with_index(dir.path()), options()] {
        let options =
            Options { keep_reader_seals: true, notes_what_it_holds: true, checkpoint_rows: 1, ..options };
        let (disk, (last, kept)) = (MemDisk::new(), parcels.split_last().unwrap());
        producer.fill(&mut open(&disk, &options), kept);
        let before = disk.files();
        producer.fill(&mut open(&disk, &options), std::slice::from_ref(last));
        assert_eq!(lacks(&open(&disk, &options)), []);
        let mut segments = find(&disk, &last.bodies);
        segments.retain(|(path, _)| !before.iter().any(|(earlier, _)| earlier == path));
        disk.remove(&segments[0].0).unwrap();
        let mut store = open(&disk, &options);
        assert!(!store.contains(Shelf::Held, &last.reference()));
        check(&mut store);
    }
}

#[test]
fn a_lost_side_of_a_fork_is_damage_until_its_objects_are_back_in_any_batch() {
    let producer = Producer::new(0);
    // The first two are twins, which add a run and no object. The last has one twin, and two objects of its own.
    let parcels =
        [(0, &[0, 1, 2][..]), (1, &[1, 2]), (0, &[0, 11, 12])].map(|(at, it)| parcel(&producer, at, it));
    after_losing_the_last(&producer, &parcels, |store| {
        assert_eq!((lacks(store), scrub(store).1), (vec![Band::new(1..3, 1)], 2));
        producer.fill(store, &[parcel(&producer, 1, &[11])]);
        assert_eq!(lacks(store), [Band::new(2..3, 1)]);
        producer.fill(store, &[parcel(&producer, 2, &[12])]);
        assert_eq!((lacks(store), scrub(store).1), (vec![], 0));
    });
}

#[test]
fn a_lost_batch_of_twins_is_no_damage() {
    let producer = Producer::new(0);
    let parcels =
        [(0, &[0, 1, 2][..]), (1, &[11, 12]), (1, &[1, 2])].map(|(at, it)| parcel(&producer, at, it));
    after_losing_the_last(&producer, &parcels, |store| {
        assert_eq!((lacks(store), scrub(store).1), (vec![], 0))
    });
}

#[test]
fn what_another_life_puts_in_the_place_of_a_lost_object_does_not_stand_for_it() {
    let (producer, put_back) = (Producer::new(0), Producer::in_another_life(0));
    let parcels = [(0, &[0][..]), (1, &[1, 2])].map(|(at, it)| parcel(&producer, at, it));
    after_losing_the_last(&producer, &parcels, |store| {
        put_back.fill(store, &[parcel(&put_back, 1, &[11, 12, 13])]);
        assert_eq!((lacks(store), scrub(store).1), (vec![Band::new(1..3, 1)], 2));
        producer.fill(store, &[parcel(&producer, 1, &[1]), parcel(&producer, 2, &[2])]);
        assert_eq!((lacks(store), scrub(store).1), (vec![], 0));
    });
}

#[test]
fn nor_does_it_hundreds_of_lives_later_with_the_index_lost_too() {
    let options = Options { keep_reader_seals: true, notes_what_it_holds: true, ..options() };
    let (disk, producer, put_back) = (MemDisk::new(), Producer::new(0), Producer::in_another_life(0));
    let lost = parcel(&producer, 0, &[0]);
    producer.fill(&mut open(&disk, &options), std::slice::from_ref(&lost));
    let mut store = open(&disk, &options);
    for life in 1..600 {
        let later = Producer::in_life(0, 2 + life);
        later.fill(&mut store, &[parcel(&later, life.into(), &[1])]);
    }
    drop(store);
    disk.remove(&find(&disk, &lost.bodies)[0].0).unwrap();
    let image = disk.snapshot();
    for (filler, body, left) in [(put_back, 10, vec![Band::new(0..1, 1)]), (producer, 0, vec![])] {
        disk.restore(&image);
        // This start leaves out the old lives as it writes its notes afresh.
        Producer::new(1).fill(&mut open(&disk, &options), &[parcel(&Producer::new(1), 0, &[2])]);
        let mut store = open(&disk, &options);
        filler.fill(&mut store, &[parcel(&filler, 0, &[body])]);
        assert_eq!(lacks(&store), left);
        drop(store);
        assert_eq!(lacks(&open(&disk, &options)), left);
    }
}

#[test]
fn twins_in_the_place_of_lost_objects_end_the_damage() {
    let producer = Producer::new(0);
    let parcels = [(0, &[0][..]), (1, &[1, 2])].map(|(at, it)| parcel(&producer, at, it));
    after_losing_the_last(&producer, &parcels, |store| {
        assert_eq!(lacks(store), [Band::new(1..3, 0)]);
        producer.fill(store, &[parcel(&producer, 0, &[0, 1]), parcel(&producer, 2, &[2, 3])]);
        assert_eq!((lacks(store), scrub(store).1), (vec![], 0));
    });
}

#[test]
fn one_object_under_two_capsules_is_no_damage() {
    let (producer, thief, disk) = (Producer::new(0), Producer::in_another_life(0), MemDisk::new());
    let options = Options { keep_reader_seals: true, notes_what_it_holds: true, ..options() };
    for life in [producer, thief] {
        let mut store = open(&disk, &options);
        life.fill(&mut store, &[parcel(&life, 0, &[0])]);
        assert_eq!(lacks(&store), []);
    }
    assert_eq!(lacks(&open(&disk, &options)), []);
}

#[test]
fn the_life_of_a_tip_is_noted_though_an_earlier_build_stored_it() {
    let (producer, put_back, disk) = (Producer::new(0), Producer::in_another_life(0), MemDisk::new());
    let dir = tempfile::tempdir().unwrap();
    let earlier = Options { keep_reader_seals: true, checkpoint_rows: 1, ..options_with_index(dir.path()) };
    let lost = parcel(&producer, 0, &[0]);
    producer.fill(&mut open(&disk, &earlier), std::slice::from_ref(&lost));
    let options = Options { notes_what_it_holds: true, ..earlier };
    drop(open(&disk, &options));
    disk.remove(&find(&disk, &lost.bodies)[0].0).unwrap();
    let mut store = open(&disk, &options);
    put_back.fill(&mut store, &[parcel(&put_back, 0, &[10])]);
    assert_eq!(lacks(&store), [Band::new(0..1, 1)]);
}
