//! What one machine keeps of the mail that its mailbag drops, because that would lose a fact. It is not compared with others'.
//!
//! - A description that is outdone by one which lacks some of its ends. Two cards of one gateway have signed those, and the
//!   second would carry the first one's orders out again.
//! - An order of this laptop's that a docket takes for ended, though none has said how. `orders` has to tell of it, so its
//!   transcript stays too.
//! - The transcript of an order that this laptop may have to hand down to a new gateway.

use std::collections::{BTreeMap, BTreeSet};

use super::mailbag::Verdict;
use super::{Mail, Mailbag, Order, Outcome, Slot, Stage};
use crate::cx::Cx;

/// Beyond so much mail, each order that is put in pushes another out. The roster bounds the descriptions.
const MOST_MAIL: usize = 50_000;

#[derive(Default)]
pub(super) struct Drawer {
    mail: BTreeMap<Slot, Mail>,
    /// It grows at each change.
    edition: u64,
}

impl FromIterator<Mail> for Drawer {
    fn from_iter<I: IntoIterator<Item = Mail>>(all: I) -> Self {
        Self { mail: all.into_iter().map(|mail| (Slot::of(&mail), mail)).collect(), edition: 0 }
    }
}

impl Drawer {
    pub fn iter(&self) -> impl Iterator<Item = &Mail> {
        self.mail.values()
    }

    pub fn get(&self, slot: Slot) -> Option<&Mail> {
        self.mail.get(&slot)
    }

    pub fn edition(&self) -> u64 {
        self.edition
    }

    /// What a gateway that describes itself so has to be shown, before it may take any order.
    pub fn reminder_for<'a>(&'a self, cx: &Cx, bag: &'a Mailbag, description: &Mail) -> Option<&'a Mail> {
        let slot = Slot::of(description);
        let mut known = bag.get(slot).into_iter().chain(self.mail.get(&slot));
        known.find(|it| it.is_reminder_for(description, |id| cx.roster.is_admin(id)))
    }

    /// Hands the mailbag what another machine has sent, and keeps what must not be lost by that.
    pub fn add_to(&mut self, cx: &Cx, bag: &mut Mailbag, mail: &Mail) -> Verdict {
        let is_genuine = || mail.is_signed(cx.roster.mesh());
        let slot @ Slot::Description(gateway) = Slot::of(mail) else {
            return bag.add(cx.roster, mail, is_genuine);
        };
        let earlier = bag.get(slot).cloned();
        let was_applied = |order: &Order| {
            matches!(
                bag.description(gateway).and_then(|it| it.docket.outcome(order.id)),
                Some(Outcome::InForce(_))
            )
        };
        let awaited =
            bag.orders_to(gateway).filter(|(order, _)| order.id.author == cx.me() && !was_applied(order));
        let awaited = Vec::from_iter(awaited.map(|(_, mail)| mail.clone()));

        let verdict = bag.add(cx.roster, mail, is_genuine);
        awaited.iter().for_each(|order| self.account_for(bag, order));
        let knows_more =
            |this: &Mail, other: &Mail| this.has_ends_unknown_to(other, |id| cx.roster.is_admin(id));
        let (winner, loser) = match (verdict, &earlier) {
            (Verdict::New, Some(earlier)) => (mail, earlier),
            (Verdict::Old, Some(earlier)) => (earlier, mail),
            _ => return verdict,
        };
        if self.mail.get(&slot).is_some_and(|kept| !knows_more(kept, winner)) {
            self.remove(slot);
        }
        let is_better =
            self.mail.get(&slot).is_none_or(|kept| knows_more(loser, kept) && !knows_more(kept, loser));
        if is_better && knows_more(loser, winner) && loser.is_signed(cx.roster.mesh()) {
            self.put(loser);
        }
        verdict
    }

    /// Keeps an order of our own if it has ended without a word. Its cancellation takes it out again.
    pub fn account_for(&mut self, bag: &Mailbag, mail: &Mail) {
        let Some(order) = mail.order() else { return };
        let Some(docket) = bag.description(order.gateway).map(|it| &it.docket) else { return };
        if order.stage == Stage::Cancelled {
            self.remove(Slot::of(mail));
        } else if docket.has_ended(order.id) && docket.outcome(order.id).is_none() {
            if self.mail.len() >= MOST_MAIL {
                self.mail.pop_last();
            }
            bag.get(Slot::Transcript(order.id)).into_iter().chain([mail]).for_each(|it| self.put(it));
        }
    }

    /// Drops what is about machines that are out, and the transcripts that no order needs. Call it before the mailbag
    /// drops those of the `lapsed` orders.
    pub fn sweep(&mut self, cx: &Cx, bag: &Mailbag, lapsed: &[Mail]) {
        let heritable = lapsed.iter().filter_map(Mail::order).filter(|it| super::heirs::is_heritable(cx, it));
        let mut named = BTreeSet::from_iter(heritable.map(|order| order.id));
        for slot in named.iter().map(|&id| Slot::Transcript(id)) {
            bag.get(slot).filter(|_| self.get(slot).is_none()).inspect(|it| self.put(it));
        }
        named.extend(self.iter().filter_map(Mail::order).map(|order| order.id));
        self.mail.retain(|slot, _| match *slot {
            Slot::Description(gateway) | Slot::Order(gateway, _) => cx.roster.member(gateway).is_some(),
            Slot::Transcript(id) => named.contains(&id),
        });
    }

    fn put(&mut self, mail: &Mail) {
        self.mail.insert(Slot::of(mail), mail.clone());
        self.edition += 1;
    }

    fn remove(&mut self, slot: Slot) {
        self.edition += u64::from(self.mail.remove(&slot).is_some());
    }
}
