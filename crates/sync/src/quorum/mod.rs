//! Quorums that overlap: what makes a write announced, and a read certain.
//!
//! - `rule` is the arithmetic, and `lists` says which lists of archives it applies to. `succession` and `hand_over` change those,
//!   and `absence` tells when they should be. An `inquiry` is a read of the roster for a gateway that has just started.
//! - An `announcement` says that three archives hold a run. `pledge` makes them, and `sweep` finds what was left out.
//! - The `book` keeps them, `links` keeps that short, and `book_file` stores it. With the lists, they are a node's `knowledge`.
//!   In a rush, some wait in the `tray` to be checked.
//! - A roll `call` asks the archives what they know, or has them store what we do. It has a `line` to each, counts their
//!   `rounds`, and ends in a `roll`. `respond` is the archives' side.
//! - An archive calls the roll to `catch_up` after a start, which leaves a `proof`, and to `confirm` to a publisher that its runs are announced.
//!   `ancestry` links those to announcements where it lacks the batches. In a rush, three `clerks` confirm for all.

mod absence;
mod ancestry;
mod announcement;
mod book;
mod book_file;
mod call;
mod catch_up;
mod clerks;
mod confirm;
mod hand_over;
mod inquiry;
mod knowledge;
mod line;
mod links;
mod lists;
mod memory;
mod pledge;
mod proof;
mod respond;
mod roll;
mod rounds;
mod rule;
mod succession;
mod sweep;
#[cfg(test)]
mod tests;
mod tray;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::{BatchRef, BundledSignature, MachineId};
use blindmesh_store::Run;

pub(crate) use self::absence::Absences;
use self::announcement::{Announcement, Verified};
pub(crate) use self::book::Book;
use self::book_file::Saved;
pub use self::book_file::announced_in;
use self::call::{Call, verify_all};
use self::catch_up::CatchUp;
pub use self::confirm::Awaited;
use self::confirm::{Confirmations, Errand};
pub(crate) use self::hand_over::{HandOver, Outlook, at_best};
pub(crate) use self::inquiry::Inquiries;
pub(crate) use self::knowledge::Knowledge;
use self::links::Links;
pub(crate) use self::lists::LiveLists;
pub use self::lists::are_certain_at_rest;
use self::memory::Memory;
use self::pledge::{Pledging, Wish};
use self::respond::Responses;
use self::roll::Aim;
pub(crate) use self::roll::Caller;
pub use self::roll::{Announced, CallId, Roll, Scope};
pub use self::rule::{Certainty, Heard, Lists, Purpose, Tally, is_small, quorum_of};
use self::sweep::Sweep;
use crate::cx::Cx;
use crate::follower::Follower;
use crate::job::{Effort, Outcome};
use crate::limits::{QUERY_TIMEOUT, RECEIPTS_DUE};
use crate::news::News;
use crate::peers::{Dialler, Peer};
use crate::refusal::Handled;
use crate::wire::{self, Piece, Pledge};
use crate::{ConnId, Nonce, Refusal};

/// Announcements and roll calls, on an archive or a laptop. A gateway has neither.
#[derive(Default)]
pub(crate) struct RollCalls {
    pub knowledge: Knowledge,
    calls: BTreeMap<CallId, Call>,
    memory: Memory,
    // The rest is only an archive's.
    responses: Responses,
    pub pledging: Pledging,
    sweep: Sweep,
    links: Links,
    catch_up: CatchUp,
    confirmations: Confirmations,
    /// The publishers that have asked about a batch ahead of its receipts, and when. Their waits begin with those.
    ahead: BTreeMap<ConnId, (Peer, Run, crate::Now)>,
    next_step: crate::Now,
}

/// What this part reads of the others.
#[derive(Clone, Copy)]
pub(crate) struct View<'a> {
    pub follower: &'a Follower,
    pub dialler: &'a Dialler,
    /// Whether the disk has the whole roster.
    pub is_roster_stored: bool,
}

