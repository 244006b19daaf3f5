//! What a read needs in order to learn whether this node is up to date, and to get there.
//!
//! The follower fetches in its own time, if at all. A read cannot wait for that. It learns from a roll call
//! the runs of the producers that matter to it, and then asks for the
//! [`Batches`](crate::Query::Batches) that this node does not list.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use blindmesh_seal::{Batch, BatchRef, MachineId, Note};
use blindmesh_store::{Bodies, Run, Shelf};

use super::Side;
use crate::follower::{can_meet, follows};
use crate::query::Queries;
use crate::wire::RewrapReport;
use crate::{Engine, Fault, Gathered, Now, Query, QueryId};

/// With any of these, what an archive puts off may never come.
const UNREADABLE: [Fault; 4] =
    [Fault::ColdStoreDown, Fault::DiskFailed, Fault::DiskErrors, Fault::StoreStuck];

/// Whether an archive can be asked anything now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    /// It can, and it sends us its have-list, so [`Engine::claimed`] is current after any reply about runs.
    Followed,
    /// It can, directly or through another archive, but its runs have to be asked for.
    Unfollowed,
    /// We cannot dial it, though it has an address. Another archive may still reach it.
    Detour,
    /// Not yet: this node has only just started, or the connection has only just ended.
    Expected,
    /// The same, and no archive that we hear can reach it either.
    Unheard,
    /// It is dark, and dials to it hang.
    Silent,
    /// It is dark, and there is nothing to wait for; or it has failed our audits.
    Gone,
}

impl Reach {
    /// Whether a query can be put to it now.
    pub fn can_be_asked(self) -> bool {
        matches!(self, Self::Followed | Self::Unfollowed | Self::Detour)
    }
}

/// Why a batch that an archive sent was not listed.
#[derive(Debug, thiserror::Error)]
pub enum Unlisted {
    /// Its producer has gone beyond the bounds on forks, or on suspect bytes.
    #[error("their producer has gone beyond its bounds")]
    Declined,
    /// The fault is this machine's.
    #[error(transparent)]
    Store(#[from] blindmesh_store::Error),
}

impl Engine {
    /// The archives to ask about a batch, or about anything, best first.
    pub fn sources(&mut self, now: Now, batch: Option<&BatchRef>) -> Vec<MachineId> {
        self.now = now;
        self.queries.sources(cx!(self), &self.follower, batch)
    }

    /// The archives that are said to hold a batch.
    pub fn claimers(&self, batch: &BatchRef) -> Vec<MachineId> {
        let archives = self.roster.archives().map(|archive| archive.id);
        archives.filter(|&archive| self.follower.claims().covers(archive, batch)).collect()
    }

    /// The archives that have fallen silent since this laptop asked them something, each with how overdue it is.
    pub fn silences(&mut self, now: Now) -> BTreeMap<MachineId, Duration> {
        self.now = now;
        self.queries.silences(cx!(self))
    }

    /// Asks an archive, through another if need be. [`Action::Reply`](crate::Action::Reply) always follows.
    pub fn ask(&mut self, now: Now, archive: MachineId, query: Query) -> QueryId {
        self.begin_activity(now);
        self.queries.ask(cx!(self), &self.follower, archive, query)
    }

    /// How many bytes have come over the connection that an archive's replies take.
    pub fn received_from(&mut self, archive: MachineId) -> u64 {
        let conn = self
            .conns
            .to_archive(archive)
            .or_else(|| self.queries.go_between(cx!(self), &self.follower, archive));
        conn.and_then(|conn| self.conns.get(conn)).map_or(0, |open| open.received_bytes)
    }

    /// Stores envelopes that this machine made or was handed, and sends the new ones to the archives.
    /// After an error they are sent all the same, and wait in memory until the store takes them.
    pub fn add_notes(&mut self, now: Now, notes: &[Note]) -> blindmesh_store::Result<()> {
        self.now = now;
        match &mut self.side {
            Side::Analyst { keys, .. } | Side::Archive { keys, .. } => keys.add_notes(cx!(self), notes),
            Side::Gateway { .. } => Ok(()),
        }
    }

    /// Sends rewraps to one archive, which passes them on. An analyst keeps none.
    pub fn send_rewraps(&mut self, archive: MachineId, rewraps: &[Note]) {
        self.side.with_keys(|it| it.send_rewraps(cx!(self), archive, rewraps));
    }

    /// The same for what it has sealed to guests.
    pub fn send_handouts(&mut self, archive: MachineId, handouts: &[blindmesh_seal::Handout]) {
        self.side.with_keys(|it| it.send_handouts(cx!(self), archive, handouts));
    }

    /// Changes whenever the envelopes here do.
    pub fn envelopes_digest(&mut self) -> [u8; 32] {
        self.side.with_keys(|it| it.envelopes_digest())
    }

    /// How many archives have every record and envelope that this node has, durably, and no others.
    pub fn archives_with_our_keys(&mut self) -> usize {
        self.side.with_keys(|it| it.archives_in_step(cx!(self)))
    }

    /// How the rewrap stands on each connected archive that has the same roster as this node.
    pub fn rewrap_reports(&mut self) -> Vec<(MachineId, RewrapReport)> {
        self.side.with_keys(|it| it.rewrap_reports(cx!(self)))
    }

    /// How each archive can be asked now.
    pub fn reach(&mut self, now: Now) -> Vec<(MachineId, Reach)> {
        self.now = now;
        self.follower.refresh_liveness(cx!(self));
        let archives: Vec<_> = self.roster.archives().map(|archive| archive.id).collect();
        archives.into_iter().map(|archive| (archive, self.reach_of(archive))).collect()
    }

