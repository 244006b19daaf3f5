//! The numbered fields that a later release may add to a head, with no new version of the format.
//!
//! A field with an even number is skipped by whoever does not know it. One with an odd number changes what the batch
//! means, so whoever does not know it refuses the batch.

use super::waiting::{MAX_WAITING_BYTES, Waiting};
use crate::layout::{Fields, put_varint};
use crate::life::{put_dots, read_dots};
use crate::{Dot, Error, LOSS_LOG, Point, Priority, saturating_usize};

/// The most that they take, all together. It keeps a head short.
const MAX_BYTES: u16 = 1024;

const PRIORITY: u64 = 2;
const ORDINAL: u64 = 4;
const WAITING: u64 = 6;
const FOLLOWS: u64 = 8;
const HAD: u64 = 10;
/// The most that a batch of objects has of those, with the length before them.
pub(crate) const MAX_WRITTEN_BYTES: usize = 1 + 3 + (2 + 9) + (2 + MAX_WAITING_BYTES);

/// What is kept of the fields as a head is read. A value that cannot be read counts as none.
#[derive(Clone, Copy)]
pub(crate) struct Optional {
    pub priority: Priority,
    pub ordinal: u64,
    /// Of them all. The others are seldom wanted, and are then read again from the end of the head's fields.
    len: u16,
}

impl Optional {
    /// What a batch that begins at `first` says by having none.
    pub fn none(first: u64) -> Self {
        Self { priority: Priority::Normal, ordinal: first, len: 0 }
    }

    /// Checks their layout, and that none must be understood.
    pub fn read(fields: &mut Fields, first: u64) -> Result<Self, Error> {
        let len = u16::try_from(fields.varint()?).ok().filter(|len| (1..=MAX_BYTES).contains(len));
        let len = len.ok_or(Error::OutOfBounds("length of optional fields"))?;
        let mut known = Self { len, ..Self::none(first) };
        visit(fields.take(len.into())?, |number, value| match (number, value) {
            (PRIORITY, &[value]) => known.priority = Priority::from_number(value),
            (ORDINAL, value) => {
                let lead = whole(value, |fields| fields.varint().ok());
                known.ordinal = lead.map_or(first, |lead| (first + lead) % LOSS_LOG);
            }
            _ => {}
        })?;
        Ok(known)
    }

    pub fn waiting(self, head_fields: &[u8]) -> Option<Vec<Waiting>> {
        whole(self.value(head_fields, WAITING)?, |fields| Waiting::take_all(&mut fields.0))
    }

    pub fn follows(self, head_fields: &[u8]) -> Option<Point> {
        whole(self.value(head_fields, FOLLOWS)?, |fields| Point::read(fields).ok())
    }

    pub fn had(self, head_fields: &[u8]) -> Vec<Dot> {
        let value = self.follows(head_fields).and(self.value(head_fields, HAD));
        value.and_then(|it| whole(it, |fields| read_dots(fields).ok())).unwrap_or_default()
    }

    fn value(self, head_fields: &[u8], wanted: u64) -> Option<&[u8]> {
        let (all, mut found) = (&head_fields[head_fields.len() - usize::from(self.len)..], None);
        visit(all, |number, value| found = found.or((number == wanted).then_some(value))).ok()?;
        found
    }
}

/// Those of a batch of objects, with their length. It is empty if there are none.
pub(crate) fn of_objects(
    first: u64,
    priority: Priority,
    ordinal: u64,
    waiting: Option<&[Waiting]>,
) -> Vec<u8> {
    let mut all = Vec::new();
    if !priority.is_normal() {
        put_field(&mut all, PRIORITY, |out| out.push(priority as u8));
    }
    if ordinal != first {
        put_field(&mut all, ORDINAL, |out| put_varint(out, ordinal.wrapping_sub(first) % LOSS_LOG));
    }
    if let Some(waiting) = waiting.filter(|waiting| ordinal != first || !waiting.is_empty()) {
        put_field(&mut all, WAITING, |out| Waiting::put_all(waiting, out));
    }
    with_length(&all)
}

/// The same for an account.
pub(super) fn of_account(follows: Option<Point>, had: &[Dot]) -> Vec<u8> {
    let mut all = Vec::new();
    follows.into_iter().for_each(|point| put_field(&mut all, FOLLOWS, |out| point.put(out)));
    if follows.is_some() && !had.is_empty() {
        put_field(&mut all, HAD, |out| put_dots(out, had));
    }
    with_length(&all)
}

fn put_field(out: &mut Vec<u8>, number: u64, put: impl FnOnce(&mut Vec<u8>)) {
    let mut value = Vec::new();
    put(&mut value);
    put_varint(out, number);
    out.extend(with_length(&value));
}

fn with_length(bytes: &[u8]) -> Vec<u8> {
    let mut out = Vec::new();
    if !bytes.is_empty() {
        put_varint(&mut out, bytes.len() as u64);
        out.extend_from_slice(bytes);
    }
    out
}

fn visit<'a>(all: &'a [u8], mut take: impl FnMut(u64, &'a [u8])) -> Result<(), Error> {
    let (mut fields, mut last) = (Fields(all), None);
    while !fields.0.is_empty() {
        let number = fields.varint()?;
        if last.replace(number) >= Some(number) {
            return Err(Error::Malformed("order of optional fields"));
        }
        if number % 2 == 1 {
            return Err(Error::UnknownField(number));
        }
        let len = fields.varint()?;
        take(number, fields.take(saturating_usize(len))?);
    }
    Ok(())
}

fn whole<T>(value: &[u8], read: impl FnOnce(&mut Fields) -> Option<T>) -> Option<T> {
    let mut fields = Fields(value);
    read(&mut fields).filter(|_| fields.0.is_empty())
}
