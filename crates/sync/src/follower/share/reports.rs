//! What archives tell each other, and laptops, of their room. In a mesh that has no use for it, nothing is said.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindmesh_roster::{Role, Roster};
use blindmesh_seal::MachineId;
use rangemap::RangeSet;

use super::memory::{DAY, Memory};
use crate::cx::Cx;
use crate::follower::{Claims, WRITES};
use crate::limits::{COPIES, UNFIT_STRETCHES};
use crate::peers::affinity;
use crate::wire::{Fill, Fullness, Message};
use crate::{ConnId, Now};

/// An archive is open until only one part in this many of its room is left.
const KEPT_FREE: u64 = 20;
/// Growth is told once it comes to one part in this many of what is used, and no more often than this.
const WORTH_TELLING: u64 = 100;
const LEAST_PAUSE: Duration = Duration::from_secs(5);

/// One producer's positions that are too large for each archive.
pub(super) type Unfit = BTreeMap<MachineId, RangeSet<u64>>;

#[derive(Default)]
pub(crate) struct Reports {
    /// The latest of each archive. Our own is always current.
    fills: BTreeMap<MachineId, Fill>,
    /// Our own as it was last told, and when.
    told: Option<(Fill, Now)>,
    /// The archives and laptops that follow us.
    followers: BTreeSet<ConnId>,
}

/// Whether any archive may come to lack something by design.
pub(super) fn are_of_use(roster: &Roster) -> bool {
    roster.copies().is_some()
        || roster.archives().any(|it| it.offer != Default::default() || roster.is_draining(it.id))
}

