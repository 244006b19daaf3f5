//! Passing an upload on while it is still arriving.
//!
//! A batch takes seconds on a radio, and a large object minutes. All of it would be sent again if the archive failed
//! meanwhile. So the bytes also go, unchecked, to the *standbys*: the archives that the gateway would try next. To a
//! standby they are an upload that was cut, which the gateway, or the relay of the whole batch, resumes.

use std::time::Duration;

use blindmesh_seal::{MachineId, ObjectId, saturating_usize};
use blindmesh_store::Error;
use bytes::Bytes;

use super::WRITES;
use super::spooler::bytes_by_archive;
use super::staging::{Place, Staged};
use super::{ResumePoint, Transfer};
use crate::cx::Cx;
use crate::limits::{DATA_FRAME_BYTES, LANE_BATCHES, STANDBYS};
use crate::peers::{Peer, standbys};
use crate::refusal::Handled;
use crate::statement::key_prefix;
use crate::wire::{self, Contents, Forward, Lane, Message};
use crate::{ConnId, Refusal};

/// Small objects that arrive sooner than this are cheap to send again, and are not forwarded.
const SLOW_UPLOAD: Duration = Duration::from_millis(500);

/// The most that one `Forward` holds. An upload earns one for each half of that, so a standby that is behind
/// catches up, and one that keeps nothing costs little.
fn frame_bytes(contents: Contents) -> usize {
    match contents {
        Contents::Small { .. } => DATA_FRAME_BYTES / 4,
        Contents::Large { .. } => DATA_FRAME_BYTES,
    }
}

impl Transfer {
    /// While our line is full, partners are chosen by their lines, and what had been forwarded would be wasted.
    pub fn set_crowded(&mut self, is_crowded: bool) {
        self.is_crowded = is_crowded;
        if is_crowded {
            self.outbound.values_mut().for_each(|outbound| outbound.turns.clear());
        }
    }

    /// A gateway has connected to the archive whose key starts with these bytes, and will go on there if we stop.
    pub fn on_standby(&mut self, gateway: ConnId, archive: u32) {
        self.inbound.entry(gateway).or_default().standby = Some(archive);
    }

    /// The standbys that we would choose, of which the last gives way to the one that the gateway has chosen.
    fn standbys_of(&self, cx: &Cx, publisher: Peer) -> Vec<ConnId> {
        let mut standbys = standbys(cx, publisher.id);
        if let Some(named) = self.inbound.get(&publisher.conn).and_then(|inbound| inbound.standby)
            && let Some((chosen, _)) = cx
                .conns
                .archives()
                .find(|(_, open)| key_prefix(open.peer) == named && !open.is_being_checked())
            && !standbys.contains(&chosen)
        {
            standbys.truncate(STANDBYS - 1);
            standbys.push(chosen);
        }
        standbys
    }

    /// A publisher's upload has grown by this many bytes.
    pub(super) fn forward_soon(&mut self, cx: &mut Cx, publisher: Peer, lane: Lane, bytes: u64) {
        let Some(staged) = self.staged(publisher.conn, lane) else { return };
        let turn_bytes = frame_bytes(staged.contents) as u64 / 2;
        let earned = saturating_usize(staged.offset / turn_bytes - (staged.offset - bytes) / turn_bytes);
        let is_worth_it = match staged.contents {
            Contents::Small { .. } => cx.now >= staged.offered_at + SLOW_UPLOAD,
            Contents::Large { id, .. } => !self.is_proposed(id),
        };
        if earned == 0 || !is_worth_it || self.is_crowded {
            return;
        }
        for standby in self.standbys_of(cx, publisher) {
            if cx.conns.get(standby).is_some_and(|open| open.is_crowded) {
                continue;
            }
            let turns = &mut self.outbound.entry(standby).or_default().turns;
            turns.extend(std::iter::repeat_n((publisher.conn, lane), earned.min(LANE_BATCHES - turns.len())));
            cx.wake(standby);
        }
    }

