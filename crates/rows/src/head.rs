//! Works out from a table's first lines how it is separated, and which of them are its header.

use crate::cells::{Cells, Splitter};
use crate::heading::{self, names_a_time};
use crate::layout::Header;
use crate::preamble::{DatedLine, Shape, channels, is_a_ruler, serial_number, unit_above};
use crate::time::{self, OfDay, Time};
use crate::value::{Decimal, Value, is_a_number};

pub const SEPARATORS: [u8; 4] = *b"\t;,|";
/// So many of the last lines stand for the rows.
const SAMPLE: usize = 9;
/// The headings are at most so far above the first row.
const HEADER_LINES: usize = 4;
/// So many lines of words above rows with no headings are a preamble, and no messages of the logger's.
const PREAMBLE_LINES: usize = 3;
/// What a spreadsheet writes for a value that it lacks.
const ERRORS: [&str; 7] = ["#N/A", "#VALUE!", "#DIV/0!", "#REF!", "#NUM!", "#NAME?", "#NULL!"];
const UNITS: [&str; 16] =
    ["m", "cm", "mm", "ft", "s", "%", "c", "°c", "degc", "deg c", "v", "volts", "hpa", "kpa", "m/s", "-"];

pub struct Head {
    pub separator: u8,
    pub header: Header,
    /// So many lines are the header and what stands above it.
    pub lines: usize,
    /// Those of them that could be rows.
    pub doubtful: Vec<usize>,
    /// That of the first row, if there is one.
    pub rows: Option<Shape>,
}

/// One line that is neither blank nor a comment.
struct Seen {
    at: usize,
    cells: Cells,
    /// The first cell that is a date.
    date: Option<usize>,
    values: usize,
}

impl Head {
    /// `None` if the lines have no row yet, unless no more will come.
    ///
    /// No line that could be a dated row passes as a part of the header. If some are a table of their own, this is its head.
    pub fn of(mut lines: &[&str], are_all: bool) -> Option<Self> {
        loop {
            let mut head = Self::of_last_table(lines, are_all)?;
            let above = (0..head.lines).filter(|&at| !lines[at].trim().is_empty());
            let dated_at = |at: usize| DatedLine::of(lines[at].trim_start_matches('#'), head.separator);
            let above = Vec::from_iter(above.map(|at| (at, dated_at(at))));
            let mut has_a_lone_line = false;
            let table = (0..above.len()).filter(|&it| !is_a_comment(lines[above[it].0])).find_map(|start| {
                let first = above[start].1.as_ref()?;
                let run = above[start..]
                    .iter()
                    .map_while(|(at, it)| Some((*at, it.as_ref().filter(|it| first.is_shaped_as(it))?)));
                let names = above[..start]
                    .iter()
                    .rev()
                    .take(HEADER_LINES)
                    .find_map(|it| first.headings_in(lines[it.0]));
                // One line under names of its own may as well say where the logger stands, and who read it out.
                let is_like_the_table = |names: &Cells| {
                    head.header.shares_a_name_with(&Header::of(names.iter().map(str::to_owned).collect()))
                        && !head.rows.is_some_and(|it| first.is_wordier_than(it))
                };
                let is_headed =
                    names.as_ref().is_some_and(|it| run.clone().nth(1).is_some() || is_like_the_table(it));
                has_a_lone_line |= names.is_some() && !is_headed;
                let goes_on = run.clone().nth(1).is_some_and(|next| first.goes_on_in(next.1));
                run.last().filter(|_| is_headed || goes_on).map(|it| it.0 + 1)
            });
            if let Some(end) = table.filter(|&it| it < lines.len()) {
                lines = &lines[..end];
                continue;
            }
            let is_doubtful = |(at, line): &(usize, Option<DatedLine>)| match (line, head.rows) {
                (None, _) => false,
                (Some(line), None) => line.has_a_number(),
                (Some(line), Some(rows)) if line.is_a_note_on(rows) => false,
                (Some(line), Some(rows)) if is_a_comment(lines[*at]) => {
                    line.has_a_number() && line.fits(rows) && !line.is_wordier_than(rows)
                }
                (Some(line), Some(rows)) => {
                    let widths = [rows.width, head.header.headings.len()];
                    line.has_a_number() && widths.iter().any(|&it| line.is_as_wide_as(it))
                }
            };
            head.doubtful = above.iter().filter(|it| is_doubtful(it)).map(|it| it.0).collect();
            head.header.has_a_dated_preamble = has_a_lone_line;
            return Some(head);
        }
    }

