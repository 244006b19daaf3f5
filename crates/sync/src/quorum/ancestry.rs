//! Seeing that announcements cover a publisher's run, on an archive that lacks some of its batches.
//!
//! With shares no archive need have all of a log, so a run may be announced only in pieces, and no store may link their tips. Two
//! things then do. A publisher says which of its runs follow each other, and its word will do, since the answer is only for
//! itself. And any one holder can show the batches, whose hashes need no trust.

use std::collections::BTreeMap;
use std::time::Duration;

use blindmesh_seal::{Batch, BatchId, LOSS_LOG, MachineId, MeshId};
use blindmesh_store::{Run, Shelf};
use bytes::Bytes;

use super::{Book, View};
use crate::Now;
use crate::cx::Cx;
use crate::limits::{AWAITED_RUNS, HEDGE};
use crate::news::News;
use crate::query::Asker;
use crate::wire::{Query, Reply};

/// A walk that outlasts one wait goes on at the next, if that comes within this time.
const KEPT_FOR: Duration = Duration::from_secs(600);
/// How many questions are open at once, for all producers.
const AT_ONCE: usize = 32;
/// An archive that has shown nothing is not asked again for this long.
const REST: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Ancestry {
    traces: BTreeMap<MachineId, Trace>,
    /// When each question was put, by producer and archive.
    open: BTreeMap<(MachineId, MachineId), Now>,
}

/// What has been learnt of one producer's chains.
#[derive(Default)]
struct Trace {
    /// The oldest first.
    walks: Vec<Walk>,
    resting_until: BTreeMap<MachineId, Now>,
    used_at: Now,
}

/// The way back along an announced chain, to learn which of its batches ends at some position.
struct Walk {
    from: BatchId,
    down_to: u64,
    /// The chain, as far as it has yet to be walked. It is announced, and so is all between it and `from`.
    rest: Run,
}

impl Walk {
    fn is_over(&self) -> bool {
        self.rest.end <= self.down_to
    }
}

/// What is left of an awaited run, once the announced pieces at its end have been taken off.
enum Remainder {
    /// No announcement is known to have this run's tip.
    Unlinked(Run),
    /// This piece of it is announced, but the batch before the piece is not known.
    Before(Run),
}

impl Ancestry {
    /// Those of a publisher's runs that the book is not known to cover.
    pub fn uncovered(&self, cx: &Cx, book: &Book, producer: MachineId, runs: &[Run]) -> Vec<Run> {
        runs.iter().copied().filter(|&run| self.remainder(cx, book, producer, run, runs).is_some()).collect()
    }

    fn walks(&self, producer: MachineId) -> &[Walk] {
        self.traces.get(&producer).map_or(&[], |it| &it.walks)
    }

    /// `None` if all of one of the `runs` is announced.
    fn remainder(
        &self,
        cx: &Cx,
        book: &Book,
        producer: MachineId,
        run: Run,
        runs: &[Run],
    ) -> Option<Remainder> {
        let walked = self.walks(producer).iter().filter(|it| it.from == run.tip).map(|it| it.rest);
        let mut piece = walked.min_by_key(|it| (it.end, it.start)).unwrap_or(Run { start: run.end, ..run });
        while run.start < piece.end {
            let rest = Run { start: run.start, ..piece };
            let starts = continuations(rest, runs).map(|it| self.announced_from(cx, book, producer, it));
            piece.start = starts.fold(piece.start, u64::min);
            if piece.start <= run.start {
                break;
            }
            if piece.end <= piece.start {
                return Some(Remainder::Unlinked(rest));
            }
            let before =
                cx.store.chain(Shelf::Listed, producer, &rest, piece.start - 1..piece.start, true, 1);
            match before.unwrap_or_default().first() {
                Some((batch, _)) if batch.end() == piece.start => {
                    (piece.end, piece.tip) = (batch.end(), batch.id)
                }
                _ => return Some(Remainder::Before(piece)),
            }
        }
        None
    }

    /// How far back from its tip one announcement is known to cover a run. If none has its tip, that is its end.
    fn announced_from(&self, cx: &Cx, book: &Book, producer: MachineId, run: Run) -> u64 {
        if book.covers(producer, &run, cx.roster, &cx.store) {
            return run.start;
        }
        let partial = book
            .of(producer)
            .iter()
            .filter(|it| run.start < it.run().start && it.covers(&last_of(run), cx.roster, &cx.store));
        let walked = self.walks(producer).iter().map(|it| it.rest);
        let linked = walked.filter(|it| (it.end, it.tip) == (run.end, run.tip));
        partial.map(|it| it.run()).chain(linked).map(|it| it.start).fold(run.end, u64::min)
    }

