//! Tells what each line of a file is, and holds lines back until enough have come to judge them by.

use std::collections::VecDeque;

use encoding_rs::Encoding;

use crate::body::{Body, Json, NoRow};
use crate::cells::Cells;
use crate::head::{Head, is_a_comment};
use crate::joining::Joiner;
use crate::line::{Kind, Line, Why};
use crate::lines::{Ending, Lines, Unreadable};
use crate::preamble::{DatedLine, is_a_footer};
use crate::row::Row;
use crate::time::DateOrder;
use crate::timing::TimeColumn;

/// At most this much is held back.
const HELD_LINES: usize = 1000;
const HELD_BYTES: usize = 1 << 20;
/// So many lines in a row that begin with a value are rows, and no preamble. As many show how to read them, unless they
/// leave a doubt.
const ENOUGH_ROWS: usize = 24;

/// What a person knows of a file that its bytes do not say.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// How to read such a date as `03/04/2027`. With it, no row's time is [`Unordered`](crate::Time::Unordered).
    pub order: Option<DateOrder>,
    /// That of a file with no byte-order mark. What is not of it becomes U+FFFD.
    pub encoding: &'static Encoding,
    /// Whether a last line with no ending is whole.
    pub takes_unended: bool,
    /// Which column gives the time, where several could.
    pub time: TimeColumn,
}

type Sink<'a> = &'a mut dyn FnMut(Line);

/// Reads one file. Every line is told once and in order, however the bytes are cut into pieces.
pub struct Parser {
    lines: Lines,
    joiner: Joiner,
    table: Table,
    failure: Option<Unreadable>,
    /// Whether a flush has made it judge by fewer lines than it would have.
    has_hurried: bool,
}

struct Table {
    options: Options,
    lines_told: u64,
    /// The lines up to this one have been evidence of how rows are read.
    lines_weighed: u64,
    held: Held,
    /// Lines that were held, and have their turn again.
    freed: VecDeque<(String, Ending)>,
    body: Option<Body>,
    is_binary: bool,
    /// Whether its first lines have shown that its logger fills each record up with zero bytes.
    is_padded: bool,
    cells: Cells,
}

#[derive(Default)]
struct Held {
    lines: Vec<(String, Ending)>,
    bytes: usize,
    awaited: Awaited,
    /// How many of the last lines look like rows.
    rows: usize,
}

/// What held lines are to show.
#[derive(Clone, Copy, Default, PartialEq)]
enum Awaited {
    /// Which of them are a header.
    #[default]
    Header,
    /// How the rows among them are read.
    Layout,
}

/// Whether more lines may be waited for.
#[derive(Clone, Copy, PartialEq)]
enum Haste {
    None,
    /// Only while none of them is a row.
    Flush,
    Now,
}

impl Default for Options {
    fn default() -> Self {
        Self { order: None, encoding: encoding_rs::UTF_8, takes_unended: false, time: TimeColumn::default() }
    }
}

impl Parser {
    /// It stands at the start of a file.
    pub fn new(options: Options) -> Self {
        let table = Table {
            options,
            lines_told: 0,
            lines_weighed: 0,
            held: Held::default(),
            freed: VecDeque::new(),
            body: None,
            is_binary: false,
            is_padded: false,
            cells: Cells::default(),
        };
        Self {
            lines: Lines::new(options.encoding),
            joiner: Joiner::default(),
            table,
            failure: None,
            has_hurried: false,
        }
    }

    /// Takes the file's next bytes. Lines are held back while more are needed to judge them by.
    pub fn feed(&mut self, bytes: &[u8], sink: Sink) -> Result<(), Unreadable> {
        self.step(sink, |lines, each| lines.feed(bytes, each))
    }

    /// Tells the lines that are held back, if one of them is a row. It is for a file that may grow, but not soon.
    pub fn flush(&mut self, sink: Sink) {
        self.has_hurried |= self.lines_held() > 0;
        self.part(sink);
        self.table.hurry(Haste::Flush, sink);
    }

