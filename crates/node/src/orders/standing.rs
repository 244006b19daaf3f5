//! The orders that a gateway has, and what they amount to. There is no disk, link or clock here.
//!
//! What is in force follows from the open orders, the roster and the time, and never from the order of arrival. An order
//! that another admin has overridden stays open, since it is in force again if that admin is removed.

use blindmesh_roster::Roster;
use blindmesh_seal::{MachineId, OrderKey};
use blindmesh_sync::orders::{Attachment, Docket, Mail, Order, OrderId, Outcome, Reason, Stage};
use blindmesh_unseal::OrderSecret;
use minicbor::{Decode, Encode};

use super::instruction::{Instruction, Rank, SentFile, Task};
use super::setting::{DIAGNOSIS, Value};
use super::traces::{Deliveries, Traces, tag};
use super::{MAX_FILE_BYTES, SETTING_NAMES, check_file_name};

/// The most open orders that a gateway keeps for settings, and again for files.
pub const MOST_OPEN_OF_A_KIND: usize = 32;
/// For how many names a gateway knows which order delivered the file.
const REMEMBERED_NAMES: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub(super) struct Standing {
    #[n(0)] docket: Docket,
    /// By their ids.
    #[n(1)] open: Vec<OpenOrder>,
    /// The latest files that were delivered. An order of lower rank must not overwrite them.
    #[n(2)] delivered: Vec<(Rank, String)>,
    /// The same two, of admins who are out. They count again if a restatement brings those back, as they
    /// still do at a gateway that never heard of the removal.
    #[cbor(n(3), default)] lapsed: Vec<OpenOrder>,
    #[cbor(n(4), default)] lapsed_delivered: Vec<(Rank, String)>,
    /// Of every delivery that neither list has.
    #[cbor(n(5), default)] traces: Traces,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub(super) struct OpenOrder {
    #[n(0)] pub id: OrderId,
    #[n(1)] pub instruction: Instruction,
    #[n(2)] pub attachment: Option<Attachment>,
    /// When it came, in seconds since 1970.
    #[n(3)] pub taken_at_s: Option<u64>,
    /// For how long the gateway has run with it at least, if it is for a while.
    #[n(4)] pub ran_ms: Option<u64>,
    /// The archive on whose word alone its time is up. It sets nothing meanwhile, but another can overrule that one.
    #[n(5)] pub suspended_by: Option<MachineId>,
    /// The archive on whose word alone it came before it was given.
    #[n(6)] pub backdated_by: Option<MachineId>,
}

/// Who takes an order, and under which roster.
pub(super) struct Addressee<'a> {
    pub id: MachineId,
    pub secret: &'a OrderSecret,
    pub roster: &'a Roster,
    /// By its own clock or a courier's, in seconds since 1970.
    pub now_s: u64,
    /// The last archive to tell the time, and that time.
    pub told_s: Option<(MachineId, u64)>,
    /// Says whether the inbox can take files of these sizes.
    pub check_inbox: &'a dyn Fn(&[u64]) -> Result<(), Reason>,
}

impl OpenOrder {
    fn rank(&self) -> Rank {
        (self.instruction.precedence, self.id.serial, self.id.author)
    }

    pub fn file(&self) -> Option<(&SentFile, Attachment)> {
        self.instruction.file().zip(self.attachment)
    }
}

impl Standing {
    pub fn docket(&self) -> &Docket {
        &self.docket
    }

    pub fn open(&self) -> &[OpenOrder] {
        &self.open
    }

    /// Whether an order has neither ended nor lapsed.
    pub fn is_open(&self, id: OrderId) -> bool {
        self.open.iter().any(|it| it.id == id)
    }

    /// Takes an order, and says whether it was genuine and new. Any other leaves no trace.
    pub fn take(&mut self, to: &Addressee, mail: &Mail) -> bool {
        let Some(order) = mail.order() else { return false };
        let is_ours = order.gateway == to.id && to.roster.is_admin(order.id.author);
        let is_next = self.docket.lacks(order) && self.docket.missing_before(order).is_none();
        if !is_ours || !is_next || !mail.is_signed(to.roster.mesh()) {
            return false;
        }
        let Stage::Sealed(sealed) = &order.stage else {
            self.end(order.id, Outcome::Cancelled);
            return true;
        };
        let opened = to.secret.open(sealed, &order.id.context_for(to.roster.mesh(), to.id)).ok();
        let instruction = opened.and_then(|bytes| minicbor::decode(&bytes).ok()).ok_or(Reason::Unreadable);
        match instruction.and_then(|instruction| self.with(to, order, instruction)) {
            Ok(next) => *self = next,
            Err(reason) => self.end(order.id, Outcome::Refused(reason)),
        }
        true
    }

