//! Leaving out of a batch what follows from the one before it. On a radio that spares about 120 bytes a batch.
//!
//! In place of its header go three `varint`s: its count of objects, and how many links and ordinals lie between the
//! two batches. The count is doubled, and is odd if a new list of what is [`Waiting`] follows those.
//! Whoever has the earlier one writes the header again, and the signature then shows that it is right.

use crate::layout::{Fields, put_varint};
use crate::{Batch, BatchId, Draft, Error, MachineId, Waiting};

/// Added to the count of a batch that names bases.
const WITH_BASES: u16 = 2048;

/// What a batch implies of the next in its log.
#[derive(Clone, Debug)]
pub struct Sequel {
    producer: MachineId,
    prev: BatchId,
    /// The next, if nothing lies between them. It has no objects.
    draft: Draft,
}

impl Sequel {
    /// What this batch implies.
    pub fn of(batch: &Batch) -> Self {
        let draft = Draft {
            era: batch.era().unwrap_or_default(),
            outbox_start: batch.outbox_start(),
            priority: batch.priority(),
            lead: batch.ordinal().cast_signed() - batch.first().cast_signed(),
            waiting: batch.waiting(),
            ..Draft::new(batch.end(), batch.capsule(), batch.first_link() + batch.count())
        };
        Self { producer: batch.producer(), prev: batch.id(), draft }
    }

    /// The position at which the next batch begins.
    pub fn first(&self) -> u64 {
        self.draft.first
    }

    /// What [`Batch::without_ids`] gives, with no header. `None` if this batch's header is not implied.
    pub fn shorten(&self, batch: &Batch) -> Option<Vec<u8>> {
        let links = batch.first_link().checked_sub(self.draft.first_link)?.into();
        let count = u64::from(batch.count()) + u64::from(!batch.bases().is_empty()) * u64::from(WITH_BASES);
        let numbers = [count, links, batch.ordinal().checked_sub(self.draft.ordinal())?];
        let (mut short, waiting) =
            (Vec::new(), batch.waiting().filter(|it| Some(it) != self.draft.waiting.as_ref()));
        let [count, links, ordinals] = numbers;
        [2 * count + u64::from(waiting.is_some()), links, ordinals]
            .into_iter()
            .for_each(|it| put_varint(&mut short, it));
        waiting.iter().for_each(|waiting| Waiting::put_all(waiting, &mut short));
        short.extend_from_slice(batch.without_ids().strip_prefix(&self.header(numbers, waiting)?[..])?);
        Some(short)
    }

    /// Undoes [`shorten`](Self::shorten).
    pub fn restore(&self, short: &[u8]) -> Result<Vec<u8>, Error> {
        let mut fields = Fields(short);
        let [count, links, ordinals] = [fields.varint()?, fields.varint()?, fields.varint()?];
        let waiting = fields.optional(count % 2 == 1, |it| {
            Waiting::take_all(&mut it.0).ok_or(Error::Malformed("what waits"))
        })?;
        let mut bytes =
            self.header([count / 2, links, ordinals], waiting).ok_or(Error::OutOfBounds("link"))?;
        bytes.extend_from_slice(fields.0);
        Ok(bytes)
    }

    fn header(&self, numbers: [u64; 3], waiting: Option<Vec<Waiting>>) -> Option<Vec<u8>> {
        let [count, links, ordinals] = numbers.map(|number| u16::try_from(number).ok());
        let first_link = u16::try_from(self.draft.first_link).ok()?.checked_add(links?)?.into();
        let waiting = waiting.or_else(|| self.draft.waiting.clone());
        let draft =
            Draft { first_link, waiting, lead: self.draft.lead + i64::from(ordinals?), ..self.draft.clone() };
        Some(draft.plain_header(
            self.producer,
            self.prev,
            (count? & !WITH_BASES).into(),
            count? & WITH_BASES != 0,
        ))
    }
}
