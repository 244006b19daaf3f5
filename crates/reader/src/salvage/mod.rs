//! Reading the dataset from archives' folders with the recovery key: no node and no network, and an index only
//! as evidence of what is gone. A folder is only read, and nothing in it is believed without its signature or hash.
//!
//! Names go through a catalog of their own, so that a name reads here as it does on any laptop.

mod chains;
mod file;
mod shelf;
mod source;

use std::cell::{Cell, RefCell, RefMut};
use std::collections::BTreeSet;
use std::future::ready;
use std::io::Write;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use blindmesh_roster::{Roster, Tip};
use blindmesh_seal::{Batch, BatchId, BatchRef, MachineId, ObjectId};
use blindmesh_store::scan::FoundBodies;
use blindmesh_store::{CutBodies, Run, scan};
use blindmesh_sync::quorum::are_certain_at_rest;
use blindmesh_unseal::RecoveryKey;
use bytes::Bytes;
use tempfile::TempDir;

use self::chains::Chains;
pub use self::file::SalvagedFile;
use self::shelf::Shelf;
pub use self::source::ArchiveFolder;
use self::source::{Expected, lost_small_files};
use crate::catalog::indexer::describe;
use crate::catalog::labels::Digest;
use crate::catalog::visibility::Visibility;
use crate::catalog::{Catalog, Snapshot};
use crate::content::comparing::Allowance;
use crate::content::evidence::Evidence;
use crate::fetch::bases::bases_of;
use crate::fetch::object::{Body, Located, Opened};
use crate::fetch::rebuild::{Plaintext, Unpack};
use crate::fetch::slices::{Joiner, plannable};
use crate::keys::seeds::Seeds;
use crate::resolve::layout::{Layout, Lookup, each_version};
use crate::resolve::naming::Files;
use crate::resolve::{Resolved, Which, resolve};
use crate::tasks::at_once;
use crate::{Answer, Doubt, Doubts, Error, Result};

/// Objects that share one transaction of the catalog.
const PAGE_OBJECTS: usize = 1 << 16;

/// Opening a capsule takes 0.1 ms, and neighbouring objects mostly share one.
const CACHED_SEEDS: usize = 4096;

/// Archives' folders, listed as one and ready to read.
pub struct Salvage {
    roster: Arc<Roster>,
    recovery: RecoveryKey,
    seeds: RefCell<Seeds>,
    shelf: Shelf,
    catalog: Catalog,
    /// The trusted batches of machines that are out; `None` to trust them all.
    trusted: Option<BTreeSet<BatchId>>,
    /// Those of them that lie beyond a cut-off which has not had its way.
    past_cutoffs: BTreeSet<BatchId>,
    including: Including,
    doubts: Doubts,
    is_empty: bool,
    is_certain: bool,
    /// Set only while a file's [unchecked](SalvagedFile::unchecked_ranges) pieces are read.
    takes_stumps: Cell<bool>,
    /// Last, so that it is deleted after the databases in it are closed.
    _scratch: TempDir,
}

/// What a [`Salvage`] reads as if it were not hidden.
#[derive(Clone, Copy, Debug, Default)]
pub struct Including {
    /// The objects of machines that are out, for which no admin has vouched.
    pub suspect: bool,
    /// Those that an admin has retracted.
    pub retracted: bool,
}

/// One version of a name in a [`Salvage`].
pub enum Salvaged<'a> {
    /// Its latest trusted version.
    File(Answer<SalvagedFile<'a>>),
    /// Another trusted version, named by the id of its object or its last part.
    Earlier(ObjectId),
    /// A version that is suspect or retracted.
    Hidden,
    /// The warning that some of its earlier versions are so only by a fold.
    Folded(Doubt),
}

/// What a walk through the folders has found.
#[derive(Default)]
struct Listing {
    chains: Chains,
    /// The same, of the batches whose bodies are in some folder.
    with_bodies: Chains,
    /// For each folder, how many places of its files cannot be read.
    unreadable: Vec<u64>,
    has_batches: bool,
}

