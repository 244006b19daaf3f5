//! Decoders of what is on a disk.

use std::sync::{Arc, LazyLock};

use blindmesh_seal::{AccessRecord, Dot, MAX_DOTS, SeededEntropy};
use blindmesh_store::log::{Log, LogName, Record};
use blindmesh_store::{
    Bodies, Disk, Error, MemDisk, Options, Outbox, OutboxCursor, Saved, SavedBody, Scrub, Store, fuzz, scan,
};

use super::samples::{FORGED, note};
use super::{Input, pick, piece};
use crate::{CAST, GATEWAY, encrypt};

const FOLDERS: [&str; 3] = ["segments", "keys", "outbox"];
const NAME: LogName = LogName { number: 1, marker: 0x0102_0304_0506_0708 };
const STRAY: u8 = 255;
const STRAY_FOLDERS: [&str; 5] = ["segments", "keys", "outbox", "large", "spool"];
/// An outbox's cursor, without its checksum.
const CURSOR_BYTES: usize = 57;
const REACH_AT: u64 = 2048;
const TRAIL_AT: u64 = 512;

static SAVED: LazyLock<[Saved; 2]> = LazyLock::new(|| {
    [0, 1].map(|link| {
        let (sealed, body) = encrypt(GATEWAY, 10, &mut SeededEntropy::new([link as u8; 32]));
        let record = AccessRecord::from_bytes([0; _]);
        Saved { item: sealed.item, link, record, body: SavedBody::Small(body.into()), awaits: None }
    })
});

/// The input is a log, checksums and all.
pub fn log(input: &[u8]) -> bool {
    let (disk, len) = (MemDisk::new(), input.len() as u64);
    write(&disk, "keys", &NAME.to_string(), input);
    let log = Log::open(&disk, "keys", NAME).unwrap();
    let reread = |record: &Record| {
        assert_eq!(log.read(record.offset, record.payload.len()).unwrap().payload, record.payload);
    };
    let records = log.reader(0, len).map(Result::unwrap).inspect(reread).count();

    // A small file has no records, but two copies that each have a checksum.
    write(&disk, "files", "raw", input);
    scan::file(&disk, "raw").is_ok() || records > 0
}

fn write(disk: &MemDisk, folder: &str, name: &str, contents: &[u8]) {
    disk.create_dir(folder).unwrap();
    disk.create(&format!("{folder}/{name}")).unwrap().write_at(0, &[contents]).unwrap();
}

fn checksummed(bytes: &[u8]) -> Vec<u8> {
    [bytes, &crc32fast::hash(bytes).to_le_bytes()].concat()
}

pub fn raw_seeds() -> Vec<Vec<u8>> {
    let disk = MemDisk::new();
    disk.create_dir("keys").unwrap();
    let file = disk.create(&NAME.path("keys")).unwrap();
    let end = Log::open(&disk, "keys", NAME).unwrap().append(0, &[(1, b"river"), (2, b""), (3, b"level")]);
    vec![file.read_at(0, end.unwrap() as usize).unwrap().to_vec(), checksummed(b"gauge").repeat(2)]
}

/// The input is records, each a folder, a kind and a payload. They get good checksums, in logs of this number.
/// The payload of a record of the kind [`STRAY`] is instead the name of an empty file.
fn disk_of(mut input: Input, number: u64) -> Arc<MemDisk> {
    let disk = MemDisk::new();
    let mut logs = FOLDERS.map(|folder| {
        disk.create_dir(folder).unwrap();
        (Log::create(&disk, folder, number).unwrap(), 0)
    });
    while !input.0.is_empty() {
        let (folder, kind, payload) = (input.byte(), input.byte(), input.piece());
        if kind == STRAY {
            write(
                &disk,
                pick::<&str>(&STRAY_FOLDERS, folder),
                &String::from_utf8_lossy(payload).replace('/', ""),
                &[],
            );
        } else {
            let (log, end) = &mut logs[usize::from(folder) % FOLDERS.len()];
            *end = log.append(*end, &[(kind, payload)]).unwrap();
        }
    }
    Arc::new(disk)
}

/// Reads a folder as recovery does, with no index.
pub fn folder(input: &[u8]) -> bool {
    let (disk, mesh, mut found) = (disk_of(Input(input), 1), CAST.roster.mesh(), 0);
    _ = scan::batches(&*disk, mesh, |_| {
        found += 1;
        Ok::<_, Error>(())
    });
    found += scan::keys(&*disk, mesh).map_or(0, |keys| keys.capsules.len() + keys.notes.len());
    found + scan::unsent(&*disk, mesh).map_or(0, |unsent| unsent.objects.len()) > 0
}

/// Indexes a folder as a node does, and scrubs it.
pub fn store(input: &[u8]) -> bool {
    let Ok(mut store) = fuzz::open(disk_of(Input(input), 1), CAST.roster.mesh(), Vec::new()) else {
        return false;
    };
    store.spools();
    store.scrub(&mut Scrub::default(), 1 << 20).is_ok_and(|step| step.bytes > 0)
}

