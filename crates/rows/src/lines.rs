//! From pieces of bytes to lines of text.

use std::io::Write;

use encoding_rs::{Decoder, Encoding};
use flate2::write::MultiGzDecoder;

use crate::line::Why;

/// A longer line is cut here, and is not understood.
pub const MAX_LINE_BYTES: usize = 1 << 20;
const STEP_BYTES: usize = 32 << 10;
/// A card loses no less at once, so fewer zeros may be the padding of a record.
const SECTOR_BYTES: usize = 512;
const GZIP: &[u8] = b"\x1f\x8b";
const ARRAY: &str = "one JSON array, and not an object on each line";
const NOT_TEXT: [(&[u8], &str); 14] = [
    (b"[\n", ARRAY),
    (b"[\r", ARRAY),
    (b"[{", ARRAY),
    (b"SQLite format 3\0", "an SQLite database"),
    (b"\xff\xd8\xff", "a JPEG picture"),
    (b"\x89PNG", "a PNG picture"),
    (b"PK\x03\x04", "a ZIP file or a workbook"),
    (b"\xd0\xcf\x11\xe0", "a workbook"),
    (b"\x28\xb5\x2f\xfd", "compressed with zstd"),
    (b"\xfd7zXZ", "compressed with xz"),
    (b"BZh91AY", "compressed with bzip2"),
    (b"%PDF-", "a PDF document"),
    (b"PAR1\x15", "a Parquet file"),
    (b"\"TOB", "one of Campbell's binary tables"),
];

/// Why no more of a file can be read as rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    /// It says what the file is.
    #[error("it is {0}")]
    NotText(&'static str),
    /// The lines before the damage have been told.
    #[error("its gzip stream is damaged, or ends early")]
    Gzip,
}

/// How a line came to its end.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Ending {
    Whole,
    Unended,
    /// Its start is missing.
    Torn,
    TooLong,
    /// Zero bytes stand within it, and its text shows where.
    Holed,
    /// Zero bytes stand before it, and perhaps in place of its start.
    AfterZeros,
    /// A few zero bytes end it. That is a hole, unless its logger pads each record.
    Padded,
    /// A few stand before it.
    AfterPadding,
}

impl Ending {
    /// Why such a line cannot be read, whatever it has.
    pub fn damage(self) -> Option<Why> {
        match self {
            Self::Whole | Self::Unended | Self::AfterZeros | Self::AfterPadding => None,
            Self::Torn => Some(Why::Torn),
            Self::TooLong => Some(Why::TooLong),
            Self::Holed | Self::Padded => Some(Why::Zeros),
        }
    }

    pub fn may_be_padding(self) -> bool {
        matches!(self, Self::Padded | Self::AfterPadding)
    }

    pub fn is_sound(self) -> bool {
        self.damage().is_none()
    }
}

pub type Each<'a> = &'a mut dyn FnMut(&str, Ending);

enum Packing {
    /// These first bytes may yet be the start of a known kind of file.
    Unknown(Vec<u8>),
    Plain,
    Gzip(Box<MultiGzDecoder<Vec<u8>>>),
}

pub struct Lines {
    packing: Packing,
    text: Text,
}

struct Text {
    decoder: Decoder,
    decoded: String,
    /// The line that has begun.
    open: String,
    ending: Ending,
    follows_a_return: bool,
    /// How many zero bytes have come since the last other.
    zeros: usize,
}

impl Lines {
    pub fn new(encoding: &'static Encoding) -> Self {
        let text = Text {
            decoder: encoding.new_decoder(),
            decoded: String::new(),
            open: String::new(),
            ending: Ending::Whole,
            follows_a_return: false,
            zeros: 0,
        };
        Self { packing: Packing::Unknown(Vec::new()), text }
    }

    pub fn is_in_a_line(&self) -> bool {
        !self.text.open.is_empty()
    }

    /// The line that has begun.
    pub fn open(&self) -> &str {
        &self.text.open
    }

    /// Whether a line ends in the file's bytes where it ends in its text.
    pub fn has_plain_endings(&self) -> bool {
        matches!(self.packing, Packing::Plain)
            && self.text.zeros == 0
            && self.text.decoder.encoding().is_ascii_compatible()
    }

    pub fn feed(&mut self, mut bytes: &[u8], each: Each) -> Result<(), Unreadable> {
        while let Packing::Unknown(start) = &mut self.packing {
            let Some(&byte) = bytes.split_off_first() else { return Ok(()) };
            start.push(byte);
            if let Some((_, what)) = NOT_TEXT.iter().find(|(magic, _)| start.starts_with(magic)) {
                return Err(Unreadable::NotText(what));
            } else if start == GZIP {
                self.packing = Packing::Gzip(Box::new(MultiGzDecoder::new(Vec::new())));
                self.feed(GZIP, each)?;
            } else if let Some(encoding) = utf16_of(start) {
                if start.len() == 4 {
                    self.text.decoder = encoding.new_decoder();
                    self.take_for_plain(each);
                }
            } else if !GZIP.starts_with(start) && !NOT_TEXT.iter().any(|(magic, _)| magic.starts_with(start))
            {
                self.take_for_plain(each);
            }
        }
        let Packing::Gzip(gzip) = &mut self.packing else {
            self.text.feed(bytes, false, each);
            return Ok(());
        };
        // A little at a time, since gzip can grow a thousandfold.
        for piece in bytes.chunks(1024) {
            let written = gzip.write_all(piece).and_then(|()| gzip.flush());
            self.text.feed(gzip.get_ref(), false, each);
            gzip.get_mut().clear();
            written.map_err(|_| Unreadable::Gzip)?;
        }
        Ok(())
    }

