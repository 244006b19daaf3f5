//! What an archive learns only over days, and the changes that it makes wait.
//!
//! No record has a date that could be believed, and no clock can be either. So each archive counts the time for which it has run.
//! A stolen admin can sign anything at once, but cannot hurry this.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use blindmesh_roster::Offer;
use blindmesh_seal::MachineId;
use minicbor::{Decode, Encode};

use super::reports::Reports;
use crate::Now;
use crate::cx::Cx;
use crate::follower::Claims;
use crate::limits::COPIES;
use crate::shares::Archive;
use crate::wire::Notices;

pub(super) const DAY: Duration = Duration::from_secs(24 * 3600);
/// How long it takes for an archive to be seasoned, for a change to take effect, and for the brake on repairs to lift.
const PROBATION: Duration = DAY.saturating_mul(30);
/// After so long in the dark, an archive's copies stop counting.
const GIVEN_UP_AFTER: Duration = DAY.saturating_mul(14);
/// If one archive in this many stops counting within a day, and at least three do, repairs stop at [`BRAKED_COPIES`].
const MASS_LOSS: usize = 10;
pub(super) const BRAKED_COPIES: usize = 4;
/// A stop forgets an eighth of the run at most, within these bounds. So even short runs add up.
const SAVES_PER_RUN: u32 = 8;
const LEAST_BETWEEN_SAVES: Duration = Duration::from_secs(60);
const MOST_BETWEEN_SAVES: Duration = Duration::from_secs(3600);
/// Growth over less time than this says nothing.
const SHORTEST_GROWTH: Duration = Duration::from_secs(60);

const FILE: &str = "shares";

#[derive(Default)]
pub(super) struct Memory {
    saved: Saved,
    reviewed_at: Now,
    saved_at_age: Duration,
}

#[derive(Default, Encode, Decode)]
#[rustfmt::skip]
struct Saved {
    /// How long a node has run on this disk. All times below are such ages.
    #[n(0)] age: Duration,
    #[n(2)] copies: Delayed<Option<usize>>,
    #[n(3)] archives: BTreeMap<MachineId, Acquaintance>,
    /// When each archive stopped counting, or was removed.
    #[n(4)] lost: BTreeMap<MachineId, Duration>,
    /// For how long each archive has been dark while we heard others.
    #[n(5)] dark_for: BTreeMap<MachineId, Duration>,
    /// How many bytes this archive used, once a day for the last month.
    #[n(6)] marks: VecDeque<(Duration, u64)>,
}

#[derive(Clone, PartialEq, Encode, Decode)]
#[rustfmt::skip]
struct Acquaintance {
    #[n(0)] met_at: Duration,
    /// Its site and its offer.
    #[n(1)] declared: Delayed<(Option<String>, Offer)>,
    #[n(2)] is_full: bool,
}

/// A value whose changes wait.
#[derive(Clone, Default, PartialEq, Encode, Decode)]
#[rustfmt::skip]
struct Delayed<T> {
    #[n(0)] in_force: T,
    /// With when it was first seen.
    #[n(1)] next: Option<(T, Duration)>,
}

impl<T: PartialEq> Delayed<T> {
    fn observe(&mut self, value: T, age: Duration, wait: Duration) {
        let since = self.next.take().filter(|(next, _)| *next == value).map_or(age, |(_, since)| since);
        if value == self.in_force || age >= since + wait {
            self.in_force = value;
        } else {
            self.next = Some((value, since));
        }
    }
}

impl Memory {
    pub fn load(cx: &mut Cx) -> Self {
        let saved: Saved = cx.load_state(FILE);
        Self { saved_at_age: saved.age, saved, reviewed_at: cx.now }
    }