impl Reports {
    pub fn of(&self, archive: MachineId) -> Option<&Fill> {
        self.fills.get(&archive)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (MachineId, &Fill)> {
        self.fills.iter().map(|(&archive, fill)| (archive, fill))
    }

    pub(super) fn unfit_by_producer(&self) -> BTreeMap<MachineId, Unfit> {
        let mut all = BTreeMap::<_, Unfit>::new();
        for (archive, fill) in self.iter() {
            for (producer, positions) in fill.unfit.iter().filter(|(_, positions)| !positions.is_empty()) {
                all.entry(*producer).or_default().entry(archive).or_default().insert(positions.clone());
            }
        }
        all
    }

    pub fn on_follow(&mut self, cx: &mut Cx, claims: &Claims, conn: ConnId) {
        self.followers.insert(conn);
        self.fills.keys().for_each(|&archive| self.send(cx, claims, &[conn], archive));
    }

    /// Another's word for an archive counts only while we cannot hear that archive itself.
    pub fn on_fill(
        &mut self,
        cx: &mut Cx,
        claims: &Claims,
        sender: MachineId,
        of: Option<MachineId>,
        mut fill: Fill,
    ) {
        let archive = of.unwrap_or(sender);
        let is_needless_hearsay =
            of.is_some() && (listens(cx, archive) || cx.conns.to_archive(archive).is_some());
        if archive == cx.me() || claims.get(archive).is_none() || is_needless_hearsay {
            return;
        }
        let notices = &mut fill.notices;
        for named in [&mut notices.redeclared, &mut notices.newcomers, &mut notices.overslept] {
            let archives = BTreeSet::from_iter(named.iter().copied().filter(|&id| claims.get(id).is_some()));
            *named = Vec::from_iter(archives);
        }
        let before = self.fills.insert(archive, fill);
        if of.is_none() && cx.role == Role::Archive && before.as_ref() != self.of(archive) {
            self.send(cx, claims, &Vec::from_iter(self.followers.iter().copied()), archive);
        }
    }

    /// Holds this archive to the room that it has declared, and tells its followers of any news.
    pub(super) fn tell_ours(&mut self, cx: &mut Cx, claims: &Claims, memory: &mut Memory) {
        self.followers.retain(|&conn| cx.conns.get(conn).is_some());
        if self.told.is_none() && !are_of_use(cx.roster) {
            return;
        }
        let room = cx.roster.member(cx.me()).and_then(|it| it.offer.room).map(u64::from);
        let used_bytes = cx.store.writable(WRITES).set_quota(room);
        let by_producer = too_large(cx).into_iter();
        let mut unfit = Vec::from_iter(
            by_producer.flat_map(|(producer, all)| all.into_iter().map(move |it| (producer, it))),
        );
        // An object that is larger than all we have says more of itself than of our room.
        let is_cramped =
            cx.store.unfit().any(|(_, bytes)| bytes <= used_bytes && !cx.store.is_within_quota(bytes));
        let fullness = match room {
            _ if !cx.has_room() => Fullness::Brimful,
            Some(room) if used_bytes >= room - room / KEPT_FREE => Fullness::Full,
            _ if is_cramped || unfit.len() > UNFIT_STRETCHES => Fullness::Full,
            _ => Fullness::Open,
        };
        unfit.truncate(UNFIT_STRETCHES);
        let (bytes_a_day, copies, notices) = (memory.growth(used_bytes), memory.copies(), memory.notices(cx));
        let fill = Fill {
            used_bytes,
            fullness,
            bytes_a_day,
            copies,
            notices,
            is_partial: super::is_partial(cx),
            unfit,
        };
        self.fills.insert(cx.me(), fill.clone());
        if self.told.as_ref().is_none_or(|(told, at)| is_news(&fill, told, cx.now - *at)) {
            self.told = Some((fill, cx.now));
            self.send(cx, claims, &Vec::from_iter(self.followers.iter().copied()), cx.me());
        }
    }

    /// Sends our own report. That of an archive which cannot be dialled is passed on by a few that can, to those that cannot.
    fn send(&self, cx: &mut Cx, claims: &Claims, conns: &[ConnId], archive: MachineId) {
        let Some(fill) = self.of(archive) else { return };
        if archive == cx.me() {
            return cx.send_all(conns, &Message::Fill(fill.clone().into(), None));
        }
        if listens(cx, archive) || cx.conns.to_archive(archive).is_none() {
            return;
        }
        let is_ahead = |id| listens(cx, id) && affinity(archive, id) < affinity(archive, cx.me());
        if claims.iter().filter(|&(id, it)| it.counts() && is_ahead(id)).count() < COPIES {
            let cannot_hear = |conn: &ConnId| cx.conns.get(*conn).is_some_and(|open| !listens(cx, open.peer));
            let conns = Vec::from_iter(conns.iter().copied().filter(cannot_hear));
            cx.send_all(&conns, &Message::Fill(fill.clone().into(), Some(archive)));
        }
    }
}

/// An object that exceeds the room which is left is no part of our share. We say so, and the next in line takes it.
pub(super) fn too_large(cx: &Cx) -> BTreeMap<MachineId, RangeSet<u64>> {
    let mut positions = BTreeMap::<_, RangeSet<u64>>::new();
    for (batch, _) in cx.store.unfit().filter(|&(_, bytes)| !cx.store.is_within_quota(bytes)) {
        positions.entry(batch.producer).or_default().insert(batch.positions());
    }
    positions
}

fn listens(cx: &Cx, machine: MachineId) -> bool {
    cx.shares.archive(machine).is_some_and(|it| it.listens)
}

fn is_news(fill: &Fill, told: &Fill, age: Duration) -> bool {
    let has_grown = fill.used_bytes.abs_diff(told.used_bytes) > told.used_bytes / WORTH_TELLING;
    let has_changed_pace = fill.bytes_a_day.abs_diff(told.bytes_a_day) > told.bytes_a_day / 2;
    (fill.fullness, fill.copies, fill.is_partial, &fill.notices, &fill.unfit)
        != (told.fullness, told.copies, told.is_partial, &told.notices, &told.unfit)
        || (has_grown || has_changed_pace) && age >= LEAST_PAUSE
        || age >= DAY
}
