//! Keeping up a hash of each growing file's recent rows, which goes into a label now and then.

use std::collections::VecDeque;

use blindmesh_seal::{Checkpoint, Part, RowHash, leaving_no_plaintext};
use parking_lot::Mutex;

/// A file that is pushed out begins a new hash, as each does after a restart.
const MOST_FILES: usize = 64;

/// The files that have lately grown, the latest first.
#[derive(Default)]
pub(super) struct Checkpoints(Mutex<VecDeque<Growing>>);

struct Growing {
    file: u64,
    latest: Option<RowHash>,
    /// Where the outbox's held objects began when the latest part was sealed, and the hash from before any of those.
    /// Rows that are gathered go on from there.
    before_held: (u64, Option<RowHash>),
}

impl Checkpoints {
    /// Takes in a part that is being sealed, and gives the checkpoint for its label, if it is due one.
    pub fn next(&self, part: Part, bytes: &[u8], held_from: u64) -> Option<Checkpoint> {
        let mut files = self.0.lock();
        let known = files.iter().position(|it| it.file == part.file).and_then(|index| files.remove(index));
        let before =
            known.iter().flat_map(|it| [it.latest, it.before_held.1]).flatten().find(|it| it.is_before(part));
        let (latest, checkpoint) = leaving_no_plaintext(|| RowHash::extend(before, part, bytes));
        let before_held = known.map(|it| it.before_held).filter(|(from, _)| *from == held_from);
        files.truncate(MOST_FILES - 1);
        files.push_front(Growing {
            file: part.file,
            latest,
            before_held: before_held.unwrap_or((held_from, before)),
        });
        checkpoint
    }
}

#[cfg(test)]
mod tests {
    use blindmesh_seal::Marks;

    use super::*;

    #[test]
    fn rows_that_are_held_and_then_gathered_count_once() {
        let (checkpoints, mut found) = (Checkpoints::default(), Vec::new());
        let text = |rows: std::ops::Range<u64>| {
            Vec::from_iter(rows.flat_map(|row| format!("{row:03}\n").into_bytes()))
        };
        let save = |rows: std::ops::Range<u64>, held_from| {
            let marks = Some(Marks { before: rows.start, after: rows.end, follows_unmarked: false });
            checkpoints.next(
                Part { offset: 4 * rows.start, marks, ..Part::default() },
                &text(rows),
                held_from,
            )
        };
        for minute in 0..16 {
            (5 * minute..5 * minute + 5).for_each(|row| _ = save(row..row + 1, minute));
            found.extend(save(5 * minute..5 * minute + 5, minute));
        }
        assert!(matches!(found[..], [only] if only.matches(5, &text(0..80))));
    }
}
