//! Files with nothing cut out, for a reader of rows. A retracted part may have a file's header, and its rows may recur elsewhere.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use blindmesh_seal::ObjectId;

use crate::catalog::Object;
use crate::resolve::layout::{Layout, Lookup, Parts, fingerprint};
use crate::resolve::naming::{Files, other_files_of};
use crate::{File, Fingerprint, Reader, Result};

/// A file as its logger wrote it.
pub struct Written {
    /// Its retracted parts are read too.
    pub file: File,
    /// Where those are.
    pub cuts: Vec<Range<u64>>,
    /// Each of its gaps, with whether what follows that begins with the rest of a row.
    pub gaps: Vec<(Range<u64>, bool)>,
}

/// A file whose retracted rows other files may have too.
pub struct RetractedFile {
    /// Up to the last of its retracted parts that no admin has settled. Only those are its cuts.
    pub written: Written,
    /// What an admin settles, to say that no file has copies of them.
    pub settled_by: ObjectId,
    /// The ids of the files that are known to have none.
    pub spares: BTreeSet<ObjectId>,
}

/// What the labels say of a retracted file.
struct Source {
    /// Its last retracted part.
    last: Object,
    start: Object,
    names: BTreeSet<String>,
    merged_into: Vec<u64>,
}

impl File {
    /// Whether it is the start of a longer version, which has this size and a fingerprint that is wanted, even if the
    /// rest of that is hidden.
    pub async fn leads_to(
        &self,
        size: u64,
        is_wanted: impl Fn(&Fingerprint) -> bool + Send + Sync + 'static,
    ) -> Result<bool> {
        let Some(last) = self.layout().last_part() else { return Ok(false) };
        let found = self.reader().query(move |snapshot, visibility| {
            let mut end = None;
            snapshot.parts_backwards(&last, |it| {
                end = Some(it).filter(|it| {
                    it.part_end() == Some(size) && is_wanted(&fingerprint(it.key.id, size, &[]))
                });
                end.is_none()
            })?;
            end.map_or(Ok(false), |end| Parts::new(end, snapshot, visibility).descends_from(&last))
        });
        found.await
    }

    /// The same file with its retracted parts.
    pub async fn as_written(&self) -> Result<Written> {
        let cuts = Vec::from_iter(self.layout().cuts());
        let Some(last) = self.layout().last_part().filter(|_| !cuts.is_empty() || self.gaps().count() > 0)
        else {
            return Ok(Written {
                file: self.clone(),
                cuts,
                gaps: self.gaps().map(|it| (it, false)).collect(),
            });
        };
        let reader = self.reader().clone();
        self.reader()
            .query(move |snapshot, visibility| {
                reader.written(Parts::new((*last).clone(), snapshot, visibility), cuts.clone())
            })
            .await
    }
}

impl Reader {
    /// Those of a station's files that have retracted rows which some of these `others` may have copies of. The rows of a log
    /// that has had a name which `is_one_of_them` are the same rows in any of those.
    pub async fn retracted_files(
        &self,
        station: &str,
        others: impl Iterator<Item = &File>,
        is_one_of_them: impl Fn(&str) -> bool,
    ) -> Result<Vec<RetractedFile>> {
        if self.parts.store.roster().retracted().next().is_none() {
            return Ok(Vec::new());
        }
        let (reader, station) = (self.at(station), station.to_owned());
        let opener = reader.clone();
        let found = reader.query(move |snapshot, visibility| {
            let (files, mut all) = (Files { snapshot, visibility }, Vec::new());
            for (id, any) in files.files_with_retractions(&station)? {
                let Some((source, cuts)) = files.source_of(id, &any)? else { continue };
                let settled_by = if visibility.roster.is_retracted(&id) { id } else { source.last.key.id };
                let written = opener.written(Parts::new(source.last.clone(), snapshot, visibility), cuts)?;
                all.push((source, RetractedFile { written, settled_by, spares: BTreeSet::new() }));
            }
            Ok(all)
        });
        let (others, mut all) = (Arc::<[_]>::from_iter(others.map(|it| it.layout.clone())), Vec::new());
        for (source, mut file) in found.await? {
            if source.last.details.part.is_none() || !source.names.iter().any(|it| is_one_of_them(it)) {
                let others = others.clone();
                let spares = reader.query(move |snapshot, visibility| {
                    let (files, mut spares) = (Files { snapshot, visibility }, BTreeSet::new());
                    for other in others.iter() {
                        let mut last = other.last_part().as_deref().cloned();
                        snapshot.versions(&other.stat.name, |it| {
                            last = last.take().or(Some(it).filter(|it| it.key.id == other.stat.id));
                            Ok(last.is_none())
                        })?;
                        if !last.map_or(Ok(true), |it| files.may_be_a_copy(&it, &source))? {
                            spares.insert(other.stat.file.unwrap_or(other.stat.id));
                        }
                    }
                    Ok(spares)
                });
                file.spares = spares.await?;
            }
            let is_spared = |it: &Arc<Layout>| file.spares.contains(&it.stat.file.unwrap_or(it.stat.id));
            all.extend((!others.iter().all(is_spared)).then_some(file));
        }
        Ok(all)
    }

