//! Which archive is asked, of those that have what we want.

use std::time::Duration;

use blindmesh_seal::MachineId;
use blindmesh_store::Run;

use super::{Fetcher, View};
use crate::cx::Cx;
use crate::limits::WANTS_PER_CONN;
use crate::{ConnId, Now};

/// Each connection finds its rate by itself, so a line is better filled by a few than by many.
const FEW_SOURCES: usize = 3;
/// The least that a source which put us off is left alone. Twice that is the most.
const REST: Duration = Duration::from_millis(400);

/// A peer that we have asked.
#[derive(Default)]
pub(super) struct Source {
    /// When it last ended an answer.
    pub served_at: Now,
    /// How much its answers had brought by then.
    pub served_bytes: u64,
    /// Whose batch we chose not to take from the answer that is arriving. That is not its fault.
    pub declined: Option<MachineId>,
    rests_until: Now,
}

impl Source {
    /// Those that were put off together come back one by one.
    pub fn put_off(&mut self, cx: &mut Cx) {
        self.rests_until = cx.now + REST + Duration::from_millis(cx.random_below(REST.as_millis() as u64));
    }

    /// It has ended an answer. If it put us off with a line that is not full, then it had yet to learn its
    /// rate, or was waiting for ours, and what it had taken on has now moved. So its rest is over.
    pub fn note_served(&mut self, now: Now, is_full: bool) {
        self.served_at = now;
        if !is_full {
            self.rests_until = now;
        }
    }
}

impl Fetcher {
    /// One whose line has room, and of those the least busy, so that a slow one is asked less. Equals
    /// take turns.
    pub(super) fn pick_source(
        &self,
        cx: &mut Cx,
        view: &View,
        sources: Vec<(ConnId, Run)>,
    ) -> Option<(ConnId, Run)> {
        let turn = cx.random_below(sources.len() as u64) as usize;
        let mut busy: Vec<_> = self.open.values().map(|request| request.conn).collect();
        busy.sort_unstable();
        let has_enough = busy.chunk_by(|a, b| a == b).count() >= FEW_SOURCES;
        let ranked = sources.iter().enumerate().filter_map(|(n, &(conn, run))| {
            let (open, load) = (cx.conns.get(conn)?, busy.iter().filter(|&&it| it == conn).count());
            let is_full = view.load.is_full(conn, cx.now);
            let (rests_until, served_at) =
                self.sources.get(&conn).map(|it| (it.rests_until, it.served_at)).unwrap_or_default();
            let is_one_more = has_enough && load == 0;
            let rank = (view.claims.is_last_choice(cx, open), is_full, is_one_more, load, served_at);
            let most = if is_full { 2 } else { WANTS_PER_CONN };
            (load < most && cx.now >= rests_until).then_some((rank, (n + turn) % sources.len(), conn, run))
        });
        ranked.min().map(|(.., conn, run)| (conn, run))
    }
}
