//! Which file this is, as far as its file system can say. Nothing else compares inode numbers.
//!
//! A number alone proves nothing: each card has its own, a deleted file's is soon given to another, and a FAT card invents
//! new ones at every mount. Wherever two identities only [may be](Identity::may_be) one file's, its bytes decide.

use std::collections::HashMap;
use std::hash::{Hash, Hasher};

use blindmesh_platform::files::Stat;

/// A file's mount, inode and birth.
#[derive(Clone, Copy, Debug)]
pub struct Identity {
    /// `None` if it was read from a cursor's slot, or cards have come or gone since. Each mount may give another.
    device: Option<u64>,
    inode: u64,
    /// The low bits of when it was made, in nanoseconds.
    born: Option<u32>,
    /// Whether that is known to have a fraction of a second. A camera with no clock gives each file the same round time.
    is_birth_fine: bool,
}

/// The end of an inode number. It only says where to look.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Hint(pub u32);

/// Some files.
#[derive(Default)]
pub struct Identities(HashMap<Hint, Vec<Identity>>);

impl Identity {
    /// That of bytes which no file has any more.
    pub const NONE: Self = Self::stored(u64::MAX, None);

    #[expect(clippy::cast_possible_truncation, reason = "it is only compared")]
    pub fn of(Stat { id, born, .. }: Stat) -> Self {
        Self {
            device: Some(id.device),
            inode: id.inode,
            born: born.map(|(seconds, ns)| seconds.wrapping_mul(1_000_000_000).wrapping_add(ns) as u32),
            is_birth_fine: born.is_some_and(|(_, ns)| ns != 0),
        }
    }

    /// From what [`Self::to_store`] gave.
    pub const fn stored(inode: u64, born: Option<u32>) -> Self {
        Self { device: None, inode, born, is_birth_fine: false }
    }

    /// The same, once its card may have come back as another device.
    pub fn on_any_card(self) -> Self {
        Self { device: None, ..self }
    }

    /// As much of it as outlasts a boot.
    pub fn to_store(self) -> (u64, Option<u32>) {
        (self.inode, self.born)
    }

    /// Whether nothing shows them to be two files. Of two that exist now, that proves them to be one.
    pub fn may_be(self, other: Self) -> bool {
        self.inode == other.inode
            && self.device.zip(other.device).is_none_or(|(one, other)| one == other)
            && self.born.zip(other.born).is_none_or(|(one, other)| one == other)
    }

    /// Whether they are one file, even if that may have been deleted in between.
    pub fn is_surely(self, other: Self) -> bool {
        self.may_be(other) && self.was_born_with(other) && (self.is_birth_fine || other.is_birth_fine)
    }

    /// That is all that shows a file to be the same on a FAT card that has been mounted again.
    pub fn was_born_with(self, other: Self) -> bool {
        self.born.is_some() && self.born == other.born
    }

    #[expect(clippy::cast_possible_truncation, reason = "it is only a hint")]
    pub fn hint(self) -> Hint {
        Hint(self.inode as u32)
    }
}

/// Equal identities are stored alike. So a stamp that was read from the card equals that of its unchanged file.
impl PartialEq for Identity {
    fn eq(&self, other: &Self) -> bool {
        self.to_store() == other.to_store()
    }
}

impl Eq for Identity {}

impl Hash for Identity {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.to_store().hash(state);
    }
}

impl Identities {
    pub fn may_have(&self, file: Identity) -> bool {
        self.0.get(&file.hint()).is_some_and(|all| all.iter().any(|it| it.may_be(file)))
    }
}

impl Extend<Identity> for Identities {
    fn extend<T: IntoIterator<Item = Identity>>(&mut self, files: T) {
        for file in files {
            self.0.entry(file.hint()).or_insert_with(|| Vec::with_capacity(1)).push(file);
        }
    }
}

impl FromIterator<Identity> for Identities {
    fn from_iter<T: IntoIterator<Item = Identity>>(files: T) -> Self {
        let mut all = Self::default();
        all.extend(files);
        all
    }
}

#[cfg(test)]
mod tests {
    use blindmesh_platform::files::FileId;

    use super::*;

    fn file(device: u64, born: Option<(i64, i64)>) -> Identity {
        let id = FileId { device, inode: 12 };
        Identity::of(Stat { id, len: 0, changed: (0, 0), written: (0, 0), born, links: 1 })
    }

    fn read_back(file: Identity) -> Identity {
        let (inode, born) = file.to_store();
        Identity::stored(inode, born)
    }

    #[test]
    fn files_of_two_cards_are_two_files_whatever_their_numbers() {
        for born in [None, Some((1_800_000_000, 5))] {
            assert!(!file(1, born).may_be(file(2, born)) && !file(1, born).is_surely(file(2, born)));
            assert!(!Identities::from_iter([file(1, born)]).may_have(file(2, born)));
            assert!(Identities::from_iter([file(2, born), file(1, born)]).may_have(file(1, born)));
        }
    }

    #[test]
    fn a_file_is_the_same_on_a_card_that_has_come_back_as_another_device() {
        let born = Some((1_800_000_000, 5));
        assert!(file(1, born).on_any_card().is_surely(file(2, born)));
    }

    #[test]
    fn only_a_birth_with_a_fraction_of_a_second_proves_a_file_to_be_the_same() {
        for (born, is_proof) in
            [(None, false), (Some((946_684_800, 0)), false), (Some((946_684_800, 5)), true)]
        {
            let (before, now) = (read_back(file(1, born)), file(2, born));
            assert!(before.may_be(now) && before == now);
            assert_eq!(before.is_surely(now), is_proof);
        }
    }
}
