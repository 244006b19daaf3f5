//! A bucket that checks its own blocks, or loses its landmark.

use std::fs;

use blindmesh_store::{Disk, Shelf, Store};
use blindmesh_tier::Options;

use crate::fixture::{self, LARGE_BYTES, MESH};
use crate::{Archive, scrub, wait_until};

/// Scrubs through an endpoint that fails every read of a file's second block. Gives the objects that are still held.
fn held_after_rot_in(archive: &Archive, path: String) -> u64 {
    let endpoint = archive.server.answering("503 Slow Down", move |request| {
        request.starts_with(&format!("GET /history/river/{path} ")) && request.contains("bytes=1048576-")
    });
    let disk =
        archive.disk(Options { settings: vec![("aws_endpoint".to_owned(), endpoint)], ..Options::default() });
    let mut store =
        Store::open(disk.clone(), MESH, fixture::options_with_index(archive.index.path())).unwrap();
    assert!(scrub(&mut store) > 0);
    assert_eq!(disk.status().outage, None);
    store.objects(Shelf::Held, archive.producer.id())
}

#[test]
fn a_block_that_always_fails_is_damage_and_the_scrub_goes_on_past_it() {
    let archive = Archive::with(&[&[3 << 20], &[LARGE_BYTES], &[100]]);
    drop(archive.open_cold());
    let large = |index: usize| format!("large/{}", archive.log[index].batch.id());
    fs::remove_file(archive.server.folder().join(large(1))).unwrap();
    assert_eq!(held_after_rot_in(&archive, large(0)), 1);
}

#[test]
fn a_landmark_that_is_lost_is_set_again_beside_the_files() {
    let archive = Archive::new();
    drop(archive.open_cold());
    let landmark = archive.server.folder().join("blindmesh");
    fs::remove_file(&landmark).unwrap();
    let (mut store, disk) = archive.open();
    wait_until(|| landmark.exists());
    archive.assert_all_readable(&mut store);
    wait_until(|| disk.status().outage.is_none());
    assert!(!disk.list("large").unwrap().is_empty());
}
