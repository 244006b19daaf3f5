//! Telling a publisher that its runs are announced.
//!
//! It cannot call the roll itself over its one connection, and one archive's word will not do. So its archive and two others
//! each see that the runs are in their books, have a quorum store those, and sign. One of any three is honest.
//!
//! An archive says no only if it cannot: no quorum answers, or the runs have ceased to come any nearer to being announced.
//! In a storm they may only be behind a queue, and the publisher hears nothing until they are through.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindmesh_seal::{BatchRef, BundledSignature, Domain, MachineId, MeshId, Signer};
use blindmesh_store::{Run, Shelf};
use rangemap::RangeSet;

use super::ancestry::Ancestry;
use super::announcement::{Verified, in_frames};
use super::book::runs_as_bytes;
use super::clerks::{self, Crowd};
use super::pledge::{Pledging, Wish};
use super::sweep::wishes_for;
use super::{Book, CallId, Certainty, Knowledge, Roll, View};
use crate::collector::Collector;
use crate::cx::Cx;
use crate::limits::{
    ANNOUNCEMENT_PAGE_BYTES, ANNOUNCING, AWAITED_RUNS, CALLS_PER_CONN, COPIES, FIRST_WORD, FRESH_BYTES,
    NAMED_PRODUCERS, REDIAL,
};
use crate::news::News;
use crate::peers::Peer;
use crate::refusal::Handled;
use crate::statement::{key_prefix, prefix};
use crate::wire::Message;
use crate::{ConnId, Now, Receipt, Refusal};

/// How many roll calls are under way for checks. Those that come meanwhile share the next.
const CALLS: usize = 2;
/// How long a run that is not in the book is waited for, before the other archives are asked for it.
const PAUSE: Duration = Duration::from_millis(400);
/// How long runs that live archives hold may come no nearer, while no line has a queue. The sweep has tried again by then.
const STANDSTILL: Duration = Duration::from_secs(45);

/// How many batches of one wait get their third copy again at a time. Only live writes do: a backlog is left to repair.
const MENDED_BATCHES: usize = 64;

/// A call that only gives takes no further check once it has this much. It queues that for every archive at once.
const PRESENTS_BYTES: usize = 64 << 10;
/// How much of the time that [`cost_of_call`] charges can be saved up.
const SAVINGS: Duration = Duration::from_secs(1);

/// How long a call for checks takes to earn. In a storm every archive makes them, and every archive answers each.
fn cost_of_call(cx: &Cx) -> Duration {
    let pairs = blindmesh_seal::saturating_u32(cx.roster.archives().len().pow(2));
    (Duration::from_micros(50) * pairs).min(SAVINGS)
}

/// The same for a call that only gives. Only the clerks make those.
fn cost_of_giving(cx: &Cx) -> Duration {
    Duration::from_millis(1) * blindmesh_seal::saturating_u32(cx.roster.archives().len())
}

/// Between two tries for runs that have been awaited for this long.
fn pause_after(age: Duration) -> Duration {
    PAUSE.max(age / 16).min(REDIAL)
}

/// What three archives sign: some runs of one producer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Awaited([u8; 32]);

impl Awaited {
    /// For these runs, in this order. Their bases are signed too, since archives take the publisher's word for those.
    pub fn of(producer: MachineId, runs: &[Run]) -> Self {
        let mut bytes = runs_as_bytes(producer, runs.iter().copied());
        bytes.extend(runs.iter().flat_map(|run| run.base.map_or([0; 32], |base| *base.as_bytes())));
        Self(blake3::derive_key("blindmesh 1 awaited runs", &bytes))
    }

    /// What names it in a message.
    pub fn prefix(self) -> u64 {
        prefix(&self.0)
    }

    /// Says that they are announced.
    pub fn sign(self, signer: &Signer) -> BundledSignature {
        signer.sign(Domain::Announced, &self.0).into()
    }

    /// How many of the archives have made one of these signatures.
    pub(crate) fn signers(self, roster: &blindmesh_roster::Roster, signatures: &[Receipt]) -> usize {
        let has_signed = |&archive: &MachineId| {
            let mut theirs = signatures.iter().take(COPIES).filter(|it| it.signer == key_prefix(archive));
            theirs.any(|it| self.is_signed_by(roster.mesh(), archive, &it.signature))
        };
        roster.archives().map(|archive| archive.id).filter(has_signed).count()
    }

