//! Getting other archives to find for themselves what one has found, and to sign it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindmesh_seal::{MachineId, Signature};

use super::{Asked, View};
use crate::cx::Cx;
use crate::limits::SILENCE;
use crate::membership::rosters_needed;
use crate::peers::Peer;
use crate::statement::key_prefix;
use crate::wire::{Loss, Message, Question, SignedLoss};
use crate::{ConnId, Now, Receipt};

/// How long the other archives' signatures are waited for.
const SIGNING: Duration = SILENCE.saturating_mul(3);

pub(super) struct Signing {
    loss: Loss,
    signatures: BTreeMap<MachineId, Signature>,
    /// Each with whether it has answered.
    asked: BTreeMap<ConnId, bool>,
    since: Now,
    ask_more_at: Now,
}

impl Signing {
    pub fn new(cx: &Cx, loss: Loss, ours: Option<Signature>) -> Self {
        let signatures = BTreeMap::from_iter(ours.map(|signature| (cx.me(), signature)));
        Self { loss, signatures, asked: BTreeMap::new(), since: cx.now, ask_more_at: cx.now }
    }

    /// False if it tells only of what has been found.
    pub fn is_of_a_lack(&self) -> bool {
        !self.loss.positions().is_empty()
    }

    /// Says whether that archive's answer was awaited.
    pub fn on_answer(&mut self, cx: &Cx, asked: Asked, archive: Peer, signature: Option<Signature>) -> bool {
        let Some(has_answered @ false) = self.asked.get_mut(&archive.conn) else { return false };
        *has_answered = true;
        // One that does not verify may be for an earlier check of the same question.
        let good = signature.filter(|it| asked.is_signed_by(cx.roster.mesh(), archive.id, &self.loss, it));
        self.signatures.extend(good.map(|signature| (archive.id, signature)));
        true
    }

    /// Keeps enough others asked, and asks as many more whenever those are slow. False if there is no more hope.
    pub fn ask_more(&mut self, cx: &mut Cx, view: View, producer: MachineId, question: &Question) -> bool {
        let pending = self
            .asked
            .iter()
            .filter(|&(&conn, has_answered)| !has_answered && cx.conns.get(conn).is_some())
            .count();
        let lacking = rosters_needed(cx.roster) - self.signatures.len();
        let wanted = if cx.now >= self.ask_more_at { lacking } else { lacking.saturating_sub(pending) };
        let (claims, unasked) =
            (view.follower.claims(), cx.conns.archives().filter(|(conn, _)| !self.asked.contains_key(conn)));
        // Only those that have some of the log can tell one side of a fork from the other.
        let ranked = unasked.map(|(conn, open)| {
            (claims.is_last_choice(cx, open), claims.runs(open.peer, producer).is_empty(), open.rtt, conn)
        });
        let chosen =
            Vec::from_iter(BTreeSet::from_iter(ranked).into_iter().take(wanted).map(|(.., conn)| conn));
        if !chosen.is_empty() {
            self.ask_more_at = cx.now + SILENCE / 2;
            self.asked.extend(chosen.iter().map(|&conn| (conn, false)));
            cx.send_all(
                &chosen,
                &Message::FoundLost { producer, question: question.clone(), loss: self.loss.clone() },
            );
        }
        pending + chosen.len() > 0 && cx.now < self.since + SIGNING
    }

    /// `None` until enough have signed.
    pub fn signed_loss(&self, cx: &Cx) -> Option<SignedLoss> {
        let brief = |(&signer, &signature): (_, &Signature)| Receipt {
            unread: None,
            signer: key_prefix(signer),
            signature: signature.into(),
            heads: None,
            life: None,
        };
        let needed = rosters_needed(cx.roster);
        let signatures = Vec::from_iter(self.signatures.iter().take(needed).map(brief));
        (signatures.len() >= needed).then(|| SignedLoss { loss: self.loss.clone(), signatures })
    }
}
