//! Files that gain records by being changed in place, as databases and recordings do. Each version is a *state*.
//!
//! States are held as rows are, and the last is sent in the place of them all. That is so only while nothing shows that
//! a record has gone. Otherwise all that are held go as they are.

use std::ops::Range;
use std::time::Duration;

use minicbor::{Decode, Encode};

use super::cursors::Cursor;
use super::gathering::Held;

/// A database gets longer only by whole pages. It counts as growing for this many states after it last did.
const STATES_TO_FILL_A_PAGE: u8 = 255;
/// Each held state has all the changes of those before it, so the card takes ever more for each.
const MOST_STATES: u64 = 60;
const MOST_BYTES: u64 = 128 << 10;

/// How far a state reaches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Growth {
    /// Without any zeros at the end.
    #[n(0)]
    len: u64,
    /// Only a database has them.
    #[n(1)]
    free_pages: Option<u32>,
    /// For how many more states, counting this one, the file is taken to have only gained records.
    #[n(2)]
    lasts: u8,
}

/// What is held of one name's states.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct HeldStates {
    /// How many bytes they have that are not copies.
    #[n(0)]
    pub own_bytes: u32,
    /// The file's own time as of the first, in seconds.
    #[n(1)]
    pub since_s: u32,
}

impl Growth {
    pub fn after(before: Option<Self>, len: u64, free_pages: Option<u32>) -> Self {
        let lasts = match before {
            None => 0,
            Some(before) if len < before.len || free_pages > before.free_pages => 0,
            Some(before) if len == before.len => before.lasts.saturating_sub(1),
            Some(_) if free_pages.is_some() => STATES_TO_FILL_A_PAGE,
            Some(_) => 1,
        };
        Self { len, free_pages, lasts }
    }

    pub fn goes_on(self) -> bool {
        self.lasts > 0
    }
}

pub fn seconds_of(written_ns: Option<u64>) -> u32 {
    Duration::from_nanos(written_ns.unwrap_or(0)).as_secs().try_into().unwrap_or(u32::MAX)
}

impl Cursor {
    /// It is the next version of a file whose last records it has.
    pub fn succeed(&mut self, former: &Self) {
        self.held = former.held.filter(|it| it.states.is_some() && Some(it.name) == self.name);
        self.growth = former.growth;
    }

    /// Whether earlier states are held, and it has yet to be saved before it can take their place.
    pub fn is_awaited(&self, held: &Range<u64>) -> bool {
        self.saved.len == 0 && self.held_among(held).is_some_and(|it| it.states.is_some())
    }

    /// Whether its states are to be gathered now. At least one is kept of each `finished_after`.
    pub fn has_held_enough(&self, held: &Range<u64>, finished_after: Duration) -> bool {
        let Some(Held { parts, written_ns, states: Some(states), .. }) = self.held_among(held) else {
            return false;
        };
        let span = Duration::from_secs(seconds_of(written_ns).abs_diff(states.since_s).into());
        !self.is_awaited(held)
            && (parts >= MOST_STATES || u64::from(states.own_bytes) >= MOST_BYTES || span >= finished_after)
    }
}