/// The outcome of a job. Announcements are `None` if any signature was false.
pub(crate) enum Finished {
    Saved(Saved),
    /// Those that an archive has made.
    Made(Option<Vec<Verified>>),
    /// Those that came with the answer to a nonce.
    Answer(CallId, Nonce, Option<Vec<Verified>>),
    /// Those that came with the call of this number.
    Gift(u64, Option<Vec<Verified>>),
}

/// A step of a call looks at every archive. So where those are many, one step takes in many answers.
fn pause_between_steps(cx: &Cx) -> Duration {
    const FEW: usize = 40;
    Duration::from_micros(100)
        * blindmesh_seal::saturating_u32(cx.roster.archives().len().saturating_sub(FEW))
}

fn effort_to_check(announcements: &[Announcement]) -> Effort {
    // Each takes about a fifth of a millisecond.
    if announcements.len() <= 64 { Effort::Brief } else { Effort::Disk }
}

/// Starting, stopping and time.
impl RollCalls {
    pub fn start(&mut self, cx: &mut Cx, view: View) {
        if cx.role != Role::Gateway {
            self.knowledge.start(cx);
        }
        self.on_indexed(cx, view);
    }

    pub fn flush(&mut self, cx: &mut Cx) {
        if cx.role != Role::Gateway {
            self.knowledge.flush(cx);
        }
    }

    /// This archive may have forgotten something: its disk has rotted, or it may have been put back from a snapshot.
    pub fn doubt_ourselves(&mut self, cx: &mut Cx) {
        if cx.role == Role::Archive {
            self.knowledge.doubt_disk(cx);
            self.catch_up.begin_again();
            cx.wake_by(cx.now);
        }
    }

    /// The store lists all that it holds: at a start, or once its index has been rebuilt.
    pub fn on_indexed(&mut self, cx: &mut Cx, view: View) {
        if cx.role == Role::Archive {
            self.sweep.start(cx, view);
        }
    }

    pub fn on_archives_changed(&mut self, cx: &mut Cx, view: View) {
        if cx.role == Role::Archive {
            self.sweep.look_at_all(cx, view);
        }
    }

    /// Says whether this archive must now catch up again.
    #[must_use]
    pub fn on_lists_changed(&mut self, cx: &mut Cx) -> bool {
        self.knowledge.on_lists_changed(cx);
        cx.wake_by(cx.now);
        self.catch_up.on_lists_changed(&mut self.knowledge)
    }

    /// Whether every run that this archive held at its start is announced.
    pub fn has_announced_stored_runs(&self, cx: &Cx) -> bool {
        !cx.store.is_indexing() && self.sweep.has_done_stored_runs()
    }

    pub fn on_new_archive(&mut self, cx: &mut Cx, archive: MachineId) {
        if cx.role == Role::Archive {
            self.catch_up.on_new_archive(cx, &self.knowledge.book, archive);
            self.sweep.on_new_archive(cx);
        }
    }

    pub fn on_closed(&mut self, cx: &mut Cx, conn: ConnId) {
        self.knowledge.lists.on_closed(conn);
        self.calls.values_mut().for_each(|call| call.on_closed(conn));
        self.responses.on_closed(cx, conn);
        self.pledging.on_closed(conn);
        self.confirmations.on_closed(conn);
        self.ahead.remove(&conn);
    }

    pub fn keep_house(&mut self, cx: &mut Cx, view: View) {
        self.calls.values_mut().for_each(|call| call.expire(cx));
        if cx.role == Role::Archive {
            self.responses.expire(cx);
            self.knowledge.keep_house(cx);
            let now = cx.now;
            self.begin_waits(cx, view, |_, asked_at| asked_at + RECEIPTS_DUE <= now);
            self.confirmations.ancestry.keep_house(cx.now);
            self.sweep.keep_house(cx, view, &mut self.knowledge, &mut self.pledging);
            self.links.keep_house(cx, view, &mut self.knowledge);
        }
    }

