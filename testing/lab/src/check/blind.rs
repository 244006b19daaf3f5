//! Searching every byte of the archives' and gateways' disks for plaintext, names and secrets.
//!
//! Trying each run of 32 bytes as a key would take days. But the checker knows every key, link and seed
//! that opens anything, so it looks for those instead, which comes to the same.

use std::path::PathBuf;

use anyhow::{Result, ensure};

use super::needles::Needles;
use super::{Case, Promise, cores};
use crate::disks;
use crate::harness::{Role, at_most};

impl Case<'_> {
    pub(super) fn check_blindness(&self, secrets: &Needles, stop: &(impl Fn() -> bool + Sync)) -> Result<()> {
        let blind: Vec<_> = self.of(Role::Archive).chain(self.of(Role::Gateway)).collect();
        let places = blind
            .iter()
            .flat_map(|it| [it.node.dir(), it.node.log_path()])
            .chain(self.seized.iter().map(|it| &**it));
        let files: Vec<PathBuf> = places.flat_map(disks::files).collect();
        let search = |file: &PathBuf| {
            ensure!(!stop(), "interrupted");
            let mut found =
                self.dataset.find_name(file.as_os_str().as_encoded_bytes()).map(|_| "a name".to_owned());
            let bytes = disks::read_overlapping(file, |piece| {
                found = found.take().or_else(|| self.leak(piece, secrets))
            })?;
            if let Some(what) = found {
                self.findings.broken(Promise::Blind, format!("{} holds {what}", file.display()));
            }
            Ok(bytes)
        };
        let bytes = at_most(cores(), &files, search).into_iter().sum::<Result<u64>>()?;
        self.findings.count(
            Promise::Blind,
            "bytes on archives and gateways searched for plaintext, names and secrets",
            bytes as usize,
        );
        self.findings.count(Promise::Blind, "keys, links and seeds looked for", secrets.len());
        self.findings.count(
            Promise::Blind,
            "gateways' disks searched as a kill left them",
            self.seized.len(),
        );
        Ok(())
    }

    fn leak(&self, bytes: &[u8], secrets: &Needles) -> Option<String> {
        (self.dataset.find_plaintext(bytes).map(|_| "plaintext".to_owned()))
            .or_else(|| self.dataset.find_name(bytes).map(|_| "a name".to_owned()))
            .or_else(|| secrets.find(bytes).next().map(|(_, kind)| format!("a secret: {kind:?}")))
    }
}
