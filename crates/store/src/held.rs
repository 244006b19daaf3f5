//! The positions that an archive has ever held, noted apart from its logs and its index.
//!
//! An archive drops nothing, so whatever is noted here and is not held is damage. Nothing else can show that: the index
//! lags behind the receipts and may be lost, and a log that was cut short looks like one that was never longer.
//!
//! Each record of a log in `held/` is a producer and some bands of its positions; or a producer, no bands, and the lives
//! that wrote some stretches, which earlier builds skip. A log begins with all that is known.
//!
//! Only the latest lives are in memory. The others are in `held/lives-PRODUCER`, which is read when more are added to it, or when
//! something comes to a position that has been held before.

use std::collections::BTreeMap;

use blindmesh_seal::MachineId;
use rangemap::RangeSet;

use crate::lives::{Lives, Stretch};
use crate::log::{Log, LogName};
use crate::segment::remove_unless_bad;
use crate::{Band, Disk, Error, Layers, Result};

const DIR: &str = "held";
const STRETCHES: u8 = 1;
const STRETCHES_IN_RECORD: usize = 4096;
const OLD_LIVES_MARKER: u64 = u64::from_le_bytes(*b"oldlives");
/// A log that has grown by this much is replaced.
const GROWTH_BYTES: u64 = 1 << 20;

type Positions = BTreeMap<MachineId, Layers>;

/// The positions that an archive has noted as held.
#[derive(Default)]
pub struct EverHeld {
    positions: Positions,
    lives: BTreeMap<MachineId, Lives>,
    /// Where the next note goes. A commit has it while it runs.
    tail: Option<Tail>,
    /// What the last note could not compare with the old lives, or add to them.
    old_lives: BTreeMap<MachineId, Vec<Stretch>>,
    /// The last note could not be written.
    is_unsaved: bool,
}

struct Tail {
    log: Log,
    end: u64,
    limit: u64,
}

/// What a commit adds, once its other fsyncs have returned.
pub(crate) struct HeldNote {
    /// All that is known, if there is no log to add to.
    positions: Positions,
    lives: BTreeMap<MachineId, Vec<Stretch>>,
    /// The lives that have left the memory, or may have a rival among those that have.
    old_lives: BTreeMap<MachineId, Vec<Stretch>>,
    tail: Option<Tail>,
    is_saved: bool,
}

impl EverHeld {
    /// What cannot be read is noted again, if it is still held.
    pub fn load(disk: &dyn Disk) -> Self {
        let mut noted = Self::default();
        for name in LogName::list(disk, DIR).unwrap_or_default() {
            let Ok(log) = Log::open(disk, DIR, name) else { continue };
            let records = log.reader(0, log.file().size().unwrap_or(0)).map_while(Result::ok);
            for record in records {
                if let Some((producer, stretches)) = decode(&record.payload) {
                    noted.positions.entry(producer).or_default().extend(stretches.bands());
                } else if let Some((producer, stretches)) = decode_lives(&record.payload) {
                    let lives = noted.lives.entry(producer).or_default();
                    stretches.into_iter().for_each(|stretch| _ = lives.add(stretch));
                }
            }
        }
        noted
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.positions.is_empty()
    }

    /// Has the next commit write all of it afresh.
    pub(crate) fn distrust(&mut self) {
        (self.tail, self.is_unsaved) = (None, true);
    }

    /// What is noted of each producer, and is not in these layers.
    pub fn lacking(&self, layers: impl Fn(MachineId) -> Layers) -> Vec<(MachineId, Band)> {
        let mut lacks = Vec::new();
        for (&producer, noted) in &self.positions {
            lacks.extend(noted.without(&layers(producer)).bands().map(|band| (producer, band)));
        }
        lacks
    }

    /// The same, of one producer.
    pub(crate) fn lacking_of(&self, producer: MachineId, layers: &Layers) -> Layers {
        self.positions.get(&producer).map(|noted| noted.without(layers)).unwrap_or_default()
    }

    /// The note of what is held of these producers, if there is anything to write.
    pub(crate) fn begin_note(
        &mut self,
        held: impl Iterator<Item = (MachineId, Layers)>,
        unnoted: BTreeMap<MachineId, Lives>,
    ) -> Option<HeldNote> {
        let (mut positions, mut lives) = (Positions::new(), BTreeMap::<_, Vec<_>>::new());
        let mut old_lives = std::mem::take(&mut self.old_lives);
        for (producer, unnoted) in unnoted {
            let before = self.positions.get(&producer).into_iter().flat_map(Layers::bands);
            let before = RangeSet::from_iter(before.map(|band| band.positions()));
            let noted = self.lives.entry(producer).or_default();
            for stretch in unnoted.stretches().filter(|stretch| noted.add(stretch.clone())) {
                if before.overlaps(&stretch.0) {
                    old_lives.entry(producer).or_default().push(stretch.clone());
                }
                lives.entry(producer).or_default().push(stretch);
            }
        }
        for (producer, mut layers) in held {
            // What another life had there counts, whether or not it is still held.
            if let Some(lives) = self.lives.get_mut(&producer) {
                layers.extend(lives.rivals());
                lives.trim().into_iter().for_each(|it| old_lives.entry(producer).or_default().push(it));
            }
            let new = layers.without(self.positions.get(&producer).unwrap_or(&Layers::default()));
            positions.extend((!new.is_empty()).then_some((producer, new)));
        }
        if positions.is_empty() && lives.is_empty() && old_lives.is_empty() && !self.is_unsaved {
            return None;
        }
        let tail = self.tail.take().filter(|tail| tail.end < tail.limit);
        if tail.is_none() {
            merge(&mut positions, self.positions.clone());
            lives = self.lives.iter().map(|(&producer, all)| (producer, all.stretches().collect())).collect();
        }
        Some(HeldNote { positions, lives, old_lives, tail, is_saved: false })
    }