    pub fn tick(&mut self, cx: &mut Cx, view: View) {
        if !cx.is_due(self.next_step) {
            return;
        }
        self.next_step = cx.now + pause_between_steps(cx);
        if cx.role == Role::Archive {
            self.pledging.advance(cx, view, &mut self.knowledge, |tip| self.confirmations.is_for_clerks(tip));
            self.confirmations.advance(cx, view, &self.knowledge, &mut self.pledging);
            self.begin_own_calls(cx, view);
            if self.catch_up.finish(cx, view, &mut self.knowledge) {
                cx.tell(News::Sure);
            }
            self.responses.advance(cx, view, &mut self.knowledge);
        }
        Vec::from_iter(self.calls.keys().copied()).into_iter().for_each(|id| self.advance(cx, view, id));
        if cx.role == Role::Archive {
            self.knowledge.save_if_due(cx);
        }
    }

    pub fn on_finished(&mut self, cx: &mut Cx, view: View, finished: Finished) -> Handled {
        match finished {
            Finished::Saved(saved) => self.knowledge.on_saved(cx, saved),
            Finished::Made(made) => {
                self.knowledge.add_fresh(cx, made.ok_or(Refusal::BadStatement)?);
                if self.confirmations.is_checking() {
                    cx.wake_by(cx.now);
                }
            }
            Finished::Answer(id, nonce, news) => {
                let has_all = news.map(|news| self.knowledge.add(cx, news));
                if has_all == Some(false) {
                    self.memory.on_no_room();
                    self.make_room(cx);
                }
                if let Some(call) = self.calls.get_mut(&id) {
                    call.on_checked(&self.knowledge, self.memory.of(call.caller), nonce, has_all.is_some());
                }
                self.advance(cx, view, id);
            }
            Finished::Gift(number, gift) => {
                self.responses.on_checked(cx, &mut self.knowledge, number, gift);
                cx.wake_by(cx.now);
            }
        }
        Ok(())
    }
}

/// Calling the roll.
impl RollCalls {
    /// Whether this archive has caught up since it last drew a start number.
    pub fn is_sure(&self) -> bool {
        self.knowledge.is_sure()
    }

    /// The archives that did not answer, if this archive has tried to catch up and could not.
    pub fn unheard(&self) -> Option<&BTreeSet<MachineId>> {
        self.catch_up.unheard()
    }

    /// What the best of this archive's reads since its start was worth, once one has ended.
    pub fn best_read(&self) -> Option<Certainty> {
        self.catch_up.best_read
    }

    pub fn is_calling(&self) -> bool {
        !self.calls.is_empty()
    }

    /// [`News::Called`] follows, once. It says that the call is not certain if nobody is left to wait for.
    pub fn begin(
        &mut self,
        cx: &mut Cx,
        caller: Caller,
        purpose: Purpose,
        scope: Scope,
        give_up_after: Option<Duration>,
    ) -> CallId {
        let id = CallId(cx.next_number());
        self.begin_as(cx, (id, caller), (Aim::Quorum(purpose), scope), give_up_after);
        cx.wake_by(cx.now);
        id
    }

    fn begin_as(
        &mut self,
        cx: &mut Cx,
        who: (CallId, Caller),
        what: (Aim, Scope),
        give_up_after: Option<Duration>,
    ) {
        self.prune(cx);
        self.memory.on_new_call(cx, who.1);
        self.calls.insert(who.0, Call::new(cx, &mut self.knowledge, who, what, give_up_after));
    }

