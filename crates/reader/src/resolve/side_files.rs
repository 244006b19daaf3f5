//! A database's log or journal that belongs to an earlier version of it. Laid beside the present one, it would be played over that.

use crate::catalog::Object;
use crate::resolve::naming::Files;
use crate::{Flaw, Result};

/// What SQLite and DuckDB add to a database's name.
const ENDINGS: [&str; 3] = ["-wal", "-journal", ".wal"];
/// Every database's size is a multiple of this.
const LEAST_PAGE_BYTES: u64 = 512;
/// A tool that copies a folder may save a database so long after its side file.
const ONE_COPY_NS: u64 = 600_000_000_000;

impl Files<'_> {
    /// Says so if this is the end of a side file, and its database has been saved again without it.
    pub fn staleness_of(&self, side: &Object) -> Result<Option<Flaw>> {
        let owner = ENDINGS.iter().find_map(|ending| side.key.name.strip_suffix(ending));
        let Some(owner) = owner.filter(|_| size_of(side) > 0) else { return Ok(None) };
        let mut last_two = Vec::new();
        self.snapshot.versions(owner, |object| {
            if object.key.is_named() && self.visibility.counts(&object) && !self.visibility.is_hidden(&object)
            {
                last_two.push(object);
            }
            Ok(last_two.len() < 2)
        })?;
        let is_database = |it: &&Object| size_of(it) > 0 && size_of(it).is_multiple_of(LEAST_PAGE_BYTES);
        let is_stale =
            last_two.first().filter(is_database).is_some_and(|it| outlives(it, last_two.get(1), side));
        Ok(is_stale.then_some(Flaw::StaleSideFile))
    }
}

fn outlives(database: &Object, version_before: Option<&Object>, side: &Object) -> bool {
    let (own, side_saved_ns) = (&database.details, side.details.saved_ns());
    let has_own_time = own.time_ns != own.saved_ns();
    if (database.key.rank, database.key.ordinal) < (side.key.rank, side.key.ordinal) {
        return false;
    }
    // The clock has been set back between the two, or the database was written once the side file had been saved.
    if own.saved_ns().saturating_add(ONE_COPY_NS) < side_saved_ns
        || has_own_time && (side_saved_ns.saturating_add(1)..own.saved_ns()).contains(&own.time_ns)
    {
        return true;
    }
    // An upload has no time of its own, so nothing shows that the side file is not that of the version before.
    if !has_own_time && version_before.is_some() {
        return true;
    }
    let apart_ns = |it: &Object| it.details.saved_ns().abs_diff(side_saved_ns);
    own.time_ns > side.details.time_ns
        && apart_ns(database) > version_before.map_or(u64::MAX, apart_ns).min(ONE_COPY_NS)
}

fn size_of(object: &Object) -> u64 {
    object.part_end().unwrap_or(object.details.size)
}
