//! Finding out whether the archives can give what a gateway's deltas rest on.
//!
//! A claim will not do, since rot may not have been noticed. So some archive reads each base back: we ourselves, then those
//! that claim it, one after another, and last all the rest, whose claims may be on their way.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindmesh_seal::{MAX_POSITION, MachineId};
use blindmesh_store::{Shelf, WriteNumber};

use super::{Holder, View};
use crate::cx::Cx;
use crate::limits::HEDGE;
use crate::statement::short;
use crate::wire::Message;
use crate::{ConnId, Now};

/// How many of one gateway's bases are sought at once.
const AT_ONCE: usize = 8;
/// An archive that claims a base has this long to read it, which may be from its bucket.
const READING: Duration = Duration::from_secs(60);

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
    lacking: Vec<u64>,
}

#[derive(Default)]
struct Search {
    batch: Option<u32>,
    has_tried_ours: bool,
    asked: BTreeSet<ConnId>,
    /// Those that have yet to answer, and until when they may.
    pending: BTreeMap<ConnId, Now>,
    ask_more_at: Now,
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
        let question = Question { producer, unsought, searches: BTreeMap::new(), lacking: Vec::new() };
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
            question.searches.entry(position).and_modify(|search| search.has_tried_ours = true);
            question.searches.retain(|&sought, _| !(is_intact && sought == position));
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
            let was_asked =
                question.searches.get_mut(&position).and_then(|search| search.pending.remove(&conn));
            if was_asked.is_some() && is_intact {
                question.searches.remove(&position);
            }
        }
        cx.wake_by(cx.now);
    }

    pub fn seek_bases(&mut self, cx: &mut Cx, view: View) {
        self.show_durable_bases(cx);
        let mut to_read = Vec::new();
        self.base_questions.open.retain(|&conn, Question { producer, unsought, searches, lacking }| {
            let failed =
                searches.extract_if(.., |&position, search| !search.goes_on(cx, view, *producer, position));
            lacking.extend(failed.map(|(position, _)| position));
            while searches.len() < AT_ONCE
                && let Some((position, batch)) = unsought.pop()
            {
                searches.insert(position, Search { batch, ..Search::default() });
                to_read.push((conn, *producer, position, batch));
            }
            if searches.is_empty() {
                let hears_most = cx.has_quorum && 2 * view.claims.live() > cx.roster.archives().len();
                let (is_cut_off, is_receiving) =
                    (!hears_most || cx.store.is_indexing(), view.transfer.is_receiving(conn));
                cx.send(conn, &Message::Bases { lacking: std::mem::take(lacking), is_cut_off, is_receiving });
            }
            !searches.is_empty() && cx.conns.get(conn).is_some()
        });
        to_read.into_iter().for_each(|(conn, producer, position, batch)| {
            self.read_base(cx, conn, producer, position, batch)
        });
    }
}

impl Search {
    /// Asks whoever is due. False once nobody is left to answer.
    fn goes_on(&mut self, cx: &mut Cx, view: View, producer: MachineId, position: u64) -> bool {
        if !self.has_tried_ours {
            return true;
        }
        let is_live = |cx: &Cx, conn| {
            cx.conns.get(conn).and_then(|it| view.claims.get(it.peer)).is_some_and(|it| it.is_live)
        };
        self.pending.retain(|&conn, until| is_live(cx, conn) && !cx.is_due(*until));
        if self.pending.is_empty() || cx.is_due(self.ask_more_at) {
            let unasked =
                cx.conns.archives().filter(|&(conn, _)| !self.asked.contains(&conn) && is_live(cx, conn));
            let (claiming, rest): (Vec<_>, Vec<_>) =
                unasked.partition(|(_, open)| view.claims.run_at(open.peer, producer, position).is_some());
            let (next, time) = match claiming.into_iter().min_by_key(|(_, open)| open.rtt) {
                Some(nearest) => (vec![nearest], READING),
                None => (rest, 5 * HEDGE),
            };
            for (conn, _) in next {
                self.asked.insert(conn);
                self.pending.insert(conn, cx.now + time);
                cx.send(conn, &Message::ReadBase { producer, position, batch: self.batch });
            }
            self.ask_more_at = cx.now + 2 * HEDGE;
            cx.wake_by(self.ask_more_at);
        }
        !self.pending.is_empty()
    }
}
