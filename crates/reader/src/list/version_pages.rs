//! The versions of one name, a page at a time, since a file of state can have millions.

use std::mem;

use blindmesh_seal::ObjectId;

use crate::catalog::visibility::Visibility;
use crate::catalog::{Object, Snapshot};
use crate::resolve::layout::{Lookup, Parts, VersionPicker};
use crate::resolve::naming::Files;
use crate::resolve::versions::Rank;
use crate::resolve::{Choice, Which, resolve};
use crate::{Answer, Doubts, Reader, Result, Version};

const VERSIONS_PER_PAGE: usize = 1024;

/// The versions of a name, the latest first.
pub struct VersionPages {
    reader: Reader,
    doubts: Doubts,
    search: Search,
    /// The next page, if it has been found already.
    found: Vec<Version>,
    /// The last page. A version in the next may only repeat one of these.
    given: Vec<Version>,
}

/// How far the name's objects have been gone through.
#[derive(Clone)]
struct Search {
    name: String,
    latest: Option<ObjectId>,
    /// The latest, if it only stands in for a retracted part, until that part's place is reached.
    renamed: Option<Object>,
    /// The id of that.
    stand_in: Option<ObjectId>,
    picker: VersionPicker,
    /// The place of the last object. `None` before the first page, and after the last.
    below: Option<(Rank, u64)>,
}

impl Reader {
    /// The versions of one full name, as this node knows them.
    pub async fn versions(&self, name: &str) -> Result<Answer<VersionPages>> {
        let (reader, wanted) = (self.at(name), name.to_owned());
        let first_page = reader.query(move |snapshot, visibility| {
            let latest = resolve(&wanted, Which::Latest, snapshot, visibility)?.found();
            let renamed = latest.as_ref().and_then(Choice::stand_in);
            let (latest, doubts) =
                latest.map(Choice::list).transpose()?.map(|it| (it.value.id, it.doubts)).unzip();
            let search = Search {
                name: wanted.clone(),
                latest,
                stand_in: renamed.as_ref().map(|it| it.key.id),
                renamed,
                picker: VersionPicker::default(),
                below: None,
            };
            let (search, mut found) = search.go_on(snapshot, visibility)?;
            if let Some(mut last) = (Files { snapshot, visibility }).suspect_aside(&wanted)? {
                last.key.name.clone_from(&wanted);
                found.push(describe(last, latest, snapshot, visibility)?);
            }
            // No label has an aside name. Its file is its one version, even if that is retracted.
            if let Some(end) = (Files { snapshot, visibility }).aside(&wanted)? {
                let shown = Files { snapshot, visibility }.shown_end(&end)?;
                for mut last in visibility.is_retracted(&end).then_some(end).into_iter().chain(shown) {
                    last.key.name.clone_from(&wanted);
                    found.push(describe(last, latest, snapshot, visibility)?);
                }
            }
            Ok(((search, found), doubts.unwrap_or_default()))
        });
        let ((search, found), mut doubts) = first_page.await?;
        self.confirm_conflicts(name, &mut doubts).await;
        let pages = VersionPages { reader, doubts: doubts.clone(), search, found, given: Vec::new() };
        Ok(Answer { value: pages, doubts })
    }
}

impl VersionPages {
    /// The next thousand or so, or `None` at the end.
    pub async fn next_page(&mut self) -> Result<Option<Vec<Version>>> {
        if self.found.is_empty() && self.search.below.is_some() {
            let search = self.search.clone();
            let go_on = move |snapshot: &Snapshot, visibility: &Visibility| {
                search.clone().go_on(snapshot, visibility)
            };
            (self.search, self.found) = self.reader.query(go_on).await?;
        }
        if self.found.is_empty() {
            return Ok(None);
        }
        self.given =
            self.reader.without_continued(mem::take(&mut self.found), &self.given, &self.doubts).await;
        Ok(Some(self.given.clone()))
    }
}

impl Search {
    fn go_on(mut self, snapshot: &Snapshot, visibility: &Visibility) -> Result<(Self, Vec<Version>)> {
        let (from, mut last_place, mut page) = (self.below.take(), None, Vec::new());
        let visit = |object: Object| {
            // Forks share a place, and the next page begins below it.
            let place = Some((object.key.rank, object.ordinal()));
            if page.len() >= VERSIONS_PER_PAGE && place != last_place {
                self.below = last_place;
                return Ok(false);
            }
            last_place = place;
            let renamed =
                self.renamed.take_if(|it| (it.key.rank, it.ordinal()) == (object.key.rank, object.ordinal()));
            // The rows that stand in may have had this name before, and are listed once.
            let is_listed = self.picker.picks(&object, visibility) && Some(object.key.id) != self.stand_in;
            for object in is_listed.then_some(object).into_iter().chain(renamed) {
                page.push(describe(object, self.latest, snapshot, visibility)?);
            }
            Ok(true)
        };
        match from {
            Some((rank, ordinal)) => snapshot.versions_below(&self.name, rank, ordinal, visit)?,
            None => snapshot.versions(&self.name, visit)?,
        }
        Ok((self, page))
    }
}

fn describe(
    last: Object,
    latest: Option<ObjectId>,
    snapshot: &Snapshot,
    visibility: &Visibility,
) -> Result<Version> {
    let (suspect, retracted) = (visibility.is_suspect(&last), visibility.is_retracted(&last));
    let stat = Parts::new(last, snapshot, visibility).stat()?;
    Ok(Version { latest: Some(stat.id) == latest, stat, suspect, retracted })
}
