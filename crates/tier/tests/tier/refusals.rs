//! A bucket that answers, and will not take what it is sent.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use blindmesh_store::Disk;
use blindmesh_tier::{Options, TieredDisk};
use parking_lot::Mutex;

use crate::{Archive, wait_until};

/// A disk that has two files of this size to move.
fn moving(archive: &Archive, endpoint: String, bytes: usize) -> Arc<TieredDisk> {
    let settings = vec![("aws_endpoint".to_owned(), endpoint)];
    let disk = archive.disk(Options { local_bytes: Some(0), settings, ..Options::default() });
    for path in ["large/first", "large/second"] {
        disk.create(path).unwrap().write_at(0, &[&vec![7; bytes]]).unwrap();
        disk.finish(path);
    }
    disk
}

#[test]
fn a_full_bucket_is_tried_ever_more_rarely_whichever_file_is_next() {
    let (archive, tries) = (Archive::with(&[]), Arc::new(Mutex::new(Vec::new())));
    let noted = tries.clone();
    let endpoint = archive.server.answering("403 Forbidden", move |request| {
        let mut tries = noted.lock();
        if request.starts_with("PUT /history/river/large/") {
            tries.push(Instant::now());
            return tries.len() < 3;
        }
        false
    });
    let disk = moving(&archive, endpoint, 100);
    wait_until(|| disk.status().outage.is_some_and(|why| why.contains("403")) || tries.lock().len() > 2);
    wait_until(|| archive.local_files().is_empty() && disk.status().outage.is_none());
    let tries = tries.lock();
    assert!(tries[2] - tries[1] >= Duration::from_secs(4), "{tries:?}");
}

#[test]
fn a_bucket_that_asks_for_a_pause_is_sent_nothing_meanwhile() {
    let (archive, requests) = (Archive::with(&[]), Arc::new(Mutex::new(Vec::new())));
    let noted = requests.clone();
    let endpoint = archive.server.answering("503 Slow Down\r\nretry-after: 3", move |_| {
        let mut requests = noted.lock();
        requests.push(Instant::now());
        requests.len() == 1
    });
    let _disk = moving(&archive, endpoint, 100);
    wait_until(|| archive.local_files().is_empty());
    let requests = requests.lock();
    assert!(requests[1] - requests[0] >= Duration::from_secs(3), "{requests:?}");
}

#[test]
fn every_upload_has_the_checksum_that_object_lock_needs() {
    let archive = Archive::with(&[]);
    let is_bare = |request: &str| request.starts_with("PUT ") && !request.contains("x-amz-checksum-sha256");
    let _disk = moving(&archive, archive.server.answering("400 Bad Request", is_bare), 9 << 20);
    wait_until(|| archive.local_files().is_empty());
}

#[test]
fn the_parts_of_an_upload_that_a_stop_cut_are_dropped_after_the_next_start() {
    let (archive, is_cut) = (Archive::with(&[]), Arc::new(AtomicBool::new(false)));
    let noted = is_cut.clone();
    let endpoint = archive.server.answering("403 Forbidden", move |request| {
        // From the second part on, nothing gets through.
        noted.fetch_or(request.contains("partNumber=2"), SeqCst);
        noted.load(SeqCst)
    });
    let parts = || {
        let names = std::fs::read_dir(archive.server.folder().join("../..")).unwrap().flatten();
        names.filter(|it| it.file_name().to_string_lossy().contains(".part-")).count()
    };
    let disk = moving(&archive, endpoint, 9 << 20);
    wait_until(|| is_cut.load(SeqCst));
    drop(disk);
    assert_eq!(parts(), 1);

    let _disk = archive.disk(Options { local_bytes: Some(0), ..Options::default() });
    wait_until(|| parts() == 0);
}
