//! Whether a file that was saved whole goes on from an earlier one of its name, and so was begun when that was.

use blindmesh_seal::{Displaces, Warrant};

use super::Side;
use crate::catalog::{Object, has_every_row};
use crate::list::period::labelled;
use crate::resolve::layout::Lookup;
use crate::resolve::naming::Files;
use crate::resolve::{Choice, Which, resolve};
use crate::{Reader, Result, Stat};

/// What a file may go on from.
enum Forerunners {
    None,
    /// A snapshot of the same database, early enough, of which it has every row.
    Proved,
    /// The file itself, and the earlier ones, each with its start. The latest comes first.
    ToCompare(Box<Side>, Vec<(Side, Object)>),
}

impl Reader {
    /// Whether a file has all of another that was begun under its name before some time. A new card saves a log again, and
    /// so does each `put`. If the two cannot be compared, it may have.
    pub async fn goes_on_from_before(&self, file: &Stat, time_ns: u64) -> Result<bool> {
        let (name, id) = (labelled(file), file.id);
        let reader = self.with_every_version_of(&name).await?;
        let found = reader.query(move |snapshot, visibility| {
            let last =
                resolve(&name, Which::Version(id), snapshot, visibility)?.found().map(Choice::into_last);
            last.map_or(Ok(Forerunners::None), |it| Files { snapshot, visibility }.forerunners(&it, time_ns))
        });
        let (own, earlier) = match found.await? {
            Forerunners::None => return Ok(false),
            Forerunners::Proved => return Ok(true),
            Forerunners::ToCompare(own, earlier) => (own, earlier),
        };
        for (side, start) in earlier {
            if reader.first_time_of(&start).await? < time_ns {
                return Ok(side.size > 0 && Box::pin(side.is_start_of(&own, &reader)).await != Some(false));
            }
        }
        Ok(false)
    }
}

impl Files<'_> {
    fn forerunners(self, last: &Object, time_ns: u64) -> Result<Forerunners> {
        let start_of = |it: &Object| -> Result<Object> {
            let start = if it.details.part.is_some() { self.start_of(it)? } else { None };
            Ok(start.unwrap_or_else(|| it.clone()))
        };
        let start = start_of(last)?;
        let lineage_of = |it: &Object| match it.details.part?.warrant {
            Some(Warrant::Over(lineage)) => Some(lineage.first),
            _ => it.key_of_file(),
        };
        let is_proved = start.details.part.is_some_and(|it| has_every_row(it, start.details.size));
        // Its gateway saw it begin, or a listing warns of what it has overwritten.
        if !is_proved
            && matches!(
                start.details.part.and_then(|it| it.displaces),
                Some(Displaces::Log | Displaces::Version)
            )
        {
            return Ok(Forerunners::None);
        }
        let mut earlier = Vec::<(Object, Object)>::new();
        self.snapshot.versions_below(&start.key.name, start.key.rank, start.ordinal(), |it| {
            let is_known = it.details.part.is_some()
                && [last]
                    .into_iter()
                    .chain(earlier.last().map(|it| &it.0))
                    .any(|other| other.key_of_file() == it.key_of_file());
            let is_whole_and_later =
                it.details.part.is_none_or(|_| is_proved) && it.details.time_ns >= time_ns;
            if is_known || is_whole_and_later || !it.key.is_named() || !self.visibility.shows(&it) {
                return Ok(true);
            }
            let start = start_of(&it)?;
            let is_later = start.details.time_ns >= time_ns;
            earlier.push((it, start));
            Ok(is_later)
        })?;
        Ok(match earlier.first() {
            None => Forerunners::None,
            Some((it, _)) if is_proved && lineage_of(it) == lineage_of(&start) => Forerunners::Proved,
            Some(_) => {
                let sides =
                    earlier.into_iter().map(|(end, start)| Ok((Side::ending_with(&end, self)?, start)));
                Forerunners::ToCompare(Side::ending_with(last, self)?.into(), sides.collect::<Result<_>>()?)
            }
        })
    }
}
