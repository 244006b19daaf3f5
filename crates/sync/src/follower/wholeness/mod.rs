//! Whether this archive holds all that it answers for, so that "I have nothing newer" means something.
//!
//! A replicated object has three signers. Two may lose their disks, or be removed, but one stays and keeps it. An archive
//! answers for what it signed for itself, and for what removed archives did. If it has proof that it holds both, it is
//! *whole*. With proof of the first alone it is *doubting*, and with none it is *partial*, as after every start.
//!
//! So an object is on every whole archive, if a signer has been removed; and otherwise on one of any three that are at
//! least doubting. Either way a reader finds it, if fewer than three archives are dark or not whole.
//!
//! An archive becomes whole by fetching lists from others, each given since its start and in knowledge of every removal:
//!
//! 1. From all the others. One of them has kept the object. Those that are partial must have been so at one time, or
//!    two could have handed it to and fro.
//! 2. From all but one, if each of those is whole. Any of them has what removed archives signed for, and of our two
//!    fellow signers of anything else, one is among them.
//! 3. If it was whole until some were removed: from so many that are at least doubting, that the rest and those removed
//!    are fewer than three. Then one signer is among them.
//!
//! No lost connection and no timeout stands in for that. Nor does a clean stop: the folder may have run elsewhere since.

#[cfg(test)]
mod model;
mod round;
mod sources;

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_roster::{Role, Roster};
use blindmesh_seal::{Heads, MachineId};
use blindmesh_store::{Run, Shelf, Store, WriteNumber};
use rangemap::RangeSet;

pub(super) use self::round::Rounds;
use self::sources::Sources;
use super::need::Ours;
use super::{Follower, Snapshot};
use crate::Now;
use crate::cx::Cx;
use crate::limits::{COPIES, UNKEYED_RUNS};
use crate::wire::Lacked;
use crate::wire::{Footing, Message};

#[derive(Default)]
pub(super) struct Wholeness {
    /// Whether we hold all that we ever signed for.
    has_own: bool,
    /// What has been fetched since we last lacked that, or an archive was removed.
    sources: Sources,
    /// If we had our own until rot took something: what we held of its producer at each rot since. To have that again will do.
    before_rot: BTreeSet<(MachineId, Run)>,
    /// A list that was asked for before this may be older than what we have lost.
    lost_at: Now,
    /// What was fetched counts only once it is on the disk.
    fetched_through: Option<WriteNumber>,
    /// The archives that were out of the mesh when we last looked.
    removed: BTreeSet<MachineId>,
    /// How many have gone since we were last whole.
    unsettled: usize,
}

impl Footing {
    /// Lets a signed heartbeat tell the footing, so that an archive which passes it on cannot change that.
    pub(super) fn stamp(self, digest: [u8; 32]) -> [u8; 32] {
        match self {
            Self::Indexing => blake3::derive_key("blindmesh 1 have-list, indexing", &digest),
            Self::Partial => digest,
            Self::Doubting => blake3::derive_key("blindmesh 1 have-list, doubting", &digest),
            Self::Whole => blake3::derive_key("blindmesh 1 have-list, whole", &digest),
        }
    }
}

impl Wholeness {
    /// Whether there is nothing left to prove, as of the last tick.
    fn is_settled(&self) -> bool {
        self.has_own && self.unsettled == 0
    }

    fn newly_removed(&self, roster: &Roster) -> usize {
        roster.lost_archives().filter(|archive| !self.removed.contains(archive)).count()
    }

    /// After a removal, any proof begins again.
    fn note_removals(&mut self, roster: &Roster) {
        let count = self.newly_removed(roster);
        if count > 0 {
            self.unsettled += count;
            self.begin_again();
        }
        self.removed = roster.lost_archives().collect();
    }

    fn begin_again(&mut self) {
        (self.sources, self.fetched_through) = Default::default();
    }

    /// We no longer hold all of these runs of a producer.
    pub fn on_rot(&mut self, cx: &mut Cx, producer: MachineId, held: &[Run]) {
        if self.has_own || !self.before_rot.is_empty() {
            self.before_rot.extend(held.iter().map(|&run| (producer, run)));
        }
        self.on_loss(cx);
    }