    pub(crate) fn is_signed_by(self, mesh: MeshId, archive: MachineId, signature: &BundledSignature) -> bool {
        signature.verify(mesh, archive, Domain::Announced, &self.0).is_ok()
    }
}

#[derive(Default)]
pub(super) struct Confirmations {
    /// Those that wait with us. Each may have one wait for its own runs, and one for runs that a courier has brought it.
    waits: BTreeMap<(ConnId, Whose), Wait>,
    /// What we are to check, for those and for other archives.
    checks: Vec<Check>,
    pub ancestry: Ancestry,
    pub crowd: Crowd,
    /// When the calls so far will have been earned.
    spent_until: Now,
    /// When the next call that only gives may begin. None of that is saved up.
    next_giving: Now,
}

/// What a roll call is to have a quorum store: the pages of some producers, or else just some announcements.
#[derive(Default)]
pub(super) struct Errand {
    pub producers: BTreeSet<MachineId>,
    pub presents: Vec<Verified>,
}

/// Who checks for a wait.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Checkers {
    /// We do, and two holders.
    Holders,
    /// Our own check is put off, and they have yet to be asked or do not include us.
    Clerks,
    ClerksWithUs,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Whose {
    Own,
    Carried,
}

struct Wait {
    producer: MachineId,
    runs: Vec<Run>,
    awaited: Awaited,
    checkers: Checkers,
    /// When the others' answers were last excused: our own check was not done, or some line had a queue.
    excused_at: Now,
    signatures: Collector<BundledSignature>,
    /// Once our own check has passed: who answered it.
    heard: Option<BTreeSet<MachineId>>,
    next_mending: Now,
}

struct Check {
    /// A publisher, or another archive.
    asker: Peer,
    /// Which of its waits this is for. `None` if it gathers the signatures itself.
    wait: Option<Whose>,
    producer: MachineId,
    runs: Vec<Run>,
    awaited: Awaited,
    since: Now,
    /// When a quorum last answered, or else when it began.
    quorum_at: Now,
    /// How many of its positions are not announced, and when there was last a reason to hope for them.
    progress: (u64, Now),
    not_before: Now,
    next_search: Now,
    /// The call that it waits for, and whether the book covered the runs when that began.
    call: Option<(CallId, bool)>,
}

impl Confirmations {
    pub fn on_await(
        &mut self,
        cx: &mut Cx,
        view: View,
        (book, pledging): (&Book, &mut Pledging),
        asker: Peer,
        producer: MachineId,
        runs: Vec<Run>,
    ) -> Handled {
        let whose = if producer == asker.id { Whose::Own } else { Whose::Carried };
        self.checks.retain(|check| (check.asker.conn, check.wait) != (asker.conn, Some(whose)));
        let is_for_clerks = whose == Whose::Own && self.crowd.needs_clerks(cx);
        let not_before = cx.now + if is_for_clerks { clerks::TO_ANNOUNCE } else { Duration::ZERO };
        self.begin_check(cx, (asker, Some(whose)), producer, runs.clone(), not_before)?;
        if cx.is_writer(producer) {
            if !pledging.is_busy_with(producer) {
                wish_all(cx, view, book, pledging, producer, &runs);
            }
            pledging.hurry(producer);
        }
        let checkers = if is_for_clerks { Checkers::Clerks } else { Checkers::Holders };
        let (awaited, signatures) = (Awaited::of(producer, &runs), Collector::new(cx.now));
        let wait = Wait {
            producer,
            runs,
            awaited,
            checkers,
            excused_at: cx.now,
            signatures,
            heard: None,
            next_mending: cx.now,
        };
        self.waits.insert((asker.conn, whose), wait);
        Ok(())
    }

    pub fn add_check(&mut self, cx: &mut Cx, asker: Peer, producer: MachineId, runs: Vec<Run>) -> Handled {
        // A no to an earlier question about the same runs would pass for the answer to this one.
        self.checks.retain(|it| {
            (it.asker.conn, it.wait, it.producer, &it.runs) != (asker.conn, None, producer, &runs)
        });
        self.begin_check(cx, (asker, None), producer, runs, cx.now)
    }

