//! The positions that an archive has ever held, noted apart from its logs and its index.
//!
//! An archive drops nothing, so whatever is noted here and is not held is damage. Nothing else can show that: the index
//! lags behind the receipts and may be lost, and a log that was cut short looks like one that was never longer.
//!
//! Each record of a log in `held/` is a producer and some stretches of its positions. A log begins with all that is known.

use std::collections::BTreeMap;
use std::ops::Range;

use blindmesh_seal::{MAX_POSITION, MachineId};
use rangemap::RangeSet;

use crate::log::{Log, LogName};
use crate::segment::remove_unless_bad;
use crate::{Disk, Result, Run};

const DIR: &str = "held";
const STRETCHES: u8 = 1;
const STRETCHES_IN_RECORD: usize = 4096;
/// A log that has grown by this much is replaced.
const GROWTH_BYTES: u64 = 1 << 20;

type Positions = BTreeMap<MachineId, RangeSet<u64>>;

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
                positions.entry(producer).or_default().extend(stretches);
            }
        }
        Self { positions, ..Self::default() }
    }

    /// The stretches that are noted, and that these runs do not have.
    pub fn lacking<'a>(&self, runs: impl Fn(MachineId) -> &'a [Run]) -> Vec<(MachineId, Range<u64>)> {
        let of_producer = |(&producer, noted): (_, _)| {
            without(noted, &positions_of(runs(producer))).into_iter().map(move |it| (producer, it))
        };
        self.positions.iter().flat_map(of_producer).collect()
    }

    /// The note of these held runs, if there is anything to write.
    pub(crate) fn begin_note(&mut self, held: &[(MachineId, Vec<Run>)]) -> Option<HeldNote> {
        let mut positions = Positions::new();
        for (producer, runs) in held {
            let new = without(&positions_of(runs), self.positions.get(producer).unwrap_or(&RangeSet::new()));
            positions.extend((!new.is_empty()).then_some((*producer, new)));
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
        let of_producer = |(producer, stretches): (&MachineId, &RangeSet<u64>)| {
            let stretches = Vec::from_iter(stretches.iter().cloned());
            Vec::from_iter(stretches.chunks(STRETCHES_IN_RECORD).map(|some| encode(*producer, some)))
        };
        let payloads = Vec::from_iter(self.positions.iter().flat_map(of_producer));
        let end = log.append(offset, &Vec::from_iter(payloads.iter().map(|it| (STRETCHES, &it[..]))))?;
        log.sync_in_place()?;
        Ok(end)
    }
}

fn encode(producer: MachineId, stretches: &[Range<u64>]) -> Vec<u8> {
    minicbor::to_vec((producer, stretches)).expect("a Vec takes any write")
}

fn decode(payload: &[u8]) -> Option<(MachineId, Vec<Range<u64>>)> {
    let (producer, stretches): (_, Vec<Range<u64>>) = minicbor::decode(payload).ok()?;
    stretches.iter().all(|it| it.start < it.end && it.end <= MAX_POSITION).then_some((producer, stretches))
}

fn positions_of(runs: &[Run]) -> RangeSet<u64> {
    runs.iter().map(Run::positions).collect()
}

fn merge(positions: &mut Positions, more: Positions) {
    more.into_iter().for_each(|(producer, more)| positions.entry(producer).or_default().extend(more));
}

fn without(stretches: &RangeSet<u64>, others: &RangeSet<u64>) -> RangeSet<u64> {
    stretches.iter().flat_map(|stretch| others.gaps(stretch)).collect()
}
