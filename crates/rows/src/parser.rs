//! Tells what each line of a file is.

use std::collections::HashSet;
use std::sync::Arc;

use encoding_rs::Encoding;

use crate::cells::{Cells, MAX_COLUMNS, Splitter};
use crate::clock::{Clock, names_only_a_time};
use crate::head::{Head, is_a_comment, is_a_value};
use crate::json;
use crate::layout::{Header, Layout};
use crate::lines::{Ending, Lines, Unreadable};
use crate::row::Row;
use crate::time::{DateOrder, Time};
use crate::value::is_a_number;

/// A file's header is worked out from at most this much of its start.
const HEAD_LINES: usize = 1000;
const HEAD_BYTES: usize = 1 << 20;
/// So many lines in a row that begin with a value are rows, and no preamble.
const ENOUGH_ROWS: usize = 24;
/// JSON lines may take turns among so many sets of keys, and still share layouts.
const JSON_LAYOUTS: usize = 16;

/// What a person knows of a file that its bytes do not say.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// How to read such a date as `03/04/2027`. With it, no row's time is [`Time::Unordered`].
    pub order: Option<DateOrder>,
    /// That of a file with no byte-order mark. What is not of it becomes U+FFFD.
    pub encoding: &'static Encoding,
    /// Whether a last line with no ending is whole.
    pub takes_unended: bool,
}

/// One line of a file.
#[derive(Clone, Copy)]
pub struct Line<'a> {
    /// The first is 1.
    pub number: u64,
    /// Without its ending.
    pub text: &'a str,
    /// What it is.
    pub kind: Kind<'a>,
}

/// What a line is.
#[derive(Clone, Copy)]
pub enum Kind<'a> {
    /// A reading.
    Row(Row<'a>),
    /// Headings, units, a title or a comment.
    Header,
    /// Nothing but blanks and separators.
    Blank,
    /// The last line, if it has no ending, since its last value may be cut short.
    Unended,
    /// Anything else.
    NotUnderstood(Why),
}

/// Why a line is not understood.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
#[allow(missing_docs)]
pub enum Why {
    #[error("it has more values than the header has names")]
    TooManyValues,
    #[error("it has too few values")]
    TooFewValues,
    #[error("it has no date where the other rows have theirs")]
    NoTime,
    #[error("there is no such date, with day and month in that order")]
    NoSuchDate,
    #[error("a quote is left open")]
    OpenQuote,
    #[error("it is not one JSON object")]
    NotJson,
    #[error("its start is missing")]
    Torn,
    #[error("it is longer than 1 MiB, or has over 4,096 values")]
    TooLong,
}

type Sink<'a> = &'a mut dyn FnMut(Line);

/// Reads one file. Every line is told once and in order, however the bytes are cut into pieces.
pub struct Parser {
    lines: Lines,
    table: Table,
    failure: Option<Unreadable>,
}

struct Table {
    options: Options,
    lines_seen: u64,
    /// Lines that wait until it is known which of them are the header.
    held: Vec<(String, Ending)>,
    held_bytes: usize,
    rows_in_a_row: usize,
    body: Option<Body>,
    is_binary: bool,
    cells: Cells,
}

enum Body {
    Separated(Box<Separated>),
    Json { keys: Cells, layouts: Vec<Arc<Layout>> },
}

struct Separated {
    splitter: Splitter,
    header: Header,
    /// The first row makes it.
    layout: Option<Arc<Layout>>,
    /// The header's lines, which a logger writes again when it starts.
    known: HashSet<String>,
}

impl Default for Options {
    fn default() -> Self {
        Self { order: None, encoding: encoding_rs::UTF_8, takes_unended: false }
    }
}

impl Parser {
    /// It stands at the start of a file.
    pub fn new(options: Options) -> Self {
        let table = Table {
            options,
            lines_seen: 0,
            held: Vec::new(),
            held_bytes: 0,
            rows_in_a_row: 0,
            body: None,
            is_binary: false,
            cells: Cells::default(),
        };
        Self { lines: Lines::new(options.encoding), table, failure: None }
    }