    /// Whether its headings name every value of the first row.
    pub fn fits_its_rows(&self) -> bool {
        self.rows.is_none_or(|it| it.width <= self.header.headings.len())
    }

    fn new(separator: u8, header: Header, lines: usize, row: Option<&Seen>) -> Self {
        Self { separator, header, lines, doubtful: Vec::new(), rows: row.map(|it| Shape::of(&it.cells)) }
    }

    fn of_last_table(lines: &[&str], are_all: bool) -> Option<Self> {
        if let Some(head) = Self::of_last_line(lines) {
            return are_all.then_some(head);
        }
        let separator = separator(lines);
        let splitter = Splitter::new(separator);
        let texts = lines.iter().enumerate().filter(|it| !is_a_comment(it.1) && !is_a_ruler(it.1));
        let seen = Vec::from_iter(texts.filter_map(|(at, line)| Seen::of(at, line, splitter)));
        let mut titles = seen.iter().take(HEADER_LINES).take_while(|it| !it.is_plainly_a_row());
        if let Some(at) = titles.position(|it| it.cells.get(0) == "TOA5") {
            let has_a_row = seen.len() > at + 4 + seen[at..].iter().filter(|it| it.is_a_title()).count();
            return (has_a_row || are_all).then(|| Self::of_toa5(separator, &seen[at..]));
        }
        let Some(first) = first_row(&seen) else { return are_all.then(|| Self::of_words(separator, &seen)) };
        let (above, row) = (&seen[..first], &seen[first]);
        let mut head = Self::new(separator, Header::of(Vec::new()), 0, Some(row));
        // What stands between two copies of the headings is no preamble, though it may not look like the later rows.
        let first_copy = |at: usize| above.iter().position(|it| lines[it.at] == lines[above[at].at]);
        if let Some(names) = headings(above, row, separator).and_then(first_copy) {
            let is_as_wide =
                |it: &&Seen| it.has_no_reading(row) && it.cells.len() >= row.cells.width().max(2);
            let under = Vec::from_iter(above[names + 1..].iter().take(HEADER_LINES).take_while(is_as_wide));
            head.lines = under.last().map_or(above[names].at, |it| it.at) + 1;
            head.header.headings = above[names].texts();
            head.header.units =
                under.first().filter(|it| !it.gives_rdb_widths()).map_or(Vec::new(), |it| it.texts());
        } else {
            // A title may stand above rows that have no headings, or a comment may have those.
            head.lines = preamble(above, row).last().map_or(0, |it| it.at + 1);
            let channels = channels(&lines[..head.lines]);
            if !channels.is_empty() && row.date == Some(0) && channels.len() + 2 == row.cells.width() {
                let columns = [("Date", ""), ("Time", "")].into_iter().chain(channels);
                (head.header.headings, head.header.units) =
                    columns.map(|it| (it.0.to_owned(), it.1.to_owned())).unzip();
            }
            let comments =
                lines[..row.at].iter().rev().map_while(|it| Seen::of(0, it.strip_prefix('#')?, splitter));
            let fitting = comments.take_while(|it| it.values == 0 && it.cells.width() == row.cells.width());
            let fitting = Vec::from_iter(fitting.take(2));
            // Any sentence may have as many words as a row has values.
            let is_timed =
                |it: &Seen| it.cells.iter().any(|it| names_a_time(it) || it.eq_ignore_ascii_case("dd"));
            if let Some(names) = fitting.last().filter(|it| separator != b' ' || is_timed(it)) {
                head.header.headings = names.texts();
                head.header.units =
                    fitting.first().filter(|_| fitting.len() > 1).map_or(Vec::new(), Seen::texts);
            }
        }
        // One of HOBO's formats has its title on the line of its headings.
        if head.header.headings.first().is_some_and(|it| it.starts_with("Plot Title:")) {
            head.header.headings.remove(0);
        }
        // Blanks part a time from its date, and from its AM or PM, though one heading names them all.
        if let (b' ', Some(date)) = (separator, row.date)
            && OfDay::of(row.cells.get(date + 1)).is_some()
        {
            if heading::is_any(head.header.headings.get(date + 1).map_or("", String::as_str), &["&", "and"]) {
                head.header.headings.remove(date + 1);
            }
            let pieces = 2 + usize::from(time::is_after_noon(row.cells.get(date + 2)).is_some());
            for names in [&mut head.header.headings, &mut head.header.units] {
                let lacking = row.cells.len().saturating_sub(names.len());
                if lacking < pieces && date + pieces - lacking <= names.len() {
                    let at = date + pieces - lacking;
                    names.splice(at..at, vec![String::new(); lacking]);
                }
            }
        }
        let preamble = &lines[..head.lines.saturating_sub(1)];
        head.header.instrument = serial_number(preamble).unwrap_or_default().to_owned();
        if head.header.units.is_empty() {
            head.header.units =
                head.header.headings.iter().map(|it| unit_above(it, preamble).to_owned()).collect();
        }
        Some(head)
    }

