//! Which archives keep which producer's batches. `docs/SHARES.md` gives the rules.
//!
//! `order` ranks the archives for each producer, and `line` picks from that order within the limits.
//! Nothing here depends on who is dark at the moment.

mod line;
mod order;
#[cfg(test)]
mod tests;

use std::cell::{LazyCell, OnceCell, RefCell};
use std::sync::Arc;

use blindmesh_roster::{Member, Offer, Roster};
use blindmesh_seal::MachineId;
use foldhash::HashMap;

pub(crate) use self::line::Line;
use self::order::{SCORE_BITS, Seed, score};
use crate::peers::affinity;

/// New archives are worth an alert if they will take more than one place in this many, of so many made-up producers.
const WEIGHTY: usize = 10;
const SAMPLED_PRODUCERS: u8 = 200;

/// The archives that fetch every new batch of a producer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Keepers {
    /// Every archive that has room, since no number of copies is in force.
    All,
    /// The best first. The first is fast, if any archive is.
    These(Arc<[MachineId]>),
}

impl Keepers {
    /// Whether an archive is one of them.
    pub fn contains(&self, archive: MachineId) -> bool {
        match self {
            Self::All => true,
            Self::These(keepers) => keepers.contains(&archive),
        }
    }
}

/// All that decides which places an archive gets.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Archive {
    pub id: MachineId,
    seed: Seed,
    pub site: Option<String>,
    pub offer: Offer,
    /// Whether it can be dialled.
    pub listens: bool,
    pub is_seasoned: bool,
    /// Whether its copies count towards the number that the admins ask for. They do while it is dark for a few days.
    pub counts: bool,
    /// Whether it has only the room left that is kept for copies up to the third.
    pub is_full: bool,
    /// Whether it has met an object that is too large for it.
    pub has_unfit: bool,
}

impl Archive {
    /// As the roster alone describes it.
    pub fn of(roster: &Roster, member: &Member) -> Self {
        Self {
            id: member.id,
            seed: Seed::of(member.id),
            site: member.site.clone(),
            offer: member.offer,
            listens: member.address.is_some(),
            is_seasoned: true,
            counts: !roster.is_draining(member.id),
            is_full: false,
            has_unfit: false,
        }
    }

    pub fn is_open(&self) -> bool {
        self.counts && !self.is_full
    }
}

/// One node's view of who keeps what. Two nodes may differ for a while, which costs a spare copy, or a later one.
#[derive(Clone, Debug)]
pub struct Shares {
    copies: Option<usize>,
    /// In order of id.
    archives: Vec<Archive>,
    /// Worked out when first asked for.
    keepers: RefCell<HashMap<MachineId, Arc<[MachineId]>>>,
    weighty_newcomers: OnceCell<Vec<MachineId>>,
}

impl Shares {
    /// By the roster alone, which is all that a gateway knows.
    pub fn of(roster: &Roster) -> Self {
        Self::new(roster.copies(), roster.archives().map(|member| Archive::of(roster, member)).collect())
    }

    pub(crate) fn new(copies: Option<usize>, archives: Vec<Archive>) -> Self {
        assert!(archives.is_sorted_by_key(|archive| archive.id));
        Self { copies, archives, keepers: RefCell::default(), weighty_newcomers: OnceCell::new() }
    }

    /// The number of copies that is in force. With `None`, every archive that has room keeps everything.
    pub fn copies(&self) -> Option<usize> {
        self.copies
    }

    /// The archives that fetch every new batch of a producer.
    pub fn keepers(&self, producer: MachineId) -> Keepers {
        let Some(copies) = self.copies else { return Keepers::All };
        let mut known = self.keepers.borrow_mut();
        Keepers::These(known.entry(producer).or_insert_with(|| self.choose_keepers(producer, copies)).clone())
    }

    /// Whether an archive fetches every new batch of a producer.
    pub fn is_keeper(&self, producer: MachineId, archive: MachineId) -> bool {
        self.is_open(archive) && self.keepers(producer).contains(archive)
    }

    /// Whether an archive takes copies beyond the third.
    pub fn is_open(&self, archive: MachineId) -> bool {
        self.archive(archive).is_some_and(Archive::is_open)
    }