    /// Takes in the archives as the roster and their reports describe them, and changes them to what is in force here.
    pub fn review(&mut self, cx: &mut Cx, claims: &Claims, reports: &Reports, archives: &mut [Archive]) {
        let before = (self.saved.copies.clone(), self.saved.archives.clone(), self.saved.lost.len());
        let reviewed_at = std::mem::replace(&mut self.reviewed_at, cx.now);
        self.let_time_pass(cx, claims, cx.now - reviewed_at);
        let Saved { age, copies, archives: known, lost, dark_for, .. } = &mut self.saved;
        let age = *age;

        // An archive that holds nothing has nothing to protect. One that has lost this file must not set about fetching everything.
        let wait = if cx.store.stored_bytes() == 0 || known.is_empty() { Duration::ZERO } else { PROBATION };
        // While all keep everything, a declaration wins no place.
        let wait_to_declare = if copies.in_force.is_some() { wait } else { Duration::ZERO };
        copies.observe(cx.roster.copies(), age, wait);

        for (removed, _) in known.extract_if(.., |&id, _| cx.roster.member(id).is_none()) {
            lost.entry(removed).or_insert(age);
        }
        for archive in archives {
            let declared = (archive.site.take(), archive.offer);
            let known = known.entry(archive.id).or_insert_with(|| Acquaintance {
                met_at: age,
                declared: Delayed { in_force: declared.clone(), next: None },
                is_full: false,
            });
            known.declared.observe(declared, age, wait_to_declare);
            if reports.of(archive.id).is_some() {
                known.is_full = archive.is_full;
            }
            (archive.site, archive.offer) = known.declared.in_force.clone();
            archive.is_full = known.is_full;
            archive.is_seasoned = age >= known.met_at + PROBATION;
            archive.counts &= dark_for.get(&archive.id).is_none_or(|&time| time < GIVEN_UP_AFTER);
            if archive.counts {
                lost.remove(&archive.id);
            } else {
                lost.entry(archive.id).or_insert(age);
            }
        }
        lost.retain(|id, at| known.contains_key(id) || age < *at + PROBATION);

        let has_changed = (&before.0, &before.1, before.2) != (&*copies, &*known, lost.len());
        let pause = ((cx.now - cx.started_at) / SAVES_PER_RUN).clamp(LEAST_BETWEEN_SAVES, MOST_BETWEEN_SAVES);
        if has_changed || age >= self.saved_at_age + pause {
            self.saved_at_age = age;
            cx.save_state(FILE, &self.saved);
        }
    }

    pub fn age(&self) -> Duration {
        self.saved.age
    }

    pub fn let_time_pass(&mut self, cx: &Cx, claims: &Claims, passed: Duration) {
        self.saved.age += passed;
        self.saved.dark_for.retain(|&id, _| claims.get(id).is_some_and(|it| !it.is_live));
        // If nobody answers, it is our own line that is down.
        if claims.live() > 1 {
            for (archive, _) in claims.iter().filter(|(_, it)| it.is_dark(cx.now)) {
                *self.saved.dark_for.entry(archive).or_default() += passed;
            }
        }
    }

    pub fn copies(&self) -> Option<usize> {
        self.saved.copies.in_force
    }

    /// How many copies a stretch is repaired to.
    pub fn target(&self) -> Option<usize> {
        self.copies().map(|copies| if self.is_braked() { BRAKED_COPIES } else { copies })
    }

    /// Whether so many archives were lost together that full repairs could fill the rest.
    fn is_braked(&self) -> bool {
        let Saved { age, archives, lost, .. } = &self.saved;
        let all = archives.len() + lost.keys().filter(|id| !archives.contains_key(id)).count();
        let mut lately = Vec::from_iter(lost.values().copied().filter(|&at| *age < at + PROBATION));
        lately.sort_unstable();
        let many = all.div_ceil(MASS_LOSS).max(COPIES);
        self.copies() > Some(BRAKED_COPIES) && lately.windows(many).any(|it| it[many - 1] - it[0] <= DAY)
    }

    pub fn has_overslept(&self, archive: MachineId) -> bool {
        self.saved.dark_for.get(&archive).is_some_and(|&time| time >= DAY)
    }

    /// Notes how much this archive uses, and gives how many bytes a day that has lately grown by.
    pub fn growth(&mut self, used_bytes: u64) -> u64 {
        let Saved { age, marks, .. } = &mut self.saved;
        if marks.back().is_none_or(|&(at, _)| *age >= at + DAY) {
            marks.retain(|&(at, _)| *age < at + PROBATION);
            marks.push_back((*age, used_bytes));
        }
        let (since, used_then) = marks[0];
        let time = age.saturating_sub(since);
        if time < SHORTEST_GROWTH {
            return 0;
        }
        let bytes = u128::from(used_bytes.saturating_sub(used_then)) * DAY.as_millis() / time.as_millis();
        bytes.try_into().unwrap_or(u64::MAX)
    }

    /// What operators should hear of.
    pub fn notices(&self, cx: &Cx) -> Notices {
        let Saved { age, copies, archives, .. } = &self.saved;
        let days_left =
            |since: Duration| (since + PROBATION).saturating_sub(*age).as_secs().div_ceil(DAY.as_secs());
        let those = |is_meant: &dyn Fn(MachineId, &Acquaintance) -> bool| {
            archives.iter().filter(|&(&id, it)| is_meant(id, it)).map(|(&id, _)| id).collect()
        };
        Notices {
            copies_change_in_days: copies.next.map(|(_, since)| days_left(since)),
            redeclared: those(&|_, it| it.declared.next.is_some()),
            newcomers: cx.shares.weighty_newcomers().to_vec(),
            overslept: those(&|id, it| it.declared.in_force.1.sleeps && self.has_overslept(id)),
            is_braked: self.is_braked(),
        }
    }
}
