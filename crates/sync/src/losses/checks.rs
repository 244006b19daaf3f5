//! An archive's side of the question of what is lost.
//!
//! Nearly always, an archive in reach has all that is named, and the answer goes at once. Otherwise this archive makes a
//! certain read, and asks for every list afresh. It takes the producer's copies of what is lost or unfound, and has other archives
//! find and sign whatever still is, and whatever is back. All checks that are waiting share the next read.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindmesh_seal::{MachineId, Signature};
use blindmesh_store::{Result, Run, WriteNumber};
use rangemap::RangeSet;

use super::rule::{Search, announced, lost_sides, sealed, search, to_call_lost, unclaimed, unexplained};
use super::signing::Signing;
use super::{Asked, set_of, without};
use crate::cx::Cx;
use crate::follower::{Follower, Taking};
use crate::limits::{ARCHIVES_NAMED, ASKED_STRETCHES, HEDGE, QUERY_CAPSULES, SILENCE};
use crate::news::News;
use crate::peers::Peer;
use crate::query::Asker;
use crate::quorum::{Book, Certainty, Purpose};
use crate::statement::key_prefix;
use crate::transfer::Transfer;
use crate::wire::{Found, Loss, Message, Query, Question, Sealed, Standing, Unheard, Verdict};
use crate::{ConnId, Now};

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// The least time between two reads, and how long a batch that has only just landed gets to show before the first.
const PAUSE: Duration = Duration::from_millis(500);
/// How long a read that is not certain is tried again. Archives that have all just started need some seconds to meet.
const READING: Duration = SILENCE.saturating_mul(2);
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
    /// When the roll call that is under way began, what for, and whose announcements it is about.
    reading: Option<(Now, Purpose, BTreeSet<MachineId>)>,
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
    /// The last write when the producer's copies had been taken.
    taken: Option<WriteNumber>,
    /// Once there has been a certain read: the members that have not said what they have since.
    unheard: Option<BTreeSet<MachineId>>,
    /// The positions whose announcements we have had a quorum store, once that has been tried.
    spread: Option<RangeSet<u64>>,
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
        bytes: u64,
        moved_at: Now,
    },
    /// Our disk is to have those, and the others have until then to give us the keys.
    Storing {
        until: Now,
    },
    /// A quorum is to store the announcements of these positions.
    Spreading(RangeSet<u64>),
    Signing(Signing),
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
            taken: None,
            unheard: None,
            spread: None,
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
            if let Stage::Signing(signing) = &mut check.stage
                && signing.on_answer(cx, check.asked, archive, signature)
            {
                self.next_look = cx.now;
                cx.wake_by(cx.now);
            }
        }
    }

    /// Gives the producers whose announcements are to be read or spread now, if any. That must end within [`SILENCE`].
    #[must_use]
    pub fn advance(&mut self, cx: &mut Cx, view: View) -> Option<(Purpose, BTreeSet<MachineId>)> {
        if self.checks.is_empty() || !cx.is_due(self.next_look) {
            return None;
        }
        self.next_look = cx.now + LOOK_EVERY;
        cx.wake_by(self.next_look);
        self.checks.retain(|key, check| cx.conns.get(key.0).is_some() && check.advance(cx, view));
        if self.reading.is_some() {
            return None;
        }
        let is_due = |it: &Check, purpose| match it.stage {
            Stage::Spreading(_) => purpose == Purpose::Announce && it.spread.is_none(),
            Stage::Reading(_) if purpose == Purpose::Read && cx.now >= self.next_read => {
                cx.now >= it.since + PAUSE || !matches!(it.wish, Wish::Mending(None))
            }
            _ => false,
        };
        let (purpose, producers) = [Purpose::Announce, Purpose::Read].into_iter().find_map(|purpose| {
            let due = self.checks.values().filter(|it| is_due(it, purpose));
            Some((purpose, BTreeSet::from_iter(due.map(|it| it.producer)))).filter(|it| !it.1.is_empty())
        })?;
        self.reading = Some((cx.now, purpose, producers.clone()));
        Some((purpose, producers))
    }

    pub fn on_read(&mut self, cx: &mut Cx, certainty: Certainty) {
        let Some((began, purpose, producers)) = self.reading.take() else { return };
        if purpose == Purpose::Read {
            self.next_read = began + PAUSE;
        }
        for check in
            self.checks.values_mut().filter(|it| it.since <= began && producers.contains(&it.producer))
        {
            match (&mut check.stage, purpose) {
                (Stage::Reading(read_at @ None), Purpose::Read) => {
                    *read_at = (certainty >= Certainty::IfNobodyLies).then_some(began);
                }
                (Stage::Spreading(positions), Purpose::Announce) if check.spread.is_none() => {
                    let is_stored = certainty == Certainty::Certain;
                    check.spread = Some(if is_stored { std::mem::take(positions) } else { RangeSet::new() });
                }
                _ => {}
            }
        }
        self.next_look = cx.now;
        cx.wake_by(cx.now);
    }
}

