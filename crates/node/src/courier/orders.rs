//! Orders in a courier's file: from a laptop or an archive to gateways, and each gateway's description on the way back.

use std::collections::BTreeSet;
use std::time::Duration;

use blindmesh_sync::courier::{Entry, Letter};
use blindmesh_sync::limits::MAIL_PER_MESSAGE;
use blindmesh_sync::orders::{Attachment, Mail, Mailbag, Slot};
use bytes::Bytes;

use super::Courier;
use crate::orders::{Orders, TripId};
use crate::{Error, Result};

/// Every open order and its transcript, and the description of each gateway that has had one. Even an order that is in
/// force goes, since the card may have been wiped. A description comes before its gateway's orders.
pub(super) fn entries_of(bag: &Mailbag, drawer: &[Mail]) -> Vec<Entry> {
    let open = BTreeSet::from_iter(bag.iter().filter_map(Mail::order).map(|it| it.id));
    let transcripts = open.into_iter().filter_map(|id| bag.get(Slot::Transcript(id)));
    let is_for_a_gateway = |mail: &&Mail| {
        mail.order().is_some() || mail.description().is_some_and(|it| it.docket != Default::default())
    };
    let other_cards = drawer.iter().filter(|mail| mail.description().is_some());
    let all = Vec::from_iter(
        transcripts
            .chain(other_cards)
            .chain(bag.iter().filter(is_for_a_gateway))
            .map(|it| it.bytes().clone()),
    );
    all.chunks(MAIL_PER_MESSAGE).map(|some| Entry::Mail(some.to_vec())).collect()
}

impl Courier {
    /// Takes a letter's time, and its author's description for the archives.
    pub(super) fn take_description(&self, letter: &Letter) {
        if let (Orders::Station(station), Some(time)) = (&self.orders, letter.time) {
            station.note_carried_time(time);
        }
        let description = letter.description.as_ref().and_then(|it| Mail::parse(Bytes::copy_from_slice(it)));
        self.driver.with_engine(|engine, now| engine.take_carried_mail(now, description.as_slice()));
    }

    /// Says how many orders are new to this gateway.
    pub(super) async fn take_mail(&self, trip: &TripId, mail: Vec<Bytes>) -> u64 {
        let mut mail = Vec::from_iter(mail.into_iter().filter_map(Mail::parse));
        let Orders::Station(station) = &self.orders else {
            self.driver.with_engine(|engine, now| engine.take_carried_mail(now, &mail));
            return 0;
        };
        let me = self.driver.cx().signer.id();
        mail.retain(|it| it.order().map_or(it.author(), |order| order.gateway) == me);
        if mail.is_empty() { 0 } else { station.hold_carried(trip.clone(), mail).await }
    }

    pub(super) async fn take_pieces(&self, file: Attachment, offset: u64, pieces: Bytes) {
        let are_taken =
            || self.driver.with_engine(|engine, _| engine.take_carried_pieces(file, offset, &pieces));
        self.driver.wait_until(Duration::MAX, are_taken).await;
    }

    /// Waits until what the files had is on the disk and, on a gateway, has been carried out.
    pub(super) async fn finish_orders(&self, trip: TripId) -> Result<()> {
        self.driver
            .wait_until(Duration::MAX, || !self.driver.with_engine(|engine, _| engine.is_spooling()))
            .await;
        match &self.orders {
            Orders::Station(station) => {
                station.end_trip(trip).await.then_some(()).ok_or(Error::OrdersUnstored)
            }
            Orders::Office(office) => {
                office.seal_what_awaits_keys().await;
                Ok(())
            }
        }
    }
}
