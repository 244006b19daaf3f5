//! The rollouts, reports and patches that a machine has. They are kept beside the slots, in `programs/`.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::Arc;

use blindmesh_roster::Role;
use blindmesh_seal::{MachineId, saturating_usize};
use blindmesh_store::{FsDisk, files};
use blindmesh_sync::orders::Attachment;
use blindmesh_sync::orders::spool::{self, Reach};
use blindmesh_upgrade::lifeline::Place;
use blindmesh_upgrade::{Attempt, Dir, Failure, Report, Rollouts, Signed, Spool};
use bytes::Bytes;
use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::watch;

use crate::driver::Driver;
use crate::threads::blocking;

const FILE: &str = "papers";

pub(crate) struct Shelf {
    papers: Mutex<Papers>,
    /// How far each spool reaches that has been looked at. Only threads that may block take it, or the next.
    reaches: Mutex<BTreeMap<Spool, Reach>>,
    /// The hash of what the file has.
    stored: Mutex<blake3::Hash>,
    /// Counts the news: each rollout, each report, and each spool that becomes whole.
    pub changes: watch::Sender<u64>,
    pub dir: Dir,
    pub driver: Arc<Driver>,
}

#[derive(Default)]
pub(crate) struct Papers {
    pub rollouts: Rollouts,
    pub reports: BTreeMap<MachineId, Filed>,
    /// How many reports have been taken since the start.
    pub reports_taken: u64,
    /// How far each archive's reports have been read.
    pub places: BTreeMap<MachineId, Place>,
    pub memory: Memory,
}

pub(crate) struct Filed {
    pub report: Signed<Report>,
    /// It has not come from an archive's shelf, so it is this machine's to pass on.
    pub is_first_hand: bool,
    pub place: u64,
}

/// What a gateway keeps besides. The old program and the one on trial both read it.
#[derive(Clone, Copy, Default, Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct Memory {
    #[n(0)] pub failure: Option<Failure>,
    /// A courier has brought this, with word that the archives speak its protocol.
    #[n(1)] pub carried: Option<Attempt>,
    /// The trial during which a courier has brought the rollouts.
    #[n(2)] pub heard_by: Option<(Attempt, u32)>,
    /// The trial that has saved its file, that file's position, and how many objects had been lost by then.
    #[n(3)] pub saved_by: Option<((Attempt, u32), u64, u64)>,
}

type Stored = (Vec<ByteVec>, Vec<(ByteVec, bool)>, Memory, BTreeMap<MachineId, Place>);

impl Shelf {
    /// It blocks. What cannot be read comes again from the archives.
    pub fn open(driver: Arc<Driver>) -> Arc<Self> {
        let (dir, roster) = (Dir::of(driver.cx().folder.path()), driver.roster());
        let file = files::load(&FsDisk::for_reading(dir.path()), FILE).ok().flatten().unwrap_or_default();
        let (rollouts, reports, memory, places): Stored = minicbor::decode(&file).unwrap_or_default();
        let mut papers = Papers { memory, places, ..Papers::default() };
        rollouts.iter().for_each(|it| _ = papers.rollouts.take(&roster, it));
        for (report, is_first_hand) in reports {
            Signed::stored(&report).into_iter().for_each(|it| _ = papers.file(it, is_first_hand));
        }
        let changes = watch::Sender::new(u64::from(!rollouts.is_empty()) + papers.reports_taken);
        let stored = Mutex::new(blake3::hash(&papers.encode()));
        Arc::new(Self { papers: Mutex::new(papers), reaches: Mutex::default(), stored, changes, dir, driver })
    }