    /// How things would stand with one more order. One that is refused must have replaced nothing.
    fn with(&self, to: &Addressee, order: &Order, instruction: Instruction) -> Result<Self, Reason> {
        let is_sound = match &instruction.task {
            Task::Set { settings, .. } => {
                order.attachment.is_none()
                    && settings.len() <= SETTING_NAMES.len()
                    && settings.iter().all(|it| it.check().is_ok())
            }
            Task::Send(file) => {
                order.attachment.is_some()
                    && file.size <= MAX_FILE_BYTES
                    && check_file_name(&file.name).is_ok()
            }
        };
        if !is_sound {
            return Err(Reason::BadValue);
        }
        let taken_at_s = to.now_s.max(to.told_s.map_or(0, |it| it.1));
        // Our own clock bears the archive out, unless the order's whole time lies between the two.
        let is_one_word = instruction.until_s().is_some_and(|until_s| {
            taken_at_s < instruction.given_at_s && taken_at_s - to.now_s >= until_s - instruction.given_at_s
        });
        let mut next = self.clone();
        next.open.push(OpenOrder {
            id: order.id,
            instruction,
            attachment: order.attachment,
            taken_at_s: Some(taken_at_s),
            ran_ms: None,
            suspended_by: None,
            backdated_by: to.told_s.filter(|_| is_one_word).map(|it| it.0),
        });
        next.open.sort_by_key(|it| it.id);
        next.docket.note(
            order.id,
            if order.attachment.is_some() { Outcome::Receiving } else { Outcome::InForce(0) },
        );
        next.end_all(Outcome::Replaced, Self::is_replaced);

        let of_its_kind = next.open.iter().filter(|it| it.attachment.is_some() == order.attachment.is_some());
        if of_its_kind.count() > MOST_OPEN_OF_A_KIND {
            return Err(Reason::TooMany);
        }
        if order.attachment.is_some() {
            let sizes =
                next.open.iter().filter_map(OpenOrder::file).map(|(file, spool)| file.size.max(spool.size));
            (to.check_inbox)(&Vec::from_iter(sizes))?;
        }
        Ok(next)
    }

    /// Takes in what another card of this gateway has signed.
    pub fn remind(&mut self, docket: &Docket, deliveries: Option<&Deliveries>) {
        if let Some(deliveries) = deliveries {
            self.traces.merge(deliveries, |id| !self.docket.has_ended(id));
        }
        self.docket.merge(docket);
        self.open.retain(|it| !self.docket.has_ended(it.id));
        self.lapsed.retain(|it| !self.docket.has_ended(it.id));
    }

    /// What another card has to know of the files that were delivered.
    pub fn deliveries(&self, to: &Addressee) -> Option<Deliveries> {
        let mut all = self.traces.clone();
        all.extend(self.delivered.iter().map(|(rank, name)| (*rank, Some(tag(to.secret, *rank, name)))));
        Some(all.tell(|author| to.roster.is_admin(author))).filter(|it| !it.is_empty())
    }

    /// Ends the orders whose files could overwrite a later one of which only a trace is left.
    pub fn end_outranked(&mut self, to: &Addressee) {
        let end_of =
            |it: &OpenOrder| Some((it.id, self.traces.judge(to, it.rank(), &it.instruction.file()?.name)?));
        for (id, outcome) in Vec::from_iter(self.open.iter().filter_map(end_of)) {
            self.end(id, outcome);
        }
    }

    pub fn note_run(&mut self, id: OrderId, ran_ms: u64) {
        self.open.iter_mut().filter(|it| it.id == id).for_each(|it| it.ran_ms = Some(ran_ms));
    }

    pub fn end(&mut self, id: OrderId, outcome: Outcome) {
        debug_assert!(!outcome.is_open());
        self.docket.note(id, outcome);
        self.open.retain(|it| it.id != id);
    }

    /// The same, for an order whose file is now in the inbox.
    pub fn end_delivered(&mut self, order: &OpenOrder, outcome: Outcome) {
        self.end(order.id, outcome);
        let name = order.instruction.file().map(|file| file.name.clone());
        self.delivered
            .retain(|((.., author), earlier)| *author != order.id.author || Some(earlier) != name.as_ref());
        self.delivered.extend(name.map(|name| (order.rank(), name)));
        forget_oldest(&mut self.delivered, &mut self.traces);
    }

    fn end_all(&mut self, outcome: Outcome, is_over: impl Fn(&Self, &OpenOrder) -> bool) {
        for id in Vec::from_iter(self.open.iter().filter(|it| is_over(self, it)).map(|it| it.id)) {
            self.end(id, outcome);
        }
    }

    /// Sets aside the orders of those who are out, takes back those of admins, and ends what has expired.
    pub fn weed(&mut self, roster: &Roster, has_expired: impl Fn(&OpenOrder) -> bool) {
        let is_admin = |author| roster.is_admin(author);
        let is_any_back = self.lapsed.iter().any(|it| is_admin(it.id.author));
        (self.open, self.lapsed) =
            self.lapsed.drain(..).chain(self.open.drain(..)).partition(|it| is_admin(it.id.author));
        self.open.sort_by_key(|it| it.id);
        (self.delivered, self.lapsed_delivered) = self
            .lapsed_delivered
            .drain(..)
            .chain(self.delivered.drain(..))
            .partition(|&((.., author), _)| is_admin(author));
        forget_oldest(&mut self.lapsed_delivered, &mut self.traces);
        self.docket.follow_roster(is_admin);
        if is_any_back {
            self.update_docket(|_| false);
            self.end_all(Outcome::Replaced, Self::is_replaced);
        }
        self.end_all(Outcome::Expired, |_, it| has_expired(it));
        self.docket.trim(is_admin);
        self.lapsed.retain(|it| self.docket.outcome(it.id) == Some(Outcome::Lapsed));
    }

