//! Whose turn it is to make a copy of a stretch that has too few.
//!
//! Every archive works out the same line for each stretch, and as many as there are copies missing step forward. Each producer
//! has its own order, so a lost archive is repaired by all the others together. Nobody is asked, and nobody answers. If the
//! copies do not come, more of the line steps forward.
//!
//! Gateways, laptops and archives that only dial can connect only to archives that have addresses. So a stretch that none of
//! those has is short too, however many copies it has.

use std::collections::BTreeMap;
use std::time::Duration;

use blindmesh_seal::MachineId;
use rangemap::{RangeMap, RangeSet};

use super::memory::{DAY, Memory};
use super::reports::{Reports, Unfit};
use super::stretches::{Claim, Stretch};
use crate::Now;
use crate::cx::Cx;
use crate::follower::Claims;
use crate::limits::COPIES;
use crate::shares::{Archive, Line};
use crate::wire::Fullness;

/// How long a stretch in danger waits for any progress, before the next archive steps forward. It doubles each time.
const DANGER_PATIENCE: Duration = Duration::from_secs(20);
/// How long a shortage that the keepers could end is left to them. It may be new data, which they fetch whatever others do.
const LEFT_TO_KEEPERS: Duration = Duration::from_secs(120);

/// One producer's shortages.
#[derive(Default)]
pub(super) struct Repair {
    /// Fewer than three live copies.
    danger: Wait,
    /// Fewer copies that count than the admins ask for.
    shortage: Wait,
    /// No copy that counts on an archive that can be dialled.
    out_of_reach: Wait,
    /// What it was our turn to fetch at the last review.
    turn: RangeSet<u64>,
    /// The part of that which was so at the review before, too. Archives come back one by one, and lists are late.
    ours: RangeSet<u64>,
    /// Where our turn is for one side of a fork, the claims that are of that side.
    sides: RangeMap<u64, Vec<Claim>>,
}

impl Repair {
    pub fn ours(&self) -> &RangeSet<u64> {
        &self.ours
    }

    pub fn sides(&self) -> &RangeMap<u64, Vec<Claim>> {
        &self.sides
    }

    /// Whether our turn has only just come for something that we do not want `anyway`.
    pub fn has_new_turn(&self, anyway: &RangeSet<u64>) -> bool {
        self.turn.iter().flat_map(|it| self.ours.gaps(it)).any(|new| anyway.gaps(&new).next().is_some())
    }

    pub fn is_in_danger(&self) -> bool {
        !self.danger.watched.is_empty()
    }

    pub fn falls_to_us(&self) -> bool {
        !self.turn.is_empty()
    }
}

/// The oldest positions that still lack copies, and how often the line has moved up for them.
#[derive(Default)]
struct Wait {
    watched: RangeSet<u64>,
    began: Now,
    /// When some of them last got their copies, or the line last moved up.
    moved_at: Now,
    passes: u32,
}

impl Wait {
    fn observe(&mut self, now: Now, lacking: RangeSet<u64>) {
        let left = &self.watched & &lacking;
        if left.is_empty() {
            *self = Self { watched: lacking, began: now, moved_at: now, passes: 0 };
        } else if left != self.watched {
            (self.watched, self.moved_at) = (left, now);
        }
    }

    /// The same, where the line moves up once a day.
    fn observe_daily(&mut self, now: Now, lacking: RangeSet<u64>) {
        self.observe(now, lacking);
        self.passes = ((now - self.began).as_secs() / DAY.as_secs()).try_into().unwrap_or(u32::MAX);
    }

    /// What falls to the archive at this place in a stretch's line.
    fn turn_at(&self, place: usize, missing: usize, stretch: &Stretch) -> RangeSet<u64> {
        let whole = RangeSet::from([stretch.positions.clone()]);
        if place < missing {
            whole
        } else if place < missing + self.passes as usize {
            &whole & &self.watched
        } else {
            RangeSet::new()
        }
    }
}

/// All that a plan for one producer rests on.
pub(super) struct Scene<'a, 'cx> {
    pub cx: &'a Cx<'cx>,
    pub claims: &'a Claims,
    pub reports: &'a Reports,
    pub memory: &'a Memory,
    pub producer: MachineId,
    /// Its positions that each archive has found too large.
    pub unfit: &'a Unfit,
    /// How many copies that count a stretch is repaired to, if archives keep shares.
    pub target: Option<usize>,
}