    /// Of a preamble that has numbers, and headings under which no row has come yet.
    fn of_last_line(lines: &[&str]) -> Option<Self> {
        let at = lines.iter().rposition(|it| !it.trim().is_empty()).filter(|&at| !is_a_comment(lines[at]))?;
        SEPARATORS.into_iter().filter(|it| lines[at].as_bytes().contains(it)).find_map(|separator| {
            let seen = |at: usize| Seen::of(at, lines[at], Splitter::new(separator));
            let names = seen(at).filter(|it| it.values == 0 && it.cells.filled() > 2)?;
            let is_unlike = |it: Seen| it.cells.filled() <= 2 && it.date.is_none() && it.values < 2;
            let is_one = names.cells.iter().take(2).any(heading::names_the_time)
                && (0..at).filter_map(seen).all(is_unlike);
            is_one.then(|| Self::new(separator, Header::of(names.texts()), at + 1, None))
        })
    }

    fn of_toa5(separator: u8, seen: &[Seen]) -> Self {
        // Someone may have put a title under its first line.
        let titles = seen[1..].iter().take(HEADER_LINES).take_while(|it| it.is_a_title()).count();
        let (about, header) =
            (&seen[0].cells, seen[1 + titles..].iter().take(3).take_while(|it| !it.is_a_record()));
        let texts = |at: usize| header.clone().nth(at).map_or(Vec::new(), Seen::texts);
        // The line of processing is blank in a table that has none.
        let lines = header.clone().last().map_or(seen[0].at, |it| it.at) + 1;
        let header = Header {
            headings: texts(0),
            units: texts(1),
            instrument: format!("{} {}", about.get(3), about.get(7)),
            is_strict: true,
            has_new_names: false,
            has_a_dated_preamble: false,
        };
        Self::new(separator, header, lines, seen.iter().find(|it| it.at >= lines))
    }

    /// Of lines with no number and no date, which are a header that has no rows yet, or a table of words.
    fn of_words(separator: u8, seen: &[Seen]) -> Self {
        let widest = seen.iter().map(|it| it.cells.filled()).max().unwrap_or(0);
        let has_a_time = |it: &&Seen| it.cells.filled() > 1 && it.cells.iter().any(names_a_time);
        let timed = seen.iter().rev().take(HEADER_LINES).rfind(has_a_time);
        let names = timed.or(seen.iter().find(|it| it.cells.filled() == widest));
        let last = if timed.is_some() { seen.last() } else { names };
        let header = Header::of(names.map_or(Vec::new(), Seen::texts));
        Self::new(separator, header, last.map_or(0, |it| it.at + 1), None)
    }
}

impl Seen {
    fn of(at: usize, line: &str, splitter: Splitter) -> Option<Self> {
        let mut cells = Cells::default();
        if !splitter.split(line, &mut cells) || cells.width() == 0 {
            return None;
        }
        let date = cells.iter().position(|it| Time::of(it) != Time::None);
        Some(Self { at, date, values: cells.iter().filter(|it| is_a_value(it)).count(), cells })
    }

