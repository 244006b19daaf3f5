//! One bound on all that other archives make an archive hold.
//!
//! Each kind has a bound of its own, and those fit into memory only if there is no storm. Uploads cannot be pushed out, so the
//! archives get what they leave, and whichever holds the most is dropped. It can dial again.

use blindmesh_roster::Role;
use blindmesh_seal::{MachineId, saturating_usize};

use super::Side;
use crate::Engine;
use crate::limits::{INTAKE_BYTES, SQUEEZED_BYTES};

/// About what a run or a producer takes in a have-list, and a query that waits at its largest.
const ENTRY_BYTES: usize = 100;
const QUERY_BYTES: usize = 14 << 10;
/// It looks again after this much has come from archives. A short frame can ask for a long answer, so it counts for more.
const LOOK_EVERY_BYTES: usize = 256 << 10;
const LEAST_FRAME_BYTES: usize = 4 << 10;

impl Engine {
    pub(super) fn squeeze_after(&mut self, bytes: usize) {
        self.unsqueezed_bytes += bytes.max(LEAST_FRAME_BYTES);
        if self.unsqueezed_bytes >= LOOK_EVERY_BYTES {
            self.squeeze_archives();
        }
    }

    pub(super) fn squeeze_archives(&mut self) {
        self.unsqueezed_bytes = 0;
        if self.role != Role::Archive {
            return;
        }
        // Only half, since what is freed for later uploads stays in the heap as holes that they may not fit.
        let room_bytes = SQUEEZED_BYTES + INTAKE_BYTES.saturating_sub(self.transfer.all_staged_bytes()) / 2;
        let others = self.roster.archives().map(|archive| archive.id).filter(|&id| id != self.me());
        let mut held = Vec::from_iter(others.map(|archive| (self.bytes_held_for(archive), archive)));
        held.sort_unstable();
        let mut sum = 0;
        for (bytes, archive) in held {
            sum += bytes;
            if sum > room_bytes {
                self.follower.shed(cx!(self), archive);
            }
        }
        self.route_news();
    }

    fn bytes_held_for(&self, archive: MachineId) -> usize {
        let Side::Archive { responder, keys, .. } = &self.side else { return 0 };
        let conn = self.conns.to_archive(archive);
        let on_conn = conn.map_or(0, |conn| {
            let unframed_bytes = self.conns.get(conn).map_or(0, |open| saturating_usize(open.unframed_bytes));
            let waiting_bytes = responder.waiting(conn) * QUERY_BYTES + keys.waiting_bytes(conn);
            unframed_bytes + self.out.queued_bytes(conn) + waiting_bytes
        });
        on_conn + self.follower.entries_held_for(self.me(), archive, conn) * ENTRY_BYTES
    }
}
