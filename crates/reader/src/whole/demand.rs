//! The one place that decides which doubts stop a read, for commands, S3 and Python alike.
//!
//! Each doubt has a [`Weight`], and a [`Demand`] says how much weight a reader bears before it refuses.

use serde::{Deserialize, Serialize};

use super::{Absence, Doubt, Doubts};
use crate::{Answer, Cause, Error, Flaw, Hint, Likeness, Result};

/// How much a doubt matters. The lightest comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Weight {
    /// The answer has all that was confirmed. The user is told, and nothing is refused.
    Note,
    /// Something is left out, and an admin has accepted that, or a row may be false. Only S3 refuses, since its clients show no warning.
    Accepted,
    /// The answer may be short, or an old version.
    Real,
    /// This node knows that it lacks something, or cannot know anything.
    Lack,
}

/// What a reader does about its doubts. The strictest comes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Demand {
    /// It fails with [`Error::NotWhole`] for a real doubt or a lack.
    #[default]
    Whole,
    /// It fails only for a lack. That is for a caller which refuses the rest itself, as S3 does, to name the file's version.
    NoLack,
    /// It answers with what it has, and says what that lacks.
    AtHand,
    /// The same, and it waits for no archive's news first. It still fetches the bytes that it does not have.
    AtOnce,
}

impl Doubt {
    /// How much it matters.
    pub fn weight(&self) -> Weight {
        match self {
            Self::Removed
            | Self::Uninvited(_)
            | Self::Offline
            | Self::Unasked
            | Self::Unindexed(_)
            | Self::Overflowed(_)
            | Self::Contested { .. }
            | Self::Moved { .. }
            | Self::Damaged(_) => Weight::Lack,
            // No row is missing, and the user is told which may be there twice.
            Self::Conflict(conflict) if conflict.cause == Cause::SharedRows => Weight::Accepted,
            // The founder of a new mesh must be able to list what it has saved, before it has admitted three archives.
            Self::NoArchives | Self::FewArchives => Weight::Accepted,
            Self::Uncertain(_) | Self::NoList(_) | Self::Conflict(_) => Weight::Real,
            // The admin who forced those archives out was told of that.
            Self::Unaccounted { is_unannounced: true, .. } => Weight::Accepted,
            Self::Unaccounted { is_unannounced: false, .. } => Weight::Real,
            Self::Dark(_) | Self::Folded(_) => Weight::Note,
            Self::Absent(absent) => absent.why.weight(),
            Self::Flaw(_, flaw) => flaw.weight(),
        }
    }

    /// Whether it stops a read by name, unless the user will take what is at hand.
    pub fn is_real(&self) -> bool {
        self.weight() >= Weight::Real
    }

    /// Whether this node knows that it lacks something, or cannot know anything.
    pub fn is_lack(&self) -> bool {
        self.weight() == Weight::Lack
    }

    /// Whether this doubt about one name stops a listing that takes the name in. It does if no line could be true:
    /// nothing shows which version is the later, or the name would just be missing.
    pub fn spoils_listing(&self) -> bool {
        match self {
            Self::Conflict(conflict) => {
                !matches!(conflict.cause, Cause::SharedRows | Cause::SavedAgain | Cause::PutBack)
            }
            Self::Flaw(_, Flaw::Hidden { is_suspect }) => *is_suspect,
            _ => false,
        }
    }
}

impl Doubts {
    /// Whether the file that they are about must not be written under its name, in a folder with the others.
    pub fn keep_it_out_of_a_folder(&self) -> bool {
        self.iter().any(|doubt| matches!(doubt, Doubt::Flaw(_, Flaw::StaleSideFile)))
    }
}

impl Absence {
    fn weight(&self) -> Weight {
        match self {
            Self::Untold(super::Untold::FirstCards) => Weight::Real,
            // No archive ever signed for a backlog. Had it been sent in order, nothing would have shown that it exists.
            Self::Abandoned | Self::Untold(_) | Self::NoCopy => Weight::Note,
            Self::WrittenOff => Weight::Accepted,
            Self::SealedSuspect | Self::Capped | Self::Unaccounted => Weight::Real,
            Self::HeldUp
            | Self::Lost
            | Self::Vanished
            | Self::Unfetched
            | Self::Unstored(_)
            | Self::Sealed
            | Self::Unhanded
            | Self::NotInFolder => Weight::Lack,
        }
    }
}