/// Stretches, each with how many copies it lacks.
type Lacking<'a> = Vec<(&'a Stretch, usize)>;
/// Stretches, each with the part that it is our turn to fetch.
type Turn<'a> = Vec<(&'a Stretch, RangeSet<u64>)>;

impl Scene<'_, '_> {
    /// `None` if nothing that could be fetched lacks a copy.
    pub fn plan(&self, earlier: Option<Repair>, stretches: &[Stretch]) -> Option<Repair> {
        let has_source = |stretch: &&Stretch| stretch.sources().any(|it| self.claims.counts(it));
        let lacking = |wanted: usize, is_copy: &dyn Fn(MachineId) -> bool| -> Lacking {
            let copies = |stretch: &Stretch| stretch.holders.iter().filter(|&&it| is_copy(it)).count();
            let all = stretches.iter().filter(has_source).map(|it| (it, wanted.saturating_sub(copies(it))));
            all.filter(|&(_, missing)| missing > 0).collect()
        };
        let in_danger = lacking(COPIES, &|it| self.claims.counts(it) || self.is_asleep(it));
        let short = lacking(self.target.unwrap_or(0), &|it| self.counting(it).is_some());
        let out_of_reach = lacking(1, &|it| self.counting(it).is_some_and(|it| it.listens));
        if in_danger.is_empty() && short.is_empty() && out_of_reach.is_empty() {
            return None;
        }
        let mut repair = earlier.unwrap_or_default();
        let ranked = self.cx.shares.ranked(self.producer);
        let (mut turn, mut sides) = (RangeSet::new(), RangeMap::new());
        let in_danger = self.turn_in_danger(&mut repair.danger, &in_danger, &ranked);
        let short = self.turn_in_shortage(&mut repair.shortage, &short, &ranked);
        let out_of_reach = self.turn_to_bring_in_reach(&mut repair.out_of_reach, &out_of_reach, &ranked);
        // A side that is in danger comes last, and so takes the place of one that is only short.
        for (stretch, ours) in short.into_iter().chain(out_of_reach).chain(in_danger) {
            sides
                .extend(ours.iter().filter_map(|positions| Some((positions.clone(), stretch.side.clone()?))));
            turn.extend(ours);
        }
        repair.ours = &turn & &repair.turn;
        Some(Repair { turn, sides, ..repair })
    }