    fn on_loss(&mut self, cx: &mut Cx) {
        if cx.role == Role::Archive {
            cx.send_all(&cx.conns.archive_ids(), &Message::Refilling);
        }
        (self.has_own, self.lost_at) = (false, cx.now);
        self.begin_again();
    }

    /// Whether this is an archive that may lack something that it signed for.
    pub fn lacks_own(&self, cx: &Cx) -> bool {
        cx.role == Role::Archive && !self.has_own
    }

    /// The three rules.
    fn has_proof(&self, cx: &Cx) -> bool {
        let short_of = |footing| self.sources.short_of(cx, footing);
        let others = cx.roster.archives().len().saturating_sub(1);
        short_of(Footing::Partial) == 0
            || short_of(Footing::Whole) == 1 && others > 1
            || self.has_own && short_of(Footing::Doubting) + self.unsettled < COPIES
    }

    fn is_mended(&self, cx: &Cx) -> bool {
        !self.before_rot.is_empty()
            && self.before_rot.iter().all(|&(producer, run)| Ours::of(cx, producer).has_all(&[run]))
    }
}

impl Follower {
    /// Whether a reader may take our word that we have nothing newer.
    pub fn is_whole(&self, roster: &Roster, store: &Store) -> bool {
        self.footing(roster, store) == Footing::Whole && self.is_caught_up(store)
    }

    /// Whether we have yet to fetch what some archive claimed when we first heard it.
    pub fn is_refilling(&self) -> bool {
        let Wholeness { has_own, before_rot, sources, .. } = &self.wholeness;
        !has_own && before_rot.is_empty() && sources.is_any_unfetched()
    }

    /// Whether the archives in reach may have something replicated that we lack, so that a gateway must not go by our list alone.
    pub(super) fn is_behind(&self, cx: &Cx) -> bool {
        let is_unfetched = |archive| !self.wholeness.sources.has_fetched_from(archive, Footing::Partial);
        !self.is_caught_up(&cx.store)
            || self.wholeness.lacks_own(cx) && cx.conns.archives().any(|(_, open)| is_unfetched(open.peer))
    }

    /// Positions that we may have signed for and do not hold, whole or not: those that we once held, and those that others
    /// claim and an allowance keeps out. No proof of being whole covers them, so readers are told.
    pub fn known_lacks(&self, cx: &Cx) -> Vec<Lacked> {
        // What has been read again is claimed only after a commit, which a failed disk never makes.
        let claimed = |producer| match self.unclaimed.contains(&producer) {
            true => cx.store.runs(Shelf::Held, producer),
            false => self.claims.runs(cx.me(), producer),
        };
        let (snapshot, mut lacks) =
            (Snapshot::of(cx, &self.claims, &self.lost), cx.store.once_held_beyond(claimed));
        lacks.retain(|(producer, gone)| !snapshot.is_given_up(*producer, gone));
        let mut declined = BTreeMap::<_, RangeSet<u64>>::new();
        for ((producer, archive), runs) in self.allowances.kept_out(cx, &self.claims) {
            if !self.claims.is_discounted(archive) {
                declined.entry(producer).or_default().extend(Ours::of(cx, producer).gaps(&runs));
            }
        }
        for (producer, gaps) in declined {
            lacks.extend(gaps.into_iter().map(|gap| (producer, gap.into())));
        }
        lacks.truncate(UNKEYED_RUNS);
        lacks
    }

    /// The archives without which we cannot become whole, and which are dark or hand nothing over.
    pub fn dark_sources(&self, cx: &Cx) -> Vec<MachineId> {
        if cx.role != Role::Archive || self.wholeness.is_settled() {
            return Vec::new();
        }
        let dark = self.claims.iter().filter(|(_, holder)| holder.is_dark(cx.now) || holder.is_discounted);
        dark.map(|(id, _)| id)
            .filter(|&id| !self.wholeness.sources.has_fetched_from(id, Footing::Partial))
            .collect()
    }

