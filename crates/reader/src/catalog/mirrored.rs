//! Having the node list some stations' batches as they reach the archives. It lists any other's only for a read.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use blindmesh_seal::MachineId;
use blindmesh_store::Run;

use crate::excerpt::View;
use crate::whole::producers_under;
use crate::{Logs, Reader};

/// About what it costs to list an object that is a batch of its own.
const LISTED_OBJECT_BYTES: u64 = 330;
const LOOKS_APART: Duration = Duration::from_millis(500);

/// While this lasts, the node keeps up with every name that starts with a prefix.
pub(crate) struct Mirrored {
    logs: Arc<dyn Logs>,
    prefix: String,
}

impl Mirrored {
    pub(crate) fn new(logs: &Arc<dyn Logs>, prefix: &str) -> Self {
        logs.mirror(prefix);
        Self { logs: logs.clone(), prefix: prefix.to_owned() }
    }
}

impl Drop for Mirrored {
    fn drop(&mut self) {
        self.logs.unmirror(&self.prefix);
    }
}

/// A read that is made again whenever new data arrives under a prefix.
///
/// While it takes shortcuts through a long history, each pass pays for those again. So once they have cost as much as a listing
/// would, the node lists the stations and keeps up with them. That is never more than twice the cost of the better way.
pub struct KeptUp {
    reader: Reader,
    prefix: String,
    mirrored: Option<Mirrored>,
    spent_bytes: u64,
    /// What the archives claimed before the last pass.
    claimed: Vec<Run>,
}

impl Reader {
    /// For a read that waits for new data under a prefix.
    pub fn keep_up_with(&self, prefix: &str) -> KeptUp {
        KeptUp {
            reader: self.clone(),
            prefix: prefix.to_owned(),
            mirrored: None,
            spent_bytes: 0,
            claimed: Vec::new(),
        }
    }
}

impl KeptUp {
    /// Takes in what a pass has cost, given the reader that it had from [`Reader::check_for`].
    pub fn note_pass(&mut self, reader: &Reader) {
        let mut listing_bytes = 0;
        if let Some(View { remote, .. }) = reader.views.values().next().map(Arc::as_ref) {
            let unlisted = self.producers().into_iter().map(|it| reader.unlisted_of(it, &remote.runs_of(it)));
            listing_bytes = unlisted.fold(0, u64::saturating_add).saturating_mul(LISTED_OBJECT_BYTES);
            self.spent_bytes += remote.fetched_bytes.load(Relaxed);
        }
        if self.spent_bytes >= listing_bytes && self.mirrored.is_none() {
            self.mirrored = Some(Mirrored::new(&self.reader.parts.logs, &self.prefix));
        }
    }

    /// Returns once the archives claim more than they did. Of what the node keeps up with, only its `changes` tell.
    pub async fn news(&mut self) {
        if self.mirrored.is_some() {
            return std::future::pending().await;
        }
        loop {
            let checker = &self.reader.parts.checker;
            let claimed = Vec::from_iter(self.producers().into_iter().flat_map(|it| checker.seconded(it)));
            if std::mem::replace(&mut self.claimed, claimed) != self.claimed {
                return;
            }
            tokio::time::sleep(LOOKS_APART).await;
        }
    }

    fn producers(&self) -> BTreeSet<MachineId> {
        producers_under(&self.reader.parts.store.roster(), self.reader.parts.store.id(), &self.prefix)
    }
}
