//! Telling a follower that retracted rows have come back in a new file.

use std::collections::BTreeSet;

use blindmesh_roster::StationName;

use super::{Arrived, Bookmark, Feed};
use crate::comparing::Retracted;
use crate::excerpt::Source;
use crate::{Cause, Doubt, Doubts, Result, RetractedRows};

impl Feed {
    /// The conflicts that a read would give of the files which begin among these objects. It costs nothing unless something
    /// of the station is retracted.
    pub async fn returns_among(&self, station: &StationName, objects: &[Arrived]) -> Result<Doubts> {
        let begun = objects.iter().filter(|it| it.part.is_some() && it.offset == 0 && it.size > 0);
        let names = BTreeSet::from_iter(begun.map(|it| &it.name));
        if names.is_empty() || !self.has_retractions(station) {
            return Ok(Doubts::default());
        }
        self.reader.check(&station.prefix()).await?;
        let doubts = self.reader.doubts_of_reads(names.into_iter().cloned().collect()).await;
        let is_a_return = |it: &Doubt| matches!(it, Doubt::Conflict(it) if it.cause == Cause::SavedAgain);
        Ok(doubts.into_iter().flatten().filter(is_a_return).collect())
    }

    /// The station's rows that are retracted. They are fetched once for each roster.
    pub async fn retracted_rows(
        &self,
        station: &StationName,
        bookmark: &mut Bookmark,
    ) -> Result<RetractedRows> {
        if !self.has_retractions(station) {
            return Ok(RetractedRows::default());
        }
        let roster = self.remote.roster().digest();
        if let Some((_, rows)) = bookmark.retracted.as_ref().filter(|it| it.0 == roster) {
            return Ok(rows.clone());
        }
        let doubts = self.reader.check(&station.prefix()).await?;
        let rows = Retracted::at(&station.prefix(), &self.reader).await?.rows(&self.reader).await;
        bookmark.retracted = (rows.are_all() && !doubts.is_cut_off()).then(|| (roster, rows.clone()));
        Ok(rows)
    }

    fn has_retractions(&self, station: &StationName) -> bool {
        let roster = self.remote.roster();
        !roster.unplaced_retractions().is_empty()
            || roster.producers_with_retractions().any(|it| self.stations[station].contains(&it))
    }
}
