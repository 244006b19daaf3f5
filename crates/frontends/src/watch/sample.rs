//! A few hashes of the rows of a table that was written whole, which show how much of it the next file has.

use std::io;

use blindmesh_node::RowTime;
use blindmesh_seal::leaving_no_plaintext;
use minicbor::{Decode, Encode};

use super::cursors::LONG_BYTES;
use super::outline::{TAIL_BYTES, any_line, hash_words};
use super::records::{is_row, is_separator, lines, words};
use super::source::Source;

/// Fewer rows than this, with no time, are a few values.
const LEAST_UNTIMED_ROWS: usize = 8;

/// What the next file of a name has of a table's rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sequel {
    /// Any that it lacks are not enough to tell of: it is the same log, which has gained rows.
    GoesOn,
    /// It has most of them, or new values for the same few things. So has a status that is written each minute.
    Updates,
    /// It has other readings.
    Replaces,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Sample {
    /// Its first row, those after each quarter of it, and its last.
    #[n(0)]
    rows: [u32; 5],
    /// How many words of each are hashed.
    #[n(1)]
    words: u16,
    /// So many words tell its last row from the one before, such as a time or a channel's number. This has their hash too.
    #[n(2)]
    key: (u16, u32),
    #[n(3)]
    time: RowTime,
    /// Whether it is too short to be anything but a few present values.
    #[n(4)]
    is_brief: bool,
}

/// What a table's rows have in common, and its headers and footers mostly lack.
#[derive(PartialEq)]
struct Form {
    is_row: bool,
    separators: usize,
    time: RowTime,
}

impl Form {
    fn of(line: &[u8]) -> Self {
        let separators = line.iter().filter(|it| is_separator(it)).count();
        Self { is_row: is_row(line), separators, time: RowTime::of(line) }
    }
}

impl Sample {
    /// That of the text up to `end`. `None` if it is no table, as a word or a few settings are not.
    pub fn of(file: &Source, end: u64) -> io::Result<Option<Self>> {
        let tail = file.read(end.saturating_sub(TAIL_BYTES), end.min(TAIL_BYTES))?;
        let all = Vec::from_iter(lines(&tail).skip(usize::from(end > TAIL_BYTES)));
        // Most lines are rows, unless there are only a few under a header.
        let later = &all[all.len() / 2..];
        let Some(model) = later.iter().find(|it| is_row(it)).filter(|_| end < LONG_BYTES).or(later.first())
        else {
            return Ok(None);
        };
        let form = Form::of(model);
        let like = all.iter().rev().filter(|it| Form::of(it) == form);
        let last = Vec::from_iter(like.take(LEAST_UNTIMED_ROWS));
        let is_brief = last.len() < if form.time == RowTime::None { LEAST_UNTIMED_ROWS } else { 2 };
        let is_timed_row = form.time != RowTime::None && (form.is_row || form.separators > 0);
        if end < LONG_BYTES && !is_timed_row && (is_brief || !form.is_row && form.separators == 0) {
            return Ok(None);
        }
        let count = |count: usize| count.try_into().unwrap_or(u16::MAX);
        let alike =
            last.get(1).map_or(0, |it| words(it).zip(words(last[0])).take_while(|(a, b)| a == b).count());
        let (all_words, key_words) = (count(words(model).count()), count(alike + 1));
        let hash = |line: &[u8], count| leaving_no_plaintext(|| hash_words(line, count));
        let mut rows = [hash(last[0], all_words); 5];
        for (row, quarters) in rows.iter_mut().zip(0..4) {
            let mut is_whole = quarters == 0;
            any_line(file, end * quarters / 4..end, |line, _| {
                let is_wanted = std::mem::replace(&mut is_whole, true) && Form::of(line) == form;
                if is_wanted {
                    *row = hash_words(line, all_words);
                }
                is_wanted
            })?;
        }
        let key = (key_words, hash(last[0], key_words));
        Ok(Some(Self { rows, words: all_words, key, time: form.time, is_brief }))
    }

    /// `len` is the table's length, and `is_a_series` is its outline's word.
    pub fn sequel(self, len: u64, is_a_series: bool, next: &Source, next_len: u64) -> io::Result<Sequel> {
        let mut has = [false; 5];
        any_line(next, 0..next_len, |line, _| {
            let hash = hash_words(line, self.words);
            has.iter_mut().zip(self.rows).for_each(|(has, row)| *has |= row == hash);
            has == [true; 5]
        })?;
        let has_most = has[1..4].iter().filter(|it| **it).count() > 1;
        let ends_alike = Self::of(next, next_len)?.is_some_and(|it| it.key == self.key);
        // Two dry days have most of their rows in common, unless those have dates. But they end at the same time of day.
        let may_be_chance = self.time != RowTime::Date && ends_alike;
        let is_of_present_values = len < LONG_BYTES
            && match self.time {
                RowTime::None => self.is_brief || ends_alike,
                RowTime::OfDay | RowTime::Date => self.is_brief || !is_a_series,
            };
        Ok(match has {
            [true, true, true, true, true] if !may_be_chance => Sequel::GoesOn,
            _ if is_of_present_values || has_most && (!may_be_chance || !is_a_series) => Sequel::Updates,
            _ => Sequel::Replaces,
        })
    }
}
