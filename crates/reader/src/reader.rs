//! The [`Reader`] handle, and what its parts share.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use blindmesh_seal::{MeshId, Signer};
use blindmesh_unseal::OpeningKey;
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::canvass::Canvasser;
use crate::catalog::{Catalog, Snapshot};
use crate::intake::{Intake, folder_of};
use crate::keys::Keyring;
use crate::seeds::SeedCache;
use crate::tasks::blocking;
use crate::visibility::Visibility;
use crate::{Error, Host, Result};

/// How long a query waits for news that may change its answer.
const QUERY_PATIENCE: Duration = Duration::from_secs(5);

/// An analyst's view of the dataset. Clones are cheap, and are the same reader.
#[derive(Clone)]
pub struct Reader(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub host: Box<dyn Host>,
    pub mesh: MeshId,
    pub signer: Signer,
    pub keyring: Keyring,
    pub seeds: Mutex<SeedCache>,
    pub canvasser: Canvasser,
    pub catalog: Catalog,
    pub intake: Intake,
}

impl Reader {
    /// Makes a reader that keeps its catalog in `folder`. It answers only while [`run`](Self::run) runs.
    pub fn new(host: impl Host, signer: Signer, key: OpeningKey, folder: &Path) -> Self {
        Self(Arc::new(Shared {
            host: Box::new(host),
            mesh: signer.mesh(),
            keyring: Keyring::new(signer.id(), key),
            signer,
            seeds: Mutex::default(),
            canvasser: Canvasser::default(),
            catalog: Catalog::new(folder),
            intake: Intake::default(),
        }))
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
                reader.keep_keys()
            );
        }
    }

    /// Returns once the catalog lists all that the store does, by name wherever the keys are to be had.
    pub async fn sync(&self) -> Result<()> {
        self.settle().await?;
        self.0.intake.retries.request().await
    }

    /// Checks the whole catalog, and rebuilds it if it is damaged. Returns whether it was intact.
    pub async fn verify(&self) -> Result<bool> {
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

    /// Also gives any sealed batch that may have a name with this prefix another chance to open.
    pub(crate) async fn settle_under(&self, prefix: &str) -> Result<()> {
        self.settle().await?;
        if self.has_sealed_under(prefix).await? {
            timeout(QUERY_PATIENCE, self.0.intake.retries.request()).await.unwrap_or(Ok(()))?;
        }
        Ok(())
    }

    /// Whether some objects that may have names with this prefix cannot be opened yet.
    pub(crate) async fn has_sealed_under(&self, prefix: &str) -> Result<bool> {
        let (sealed, roster) =
            (self.query(|snapshot, _| snapshot.sealed_producers()).await?, self.0.host.roster());
        let mut folders = sealed.into_iter().map(|producer| folder_of(&roster, producer) + "/");
        Ok(folders.any(|folder| folder.starts_with(prefix) || prefix.starts_with(&folder)))
    }

    /// Just after a start, the catalog may have a name and lack its latest version.
    pub(crate) async fn catch_up_first(&self) {
        if self.is_behind() {
            self.refresh().await;
        }
    }

    /// Whether this node has yet to catch up, so that what it lists and reads by name may be out of date.
    pub fn is_behind(&self) -> bool {
        !self.0.host.with_engine(|engine, _| engine.is_caught_up())
    }

    /// Asks the archives for news. True if this node then knows of every replicated object.
    pub(crate) async fn refresh(&self) -> bool {
        let began = self.0.host.with_engine(|_, now| now);
        timeout(QUERY_PATIENCE, self.0.host.sync()).await.unwrap_or(false)
            && !self.0.host.with_engine(|engine, _| engine.may_have_missed_objects(began))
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
    }
}