/// The number of a log, a cursor with its note of the end, and records.
/// The outbox is then sent, as far as two batches.
pub fn outbox(input: &[u8]) -> bool {
    let mut input = Input(input);
    let (number, cursor) = (input.number(), input.piece());
    let (disk, mesh) = (disk_of(input, number), CAST.roster.mesh());
    let (slot, reach) = cursor.split_at(cursor.len().min(CURSOR_BYTES));
    write(&disk, "outbox", "cursor", &checksummed(slot));
    disk.open("outbox/cursor").unwrap().write_at(REACH_AT, &[&checksummed(reach)]).unwrap();
    let Ok(outbox) = Outbox::open(disk, mesh, &mut SeededEntropy::new([0; 32])) else { return false };
    let send = || {
        let cut = outbox.cut(outbox.cursor().position, 1 << 20).ok()??;
        let batch = cut.draft.sign(&CAST.signers[GATEWAY], outbox.cursor().prev, None);
        outbox.prove(batch.items().map(|item| item.id));
        outbox.release(OutboxCursor { position: batch.end(), prev: Some(batch.id()) }).ok()
    };
    let sent = std::iter::from_fn(send).take(2).count();
    outbox.review();
    _ = (outbox.pending(), outbox.lost(), outbox.cut_strays(0, 1 << 20));
    outbox.recover_trail();
    _ = outbox.save(&FORGED.capsule, &SAVED[..1]);
    sent > 0
}

/// An outbox's note of its trail. A life is then begun, saved in and noted.
pub fn trail(input: &[u8]) -> bool {
    let (disk, note) = (Arc::new(MemDisk::new()), &input[..input.len().min(1500)]);
    let open = || Outbox::open(disk.clone(), CAST.roster.mesh(), &mut SeededEntropy::new([0; 32])).unwrap();
    drop(open());
    let head = [&(note.len() as u16).to_le_bytes()[..], &checksummed(note)[note.len()..]].concat();
    disk.open("outbox/cursor").unwrap().write_at(TRAIL_AT, &[&head, note]).unwrap();
    let outbox = open();
    let after = outbox.with_trail(|trail| trail.begin_life(false));
    assert!(after.len() <= MAX_DOTS);
    outbox.save(&FORGED.capsule, &SAVED[..1]).unwrap();
    outbox.note_trail();
    assert!(open().with_trail(|trail| trail.has(Dot::own(FORGED.capsule.id(), 1))));
    !after.is_empty()
}

/// A digest, one dot, and one piece of news.
pub fn trail_seeds() -> Vec<Vec<u8>> {
    vec![[&[7; 4][..], &[1], &[2; 12], &[1], &[3; 12]].concat()]
}

pub fn outbox_seeds() -> Vec<Vec<u8>> {
    let disk = sample_disk();
    let number = LogName::list(&*disk, "outbox").unwrap()[0].number.to_le_bytes();
    let cursor = disk.open("outbox/cursor").unwrap().read_at(0, CURSOR_BYTES).unwrap();
    let large = [vec![2, STRAY], piece(b"large-0000000000000001")].concat();
    let seed = |objects: u64| {
        let reach = [u64::from_le_bytes(number) + objects, 9000].map(u64::to_le_bytes).concat();
        [&number[..], &piece(&[&cursor, &reach[..]].concat()), &large, &records_of(&disk, 2)].concat()
    };
    vec![seed(2), seed(5)]
}

pub fn seeds() -> Vec<Vec<u8>> {
    let (disk, batch) = (sample_disk(), FORGED.batch.reference());
    let names = [NAME.to_string(), batch.id.to_string(), format!("{}-{}-9", batch.producer, batch.id)];
    let strays = [0, 3, 4]
        .into_iter()
        .zip(names)
        .flat_map(|(folder, name)| [vec![folder, STRAY], piece(name.as_bytes())].concat());
    let each: Vec<_> = (0..FOLDERS.len()).map(|folder| records_of(&disk, folder)).collect();
    [each[..2].concat(), strays.collect()].into_iter().chain(each).collect()
}

fn sample_disk() -> Arc<MemDisk> {
    let (disk, mesh) = (Arc::new(MemDisk::new()), CAST.roster.mesh());
    let mut store = Store::open(disk.clone(), mesh, Options::default()).unwrap();
    store.put_capsule(&FORGED.capsule).unwrap();
    store.put_note(&note()).unwrap();
    let bodies = FORGED.batch.check_bodies(FORGED.body.clone().into()).unwrap();
    store.put(&FORGED.batch, Bodies::Small(bodies)).unwrap();
    store.commit().unwrap();
    let outbox = Outbox::open(disk.clone(), mesh, &mut SeededEntropy::new([0; 32])).unwrap();
    outbox.save(&FORGED.capsule.without_reader_seal(), &SAVED[..]).unwrap();
    disk
}

fn records_of(disk: &MemDisk, folder: usize) -> Vec<u8> {
    let mut input = Vec::new();
    for name in LogName::list(disk, FOLDERS[folder]).unwrap() {
        let log = Log::open(disk, FOLDERS[folder], name).unwrap();
        for record in log.reader(0, log.file().size().unwrap()).map(Result::unwrap) {
            input.extend([folder as u8, record.kind]);
            input.extend(piece(&record.payload));
        }
    }
    input
}
