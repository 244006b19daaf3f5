//! Passing a large object on while it is still arriving.
//!
//! Twelve megabytes take minutes on a radio, and would all be sent again if the archive died meanwhile.
//! So the bytes also go, unchecked, to the *heir*: the archive that the gateway would try next. To the heir
//! they are an upload that was cut, which the gateway, or the relay of the whole object, then resumes.

use std::collections::VecDeque;

use blindmesh_seal::{LARGE_OBJECT_BYTES, MachineId, ObjectId};

use super::ResumePoint;
use super::staging::{Place, Staged};
use crate::limits::{DATA_FRAME_BYTES, LANE_BATCHES};
use crate::peers::affinity;
use crate::refusal::Handled;
use crate::wire::{self, Contents, Lane, Message};
use crate::{ConnId, Engine, Refusal};

/// An upload earns a frame for each of these, so an heir that is behind catches up, and one that keeps
/// nothing costs little.
const TURN_BYTES: u64 = DATA_FRAME_BYTES as u64 / 2;

/// The uploads that may each send an heir one frame, by their publisher's connection.
pub(super) type Turns = VecDeque<ConnId>;

impl Engine {
    /// A publisher's large object has grown from `before` bytes to `after`.
    pub(super) fn forward_soon(&mut self, upload: ConnId, before: u64, after: u64) {
        let earned = (after / TURN_BYTES - before / TURN_BYTES) as usize;
        if earned > 0
            && let Some(heir) = self.heir_for(self.conns[upload].peer)
        {
            let turns = &mut self.conns[heir].outbound.turns;
            turns.extend(std::iter::repeat_n(upload, earned.min(LANE_BATCHES - turns.len())));
            self.wake(heir);
        }
    }

    fn heir_for(&self, publisher: MachineId) -> Option<ConnId> {
        let archives = self.conns.archives();
        archives.min_by_key(|(_, conn)| affinity(publisher, conn.peer)).map(|(id, _)| id)
    }

    /// Appends forwarded bytes until `out` reaches `limit`.
    pub(super) fn transmit_forwards(&mut self, heir: ConnId, out: &mut Vec<u8>, limit: usize) {
        while out.len() < limit
            && let Some(upload) = self.conns[heir].outbound.turns.pop_front()
        {
            if let Some(message) = self.next_forward(heir, upload) {
                wire::put_message(out, &message);
            }
        }
    }

    /// The heir is taken to keep what it is sent. If it does not, it says so with a `Resume`.
    fn next_forward(&mut self, heir: ConnId, upload: ConnId) -> Option<Message> {
        let staged = self.conns.get(upload)?.inbound.lanes[Lane::UrgentLarge as usize].as_ref()?;
        let &Staged { producer, contents: contents @ Contents::Large { id, size }, .. } = staged else {
            return None;
        };
        let Place::Spool(spool) = &staged.place else { return None };
        let offset = self.conns[heir].outbound.hinted(contents, producer);
        let bytes = spool.read(offset, DATA_FRAME_BYTES).ok().filter(|bytes| !bytes.is_empty())?;
        let point = ResumePoint { offset: offset + bytes.len() as u64, owner: Some(producer) };
        self.note_resume_point(heir, contents, point);
        Some(Message::Forward { producer, id, size, offset, bytes })
    }

    pub(crate) fn on_forward(
        &mut self,
        conn: ConnId,
        producer: MachineId,
        (id, size): (ObjectId, u64),
        offset: u64,
        bytes: &[u8],
    ) -> Handled {
        let end =
            offset.checked_add(bytes.len() as u64).filter(|&end| end <= size && size > LARGE_OBJECT_BYTES);
        let end = end.ok_or(Refusal::Malformed)?;
        let kept = self.keep_forwarded(producer, (id, size), offset, bytes).unwrap_or(0);
        if kept != end {
            let contents = Contents::Large { id, size };
            self.send(conn, &Message::Resume { contents, offset: kept, owner: Some(producer) });
        }
        Ok(())
    }

    /// How much of the object we have now. `None` if there is no room, or somebody else is writing it.
    fn keep_forwarded(
        &mut self,
        producer: MachineId,
        (id, size): (ObjectId, u64),
        offset: u64,
        bytes: &[u8],
    ) -> Option<u64> {
        let mut spool = self.is_writer(producer).then(|| self.store.spool(producer, id, size))?.ok()?;
        if let Some(news) = spool.len().checked_sub(offset).and_then(|held| bytes.get(held as usize..)) {
            spool.append(news).ok()?;
        }
        let (offset, contents) = (spool.len(), Contents::Large { id, size });
        self.staging.keep(Staged {
            producer,
            contents,
            offset,
            place: Place::Spool(spool),
            is_inherited: true,
        });
        Some(offset)
    }
}
