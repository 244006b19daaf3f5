//! Files that move between a listing and their read, as in a rotation.

use std::collections::BTreeMap;

use anyhow::Result;
use blindmesh_node::{ObjectId, Reader, Stat, Whereabouts};

use crate::selection::Selection;

/// What one pass over some names has listed, and has not read.
#[derive(Default)]
pub struct Moves {
    unopened: BTreeMap<String, Listed>,
    /// Those whose names had ceased to open them.
    missed: Vec<(String, Listed)>,
}

#[derive(Clone, Copy)]
struct Listed {
    file: ObjectId,
    size: u64,
    time_ns: u64,
}

impl Moves {
    /// Only a watched file can move.
    pub fn note_listed(&mut self, name: &str, &Stat { file, size, time_ns, .. }: &Stat) {
        self.unopened.extend(file.map(|file| (name.to_owned(), Listed { file, size, time_ns })));
    }

    /// `opened` is the watched file that the name gave, if any.
    pub fn note_opened(&mut self, name: &str, opened: Option<ObjectId>) {
        self.missed.extend(self.unopened.remove_entry(name).filter(|(_, it)| opened != Some(it.file)));
    }

    /// The selected names that now have the rows of the files which were missed.
    pub async fn take_new_names(&mut self, reader: &Reader, selection: &Selection) -> Result<Vec<String>> {
        let mut names = Vec::new();
        for (name, listed) in std::mem::take(&mut self.missed) {
            let is_it = move |it: &Stat| it.file == Some(listed.file);
            let found = reader.whereabouts(&name, (listed.size, listed.time_ns), is_it).await?;
            for now in found.names().iter().filter(|now| **now != name && selection.has_name(now)) {
                // It may move again before that name is opened.
                self.unopened.extend(matches!(found, Whereabouts::Listed(_)).then(|| (now.clone(), listed)));
                names.push(now.clone());
            }
        }
        Ok(names)
    }
}