    /// Asks for the batches that could show one of those to be covered.
    pub fn pursue(&mut self, cx: &mut Cx, view: View, book: &Book, producer: MachineId, runs: &[Run]) {
        let asked_at = self.open.iter().filter(|((of, _), _)| *of == producer).map(|(_, &at)| at).max();
        if asked_at.is_some_and(|at| !cx.is_due(at + HEDGE)) {
            return;
        }
        for &run in runs {
            if self.open.len() >= AT_ONCE {
                return;
            }
            let Some(remainder) = self.remainder(cx, book, producer, run, runs) else { continue };
            let trace = self.traces.entry(producer).or_default();
            trace.used_at = cx.now;
            trace.resting_until.retain(|_, until| cx.now < *until);
            let walk = match remainder {
                Remainder::Unlinked(rest) => trace.walk_to(book, producer, rest, runs),
                Remainder::Before(piece) => trace.walk_through(run.tip, piece, runs),
            };
            let Some(&Walk { down_to, rest, .. }) = walk else { continue };
            let claims = view.follower.claims();
            let holders = claims.live_runs(producer).filter_map(|(archive, runs)| {
                let is_free = !trace.resting_until.contains_key(&archive)
                    && !self.open.contains_key(&(producer, archive));
                let has_it = runs.iter().any(|it| it.positions().contains(&(rest.end - 1)));
                let conn = cx.conns.to_archive(archive).filter(|_| is_free && has_it)?;
                let open = cx.conns.get(conn)?;
                Some((claims.is_last_choice(cx, open), open.rtt, archive, conn))
            });
            let Some((.., archive, conn)) = holders.min() else { continue };
            self.open.insert((producer, archive), cx.now);
            let query = Query::Batches { producer, run: rest, positions: down_to..rest.end };
            cx.tell(News::Ask { conn, asker: Asker::Ancestry { producer, archive }, query });
            return cx.wake_by(cx.now + HEDGE);
        }
    }

    pub fn on_reply(&mut self, cx: &mut Cx, producer: MachineId, archive: MachineId, reply: Option<Reply>) {
        self.open.remove(&(producer, archive));
        let Some(trace) = self.traces.get_mut(&producer) else { return };
        let batches = if let Some(Reply::Batches(batches)) = reply { batches } else { Vec::new() };
        let mut has_helped = false;
        for batch in batches.into_iter().map_while(|bytes| read_batch(cx.roster.mesh(), bytes)) {
            for walk in trace
                .walks
                .iter_mut()
                .filter(|it| !it.is_over() && (it.rest.end, it.rest.tip) == (batch.end(), batch.id()))
            {
                has_helped = true;
                walk.rest = match batch.prev() {
                    Some(tip) => Run { end: batch.first(), tip, ..walk.rest },
                    None => Run { end: 0, ..walk.rest },
                };
            }
        }
        if !has_helped {
            trace.resting_until.insert(archive, cx.now + REST);
        }
        cx.wake_by(cx.now);
    }

    pub fn keep_house(&mut self, now: Now) {
        self.traces.retain(|_, trace| now < trace.used_at + KEPT_FOR);
    }
}

impl Trace {
    /// The walk that is under way to a run's tip, or else the shortest that has not been tried.
    fn walk_to(&mut self, book: &Book, producer: MachineId, run: Run, runs: &[Run]) -> Option<&Walk> {
        let is_under_way =
            |it: &Walk| !it.is_over() && continuations(run, runs).any(|run| run.end == it.down_to);
        if let Some(index) = self.walks.iter().position(is_under_way) {
            return self.walks.get(index);
        }
        let walks = book.of(producer).iter().filter(|it| it.run().start < run.end).flat_map(|it| {
            let within = continuations(run, runs).take_while(|run| run.end < it.run().end);
            within.map(|awaited| Walk { from: it.tip().id, down_to: awaited.end, rest: it.run() })
        });
        let is_new =
            |new: &Walk| self.walks.iter().all(|it| (it.from, it.down_to) != (new.from, new.down_to));
        let shortest = walks.filter(is_new).min_by_key(|it| it.rest.end - it.down_to)?;
        self.begin(shortest, runs)
    }

    /// The walk through an announced piece of the awaited run whose tip is `from`.
    fn walk_through(&mut self, from: BatchId, piece: Run, runs: &[Run]) -> Option<&Walk> {
        // It has all that the walks through the later pieces have found, so a run may have any number of pieces.
        self.walks.retain(|it| it.from != from || it.down_to != it.rest.start);
        self.begin(Walk { from, down_to: piece.start, rest: piece }, runs)
    }