impl Salvage {
    /// Lists what the folders have of the stations whose names can start with `prefix`. Its catalog lies under `scratch`
    /// until this is dropped.
    pub fn open(
        folders: &[ArchiveFolder],
        prefix: &str,
        roster: Roster,
        recovery: RecoveryKey,
        scratch: &Path,
        including: Including,
    ) -> Result<Self> {
        let scratch = tempfile::Builder::new().prefix(".blindmesh-").tempdir_in(scratch)?;
        let expected = folders.iter().map(|folder| folder.expected(roster.mesh(), scratch.path()));
        let expected = expected.collect::<Result<Vec<_>>>()?;
        let wanted = (!prefix.is_empty())
            .then(|| crate::whole::producers_under(&roster, roster.recovery_id(), prefix));
        let is_wanted = |producer| wanted.as_ref().is_none_or(|wanted| wanted.contains(&producer));
        let disks = folders.iter().map(|folder| folder.disk.clone()).collect();
        let mut salvage = Self {
            seeds: RefCell::default(),
            shelf: Shelf::create(scratch.path(), disks, roster.mesh())?,
            catalog: Catalog::new(scratch.path()),
            trusted: None,
            past_cutoffs: BTreeSet::new(),
            including,
            doubts: Doubts::default(),
            is_empty: false,
            is_certain: are_certain_at_rest(&roster, folders.iter().map(|it| (it.archive, &*it.disk))),
            takes_stumps: Cell::new(false),
            roster: Arc::new(roster),
            recovery,
            _scratch: scratch,
        };
        for folder in folders {
            scan::capsules(&*folder.disk, salvage.roster.mesh(), |capsule| {
                if is_wanted(capsule.producer()) { salvage.shelf.put_capsule(&capsule) } else { Ok(()) }
            })?;
        }
        let listing = salvage.list(folders, is_wanted)?;
        salvage.is_empty = !listing.has_batches;
        let chains = salvage.hold_against(listing, expected, is_wanted)?;
        salvage.trusted = (!including.suspect).then(|| salvage.trusted_batches()).transpose()?;
        if !including.suspect {
            salvage.past_cutoffs = salvage.batches_past_cutoffs()?;
        }
        salvage.doubts = salvage.doubts_of(chains)?;
        Ok(salvage)
    }

    /// Adds to the chains what each folder shows to be missing from them all.
    fn hold_against(
        &self,
        listing: Listing,
        expected: Vec<Expected>,
        is_wanted: impl Fn(MachineId) -> bool,
    ) -> Result<Chains> {
        let Listing { mut chains, with_bodies, unreadable, .. } = listing;
        for (producer, run) in self.runs_that_must_be_there(&expected) {
            if is_wanted(producer) && self.shelf.batch(run.tip)?.is_none() {
                chains.add_missed(producer, run);
            }
        }
        for (expected, unreadable) in expected.into_iter().zip(unreadable) {
            // Nothing says what lay in a damaged place, so no other folder can make up for it.
            let places = expected.lost_segments + expected.rotten_keys + unreadable;
            let lacks_lost_batch =
                expected.lost_batches.iter().any(|it| is_wanted(it.producer) && !chains.covers(it));
            let once_held = expected.ever_held.lacking(|producer| with_bodies.layers(producer, &self.shelf));
            let lacks_once_held = once_held.iter().any(|&(producer, _)| is_wanted(producer));
            chains.damaged += places.max((lacks_lost_batch || lacks_once_held).into());
            chains.earlier_losses.extend(expected.earlier_losses);
        }
        Ok(chains)
    }

    /// What is announced of a member, and what the roster trusts of a machine that is out. Each is sought by its tip's id,
    /// since the other side of a fork has the same positions.
    fn runs_that_must_be_there(&self, expected: &[Expected]) -> Vec<(MachineId, Run)> {
        let mut runs = Vec::from_iter(expected.iter().flat_map(|it| &it.announced).copied());
        runs.retain(|&(producer, _)| self.including.suspect || self.roster.member(producer).is_some());
        for machine in self.roster.machines().map(|machine| machine.id) {
            let tips = self.roster.trusted(machine).into_iter().flatten().filter(|tip| tip.start < tip.end);
            runs.extend(
                tips.map(|tip| (machine, Run { start: tip.start, end: tip.end, base: None, tip: tip.id })),
            );
        }
        runs
    }

    /// Whether the folders have no batch at all.
    pub fn is_empty(&self) -> bool {
        self.is_empty
    }

    /// Whether they are of enough archives for a certain read. If not, a later version of any name may be elsewhere.
    pub fn is_certain(&self) -> bool {
        self.is_certain
    }

    /// For each station that could have names under `prefix`, what those start with.
    pub fn starts_under(&self, prefix: &str) -> BTreeSet<String> {
        let producers = crate::whole::producers_under(&self.roster, self.roster.recovery_id(), prefix);
        let stations = producers.into_iter().map(|it| self.roster.station_of(it).name.prefix());
        stations.map(|station| std::cmp::max_by_key(prefix.to_owned(), station, String::len)).collect()
    }

