//! Beginning to follow a long have-list without being sent all of it.
//!
//! The follower picks a *model*: a list that it has, and that the archive's is likely to resemble. It sends a digest for each part
//! of that, and the archive sends only the parts that differ. A node that has no model yet asks two archives for their whole
//! lists, and keeps the rest waiting until one has come.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;

use super::{Follower, HaveList};
use crate::cx::Cx;
use crate::limits::{LIVE_FOR, PARTS_PER_LIST};
use crate::parts::{self, part_of};
use crate::peers::Peer;
use crate::refusal::Handled;
use crate::wire::{Message, PartDigest, ProducerRuns};
use crate::{ConnId, Now, Refusal};

/// With fewer producers than this, a list is simply sent.
const LONG_LIST: usize = 128;
const PRODUCERS_PER_PART: usize = 8;
/// How many whole lists are asked for at once, beside any whose archive is silent.
const WHOLE_AT_ONCE: usize = 2;

#[derive(Default)]
pub(super) struct Beginnings {
    /// The model that each connection's answer will refer to.
    models: BTreeMap<ConnId, Arc<Model>>,
    /// When whole lists were asked for, while others wait for those.
    whole: BTreeMap<ConnId, Now>,
}

struct Model {
    list: HaveList,
    digests: Vec<PartDigest>,
}

impl Model {
    fn of(list: HaveList) -> Arc<Self> {
        let digests =
            part_digests(&list, (list.producer_count() / PRODUCERS_PER_PART).clamp(1, PARTS_PER_LIST));
        Arc::new(Self { list, digests })
    }
}

pub(super) fn part_digests(list: &HaveList, count: usize) -> Vec<PartDigest> {
    let bytes = |entry| minicbor::to_vec(entry).expect("a Vec takes any write");
    let entries = list.iter().map(|entry| (part_of(entry.0.as_bytes(), count), bytes(entry)));
    parts::digests("blindmesh 1 part of a have-list", count, entries)
}

fn is_long(list: &HaveList) -> bool {
    list.producer_count() >= LONG_LIST
}

impl Follower {
    /// Asks for an archive's have-list, now or once there is a model for it.
    pub(super) fn begin_following(&mut self, cx: &mut Cx, conn: ConnId, archive: MachineId) {
        let are_lists_alike = cx.shares.copies().is_none();
        let own = || self.claims.told_list(cx.me()).filter(|list| are_lists_alike && is_long(list));
        if let Some(list) = self.claims.told_list(archive).filter(is_long).or_else(own) {
            return self.follow(cx, conn, Some(Model::of(list)));
        }
        let may_be_long = cx.roster.machines().nth(LONG_LIST).is_some();
        if are_lists_alike && may_be_long && cx.role != Role::Gateway && !cx.is_small_mesh() {
            self.heartbeats.unfollowed.insert(conn);
            self.follow_those_waiting(cx);
        } else {
            self.follow(cx, conn, None);
        }
    }

    pub(super) fn follow_those_waiting(&mut self, cx: &mut Cx) {
        if self.heartbeats.unfollowed.is_empty() {
            return;
        }
        let listed = self.claims.iter().filter(|(_, holder)| holder.heard_at.is_some());
        if let Some((_, holder)) = listed.max_by_key(|(_, holder)| (is_long(&holder.list), holder.heard_at)) {
            let model = is_long(&holder.list).then(|| Model::of(holder.list.clone()));
            while let Some(&conn) = self.heartbeats.unfollowed.first() {
                self.follow(cx, conn, model.clone());
            }
            return self.beginnings.whole.clear();
        }
        // Their silence is our own doing.
        for open in self.heartbeats.unfollowed.iter().filter_map(|&conn| cx.conns.get(conn)) {
            self.claims.excuse(open.peer, cx.now + LIVE_FOR / 2, false);
        }
        self.beginnings.whole.retain(|&conn, asked_at| {
            cx.conns
                .get(conn)
                .is_some_and(|open| !cx.is_due(open.heard_at.max(*asked_at) + open.first_word_time()))
        });
        while self.beginnings.whole.len() < WHOLE_AT_ONCE
            && let Some(&conn) = self.heartbeats.unfollowed.first()
        {
            self.beginnings.whole.insert(conn, cx.now);
            self.follow(cx, conn, None);
        }
    }

    fn follow(&mut self, cx: &mut Cx, conn: ConnId, model: Option<Arc<Model>>) {
        let has_waited = self.heartbeats.unfollowed.remove(&conn);
        let Some(open) = cx.conns.get(conn) else { return };
        match model {
            Some(model) => {
                cx.send(conn, &Message::FollowLike(model.digests.clone()));
                self.beginnings.models.insert(conn, model);
            }
            None => {
                cx.send(conn, &Message::Follow(self.claims.told_list(open.peer).map(|list| list.digest())))
            }
        }
        // Otherwise its `Hello` is yet to come, and brings the first ping.
        if has_waited && open.their_heads.is_some() {
            self.heartbeats.ping(cx, conn);
        }
    }

    /// An archive's list has the `same` parts as our model, and otherwise begins with these changes.
    pub fn on_have_like(
        &mut self,
        cx: &mut Cx,
        archive: Peer,
        same: &[u32],
        changes: Vec<ProducerRuns>,
    ) -> Handled {
        let model = self.beginnings.models.remove(&archive.conn).ok_or(Refusal::Unexpected)?;
        let same = BTreeSet::from_iter(same.iter().map(|&part| part as usize));
        let alike =
            model.list.producers().filter(|&it| same.contains(&part_of(it.as_bytes(), model.digests.len())));
        let whole = alike.map(|producer| model.list.entry(producer)).chain(changes).collect();
        self.take_claims(cx, archive.id, whole, true);
        Ok(())
    }
}

impl Beginnings {
    pub fn on_closed(&mut self, conn: ConnId) {
        self.models.remove(&conn);
        self.whole.remove(&conn);
    }
}