    fn begin_own_calls(&mut self, cx: &mut Cx, view: View) {
        if let Some(id) = self.catch_up.next_read(cx) {
            self.begin_as(cx, (id, Caller::CatchUp), (Aim::Quorum(Purpose::Read), Scope::All), None);
        }
        if let Some(archive) = self.catch_up.next_comparison(cx, view, &self.knowledge.book) {
            let id = CallId(cx.next_number());
            self.begin_as(
                cx,
                (id, Caller::Comparison),
                (Aim::Compare(archive), Scope::All),
                Some(QUERY_TIMEOUT / 6),
            );
        }
        while let Some((id, Errand { producers, presents })) =
            self.confirmations.next_call(cx, view, &self.knowledge)
        {
            let what = (Aim::Quorum(Purpose::Announce), Scope::Producers(producers));
            self.begin_as(cx, (id, Caller::Check), what, None);
            self.calls.entry(id).and_modify(|call| call.present(presents));
        }
    }

    pub fn advance(&mut self, cx: &mut Cx, view: View, id: CallId) {
        let Some(call) = self.calls.get_mut(&id) else { return };
        let (caller, Some(roll)) =
            (call.caller, call.advance(cx, view, &mut self.knowledge, self.memory.of(call.caller)))
        else {
            return;
        };
        self.calls.remove(&id);
        match caller {
            Caller::CatchUp => self.catch_up.on_read(cx, &mut self.knowledge, id, roll),
            Caller::Comparison => self.catch_up.on_compared(cx, &self.knowledge.book),
            Caller::Check => self.confirmations.on_called(cx, view, &self.knowledge.book, id, &roll),
            _ => cx.tell(News::Called(caller, id, roll)),
        }
    }

    pub fn on_called(&mut self, cx: &mut Cx, view: View, conn: ConnId, nonce: Nonce, piece: Piece) {
        let asked = self.calls.iter_mut().find_map(|(&id, call)| Some((id, call.asked_with(nonce)?, call)));
        let Some((id, archive, call)) = asked else {
            return self.responses.pass_back(cx, conn, nonce, piece);
        };
        call.on_piece(cx, archive, conn, piece);
        if pause_between_steps(cx).is_zero() {
            self.advance(cx, view, id);
        } else {
            cx.wake_by(self.next_step);
        }
    }
}

/// A laptop lacks the batches that would show which of its announcements a new one covers. So it forgets a page that has
/// grown long, and is sent what the archives have now.
impl RollCalls {
    /// An open call may have counted answers for what a page holds, so this waits until there is none.
    fn prune(&mut self, cx: &Cx) {
        const LONG_PAGE: usize = 32;
        if cx.role != Role::Archive && !self.is_calling() {
            let mut tangled = self.knowledge.book.take_tangled();
            tangled.retain(|&producer| self.knowledge.book.of(producer).len() > LONG_PAGE);
            self.forget(tangled);
        }
    }

    /// If a page fills all the same, the open calls begin afresh. None has to do so twice.
    fn make_room(&mut self, cx: &mut Cx) {
        if cx.role != Role::Archive && !self.calls.values().any(|call| call.has_seen_room_made) {
            self.forget(self.knowledge.book.overflowed().clone());
            for call in self.calls.values_mut() {
                call.has_seen_room_made = true;
                call.begin_afresh();
            }
            cx.wake_by(cx.now);
        }
    }

    fn forget(&mut self, producers: BTreeSet<MachineId>) {
        for producer in producers {
            self.knowledge.book.forget(producer);
            self.memory.forget();
        }
    }
}

/// What an archive is asked and told.
impl RollCalls {
    pub fn on_call(
        &mut self,
        cx: &mut Cx,
        view: View,
        conn: ConnId,
        call: wire::Call,
        is_passed_on: bool,
    ) -> Handled {
        if let Some(gift) = call.gift.as_ref().filter(|_| !call.consults) {
            let named = call.producers.as_ref().map_or(0, Vec::len);
            self.confirmations.crowd.note(cx, named.max(gift.announcements.len()));
        }
        self.responses.on_call(cx, &mut self.knowledge, conn, call, is_passed_on)?;
        self.responses.advance(cx, view, &mut self.knowledge);
        Ok(())
    }

