//! Archives' fresh word that a gateway's card has forgotten no order's end.
//!
//! An old card cannot tell that it is old, and its own archive may lie. So before a gateway takes an order, or more of a file,
//! others have to sign its nonce and its description. One that knows of an end which that lacks sends the proof instead.
//! Those that sign keep the description. So the gateway asks again after each end, and its archive cannot swallow that.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindmesh_seal::{Domain, MachineId};

use super::Mail;
use super::exchange::{send, send_mail};
use crate::collector::{Collector, usual_rank};
use crate::cx::Cx;
use crate::membership::rosters_needed;
use crate::peers::Conn;
use crate::statement::key_prefix;
use crate::wire::{Post, Voucher};
use crate::{ConnId, Nonce, Now};

/// An archive asks further ones after a pause that doubles from the first to the second.
const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);
/// A gateway leaves an archive that has brought no vouchers within this long. It doubles, since none may be able to.
const FIRST_PATIENCE: Duration = Duration::from_secs(20);

/// As for the roster, it takes three archives or a majority. The gateway's own is one, and need not sign.
fn vouchers_needed(cx: &Cx) -> usize {
    rosters_needed(cx.roster).saturating_sub(1)
}

/// What is vouched for.
pub(super) struct Question {
    pub nonce: Nonce,
    pub description: Mail,
}

impl Question {
    fn to_bytes(&self) -> Vec<u8> {
        [&self.nonce.0[..], self.description.bytes()].concat()
    }

    pub fn vouch(&self, cx: &Cx) -> Voucher {
        Voucher { signer: key_prefix(cx.me()), signature: cx.signer.sign(Domain::Voucher, &self.to_bytes()) }
    }

    fn is_vouched_by(&self, cx: &Cx, archive: MachineId, voucher: &Voucher) -> bool {
        voucher.signer == key_prefix(archive)
            && voucher.signature.verify(cx.roster.mesh(), archive, Domain::Voucher, &self.to_bytes()).is_ok()
    }
}

/// A gateway's side.
#[derive(Default)]
pub(super) struct Assurance {
    asked: Option<(Question, Now)>,
    /// Whether this session has brought vouchers.
    is_card_current: bool,
    /// Whether an order has ended since the last description that had them.
    pub has_unvouched_end: bool,
    archives_left: u32,
}

impl Assurance {
    pub fn is_card_current(&self) -> bool {
        self.is_card_current
    }

    /// A reminder waits for no voucher, since it is what earns one.
    pub fn lets_through(&self, mail: &Mail) -> bool {
        self.is_card_current || mail.description().is_some()
    }

    pub fn withdraw(&mut self) {
        self.asked = None;
    }

    /// Asks, unless that is under way. The archive has this description by now.
    pub fn ask(&mut self, cx: &mut Cx, conn: ConnId, description: &Mail) {
        if vouchers_needed(cx) == 0 {
            return self.grant();
        }
        if self.asked.as_ref().is_some_and(|(it, _)| it.description.hash() == description.hash()) {
            return;
        }
        let (nonce, since) = (cx.nonce(), self.asked.take().map_or(cx.now, |(_, since)| since));
        self.asked = Some((Question { nonce, description: description.clone() }, since));
        cx.wake_by(since + FIRST_PATIENCE);
        send(cx, conn, Post::WantVouchers(nonce));
    }

    /// Says whether they answer the question, and that is still about our description.
    pub fn on_vouchers(&mut self, cx: &Cx, conn: ConnId, ours: &Mail, vouchers: &[Voucher]) -> bool {
        let Some((question, _)) = self.asked.as_ref().filter(|(it, _)| it.description.hash() == ours.hash())
        else {
            return false;
        };
        let sender = cx.conns.peer(conn).map(|it| it.id);
        let others = cx.roster.archives().map(|it| it.id).filter(|&id| Some(id) != sender);
        let signers = others.filter(|&id| vouchers.iter().any(|it| question.is_vouched_by(cx, id, it)));
        let is_answered = signers.count() >= vouchers_needed(cx);
        if is_answered {
            self.grant();
        }
        is_answered
    }

