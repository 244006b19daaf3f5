//! What to ask for next of one producer: what is scarce, else a gap, else the other side of a fork.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::{MachineId, saturating_usize};
use blindmesh_store::Run;
use rangemap::RangeSet;

use super::{Choice, Fetcher, View};
use crate::cx::Cx;
use crate::follower::forks::all_that_counts;
use crate::follower::need::{Need, Ours, depths};
use crate::follower::{Claims, is_partial};
use crate::limits::{ALARM_GRACE, COPIES, RECEIPTS_DUE, RELAY_GRACE, WANTS};
use crate::wire::Lane;
use crate::{ConnId, Now};

/// A gap is worth cutting if it would take this many answers.
const ANSWERS_WORTH_STRIPES: u64 = 4;
/// How many of a producer's runs are compared with ours while it still has gaps. A thief can make thousands.
const COMPARED_AT_ONCE: usize = 32;

impl Fetcher {
    pub(super) fn choose(&mut self, cx: &mut Cx, view: &View, producer: MachineId) -> Option<Choice> {
        if view.arrivals.is_finishing_for(producer) || self.spare_requests(producer) == 0 {
            return None;
        }
        self.pending.get_mut(&producer)?.is_hashing = false;
        let claims = self.claims_to_follow(cx, view, producer);
        if let Some(trusted) = all_that_counts(cx.roster, &cx.store, producer) {
            return self.choose_trusted(cx, producer, trusted, &claims);
        }
        let runs: Vec<_> = claims.iter().map(|&(_, run)| run).collect();
        let mut gaps = view.share.ours(cx, producer).gaps(&runs);
        self.open_for(producer).for_each(|request| gaps.remove(request.positions.clone()));
        let has_gaps = !gaps.is_empty();
        // What there is no room for would only be sent again and again, and keep all that follows it waiting.
        for (batch, _) in cx.store.unfit().filter(|(batch, _)| batch.producer == producer) {
            gaps.remove(batch.first..batch.end());
        }
        if !has_gaps && self.open_for(producer).next().is_none() {
            return self
                .choose_fork(cx, view, producer, claims)
                .or_else(|| self.choose_offer(cx, view, producer));
        }
        let gaps = self.without_what_is_coming(cx.now, producer, gaps);
        let is_only_gap = gaps.len() == 1;
        let mut gap = self.choose_gap(cx, view, producer, gaps.into_iter());
        if let Some((positions, copies)) = &mut gap
            && let Some(side) = view.share.side_to_repair(producer, positions)
        {
            let is_of_it = |&(conn, run): &(ConnId, Run)| {
                cx.conns.get(conn).is_some_and(|open| side.contains(&(open.peer, run.tip)))
            };
            let sources = Vec::from_iter(claims.iter().copied().filter(is_of_it));
            let (copies, need) = (sources.len().min(*copies), Need::Gap(positions.clone()));
            return (!sources.is_empty()).then_some(Choice { copies, need, sources });
        }
        let fewest_copies = gap.as_ref().map_or(COPIES, |&(_, copies)| copies);
        if let Some(fork) = self.choose_scarce_fork(cx, view, producer, &claims, fewest_copies) {
            return Some(fork);
        }
        let (mut positions, copies) = gap?;
        let is_pressed = self.pending.get(&producer)?.scarce.is_some()
            || self.open_for(producer).any(|request| request.copies < COPIES);
        if copies >= COPIES && is_pressed && self.open_for(producer).next().is_some() {
            // More stripes would only take the line from what is in danger.
            return None;
        }
        let (len, stride) = (positions.end - positions.start, self.pending.get(&producer)?.stride);
        if is_only_gap && stride.is_some_and(|stride| len / stride >= ANSWERS_WORTH_STRIPES) {
            positions.end = positions.start + len.div_ceil(self.spare_requests(producer) as u64);
        }
        let sources_of =
            |position| claims.iter().copied().filter(move |(_, run)| run.positions().contains(&position));
        // Archives that wait in the same queues ask for different batches, and can then serve each other. It is
        // always the first gap that is cut, so the runs stay few. But a false claim shows only if the same
        // position is asked for again and again.
        let must_wait = sources_of(positions.start).all(|(conn, _)| view.load.is_queuing(conn));
        if let Some(unserved_at) =
            self.pending.get(&producer)?.unserved_at.filter(|at| positions.contains(at))
        {
            positions.start = unserved_at;
        } else if must_wait && cx.role == Role::Archive {
            positions.start += cx.random_below(positions.end - positions.start);
        }
        Some(Choice { copies, sources: sources_of(positions.start).collect(), need: Need::Gap(positions) })
    }

