//! Archives and laptops keep their shelves alike. Each calls the archives that have beckoned.
//!
//! An archive reads from every other the reports that this one had at first hand. A laptop reads all from three.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;
use blindmesh_sync::affinity;
use blindmesh_sync::limits::COPIES;
use blindmesh_upgrade::Spool;

use blindmesh_wait::Backoff;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use super::Shelf;
use super::call::Call;
use crate::read::LazyReader;

/// The pause between rounds, for each archive that there is.
const PAUSE: Duration = Duration::from_millis(100);
const RETRIES: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(600));
/// No archive may hold a round up for longer with its papers. It is called again.
const TRADE_TIMEOUT: Duration = Duration::from_secs(20);
/// Nor with its patches. A laptop's own line may be what is slow.
const ARCHIVES_TURN: Duration = Duration::from_secs(60);
const LAPTOPS_TURN: Duration = Duration::from_secs(600);

/// An archive's or a laptop's side of upgrades.
pub struct Relay {
    pub(super) shelf: Arc<Shelf>,
    pub(super) reader: Arc<LazyReader>,
    /// Each archive's beckon, and a digest of our rollouts and roster, as of the last call. It is held while papers are traded.
    heard: Mutex<BTreeMap<MachineId, (u64, u64)>>,
    /// The spools that this machine has seen three archives have. It is held for a round that moves patches.
    spread: Mutex<BTreeSet<Spool>>,
    /// Held while a rollout is made. Its patches are stored first, and must not be taken for unwanted.
    pub(super) signing: Mutex<()>,
}

impl Relay {
    pub(crate) fn new(shelf: Arc<Shelf>, reader: Arc<LazyReader>) -> Arc<Self> {
        let (heard, spread, signing) = Default::default();
        Arc::new(Self { shelf, reader, heard, spread, signing })
    }

    pub(super) fn start(self: &Arc<Self>) {
        let (driver, relay) = (self.shelf.driver.clone(), self.clone());
        driver.cx().tasks.spawn(self.clone().publish());
        driver.clone().cx().tasks.spawn(async move {
            let (mut news, mut retries) = (driver.order_news(), RETRIES);
            loop {
                let is_done = relay.settle().await;
                let retry = if is_done { RETRIES.after(u32::MAX) } else { retries.fail() };
                is_done.then(|| retries.reset());
                relay.pause().await;
                timeout(retry, news.changed()).await.ok();
            }
        });
    }

    /// Saves what has come, and has an archive beckon.
    async fn publish(self: Arc<Self>) {
        let (driver, mut changes) = (&self.shelf.driver, self.shelf.changes.subscribe());
        loop {
            let count = *changes.borrow_and_update();
            if driver.cx().role == Role::Archive && count > 0 {
                let (digest, start) =
                    (self.shelf.papers().rollouts.digest(), u64::from(driver.cx().start_id));
                driver.with_engine(|engine, now| engine.set_beckons(now, digest, (start << 32) + count));
            }
            if count > 0 {
                self.save().await;
                // A new rollout has patches to fetch.
                driver.note_order_news();
            }
            self.pause().await;
            changes.changed().await.ok();
        }
    }

    async fn pause(&self) {
        sleep(PAUSE * blindmesh_seal::saturating_u32(self.shelf.driver.roster().archives().len().max(1)))
            .await;
    }

    async fn save(&self) {
        if let Err(error) = self.shelf.run(Shelf::save).await {
            tracing::warn!(%error, "rollouts and gateways' reports could not be stored");
        }
    }

    /// Trades papers and patches with the archives in reach. Says whether nothing is left to try again.
    pub async fn settle(&self) -> bool {
        let driver = &self.shelf.driver;
        let has_news =
            || driver.with_engine(|engine, _| engine.beckons()).iter().any(|&(_, beckon)| beckon != 0);
        if driver.cx().role == Role::Guest || *self.shelf.changes.borrow() == 0 && !has_news() {
            return true;
        }
        let is_done = self.round(true).await;
        match self.widen().await {
            Some(true) => self.round(true).await,
            widened => is_done && widened.is_none(),
        }
    }

    /// The same, but it moves no patch.
    pub async fn catch_up(&self) -> bool {
        let is_done = self.round(false).await;
        if self.widen().await == Some(true) { self.round(false).await } else { is_done }
    }

