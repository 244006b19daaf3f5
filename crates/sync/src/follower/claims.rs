//! What each archive says that it holds, and whether that counts right now.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use blindmesh_roster::{Role, Roster};
use blindmesh_seal::{BatchId, BatchRef, MachineId};
use blindmesh_store::{Band, Layers, Run};
use indexmap::IndexMap;
use indexmap::map::Entry;
use minicbor::{Decode, Encode};
use rangemap::RangeSet;

use super::HaveList;
use super::claimers::Claimers;
use super::have::{Pool, is_well_formed, is_within};
use super::heartbeat::Asked;
use super::pledged::Pledged;
use crate::Fault;
use crate::Now;
use crate::alerts::Faults;
use crate::cx::Cx;
use crate::limits::{
    DIVERGENCES_PER_LIST, EXTRA_CLAIMS, HEARSAY_RUNS, LIVE_AFTER_CLOSE, LIVE_FOR, ORDINARY_CLAIMS,
    STRANDED_RUNS, USUAL_VARIETY,
};
use crate::peers::Conn;
use crate::wire::{Divergence, Overlaps, ProducerRuns};

/// One entry for each current archive. An archive's own is among them, and states only what is durable.
#[derive(Default)]
pub(crate) struct Claims {
    /// In order of id.
    holders: IndexMap<MachineId, Claimant, foldhash::fast::RandomState>,
    claimers: Claimers,
    pool: Pool,
    /// Our own list, while we are an archive that is out. The disk is still there when we return.
    set_aside: Option<(MachineId, HaveList)>,
    /// Whether we are an archive that has yet to refill, and so may ourselves be a signer that has lost its copy.
    pub is_ours_missing: bool,
    /// The producers that we have asked all archives about, and until when their answers are waited for.
    pub asking_until: BTreeMap<MachineId, Now>,
    /// On an archive: the last batch of each announcement, and the three that pledged it.
    announced: foldhash::HashMap<MachineId, Vec<(BatchRef, [MachineId; 3])>>,
    /// Goes up whenever a census could come out differently.
    version: u64,
}

pub(crate) struct Claimant {
    pub list: HaveList,
    /// That list as it was at its first heartbeat since we started.
    pub first_list: HaveList,
    /// The part of `list` that it has only pledged so far.
    pledged: Pledged,
    /// For each producer to whose runs in `list` others' word has added: those that it told us itself.
    before_hearsay: BTreeMap<MachineId, Vec<Run>>,
    /// What was added, by producer and by who said so.
    hearsay: BTreeMap<(MachineId, Word), Vec<Run>>,
    /// Its runs as they were when a census could last find all of a producer's among our own.
    pub placed: HaveList,
    /// What it has said of some producers' runs in `list`. Only laptops are told.
    overlaps: BTreeMap<MachineId, Overlaps>,
    /// Where it has found its runs to have other objects than other archives' runs.
    divergences: BTreeMap<MachineId, Vec<Divergence>>,
    /// Batches that it has shown to lie on the runs in `list`, each with its run's start and base. Those stay as the run grows.
    shown: BTreeSet<(BatchId, u64, Option<BatchId>)>,
    pub is_live: bool,
    live_until: Now,
    /// When its last heartbeat was asked for.
    pub heard_at: Option<Now>,
    /// When that runs out.
    heard_until: Now,
    /// When we last asked for a heartbeat that then came behind all that it had to tell.
    listed_at: Option<Now>,
    known_since: Now,
    /// It is not dark before this, since we have only just started, or its list is still arriving.
    awaited_until: Now,
    /// Whether its last heartbeat said that it has yet to make a certain read.
    pub is_unsure: bool,
    /// It failed our audits. This is our verdict alone, and is never passed on.
    pub is_discounted: bool,
    /// It is discounted only for putting questions off, and said then that its cold store was down. So its copies count no more
    /// than a dark archive's, but its word is taken, and it is offered new data.
    pub is_excused: bool,
    /// The room on its disk. This is for operators: no rule uses it.
    pub free_bytes: Option<u64>,
    /// What it last said is wrong with it.
    pub faults: Faults,
}

/// Whose word a piece of hearsay is. It ends with the removal of either.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct Word {
    /// Who told us.
    #[n(0)] pub sender: MachineId,
    /// Who, by its account, had it from the dark archive itself.
    #[n(1)] pub witness: MachineId,
}

