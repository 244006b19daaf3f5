//! Whose batches this node fetches unasked.
//!
//! A *lazy* node is a laptop that keeps only its own objects, as laptops do by default. It follows the archives' have-lists,
//! whose size does not grow with history, and counts copies from those. It *mirrors* only a few producers' batches.
//! A read fetches those of any other producer when it needs them.

use std::collections::BTreeSet;

use blindmesh_roster::{Role, Roster, Tip};
use blindmesh_seal::MachineId;
use blindmesh_store::Shelf;

use super::{is_partial, producers};
use crate::cx::Cx;
use crate::{Config, Keep};

pub(crate) fn is_lazy(role: Role, config: &Config) -> bool {
    role.reads() && config.keep == Keep::Own
}

#[derive(Default)]
pub(super) struct Scope {
    /// The starts of the names that are pinned or followed, once for each that wants them.
    prefixes: Vec<String>,
    /// The producers that could have such names.
    producers: BTreeSet<MachineId>,
    /// The producers of which an archive that keeps a share wants anything.
    pub share: BTreeSet<MachineId>,
}

impl Scope {
    pub fn add(&mut self, roster: &Roster, prefix: String) {
        self.prefixes.push(prefix);
        self.on_roster_changed(roster);
    }

    pub fn remove(&mut self, roster: &Roster, prefix: &str) {
        if let Some(index) = self.prefixes.iter().position(|it| it == prefix) {
            self.prefixes.swap_remove(index);
        }
        self.on_roster_changed(roster);
    }

    pub fn on_roster_changed(&mut self, roster: &Roster) {
        let is_wanted =
            |&id: &MachineId| self.prefixes.iter().any(|it| roster.station_of(id).name.may_hold(it));
        self.producers = producers(roster).filter(is_wanted).collect();
    }

    pub fn mirrors(&self, cx: &Cx, producer: MachineId) -> bool {
        if is_partial(cx) {
            return self.share.contains(&producer);
        }
        // What we list of a machine that is out passes for suspect until we list the tips that its removal trusts.
        let lacks_trusted_tips = || {
            let listed = cx.store.runs(Shelf::Listed, producer);
            let is_unlisted = |tip: &Tip| !listed.iter().any(|run| run.start < tip.end && tip.end <= run.end);
            !listed.is_empty() && cx.roster.trusted(producer).is_some_and(|tips| tips.iter().any(is_unlisted))
        };
        !is_lazy(cx.role, cx.config)
            || producer == cx.me()
            || self.producers.contains(&producer)
            || lacks_trusted_tips()
    }
}
