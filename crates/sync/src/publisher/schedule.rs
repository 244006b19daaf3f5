//! When each address is next a witness. Time is counted in syncs, since a gateway may run for nothing else.
//!
//! The dearer an address was to ask, the longer it waits:
//!
//! | Its last answer | Syncs until the next |
//! |---|---|
//! | came with no dial of its own | [`TURNS`] for each thirty addresses, up to [`TURNS_AFTER_DIAL`] |
//! | took a dial | [`TURNS_AFTER_DIAL`] |
//! | did not come | twice as many as last time, up to [`TURNS_AFTER_DIAL`] |
//! | was cut short | one, and then as for a dial |
//!
//! A thief can admit thousands of addresses, and nothing tells them from honest ones until a restatement leaves them out.
//! So each is asked whenever it is due. Only those that are left out, and are not among the first [`SENIOR_ADDRESSES`], queue.
//!
//! A sync lasts as long for one dial in vain as for many. So archives that are out and silent take their turns in groups.

use std::collections::BTreeMap;

use blindmesh_roster::{Address, Roster};
use blindmesh_seal::{saturating_u32, saturating_usize};
use minicbor::bytes::ByteArray;
use minicbor::{Decode, Encode};

use crate::cx::Cx;
use crate::limits::{JUNIORS_PER_SYNC, SENIOR_ADDRESSES, TURNS, TURNS_AFTER_DIAL};

/// The first packets of so many dials take half a second of the slowest radio.
const GROUP_ADDRESSES: usize = 32;

#[derive(Default, Encode, Decode)]
pub(super) struct Schedule {
    /// The number of the latest sync.
    #[n(0)]
    sync: u64,
    #[n(1)]
    turns: BTreeMap<Fingerprint, Turn>,
    /// What the clock said at the latest sync, and when the folder was made in which that took place.
    #[n(2)]
    synced_at_s: Option<u32>,
    #[n(3)]
    folder_made_ns: Option<u64>,
    /// How many syncs just before the latest were counted, and never took place.
    #[cbor(skip)]
    skipped: u64,
    /// The wait of an address whose answer took no dial, as of the latest sync.
    #[cbor(skip)]
    cheap_wait: u32,
}

/// Stands for an address, which can be 300 bytes long.
type Fingerprint = ByteArray<16>;

#[derive(Clone, Copy, Encode, Decode)]
struct Turn {
    /// The sync at which the address is next asked.
    #[n(0)]
    due: u64,
    /// How many syncs that is after its last turn.
    #[n(1)]
    wait: u32,
    /// Whether its last answer took no dial, where the wait alone does not show that.
    #[n(2)]
    is_cheap: Option<bool>,
    #[n(3)]
    was_silent: Option<bool>,
}

/// What came of asking an address.
#[derive(Clone, Copy)]
pub(super) enum Outcome {
    Heard,
    Dialled,
    /// It answered the dial, and we still lack some of its records.
    CutShort,
    Silent,
}

impl Schedule {
    /// It starts anywhere, so that a fleet's gateways do not all ask the same archives at once.
    pub fn new(cx: &mut Cx) -> Self {
        Self { sync: cx.random_below(TURNS.into()), ..Self::default() }
    }

    /// False if it was saved damaged: it has counted more syncs than there can have been, or has a turn beyond its wait.
    pub fn is_sound(&self) -> bool {
        let is_in_reach = |turn: &Turn| turn.due <= self.sync + u64::from(turn.wait);
        self.sync <= u32::MAX.into() && self.turns.values().all(is_in_reach)
    }

    /// Counts syncs that never took place, so that the next takes their turns too.
    pub fn skip(&mut self, syncs: u32) {
        self.skipped = syncs.min(TURNS_AFTER_DIAL).into();
        self.sync += self.skipped;
    }

    /// Counts a sync, and gives its witnesses.
    pub fn begin_sync(&mut self, roster: &Roster) -> Vec<Address> {
        self.sync += 1;
        self.cheap_wait = cheap_wait(roster);
        let (mut due, mut queue) = (Vec::new(), Vec::new());
        for (place, address) in roster.addresses().iter().enumerate() {
            // Neighbours get different turns, so that every sync costs about the same.
            let is_senior = place < SENIOR_ADDRESSES;
            let wait = if is_senior { self.cheap_wait } else { TURNS_AFTER_DIAL };
            let period = u64::from(wait);
            let first = self.sync + (place as u64 + period - self.sync % period) % period;
            let turn = self.turns.entry(fingerprint(address)).or_insert(Turn {
                due: first,
                wait,
                is_cheap: is_senior.then_some(true),
                was_silent: None,
            });
            // Earlier releases let a wait grow without end.
            if turn.wait > TURNS_AFTER_DIAL {
                *turn = Turn { due: first, wait: TURNS_AFTER_DIAL, is_cheap: None, was_silent: None };
            }
            let queues = || !is_senior && roster.is_left_out(address.archive);
            let is_gone = turn.was_silent.is_some() && roster.member(address.archive).is_none();
            if is_gone && is_turn_of_group(place, self.sync) && !queues() {
                turn.due = turn.due.min(self.sync);
            }
            if turn.due <= self.sync {
                let list = if queues() { &mut queue } else { &mut due };
                list.push((!is_senior, turn.due, address));
            }
        }
        // A run may end before its last call, so those that have waited longest go first.
        due.sort_by_key(|&(is_junior, since, _)| is_junior.then_some(since));
        queue.sort_by_key(|&(_, since, _)| since);
        queue.truncate(JUNIORS_PER_SYNC);
        due.into_iter().chain(queue).map(|(.., address)| address.clone()).collect()
    }

