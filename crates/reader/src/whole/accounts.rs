//! What a producer's disks have signed in their logs of losses.

use std::ops::Range;

use blindmesh_roster::{Roster, Tip};
use blindmesh_seal::{Account, Batch, Dot, EraId, MachineId, Missed, Point};
use blindmesh_store::Run;
use rangemap::RangeSet;

use super::holes::Log;

/// How many accounts of one log are read. Each repeats the last losses, and an earlier one shows as a hole anyway.
const MOST_READ: usize = 64;

/// A producer's logs of losses, by who can have signed them.
#[derive(Default)]
pub(super) struct Accounts {
    /// The last run of each log, as far as it is the machine's own.
    pub honest: Vec<Run>,
    /// The accounts that a thief could have signed, less their word that any position was unused.
    pub unsure: Vec<Account>,
}

impl Accounts {
    /// `runs` are those that are trusted at least in part, and `suspect` the other logs of losses.
    pub fn sort(
        log: &impl Log,
        (roster, producer): (&Roster, MachineId),
        runs: &[Run],
        suspect: &[Run],
    ) -> Self {
        let logs = Vec::from_iter(runs.iter().chain(suspect).copied().filter(Run::is_of_losses));
        let Some(mut tips) = roster.trusted(producer) else {
            return Self { honest: last_of(&logs), unsure: Vec::new() };
        };
        // A cut-off names every account, since an account has no time by which to tell the thief's.
        if roster.narrowest_cutoff(producer).is_some() {
            tips.clear();
        }
        let (mut honest, mut unsure) = (Vec::<Run>::new(), Vec::new());
        let mut latest_first = logs;
        latest_first.sort_unstable_by_key(|run| std::cmp::Reverse(run.start));
        for run in latest_first {
            let is_gone_on_from = honest.iter().any(|later| later.base == Some(run.tip));
            let is_named = |batch: &Batch| tips.iter().any(|tip: &Tip| tip.id == batch.id());
            let chain = Vec::from_iter(backwards(log, &run).take_while(|batch| batch.first() >= run.start));
            let beyond =
                if is_gone_on_from { 0 } else { chain.iter().take_while(|it| !is_named(it)).count() };
            honest.extend(chain.get(beyond).map(|last| Run { end: last.end(), tip: last.id(), ..run }));
            // A thief can sign any number, but only after the machine's own.
            let first_and_last = chain[..beyond].iter().rev().take(MOST_READ).chain(chain[..beyond].first());
            let accounts = first_and_last.filter_map(Batch::account);
            unsure.extend(accounts.map(|account| Account { unused: Vec::new(), ..account.clone() }));
        }
        Self { honest: last_of(&honest), unsure }
    }
}

fn last_of(runs: &[Run]) -> Vec<Run> {
    runs.iter().copied().filter(|run| run.is_last_among(runs)).collect()
}

/// A run's batches, and those that lead up to it.
fn backwards(log: &impl Log, run: &Run) -> impl Iterator<Item = Batch> {
    let at = |id, end: u64| log.batches_at(end - 1).into_iter().find(|batch| batch.id() == id);
    std::iter::successors(at(run.tip, run.end), move |it: &Batch| at(it.prev()?, it.first()))
}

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
    /// The furthest that any says of the disk that it took over from.
    pub follows: Option<Point>,
}

/// An object that its producer has named as lost, unread or waiting.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Named {
    pub object: Missed,
    pub is_given_up: bool,
    /// A life that names any of these began after the loss: its own news, and that of later accounts in its log.
    pub news: Vec<Dot>,
    /// If another card has followed its own: where that one's ordinals begin, and the era and the position that told of this.
    pub next_card: Option<(u64, EraId, u64)>,
    /// All that its disk had lost. Whatever was saved after it was saved after those before it too.
    pub(super) earlier: RangeSet<u64>,
}

impl Named {
    pub(super) fn new(object: Missed, is_given_up: bool, news: Vec<Dot>, earlier: RangeSet<u64>) -> Self {
        Self { object, is_given_up, news, next_card: None, earlier }
    }

    /// Whether these positions are of its disk, and no later than it.
    pub fn stands_for(&self, positions: &Range<u64>) -> bool {
        positions.contains(&self.object.position)
            || positions.end <= self.object.position && self.earlier.contains(&(positions.end - 1))
    }
}

