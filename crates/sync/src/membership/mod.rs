//! The roster on the move: the one thing that any two machines will trade.
//!
//! - `exchange` sends each peer the records that it lacks, and takes those that we lack. `outgoing` paces them.
//! - `pulls` fetches the long past of a restatement, and keeps what has come.
//! - `awaited` stops a gateway that has been shown a removal whose past has yet to come.
//! - `freshness` tells when enough archives have been heard for our roster to count as fresh.
//! - `challenge` lets a machine hear archives that it cannot reach.
//! - `versions` says whom we can talk to at all.
//! - `storage` makes the roster durable, and remembers a removal that it could not.
//!
//! The engine holds the roster itself, and replaces it on [`News::RosterGrew`].

mod awaited;
mod challenge;
mod exchange;
mod freshness;
mod outgoing;
mod pulls;
mod storage;
#[cfg(test)]
mod tests;
mod versions;

use blindmesh_roster::{Role, Roster};
use blindmesh_seal::{Heads, MachineId, MeshId, RecordId};
use bytes::Bytes;

use self::awaited::AwaitedRemovals;
pub(crate) use self::awaited::reserve_for_awaited;
pub(crate) use self::challenge::Challenges;
use self::exchange::Exchanges;
pub(crate) use self::exchange::Share;
pub(crate) use self::freshness::{Freshness, rosters_needed, rosters_needed_of};
use self::pulls::Pulls;
use self::storage::Storage;

use self::versions::OtherVersions;
use crate::cx::Cx;
use crate::news::News;
use crate::peers::role_of;
use crate::refusal::Handled;
use crate::{ConnId, Refusal};

/// Why a node publishes and exports nothing for now. It goes on saving, and on trading records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Embargo {
    /// A removal is on its way to the disk.
    #[error("a removal is still being written to the disk")]
    Storing,
    /// The disk refused it.
    #[error("a removal could not be written to the disk: make room on it, or replace it")]
    Unstored,
    /// The disk refused it, and the node has restarted since.
    #[error("a removal that the disk refused was lost in a restart: sync, or import a fresh roster")]
    Forgotten,
    /// It has been shown a removal, and lacks some of the records before it.
    #[error("a removal has been made, and the changes to the roster before it have yet to arrive")]
    Awaited,
    /// So many records were signed that a removal could be missing.
    #[error("a stolen admin has flooded the roster: an admin must run `blindmesh recover restate`")]
    Flooded,
}

#[derive(Default)]
pub(crate) struct Membership {
    exchanges: Exchanges,
    awaited: AwaitedRemovals,
    pulls: Pulls,
    freshness: Freshness,
    storage: Storage,
    embargo: Option<Embargo>,
    was_full: bool,
    other_versions: OtherVersions,
}

impl Membership {
    /// Adds to `roster` what the disk has. Call it before [`Self::start`].
    pub fn load(roster: &mut Roster, disk: &dyn blindmesh_store::Disk) -> Self {
        Self { storage: Storage::load(roster, disk), ..Self::default() }
    }

    pub fn start(&mut self, cx: &mut Cx) {
        self.was_full = cx.roster.is_full();
        self.awaited = AwaitedRemovals::load(cx);
        self.pulls = Pulls::load(cx);
        self.storage.save_if_due(cx);
        self.review_embargo(cx);
        self.recount_quorum(cx);
    }

    /// Whether enough archives have answered since the start for the roster to count as fresh.
    pub fn has_quorum(&self) -> bool {
        self.freshness.is_reached()
    }

    /// For a gateway, whose answers come through its session.
    pub fn set_quorum_reached(&mut self, cx: &Cx) {
        self.freshness.set_reached();
        // It needs only one archive, and may never dial the others again. That one names any that are still old.
        if cx.role == Role::Gateway {
            self.other_versions = OtherVersions::default();
        }
    }

    pub fn embargo(&self) -> Option<Embargo> {
        self.embargo
    }