impl Check {
    /// False once it has been answered. While the index has to be read first, nothing is concluded.
    fn advance(&mut self, cx: &mut Cx, view: View) -> bool {
        let is_open = search(cx, view, self.producer, &self.question).and_then(|it| self.step(cx, view, &it));
        is_open.unwrap_or_else(|_| {
            let is_reading = matches!(self.stage, Stage::Reading(_));
            let is_hopeful = cx.now < self.since + if is_reading { READING } else { ASKING };
            if !is_hopeful {
                self.give_up(cx, &RangeSet::new());
            }
            is_hopeful
        })
    }

    fn step(&mut self, cx: &mut Cx, view: View, search: &Search) -> Result<bool> {
        let missing = &search.missing;
        match &mut self.stage {
            &mut Stage::Reading(read_at) => self.read(cx, view, search, read_at),
            Stage::Taking { bytes, moved_at } => {
                let arrived = crate::follower::Arrivals::bulk_bytes(view.transfer, self.asker.conn);
                if std::mem::replace(bytes, arrived) != arrived {
                    *moved_at = cx.now;
                }
                self.since = cx.now;
                let taking = view.follower.taking_of(cx, view.transfer, self.producer);
                let is_over = match taking {
                    Taking::Unasked => cx.now > *moved_at + ASKING,
                    Taking::Coming => false,
                    Taking::InVain => cx.now > *moved_at + SILENCE,
                    Taking::Done => true,
                };
                if !is_over {
                    return Ok(true);
                }
                let is_unasked = matches!(taking, Taking::Unasked);
                let until =
                    if !is_unasked && seek_keys(cx, self.producer)? { cx.now + 2 * HEDGE } else { cx.now };
                cx.tell(News::TakeCopies { conn: self.asker.conn, runs: Vec::new(), lost: RangeSet::new() });
                if is_unasked {
                    self.give_up(cx, missing);
                    return Ok(false);
                }
                self.taken = Some(cx.store.written());
                self.stage = Stage::Storing { until };
                cx.commit_now();
                Ok(true)
            }
            &mut Stage::Storing { until } => {
                if !self.has_stored(cx) && cx.now < until + SILENCE {
                    return Ok(true);
                }
                if self.unheard.is_none() {
                    (self.stage, self.since) = (Stage::Reading(None), cx.now);
                    return Ok(true);
                }
                Ok(cx.now < until && !self.lacked(cx, view, missing).is_empty()
                    || self.conclude(cx, view, search)?)
            }
            Stage::Spreading(_) => Ok(self.spread.is_none() || self.conclude(cx, view, search)?),
            Stage::Signing(signing) => {
                let verdict = if let Some(signed) = signing.signed_loss(cx) {
                    Some(Verdict::Lost(signed))
                } else if signing.ask_more(cx, view, self.producer, &self.question) {
                    return Ok(true);
                } else {
                    signing.is_of_a_lack().then_some(Verdict::CannotTell)
                };
                self.answer(cx, missing, verdict);
                Ok(false)
            }
        }
    }

