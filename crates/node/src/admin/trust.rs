//! Choosing which batches of a machine to trust, and vouching for those of one that is out.

use std::collections::BTreeSet;
use std::time::Duration;

use blindmesh_reader::SuspectFiles;
use blindmesh_roster::{Deeds, Roster, Tip, Trust};
use blindmesh_seal::{BatchId, CapsuleId, MachineId, ObjectId};
use blindmesh_store::{Run, Shelf};
use blindmesh_sync::{Query, Reply};
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::log::{Batches, Entry, Log, Place, Unclear};
use super::unread::{AnnouncedRuns, OPTIONAL_WAIT};
use super::{Admin, AdminError};
use crate::walk::StoreWalk;
use crate::{Error, Result};

/// An archive that takes longer to say when it had a batch is no witness.
const ARCHIVES_WAIT: Duration = Duration::from_secs(10);

/// How much of a machine's log to trust, of what this laptop knows of.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cutoff {
    /// All of it.
    #[default]
    Everything,
    /// None of it.
    Nothing,
    /// The batches whose objects were all saved before this time. The times are the machine's own word, so
    /// archives must also have had those batches by then.
    Before {
        /// Since 1970.
        time_ns: u64,
    },
    /// This object, and all that its disk had saved by then.
    Through(ObjectId),
    /// These batches and the chains behind them, on the operator's word alone.
    Batches(Vec<BatchId>),
}

/// What a choice trusts of a machine's objects, and what it leaves suspect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// The machine's name.
    pub name: String,
    /// Objects in the trusted runs.
    pub trusted: u64,
    /// Its other objects that this laptop knows of.
    pub suspect: u64,
    /// The files that those belong to, if there are any and they were looked up.
    pub suspect_files: Option<SuspectFiles>,
}

impl Admin {
    /// Trusts batches of a machine that is out, so that their objects can be read by name again.
    pub async fn vouch(&self, name: &str, cutoff: &Cutoff, timeout: Duration) -> Result<Tally> {
        let roster = self.authority.roster()?;
        let machine = roster.identify_one_out(name)?;
        if roster.trusted(machine).is_none() {
            return Err(AdminError::StillMember(name.to_owned()).into());
        }
        let mut announced = self.hear_of(&[machine]).await;
        // What a courier has brought of a machine that is out is never announced, and the archives' lists may not show it yet.
        if *cutoff == Cutoff::Everything {
            announced.add(
                machine,
                crate::courier::dir::delivered_runs(&self.store, roster.mesh(), machine).await?,
            );
        }
        // Even a run that is trusted already is signed for, since that may rest on another admin's word.
        let mut tips = self.tips(machine, cutoff, &[], &announced).await?;
        // Readers doubt an account that is named only if its machine was removed with a cut-off, and a thief may have signed any.
        if *cutoff != Cutoff::Everything && roster.narrowest_cutoff(machine).is_none() {
            tips.retain(|tip| tip.start < blindmesh_seal::LOSS_LOG);
        }
        let mut trusted = vec![Trust { machine, tips: tips.into() }];
        self.hear_from(&Vec::from_iter(roster.archives().map(|archive| archive.id)), timeout).await;
        self.add_landmarks(&mut trusted, super::landmarks::Spacing::USUAL).await;
        self.sign(roster, |roster, signer| roster.vouch(signer, trusted)).await?;
        let tips = self.driver.roster().trusted(machine).unwrap_or_default();
        // First, so that what is listed in between is counted twice rather than not at all.
        let is_lazy = self.driver.with_engine(|engine, _| engine.is_lazy());
        let unlisted = if is_lazy { 0 } else { self.unlisted(machine, &tips) };
        let tally = self.tally(machine, &tips).await;
        Ok(Tally { suspect: tally.suspect.saturating_add(unlisted), ..tally })
    }

    /// A laptop whose budget is spent follows no archive, and so knows of nothing new unless it asks.
    pub(super) async fn list_batches_of(&self, producers: &[MachineId]) {
        // A reader that cannot be opened must not hold up a removal.
        if self.driver.is_started()
            && self.driver.with_engine(|engine, _| engine.is_kept_from_following())
            && let Ok(reader) = self.reader.get()
        {
            reader.list_batches_of(producers.iter().copied().collect()).await;
        }
    }

