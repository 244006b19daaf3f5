//! What a producer's disks have signed in their logs of losses.

use std::ops::Range;

use blindmesh_seal::{Account, Batch, Dot, Missed};
use blindmesh_store::Run;
use rangemap::RangeSet;

use super::holes::Log;

/// How many accounts of one log are read. Each repeats the last losses, and an earlier one shows as a hole anyway.
const MOST_READ: usize = 64;

/// The sum of one producer's accounts, less what has come since.
#[derive(Default)]
pub(super) struct Told {
    pub lost: RangeSet<u64>,
    pub unread: RangeSet<u64>,
    pub unused: RangeSet<u64>,
    /// All that they gave up, even what had been sent after all.
    pub given_up: RangeSet<u64>,
    /// The last missing object of each kind that each disk has named.
    pub named: Vec<Named>,
}

/// An object that its producer has named as lost or unread.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Named {
    pub object: Missed,
    pub is_given_up: bool,
    /// A life that names any of these began after the loss: its own news, and that of later accounts in its log.
    pub news: Vec<Dot>,
    /// All that its disk had lost. Whatever was saved after it was saved after those before it too.
    earlier: RangeSet<u64>,
}

impl Named {
    /// Whether these positions are of its disk, and no later than it.
    pub fn stands_for(&self, positions: &Range<u64>) -> bool {
        positions.contains(&self.object.position)
            || positions.end <= self.object.position && self.earlier.contains(&(positions.end - 1))
    }
}

impl Told {
    /// `unsent` are accounts that no run has.
    pub fn of(log: &impl Log, runs: &[Run], unsent: &[Account]) -> Self {
        let (mut told, listed) = (Self::default(), runs.iter().map(Run::positions).collect::<RangeSet<_>>());
        for run in runs.iter().filter(|run| run.is_of_losses() && run.is_last_among(runs)) {
            let at = |id, end: u64| log.batches_at(end - 1).into_iter().find(|batch| batch.id() == id);
            let chain = std::iter::successors(at(run.tip, run.end), |it: &Batch| at(it.prev()?, it.first()));
            let accounts = Vec::from_iter(chain.take(MOST_READ).filter_map(|batch| batch.account().cloned()));
            told.add(log, &listed, &accounts);
        }
        for account in unsent {
            told.add(log, &listed, std::slice::from_ref(account));
        }
        told.given_up = told.lost.clone();
        for come in listed.iter().chain(told.unused.iter()) {
            told.lost.remove(come.clone());
            told.unread.remove(come.clone());
        }
        for given_up in told.lost.iter() {
            told.unread.remove(given_up.clone());
        }
        told
    }

    /// Adds one disk's accounts, the latest first.
    fn add(&mut self, log: &impl Log, listed: &RangeSet<u64>, accounts: &[Account]) {
        let Some(latest) = accounts.first() else { return };
        let lost: RangeSet<_> = accounts.iter().flat_map(|it| it.lost.iter().cloned()).collect();
        self.lost.extend(lost.iter().cloned());
        self.unread.extend(latest.unread.iter().cloned());
        self.unused.extend(accounts.iter().flat_map(|it| it.unused.iter().cloned()));
        let is_missing = |missed: &Missed| {
            let in_its_place = log.batches_at(missed.position);
            let is_replaced = !in_its_place.is_empty() && !in_its_place.iter().any(|it| missed.is_in(it));
            is_replaced || !listed.contains(&missed.position)
        };
        if let Some(object) = latest.last_unread.filter(is_missing) {
            let earlier = latest.unread.iter().cloned().collect();
            self.name(Named { object, is_given_up: false, news: vec![object.news()], earlier });
        }
        let mut news = Vec::new();
        for account in accounts {
            news.extend(account.last_lost.map(|missed| missed.news()));
            if let Some(object) = account.last_lost.filter(is_missing) {
                return self.name(Named { object, is_given_up: true, news, earlier: lost });
            }
        }
    }

    fn name(&mut self, named: Named) {
        let is_known = |it: &Named| (it.object, it.is_given_up) == (named.object, named.is_given_up);
        if !self.named.iter().any(is_known) {
            self.named.push(named);
        }
    }
}