    /// What is coming by another way is asked for only when there is nothing else.
    fn without_what_is_coming(
        &mut self,
        now: Now,
        producer: MachineId,
        gaps: RangeSet<u64>,
    ) -> RangeSet<u64> {
        let mut rest = gaps.clone();
        if let Some(pending) = self.pending.get_mut(&producer) {
            pending.coming.retain(|_, until| now < *until);
            pending.coming.keys().for_each(|&position| rest.remove(position..position + 1));
        }
        if rest.is_empty() { gaps } else { rest }
    }

    /// A made-up claim has the fewest copies of all, and would always go first. So those of archives
    /// that have let us down wait while the others' leave anything to ask for. Those that were overdue take turns.
    fn claims_to_follow(&mut self, cx: &mut Cx, view: &View, producer: MachineId) -> Vec<(ConnId, Run)> {
        let mut claims = self.reachable_claims(cx, view, producer);
        let overdue_at =
            |conn| self.pending.get(&producer)?.overdue_at.get(&cx.conns.get(conn)?.peer).copied();
        let rank_of = |&(conn, _): &(ConnId, Run)| (conn, (overdue_at(conn), view.is_last_choice(cx, conn)));
        let rank = BTreeMap::from_iter(claims.iter().map(rank_of));
        for worst in BTreeSet::from_iter(rank.values()).into_iter().rev().skip(1).rev() {
            let is_followed = |(conn, _): &(ConnId, Run)| rank[conn] <= *worst;
            let runs = Vec::from_iter(claims.iter().filter(|it| is_followed(it)).map(|&(_, run)| run));
            if !view.share.ours(cx, producer).gaps(&runs).is_empty() {
                claims.retain(is_followed);
                break;
            }
        }
        claims
    }

    /// The unsettled claims of archives that we can ask now.
    fn reachable_claims(&mut self, cx: &mut Cx, view: &View, producer: MachineId) -> Vec<(ConnId, Run)> {
        let (now, is_capped) = (cx.now, view.suspects.is_capped(cx, producer));
        let Some(pending) = self.pending.get_mut(&producer) else { return Vec::new() };
        pending.fruitless.retain(|_, until| now < *until);
        // Whatever else it was asked for would wait behind its overdue answer.
        for open in self.open.values().filter(|it| it.is_overdue).filter_map(|it| cx.conns.get(it.conn)) {
            if pending.claimers.contains(&open.peer) {
                pending.fruitless.entry(open.peer).or_insert(now);
            }
        }
        pending.claimers.retain(|&archive| cx.conns.to_archive(archive).is_some());
        let usable = pending.claimers.iter().filter(|archive| !pending.fruitless.contains_key(archive));
        let usable = usable.filter_map(|&archive| {
            Some((cx.conns.to_archive(archive)?, view.claims.runs(archive, producer)))
        });
        let claims = usable.flat_map(|(conn, runs)| runs.iter().map(move |&run| (conn, run)));
        claims.filter(|(_, run)| !is_capped || view.claims.is_attested(producer, run.end - 1)).collect()
    }

    /// The first part with the fewest copies. But a part that has only just appeared with fewer than
    /// three is being relayed, perhaps to us, and asking its first archive would only slow that down.
    fn choose_gap(
        &mut self,
        cx: &mut Cx,
        view: &View,
        producer: MachineId,
        gaps: impl Iterator<Item = Range<u64>>,
    ) -> Option<(Range<u64>, usize)> {
        let live: Vec<_> =
            view.claims.live_runs(producer).flat_map(|(_, runs)| runs).map(Run::positions).collect();
        let parts: Vec<_> = gaps.take(64).flat_map(|gap| depths(gap, live.iter().cloned())).collect();
        let scarce = || parts.iter().filter(|(_, copies)| *copies < COPIES);
        let now = cx.now;
        let noticed = &mut self.pending.get_mut(&producer)?.scarce;
        noticed.take_if(|(end, _)| scarce().all(|(part, _)| part.start >= *end));
        *noticed = noticed.or(scarce().map(|(part, _)| (part.end, now)).next_back());
        let overdue = noticed.filter(|&(_, since)| now >= since + self.grace_for_relays(cx, view));
        let overdue_end = overdue.map_or(0, |(end, _)| end);
        if let Some((part, copies)) =
            scarce().filter(|(part, _)| part.start < overdue_end).min_by_key(|(_, copies)| *copies)
        {
            return Some((part.clone(), *copies));
        }
        let mut safe = parts.iter().filter(|(_, copies)| *copies >= COPIES).map(|(part, _)| part.clone());
        let mut stretch = safe.next()?;
        safe.for_each(|part| stretch.end = if part.start == stretch.end { part.end } else { stretch.end });
        Some((stretch, COPIES))
    }

