//! Suspect files whose names later files have taken. Each keeps the name that it would have if it were trusted, so that no
//! listing is silent about it before an admin has decided.

use super::{Files, Place};
use crate::Result;
use crate::catalog::Object;

impl Files<'_> {
    /// The aside names that the suspect files of a name may have.
    pub(super) fn possible_suspect_asides(&self, name: &str) -> Result<Vec<String>> {
        if !self.may_have_suspects(name) {
            return Ok(Vec::new());
        }
        let vouched = Files { snapshot: self.snapshot, visibility: &self.visibility.vouched() };
        let has_suspects = vouched.last_of_each_era(name)?.iter().any(|it| self.visibility.is_suspect(it));
        if has_suspects { vouched.possible_asides(name) } else { Ok(Vec::new()) }
    }

    /// The suspect last part of the file to which vouching would add rows under this name.
    pub fn suspect_aside(&self, name: &str) -> Result<Option<Object>> {
        if !self.may_have_suspects(name) {
            return Ok(None);
        }
        let vouched = Files { snapshot: self.snapshot, visibility: &self.visibility.vouched() };
        let Some(end) = vouched.aside(name)?.filter(|it| self.visibility.is_suspect(it)) else {
            return Ok(None);
        };
        let Some(file) = end.key_of_file() else {
            return Ok(self.visibility.awaits_a_decision(&end).then_some(end));
        };
        // If its trusted start still has the name, it warns there.
        for trusted in self.ends_beside(file, &end)?.iter().filter(|it| it.key.name == end.key.name) {
            if matches!(self.place_of(trusted)?, Place::Named) {
                return Ok(None);
            }
        }
        Ok(self.has_undecided_rows_after(&end, Some(0))?.then_some(end))
    }

    /// False if every machine of this name's station is a member.
    fn may_have_suspects(&self, name: &str) -> bool {
        let (roster, station) = (&self.visibility.roster, name.split('/').next().unwrap_or_default());
        let named = roster.find(station).filter(|it| roster.station_of(it.id).name.as_str() == station);
        named.is_none_or(|it| roster.station_mates(it.id).iter().any(|it| roster.member(it.id).is_none()))
    }

    /// Whether this part's file has suspect rows beyond an offset, which no admin has retracted.
    pub fn has_undecided_rows_after(&self, part: &Object, offset: Option<u64>) -> Result<bool> {
        let mut is_found = false;
        if self.visibility.roster.member(part.producer()).is_none() {
            self.snapshot.parts_backwards(part, |it| {
                is_found =
                    it.details.size > 0 && it.part_end() > offset && self.visibility.awaits_a_decision(&it);
                !is_found
            })?;
        }
        Ok(is_found)
    }
}
