//! The last batches of the logs that this machine does not list. A courier's file shows them to a card that was wiped or put back.
//!
//! A file may be written with no link, so a laptop fetches them at each `sync`. An archive that keeps a share does so as it
//! exports. They are kept apart from the store, where each would begin a run of its own.

use std::collections::BTreeMap;

use blindmesh_seal::{Batch, MachineId};
use blindmesh_store::{Run, files};
use blindmesh_sync::Engine;
use blindmesh_sync::courier::{Proof, proofs_of};
use futures_util::{StreamExt, stream};
use minicbor::bytes::ByteVec;

use super::Courier;
use crate::threads::blocking;

const FRONTIERS_FILE: &str = "frontiers";
const PRODUCERS_AT_ONCE: usize = 64;

/// Each producer's runs, and the last batch of each that no other goes on from.
type Saved = BTreeMap<MachineId, (Vec<Run>, Vec<ByteVec>)>;

impl Courier {
    /// A `sync` has ended.
    pub(crate) async fn fetch_frontiers(&self) {
        if self.driver.with_engine(|engine, _| engine.is_lazy()) {
            self.refresh_frontiers().await;
        }
    }

    /// An export begins. False if this archive keeps a share, and could not fetch the ends of all other logs.
    pub(super) async fn fetch_frontiers_beyond_share(&self) -> bool {
        !self.driver.with_engine(|engine, _| engine.is_partial())
            || !self.archives.in_reach().is_empty() && self.refresh_frontiers().await
    }

    /// Fetches those that have changed, and says whether each has come. Whatever fails can cost a gateway's next versions a
    /// warning, and no data.
    async fn refresh_frontiers(&self) -> bool {
        let (before, roster) = (self.load_frontiers().await, self.driver.roster());
        let mut producers = Vec::from_iter(roster.members().map(|member| member.id));
        self.driver.with_engine(|engine, _| producers.retain(|&id| !lists_the_ends(engine, id)));
        let fetches = Vec::from_iter(producers.into_iter().map(|id| self.frontier_of(id, &before)));
        let now: Saved = stream::iter(fetches).buffer_unordered(PRODUCERS_AT_ONCE).collect().await;
        let has_all = now.values().all(|(runs, batches)| {
            let batches = self.parse(batches);
            runs.iter().all(|run| !run.is_last_among(runs) || batches.iter().any(|it| it.id() == run.tip))
        });
        if now != before {
            let (disk, bytes) =
                (self.store.disk().clone(), minicbor::to_vec(now).expect("a Vec takes any write"));
            _ = blocking(move || files::save(&*disk, FRONTIERS_FILE, &bytes)).await;
        }
        has_all
    }

    async fn frontier_of(
        &self,
        producer: MachineId,
        before: &Saved,
    ) -> (MachineId, (Vec<Run>, Vec<ByteVec>)) {
        let runs = self.driver.with_engine(|engine, _| engine.runs_of(producer));
        let saved = before.get(&producer).map_or(Vec::new(), |(_, batches)| self.parse(batches));
        let mut batches = Vec::new();
        for &run in runs.iter().filter(|run| run.is_last_among(&runs)) {
            let found = match saved.iter().find(|batch| batch.id() == run.tip) {
                Some(batch) => vec![batch.clone()],
                None => self.archives.shown(producer, run, run.end - 1..run.end).await,
            };
            // If the link has gone, an earlier batch of the same run is better than none.
            let earlier = || saved.iter().find(|batch| run.positions().contains(&batch.first()));
            let last = found.iter().find(|batch| batch.id() == run.tip).or_else(earlier);
            batches.extend(last.map(|batch| ByteVec::from(batch.bytes().to_vec())));
        }
        (producer, (runs, batches))
    }

    /// As of the last `sync`.
    pub(super) async fn saved_frontiers(&self) -> BTreeMap<MachineId, Vec<Proof>> {
        let mut saved = self.load_frontiers().await;
        self.driver.with_engine(|engine, _| {
            saved.retain(|&id, (_, it)| !it.is_empty() && !lists_the_ends(engine, id))
        });
        saved.into_iter().map(|(id, (runs, batches))| (id, proofs_of(&runs, self.parse(&batches)))).collect()
    }

    async fn load_frontiers(&self) -> Saved {
        let disk = self.store.disk().clone();
        let saved = blocking(move || files::load(&*disk, FRONTIERS_FILE)).await.ok().flatten();
        saved.and_then(|bytes| minicbor::decode(&bytes).ok()).unwrap_or_default()
    }

    fn parse(&self, batches: &[ByteVec]) -> Vec<Batch> {
        let mesh = self.driver.cx().signer.mesh();
        batches.iter().filter_map(|bytes| Batch::parse_trusted(mesh, bytes.to_vec().into()).ok()).collect()
    }
}

/// Whether the store has the last batches of a producer's logs. An archive's share may have only their beginnings.
fn lists_the_ends(engine: &mut Engine, producer: MachineId) -> bool {
    if engine.is_partial() {
        engine
            .runs_of(producer)
            .iter()
            .all(|run| engine.last_unlisted(producer, run).is_none_or(|it| it.end < run.end))
    } else {
        engine.mirrors(producer)
    }
}
