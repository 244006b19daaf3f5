//! Questions about the times of files.
//!
//! [`Files::may_be_since`] says which names bear on a listing since some time. Every laptop goes by that one rule,
//! whether it has the whole catalog or an excerpt. A name that fails it has no line in
//! the listing however its doubts are resolved, so the listing says nothing of it.

use std::collections::BTreeSet;
use std::ops::Range;

use blindmesh_seal::{ObjectId, name_before_aside};

use crate::catalog::Object;
use crate::resolve::layout::Lookup;
use crate::resolve::naming::Files;
use crate::resolve::{Choice, Which, resolve};
use crate::{File, Reader, Result, Stat, Want, is_time_doubtful};

impl Reader {
    /// The files of this name that have had a time which is possible and no earlier than this. `None` stands for all that
    /// did not grow.
    pub async fn files_dated_since(&self, name: &str, since_ns: u64) -> Result<BTreeSet<Option<ObjectId>>> {
        let name = name.to_owned();
        self.at(&name)
            .query(move |snapshot, visibility| Files { snapshot, visibility }.dated_since(&name, since_ns))
            .await
    }

    /// Whether a file that grew had been begun by some time. If its start has not arrived, it may have been.
    pub async fn was_begun_before(&self, file: &Stat, time_ns: u64) -> Result<bool> {
        let (reader, name, id) = (self.at(&file.name), labelled(file), file.id);
        let start = reader.query(move |snapshot, visibility| {
            let last =
                resolve(&name, Which::Version(id), snapshot, visibility)?.found().map(Choice::into_last);
            let last = last.filter(|it| it.details.part.is_some());
            last.map(|it| Files { snapshot, visibility }.start_of(&it)).transpose()
        });
        Ok(match start.await? {
            None => false,
            Some(None) => true,
            Some(Some(start)) => reader.first_time_of(&start).await? < time_ns,
        })
    }

    /// A reader at this name. An excerpt that was made for a period may lack its earlier versions.
    pub(crate) async fn with_every_version_of(&self, name: &str) -> Result<Self> {
        let (reader, every_version) =
            (self.at(name), Want::Listing { prefix: name.to_owned(), since_ns: None });
        if reader.view().is_some_and(|view| !view.want.takes_in(&every_version)) {
            return Ok(reader.check_for(name, &[every_version]).await?.0.at(name));
        }
        Ok(reader)
    }

    /// Whether a file that is dated before some time may have been written since, because its clock has gone back.
    pub async fn has_clock_gone_back(&self, file: &Stat, since_ns: u64) -> Result<bool> {
        let file = file.clone();
        self.at(&file.name)
            .query(move |snapshot, visibility| {
                Files { snapshot, visibility }.has_clock_gone_back(&file, since_ns)
            })
            .await
    }
}

impl File {
    /// Whether any object under its name but its own last one has a time in this range.
    pub async fn has_other_dated(&self, times_ns: Range<u64>) -> Result<bool> {
        let (name, id) = (labelled(self.stat()), self.stat().id);
        let reader = self.reader().with_every_version_of(&name).await?;
        let (wanted, times) = (name.clone(), times_ns.clone());
        let is_listed = reader.query(move |snapshot, _| {
            let (mut has_itself, mut has_other) = (false, false);
            snapshot.versions(&wanted, |it| {
                has_itself |= it.key.id == id;
                has_other = it.key.id != id && times.contains(&it.details.time_ns);
                Ok(!has_other)
            })?;
            // If the link has gone since the file was opened, nothing shows that there is none.
            Ok(has_other || !has_itself)
        });
        Ok(is_listed.await? || reader.has_folded_dated(&name, &times_ns).await?)
    }
}

impl Files<'_> {
    /// Whether anything that a name could read as is recent enough, or has a time that cannot be believed.
    pub fn may_be_since(self, name: &str, since_ns: u64) -> Result<bool> {
        let may_be_recent =
            |it: &Object| since_ns <= it.details.time_ns || is_time_doubtful(it.details.time_ns);
        let (mut is_found, mut later_ns) = (false, u64::MAX);
        self.snapshot.versions(name, |it| {
            let went_back = std::mem::replace(&mut later_ns, it.details.time_ns) < it.details.time_ns;
            is_found = it.key.is_named() && (went_back || may_be_recent(&it));
            Ok(!is_found)
        })?;
        if let Some(end) = self.aside(name)? {
            is_found |= may_be_recent(&end);
            self.snapshot.versions_below(&end.key.name, end.key.rank, end.ordinal(), |before| {
                is_found |= end.details.time_ns < before.details.time_ns;
                Ok(false)
            })?;
        }
        Ok(is_found || self.moved_here_since(name, since_ns)?.is_some())
    }

    /// See [`Reader::has_clock_gone_back`]. Either the object before it under its name has a later time, or it was once recent.
    pub fn has_clock_gone_back(self, file: &Stat, since_ns: u64) -> Result<bool> {
        let (mut is_passed, mut earlier_ns) = (false, None);
        self.snapshot.versions(&labelled(file), |other| {
            earlier_ns = Some(other.details.time_ns).filter(|_| is_passed);
            is_passed |= other.key.id == file.id;
            Ok(earlier_ns.is_none())
        })?;
        let follows_a_later = earlier_ns.is_some_and(|it| file.time_ns < it && !is_time_doubtful(it));
        Ok(follows_a_later || !self.dated_since(&file.name, since_ns)?.is_empty())
    }

    fn dated_since(self, name: &str, since_ns: u64) -> Result<BTreeSet<Option<ObjectId>>> {
        let mut files = BTreeSet::from_iter(self.moved_here_since(name, since_ns)?.map(Some));
        self.snapshot.versions(name, |it| {
            files.extend(self.is_recent(&it, since_ns).then(|| it.file_id()));
            Ok(true)
        })?;
        Ok(files)
    }

    /// The file that came to this name last, by a move or by going aside, if it had a recent part before that.
    fn moved_here_since(self, name: &str, since_ns: u64) -> Result<Option<ObjectId>> {
        let mut end = self.aside(name)?;
        self.snapshot.versions(name, |last| {
            end.get_or_insert(last);
            Ok(false)
        })?;
        let Some((key, end)) = end.and_then(|end| Some((end.key_of_file()?, end))) else { return Ok(None) };
        let mut is_found = false;
        if self.snapshot.spans_of(key)?.iter().any(|span| span.name != name) {
            self.snapshot.parts_backwards(&end, |part| {
                is_found = part.key.name != name && self.is_recent(&part, since_ns);
                !is_found
            })?;
        }
        Ok(end.file_id().filter(|_| is_found))
    }

    fn is_recent(self, object: &Object, since_ns: u64) -> bool {
        let time_ns = object.details.time_ns;
        since_ns <= time_ns && !is_time_doubtful(time_ns) && self.visibility.shows(object)
    }
}

/// The name under which a file's parts were saved, which differs if it is aside.
pub(crate) fn labelled(file: &Stat) -> String {
    name_before_aside(&file.name).map_or_else(|| file.name.clone(), |(name, _)| name)
}
