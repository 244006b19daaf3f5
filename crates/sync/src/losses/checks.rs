//! An archive's side of the question of what is lost.
//!
//! Nearly always, some archive is known to have all that is named, and the answer goes at once. Otherwise this archive makes a
//! certain read, and asks for every list afresh. It takes the producer's copies of what is lost, and has two other archives
//! find and sign whatever still is. All checks that are waiting share the next read.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindmesh_seal::{MachineId, Signature};
use blindmesh_store::{Run, WriteNumber};
use rangemap::RangeSet;

use super::rule::{lost_among, lost_sides, missing, pledged_by};
use super::{Asked, set_of, without};
use crate::cx::Cx;
use crate::follower::{Follower, Taking};
use crate::limits::{ASKED_STRETCHES, HEDGE, QUERY_CAPSULES, SILENCE};
use crate::membership::rosters_needed;
use crate::news::News;
use crate::peers::Peer;
use crate::query::Asker;
use crate::quorum::{Book, Certainty};
use crate::statement::key_prefix;
use crate::transfer::Transfer;
use crate::wire::{Loss, Message, Query, Question, SignedLoss, Standing, Verdict};
use crate::{ConnId, Now, Receipt};

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// The least time between two reads, and how long a batch that has only just landed gets to show before the first.
const PAUSE: Duration = Duration::from_millis(500);
/// How long a read that is not certain is tried again. Archives that have all just started need some seconds to meet.
const READING: Duration = SILENCE.saturating_mul(2);
/// The same for the other archives' signatures.
const SIGNING: Duration = SILENCE.saturating_mul(3);
/// How long a producer's copies may wait for us to ask for them. It waits a minute for the answer.
const ASKING: Duration = SILENCE.saturating_mul(8);
/// A courier's laptop asks for many gateways at once.
const CHECKS_PER_CONN: usize = 512;

/// What this part reads of the others.
#[derive(Clone, Copy)]
pub(crate) struct View<'a> {
    pub follower: &'a Follower,
    pub book: &'a Book,
    pub transfer: &'a Transfer,
}

#[derive(Default)]
pub(crate) struct LossChecks {
    /// By who asks, about whom, and whether it only wants a signature.
    checks: BTreeMap<(ConnId, MachineId, bool), Check>,
    /// When the read that is under way began, and whose announcements it is about.
    reading: Option<(Now, BTreeSet<MachineId>)>,
    next_read: Now,
    next_look: Now,
}

struct Check {
    asker: Peer,
    producer: MachineId,
    question: Question,
    asked: Asked,
    wish: Wish,
    since: Now,
    stage: Stage,
    has_sought_sides: bool,
}

enum Wish {
    /// The producer itself asks, with the runs that it could send again once it has been asked for those.
    Mending(Option<Vec<Run>>),
    /// A courier asks.
    Proof,
    /// Another archive has found this.
    Signature(Loss),
}

enum Stage {
    /// It has the start of its certain read, once there has been one.
    Reading(Option<Now>),
    /// The producer is sending its copies. So many bytes had come when any last did.
    Taking {
        lost: RangeSet<u64>,
        bytes: u64,
        moved_at: Now,
    },
    /// Our disk is to have this write, and the others have until then to give us the keys.
    Storing {
        lost: RangeSet<u64>,
        written: WriteNumber,
        until: Now,
    },
    Signing(Signing),
}

struct Signing {
    loss: Loss,
    signatures: BTreeMap<MachineId, Signature>,
    /// Each with whether it has answered.
    asked: BTreeMap<ConnId, bool>,
    since: Now,
    ask_more_at: Now,
}

impl LossChecks {
    pub fn on_question(
        &mut self,
        cx: &mut Cx,
        view: View,
        asker: Peer,
        (producer, question): (MachineId, Question),
        copies: Option<Vec<Run>>,
    ) {
        let wish = if asker.id == producer { Wish::Mending(copies) } else { Wish::Proof };
        self.begin(cx, view, asker, (producer, question), wish);
    }

    pub fn on_found(
        &mut self,
        cx: &mut Cx,
        view: View,
        archive: Peer,
        of: (MachineId, Question),
        loss: Loss,
    ) {
        self.begin(cx, view, archive, of, Wish::Signature(loss));
    }