/// How many witnesses one sender may name for one producer's runs on one archive.
const WITNESSES: usize = 2;
/// How many senders' word for the same runs is kept. Two of them may be a thief's, and be removed.
const TELLERS: usize = 3;

impl Claimant {
    /// What we have been told of its runs, with their producers.
    pub fn hearsay(&self) -> impl Iterator<Item = (Word, MachineId, &[Run])> {
        self.hearsay.iter().map(|(&(producer, word), runs)| (word, producer, runs.as_slice()))
    }

    /// The same, of one producer.
    pub fn hearsay_of(&self, producer: MachineId) -> impl Iterator<Item = (Word, &[Run])> {
        let least = MachineId::from_bytes([0; 32]);
        let onwards = self.hearsay.range((producer, Word { sender: least, witness: least })..);
        onwards
            .take_while(move |((of, _), _)| *of == producer)
            .map(|(&(_, word), runs)| (word, runs.as_slice()))
    }

    fn add_to_list(&mut self, producer: MachineId, heard: &[Run]) -> bool {
        let known = self.list.runs(producer).to_vec();
        let runs = with_hearsay(&known, heard);
        let is_news = runs != known;
        if is_news {
            self.list.set(producer, runs);
            self.before_hearsay.entry(producer).or_insert(known);
        }
        is_news
    }

    /// It has spoken for itself. Gives the producers to whose runs hearsay had added.
    fn end_hearsay(&mut self) -> Vec<MachineId> {
        self.hearsay.clear();
        std::mem::take(&mut self.before_hearsay).into_keys().collect()
    }

    /// The runs of a producer that it last told us of itself.
    pub fn first_hand(&self, producer: MachineId) -> &[Run] {
        self.before_hearsay.get(&producer).map_or(self.list.runs(producer), Vec::as_slice)
    }

    /// See [`Overlaps::rivals`].
    pub fn rivals(&self, producer: MachineId) -> &[Band] {
        self.overlaps.get(&producer).map_or(&[], |it| &it.rivals)
    }

    /// See [`Overlaps::repeated`].
    pub fn repeated(&self, producer: MachineId) -> u64 {
        self.overlaps.get(&producer).map_or(0, |it| it.repeated)
    }

    pub fn divergences(&self, producer: MachineId) -> &[Divergence] {
        self.divergences.get(&producer).map_or(&[], Vec::as_slice)
    }

    pub fn all_divergences(&self) -> impl Iterator<Item = (MachineId, &[Divergence])> {
        self.divergences.iter().map(|(&producer, told)| (producer, told.as_slice()))
    }

    pub fn has_unconfirmed_pledges(&self) -> bool {
        !self.pledged.producers().is_empty()
    }

    /// Whether its copies count.
    pub fn counts(&self) -> bool {
        self.is_live && !self.is_discounted
    }

    /// Whether what it claims is taken to exist.
    pub fn is_believed(&self) -> bool {
        !self.is_discounted || self.is_excused
    }

    /// Whether it says itself that it cannot read what it claims.
    pub fn is_unreadable(&self) -> bool {
        self.faults.contains(Fault::ColdStoreDown) || self.faults.contains(Fault::DiskFailed)
    }

    /// False if it says itself that its disk takes no write at all.
    pub fn can_write(&self) -> bool {
        self.free_bytes != Some(0) && !self.faults.contains(Fault::DiskFailed)
    }

    /// Since when we have been waiting for a heartbeat, over however many connections.
    pub fn unheard_since(&self) -> Now {
        self.heard_at.unwrap_or(self.known_since)
    }

    /// Its heartbeat has expired, and it is live only because its bytes keep arriving. Those prove no copy.
    pub fn is_late(&self, now: Now) -> bool {
        self.is_live && self.heard_at.is_some() && now >= self.heard_until
    }

    /// Not live, and not merely because we have only just started.
    pub fn is_dark(&self, now: Now) -> bool {
        !self.is_live && now >= self.awaited_until
    }
}