    /// Says that no quoted cell goes on from the lines so far into the next.
    pub fn part(&mut self, sink: Sink) {
        self.joiner.give_up(&mut |text, ending| self.table.take(text, ending, sink));
    }

    /// Says that some bytes are missing here, and whether the next begin in the middle of a line. The header still holds.
    pub fn skip(&mut self, resumes_in_a_line: bool, sink: Sink) -> Result<(), Unreadable> {
        self.part(sink);
        self.step(sink, |lines, each| lines.skip(resumes_in_a_line, each))
    }

    /// Says that the file ends here.
    pub fn finish(mut self, sink: Sink) -> Result<(), Unreadable> {
        let ended = self.step(sink, Lines::finish);
        self.part(sink);
        self.table.hurry(Haste::Now, sink);
        self.step(sink, |_, _| ended)
    }

    /// The number of the line that the next byte belongs to.
    pub fn next_line(&self) -> u64 {
        self.table.lines_told + self.lines_held() as u64 + 1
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
    /// It never is after a [`flush`](Self::flush) that found lines held, since the next lines might have changed the verdict.
    pub fn may_be_skipped_to(&self) -> bool {
        !self.has_hurried && self.lines_held() == 0 && !self.is_in_a_line() && self.lines.has_plain_endings()
    }

    fn lines_held(&self) -> usize {
        self.table.held.lines.len() + self.joiner.lines_held()
    }

    fn step(
        &mut self,
        sink: Sink,
        step: impl FnOnce(&mut Lines, crate::lines::Each) -> Result<(), Unreadable>,
    ) -> Result<(), Unreadable> {
        if self.failure.is_none() {
            let mut take = |text: &str, ending| self.table.take(text, ending, sink);
            self.failure =
                step(&mut self.lines, &mut |text, ending| self.joiner.take(text, ending, &mut take)).err();
        }
        self.failure = self.table.is_binary.then_some(Unreadable::NotText("not text")).or(self.failure);
        self.failure.map_or(Ok(()), Err)
    }
}

impl Table {
    fn take(&mut self, text: &str, ending: Ending, sink: Sink) {
        let ending = if self.is_padded && ending.may_be_padding() { Ending::Whole } else { ending };
        if !(self.is_binary || self.held.lines.is_empty() && self.tell(text, ending, true, sink)) {
            self.hold(text.to_owned(), ending, sink);
            self.take_freed(sink);
        }
    }

    fn take_freed(&mut self, sink: Sink) {
        while let Some((text, ending)) = self.freed.pop_front() {
            if !(self.held.lines.is_empty() && self.tell(&text, ending, true, sink)) {
                self.hold(text, ending, sink);
            }
        }
    }

    fn hold(&mut self, text: String, ending: Ending, sink: Sink) {
        let held = &mut self.held;
        let has_enough = match (held.awaited, &mut self.body) {
            (Awaited::Layout, _) => {
                held.rows += 1;
                held.rows.is_multiple_of(ENOUGH_ROWS) && (held.rows / ENOUGH_ROWS).is_power_of_two()
            }
            (Awaited::Header, body) => {
                let is_like_a_row = text
                    .trim_start_matches(['"', ' '])
                    .starts_with(|it: char| it.is_ascii_digit() || it == '{')
                    || body.as_mut().is_some_and(|it| it.may_be_a_row(&text, &mut self.cells));
                held.rows = if is_like_a_row { held.rows + 1 } else { 0 };
                held.rows == if body.is_some() { 1 } else { ENOUGH_ROWS }
            }
        };
        held.bytes += text.len();
        held.lines.push((text, ending));
        if held.lines.len() >= HELD_LINES || held.bytes >= HELD_BYTES {
            self.decide(Haste::Now, sink);
        } else if has_enough {
            self.decide(Haste::None, sink);
        }
    }

    fn hurry(&mut self, haste: Haste, sink: Sink) {
        while !self.held.lines.is_empty() && self.decide(haste, sink) {
            self.take_freed(sink);
        }
    }

