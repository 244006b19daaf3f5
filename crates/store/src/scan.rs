//! Reading a store's folder without its index and without changing it, for checking and recovery.
//!
//! The folder may be torn, rotten, or in use. Checksums are checked; signatures and hashes are not.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use blindmesh_seal::{Batch, BatchRef, Capsule, CapsuleId, MeshId, Note, ObjectId, saturating_usize};
use bytes::Bytes;

pub use crate::held::EverHeld;
use crate::index::rows::Tag;
use crate::index::{Index, IndexLocation};
use crate::key_record::{KEYS, KeyRecord};
use crate::log::{HEADER_BYTES, Log, LogName};
use crate::log_set::Extent;
use crate::outbox::{self, entry};
use crate::segment::{Contents, Entries, Entry, SEGMENTS, bodies_offset, large_path, open_large};
pub use crate::store::files::load as file;
use crate::store::{KEY_TABLES, KeyRow};
use crate::{Disk, Error, LargeFile, Result};

/// An intact batch. The same one may be found again, with better bodies.
pub struct Found {
    /// The batch.
    pub batch: Batch,
    /// Its bodies.
    pub bodies: FoundBodies,
    /// The file in which its bodies lie, joined, if it has any.
    pub path: String,
    /// Where in that file they begin.
    pub offset: u64,
}

/// What was found of a batch's bodies.
pub enum FoundBodies {
    /// None were stored with it, or its file is gone.
    Absent,
    /// Its small objects, joined.
    Small(Bytes),
    /// What lies where its small objects should. Some may still match their ids.
    Rotten(Bytes),
    /// Its large object, which is checked as it is read.
    Large(LargeFile),
}

/// All the capsules and notes in a folder.
#[derive(Default)]
pub struct Keys {
    /// Each with its reader seal, if that is there.
    pub capsules: BTreeMap<CapsuleId, Capsule>,
    /// In the order in which they were written.
    pub notes: Vec<Note>,
    /// What analysts have sealed to guests.
    pub handouts: Vec<blindmesh_seal::Handout>,
}

/// What lies in an outbox, released or not.
#[derive(Default)]
pub struct Unsent {
    /// The capsules that its objects were saved under.
    pub capsules: Vec<Capsule>,
    /// Each object, with the file and the offset at which its record ends.
    pub objects: Vec<(ObjectId, String, u64)>,
}

/// Hands over each intact batch, in the order in which they were written. Returns how many stretches it had to
/// step over, in which other batches may have lain. Rotten bodies, and writes that a crash cut short, are not counted.
pub fn batches<E: From<Error>>(
    disk: &dyn Disk,
    mesh: MeshId,
    mut visit: impl FnMut(Found) -> Result<(), E>,
) -> Result<u64, E> {
    let mut damaged = 0;
    for log in logs(disk, SEGMENTS)? {
        if is_unopenable(&log) {
            damaged += 1;
            continue;
        }
        let ((log, size), mut reached) = (log?, 0);
        for entry in Entries::new(mesh, &log, 0, size) {
            let entry = entry?;
            damaged += u64::from(entry.place.offset > reached);
            reached = match entry.contents {
                Contents::Torn | Contents::Rotten => entry.end + HEADER_BYTES + entry.batch.body_bytes(),
                _ => entry.end,
            };
            visit(found(disk, &log, entry)?)?;
        }
        damaged += u64::from(!log.ends_at(reached, size));
    }
    Ok(damaged)
}

/// How many segments of an archive's store are gone or cut short, by all the evidence that its folder has: segments are
/// numbered from 0, and its index says how long each was. `index` is a copy of that, which may be missing or damaged.
///
/// One that the archive has itself found gone, and gone on without, is not counted if `ever_held` can say what was in it.
pub fn lost_segments(disk: &dyn Disk, index: &Path, ever_held: &EverHeld) -> Result<u64> {
    let sizes = logs(disk, SEGMENTS)?
        .filter(|log| !is_unopenable(log))
        .map(|log| log.map(|(log, size)| (log.name(), size)));
    let sizes = sizes.collect::<Result<BTreeMap<_, _>>>()?;
    let mut sound = BTreeSet::from_iter(sizes.keys().map(|name| name.number));
    let mut last = LogName::list(disk, SEGMENTS)?.iter().map(|name| name.number).max();
    let mut given_up = 0;
    if let Ok(Some(index)) = Index::open(&IndexLocation::File(index.to_owned())) {
        let segments =
            Vec::from_iter(index.values::<(LogName, Extent)>(Tag::Segment.key(&[])).map_while(Result::ok));
        let in_use = BTreeSet::from_iter(segments.iter().map(|(name, _)| name.number));
        if let Some(&newest) = in_use.last().filter(|&&newest| Some(newest) <= last && !ever_held.is_empty())
        {
            given_up = newest + 1 - (&in_use | &sound).range(..=newest).count() as u64;
        }
        for (name, extent) in segments {
            if sizes.get(&name).copied().unwrap_or(0) < extent.indexed {
                sound.remove(&name.number);
                last = last.max(Some(name.number));
            }
        }
    }
    Ok(last.map_or(0, |last| last.saturating_add(1) - sound.len() as u64 - given_up))
}

