//! Having the node list some stations' batches as they reach the archives. It lists any other's only for a read.

use std::sync::Arc;

use crate::{Logs, Reader};

/// While this lasts, the node keeps up with every name that starts with a prefix.
pub struct Mirrored {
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

impl Reader {
    /// For a read that waits for new data under a prefix. The node's `changes` then tell of each arrival.
    pub fn keep_up_with(&self, prefix: &str) -> Mirrored {
        Mirrored::new(&self.parts.logs, prefix)
    }
}
