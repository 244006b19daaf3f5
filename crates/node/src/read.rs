//! An analyst's reader, which keeps its catalog and its keys. It is started when it is first needed.

use blindmesh_reader::{Demand, Names, Reader, encrypt_names};
use parking_lot::Mutex;

use crate::context::Context;
use crate::replica::ReaderHost;
use crate::{Error, Result};

pub(crate) struct LazyReader {
    started: Mutex<Option<Reader>>,
    demand: Demand,
    host: ReaderHost,
}

impl LazyReader {
    pub fn new(host: ReaderHost, demand: Demand) -> Self {
        Self { started: Mutex::default(), demand, host }
    }

    pub fn get(&self) -> Result<Reader> {
        let Context { role, folder, signer, tasks, .. } = &**self.host.driver.cx();
        if !role.reads() {
            return Err(Error::CannotRead);
        }
        let mut started = self.started.lock();
        if tasks.is_stopped() {
            return Err(Error::Stopped);
        }
        if let Some(reader) = &*started {
            return Ok(reader.for_another_read());
        }
        let key = folder.admitted_opening_key(&self.host.driver.roster(), signer.id())?;
        let names = if folder.file_key.is_some() { Names::Encrypted } else { Names::InTheClear };
        // An earlier release has left them in the clear, or `passphrase` was cut short.
        if names == Names::Encrypted
            && let Err(error) = encrypt_names(&folder.data_dir(), &key)
        {
            tracing::warn!(%error, "some names on this disk are not under the passphrase yet");
        }
        let reader = Reader::new(self.host.clone(), signer.clone(), key, &folder.data_dir(), names);
        let reader = reader.demanding(self.demand);
        tasks.spawn(reader.run());
        *started = Some(reader.for_another_read());
        Ok(reader)
    }

    pub fn if_laptop(&self) -> Result<Option<Reader>> {
        if self.host.driver.cx().role.reads() { self.get().map(Some) } else { Ok(None) }
    }

    /// Closes the catalog, once nobody else has the reader.
    pub fn close(&self) {
        *self.started.lock() = None;
    }
}