/// How many of the sealed keys that a copy of an archive's index names have rotted. An erased one leaves a sound record.
pub fn rotten_keys(disk: &dyn Disk, index: &Path) -> Result<u64> {
    let Ok(Some(index)) = Index::open(&IndexLocation::File(index.to_owned())) else { return Ok(0) };
    let logs = BTreeMap::from_iter(logs(disk, KEYS)?.flatten().map(|(log, _)| (log.name(), log)));
    let rows =
        KEY_TABLES.iter().flat_map(|table| index.values::<KeyRow>(table.key(&[])).map_while(Result::ok));
    let is_rotten = |row: &KeyRow| {
        logs.get(&row.place.log).is_none_or(|log| log.read(row.place.offset, row.len).is_err())
    };
    Ok(rows.filter(is_rotten).count() as u64)
}

/// The batches that an archive has found gone with their segment, by a copy of its index. It may have fetched them again.
pub fn lost_batches(index: &Path) -> Vec<BatchRef> {
    let Ok(Some(index)) = Index::open(&IndexLocation::File(index.to_owned())) else { return Vec::new() };
    index.values(Tag::Lost.key(&[])).map_while(Result::ok).collect()
}

/// Reads every intact capsule and note.
pub fn keys(disk: &dyn Disk, mesh: MeshId) -> Result<Keys> {
    let (mut keys, mut seals) = (Keys::default(), Vec::new());
    for log in logs(disk, KEYS)?.filter(|log| !is_unopenable(log)) {
        let (log, size) = log?;
        for record in log.reader(0, size) {
            match KeyRecord::parse(mesh, &record?) {
                Some(KeyRecord::Capsule(capsule)) => drop(keys.capsules.insert(capsule.id(), capsule)),
                Some(KeyRecord::ReaderSeal(id, seal)) => seals.push((id, seal)),
                Some(KeyRecord::Note(note)) => keys.notes.push(note),
                Some(KeyRecord::Handout(handout)) => keys.handouts.push(handout),
                None => {}
            }
        }
    }
    for (id, seal) in seals {
        if let Some(Ok(whole)) = keys.capsules.get(&id).map(|capsule| capsule.with_reader_seal(&seal)) {
            keys.capsules.insert(id, whole);
        }
    }
    Ok(keys)
}

/// Visits every intact capsule and keeps none. Each may lack its reader seal, and may come twice.
pub fn capsules<E: From<Error>>(
    disk: &dyn Disk,
    mesh: MeshId,
    mut visit: impl FnMut(Capsule) -> Result<(), E>,
) -> Result<(), E> {
    for log in logs(disk, KEYS)?.filter(|log| !is_unopenable(log)) {
        let (log, size) = log?;
        for record in log.reader(0, size) {
            if let Some(KeyRecord::Capsule(capsule)) = KeyRecord::parse(mesh, &record?) {
                visit(capsule)?;
            }
        }
    }
    Ok(())
}

/// Reads every intact record of the outbox.
pub fn unsent(disk: &dyn Disk, mesh: MeshId) -> Result<Unsent> {
    let mut unsent = Unsent::default();
    let in_use = LogName::list(disk, outbox::DIR)?.into_iter().map(|name| (name, name.path(outbox::DIR)));
    for (name, path) in outbox::logs_set_aside(disk)?.into_iter().chain(in_use) {
        let log = match Log::open_at(disk, &path, name) {
            Err(Error::Missing | Error::Damaged) => continue,
            log => log?,
        };
        for record in log.reader(0, log.file().size()?) {
            let record = record?;
            let place = |it: entry::Entry| (it.item.id, path.clone(), record.end());
            match record.kind {
                entry::CAPSULE => unsent.capsules.extend(Capsule::parse(mesh, record.payload.clone())),
                entry::OBJECT => {
                    unsent.objects.extend(entry::Entry::decode(record.payload.clone()).map(place))
                }
                _ => {}
            }
        }
    }
    Ok(unsent)
}

/// Each log with its size, leaving out any that its owner drops in the meantime.
fn logs(disk: &dyn Disk, dir: &str) -> Result<impl Iterator<Item = Result<(Log, u64)>>> {
    let open = move |name| {
        let log = Log::open(disk, dir, name)?;
        let size = log.file().size()?;
        Ok((log, size))
    };
    Ok(LogName::list(disk, dir)?.into_iter().map(open).filter(|log| !matches!(log, Err(Error::Missing))))
}

/// A bad inode costs its own file and no more.
fn is_unopenable(log: &Result<(Log, u64)>) -> bool {
    matches!(log, Err(Error::Damaged))
}

fn found(disk: &dyn Disk, log: &Log, Entry { place, batch, contents, .. }: Entry) -> Result<Found> {
    let (path, offset) = if batch.is_large() {
        (large_path(batch.id()), 0)
    } else {
        (place.log.path(SEGMENTS), bodies_offset(place.offset, batch.bytes().len()) + HEADER_BYTES)
    };
    let bodies = match contents {
        Contents::Absent => Ok(FoundBodies::Absent),
        Contents::Small(bytes) => Ok(FoundBodies::Small(bytes)),
        Contents::Torn | Contents::Rotten => log
            .file()
            .read_at(offset, saturating_usize(batch.body_bytes()))
            .map(FoundBodies::Rotten)
            .map_err(Error::from),
        Contents::Large => open_large(disk, &batch).map(FoundBodies::Large),
    };
    let bodies = match bodies {
        Err(Error::Missing | Error::Damaged) => FoundBodies::Absent,
        bodies => bodies?,
    };
    // A large file need not have its own name, if that has a bad inode.
    let path = if let FoundBodies::Large(file) = &bodies { file.path().to_owned() } else { path };
    Ok(Found { batch, bodies, path, offset })
}
