//! Keeping a publisher's bodies while their batches cannot follow.
//!
//! A gateway may sign nothing for a round trip after each dial, and for many seconds after a start. A lane holds only one parcel,
//! so a publisher's next offer *parks* the one that is open, and a later offer brings that back as it was.
//! Room for more than a little is granted beforehand, since bodies that had to be dropped would cross the radio twice.

use blindmesh_seal::saturating_usize;

use super::Transfer;
use super::staging::{Place, Staged};
use crate::ConnId;
use crate::cx::Cx;
use crate::limits::{FLIGHTS, FREE_PARKING_BYTES, PARKED_BEGUN, PARKING_BYTES};
use crate::peers::Peer;
use crate::wire::{Contents, Lane, Message};

/// Each publisher gets at most one part in this many of the room that is left, so that late ones get some too.
const PARTS: usize = 16;

/// One connection's parked parcels. A large object needs no place here, since its spool outlasts its lane.
#[derive(Default)]
pub(super) struct Parking {
    granted_bytes: usize,
    pub parcels: Vec<Staged>,
}

impl Parking {
    fn has_room_for(&self, staged: &Staged) -> bool {
        let is_whole = |it: &&Staged| it.offset == it.contents.size();
        let (whole, begun): (Vec<_>, Vec<_>) = self.parcels.iter().chain([staged]).partition(is_whole);
        let whole_bytes: u64 = whole.iter().map(|it| it.contents.size()).sum();
        matches!(staged.contents, Contents::Small { .. })
            && whole_bytes <= FREE_PARKING_BYTES.max(self.granted_bytes as u64)
            && whole.len() <= FLIGHTS
            && begun.len() <= PARKED_BEGUN
    }

    /// A batch has come. If it was the last that had to wait, the room is free for others.
    pub fn on_batch(&mut self) {
        if self.parcels.is_empty() {
            self.granted_bytes = 0;
        }
    }

    pub fn memory_bytes(&self) -> usize {
        let kept = self.parcels.iter().filter(|it| matches!(it.place, Place::Memory(_)));
        kept.map(|it| saturating_usize(it.contents.size())).sum()
    }
}

impl Transfer {
    pub fn on_want_parking(&mut self, cx: &mut Cx, conn: ConnId, wanted_bytes: u64) {
        let taken_bytes: usize = self.inbound.values().map(|it| it.parking.granted_bytes).sum();
        let parking = &mut self.inbound.entry(conn).or_default().parking;
        if parking.granted_bytes == 0 {
            parking.granted_bytes = saturating_usize(wanted_bytes).min((PARKING_BYTES - taken_bytes) / PARTS);
        }
        cx.send(conn, &Message::Parking(parking.granted_bytes as u64));
    }

    /// Parks what is in a lane that has a new offer, if there is room. Says whether the offer has brought a parcel back.
    pub(super) fn swap_with_parked(
        &mut self,
        sender: Peer,
        lane: Lane,
        contents: Contents,
        offset: u64,
    ) -> bool {
        let Some(inbound) = self.inbound.get_mut(&sender.conn) else { return false };
        let is_offered = |it: &mut Staged| (it.contents, it.offset) == (contents, offset);
        let back = inbound.parking.parcels.extract_if(.., is_offered).next().map(|it| Staged { lane, ..it });
        let is_back = back.is_some();
        match std::mem::replace(&mut inbound.lanes[lane as usize], back) {
            Some(open) if !sender.is_archive() && inbound.parking.has_room_for(&open) => {
                inbound.parking.parcels.push(open)
            }
            Some(open) => self.staging.keep(open),
            None => {}
        }
        is_back
    }
}
