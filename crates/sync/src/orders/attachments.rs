//! Fetching and serving the files of open orders. A machine asks for a few pieces at a time, from one that has offered
//! the file, and so never has more than those in memory or in a queue.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::saturating_usize;
use blindmesh_store::Disk;
use bytes::Bytes;

use super::Attachment;
use super::exchange::send;
use super::spool::{self, MOST_PIECES, PIECE_BYTES, Reach};
use crate::cx::Cx;
use crate::job::{Effort, Outcome};
use crate::limits::ATTACHMENTS;
use crate::statement::prefix;
use crate::wire::{Message, Post};
use crate::{ConnId, Now, Refusal};

/// A request is sized to take about this long beyond the round trip, so that receipts wait little behind it.
const STEP_TIME: Duration = Duration::from_secs(1);
/// It fits what an archive may always say to a gateway, whatever is on its tab.
const MOST_PIECES_BY_RADIO: u32 = 8;
/// A request is given up after this much silence, or this long in all.
const SILENCE: Duration = Duration::from_secs(20);
const TIMEOUT: Duration = Duration::from_secs(120);
/// The pause after the disk has refused a write.
const DISK_PAUSE: Duration = Duration::from_secs(600);

pub(crate) struct Attachments {
    /// The files of open orders, and how far each has come. `None` until its spool has been read.
    wanted: BTreeMap<Attachment, Option<Reach>>,
    /// Spools that no order needs.
    unwanted: BTreeSet<Attachment>,
    /// Spools are changed by one job at a time.
    is_changing: bool,
    offers: BTreeMap<ConnId, VecDeque<u64>>,
    request: Option<Request>,
    /// Those whose answer is still to come, though we have given up on it.
    overdue: BTreeSet<ConnId>,
    pieces_per_request: u32,
    paused_until: Now,
    /// Those for which we are reading.
    serving: BTreeSet<ConnId>,
}

struct Request {
    conn: ConnId,
    file: Attachment,
    from: Reach,
    at: Now,
}

pub(crate) enum Finished {
    /// A spool has been read or written, and reaches so far.
    Reached(Attachment, Reach),
    WriteFailed(Attachment),
    Removed,
    Read(ConnId, Attachment, Option<Bytes>),
}

/// What a job has shown of a file.
pub(super) enum Change {
    Whole(Attachment),
    Rotten(Attachment),
}

impl Attachments {
    /// Blocks.
    pub fn open(cx: &Cx) -> Self {
        Self {
            wanted: BTreeMap::new(),
            unwanted: spool::list(&**cx.store.disk()).into_iter().collect(),
            is_changing: false,
            offers: BTreeMap::new(),
            request: None,
            overdue: BTreeSet::new(),
            pieces_per_request: 1,
            paused_until: Now::ZERO,
            serving: BTreeSet::new(),
        }
    }

    /// Says which files are needed now.
    pub fn want(&mut self, files: impl IntoIterator<Item = Attachment>) {
        let mut before = std::mem::take(&mut self.wanted);
        for file in files {
            self.unwanted.remove(&file);
            self.wanted.entry(file).or_insert(before.remove(&file).flatten());
        }
        self.unwanted.extend(before.into_keys());
    }

    pub fn is_whole(&self, file: Attachment) -> bool {
        self.reach(file).is_some_and(|reach| reach.bytes == file.size)
    }

    pub fn whole(&self) -> impl Iterator<Item = Attachment> {
        self.wanted.keys().copied().filter(|&file| self.is_whole(file))
    }

    fn reach(&self, file: Attachment) -> Option<Reach> {
        *self.wanted.get(&file)?
    }

    /// Has a spool read again.
    pub fn doubt(&mut self, file: Attachment) {
        self.wanted.entry(file).and_modify(|reach| *reach = None);
    }

    pub fn offer(cx: &mut Cx, conns: &[ConnId], files: impl IntoIterator<Item = Attachment>) {
        let names = Vec::from_iter(files.into_iter().map(|file| prefix(&file.hash)));
        if !names.is_empty() {
            cx.send_all(conns, &Message::Post(Post::HasFiles(names)));
        }
    }