    fn begin(
        &mut self,
        cx: &mut Cx,
        view: View,
        asker: Peer,
        (producer, question): (MachineId, Question),
        wish: Wish,
    ) {
        let key = (asker.conn, producer, matches!(wish, Wish::Signature(_)));
        let asked = Asked::of(producer, &question);
        let mut check = Check {
            asker,
            producer,
            question,
            asked,
            wish,
            since: cx.now,
            stage: Stage::Reading(None),
            has_sought_sides: false,
        };
        self.checks.remove(&key);
        if !check.advance(cx, view) {
            return;
        }
        if !cx.is_writer(producer)
            || self.checks.keys().filter(|it| it.0 == asker.conn).count() >= CHECKS_PER_CONN
        {
            return check.give_up(cx, &RangeSet::new());
        }
        cx.tell(News::AskAbout(producer));
        self.checks.insert(key, check);
        cx.wake_by(cx.now + LOOK_EVERY);
    }

    pub fn on_signature(&mut self, cx: &mut Cx, archive: Peer, prefix: u32, signature: Option<Signature>) {
        for check in self.checks.values_mut().filter(|it| it.asked.prefix() == prefix) {
            if let Stage::Signing(Signing { loss, signatures, asked, .. }) = &mut check.stage
                && let Some(has_answered @ false) = asked.get_mut(&archive.conn)
            {
                // One that does not verify may be for an earlier check of the same question.
                let good =
                    signature.filter(|it| check.asked.is_signed_by(cx.roster.mesh(), archive.id, loss, it));
                signatures.extend(good.map(|signature| (archive.id, signature)));
                (*has_answered, self.next_look) = (true, cx.now);
                cx.wake_by(cx.now);
            }
        }
    }

    /// Gives the producers whose announcements are to be read now, if any. That must end within [`SILENCE`].
    #[must_use]
    pub fn advance(&mut self, cx: &mut Cx, view: View) -> Option<BTreeSet<MachineId>> {
        if self.checks.is_empty() || !cx.is_due(self.next_look) {
            return None;
        }
        self.next_look = cx.now + LOOK_EVERY;
        cx.wake_by(self.next_look);
        self.checks.retain(|key, check| cx.conns.get(key.0).is_some() && check.advance(cx, view));
        if self.reading.is_some() || cx.now < self.next_read {
            return None;
        }
        let is_due = |it: &&Check| {
            matches!(it.stage, Stage::Reading(_))
                && (cx.now >= it.since + PAUSE || !matches!(it.wish, Wish::Mending(None)))
        };
        let producers = BTreeSet::from_iter(self.checks.values().filter(is_due).map(|it| it.producer));
        self.reading = (!producers.is_empty()).then(|| (cx.now, producers.clone()));
        self.reading.is_some().then_some(producers)
    }

    pub fn on_read(&mut self, cx: &mut Cx, certainty: Certainty) {
        let Some((began, producers)) = self.reading.take() else { return };
        self.next_read = began + PAUSE;
        for check in
            self.checks.values_mut().filter(|it| it.since <= began && producers.contains(&it.producer))
        {
            if let Stage::Reading(read_at @ None) = &mut check.stage {
                *read_at = (certainty >= Certainty::IfNobodyLies).then_some(began);
            }
        }
        self.next_look = cx.now;
        cx.wake_by(cx.now);
    }
}

impl Check {
    /// False once it has been answered.
    fn advance(&mut self, cx: &mut Cx, view: View) -> bool {
        let missing = missing(cx, view, self.producer, &self.question);
        match &mut self.stage {
            &mut Stage::Reading(read_at) => self.read(cx, view, missing, read_at),
            Stage::Taking { lost, bytes, moved_at } => {
                let arrived = crate::follower::Arrivals::bulk_bytes(view.transfer, self.asker.conn);
                if std::mem::replace(bytes, arrived) != arrived {
                    *moved_at = cx.now;
                }
                let taking = view.follower.taking_of(cx, view.transfer, self.producer);
                let is_over = match taking {
                    Taking::Unasked => cx.now > *moved_at + ASKING,
                    Taking::Coming => false,
                    Taking::InVain => cx.now > *moved_at + SILENCE,
                    Taking::Done => true,
                };
                if !is_over {
                    return true;
                }
                cx.tell(News::TakeCopies { conn: self.asker.conn, runs: Vec::new(), lost: RangeSet::new() });
                if matches!(taking, Taking::Unasked) {
                    self.give_up(cx, &missing);
                    return false;
                }
                let until = if seek_keys(cx, self.producer) { cx.now + 2 * HEDGE } else { cx.now };
                self.stage =
                    Stage::Storing { lost: std::mem::take(lost), written: cx.store.written(), until };
                cx.commit_now();
                true
            }
            Stage::Storing { lost, written, until } => {
                let is_unsynced = cx.store.durable() < *written && cx.now < *until + SILENCE;
                if lost.is_empty() && !is_unsynced {
                    (self.stage, self.since) = (Stage::Reading(None), cx.now);
                    return true;
                }
                let lost = &*lost & &missing;
                is_unsynced || cx.now < *until && !lost.is_empty() || self.prove(cx, view, &missing, lost)
            }
            Stage::Signing(signing) => {
                if signing.signatures.len() >= rosters_needed(cx.roster) {
                    let verdict = Verdict::Lost(signing.signed_loss(cx));
                    self.answer(cx, &missing, Some(verdict));
                    return false;
                }
                let is_hopeful = signing.ask_more(cx, view, self.producer, &self.question);
                if !is_hopeful {
                    self.give_up(cx, &missing);
                }
                is_hopeful
            }
        }
    }

