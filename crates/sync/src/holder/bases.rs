//! Finding out whether the archives can give what a gateway's deltas rest on.
//!
//! A claim will not do, since rot may not have been noticed. So three archives read each base back: we ourselves, then those
//! that claim it, and last all the rest, whose claims may be on their way. Once one has, a holder that is dark or silent is
//! believed. If that still makes fewer than three, the answer waits for their repair.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindmesh_seal::{MAX_POSITION, MachineId};
use blindmesh_store::{Shelf, WriteNumber};

use super::{Holder, View};
use crate::cx::Cx;
use crate::limits::{COPIES, HEDGE};
use crate::statement::short;
use crate::wire::Message;
use crate::{ConnId, Fault, Now};

/// How many of one gateway's bases are sought at once.
const AT_ONCE: usize = 8;
/// An archive that claims a base has this long to read it, which may be from its bucket.
const READING: Duration = Duration::from_secs(60);
/// How long a question waits for the repair of a base that has too few copies.
const REPAIRING: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct BaseQuestions {
    open: BTreeMap<ConnId, Question>,
    /// Bases that have been read back, each with who asked. One may only just have been sent again, so it counts once this write is durable.
    read: Vec<(WriteNumber, ConnId, MachineId, u64)>,
}

struct Question {
    producer: MachineId,
    unsought: Vec<(u64, Option<u32>)>,
    searches: BTreeMap<u64, Search>,
    /// How the search for each of the other bases has ended.
    ends: Vec<(u64, End)>,
    asked_at: Now,
    /// Those that have let a reading wait too long. They are not asked to add to one that another has made.
    silent: BTreeSet<MachineId>,
}

#[derive(Default)]
struct Search {
    batch: Option<u32>,
    began_at: Now,
    has_tried_ours: bool,
    asked: BTreeSet<ConnId>,
    /// Those that have yet to answer, and until when they may.
    pending: BTreeMap<ConnId, (MachineId, Now)>,
    ask_more_at: Now,
    /// Whether each archive that has answered could read it.
    readings: BTreeMap<MachineId, bool>,
    /// How long the first intact reading took.
    took: Option<Duration>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum End {
    Shown,
    /// It can be read, but has too few copies.
    Scarce,
    /// None in reach can read it, and another may have it.
    OutOfReach,
    Lost,
}

impl Holder {
    pub fn on_want_bases(
        &mut self,
        cx: &mut Cx,
        asker: ConnId,
        producer: MachineId,
        positions: Vec<u64>,
        batches: Vec<Option<u32>>,
    ) {
        let unsought =
            positions.into_iter().zip(batches.into_iter().chain(std::iter::repeat(None))).collect();
        let question = Question {
            producer,
            unsought,
            searches: BTreeMap::new(),
            ends: Vec::new(),
            asked_at: cx.now,
            silent: BTreeSet::new(),
        };
        self.base_questions.open.insert(asker, question);
        cx.send(asker, &Message::SeekingBases);
        cx.wake_by(cx.now);
    }

    /// Reads our own copy back, for a gateway or for the archive that asks on its behalf.
    pub fn read_base(
        &mut self,
        cx: &mut Cx,
        asker: ConnId,
        producer: MachineId,
        position: u64,
        batch: Option<u32>,
    ) {
        let held = cx.store.at(Shelf::Held, producer, position.min(MAX_POSITION)).unwrap_or_default();
        match held.iter().find(|it| batch.is_none_or(|meant| meant == short(it.id))) {
            Some(&batch) => self.reread_base(cx, batch, asker, position),
            None => self.on_base_read(cx, asker, producer, position, false),
        }
    }

    pub(super) fn show_base_when_durable(
        &mut self,
        cx: &mut Cx,
        asker: ConnId,
        producer: MachineId,
        position: u64,
    ) {
        self.base_questions.read.push((cx.store.written(), asker, producer, position));
        cx.commit_now();
        self.show_durable_bases(cx);
    }

    pub(super) fn show_durable_bases(&mut self, cx: &mut Cx) {
        let (durable, is_stuck) = (cx.store.durable(), !cx.store.can_commit());
        let over = Vec::from_iter(
            self.base_questions.read.extract_if(.., |(write, ..)| *write <= durable || is_stuck),
        );
        for (write, asker, producer, position) in over {
            self.on_base_read(cx, asker, producer, position, write <= durable);
        }
    }

    pub(super) fn on_base_read(
        &mut self,
        cx: &mut Cx,
        asker: ConnId,
        producer: MachineId,
        position: u64,
        is_intact: bool,
    ) {
        if let Some(question) = self.base_questions.open.get_mut(&asker).filter(|it| it.producer == producer)
        {
            if let Some(search) = question.searches.get_mut(&position) {
                search.has_tried_ours = true;
                search.note_reading(cx, cx.me(), is_intact);
            }
            cx.wake_by(cx.now);
        } else if cx.conns.peer(asker).is_some_and(|peer| peer.is_archive()) {
            cx.send(asker, &Message::BaseRead { producer, position, is_intact });
        }
    }

    pub fn on_partner_base_read(
        &mut self,
        cx: &mut Cx,
        conn: ConnId,
        producer: MachineId,
        position: u64,
        is_intact: bool,
    ) {
        for question in self.base_questions.open.values_mut().filter(|it| it.producer == producer) {
            if let Some(search) = question.searches.get_mut(&position)
                && let Some((archive, _)) = search.pending.remove(&conn)
            {
                search.note_reading(cx, archive, is_intact);
            }
        }
        cx.wake_by(cx.now);
    }

