//! Says what one line under a header is. Every such line is judged here, and nowhere else.

use std::collections::HashSet;
use std::sync::Arc;

use crate::cells::{Cells, MAX_COLUMNS, Splitter};
use crate::head::{Head, SEPARATORS, is_a_comment, is_a_value};
use crate::heading::{are_two_headings, names_a_time, names_only_a_time};
use crate::json;
use crate::layout::{Header, Layout};
use crate::line::{Kind, Why};
use crate::preamble::{DatedLine, Shape, is_a_date, is_a_footer, is_a_ruler};
use crate::time::Time;
use crate::timing::TimeColumn;
use crate::value::is_a_number;

/// JSON lines may take turns among so many sets of keys, and still share layouts.
const JSON_LAYOUTS: usize = 16;
/// So many lines of a file's headers are known again.
const KNOWN_LINES: usize = 1000;

pub enum Body {
    Separated(Box<Separated>),
    Json(Json),
}

pub struct Separated {
    splitter: Splitter,
    header: Header,
    /// That of the first row, if the head has seen one.
    rows: Option<Shape>,
    /// Its first rows make it.
    layout: Option<Arc<Layout>>,
    /// The header's lines, which a logger writes again when it starts.
    known: HashSet<String>,
}

#[derive(Default)]
pub struct Json {
    keys: Cells,
    layouts: Vec<Arc<Layout>>,
}

/// Why a line is not a row, or not yet.
pub enum NoRow {
    Is(Kind<'static>),
    /// It may begin a header, which the next lines will show.
    Header,
    /// It is evidence of how to read its table, to be weighed with the next lines.
    News,
}

type Read<'a> = Result<(&'a Arc<Layout>, Time), NoRow>;

fn refuse<T>(why: Why) -> Result<T, NoRow> {
    Err(NoRow::Is(Kind::NotUnderstood(why)))
}

impl Body {
    /// The body under a header that has these lines. `earlier` is the one above it.
    pub fn under(head: Head, lines: &[&str], earlier: Option<Self>) -> Self {
        let (mut header, mut layout) = (head.header, None);
        let mut known = HashSet::from_iter(lines.iter().map(|&it| it.to_owned()));
        if let Some(Self::Separated(earlier)) = earlier {
            if header.instrument.is_empty() {
                header.instrument.clone_from(&earlier.header.instrument);
                known.extend(earlier.known.into_iter().take(KNOWN_LINES.saturating_sub(lines.len())));
            }
            header.has_new_names = !header.is_strict
                && earlier.header.headings.len() == header.headings.len()
                && !header.shares_a_name_with(&earlier.header);
            layout = earlier
                .layout
                .filter(|_| header == earlier.header && head.separator == earlier.splitter.separator);
        }
        Self::Separated(Box::new(Separated {
            splitter: Splitter::new(head.separator),
            header,
            rows: head.rows,
            layout,
            known,
        }))
    }

    /// Whether what looks like a header is one, and no message such as `Time,synchronised`.
    pub fn gives_way_to(&self, head: &Head) -> bool {
        let (Self::Separated(body), new) = (self, &head.header) else { return true };
        let (old, names) = (&body.header, new.headings.iter().filter(|it| !it.is_empty()).count());
        let width = body.layout.as_ref().map_or(0, |it| it.width);
        let is_known = new.shares_a_name_with(old);
        let is_renamed = new.headings.first() == old.headings.first()
            || old.headings.is_empty()
            || matches!(&new.headings[..], [first, second] if are_two_headings(first, second));
        new.is_strict
            || names > 0
                && (head.fits_its_rows() || is_known && names > 2)
                && (is_known || is_renamed || names > 2 || head.rows.is_some_and(|it| it.width != width))
    }

    /// The first of some lines that may be new headings.
    pub fn first_names_in(&mut self, lines: &[&str]) -> Option<usize> {
        let (Self::Separated(body), mut cells) = (self, Cells::default()) else { return None };
        lines.iter().position(|it| body.splitter.split(it, &mut cells) && body.begins_a_header(it, &cells))
    }

    /// Whether a line would be a row, with a date or without, if no new header came.
    pub fn may_be_a_row(&mut self, text: &str, cells: &mut Cells) -> bool {
        let Self::Separated(body) = self else { return false };
        let is_split = body.splitter.split(text, cells) && cells.iter().any(is_a_number);
        is_split
            && (cells.get(0).is_empty() || cells.iter().any(is_a_date))
            && !cells.get(0).ends_with([':', '='])
    }

