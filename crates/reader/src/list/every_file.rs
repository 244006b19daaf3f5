//! Every file that has ever had certain names, for a reader of rows. No listing is asked, so nothing is folded or merged.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use blindmesh_seal::ObjectId;
use futures_util::{StreamExt, stream};

use crate::catalog::Object;
use crate::resolve::layout::{Layout, Lookup, each_version};
use crate::resolve::naming::{Files, Place, is_merged};
use crate::resolve::{Resolved, Which, resolve, unlisted};
use crate::tasks::ahead;
use crate::{Answer, Doubt, Doubts, File, Flaw, Reader, Result};

const PAGES_AT_ONCE: usize = 4;

/// What has been found under some names.
#[derive(Default)]
struct Found {
    /// Each with the id of its last part, and whether it is listed.
    files: Vec<(ObjectId, bool, Answer<Layout>)>,
    /// For the id of each file, that of the one which had its name before it.
    follows: Vec<(ObjectId, ObjectId)>,
    /// Those of the names that read as nothing, and of the versions that are left out.
    doubts: Doubts,
}

/// A file that has had a wanted name.
pub struct FormerFile {
    /// With its doubts.
    pub file: Answer<File>,
    /// The [id](crate::Stat::file) of the file that had that name before it, or of that object if it did not grow.
    pub follows: Option<ObjectId>,
}

impl Reader {
    /// Each file that has had a wanted name with this prefix, once, up to its last part. Under each name the earliest comes
    /// first. A file that is not listed has the last name that its logger gave it.
    ///
    /// `known` are the doubts of a check that covered the prefix. Nothing is refused: the caller weighs the doubts.
    pub async fn every_file(
        &self,
        prefix: &str,
        is_wanted: impl Fn(&str) -> bool,
        known: &Doubts,
    ) -> Result<Answer<Vec<FormerFile>>> {
        let (mut all, mut seen, mut doubts) = (Vec::new(), BTreeSet::new(), Doubts::default());
        let (mut pages, mut follows) = (Vec::new(), BTreeMap::new());
        let mut names = self.names_after(prefix, None).await?;
        while let Some(last) = names.last().cloned() {
            pages.push((self.at(&last), Arc::<[_]>::from_iter(names.into_iter().filter(|it| is_wanted(it)))));
            names = self.names_after(prefix, Some(&last)).await?;
        }
        let look_up = |(reader, wanted): (Self, Arc<[String]>)| {
            let bearing = known.clone();
            ahead(async move {
                let found = reader.query(move |snapshot, visibility| {
                    let (files, mut found) = (Files { snapshot, visibility }, Found::default());
                    wanted.iter().try_for_each(|name| files.add_files_of(name, &bearing, &mut found))?;
                    Ok(found)
                });
                (found.await, reader)
            })
        };
        let mut pages = stream::iter(pages).map(look_up).buffered(PAGES_AT_ONCE).boxed();
        while let Some((found, reader)) = pages.next().await {
            let found = found?;
            doubts.extend(found.doubts);
            found.follows.into_iter().for_each(|(file, before)| _ = follows.entry(file).or_insert(before));
            for (_, is_listed, mut file) in found.files.into_iter().filter(|(id, ..)| seen.insert(*id)) {
                let id = file.value.stat.file.unwrap_or(file.value.stat.id);
                if reader.view().is_some_and(|it| it.excerpt.in_period.lock().leaves_out(id)) {
                    continue;
                } else if is_listed {
                    file.doubts = file.value.confirmed(file.doubts, &reader).await;
                }
                file.doubts = file.doubts.only(|it| !it.is_of_repeated_rows());
                all.push((id, file.map(|layout| File::new(&reader, layout))));
            }
        }
        let all = all.into_iter().map(|(id, file)| FormerFile { file, follows: follows.get(&id).copied() });
        Ok(Answer { value: all.collect(), doubts })
    }
}

impl Files<'_> {
    fn add_files_of(self, name: &str, known: &Doubts, found: &mut Found) -> Result<()> {
        let Self { snapshot, visibility } = self;
        let (mut versions, mut suspects) = (Vec::from_iter(self.aside(name)?), Vec::new());
        each_version(name, snapshot, visibility, |it| {
            suspects.extend(visibility.awaits_a_decision(&it).then(|| it.clone()));
            versions.extend(Some(it).filter(|it| self.is_trusted(it) && !is_merged(it)));
            Ok(true)
        })?;
        for suspect in suspects {
            // An empty part, as a renaming leaves, hides no row.
            if suspect.details.size > 0 || self.has_undecided_rows_after(&suspect, Some(0))? {
                found.doubts.extend([Doubt::Flaw(name.to_owned(), Flaw::SuspectVersions)]);
                break;
            }
        }
        let (mut is_resolved, mut before) = (false, None);
        for version in versions.into_iter().rev() {
            let (end, place) = self.follow_past_markers(version)?;
            let listed = place.name(&end).map(|name| resolve(&name, Which::Latest, snapshot, visibility));
            let listed = listed.transpose()?.and_then(Resolved::found);
            let listed = listed.filter(|it| it.last().file_id().unwrap_or(it.last().key.id) == id_of(&end));
            let is_listed = listed.is_some();
            is_resolved = is_listed && place.name(&end).as_deref() == Some(name);
            let choice = if is_listed { listed } else { unlisted(&end, self)? };
            if let Some(choice) = choice {
                let id = id_of(&end);
                found.follows.extend(before.replace(id).filter(|&it| it != id).map(|it| (id, it)));
                found.files.push((choice.last().key.id, is_listed, choice.read(known)?.map(|it| it.layout)));
            }
        }
        if is_resolved {
            return Ok(());
        }
        // A version that is suspect or unfinished has no file of its own here.
        match resolve(name, Which::Latest, snapshot, visibility)? {
            Resolved::Hidden { is_suspect: true } => {
                found.doubts.extend([Doubt::Flaw(name.to_owned(), Flaw::Hidden { is_suspect: true })]);
            }
            Resolved::Found(it) if found.files.last().is_none_or(|(id, ..)| *id != it.last().key.id) => {
                found.files.push((it.last().key.id, true, it.read(known)?.map(|it| it.layout)));
            }
            _ => {}
        }
        Ok(())
    }

    /// As [`follow`](Self::follow), but a file that was merged ends with its own last part.
    pub(crate) fn follow_past_markers(&self, part: Object) -> Result<(Object, Place)> {
        let (end, place) = self.follow(part.clone())?;
        if !is_merged(&end) {
            return Ok((end, place));
        }
        for later in self.later_ends(&part)?.into_iter().filter(|it| !is_merged(it)) {
            if self.goes_on(&part, &later)? {
                return Ok((later, place));
            }
        }
        Ok((part, place))
    }
}

fn id_of(end: &Object) -> ObjectId {
    end.file_id().unwrap_or(end.key.id)
}
