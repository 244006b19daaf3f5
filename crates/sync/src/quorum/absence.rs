//! How long each archive has been out of reach.
//!
//! A dead archive counts in its list until it is removed, and removing it takes a quorum. So the operator must hear of the
//! dead well before there are too many. Only archives are up enough to keep this time, and laptops take their word.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_seal::MachineId;

use crate::cx::Cx;

const FILE: &str = "dark-since";
const WEEK_S: u32 = 7 * 24 * 3600;

/// For each archive that is dark, the seconds since 2020 at which we first missed it.
#[derive(Default)]
pub(crate) struct Absences(BTreeMap<MachineId, u32>);

impl Absences {
    pub fn load(cx: &mut Cx) -> Self {
        Self(cx.load_state(FILE))
    }

    /// Gives those that have been dark for a week. One that is neither `in_reach` nor `dark` is still being dialled.
    pub fn review(
        &mut self,
        cx: &mut Cx,
        in_reach: &BTreeSet<MachineId>,
        dark: &BTreeSet<MachineId>,
    ) -> Vec<MachineId> {
        let Some(now_s) = (cx.config.clock)() else { return Vec::new() };
        self.0.retain(|&archive, _| cx.roster.member(archive).is_some() && !in_reach.contains(&archive));
        for &archive in dark {
            // A clock that has been set back must not put the alert off.
            self.0.entry(archive).and_modify(|since| *since = now_s.min(*since)).or_insert(now_s);
        }
        cx.save_state_if_changed(FILE, &self.0);
        dark.iter().copied().filter(|archive| now_s - self.0[archive] >= WEEK_S).collect()
    }
}
