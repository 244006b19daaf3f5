//! The fields before a batch's items, in each version of the format.

use super::optional::Optional;
use super::{Account, BaseRef, LOSS_LOG, MAX_BATCH_OBJECTS, Missed};
use crate::layout::Fields;
use crate::{BatchId, CapsuleId, Era, Error, LabelVersion, MAX_LINKS, MAX_POSITION, MachineId, SUITE, era};

/// The version that is written. It is the first whose head can be checked alone.
pub(crate) const BATCH_VERSION: u8 = 4;
/// In the place of a version: a loss that was signed by itself, before there were accounts.
pub(super) const EARLIER_LOSS: u8 = 0;

pub(crate) const HAS_PREV: u64 = 1;
pub(crate) const HAS_COVER: u64 = 2;
pub(crate) const HAS_OLD_LABELS: u64 = 4;
pub(crate) const HAS_OUTBOX_START: u64 = 32;
pub(crate) const HAS_OPTIONAL_FIELDS: u64 = 64;
pub(super) const IS_ACCOUNT: u64 = 128;
pub(crate) const IS_BEFORE_LIVES: u64 = 256;
pub(crate) const HAS_BASES: u64 = 512;

/// Where a batch is in its producer's log. This is what its head says.
#[derive(Clone, Copy)]
pub(super) struct Place {
    pub producer: MachineId,
    pub first: u64,
    pub count: u16,
    pub prev: Option<BatchId>,
    pub era: Option<Era>,
    pub outbox_start: Option<u64>,
    pub optional: Optional,
}

/// What opens a batch's items.
pub(super) struct Keying {
    pub capsule: CapsuleId,
    pub first_link: u16,
    pub cover: Option<(CapsuleId, u16)>,
    pub label_version: LabelVersion,
    pub has_life: bool,
    pub bases: Vec<BaseRef>,
}

pub(super) struct Header {
    pub place: Place,
    pub keying: Keying,
    /// Where the head's fields end and the contents begin, unless the batch is of an earlier version.
    pub contents_at: Option<usize>,
    /// What it has in the place of objects.
    pub account: Option<Box<Account>>,
}

impl Keying {
    const NONE: Self = Self {
        capsule: CapsuleId::NONE,
        first_link: 0,
        cover: None,
        label_version: LabelVersion::Two,
        has_life: false,
        bases: Vec::new(),
    };

    fn new((capsule, first_link): (CapsuleId, u16), cover: Option<(CapsuleId, u16)>, flags: u64) -> Self {
        let has_life = has_life(flags);
        Self { capsule, first_link, cover, label_version: label_version(flags), has_life, bases: Vec::new() }
    }
}

impl Header {
    pub fn read(fields: &mut Fields) -> Result<Self, Error> {
        let unread = fields.0;
        let (version, flags) = read_flags(fields)?;
        if version == EARLIER_LOSS {
            return Self::read_earlier_loss(fields);
        }
        if version != BATCH_VERSION {
            return Self::read_earlier(fields, version, flags);
        }
        let place = Place::read(fields, flags)?;
        let head_fields = &unread[..unread.len() - fields.0.len()];
        let contents_at = Some(head_fields.len());
        if flags & IS_ACCOUNT != 0 {
            let (follows, had) = (place.optional.follows(head_fields), place.optional.had(head_fields));
            let account = Some(Account::read(fields, follows, had)?.into());
            return Ok(Self { place, keying: Keying::NONE, contents_at, account });
        }
        let mut keying = Keying::new(read_chain(fields, place.count)?, read_cover(fields, flags)?, flags);
        if flags & HAS_BASES != 0 {
            keying.bases = super::bases::read(fields, place.first)?;
        }
        Ok(Self { place, keying, contents_at, account: None })
    }

    /// How many items follow.
    pub fn objects(&self) -> u16 {
        if self.account.is_some() { 0 } else { self.place.count }
    }

    fn read_earlier_loss(fields: &mut Fields) -> Result<Self, Error> {
        let (producer, lost) = (MachineId::from_bytes(fields.array()?), Missed::read(fields)?);
        let first = LOSS_LOG + lost.position;
        let place = Place {
            producer,
            first,
            count: 1,
            prev: None,
            era: Some(Era::default()),
            outbox_start: None,
            optional: Optional::none(first),
        };
        Ok(Self { place, keying: Keying::NONE, contents_at: None, account: Some(Account::of(lost).into()) })
    }