    /// How many objects the archives claim beyond these tips that this laptop has yet to list. They are suspect too.
    /// A lazy laptop [counts](Self::count) them anyway.
    fn unlisted(&self, producer: MachineId, tips: &[Tip]) -> u64 {
        let known = tips.iter().map(|tip| tip.start..tip.end);
        let known: Vec<_> = known.chain(self.listed_runs(producer).iter().map(Run::positions)).collect();
        let all = self.claims_of(producer).iter().map(Run::positions).chain(known.iter().cloned()).collect();
        union_len(all) - union_len(known)
    }

    /// Every archive's runs of a producer.
    pub(super) fn claims_of(&self, producer: MachineId) -> Vec<Run> {
        let roster = self.driver.roster();
        self.driver.with_engine(|engine, _| {
            roster.archives().flat_map(|archive| engine.claimed(archive.id, producer).to_vec()).collect()
        })
    }

    /// The runs of `producer` that the cutoff trusts. The roster names them by hash, never by time.
    /// A thief may have the keys of the machines that are `leaving`, as of those that are out.
    pub(super) async fn tips(
        &self,
        producer: MachineId,
        cutoff: &Cutoff,
        leaving: &[MachineId],
        announced: &AnnouncedRuns,
    ) -> Result<Vec<Tip>> {
        let mut tips = self.tips_of_objects(producer, cutoff, leaving, announced).await?;
        // A cut-off does not hide a loss. At worst a thief has made one up, and an admin must write that off.
        if !matches!(cutoff, Cutoff::Everything | Cutoff::Nothing) {
            let losses =
                self.listed_tips(producer).into_iter().filter(|tip| tip.start >= blindmesh_seal::LOSS_LOG);
            let room = blindmesh_roster::limits::MAX_TIPS.saturating_sub(tips.len());
            tips.extend(losses.take(room));
        }
        Ok(tips)
    }

    async fn tips_of_objects(
        &self,
        producer: MachineId,
        cutoff: &Cutoff,
        leaving: &[MachineId],
        announced: &AnnouncedRuns,
    ) -> Result<Vec<Tip>> {
        match cutoff {
            Cutoff::Everything => Ok(self.known_tips(producer, announced).await),
            Cutoff::Nothing => Ok(Vec::new()),
            Cutoff::Through(_) | Cutoff::Before { .. } | Cutoff::Batches(_) => {
                self.list_log(producer).await;
                let tips = self.cut_off(producer, cutoff, leaving).await?;
                self.check_is_listed_before(producer, &tips, announced).map(|()| tips)
            }
        }
    }

    /// The same, of what is listed.
    async fn cut_off(&self, producer: MachineId, cutoff: &Cutoff, leaving: &[MachineId]) -> Result<Vec<Tip>> {
        match cutoff {
            Cutoff::Everything => Ok(self.listed_tips(producer)),
            Cutoff::Nothing => Ok(Vec::new()),
            Cutoff::Through(object) => self.tips_through(producer, *object, leaving).await,
            Cutoff::Before { time_ns } => {
                let (log, _) = self.read_log(producer, None).await?;
                let early = log.dated_before(*time_ns).map_err(|why| self.unclear(producer, why))?;
                if !early.is_empty() {
                    let stamped = self.stamped_before(producer, *time_ns).await;
                    log.check_witnessed(&early, &stamped).map_err(|why| self.unclear(producer, why))?;
                }
                Ok(log.tips(&early))
            }
            Cutoff::Batches(batches) => {
                let (log, _) = self.read_log(producer, None).await?;
                if let Some(&batch) = batches.iter().find(|&&batch| log.get(batch).is_none()) {
                    return Err(AdminError::NotItsBatch {
                        batch,
                        name: self.driver.roster().name_of(producer),
                    }
                    .into());
                }
                let chains = batches.iter().flat_map(|&batch| log.chain(batch));
                Ok(log.tips(&chains.map(|entry| entry.batch.id).collect()))
            }
        }
    }

    /// For each archive that answers, the batches that it remembers signing for before a time.
    async fn stamped_before(&self, producer: MachineId, time_ns: u64) -> Vec<Vec<BatchId>> {
        if !self.driver.is_started() {
            return Vec::new();
        }
        let archives: Vec<_> = self.driver.roster().archives().map(|archive| archive.id).collect();
        self.hear_from(&archives, ARCHIVES_WAIT).await;
        let ask = |archive| async move {
            let reply = timeout(ARCHIVES_WAIT, self.driver.ask(archive, Query::Stamps(producer))).await;
            let Ok(Some(Reply::Stamps(stamps))) = reply else { return Vec::new() };
            stamps.into_iter().filter(|&(at_ns, _)| at_ns < time_ns).map(|(_, batch)| batch).collect()
        };
        join_all(archives.into_iter().map(ask)).await
    }

