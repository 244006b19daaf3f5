//! One line's cells, in buffers that serve every line.

use std::cell::RefCell;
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
    /// Whether every comma of the text is a separator.
    are_parted_by_commas: bool,
}

impl Cells {
    pub fn clear(&mut self) {
        self.text.clear();
        self.spans.clear();
        self.strings.clear();
        self.are_parted_by_commas = false;
    }

    /// Says that the next cell is text, whatever it looks like.
    pub fn mark_string(&mut self) {
        self.strings.push(self.spans.len());
    }

    pub fn has_a_comma(&self) -> bool {
        !self.are_parted_by_commas && memchr::memchr(b',', self.text.as_bytes()).is_some()
    }

    pub fn has_strings(&self) -> bool {
        !self.strings.is_empty()
    }

    pub fn is_a_string(&self, at: usize) -> bool {
        self.strings.binary_search(&at).is_ok()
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
#[derive(Clone, Copy)]
pub struct Splitter {
    pub separator: u8,
}

/// What splits lines that have quotes.
#[derive(Default)]
struct Quoted {
    /// By separator. One takes as long to build as fifty rows take to read, so it serves every file of a thread.
    readers: Vec<(u8, Reader)>,
    unquoted: Vec<u8>,
    ends: Vec<usize>,
}

thread_local! {
    static QUOTED: RefCell<Quoted> = RefCell::default();
}

impl Splitter {
    pub fn new(separator: u8) -> Self {
        Self { separator }
    }

    /// Says false if a quote is left open.
    pub fn split(self, line: &str, cells: &mut Cells) -> bool {
        cells.clear();
        if self.separator == b' ' {
            line.split_whitespace().take(MAX_COLUMNS + 1).for_each(|it| cells.push(it.trim_matches('"')));
        } else if memchr::memchr(b'"', line.as_bytes()).is_some() {
            return QUOTED.with_borrow_mut(|it| it.split(line, self.separator, cells));
        } else {
            let lengths = line.as_bytes().split(|&it| it == self.separator).map(<[u8]>::len);
            keep(
                line,
                lengths.scan(0, |from, len| Some(std::mem::replace(from, *from + len + 1) + len)),
                1,
                cells,
            );
            cells.are_parted_by_commas = self.separator == b',';
        }
        true
    }
}

impl Quoted {
    fn split(&mut self, line: &str, separator: u8, cells: &mut Cells) -> bool {
        let at = self.readers.iter().position(|it| it.0 == separator).unwrap_or_else(|| {
            self.readers.push((separator, ReaderBuilder::new().delimiter(separator).build()));
            self.readers.len() - 1
        });
        let reader = &mut self.readers[at].1;
        reader.reset();
        self.unquoted.resize(self.unquoted.len().max(line.len() + 2), 0);
        self.ends.resize(self.ends.len().max(line.len() + 2), 0);
        let (_, _, bytes, ends) = reader.read_record(line.as_bytes(), &mut self.unquoted, &mut self.ends);
        let (result, _, _, last) =
            reader.read_record(b"\n", &mut self.unquoted[bytes..], &mut self.ends[ends..]);
        let (ReadRecordResult::Record, Ok(text)) = (result, str::from_utf8(&self.unquoted[..bytes])) else {
            return false;
        };
        keep(text, self.ends[..ends + last].iter().copied(), 0, cells);
        true
    }
}

fn keep(text: &str, ends: impl Iterator<Item = usize>, separator_bytes: usize, cells: &mut Cells) {
    cells.text.push_str(text);
    let (mut from, bytes) = (0, text.as_bytes());
    for end in ends.take(MAX_COLUMNS + 1) {
        let mut span = from..end;
        // Nearly every cell begins and ends with a byte that is no padding.
        if from < end && !(bytes[from].is_ascii_graphic() && bytes[end - 1].is_ascii_graphic()) {
            let cell = &text[from..end];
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