    pub fn seek_bases(&mut self, cx: &mut Cx, view: View) {
        self.show_durable_bases(cx);
        let mut to_read = Vec::new();
        self.base_questions.open.retain(|&conn, question| {
            let Question { producer, unsought, searches, ends, asked_at, silent } = question;
            searches.retain(|&position, search| {
                if !search.has_tried_ours || search.goes_on(cx, view, (*producer, position), silent) {
                    return true;
                }
                let end = search.end(cx, view, *producer, position);
                if end != End::Scarce || cx.is_due(*asked_at + REPAIRING) {
                    ends.push((position, end));
                    return false;
                }
                if cx.is_due(search.ask_more_at) {
                    search.begin_again(cx);
                    to_read.extend((!search.has_tried_ours).then_some((
                        conn,
                        *producer,
                        position,
                        search.batch,
                    )));
                }
                true
            });
            while searches.len() < AT_ONCE
                && let Some((position, batch)) = unsought.pop()
            {
                searches.insert(position, Search { batch, began_at: cx.now, ..Search::default() });
                to_read.push((conn, *producer, position, batch));
            }
            if searches.is_empty() {
                let hears_most = cx.has_quorum && 2 * view.claims.live() > cx.roster.archives().len();
                let has = |end: End| ends.iter().any(|it| it.1 == end);
                let is_cut_off = !hears_most || cx.store.is_indexing() || has(End::Scarce);
                let lacking = Vec::from_iter(ends.iter().filter(|it| it.1 != End::Shown).map(|it| it.0));
                let are_lost = (has(End::Lost) && !has(End::OutOfReach) && !is_cut_off).then_some(true);
                let is_receiving = view.transfer.is_receiving(conn);
                cx.send(conn, &Message::Bases { lacking, is_cut_off, is_receiving, are_lost });
            }
            !searches.is_empty() && cx.conns.get(conn).is_some()
        });
        to_read.into_iter().for_each(|(conn, producer, position, batch)| {
            self.read_base(cx, conn, producer, position, batch)
        });
    }
}

impl Search {
    fn note_reading(&mut self, cx: &Cx, archive: MachineId, is_intact: bool) {
        self.readings.insert(archive, is_intact);
        if is_intact && self.took.is_none() {
            self.took = Some(cx.now - self.began_at);
            let until = cx.now + self.patience();
            self.pending.values_mut().for_each(|it| it.1 = it.1.min(until));
        }
    }

    fn intact(&self) -> usize {
        self.readings.values().filter(|&&is_intact| is_intact).count()
    }

    /// How long an archive that claims it has to read it.
    fn patience(&self) -> Duration {
        self.took.map_or(READING, |took| READING.min(5 * HEDGE + 2 * took))
    }

    /// Asks whoever is due. False once enough have answered, or nobody is left to.
    fn goes_on(
        &mut self,
        cx: &mut Cx,
        view: View,
        (producer, position): (MachineId, u64),
        silent: &mut BTreeSet<MachineId>,
    ) -> bool {
        let wanted = COPIES.saturating_sub(self.intact());
        if wanted == 0 {
            return false;
        }
        let is_live = |cx: &Cx, conn| {
            cx.conns.get(conn).and_then(|it| view.claims.get(it.peer)).is_some_and(|it| it.is_live)
        };
        let given_up = self.pending.extract_if(.., |&conn, it| !is_live(cx, conn) || cx.is_due(it.1));
        silent.extend(given_up.map(|(_, (archive, _))| archive));
        if self.pending.is_empty() || cx.is_due(self.ask_more_at) {
            let is_spared = |archive| {
                self.readings.get(archive) == Some(&true) || self.took.is_some() && silent.contains(archive)
            };
            let unasked = cx.conns.archives().filter(|&(conn, open)| {
                !self.asked.contains(&conn) && is_live(cx, conn) && !is_spared(&open.peer)
            });
            let unasked = unasked.map(|(conn, open)| (open.rtt, conn, open.peer));
            let (mut claiming, rest): (Vec<_>, Vec<_>) =
                unasked.partition(|&(.., archive)| view.claims.run_at(archive, producer, position).is_some());
            claiming.sort_unstable();
            claiming.truncate(wanted);
            let (next, time) =
                if claiming.is_empty() { (rest, 5 * HEDGE) } else { (claiming, self.patience()) };
            if !next.is_empty() || !self.pending.is_empty() {
                self.ask_more_at = cx.now + 2 * HEDGE;
                cx.wake_by(self.ask_more_at);
            }
            for (_, conn, archive) in next {
                self.asked.insert(conn);
                self.pending.insert(conn, (archive, cx.now + time));
                cx.send(conn, &Message::ReadBase { producer, position, batch: self.batch });
            }
        }
        !self.pending.is_empty()
    }

    fn end(&self, cx: &Cx, view: View, producer: MachineId, position: u64) -> End {
        // Claims do not outlast our restart, so an archive that we have not heard since may have it too.
        let may_have_it = view.claims.iter().filter(|&(archive, it)| {
            let is_unheard = archive != cx.me() && it.heard_at.is_none();
            !it.is_discounted && (is_unheard || view.claims.run_at(archive, producer, position).is_some())
        });
        let untried = may_have_it.filter(|(archive, it)| match self.readings.get(archive) {
            Some(is_intact) => !is_intact && it.faults.contains(Fault::ColdStoreDown),
            None => true,
        });
        match (self.intact(), untried.count()) {
            (0, 0) => End::Lost,
            (0, _) => End::OutOfReach,
            (intact, untried) if intact + untried >= COPIES => End::Shown,
            _ => End::Scarce,
        }
    }

    /// Has those asked again that could not read it, since they may have been repaired.
    fn begin_again(&mut self, cx: &mut Cx) {
        self.asked.clear();
        self.has_tried_ours = self.readings.get(&cx.me()) == Some(&true);
        self.ask_more_at = cx.now + 2 * HEDGE;
        cx.wake_by(cx.now);
    }
}
