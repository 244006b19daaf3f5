//! The routes for the question of what the archives have lost.

use std::ops::Range;

use blindmesh_seal::{Capsule, MachineId};

use super::Side;
use crate::limits::SILENCE;
use crate::losses::View;
use crate::peers::Peer;
use crate::quorum::{Caller, Purpose, Scope};
use crate::wire::{Copies, Keyed, Loss, Question, Reply, Verdict};
use crate::{ConnId, Engine, Now};

macro_rules! losses_view {
    ($engine:ident) => {
        View {
            follower: &$engine.follower,
            book: &$engine.roll_calls.knowledge.book,
            transfer: &$engine.transfer,
        }
    };
}

impl Engine {
    /// Stops telling of what every archive has lost of this machine's, and says how many objects that is.
    pub fn write_off_losses(&mut self) -> u64 {
        self.side.with_publisher(|it| it.write_off_losses(cx!(self)))
    }

    /// Puts the questions that couriers have brought to an archive, if one is connected.
    pub fn ask_carried_questions(&mut self, now: Now) {
        self.begin_activity(now);
        let greeted = self.conns.archives().filter(|(_, open)| open.their_heads.is_some());
        let live = Vec::from_iter(
            greeted.filter(|(_, open)| self.follower.claims().counts(open.peer)).map(|it| it.0),
        );
        // At random, so that one which lies does not keep a loss hidden.
        if let Some(&conn) = cx!(self).random_choice(&live) {
            self.deliveries.questions.ask(cx!(self), conn);
        }
    }

    /// Whether any of those has yet to be answered.
    pub fn is_asking_carried_questions(&mut self) -> bool {
        self.deliveries.questions.is_asking(cx!(self))
    }

    pub(super) fn on_what_is_lost(&mut self, asker: Peer, of: (MachineId, Question), copies: Option<Copies>) {
        let copies = copies.map(|Copies(runs)| runs.into_iter().filter(|run| run.start < run.end).collect());
        self.loss_checks.on_question(cx!(self), losses_view!(self), asker, of, copies);
    }

    pub(super) fn on_found_lost(&mut self, archive: Peer, of: (MachineId, Question), loss: Loss) {
        self.loss_checks.on_found(cx!(self), losses_view!(self), archive, of, loss);
    }

    pub(super) fn on_losses(
        &mut self,
        conn: ConnId,
        asked: u32,
        missing: &[Range<u64>],
        verdict: Option<Verdict>,
        sealed: &[Range<u64>],
    ) {
        self.deliveries.questions.on_losses(cx!(self), conn, asked, verdict.as_ref());
        self.side.with_publisher(|it| it.on_losses(cx!(self), conn, asked, missing, verdict, sealed));
    }

    pub(super) fn tick_losses(&mut self) {
        self.side.with_publisher(|it| it.tick_asking(cx!(self), |conn| self.transfer.is_sending(conn)));
        if let Some((purpose, producers)) = self.loss_checks.advance(cx!(self), losses_view!(self)) {
            if purpose == Purpose::Read {
                self.follower.ask_all_afresh(cx!(self));
            }
            self.roll_calls.begin(
                cx!(self),
                Caller::Losses,
                purpose,
                Scope::Producers(producers),
                Some(SILENCE),
            );
        }
    }

    /// Takes what opens the capsules that a producer has sent us bare.
    pub(super) fn on_keys_reply(&mut self, reply: Option<Reply>) {
        let (Some(Reply::Capsules(found)), Side::Archive { keys, .. }) = (reply, &mut self.side) else {
            return;
        };
        let mesh = self.roster.mesh();
        let parse =
            |keyed: Keyed| Some((Capsule::parse(mesh, keyed.capsule.clone()).ok()?, keyed.notes().collect()));
        for (capsule, notes) in found.into_iter().filter_map(parse) {
            if matches!(self.store.capsule_summary(&capsule.id()), Ok(Some(_)))
                && !self.store.has_capsule(&capsule.id())
            {
                // A forged rewrap leaves the batch without keys, as it was.
                keys.take_capsule(cx!(self), &capsule, notes, false).ok();
                cx!(self).commit_now();
            }
        }
    }
}
