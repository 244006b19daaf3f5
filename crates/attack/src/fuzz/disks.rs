//! Decoders of what is on a disk.

use std::sync::Arc;

use blindmesh_seal::{Chain, SeededEntropy};
use blindmesh_store::log::{Log, LogName};
use blindmesh_store::{Bodies, Disk, Error, MemDisk, Options, Outbox, Saved, SavedBody, Scrub, Store, scan};

use super::samples::FORGED;
use crate::{CAST, GATEWAY, encrypt};

const FOLDERS: [&str; 3] = ["segments", "keys", "outbox"];
const NAME: LogName = LogName { number: 1, marker: 0x0102_0304_0506_0708 };

/// The input is a log, checksums and all.
pub fn log(input: &[u8]) {
    let (disk, len) = (MemDisk::new(), input.len() as u64);
    disk.create_dir("keys").unwrap();
    disk.create(&NAME.path("keys")).unwrap().write_at(0, &[input]).unwrap();
    let log = Log::open(&disk, "keys", NAME).unwrap();
    for record in log.reader(0, len).map(Result::unwrap) {
        assert_eq!(log.read(record.offset, record.payload.len()).unwrap().payload, record.payload);
    }
}

pub fn raw_seeds() -> Vec<Vec<u8>> {
    let disk = MemDisk::new();
    disk.create_dir("keys").unwrap();
    let file = disk.create(&NAME.path("keys")).unwrap();
    let end = Log::open(&disk, "keys", NAME).unwrap().append(0, &[(1, b"river"), (2, b""), (3, b"level")]);
    vec![file.read_at(0, end.unwrap() as usize).unwrap().to_vec()]
}

/// The input is records, each a folder, a kind, two bytes of length and a payload. They get good checksums.
fn disk_of(mut input: &[u8]) -> Arc<MemDisk> {
    let disk = MemDisk::new();
    let mut logs = FOLDERS.map(|folder| {
        disk.create_dir(folder).unwrap();
        (Log::create(&disk, folder, 1).unwrap(), 0)
    });
    while let Some((&[folder, kind, low, high], rest)) = input.split_first_chunk() {
        let payload;
        (payload, input) = rest.split_at(rest.len().min(u16::from_le_bytes([low, high]).into()));
        let (log, end) = &mut logs[usize::from(folder) % FOLDERS.len()];
        *end = log.append(*end, &[(kind, payload)]).unwrap();
    }
    Arc::new(disk)
}

/// Reads a folder as recovery does, with no index.
pub fn folder(input: &[u8]) {
    let (disk, mesh) = (disk_of(input), CAST.roster.mesh());
    _ = scan::batches(&*disk, mesh, |_| Ok::<_, Error>(()));
    _ = scan::keys(&*disk, mesh);
    _ = scan::unsent(&*disk, mesh);
}

/// Opens a folder as a node does.
pub fn store(input: &[u8]) {
    let (disk, mesh) = (disk_of(input), CAST.roster.mesh());
    if let Ok(mut store) = Store::open(disk.clone(), mesh, Options::default()) {
        _ = store.scrub(&mut Scrub::default(), 1 << 20);
    }
    if let Ok(outbox) = Outbox::open(disk, mesh, &mut SeededEntropy::new([0; 32])) {
        _ = outbox.cut(outbox.cursor().position, 1 << 20);
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let (disk, mesh, mut entropy) =
        (Arc::new(MemDisk::new()), CAST.roster.mesh(), SeededEntropy::new([0; 32]));
    let mut store = Store::open(disk.clone(), mesh, Options::default()).unwrap();
    store.put_capsule(&FORGED.capsule).unwrap();
    let bodies = FORGED.batch.check_bodies(FORGED.body.clone().into()).unwrap();
    store.put(&FORGED.batch, Bodies::Small(bodies)).unwrap();
    _ = store.begin_commit().unwrap().run();

    let mut chain = Chain::start(mesh, CAST.signers[GATEWAY].id(), &CAST.roster.audience(), &mut entropy);
    let (sealed, body) = encrypt(GATEWAY, 10, &mut entropy);
    let (link, record) = chain.wrap(&sealed.key, &sealed.item.id);
    let saved = Saved { item: sealed.item, link, record, body: SavedBody::Small(body.into()) };
    Outbox::open(disk.clone(), mesh, &mut entropy).unwrap().save(chain.capsule(), &[saved]).unwrap();

    let each: Vec<_> = (0..FOLDERS.len()).map(|folder| records_of(&disk, folder)).collect();
    [each.concat()].into_iter().chain(each).collect()
}

fn records_of(disk: &MemDisk, folder: usize) -> Vec<u8> {
    let mut input = Vec::new();
    for name in LogName::list(disk, FOLDERS[folder]).unwrap() {
        let log = Log::open(disk, FOLDERS[folder], name).unwrap();
        for record in log.reader(0, log.file().size().unwrap()).map(Result::unwrap) {
            input.extend([folder as u8, record.kind]);
            input.extend((record.payload.len() as u16).to_le_bytes());
            input.extend(record.payload);
        }
    }
    input
}
