//! Small files in which the engine remembers things across a restart. No promise rests on any of them.

use minicbor::{Decode, Encode};

use crate::Engine;

impl Engine {
    /// The default, if the file is missing or damaged.
    pub(crate) fn load_state<T: Default + for<'a> Decode<'a, ()>>(&self, file: &str) -> T {
        let saved = self.store.load_file(file).ok().flatten();
        saved.and_then(|bytes| minicbor::decode(&bytes).ok()).unwrap_or_default()
    }

    pub(crate) fn save_state(&mut self, file: &'static str, state: &impl Encode<()>) {
        crate::cx::cx!(self).save_state(file, state);
    }
}