    fn grant(&mut self) {
        *self = Self { is_card_current: true, ..Self::default() };
    }

    /// Says whether to leave the session's archive.
    pub fn expire(&mut self, cx: &mut Cx) -> bool {
        let patience = FIRST_PATIENCE * (1 << self.archives_left.min(8));
        let is_overdue = self.asked.take_if(|(_, since)| cx.is_due(*since + patience)).is_some();
        self.archives_left += u32::from(is_overdue);
        is_overdue
    }

    pub fn on_session_ended(&mut self) {
        (self.asked, self.is_card_current) = (None, false);
    }
}

/// An archive's side: it gathers vouchers for each of its gateways that has asked.
#[derive(Default)]
pub(super) struct Canvass(BTreeMap<ConnId, Round>);

struct Round {
    question: Question,
    vouchers: Collector<Voucher>,
    /// The hashes of the reminders that were passed on.
    reminders: BTreeSet<u64>,
}

impl Canvass {
    pub fn begin(&mut self, now: Now, gateway: ConnId, question: Question) {
        self.0.insert(gateway, Round { question, vouchers: Collector::new(now), reminders: BTreeSet::new() });
    }

    pub fn on_voucher(&mut self, cx: &Cx, archive: MachineId, nonce: Nonce, voucher: Voucher) {
        for round in self.0.values_mut().filter(|it| it.question.nonce == nonce) {
            if round.question.is_vouched_by(cx, archive, &voucher) {
                round.vouchers.add(archive, voucher);
            }
        }
    }

    /// Only the gateway's own signature makes an objection, so no archive can hold up another's gateways.
    pub fn on_objection(&mut self, cx: &mut Cx, nonce: Nonce, reminder: &Mail) {
        for (&gateway, round) in self.0.iter_mut().filter(|(_, it)| it.question.nonce == nonce) {
            let is_news = reminder.is_reminder_for(&round.question.description, |id| cx.roster.is_admin(id));
            let has_room = round.reminders.len() < crate::limits::COPIES;
            if is_news
                && has_room
                && reminder.is_signed(cx.roster.mesh())
                && round.reminders.insert(reminder.hash())
            {
                send_mail(cx, &[gateway], [reminder]);
            }
        }
    }

    pub fn advance(&mut self, cx: &mut Cx) {
        self.0.retain(|&gateway, round| round.advance(cx, gateway));
    }

    pub fn forget(&mut self, gateway: ConnId) {
        self.0.remove(&gateway);
    }
}

impl Round {
    /// False once it is over.
    fn advance(&mut self, cx: &mut Cx, gateway: ConnId) -> bool {
        let (needed, Self { question: Question { nonce, description }, vouchers, .. }) =
            (vouchers_needed(cx), self);
        let missing = vouchers.missing(cx, needed);
        if missing == 0 {
            send(cx, gateway, Post::Vouchers(vouchers.answers().values().copied().take(needed).collect()));
            return false;
        }
        if vouchers.is_due(cx) {
            vouchers.allow(cx, vouchers.age(cx.now).clamp(FIRST_PAUSE, LONGEST_PAUSE));
            let rank =
                |open: &Conn| open.their_heads.as_ref().map(|_| usual_rank(cx, description.author(), open));
            // A spare too, since any may have failed unnoticed.
            for conn in vouchers.choose(cx, missing + 1, rank) {
                send(cx, conn, Post::Vouch(*nonce, description.bytes().clone()));
            }
            // One that had just started has said nothing, so all get another turn.
            if vouchers.unasked(cx).all(|(_, open)| open.their_heads.is_none()) {
                vouchers.forget_asking();
            }
        }
        true
    }
}