    fn read(&mut self, cx: &mut Cx, view: View, search: &Search, read_at: Option<Now>) -> Result<bool> {
        let (claims, me, missing) = (view.follower.claims(), cx.me(), &search.missing);
        let others = || claims.iter().filter(|&(archive, _)| archive != me);
        let dark =
            BTreeSet::from_iter(others().filter(|(_, it)| it.is_dark(cx.now)).map(|(archive, _)| archive));
        let doubtful = unclaimed(cx, view, self.producer, missing, &dark);
        // A signature rests on nothing but fresh lists, since the asker's may be newer than ours.
        let is_all_well = !matches!(self.wish, Wish::Signature(_))
            && self.news_among(&doubtful).is_empty()
            && self.wanted_among(cx, view, &doubtful)?.is_empty();
        if is_all_well && self.found_in(search).is_empty() {
            self.answer(cx, missing, None);
            return Ok(false);
        }
        // Only we can know that we have lost a side of a fork, so that waits for no read.
        let sides = self.wanted_among(cx, view, &RangeSet::new())?;
        if !sides.is_empty() {
            return Ok(self.take(cx, missing, sides));
        }
        let Some(read_at) = read_at.filter(|_| !cx.store.is_indexing()) else {
            let is_hopeful = cx.now < self.since + READING;
            match (is_hopeful, is_all_well) {
                (true, _) => {}
                (false, true) => self.answer(cx, missing, None),
                (false, false) => self.give_up(cx, missing),
            }
            return Ok(is_hopeful);
        };
        // An archive that is unsure may not have found all that is on its disk yet.
        let unheard = others().filter(|&(archive, it)| !claims.is_fresh(archive, read_at) || it.is_unsure);
        let mut unheard = BTreeSet::from_iter(unheard.map(|(archive, _)| archive));
        if !unheard.is_subset(&dark) && cx.now < read_at + SILENCE {
            return Ok(true);
        }
        // One that has failed its audits is no proof of a copy. But neither has it said that it lacks what it claims.
        let claims_any =
            |archive| claims.runs(archive, self.producer).iter().any(|it| missing.overlaps(&it.positions()));
        unheard.extend(others().filter(|&(id, it)| it.is_discounted && claims_any(id)).map(|(id, _)| id));
        let not_live = BTreeSet::from_iter(unheard.iter().copied().filter(|&it| !claims.counts(it)));
        let of = (self.producer, &self.question);
        let lacked = unexplained(cx, view, of, missing, &unheard);
        // An archive that is up, and will not say what it has, is no reason to think that all is well.
        if lacked.is_empty() && !self.news_among(&unexplained(cx, view, of, missing, &not_live)).is_empty() {
            self.give_up(cx, missing);
            return Ok(false);
        }
        let wanted = self.wanted_among(cx, view, &lacked)?;
        self.unheard = Some(unheard);
        if wanted.is_empty() { self.conclude(cx, view, search) } else { Ok(self.take(cx, missing, wanted)) }
    }

    /// Fetches the producer's copies, or asks which it has. False if that has answered it.
    fn take(&mut self, cx: &mut Cx, missing: &RangeSet<u64>, wanted: RangeSet<u64>) -> bool {
        let Wish::Mending(Some(runs)) = &self.wish else {
            self.answer(cx, missing, Some(Verdict::WantsCopies));
            return false;
        };
        cx.tell(News::TakeCopies { conn: self.asker.conn, runs: runs.clone(), lost: wanted });
        (self.stage, self.has_sought_sides) = (Stage::Taking { bytes: 0, moved_at: cx.now }, true);
        true
    }

    fn has_stored(&self, cx: &Cx) -> bool {
        self.taken.is_none_or(|written| cx.store.durable() >= written)
    }

    /// What is lost or unfound. Nothing is before there has been a certain read.
    fn lacked(&self, cx: &Cx, view: View, missing: &RangeSet<u64>) -> RangeSet<u64> {
        let lacked = |unheard| unexplained(cx, view, (self.producer, &self.question), missing, unheard);
        self.unheard.as_ref().map(lacked).unwrap_or_default()
    }

    /// Those that the producer does not know to be lost.
    fn news_among(&self, positions: &RangeSet<u64>) -> RangeSet<u64> {
        positions & &self.question.positions(|it| it != Standing::Lost)
    }

    /// What the producer wants to hear of again, and an archive in reach seems to have.
    fn found_in(&self, search: &Search) -> RangeSet<u64> {
        without(self.question.positions(|it| it == Standing::Lost), &search.missing)
    }

    /// Those that we would take from the producer, with the sides of forks that we have lost.
    fn wanted_among(&self, cx: &Cx, view: View, lost: &RangeSet<u64>) -> Result<RangeSet<u64>> {
        let Wish::Mending(copies) = &self.wish else { return Ok(RangeSet::new()) };
        let sides = if self.has_sought_sides { RangeSet::new() } else { lost_sides(cx, view, self.producer) };
        let lost = lost | &(&sides & &self.question.positions(|_| true));
        let wanted = match copies {
            // It offers unasked what it knows to be lost.
            None => without(lost, &self.question.positions(|it| it == Standing::Lost)),
            Some(runs) => &lost & &set_of(runs.iter().map(Run::positions)),
        };
        if wanted.is_empty() {
            return Ok(wanted);
        }
        // The producer has no seal for these, so a second copy would be no better than the first.
        Ok(without(wanted, &set_of(cx.store.unkeyed(self.producer)?)))
    }