    pub fn on_offer(&mut self, conn: ConnId, names: Vec<u64>) {
        let offers = self.offers.entry(conn).or_default();
        offers.retain(|name| !names.contains(name));
        offers.extend(names);
        // An offer may come before its order, so those that we do not want are kept too, as far as there is room.
        if offers.len() > 2 * ATTACHMENTS {
            let wanted = BTreeSet::from_iter(self.wanted.keys().map(|file| prefix(&file.hash)));
            let older = BTreeSet::from_iter(offers.drain(..offers.len() - ATTACHMENTS));
            offers.extend(older.intersection(&wanted));
        }
    }

    /// Those that have offered a file.
    pub fn sources(&self, file: Attachment) -> impl Iterator<Item = ConnId> {
        let name = prefix(&file.hash);
        let offering = self.offers.iter().filter(move |(_, names)| names.contains(&name));
        offering.map(|(&conn, _)| conn).filter(|conn| !self.overdue.contains(conn))
    }

    /// The file that has least to go, of those that somebody has offered.
    fn next_to_fetch(&self, now: Now) -> Option<(Attachment, Reach)> {
        let unfinished = self
            .wanted
            .iter()
            .filter_map(|(&file, reach)| Some((file, reach.filter(|it| it.bytes < file.size)?)));
        let offered =
            unfinished.filter(|&(file, _)| now >= self.paused_until && self.sources(file).next().is_some());
        offered.min_by_key(|(file, reach)| file.size - reach.bytes)
    }

    pub fn is_using_disk(&self) -> bool {
        self.is_changing
    }

    /// Whether some file is unfinished, and nobody has offered it.
    pub fn lacks_a_source(&self) -> bool {
        let mut unfinished =
            self.wanted.iter().filter(|(file, reach)| reach.is_some_and(|it| it.bytes < file.size));
        unfinished.any(|(&file, _)| self.sources(file).next().is_none())
    }

    pub fn is_reading_spools(&self) -> bool {
        self.wanted.values().any(Option::is_none)
    }

    pub fn bytes_at_hand(&self) -> u64 {
        self.wanted.values().flatten().map(|reach| reach.bytes).sum()
    }

    pub fn has_more_to_fetch(&self, now: Now) -> bool {
        self.request.is_some() || self.next_to_fetch(now).is_some()
    }

    /// Begins the next job, or else the next request.
    pub fn advance(&mut self, cx: &mut Cx, may_fetch: bool) {
        if self.is_changing {
            return;
        }
        if let Some(file) = self.unwanted.pop_first() {
            self.change(cx, move |disk| {
                // If this fails, the next start tries again.
                spool::remove(disk, file).ok();
                Finished::Removed
            });
        } else if let Some((&file, _)) = self.wanted.iter().find(|(_, reach)| reach.is_none()) {
            self.change(cx, move |disk| Finished::Reached(file, spool::resume(disk, file)));
        } else if may_fetch && self.request.is_none() {
            self.ask(cx);
        }
    }

    fn change(&mut self, cx: &mut Cx, work: impl FnOnce(&dyn Disk) -> Finished + Send + 'static) {
        self.is_changing = true;
        run(cx, work);
    }

    fn ask(&mut self, cx: &mut Cx) {
        let Some((file, from)) = self.next_to_fetch(cx.now) else { return };
        // A laptop's line and a thin archive's are spared, if any other has the file.
        let is_spared =
            |conn: &ConnId| cx.conns.get(*conn).is_none_or(|open| !open.is_archive() || open.is_thin);
        let (spared, others): (Vec<_>, Vec<_>) = self.sources(file).partition(is_spared);
        let Some(&conn) = cx.random_choice(if others.is_empty() { &spared } else { &others }) else { return };
        self.request = Some(Request { conn, file, from, at: cx.now });
        send(cx, conn, Post::WantPieces { file, offset: from.bytes, count: self.pieces_per_request });
        cx.wake_by(cx.now + SILENCE);
    }