    pub fn date(&mut self, cx: &Cx) {
        (self.synced_at_s, self.folder_made_ns) = ((cx.config.clock)(), Some(cx.config.folder_made_ns));
    }

    /// How many syncs there may have been since the latest that this counts. A wrong clock costs only a few more answers.
    pub fn syncs_since_saved(&self, cx: &Cx) -> u32 {
        let is_copy = self.folder_made_ns.unwrap_or(0) != cx.config.folder_made_ns;
        match (self.synced_at_s, (cx.config.clock)()) {
            (Some(then), Some(now)) if !is_copy => {
                let interval_s = u32::try_from(cx.config.sync_interval.as_secs()).unwrap_or(u32::MAX);
                now.abs_diff(then) / interval_s.max(1)
            }
            (_, None) if !is_copy => 0,
            _ => TURNS_AFTER_DIAL,
        }
    }

    /// The witnesses of so many syncs after this one, except those that would queue.
    pub fn due_within(&self, roster: &Roster, syncs: u32) -> Vec<Address> {
        let later = self.sync + 1..=self.sync + u64::from(syncs);
        let is_due = |&(place, address): &(usize, &Address)| {
            self.turns.get(&fingerprint(address)).is_some_and(|turn| later.contains(&turn.due))
                && (place < SENIOR_ADDRESSES || !roster.is_left_out(address.archive))
        };
        roster.addresses().iter().enumerate().filter(is_due).map(|(_, address)| address.clone()).collect()
    }

    /// About one turn's share of the junior addresses from this place on, except those that would queue.
    pub fn draw_juniors(&self, cx: &mut Cx, from: usize) -> Vec<Address> {
        let (roster, mut drawn_sync) = (cx.roster, None);
        let mut draw = || cx.random_below(TURNS_AFTER_DIAL.into());
        let juniors = roster.addresses().iter().enumerate().skip(from.max(SENIOR_ADDRESSES));
        let is_drawn = |&(place, it): &(usize, &Address)| match self.turns.get(&fingerprint(it)) {
            _ if roster.is_left_out(it.archive) => false,
            Some(Turn { was_silent: Some(_), .. }) if roster.member(it.archive).is_none() => {
                is_turn_of_group(place, *drawn_sync.get_or_insert_with(&mut draw))
            }
            _ => draw() == 0,
        };
        juniors.filter(is_drawn).map(|(_, address)| address.clone()).collect()
    }

    /// Any senior address whose last answer took no dial.
    pub fn draw_cheap_address(&self, cx: &mut Cx) -> Option<Address> {
        let is_cheap = |it: &&Address| {
            self.turns
                .get(&fingerprint(it))
                .is_some_and(|turn| turn.wait == TURNS || turn.is_cheap == Some(true))
        };
        let cheap: Vec<_> = cx.roster.addresses().iter().take(SENIOR_ADDRESSES).filter(is_cheap).collect();
        cheap.get(saturating_usize(cx.random_below(cheap.len() as u64))).copied().cloned()
    }

    /// Whether an earlier sync should have asked this address, and did not.
    pub fn is_overdue(&self, address: &Address) -> bool {
        self.turns.get(&fingerprint(address)).is_some_and(|turn| turn.due + self.skipped < self.sync)
    }

    pub fn note(&mut self, address: &Address, outcome: Outcome) {
        let Some(turn) = self.turns.get_mut(&fingerprint(address)) else { return };
        turn.is_cheap = matches!(outcome, Outcome::Heard).then_some(true);
        turn.was_silent = matches!(outcome, Outcome::Silent).then_some(true);
        let least_if_silent = self.cheap_wait.max(2 * TURNS);
        turn.wait = match outcome {
            Outcome::Heard => self.cheap_wait,
            Outcome::CutShort if turn.wait > 0 => 0,
            Outcome::Dialled | Outcome::CutShort => TURNS_AFTER_DIAL,
            Outcome::Silent => turn.wait.saturating_mul(2).clamp(least_if_silent, TURNS_AFTER_DIAL),
        };
        // The latest sync within that wait which keeps the address's place among its neighbours.
        let latest = self.sync + u64::from(turn.wait);
        let period = u64::from(TURNS);
        turn.due = latest.saturating_sub((latest + period - turn.due % period) % period);
    }
}

/// A sync asks for about five answers, until that would leave some archive unheard for more than a day.
fn cheap_wait(roster: &Roster) -> u32 {
    let thirties = saturating_u32((roster.addresses().len() + 15) / 30);
    TURNS.saturating_mul(thirties).clamp(TURNS, TURNS_AFTER_DIAL)
}

fn is_turn_of_group(place: usize, sync: u64) -> bool {
    let period = u64::from(TURNS_AFTER_DIAL);
    (place / GROUP_ADDRESSES) as u64 % period == sync % period
}

fn fingerprint(address: &Address) -> Fingerprint {
    let mut bytes = [0; 16];
    let mut hasher = blake3::Hasher::new();
    hasher.update(address.archive.as_bytes()).update(address.host_and_port.as_bytes());
    hasher.finalize_xof().fill(&mut bytes);
    bytes.into()
}
