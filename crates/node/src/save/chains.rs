//! The chains of keys that are in use. They are never written down, so they end with the process.
//!
//! A log keeps the seal of a chain until it has sent that chain's objects, and the seal opens them all. So what is held
//! back has a chain of its own, or it would keep open for months the readings that were saved beside it.
//!
//! Two chains prove no order between them, beyond what each named at its start. So one begins again before it saves a
//! name or a file that the other has saved since.

use std::collections::HashSet;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::{Duration, SystemTime};

use blindmesh_roster::Roster;
use blindmesh_seal::{CHAIN_LINKS, Chain, Label, MachineId};

use crate::clock::Setting;

const LIFETIME: Duration = Duration::from_secs(24 * 60 * 60);
/// A chain ends sooner than remember more of the other's subjects than this.
const MOST_UNNAMED: usize = CHAIN_LINKS as usize;

/// Hashes of what an object must be ordered within: its name, and its file if it is a part. A collision costs a capsule.
#[derive(Clone, Copy)]
pub(super) struct Subjects([Option<u64>; 2]);

impl Subjects {
    pub fn of(label: &Label) -> Self {
        let mut name = DefaultHasher::new();
        label.name.hash(&mut name);
        Self([Some(name.finish()), label.part.map(|part| part.file)])
    }
}

/// Objects of different kinds share no chain.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Kind {
    pub is_held_back: bool,
    /// Whether it is of a library. That opens the whole fleet, so it shares no capsule with anything that a pin may keep.
    pub is_filed: bool,
}

/// That of all other logs, and that of the held-back one.
#[derive(Default)]
pub(super) struct Chains([Option<DatedChain>; 2]);

struct DatedChain {
    chain: Chain,
    kind: Kind,
    started: SystemTime,
    /// How the clock was set when it was last used.
    clock: Setting,
    /// A guest that has this chain's seed could open all that it goes on to wrap.
    former_guests: [u8; 32],
    /// The subjects that the other chain has saved since this one began.
    unnamed: HashSet<u64>,
}

impl Chains {
    /// The chain for these objects, which `start` begins if the present one will not do.
    pub fn fit(
        &mut self,
        roster: &Roster,
        (kind, subjects): (Kind, &[Subjects]),
        start: impl FnOnce() -> Chain,
    ) -> &mut Chain {
        let subjects = || subjects.iter().flat_map(|it| it.0).flatten();
        let [others, held_back] = &mut self.0;
        let (ours, theirs) = if kind.is_held_back { (held_back, others) } else { (others, held_back) };
        theirs.iter_mut().for_each(|it| it.unnamed.extend(subjects()));
        theirs.take_if(|it| it.unnamed.len() > MOST_UNNAMED);
        ours.take_if(|it| {
            it.clock.has_jumped()
                || !it.serves(roster)
                || it.kind != kind
                || subjects().any(|subject| it.unnamed.contains(&subject))
        });
        &mut ours.get_or_insert_with(|| DatedChain::new(start(), kind, roster)).chain
    }

    /// Ends those that a removal has made stale. Says whether that of the other logs was.
    pub fn end_if_stale(&mut self, roster: &Roster) -> bool {
        let [others, held_back] = &mut self.0;
        held_back.take_if(|it| !it.serves(roster));
        others.take_if(|it| !it.serves(roster)).is_some()
    }
}

impl DatedChain {
    fn new(chain: Chain, kind: Kind, roster: &Roster) -> Self {
        let former_guests = former_guests_of(chain.capsule().producer(), roster);
        let (started, clock) = (SystemTime::now(), Setting::now());
        Self { chain, kind, started, clock, former_guests, unnamed: HashSet::new() }
    }

    /// The engine checks the capsule again as its batch leaves. This only spares that batch a cover.
    fn serves(&self, roster: &Roster) -> bool {
        !self.chain.is_spent()
            && self.started.elapsed().is_ok_and(|age| age < LIFETIME)
            && roster.suits_saving(self.chain.capsule())
            && self.former_guests == former_guests_of(self.chain.capsule().producer(), roster)
    }
}

fn former_guests_of(gateway: MachineId, roster: &Roster) -> [u8; 32] {
    roster.former_guests_digest(gateway, SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_secs()))
}