impl Claims {
    pub fn set_archives(&mut self, roster: &Roster, me: MachineId, now: Now) {
        let is_archive = roster.machine(me).is_some_and(|machine| machine.role == Role::Archive);
        if is_archive && roster.member(me).is_none() && self.set_aside.is_none() {
            self.set_aside = Some((me, self.list_of(me).cloned().unwrap_or_default()));
        }
        let before = Vec::from_iter(self.holders.keys().copied());
        self.holders.retain(|&id, _| roster.member(id).is_some());
        self.holders.reserve_exact(roster.archives().len().saturating_sub(self.holders.len()));
        for archive in roster.archives() {
            let Entry::Vacant(entry) = self.holders.entry(archive.id) else { continue };
            let is_me = archive.id == me;
            let set_aside = if is_me { self.set_aside.take() } else { None };
            entry.insert(Claimant {
                list: set_aside.map(|(_, list)| list).unwrap_or_default(),
                first_list: HaveList::default(),
                pledged: Pledged::default(),
                before_hearsay: BTreeMap::new(),
                hearsay: BTreeMap::new(),
                placed: HaveList::default(),
                overlaps: BTreeMap::new(),
                divergences: BTreeMap::new(),
                shown: BTreeSet::new(),
                is_live: is_me,
                live_until: if is_me { Now::MAX } else { Now::ZERO },
                heard_at: None,
                heard_until: Now::ZERO,
                listed_at: None,
                is_unsure: false,
                known_since: now,
                awaited_until: now + LIVE_FOR / 2,
                is_discounted: false,
                is_excused: false,
                free_bytes: None,
                faults: Faults::default(),
            });
        }
        self.version += 1;
        if !self.holders.keys().eq(&before) {
            self.holders.sort_unstable_keys();
            self.claimers = Claimers::default();
            roster.archives().for_each(|archive| self.note_all_changed(archive.id));
        }
    }

    /// An archive's runs of these producers have changed, or what they count for. Every such change must come here.
    fn note_changed(&mut self, archive: MachineId, producers: impl IntoIterator<Item = MachineId>) {
        let Some((place, _, holder)) = self.holders.get_full(&archive) else { return };
        self.version += 1;
        for producer in producers {
            self.claimers.note(producer, place, !holder.list.runs(producer).is_empty(), self.version);
        }
    }

    fn note_all_changed(&mut self, archive: MachineId) {
        let producers = Vec::from_iter(self.list_of(archive).into_iter().flat_map(HaveList::producers));
        self.note_changed(archive, producers);
    }

    /// Whether a count of a producer's copies could come out differently than at some [version](Self::version).
    pub fn may_have_changed(&self, producer: MachineId, since_version: u64) -> bool {
        self.claimers.may_have_changed(producer, since_version)
    }

    /// The producers of which that is so, but for those that nobody claims.
    pub fn changed_since(&self, version: u64) -> Vec<MachineId> {
        self.claimers.changed_since(version)
    }

    pub fn is_claimed(&self, producer: MachineId) -> bool {
        self.claimers.has(producer)
    }

    /// The archives that claim anything of a producer, in order of id.
    pub fn claimers_of(&self, producer: MachineId) -> impl Iterator<Item = (MachineId, &Claimant)> {
        self.claimers.of(producer).filter_map(|place| self.holders.get_index(place)).map(|(&id, it)| (id, it))
    }