    fn read(&mut self, cx: &mut Cx, view: View, missing: RangeSet<u64>, read_at: Option<Now>) -> bool {
        let (claims, me) = (view.follower.claims(), cx.me());
        let others = || claims.iter().filter(|&(archive, it)| archive != me && !it.is_discounted);
        let dark =
            BTreeSet::from_iter(others().filter(|(_, it)| it.is_dark(cx.now)).map(|(archive, _)| archive));
        let doubtful = without(missing.clone(), &pledged_by(view, self.producer, &dark));
        // A signature rests on nothing but fresh lists, since the asker's may be newer than ours.
        if !matches!(self.wish, Wish::Signature(_))
            && self.news_among(doubtful.clone()).is_empty()
            && self.wanted_among(cx, view, doubtful).is_empty()
        {
            self.answer(cx, &missing, None);
            return false;
        }
        // Only we can know that we have lost a side of a fork, so that waits for no read.
        let sides = self.wanted_among(cx, view, RangeSet::new());
        if !sides.is_empty() {
            return self.take(cx, &missing, sides, RangeSet::new());
        }
        let Some(read_at) = read_at.filter(|_| !cx.store.is_indexing()) else {
            let is_hopeful = cx.now < self.since + READING;
            if !is_hopeful {
                self.give_up(cx, &missing);
            }
            return is_hopeful;
        };
        // An archive that is unsure may not have found all that is on its disk yet.
        let unheard = others().filter(|&(archive, it)| !claims.is_fresh(archive, read_at) || it.is_unsure);
        let unheard = BTreeSet::from_iter(unheard.map(|(archive, _)| archive));
        if !unheard.is_subset(&dark) && cx.now < read_at + SILENCE {
            return true;
        }
        let lost = lost_among(missing.clone(), view, (self.producer, &self.question), &unheard);
        if lost.is_empty() && unheard.iter().any(|&it| claims.counts(it)) {
            let not_live = BTreeSet::from_iter(unheard.into_iter().filter(|&it| !claims.counts(it)));
            // An archive that is up, and will not say what it has, is no reason to think that all is well.
            if !self
                .news_among(lost_among(missing.clone(), view, (self.producer, &self.question), &not_live))
                .is_empty()
            {
                self.give_up(cx, &missing);
                return false;
            }
        }
        let wanted = self.wanted_among(cx, view, lost.clone());
        match &self.wish {
            Wish::Signature(loss) => {
                let is_agreed = without(loss.positions(), &lost).is_empty()
                    && (&set_of(loss.traceless.clone()) & &view.book.positions(self.producer)).is_empty();
                let signature = is_agreed.then(|| self.asked.sign(cx.signer, loss));
                cx.send(self.asker.conn, &Message::FoundToo { asked: self.asked.prefix(), signature });
                false
            }
            Wish::Mending(_) if !wanted.is_empty() => self.take(cx, &missing, wanted, lost),
            Wish::Mending(_) | Wish::Proof => self.prove(cx, view, &missing, lost),
        }
    }

    /// Fetches the producer's copies, or asks which it has. False if that has answered it.
    fn take(
        &mut self,
        cx: &mut Cx,
        missing: &RangeSet<u64>,
        wanted: RangeSet<u64>,
        lost: RangeSet<u64>,
    ) -> bool {
        let Wish::Mending(Some(runs)) = &self.wish else {
            self.answer(cx, missing, Some(Verdict::WantsCopies));
            return false;
        };
        cx.tell(News::TakeCopies { conn: self.asker.conn, runs: runs.clone(), lost: wanted });
        (self.stage, self.has_sought_sides) = (Stage::Taking { lost, bytes: 0, moved_at: cx.now }, true);
        true
    }

    /// Those that the producer does not know to be lost.
    fn news_among(&self, positions: RangeSet<u64>) -> RangeSet<u64> {
        without(positions, &self.question.positions(|it| it == Standing::Lost))
    }