    /// `None` while the disk is at work. Then whether it has the whole roster.
    pub fn is_stored(&self, roster: &Roster) -> Option<bool> {
        self.storage.is_stored(roster)
    }

    pub fn other_versions(&self) -> &OtherVersions {
        &self.other_versions
    }

    /// A peer of our version has sent an addition that must be understood, and that we do not know.
    pub fn on_later_release(&mut self, cx: &Cx, conn: ConnId) {
        if let Some(open) = cx.conns.get(conn) {
            self.other_versions.turn_away(cx, open.peer, cx.config.protocol);
        }
    }

    pub fn on_hello(
        &mut self,
        cx: &mut Cx,
        conn: ConnId,
        version: u32,
        mesh: MeshId,
        heads: Heads,
    ) -> Handled {
        let Some(open) = cx.conns.get(conn) else { return Ok(()) };
        if !self.other_versions.admits(cx, open.peer, version) {
            // The node turns to the lifeline.
            cx.emit(crate::Event::Orders);
            return Err(Refusal::Version);
        }
        if mesh != cx.roster.mesh() {
            return Err(Refusal::OtherMesh);
        }
        self.on_declared(cx, conn, &heads);
        self.exchanges.on_hello(cx, conn, heads);
        cx.tell(News::Greeted(conn));
        Ok(())
    }

    /// Call this first, so that nothing else meets a record's short form.
    pub fn lengthen(&self, roster: &Roster, conn: ConnId, records: &mut [Bytes]) {
        self.exchanges.lengthen(roster, conn, records);
    }

    pub fn on_records(
        &mut self,
        cx: &mut Cx,
        conn: ConnId,
        records: Vec<Bytes>,
        heads: Option<Heads>,
    ) -> Handled {
        let grown = self.exchanges.on_records(cx, conn, records, heads.as_ref(), &self.awaited)?;
        if let Some(heads) = &heads {
            self.on_declared(cx, conn, heads);
        }
        match grown {
            Some(roster) => cx.tell(News::RosterGrew(roster)),
            None if heads.is_some() => self.exchanges.share(cx, conn),
            None => {}
        }
        Ok(())
    }

    pub fn on_removal(&mut self, cx: &mut Cx, record: &[u8], appointments: &[Bytes]) -> Handled {
        self.awaited.on_removal(cx, record, appointments)?;
        self.review_embargo(cx);
        Ok(())
    }

    pub fn on_restatement(&mut self, cx: &mut Cx, conn: ConnId, record: &[u8]) -> Handled {
        self.pulls.on_restatement(cx, conn, record)
    }

    pub fn on_want_past(&mut self, cx: &mut Cx, conn: ConnId, wanted: &[RecordId]) -> Handled {
        if !wanted.is_empty() {
            return pulls::send_past(cx, conn, wanted);
        }
        self.exchanges.on_pulled(cx, conn);
        Ok(())
    }

    /// Whether we have asked on a connection for some of a restatement's past.
    pub fn awaits_past(&self, conn: ConnId) -> bool {
        self.pulls.is_asking(conn)
    }

    pub fn on_past(&mut self, cx: &mut Cx, conn: ConnId, records: &[Bytes]) -> Handled {
        self.pulls.on_past(cx, conn, records)
    }

    /// Sends what [`News::Share`] announced. The envelopes go just ahead of the first usable generation.
    pub fn send(&mut self, cx: &mut Cx, share: Share, envelopes: Vec<Bytes>) {
        self.exchanges.send(cx, share, envelopes);
    }

    /// A connection has taken some of its queue.
    pub fn on_sent(&mut self, cx: &mut Cx, conn: ConnId) {
        self.exchanges.on_sent(cx, conn);
    }

    pub fn on_known_records(&mut self, cx: &mut Cx, conn: ConnId, ids: Vec<RecordId>) -> Handled {
        self.exchanges.on_known_records(cx, conn, ids)
    }

