//! The rows of an SQLite database, read from its pages. The format is that of <https://sqlite.org/fileformat2.html>.

use std::collections::HashSet;
use std::io;

use blindmesh_seal::saturating_usize;

use super::row_time::RowTime;

const HEADER_BYTES: usize = 100;
/// A page's first byte has these bits.
const HAS_ROW_IDS: u8 = 1;
const IS_A_LEAF: u8 = 8;
/// SQLite calls a deeper tree corrupt.
const MAX_DEPTH: usize = 20;

/// One row.
pub struct TableRow<'a> {
    /// The name of its table.
    pub table: &'a [u8],
    /// That of its record, and of its `rowid` if that may be an `INTEGER PRIMARY KEY`. A `VACUUM` may change any other.
    pub hash: blake3::Hash,
    /// The same without that `rowid`, if other columns are unique. An `INSERT OR REPLACE` of the same values keeps this.
    pub likeness: blake3::Hash,
    /// That `rowid`.
    pub key: Option<u64>,
    /// As much of its record as its page has.
    start: &'a [u8],
}

/// It is shown the start of a record, its `rowid`, and the hashing of the whole.
type Visit<'a> = &'a mut dyn FnMut(&[u8], Option<u64>, blake3::Hasher);

/// What the schema lists.
struct Entry {
    name: Vec<u8>,
    /// Its first page, which is 0 unless it has rows of the logger's.
    root: u64,
    /// The table of which it is the index of a constraint.
    constrains: Option<Vec<u8>>,
    /// In lower case. `None` if it goes on in another page.
    sql: Option<Vec<u8>>,
}

struct Pages<'a> {
    read: &'a dyn Fn(u64, u64) -> io::Result<Vec<u8>>,
    size: u64,
    usable: usize,
    /// No page is in two places, so a file that asks for more has a loop.
    unread: u64,
    error: Option<io::Error>,
}

impl TableRow<'_> {
    /// Shows each table's rows in order, and says false if the file is no sound database. `read` takes an offset and a length.
    pub fn each(
        len: u64,
        read: &dyn Fn(u64, u64) -> io::Result<Vec<u8>>,
        visit: &mut dyn FnMut(TableRow),
    ) -> io::Result<bool> {
        let header = read(0, HEADER_BYTES as u64)?;
        let Some(&[high, low, _, _, reserved, ..]) = header.strip_prefix(b"SQLite format 3\0") else {
            return Ok(false);
        };
        let size = u64::from(high) << 8 | u64::from(low) << 16;
        if !size.is_power_of_two() || !(512..=65_536).contains(&size) {
            return Ok(false);
        }
        let usable = saturating_usize(size) - usize::from(reserved);
        let (mut pages, mut schema) =
            (Pages { read, size, usable, unread: len / size, error: None }, Vec::new());
        let is_sound = pages.walk(1, 0, &mut |entry, _, _| schema.push(Entry::of(entry))).is_some();
        let constrained =
            HashSet::from_iter(schema.iter().flatten().filter_map(|it| it.constrains.as_deref()));
        let is_sound = is_sound
            && schema.iter().all(|entry| {
                let Some(entry) = entry else { return false };
                let is_keyed = entry.may_be_keyed_by_row_id(&constrained);
                let is_unique = constrained.contains(&entry.name[..]);
                let mut visit = |start: &[u8], row_id: Option<u64>, mut hasher: blake3::Hasher| {
                    let unkeyed = (is_keyed && is_unique).then(|| hasher.finalize());
                    let key =
                        row_id.filter(|_| is_keyed).inspect(|key| _ = hasher.update(&key.to_le_bytes()));
                    let hash = hasher.finalize();
                    visit(TableRow {
                        table: &entry.name,
                        hash,
                        likeness: unkeyed.unwrap_or(hash),
                        key,
                        start,
                    });
                };
                entry.root == 0 || pages.walk(entry.root, 0, &mut visit).is_some()
            });
        pages.error.map_or(Ok(is_sound), Err)
    }

    /// Its first text that says so much of a time. A sensor's name says none.
    pub fn text_with(&self, time: RowTime) -> Option<&[u8]> {
        let texts = Self::columns(self.start).filter(|(kind, _)| *kind > 13 && kind % 2 == 1);
        texts.map(|(_, text)| text).find(|text| RowTime::of(text) == time)
    }

    /// The type and bytes of each column that the start of a record has whole.
    fn columns(start: &[u8]) -> impl Iterator<Item = (u64, &[u8])> {
        let header_len = take_varint(&mut &*start).map_or(0, saturating_usize);
        let (mut types, mut values) = start.split_at_checked(header_len).unwrap_or_default();
        take_varint(&mut types);
        std::iter::from_fn(move || {
            let kind = take_varint(&mut types)?;
            let len = match kind {
                0..=4 => kind,
                5 => 6,
                6 | 7 => 8,
                _ => kind.saturating_sub(12) / 2,
            };
            Some((kind, values.split_off(..saturating_usize(len))?))
        })
    }
}