    fn begin_check(
        &mut self,
        cx: &mut Cx,
        (asker, wait): (Peer, Option<Whose>),
        producer: MachineId,
        runs: Vec<Run>,
        not_before: Now,
    ) -> Handled {
        if runs.len() > AWAITED_RUNS || runs.iter().any(|run| run.start >= run.end) {
            return Err(Refusal::Malformed);
        }
        let awaited = Awaited::of(producer, &runs);
        if self.checks.iter().filter(|check| check.asker.conn == asker.conn).count() < 16 * CALLS_PER_CONN {
            self.checks.push(Check {
                asker,
                wait,
                producer,
                runs,
                awaited,
                since: cx.now,
                quorum_at: cx.now,
                progress: (u64::MAX, cx.now),
                not_before,
                next_search: cx.now + PAUSE,
                call: None,
            });
        } else {
            cx.send(asker.conn, &Message::Checked { awaited: awaited.prefix(), signature: None });
        }
        cx.wake_by(cx.now);
        Ok(())
    }

    /// What a new roll call is to announce, if one is due. It must be begun at once, under this id.
    pub fn next_call(&mut self, cx: &mut Cx, view: View, knowledge: &Knowledge) -> Option<(CallId, Errand)> {
        let open = BTreeSet::from_iter(self.checks.iter().filter_map(|check| Some(check.call?.0)));
        if self.checks.iter().all(|check| check.call.is_some()) || open.len() >= CALLS {
            return None;
        }
        let has_clerks = self.crowd.needs_clerks(cx);
        let giving = has_clerks.then(|| self.next_giving(cx, &knowledge.book)).flatten();
        giving.or_else(|| self.next_comparing(cx, view, knowledge, has_clerks))
    }

    /// Takes the checks whose runs the book matches.
    fn next_giving(&mut self, cx: &mut Cx, book: &Book) -> Option<(CallId, Errand)> {
        if !cx.is_due(self.next_giving) {
            return None;
        }
        let (mut id, mut presents, mut bytes) = (None, Vec::new(), 0);
        for check in self.checks.iter_mut().filter(|check| check.call.is_none()) {
            if bytes < PRESENTS_BYTES
                && cx.is_due(check.not_before)
                && let Some(matches) = book.matches(check.producer, &check.runs)
            {
                check.call = Some((*id.get_or_insert_with(|| CallId(cx.next_number())), true));
                bytes += matches.iter().map(|it| it.wire_bytes()).sum::<usize>();
                presents.extend(matches);
            }
        }
        let id = id?;
        self.next_giving = cx.now + cost_of_giving(cx);
        Some((id, Errand { presents, ..Errand::default() }))
    }

    fn next_comparing(
        &mut self,
        cx: &mut Cx,
        view: View,
        knowledge: &Knowledge,
        has_clerks: bool,
    ) -> Option<(CallId, Errand)> {
        if !cx.is_due(self.spent_until.saturating_sub(SAVINGS)) {
            return None;
        }
        let (mut id, mut producers) = (None, BTreeSet::new());
        for check in self.checks.iter_mut().filter(|check| check.call.is_none()) {
            let awaits_giving =
                || has_clerks && knowledge.book.matches(check.producer, &check.runs).is_some();
            if !cx.is_due(check.not_before) || awaits_giving() {
                continue;
            }
            let is_covered =
                self.ancestry.uncovered(cx, &knowledge.book, check.producer, &check.runs).is_empty();
            if !is_covered {
                self.ancestry.pursue(cx, view, &knowledge.book, check.producer, &check.runs);
            }
            if (is_covered || cx.is_due(check.next_search)) && producers.len() < NAMED_PRODUCERS {
                check.call = Some((*id.get_or_insert_with(|| CallId(cx.next_number())), is_covered));
                producers.insert(check.producer);
            }
        }
        let id = id?;
        self.spent_until = self.spent_until.max(cx.now) + cost_of_call(cx);
        Some((id, Errand { producers, ..Errand::default() }))
    }

