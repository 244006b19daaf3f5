//! A client with no keys, beside a mock of the host's metadata service on loopback.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use blindmesh_tier::{Error, Options, TieredDisk};

use crate::{Archive, wait_until};

/// What a disk with no keys says of them, and how often it has asked for some by the time that it reports an outage.
fn without_keys(uses_host_role: bool) -> (Result<(), Error>, usize) {
    let (archive, asked) = (Archive::with(&[]), Arc::new(AtomicUsize::new(0)));
    let noted = asked.clone();
    let metadata = archive.server.answering("403 Forbidden", move |_| {
        noted.fetch_add(1, SeqCst);
        true
    });
    let bucket = archive.server.answering("403 Forbidden", |_| true);
    let settings = vec![("aws_endpoint".to_owned(), bucket), ("aws_metadata_endpoint".to_owned(), metadata)];
    let options = Options { local_bytes: Some(0), settings, uses_host_role, ..Options::default() };
    let disk = TieredDisk::open(Arc::new(archive.local.clone()), options).unwrap().unwrap();
    wait_until(|| disk.status().outage.is_some() && (!uses_host_role || asked.load(SeqCst) > 0));
    (disk.check_keys(), asked.load(SeqCst))
}

#[test]
fn the_hosts_role_is_asked_for_only_if_the_operator_says_so() {
    assert!(std::env::var_os("AWS_ACCESS_KEY_ID").is_none(), "run this with no AWS_* variables set");
    assert!(matches!(without_keys(false), (Err(Error::NoKeys), 0)));
    assert!(matches!(without_keys(true), (Ok(()), 1..)));
}
