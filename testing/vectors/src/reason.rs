//! The names that `docs/FORMAT.md` gives to refusals.

use blindmesh_roster::Error as Roster;
use blindmesh_seal::Error as Seal;
use blindmesh_unseal::Error as Unseal;

pub struct Reason(pub &'static str);

impl From<Seal> for Reason {
    fn from(error: Seal) -> Self {
        Self(match error {
            Seal::Truncated => "truncated",
            Seal::TrailingBytes => "trailing-bytes",
            Seal::UnknownVersion(_) | Seal::UnknownField(_) => "unknown-version",
            Seal::UnknownSuite(_) => "unknown-suite",
            Seal::OutOfBounds(_) => "out-of-bounds",
            Seal::BadSignature => "bad-signature",
            Seal::BadHash => "bad-hash",
            Seal::BadName(_) => "bad-name",
            Seal::Malformed(_) | Seal::BadSealingKey | Seal::BadId => "malformed",
        })
    }
}

impl From<Unseal> for Reason {
    fn from(error: Unseal) -> Self {
        Self(match error {
            Unseal::Format(error) => return error.into(),
            Unseal::BadSeal => "bad-seal",
            Unseal::NoSeal => "no-seal",
            Unseal::WrongSeed => "wrong-seed",
            Unseal::WrongSecret => "wrong-secret",
            Unseal::WrongSubject => "wrong-subject",
            Unseal::WrongCapsule => "wrong-capsule",
            Unseal::WrongKey => "wrong-key",
            Unseal::BadLabel => "bad-label",
            Unseal::BadChunk => "bad-chunk",
            Unseal::BadPacking(_) => "bad-packing",
            Unseal::PhraseLength(_) => "phrase-length",
            Unseal::PhraseWord(_) => "phrase-word",
            Unseal::PhraseChecksum => "phrase-checksum",
        })
    }
}

impl From<Roster> for Reason {
    fn from(error: Roster) -> Self {
        Self(match error {
            Roster::UnknownVersion => "unknown-version",
            Roster::BadSignature => "bad-signature",
            Roster::MissingParent(_) => "missing-parent",
            Roster::NotAdmin(_) => "not-admin",
            Roster::NotRecoveryKey => "not-recovery-key",
            Roster::Barred(_) => "barred",
            Roster::AlreadyMember(_) => "already-member",
            Roster::NameTaken(_) | Roster::NameSpent(_) => "name-taken",
            Roster::CannotReplace(_) => "cannot-replace",
            Roster::UnknownMachine(_) => "unknown-machine",
            Roster::BadName(_) => "bad-name",
            Roster::DamagedRequest | Roster::DamagedTicket => "damaged",
            _ => "malformed",
        })
    }
}