    /// Reads every large object, whether or not a name needs it, and counts those that have rotted.
    pub fn count_rotten_large(&self, on_read: impl FnMut(u64)) -> Result<u64> {
        self.shelf.count_rotten_large(on_read)
    }

    /// What the folder lacks of the names that start with `prefix`.
    pub fn check(&self, prefix: &str) -> Doubts {
        let mut doubts = self.doubts.under(&[prefix]);
        doubts.extend(crate::whole::contests_under(&self.roster, prefix));
        let producers = crate::whole::producers_under(&self.roster, self.roster.recovery_id(), prefix);
        doubts.extend(producers.into_iter().filter_map(|it| Doubt::of_possible_losses(&self.roster, it)));
        doubts
    }

    /// Visits every name that starts with `prefix`, in order: first its latest version, and then the others.
    pub fn each_name<E: From<Error>>(
        &self,
        prefix: &str,
        mut visit: impl FnMut(&str, Salvaged<'_>) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut after = None;
        loop {
            let visibility = self.visibility();
            let names = self.catalog.read(|snapshot| {
                Files { snapshot, visibility: &visibility }.names(prefix, after.as_deref())
            })?;
            for name in &names {
                self.versions(name)?.into_iter().try_for_each(|found| visit(name, found))?;
            }
            let Some(last) = names.into_iter().next_back() else { return Ok(()) };
            after = Some(last);
        }
    }

    /// A version that [`each_name`](Self::each_name) has named.
    pub fn version(&self, name: &str, id: ObjectId) -> Result<Answer<SalvagedFile<'_>>> {
        self.find(name, Which::Version(id))?.found().ok_or(Error::NotIntact(id))
    }

