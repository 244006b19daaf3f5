//! Whether two texts share rows.

use crate::line::{Kind, Line};
use crate::parser::{Options, Parser};
use crate::row::seed;

/// What two texts have in common, from least to most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Shared {
    /// No row. They may have the same header.
    Nothing,
    /// A row with no date, or a line that is not understood. Two readings may rightly be equal in that way.
    Undated,
    /// A dated row, which whoever reads both texts gets twice.
    Dated,
}

/// The identities of a text's rows, in at most 16 bytes for each.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RowSet {
    dated: Ids,
    undated: Ids,
}

/// Each list is sorted once it is whole.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Ids {
    /// Of rows under a header.
    named: Vec<u64>,
    /// Of the same rows, if they lost that header.
    stripped: Vec<u64>,
    /// Of rows that have no header.
    bare: Vec<u64>,
}

/// Makes a [`RowSet`] from a text that comes in pieces.
pub struct Gatherer {
    parser: Parser,
    set: RowSet,
}

/// Whether two texts share rows. The order of the two does not matter.
///
/// Rows are the same if their [`Row::id`](crate::Row::id) is. Where one has no header, as in a log that was cut to
/// its last lines, their [`Row::bare_id`](crate::Row::bare_id) decides.
pub fn shared(one: &RowSet, other: &RowSet) -> Shared {
    if one.dated.meets(&other.dated) {
        Shared::Dated
    } else if one.undated.meets(&other.undated) {
        Shared::Undated
    } else {
        Shared::Nothing
    }
}

impl RowSet {
    /// That of a whole file. What is not text has no rows, and a damaged gzip file has those before the damage.
    pub fn of(bytes: &[u8]) -> Self {
        let mut gatherer = Gatherer::default();
        gatherer.feed(bytes);
        gatherer.finish()
    }

    /// Whether it has no row, and no line that might be one.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Whether it has every row of another text that has a header just if this one has.
    pub fn has_all_of(&self, other: &Self) -> bool {
        let has_all = |own: &[u64], theirs: &[u64]| theirs.iter().all(|id| own.binary_search(id).is_ok());
        [(&self.dated, &other.dated), (&self.undated, &other.undated)]
            .iter()
            .all(|(own, theirs)| has_all(&own.named, &theirs.named) && has_all(&own.bare, &theirs.bare))
    }

    /// Whether a dated row of each has the same time and values, whatever their headers call them.
    pub fn has_dated_values_of(&self, other: &Self) -> bool {
        other.dated.stripped.iter().any(|id| self.dated.stripped.binary_search(id).is_ok())
    }

    /// Adds the rows of another text.
    pub fn join(&mut self, mut other: Self) {
        self.lists().into_iter().zip(other.lists()).for_each(|(own, more)| own.append(more));
        self.sort();
    }

    fn add(&mut self, line: Line) {
        match line.kind {
            Kind::Row(row) => {
                let ids = if row.is_dated() { &mut self.dated } else { &mut self.undated };
                if row.layout.has_header() {
                    ids.named.push(row.id().0 as u64);
                    ids.stripped.push(row.bare_id().0 as u64);
                } else {
                    ids.bare.push(row.bare_id().0 as u64);
                }
            }
            Kind::NotUnderstood(_) | Kind::Unended => self.undated.bare.push(seed(line.text)),
            Kind::Header | Kind::Blank => {}
        }
    }

    fn lists(&mut self) -> [&mut Vec<u64>; 6] {
        let (dated, undated) = (&mut self.dated, &mut self.undated);
        [
            &mut dated.named,
            &mut dated.stripped,
            &mut dated.bare,
            &mut undated.named,
            &mut undated.stripped,
            &mut undated.bare,
        ]
    }

    fn sort(&mut self) {
        for list in self.lists() {
            list.sort_unstable();
            list.dedup();
        }
    }
}

impl<'a> FromIterator<&'a Self> for RowSet {
    fn from_iter<I: IntoIterator<Item = &'a Self>>(sets: I) -> Self {
        let mut all = Self::default();
        for mut set in sets.into_iter().cloned() {
            all.lists().into_iter().zip(set.lists()).for_each(|(own, more)| own.append(more));
        }
        all.sort();
        all
    }
}

impl Ids {
    fn meets(&self, other: &Self) -> bool {
        let meet = |one: &[u64], other: &[u64]| {
            let (few, many) = if one.len() < other.len() { (one, other) } else { (other, one) };
            few.iter().any(|id| many.binary_search(id).is_ok())
        };
        meet(&self.named, &other.named)
            || meet(&self.bare, &other.bare)
            || meet(&self.bare, &other.stripped)
            || meet(&self.stripped, &other.bare)
    }
}

impl Default for Gatherer {
    fn default() -> Self {
        // Whoever reads the files takes an unended line for a row too.
        Self {
            parser: Parser::new(Options { takes_unended: true, ..Options::default() }),
            set: RowSet::default(),
        }
    }
}

impl Gatherer {
    /// Takes the text's next bytes. It says false once no more can be read, as of a picture, so that none need be fetched.
    pub fn feed(&mut self, bytes: &[u8]) -> bool {
        self.parser.feed(bytes, &mut |line| self.set.add(line)).is_ok()
    }

    /// Says that some bytes are missing here, and whether the next begin in the middle of a line.
    pub fn skip(&mut self, resumes_in_a_line: bool) {
        _ = self.parser.skip(resumes_in_a_line, &mut |line| self.set.add(line));
    }

    /// Forgets the rows so far, and keeps their header. So a file's start can name the columns of a later part.
    pub fn forget_rows(&mut self) {
        self.parser.flush(&mut |_| {});
        self.set = RowSet::default();
    }

    /// Says that the text ends here.
    pub fn finish(mut self) -> RowSet {
        _ = self.parser.finish(&mut |line| self.set.add(line));
        self.set.sort();
        self.set
    }
}