    /// How long a scarce batch is left to whoever may be relaying it to us. Behind a large object it may
    /// wait long, and fetching it as well would only halve our line.
    fn grace_for_relays(&self, cx: &mut Cx, view: &View) -> Duration {
        match cx.role {
            Role::Archive
                if cx
                    .conns
                    .archives()
                    .any(|(conn, _)| view.arrivals.is_receiving_large(conn, Lane::UrgentLarge)) =>
            {
                ALARM_GRACE
            }
            // What an archive had before we met is not being relayed to us, and safe objects would take the line.
            Role::Archive if cx.now < self.met_at + RELAY_GRACE => Duration::ZERO,
            Role::Archive if cx.conns.archives().any(|(_, open)| open.is_crowded) => ALARM_GRACE / 2,
            // In a storm relays are slow, and have-lists late. If all asked, relays would be slower still.
            Role::Archive if self.pause.is_upload_arriving(cx.now) => RECEIPTS_DUE,
            Role::Archive => RELAY_GRACE,
            _ => Duration::ZERO,
        }
    }

    /// The side of a fork that has fewer copies than this. By their positions, each side would pass for a copy of the other.
    fn choose_scarce_fork(
        &mut self,
        cx: &Cx,
        view: &View,
        producer: MachineId,
        claims: &[(ConnId, Run)],
        fewer_than: usize,
    ) -> Option<Choice> {
        let mut sources_by_run = BTreeMap::<Run, Vec<(ConnId, Run)>>::new();
        claims.iter().for_each(|&claim| sources_by_run.entry(claim.1).or_default().push(claim));
        let ours = view.share.ours(cx, producer);
        ours.runs().iter().for_each(|run| _ = sources_by_run.remove(run));
        let mut few = Vec::from_iter(sources_by_run.into_iter().filter(|(_, by)| by.len() < fewer_than));
        few.sort_by_key(|(_, sources)| sources.len());
        let mut lagging = BTreeSet::new();
        for (run, sources) in few.into_iter().take(COMPARED_AT_ONCE) {
            match ours.rival(&run) {
                Some(need) if self.open_for(producer).any(|it| need.overlaps(&it.positions)) => {}
                Some(need) => return Some(Choice { copies: sources.len(), need, sources }),
                None => {
                    lagging.extend(sources.iter().filter_map(|&(conn, _)| Some(cx.conns.get(conn)?.peer)))
                }
            }
        }
        // An archive that only lags is settled now, or each ranking would look its tip up in the index.
        let is_settled = |runs: &[Run]| runs.len() <= COMPARED_AT_ONCE && ours.has_all(runs);
        for archive in lagging.into_iter().filter(|&it| is_settled(view.claims.runs(it, producer))) {
            self.pending.get_mut(&producer)?.claimers.remove(&archive);
        }
        None
    }

    /// With no gaps left, the fingerprints are compared. A claim that matches is settled.
    fn choose_fork(
        &mut self,
        cx: &mut Cx,
        view: &View,
        producer: MachineId,
        claims: Vec<(ConnId, Run)>,
    ) -> Option<Choice> {
        let mut compared = BTreeSet::new();
        for &(_, run) in &claims {
            if let Some(need) =
                compared.insert(run).then(|| view.share.ours(cx, producer).fork(&run)).flatten()
            {
                let sources: Vec<_> = claims.iter().copied().filter(|&(_, other)| other == run).collect();
                return Some(Choice { copies: sources.len(), need, sources });
            }
        }
        let guess = guess_a_side(cx, view, producer, &claims);
        if guess.is_none() {
            self.settle_claims(producer);
        }
        guess
    }

    /// Nothing more is wanted from the archives that could be asked.
    fn settle_claims(&mut self, producer: MachineId) {
        if let Some(pending) = self.pending.get_mut(&producer) {
            pending.claimers.retain(|archive| pending.fruitless.contains_key(archive));
        }
    }

    /// Each trusted run is fetched from its tip backwards, so that every batch is proved to be trusted as it comes.
    fn choose_trusted(
        &mut self,
        cx: &mut Cx,
        producer: MachineId,
        trusted: Vec<Run>,
        claims: &[(ConnId, Run)],
    ) -> Option<Choice> {
        if self.open_for(producer).next().is_some() {
            return None;
        }
        let choice = |run: Run| {
            let need = Ours::of(cx, producer).fork(&run)?;
            let claimers = claims.iter().filter(|(_, claim)| claim.positions().contains(&(run.end - 1)));
            let sources = Vec::from_iter(claimers.map(|&(conn, _)| (conn, run)).collect::<BTreeSet<_>>());
            (!sources.is_empty()).then_some(Choice { copies: sources.len(), need, sources })
        };
        let mut choices: Vec<_> = trusted.into_iter().filter_map(choice).collect();
        if choices.is_empty() {
            self.settle_claims(producer);
            if self.pending.get(&producer)?.claimers.is_empty() {
                self.pending.remove(&producer);
            }
            return None;
        }
        // At random, so that a tip which nobody has does not hold up the others.
        Some(choices.swap_remove(saturating_usize(cx.random_below(choices.len() as u64))))
    }