impl Told {
    /// The sum of the `logs` that end with these runs, and of `single` accounts.
    pub fn of(log: &impl Log, of_objects: &[Run], logs: &[Run], single: &[Account]) -> Self {
        let (mut told, listed) =
            (Self::default(), RangeSet::from_iter(of_objects.iter().map(Run::positions)));
        for run in logs {
            let chain = backwards(log, run).take(MOST_READ);
            let accounts = Vec::from_iter(chain.filter_map(|batch| batch.account().cloned()));
            told.add(log, &listed, &accounts);
        }
        for account in single {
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
        self.follows = self.follows.max(latest.follows);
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
            self.name(Named::new(object, false, vec![object.news()], earlier));
        }
        let mut news = Vec::new();
        for account in accounts {
            news.extend(account.last_lost.map(|missed| missed.news()));
            if let Some(object) = account.last_lost.filter(is_missing) {
                return self.name(Named::new(object, true, news, lost));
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

#[cfg(test)]
mod tests {
    use blindmesh_roster::{Request, Role, Trust};
    use blindmesh_seal::{BatchId, Capsule, CapsuleId, MachineKey, MeshId, SealingKey, Signer};

    use super::*;
    use crate::whole::all_holes;

    struct Signed(Vec<Batch>);

    impl Log for Signed {
        fn has(&self, batch: BatchId, _: u64) -> bool {
            self.0.iter().any(|it| it.id() == batch)
        }

        fn batches_at(&self, position: u64) -> Vec<Batch> {
            self.0.iter().filter(|it| it.first() == position).cloned().collect()
        }

        fn last_era(&self, _: &Run) -> Option<EraId> {
            None
        }

        fn capsule(&self, _: CapsuleId) -> Option<Capsule> {
            None
        }
    }

    /// The holes of a gateway that signed these accounts, and whose removal names the first few.
    fn holes(accounts: &[Account], named: usize, is_cutoff: bool) -> Vec<(u64, u64)> {
        let (key, sealing) = (|it| MachineKey::from_seed([it; 32]), |it| SealingKey::from_seed(&[it; 32]));
        let signer = |it| Signer::new(key(it), MeshId::of(key(0).id(), &sealing(0)));
        let admin = Request::new(&key(1), Role::Analyst, "admin", None, None, Some(sealing(1))).unwrap();
        let gateway = Request::new(&key(2), Role::Gateway, "gauge", None, None, None).unwrap();
        let mut roster = Roster::found(&signer(0), sealing(0), &admin).unwrap();
        roster.admit(&signer(1), &[gateway], false).unwrap();
        let mut log = Vec::<Batch>::new();
        for account in accounts {
            log.push(account.sign(&signer(2), 0, log.last()));
        }
        let (start, last, named) = (log[0].first(), &log[log.len() - 1], &log[named - 1]);
        let tips = [Tip { start, end: named.end(), id: named.id() }].into();
        let remove = if is_cutoff { Roster::cut_off } else { Roster::remove };
        remove(&mut roster, &signer(1), vec![Trust { machine: key(2).id(), tips }]).unwrap();
        let run = Run { start, end: last.end(), base: None, tip: last.id() };
        let holes = all_holes(&Signed(log), (&roster, key(2).id()), &[run], &[], &[]);
        holes.iter().map(|hole| (hole.positions.start, hole.positions.end)).collect()
    }

    fn stretch(positions: Range<u64>) -> Vec<Range<u64>> {
        vec![positions]
    }

    #[test]
    fn a_thiefs_accounts_take_back_nothing_that_the_gateway_had_told() {
        let honest = Account { lost: stretch(3..4), unread: stretch(5..6), ..Account::default() };
        let denial = Account { unused: stretch(0..9), ..Account::default() };
        for thiefs in [vec![denial], vec![Account::default(); 3 * MOST_READ]] {
            let accounts = [std::slice::from_ref(&honest), &thiefs].concat();
            assert_eq!(holes(&accounts, 1, false), [(3, 4), (5, 6)]);
            assert_eq!(holes(&accounts, accounts.len(), true), [(3, 4), (5, 6)]);
        }
    }

    #[test]
    fn a_gateway_that_was_not_stolen_keeps_its_last_word() {
        let unread = Account { unread: stretch(5..6), ..Account::default() };
        assert_eq!(holes(&[unread, Account { unused: stretch(5..6), ..Account::default() }], 2, false), []);
    }
}
