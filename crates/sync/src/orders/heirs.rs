//! A gateway that replaces another takes over its open orders for settings.
//!
//! Only its author can sign an order, so each laptop hands down its own. It keeps its id, and so its rank and its end.
//! Files are not handed down: a laptop may never have heard that one was delivered, and then replaced by a later one.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_seal::MachineId;

use super::drawer::Drawer;
use super::{Mail, Mailbag, Order, OrderId, Paper, Slot, Stage};
use crate::cx::Cx;

/// Whether it is an order of this laptop's that could be handed down.
pub(super) fn is_heritable(cx: &Cx, order: &Order) -> bool {
    order.id.author == cx.me() && order.attachment.is_none() && order.stage != Stage::Cancelled
}

/// What this laptop owes to new gateways, given its orders to those that are out. It is sealed once their keys are known.
pub(super) fn owed(cx: &Cx, bag: &Mailbag, lapsed: &[Mail], drawer: &Drawer) -> Vec<Mail> {
    let mut heirs = BTreeMap::<MachineId, BTreeSet<OrderId>>::new();
    for order in lapsed.iter().filter_map(Mail::order).filter(|it| is_heritable(cx, it)) {
        let last = cx.roster.station_mates(order.gateway).pop().map(|it| it.id);
        if let Some(heir) = last.filter(|&it| cx.roster.member(it).is_some() && cx.roster.is_admin(cx.me())) {
            heirs.entry(heir).or_default().insert(order.id);
        }
    }
    let mut mail = Vec::new();
    for (gateway, mut ids) in heirs {
        let mates = cx.roster.station_mates(gateway);
        let has_ended_at = |mate, id| {
            let order = bag.get(Slot::Order(mate, id)).and_then(Mail::order);
            order.is_some_and(|it| it.stage == Stage::Cancelled)
                || bag.description(mate).is_some_and(|it| it.docket.has_ended(id))
        };
        ids.retain(|&id| {
            bag.get(Slot::Order(gateway, id)).is_none() && !mates.iter().any(|it| has_ended_at(it.id, id))
        });
        let given = bag.orders_to(gateway).map(|it| it.0.id).filter(|it| it.author == cx.me());
        let mut serials = BTreeSet::from_iter(given.map(|it| it.serial));
        for id in ids {
            let slot = Slot::Transcript(id);
            let Some(transcript) = bag.get(slot).or_else(|| drawer.get(slot)) else { continue };
            let prev = serials.range(..id.serial).next_back().copied();
            let order = Order { id, gateway, stage: Stage::Unsealed, prev, attachment: None };
            mail.extend([transcript.clone(), Mail::sign(cx.signer, Paper::Order(order))]);
            serials.insert(id.serial);
        }
    }
    mail
}
