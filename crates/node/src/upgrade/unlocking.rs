//! Whether the next program could unlock the keys with nobody there. A trial, and the way back from one, are new processes.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use zeroize::Zeroizing;

static SOURCE: OnceLock<PassphraseSource> = OnceLock::new();

/// Where this process had its passphrase from.
pub struct PassphraseSource(Option<(PathBuf, blake3::Hash)>);

impl PassphraseSource {
    /// Notes that this file has just unlocked the keys or, with none, that a person has.
    pub fn declare(file: Option<&Path>) {
        SOURCE.get_or_init(|| Self::of(file));
    }

    /// True too if no passphrase was needed. It blocks.
    pub(super) fn would_serve_again() -> bool {
        SOURCE.get().is_none_or(Self::is_unchanged)
    }

    fn of(file: Option<&Path>) -> Self {
        Self(file.and_then(|file| Some((file.to_owned(), hash_of(file)?))))
    }

    fn is_unchanged(&self) -> bool {
        self.0.as_ref().is_some_and(|(file, hash)| hash_of(file) == Some(*hash))
    }
}

/// A pipe gives its contents only once.
fn hash_of(file: &Path) -> Option<blake3::Hash> {
    let contents = file.is_file().then(|| fs::read(file))?.ok()?;
    Some(blake3::hash(&Zeroizing::new(contents)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_file_that_still_has_the_passphrase_serves_again() {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("passphrase");
        fs::write(&file, "heron").unwrap();
        let source = PassphraseSource::of(Some(&file));
        assert!(source.is_unchanged());
        fs::write(&file, "").unwrap();
        assert!(!source.is_unchanged());
        fs::remove_file(&file).unwrap();
        assert!(!source.is_unchanged());
        assert!(!PassphraseSource::of(None).is_unchanged());
    }
}