    pub fn on_pass_call(
        &mut self,
        cx: &mut Cx,
        conn: ConnId,
        archive: MachineId,
        call: Box<wire::Call>,
    ) -> Handled {
        self.responses.pass_on(cx, conn, archive, call)
    }

    pub fn on_announcements(&mut self, cx: &mut Cx, conn: ConnId, sent: Vec<wire::Announcement>) {
        let (news, mesh) = (self.knowledge.news_among(cx, sent), cx.roster.mesh());
        if !news.is_empty() {
            cx.check(conn, move || Outcome::Quorum(Finished::Made(verify_all(mesh, news))));
        }
    }

    /// A batch that we relayed has these three receipts.
    pub fn on_replicated(&mut self, cx: &mut Cx, view: View, batch: BatchRef, holders: Vec<MachineId>) {
        let run = Run { start: batch.first, end: batch.end(), base: None, tip: batch.id };
        self.pledging.wish(cx, batch.producer, Wish { run, holders });
        if self.confirmations.awaits(batch) {
            self.pledging.hurry(batch.producer);
        }
        self.begin_waits(cx, view, |awaited, _| awaited.tip == batch.id);
    }

    /// A publisher waits for a run whose last batch we are still relaying.
    pub fn on_await_ahead(&mut self, cx: &Cx, asker: Peer, run: Run) {
        self.ahead.insert(asker.conn, (asker, run, cx.now));
    }

    fn begin_waits(&mut self, cx: &mut Cx, view: View, is_due: impl Fn(&Run, crate::Now) -> bool) {
        for (conn, (asker, run, _)) in
            Vec::from_iter(self.ahead.extract_if(.., |_, (_, run, at)| is_due(run, *at)))
        {
            if let Err(reason) = self.on_await(cx, view, asker, asker.id, vec![run]) {
                cx.refuse(conn, reason);
            }
        }
    }

    /// A commit has ended, and these producers' durable runs have changed.
    pub fn on_committed(&mut self, cx: &mut Cx, view: View, producers: &[MachineId]) {
        if cx.role == Role::Archive {
            self.pledging.sign_what_is_durable(cx);
            if !self.is_sure() || self.is_calling() || self.responses.is_storing() {
                cx.wake_by(cx.now);
            }
            producers.iter().for_each(|&producer| self.sweep.on_changed(cx, view, producer));
        }
    }

    pub fn on_pledged(
        &mut self,
        cx: &mut Cx,
        archive: Peer,
        batch: BatchRef,
        answer: Option<Pledge>,
    ) -> Handled {
        if let Some(pledge) = &answer {
            self.links.on_pledged(cx, &mut self.knowledge, archive, batch, pledge);
        }
        self.pledging.on_pledged(cx, archive.conn, batch, answer)
    }

    pub fn on_await(
        &mut self,
        cx: &mut Cx,
        view: View,
        asker: Peer,
        producer: MachineId,
        runs: Vec<Run>,
    ) -> Handled {
        if producer == asker.id {
            self.ahead.remove(&asker.conn);
        }
        self.confirmations.on_await(
            cx,
            view,
            (&self.knowledge.book, &mut self.pledging),
            asker,
            producer,
            runs,
        )
    }

    pub fn on_ancestry_reply(
        &mut self,
        cx: &mut Cx,
        producer: MachineId,
        archive: MachineId,
        reply: Option<wire::Reply>,
    ) {
        self.confirmations.ancestry.on_reply(cx, producer, archive, reply);
    }

    pub fn on_check(&mut self, cx: &mut Cx, archive: Peer, producer: MachineId, runs: Vec<Run>) -> Handled {
        self.confirmations.add_check(cx, archive, producer, runs)
    }

    pub fn on_checked(
        &mut self,
        cx: &mut Cx,
        archive: Peer,
        awaited: u64,
        signature: Option<BundledSignature>,
    ) -> Handled {
        self.confirmations.on_checked(cx, archive, awaited, signature)
    }
}
