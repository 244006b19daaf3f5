//! The [`Reader`] handle, and what its parts share.

use std::collections::VecDeque;
use std::path::Path;
use std::sync::Arc;

use blindmesh_seal::{Batch, MeshId, Signer};
use blindmesh_unseal::OpeningKey;
use parking_lot::Mutex;

use crate::canvass::Canvasser;
use crate::catalog::{Catalog, Snapshot};
use crate::intake::Intake;
use crate::keys::Keyring;
use crate::pins::Pins;
use crate::ranges::Ranges;
use crate::repeats::Verdicts;
use crate::seeds::{SeedCache, WantedSeeds};
use crate::tasks::blocking;
use crate::visibility::Visibility;
use crate::whole::{Fetching, RollCalls};
use crate::window::Window;
use crate::{Demand, Error, Host, Result};

/// An analyst's view of the dataset. Clones are cheap, and are the same reader.
#[derive(Clone)]
pub struct Reader(pub(crate) Arc<Shared>, Demand);

pub(crate) struct Shared {
    pub host: Box<dyn Host>,
    pub mesh: MeshId,
    pub signer: Signer,
    pub keyring: Keyring,
    pub seeds: Mutex<SeedCache>,
    pub canvasser: Canvasser,
    pub catalog: Catalog,
    pub ranges: Ranges,
    pub wanted_seeds: WantedSeeds,
    pub window: Window,
    /// The batches that were read last, since neighbouring objects mostly share one.
    pub recent_batches: Mutex<VecDeque<Batch>>,
    pub verdicts: Verdicts,
    pub pins: Pins,
    pub intake: Intake,
    pub roll_calls: RollCalls,
    pub fetching: Fetching,
    /// What lies before this position in the outbox was saved by an earlier process.
    pub outbox_end_at_start: u64,
}

impl Reader {
    /// Makes a reader that keeps its catalog and its pins in `folder`. It answers only while [`run`](Self::run) runs.
    pub fn new(host: impl Host, signer: Signer, key: OpeningKey, folder: &Path) -> Self {
        let shared = Shared {
            outbox_end_at_start: host.outbox().map_or(0, |outbox| outbox.end()),
            host: Box::new(host),
            mesh: signer.mesh(),
            keyring: Keyring::new(signer.id(), key),
            signer,
            seeds: Mutex::default(),
            canvasser: Canvasser::default(),
            catalog: Catalog::new(&folder.join("catalog")),
            pins: Pins::new(&folder.join("pins")),
            ranges: Ranges::default(),
            wanted_seeds: WantedSeeds::default(),
            window: Window::default(),
            recent_batches: Mutex::default(),
            verdicts: Verdicts::default(),
            intake: Intake::default(),
            roll_calls: RollCalls::default(),
            fetching: Fetching::default(),
        };
        Self(Arc::new(shared), Demand::Whole)
    }

    /// The same reader, for a user who may demand less than it does.
    pub fn demanding(self, demand: Demand) -> Self {
        Self(self.0, self.1.max(demand))
    }

    /// The same reader, for a user who will take what is at hand if `is_enough`.
    pub fn at_hand_if(self, is_enough: bool) -> Self {
        if is_enough { self.demanding(Demand::AtHand) } else { self }
    }

    /// What it does about an answer that is not whole.
    pub fn demand(&self) -> Demand {
        self.1
    }

    /// Does the reader's background work, until the future is dropped.
    pub fn run(&self) -> impl Future<Output = ()> + Send + use<> {
        let running = Running(self.clone());
        async move {
            let reader = &running.0;
            tokio::join!(
                reader.follow_arrivals(),
                reader.retry_sealed(),
                reader.forget_seeds(),
                reader.keep_keys(),
                reader.fetch_ranges(),
                reader.fetch_wanted_seeds(),
                reader.keep_pins()
            );
        }
    }

    /// Returns once the catalog lists all that the store does, by name wherever the keys are to be had, and
    /// what is pinned has been fetched.
    pub async fn sync(&self) -> Result<()> {
        self.list_what_is_beyond_reach().await?;
        self.settle().await?;
        self.0.intake.retries.request().await?;
        self.sync_pins().await
    }

    /// Checks the whole catalog and all that is pinned, and mends them. Returns whether they were intact.
    pub async fn verify(&self) -> Result<bool> {
        Ok(self.verify_catalog().await? & self.verify_pins().await?)
    }

    async fn verify_catalog(&self) -> Result<bool> {
        self.settle().await?;
        let reader = self.clone();
        match blocking(move || reader.0.catalog.read(|snapshot| snapshot.check())).await {
            Err(Error::CatalogDamaged) => {
                self.condemn_catalog();
                self.settle().await.map(|()| false)
            }
            checked => checked.map(|()| true),
        }
    }

    /// Waits until the catalog has every batch that the store has now.
    pub(crate) async fn settle(&self) -> Result<()> {
        self.0.intake.arrivals.request().await
    }

    /// Runs a query, and runs it again on a rebuilt catalog if it meets damage.
    pub(crate) async fn query<R: Send + 'static>(
        &self,
        query: impl Fn(&Snapshot, &Visibility) -> Result<R> + Send + Sync + 'static,
    ) -> Result<R> {
        let query = Arc::new(query);
        let run = || {
            let (reader, query) = (self.clone(), query.clone());
            blocking(move || {
                reader.0.catalog.read(|snapshot| query(snapshot, &Visibility::new(&*reader.0.host)))
            })
        };
        match run().await {
            Err(Error::CatalogDamaged) => self.condemn_catalog(),
            Err(Error::CatalogRebuilding) => {}
            result => return result,
        }
        self.settle().await?;
        run().await
    }
}

/// Fails whoever waits for the background work, once that has ended.
struct Running(Reader);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.0.intake.arrivals.close();
        self.0.0.intake.retries.close();
        self.0.0.pins.rounds.close();
    }
}
