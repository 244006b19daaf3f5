//! The trial of a new program: what it says to the launcher, and how the launcher judges it.

use std::fmt;
use std::time::Duration;

use minicbor::{Decode, Encode};

use crate::Attempt;

/// So many starts in a row may be cut short, by a power cut or by a program that takes the machine down.
const MOST_STARTS: u32 = 10;
const HOUR: Duration = Duration::from_secs(3600);

/// How long the launcher waits for each thing.
#[derive(Clone, Copy, Debug)]
pub struct Times {
    /// A program is proved only once it has run for this long, over all its starts.
    pub proof: Duration,
    /// It has hung if it says nothing for this long.
    pub silence: Duration,
    /// It must be proved within this much running.
    pub limit: Duration,
    /// The same on a gateway that only couriers reach.
    pub carried_limit: Duration,
}

impl Default for Times {
    fn default() -> Self {
        Self { proof: HOUR, silence: HOUR / 6, limit: 24 * HOUR, carried_limit: 90 * 24 * HOUR }
    }
}

/// What a program on trial writes to its standard output, a byte at a time. The launcher ignores any other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Word {
    /// Its engine answers.
    Alive = 1,
    /// So it does, and the archives have just shown that it is still wanted, and three archives have signed for a file that it saved.
    Works = 2,
    /// No rollout asks for it any more.
    Withdrawn = 3,
    /// It has been told to stop.
    Stopping = 4,
}

impl Word {
    /// The word that a byte stands for.
    pub fn of(byte: u8) -> Option<Self> {
        [Self::Alive, Self::Works, Self::Withdrawn, Self::Stopping].into_iter().find(|&it| it as u8 == byte)
    }
}

/// Why a gateway went back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
#[allow(missing_docs, reason = "each one's words say it")]
#[rustfmt::skip]
pub enum Setback {
    #[n(0)] Crashed,
    #[n(1)] Hung,
    #[n(2)] Unproved,
    #[n(3)] TooManyStarts,
    #[n(4)] Withdrawn,
    #[n(5)] CannotStart,
    #[n(6)] Card,
}

impl Setback {
    /// How often a release is tried that ends so. The link, the power or the card may have been to blame.
    pub fn tries(self) -> u32 {
        if matches!(self, Self::Crashed | Self::Hung | Self::CannotStart) { 1 } else { 3 }
    }
}

impl fmt::Display for Setback {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Crashed => "crashed",
            Self::Hung => "hung",
            Self::Unproved => "could not replicate",
            Self::TooManyStarts => "was cut off at ten starts in a row",
            Self::Withdrawn => "was withdrawn",
            Self::CannotStart => "could not be started",
            Self::Card => "met a fault of the card",
        })
    }
}

/// How one start of a trial ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// The new program stays.
    Proved,
    /// The old one comes back.
    Failed(Setback),
    /// The service was stopped, and the trial goes on at its next start.
    Stopped,
}

/// How a trial stands. It is part of its slot's label.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Trial {
    #[n(0)] pub(crate) attempt: Attempt,
    /// Which try of that attempt it is, from one.
    #[n(1)] pub(crate) tries: u32,
    #[n(2)] pub(crate) is_carried: bool,
    #[n(3)] pub(crate) starts: u32,
    #[n(4)] pub(crate) ran_ms: u64,
    #[n(5)] pub(crate) setback: Option<Setback>,
    #[cbor(skip)] pub(crate) this_start: Duration,
    #[cbor(skip)] pub(crate) silent_for: Duration,
}

impl Trial {
    pub(crate) fn new(attempt: Attempt, tries: u32, is_carried: bool) -> Self {
        let (this_start, silent_for) = Default::default();
        Self { attempt, tries, is_carried, starts: 0, ran_ms: 0, setback: None, this_start, silent_for }
    }

    /// What asked for it, and which try of that it is.
    pub fn name(&self) -> (Attempt, u32) {
        (self.attempt, self.tries)
    }

    /// Whether it has run for long enough that [`Word::Works`] would end it.
    pub fn is_due(&self, times: &Times) -> bool {
        Duration::from_millis(self.ran_ms) >= times.proof
    }

    /// False if it has had too many.
    pub(crate) fn count_start(&mut self) -> bool {
        self.starts = self.starts.saturating_add(1);
        self.starts <= MOST_STARTS
    }

    /// Lets some time pass, at the end of which the program may have said something.
    pub fn judge(&mut self, passed: Duration, word: Option<Word>, times: &Times) -> Option<Ending> {
        let before = self.this_start.as_millis();
        self.this_start += passed;
        self.ran_ms += u64::try_from(self.this_start.as_millis() - before).unwrap_or_default();
        self.silent_for = if word.is_some() { Duration::ZERO } else { self.silent_for + passed };
        // A gateway that waits weeks for its courier may lose power every night.
        if self.this_start >= times.proof {
            self.starts = 1;
        }
        let ran = Duration::from_millis(self.ran_ms);
        let limit = if self.is_carried { times.carried_limit } else { times.limit };
        match word {
            Some(Word::Withdrawn) => Some(Ending::Failed(Setback::Withdrawn)),
            Some(Word::Works) if self.is_due(times) => Some(Ending::Proved),
            _ if self.silent_for >= times.silence => Some(Ending::Failed(Setback::Hung)),
            _ if ran >= limit => Some(Ending::Failed(Setback::Unproved)),
            _ => None,
        }
    }
}