    /// Whether a station has yet to send something that it saved before its last batch.
    pub fn has_backlog_under(&self, station: &str) -> bool {
        match self.at(station).view() {
            Some(view) => view.excerpt.backlogged.lock().contains(station),
            None => self.parts.checker.has_backlog_under(station),
        }
    }

    /// Whether something that a station saved before its last batch has yet to come, or never will.
    pub fn has_holes_under(&self, station: &str) -> bool {
        self.parts.checker.has_holes_under(station)
    }

    fn written(&self, parts: Parts, cuts: Vec<Range<u64>>) -> Result<Written> {
        let parts = parts.with_retracted();
        let (layout, mut gaps) = (parts.layout()?.clone(), Vec::new());
        for gap in layout.gaps() {
            let mut is_in_a_row = false;
            parts.snapshot.parts_beside(&parts.last, gap.end..=gap.end, |it| {
                is_in_a_row |=
                    it.details.part.and_then(|it| it.marks).is_some_and(|it| it.begins_in_mid_row());
            })?;
            gaps.push((gap, is_in_a_row));
        }
        Ok(Written { file: File::new(self, layout), cuts, gaps })
    }
}

impl Files<'_> {
    /// The file with this id and this retracted object, and its cuts. `None` if all those are settled.
    fn source_of(self, id: ObjectId, any: &Object) -> Result<Option<(Source, Vec<Range<u64>>)>> {
        let Self { snapshot, visibility } = self;
        let (mut last, mut cuts, is_whole) = (None, Vec::new(), visibility.roster.is_retracted(&id));
        let mut take = |it: Object| {
            if it.details.size == 0 || !visibility.is_retracted(&it) || !self.is_trusted(&it) {
                return true;
            } else if !visibility.is_settled(it.key.id) && !visibility.is_settled(id) {
                // The last part of a file that is retracted whole stands for all of it.
                let end = it.part_end().unwrap_or(it.details.size);
                cuts.push(if is_whole { 0 } else { end - it.details.size }..end);
                last.get_or_insert(it);
            }
            !is_whole
        };
        if any.details.part.is_some() {
            snapshot.parts_backwards(any, take)?
        } else {
            _ = take(any.clone())
        }
        let Some(last) = last else { return Ok(None) };
        let markers = any.key_of_file().map_or(Ok(Vec::new()), |file| self.markers_of(file))?;
        let (start, names) = (self.start_of(any)?.unwrap_or_else(|| any.clone()), self.names_of(any)?);
        let merged_into = markers.iter().flat_map(other_files_of).collect();
        Ok(Some((Source { last, start, names, merged_into }, cuts)))
    }

    /// Whether the file that ends with this object can have taken rows from a retracted one.
    fn may_be_a_copy(self, last: &Object, source: &Source) -> Result<bool> {
        let (start, is_put) =
            (self.start_of(last)?.unwrap_or_else(|| last.clone()), last.details.part.is_none());
        let is_tied = last.key_of_file().is_some_and(|it| source.merged_into.contains(&it));
        if is_tied || start.key.id == source.start.key.id {
            return Ok(true);
        }
        let are_logs = !is_put && source.last.details.part.is_some();
        Ok(if self.is_later(&source.start, &start)? {
            // A card that knew nothing of a watched file may have saved its very rows again.
            are_logs && !self.is_on_disk_of(&start, &source.start)?
        } else if !self.names_of(last)?.is_disjoint(&source.names) {
            // What is put in its place is most likely there to correct it.
            !is_put
        } else {
            // Two logs that have grown side by side are two instruments'.
            !(are_logs && start.part_end() < last.part_end() && self.is_later(&source.last, &start)?)
        })
    }
}