    fn texts(&self) -> Vec<String> {
        self.cells.iter().map(str::to_owned).collect()
    }

    /// What the rows of one table have in common, and a line of its preamble seldom has.
    fn shape(&self) -> (Option<usize>, bool, bool) {
        (self.date, is_a_value(self.cells.get(0)), self.cells.filled() > 1)
    }

    fn is_a_title(&self) -> bool {
        self.values == 0 && self.cells.filled() == 1 && !names_a_time(self.cells.get(0))
    }

    fn is_plainly_a_row(&self) -> bool {
        self.values > 1 && (self.values == self.cells.filled() || self.date == Some(0))
    }

    /// In TOA5, whose units may be numbers.
    fn is_a_record(&self) -> bool {
        self.date.is_some() || is_a_number(self.cells.get(0))
    }

    /// Whether it has only words, and perhaps the unit of a ratio, which is 1.
    fn has_no_reading(&self, row: &Self) -> bool {
        let is_a_word = |cell: &str| !is_a_value(cell) || ["1", "1e-3", "1e-6", "0.001"].contains(&cell);
        let lacks_the_date = |at: usize| !self.cells.get(at).bytes().any(|it| it.is_ascii_digit());
        self.values == 0
            || row.date.is_some_and(lacks_the_date)
                && self.values < self.cells.filled()
                && self.cells.iter().all(is_a_word)
    }

    /// Such as `time,10,20,30`.
    fn has_numbers_for_headings(&self, row: &Self) -> bool {
        let at = row.date.unwrap_or(0);
        self.date.is_none()
            && names_a_time(self.cells.get(at))
            && is_a_value(row.cells.get(at))
            && self.cells.width() >= row.cells.width()
    }

    /// Such as `5s 15s 20d`.
    fn gives_rdb_widths(&self) -> bool {
        self.cells.iter().all(|cell| match cell.trim_start_matches(|it: char| it.is_ascii_digit()) {
            "s" | "d" | "n" => true,
            "" => cell.is_empty(),
            kind => kind != cell && ["S", "D", "N"].contains(&kind),
        })
    }

    fn gives_units(&self) -> bool {
        let is_a_unit = |cell: &str| cell.starts_with(['(', '[']) || UNITS.contains(&&*cell.to_lowercase());
        self.gives_rdb_widths()
            || [self.cells.get(0), self.cells.get(1)] == ["TS", "RN"]
            || self.cells.iter().filter(|it| is_a_unit(it)).count() * 2 >= self.cells.filled()
    }
}

/// HOBO's first heading is a lone `#`.
pub fn is_a_comment(line: &str) -> bool {
    matches!(line.as_bytes(), [b'#', rest @ ..] if rest.first().is_none_or(|it| !SEPARATORS.contains(it)))
        && !ERRORS.iter().any(|it| line.starts_with(it))
}

pub fn is_a_value(cell: &str) -> bool {
    is_a_number(cell) || Time::of(cell) != Time::None || OfDay::of(cell).is_some()
}

/// The one that finds most values in the last lines.
fn separator(lines: &[&str]) -> u8 {
    let sample = Vec::from_iter(
        lines.iter().rev().filter(|it| !is_a_comment(it) && !it.trim().is_empty()).take(SAMPLE),
    );
    // A date shows where a row's cells part, though its fractions have commas.
    let last = sample.iter().find(|it| it.bytes().any(|it| it.is_ascii_digit()));
    if last.and_then(|it| DatedLine::of(it, b' ')).is_some_and(|it| it.separator == b' ' && it.has_a_number())
    {
        return b' ';
    }
    let score = |separator: u8| {
        let (splitter, mut cells) = (Splitter::new(separator), Cells::default());
        let (mut values, mut splits) = (0, 0);
        for line in sample.iter().filter(|it| it.as_bytes().contains(&separator)) {
            splitter.split(line, &mut cells);
            values += cells
                .iter()
                .filter(|it| {
                    is_a_value(it) || Value::of(it, Decimal::Point) == Value::Empty && !it.is_empty()
                })
                .count();
            splits += usize::from(cells.len() > 1);
        }
        (values, splits)
    };
    let scores = SEPARATORS.into_iter().rev().map(|it| (score(it), it));
    let ((values, splits), best) = scores.max_by_key(|it| it.0).unwrap_or_default();
    let is_one_column = sample.iter().any(|it| is_a_value(it.trim().trim_matches('"')));
    match (values, splits) {
        (0, _) if !is_one_column && splits * 2 < sample.len() && score(b' ').0 > 0 => b' ',
        (_, 0) => b',',
        _ => best,
    }
}

