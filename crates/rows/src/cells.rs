//! One line's cells, in buffers that serve every line.

use std::ops::Range;

use csv_core::{ReadRecordResult, Reader, ReaderBuilder};

/// A line with more cells is not understood.
pub const MAX_COLUMNS: usize = 4096;

#[derive(Clone, Default)]
pub struct Cells {
    text: String,
    spans: Vec<Range<usize>>,
    /// In order, the places of those that JSON has as strings.
    strings: Vec<usize>,
}

impl Cells {
    pub fn clear(&mut self) {
        self.text.clear();
        self.spans.clear();
        self.strings.clear();
    }

    /// Says that the next cell is text, whatever it looks like.
    pub fn mark_string(&mut self) {
        self.strings.push(self.spans.len());
    }

    pub fn is_a_string(&self, at: usize) -> bool {
        !self.strings.is_empty() && self.strings.binary_search(&at).is_ok()
    }

    pub fn push(&mut self, cell: &str) {
        self.spans.push(self.text.len()..self.text.len() + cell.len());
        self.text.push_str(cell);
    }

    pub fn len(&self) -> usize {
        self.spans.len()
    }

    /// Up to the last cell that has something in it.
    pub fn width(&self) -> usize {
        self.spans.iter().rposition(|it| !it.is_empty()).map_or(0, |last| last + 1)
    }

    pub fn filled(&self) -> usize {
        self.spans.iter().filter(|it| !it.is_empty()).count()
    }

    /// Beyond the last cell, it is empty.
    pub fn get(&self, at: usize) -> &str {
        self.spans.get(at).map_or("", |span| &self.text[span.clone()])
    }

    pub fn iter(&self) -> impl Iterator<Item = &str> + Clone {
        self.spans.iter().map(|span| &self.text[span.clone()])
    }
}

/// Splits lines at one separator. A space stands for any run of blanks.
pub struct Splitter {
    pub separator: u8,
    /// It is slow to build, so that waits for the first quote.
    quoted: Option<Box<Reader>>,
    unquoted: Vec<u8>,
    ends: Vec<usize>,
}

impl Splitter {
    pub fn new(separator: u8) -> Self {
        Self { separator, quoted: None, unquoted: Vec::new(), ends: Vec::new() }
    }

    /// Says false if a quote is left open.
    pub fn split(&mut self, line: &str, cells: &mut Cells) -> bool {
        cells.clear();
        if self.separator == b' ' {
            line.split_whitespace().take(MAX_COLUMNS + 1).for_each(|it| cells.push(it.trim_matches('"')));
            return true;
        }
        if memchr::memchr(b'"', line.as_bytes()).is_none() {
            let ends = line.bytes().enumerate().filter(|it| it.1 == self.separator).map(|it| it.0);
            keep(line, ends.chain([line.len()]), 1, cells);
            return true;
        }
        let reader = self
            .quoted
            .get_or_insert_with(|| Box::new(ReaderBuilder::new().delimiter(self.separator).build()));
        self.unquoted.resize(self.unquoted.len().max(line.len() + 2), 0);
        self.ends.resize(self.ends.len().max(line.len() + 2), 0);
        let (_, _, bytes, ends) = reader.read_record(line.as_bytes(), &mut self.unquoted, &mut self.ends);
        let (result, _, _, last) =
            reader.read_record(b"\n", &mut self.unquoted[bytes..], &mut self.ends[ends..]);
        let (ReadRecordResult::Record, Ok(text)) = (result, str::from_utf8(&self.unquoted[..bytes])) else {
            reader.reset();
            return false;
        };
        keep(text, self.ends[..ends + last].iter().copied(), 0, cells);
        true
    }
}

fn keep(text: &str, ends: impl Iterator<Item = usize>, separator_bytes: usize, cells: &mut Cells) {
    cells.text.push_str(text);
    let mut from = 0;
    for end in ends.take(MAX_COLUMNS + 1) {
        let cell = &text[from..end];
        let is_bare = |byte: Option<&u8>| byte.is_none_or(u8::is_ascii_graphic);
        let mut span = from..end;
        if !is_bare(cell.as_bytes().first()) || !is_bare(cell.as_bytes().last()) {
            let trimmed = cell.trim();
            let start = from + cell.len() - cell.trim_start().len();
            // A quote opens a cell only as its first byte, and so not in `a, "b"`.
            let quotes = usize::from(trimmed.len() > 1 && trimmed.starts_with('"') && trimmed.ends_with('"'));
            span = start + quotes..start + trimmed.len() - quotes;
        }
        cells.spans.push(span);
        from = end + separator_bytes;
    }
}
