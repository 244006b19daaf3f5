//! Finding a librarian's directory at the end of its log, and each producer's manifest in that.

use blindmesh_seal::{Filing, Label, MachineId, ObjectId};
use blindmesh_store::Run;
use blindmesh_unseal::open_label;
use futures_util::future::join_all;
use tokio::sync::OnceCell;

use super::lock::Latch;
use super::sheets::{Directory, Page};
use super::{Address, Root};
use crate::Reader;
use crate::excerpt::{NoShortcut, OpenBatch, Remote, Source, Tried, batches_at, walk_back};

/// A librarian's user may save things too. Each round ends with a directory, so one is looked for among no more than this.
const MOST_POSITIONS: u64 = 1 << 16;

/// One librarian's manifests, as of one of its directories.
pub(crate) struct Library {
    pub librarian: MachineId,
    /// Where the directory is in its log.
    pub position: u64,
    pub directory: Directory,
    pages: Vec<OnceCell<Page>>,
}

impl Library {
    /// The one that covers most, of those whose librarians are trusted. No read depends on finding it.
    pub async fn best(reader: &Reader, remote: &Remote) -> Option<Self> {
        if remote.roster().is_guest(reader.parts.store.id()) {
            return reader
                .parts
                .guest_manifests
                .library(remote, &reader.parts.librarians.trusted(remote.roster()))
                .await;
        }
        let of_one = async |librarian| {
            let found = Self::of(remote, librarian).await;
            found.inspect_err(|why| reader.parts.librarians.note(Some(librarian), why)).ok().flatten()
        };
        let all = join_all(Vec::from_iter(
            reader.parts.librarians.trusted(remote.roster()).into_iter().map(of_one),
        ))
        .await;
        all.into_iter().flatten().max_by_key(|it| it.directory.positions)
    }

    /// Some of a librarian's roots, of which there must be one, as a guest has them in the place of a directory.
    pub(super) fn of_one_page(librarian: MachineId, mut page: Page) -> Self {
        page.sort_by_key(|(producer, ..)| *producer);
        let positions = page.iter().fold(0, |sum, (_, positions, _)| positions.saturating_add(sum));
        let directory = Directory { positions, pages: vec![(page[0].0, page[0].2.clone())] };
        Self { librarian, position: 0, directory, pages: vec![OnceCell::from(page)] }
    }

    /// A laptop that has been wiped has several runs, each with its own last directory.
    pub async fn of(remote: &Remote, librarian: MachineId) -> Tried<Option<Self>> {
        let runs = Vec::from_iter(remote.runs_of(librarian).into_iter().filter(|run| !run.is_of_losses()));
        let is_last = |run: &&Run| !runs.iter().any(|other| other.positions().contains(&run.end));
        let (mut last_runs, mut best) = (Vec::from_iter(runs.iter().filter(is_last).copied()), None::<Self>);
        last_runs.dedup_by_key(|run| run.tip);
        for run in last_runs {
            let Some((position, address)) = last_directory(remote, librarian, run, &runs).await? else {
                continue;
            };
            let library = Self::read(remote, librarian, position, &address).await?;
            best = best.into_iter().chain([library]).max_by_key(|it| it.directory.positions);
        }
        Ok(best)
    }

    /// An earlier one, if its directory is at this position.
    pub async fn at(remote: &Remote, librarian: MachineId, position: Option<u64>) -> Tried<Option<Self>> {
        let Some(position) = position else { return Ok(None) };
        let Some(address) = directory_at(remote, librarian, position, &remote.runs_of(librarian)).await?
        else {
            return Ok(None);
        };
        Self::read(remote, librarian, position, &address).await.map(Some)
    }

    async fn read(remote: &Remote, librarian: MachineId, position: u64, address: &Address) -> Tried<Self> {
        let mut address = address.clone();
        if let Some((at, id)) = Latch::of(&remote.load(&address).await?) {
            address.lock =
                Some(latch_at(remote, librarian, at, id).await?.lock_for(Filing::Directory).key.into());
        }
        let directory: Directory = address.read(remote).await?;
        Ok(Self {
            librarian,
            position,
            pages: directory.pages.iter().map(|_| OnceCell::new()).collect(),
            directory,
        })
    }

    pub async fn root_of(&self, source: &dyn Source, producer: MachineId) -> Tried<Option<Root>> {
        let pages_from_it = self.directory.pages.partition_point(|(first, _)| *first <= producer);
        let Some(index) = pages_from_it.checked_sub(1) else { return Ok(None) };
        match self.page(source, index).await?.iter().find(|(id, ..)| *id == producer) {
            Some((.., address)) => Root::read(address, source).await.map(Some),
            None => Ok(None),
        }
    }

    pub async fn page(&self, source: &dyn Source, index: usize) -> Tried<&Page> {
        self.pages[index].get_or_try_init(|| self.directory.pages[index].1.read(source)).await
    }
}

async fn last_directory(
    source: &dyn Source,
    librarian: MachineId,
    run: Run,
    all: &[Run],
) -> Tried<Option<(u64, Address)>> {
    let mut step = 1;
    let position = loop {
        let from = run.end.saturating_sub(step);
        let batches = source.open(walk_back(source, librarian, run, from).await?).await?;
        match batches.iter().find_map(|open| filed_in(source, open).pop()) {
            Some((position, Filing::Directory, address)) => return Ok(Some((position, address))),
            Some((_, Filing::After(Some(position)), _)) => break position,
            None if run.start < from && step < MOST_POSITIONS => step *= 16,
            _ => return Ok(None),
        }
    };
    Ok(directory_at(source, librarian, position, &[&[run], all].concat())
        .await?
        .map(|address| (position, address)))
}

async fn directory_at(
    source: &dyn Source,
    librarian: MachineId,
    position: u64,
    runs: &[Run],
) -> Tried<Option<Address>> {
    let found = filed_at(source, librarian, position, runs).await?;
    Ok(found.filter(|it| it.0 == Filing::Directory).map(|it| it.1))
}

/// The librarian's log may have forked, so each run that has the position is tried.
async fn latch_at(remote: &Remote, librarian: MachineId, position: u64, id: ObjectId) -> Tried<Latch> {
    for run in remote.runs_of(librarian) {
        if let Some((_, address)) =
            filed_at(remote, librarian, position, &[run]).await?.filter(|it| it.1.id == id)
        {
            return Ok(Latch::new(position, address));
        }
    }
    Err(NoShortcut::Unfetched)
}

async fn filed_at(
    source: &dyn Source,
    librarian: MachineId,
    position: u64,
    runs: &[Run],
) -> Tried<Option<(Filing, Address)>> {
    let Some(&run) = runs.iter().find(|run| run.positions().contains(&position)) else { return Ok(None) };
    let batches = source.open(batches_at(source, librarian, run, position..position + 1).await?).await?;
    let mut filed = batches.iter().flat_map(|open| filed_in(source, open));
    Ok(filed.find(|it| it.0 == position).map(|(_, filing, address)| (filing, address)))
}

/// The objects of a library that a batch has, each with its position.
pub(super) fn filed_in(
    source: &dyn Source,
    open @ OpenBatch { batch, keys, .. }: &OpenBatch,
) -> Vec<(u64, Filing, Address)> {
    let filed = (0..).zip(batch.items().zip(keys)).filter_map(|(index, (item, key))| {
        let Label { filing, packed, .. } =
            open_label(source.roster().mesh(), batch.producer(), key, &item).ok()?;
        let address = Address::of(open, index, &item, packed);
        Some((batch.first() + u64::from(index), filing?, address))
    });
    filed.collect()
}