    pub fn on_called(&mut self, cx: &mut Cx, view: View, book: &Book, id: CallId, roll: &Roll) {
        let (has_quorum, mut passed) = (roll.certainty == Certainty::Certain, Vec::new());
        for mut check in
            Vec::from_iter(self.checks.extract_if(.., |it| it.call.is_some_and(|call| call.0 == id)))
        {
            let was_covered = check.call.take().is_some_and(|(_, was_covered)| was_covered);
            // A split may only just have healed, and the archives not have dialled each other yet.
            if !has_quorum && cx.now < check.quorum_at + REDIAL + 2 * PAUSE {
                check.not_before = cx.now + PAUSE;
                self.checks.push(check);
                continue;
            }
            if has_quorum && !was_covered && check.is_worth_waiting_for(cx, view, book) {
                check.next_search = cx.now + pause_after(cx.now - check.since);
                check.quorum_at = cx.now;
                self.checks.push(check);
                continue;
            }
            if has_quorum && was_covered {
                passed.push(check);
            } else {
                self.end_check(cx, &check, roll, None);
            }
        }
        let statements = Vec::from_iter(passed.iter().map(|it| it.awaited.0.to_vec()));
        for (check, signature) in passed.iter().zip(cx.sign_all(Domain::Announced, &statements)) {
            self.end_check(cx, check, roll, Some(signature));
        }
        cx.wake_by(cx.now);
    }

    /// A check that has failed has no signature.
    fn end_check(&mut self, cx: &mut Cx, check: &Check, roll: &Roll, signature: Option<BundledSignature>) {
        let Some(key) = check.wait.map(|whose| (check.asker.conn, whose)) else {
            return cx
                .send(check.asker.conn, &Message::Checked { awaited: check.awaited.prefix(), signature });
        };
        if let Some((wait, signature)) = self.waits.get_mut(&key).zip(signature) {
            wait.signatures.add(cx.me(), signature);
            wait.excused_at = cx.now;
            wait.heard = Some(roll.answered.clone());
            wait.signatures.allow(cx, FIRST_WORD + cost_of_call(cx));
        } else if let Some(wait) = self.waits.remove(&key) {
            wait.tell(cx, check.asker.conn);
        }
    }

    pub fn on_checked(
        &mut self,
        cx: &mut Cx,
        archive: Peer,
        prefix: u64,
        signature: Option<BundledSignature>,
    ) -> Handled {
        for wait in self.waits.values_mut().filter(|wait| wait.signatures.is_waiting_for(archive.conn)) {
            if wait.awaited.prefix() == prefix {
                wait.signatures.stop_waiting_for(archive.conn);
                if signature.iter().any(|it| !wait.awaited.is_signed_by(cx.roster.mesh(), archive.id, it)) {
                    return Err(Refusal::BadStatement);
                }
                signature.iter().for_each(|it| _ = wait.signatures.add(archive.id, it.clone()));
                // One clerk has answered, so the others get about as long again before the next in rank are asked.
                if wait.checkers == Checkers::Clerks && wait.signatures.answers().len() == 1 {
                    wait.signatures.allow(cx, wait.signatures.age(cx.now) + FIRST_WORD + cost_of_giving(cx));
                }
            }
        }
        cx.wake_by(cx.now);
        Ok(())
    }

