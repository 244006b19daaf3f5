//! What operators are shown of shares: room, shortages, when the mesh will be full, and what looks like an attack.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_seal::{LOSS_LOG, MachineId};
use blindmesh_store::Run;
use rangemap::RangeSet;

use super::memory::BRAKED_COPIES;
use super::reports::are_of_use;
use super::{Share, stretches};
use crate::chores::Slice;
use crate::cx::Cx;
use crate::follower::findings::Findings;
use crate::follower::{Claims, HaveList};
use crate::limits::COPIES;
use crate::wire::{Fill, Fullness, Notices};
use crate::{ArchiveShare, SharesStatus};

/// An object takes at least the bytes of its id.
const LEAST_OBJECT_BYTES: u64 = 32;
/// An archive takes a batch while it has any room left, so it can exceed its room by the largest that is not measured first.
const OVERSHOOT_BYTES: u64 = 16 << 20;

/// They rest on the number of copies that is aimed at, and on what [`Share::count_short`] asks of each archive.
pub(super) type Shortages = Findings<Shortage, (usize, Vec<(MachineId, [bool; 4])>)>;

/// How many of a producer's objects have fewer copies than they are repaired to: in all, and among those of some archives.
#[derive(Default)]
pub(super) struct Shortage {
    objects: u64,
    by_holder: Vec<(MachineId, u64)>,
}

