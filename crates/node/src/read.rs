//! Lending an analyst's node to the reader, which keeps its catalog and its keys.

use std::sync::Arc;

use blindmesh_reader::{Host, Reader};
use blindmesh_roster::{Role, Roster};
use blindmesh_seal::MachineId;
use blindmesh_store::Outbox;
use blindmesh_sync::{Alerts, Query, Reply};
use futures_util::future::BoxFuture;
use tokio::sync::watch;

use crate::{Error, Fault, Node, Result};

impl Node {
    /// Lists and reads by name, on an analyst. It is started when it is first needed.
    pub fn reader(&self) -> Result<Reader> {
        if self.role() != Role::Analyst {
            return Err(Error::CannotRead);
        }
        let mut slot = self.0.reader.lock();
        if self.is_stopped() {
            return Err(Error::Stopped);
        }
        if let Some(reader) = &*slot {
            return Ok(reader.clone());
        }
        let (key, data) = (self.folder().opening_key()?, self.folder().data_dir());
        let reader =
            Reader::new(Lent(self.clone()), self.0.signer.clone(), key, &data).at_hand_if(self.0.reads_stale);
        self.spawn(reader.run());
        Ok(slot.insert(reader).clone())
    }

    pub(crate) fn reader_if_analyst(&self) -> Result<Option<Reader>> {
        (self.role() == Role::Analyst).then(|| self.reader()).transpose()
    }
}

/// Keeps the engine out of the node's public interface.
pub(crate) struct Lent(pub Node);

impl Host for Lent {
    fn ask(&self, archive: MachineId, query: Query) -> BoxFuture<'_, Option<Reply>> {
        Box::pin(self.0.ask(archive, query))
    }

    fn outbox(&self) -> Option<Arc<Outbox>> {
        Some(self.0.0.saver.as_ref()?.outbox.clone())
    }

    fn is_online(&self) -> bool {
        self.0.is_started()
    }

    fn keeps_all(&self) -> bool {
        self.0.0.keeps_all
    }

    fn sync(&self) -> BoxFuture<'_, bool> {
        Box::pin(async { self.0.sync_store().await.is_ok() })
    }

    fn mint(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {
            if let Some(generation) =
                self.alerts().track_about(Fault::KeysStuck, "minting", self.0.mint().await)
            {
                tracing::info!(%generation, "minted a generation, since none was usable");
            }
        })
    }

    fn alerts(&self) -> &Alerts {
        self.0.alerts()
    }

    fn roster(&self) -> Arc<Roster> {
        self.0.roster()
    }

    fn changes(&self) -> watch::Receiver<u64> {
        self.0.changes()
    }
}