    /// `is_weighed` says that the line has already been among the evidence.
    pub fn read(&mut self, text: &str, cells: &mut Cells, is_weighed: bool, asked: TimeColumn) -> Read<'_> {
        let (layout, time) = match self {
            Self::Separated(body) => body.read(text, cells, is_weighed)?,
            Self::Json(body) => body.read(text, cells, is_weighed, asked)?,
        };
        match layout.timing.rivals {
            Some((one, other)) => refuse(Why::TwoTimes(one, other)),
            None => Ok((layout, time)),
        }
    }

    /// Works out how to read its rows from these lines, and says how many of them it has weighed. That is `None` if it
    /// is in doubt, and `may_wait` for more.
    pub fn weigh(&mut self, lines: &[&str], may_wait: bool, asked: TimeColumn) -> Option<usize> {
        match self {
            Self::Separated(body) => body.weigh(lines, may_wait, asked),
            Self::Json(body) => body.weigh(lines, may_wait, asked),
        }
    }
}

impl Separated {
    fn read(&mut self, text: &str, cells: &mut Cells, is_weighed: bool) -> Read<'_> {
        if is_a_comment(text) {
            self.judge_comment(text)?;
        }
        if !self.splitter.split(text, cells) {
            return refuse(Why::OpenQuote);
        } else if cells.len() > MAX_COLUMNS {
            return refuse(Why::TooLong);
        } else if cells.width() == 0 {
            return Err(NoRow::Is(Kind::Blank));
        }
        let clock = self.layout.as_ref().and_then(|it| it.timing.clock.as_ref());
        let time = clock.and_then(|it| it.read(cells));
        if time.is_none_or(|it| it == Time::None) {
            if self.begins_a_header(text, cells) {
                return Err(NoRow::Header);
            } else if self.known.contains(text) || is_a_footer(text) || is_a_ruler(text) {
                return Err(NoRow::Is(Kind::Header));
            } else if let Some(clock) = clock.filter(|_| time.is_none() || !cells.iter().any(is_a_number)) {
                // What cannot be the start of a row may be that of a new header's preamble.
                let is_of_words =
                    clock.first_column() == 0 && !cells.get(0).starts_with(|it: char| it.is_ascii_digit());
                return if is_of_words { Err(NoRow::Header) } else { refuse(Why::NoTime) };
            }
        }
        let (headings, time) = (&self.header.headings, time.unwrap_or(Time::None));
        if cells.width() > headings.len() && !headings.is_empty() {
            return refuse(Why::TooManyValues);
        }
        let Some(layout) = self.layout.as_mut().filter(|it| is_weighed || !it.is_news(cells)) else {
            return Err(NoRow::News);
        };
        if cells.width() > layout.width {
            *layout = Arc::new(layout.widened(cells.width()));
        }
        // Campbell's older loggers write arrays of several lengths into one file, each after its number.
        let is_an_array = || headings.is_empty() && cells.iter().all(is_a_number);
        // The end of a torn line may begin with any number.
        let has_its_start =
            || time != Time::None && !layout.timing.clock.as_ref().is_some_and(|it| it.is_short_count(time));
        let may_be_short = || !self.header.is_strict && cells.len() > 1 && (has_its_start() || is_an_array());
        if cells.len() < layout.width && !may_be_short() {
            return refuse(Why::TooFewValues);
        } else if time == Time::None
            && self.header.is_strict
            && headings.first().is_some_and(|it| it == "TIMESTAMP")
        {
            return refuse(Why::NoTime);
        }
        Ok((layout, time))
    }

    /// Lets a line that begins with `#` pass if it is a row whose first value does. One that was struck out is told.
    fn judge_comment(&self, text: &str) -> Result<(), NoRow> {
        let rest = text.trim_start_matches('#');
        let line = DatedLine::of(rest.trim_start_matches(' '), self.splitter.separator);
        match line.filter(|it| it.has_a_number() && self.rows.is_none_or(|rows| it.fits(rows))) {
            Some(_) if self.known.contains(text) => Err(NoRow::Is(Kind::Header)),
            Some(line)
                if rest.starts_with(' ')
                    && !line.begins_with_its_date()
                    && self.rows.is_some_and(|it| line.is_wordier_than(it)) =>
            {
                Err(NoRow::Is(Kind::Header))
            }
            Some(line) if rest.starts_with(' ') || line.begins_with_its_date() => refuse(Why::Commented),
            Some(_) => Ok(()),
            None => Err(NoRow::Is(Kind::Header)),
        }
    }

    fn begins_a_header(&self, text: &str, cells: &Cells) -> bool {
        let with_another_separator = |separator: u8| {
            let mut cells = Cells::default();
            text.as_bytes().contains(&separator)
                && Splitter::new(separator).split(text, &mut cells)
                && self.has_names(text, &cells)
        };
        self.has_names(text, cells) || cells.len() == 1 && SEPARATORS.into_iter().any(with_another_separator)
    }

    fn has_names(&self, text: &str, cells: &Cells) -> bool {
        let headings = &self.header.headings;
        let are_names = || {
            let known = cells.iter().filter(|cell| !cell.is_empty() && headings.iter().any(|it| it == cell));
            let is_like_a_header = || {
                headings.first().is_some_and(|it| !it.is_empty() && it == cells.get(0))
                    || cells.iter().take(3).any(names_only_a_time)
                    || headings.is_empty() && cells.filled() > 2 && cells.iter().take(3).any(names_a_time)
                    || known.take(2).count() == 2
            };
            cells.filled() > 1 && !cells.iter().any(is_a_value) && is_like_a_header()
        };
        // TOA5's line of units has `TS`, which is no new name for the time.
        cells.get(0) == "TOA5" || are_names() && !(self.header.is_strict && self.known.contains(text))
    }

    fn weigh(&mut self, lines: &[&str], may_wait: bool, asked: TimeColumn) -> Option<usize> {
        let (mut rows, mut weighed) = (Vec::with_capacity(lines.len()), 0);
        for &text in lines {
            let (mut cells, headings) = (Cells::default(), &self.header.headings);
            let is_split = (weighed == 0 || !is_a_comment(text))
                && self.splitter.split(text, &mut cells)
                && cells.width() > 0;
            if weighed > 0 && is_split && self.begins_a_header(text, &cells) && !cells.iter().eq(headings) {
                break;
            }
            let most = if headings.is_empty() { MAX_COLUMNS } else { headings.len() };
            rows.extend((is_split && cells.width() <= most && !self.known.contains(text)).then_some(cells));
            weighed += 1;
        }
        if rows.iter().any(|it| it.iter().any(is_a_value)) {
            rows.retain(|it| it.iter().any(is_a_value));
        }
        self.rows = self.rows.or(rows.first().map(Shape::of));
        let layout =
            Layout::new(self.header.clone(), &rows, self.splitter.separator, asked, self.layout.as_deref());
        if may_wait && weighed == lines.len() && layout.is_in_doubt() {
            return None;
        } else if self.layout.as_deref() != Some(&layout) {
            self.layout = Some(Arc::new(layout));
        }
        Some(weighed)
    }
}

