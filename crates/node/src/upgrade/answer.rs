//! An archive's side of the lifeline. It runs no patch, and reads none: it only checks the pieces' hashes.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::Arc;

use blindmesh_roster::{Record, Role, Roster, Standing};
use blindmesh_seal::MachineId;
use blindmesh_sync::orders::spool::MOST_PIECES;
use blindmesh_upgrade::lifeline::{Answer, MOST_BYTES, Message, Running};
use blindmesh_upgrade::{Signed, Spool};
use minicbor::bytes::ByteVec;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::task::AbortHandle;

use super::Shelf;
use super::shelf::page;
use crate::net::Line;

/// All that a gateway, or a machine that is out, has to say.
const MOST_BYTES_OF_A_GATEWAY: usize = 16 << 10;
/// So many answers are on their way at once. Other callers wait their turn.
const ANSWERS_AT_ONCE: usize = 128;

pub(crate) struct Counter {
    shelf: Arc<Shelf>,
    /// Each caller's last two calls. It has no others.
    calls: Mutex<BTreeMap<MachineId, Vec<AbortHandle>>>,
    turns: Semaphore,
}

impl Counter {
    pub fn new(shelf: Arc<Shelf>) -> Arc<Self> {
        Arc::new(Self { shelf, calls: Mutex::default(), turns: Semaphore::new(ANSWERS_AT_ONCE) })
    }

    /// Answers a caller until it hangs up, and keeps its `place` until then.
    pub fn serve(self: &Arc<Self>, mut line: Line, place: impl Send + 'static) {
        let (driver, counter, caller) = (&self.shelf.driver, self.clone(), line.peer);
        if driver.roster().standing(caller) == Standing::Stranger {
            return;
        }
        let call = driver.cx().tasks.spawn(async move {
            let Err(error) = counter.answer_all(&mut line).await;
            if error.kind() == ErrorKind::InvalidData {
                counter
                    .shelf
                    .driver
                    .refused(counter.shelf.driver.name_of(caller), &"a bad message on the lifeline");
            }
            drop(place);
        });
        let mut calls = self.calls.lock();
        let calls = calls.entry(caller).or_default();
        calls.retain(|it| !it.is_finished());
        calls.drain(..calls.len().saturating_sub(1)).for_each(|older| older.abort());
        calls.push(call);
    }

    async fn answer_all(&self, line: &mut Line) -> io::Result<std::convert::Infallible> {
        let caller = line.peer;
        loop {
            let is_relay = is_relay(&self.shelf.driver.roster(), caller);
            let question = line.receive(if is_relay { MOST_BYTES } else { MOST_BYTES_OF_A_GATEWAY }).await?;
            let _turn = self.turns.acquire().await;
            line.send(&self.shelf.run(move |shelf| answer(shelf, caller, question)).await?).await?;
        }
    }
}

fn is_relay(roster: &Roster, machine: MachineId) -> bool {
    roster.member(machine).is_some_and(|it| matches!(it.role, Role::Archive | Role::Analyst))
}

fn answer(shelf: &Shelf, caller: MachineId, question: Message) -> io::Result<Message> {
    let roster = shelf.driver.roster();
    let has_a_part =
        is_relay(&roster, caller) || roster.member(caller).is_some_and(|it| it.role == Role::Gateway);
    let is_wanted = |spool: &Spool| has_a_part && shelf.papers().rollouts.spools(&roster).contains(spool);
    Ok(match question {
        Message::Running(running) => {
            let records = records_for(&roster, caller, &running);
            let rest = if has_a_part { trade(shelf, &roster, caller, &running)? } else { Answer::default() };
            Message::Rollouts(Answer { records, ..rest })
        }
        Message::WantPatch { spool, offset, count } => {
            let pieces = is_wanted(&spool).then(|| shelf.read(spool, offset, count)).flatten();
            Message::Patch { spool, offset, pieces: pieces.unwrap_or_default().to_vec().into() }
        }
        Message::Patch { spool, offset, pieces } if is_wanted(&spool) => {
            let offset = shelf.append(spool, offset, &pieces)?;
            Message::WantPatch { spool, offset, count: if offset < spool.size { MOST_PIECES } else { 0 } }
        }
        Message::Patch { spool, .. } => Message::WantPatch { spool, offset: 0, count: 0 },
        Message::Rollouts(_) => return Err(ErrorKind::InvalidData.into()),
    })
}

/// A machine that is out gets only what shows that.
fn records_for(roster: &Roster, caller: MachineId, running: &Running) -> Vec<ByteVec> {
    if running.known_records.is_empty() {
        return Vec::new();
    }
    let mut records = roster.beyond(running.known_records.iter().copied());
    if roster.member(caller).is_none() {
        let allowed = BTreeSet::from_iter(roster.proof_for(caller).iter().map(Record::id));
        records.retain(|record| allowed.contains(&record.id()));
    }
    page(records.iter().map(|record| record.bytes().to_vec().into()))
}

fn trade(shelf: &Shelf, roster: &Roster, caller: MachineId, running: &Running) -> io::Result<Answer> {
    // Reports are many, so those are saved later, together.
    shelf.take_reports(&running.reports, true);
    if shelf.take_rollouts(&running.rollouts) {
        shelf.save()?;
    }
    let protocol = shelf.driver.with_engine(|engine, now| engine.protocol_of_quorum(now));
    let (papers, start) = (shelf.papers(), shelf.driver.cx().start_id);
    let lacking = papers.rollouts.iter().filter(|it| !running.known_rollouts.contains(&it.id()));
    let (known_rollouts, rollouts) = (papers.rollouts.ids(), page(lacking.map(Signed::to_blob)));
    let (reports, place) = match running.reports_after.filter(|_| is_relay(roster, caller)) {
        Some((of_start, count)) => {
            let after = if of_start == start { count } else { 0 };
            let is_asked_for = |is_first_hand| is_first_hand || running.only_first_hand != Some(true);
            let mut new = Vec::from_iter(
                papers.reports.values().filter(|it| it.place > after && is_asked_for(it.is_first_hand)),
            );
            new.sort_unstable_by_key(|it| it.place);
            let reports = page(new.iter().map(|it| it.report.to_blob()));
            let reached = new.get(reports.len()).map_or(papers.reports_taken, |next| next.place - 1);
            (reports, Some((start, reached)))
        }
        None => {
            let own = papers.reports.get(&caller).map(|it| it.report.to_blob());
            (
                Vec::from_iter(own.filter(|it| !running.reports.is_empty() && !running.reports.contains(it))),
                None,
            )
        }
    };
    Ok(Answer { protocol, records: Vec::new(), known_rollouts, rollouts, reports, place })
}