    #[cfg(test)]
    pub fn make_all_live(&mut self) {
        self.holders.values_mut().for_each(|holder| holder.is_live = true);
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn touch(&mut self) {
        self.version += 1;
    }

    pub fn iter(&self) -> impl Iterator<Item = (MachineId, &Claimant)> {
        self.holders.iter().map(|(&id, holder)| (id, holder))
    }

    pub fn get(&self, archive: MachineId) -> Option<&Claimant> {
        self.holders.get(&archive)
    }

    pub fn list_of(&self, archive: MachineId) -> Option<&HaveList> {
        self.get(archive).map(|holder| &holder.list)
    }

    /// Sets our own runs of a producer. Gives those that we claimed before, and how many we claim now. `None` unless we are an archive.
    pub fn set_own(
        &mut self,
        me: MachineId,
        producer: MachineId,
        runs: Vec<Run>,
    ) -> Option<(Vec<Run>, usize)> {
        let set_aside = self.set_aside.as_mut().filter(|(of, _)| *of == me).map(|(_, list)| list);
        let list = self.holders.get_mut(&me).map(|holder| &mut holder.list).or(set_aside)?;
        let before = list.runs(producer).to_vec();
        list.set(producer, runs);
        let claimed = list.runs(producer).len();
        self.note_changed(me, [producer]);
        Some((before, claimed))
    }

    /// An archive's own changes to its list.
    pub fn apply(&mut self, archive: MachineId, changes: Vec<ProducerRuns>, fresh: bool) {
        if let Some(holder) = self.holders.get_mut(&archive) {
            let mut told = BTreeSet::from_iter(changes.iter().map(|change| change.producer));
            if fresh {
                holder.shown.clear();
                told.extend(holder.pledged.producers());
                told.extend(holder.list.producers());
            }
            let before = Vec::from_iter(told.into_iter().map(|it| (it, holder.list.runs(it).to_vec())));
            holder.list.apply(changes, fresh);
            let mut changed = Vec::new();
            for (producer, before) in before {
                holder.pledged.on_told(&mut holder.list, producer);
                self.pool.share(&mut holder.list, producer);
                // A whole list comes with each new connection and each relayed heartbeat, and most of it is no news.
                // What overlaps in some runs follows from those runs, and does not come with a relayed list.
                if holder.list.runs(producer) != before {
                    holder.overlaps.remove(&producer);
                    changed.push(producer);
                }
            }
            changed.extend(holder.end_hearsay());
            self.note_changed(archive, changed);
        }
    }

    /// An announcement has an archive's pledge of this run.
    pub fn add_pledge(&mut self, now: Now, archive: MachineId, producer: MachineId, run: Run) {
        if let Some(holder) = self.holders.get_mut(&archive).filter(|holder| holder.is_live) {
            holder.pledged.add(&mut holder.list, now, producer, run);
            self.note_changed(archive, [producer]);
        }
    }

    pub fn announced(&self, producer: MachineId) -> &[(BatchRef, [MachineId; 3])] {
        self.announced.get(&producer).map_or(&[], Vec::as_slice)
    }

    pub fn set_announced(
        &mut self,
        me: MachineId,
        producer: MachineId,
        all: Vec<(BatchRef, [MachineId; 3])>,
    ) {
        self.announced.insert(producer, all);
        if !self.runs(me, producer).is_empty() {
            self.note_changed(me, [producer]);
        }
    }

    /// An archive's list just as it has told it, which is what it gives the digest of.
    pub fn told_list(&self, archive: MachineId) -> Option<HaveList> {
        self.get(archive).map(|holder| holder.pledged.without_pledges(&holder.list))
    }

    /// Whether we know all that an archive held at this time.
    pub fn is_fresh(&self, archive: MachineId, since: Now) -> bool {
        self.get(archive).is_some_and(|holder| holder.listed_at >= Some(since))
    }

    /// The same of every live archive but ourselves.
    pub fn are_all_fresh(&self, me: MachineId, since: Now) -> bool {
        self.iter().all(|(archive, it)| archive == me || !it.is_live || self.is_fresh(archive, since))
    }

    /// Whether archives may be about to claim more of a producer, since we have only just asked them.
    pub fn is_asking_about(&self, producer: MachineId) -> bool {
        self.asking_until.contains_key(&producer)
    }

    pub fn set_overlaps(&mut self, archive: MachineId, producer: MachineId, mut overlaps: Overlaps) {
        let Some(holder) = self.holders.get_mut(&archive) else { return };
        let runs = holder.list.runs(producer);
        if !runs.is_empty() {
            let rivals = overlaps.rivals.iter().copied().filter(Band::is_possible);
            overlaps.rivals = rivals.take(Overlaps::most_rivals(runs)).collect();
            if holder.overlaps.insert(producer, overlaps.clone()) != Some(overlaps) {
                self.note_changed(archive, [producer]);
            }
        }
    }

    /// Says whether that changed anything. What is beyond the bound is left out.
    pub fn set_divergences(
        &mut self,
        archive: MachineId,
        producer: MachineId,
        mut told: Vec<Divergence>,
    ) -> bool {
        let Some(holder) = self.holders.get_mut(&archive) else { return false };
        let before = holder.divergences.remove(&producer).unwrap_or_default();
        told.retain(|it| is_well_formed(&Run { start: it.start, end: it.end, ..it.own }));
        told.truncate(DIVERGENCES_PER_LIST - holder.divergences.values().map(Vec::len).sum::<usize>());
        told.shrink_to_fit();
        let is_news = told != before;
        holder.divergences.extend((!told.is_empty()).then_some((producer, told)));
        if is_news {
            self.note_changed(archive, [producer]);
        }
        is_news
    }

    /// An archive is about to tell them all again.
    pub fn forget_divergences(&mut self, archive: MachineId) {
        let told = self.holders.get_mut(&archive).map(|holder| std::mem::take(&mut holder.divergences));
        self.note_changed(archive, told.unwrap_or_default().into_keys());
    }

    pub fn note_shown(&mut self, archive: MachineId, batch: BatchId, on: &Run) {
        self.holders.entry(archive).and_modify(|holder| _ = holder.shown.insert((batch, on.start, on.base)));
    }

    pub fn has_shown(&self, archive: MachineId, batch: BatchId, on: &Run) -> bool {
        self.get(archive).is_some_and(|holder| holder.shown.contains(&(batch, on.start, on.base)))
    }

    /// Adds another's word for a dark archive's runs to what we know. Each may have heard of a different part.
    pub fn hear_of(&mut self, archive: MachineId, word: Word, producer: MachineId, heard: &[Run]) {
        let Some(holder) = self.holders.get_mut(&archive) else { return };
        // When many archives look dark, every other tells of thousands of producers, and nearly all of it is known.
        let is_among = |runs: &[Run]| heard.iter().all(|run| runs.iter().any(|it| is_within(run, it)));
        let tellers = holder.hearsay_of(producer).filter(|(_, runs)| is_among(runs)).map(|(it, _)| it.sender);
        if is_among(holder.first_hand(producer)) || BTreeSet::from_iter(tellers).len() >= TELLERS {
            return;
        }
        let least = Word { witness: MachineId::from_bytes([0; 32]), ..word };
        let named = holder.hearsay.range((producer, least)..).map(|(&key, _)| key);
        let named = named.take_while(|(of, it)| (*of, it.sender) == (producer, word.sender));
        if named.filter(|(_, it)| it.witness != word.witness).count() < WITNESSES {
            let told = holder.hearsay.entry((producer, word)).or_default();
            *told = with_hearsay(told, heard);
            if holder.add_to_list(producer, heard) {
                self.note_changed(archive, [producer]);
            }
        }
    }

    /// Takes back all that rests on the word of a machine that is out. An archive that is connected has been sent the
    /// hash of its list as it is, and is about to put it right.
    pub fn forget_hearsay_of_the_removed(&mut self, cx: &Cx) {
        self.retain_hearsay(cx, |word| {
            [word.sender, word.witness].iter().all(|&id| cx.roster.member(id).is_some())
        });
    }

    /// If there is too much hearsay in all, forgets that of the sender who has told the most.
    pub fn shed_hearsay(&mut self, cx: &Cx) {
        if self.holders.values().map(|it| it.hearsay.len() * STRANDED_RUNS).sum::<usize>() <= HEARSAY_RUNS {
            return;
        }
        let mut told = BTreeMap::<MachineId, usize>::new();
        for (word, _, runs) in self.holders.values().flat_map(Claimant::hearsay) {
            *told.entry(word.sender).or_default() += runs.len();
        }
        if told.values().sum::<usize>() > HEARSAY_RUNS
            && let Some((greediest, _)) = told.into_iter().max_by_key(|&(_, runs)| runs)
        {
            self.retain_hearsay(cx, |word| word.sender != greediest);
        }
    }

    fn retain_hearsay(&mut self, cx: &Cx, stands: impl Fn(&Word) -> bool) {
        let mut changed = Vec::new();
        for (&archive, holder) in &mut self.holders {
            if holder.hearsay.keys().all(|(_, word)| stands(word)) || cx.conns.to_archive(archive).is_some() {
                continue;
            }
            changed.push((archive, Vec::from_iter(holder.hearsay.keys().map(|&(producer, _)| producer))));
            holder.hearsay.retain(|(_, word), _| stands(word));
            for (producer, runs) in std::mem::take(&mut holder.before_hearsay) {
                holder.list.set(producer, runs);
            }
            for ((producer, _), heard) in holder.hearsay.clone() {
                holder.add_to_list(producer, &heard);
            }
        }
        changed.into_iter().for_each(|(archive, producers)| self.note_changed(archive, producers));
    }

    /// If lists that are much longer than ours take too much memory between them, forgets the longest, and says whose
    /// it was. None is cut short, since it would then pass for all that its archive has.
    ///
    /// Ours may be empty. So a list may also have the `usual_entries`, as long as the lists have most of their runs in common.
    pub fn shed_longest(
        &mut self,
        me: MachineId,
        our_entries: usize,
        usual_entries: usize,
    ) -> Option<MachineId> {
        let are_alike = self.pool.runs() <= USUAL_VARIETY * usual_entries;
        let our_entries = if are_alike { our_entries.max(usual_entries) } else { our_entries };
        let extra = |it: &Claimant| {
            let entries = it.list.entries() + it.first_list.entries() + it.placed.entries();
            entries.saturating_sub(ORDINARY_CLAIMS + 3 * our_entries)
        };
        let others = || self.iter().filter(|&(id, _)| id != me).map(|(id, it)| (extra(it), id));
        let is_too_much = others().map(|(extra, _)| extra).sum::<usize>() > EXTRA_CLAIMS;
        let (_, archive) = others().max().filter(|_| is_too_much)?;
        let holder = self.holders.get_mut(&archive)?;
        let producers = Vec::from_iter(holder.list.producers());
        (holder.list, holder.first_list, holder.placed, holder.overlaps) = Default::default();
        holder.pledged = Pledged::default();
        holder.end_hearsay();
        (holder.live_until, holder.is_live) = (Now::ZERO, false);
        self.pool.drop_unused();
        self.note_changed(archive, producers);
        Some(archive)
    }

    /// Remembers each live archive's runs of a producer, if they `are_placed` on our own.
    pub fn note_placed(&mut self, producer: MachineId, are_placed: impl Fn(&[Run]) -> bool) {
        for Claimant { list, placed, .. } in self.holders.values_mut().filter(|holder| holder.is_live) {
            let runs = list.runs(producer);
            if runs != placed.runs(producer) && are_placed(runs) {
                placed.set(producer, runs.to_vec());
                self.pool.share(placed, producer);
            }
        }
    }

    pub fn runs(&self, archive: MachineId, producer: MachineId) -> &[Run] {
        self.list_of(archive).map_or(&[], |list| list.runs(producer))
    }

    /// A run in which an archive claims a position.
    pub fn run_at(&self, archive: MachineId, producer: MachineId, position: u64) -> Option<Run> {
        self.runs(archive, producer).iter().copied().find(|run| run.positions().contains(&position))
    }

    /// The runs of one producer that live archives claim.
    pub fn live_runs(&self, producer: MachineId) -> impl Iterator<Item = (MachineId, &[Run])> {
        self.claimers_of(producer)
            .filter(|(_, holder)| holder.counts())
            .map(move |(id, holder)| (id, holder.list.runs(producer)))
    }

    /// The runs of one producer that live or dark archives claim, but for those that failed our audits.
    pub fn believed_runs(&self, producer: MachineId) -> impl Iterator<Item = &Run> {
        let believed = self.claimers_of(producer).filter(|(_, holder)| holder.is_believed());
        believed.flat_map(move |(_, holder)| holder.list.runs(producer))
    }

    /// Whether an archive claims a batch's positions. Across a fork that is only a guess.
    pub fn covers(&self, archive: MachineId, batch: &BatchRef) -> bool {
        self.runs(archive, batch.producer)
            .iter()
            .any(|run| run.start <= batch.first && batch.end() <= run.end)
    }

    pub fn counts(&self, archive: MachineId) -> bool {
        self.get(archive).is_some_and(Claimant::counts)
    }

    /// Whether each of these positions is on an archive whose copies count.
    pub fn has_live_copies(&self, producer: MachineId, positions: &Range<u64>) -> bool {
        let held = self.live_runs(producer).flat_map(|(_, runs)| runs).map(Run::positions);
        positions.is_empty() || RangeSet::from_iter(held).gaps(positions).next().is_none()
    }

    /// The same, of any layer. Above 0 it is only a guess: claims do not tell a fork's other side from twins.
    pub fn may_have_live_copies(&self, producer: MachineId, band: Band) -> bool {
        if band.layer() == 0 {
            return self.has_live_copies(producer, &band.positions());
        }
        let mut held = Layers::default();
        self.live_runs(producer).for_each(|(_, runs)| held.extend(Layers::at_most(runs).bands()));
        held.has(band)
    }

    /// Whether a lack is sure to be mended by what live archives claim.
    pub fn will_mend(&self, producer: MachineId, band: Band) -> bool {
        band.layer() == 0 && self.has_live_copies(producer, &band.positions())
    }

    /// Whether an archive has let us down lately, is dark, or has failed our audits.
    pub fn is_last_choice(&self, cx: &Cx, conn: &Conn) -> bool {
        cx.conns.is_unreliable(conn, cx.now) || !self.counts(conn.peer)
    }

    pub fn live(&self) -> usize {
        self.holders.values().filter(|holder| holder.counts()).count()
    }

    pub fn is_discounted(&self, archive: MachineId) -> bool {
        self.get(archive).is_some_and(|holder| holder.is_discounted)
    }

    pub fn set_discounted(&mut self, archive: MachineId, is_discounted: bool) {
        self.note_all_changed(archive);
        if let Some(holder) = self.holders.get_mut(&archive) {
            holder.is_discounted = is_discounted;
            holder.is_excused &= is_discounted;
        }
    }

    pub fn is_believed(&self, archive: MachineId) -> bool {
        self.get(archive).is_none_or(Claimant::is_believed)
    }

    pub fn set_excused(&mut self, archive: MachineId, is_excused: bool) {
        if let Some(holder) = self.holders.get_mut(&archive).filter(|it| it.is_excused != is_excused) {
            holder.is_excused = is_excused;
            self.note_all_changed(archive);
        }
    }

    pub fn set_room(&mut self, archive: MachineId, free_bytes: u64, faults: Faults) {
        self.holders
            .entry(archive)
            .and_modify(|holder| (holder.free_bytes, holder.faults) = (Some(free_bytes), faults));
    }

    pub(super) fn heartbeat(&mut self, archive: MachineId, asked: Asked, until_closed: bool) {
        if let Some(holder) = self.holders.get_mut(&archive) {
            holder.end_hearsay();
            let unconfirmed = holder.pledged.end_unconfirmed(&mut holder.list, asked.tells_all_before());
            if holder.heard_at.is_none() {
                holder.first_list = holder.list.clone();
            }
            holder.heard_at = holder.heard_at.max(Some(asked.at));
            holder.heard_until = holder.heard_until.max(asked.runs_out());
            holder.listed_at = holder.listed_at.max(asked.is_afresh().then_some(asked.at));
            holder.awaited_until = Now::ZERO;
            holder.live_until = if until_closed { Now::MAX } else { holder.live_until.max(asked.runs_out()) };
            if !unconfirmed.is_empty() {
                self.note_changed(archive, unconfirmed);
            }
        }
    }

    pub fn note_unsure(&mut self, archive: MachineId, is_unsure: bool) {
        self.holders.entry(archive).and_modify(|holder| holder.is_unsure = is_unsure);
    }

    /// Its next heartbeat is on its way. Until one has come behind its list, that is not counted.
    pub fn excuse(&mut self, archive: MachineId, until: Now, has_listed: bool) {
        if let Some(holder) = self.holders.get_mut(&archive) {
            let excused = if has_listed { &mut holder.live_until } else { &mut holder.awaited_until };
            *excused = until.max(*excused);
        }
    }

    pub fn lose_contact(&mut self, archive: MachineId, now: Now) {
        if let Some(holder) = self.holders.get_mut(&archive) {
            holder.live_until = holder.live_until.min(now + LIVE_AFTER_CLOSE);
        }
    }

    /// The archives that have come or gone.
    pub fn refresh_liveness(&mut self, now: Now) -> Vec<MachineId> {
        let mut changed = Vec::new();
        for (&archive, holder) in &mut self.holders {
            let is_live = now < holder.live_until;
            if is_live != holder.is_live {
                holder.is_live = is_live;
                changed.push(archive);
            }
        }
        changed.iter().for_each(|&archive| self.note_all_changed(archive));
        changed
    }
}

/// Hearsay may be a lie, so it takes no position away, and does not make a list long.
fn with_hearsay(known: &[Run], heard: &[Run]) -> Vec<Run> {
    let (mut runs, most) = (known.to_vec(), known.len().max(STRANDED_RUNS));
    for run in heard.iter().copied().filter(is_well_formed) {
        if !runs.iter().any(|other| is_within(&run, other)) {
            runs.retain(|other| !is_within(other, &run));
            runs.extend((runs.len() < most).then_some(run));
        }
    }
    runs
}
