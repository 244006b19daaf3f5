//! Noticing a dark archive before its heartbeat runs out, from two facts: it has left a question of ours unanswered, and
//! most of the archives in reach have lost it too.
//!
//! Neither is enough alone, since our own line may be slow, and we may be the only one that reaches it. Together they do not
//! depend on how long our round trips have become, nor on whether we hear it directly or through another.

use std::collections::BTreeMap;

use blindmesh_seal::MachineId;

use super::Claims;
use super::probe::{Probes, witnesses};
use crate::Now;
use crate::cx::Cx;
use crate::limits::LIVE_AFTER_CLOSE;

/// Since when each archive has owed us a heartbeat, and sent nothing else. It outlasts the connection on which we asked.
#[derive(Default)]
pub(super) struct Silences(BTreeMap<MachineId, Now>);

impl Silences {
    pub fn on_heartbeat(&mut self, archive: MachineId) {
        self.0.remove(&archive);
    }

    /// `asked_at` says when an archive was sent the oldest ping that it has yet to answer.
    pub fn end_the_lost(
        &mut self,
        cx: &Cx,
        claims: &mut Claims,
        probes: &Probes,
        asked_at: impl Fn(MachineId) -> Option<Now>,
    ) {
        let live = claims.iter().filter(|&(archive, it)| it.is_live && archive != cx.me());
        let silences = live.filter_map(|(archive, holder)| {
            let earlier = self.0.get(&archive).copied();
            let since = match cx.conns.to_archive(archive).and_then(|conn| cx.conns.get(conn)) {
                Some(open) => earlier.or(asked_at(archive))?.max(open.heard_at),
                None => earlier.or_else(|| probes.unanswered_since(cx, archive, holder.unheard_since()))?,
            };
            Some((archive, since))
        });
        self.0 = silences.collect();
        let witnesses = witnesses(cx);
        // An archive that only restarts has as long as a connection has to be made again.
        for (&archive, &since) in self.0.iter().filter(|&(_, &since)| cx.now >= since + LIVE_AFTER_CLOSE) {
            if probes.is_lost_to(cx, archive, &witnesses) {
                claims.lose_contact(archive, since);
            }
        }
    }
}