    /// Nothing that blocks may be done while it is held.
    pub fn papers(&self) -> MutexGuard<'_, Papers> {
        self.papers.lock()
    }

    /// Does work that waits for the disk.
    pub async fn run<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let shelf = self.clone();
        blocking(move || work(&shelf)).await
    }

    /// Says whether any was new. It blocks, like all that follows.
    pub fn take_rollouts(&self, rollouts: &[ByteVec]) -> bool {
        let roster = self.driver.roster();
        self.papers().rollouts.weed(&roster);
        self.count(rollouts.iter().filter(|it| self.papers().rollouts.take(&roster, it)).count())
    }

    /// The same for reports. A gateway keeps only its own.
    pub fn take_reports(&self, reports: &[ByteVec], is_first_hand: bool) -> bool {
        let (roster, cx) = (self.driver.roster(), self.driver.cx());
        let is_kept = |it: &Signed<Report>| {
            roster.member(it.gateway).is_some_and(|it| it.role == Role::Gateway)
                && (cx.role != Role::Gateway || it.gateway == cx.signer.id())
        };
        let is_news = |bytes: &&ByteVec| Signed::stored(bytes).is_some_and(|it| self.papers().is_later(&it));
        let signed =
            reports.iter().filter(is_news).filter_map(|it| Signed::verify(roster.mesh(), it)).filter(is_kept);
        self.count(signed.filter(|it| self.papers().file(it.clone(), is_first_hand)).count())
    }

    fn count(&self, news: usize) -> bool {
        self.changes.send_if_modified(|count| std::mem::replace(count, *count + news as u64) != *count)
    }

    /// Makes the papers durable, less those of machines that are out.
    pub fn save(&self) -> io::Result<()> {
        let (roster, mut stored) = (self.driver.roster(), self.stored.lock());
        let mut papers = self.papers();
        let has_weeded = papers.rollouts.weed(&roster);
        papers.reports.retain(|&gateway, _| roster.member(gateway).is_some());
        let bytes = papers.encode();
        drop(papers);
        self.count(has_weeded.into());
        if blake3::hash(&bytes) != *stored {
            files::save(&self.disk_to_write()?, FILE, &bytes).map_err(io::Error::other)?;
            *stored = blake3::hash(&bytes);
        }
        Ok(())
    }

    /// How much of a spool is here, and intact.
    pub fn reach(&self, spool: Spool) -> u64 {
        self.reach_in(&mut self.reaches.lock(), spool).bytes
    }

    fn reach_in(&self, reaches: &mut BTreeMap<Spool, Reach>, spool: Spool) -> Reach {
        *reaches.entry(spool).or_insert_with(|| spool::resume(&self.disk(), file_of(spool)))
    }

    /// Stores whatever is new in these pieces, and says how far the spool then reaches. Wrong ones are `InvalidData`.
    pub fn append(&self, spool: Spool, offset: u64, pieces: &[u8]) -> io::Result<u64> {
        let mut reaches = self.reaches.lock();
        let reach = self.reach_in(&mut reaches, spool);
        let new = reach.bytes.checked_sub(offset).and_then(|known| pieces.get(saturating_usize(known)..));
        let Some(new) = new.filter(|it| !it.is_empty()) else { return Ok(reach.bytes) };
        let further = reach.after(file_of(spool), new).ok_or(ErrorKind::InvalidData)?;
        reaches.remove(&spool);
        spool::write(&self.disk_to_write()?, file_of(spool), reach.bytes, new)?;
        reaches.insert(spool, further);
        self.count((further.bytes == spool.size).into());
        Ok(further.bytes)
    }

    /// Checked pieces of a whole spool. One that has rotted is whole no more, so the rest of it is fetched again.
    pub fn read(&self, spool: Spool, offset: u64, count: u32) -> Option<Bytes> {
        let is_piece = offset < spool.size && offset.is_multiple_of(spool::PIECE_BYTES as u64) && count > 0;
        if !is_piece || self.reach(spool) < spool.size {
            return None;
        }
        let pieces = spool::read(&self.disk(), file_of(spool), offset, count);
        if pieces.is_none() {
            self.reaches.lock().remove(&spool);
            self.driver.note_order_news();
        }
        pieces
    }

    /// Deletes every other spool. If that fails, the next call tries again.
    pub fn keep_only(&self, wanted: &BTreeSet<Spool>) {
        let (mut reaches, disk) = (self.reaches.lock(), self.disk());
        reaches.retain(|spool, _| wanted.contains(spool));
        let unwanted =
            spool::list(&disk).into_iter().filter(|&it| !wanted.iter().any(|&kept| file_of(kept) == it));
        unwanted.for_each(|file| drop(spool::remove(&disk, file)));
    }

    fn disk(&self) -> FsDisk {
        FsDisk::new(self.dir.path())
    }

    fn disk_to_write(&self) -> io::Result<FsDisk> {
        self.dir.create().map(|()| self.disk())
    }
}

impl Papers {
    fn is_later(&self, report: &Signed<Report>) -> bool {
        let rank = |it: &Signed<Report>| (it.number, it.id());
        self.reports.get(&report.gateway).is_none_or(|old| rank(&old.report) < rank(report))
    }

    /// Says whether it is later than what was here.
    fn file(&mut self, report: Signed<Report>, is_first_hand: bool) -> bool {
        let is_later = self.is_later(&report);
        if is_later {
            self.reports_taken += 1;
            self.reports.insert(report.gateway, Filed { report, is_first_hand, place: self.reports_taken });
        }
        is_later
    }

    /// The reports that this machine has to pass on.
    pub fn first_hand(&self) -> impl Iterator<Item = &Signed<Report>> {
        self.reports.values().filter(|it| it.is_first_hand).map(|it| &it.report)
    }

    /// Archives have these now.
    pub fn note_passed_on(&mut self, reports: &[Signed<Report>]) {
        for report in reports {
            if let Some(filed) =
                self.reports.get_mut(&report.gateway).filter(|it| it.report.id() == report.id())
            {
                filed.is_first_hand = false;
            }
        }
    }

    fn encode(&self) -> Vec<u8> {
        let rollouts = self.rollouts.iter().map(Signed::to_blob).collect();
        let reports = self.reports.values().map(|it| (it.report.to_blob(), it.is_first_hand)).collect();
        minicbor::to_vec::<Stored>((rollouts, reports, self.memory, self.places.clone()))
            .expect("a Vec takes any write")
    }
}

/// A patch's spool is laid out as that of an order's file.
pub(crate) fn file_of(spool: Spool) -> Attachment {
    Attachment { hash: *spool.hash, size: spool.size }
}

/// As many of the first as make one message, and at least one.
pub(crate) fn page(all: impl IntoIterator<Item = ByteVec>) -> Vec<ByteVec> {
    const PAGE_BYTES: usize = 128 << 10;
    let mut bytes = 0;
    let fits = |blob: &ByteVec| {
        bytes += blob.len();
        bytes <= PAGE_BYTES.max(blob.len())
    };
    all.into_iter().take_while(fits).collect()
}
