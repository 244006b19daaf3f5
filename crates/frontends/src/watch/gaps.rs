//! Noticing that a part may have rotted in the outbox, while its file may still be here to save again.
//!
//! What rotted has lost its name. So every file is suspected that had a part in the outbox when that was
//! last seen to have lost nothing more.

use std::path::{Path, PathBuf};
use std::{fs, io};

use blindmesh_node::OutboxMarks;

use super::cursors::{Cursor, Cursors, decode, write_checked};

/// The outbox, as it was when it was last checked.
pub struct GapCheck {
    path: PathBuf,
    released: u64,
    lost: u64,
}

impl GapCheck {
    /// If its file is damaged, the worst is that more is saved again than need be.
    pub fn load(dir: &Path) -> Self {
        let path = dir.join("checked");
        let (released, lost) = fs::read(&path).ok().and_then(|bytes| decode(&bytes)).unwrap_or_default();
        Self { path, released, lost }
    }

    /// Marks, durably, the cursors that may have lost a part since the last check.
    pub fn run(&mut self, outbox: OutboxMarks, cursors: &mut Cursors) -> io::Result<()> {
        if outbox.lost > self.lost {
            let exposed = cursors.iter().filter(|(_, cursor)| cursor.outbox_end > self.released);
            let marked: Vec<_> =
                exposed.map(|(number, it)| (number, Cursor { may_have_gap: true, ..it.clone() })).collect();
            marked.into_iter().for_each(|(number, cursor)| cursors.set(number, cursor));
            cursors.commit()?;
        }
        let checked = (outbox.released, outbox.lost.max(self.lost));
        if checked != (self.released, self.lost) {
            write_checked(&self.path, checked)?;
            (self.released, self.lost) = checked;
        }
        Ok(())
    }
}