    /// Says whether the lines that are held have shown what was awaited. They are then told, or freed.
    fn decide(&mut self, haste: Haste, sink: Sink) -> bool {
        let mut held = std::mem::take(&mut self.held);
        if self.body.is_none() && held.is_padded() {
            self.is_padded = true;
            held.lines.iter_mut().filter(|it| it.1.may_be_padding()).for_each(|it| it.1 = Ending::Whole);
        }
        let told = match held.awaited {
            Awaited::Header => self.find_header(&held, haste, sink),
            Awaited::Layout => self.find_layout(&held, haste).then_some(0),
        };
        let Some(told) = told else {
            self.held = held;
            return false;
        };
        held.lines.into_iter().skip(told).rev().for_each(|it| self.freed.push_front(it));
        true
    }

    fn find_layout(&mut self, held: &Held, haste: Haste) -> bool {
        let body = self.body.as_mut().expect("only a body asks for a layout");
        let is_evidence = |ending| match ending {
            Ending::Unended => self.options.takes_unended || matches!(body, Body::Json(_)),
            _ => ending.is_sound(),
        };
        let texts = held.texts(is_evidence);
        let weighed = body.weigh(&texts, haste == Haste::None, self.options.time);
        weighed.inspect(|&it| self.lines_weighed = self.lines_told + it as u64).is_some()
    }

    /// Tells the lines that are a header, or that only looked like the start of one. Says how many it has told.
    fn find_header(&mut self, held: &Held, haste: Haste, sink: Sink) -> Option<usize> {
        // An unended line may be a header, or the only row that shows what the lines above it are.
        let texts = held.texts(|it| it.is_sound() || matches!(it, Ending::Holed | Ending::Padded));
        let Some(body) = &mut self.body else { return self.find_first_header(held, &texts, haste, sink) };
        let names = body.first_names_in(&texts);
        let mut judged = names.map_or(texts.len(), |it| it.max(1));
        if let Some(names) = names
            && !texts[..names].iter().any(|it| body.may_be_a_row(it, &mut self.cells))
        {
            let head = Head::of(&texts, haste == Haste::Now)?;
            if head.lines > names && body.gives_way_to(&head) {
                return Some(self.begin_table(head, held, &texts, sink));
            }
            judged = judged.max(head.lines);
        }
        Some(self.tell_rows(&held.lines[..judged], sink))
    }

    fn find_first_header(&mut self, held: &Held, texts: &[&str], haste: Haste, sink: Sink) -> Option<usize> {
        let filled = texts.iter().filter(|it| !it.trim().is_empty() && !is_a_comment(it));
        let controls =
            held.lines.iter().flat_map(|it| it.0.bytes()).filter(|it| *it < 9 || (14..27).contains(it));
        if controls.count() * 32 > held.bytes.max(64) {
            self.is_binary = true;
            self.freed.clear();
            Some(texts.len())
        } else if haste == Haste::Now && filled.clone().next().is_none() {
            // Comments may go on for longer than lines are held, and the header is still to come.
            let is_doubtful = |at: &usize| {
                DatedLine::of(texts[*at].trim_start_matches('#'), b',').is_some_and(|it| it.has_a_number())
            };
            self.tell_header(&held.lines, &Vec::from_iter((0..texts.len()).filter(is_doubtful)), sink);
            Some(texts.len())
        } else if filled.clone().filter(|it| it.trim_start().starts_with('{')).count() * 2
            >= filled.count().max(1)
        {
            self.body = Some(Body::Json(Json::default()));
            Some(0)
        } else {
            Some(self.begin_table(Head::of(texts, haste == Haste::Now)?, held, texts, sink))
        }
    }

    /// Says how many lines it has told.
    fn begin_table(&mut self, head: Head, held: &Held, texts: &[&str], sink: Sink) -> usize {
        let lines = head.lines;
        self.tell_header(&held.lines[..lines], &head.doubtful, sink);
        self.body = Some(Body::under(head, &texts[..lines], self.body.take()));
        lines
    }