impl Pages<'_> {
    fn page(&mut self, number: u64) -> Option<Vec<u8>> {
        self.unread = self.unread.checked_sub(1)?;
        let page = (self.read)(number.checked_sub(1)?.checked_mul(self.size)?, self.usable as u64);
        page.map_err(|error| self.error = Some(error)).ok().filter(|it| it.len() == self.usable)
    }

    fn walk(&mut self, root: u64, depth: usize, visit: Visit) -> Option<()> {
        let page = self.page(root).filter(|_| depth <= MAX_DEPTH)?;
        let header = &page[if root == 1 { HEADER_BYTES } else { 0 }..];
        let kind = Some(header[0]).filter(|it| [2, 5, 10, 13].contains(it))?;
        let (is_a_leaf, has_row_ids) = (kind & IS_A_LEAF != 0, kind & HAS_ROW_IDS != 0);
        let places =
            header[if is_a_leaf { 8 } else { 12 }..].get(..saturating_usize(number(&header[3..5])) * 2)?;
        for place in places.chunks(2) {
            let mut cell = page.get(saturating_usize(number(place))..)?;
            if !is_a_leaf {
                self.walk(number(cell.split_off(..4)?), depth + 1, visit)?;
            }
            if is_a_leaf || !has_row_ids {
                self.record(cell, has_row_ids, visit)?;
            }
        }
        if is_a_leaf { Some(()) } else { self.walk(number(&header[8..12]), depth + 1, visit) }
    }

    fn record(&mut self, mut cell: &[u8], has_row_id: bool, visit: Visit) -> Option<()> {
        let len = saturating_usize(take_varint(&mut cell)?);
        let row_id = if has_row_id { Some(take_varint(&mut cell)?) } else { None };
        let share = |parts| (self.usable - 12) * parts / 255 - 23;
        let (least, most) = (share(32), if has_row_id { self.usable - 35 } else { share(64) });
        let filling = least + len.saturating_sub(least) % (self.usable - 4);
        let start = cell.split_off(..[len, filling].into_iter().find(|&it| it <= most).unwrap_or(least))?;
        let (mut hasher, mut left) = (blake3::Hasher::new(), len - start.len());
        hasher.update(start);
        let mut next = cell.get(..4).map_or(0, number);
        while left > 0 {
            let page = self.page(next)?;
            let more = &page[4..][..left.min(self.usable - 4)];
            hasher.update(more);
            (next, left) = (number(&page[..4]), left - more.len());
        }
        visit(start, row_id, hasher);
        Some(())
    }
}

impl Entry {
    fn of(record: &[u8]) -> Option<Self> {
        let columns = Vec::from_iter(TableRow::columns(record).map(|(_, bytes)| bytes).take(5));
        // Text may be UTF-16.
        let text =
            |at: usize| Some(Vec::from_iter(columns.get(at)?.iter().copied().filter(|&byte| byte != 0)));
        let (kind, name) = (text(0)?, text(1)?);
        let has_rows = kind == b"table" && !name.starts_with(b"sqlite_");
        Some(Self {
            root: if has_rows { u32::try_from(number(columns.get(3)?)).ok()?.into() } else { 0 },
            constrains: text(2).filter(|_| name.starts_with(b"sqlite_autoindex_")),
            sql: text(4).map(|it| it.to_ascii_lowercase()),
            name,
        })
    }

    /// Any other primary key has an index, as a `UNIQUE` column does too. A wrong yes only makes equal rows differ.
    fn may_be_keyed_by_row_id(&self, constrained: &HashSet<&[u8]>) -> bool {
        let ends_a_word = |byte: &u8| !byte.is_ascii_alphanumeric() && *byte != b'_';
        let may_say =
            |word: &[u8]| self.sql.as_ref().is_none_or(|it| it.split(ends_a_word).any(|it| it == word));
        may_say(b"primary") && (!constrained.contains(&self.name[..]) || may_say(b"unique"))
    }
}

fn number(bytes: &[u8]) -> u64 {
    bytes.iter().fold(0, |sum, &byte| sum << 8 | u64::from(byte))
}

fn take_varint(bytes: &mut &[u8]) -> Option<u64> {
    let mut sum = 0;
    for _ in 0..8 {
        let byte = *bytes.split_off_first()?;
        sum = sum << 7 | u64::from(byte & 0x7f);
        if byte < 0x80 {
            return Some(sum);
        }
    }
    Some(sum << 8 | u64::from(*bytes.split_off_first()?))
}