    /// An archive has shown its heads since our start, in a `Hello` or in answer to a challenge.
    pub fn on_fresh_heads(&mut self, cx: &mut Cx, peer: MachineId, heads: Heads) {
        if cx.roster.machine(peer).is_some_and(|machine| machine.role == Role::Archive) {
            self.freshness.add(peer, heads);
            self.recount_quorum(cx);
        }
    }

    /// `cx` has the new roster. The other parts hear of it only after our peers have been sent it.
    pub fn on_roster_grew(&mut self, cx: &mut Cx) {
        self.storage.save_if_due(cx);
        self.awaited.review(cx);
        self.review_embargo(cx);
        // Peers take it that we have what we passed over while full, and will offer it again only afresh.
        let has_room_again = self.was_full && !cx.roster.is_full();
        let was_full = std::mem::replace(&mut self.was_full, cx.roster.is_full());
        for (conn, open) in cx.conns.iter() {
            self.exchanges.share(cx, conn);
            let has_changed = role_of(cx, open.peer) != open.role || has_room_again;
            // A witness is heard out, or a thief could cut it short by sending us any record.
            if has_changed && !open.is_witness {
                // If both are members now, the dialler comes straight back, and starts afresh as one.
                // A gateway's radio may be in the middle of a flood, which would hold that up.
                cx.close(conn, cx.role != Role::Gateway || !was_full);
            }
        }
        self.recount_quorum(cx);
        cx.tell(News::RosterChanged);
        self.pulls.on_roster_grew(cx);
    }

    pub fn on_saved(&mut self, cx: &mut Cx, saved: blindmesh_store::Result<usize>) {
        self.storage.on_saved(cx, saved);
        self.review_embargo(cx);
    }

    pub fn on_closed(&mut self, conn: ConnId) {
        self.exchanges.forget(conn);
        self.pulls.forget(conn);
    }

    /// Tries again to store what the disk refused, and goes on with whatever was held back.
    pub fn tick(&mut self, cx: &mut Cx) {
        self.pulls.advance(cx);
        // No sooner, so that a connection which is about to end begins none.
        self.exchanges.hold_long_groups(cx, !self.awaited.is_empty());
        self.storage.save_if_due(cx);
    }

    /// An archive turns down a batch whose capsule names records that it lacks. On a quick link, a gateway would leave it
    /// for that before any tick had let them go.
    pub fn on_lacked(&mut self, cx: &mut Cx) {
        if cx.role == Role::Gateway {
            self.exchanges.hold_long_groups(cx, !self.awaited.is_empty());
        }
    }

    /// Makes a last try, and blocks. For a clean shutdown.
    pub fn flush(&mut self, cx: &mut Cx) {
        self.storage.save_blocking(cx);
    }

    fn on_declared(&mut self, cx: &mut Cx, conn: ConnId, heads: &Heads) {
        cx.tell(News::Declared { conn, heads: heads.clone() });
        if let Some(open) = cx.conns.get(conn) {
            self.on_fresh_heads(cx, open.peer, heads.clone());
        }
    }

    fn recount_quorum(&mut self, cx: &mut Cx) {
        if cx.role == Role::Gateway {
            return;
        }
        self.freshness.add(cx.me(), cx.roster.heads().clone());
        let was_reached = self.freshness.is_reached();
        if self.freshness.recount(cx.roster) && !was_reached {
            cx.tell(News::QuorumReached);
        }
    }

    fn review_embargo(&mut self, cx: &mut Cx) {
        let flooded = cx.roster.is_flooded().then_some(Embargo::Flooded);
        let awaited = (!self.awaited.is_empty()).then_some(Embargo::Awaited);
        let embargo = flooded.or_else(|| self.storage.embargo(cx.roster)).or(awaited);
        if self.embargo.is_some() && embargo.is_none() {
            cx.tell(News::EmbargoLifted);
        }
        self.embargo = embargo;
        if !self.awaited.is_empty() {
            self.exchanges.hold_long_groups(cx, true);
        }
    }
}