impl Json {
    fn read(&mut self, text: &str, cells: &mut Cells, is_weighed: bool, asked: TimeColumn) -> Read<'_> {
        if !json::split(text, &mut self.keys, cells) {
            let is_a_remark = is_a_comment(text) && !text.trim_start_matches(['#', ' ']).starts_with('{');
            return if is_a_remark { Err(NoRow::Is(Kind::Header)) } else { refuse(Why::NotJson) };
        }
        let at = match self.layouts.iter().position(|it| self.keys.iter().eq(&it.header.headings)) {
            Some(at) if is_weighed || !self.layouts[at].is_news(cells) => at,
            // So many sets of keys have been weighed together that this one is forgotten again.
            None if is_weighed => {
                self.keep(Layout::new(self.header(), std::slice::from_ref(cells), b',', asked, None))
            }
            _ => return Err(NoRow::News),
        };
        let time = self.layouts[at].timing.clock.as_ref().map_or(Some(Time::None), |it| it.read(cells));
        time.map_or(refuse(Why::NoTime), |time| Ok((&self.layouts[at], time)))
    }

    fn header(&self) -> Header {
        Header::of(self.keys.iter().map(str::to_owned).collect())
    }

    fn keep(&mut self, layout: Layout) -> usize {
        self.layouts.retain(|it| it.header != layout.header);
        self.layouts.truncate(JSON_LAYOUTS - 1);
        self.layouts.insert(0, Arc::new(layout));
        0
    }

    fn weigh(&mut self, lines: &[&str], may_wait: bool, asked: TimeColumn) -> Option<usize> {
        let mut tables = Vec::<(Header, Vec<Cells>)>::new();
        for text in lines {
            let mut cells = Cells::default();
            if !json::split(text, &mut self.keys, &mut cells) {
                continue;
            }
            match tables.iter().position(|it| self.keys.iter().eq(&it.0.headings)) {
                Some(at) => tables[at].1.push(cells),
                None if tables.len() < JSON_LAYOUTS => tables.push((self.header(), vec![cells])),
                None => {}
            }
        }
        let layouts = Vec::from_iter(tables.into_iter().filter_map(|(header, rows)| {
            let known = self.layouts.iter().find(|it| it.header == header).map(|it| &**it);
            let is_news = known.is_none_or(|known| rows.iter().any(|it| known.is_news(it)));
            is_news.then(|| Layout::new(header, &rows, b',', asked, known)).filter(|it| Some(it) != known)
        }));
        if may_wait && layouts.iter().any(Layout::is_in_doubt) {
            return None;
        }
        layouts.into_iter().for_each(|it| _ = self.keep(it));
        Some(lines.len())
    }
}