    /// Notes which archive, if any, suspends each order. Says whether that is news.
    pub fn suspend(&mut self, by: impl Fn(&OpenOrder) -> Option<MachineId>) -> bool {
        let mut is_news = false;
        for order in &mut self.open {
            let archive = by(order);
            is_news |= std::mem::replace(&mut order.suspended_by, archive) != archive;
        }
        is_news
    }

    /// Takes a second archive's word on when each order came, if there is one. The later time stands. Says whether that is news.
    pub fn redate(&mut self, came_by_s: impl Fn(&OpenOrder) -> Option<u64>) -> bool {
        let mut is_news = false;
        for order in &mut self.open {
            if let Some(time_s) = came_by_s(order) {
                (order.taken_at_s, order.backdated_by) = (order.taken_at_s.max(Some(time_s)), None);
                is_news = true;
            }
        }
        is_news
    }

    /// Has the docket say how each open order stands.
    pub fn update_docket(&mut self, awaits_budget: impl Fn(Attachment) -> bool) {
        for order in &self.open {
            let outcome = match order.attachment {
                Some(file) if awaits_budget(file) => Outcome::AwaitsBudget,
                Some(_) => Outcome::Receiving,
                None => {
                    let wins = order
                        .instruction
                        .settings()
                        .iter()
                        .map(|it| self.winner_of(it.key) == Some(order.id));
                    Outcome::InForce(wins.enumerate().map(|(place, wins)| u16::from(wins) << place).sum())
                }
            };
            self.docket.note(order.id, outcome);
        }
    }

    /// A file is replaced by any of higher rank. Settings are only by their own author's, which lapse with them, and last as long.
    fn is_replaced(&self, order: &OpenOrder) -> bool {
        if let Some(SentFile { name, .. }) = order.instruction.file() {
            let open = self.open.iter().filter_map(|it| Some((it.rank(), &it.instruction.file()?.name)));
            let delivered = self.delivered.iter().map(|(rank, name)| (*rank, name));
            return open.chain(delivered).any(|(rank, other)| other == name && rank > order.rank());
        }
        let end_s = |it: &OpenOrder| it.instruction.until_s().unwrap_or(u64::MAX);
        let later = self.open.iter().filter(|it| {
            it.id.author == order.id.author && it.rank() > order.rank() && end_s(it) >= end_s(order)
        });
        order
            .instruction
            .settings()
            .iter()
            .all(|setting| later.clone().any(|it| it.instruction.sets(setting.key)))
    }

    /// Those of some orders that are replaced, and would not be without this one.
    pub fn replaced_through(id: OrderId, open: Vec<OpenOrder>) -> Vec<OrderId> {
        let without =
            Self { open: open.iter().filter(|it| it.id != id).cloned().collect(), ..Self::default() };
        let with = Self { open, ..Self::default() };
        without
            .open
            .iter()
            .filter(|it| with.is_replaced(it) && !without.is_replaced(it))
            .map(|it| it.id)
            .collect()
    }

    fn winner_of(&self, key: u8) -> Option<OrderId> {
        self.open
            .iter()
            .filter(|it| it.instruction.sets(key) && it.suspended_by.is_none())
            .max_by_key(|it| it.rank())
            .map(|it| it.id)
    }

    /// What is in force, by key.
    pub fn values(&self) -> Vec<Value> {
        (0..).take(SETTING_NAMES.len()).map(|key| self.value_of(key).cloned().unwrap_or(Value::Own)).collect()
    }

    fn value_of(&self, key: u8) -> Option<&Value> {
        let winner = self.winner_of(key)?;
        let settings = self.open.iter().find(|it| it.id == winner)?.instruction.settings();
        Some(&settings.iter().find(|it| it.key == key)?.value)
    }

    /// The order in force that asks for a diagnosis, and the key that it gives.
    pub fn question(&self) -> Option<(OrderId, OrderKey)> {
        let &Value::Key(key) = self.value_of(DIAGNOSIS)? else { return None };
        Some((self.winner_of(DIAGNOSIS)?, OrderKey(key)))
    }

    /// The files that may be delivered next: each admin's earliest.
    pub fn next_files(&self) -> impl Iterator<Item = &OpenOrder> {
        let by_author = self.open.chunk_by(|a, b| a.id.author == b.id.author);
        by_author.filter_map(|orders| orders.iter().find(|it| it.attachment.is_some()))
    }

    pub fn attachments(&self) -> Vec<Attachment> {
        self.open.iter().filter_map(|it| it.attachment).collect()
    }
}

fn forget_oldest(delivered: &mut Vec<(Rank, String)>, traces: &mut Traces) {
    let oldest = delivered.drain(..delivered.len().saturating_sub(REMEMBERED_NAMES));
    traces.extend(oldest.map(|(rank, _)| (rank, None)));
}