    async fn tips_through(
        &self,
        producer: MachineId,
        object: ObjectId,
        leaving: &[MachineId],
    ) -> Result<Vec<Tip>> {
        let (log, places) = self.read_log(producer, Some(object)).await?;
        if places.is_empty() {
            let (name, station) =
                (self.driver.roster().name_of(producer), self.driver.roster().station_of(producer).name);
            return Err(AdminError::NotItsObject { object, name, station }.into());
        }
        let holders = places.iter().map(|place| place.batch).collect();
        let secret = self.secret_capsules(&log, &holders, leaving).await?;
        log.check_links_are_secret(&holders, &holders, |it| secret.contains(&it))
            .map_err(|why| self.unclear(producer, why))?;
        let proved = self.proved_by(producer, &log, &places).await?;
        let unclear = |why: Unclear| self.unclear(producer, why.with_proof(&log, &proved));
        let last = log.batch_ending_at(&places).map_err(unclear)?;
        let line = log.line_to(last, &proved).map_err(unclear)?;
        let wanting = self.reader.get()?.left_out(producer, line.clone()).await?.batches;
        log.check_nothing_earlier(last, &line, &proved, &wanting).map_err(unclear)?;
        if self.driver.roster().readers_out(producer, leaving).next().is_some() {
            // What archives had before that object was saved was there before the theft, whoever can open it.
            let sure = log.witnessed(&line, &self.stamped_before(producer, last.labels.newest_ns).await);
            let choices = log.ends_of(&sure).chain(log.ends_of(&line)).map(|it| it.batch.id).collect();
            let unsure = &line - &sure;
            let secret = self.secret_capsules(&log, &unsure, leaving).await?;
            log.check_links_are_secret(&unsure, &choices, |it| secret.contains(&it))
                .map_err(|why| self.unclear(producer, why))?;
        }
        Ok(log.tips(&line))
    }

    /// Those of these batches' capsules that no analyst that is out, or is `leaving`, can open. One that cannot be had
    /// proves nothing.
    async fn secret_capsules(
        &self,
        log: &Log,
        batches: &Batches,
        leaving: &[MachineId],
    ) -> Result<BTreeSet<CapsuleId>> {
        let (mut capsules, mut lacking) = (Vec::new(), Vec::new());
        for id in BTreeSet::from_iter(batches.iter().filter_map(|&id| Some(log.get(id)?.capsule))) {
            match self.store.read_here(|store| store.capsule(&id)) {
                Ok(Some(capsule)) => capsules.push(capsule),
                // A laptop that keeps only its own objects stores no other machine's.
                Ok(None) | Err(_) => lacking.push(id),
            }
        }
        capsules.extend(self.reader.get()?.fetch_capsules(&lacking).await);
        let roster = self.driver.roster();
        Ok(capsules
            .iter()
            .filter(|it| !roster.was_open_to_those_out(it, leaving))
            .map(|it| it.id())
            .collect())
    }

    /// The batches that the disk which saved the object at these places had saved by then.
    async fn proved_by(&self, producer: MachineId, log: &Log, places: &[Place]) -> Result<Batches> {
        let Some(last) = log.dot_at(places) else { return Ok(Batches::new()) };
        let (ids, dots): (Vec<_>, _) = log.true_dots().unzip();
        let were_saved = self.reader.get()?.were_saved_by(producer, last, dots).await?;
        Ok(ids.into_iter().zip(were_saved).filter(|&(_, was_saved)| was_saved).map(|(id, _)| id).collect())
    }

    /// Says what these tips trust, and names the files that they leave suspect.
    pub(super) async fn tally(&self, producer: MachineId, tips: &[Tip]) -> Tally {
        let has_unread_suspects =
            || self.driver.with_engine(|engine, _| engine.split_unlisted(producer, tips).1 > 0);
        if has_unread_suspects() {
            _ = timeout(OPTIONAL_WAIT, self.list_log(producer)).await;
        }
        let mut tally = self.count(producer, tips);
        if tally.suspect > 0 && !has_unread_suspects() {
            // A catalog that cannot answer must not hold up a removal. The plan then says that it has no names.
            tally.suspect_files = self.suspect_files(producer, tips).await.ok();
        }
        tally
    }