    /// Some bytes are missing here.
    pub fn skip(&mut self, resumes_in_a_line: bool, each: Each) -> Result<(), Unreadable> {
        self.take_for_plain(each);
        self.text.abandon_line(each);
        self.text.decoder = self.text.decoder.encoding().new_decoder_without_bom_handling();
        self.text.ending = if resumes_in_a_line { Ending::Torn } else { Ending::Whole };
        if matches!(self.packing, Packing::Gzip(_)) { Err(Unreadable::Gzip) } else { Ok(()) }
    }

    pub fn finish(&mut self, each: Each) -> Result<(), Unreadable> {
        self.take_for_plain(each);
        let mut ended = Ok(());
        if let Packing::Gzip(gzip) = &mut self.packing {
            ended = gzip.try_finish().map_err(|_| Unreadable::Gzip);
            self.text.feed(gzip.get_ref(), false, each);
        }
        self.text.feed(&[], true, each);
        self.text.abandon_line(each);
        ended
    }

    fn take_for_plain(&mut self, each: Each) {
        if let Packing::Unknown(start) = &self.packing {
            self.text.feed(start, false, each);
            self.packing = Packing::Plain;
        }
    }
}

/// The UTF-16 that a file with no byte-order mark may be in, if every other byte is zero.
fn utf16_of(start: &[u8]) -> Option<&'static Encoding> {
    let alternates =
        |first_zero| start.iter().enumerate().all(|(at, &it)| (it == 0) == (at % 2 == first_zero));
    [encoding_rs::UTF_16BE, encoding_rs::UTF_16LE]
        .into_iter()
        .enumerate()
        .find(|it| alternates(it.0))
        .map(|it| it.1)
}

impl Text {
    fn feed(&mut self, mut bytes: &[u8], is_last: bool, each: Each) {
        let mut decoded = std::mem::take(&mut self.decoded);
        loop {
            decoded.clear();
            decoded.reserve(bytes.len().min(STEP_BYTES) + 16);
            let (result, read, _) = self.decoder.decode_to_string(bytes, &mut decoded, is_last);
            bytes = &bytes[read..];
            // A card that lost power leaves zeros where it had not written yet. DOS ends a file with Ctrl-Z.
            let mut rest = decoded.as_str();
            while !rest.is_empty() {
                let (text, after) =
                    rest.split_at(memchr::memchr2(0, 0x1a, rest.as_bytes()).unwrap_or(rest.len()));
                self.end_zeros(text);
                self.split(text, each);
                rest = after.trim_start_matches(['\0', '\x1a']);
                self.zeros = self.zeros.saturating_add(after.len() - rest.len());
            }
            if result == encoding_rs::CoderResult::InputEmpty {
                break;
            }
        }
        self.decoded = decoded;
    }

    /// Marks the line in which zeros end, if this text follows some. One at either end of a line only ends a string of C.
    fn end_zeros(&mut self, text: &str) {
        if self.zeros == 0 || text.is_empty() {
            return;
        }
        let (is_at_its_start, is_at_its_end) = (self.open.is_empty(), text.starts_with(['\r', '\n']));
        let zeros = std::mem::take(&mut self.zeros);
        let are_few = zeros < SECTOR_BYTES;
        if zeros == 1 && (is_at_its_start || is_at_its_end) {
            return;
        } else if is_at_its_start && !is_at_its_end {
            if self.ending == Ending::Whole {
                self.ending = if are_few { Ending::AfterPadding } else { Ending::AfterZeros };
            }
        } else if are_few
            && is_at_its_end
            && !is_at_its_start
            && matches!(self.ending, Ending::Whole | Ending::AfterPadding)
        {
            self.ending = Ending::Padded;
        } else if self.ending != Ending::TooLong {
            self.ending = Ending::Holed;
            self.extend("\u{2400}");
        }
        self.follows_a_return = false;
    }

    fn split(&mut self, text: &str, each: Each) {
        let mut from = 0;
        for at in memchr::memchr2_iter(b'\n', b'\r', text.as_bytes()) {
            let (line, is_a_return) = (&text[from..at], text.as_bytes()[at] == b'\r');
            let has_ended = self.follows_a_return && line.is_empty() && !is_a_return;
            (from, self.follows_a_return) = (at + 1, is_a_return);
            if has_ended {
                continue;
            } else if self.open.is_empty() {
                each(line, self.ending);
            } else {
                self.extend(line);
                each(&self.open, self.ending);
                self.open.clear();
            }
            self.ending = Ending::Whole;
        }
        self.follows_a_return &= from == text.len();
        self.extend(&text[from..]);
    }

    fn extend(&mut self, text: &str) {
        if self.ending == Ending::TooLong {
            return;
        }
        let room = MAX_LINE_BYTES - self.open.len();
        self.open.push_str(&text[..text.floor_char_boundary(room)]);
        if text.len() > room {
            self.ending = Ending::TooLong;
        }
    }

    fn abandon_line(&mut self, each: Each) {
        if !self.open.is_empty() {
            each(&self.open, if self.ending.is_sound() { Ending::Unended } else { self.ending });
        }
        self.zeros = 0;
        self.open.clear();
    }
}
