//! Passing a large object on while it is still arriving.
//!
//! Twelve megabytes take minutes on a radio, and would all be sent again if the archive died meanwhile.
//! So the bytes also go, unchecked, to a *standby*: the archive that the gateway would try next. To the
//! standby they are an upload that was cut, which the gateway, or the relay of the whole object, resumes.

use blindmesh_seal::{LARGE_OBJECT_BYTES, MachineId, ObjectId, saturating_usize};
use blindmesh_store::Error;

use super::WRITES;
use super::staging::{Place, Staged};
use super::{ResumePoint, Transfer};
use crate::Refusal;
use crate::cx::Cx;
use crate::limits::{DATA_FRAME_BYTES, LANE_BATCHES};
use crate::peers::{Peer, succession};
use crate::refusal::Handled;
use crate::wire::{self, Contents, Lane, Message};

/// An upload earns a frame for each of these, so a standby that is behind catches up, and one that keeps
/// nothing costs little.
const TURN_BYTES: u64 = DATA_FRAME_BYTES as u64 / 2;

impl Transfer {
    /// A publisher's large object has grown from `before` bytes to `after`.
    pub(super) fn forward_soon(&mut self, cx: &mut Cx, publisher: Peer, before: u64, after: u64) {
        let earned = saturating_usize(after / TURN_BYTES - before / TURN_BYTES);
        let listens = |archive| cx.roster.member(archive).is_some_and(|it| it.address.is_some());
        let dialable = cx.conns.archives().filter(|(_, conn)| listens(conn.peer));
        let standby = || {
            dialable.min_by_key(|(_, conn)| {
                (conn.is_thin, succession(cx.roster, publisher.id, cx.me(), conn.peer))
            })
        };
        if earned > 0
            && !self.is_proposed(publisher.conn)
            && let Some((standby, _)) = standby()
        {
            let turns = &mut self.outbound.entry(standby).or_default().turns;
            turns.extend(std::iter::repeat_n(publisher.conn, earned.min(LANE_BATCHES - turns.len())));
            cx.wake(standby);
        }
    }

    /// Appends forwarded bytes until `out` reaches `limit`. The standby is taken to keep what it is
    /// sent. If it does not, it says so with a `Resume`.
    pub(super) fn transmit_forwards(&mut self, cx: &Cx, standby: Peer, out: &mut Vec<u8>, limit: usize) {
        let Some(outbound) = self.outbound.get_mut(&standby.conn) else { return };
        while out.len() < limit
            && let Some(upload) = outbound.turns.pop_front()
        {
            let staged =
                self.inbound.get(&upload).and_then(|it| it.lanes[Lane::UrgentLarge as usize].as_ref());
            let Some(&Staged { producer, contents, place: Place::Spool(ref spool), .. }) = staged else {
                continue;
            };
            let offset = outbound.hinted(contents, producer);
            match (contents, spool.read(offset, DATA_FRAME_BYTES)) {
                (Contents::Large { id, size }, Ok(bytes)) if !bytes.is_empty() => {
                    let point = ResumePoint { offset: offset + bytes.len() as u64, owner: Some(producer) };
                    outbound.hint(standby, contents, point, cx.now);
                    wire::put_message(out, &Message::Forward { producer, id, size, offset, bytes });
                }
                (_, Err(Error::Cold)) => return outbound.turns.push_front(upload),
                // What cannot be read goes later, with the whole object.
                _ => {}
            }
        }
    }

    pub fn on_forward(
        &mut self,
        cx: &mut Cx,
        sender: Peer,
        producer: MachineId,
        (id, size): (ObjectId, u64),
        offset: u64,
        bytes: &[u8],
    ) -> Handled {
        let end =
            offset.checked_add(bytes.len() as u64).filter(|&end| end <= size && size > LARGE_OBJECT_BYTES);
        let end = end.ok_or(Refusal::Malformed)?;
        let kept = self.keep_forwarded(cx, sender.id, producer, (id, size), offset, bytes).unwrap_or(0);
        if kept != end {
            let contents = Contents::Large { id, size };
            cx.send(sender.conn, &Message::Resume { contents, offset: kept, owner: Some(producer) });
        }
        Ok(())
    }

    /// How much of the object we have now. `None` if there is no room, or somebody else is writing it.
    fn keep_forwarded(
        &mut self,
        cx: &mut Cx,
        sender: MachineId,
        producer: MachineId,
        (id, size): (ObjectId, u64),
        offset: u64,
        bytes: &[u8],
    ) -> Option<u64> {
        let mut spool = cx
            .is_writer(producer)
            .then(|| self.spooler.open(cx.store.writable(WRITES), sender, producer, (id, size)))?
            .ok()?;
        if let Some(news) =
            spool.len().checked_sub(offset).and_then(|held| bytes.get(usize::try_from(held).ok()?..))
        {
            spool.append(news).ok()?;
        }
        let (offset, contents) = (spool.len(), Contents::Large { id, size });
        let place = Place::Spool(spool);
        self.staging.keep(Staged { sender, producer, contents, offset, place, is_inherited: true });
        Some(offset)
    }
}
