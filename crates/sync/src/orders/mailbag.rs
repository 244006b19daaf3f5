//! All the mail that still counts, as an archive or a laptop keeps it.
//!
//! Each piece has a slot, and the greatest for a slot stands. An order is dropped once its gateway has signed that it has
//! ended, or its author is no longer an admin. So mailbags that have had the same mail are alike, in whatever order it came.
//!
//! Of a gateway that is out, what tells of an order's end stays. It may be brought back or replaced, and a laptop from a backup
//! would then give the order again.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_roster::{Role, Roster, Standing};
use blindmesh_seal::MachineId;

use super::{Attachment, Description, Mail, Order, OrderId, Paper, Stage};
use crate::limits::{ALL_ATTACHMENT_BYTES, ATTACHMENTS, MAILBAG_PARTS, ORDER_BYTES_PER_PART};
use crate::statement::prefix;

/// How many of an admin's latest transcripts are kept though nothing names them. Their orders may be on the way.
const SPARE_TRANSCRIPTS: usize = 64;

/// The place of a piece of mail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Slot {
    /// A machine's description.
    Description(MachineId),
    /// An order's transcript.
    Transcript(OrderId),
    /// An order to this gateway.
    Order(MachineId, OrderId),
}

/// A clone shares the mail itself.
#[derive(Clone)]
pub struct Mailbag {
    parts: Vec<Part>,
    /// How many orders have each.
    attachments: BTreeMap<Attachment, usize>,
    /// It grows at each change.
    edition: u64,
}

#[derive(Clone, Default)]
struct Part {
    mail: BTreeMap<Slot, Mail>,
    /// The size of its orders and transcripts. The roster bounds the descriptions.
    order_bytes: usize,
    digest: Option<u64>,
}

/// What came of being handed a piece of mail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    New,
    /// It is here already, or something that outdoes it is.
    Old,
    /// Our roster does not allow it, or there is no room.
    Unfit,
    Forged,
}

impl Slot {
    pub(super) fn of(mail: &Mail) -> Self {
        match mail.paper() {
            Paper::Description(description) => Self::Description(description.machine),
            Paper::Order(order) => Self::Order(order.gateway, order.id),
            Paper::Transcript(transcript) => Self::Transcript(transcript.id),
        }
    }

    fn part(self) -> usize {
        let byte = match self {
            Self::Description(machine) | Self::Order(machine, _) => machine.as_bytes()[0],
            Self::Transcript(id) => id.serial.to_le_bytes()[0],
        };
        usize::from(byte) % MAILBAG_PARTS
    }
}

/// If it is so of some mail, it is of any that outdoes that.
fn is_allowed(roster: &Roster, mail: &Mail) -> bool {
    let is_gateway = |id| roster.machine(id).is_some_and(|it| it.role == Role::Gateway);
    match mail.paper() {
        Paper::Description(it) => {
            roster.member(it.machine).is_some() || is_gateway(it.machine) && it.docket.ended_count() > 0
        }
        Paper::Transcript(it) => roster.is_admin(it.id.author),
        Paper::Order(it) => {
            roster.is_admin(it.id.author)
                && is_gateway(it.gateway)
                && (it.stage == Stage::Cancelled || takes_orders(roster, it.gateway))
        }
    }
}

/// A void gateway may be readmitted.
fn takes_orders(roster: &Roster, gateway: MachineId) -> bool {
    matches!(roster.standing(gateway), Standing::Member | Standing::Void)
}

impl Default for Mailbag {
    fn default() -> Self {
        Self { parts: vec![Part::default(); MAILBAG_PARTS], attachments: BTreeMap::new(), edition: 0 }
    }
}

/// Takes the mail unchecked.
impl FromIterator<Mail> for Mailbag {
    fn from_iter<I: IntoIterator<Item = Mail>>(all: I) -> Self {
        let mut bag = Self::default();
        all.into_iter().for_each(|mail| bag.put(mail));
        bag
    }
}

impl Mailbag {
    /// What stands in a slot.
    pub fn get(&self, slot: Slot) -> Option<&Mail> {
        self.parts[slot.part()].mail.get(&slot)
    }

    /// All of it.
    pub fn iter(&self) -> impl Iterator<Item = &Mail> {
        self.parts.iter().flat_map(|part| part.mail.values())
    }

    /// What a machine last said of itself.
    pub fn description(&self, machine: MachineId) -> Option<&Description> {
        self.get(Slot::Description(machine))?.description()
    }

    /// A gateway's open orders: each admin's together, the earliest first.
    pub fn orders_to(&self, gateway: MachineId) -> impl Iterator<Item = (&Order, &Mail)> {
        let first = Slot::Order(gateway, OrderId { author: MachineId::from_bytes([0; 32]), serial: 0 });
        let from_first = self.parts[first.part()].mail.range(first..);
        from_first.map_while(move |(_, mail)| Some((mail.order().filter(|it| it.gateway == gateway)?, mail)))
    }

