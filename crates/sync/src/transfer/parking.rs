//! Keeping a publisher's bodies while their batches cannot follow.
//!
//! After a start, a gateway may sign nothing for several seconds, and a lane holds only one parcel. So it asks for room to
//! *park* parcels. Its next offer then moves the open parcel out of the lane, and a later offer brings that back as it was.
//! The room is granted beforehand, since bodies that had to be dropped would cross the radio twice.

use blindmesh_seal::saturating_usize;

use super::Transfer;
use super::staging::{Place, Staged};
use crate::ConnId;
use crate::cx::Cx;
use crate::limits::{FLIGHTS, PARKING_BYTES};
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
        let bytes: u64 = self.parcels.iter().chain([staged]).map(|it| it.contents.size()).sum();
        let is_small = matches!(staged.contents, Contents::Small { .. });
        is_small && self.parcels.len() < FLIGHTS && (1..=self.granted_bytes as u64).contains(&bytes)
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
        conn: ConnId,
        lane: Lane,
        contents: Contents,
        offset: u64,
    ) -> bool {
        let Some(inbound) = self.inbound.get_mut(&conn) else { return false };
        let is_offered = |it: &mut Staged| (it.contents, it.offset) == (contents, offset);
        let back = inbound.parking.parcels.extract_if(.., is_offered).next().map(|it| Staged { lane, ..it });
        let is_back = back.is_some();
        match std::mem::replace(&mut inbound.lanes[lane as usize], back) {
            Some(open) if inbound.parking.has_room_for(&open) => inbound.parking.parcels.push(open),
            Some(open) => self.staging.keep(open),
            None => {}
        }
        is_back
    }
}