    fn tell_header(&mut self, lines: &[(String, Ending)], doubtful: &[usize], sink: Sink) {
        for (at, (text, ending)) in lines.iter().enumerate() {
            let kind = match ending.damage() {
                Some(why) => Kind::NotUnderstood(why),
                None if text.trim().is_empty() => Kind::Blank,
                None if !doubtful.contains(&at) => Kind::Header,
                None if is_a_comment(text) => Kind::NotUnderstood(Why::Commented),
                None => Kind::NotUnderstood(Why::AboveHeader),
            };
            self.lines_told += 1;
            sink(Line { number: self.lines_told, text, kind });
        }
    }

    /// Tells lines of which none begins a header, up to one that must be weighed. Says how many it has told.
    fn tell_rows(&mut self, lines: &[(String, Ending)], sink: Sink) -> usize {
        lines.iter().take_while(|(text, ending)| self.tell(text, *ending, false, sink)).count()
    }

    /// Says false, and tells nothing, if the line is to be held. With `may_begin`, that may be as the start of a header.
    fn tell(&mut self, text: &str, ending: Ending, may_begin: bool, sink: Sink) -> bool {
        let (cells, options, number) = (&mut self.cells, &self.options, self.lines_told + 1);
        let is_cut = ending == Ending::Unended && !options.takes_unended;
        let read = match (&mut self.body, ending.damage()) {
            (Some(_), Some(why @ (Why::TooLong | Why::Zeros))) => Err(NoRow::Is(Kind::NotUnderstood(why))),
            _ if text.trim().is_empty() => Err(NoRow::Is(Kind::Blank)),
            (None, _) => Err(NoRow::Header),
            (_, Some(why)) => Err(NoRow::Is(Kind::NotUnderstood(why))),
            (Some(Body::Separated(_)), _) if is_cut && !is_a_footer(text) => Err(NoRow::Is(Kind::Unended)),
            (Some(body), _) => body.read(text, cells, number <= self.lines_weighed, options.time),
        };
        let kind = match read {
            Ok((layout, time)) => {
                let follows_zeros = matches!(ending, Ending::AfterZeros | Ending::AfterPadding);
                let row = Row { layout, time, cells, follows_zeros };
                match options.order.map_or(Some(row), |it| row.in_order(it)) {
                    // Only a date that stands first shows that the zeros have left the line's start alone.
                    _ if row.follows_zeros && !row.begins_with_its_date(text) => {
                        Kind::NotUnderstood(Why::Zeros)
                    }
                    Some(row) => Kind::Row(row),
                    None => Kind::NotUnderstood(Why::NoSuchDate),
                }
            }
            // A closing brace proves that a line of JSON is whole.
            Err(NoRow::Is(Kind::NotUnderstood(Why::NotJson))) if ending == Ending::Unended => Kind::Unended,
            Err(NoRow::Is(kind)) => kind,
            Err(NoRow::Header) if !may_begin => Kind::NotUnderstood(Why::NoTime),
            Err(NoRow::Header) => {
                self.held.awaited = Awaited::Header;
                return false;
            }
            Err(NoRow::News) => {
                self.held.awaited = Awaited::Layout;
                return false;
            }
        };
        self.lines_told = number;
        sink(Line { number, text, kind });
        true
    }
}

impl Held {
    /// Whether zeros stand between most of its lines, which no loss of power brings about.
    fn is_padded(&self) -> bool {
        let padded = self.lines.iter().filter(|it| it.1.may_be_padding()).count();
        padded > 1
            && padded * 2 > self.lines.iter().filter(|it| it.0.bytes().any(|it| it.is_ascii_digit())).count()
    }

    /// One for each line. That of a line which is no evidence is empty.
    fn texts(&self, is_evidence: impl Fn(Ending) -> bool) -> Vec<&str> {
        self.lines.iter().map(|(text, ending)| if is_evidence(*ending) { &**text } else { "" }).collect()
    }
}
