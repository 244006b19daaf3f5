//! Files with nothing cut out, for a reader of rows. A retracted part may have a file's header, and its rows may recur elsewhere.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;

use blindmesh_seal::{ObjectId, name_before_aside};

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
    /// The places among the others of those that are known to have none.
    pub spares: BTreeSet<usize>,
}

/// What the labels say of a file.
struct Source {
    /// Its last part, or the last that is retracted.
    last: Object,
    start: Object,
    names: BTreeSet<String>,
    merged_into: Vec<u64>,
}

impl File {
    /// Whether it begins with all of another version, or that with all of it. The other has this size and a fingerprint that
    /// is wanted. It may be hidden, or its gateway may have saved the same bytes again in other parts.
    pub async fn is_in_line_with(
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
            let Some(end) = end else { return Ok(false) };
            let mut ends = [end, Object::clone(&last)];
            ends.sort_by_key(Object::part_end);
            let [shorter, longer] = ends;
            Parts::new(longer, snapshot, visibility).descends_from(&shorter)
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
        let found = found.await?;
        let bears_on_all =
            |it: &Source| it.last.details.part.is_some() && it.names.iter().any(|it| is_one_of_them(it));
        if found.iter().all(|it| bears_on_all(&it.0)) {
            return Ok(found.into_iter().map(|it| it.1).collect());
        }
        let (layouts, mut all) = (Vec::from_iter(others.map(|it| it.layout.clone())), Vec::new());
        let count = layouts.len();
        let others =
            reader.query(move |snapshot, visibility| Files { snapshot, visibility }.lives_of(&layouts));
        let others = Arc::new(others.await?);
        for (source, mut file) in found {
            if !bears_on_all(&source) {
                let others = others.clone();
                let spares = reader.query(move |snapshot, visibility| {
                    let (files, mut spares) = (Files { snapshot, visibility }, BTreeSet::new());
                    for (place, other) in others.iter() {
                        spares.extend((!files.may_be_a_copy(other, &source)?).then_some(*place));
                    }
                    Ok(spares)
                });
                file.spares = spares.await?;
            }
            all.extend((file.spares.len() < count).then_some(file));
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

    /// Each of these files that the catalog has, with its place among them.
    fn lives_of(self, layouts: &[Arc<Layout>]) -> Result<Vec<(usize, Source)>> {
        let (mut whole, mut all) = (HashMap::new(), Vec::new());
        for name in
            BTreeSet::from_iter(layouts.iter().filter(|it| it.stat.file.is_none()).map(|it| &it.stat.name))
        {
            self.snapshot.versions(
                &name_before_aside(name).map_or_else(|| name.clone(), |it| it.0),
                |it| {
                    whole.insert(it.key.id, it);
                    Ok(true)
                },
            )?;
        }
        for (place, layout) in layouts.iter().enumerate() {
            let last = layout.last_part().as_deref().cloned().or_else(|| whole.remove(&layout.stat.id));
            let Some(last) = last else { continue };
            let (start, names) =
                (self.start_of(&last)?.unwrap_or_else(|| last.clone()), self.names_of(&last)?);
            all.push((place, Source { last, start, names, merged_into: Vec::new() }));
        }
        Ok(all)
    }

    /// Whether a file can have taken rows from a retracted one.
    fn may_be_a_copy(self, Source { last, start, names, .. }: &Source, source: &Source) -> Result<bool> {
        let is_put = last.details.part.is_none();
        let is_tied = last.key_of_file().is_some_and(|it| source.merged_into.contains(&it));
        if is_tied || start.key.id == source.start.key.id {
            return Ok(true);
        }
        let are_logs = !is_put && source.last.details.part.is_some();
        Ok(if self.is_later(&source.start, start)? {
            // A card that knew nothing of a watched file may have saved its very rows again.
            are_logs && !self.is_on_disk_of(start, &source.start)?
        } else if !names.is_disjoint(&source.names) {
            // What is put in its place is most likely there to correct it.
            !is_put
        } else {
            // Two logs that have grown side by side are two instruments'.
            !(are_logs && start.part_end() < last.part_end() && self.is_later(&source.last, start)?)
        })
    }
}
