//! The product's own table, of files that are in memory.

use std::ops::Range;

use anyhow::Result;
use blindmesh_reader::model::Answer;
use blindmesh_table::{Format, Gap, Listing, LoggerFile, Mesh, Output, Piece, Query, Session, Version};

#[derive(Default)]
pub struct Table {
    listing: Listing,
    texts: Vec<Vec<u8>>,
}

impl Table {
    /// Adds a file with these bytes, as far as this answer has them.
    pub fn add(&mut self, whole: &[u8], answer: &Answer) {
        let (mut gaps, mut start) = (Vec::new(), 0);
        for (id, range) in &answer.pieces {
            let bytes = start..start + range.end - range.start;
            start = bytes.end;
            gaps.extend(id.is_none().then_some(Gap { bytes, ends_in_a_line: false }));
        }
        let name = format!("gauge/{}.csv", self.texts.len());
        let version = Version { key: name.clone(), fingerprint: name.clone(), size: whole.len() as u64 };
        self.listing.files.push(LoggerFile { name, version, gaps, ..LoggerFile::default() });
        self.texts.push(whole.to_vec());
    }

    pub fn count_dated_rows(mut self) -> Result<usize> {
        let (listing, query, mut text) = (std::mem::take(&mut self.listing), Query::default(), Vec::new());
        let folder = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir())?;
        let mut output = Output::new(Format::Csv, &mut text);
        Session::new(&query, "", folder.path()).rows(&listing, &mut self, &mut output)?;
        output.finish()?;
        Ok(str::from_utf8(&text)?.lines().filter(|line| line.starts_with("gauge,2027-")).count())
    }
}

impl Mesh for Table {
    fn go_on_from(&mut self, asked: &[(usize, Version)]) -> Result<Vec<bool>> {
        Ok(vec![false; asked.len()])
    }

    fn read(&mut self, wanted: &[(usize, Vec<Range<u64>>)], take: &mut dyn FnMut(Piece)) -> Result<()> {
        for (place, ranges) in wanted {
            for range in ranges {
                take(Piece::Bytes(&self.texts[*place][range.start as usize..range.end as usize]));
            }
            take(Piece::End(Ok(())));
        }
        Ok(())
    }
}
