//! What other archives have said that they once held, and that none has now.
//!
//! An emptied archive becomes whole from the list of a last holder that cannot read its copy. That holder tells readers
//! what it lacks, but it may go dark. So it tells the other archives too, with each heartbeat, and they pass that on in
//! its name. Its next heartbeat takes the place of all that it said, and its removal ends it.

use std::collections::BTreeMap;

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;
use blindmesh_store::Shelf;

use crate::cx::Cx;
use crate::limits::PASSED_ON_LACKS;
use crate::wire::Lacked;

const LACKS_FILE: &str = "lacks-of-others";

#[derive(Default)]
pub(super) struct LacksOfOthers {
    by_archive: BTreeMap<MachineId, Vec<Lacked>>,
    is_unsaved: bool,
}

impl LacksOfOthers {
    pub fn start(&mut self, cx: &mut Cx) {
        if cx.role == Role::Archive {
            self.by_archive = cx.load_state(LACKS_FILE);
        }
    }

    pub fn hear(&mut self, archive: MachineId, mut lacks: Vec<Lacked>) {
        lacks.truncate(PASSED_ON_LACKS);
        lacks.shrink_to_fit();
        if self.by_archive.remove(&archive).unwrap_or_default() != lacks {
            self.is_unsaved = true;
        }
        self.by_archive.extend((!lacks.is_empty()).then_some((archive, lacks)));
    }

    pub fn save(&mut self, cx: &mut Cx) {
        if std::mem::take(&mut self.is_unsaved) {
            self.by_archive.retain(|&archive, _| cx.roster.member(archive).is_some());
            cx.save_state_if_changed(LACKS_FILE, &self.by_archive);
        }
    }

    /// Those that we do not hold either, each with its archive. One that says much crowds no other out.
    pub fn to_pass_on(&self, cx: &Cx) -> Vec<(MachineId, Lacked)> {
        let is_lacked = |&&(producer, band): &&Lacked| {
            band.is_possible() && !cx.store.layers(Shelf::Held, producer).has(band)
        };
        let members = self.by_archive.iter().filter(|(archive, _)| cx.roster.member(**archive).is_some());
        let share = PASSED_ON_LACKS.div_ceil(members.clone().count().max(1));
        members
            .flat_map(|(&archive, lacks)| {
                lacks.iter().filter(is_lacked).take(share).map(move |it| (archive, *it))
            })
            .collect()
    }
}
