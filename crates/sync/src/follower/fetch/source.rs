//! Which archive is asked, of those that have what we want.

use std::time::Duration;

use blindmesh_seal::MachineId;
use blindmesh_store::Run;

use super::{Fetcher, View};
use crate::cx::Cx;
use crate::limits::WANTS_PER_CONN;
use crate::line::ASKED_AHEAD;
use crate::{ConnId, Now};

/// What an answer is taken to take, from a peer that has yet to give one.
const FIRST_ANSWER_TIME: Duration = Duration::from_millis(500);

/// A peer that we have asked.
#[derive(Default)]
pub(super) struct Source {
    /// What its answers have lately taken, each from the end of the last.
    answer_time: Option<Duration>,
    /// When it last ended an answer.
    pub served_at: Now,
    /// How much its answers had brought by then.
    pub served_bytes: u64,
    /// Whose batch we chose not to take from the answer that is arriving. That is not its fault.
    pub declined: Option<MachineId>,
}

impl Source {
    /// It has ended the answer to a request that was made at `asked_at`.
    pub fn note_answer(&mut self, now: Now, asked_at: Now) {
        let took = now - asked_at.max(self.served_at);
        self.answer_time = Some(took.max(self.answer_time.unwrap_or_default() * 3 / 4));
    }
}

impl Fetcher {
    /// The one with the shortest queue, and of those the least busy, so that a slow one is asked less. Equals
    /// take turns. A source is asked for no more than it answers in a moment, one with a queue only for what no
    /// prompt one has, and a thin one only for what no fast one has.
    pub(super) fn pick_source(
        &self,
        cx: &mut Cx,
        view: &View,
        mut sources: Vec<(ConnId, Run)>,
    ) -> Option<(ConnId, Run)> {
        if sources.iter().any(|&(conn, _)| view.is_prompt(cx, conn)) {
            sources.retain(|&(conn, _)| !view.load.is_queuing(conn));
        }
        let is_thin = |conn| cx.conns.get(conn).is_some_and(|open| open.is_thin);
        if sources.iter().any(|&(conn, _)| view.is_prompt(cx, conn) && !is_thin(conn)) {
            sources.retain(|&(conn, _)| !is_thin(conn));
        }
        let turn = cx.random_below(sources.len() as u64) as usize;
        let ranked = sources.iter().enumerate().filter_map(|(n, &(conn, run))| {
            let open = self.open.values().filter(|request| request.conn == conn).count();
            let each = self.sources.get(&conn).and_then(|it| it.answer_time).unwrap_or(FIRST_ANSWER_TIME);
            let booked = each * open as u32;
            let most = if view.load.is_queuing(conn) { 1 } else { WANTS_PER_CONN };
            let served_at = self.sources.get(&conn).map_or(Now::ZERO, |it| it.served_at);
            let rank = (view.is_last_choice(cx, conn), view.load.wait_at(conn), open, served_at);
            (open < most && booked < ASKED_AHEAD).then_some((rank, (n + turn) % sources.len(), conn, run))
        });
        ranked.min().map(|(.., conn, run)| (conn, run))
    }
}
