//! Where a file's whole records end.
//!
//! The records of a file of text are its lines. Those of any other file cannot be told, so it is never cut: each write
//! of the logger's is taken to be whole.

use std::io;

use blindmesh_node::RowTime;
use blindmesh_seal::saturating_usize;

use super::source::Source;

/// The endings of files that a logger adds lines to. Text under any other name has rows if it looks so, or grows.
const ROW_ENDINGS: [&str; 7] = ["csv", "tsv", "dat", "txt", "log", "jsonl", "ndjson"];
/// A search from the end goes back by this much at a time.
const SEARCH_BYTES: u64 = 64 << 10;
/// Text with no end of a line in so much has none.
const LONGEST_LINE_BYTES: u64 = 1 << 20;
/// So much of each end of a file is looked at, to tell whether it is text.
pub const SAMPLE_BYTES: u64 = 4096;
/// Less than this may be a row or two, of which half is framing.
const LEAST_SAMPLE_BYTES: usize = 64;
/// So many characters with no end of a line among them are more likely to be small numbers.
const LONG_LINE: usize = 256;
/// So many rows of one form show what the next would have.
const LIKE_ROWS: usize = 8;

pub const PADDINGS: [u8; 2] = [0, 0xff];

/// What a file's bytes show.
pub struct Shape {
    /// Its length without the [padding](is_padding) at its end, which a logger may have set aside to fill in.
    pub used: u64,
    /// `None` if it is binary.
    encoding: Option<Encoding>,
    /// Its first characters, or bytes.
    start: Vec<u8>,
    /// Whether those are all one line, and yet a line ends near the end of the file.
    has_long_lines: bool,
}

/// How wide the units of a text are, and where in one an ASCII character has its byte.
#[derive(Clone, Copy, PartialEq)]
struct Encoding {
    width: usize,
    low: usize,
}

/// ASCII, UTF-8, and every code page.
const BYTES: Encoding = Encoding { width: 1, low: 0 };
/// UTF-32 and UTF-16, each in both orders.
const WIDE: [Encoding; 4] = [
    Encoding { width: 4, low: 0 },
    Encoding { width: 4, low: 3 },
    Encoding { width: 2, low: 0 },
    Encoding { width: 2, low: 1 },
];

impl Shape {
    /// That of the first `len` bytes.
    pub fn of(file: &Source, len: u64) -> io::Result<Self> {
        let last = file.read(len.saturating_sub(1), 1)?.into_iter().find(is_padding);
        let used = search_back(file, BYTES, 0, len, |unit| unit != [last.unwrap_or(0)])?.unwrap_or(0);
        let head = file.read(0, len.min(SAMPLE_BYTES).min(used.next_multiple_of(4)))?;
        let encoding = WIDE.into_iter().find(|it| it.is_that_of(&head)).unwrap_or(BYTES);
        let used = used.next_multiple_of(encoding.width as u64).min(len);
        let from = used.saturating_sub(SAMPLE_BYTES).next_multiple_of(4);
        let start = encoding.narrow(&head[..head.len().min(saturating_usize(used))]);
        let tail = encoding.narrow(&file.read(from, used - from)?);
        let last = &tail[tail.len().saturating_sub(LEAST_SAMPLE_BYTES)..];
        // Campbell's binary tables have a header of text, which may be most of the file.
        let is_a_table = matches!(start[..], [b'"', b'T', b'O', b'B', b'1'..=b'3', b'"', ..]);
        // So have a tar and a picture of Netpbm's, and the rest of those may pass for text.
        let is_a_bundle =
            start.get(257..262) == Some(b"ustar") && start[..100].contains(&0) || is_netpbm(&start);
        let is_text = !is_a_table && !is_a_bundle && ![&start, &tail, last].into_iter().any(is_binary);
        let mut shape = Self { used, encoding: is_text.then_some(encoding), start, has_long_lines: false };
        shape.has_long_lines = is_text
            && !shape.has_a_line()
            && shape.end_of_lines(file, used.saturating_sub(LONGEST_LINE_BYTES), used)?.is_some();
        Ok(shape)
    }

