//! The caller's side of the lifeline.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use blindmesh_roster::{Record, Role, Roster};
use blindmesh_seal::{MachineId, RecordId};
use blindmesh_sync::orders::spool::MOST_PIECES;
use blindmesh_upgrade::lifeline::{Answer, Message, Place, Running};
use blindmesh_upgrade::{Report, Signed, Spool};
use bytes::Bytes;
use tokio::time::Instant;

use super::Shelf;
use super::shelf::page;
use crate::net::Line;

/// An archive that goes on sending what is of no use is left after so many answers.
const MOST_VAIN_ANSWERS: u32 = 2;
/// Requests for pieces grow while they are answered within this long. A cut costs at most one answer.
const STEP_TIME: Duration = Duration::from_secs(3);
const MOST_PIECES_BY_RADIO: u32 = 16;

/// A call in which the papers have been traded.
pub(super) struct Call {
    line: Line,
    shelf: Arc<Shelf>,
    /// What the archive says that a quorum speaks. `None` too if it has more that we could not take.
    pub protocol: Option<u32>,
    /// How far we have read its reports.
    pub place: Option<Place>,
}

impl Call {
    /// Gives an archive these reports and, unless this is a gateway, the rollouts that it lacks. Takes what we lack.
    pub async fn make(
        shelf: Arc<Shelf>,
        (archive, address): (MachineId, String),
        reports: &[Signed<Report>],
        place: Option<Place>,
    ) -> io::Result<Self> {
        let line = Line::dial(&shelf.driver, archive, &address).await?;
        let mut call = Self { line, shelf, protocol: None, place };
        call.trade(reports).await.map(|()| call)
    }

    pub fn archive(&self) -> MachineId {
        self.line.peer
    }

    async fn trade(&mut self, mut untold: &[Signed<Report>]) -> io::Result<()> {
        let (shelf, archive) = (self.shelf.clone(), self.archive());
        let (driver, role) = (&shelf.driver, shelf.driver.cx().role);
        let (mut rollouts, mut offered, mut last_record, mut vain_answers) =
            (Vec::new(), Vec::new(), None, 0);
        while vain_answers < MOST_VAIN_ANSWERS {
            let reports = page(untold.iter().map(Signed::to_blob));
            untold = &untold[reports.len()..];
            let has_given = !reports.is_empty() || !rollouts.is_empty();
            let running = Running {
                // Any other machine has the archives' protocol, or has its keeper at hand.
                known_records: if role == Role::Gateway {
                    some_of(&driver.roster(), last_record)
                } else {
                    Vec::new()
                },
                known_rollouts: shelf.papers().rollouts.ids(),
                reports,
                rollouts,
                reports_after: self.place,
                only_first_hand: (role == Role::Archive).then_some(true),
            };
            let Message::Rollouts(answer) = self.line.ask(&Message::Running(running)).await? else {
                return Err(ErrorKind::InvalidData.into());
            };
            let Answer { protocol, records, known_rollouts, rollouts: theirs, reports, place } = answer;
            let is_empty =
                records.is_empty() && theirs.is_empty() && (reports.is_empty() || self.place.is_none());
            let records = Vec::from_iter(records.into_iter().map(|it| Bytes::from(Vec::from(it))));
            last_record = records
                .last()
                .and_then(|it| Record::verify(driver.cx().signer.mesh(), it).ok())
                .map(|it| it.id());
            let new_records = driver.with_engine(|engine, now| engine.take_records(now, archive, &records));
            let has_new_records = new_records.or(Err(ErrorKind::InvalidData))? > 0;
            let has_news =
                shelf.run(move |it| it.take_rollouts(&theirs) | it.take_reports(&reports, false)).await;
            let has_read_on = self.place.is_some() && place != self.place;
            self.place = self.place.and(place.or(self.place));

            offered.extend(known_rollouts);
            let papers = shelf.papers();
            let lacking =
                || papers.rollouts.iter().filter(|it| role != Role::Gateway && !offered.contains(&it.id()));
            rollouts = page(lacking().map(Signed::to_blob));
            let given = Vec::from_iter(lacking().take(rollouts.len()).map(Signed::id));
            offered.extend(given);
            if is_empty && rollouts.is_empty() && untold.is_empty() {
                self.protocol = protocol;
                break;
            }
            vain_answers += u32::from(!(has_given || has_new_records || has_news || has_read_on));
        }
        Ok(())
    }

    /// Fetches pieces while `may_go_on`, which is told how many bytes came last. Says whether the spool is whole.
    pub async fn fetch(&mut self, spool: Spool, mut may_go_on: impl FnMut(u64) -> bool) -> io::Result<bool> {
        let most =
            if self.shelf.driver.cx().role == Role::Gateway { MOST_PIECES_BY_RADIO } else { MOST_PIECES };
        let (mut offset, mut count, mut taken_bytes) =
            (self.shelf.run(move |it| it.reach(spool)).await, 1, 0);
        while may_go_on(taken_bytes) && offset < spool.size {
            let began = Instant::now();
            let Message::Patch { pieces, .. } =
                self.line.ask(&Message::WantPatch { spool, offset, count }).await?
            else {
                return Err(ErrorKind::InvalidData.into());
            };
            taken_bytes = pieces.len() as u64;
            let reach = self.shelf.run(move |it| it.append(spool, offset, &pieces)).await?;
            if reach <= std::mem::replace(&mut offset, reach) {
                break;
            }
            count = if began.elapsed() < STEP_TIME { 2 * count } else { count / 2 }.clamp(1, most);
        }
        Ok(offset == spool.size)
    }

    /// Sends what the archive lacks of a whole spool, and says whether it has all of it.
    pub async fn give(&mut self, spool: Spool) -> io::Result<bool> {
        let (mut offset, mut pieces) = (0, Vec::new());
        loop {
            let (sent_to, patch) =
                (offset + pieces.len() as u64, Message::Patch { spool, offset, pieces: pieces.into() });
            let Message::WantPatch { offset: reach, count, .. } = self.line.ask(&patch).await? else {
                return Err(ErrorKind::InvalidData.into());
            };
            let next =
                self.shelf.run(move |it| it.read(spool, reach, count)).await.filter(|_| reach >= sent_to);
            let Some(next) = next else { return Ok(reach == spool.size) };
            (offset, pieces) = (reach, next.to_vec());
        }
    }
}

/// Our heads, and ever older records besides, in case the archive lacks those.
fn some_of(roster: &Roster, last_sent: Option<RecordId>) -> Vec<RecordId> {
    let all = Vec::from_iter(roster.ids());
    let older =
        (1..usize::BITS).step_by(2).map_while(|power| all.len().checked_sub(1 << power)).map(|at| all[at]);
    roster.heads().iter().chain(older).chain(last_sent.filter(|it| roster.contains(it))).collect()
}
