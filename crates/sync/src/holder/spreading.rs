//! Further copies that are sent unasked, and that nobody waits for.
//!
//! While uploads arrive, no archive fetches further copies. A write would then stay on its first three, which may go dark together.

use std::collections::BTreeSet;

use blindmesh_seal::MachineId;

use super::relay::Relay;
use crate::cx::Cx;
use crate::line::Priority;
use crate::news::News;
use crate::peers::far_from;
use crate::rush::Pace;
use crate::transfer::Outline;

#[derive(Default)]
pub(super) struct Spreading {
    /// A copy that is sent costs its taker a receipt, and one that is fetched does not. So only twenty go in a second.
    pace: Pace<50, 200>,
    /// As of the last housekeeping.
    pub is_upload_arriving: bool,
}

impl Spreading {
    /// A batch has been replicated by these `holders`.
    pub fn spread(&mut self, cx: &mut Cx, relay: &Relay, holders: &[MachineId], is_crowded: bool) {
        let Some(outline) = relay.outline.filter(|_| relay.is_held()) else { return };
        let (batch, producer) = (relay.batch, relay.batch.producer);
        let was_asked = |conn| relay.partners.contains_key(&conn);
        // Neighbours fail together.
        let far = if is_crowded { None } else { far_from(cx, producer, holders, was_asked) };
        if let Some(conn) = far {
            cx.tell(News::Push { conn, batch, outline, since: cx.now });
        }
        if outline.priority != Priority::Fresh || !self.is_upload_arriving || self.pace.is_rush(cx.now) {
            return;
        }
        // A live write is small, so it goes to enough archives that no third of them has every copy.
        let wanted = (cx.roster.archives().len() / 3 + 1).saturating_sub(holders.len() + far.iter().count());
        let keepers = cx.conns.archives().filter(|&(conn, open)| {
            !was_asked(conn)
                && far != Some(conn)
                && !holders.contains(&open.peer)
                && cx.shares.is_keeper(producer, open.peer)
        });
        let ranked = BTreeSet::from_iter(keepers.map(|(conn, open)| {
            (cx.conns.is_unreliable(open, cx.now), open.is_thin, cx.shares.rank(producer, open.peer), conn)
        }));
        for (.., conn) in ranked.into_iter().take(wanted) {
            self.pace.spend(cx.now, 1);
            // It waits behind first copies.
            cx.tell(News::Push {
                conn,
                batch,
                outline: Outline { priority: Priority::Low, ..outline },
                since: cx.now,
            });
        }
    }
}
