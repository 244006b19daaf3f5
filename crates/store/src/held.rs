//! The positions that an archive has ever held, noted apart from its logs and its index.
//!
//! An archive drops nothing, so whatever is noted here and is not held is damage. Nothing else can show that: the index
//! lags behind the receipts and may be lost, and a log that was cut short looks like one that was never longer.
//!
//! Each record of a log in `held/` is a producer and some bands of its positions. A log begins with all that is known.

use std::collections::BTreeMap;

use blindmesh_seal::MachineId;

use crate::log::{Log, LogName};
use crate::segment::remove_unless_bad;
use crate::{Band, Disk, Layers, Result};

const DIR: &str = "held";
const STRETCHES: u8 = 1;
const STRETCHES_IN_RECORD: usize = 4096;
/// A log that has grown by this much is replaced.
const GROWTH_BYTES: u64 = 1 << 20;

type Positions = BTreeMap<MachineId, Layers>;

/// The positions that an archive has noted as held.
#[derive(Default)]
pub struct EverHeld {
    positions: Positions,
    /// Where the next note goes. A commit has it while it runs.
    tail: Option<Tail>,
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
    tail: Option<Tail>,
    is_saved: bool,
}

impl EverHeld {
    /// What cannot be read is noted again, if it is still held.
    pub fn load(disk: &dyn Disk) -> Self {
        let mut positions = Positions::new();
        for name in LogName::list(disk, DIR).unwrap_or_default() {
            let Ok(log) = Log::open(disk, DIR, name) else { continue };
            let records = log.reader(0, log.file().size().unwrap_or(0)).map_while(Result::ok);
            for (producer, stretches) in records.filter_map(|record| decode(&record.payload)) {
                positions.entry(producer).or_default().extend(stretches.bands());
            }
        }
        Self { positions, ..Self::default() }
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
    pub(crate) fn begin_note(&mut self, held: impl Iterator<Item = (MachineId, Layers)>) -> Option<HeldNote> {
        let mut positions = Positions::new();
        for (producer, layers) in held {
            let new = layers.without(self.positions.get(&producer).unwrap_or(&Layers::default()));
            positions.extend((!new.is_empty()).then_some((producer, new)));
        }
        if positions.is_empty() && !self.is_unsaved {
            return None;
        }
        let tail = self.tail.take().filter(|tail| tail.end < tail.limit);
        if tail.is_none() {
            merge(&mut positions, self.positions.clone());
        }
        Some(HeldNote { positions, tail, is_saved: false })
    }

    /// Takes back the note of a commit that has made its runs durable.
    pub(crate) fn end_note(&mut self, note: HeldNote) {
        merge(&mut self.positions, note.positions);
        (self.tail, self.is_unsaved) = (note.tail, !note.is_saved);
    }
}

impl HeldNote {
    /// A disk that has no room for it must not fail the commit. The next one tries again.
    pub fn write(&mut self, disk: &dyn Disk) {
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
        let payloads = Vec::from_iter(self.positions.iter().flat_map(of_producer));
        let end = log.append(offset, &Vec::from_iter(payloads.iter().map(|it| (STRETCHES, &it[..]))))?;
        log.sync_in_place()?;
        Ok(end)
    }
}

fn encode(producer: MachineId, stretches: &[Band]) -> Vec<u8> {
    minicbor::to_vec((producer, stretches)).expect("a Vec takes any write")
}

fn decode(payload: &[u8]) -> Option<(MachineId, Layers)> {
    minicbor::decode(payload).ok()
}

fn merge(positions: &mut Positions, more: Positions) {
    more.into_iter().for_each(|(producer, more)| positions.entry(producer).or_default().extend(more.bands()));
}