    /// Sorts the archives for a producer, lowest first: its keepers in their order, then the others that are open, and then the rest.
    pub fn rank(&self, producer: MachineId, archive: MachineId) -> u64 {
        self.archive(archive).map_or(u64::MAX, self.ranking(producer))
    }

    fn ranking(&self, producer: MachineId) -> impl Fn(&Archive) -> u64 {
        let (keepers, seed) = (self.keepers(producer), LazyCell::new(move || Seed::of(producer)));
        move |archive| {
            let tier: u64 = if archive.is_open() { 1 } else { 2 };
            let within_tier = match &keepers {
                Keepers::All => affinity(producer, archive.id) >> (u64::BITS - SCORE_BITS),
                Keepers::These(keepers) => match keepers.iter().position(|&keeper| keeper == archive.id) {
                    Some(place) => return place as u64,
                    None => score(*seed, archive.seed, archive.offer.room),
                },
            };
            tier << SCORE_BITS | within_tier
        }
    }

    pub(crate) fn is_of(&self, copies: Option<usize>, archives: &[Archive]) -> bool {
        self.copies == copies && self.archives == archives
    }

    /// Whether a machine is an archive that is not meant to have everything.
    pub(crate) fn is_partial(&self, machine: MachineId) -> bool {
        self.archive(machine).is_some_and(|it| {
            !it.is_open() || it.has_unfit || self.copies.is_some() && it.offer.room.is_some()
        })
    }

    /// Every archive, by its [rank](Self::rank).
    pub(crate) fn ranked(&self, producer: MachineId) -> Vec<&Archive> {
        let mut ranked = Vec::from_iter(&self.archives);
        let rank = self.ranking(producer);
        ranked.sort_by_cached_key(|archive| rank(archive));
        ranked
    }

    /// The archives that are not seasoned, if they will take a large part of the places once they are.
    /// In a mesh that is new itself, none is told from the others.
    pub(crate) fn weighty_newcomers(&self) -> &[MachineId] {
        self.weighty_newcomers.get_or_init(|| {
            let new = Vec::from_iter(self.archives.iter().filter(|it| !it.is_seasoned).map(|it| it.id));
            let Some(copies) = self.copies.filter(|_| (1..self.archives.len()).contains(&new.len())) else {
                return Vec::new();
            };
            let seasoned = self.archives.iter().map(|it| Archive { is_seasoned: true, ..it.clone() });
            let later = Self::new(self.copies, seasoned.collect());
            let producers = (0..SAMPLED_PRODUCERS).map(|byte| MachineId::from_bytes([byte; 32]));
            let places = Vec::from_iter(producers.flat_map(|it| later.choose_keepers(it, copies).to_vec()));
            let theirs = places.iter().filter(|keeper| new.contains(keeper)).count();
            if theirs * WEIGHTY > places.len() { new } else { Vec::new() }
        })
    }

    pub(crate) fn archive(&self, id: MachineId) -> Option<&Archive> {
        self.archives.binary_search_by_key(&id, |archive| archive.id).ok().map(|at| &self.archives[at])
    }

    /// Some archives, in a producer's order.
    fn in_order(&self, producer: MachineId, is_meant: impl Fn(&Archive) -> bool) -> Vec<&Archive> {
        let (seed, mut meant) =
            (Seed::of(producer), Vec::from_iter(self.archives.iter().filter(|it| is_meant(it))));
        meant.sort_by_cached_key(|archive| score(seed, archive.seed, archive.offer.room));
        meant
    }

    /// An archive that declares no room keeps everything, so it is a keeper even if it gets no place.
    fn choose_keepers(&self, producer: MachineId, copies: usize) -> Arc<[MachineId]> {
        let open = self.in_order(producer, Archive::is_open);
        let mut line = Line::new(copies, open.clone());
        let placed = Vec::from_iter(line.next_fast().into_iter().chain(line).take(copies).map(|it| it.id));
        let boundless = open.iter().take_while(|it| it.offer.room.is_none()).map(|it| it.id);
        placed.iter().copied().chain(boundless.filter(|id| !placed.contains(id))).collect()
    }
}