    /// Earlier versions have the same fields, but not the head's first.
    fn read_earlier(fields: &mut Fields, version: u8, flags: u64) -> Result<Self, Error> {
        let (producer, first, count) = read_positions(fields)?;
        let chain = read_chain(fields, count)?;
        let prev = read_prev(fields, flags)?;
        let cover = read_cover(fields, flags)?;
        let era = match version {
            1 => None,
            2 => Some(Era::read_second_version(fields, flags)?),
            _ => Some(Era::read(fields, flags)?),
        };
        Ok(Self {
            place: Place {
                producer,
                first,
                count,
                prev,
                era,
                outbox_start: None,
                optional: Optional::none(first),
            },
            keying: Keying::new(chain, cover, flags),
            contents_at: None,
            account: None,
        })
    }
}

impl Place {
    /// Reads a head of the present version, from after its flags to before its hash.
    pub fn read(fields: &mut Fields, flags: u64) -> Result<Self, Error> {
        let (producer, first, count) = read_positions(fields)?;
        let is_fit_for_account =
            first >= LOSS_LOG && count == 1 && flags & (HAS_COVER | HAS_OLD_LABELS | HAS_BASES) == 0;
        if flags & IS_ACCOUNT != 0 && !is_fit_for_account {
            return Err(Error::Malformed("account"));
        }
        let prev = read_prev(fields, flags)?;
        let era = Some(Era::read(fields, flags)?);
        let outbox_start = fields.optional(flags & HAS_OUTBOX_START != 0, |fields| {
            first.checked_sub(fields.varint()?).ok_or(Error::OutOfBounds("position"))
        })?;
        let optional = if flags & HAS_OPTIONAL_FIELDS != 0 {
            Optional::read(fields, first)?
        } else {
            Optional::none(first)
        };
        Ok(Self { producer, first, count, prev, era, outbox_start, optional })
    }
}

/// The batch's version, and its flags with those that the version implies.
pub(super) fn read_flags(fields: &mut Fields) -> Result<(u8, u64), Error> {
    const OF_VERSION_1: u64 = HAS_PREV | HAS_COVER;
    const OF_VERSION_3: u64 = OF_VERSION_1 | HAS_OLD_LABELS | era::ERA_FLAGS;
    const OF_VERSION_4: u64 = OF_VERSION_3
        | HAS_OUTBOX_START
        | HAS_OPTIONAL_FIELDS
        | IS_ACCOUNT
        | IS_BEFORE_LIVES
        | HAS_BASES
        | era::PREDATES_START;
    let [version, suite] = fields.array()?;
    let (known, implied) = match version {
        EARLIER_LOSS => (0, 0),
        1 => (OF_VERSION_1, HAS_OLD_LABELS),
        2 => (OF_VERSION_1 | HAS_OLD_LABELS | era::SECOND_VERSION_FLAGS, IS_BEFORE_LIVES),
        3 => (OF_VERSION_3, 0),
        BATCH_VERSION => (OF_VERSION_4, 0),
        _ => return Err(Error::UnknownVersion(version)),
    };
    if suite != SUITE {
        return Err(Error::UnknownSuite(suite));
    }
    let flags = match version {
        EARLIER_LOSS => 0,
        1 => fields.u8()?.into(),
        _ => fields.varint()?,
    };
    if flags & !known != 0 || version > 2 && !era::are_possible(flags) {
        return Err(Error::Malformed("batch flags"));
    }
    Ok((version, flags | implied))
}

fn read_positions(fields: &mut Fields) -> Result<(MachineId, u64, u16), Error> {
    let (producer, first, count) = (MachineId::from_bytes(fields.array()?), fields.u64()?, fields.u16()?);
    if !(1..=MAX_BATCH_OBJECTS).contains(&count.into()) {
        return Err(Error::OutOfBounds("object count"));
    }
    if first > MAX_POSITION - u64::from(count) {
        return Err(Error::OutOfBounds("position"));
    }
    Ok((producer, first, count))
}

fn read_chain(fields: &mut Fields, count: u16) -> Result<(CapsuleId, u16), Error> {
    let (capsule, first_link) = (CapsuleId::from_bytes(fields.array()?), fields.u16()?);
    if u32::from(first_link) + u32::from(count) > MAX_LINKS {
        return Err(Error::OutOfBounds("link"));
    }
    Ok((capsule, first_link))
}

fn read_prev(fields: &mut Fields, flags: u64) -> Result<Option<BatchId>, Error> {
    fields.optional(flags & HAS_PREV != 0, |fields| fields.array().map(BatchId::from_bytes))
}

fn read_cover(fields: &mut Fields, flags: u64) -> Result<Option<(CapsuleId, u16)>, Error> {
    fields.optional(flags & HAS_COVER != 0, |fields| {
        Ok((CapsuleId::from_bytes(fields.array()?), fields.u16()?))
    })
}

fn label_version(flags: u64) -> LabelVersion {
    if flags & HAS_OLD_LABELS != 0 { LabelVersion::One } else { LabelVersion::Two }
}

pub(super) fn has_life(flags: u64) -> bool {
    flags & (HAS_OLD_LABELS | IS_BEFORE_LIVES) == 0
}