    /// Signs what another archive has found, or sets about getting signatures for what is news. False if that is all.
    fn conclude(&mut self, cx: &mut Cx, view: View, search: &Search) -> Result<bool> {
        let (lacked, found) = (self.lacked(cx, view, &search.missing), self.found_in(search));
        let unheard = self.unheard.iter().flatten().map(|&it| key_prefix(it)).take(ARCHIVES_NAMED);
        let unheard = Some(Unheard(unheard.collect())).filter(|it| !it.0.is_empty());
        let lost = |unheard| to_call_lost(view, (self.producer, &self.question), &lacked, unheard);
        let lost = self.unheard.as_ref().map(lost).unwrap_or_default();
        let in_book = view.book.positions(self.producer);
        // Where we cannot trace the claims, we only put it to the archives that can.
        let traced = without(found.clone(), &search.untraced);
        let announced = &traced & &announced(cx, view, self.producer, &self.question)?;
        let announced = &announced | &(&without(found.clone(), &traced) & &in_book);
        let to_spread = match &self.wish {
            Wish::Signature(loss) => set_of(loss.found.iter().flat_map(|it| it.announced.clone())),
            Wish::Mending(_) | Wish::Proof => announced.clone(),
        };
        let Some(announced) =
            self.spread.as_ref().map(|it| it & &announced).or(to_spread.is_empty().then(RangeSet::new))
        else {
            (self.stage, self.since) = (Stage::Spreading(announced), cx.now);
            return Ok(true);
        };
        let is_agreed = |loss: &Loss| {
            let Found { held, announced: theirs } = loss.found.clone().unwrap_or_default();
            let is_within = |some: RangeSet<u64>, all: &RangeSet<u64>| without(some, all).is_empty();
            is_within(loss.positions(), if loss.unheard.is_some() { &lacked } else { &lost })
                && (&set_of(loss.traceless.clone()) & &in_book).is_empty()
                && is_within(set_of(held), &traced)
                && is_within(set_of(theirs), &announced)
        };
        if let Wish::Signature(loss) = &self.wish {
            let signature = is_agreed(loss).then(|| self.asked.sign(cx.signer, loss));
            cx.send(self.asker.conn, &Message::FoundToo { asked: self.asked.prefix(), signature });
            return Ok(false);
        }
        // The rest is news at the next question.
        let first =
            |positions: &RangeSet<u64>| Vec::from_iter(positions.iter().take(ASKED_STRETCHES).cloned());
        let (news, unheard) = match self.news_among(&lost) {
            lost if lost.is_empty() => (self.news_among(&lacked), unheard),
            lost => (lost, None),
        };
        // A loss is signed alone, so that earlier releases can check it. It is news only once.
        let tells_of_found = !found.is_empty() && (news.is_empty() || unheard.is_some());
        let loss = Loss {
            announced: first(&(&news & &in_book)),
            traceless: first(&without(news.clone(), &in_book)),
            unheard: unheard.clone().filter(|_| !news.is_empty()),
            found: tells_of_found.then(|| Found { held: first(&found), announced: first(&announced) }),
        };
        if loss == Loss::default() {
            self.answer(cx, &search.missing, None);
            return Ok(false);
        }
        let signature = is_agreed(&loss).then(|| self.asked.sign(cx.signer, &loss));
        (self.stage, self.since) = (Stage::Signing(Signing::new(cx, loss, signature)), cx.now);
        Ok(true)
    }

    fn answer(&self, cx: &mut Cx, missing: &RangeSet<u64>, verdict: Option<Verdict>) {
        let mut stretches = Vec::from_iter(missing.iter().take(ASKED_STRETCHES).cloned());
        if let Some((last, all)) = stretches.last_mut().zip(missing.last()) {
            last.end = all.end;
        }
        let (verdict, found) = match verdict {
            Some(Verdict::Lost(signed)) if signed.loss.positions().is_empty() => {
                (None, Some(Box::new(signed)))
            }
            verdict => (verdict, None),
        };
        // If the index cannot say, the producer keeps its copies, and asks again.
        let sealed = match &self.wish {
            Wish::Mending(Some(copies)) if self.has_stored(cx) => {
                sealed(&cx.store, self.producer, copies).ok()
            }
            _ => None,
        };
        let sealed = sealed
            .filter(|it| !it.is_empty())
            .map(|it| Box::new(Sealed(it.into_iter().take(ASKED_STRETCHES).collect())));
        let asked = self.asked.prefix();
        cx.send(self.asker.conn, &Message::Losses { asked, missing: stretches, verdict, found, sealed });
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

/// A producer keeps no seals, but an archive that has lost only the bodies still has them. Says whether any was asked.
fn seek_keys(cx: &mut Cx, producer: MachineId) -> Result<bool> {
    let mut capsules = BTreeSet::new();
    for batch in cx.store.unkeyed_batches_of(producer, usize::MAX)? {
        capsules.extend(cx.store.capsules_named_by(&batch)?);
    }
    let capsules =
        Vec::from_iter(capsules.into_iter().filter(|id| !cx.store.has_capsule(id)).take(QUERY_CAPSULES));
    for conn in cx.conns.archive_ids().into_iter().filter(|_| !capsules.is_empty()) {
        cx.tell(News::Ask { conn, asker: Asker::Keys, query: Query::Capsules(capsules.clone()) });
    }
    Ok(!capsules.is_empty())
}