    /// Appends forwarded bytes until `out` reaches `limit`. The standby is taken to keep what it is
    /// sent. If it does not, it says so with a `Resume`.
    pub(super) fn transmit_forwards(&mut self, cx: &Cx, standby: Peer, out: &mut Vec<u8>, limit: usize) {
        let Some(outbound) = self.outbound.get_mut(&standby.conn) else { return };
        while out.len() < limit
            && let Some((upload, lane)) = outbound.turns.pop_front()
        {
            let staged = self.inbound.get(&upload).and_then(|it| it.lanes[lane as usize].as_ref());
            let Some(&Staged { producer, contents, ref place, .. }) = staged else { continue };
            let offset = outbound.hinted(contents, producer);
            match place.read(offset, frame_bytes(contents)) {
                Ok(bytes) if !bytes.is_empty() => {
                    let point = ResumePoint { offset: offset + bytes.len() as u64, owner: Some(producer) };
                    outbound.hint(standby, contents, point, cx.now);
                    wire::put_message(
                        out,
                        &Message::Forward(Forward { producer, lane, contents, offset, bytes }),
                    );
                }
                Err(Error::Cold) => return outbound.turns.push_front((upload, lane)),
                // What cannot be read goes later, with the whole batch.
                _ => {}
            }
        }
    }

    pub fn on_forward(&mut self, cx: &mut Cx, sender: Peer, forward: Forward) -> Handled {
        let Forward { producer, contents, offset, ref bytes, .. } = forward;
        let end = offset.checked_add(bytes.len() as u64).filter(|&end| end <= contents.size());
        let end = end.filter(|_| contents.is_well_formed()).ok_or(Refusal::Malformed)?;
        let kept = match contents {
            _ if !cx.is_writer(producer) => None,
            Contents::Small { .. } => self.take_small_forward(cx, &forward),
            Contents::Large { id, size } => self.spool_forwarded(cx, sender.id, (id, size), &forward),
        };
        let offset = kept.unwrap_or(0);
        if offset != end {
            cx.send(sender.conn, &Message::Resume { contents, offset, owner: Some(producer) });
        }
        Ok(())
    }

    /// How much of the object we have now. `None` if there is no room, or somebody else is writing it.
    fn spool_forwarded(
        &mut self,
        cx: &mut Cx,
        sender: MachineId,
        object: (ObjectId, u64),
        forward: &Forward,
    ) -> Option<u64> {
        let their_bytes = bytes_by_archive(cx).get(&sender).copied().unwrap_or(0);
        if self.spooler.is_spoiled(object.0)
            || !cx.store.has_room_for(their_bytes + forward.bytes.len() as u64)
        {
            return None;
        }
        let mut spool =
            self.spooler.open(cx.store.writable(WRITES), sender, forward.producer, object, 0).ok()?;
        if spool.is_empty() {
            self.staging.forget_discarded(&cx.store);
        }
        spool.append(beyond(spool.len(), forward.offset, &forward.bytes)).ok()?;
        self.staging.keep_spool(forward.producer, object.0, &spool);
        Some(spool.len())
    }
}

/// The part of `bytes`, which belong at `offset`, that follows on from the first `held`. It is empty if there is a gap.
pub(super) fn beyond(held: u64, offset: u64, bytes: &[u8]) -> &[u8] {
    let overlap = held.checked_sub(offset).and_then(|overlap| usize::try_from(overlap).ok());
    overlap.and_then(|overlap| bytes.get(overlap..)).unwrap_or_default()
}

impl Place {
    fn read(&self, offset: u64, max_bytes: usize) -> Result<Bytes, Error> {
        match self {
            Self::Memory(buffer) => {
                let rest = beyond(offset, 0, &buffer.bytes);
                Ok(Bytes::copy_from_slice(&rest[..rest.len().min(max_bytes)]))
            }
            Self::Spool(spool) => spool.read(offset, max_bytes),
            Self::Nowhere | Self::WithoutStart => Ok(Bytes::new()),
        }
    }
}
