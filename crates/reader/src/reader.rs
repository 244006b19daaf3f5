//! The [`Reader`] handle. It makes the parts, lends each what it needs, and runs them.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

use blindmesh_roster::StationName;
use blindmesh_seal::{Capsule, CapsuleId, MachineId, Signer};
use blindmesh_unseal::{OpeningKey, RecoveryKey};
use parking_lot::Mutex;

use crate::catalog;
use crate::catalog::Snapshot;
use crate::catalog::indexer::Indexer;
use crate::catalog::secrecy::{Names, Secrecy};
use crate::catalog::visibility::Visibility;
use crate::content::evidence::Verdicts;
use crate::excerpt::{Fetched, Kept, Shortcuts, View};
use crate::fetch::archives::Archives;
use crate::fetch::opener::Opener;
use crate::fetch::own::Own;
use crate::fetch::prefetch::Prefetcher;
use crate::fetch::ranges::Ranges;
use crate::keys::seeds::Capsules;
use crate::keys::{KeyDuties, Keyring};
use crate::library::{GuestManifests, Librarians};
use crate::pins::{Locker, Pins};
use crate::resolve::layout::Lookup;
use crate::whole::{Checker, Followed, producers_under};
use crate::{Demand, Doubts, Host, Logs, Result, Rewrapped, Store};

/// An analyst's view of the dataset. Clones are cheap, and are the same reader.
#[derive(Clone)]
pub struct Reader {
    pub(crate) parts: Arc<Parts>,
    pub(crate) demand: Demand,
    pub(crate) followed: Arc<Followed>,
    /// The stations that this read has from an excerpt, and the one of those that it is [at](Self::at).
    pub(crate) views: Arc<BTreeMap<String, Arc<View>>>,
    pub(crate) view: Option<Arc<View>>,
    pub(crate) shortcuts: Shortcuts,
}

/// Each part's state is private, and it may use only the parts that are listed before it.
pub(crate) struct Parts {
    pub store: Arc<dyn Store>,
    pub logs: Arc<dyn Logs>,
    pub capsules: Arc<Capsules>,
    pub ranges: Arc<Ranges>,
    pub indexer: Arc<Indexer>,
    pub checker: Arc<Checker>,
    pub opener: Opener,
    pub archives: Arc<Archives>,
    pub pins: Arc<Pins>,
    keys: KeyDuties,
    pub verdicts: Verdicts,
    pub fetched: Fetched,
    pub kept: Kept,
    pub prefetcher: Prefetcher,
    pub librarians: Arc<Librarians>,
    pub guest_manifests: GuestManifests,
    /// How many positions of each station reads have walked through, for want of a manifest.
    pub walked: Mutex<BTreeMap<StationName, u64>>,
}

impl Reader {
    /// Makes a reader that keeps its catalog and its pins in `folder`. It answers only while [`run`](Self::run) runs.
    pub fn new(host: impl Host, signer: Signer, key: OpeningKey, folder: &Path, names: Names) -> Self {
        let secrecy = Secrecy::new(&key, names);
        let host = Arc::new(host);
        let archives = Arc::new(Archives::new(host.clone()));
        let hedger = archives.hedger.clone();
        let locker = Arc::new(Locker::new(&folder.join("pins"), secrecy.clone()));
        let keyring = Arc::new(Keyring::new(host.clone(), signer.id(), key));
        let capsules = Arc::new(Capsules::new(&host, hedger.clone(), keyring.clone(), locker.clone()));
        let ranges = Arc::new(Ranges::new(&host, hedger.clone(), locker.clone()));
        let own = Own::new(host.clone(), keyring.clone(), signer.clone());
        let catalog = catalog::folder_in(folder);
        let indexer = Arc::new(Indexer::new(
            &host,
            capsules.clone(),
            own,
            catalog::Catalog::stored_as(&catalog, secrecy.pages()),
        ));
        let checker = Arc::new(Checker::new(&host, archives.clone(), indexer.clone()));
        let opener =
            Opener::new(host.clone(), capsules.clone(), ranges.clone(), indexer.clone(), checker.clone());
        let pins = Arc::new(Pins::new(&host, capsules.clone(), ranges.clone(), indexer.clone(), locker));
        let guest_manifests = GuestManifests::new(&host, hedger.clone(), keyring.clone(), signer.clone());
        let keys = KeyDuties::new(&host, hedger, keyring, capsules.clone(), signer);
        let verdicts = Verdicts::new(catalog.join("verdicts"));
        let parts = Parts {
            fetched: Fetched::default(),
            kept: Kept::default(),
            prefetcher: Prefetcher::default(),
            librarians: Arc::new(Librarians::new(host.clone())),
            guest_manifests,
            walked: Mutex::default(),
            store: host.clone(),
            logs: host,
            capsules,
            ranges,
            indexer,
            checker,
            opener,
            archives,
            pins,
            keys,
            verdicts,
        };
        Self::of(Arc::new(parts))
    }

