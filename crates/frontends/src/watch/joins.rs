//! Whether a logger that makes a deleted file again meant to go on with it.
//!
//! Opening a file that is gone leaves the same, whether it was to append or to replace. So the answer is taken from
//! what else the logger has done under that name. Until that shows it, the file's marks tell readers of the doubt.

use std::fs::File;
use std::io;

use blindmesh_platform::files::FileExt;
use blindmesh_seal::{Mark, Marks};
use minicbor::{Decode, Encode};

use super::continuing::{Habit, Pauses, UNGUESSABLE_BYTES, head_of};
use super::cursors::Cursor;
use super::ending::Ending;
use super::files;

/// A name with this many digits is taken to be that of one day's file, or one month's.
pub const DATE_DIGITS: usize = 6;

/// The doubt about where a file goes on from deleted ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub enum Join {
    /// Nothing has shown what the logger does. A row that it adds to this file will.
    #[default]
    #[n(0)]
    Unproved,
    /// The logger appends.
    #[n(1)]
    Sure,
    /// There is a sign that the file after this mark was to replace the one before, and no later row can undo that.
    #[n(2)]
    Doubted(#[n(0)] Mark),
}

impl Cursor {
    /// What is known of the join, if this deleted file is continued by that one.
    pub fn join_with(&self, name: &str, file: &File, len: u64) -> io::Result<Join> {
        let goes_on = self.firm_ending().map_or(Ok(false), |ending| ending.leads_to(file))?;
        if self.has_overwritten || !goes_on && self.may_begin(file, len)? {
            return Ok(Join::Doubted(self.mark));
        }
        // Its habit is no evidence, for that is assumed of a joined file, and passed on to one that may be cut from it.
        let has_appended = self.pauses == Pauses::Resumes || self.earlier.join == Join::Sure;
        // A file that holds only the last hour goes on in time too, but is as long as the one that it replaces.
        let is_few_rows = len < self.saved.len / 2;
        Ok(match self.earlier.join {
            Join::Doubted(mark) => Join::Doubted(if has_appended { mark } else { self.mark }),
            _ if has_appended || is_few_rows && (goes_on || self.is_a_days_log_of(name, file)?) => Join::Sure,
            _ => Join::Unproved,
        })
    }

    /// Doubts the join if the file's first row goes back in time, whatever else the logger has done: one that begins its
    /// log again each day adds rows too. The file is then kept for as long as its `pauses` say, to see what comes next.
    pub fn judge_first_row(&mut self, file: &File, pauses: Pauses) -> io::Result<()> {
        let Some(goes_back) = self.earlier.ending.map_or(Ok(None), |it| it.goes_back_in(file))? else {
            return Ok(());
        };
        self.earlier.ending = None;
        if goes_back {
            (self.earlier.join, self.pauses) = (Join::Doubted(self.earlier.mark), pauses);
        }
        Ok(())
    }

    /// Whether that file may begin as this one did. Nothing is kept of a short one but its length, and its last time.
    fn may_begin(&self, file: &File, len: u64) -> io::Result<bool> {
        match self.saved.len {
            UNGUESSABLE_BYTES.. => Ok(self.head.is_some() && self.head == head_of(file)?),
            end if (1..len).contains(&end) => Ok(files::end_of_lines(file, end - 1, end)?.is_some()),
            end => Ok(self.ending.is_some() && self.ending == Ending::of(file, end)),
        }
    }

    /// Whether more rows like its own, with no header, have come under a name that has a date.
    pub fn is_a_days_log_of(&self, name: &str, file: &File) -> io::Result<bool> {
        let is_dated = name.bytes().filter(u8::is_ascii_digit).count() >= DATE_DIGITS;
        let start = start_of(file)?;
        let shape = lines(&start).next().map(shape_of);
        Ok(is_dated && shape.is_some() && shape == self.row_shape)
    }

    /// Notes that the logger has added a row to this very file.
    pub fn note_appended(&mut self) {
        (self.habit, self.has_grown) = (Habit::Appends, true);
        if self.earlier.join == Join::Unproved {
            self.earlier.join = Join::Sure;
        }
    }

    /// A mark for more of the file, which says whether a join is in doubt.
    pub fn new_mark(&self, random: u64, adds_a_row: bool) -> Mark {
        let in_doubt = match self.earlier.join {
            Join::Unproved if self.earlier.len > 0 && !adds_a_row => Some(self.earlier.mark),
            Join::Doubted(mark) => Some(mark),
            Join::Unproved | Join::Sure => None,
        };
        Marks::new_mark(random, in_doubt)
    }
}

/// What the rows of a file look like, if it is long enough to be past any header.
pub fn row_shape_of(file: &File) -> io::Result<Option<u16>> {
    let start = start_of(file)?;
    Ok(lines(&start).last().filter(|_| start.len() as u64 == UNGUESSABLE_BYTES).map(shape_of))
}

/// It says which fields have letters, and nothing of any value.
pub fn shape_of(line: &[u8]) -> u16 {
    let fields = line.split(|byte| b",;\t".contains(byte));
    fields.fold(0, |shape: u16, field| {
        shape.wrapping_mul(3).wrapping_add(1 + u16::from(field.iter().any(u8::is_ascii_alphabetic)))
    })
}

pub fn start_of(file: &File) -> io::Result<Vec<u8>> {
    let mut start = vec![0; blindmesh_seal::saturating_usize(UNGUESSABLE_BYTES)];
    let len = file.read_at(&mut start, 0)?;
    start.truncate(len);
    Ok(start)
}

/// The lines that have ended, each with its ending.
pub fn lines(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    let ending = if bytes.contains(&b'\n') { b'\n' } else { b'\r' };
    bytes.split_inclusive(move |&byte| byte == ending).filter(move |line| line.ends_with(&[ending]))
}