    pub fn is_text(&self) -> bool {
        self.encoding.is_some()
    }

    pub fn has_any_line(&self) -> bool {
        self.has_a_line() || self.has_long_lines
    }

    /// Whether a line ends near its start.
    pub fn has_a_line(&self) -> bool {
        self.start.iter().any(is_line_end)
    }

    /// Whether it begins with lines, and is no document.
    pub fn may_have_rows(&self) -> bool {
        self.has_a_line() && lines(&self.start).next().is_none_or(|it| !opens_a_document(it) || is_row(it))
    }

    /// The same, if at least half of those are rows.
    pub fn looks_like_rows(&self) -> bool {
        let rows = lines(&self.start).filter(|line| is_row(line)).count();
        self.may_have_rows() && rows * 2 >= lines(&self.start).count()
    }

    /// Whether it is one line with no ending, which has a time and then more.
    pub fn begins_a_row(&self) -> bool {
        let has_fields = self.start.iter().any(is_separator) && !opens_a_document(&self.start);
        !self.has_a_line() && has_fields && is_row(&self.start) && RowTime::of(&self.start) != RowTime::None
    }

    /// Whether it is one word that ends in no digit, and so neither has fields nor is a reading that was cut short.
    pub fn is_one_word(&self) -> bool {
        let has_fields = self.start.iter().any(|byte| is_separator(byte) || byte.is_ascii_whitespace());
        !has_fields && self.start.last().is_some_and(|last| !last.is_ascii_digit() && *last != b'.')
    }

    /// Whether it is one line that closes what it has opened, as a document does.
    pub fn is_one_closed_line(&self) -> bool {
        let closes = self.start.last().is_some_and(|last| b"}]>".contains(last));
        !self.has_a_line() && opens_a_document(&self.start) && closes
    }

    /// The end of the last whole line between `start` and `end`, if there is one. Some loggers end lines with CR alone.
    pub fn end_of_lines(&self, file: &Source, start: u64, end: u64) -> io::Result<Option<u64>> {
        let encoding = self.encoding.unwrap_or(BYTES);
        let start = start - start % encoding.width as u64;
        search_back(file, encoding, start, end.min(self.used), |unit| is_line_end(&encoding.character(unit)))
    }

    /// The first offset from this one on that is between two characters.
    pub fn aligned(&self, offset: u64) -> u64 {
        offset.next_multiple_of(self.encoding.unwrap_or(BYTES).width as u64)
    }

    /// Where the next line begins, after the ending that has its first telling byte here.
    pub fn past_ending(&self, file: &Source, ending: u64) -> io::Result<u64> {
        let (encoding, end) = (self.encoding.unwrap_or(BYTES), self.aligned(ending + 1));
        let width = encoding.width as u64;
        Ok(if encoding.narrow(&file.read(end - width, 2 * width)?) == b"\r\n" { end + width } else { end })
    }

    /// Whether its last line, which has no ending, is the start of a row like each of the few before it. It then has fewer
    /// fields than they all have, or a shorter last one.
    pub fn ends_in_half_a_row(&self, file: &Source) -> io::Result<bool> {
        self.ends_short_of(LIKE_ROWS, file)
    }

    /// The same, by only so many rows.
    pub fn ends_short_of(&self, count: usize, file: &Source) -> io::Result<bool> {
        let from = self.used.saturating_sub(SEARCH_BYTES).next_multiple_of(4);
        let tail = self.encoding.unwrap_or(BYTES).narrow(&file.read(from, self.used - from)?);
        let form = |line: &[u8]| {
            let fields = || line.split(|it| is_separator(it) || *it == b' ').filter(|it| !it.is_empty());
            (fields().count(), fields().next_back().map(<[u8]>::len))
        };
        let forms = Vec::from_iter(
            lines(&tail).rev().take(count + 1).take_while(|it| it.iter().any(u8::is_ascii_digit)).map(form),
        );
        let Some((last, rows)) = forms.split_first().filter(|(_, rows)| rows.len() == count) else {
            return Ok(false);
        };
        let is_alike =
            |row: &(usize, Option<usize>)| if last.0 < row.0 { row.0 == rows[0].0 } else { *row == rows[0] };
        Ok(*last < rows[0] && rows.iter().all(is_alike))
    }