    /// Takes the file's next bytes. Its first lines are held back until enough have come to tell header from rows.
    pub fn feed(&mut self, bytes: &[u8], sink: Sink) -> Result<(), Unreadable> {
        self.step(sink, |lines, each| lines.feed(bytes, each))
    }

    /// Tells the lines that are held back, if one of them is a row. It is for a file that may grow, but not soon.
    pub fn flush(&mut self, sink: Sink) {
        self.table.decide(false, sink);
    }

    /// Says that some bytes are missing here, and whether the next begin in the middle of a line. The header still holds.
    pub fn skip(&mut self, resumes_in_a_line: bool, sink: Sink) -> Result<(), Unreadable> {
        self.step(sink, |lines, each| lines.skip(resumes_in_a_line, each))
    }

    /// Says that the file ends here.
    pub fn finish(mut self, sink: Sink) -> Result<(), Unreadable> {
        let ended = self.step(sink, Lines::finish);
        while !self.table.held.is_empty() {
            self.table.decide(true, sink);
        }
        self.step(sink, |_, _| ended)
    }

    /// The number of the line that the next byte belongs to.
    pub fn next_line(&self) -> u64 {
        self.table.lines_seen + self.table.held.len() as u64 + 1
    }

    /// Whether some of that line has been fed.
    pub fn is_in_a_line(&self) -> bool {
        self.lines.is_in_a_line()
    }

    /// Whether that is an object of JSON, which is a row even before its line ends.
    pub fn is_in_a_whole_line(&self) -> bool {
        let open = self.lines.open().trim();
        open.starts_with('{') && open.ends_with('}')
    }

    /// Whether every line so far has been told, and another parser that had read their headers could [`skip`](Self::skip) to here.
    pub fn may_be_skipped_to(&self) -> bool {
        self.table.held.is_empty() && !self.is_in_a_line() && self.lines.has_plain_endings()
    }

    fn step(
        &mut self,
        sink: Sink,
        step: impl FnOnce(&mut Lines, crate::lines::Each) -> Result<(), Unreadable>,
    ) -> Result<(), Unreadable> {
        if self.failure.is_none() {
            self.failure =
                step(&mut self.lines, &mut |text, ending| self.table.take(text, ending, sink)).err();
        }
        self.failure = self.table.is_binary.then_some(Unreadable::NotText("not text")).or(self.failure);
        self.failure.map_or(Ok(()), Err)
    }
}

impl Table {
    fn take(&mut self, text: &str, ending: Ending, sink: Sink) {
        if self.is_binary || self.held.is_empty() && self.tell(text, ending, true, sink) {
            return;
        }
        self.held.push((text.to_owned(), ending));
        self.held_bytes += text.len();
        let begins_with_a_value =
            text.trim_start_matches(['"', ' ']).starts_with(|it: char| it.is_ascii_digit() || it == '{');
        self.rows_in_a_row = if begins_with_a_value { self.rows_in_a_row + 1 } else { 0 };
        if self.held.len() >= HEAD_LINES || self.held_bytes >= HEAD_BYTES {
            self.decide(true, sink);
        } else if self.rows_in_a_row == if self.body.is_some() { 1 } else { ENOUGH_ROWS } {
            self.decide(false, sink);
        }
    }

