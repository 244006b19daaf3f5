//! Small files in which the engine remembers things across a restart. No promise rests on any of them.

use minicbor::{Decode, Encode};

use crate::Engine;

impl Engine {
    /// The default, if the file is missing or damaged.
    pub(crate) fn load_state<T: Default + for<'a> Decode<'a, ()>>(&self, file: &str) -> T {
        let saved = self.store.load_file(file).ok().flatten();
        saved.and_then(|bytes| minicbor::decode(&bytes).ok()).unwrap_or_default()
    }

    pub(crate) fn save_state(&mut self, file: &str, state: &impl Encode<()>) {
        let bytes = minicbor::to_vec(state).expect("a Vec takes any write");
        if let Err(error) = self.store.save_file(file, &bytes) {
            tracing::warn!(%error, file, "a file could not be saved");
        }
    }
}