    /// Whether what follows its last line is the end of a document, such as `}` or `</log>`, and so no part of a row.
    pub fn is_closed_from(&self, file: &Source, start: u64) -> io::Result<bool> {
        let rest = file.read(start, self.used.saturating_sub(start).min(SAMPLE_BYTES))?;
        let rest = self.encoding.unwrap_or(BYTES).narrow(&rest);
        let rest = rest.trim_ascii();
        let is_a_tag = rest.starts_with(b"</") && rest.ends_with(b">");
        let is_brackets = !rest.is_empty() && rest.iter().all(|byte| b"]}".contains(byte));
        Ok(opens_a_document(&self.start) && (is_a_tag || is_brackets))
    }
}

impl Encoding {
    /// A mark of the order of bytes says so. Without one, most characters must be plain, and some must end lines.
    fn is_that_of(self, head: &[u8]) -> bool {
        let mut mark = vec![0; self.width];
        mark[self.low] = 0xff;
        mark[if self.low == 0 { 1 } else { self.low - 1 }] = 0xfe;
        let characters = self.narrow(head);
        let plain = characters.iter().filter(|it| it.is_ascii_graphic() || it.is_ascii_whitespace()).count();
        if head.starts_with(&mark) {
            plain * 4 + 1 >= characters.len()
        } else {
            let is_all_one_line = plain == characters.len() && plain < LONG_LINE;
            (characters.iter().any(is_line_end) || is_all_one_line)
                && plain > 1
                && plain * 3 >= characters.len() * 2
        }
    }

    /// A byte for each whole unit.
    fn narrow(self, bytes: &[u8]) -> Vec<u8> {
        bytes.chunks_exact(self.width).map(|unit| self.character(unit)).collect()
    }

    /// Any character beyond one byte gives the same one, which is not ASCII.
    fn character(self, unit: &[u8]) -> u8 {
        let is_narrow = unit.iter().enumerate().all(|(at, &byte)| at == self.low || byte == 0);
        if is_narrow { unit[self.low] } else { 0xff }
    }
}

/// The end of the last unit between `start` and `end` that is wanted.
fn search_back(
    file: &Source,
    Encoding { width, .. }: Encoding,
    start: u64,
    end: u64,
    is_wanted: impl Fn(&[u8]) -> bool,
) -> io::Result<Option<u64>> {
    // It is nearly always the very last, so the first read is short.
    let (mut end, mut step) = (end - end % width as u64, SAMPLE_BYTES);
    while start < end {
        let from = start.max(end.saturating_sub(step));
        if let Some(at) = file.read(from, end - from)?.chunks_exact(width).rposition(&is_wanted) {
            return Ok(Some(from + ((at + 1) * width) as u64));
        }
        (end, step) = (from, SEARCH_BYTES);
    }
    Ok(None)
}

/// Whether the name is that of a file of rows, such as `level.csv` or, once rotated, `level.csv.1`.
pub fn is_named_for_rows(name: &str) -> bool {
    let ending = unrotated(name).rsplit_once('.').map_or("", |(_, ending)| ending);
    ROW_ENDINGS.iter().any(|known| ending.eq_ignore_ascii_case(known))
}

/// A name without the number or date that a rotation has put at its end.
pub fn unrotated(name: &str) -> &str {
    let trimmed = name.trim_end_matches(|c: char| c.is_ascii_digit() || ".-_".contains(c));
    if trimmed.is_empty() || trimmed.ends_with('/') { name } else { trimmed }
}