fn first_row(seen: &[Seen]) -> Option<usize> {
    let sample = Vec::from_iter(seen.iter().rev().filter(|it| it.values > 0).take(SAMPLE));
    // A preamble may be longer than the table, so only the last run of lines with values counts.
    let last_run = seen.iter().rev().skip_while(|it| it.values == 0).take_while(|it| it.values > 0).count();
    let usual = sample.iter().take(last_run).rev().max_by_key(|it| {
        (it.date.is_some(), sample.iter().take(last_run).filter(|other| other.shape() == it.shape()).count())
    })?;
    seen.iter().position(|it| it.values > 0 && it.shape() == usual.shape() || it.is_plainly_a_row())
}

/// Which of the lines above the first row names its columns.
fn headings(above: &[Seen], row: &Seen, separator: u8) -> Option<usize> {
    let may_name = |it: &Seen| it.values == 0 || it.has_numbers_for_headings(row);
    let is_wide = |it: &Seen| it.cells.filled() >= row.cells.filled().min(2);
    let last = above.iter().rposition(|it| may_name(it) && is_wide(it))?;
    let near = (0..=last).rev().take(HEADER_LINES).take_while(|&at| may_name(&above[at]));
    let near = Vec::from_iter(near.filter(|&at| is_wide(&above[at])));
    let covers = |at: &&usize| above[**at].cells.len() >= row.cells.width();
    let names_the_time = |at: &&usize| names_a_time(above[**at].cells.get(row.date.unwrap_or(0)));
    let names = || near.iter().filter(|&&at| !above[at].gives_units());
    let fullest = names().filter(covers).rev().max_by_key(|&&at| above[at].cells.filled());
    let mut found = names().filter(covers).find(names_the_time).or(fullest).copied().unwrap_or(last);
    // A line of units may name the time too, as `UTC` does. It then stands under one that has as many names.
    let time = row.date.unwrap_or(0);
    while let Some(upper) = found.checked_sub(1).filter(|it| near.contains(it)).map(|at| &above[at])
        && names_the_time(&&found)
        && upper.cells.filled() >= above[found].cells.filled()
        && upper.cells.width() >= row.cells.width()
        && (upper.at + 1 == above[found].at || upper.cells.filled() > 2)
        && (heading::names_the_time(upper.cells.get(time))
            || time::zone_of(above[found].cells.get(time)).is_some()
                && (names_a_time(upper.cells.get(time)) || upper.cells.filled() > 2))
    {
        found -= 1;
    }
    // Any line of a preamble has words, and no header is better than that.
    let is_beside_the_rows = above[found + 1..].iter().all(|it| it.has_no_reading(row) && is_wide(it));
    let may_be_chance = row.date.is_some() && (separator == b' ' || !covers(&&found));
    let is_timed = above[found].cells.iter().take(time + 2).any(names_a_time);
    (!may_be_chance || is_beside_the_rows || is_timed).then_some(found)
}

/// Which of the lines above rows with no headings say something else.
fn preamble<'a>(above: &'a [Seen], row: &Seen) -> &'a [Seen] {
    let is_of_words = |it: &&Seen| it.values == 0;
    if row.date.is_none() || above.iter().filter(is_of_words).count() < PREAMBLE_LINES {
        return &above[..above.iter().take_while(is_of_words).count()];
    }
    let end = above.iter().rposition(|it| is_of_words(&it)).map_or(0, |last| last + 1);
    // Solinst's ends with the number of rows.
    let is_counted = above[end - 1].cells.get(0).starts_with('[')
        && above.get(end).is_some_and(|it| it.cells.width() == 1);
    &above[..end + usize::from(is_counted)]
}
