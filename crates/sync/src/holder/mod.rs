//! An archive as the holder of first copies: getting a batch three receipts, and signing its own.
//!
//! - `frontier` shows a publisher what its disk has forgotten.
//! - `visits` faces the publisher: it welcomes it, and lets it know that we are still here.
//! - `relay` follows each batch until it has three receipts, and `partners` asks the other archives. `late` gives up on them,
//!   and `laggards` on connections that crawl.
//! - `placement` chooses those, by the `bookings` of their lines. One may be asked to `collect` the batch from the other.
//! - `crowding` slows or moves gateways that bring more than our line passes on, and `admission` has them wait.
//! - `spreading` sends further copies that should not wait for the end of a storm.
//! - `receipts` signs ours, once the batch is durable, and `reread` checks first what we held already.
//!   If the batch has deltas, `bases` reads back what they rest on.
//! - `lookout` tells a gateway when the other of its two archives falls silent.
//! - `stamps` remembers when, for cut-offs, and `arrivals` does for readers.

mod admission;
mod arrivals;
mod bases;
mod bookings;
mod collect;
mod crowding;
mod frontier;
mod gathering;
mod laggards;
mod late;
mod lookout;
mod partners;
mod placement;
mod receipts;
mod relay;
mod reread;
mod spreading;
mod stamps;
#[cfg(test)]
mod tests;
mod visits;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

pub(crate) use bases::on_seek_base;
use blindmesh_seal::{BatchId, MachineId};
use bookings::Bookings;
use collect::Collections;
use crowding::Crowding;
pub(crate) use frontier::{HAS_ROOM, Known};
pub use frontier::{last_batches, proofs_of};
pub(crate) use gathering::Challenge;
use late::UsualWaits;
pub(crate) use partners::PartnerReceipt;
pub(crate) use receipts::Signed;
use receipts::Unsigned;
use relay::{Partner, Relay};
pub(crate) use reread::RereadOutcome;
use reread::Rereads;
use stamps::Stamps;
use visits::Visits;

use crate::cx::Cx;
use crate::follower::{Claims, Load};
use crate::line::Uplink;
use crate::speeds::Speeds;
use crate::transfer::{Stored, Transfer};
use crate::wire::Booked;
use crate::{ConnId, Now};

#[derive(Default)]
pub(crate) struct Holder {
    relays: BTreeMap<BatchId, Relay>,
    /// The pushes that were waiting for our line when we last looked, and whose partners did not claim them.
    needed_pushes: BTreeSet<(ConnId, BatchId)>,
    usual_waits: UsualWaits,
    /// When we next look for late partners.
    next_look: Now,
    bases: bases::Bases,
    bookings: Bookings,
    collections: Collections,
    crowding: Crowding,
    /// The archive that last sent each gateway here. Its have-list may be seconds behind.
    senders: BTreeMap<MachineId, MachineId>,
    visits: Visits,
    unsigned: Unsigned,
    rereads: Rereads,
    spreading: spreading::Spreading,
    stamps: Stamps,
    lookout: lookout::Lookout,
    pub arrivals: arrivals::Arrivals,
    /// Whether the other archives have yet to be told that one which is refilling has consulted us.
    is_consulted: bool,
    /// What our receipts give as their [life](crate::Receipt::life).
    life: Option<u32>,
}

/// What the holder reads of the other parts.
#[derive(Clone, Copy)]
pub(crate) struct View<'a> {
    pub claims: &'a Claims,
    pub transfer: &'a Transfer,
    /// For how long the disk has been at the present commit.
    pub committing_for: Duration,
    pub uplink: &'a Uplink,
    pub load: &'a Load,
    pub speeds: &'a Speeds,
}

/// Who wants our receipt for a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Asker {
    OurRelay,
    Partner(ConnId),
}

impl Holder {
    /// A first copy has been written: a publisher's is relayed, and a partner's is signed for.
    pub fn on_stored(
        &mut self,
        cx: &mut Cx,
        view: View,
        Stored { sender, batch, outline, bases, .. }: Stored,
    ) {
        self.end_collection(cx, batch, &bases);
        if sender.is_archive() {
            self.sign_for(cx, batch, &bases, Asker::Partner(sender.conn));
            // It may be what a relay of ours has pulled.
            self.advance(cx, view, batch.id);
        } else {
            self.start_relay(cx, view, Some(sender.conn), batch, outline, bases);
        }
    }

    pub fn on_booked(&mut self, now: Now, conn: ConnId, booked: Booked) {
        self.bookings.on_booked(now, conn, booked);
    }

    pub fn on_moving(&mut self, cx: &Cx, conn: ConnId, gateway: MachineId) {
        if let Some(open) = cx.conns.get(conn).filter(|_| cx.is_writer(gateway)) {
            self.senders.insert(gateway, open.peer);
        }
    }

    /// Says whether first copies are keeping archives from fetching further ones, as they are keeping us.
    pub fn set_upload_arriving(&mut self, is_arriving: bool) {
        self.spreading.is_upload_arriving = is_arriving;
    }

    /// Whether a batch is on its way to three receipts.
    pub fn is_relaying(&self, batch: BatchId) -> bool {
        self.relays.contains_key(&batch)
    }

    /// Whether our visitors bring more than our line passes on.
    pub fn is_crowded(&self, now: Now) -> bool {
        self.bookings.is_crowded(now)
    }

    pub fn is_partner_crowded(&self, conn: ConnId, now: Now) -> bool {
        self.bookings.is_crowded_at(conn, now)
    }

    pub fn on_closed(&mut self, cx: &mut Cx, view: View, conn: ConnId) {
        self.visits.forget(conn);
        self.bookings.forget(conn);
        if let Some(to) = self.crowding.forget(conn) {
            let left = self.relays.values().filter(|relay| relay.publisher == Some(conn));
            left.for_each(|relay| relay.hand_over(cx, view, to));
        }
        self.drop_failed_collections(cx);
        self.relays.retain(|_, relay| relay.publisher != Some(conn));
        for id in self.relays.keys().copied().collect::<Vec<_>>() {
            let partner = self.relays.get_mut(&id).and_then(|relay| relay.partners.remove(&conn));
            if partner.is_some_and(Partner::is_pending) {
                self.advance(cx, view, id);
            }
        }
    }

    pub fn housekeeping(&mut self, cx: &mut Cx, view: View) {
        self.tell_if_consulted(cx);
        let uploads = self.visits.uploads(cx, view, |gateway| self.senders.contains_key(&gateway));
        self.bookings.keep_house(cx, view, &uploads);
        self.crowding.keep_house(cx, view, &mut self.bookings, uploads);
        self.drop_failed_collections(cx);
        self.bases.forget_old(cx.now);
        self.withdraw_overtaken_pushes(cx, view);
        self.route_around_laggards(cx, view);
        self.tend_relays(cx, view);
        self.tend_visitors(cx, view);
        self.save_stamps_if_due(cx);
    }
}