    async fn suspect_files(&self, producer: MachineId, tips: &[Tip]) -> Result<SuspectFiles> {
        let trusted = match tips {
            [] => Batches::new(),
            _ => self.read_log(producer, None).await?.0.behind(tips),
        };
        Ok(self.reader.get()?.left_out(producer, trusted).await?.files)
    }

    /// The same without the names. It reads no batch, so it is quick for however many machines a thief has removed.
    pub(super) fn count(&self, producer: MachineId, tips: &[Tip]) -> Tally {
        let runs = self.listed_runs(producer);
        let mut covered = vec![Vec::new(); runs.len()];
        for tip in tips {
            let claim = Run { start: tip.start, end: tip.end, base: None, tip: tip.id };
            let parts = self.store.look(|store| store.cover(Shelf::Listed, producer, &claim));
            for (run, positions) in parts.into_iter().flatten() {
                if let Some(parts) = covered.get_mut(run) {
                    parts.push(positions);
                }
            }
        }
        let (of_objects, covered): (Vec<_>, Vec<_>) =
            runs.into_iter().zip(covered).filter(|it| !it.0.is_of_losses()).unzip();
        let trusted = covered.into_iter().map(union_len).sum();
        let suspect = of_objects.iter().map(|run| run.end - run.start).sum::<u64>().saturating_sub(trusted);
        let unlisted = self.driver.with_engine(|engine, _| engine.split_unlisted(producer, tips));
        let (trusted, suspect) = (unlisted.0.saturating_add(trusted), unlisted.1.saturating_add(suspect));
        Tally { name: self.driver.name_of(producer), trusted, suspect, suspect_files: None }
    }

    /// What is trusted of a machine that goes, if the operator does not say. A gateway that only a former admin put in
    /// another's place may be a thief's, and its versions would be read instead of that station's own.
    pub(super) fn usual_cutoff(&self, roster: &Roster, deeds: &Deeds, machine: MachineId) -> Cutoff {
        let is_unaccounted =
            || deeds.replacements.contains(&machine) || roster.unaccounted(self.id()).contains(&machine);
        if roster.is_void_successor(machine) || roster.station_of(machine).place > 0 && is_unaccounted() {
            Cutoff::Nothing
        } else {
            Cutoff::Everything
        }
    }

    pub(super) fn listed_tips(&self, producer: MachineId) -> Vec<Tip> {
        let runs = self.listed_runs(producer).into_iter();
        runs.map(|run| Tip { start: run.start, end: run.end, id: run.tip }).collect()
    }

    fn listed_runs(&self, producer: MachineId) -> Vec<Run> {
        self.store.look(|store| store.runs(Shelf::Listed, producer).to_vec())
    }

    /// A producer's batches, and each batch and position at which they have the `wanted` object.
    async fn read_log(&self, producer: MachineId, wanted: Option<ObjectId>) -> Result<(Log, Vec<Place>)> {
        let (mut walk, mut entries, mut places) = (StoreWalk::of(producer), Vec::new(), Vec::new());
        while let Some(batches) = walk.next(&self.store).await? {
            for batch in batches.into_iter().filter(|batch| batch.account().is_none()) {
                let found = (batch.first()..).zip(batch.items()).filter(|(_, item)| Some(item.id) == wanted);
                places.extend(found.map(|(position, _)| Place { batch: batch.id(), position }));
                entries.push(Entry::new(&batch));
            }
        }
        let mut labels = self.reader.get()?.labels_by_batch(producer).await?;
        for entry in &mut entries {
            entry.labels = labels.remove(&entry.batch.id).unwrap_or_default();
        }
        Ok((Log::new(entries), places))
    }

    fn unclear(&self, producer: MachineId, why: Unclear) -> Error {
        AdminError::Unclear { name: self.driver.roster().name_of(producer), why }.into()
    }
}

/// How many positions the ranges cover between them.
fn union_len(mut ranges: Vec<std::ops::Range<u64>>) -> u64 {
    ranges.sort_unstable_by_key(|range| range.start);
    let mut reached = 0;
    let new_positions = |range: std::ops::Range<u64>| {
        let new = range.end.saturating_sub(range.start.max(reached));
        reached = reached.max(range.end);
        new
    };
    ranges.into_iter().map(new_positions).sum()
}