    /// Makes room by forgetting the oldest walk that does not say how far one of the `runs` has been proved.
    fn begin(&mut self, walk: Walk, runs: &[Run]) -> Option<&Walk> {
        if self.walks.len() > 2 * AWAITED_RUNS {
            let is_spare = |it: &Walk| runs.iter().all(|run| run.tip != it.from);
            self.walks.remove(self.walks.iter().position(is_spare).unwrap_or(0));
        }
        self.walks.push(walk);
        self.walks.last()
    }
}

/// The last position of a run.
fn last_of(run: Run) -> Run {
    Run { start: run.end - 1, ..run }
}

/// A batch's id covers the one that it names, so its signature need not be checked. That of an early account of losses does not.
fn read_batch(mesh: MeshId, bytes: Bytes) -> Option<Batch> {
    let batch = Batch::parse_trusted(mesh, bytes.clone()).ok()?;
    if batch.end() > LOSS_LOG { Batch::verify(mesh, bytes).ok() } else { Some(batch) }
}

/// A run, and then the same with each of the `runs` that follow it.
fn continuations(run: Run, runs: &[Run]) -> impl Iterator<Item = Run> {
    std::iter::successors(Some(run), |run| {
        let next = runs.iter().find(|next| (next.start, next.base) == (run.end, Some(run.tip)))?;
        Some(Run { end: next.end, tip: next.tip, ..*run })
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kit::{ARCHIVES, GATEWAYS, Kit, Sample, id, signer};
    use crate::quorum::Announcement;
    use crate::wire::{self, Passes, Pledge};

    /// A chain of batches of one object each. Chains of different sizes are the sides of a fork.
    fn chain(batches: u64, size: usize) -> Vec<Batch> {
        let (sample, mut chain) = (Sample::new(GATEWAYS[0], 0, size), Vec::<Batch>::new());
        for first in 0..batches {
            chain.push(sample.moved(GATEWAYS[0], first, chain.last().map(Batch::id)).batch);
        }
        chain
    }

    /// Whether an archive with no batches comes to confirm all of a chain, if these pieces are announced and shown to it.
    fn confirms(awaited: &[Batch], pieces: &[&[Batch]]) -> bool {
        let (mut kit, producer) = (Kit::new(ARCHIVES[4]), id(GATEWAYS[0]));
        let (mut book, mut ancestry) = (Book::default(), Ancestry::default());
        for piece in pieces {
            let (tip, passes) = (piece.last().unwrap(), Passes(Vec::new()));
            let pledge = |n: usize| Pledge::sign(&signer(ARCHIVES[n]), tip.id(), &passes, piece[0].first());
            let (head, pledges) = (tip.head().bytes().clone(), [0, 1, 2].map(pledge));
            let announcement =
                Announcement::parse(kit.roster.mesh(), wire::Announcement { head, passes, pledges });
            book.add(announcement.unwrap().trust(), &kit.roster, &kit.store);
        }
        let tip = awaited.last().unwrap();
        let run = Run { start: 0, end: tip.end(), base: None, tip: tip.id() };
        while let Some(remainder) = ancestry.remainder(&kit.cx(), &book, producer, run, &[run]) {
            let trace = ancestry.traces.entry(producer).or_default();
            let walk = match remainder {
                Remainder::Unlinked(rest) => trace.walk_to(&book, producer, rest, &[run]),
                Remainder::Before(piece) => trace.walk_through(run.tip, piece, &[run]),
            };
            let Some(&Walk { rest, .. }) = walk else { return false };
            let shown = pieces.iter().copied().flatten().find(|it| it.id() == rest.tip).unwrap();
            let reply = Reply::Batches(vec![shown.bytes().clone()]);
            ancestry.on_reply(&mut kit.cx(), producer, id(ARCHIVES[0]), Some(reply));
        }
        true
    }

    #[test]
    fn a_run_that_is_announced_in_any_number_of_pieces_is_confirmed() {
        let ours = chain(300, 1);
        assert!(confirms(&ours, &Vec::from_iter(ours.chunks(3))));
        assert!(confirms(&ours, &Vec::from_iter(ours.windows(6).step_by(3))));
    }

    #[test]
    fn a_run_is_not_confirmed_if_one_piece_is_unannounced_or_only_its_rival_is() {
        let (ours, rival) = (chain(9, 1), chain(9, 2));
        assert!(!confirms(&ours, &[&ours[..3], &ours[6..]]));
        assert!(!confirms(&ours, &[&ours[1..3], &ours[3..]]));
        assert!(!confirms(&ours, &[&rival[..3], &ours[3..]]));
        assert!(!confirms(&ours, &[&rival[..], &ours[3..]]));
    }
}