    pub fn footing(&self, roster: &Roster, store: &Store) -> Footing {
        if store.is_indexing() {
            Footing::Indexing
        } else if !self.wholeness.has_own {
            Footing::Partial
        } else if self.wholeness.unsettled + self.wholeness.newly_removed(roster) > 0 {
            Footing::Doubting
        } else {
            Footing::Whole
        }
    }

    /// Unlike rot, that does not tell us what we may have lost. So only the others' lists can end it.
    pub fn on_absence(&mut self, cx: &mut Cx) {
        self.wholeness.before_rot.clear();
        self.wholeness.on_loss(cx);
        self.ping_all(cx);
    }

    pub(super) fn become_whole(&mut self, cx: &Cx) {
        let removed = cx.roster.lost_archives().collect();
        self.wholeness = Wholeness { has_own: true, removed, ..Wholeness::default() };
    }

    /// The same as [`aim_at`](Self::aim_at). With `is_fresh`, this is the first that we hear of the archive's being on this footing.
    pub(super) fn hear_source(
        &mut self,
        cx: &mut Cx,
        archive: MachineId,
        asked_at: Now,
        (footing, is_fresh): (Footing, bool),
        heads: &Heads,
    ) {
        let mut to_ask = Vec::new();
        if self.wholeness.lacks_own(cx) && footing == Footing::Partial {
            let sources = &mut self.wholeness.sources;
            to_ask.extend(is_fresh.then(|| sources.suspect(archive, cx.now)).into_iter().flatten());
            to_ask.extend(sources.is_too_early(archive, asked_at).then_some(archive));
        }
        if !to_ask.contains(&archive) {
            self.aim_at(cx, archive, asked_at, footing, heads);
        }
        for other in to_ask {
            match cx.conns.to_archive(other) {
                Some(conn) => self.ping(cx, conn),
                None => self.probes.hurry(other),
            }
        }
    }

    /// An archive's heartbeat has come, behind its list.
    pub(super) fn aim_at(
        &mut self,
        cx: &Cx,
        archive: MachineId,
        asked_at: Now,
        footing: Footing,
        heads: &Heads,
    ) {
        if cx.role != Role::Archive || footing == Footing::Indexing {
            return;
        }
        let Some(list) = self.claims.list_of(archive) else { return };
        let is_proof = !self.wholeness.is_settled() && asked_at >= self.wholeness.lost_at;
        let proof = is_proof.then_some(&mut self.wholeness.sources);
        for sources in proof.into_iter().chain(self.rounds.sources_for(asked_at)) {
            sources.aim_at(cx, archive, list, footing, heads);
        }
    }

    pub fn tick_wholeness(&mut self, cx: &mut Cx) {
        if cx.role != Role::Archive {
            return;
        }
        self.wholeness.note_removals(cx.roster);
        self.claims.is_ours_missing = !self.wholeness.is_settled();
        if self.wholeness.is_settled() || cx.store.is_indexing() {
            return;
        }
        self.ask_those_with_news(cx);
        let mut sources = std::mem::take(&mut self.wholeness.sources);
        sources.check(cx, self);
        self.wholeness.sources = sources;
        let has_proof = self.wholeness.has_proof(cx);
        // Until the roster is fresh, we do not know which archives there are.
        if !cx.has_quorum
            || cx.roster.member(cx.me()).is_none()
            || !has_proof && !self.wholeness.is_mended(cx)
        {
            self.wholeness.fetched_through = None;
        } else if *self.wholeness.fetched_through.get_or_insert(cx.store.written()) > cx.store.durable() {
            cx.commit_now();
        } else if has_proof {
            self.become_whole(cx);
        } else {
            // To have mended rot says nothing of what removed archives held.
            self.wholeness.before_rot.clear();
            (self.wholeness.has_own, self.wholeness.fetched_through) = (true, None);
        }
    }

    /// A heartbeat counts only from an archive that knows of every removal. So each is asked as soon as it does.
    fn ask_those_with_news(&mut self, cx: &mut Cx) {
        if self.wholeness.unsettled == 0 {
            return;
        }
        for (conn, open) in cx.conns.archives() {
            if open
                .their_heads
                .as_ref()
                .is_some_and(|heads| self.wholeness.sources.note_heads(open.peer, heads))
            {
                self.ping(cx, conn);
            }
        }
    }
}
