//! Telling followers which archives we cannot reach. They then ask those for themselves, and go round us to them no more.

use std::collections::BTreeSet;

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;

use super::unheard_archives;
use crate::cx::Cx;
use crate::limits::{HEARTBEAT, heartbeat_among};
use crate::wire::Message;
use crate::{ConnId, Now};

#[derive(Default)]
pub(super) struct DarkArchives {
    /// As our followers last heard them.
    unreachable: BTreeSet<MachineId>,
    /// Those that we have reached again since the last round, of which only some followers have heard.
    found: BTreeSet<MachineId>,
    /// A loss is not worth a packet to every follower before this.
    next_outcry: Now,
}

impl DarkArchives {
    /// Brings a new follower up to date.
    pub fn share(&self, cx: &mut Cx, conn: ConnId) {
        cx.send(conn, &Message::Unreachable(self.unreachable.iter().copied().collect()));
    }

    /// Analysts pass their queries to an archive through us, so they are told at once that we can reach it.
    /// Many archives wait for the next round: when all of them meet at once, each meeting would be told to each.
    pub fn on_opened(&mut self, cx: &mut Cx, archive: MachineId, followers: &[ConnId]) {
        if !self.unreachable.remove(&archive) {
            return;
        }
        let mut followers = followers.to_vec();
        if !cx.is_small_mesh() {
            followers.retain(|&conn| cx.conns.peer(conn).is_some_and(|peer| peer.role == Role::Analyst));
            self.found.insert(archive);
        }
        self.tell_reach(cx, &followers, Vec::new(), vec![archive]);
    }

    fn tell_reach(&mut self, cx: &mut Cx, followers: &[ConnId], lost: Vec<MachineId>, found: Vec<MachineId>) {
        if lost.is_empty() && found.is_empty() {
            return;
        }
        if cx.is_small_mesh() {
            return cx.send_all(followers, &Message::Unreachable(self.unreachable.iter().copied().collect()));
        }
        let period = heartbeat_among(cx.roster.archives().len());
        // An overloaded archive loses connections all the time. If it told hundreds of each, it would overload them too.
        let is_outcry = !lost.is_empty() && cx.now >= self.next_outcry;
        if is_outcry {
            self.next_outcry = cx.now + period.saturating_sub(2 * HEARTBEAT);
        }
        // Among many, whom we have found can wait, if the follower has an address and so meets that archive itself.
        let is_urgent = |conn: &ConnId| {
            let peer = cx.conns.peer(*conn).and_then(|peer| cx.roster.member(peer.id));
            is_outcry || peer.is_none_or(|peer| peer.address.is_none()) || period == HEARTBEAT
        };
        let (urgent, others): (Vec<_>, Vec<_>) = followers.iter().copied().partition(is_urgent);
        let message = Message::Reach { lost, found };
        cx.send_all(&urgent, &message);
        cx.send_unhurried(&others, &message);
    }

    /// Tells what has changed since the last round.
    pub fn announce(&mut self, cx: &mut Cx, followers: &[ConnId]) {
        let before = std::mem::replace(&mut self.unreachable, BTreeSet::from_iter(unheard_archives(cx)));
        let found = &(&before | &std::mem::take(&mut self.found)) - &self.unreachable;
        self.tell_reach(cx, followers, Vec::from_iter(&self.unreachable - &before), Vec::from_iter(found));
    }
}
