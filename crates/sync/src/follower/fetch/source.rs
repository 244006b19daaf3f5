//! Which archive is asked, of those that have what we want.

use blindmesh_seal::{MachineId, saturating_usize};
use blindmesh_store::Run;

use super::{Fetcher, View};
use crate::cx::Cx;
use crate::limits::WANTS_PER_CONN;
use crate::{ConnId, Now};

/// A peer that we have asked.
#[derive(Default)]
pub(super) struct Source {
    /// When it last ended an answer.
    pub served_at: Now,
    /// How much its answers had brought by then.
    pub served_bytes: u64,
    /// Whose batch we chose not to take from the answer that is arriving. That is not its fault.
    pub declined: Option<MachineId>,
}

impl Fetcher {
    /// The one with the shortest queue, and of those the least busy, so that a slow one is asked less. Equals
    /// take turns. One with a queue is asked only for what no prompt one has, and a thin one only for what no
    /// fast one has.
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
        let turn = saturating_usize(cx.random_below(sources.len() as u64));
        let ranked = sources.iter().enumerate().filter_map(|(n, &(conn, run))| {
            let open = self.open.values().filter(|request| request.conn == conn).count();
            let most = if view.load.is_queuing(conn) { 1 } else { WANTS_PER_CONN };
            let served_at = self.sources.get(&conn).map_or(Now::ZERO, |it| it.served_at);
            let rank = (view.is_last_choice(cx, conn), view.load.wait_at(conn), open, served_at);
            (open < most).then_some((rank, (n + turn) % sources.len(), conn, run))
        });
        ranked.min().map(|(.., conn, run)| (conn, run))
    }
}