    /// Works out the header from the lines that are held, and tells them.
    fn decide(&mut self, must: bool, sink: Sink) {
        if self.held.is_empty() {
            return;
        }
        // An unended line may be a header, or the only row that shows what the lines above it are.
        let is_sound = |ending: Ending| matches!(ending, Ending::Whole | Ending::Unended);
        let texts = Vec::from_iter(
            self.held.iter().map(|(text, ending)| if is_sound(*ending) { &**text } else { "" }),
        );
        let filled = texts.iter().filter(|it| !it.trim().is_empty() && !is_a_comment(it));
        let controls =
            self.held.iter().flat_map(|it| it.0.bytes()).filter(|it| *it < 9 || (14..27).contains(it));
        let mut header_lines = 0;
        if self.body.is_none() && controls.count() * 32 > self.held_bytes.max(64) {
            self.is_binary = true;
            self.held.clear();
            return;
        } else if must && filled.clone().next().is_none() && self.body.is_none() {
            // Comments may go on for longer than lines are held, and the header is still to come.
            header_lines = texts.len();
        } else if filled.clone().filter(|it| it.trim_start().starts_with('{')).count() * 2
            >= filled.count().max(1)
        {
            self.body = Some(Body::Json { keys: Cells::default(), layouts: Vec::new() });
        } else {
            let Some(Head { separator, mut header, lines }) = Head::of(&texts, must) else { return };
            let mut known = HashSet::from_iter(texts[..lines].iter().map(|&it| it.to_owned()));
            if let Some(Body::Separated(earlier)) = self.body.take().filter(|_| header.instrument.is_empty())
            {
                header.instrument = earlier.header.instrument;
                known.extend(earlier.known.into_iter().take(HEAD_LINES.saturating_sub(lines)));
            }
            let splitter = Splitter::new(separator);
            self.body = Some(Body::Separated(Box::new(Separated { splitter, header, layout: None, known })));
            header_lines = lines;
        }
        (self.held_bytes, self.rows_in_a_row) = (0, 0);
        for (at, (text, ending)) in std::mem::take(&mut self.held).into_iter().enumerate() {
            if at < header_lines && is_sound(ending) {
                self.lines_seen += 1;
                let kind = if text.trim().is_empty() { Kind::Blank } else { Kind::Header };
                sink(Line { number: self.lines_seen, text: &text, kind });
            } else if at <= header_lines {
                self.tell(&text, ending, false, sink);
            } else {
                self.take(&text, ending, sink);
            }
        }
    }

    /// Says false, and tells nothing, if the line begins a header and `may_begin` allows that.
    fn tell(&mut self, text: &str, ending: Ending, may_begin: bool, sink: Sink) -> bool {
        let (cells, options) = (&mut self.cells, self.options);
        let read = match (&mut self.body, ending) {
            (Some(_), Ending::TooLong) => Err(Some(Kind::NotUnderstood(Why::TooLong))),
            _ if text.trim().is_empty() => Err(Some(Kind::Blank)),
            (Some(_), _) if is_a_comment(text) => Err(Some(Kind::Header)),
            (None, _) => Err(None),
            (_, Ending::Torn) => Err(Some(Kind::NotUnderstood(Why::Torn))),
            (Some(Body::Json { keys, layouts }), _) => match read_json(text, keys, cells, layouts) {
                // A closing brace proves that the line is whole.
                Err(Why::NotJson) if ending == Ending::Unended => Err(Some(Kind::Unended)),
                read => read.map_err(|why| Some(Kind::NotUnderstood(why))),
            },
            (_, Ending::Unended) if !options.takes_unended => Err(Some(Kind::Unended)),
            (Some(Body::Separated(body)), _) => body.read(text, cells),
        };
        let kind = match read {
            Ok((layout, time)) => match (time, options.order) {
                (Time::Unordered(it), Some(order)) => {
                    it.read(order).map_or(Kind::NotUnderstood(Why::NoSuchDate), |it| {
                        Kind::Row(Row { layout, time: Time::Known(it), cells })
                    })
                }
                _ => Kind::Row(Row { layout, time, cells }),
            },
            Err(Some(kind)) => kind,
            Err(None) if may_begin => return false,
            Err(None) => Kind::NotUnderstood(Why::NoTime),
        };
        self.lines_seen += 1;
        sink(Line { number: self.lines_seen, text, kind });
        true
    }
}