    /// Any live archive with any room will do, at any site.
    fn turn_in_danger<'s>(&self, wait: &mut Wait, lacking: &Lacking<'s>, ranked: &[&Archive]) -> Turn<'s> {
        let now = self.cx.now;
        wait.observe(now, positions_of(lacking));
        if now
            >= wait.moved_at + DANGER_PATIENCE.saturating_mul(2u32.saturating_pow(wait.passes)).min(DAY / 24)
        {
            (wait.passes, wait.moved_at) = (wait.passes + 1, now);
        }
        let has_room = |id| self.reports.of(id).is_none_or(|it| it.fullness < Fullness::Brimful);
        let mut turn = Vec::new();
        for &(stretch, missing) in lacking {
            let mut line = ranked
                .iter()
                .filter(|it| self.claims.counts(it.id) && has_room(it.id) && self.can_fetch(it, stretch));
            if let Some(place) = line.position(|it| it.id == self.cx.me()) {
                turn.push((stretch, wait.turn_at(place, missing, stretch)));
            }
        }
        turn
    }

    /// An archive keeps its place while it is dark, and has a day to do its work.
    fn turn_in_shortage<'s>(&self, wait: &mut Wait, lacking: &Lacking<'s>, ranked: &[&Archive]) -> Turn<'s> {
        let (cx, keepers) = (self.cx, self.cx.shares.keepers(self.producer));
        let now = self.memory.age();
        wait.observe_daily(now, positions_of(lacking));
        let (mut turn, mut places) = (Vec::new(), BTreeMap::new());
        for &(stretch, missing) in lacking {
            let lacking_keepers = ranked.iter().filter(|it| {
                keepers.contains(it.id)
                    && !stretch.holders.contains(&it.id)
                    && !self.is_too_large_for(it.id, stretch)
            });
            let is_left_to_keepers = !keepers.contains(cx.me()) && lacking_keepers.count() >= missing;
            if is_left_to_keepers && now < wait.began + LEFT_TO_KEEPERS {
                continue;
            }
            let too_small =
                Vec::from_iter(self.unfit.keys().filter(|&&it| self.is_too_large_for(it, stretch)));
            let place = places.entry((&stretch.holders, too_small)).or_insert_with(|| {
                self.line_for(stretch, ranked)
                    .take(missing + wait.passes as usize)
                    .position(|it| it.id == cx.me())
            });
            let Some(place) = *place else { continue };
            let ours = wait.turn_at(place, missing, stretch);
            turn.push((stretch, if is_left_to_keepers { &ours & &wait.watched } else { ours }));
        }
        turn
    }

    /// The first live and open archive that has an address takes one more copy.
    fn turn_to_bring_in_reach<'s>(
        &self,
        wait: &mut Wait,
        lacking: &Lacking<'s>,
        ranked: &[&Archive],
    ) -> Turn<'s> {
        wait.observe_daily(self.memory.age(), positions_of(lacking));
        // One whose list we have never had keeps its place, since it may well have the stretch.
        let is_in_line = |it: &&&Archive| {
            it.listens && it.is_open() && (self.claims.counts(it.id) || !self.has_heard(it.id))
        };
        let turn_for = |&(stretch, missing): &(&'s Stretch, usize)| {
            let mut line = ranked.iter().filter(is_in_line).filter(|it| self.can_fetch(it, stretch));
            Some((stretch, wait.turn_at(line.position(|it| it.id == self.cx.me())?, missing, stretch)))
        };
        lacking.iter().filter_map(turn_for).collect()
    }

    /// The open archives that lack a stretch: keepers first, then by rank, within the limits.
    fn line_for<'r>(&'r self, stretch: &Stretch, ranked: &[&'r Archive]) -> Line<'r> {
        let copies = self.cx.shares.copies().unwrap_or(COPIES);
        // One that is near the top, and whose list we have never had, may well have the stretch.
        let may_have_it = |place, id| place <= copies && id != self.cx.me() && !self.has_heard(id);
        let mut waiting = Vec::from_iter(ranked.iter().copied().enumerate());
        waiting.retain(|(_, it)| it.is_open() && self.can_fetch(it, stretch));
        waiting.sort_by_key(|&(place, it)| !may_have_it(place, it.id));
        let mut line = Line::new(copies, waiting.into_iter().map(|(_, it)| it).collect());
        stretch.holders.iter().filter_map(|&it| self.counting(it)).for_each(|holder| line.seat(holder));
        line
    }

    /// Whether an archive lacks a stretch, has not found it too large, and could connect to a live archive that has it.
    fn can_fetch(&self, archive: &Archive, stretch: &Stretch) -> bool {
        let listens = |id| self.claims.counts(id) && self.cx.shares.archive(id).is_some_and(|it| it.listens);
        !stretch.holders.contains(&archive.id)
            && !self.is_too_large_for(archive.id, stretch)
            && (archive.listens || stretch.sources().any(listens))
    }

    /// An archive takes what fits, which cuts the stretch. But a second side is fetched from its tip, and stops at what does not.
    fn is_too_large_for(&self, archive: MachineId, stretch: &Stretch) -> bool {
        self.unfit.get(&archive).is_some_and(|unfit| match stretch.side {
            Some(_) => unfit.overlaps(&stretch.positions),
            None => unfit.gaps(&stretch.positions).next().is_none(),
        })
    }

    fn counting(&self, archive: MachineId) -> Option<&Archive> {
        self.cx.shares.archive(archive).filter(|it| it.counts)
    }

    fn has_heard(&self, archive: MachineId) -> bool {
        self.claims.get(archive).is_some_and(|it| it.heard_at.is_some())
    }

    fn is_asleep(&self, archive: MachineId) -> bool {
        self.cx.shares.archive(archive).is_some_and(|it| it.offer.sleeps)
            && !self.memory.has_overslept(archive)
    }
}

fn positions_of(lacking: &Lacking) -> RangeSet<u64> {
    lacking.iter().map(|(stretch, _)| stretch.positions.clone()).collect()
}