    /// A file that is only the start of another is absent, as it is from a listing.
    fn find(&self, name: &str, which: Which) -> Result<Resolved<Answer<SalvagedFile<'_>>>> {
        let visibility = self.visibility();
        let found = self.catalog.read(|snapshot| {
            resolve(name, which, snapshot, &visibility)?
                .try_map(|choice| Ok((choice.candidates()?, choice.read(&self.doubts)?)))
        })?;
        let (candidates, answer) = match found {
            Resolved::Found(found) => found,
            Resolved::Hidden { is_suspect } => return Ok(Resolved::Hidden { is_suspect }),
            Resolved::Absent => return Ok(Resolved::Absent),
        };
        if candidates.is_some_and(|it| at_once(it.continuation(self)).is_some()) {
            return Ok(Resolved::Absent);
        }
        let answer = at_once(answer.without_repeats(self))?;
        Ok(Resolved::Found(answer.map(|layout| SalvagedFile { salvage: self, layout: Box::new(layout) })))
    }

    fn versions(&self, name: &str) -> Result<Vec<Salvaged<'_>>> {
        let (id, mut found) = match self.find(name, Which::Latest)? {
            Resolved::Found(file) => (Some(file.value.stat().id), vec![Salvaged::File(file)]),
            Resolved::Hidden { .. } => return Ok(vec![Salvaged::Hidden]),
            Resolved::Absent => (None, Vec::new()),
        };
        let visibility = self.visibility();
        let fold = self
            .catalog
            .read(|snapshot| Files { snapshot, visibility: &visibility }.fold_under(name, None))?;
        let fold = fold.filter(|it| !at_once(it.hides_no_row(&Allowance::unlimited(), self)));
        found.extend(fold.map(|it| Salvaged::Folded(Doubt::Folded(vec![it]))));
        self.catalog.read(|snapshot| {
            each_version(name, snapshot, &visibility, |last| {
                if visibility.is_hidden(&last) {
                    found.push(Salvaged::Hidden);
                } else if Some(last.key.id) != id {
                    let version = last.key.id;
                    let (end, place) = Files { snapshot, visibility: &visibility }.follow(last)?;
                    let is_listed_elsewhere = place.name(&end).is_some_and(|it| it != name);
                    found.extend((!is_listed_elsewhere).then_some(Salvaged::Earlier(version)));
                }
                Ok(true)
            })
        })?;
        Ok(found)
    }

    fn visibility(&self) -> Visibility<'_> {
        let is_suspect =
            |batch: &BatchRef| self.trusted.as_ref().is_some_and(|trusted| !trusted.contains(&batch.id));
        let visibility = Visibility::judging(self.roster.clone(), is_suspect)
            .with_cutoffs(|batch| self.past_cutoffs.contains(&batch.id));
        if self.including.retracted { visibility.with_retracted() } else { visibility }
    }

    /// Fills the catalog with the batches of the producers that are wanted.
    fn list(&self, folders: &[ArchiveFolder], is_wanted: impl Fn(MachineId) -> bool) -> Result<Listing> {
        let (mut listing, mut writer) = (Listing::default(), self.catalog.writer()?);
        let Listing { chains, with_bodies, unreadable, has_batches } = &mut listing;
        let (mut page, mut page_objects) = (Vec::new(), 0);
        for (number, ArchiveFolder { disk, .. }) in (0..).zip(folders) {
            let (mut forged, mut has_any) = (0, false);
            let damaged = scan::batches(&**disk, self.roster.mesh(), |found| {
                has_any = true;
                if !is_wanted(found.batch.producer()) {
                    return Ok(());
                }
                let Ok(batch) = Batch::verify(self.roster.mesh(), found.batch.bytes().clone()) else {
                    forged += 1;
                    return Ok(());
                };
                // A batch that is here twice adds a run, and no object.
                if matches!(found.bodies, FoundBodies::Small(_) | FoundBodies::Large(_)) {
                    with_bodies.add(&batch);
                }
                if self.shelf.put(number, &found)? {
                    chains.add(&batch);
                    if batch.account().is_some() {
                        page.extend(
                            Some(describe(&self.roster, &batch, None)).filter(|it| it.comeback.is_some()),
                        );
                        return Ok(());
                    }
                    let arrival = describe(&self.roster, &batch, self.seeds_for(&batch)?.of(&batch));
                    for (position, _) in
                        (batch.first()..).zip(&arrival.objects).filter(|(_, it)| it.label.is_none())
                    {
                        chains.add_nameless(batch.reference(), position);
                    }
                    page_objects += arrival.objects.len();
                    page.push(arrival);
                }
                if page_objects >= PAGE_OBJECTS {
                    page_objects = 0;
                    writer.add(std::mem::take(&mut page), None)?;
                }
                Ok::<_, Error>(())
            })?;
            unreadable.push(damaged + forged);
            // No other folder can show that its roster is as new as this one's was.
            chains.damaged += lost_small_files(&**disk, has_any);
            *has_batches |= has_any;
        }
        writer.add(page, None)?;
        self.catalog.admit_readers();
        Ok(listing)
    }

    /// What the folder lacks. What is suspect proves no loss.
    fn doubts_of(&self, mut chains: Chains) -> Result<Doubts> {
        if let Some(trusted) = &self.trusted {
            let is_out = |producer| self.roster.member(producer).is_none();
            chains.keep_nameless(|batch| !is_out(batch.producer) || trusted.contains(&batch.id));
            chains.keep_runs(|producer, run| Ok(!is_out(producer) || self.has_any_of(run, trusted)?))?;
        }
        Ok(chains.doubts(&self.roster, &self.shelf))
    }

    fn has_any_of(&self, run: &Run, batches: &BTreeSet<BatchId>) -> Result<bool> {
        let mut next = Some(run.tip);
        while let Some(id) = next {
            if batches.contains(&id) {
                return Ok(true);
            }
            next = self
                .shelf
                .batch(id)?
                .filter(|batch| batch.first() > run.start)
                .and_then(|batch| batch.prev());
        }
        Ok(false)
    }

    fn trusted_batches(&self) -> Result<BTreeSet<BatchId>> {
        let mut trusted = BTreeSet::new();
        for machine in self.roster.machines() {
            trusted.extend(
                self.batches_behind(machine.id, self.roster.trusted(machine.id).unwrap_or_default())?,
            );
        }
        Ok(trusted)
    }

    fn batches_past_cutoffs(&self) -> Result<BTreeSet<BatchId>> {
        let mut past = BTreeSet::new();
        for machine in self.roster.machines().map(|machine| machine.id) {
            for (_, tips) in self.roster.overridden_cutoffs(machine) {
                let trusted =
                    self.batches_behind(machine, self.roster.trusted(machine).unwrap_or_default())?;
                past.extend(&trusted - &self.batches_behind(machine, tips)?);
            }
        }
        Ok(past)
    }

    fn batches_behind(&self, producer: MachineId, tips: Vec<Tip>) -> Result<BTreeSet<BatchId>> {
        let mut behind = BTreeSet::new();
        for tip in tips {
            let mut next = Some(tip.id);
            while let Some(batch) = next.map(|id| self.shelf.batch(id)).transpose()?.flatten() {
                if batch.producer() != producer || batch.end() <= tip.start {
                    break;
                }
                // The tips come in order of their starts, so an earlier walk went at least as far back.
                next = if behind.insert(batch.id()) { batch.prev() } else { None };
            }
        }
        Ok(behind)
    }

    /// The seeds that have been opened lately, with those that this batch needs unless they are missing or damaged.
    fn seeds_for(&self, batch: &Batch) -> Result<RefMut<'_, Seeds>> {
        let mut seeds = self.seeds.borrow_mut();
        if seeds.len() >= CACHED_SEEDS {
            *seeds = Seeds::default();
        }
        for id in batch.capsules() {
            if seeds.get(id).is_none()
                && let Some(Ok(seed)) = self.shelf.capsule(id)?.map(|it| self.recovery.open_capsule(&it))
            {
                seeds.insert(Arc::new(seed));
            }
        }
        Ok(seeds)
    }

    /// Writes a range of an object's plaintext.
    async fn write_object(&self, object: &Located, range: Range<u64>, out: &mut dyn Write) -> Result<()> {
        let (opened, mut joiner) = (self.open_intact(object).await?, Joiner::default());
        let mut bases = Vec::new();
        for base in bases_of(&opened, self).await?.iter() {
            bases.push(self.open_intact(&base.located()).await?);
        }
        let unpack: Unpack =
            |id, portion| Box::pin(ready(portion.into_plaintext().or(Err(Error::Garbage(id)))));
        let plaintext = Plaintext::of(opened, bases, unpack).await?;
        for range in plannable(range) {
            for slice in plaintext.plan(range).await? {
                let (bytes, _) = plaintext.read(&slice).await?;
                for portion in joiner.push(slice, bytes) {
                    out.write_all(&portion.into_plaintext().map_err(|_| Error::Garbage(object.id))?)?;
                }
            }
        }
        Ok(())
    }

    async fn open_intact(&self, object: &Located) -> Result<Opened> {
        let mut failure = Error::NotIntact(object.id);
        for (batch, index) in &object.places {
            let found = match self.shelf.object(batch.id, *index)? {
                Some((batch, _, ciphertext)) => Some((batch, Body::Local(ciphertext))),
                None if self.takes_stumps.get() => {
                    self.shelf.stump(batch.id)?.map(|(batch, file)| (batch, Body::Stump(file)))
                }
                None => None,
            };
            let Some((batch, body)) = found else { continue };
            match self.open_object(object.id, (&batch, *index), body) {
                // A thief can list the same ciphertext again under another key.
                Ok(opened) if object.places.len() == 1 || opened.decryptor().await.is_ok() => {
                    return Ok(opened);
                }
                Ok(_) => {}
                Err(error) => failure = error,
            }
        }
        Err(failure)
    }

    fn open_object(&self, id: ObjectId, (batch, index): (&Batch, u32), body: Body) -> Result<Opened> {
        let seeds = self.seeds_for(batch)?;
        let seeds = seeds.of(batch).ok_or(Error::NotIntact(id))?;
        Opened::new(self.roster.mesh(), id, (batch, index), seeds, body)
    }
}

impl Lookup for Salvage {
    async fn query<R: Send + 'static>(
        &self,
        query: impl Fn(&Snapshot, &Visibility) -> Result<R> + Send + Sync + 'static,
    ) -> Result<R> {
        self.catalog.read(|snapshot| query(snapshot, &self.visibility()))
    }
}

impl Evidence for Salvage {
    async fn digest_of(&self, part: ObjectId) -> Option<Digest> {
        let (batch, index) = self.catalog.read(|snapshot| snapshot.places(&part)).ok()?.pop()?;
        let batch = self.shelf.batch(batch.id).ok()??;
        // Only its label is wanted, so its bytes need not be here.
        let opened =
            self.open_object(part, (&batch, index), Body::Local(CutBodies::Small(Bytes::new()))).ok()?;
        Digest::of(&opened.label, opened.plaintext_len())
    }

    async fn bytes_of(&self, layout: &Layout, range: Range<u64>) -> Option<Vec<u8>> {
        let (file, mut bytes) =
            (SalvagedFile { salvage: self, layout: Box::new(layout.clone()) }, Vec::new());
        file.write_range(range, &mut bytes).await.ok()?;
        Some(bytes)
    }
}