    /// Asks other archives to check too, and tells each publisher whose wait is over.
    pub fn advance(&mut self, cx: &mut Cx, view: View, knowledge: &Knowledge, pledging: &mut Pledging) {
        self.waits.retain(|&(conn, whose), wait| {
            let is_ours = |check: &Check| (check.asker.conn, check.wait) == (conn, Some(whose));
            if wait.signatures.answers().len() < COPIES
                && (wait.signatures.has_asked_any()
                    || self.ancestry.uncovered(cx, &knowledge.book, wait.producer, &wait.runs).is_empty())
            {
                if let Some(at) = wait.choose_checkers(cx, view, knowledge) {
                    self.checks.iter_mut().filter(|it| is_ours(it)).for_each(|it| it.not_before = at);
                }
                wait.ask_others(cx, view, knowledge);
            } else if wait.signatures.answers().len() < COPIES
                && cx.is_due(wait.next_mending)
                && !pledging.is_announcing(cx, wait.producer)
            {
                wait.mend(cx, view, &knowledge.book, pledging);
            }
            if view.follower.load().is_any_queuing() {
                wait.excused_at = cx.now;
            }
            let is_hopeless = wait.heard.is_some()
                && (wait.signatures.pending() == 0 || cx.is_due(wait.excused_at + 2 * ANNOUNCING));
            // Our own signature would not be enough, so our check need not end first.
            let have_all_declined = wait.signatures.has_asked_any()
                && wait.signatures.pending() == 0
                && wait.signatures.answers().is_empty();
            let is_over = wait.signatures.answers().len() >= COPIES || is_hopeless || have_all_declined;
            if is_over {
                wait.tell(cx, conn);
            }
            if is_over && wait.checkers == Checkers::Clerks {
                self.checks.retain(|check| !is_ours(check) || check.call.is_some());
            }
            !is_over
        });
    }

    /// Whether the clerks are about to be sent the announcement that ends with this batch.
    pub fn is_for_clerks(&self, tip: BatchRef) -> bool {
        self.waits.values().any(|wait| {
            wait.checkers == Checkers::Clerks && matches!(wait.runs[..], [run] if run.tip == tip.id)
        })
    }

    /// Whether a publisher waits for this batch.
    pub fn awaits(&self, batch: BatchRef) -> bool {
        let has_it = |run: &Run| run.positions().contains(&batch.first);
        self.waits.values().any(|wait| wait.producer == batch.producer && wait.runs.iter().any(has_it))
    }

    pub fn is_checking(&self) -> bool {
        !self.checks.is_empty()
    }

    pub fn on_closed(&mut self, conn: ConnId) {
        self.waits.retain(|&(asker, _), _| asker != conn);
        self.waits.values_mut().for_each(|wait| _ = wait.signatures.stop_waiting_for(conn));
        self.checks.retain(|check| check.asker.conn != conn);
    }
}

impl Check {
    /// For when a quorum has answered, and its books do not cover the runs yet.
    fn is_worth_waiting_for(&mut self, cx: &Cx, view: View, book: &Book) -> bool {
        let (announced, load) = (book.positions(self.producer), view.follower.load());
        let lacking =
            Vec::from_iter(self.runs.iter().flat_map(|run| Vec::from_iter(announced.gaps(&run.positions()))));
        let claimed = view.follower.claims().live_runs(self.producer).flat_map(|(_, runs)| runs);
        let held = RangeSet::from_iter(claimed.map(Run::positions));
        let is_held = lacking.iter().all(|positions| held.gaps(positions).next().is_none());
        let left = lacking.iter().fold(0, |sum: u64, it| sum.saturating_add(it.end - it.start));
        // Where most lines are full, so may those be on which its holders would tell of it.
        if left < self.progress.0 || is_held && load.is_any_queuing() || load.are_most_queuing(cx) {
            self.progress = (left, cx.now);
        }
        cx.now < self.progress.1 + if is_held { STANDSTILL } else { ANNOUNCING }
    }
}

impl Wait {
    /// For when nothing is about to announce the runs. Their holders may not have told us of them yet, or one may have failed.
    /// It takes three that are live to pledge, and repair is too slow for that: it first waits to be sure that one is dark.
    fn mend(&mut self, cx: &mut Cx, view: View, book: &Book, pledging: &mut Pledging) {
        self.next_mending = cx.now + pause_after(self.signatures.age(cx.now));
        cx.wake_by(self.next_mending);
        cx.tell(News::SeekHolders(self.producer));
        wish_all(cx, view, book, pledging, self.producer, &self.runs);
        if !cx.is_writer(self.producer) || view.follower.load().are_most_queuing(cx) {
            return;
        }
        let (announced, mut batches) = (book.positions(self.producer), Vec::new());
        for run in self.runs.iter().rev() {
            for gap in announced.gaps(&run.positions()) {
                let most = MENDED_BATCHES - batches.len();
                batches.extend(
                    cx.store.chain(Shelf::Held, self.producer, run, gap, true, most).unwrap_or_default(),
                );
            }
        }
        let live = batches.into_iter().rev().filter(|&(_, bytes)| bytes <= FRESH_BYTES);
        live.for_each(|(batch, _)| cx.tell(News::RelayAgain(batch)));
    }

