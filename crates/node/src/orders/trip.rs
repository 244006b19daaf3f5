//! What the files of one `import` have for this gateway. None of it is carried out until the last has been read, since any
//! may have a removal, a cancellation or a reminder that the others lack.

use std::collections::BTreeMap;

use blindmesh_sync::limits::ORDER_BYTES_PER_PART;
use blindmesh_sync::orders::{Attachment, Mail, OrderId, Stage};

use super::standing::{Addressee, Standing};

#[derive(Default)]
pub(super) struct Trip {
    reminders: Vec<Mail>,
    /// So each admin's are in the order in which they were given.
    orders: BTreeMap<OrderId, Mail>,
    bytes: usize,
    /// The files that are worth spooling meanwhile: those of the orders that would be open if the trip ended here, or had earlier.
    attachments: Vec<Attachment>,
    /// How many orders would be new.
    new_orders: u64,
}

impl Trip {
    /// Keeps what is genuine, and says how many more orders are new with it.
    pub fn add(&mut self, standing: &Standing, to: &Addressee, mail: Vec<Mail>) -> u64 {
        for mail in mail.into_iter().filter(|it| it.is_signed(to.roster.mesh())) {
            self.keep(standing, to, mail);
        }
        let mut rehearsal = standing.clone();
        self.reminders
            .iter()
            .filter_map(Mail::description)
            .for_each(|it| rehearsal.remind(&it.docket, it.deliveries.as_ref()));
        rehearsal.weed(to.roster, |_| false);
        let new_orders = self.orders.values().filter(|it| rehearsal.take(to, it)).count() as u64;
        self.attachments.extend(rehearsal.attachments());
        self.attachments.sort();
        self.attachments.dedup();
        new_orders.saturating_sub(std::mem::replace(&mut self.new_orders, new_orders))
    }

    fn keep(&mut self, standing: &Standing, to: &Addressee, mail: Mail) {
        let is_admin = |id| to.roster.is_admin(id);
        let Some(order) = mail.order() else {
            if mail.description().is_some_and(|it| it.machine == to.id)
                && self.reminders.iter().all(|kept| mail.is_reminder_for(kept, is_admin))
            {
                self.reminders.retain(|kept| kept.is_reminder_for(&mail, is_admin));
                self.reminders.push(mail);
            }
            return;
        };
        let is_wanted = if self.orders.contains_key(&order.id) {
            order.stage == Stage::Cancelled
        } else {
            // No mailbag has more for one gateway. Beyond that, orders wait for the next import.
            is_admin(order.id.author) && standing.docket().lacks(order) && self.bytes < ORDER_BYTES_PER_PART
        };
        if is_wanted {
            self.bytes += mail.bytes().len();
            self.orders.insert(order.id, mail);
        }
    }

    pub fn attachments(&self) -> &[Attachment] {
        &self.attachments
    }

    pub fn into_mail(self) -> Vec<Mail> {
        self.reminders.into_iter().chain(self.orders.into_values()).collect()
    }
}
