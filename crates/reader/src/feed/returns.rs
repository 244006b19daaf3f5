//! Telling a follower that retracted rows have come back in a new file.

use std::collections::BTreeSet;

use blindmesh_roster::StationName;

use super::{Arrived, Feed};
use crate::excerpt::Source;
use crate::returns::Returns;
use crate::{Doubts, Result};

impl Feed {
    /// The conflicts that a read would give of the files which begin among these objects. It costs nothing unless something
    /// of the station is retracted.
    pub async fn returns_among(&self, station: &StationName, objects: &[Arrived]) -> Result<Doubts> {
        let roster = self.remote.roster();
        let begun = objects.iter().filter(|it| it.part.is_some() && it.offset == 0 && it.size > 0);
        let names = BTreeSet::from_iter(begun.map(|it| &it.name));
        let has_retractions = || {
            !roster.unplaced_retractions().is_empty()
                || roster.producers_with_retractions().any(|it| self.stations[station].contains(&it))
        };
        if names.is_empty() || !has_retractions() {
            return Ok(Doubts::default());
        }
        self.reader.check(&station.prefix()).await?;
        let returns = Returns::at(&station.prefix(), &self.reader).await?;
        Ok(names.into_iter().flat_map(|name| returns.doubts_of(name)).collect())
    }
}