    /// For when the book covers the runs. If our own check was put off, says until when.
    fn choose_checkers(&mut self, cx: &Cx, view: View, knowledge: &Knowledge) -> Option<Now> {
        if self.checkers != Checkers::Clerks || self.signatures.has_asked_any() {
            return None;
        }
        if knowledge.book.matches(self.producer, &self.runs).is_none() {
            self.checkers = Checkers::Holders;
        } else if clerks::include_us(cx, view, &knowledge.lists) {
            self.checkers = Checkers::ClerksWithUs;
        }
        Some(if self.checkers == Checkers::Clerks { cx.now + clerks::TO_ANSWER } else { cx.now })
    }

    /// Keeps enough others asked. Once one check has passed and they are slow, as many more are.
    fn ask_others(&mut self, cx: &mut Cx, view: View, knowledge: &Knowledge) {
        let counts_on_us = self.checkers != Checkers::Clerks || self.heard.is_some();
        let mut wanted = self.signatures.missing(cx, COPIES - usize::from(counts_on_us));
        if self.signatures.is_late(cx) {
            self.signatures.allow(cx, self.signatures.age(cx.now).max(FIRST_WORD));
        } else {
            wanted = wanted.saturating_sub(self.signatures.pending());
        }
        if wanted == 0 {
            return;
        }
        let conns = if self.checkers == Checkers::Holders {
            self.choose_holders(cx, view, knowledge, wanted)
        } else {
            let conns = self
                .signatures
                .choose(cx, wanted, |open| Some(clerks::rank(cx, view, &knowledge.lists, open)));
            let matches = knowledge.book.matches(self.producer, &self.runs).unwrap_or_default();
            for announcements in in_frames(&matches, ANNOUNCEMENT_PAGE_BYTES / 8) {
                cx.send_all(&conns, &Message::Announcements(announcements));
            }
            conns
        };
        cx.send_all(&conns, &Message::Check { producer: self.producer, runs: self.runs.clone() });
    }

    fn choose_holders(&mut self, cx: &Cx, view: View, knowledge: &Knowledge, wanted: usize) -> Vec<ConnId> {
        // Those that pledged have just been heard from, and hold the batches that link the runs to their announcements.
        let latest = knowledge
            .book
            .of(self.producer)
            .iter()
            .rev()
            .find(|it| self.runs.last().is_some_and(|run| it.spans(run)));
        let holders = latest.map(|it| it.announced().holders);
        self.signatures.choose(cx, wanted, |open| {
            let was_silent = self.heard.as_ref().is_some_and(|heard| !heard.contains(&open.peer));
            let is_holder = holders.is_some_and(|holders| holders.contains(&open.peer));
            Some((was_silent, view.follower.claims().is_last_choice(cx, open), !is_holder, open.rtt))
        })
    }

    /// Fewer than three signatures prove nothing. One says that our own check has passed, so another archive may do better.
    fn tell(&self, cx: &mut Cx, publisher: ConnId) {
        let signatures = self.signatures.answers();
        let count = if signatures.len() >= COPIES { COPIES } else { usize::from(self.heard.is_some()) };
        let brief = |(&signer, signature): (_, &BundledSignature)| Receipt {
            signer: key_prefix(signer),
            signature: signature.clone(),
            heads: None,
            life: None,
            unread: None,
        };
        let signatures = signatures.iter().take(count).map(brief).collect();
        cx.send(publisher, &Message::Announced { awaited: self.awaited.prefix(), signatures });
    }
}

/// For runs that went through another archive, or whose announcement failed. Those that are announced cost nothing.
fn wish_all(
    cx: &mut Cx,
    view: View,
    book: &Book,
    pledging: &mut Pledging,
    producer: MachineId,
    runs: &[Run],
) {
    let wishes: Vec<Wish> = runs.iter().flat_map(|run| wishes_for(cx, view, book, producer, run)).collect();
    wishes.into_iter().for_each(|wish| pledging.wish(cx, producer, wish));
    pledging.hurry(producer);
}
