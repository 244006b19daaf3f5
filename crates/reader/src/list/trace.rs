//! Where the file is now of which a mirror has a copy.

use blindmesh_roster::Standing;
use serde::{Deserialize, Serialize};

use crate::catalog::Object;
use crate::content::comparing::past_continuations;
use crate::resolve::layout::{Lookup, Parts};
use crate::resolve::naming::{Files, Place, other_files_of};
use crate::{Reader, Result, Stat};

/// A file that has rows cut out must be laid out to be recognised. No more parts than this are tried so.
const MAX_LAID_OUT: usize = 8;
/// The rows of a file that an earlier release merged are looked for in so many others.
const MAX_MERGED_INTO: usize = 64;

/// What has become of a file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Whereabouts {
    /// It is listed under this name, or the file that has all its rows is.
    Listed(String),
    /// It was merged, and its rows are among those of the files that are listed under these names.
    Within(Vec<String>),
    /// It is not known, or is only an earlier version of a name.
    Unknown,
}

impl Whereabouts {
    /// The names of the listed files that have its rows.
    pub fn names(&self) -> &[String] {
        match self {
            Self::Listed(name) => std::slice::from_ref(name),
            Self::Within(names) => names,
            Self::Unknown => &[],
        }
    }
}

impl Files<'_> {
    /// Those of a file that has been followed to its end, as far as labels tell.
    pub(crate) fn whereabouts_of(&self, end: &Object, place: &Place) -> Result<Whereabouts> {
        Ok(match place {
            Place::Merged if self.merge_counts(end)? => Whereabouts::Within(self.names_with_rows_of(end)?),
            place => place.name(end).map_or(Whereabouts::Unknown, Whereabouts::Listed),
        })
    }

    /// An earlier release's marker names no file. These are the likeliest, and a mirror compares its copies in any case.
    fn names_written_near(&self, marker: &Object) -> Result<Vec<String>> {
        self.names_of_files(self.snapshot.files_written_near(marker, MAX_MERGED_INTO)?, marker)
    }
}

impl Reader {
    /// Follows the file that `name` once read as. `is_it` knows it by its [`Stat`]; `size` and `time_ns` are its copy's,
    /// and that time may be out by up to a second.
    pub async fn whereabouts(
        &self,
        name: &str,
        (size, time_ns): (u64, u64),
        is_it: impl Fn(&Stat) -> bool + Send + Sync + 'static,
    ) -> Result<Whereabouts> {
        let (reader, name) = (self.at(name), name.to_owned());
        reader.unfold_around(&name, size).await?;
        let found = reader
            .query(move |snapshot, visibility| {
                let files = Files { snapshot, visibility };
                let Some(part) = part_of_copy(files, &name, (size, time_ns), &is_it)? else {
                    return Ok(Whereabouts::Unknown);
                };
                let (mut end, mut place) = files.follow(part)?;
                // The copy of an earlier version goes where the last version has gone.
                if matches!(place, Place::Overwritten) {
                    (end, place) = files.last_version(end)?;
                }
                match files.whereabouts_of(&end, &place)? {
                    Whereabouts::Within(_) if other_files_of(&end).is_empty() => {
                        files.names_written_near(&end).map(Whereabouts::Within)
                    }
                    found => Ok(found),
                }
            })
            .await?;
        let found = past_continuations(found, &reader).await?;
        let Whereabouts::Within(names) = found else { return Ok(found) };
        let mut listed = Vec::new();
        for name in names {
            listed.extend_from_slice(past_continuations(Whereabouts::Listed(name), &reader).await?.names());
        }
        Ok(Whereabouts::Within(listed))
    }

    /// Whether such a copy has bytes that have since become suspect. Ask for its [`Self::whereabouts`] first.
    pub async fn is_copy_suspect(
        &self,
        name: &str,
        (size, time_ns): (u64, u64),
        is_it: impl Fn(&Stat) -> bool + Send + Sync + 'static,
    ) -> Result<bool> {
        let (reader, name) = (self.at(name), name.to_owned());
        let is_suspect = reader.query(move |snapshot, visibility| {
            if let Some(end) = part_of_copy(Files { snapshot, visibility }, &name, (size, time_ns), &is_it)? {
                // Its last rows are trusted, and those that it had before them may not be.
                return Ok(visibility.roster.standing(end.producer()) != Standing::Member
                    && Parts::new(end, snapshot, visibility).layout()?.gaps().next().is_some());
            }
            let (mut has_a_suspect, mut is_trusted) = (false, false);
            let labelled = blindmesh_seal::name_before_aside(&name).map(|(name, _)| name);
            for name in labelled.iter().chain([&name]) {
                snapshot.versions(name, |it| {
                    if visibility.is_suspect(&it) {
                        has_a_suspect |= is_near(&it, time_ns);
                    } else {
                        is_trusted |= is_near(&it, time_ns) && is_it(&Stat::of(&it));
                    }
                    Ok(!is_trusted)
                })?;
            }
            Ok(has_a_suspect && !is_trusted)
        });
        is_suspect.await
    }
}

fn is_near(object: &Object, time_ns: u64) -> bool {
    object.details.time_ns.abs_diff(time_ns) <= 1_000_000_000
}

fn part_of_copy(
    files: Files,
    name: &str,
    (size, time_ns): (u64, u64),
    is_it: &impl Fn(&Stat) -> bool,
) -> Result<Option<Object>> {
    let (mut found, mut laid_out) = (None, 0);
    let labelled = blindmesh_seal::name_before_aside(name).map(|(name, _)| name);
    for name in [Some(name), labelled.as_deref()].into_iter().flatten() {
        files.snapshot.versions(name, |it| {
            let is_near = is_near(&it, time_ns);
            let Some(end) = it.part_end().filter(|&end| is_near && end >= size && files.is_trusted(&it))
            else {
                return Ok(found.is_none());
            };
            let is_cut = end > size && laid_out < MAX_LAID_OUT && files.visibility.may_hide_beside(&it);
            laid_out += usize::from(is_cut);
            let stat = if is_cut {
                Parts::new(it.clone(), files.snapshot, files.visibility).stat()?
            } else {
                Stat::of(&it)
            };
            if found.is_none() && is_it(&stat) {
                found = Some(it);
            }
            Ok(found.is_none())
        })?;
    }
    Ok(found)
}
