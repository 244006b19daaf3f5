use blindmesh_seal::{EraId, Label};

/// Orders the versions of one name, ahead of their positions. Its numbers are signed, as SQLite's are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Rank {
    /// Twice the producer's place among its station's gateways, and one more if the batch has an era.
    pub tier: i64,
    /// The era's number. Without one, the object's time or, for a part, the number of its file.
    pub major: i64,
    /// The era's tag. Without one, where a part ends, or -1.
    pub minor: i64,
}

impl Rank {
    /// Of an object whose label is not known.
    pub const NAMELESS: Self = Self { tier: 0, major: 0, minor: -1 };
    /// Below that of any object.
    pub const LEAST: Self = Self { tier: -1, major: 0, minor: 0 };
    /// Above that of any object.
    pub const GREATEST: Self = Self { tier: i64::MAX, major: 0, minor: 0 };

    /// What all the parts of one file share, if one era has them. Without an era each has a `minor` of its own.
    pub fn of_span(self) -> Self {
        if self.era().is_some() { self } else { Self { minor: -1, ..self } }
    }

    /// The greatest rank that a part of such a span can have.
    pub fn top_of_span(self) -> Self {
        if self.era().is_some() { self } else { Self { minor: i64::MAX, ..self } }
    }

    /// What parts its machine's versions from those of the station's earlier gateways, if there are any.
    pub fn least_of_its_machine(self) -> Option<Self> {
        let place = self.tier / 2;
        (place > 0).then_some(Self { tier: 2 * place, major: i64::MIN, minor: i64::MIN })
    }

    /// Of an object with `size` bytes of plaintext, whose producer is at `place` in its station's succession.
    pub fn new(place: u32, era: Option<EraId>, label: &Label, size: u64) -> Self {
        let (major, minor) = match (era, label.part) {
            (Some(era), _) => return Self::of_era(place, era),
            (None, Some(part)) => (clamp(part.file), clamp(part.offset.saturating_add(size))),
            (None, None) => (clamp(label.time_ns), -1),
        };
        Self { tier: 2 * i64::from(place), major, minor }
    }

    /// Of all that such a producer has signed in an era.
    pub fn of_era(place: u32, era: EraId) -> Self {
        Self { tier: 2 * i64::from(place) + 1, major: era.number.into(), minor: era.tag.into() }
    }

    /// The era, unless the batch is of the first format.
    #[expect(clippy::cast_possible_truncation, reason = "both were made from 32 bits")]
    pub fn era(self) -> Option<EraId> {
        (self.tier % 2 == 1).then_some(EraId { number: self.major as u32, tag: self.minor as u32 })
    }
}

/// No honest time or offset comes near the limit.
fn clamp(number: u64) -> i64 {
    number.try_into().unwrap_or(i64::MAX)
}