    /// Returns how many bytes were of use.
    pub fn on_pieces(&mut self, cx: &mut Cx, conn: ConnId, pieces: &Bytes) -> Result<usize, Refusal> {
        if self.overdue.remove(&conn) {
            return Ok(0);
        }
        let Request { file, from, at, .. } =
            self.request.take_if(|it| it.conn == conn).ok_or(Refusal::Unexpected)?;
        if pieces.is_empty() {
            self.offers.entry(conn).and_modify(|names| names.retain(|&name| name != prefix(&file.hash)));
            return Ok(0);
        }
        from.after(file, pieces).ok_or(Refusal::BadHash)?;
        let allowed = STEP_TIME + cx.conns.get(conn).map_or(Duration::ZERO, |open| open.rtt);
        let most = if cx.role == Role::Gateway { MOST_PIECES_BY_RADIO } else { MOST_PIECES };
        let next =
            if cx.now - at < allowed { 2 * self.pieces_per_request } else { self.pieces_per_request / 2 };
        self.pieces_per_request = next.clamp(1, most);
        // If a job is under way, they are asked for again.
        self.take(cx, file, from.bytes, pieces);
        Ok(pieces.len())
    }

    /// Stores whatever is new and right in these pieces. False if that cannot be told until a job has ended.
    pub fn take(&mut self, cx: &mut Cx, file: Attachment, offset: u64, pieces: &Bytes) -> bool {
        if !self.wanted.contains_key(&file) {
            return true;
        }
        let Some(reach) = self.reach(file).filter(|_| !self.is_changing) else { return false };
        let known_bytes =
            reach.bytes.checked_sub(offset).map(saturating_usize).filter(|&it| it < pieces.len());
        if let Some(new) = known_bytes.map(|known| pieces.slice(known..))
            && let Some(further) = reach.after(file, &new)
        {
            self.change(cx, move |disk| match spool::write(disk, file, reach.bytes, &new) {
                Ok(()) => Finished::Reached(file, further),
                Err(_) => Finished::WriteFailed(file),
            });
        }
        true
    }

    pub fn serve(
        &mut self,
        cx: &mut Cx,
        conn: ConnId,
        file: Attachment,
        offset: u64,
        count: u32,
    ) -> Result<(), Refusal> {
        let is_piece = offset < file.size && offset.is_multiple_of(PIECE_BYTES as u64) && count > 0;
        if !is_piece || self.serving.contains(&conn) {
            return Err(Refusal::Unexpected);
        }
        if self.is_whole(file) && !cx.frugal {
            self.serving.insert(conn);
            run(cx, move |disk| Finished::Read(conn, file, spool::read(disk, file, offset, count)));
        } else {
            send(cx, conn, Post::Pieces(Bytes::new()));
        }
        Ok(())
    }

    pub(super) fn on_finished(&mut self, cx: &mut Cx, finished: Finished) -> Option<Change> {
        self.is_changing &= matches!(finished, Finished::Read(..));
        match finished {
            Finished::Reached(file, reach) => {
                self.wanted.entry(file).and_modify(|known| *known = Some(reach));
                self.is_whole(file).then_some(Change::Whole(file))
            }
            Finished::WriteFailed(file) => {
                (self.paused_until, self.pieces_per_request) = (cx.now + DISK_PAUSE, 1);
                self.doubt(file);
                None
            }
            Finished::Removed => None,
            Finished::Read(conn, file, pieces) => {
                self.serving.remove(&conn);
                let has_rotted = pieces.is_none();
                send(cx, conn, Post::Pieces(pieces.unwrap_or_default()));
                if has_rotted {
                    self.doubt(file);
                }
                has_rotted.then_some(Change::Rotten(file))
            }
        }
    }

    /// Gives up a request that is overdue, and says to whom it was.
    pub fn expire(&mut self, cx: &mut Cx) -> Option<ConnId> {
        let &Request { conn, at, .. } = self.request.as_ref()?;
        let open = cx.conns.get(conn)?;
        if !cx.is_due((at.max(open.heard_at) + SILENCE + 3 * open.rtt).min(at + TIMEOUT)) {
            return None;
        }
        (self.request, self.pieces_per_request) = (None, 1);
        self.overdue.insert(conn);
        Some(conn)
    }

    pub fn on_closed(&mut self, conn: ConnId) {
        self.offers.remove(&conn);
        self.overdue.remove(&conn);
        if self.request.take_if(|request| request.conn == conn).is_some() {
            self.pieces_per_request = 1;
        }
    }
}

fn run(cx: &mut Cx, work: impl FnOnce(&dyn Disk) -> Finished + Send + 'static) {
    let disk = cx.store.disk().clone();
    cx.run(Effort::Disk, move || Outcome::Orders(super::Finished::Spool(work(&*disk))));
}