    /// Takes back the note of a commit that has made its runs durable.
    pub(crate) fn end_note(&mut self, note: HeldNote) {
        merge(&mut self.positions, note.positions);
        (self.tail, self.old_lives, self.is_unsaved) = (note.tail, note.old_lives, !note.is_saved);
    }
}

impl HeldNote {
    /// A disk that has no room for it must not fail the commit. The next one tries again.
    pub fn write(&mut self, disk: &dyn Disk) {
        self.old_lives.retain(|&producer, stretches| match add_old_lives(disk, producer, stretches) {
            Ok(lives) => {
                lives.rivals().for_each(|band| self.positions.entry(producer).or_default().extend([band]));
                false
            }
            Err(error) => matches!(error, Error::Full),
        });
        let written = match self.tail.take() {
            Some(tail) => self.append(&tail.log, tail.end).map(|end| Tail { end, ..tail }),
            None => self.start_log(disk),
        };
        self.tail = written.inspect_err(|error| tracing::debug!(%error, "what is held was not noted")).ok();
        self.is_saved = self.tail.is_some();
    }

    fn start_log(&self, disk: &dyn Disk) -> Result<Tail> {
        disk.create_dir(DIR)?;
        let (older, log) = (LogName::list(disk, DIR)?, Log::create(disk, DIR, 0)?);
        let end = self.append(&log, 0).inspect_err(|_| drop(disk.remove(&log.name().path(DIR))))?;
        disk.sync_dir(DIR)?;
        older.iter().try_for_each(|name| remove_unless_bad(disk, &name.path(DIR)))?;
        Ok(Tail { log, end, limit: end + GROWTH_BYTES })
    }

    fn append(&self, log: &Log, offset: u64) -> Result<u64> {
        let of_producer = |(producer, stretches): (&MachineId, &Layers)| {
            let stretches = Vec::from_iter(stretches.bands());
            Vec::from_iter(stretches.chunks(STRETCHES_IN_RECORD).map(|some| encode(*producer, some)))
        };
        let lives = self.lives.iter().map(|(producer, stretches)| encode_lives(*producer, stretches));
        let payloads = Vec::from_iter(self.positions.iter().flat_map(of_producer).chain(lives));
        let end = log.append(offset, &Vec::from_iter(payloads.iter().map(|it| (STRETCHES, &it[..]))))?;
        log.sync_in_place()?;
        Ok(end)
    }
}

/// Gives all that the file then has.
fn add_old_lives(disk: &dyn Disk, producer: MachineId, stretches: &[Stretch]) -> Result<Lives> {
    let (path, name) = (format!("{DIR}/lives-{producer}"), LogName { number: 0, marker: OLD_LIVES_MARKER });
    let log = match Log::open_at(disk, &path, name) {
        Err(Error::Missing) => {
            disk.create_dir(DIR)?;
            let log = Log::create_at(disk, &path, name)?;
            disk.sync_dir(DIR).map(|()| log)?
        }
        log => log?,
    };
    let (mut lives, size) = (Lives::default(), log.file().size()?);
    let records = log.reader(0, size).map_while(Result::ok).filter_map(|it| decode_lives(&it.payload));
    records.flat_map(|(_, stretches)| stretches).for_each(|stretch| _ = lives.add(stretch));
    let new = Vec::from_iter(stretches.iter().filter(|&it| lives.add(it.clone())).cloned());
    if !new.is_empty() {
        let payloads =
            Vec::from_iter(new.chunks(STRETCHES_IN_RECORD).map(|some| encode_lives(producer, some)));
        log.append(size, &Vec::from_iter(payloads.iter().map(|it| (STRETCHES, &it[..]))))?;
        log.sync_in_place()?;
    }
    Ok(lives)
}

fn encode(producer: MachineId, stretches: &[Band]) -> Vec<u8> {
    minicbor::to_vec((producer, stretches)).expect("a Vec takes any write")
}

fn decode(payload: &[u8]) -> Option<(MachineId, Layers)> {
    minicbor::decode(payload).ok()
}

fn encode_lives(producer: MachineId, stretches: &[Stretch]) -> Vec<u8> {
    minicbor::to_vec((producer, Layers::default(), stretches)).expect("a Vec takes any write")
}

fn decode_lives(payload: &[u8]) -> Option<(MachineId, Vec<Stretch>)> {
    let (producer, _, stretches): (_, Layers, Vec<Stretch>) = minicbor::decode(payload).ok()?;
    stretches.iter().all(|(it, _)| Band::from(it.clone()).is_possible()).then_some((producer, stretches))
}

fn merge(positions: &mut Positions, more: Positions) {
    more.into_iter().for_each(|(producer, more)| positions.entry(producer).or_default().extend(more.bands()));
}