impl Flaw {
    fn weight(&self) -> Weight {
        match self {
            // The size counts a gap, and a read that touches it fails.
            Self::Gap(_) | Self::SuspectParts => Weight::Note,
            Self::Hidden { is_suspect: false } | Self::OnePart(_) => Weight::Note,
            // Its logger had both files at once, and a copy that stays is listed beside its original too.
            Self::Twin(..) => Weight::Note,
            // The logger's own file is so too, and nothing is missing. But a row may be false.
            Self::HalfRow(_) => Weight::Accepted,
            // A pattern that takes it in would miss those files.
            Self::Folded(_) => Weight::Accepted,
            // It may be another sensor's, and equal undated rows show nothing.
            Self::CopyOfRetracted(_, Likeness::DatedRows) => Weight::Accepted,
            Self::CopyOfRetracted(..) => Weight::Note,
            Self::RetractedParts | Self::Retracted | Self::SaidMerged(_) | Self::StaleSideFile => {
                Weight::Accepted
            }
            // Only an earlier build joined files. No row is missing, and no gateway can end the doubt any more.
            Self::Joined(..) => Weight::Accepted,
            Self::Hidden { is_suspect: true }
            | Self::LapsedRetraction(_)
            | Self::LapsedRestoration(_)
            | Self::PastCutoff
            | Self::CutVersion
            | Self::Unfinished
            | Self::LaterUnfinished(_)
            | Self::LaterNotKept
            | Self::LaterSuspect
            | Self::SuspectVersions
            | Self::Suspect => Weight::Real,
        }
    }
}

impl Demand {
    /// Whether the user would rather have a short or old answer now than none.
    pub fn takes_what_is_at_hand(self) -> bool {
        self >= Self::AtHand
    }

    /// Whether this doubt is more than it allows.
    pub fn refuses(self, doubt: &Doubt) -> bool {
        match self {
            Self::Whole => doubt.is_real(),
            Self::NoLack => doubt.is_lack(),
            Self::AtHand | Self::AtOnce => false,
        }
    }

    /// Passes on the doubts about an answer, unless they are more than this demand allows.
    pub fn accept(self, doubts: Doubts) -> Result<Doubts> {
        if self.refuses_any(&doubts) {
            Err(doubts.refusal_of_guest().unwrap_or(Error::NotWhole(doubts)))
        } else {
            Ok(doubts)
        }
    }

    /// For a user who names a version by its id alone. That gives the same bytes for ever, or none.
    pub fn accept_as_cited<T>(self, answer: Answer<T>) -> Result<Answer<T>> {
        let cut = answer.doubts.iter().find_map(|doubt| match doubt {
            Doubt::Flaw(name, Flaw::RetractedParts) => Some(Doubt::Flaw(name.clone(), Flaw::CutVersion)),
            _ => None,
        });
        cut.map_or(Ok(()), |doubt| self.accept(doubt.into()).map(drop)).map(|()| answer)
    }

    /// Whether any of these is more than it allows.
    pub fn refuses_any(self, doubts: &Doubts) -> bool {
        doubts.iter().any(|doubt| self.refuses(doubt))
    }

    /// Fails unless this node is sure that `what`, which it did not find, does not exist.
    pub fn accept_absence(self, what: &str, doubts: &Doubts) -> Result<()> {
        match self.not_found(what.to_owned(), doubts.clone(), Hint::List) {
            Error::NotFound { .. } => Ok(()),
            unsure => Err(unsure),
        }
    }

    /// The error for something that was not found. Only a node that is sure says that it does not exist.
    pub(crate) fn not_found(self, what: String, doubts: Doubts, hint: Hint) -> Error {
        let may_hide_replicated = doubts.may_hide_replicated();
        if let Some(refusal) = doubts.refusal_of_guest() {
            refusal
        } else if may_hide_replicated && self.takes_what_is_at_hand() {
            Error::NotAtHand(what)
        } else if may_hide_replicated || self.refuses_any(&doubts) {
            Error::Behind { what, doubts }
        } else {
            Error::NotFound { what, hint, doubts: doubts.for_listing() }
        }
    }
}
