//! Where an archive hands gateways their orders. A gateway's description says which it has had, so one that lacks none
//! is sent nothing.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_seal::MachineId;

use super::attachments::Attachments;
use super::exchange::{send, send_mail};
use super::{Attachment, Mail, Mailbag, Slot};
use crate::ConnId;
use crate::cx::Cx;
use crate::limits::ORDERS_AT_ONCE;
use crate::peers::Peer;
use crate::wire::{Message, Post};

#[derive(Default)]
pub(super) struct Counter {
    customers: BTreeMap<ConnId, Customer>,
}

struct Customer {
    /// What it has said on this connection. A clone on another may say something else.
    description: Mail,
    /// The hashes of the orders that it has been sent, and still lacks by that description.
    sent: BTreeSet<u64>,
    offered: BTreeSet<Attachment>,
}

impl Counter {
    pub fn on_described(
        &mut self,
        cx: &mut Cx,
        bag: &Mailbag,
        files: &Attachments,
        gateway: Peer,
        short_hash: u32,
    ) {
        match bag.get(Slot::Description(gateway.id)).filter(|ours| ours.short_hash() == short_hash) {
            Some(ours) => self.on_description(cx, bag, files, gateway.conn, ours),
            None => {
                self.forget(gateway.conn);
                send(cx, gateway.conn, Post::WantDescription)
            }
        }
    }

    pub fn on_description(
        &mut self,
        cx: &mut Cx,
        bag: &Mailbag,
        files: &Attachments,
        conn: ConnId,
        description: &Mail,
    ) {
        let (sent, offered) =
            self.customers.remove(&conn).map(|it| (it.sent, it.offered)).unwrap_or_default();
        let mut customer = Customer { description: description.clone(), sent, offered };
        customer.serve(cx, bag, files, conn);
        self.customers.insert(conn, customer);
    }

    /// There may be something new for this gateway.
    pub fn serve(&mut self, cx: &mut Cx, bag: &Mailbag, files: &Attachments, gateway: MachineId) {
        for (conn, _) in cx.conns.of_peer(gateway) {
            self.customers.entry(conn).and_modify(|customer| customer.serve(cx, bag, files, conn));
        }
    }

    pub fn serve_all(&mut self, cx: &mut Cx, bag: &Mailbag, files: &Attachments) {
        self.customers.iter_mut().for_each(|(&conn, customer)| customer.serve(cx, bag, files, conn));
    }

    /// We could not serve a file after all. Its gateways are told again once we can.
    pub fn withdraw_offers(&mut self, file: Attachment) {
        self.customers.values_mut().for_each(|customer| _ = customer.offered.remove(&file));
    }

    /// What a gateway has said of itself on this connection, unless it has to be reminded.
    pub fn description_on(&self, conn: ConnId) -> Option<&Mail> {
        self.customers.get(&conn).map(|customer| &customer.description)
    }

    pub fn forget(&mut self, conn: ConnId) {
        self.customers.remove(&conn);
    }
}

impl Customer {
    fn serve(&mut self, cx: &mut Cx, bag: &Mailbag, files: &Attachments, conn: ConnId) {
        let Some(description) = self.description.description() else { return };
        let (gateway, docket) = (description.machine, &description.docket);
        let (mut underway, mut unsent) = (BTreeMap::new(), Vec::new());
        for (order, mail) in bag.orders_to(gateway).filter(|(order, _)| docket.lacks(order)) {
            let is_next = docket.missing_before(order).is_none_or(|prev| underway.contains_key(&prev));
            if is_next && underway.len() < ORDERS_AT_ONCE {
                underway.insert(order.id, mail.hash());
                unsent.extend((!self.sent.contains(&mail.hash())).then_some(mail));
            }
        }
        self.sent = underway.into_values().collect();
        if !unsent.is_empty() {
            tell_time(cx, conn);
            send_mail(cx, &[conn], unsent);
        }

        let attachments = bag.orders_to(gateway).filter_map(|(order, _)| order.attachment);
        let at_hand = BTreeSet::from_iter(attachments.filter(|&file| files.is_whole(file)));
        Attachments::offer(cx, &[conn], at_hand.difference(&self.offered).copied());
        self.offered = at_hand;
    }
}

/// An order may be for a while only, and the gateway may have no clock.
pub(super) fn tell_time(cx: &mut Cx, conn: ConnId) {
    if let Some(time) = (cx.config.clock)() {
        cx.send(conn, &Message::Time(time));
    }
}
