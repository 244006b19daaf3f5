//! Joins the lines that one quoted cell spans.
//!
//! A torn line leaves a quote open too. So a line that looks like a row is never taken into a cell, and lines that no
//! quote closes soon are given one by one.

use crate::head::SEPARATORS;
use crate::lines::{Each, Ending, MAX_LINE_BYTES};
use crate::time::Time;
use crate::value::is_a_number;

const MAX_LINES: usize = 64;

#[derive(Default)]
pub struct Joiner {
    /// The lines since a quote was opened.
    lines: Vec<String>,
}

impl Joiner {
    pub fn lines_held(&self) -> usize {
        self.lines.len()
    }

    /// Lines that are joined are given as empty ones, and then all together as the last of them.
    #[inline]
    pub fn take(&mut self, text: &str, ending: Ending, each: Each) {
        if !self.lines.is_empty() {
            self.go_on(text, ending, each);
        } else if ending == Ending::Whole && opens_a_cell(text) {
            self.lines.push(text.to_owned());
        } else {
            each(text, ending);
        }
    }

    pub fn give_up(&mut self, each: Each) {
        self.lines.drain(..).for_each(|it| each(&it, Ending::Whole));
    }

    fn go_on(&mut self, text: &str, ending: Ending, each: Each) {
        let (inside, after) =
            closing_quote(text).map_or((text, None), |at| (&text[..at], Some(&text[at + 1..])));
        let belongs = matches!(ending, Ending::Whole | Ending::Unended)
            && after.and_then(|it| it.bytes().next()).is_none_or(|it| SEPARATORS.contains(&it))
            && !looks_like_a_row(inside)
            && self.lines.len() < MAX_LINES
            && self.lines.iter().map(String::len).sum::<usize>() + text.len() < MAX_LINE_BYTES;
        if belongs && after.is_some_and(|it| !opens_a_cell(it)) {
            let joined = format!("{}\n{text}", self.lines.join("\n"));
            self.lines.drain(..).for_each(|_| each("", Ending::Whole));
            each(&joined, ending);
        } else if belongs && ending == Ending::Whole {
            self.lines.push(text.to_owned());
        } else {
            self.give_up(each);
            self.take(text, ending, each);
        }
    }
}

/// Whether a line ends within a quoted cell.
fn opens_a_cell(mut text: &str) -> bool {
    if text.starts_with('{') || !has_an_odd_quote(text) || text.trim_start().starts_with(['{', '#']) {
        return false;
    }
    while let Some(at) = text.find('"') {
        let begins_a_cell = text[..at].bytes().next_back().is_none_or(|it| SEPARATORS.contains(&it));
        text = &text[at + 1..];
        if begins_a_cell {
            let Some(end) = closing_quote(text) else { return true };
            text = &text[end + 1..];
        }
    }
    false
}

fn has_an_odd_quote(text: &str) -> bool {
    let first = memchr::memchr(b'"', text.as_bytes());
    first.is_some_and(|at| text.as_bytes()[at..].iter().fold(0, |odd, &it| odd ^ u8::from(it == b'"')) == 1)
}

/// The place of the first quote that is not doubled.
fn closing_quote(text: &str) -> Option<usize> {
    let mut from = 0;
    loop {
        let at = from + text[from..].find('"')?;
        if !text[at + 1..].starts_with('"') {
            return Some(at);
        }
        from = at + 2;
    }
}

fn looks_like_a_row(text: &str) -> bool {
    let cells = || text.split(SEPARATORS.map(char::from)).map(str::trim);
    let numbers = cells().filter(|it| is_a_number(it)).count();
    numbers > 1 || cells().count() > 1 && cells().any(|it| Time::of(it) != Time::None)
}
