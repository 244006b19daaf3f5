//! Files with nothing cut out, for a reader of rows. A retracted part may have a file's header, and its rows may recur elsewhere.

use std::ops::Range;

use crate::resolve::layout::{Lookup, Parts};
use crate::resolve::naming::Files;
use crate::{File, Reader, Result};

/// A file as its logger wrote it.
pub struct Written {
    /// Its retracted parts are read too.
    pub file: File,
    /// Where those are.
    pub cuts: Vec<Range<u64>>,
    /// Each of its gaps, with whether what follows that begins with the rest of a row.
    pub gaps: Vec<(Range<u64>, bool)>,
}

impl File {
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
    /// Each of a station's growing files that has retracted parts which no admin has settled, up to the last of those.
    /// Only those are its cuts.
    pub async fn retracted_files(&self, station: &str) -> Result<Vec<Written>> {
        let (reader, station) = (self.at(station), station.to_owned());
        let opener = reader.clone();
        let found = reader.query(move |snapshot, visibility| {
            let (files, mut all) = (Files { snapshot, visibility }, Vec::new());
            for (file, any) in files.files_with_retractions(&station)? {
                let (mut last, mut cuts, is_whole) =
                    (None, Vec::new(), visibility.roster.is_retracted(&file));
                snapshot.parts_backwards(&any, |it| {
                    let is_wrong =
                        it.details.size > 0 && visibility.is_retracted(&it) && files.is_trusted(&it);
                    let Some(end) = it.part_end().filter(|_| is_wrong) else { return true };
                    if !visibility.is_settled(it.key.id) {
                        // The last part of a file that is retracted whole stands for all of it.
                        cuts.push(if is_whole { 0 } else { end - it.details.size }..end);
                        last.get_or_insert(it);
                    }
                    !is_whole
                })?;
                all.extend(
                    last.map(|it| opener.written(Parts::new(it, snapshot, visibility), cuts)).transpose()?,
                );
            }
            Ok(all)
        });
        if self.parts.store.roster().retracted().next().is_some() { found.await } else { Ok(Vec::new()) }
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
