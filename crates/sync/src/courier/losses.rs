//! Carrying a gateway's question of what the archives have lost, and their proof back.
//!
//! The courier keeps each gateway's last question, and asks it whenever it checks its receipts. The gateway has signed it, and so
//! need remember nothing. Only a proof goes back, of what is lost or has been found, since the courier could make up any other answer.

use std::collections::BTreeMap;

use blindmesh_roster::Role;
use blindmesh_seal::{MachineId, Signature};
use minicbor::{Decode, Encode};

use crate::ConnId;
use crate::cx::Cx;
use crate::losses::{Asked, ProvedLoss};
use crate::wire::{Loss, Message, Question, SignedLoss, Verdict};

pub(super) const FILE: &str = "carried-questions";

/// A producer's question, and any loss that has been proved in answer.
#[derive(Clone, Debug, Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct CarriedQuestion {
    #[n(0)] producer: MachineId,
    #[n(1)] question: Question,
    #[n(2)] signature: Signature,
    #[n(3)] loss: Option<SignedLoss>,
}

#[derive(Default)]
pub(crate) struct CarriedQuestions {
    /// They are read when they are first needed.
    kept: Option<BTreeMap<MachineId, CarriedQuestion>>,
    /// Those that an archive has yet to answer, by the starts of their digests.
    open: BTreeMap<(ConnId, u32), MachineId>,
}

impl CarriedQuestion {
    pub fn sign(cx: &Cx, question: Question) -> Self {
        let signature = Asked::of(cx.me(), &question).sign(cx.signer, &Loss::default());
        Self { producer: cx.me(), question, signature, loss: None }
    }

    /// Its loss, if it is a question that this machine has asked.
    pub fn own_loss(&self, cx: &Cx) -> Option<ProvedLoss> {
        let loss = self.loss.as_ref().filter(|_| self.producer == cx.me() && self.is_signed(cx))?;
        self.verify(cx, loss)
    }

    fn verify(&self, cx: &Cx, loss: &SignedLoss) -> Option<ProvedLoss> {
        ProvedLoss::verify(cx.roster, (self.producer, &self.question), loss)
    }

    fn asked(&self) -> Asked {
        Asked::of(self.producer, &self.question)
    }

    fn is_signed(&self, cx: &Cx) -> bool {
        self.asked().is_signed_by(cx.roster.mesh(), self.producer, &Loss::default(), &self.signature)
    }
}

impl CarriedQuestions {
    pub fn keep(&mut self, cx: &mut Cx, carried: &CarriedQuestion) {
        if cx.role != Role::Gateway && cx.roster.member(carried.producer).is_some() && carried.is_signed(cx) {
            self.kept(cx).insert(carried.producer, CarriedQuestion { loss: None, ..carried.clone() });
            self.save(cx);
        }
    }

    /// Puts them all to this archive.
    pub fn ask(&mut self, cx: &mut Cx, conn: ConnId) {
        self.open.clear();
        for carried in
            self.kept(cx).clone().into_values().filter(|it| cx.roster.member(it.producer).is_some())
        {
            self.open.insert((conn, carried.asked().prefix()), carried.producer);
            cx.send(
                conn,
                &Message::WhatIsLost {
                    question: carried.question,
                    copies: None,
                    producer: Some(carried.producer),
                },
            );
        }
    }

    pub fn is_asking(&self, cx: &Cx) -> bool {
        self.open.keys().any(|&(conn, _)| cx.conns.get(conn).is_some())
    }

    pub fn on_losses(&mut self, cx: &mut Cx, conn: ConnId, prefix: u32, verdict: Option<&Verdict>) {
        let Some(producer) = self.open.remove(&(conn, prefix)) else { return };
        let Some(carried) = self.kept(cx).get_mut(&producer) else { return };
        match verdict {
            Some(Verdict::Lost(loss)) if carried.verify(cx, loss).is_some() => {
                carried.loss = Some(loss.clone())
            }
            None if carried.loss.is_some() => carried.loss = None,
            _ => return,
        }
        self.save(cx);
    }

    /// Those that have a proof.
    pub fn answered(&mut self, cx: &mut Cx) -> Vec<CarriedQuestion> {
        self.kept(cx).values().filter(|it| it.loss.is_some()).cloned().collect()
    }

    fn kept(&mut self, cx: &mut Cx) -> &mut BTreeMap<MachineId, CarriedQuestion> {
        self.kept.get_or_insert_with(|| cx.load_state(FILE))
    }

    fn save(&mut self, cx: &mut Cx) {
        let kept = self.kept(cx);
        kept.retain(|&producer, _| cx.roster.member(producer).is_some());
        cx.save_state(FILE, kept);
        cx.commit_soon();
    }
}
