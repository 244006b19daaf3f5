//! How soon an object is to cross the radio. A producer keeps a log for each priority.

use std::fmt;
use std::ops::{Index, IndexMut};

use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};
use serde::{Deserialize, Serialize};

/// Each log has positions of its own, which the bits from this one up tell apart.
const LOG_BITS: u32 = 56;

/// The most urgent is the least.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Priority {
    /// Goes before all else. Only a setting gives it.
    High,
    /// That of small objects, such as readings.
    #[default]
    Normal,
    /// That of bulky objects, such as photographs.
    Low,
    /// Does not use the radio. It waits for a courier, or for the setting to change.
    #[serde(rename = "hold")]
    HeldBack,
}

impl Priority {
    /// The most urgent first. Each is at the index that is its number.
    pub const ALL: [Self; 4] = [Self::High, Self::Normal, Self::Low, Self::HeldBack];

    /// The last of those.
    pub const LEAST_URGENT: Self = Self::ALL[Self::ALL.len() - 1];

    /// The least position that its log can have.
    pub const fn first_position(self) -> u64 {
        let log = match self {
            Self::Normal => 0,
            Self::High => 1,
            Self::Low => 2,
            Self::HeldBack => 3,
        };
        log << LOG_BITS
    }

    /// That of the log which has this position. A log of losses is normal.
    pub fn at(position: u64) -> Self {
        let first = position >> LOG_BITS << LOG_BITS;
        Self::ALL.into_iter().find(|it| it.first_position() == first).unwrap_or_default()
    }

    /// What this priority's file is called, where the normal one has this name.
    pub fn file_name(self, normal: &str) -> String {
        if self.is_normal() { normal.to_owned() } else { format!("{normal}-{self}") }
    }

    /// A number that only a later release knows counts as normal.
    pub(crate) fn from_number(number: u8) -> Self {
        Self::ALL.get(usize::from(number)).copied().unwrap_or_default()
    }

    /// Whether it leaves the end of a month's budget to the others.
    pub fn spares_budget(self) -> bool {
        self > Self::Normal
    }

    /// Whether it is the priority that need not be written down.
    pub fn is_normal(&self) -> bool {
        *self == Self::Normal
    }
}

impl fmt::Display for Priority {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl std::str::FromStr for Priority {
    type Err = serde::de::value::Error;

    fn from_str(word: &str) -> Result<Self, Self::Err> {
        Self::deserialize(serde::de::value::StrDeserializer::new(word))
    }
}

impl<C> Encode<C> for Priority {
    fn encode<W: encode::Write>(&self, e: &mut Encoder<W>, _: &mut C) -> Result<(), encode::Error<W::Error>> {
        e.u8(*self as u8)?.ok()
    }

    fn is_nil(&self) -> bool {
        self.is_normal()
    }
}

impl<'b, C> Decode<'b, C> for Priority {
    fn decode(d: &mut Decoder<'b>, _: &mut C) -> Result<Self, decode::Error> {
        Ok(d.decode::<Option<u8>>()?.map_or(Self::Normal, Self::from_number))
    }

    fn nil() -> Option<Self> {
        Some(Self::Normal)
    }
}

/// A value for each priority.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PerPriority<T>([T; Priority::ALL.len()]);

impl<T> PerPriority<T> {
    /// The most urgent first.
    pub const fn new(values: [T; Priority::ALL.len()]) -> Self {
        Self(values)
    }

    /// Works out each value.
    pub fn from_fn(value: impl FnMut(Priority) -> T) -> Self {
        Self(Priority::ALL.map(value))
    }

    /// The most urgent first.
    pub fn values(&self) -> std::slice::Iter<'_, T> {
        self.0.iter()
    }

    /// The same, to be changed.
    pub fn values_mut(&mut self) -> std::slice::IterMut<'_, T> {
        self.0.iter_mut()
    }
}

impl<T> Index<Priority> for PerPriority<T> {
    type Output = T;

    fn index(&self, priority: Priority) -> &T {
        &self.0[priority as usize]
    }
}

impl<T> IndexMut<Priority> for PerPriority<T> {
    fn index_mut(&mut self, priority: Priority) -> &mut T {
        &mut self.0[priority as usize]
    }
}