impl Share {
    fn live_fills<'a>(&'a self, claims: &'a Claims) -> impl Iterator<Item = (MachineId, &'a Fill)> {
        self.reports.iter().filter(|&(archive, _)| claims.counts(archive))
    }

    /// All that any live archive has given notice of. So a thief's archives can hide nothing, however many they are.
    pub fn notices(&self, claims: &Claims) -> Notices {
        let all = || self.live_fills(claims).map(|(_, fill)| &fill.notices);
        let named = |list: fn(&Notices) -> &Vec<MachineId>| {
            Vec::from_iter(BTreeSet::from_iter(all().flat_map(list).copied()))
        };
        Notices {
            copies_change_in_days: all().filter_map(|it| it.copies_change_in_days).max(),
            redeclared: named(|it| &it.redeclared),
            newcomers: named(|it| &it.newcomers),
            overslept: named(|it| &it.overslept),
            is_braked: all().any(|it| it.is_braked),
        }
    }

    /// The figures of the whole mesh, and of each archive. `None` if every archive simply keeps everything.
    pub fn outlook(
        &self,
        cx: &Cx,
        claims: &Claims,
        to_fetch: impl FnOnce() -> u64,
    ) -> Option<(SharesStatus, BTreeMap<MachineId, ArchiveShare>)> {
        if !are_of_use(cx.roster) {
            return None;
        }
        let mut archives = BTreeMap::new();
        for member in cx.roster.archives() {
            let fill = self.reports.of(member.id);
            let (full, draining) =
                (fill.is_some_and(|it| it.fullness > Fullness::Open), cx.roster.is_draining(member.id));
            let share = ArchiveShare {
                keeps_everything: fill.map_or(!cx.shares.is_partial(member.id), |it| !it.is_partial),
                room_bytes: member.offer.room.map(u64::from),
                used_bytes: fill.map(|it| it.used_bytes),
                full,
                sleeps: member.offer.sleeps,
                draining,
                short: 0,
            };
            archives.insert(member.id, share);
        }
        let copies = self.copies_in_force(cx, claims);
        for (holder, objects) in self.shortages.all().flat_map(|it| &it.by_holder) {
            archives.entry(*holder).and_modify(|share| share.short = share.short.saturating_add(*objects));
        }
        let declared =
            || archives.values().filter_map(|it| it.room_bytes.zip(it.used_bytes).filter(|_| !it.draining));
        let status = SharesStatus {
            copies,
            copies_asked: cx.roster.copies(),
            room_bytes: declared().map(|(room, _)| room).fold(0, u64::saturating_add),
            used_bytes: declared().map(|(room, used)| used.min(room)).fold(0, u64::saturating_add),
            full_in_days: self.days_until_full(cx, claims, copies),
            short: self.shortages.all().map(|it| it.objects).fold(0, u64::saturating_add),
            to_fetch: to_fetch(),
        };
        Some((status, archives))
    }

    /// Each archive times a change itself, so this is what most of them say.
    fn copies_in_force(&self, cx: &Cx, claims: &Claims) -> Option<usize> {
        let mut said = Vec::from_iter(self.live_fills(claims).map(|(_, fill)| fill.copies));
        said.sort_unstable();
        said.get(said.len() / 2).copied().unwrap_or(cx.shares.copies())
    }

    pub fn is_counting_short(&self) -> bool {
        self.shortages.is_under_way()
    }

    /// Goes on counting the objects that have fewer copies than they are repaired to, for the next [`outlook`](Self::outlook).
    pub fn count_short(&mut self, cx: &Cx, claims: &Claims, slice: &Slice) {
        if !are_of_use(cx.roster) {
            return self.shortages = Shortages::default();
        }
        let archives = || cx.roster.archives().map(|it| it.id);
        let counts = |&id: &MachineId| cx.shares.archive(id).is_some_and(|it| it.counts);
        let most = if self.notices(claims).is_braked { BRAKED_COPIES } else { usize::MAX };
        let copies = self.copies_in_force(cx, claims);
        let target = copies.unwrap_or(COPIES).min(most).min(archives().filter(counts).count());
        let listens = |id| cx.shares.archive(id).is_some_and(|it| it.listens);
        let can_be_in_reach = archives().any(|id| listens(id) && cx.shares.is_open(id));
        let traits = |id| (id, [counts(&id), listens(id), cx.shares.is_open(id), cx.roster.is_draining(id)]);
        self.shortages.renew(claims, (target, archives().map(traits).collect()), slice, |producer| {
            let mut short = Shortage::default();
            for stretch in stretches::of(claims, producer) {
                let objects = stretch.positions.end.min(LOSS_LOG).saturating_sub(stretch.positions.start);
                let counting = || stretch.holders.iter().copied().filter(counts);
                let is_short =
                    counting().count() < target.max(COPIES) || can_be_in_reach && !counting().any(listens);
                // Copies on dark archives count, but `remove` wants three that are live. Nor may the last copy
                // that can be dialled go, even if no other archive with an address has room for it.
                let rests_on_the_draining = counting().filter(|&it| claims.counts(it)).count() < COPIES
                    || stretch.holders.iter().copied().any(listens) && !counting().any(listens);
                short.objects = short.objects.saturating_add(if is_short { objects } else { 0 });
                let is_concerned = |&&it: &&_| is_short || rests_on_the_draining && cx.roster.is_draining(it);
                short.by_holder.extend(stretch.holders.iter().filter(is_concerned).map(|&it| (it, objects)));
            }
            (cx.is_writer(producer) && !short.by_holder.is_empty()).then_some(short)
        });
    }

    /// In how many days new data will no longer get all its copies, at the recent pace.
    fn days_until_full(&self, cx: &Cx, claims: &Claims, copies: Option<usize>) -> Option<u64> {
        let (mut left, mut paces) = (Vec::new(), Vec::new());
        for member in cx.roster.archives().filter(|it| !cx.roster.is_draining(it.id)) {
            let Some(fill) = self.reports.of(member.id) else { continue };
            let in_room = member.offer.room.map(|room| room.get().saturating_sub(fill.used_bytes));
            left.extend(in_room.or(claims.get(member.id).and_then(|it| it.free_bytes)));
            paces.push(fill.bytes_a_day);
        }
        let data_a_day = match copies {
            Some(copies) => paces.into_iter().fold(0, u64::saturating_add).checked_div(copies as u64)?,
            None => paces.into_iter().max()?,
        };
        data_that_fits(left, copies.unwrap_or(COPIES)).checked_div(data_a_day)
    }

    /// The archives that claim more than their room could hold.
    ///
    /// A claim has no sizes. But whoever claims all that another archive has, claims as many bytes as that one uses.
    /// One archive may lie about those, so it takes two.
    pub fn overclaimers(&self, cx: &Cx, claims: &Claims) -> Vec<MachineId> {
        let claims_too_much = |archive, room: u64| {
            let (most_bytes, list) =
                (room.saturating_mul(2).saturating_add(OVERSHOOT_BYTES), claims.list_of(archive)?);
            let larger = self.reports.iter().filter(|(_, fill)| fill.used_bytes > most_bytes);
            let mut included =
                larger.filter(|&(other, _)| claims.list_of(other).is_some_and(|it| includes(list, it)));
            Some(list.objects().saturating_mul(LEAST_OBJECT_BYTES) > most_bytes || included.nth(1).is_some())
        };
        let with_room = cx.roster.archives().filter_map(|it| Some((it.id, it.offer.room?.get())));
        with_room.filter(|&(id, room)| claims_too_much(id, room) == Some(true)).map(|(id, _)| id).collect()
    }
}

fn includes(list: &HaveList, other: &HaveList) -> bool {
    (1..=list.objects()).contains(&other.objects())
        && other.iter().all(|(producer, runs)| {
            let claimed = RangeSet::from_iter(list.runs(producer).iter().map(Run::positions));
            runs.iter().all(|run| claimed.gaps(&run.positions()).next().is_none())
        })
}

/// How much more data archives with this much room left can take. No archive holds two copies of the same, so a very
/// large one cannot make up for the rest.
fn data_that_fits(mut left: Vec<u64>, copies: usize) -> u64 {
    left.sort_unstable();
    let copies = copies.min(left.len());
    let without_largest = |largest: usize| {
        left[..left.len() - largest].iter().copied().fold(0, u64::saturating_add) / (copies - largest) as u64
    };
    (0..copies).map(without_largest).min().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_large_archive_does_not_make_up_for_small_ones() {
        assert_eq!(data_that_fits(vec![30; 6], 3), 60);
        assert_eq!(data_that_fits(vec![1000, 10, 10, 10, 10], 3), 20);
        assert_eq!(data_that_fits(vec![1000, 1000, 0], 3), 0);
    }
}
