//! A gateway's own certain read of the roster, made for it by three archives.
//!
//! It has one connection, so it cannot call the roll. It sends a nonce, and three archives each make a read and sign the
//! nonce, their heads, and whether that read was certain. One of any three is honest. So three certain findings give it
//! every removal that has been announced, however many archives there are.

use std::collections::BTreeMap;

use blindmesh_seal::{Heads, MachineId};

use crate::cx::Cx;
use crate::limits::SILENCE;
use crate::wire::{Finding, Message, Search};
use crate::{ConnId, Nonce, Now};

#[derive(Default)]
pub(super) struct Findings {
    inquiry: Inquiry,
    asked_at: Now,
    /// Each archive's latest certain finding since our start.
    found: BTreeMap<MachineId, (Search, Heads)>,
}

#[derive(Default)]
enum Inquiry {
    #[default]
    Unmade,
    Open(Nonce),
    Answered,
}

impl Findings {
    /// Asks, unless this try has asked already.
    pub fn inquire(&mut self, cx: &mut Cx, conn: ConnId) {
        if matches!(self.inquiry, Inquiry::Unmade) {
            let nonce = cx.nonce();
            (self.inquiry, self.asked_at) = (Inquiry::Open(nonce), cx.now);
            cx.send(conn, &Message::Inquiry(nonce));
        }
    }

    pub fn try_afresh(&mut self) {
        self.inquiry = Inquiry::Unmade;
    }

    /// The same, unless an answer is on its way.
    pub fn ask_again(&mut self) {
        if matches!(self.inquiry, Inquiry::Answered) {
            self.try_afresh();
        }
    }

    /// Whether the answer is still worth waiting for. An archive may have to finish one read before it begins ours.
    pub fn are_awaited(&self, cx: &mut Cx) -> bool {
        self.are_withheld() && !cx.is_due(self.asked_at + 4 * SILENCE)
    }

    pub fn asked_at(&self) -> Now {
        self.asked_at
    }

    pub fn are_withheld(&self) -> bool {
        matches!(self.inquiry, Inquiry::Open(..))
    }

    /// Takes the answer to our inquiry, and gives the heads that were signed. Any that does not verify may be to an earlier one.
    pub fn on_findings(&mut self, cx: &Cx, declared: &Heads, findings: &[Finding]) -> Vec<Heads> {
        let Inquiry::Open(nonce) = self.inquiry else { return Vec::new() };
        let mut signed = Vec::new();
        for finding in findings {
            let Some((archive, heads)) = finding.verify(nonce, declared, cx.roster) else { continue };
            self.inquiry = Inquiry::Answered;
            if finding.search > Search::Uncertain {
                self.found.insert(archive, (finding.search, heads.clone()));
            }
            signed.push(heads);
        }
        signed
    }

    /// Whether this archive has made a certain read since our start, and we have all the records that it found.
    pub fn is_certain(&self, cx: &Cx, archive: MachineId) -> bool {
        self.found.get(&archive).is_some_and(|(_, heads)| cx.roster.has_caught_up_with(heads))
    }

    /// The same, of a thorough read.
    pub fn is_thorough(&self, cx: &Cx, archive: MachineId) -> bool {
        self.is_certain(cx, archive) && self.found[&archive].0 == Search::Thorough
    }
}