    async fn round(&self, moves_patches: bool) -> bool {
        let mut spread = if moves_patches { Some(self.spread.lock().await) } else { None };
        let (shelf, mut heard) = (&self.shelf, self.heard.lock().await);
        let (driver, roster, me) = (&shelf.driver, shelf.driver.roster(), shelf.driver.cx().signer.id());
        let listens = roster.member(me).is_some_and(|it| it.address.is_some());
        let (lacking, mut unspread) =
            if moves_patches { self.sort_spools().await } else { Default::default() };
        // Others fetch from a machine that they can call.
        unspread.retain(|spool| !listens && spread.as_ref().is_some_and(|it| !it.contains(spool)));
        let reports = Vec::from_iter(shelf.papers().first_hand().filter(|_| !listens).cloned());
        // A rollout is not taken until its author is known to be an admin.
        let digest = shelf.papers().rollouts.digest() ^ roster.record_count() as u64;

        let mut archives = driver.with_engine(|engine, _| engine.beckons());
        archives.retain(|&(archive, _)| roster.member(archive).is_some_and(|it| it.address.is_some()));
        archives.sort_by_key(|&(archive, _)| affinity(me, archive));
        let (is_laptop, is_in_reach) = (driver.cx().role != Role::Archive, !archives.is_empty());
        let enough = COPIES.min(archives.len());
        let has_errands = !(lacking.is_empty() && unspread.is_empty() && reports.is_empty());
        let (mut waiting, mut calling) = (archives.into_iter(), FuturesUnordered::new());
        let (mut calls, mut abreast, mut failures) = (Vec::new(), 0, 0);
        loop {
            while (!is_laptop || abreast + calling.len() < enough)
                && let Some((archive, beckon)) = waiting.next()
            {
                let place = shelf.papers().places.get(&archive).copied().unwrap_or_default();
                let address = roster.member(archive).and_then(|it| it.address.clone()).unwrap_or_default();
                if heard.get(&archive) == Some(&(beckon, digest)) && !has_errands {
                    abreast += 1;
                    continue;
                }
                let call = timeout(
                    TRADE_TIMEOUT,
                    Call::make(shelf.clone(), (archive, address), &reports, Some(place)),
                );
                calling.push(async move { (beckon, call.await) });
            }
            match calling.next().await {
                Some((beckon, Ok(Ok(call)))) => {
                    heard.insert(call.archive(), (beckon, digest));
                    shelf.papers().places.insert(call.archive(), call.place.unwrap_or_default());
                    abreast += 1;
                    calls.push(call);
                }
                Some(_) => failures += 1,
                None => break,
            }
        }
        let is_abreast = is_in_reach && abreast >= enough;
        if is_abreast {
            shelf.papers().note_passed_on(&reports);
        }
        self.save().await;
        drop(heard);
        let are_moved = match &mut spread {
            Some(spread) => self.move_patches(calls, unspread, enough, spread).await,
            None => true,
        };
        is_abreast && are_moved && (is_laptop || failures == 0)
    }

    /// Those of the rollouts in force that are not whole here, and those that are. It deletes all others.
    async fn sort_spools(&self) -> (Vec<Spool>, Vec<Spool>) {
        let sort = |shelf: &Shelf| {
            let wanted = shelf.papers().rollouts.spools(&shelf.driver.roster());
            shelf.keep_only(&wanted);
            wanted.into_iter().partition(|&spool| shelf.reach(spool) < spool.size)
        };
        let _not_meanwhile = self.signing.lock().await;
        self.shelf.run(sort).await
    }

    async fn move_patches(
        &self,
        mut calls: Vec<Call>,
        unspread: Vec<Spool>,
        enough: usize,
        spread: &mut BTreeSet<Spool>,
    ) -> bool {
        let (driver, (mut lacking, whole)) = (&self.shelf.driver, self.sort_spools().await);
        // The archives delete a stopped rollout's patches, and may need them again.
        spread.retain(|spool| whole.contains(spool));
        let patience = if driver.cx().role == Role::Archive { ARCHIVES_TURN } else { LAPTOPS_TURN };
        let mut holders = vec![0; unspread.len()];
        // The first to answer first, since it is likely the nearest.
        for mut call in calls.drain(..) {
            let moving = async {
                for spool in lacking.clone() {
                    if call.fetch(spool, |_| !driver.with_engine(|engine, _| engine.is_frugal())).await? {
                        lacking.retain(|&it| it != spool);
                    }
                }
                for (&spool, holders) in unspread.iter().zip(&mut holders).filter(|(_, it)| **it < enough) {
                    *holders += usize::from(call.give(spool).await?);
                }
                std::io::Result::Ok(())
            };
            if let Err(error) = timeout(patience, moving).await.unwrap_or_else(|late| Err(late.into())) {
                tracing::debug!(archive = self.shelf.driver.name_of(call.archive()), %error, "a patch did not move");
            }
        }
        let given = unspread.iter().zip(&holders).filter(|(_, it)| **it >= enough.max(1));
        spread.extend(given.map(|(&spool, _)| spool));
        lacking.is_empty() && unspread.iter().all(|it| spread.contains(it))
    }
}