pub fn is_separator(byte: &u8) -> bool {
    b",;\t".contains(byte)
}

/// A line's numbers and words, without what parts or quotes them.
pub fn words(line: &[u8]) -> impl Iterator<Item = &[u8]> {
    line.split(|byte| byte.is_ascii() && !byte.is_ascii_alphanumeric()).filter(|word| !word.is_empty())
}

/// Room that is set aside has zeros, or on flash memory that has been erased, ones.
pub fn is_padding(byte: &u8) -> bool {
    PADDINGS.contains(byte)
}

pub fn is_line_end(byte: &u8) -> bool {
    b"\n\r".contains(byte)
}

/// Those that have anything in them, without their ends.
pub fn lines(bytes: &[u8]) -> impl DoubleEndedIterator<Item = &[u8]> {
    bytes.split(is_line_end).filter(|line| line.iter().any(|&byte| byte != 0))
}

/// Whether a line is surely no header: it begins with a number, or is a sentence of NMEA or an object of JSON.
pub fn is_row(line: &[u8]) -> bool {
    let mut marks = line.iter().filter(|byte| byte.is_ascii_graphic());
    match (marks.next(), marks.next_back()) {
        (Some(b'#'), _) => false,
        (Some(b'$'), _) | (Some(b'{'), Some(b'}')) => true,
        _ => line.iter().find(|it| it.is_ascii_alphanumeric()).is_some_and(u8::is_ascii_digit),
    }
}

fn opens_a_document(start: &[u8]) -> bool {
    start.iter().find(|byte| byte.is_ascii_graphic()).is_some_and(|first| b"{[<".contains(first))
}

/// Rows may be framed by control characters, and a power cut may leave a stretch of zeros among them.
fn is_binary(sample: &[u8]) -> bool {
    let filled = sample.iter().filter(|&&byte| byte != 0).count();
    let stretches_of_zeros = sample.windows(2).filter(|pair| pair[0] == 0 && pair[1] != 0).count();
    let is_no_text =
        sample.contains(&0) || sample.iter().filter(|byte| !byte.is_ascii()).count() * 4 > sample.len();
    let controls = sample.iter().filter(|byte| matches!(byte, 1..=8 | 14..=26 | 28..=31)).count();
    // In small samples of two bytes, every other one is a control character.
    let is_small_samples = controls * 20 > sample.len() * 9 || has_a_break_in_each_pair(sample);
    is_no_text && controls * 32 > filled
        || stretches_of_zeros > (sample.len() / 32).max(2)
        || sample.len() >= LEAST_SAMPLE_BYTES && is_small_samples
}

/// In some samples every other byte is a tab, the end of a line or the like. In rows the rest would then be digits.
fn has_a_break_in_each_pair(bytes: &[u8]) -> bool {
    let pairs = bytes.as_chunks::<2>().0;
    [(0, 1), (1, 0)].into_iter().any(|(high, low)| {
        let breaks = pairs.iter().filter(|pair| matches!(pair[high], 1..=31)).count();
        let others = pairs.iter().filter(|pair| !matches!(pair[low], 9..=13 | b'0'..=b'9')).count();
        breaks * 10 > pairs.len() * 9 && others * 4 > pairs.len()
    })
}

/// Its header has two whole numbers, for its width and height, before anything else but comments.
fn is_netpbm(start: &[u8]) -> bool {
    let [b'P', b'4'..=b'6', b'\n', rest @ ..] = start else { return false };
    let lines = rest.split(|&byte| byte == b'\n').filter(|line| !line.starts_with(b"#"));
    let words = lines.flat_map(|line| line.split(u8::is_ascii_whitespace)).filter(|it| !it.is_empty());
    words.take(2).filter(|it| it.len() <= 5 && it.iter().all(u8::is_ascii_digit)).count() == 2
}
