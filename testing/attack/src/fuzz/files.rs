//! Decoders of the small files that lie beside the store.

use std::collections::BTreeMap;
use std::fs::File;
use std::sync::LazyLock;

use blindmesh_roster::Role;
use blindmesh_seal::ObjectId;
use blindmesh_store::{Disk, MemDisk};
use blindmesh_unseal::RecoveryKey;
use minicbor::bytes::ByteArray;

use super::Input;
use super::samples::{FORGED, note};
use crate::{CAST, GATEWAY};

/// Each file of a node's identity, its spending, a list of requests, and the name of a courier's proof.
pub fn identity(input: &[u8]) -> bool {
    blindmesh_node::fuzz::files(CAST.roster.mesh(), input) > 0
}

pub fn identity_seeds() -> Vec<Vec<u8>> {
    let (mesh, batch) = (CAST.roster.mesh(), FORGED.batch.reference());
    let files = [
        format!(r#"{{"name":"gauge","role":"archive","address":"a:1","site":null,"mesh":"{mesh}"}}"#),
        r#"{"month":"2027-01","spent":5,"budget":9}"#.to_owned(),
        "\x01".repeat(77),
        hex::encode(note().bytes()) + "\n",
        format!("{}\n\n", CAST.requests[GATEWAY]),
        format!("{}-{:016x}-{}", batch.producer, batch.end(), batch.id),
    ];
    files.map(Vec::from).into()
}

/// What a person types: a recovery phrase, an id or a role.
pub fn phrase(input: &[u8]) -> bool {
    let text = String::from_utf8_lossy(input);
    RecoveryKey::from_phrase(&text).is_ok()
        || text.parse::<ObjectId>().is_ok()
        || text.parse::<Role>().is_ok()
}

pub fn phrase_seeds() -> Vec<Vec<u8>> {
    [CAST.recovery.phrase().as_str(), &FORGED.batch.id().to_string(), "analyst"].map(Vec::from).into()
}

/// One of the watched folder's cursors; and a file of the first release's, with and without a good checksum.
pub fn watch(input: &[u8]) -> bool {
    use blindmesh_frontends::watch::fuzz::{cursor, old_cursors};
    static WATCHED: LazyLock<File> = LazyLock::new(|| File::open("/dev/null").unwrap());
    let old = old_cursors(input) + old_cursors(&[input, blake3::hash(input).as_bytes()].concat());
    cursor(input, &WATCHED) || old > 0
}

pub fn watch_seeds() -> Vec<Vec<u8>> {
    let (hash, big, stamp) = (ByteArray::from([0; 32]), 1_u64 << 40, (1, 2, (3, 4)));
    let old = ([hash], true, false, stamp, (0, hash, hash), (big, hash, hash), big);
    let cursor = (hash, true, stamp, (big, hash, hash), true, big, (1, [big]));
    let seeds = [minicbor::to_vec((big, BTreeMap::from([(big, old)]))), minicbor::to_vec((1, (big, cursor)))];
    seeds.map(Result::unwrap).into()
}

/// The stub of a file that has gone to a bucket, and the bucket's name.
pub fn stubs(input: &[u8]) -> bool {
    let (disk, size) = (MemDisk::new(), Input(input).number());
    let stub = [size, !size].map(u64::to_le_bytes).concat();
    for (path, bytes) in [("cold/location", input), ("cold-large/raw", input), ("cold-large/good", &stub)] {
        disk.create_dir(path.split_once('/').unwrap().0).unwrap();
        disk.create(path).unwrap().write_at(0, &[bytes]).unwrap();
    }
    assert_eq!(blindmesh_tier::fuzz::read(&disk, "large/good").0, Some(size));
    blindmesh_tier::fuzz::read(&disk, "large/raw") != (None, None)
}

pub fn stub_seeds() -> Vec<Vec<u8>> {
    vec![b"s3://bucket/some/prefix\n".to_vec(), [9, !9].map(u64::to_le_bytes).concat()]
}
