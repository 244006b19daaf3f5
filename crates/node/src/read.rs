//! Lending an analyst's node to the reader, which keeps its catalog and its keys.

use blindmesh_reader::{Demand, Reader};
use blindmesh_roster::Role;

use crate::replica::Lent;
use crate::{Error, Node, Result};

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
        let demand = if self.0.reads_stale { Demand::AtHand } else { Demand::Whole };
        let reader = Reader::new(Lent(self.clone()), self.0.signer.clone(), key, &data).demanding(demand);
        self.spawn(reader.run());
        Ok(slot.insert(reader).clone())
    }

    pub(crate) fn reader_if_analyst(&self) -> Result<Option<Reader>> {
        (self.role() == Role::Analyst).then(|| self.reader()).transpose()
    }
}