    /// Those that we would take from the producer, with the sides of forks that we have lost.
    fn wanted_among(&self, cx: &Cx, view: View, lost: RangeSet<u64>) -> RangeSet<u64> {
        let Wish::Mending(copies) = &self.wish else { return RangeSet::new() };
        let sides = if self.has_sought_sides { RangeSet::new() } else { lost_sides(cx, view, self.producer) };
        let lost = &lost | &(&sides & &self.question.positions(|_| true));
        let wanted = match copies {
            // It offers unasked what it knows to be lost.
            None => self.news_among(lost),
            Some(runs) => &lost & &set_of(runs.iter().map(Run::positions)),
        };
        if wanted.is_empty() {
            return wanted;
        }
        // The producer has no seal for these, so a second copy would be no better than the first.
        without(wanted, &set_of(cx.store.unkeyed(self.producer).unwrap_or_default()))
    }

    /// Sets about getting signatures for what is newly lost. False if nothing is.
    fn prove(&mut self, cx: &mut Cx, view: View, missing: &RangeSet<u64>, lost: RangeSet<u64>) -> bool {
        let (lost, announced) = (self.news_among(lost), view.book.positions(self.producer));
        if lost.is_empty() {
            self.answer(cx, missing, None);
            return false;
        }
        // The rest is news at the next question.
        let first = |positions: RangeSet<u64>| Vec::from_iter(positions.into_iter().take(ASKED_STRETCHES));
        let loss = Loss { announced: first(&lost & &announced), traceless: first(without(lost, &announced)) };
        let signatures = BTreeMap::from([(cx.me(), self.asked.sign(cx.signer, &loss))]);
        self.stage = Stage::Signing(Signing {
            loss,
            signatures,
            asked: BTreeMap::new(),
            since: cx.now,
            ask_more_at: cx.now,
        });
        true
    }

    fn answer(&self, cx: &mut Cx, missing: &RangeSet<u64>, verdict: Option<Verdict>) {
        let mut stretches = Vec::from_iter(missing.iter().take(ASKED_STRETCHES).cloned());
        if let Some((last, all)) = stretches.last_mut().zip(missing.last()) {
            last.end = all.end;
        }
        cx.send(
            self.asker.conn,
            &Message::Losses { asked: self.asked.prefix(), missing: stretches, verdict },
        );
    }

    fn give_up(&self, cx: &mut Cx, missing: &RangeSet<u64>) {
        match self.wish {
            Wish::Signature(_) => {
                cx.send(self.asker.conn, &Message::FoundToo { asked: self.asked.prefix(), signature: None })
            }
            Wish::Mending(_) | Wish::Proof => self.answer(cx, missing, Some(Verdict::CannotTell)),
        }
    }
}

impl Signing {
    /// Keeps enough others asked, and asks as many more whenever those are slow. False if there is no more hope.
    fn ask_more(&mut self, cx: &mut Cx, view: View, producer: MachineId, question: &Question) -> bool {
        let pending = self
            .asked
            .iter()
            .filter(|&(&conn, has_answered)| !has_answered && cx.conns.get(conn).is_some())
            .count();
        let lacking = rosters_needed(cx.roster) - self.signatures.len();
        let wanted = if cx.now >= self.ask_more_at { lacking } else { lacking.saturating_sub(pending) };
        let unasked = cx.conns.archives().filter(|(conn, _)| !self.asked.contains_key(conn));
        let ranked =
            unasked.map(|(conn, open)| (view.follower.claims().is_last_choice(cx, open), open.rtt, conn));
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

    fn signed_loss(&self, cx: &Cx) -> SignedLoss {
        let brief = |(&signer, &signature): (_, &Signature)| Receipt {
            unread: None,
            signer: key_prefix(signer),
            signature: signature.into(),
            heads: None,
            life: None,
        };
        let signatures = self.signatures.iter().take(rosters_needed(cx.roster)).map(brief).collect();
        SignedLoss { loss: self.loss.clone(), signatures }
    }
}

/// A producer keeps no seals, but an archive that has lost only the bodies still has them. Says whether any was asked.
fn seek_keys(cx: &mut Cx, producer: MachineId) -> bool {
    let mut capsules = BTreeSet::new();
    for batch in cx.store.unkeyed_batches_of(producer, usize::MAX).unwrap_or_default() {
        capsules.extend(cx.store.capsules_named_by(&batch).unwrap_or_default());
    }
    let capsules =
        Vec::from_iter(capsules.into_iter().filter(|id| !cx.store.has_capsule(id)).take(QUERY_CAPSULES));
    for conn in cx.conns.archive_ids().into_iter().filter(|_| !capsules.is_empty()) {
        cx.tell(News::Ask { conn, asker: Asker::Keys, query: Query::Capsules(capsules.clone()) });
    }
    !capsules.is_empty()
}