    /// The files of the open orders.
    pub fn attachments(&self) -> impl Iterator<Item = Attachment> + '_ {
        self.attachments.keys().copied()
    }

    pub(super) fn edition(&self) -> u64 {
        self.edition
    }

    /// Takes mail if it is news. Only then is `is_genuine` asked.
    pub(super) fn add(&mut self, roster: &Roster, mail: &Mail, is_genuine: impl FnOnce() -> bool) -> Verdict {
        let slot = Slot::of(mail);
        if self.get(slot).is_some_and(|ours| ours.rank() >= mail.rank()) || self.has_ended(slot) {
            return Verdict::Old;
        }
        if !is_allowed(roster, mail) || !self.has_room_for(slot, mail) {
            return Verdict::Unfit;
        }
        if !is_genuine() {
            return Verdict::Forged;
        }
        self.put(mail.clone());
        if let Some(Description { machine, docket, .. }) = mail.description() {
            let ended =
                self.orders_to(*machine).map(|(order, _)| order.id).filter(|&id| docket.has_ended(id));
            for id in Vec::from_iter(ended) {
                self.remove(Slot::Order(*machine, id));
            }
        }
        Verdict::New
    }

    fn has_ended(&self, slot: Slot) -> bool {
        let Slot::Order(gateway, id) = slot else { return false };
        self.description(gateway).is_some_and(|it| it.docket.has_ended(id))
    }

    fn has_room_for(&self, slot: Slot, mail: &Mail) -> bool {
        let others_bytes = self.parts[slot.part()].order_bytes - self.get(slot).map_or(0, order_bytes);
        let has_room_for_file = match attachment_of(mail) {
            Some(new) if !self.attachments.contains_key(&new) => {
                let bytes: u64 = self.attachments().chain([new]).map(|it| it.size).sum();
                self.attachments.len() < ATTACHMENTS && bytes <= ALL_ATTACHMENT_BYTES
            }
            _ => true,
        };
        has_room_for_file && others_bytes + order_bytes(mail) <= ORDER_BYTES_PER_PART
    }

    /// Takes mail unchecked, in the place of any in its slot.
    fn put(&mut self, mail: Mail) {
        let slot = Slot::of(&mail);
        self.remove(slot);
        if let Some(attachment) = attachment_of(&mail) {
            *self.attachments.entry(attachment).or_default() += 1;
        }
        let part = &mut self.parts[slot.part()];
        (part.order_bytes, part.digest) = (part.order_bytes + order_bytes(&mail), None);
        part.mail.insert(slot, mail);
        self.edition += 1;
    }

    fn remove(&mut self, slot: Slot) -> Option<Mail> {
        let part = &mut self.parts[slot.part()];
        let mail = part.mail.remove(&slot)?;
        (part.order_bytes, part.digest) = (part.order_bytes - order_bytes(&mail), None);
        if let Some(attachment) = attachment_of(&mail) {
            let count = self.attachments.remove(&attachment).expect("it was counted as it was put");
            self.attachments.extend((count > 1).then_some((attachment, count - 1)));
        }
        self.edition += 1;
        Some(mail)
    }

    /// Drops what the roster no longer allows, and returns it.
    pub(super) fn drop_lapsed(&mut self, roster: &Roster) -> Vec<Mail> {
        let lapsed = Vec::from_iter(self.iter().filter(|mail| !is_allowed(roster, mail)).map(Slot::of));
        lapsed.into_iter().filter_map(|slot| self.remove(slot)).collect()
    }

    /// Drops the old transcripts whose orders are neither open nor listed by any member.
    pub(super) fn drop_spent_transcripts(&mut self, roster: &Roster) {
        let (mut transcripts, mut named) = (BTreeSet::new(), BTreeSet::new());
        for mail in self.iter() {
            match mail.paper() {
                Paper::Description(it) if roster.member(it.machine).is_none() => {}
                Paper::Order(order) if !takes_orders(roster, order.gateway) => {}
                Paper::Description(it) => named.extend(it.docket.lines().map(|(id, _)| id)),
                Paper::Order(order) => _ = named.insert(order.id),
                Paper::Transcript(transcript) => _ = transcripts.insert(transcript.id),
            }
        }
        for of_one_admin in Vec::from_iter(transcripts).chunk_by(|a, b| a.author == b.author) {
            for id in of_one_admin.iter().rev().skip(SPARE_TRANSCRIPTS).filter(|id| !named.contains(id)) {
                self.remove(Slot::Transcript(*id));
            }
        }
    }

    /// Nothing, if there is no such part.
    pub(super) fn part(&self, number: u8) -> impl Iterator<Item = &Mail> {
        self.parts.get(usize::from(number)).into_iter().flat_map(|part| part.mail.values())
    }

    pub(super) fn part_digests(&mut self) -> Vec<u64> {
        let digest = |Part { mail, digest, .. }: &mut Part| {
            *digest.get_or_insert_with(|| digest_of(mail.values().map(Mail::hash)))
        };
        self.parts.iter_mut().map(digest).collect()
    }

    pub(super) fn digest(&mut self) -> u64 {
        digest_of(self.part_digests().into_iter())
    }
}

fn digest_of(hashes: impl Iterator<Item = u64>) -> u64 {
    prefix(blake3::hash(&Vec::from_iter(hashes.flat_map(u64::to_le_bytes))).as_bytes())
}

fn order_bytes(mail: &Mail) -> usize {
    if mail.description().is_some() { 0 } else { mail.bytes().len() }
}

fn attachment_of(mail: &Mail) -> Option<Attachment> {
    mail.order()?.attachment
}
