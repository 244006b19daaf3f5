//! A lying archive: an honest engine, whose frames are rewritten on their way out.

use std::collections::BTreeSet;

use blindmesh_roster::Role;
use blindmesh_seal::{BatchId, Signature};
use blindmesh_sync::wire::{self, Frame, Message, Reply};
use blindmesh_sync::{ConnId, Now};
use bytes::Bytes;
use fastrand::Rng;

use crate::network::Process;
use crate::tricks::Trick;
use crate::world::World;

pub struct Liar {
    pub machine: usize,
    pub lie: Option<Lie>,
    pub tricks: Vec<Trick>,
    pub next_trick: Now,
    /// The connections on which it has begun a parcel that never ends.
    pub dripping: BTreeSet<(Process, ConnId)>,
}

#[derive(Clone, Copy, Debug)]
pub enum Lie {
    GarblesBodies,
    GarblesCapsules,
    ForgesReceipts,
    RepeatsOneReceipt,
    SwallowsReceipts,
    HidesRecords,
    InflatesClaims,
    DeniesEverything,
    NeverEndsAnswers,
    HidesAnnouncements,
    InventsLosses,
}

impl Liar {
    pub fn new(machine: usize, dice: &mut Rng) -> Self {
        use Lie::*;
        let lies = [
            GarblesBodies,
            GarblesCapsules,
            ForgesReceipts,
            RepeatsOneReceipt,
            SwallowsReceipts,
            HidesRecords,
            InflatesClaims,
            DeniesEverything,
        ];
        Self::telling(machine, lies[dice.usize(..lies.len())])
    }

    pub fn telling(machine: usize, lie: Lie) -> Self {
        let (tricks, next_trick, dripping) = Default::default();
        Self { machine, lie: Some(lie), tricks, next_trick, dripping }
    }
}

impl World {
    /// What a machine really sends in place of a frame.
    pub fn tamper(&mut self, from: usize, to: usize, frame: Bytes) -> Option<Bytes> {
        let frame = self.vouch_blindly(from, to, frame);
        if self.machines[from].role != Role::Archive
            && let Ok(Frame::Data(wire::Lane::Bulk, bytes)) = Frame::decode(frame.clone())
        {
            self.tally.resent_bytes += bytes.len() as u64;
        }
        let lie = match &self.liar {
            &Some(Liar { machine, lie: Some(lie), .. }) if machine == from => lie,
            _ if self.network.never_last.contains(&from) => Lie::NeverEndsAnswers,
            _ => return Some(frame),
        };
        let mut message = match (lie, Frame::decode(frame.clone()).expect("the engine sends valid frames")) {
            (Lie::GarblesBodies, Frame::Data(..)) => return Some(garbled(&frame)),
            (_, Frame::Message(message)) => message,
            _ => return Some(frame),
        };
        if matches!(lie, Lie::HidesAnnouncements) && !self.hide_announcements(from, to, &mut message) {
            return None;
        }
        match (lie, &mut message) {
            (Lie::GarblesCapsules, Message::Capsule(keyed)) => keyed.capsule = garbled(&keyed.capsule),
            (Lie::ForgesReceipts, Message::Receipts { receipts, .. }) => {
                receipts
                    .iter_mut()
                    .for_each(|receipt| receipt.signature = Signature::from_bytes([7; 64]).into());
            }
            (Lie::RepeatsOneReceipt, Message::Receipts { receipts, .. }) => {
                *receipts = vec![receipts[0].clone(); 3]
            }
            (Lie::SwallowsReceipts, Message::Receipts { .. })
            | (Lie::HidesRecords, Message::Records { .. }) => return None,
            (Lie::InflatesClaims, Message::Have { changes, .. }) => {
                let runs = changes.iter_mut().flat_map(|change| change.runs.last_mut());
                runs.for_each(|run| (run.end, run.tip) = (run.end + 1_000_000, BatchId::from_bytes([7; 32])));
            }
            (Lie::DeniesEverything, Message::Reply { reply, .. }) => *reply = Reply::Missing,
            (Lie::InventsLosses, Message::Losses { missing, verdict, .. }) => {
                *missing = Vec::from_iter(Some(0..u64::MAX));
                let loss = wire::Loss { traceless: missing.clone(), ..wire::Loss::default() };
                *verdict = Some(wire::Verdict::Lost(wire::SignedLoss { loss, signatures: Vec::new() }));
            }
            (Lie::NeverEndsAnswers, Message::Answers { is_last, .. }) => *is_last = false,
            _ => {}
        }
        let mut out = Vec::new();
        wire::put_message(&mut out, &message);
        wire::split_frame(&mut out.as_slice().into()).expect("a frame within the limit")
    }

    /// Makes every finding certain, if a scene has asked for that. A new disk can then publish where its log is unknown.
    /// If there are liars, only they do so.
    fn vouch_blindly(&mut self, from: usize, to: usize, frame: Bytes) -> Bytes {
        let Some(inquiries) = &mut self.network.blind_vouching else { return frame };
        let lies = |id| self.ledger.liars.is_empty() || self.ledger.liars.contains(&id);
        match Frame::decode(frame.clone()) {
            Ok(Frame::Message(Message::Inquiry(nonce))) => _ = inquiries.insert(from, nonce),
            Ok(Frame::Message(Message::Findings(_))) if lies(self.machines[from].id()) => {
                let (heads, mut out) = (self.machines[from].roster.heads(), Vec::new());
                let running = self.machines.iter().filter(|it| it.role == Role::Archive && it.node.is_some());
                let search =
                    if self.ledger.liars.is_empty() { wire::Search::Certain } else { wire::Search::Thorough };
                let signers = running.filter(|it| lies(it.id())).take(3);
                let findings =
                    signers.map(|it| wire::Finding::sign(&it.signer, inquiries[&to], search, heads));
                wire::put_message(&mut out, &Message::Findings(findings.collect()));
                return wire::split_frame(&mut out.as_slice().into()).ok().flatten().expect("a whole frame");
            }
            _ => {}
        }
        frame
    }

    /// The liar is restarted as an honest archive.
    pub fn reform_liar(&mut self) -> Result<(), crate::Violation> {
        let Some(Liar { machine, .. }) = self.liar.take() else { return Ok(()) };
        self.tell(machine, "== reforms");
        self.stop(machine, false)?;
        self.start(machine);
        Ok(())
    }
}

fn garbled(bytes: &[u8]) -> Bytes {
    let mut bytes = bytes.to_vec();
    bytes.last_mut().into_iter().for_each(|byte| *byte ^= 1);
    bytes.into()
}