impl Separated {
    /// Fails with `None` if the line begins a new header.
    fn read(&mut self, text: &str, cells: &mut Cells) -> Result<(&Arc<Layout>, Time), Option<Kind<'static>>> {
        let refuse = |why| Err(Some(Kind::NotUnderstood(why)));
        if !self.splitter.split(text, cells) {
            return refuse(Why::OpenQuote);
        } else if cells.len() > MAX_COLUMNS {
            return refuse(Why::TooLong);
        } else if cells.width() == 0 {
            return Err(Some(Kind::Blank));
        }
        let clock = self.layout.as_ref().and_then(|it| it.clock.as_ref());
        let mut time = clock.and_then(|it| it.read(cells));
        if time.is_none_or(|it| it == Time::None) {
            if self.begins_a_header(text, cells) {
                return Err(None);
            } else if self.known.contains(text) {
                return Err(Some(Kind::Header));
            } else if clock.is_some() && (time.is_none() || !cells.iter().any(is_a_number)) {
                return refuse(Why::NoTime);
            }
        }
        let headings = &self.header.headings;
        if cells.width() > headings.len() && !headings.is_empty() {
            return refuse(Why::TooManyValues);
        }
        let is_outgrown = |it: &Arc<Layout>| {
            cells.width() > it.width || it.clock.is_none() && Clock::find(headings, cells).is_some()
        };
        let layout = match self.layout.take().filter(|it| !is_outgrown(it)) {
            Some(layout) => self.layout.insert(layout),
            None => {
                let layout = self.layout.insert(Arc::new(Layout::new(self.header.clone(), cells)));
                time = layout.clock.as_ref().and_then(|it| it.read(cells));
                layout
            }
        };
        let time = time.unwrap_or(Time::None);
        let may_be_short = !self.header.is_strict && cells.len() > 1 && time != Time::None;
        if cells.len() < layout.width && !may_be_short {
            return refuse(Why::TooFewValues);
        } else if time == Time::None
            && self.header.is_strict
            && headings.first().is_some_and(|it| it == "TIMESTAMP")
        {
            return refuse(Why::NoTime);
        }
        Ok((layout, time))
    }

    fn begins_a_header(&self, text: &str, cells: &Cells) -> bool {
        let headings = &self.header.headings;
        let are_names = || {
            let known = cells.iter().filter(|cell| !cell.is_empty() && headings.iter().any(|it| it == cell));
            let is_like_a_header = || {
                headings.first().is_some_and(|it| !it.is_empty() && it == cells.get(0))
                    || cells.iter().take(3).any(names_only_a_time)
                    || known.take(2).count() == 2
            };
            cells.filled() > 1 && !cells.iter().any(is_a_value) && is_like_a_header()
        };
        // TOA5's line of units has `TS`, which is no new name for the time.
        cells.get(0) == "TOA5" || are_names() && !(self.header.is_strict && self.known.contains(text))
    }
}

fn read_json<'a>(
    text: &str,
    keys: &mut Cells,
    cells: &mut Cells,
    layouts: &'a mut Vec<Arc<Layout>>,
) -> Result<(&'a Arc<Layout>, Time), Why> {
    if !json::split(text, keys, cells) {
        return Err(Why::NotJson);
    }
    let fits = |it: &Arc<Layout>| {
        keys.iter().eq(&it.header.headings)
            && (it.clock.is_some() || Clock::find(&it.header.headings, cells).is_none())
    };
    let at = layouts.iter().position(fits).unwrap_or_else(|| {
        layouts.truncate(JSON_LAYOUTS - 1);
        layouts.insert(0, Arc::new(Layout::new(Header::of(keys.iter().map(str::to_owned).collect()), cells)));
        0
    });
    let time = layouts[at].clock.as_ref().map_or(Some(Time::None), |it| it.read(cells));
    Ok((&layouts[at], time.ok_or(Why::NoTime)?))
}
