//! A folder that an earlier build wrote must open for ever.

use std::{collections::BTreeMap, fs, path::Path, sync::Arc};

use blindmesh_roster::Roster;
use blindmesh_store::{FsDisk, Options, Shelf, Store};
use blindmesh_unseal::{RecoveryKey, decrypt, object_keys, open_label};
use blindmesh_vectors::folder;
use serde_json::Value;

fn copy(from: &Path, to: &Path) {
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        let to = to.join(entry.file_name());
        if entry.path().is_dir() {
            fs::create_dir(&to).unwrap();
            copy(&entry.path(), &to);
        } else {
            fs::copy(entry.path(), to).unwrap();
        }
    }
}

#[test]
fn the_frozen_archive_gives_up_every_object_but_the_rotten_one() {
    let frozen: Value = serde_json::from_slice(&fs::read(folder().join("archive.json")).unwrap()).unwrap();
    let recovery = RecoveryKey::from_phrase(frozen["phrase"].as_str().unwrap()).unwrap();
    let (mesh, data) = (recovery.mesh_id(), tempfile::tempdir().unwrap());
    copy(&folder().join("archive/data"), data.path());
    let mut store = Store::open(Arc::new(FsDisk::new(data.path())), mesh, Options::default()).unwrap();
    let roster = Roster::from_bytes(mesh, &store.load_file("roster").unwrap().unwrap()).unwrap();
    let producer = roster.find("gauge-7").unwrap().id;
    let run = store.runs(Shelf::Listed, producer)[0];

    let mut found: BTreeMap<String, Vec<Option<Vec<u8>>>> = BTreeMap::new();
    for (reference, _) in store.chain(Shelf::Listed, producer, &run, run.start..run.end, false, 100).unwrap()
    {
        let batch = store.batch(&reference).unwrap();
        let open = |id| recovery.open_capsule(&store.capsule(&id).unwrap().unwrap()).unwrap();
        let seeds: Vec<_> = batch.capsules().map(open).collect();
        let keys = object_keys(&batch, &seeds[0], seeds.get(1)).unwrap();
        for ((item, key), index) in batch.items().zip(keys).zip(0..) {
            let ciphertext = match batch.is_large() {
                true => store.bodies(&reference, 0, item.size as usize),
                false => store.object(&reference, index),
            };
            let plaintext = ciphertext.ok().map(|bytes| decrypt(mesh, producer, &key, &bytes).unwrap());
            found.entry(open_label(mesh, producer, &key, &item).unwrap().name).or_default().push(plaintext);
        }
    }

    assert_eq!(found.values().map(Vec::len).sum::<usize>(), 13);
    assert_eq!(found.values().flatten().flatten().count(), 12);
    assert_eq!(found["rotten.txt"], [None]);
    for name in ["covered.txt", "notes.txt", "photo.raw", "sound.txt"] {
        let hash = blake3::hash(found[name][0].as_ref().unwrap()).to_string();
        assert_eq!(frozen["files"][format!("gauge-7/{name}")]["blake3"], hash);
    }
}