    pub(crate) fn of(parts: Arc<Parts>) -> Self {
        Self {
            parts,
            demand: Demand::Whole,
            followed: Arc::default(),
            view: None,
            views: Arc::default(),
            shortcuts: Shortcuts::None,
        }
    }

    /// The same reader, for a read or a listing that begins now, and whose check is its own.
    pub fn for_another_read(&self) -> Self {
        Self { followed: Arc::new(self.parts.checker.followed()), ..self.clone() }
    }

    /// The same reader, for a user who may demand less than it does.
    pub fn demanding(self, demand: Demand) -> Self {
        Self { demand: self.demand.max(demand), ..self }
    }

    /// What it does about an answer that is not whole.
    pub fn demand(&self) -> Demand {
        self.demand
    }

    /// Does the reader's background work, until the future is dropped.
    pub fn run(&self) -> impl Future<Output = ()> + Send + use<> {
        let running = Running(self.parts.clone());
        async move {
            let Parts {
                capsules, ranges, indexer, checker, pins, keys, librarians, kept, prefetcher, ..
            } = &*running.0;
            let keys = keys.run(|| indexer.try_sealed_soon());
            tokio::join!(
                capsules.run(),
                ranges.run(),
                indexer.run(),
                checker.run(),
                pins.run(),
                keys,
                librarians.run(),
                kept.run(),
                prefetcher.run()
            );
        }
    }

    /// Brings this node up to date with every name that starts with `prefix`, as far as it can, and says what
    /// an answer may still lack.
    pub async fn check(&self, prefix: &str) -> Result<Doubts> {
        self.parts.checker.check(prefix, self.demand, &self.followed).await
    }

    /// Lists what each archive in reach holds, whether or not it is announced, until `is_found`.
    pub(crate) async fn list_claimed<F: Future<Output = Result<bool>>>(
        &self,
        is_found: impl Fn() -> F,
    ) -> Result<()> {
        self.parts
            .checker
            .list_claimed(producers_under(&self.parts.store.roster(), self.parts.store.id(), ""), is_found)
            .await
    }

    /// Notes that a user is shown these doubts, so that a `write-off` may accept the suspect data among them.
    pub fn note_told(&self, doubts: &Doubts) {
        self.parts.checker.note_told(doubts);
    }

    /// The suspect data under a prefix that this laptop cannot read, and that a `write-off` here would accept.
    pub async fn unread_suspects(&self, prefix: &str) -> Vec<crate::Loss> {
        self.parts.checker.unread_suspects(prefix).await
    }

    /// Lists these producers' batches, as far as the archives in reach hand them over.
    pub async fn list_batches_of(&self, producers: BTreeSet<MachineId>) {
        self.parts.checker.list_batches_of(producers).await;
    }

    /// Fetches those of these capsules that the archives in reach have, and that this machine can open.
    pub async fn fetch_capsules(&self, ids: &[CapsuleId]) -> Vec<Capsule> {
        self.parts.capsules.copies_of(ids).await
    }

    /// Lists all that is announced of the producers that this node mirrors. Returns whether too few archives answered to be certain of that.
    pub async fn list_all(&self) -> Result<bool> {
        self.parts.checker.list_all().await
    }

    /// The same, but a laptop that follows no archive calls the roll too, and lists nothing.
    pub async fn list_all_or_count(&self) -> Result<bool> {
        self.parts.checker.list_all_or_count().await
    }

    /// Lists every producer's batches, for a search by id. Returns why some may still be missing.
    pub async fn list_every_batch(&self) -> Result<Doubts> {
        let doubts = self.parts.checker.list_every_batch().await?;
        self.parts.indexer.catch_up().await.map(|()| doubts)
    }