    fn reach_of(&mut self, archive: MachineId) -> Reach {
        let (is_follower, can_meet) = (follows(cx!(self)), can_meet(cx!(self), archive));
        let Some(holder) = self.follower.claims().get(archive).filter(|holder| holder.is_believed()) else {
            return Reach::Gone;
        };
        if let Some(open) = self.conns.to_archive(archive).and_then(|conn| self.conns.get(conn)) {
            // Until its roster has arrived, we would not know of all the producers that it has.
            return match &open.their_heads {
                Some(heads) if self.roster.knows(heads) && is_follower => Reach::Followed,
                Some(heads) if self.roster.knows(heads) => Reach::Unfollowed,
                _ => Reach::Expected,
            };
        }
        let is_dialled = can_meet && !self.dialler.has_failed(archive, Now::ZERO);
        // A dial that hangs is not waited for once its archive has answered through another.
        let is_awaited =
            is_dialled && !holder.is_dark(self.now) && !self.follower.has_heard_through_another(archive);
        match (is_dialled, Queries::has_go_between(cx!(self), &self.follower, archive)) {
            (_, true) if is_awaited => Reach::Expected,
            (_, false) if is_awaited => Reach::Unheard,
            (_, true) if can_meet => Reach::Detour,
            (_, true) => Reach::Unfollowed,
            (true, false) => Reach::Silent,
            (false, false) => Reach::Gone,
        }
    }

    /// Whether dials are slow, but are getting through.
    pub fn is_connecting(&self, now: Now) -> bool {
        self.dialler.is_getting_through(now)
    }

    /// How long this node's own line has lately taken for a round trip.
    pub fn line_delay(&self, now: Now) -> Duration {
        self.conns.line_delay.get(now)
    }

    /// Whether an archive claims a batch, and has told us that nothing is wrong with its disk or its bucket.
    pub fn holds_soundly(&self, archive: MachineId, batch: &BatchRef) -> bool {
        let claims = self.follower.claims();
        let is_sound = claims.get(archive).is_some_and(|it| {
            it.free_bytes.is_some() && !it.faults.iter().any(|fault| UNREADABLE.contains(&fault))
        });
        is_sound && claims.counts(archive) && claims.covers(archive, batch)
    }

    /// The runs of a producer that an archive itself last told us of, however long ago.
    pub fn claimed(&self, archive: MachineId, producer: MachineId) -> &[Run] {
        self.follower.claims().get(archive).map_or(&[], |holder| holder.first_hand(producer))
    }

    /// The runs of a producer that we do not list, each with the archives that have themselves told us of it.
    pub fn unlisted_claims(&self, producer: MachineId) -> Vec<(Run, Vec<MachineId>)> {
        let mut claimers = BTreeMap::<Run, Vec<MachineId>>::new();
        for (archive, holder) in self.follower.claims().iter().filter(|(_, holder)| holder.is_believed()) {
            holder
                .first_hand(producer)
                .iter()
                .for_each(|&run| claimers.entry(run).or_default().push(archive));
        }
        claimers.retain(|run, _| self.last_unlisted(producer, run).is_some());
        Vec::from_iter(claimers)
    }

    /// The last positions of a claimed run whose batches we do not list. `None` if we list it all.
    pub fn last_unlisted(&self, producer: MachineId, run: &Run) -> Option<Range<u64>> {
        let parts = self.store.cover(Shelf::Listed, producer, run).unwrap_or_default();
        let end = parts.last().map_or(run.end, |(_, positions)| positions.start);
        if end <= run.start {
            return None;
        }
        let ours = self.store.runs(Shelf::Listed, producer).iter().filter(|our| our.start < end);
        let start = match ours.map(|our| our.end).max().unwrap_or(0) {
            listed_end if listed_end < end => listed_end,
            // We have the other side of a fork there. Each step back doubles, until the chains meet.
            _ => end.saturating_sub((run.end - end).max(1)),
        };
        Some(start.max(run.start)..end)
    }

    /// The machines that are out, and of whose suspect data no more is taken.
    pub fn capped_producers(&mut self) -> Vec<MachineId> {
        self.follower.capped_producers(cx!(self))
    }

    /// Lists a batch without its bodies. Its signature must have been checked.
    pub fn list_batch(&mut self, now: Now, batch: &Batch) -> Result<(), Unlisted> {
        self.now = now;
        if self.store.contains(Shelf::Listed, &batch.reference()) {
            return Ok(());
        }
        // A disk with no room is left to say so itself.
        let cost = self.admit(batch, false);
        if cost.is_none() && cx!(self).has_room() {
            return Err(Unlisted::Declined);
        }
        self.store.put(batch, Bodies::Absent)?;
        self.follower.pay(batch.producer(), cost.unwrap_or_default());
        cx!(self).commit_soon();
        Ok(())
    }

    /// A place for the bodies of a listed batch, which the caller is to fetch itself.
    pub fn gather(&mut self, batch: &Batch) -> Result<Gathered, blindmesh_store::Error> {
        self.admit(batch, false).ok_or(blindmesh_store::Error::Full)?;
        Gathered::new(&mut self.store, batch)
    }

    /// Stores those bodies.
    pub fn hold(&mut self, now: Now, batch: &Batch, bodies: Bodies) -> Result<(), blindmesh_store::Error> {
        self.now = now;
        self.store.put(batch, bodies)?;
        cx!(self).commit_soon();
        Ok(())
    }
}