    /// What no archive has any more waits for no turn, since its producer is waiting to hear whether it is lost.
    pub(super) fn ask_for_last_copies(&mut self, cx: &mut Cx, view: &View) {
        let offering = Vec::from_iter(self.offers.keys().filter_map(|&conn| Some(cx.conns.get(conn)?.peer)));
        for producer in offering {
            if self.may_ask_radio_of(producer)
                && !self.is_refused_by(cx, producer)
                && !view.arrivals.is_finishing_for(producer)
                && let Some((conn, run, need @ Need::Gap(_))) = self.offer_of(cx, view.claims, producer)
            {
                self.ask(cx, view, producer, (conn, run), need, 0);
            }
        }
    }

    /// Whether a producer has only just been asked for its own copies, and none came or was kept.
    pub(in crate::follower) fn is_refused_by(&self, cx: &Cx, producer: MachineId) -> bool {
        let until = self.pending.get(&producer).and_then(|pending| pending.fruitless.get(&producer));
        until.is_some_and(|&until| cx.now < until)
    }

    /// Half of the requests are kept for archives.
    fn may_ask_radio_of(&self, producer: MachineId) -> bool {
        !self.is_asking_radio_of(producer)
            && self.open.values().filter(|request| request.is_of_radio).count() < WANTS / 2
    }

    /// The last resort: the producer's own radio, for a side of a fork that the archives have lost.
    fn choose_offer(&mut self, cx: &mut Cx, view: &View, producer: MachineId) -> Option<Choice> {
        let Some((conn, run, need)) = self.offer_of(cx, view.claims, producer) else {
            if self.pending.get(&producer)?.claimers.is_empty() {
                self.pending.remove(&producer);
            }
            return None;
        };
        let is_rested = self.pending.get(&producer)?.fruitless.is_empty();
        let has_room = self.all_open_for(producer).next().is_none() && self.may_ask_radio_of(producer);
        (is_rested && has_room).then(|| Choice { copies: 0, need, sources: vec![(conn, run)] })
    }

    /// Any archive takes a last copy, whether or not that is in its share.
    pub(in crate::follower) fn offer_of(
        &self,
        cx: &Cx,
        claims: &Claims,
        producer: MachineId,
    ) -> Option<(ConnId, Run, Need)> {
        // It may have other connections, on which it has only come to trade records.
        let offers = cx.conns.of_peer(producer).filter_map(|(conn, _)| Some((conn, self.offers.get(&conn)?)));
        let (conn, (offered, lost)) = offers.last()?;
        let (ours, mut lost) = (Ours::of(cx, producer), lost.clone());
        // The producer has no seal for these, so a second copy would be no better than the first.
        let unkeyed = cx.store.unkeyed(producer).unwrap_or_default();
        unkeyed.iter().for_each(|positions| lost.remove(positions.clone()));
        // They are not held either, so only the list shows how far back a side of a fork has come.
        let rival = |run: &Run| match ours.fork(run)? {
            need if unkeyed.iter().any(|it| need.overlaps(it)) => {
                Ours::on(&cx.store, blindmesh_store::Shelf::Listed, producer).rival(run)
            }
            _ => ours.rival(run),
        };
        let mut gaps = &ours.gaps(offered) & &lost;
        claims.live_runs(producer).flat_map(|(_, runs)| runs).for_each(|run| gaps.remove(run.positions()));
        let mut runs = offered.iter().filter(|run| lost.overlaps(&run.positions()));
        match gaps.first() {
            Some(gap) => {
                Some((conn, *runs.find(|run| run.positions().contains(&gap.start))?, Need::Gap(gap.clone())))
            }
            None => runs.find_map(|run| Some((conn, *run, rival(run)?))),
        }
    }
}

/// Whoever holds a position takes every side of a fork there, since those that do not hold it count its copies by position.
fn guess_a_side(cx: &mut Cx, view: &View, producer: MachineId, claims: &[(ConnId, Run)]) -> Option<Choice> {
    let mut guesses = Vec::new();
    for claimed in claims.chunk_by(|a, b| a.0 == b.0).filter(|claimed| claimed.len() > 1 && is_partial(cx)) {
        let sides =
            view.share.ours(cx, producer).unknown_sides(&Vec::from_iter(claimed.iter().map(|&(_, run)| run)));
        guesses.extend(sides.into_iter().map(|(run, need)| ((claimed[0].0, run), need)));
    }
    if guesses.is_empty() {
        return None;
    }
    let (source, need) = cx.random_choice(&guesses)?.clone();
    Some(Choice { copies: COPIES - 1, need, sources: vec![source] })
}