    /// Returns once the catalog lists all that the store does, by name wherever the keys are to be had, and
    /// what is pinned has been fetched.
    pub async fn sync(&self) -> Result<()> {
        let Parts { indexer, checker, pins, keys, .. } = &*self.parts;
        keys.check_rewraps_now().await;
        checker.list_what_is_beyond_reach().await?;
        indexer.catch_up().await?;
        indexer.try_sealed().await?;
        for prefix in pins.prefixes()? {
            self.check(&prefix).await?;
        }
        pins.fetch_owed().await?;
        pins.make_durable().await
    }

    /// A generation's secret, if this analyst has been granted it. It opens the transcripts of orders.
    pub fn generation_key(&self, generation: blindmesh_seal::GenerationId) -> Option<OpeningKey> {
        self.parts.keys.generation_key(generation)
    }

    /// Mints a generation if none is usable, and grants those that other analysts lack. Returns whether it did either.
    pub async fn grant_what_is_lacking(&self) -> bool {
        self.parts.keys.mint_and_grant_now().await
    }

    /// Spends a few seconds on the rewrap, if any of it is left.
    pub async fn rewrap_what_is_due(&self) {
        self.parts.keys.rewrap_now().await;
    }

    /// Whether it can be shown in time that the other analysts open all that these do.
    pub async fn opens_all_without(
        &self,
        analysts: &[blindmesh_seal::MachineId],
        patience: std::time::Duration,
    ) -> bool {
        self.parts.keys.opens_all_without(analysts, patience).await
    }

    /// Seals to guests the seeds that they lack, and returns once the archives in reach have them. False if some may be left.
    pub async fn hand_out_what_is_lacking(&self) -> bool {
        self.parts.keys.hand_out_now().await
    }

    /// Whether a guest lacks a key that a listing of its stations needs.
    pub async fn awaits_handouts(&self) -> Result<bool> {
        let listing = crate::Want::Listing { prefix: String::new(), since_ns: None };
        let (_, doubts) = self.check_for("", &[listing]).await?;
        Ok(doubts
            .iter()
            .any(|it| matches!(it, crate::Doubt::Absent(it) if it.why == crate::Absence::Unhanded)))
    }

    /// Checks the whole catalog and all that is pinned, and mends them. Returns whether they were intact.
    pub async fn verify(&self) -> Result<bool> {
        let is_catalog_intact = self.parts.indexer.verify().await?;
        let are_pins_intact = self.parts.pins.verify().await?;
        Ok(is_catalog_intact && are_pins_intact)
    }

    /// What an admin could write off under this prefix.
    pub async fn losses(&self, prefix: &str) -> Result<Vec<crate::Loss>> {
        self.parts.checker.losses(prefix).await
    }

    /// Accepts the suspect data under this prefix that reads here have warned of. Returns how many objects that adds.
    pub async fn write_off(&self, prefix: &str) -> Result<u64> {
        self.parts.checker.write_off(prefix).await
    }

    /// Rewraps every stale capsule from its recovery seal, for when no generation that is left opens it.
    /// Returns once an archive has the rewraps, and says why there may be capsules that it does not know of.
    pub async fn rewrap_with(&self, recovery: &RecoveryKey) -> Result<(Rewrapped, Doubts)> {
        let doubts = self.parts.checker.list_every_batch().await?;
        Ok((self.parts.keys.rewrap_with(&*self.parts.store, recovery).await?, doubts))
    }
}

impl Lookup for Reader {
    async fn query<R: Send + 'static>(
        &self,
        query: impl Fn(&Snapshot, &Visibility) -> Result<R> + Send + Sync + 'static,
    ) -> Result<R> {
        if let Some(view) = self.view() {
            return view.excerpt.query(query).await;
        }
        let (query, Parts { indexer, checker, .. }) = (Arc::new(query), &*self.parts);
        let run = || {
            let query = query.clone();
            indexer.query(move |snapshot, visibility| query(snapshot, visibility))
        };
        loop {
            let (followed, found) = (self.followed.rebuilds(), run().await);
            if followed >= indexer.rebuilds() || found.is_err() {
                return found;
            }
            // What the check found does not hold for a catalog that has been rebuilt since.
            checker.check_rebuilt(self.demand, &self.followed).await?;
        }
    }
}

/// Fails whoever waits for the background work, once that has ended.
struct Running(Arc<Parts>);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.indexer.close();
        self.0.pins.close();
        self.0.prefetcher.close();
    }
}
