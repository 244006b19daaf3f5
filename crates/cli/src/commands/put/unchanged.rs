//! Leaving out the files that a laptop has saved already. A gateway never does, since its card would then confirm guesses.

use std::sync::Arc;
use std::time::{Duration, Instant};

use blindmesh_node::{Demand, Doubts, Earlier, Node, Reader, Safety};

use crate::local::{GoOnline, StandIn};

/// How long the archives' word on this machine's station is used. What this machine saves meanwhile is seen at once.
const CHECKED_FOR: Duration = Duration::from_secs(60);
/// How long after that word their lists of what they hold may take to come.
const LISTS_WITHIN: Duration = Duration::from_secs(5);
const LOOKS_APART: Duration = Duration::from_millis(50);

pub struct Unchanged {
    node: Node,
    reader: Reader,
    stand_in: Option<Arc<StandIn>>,
    prefix: String,
    /// The last name that was looked for, and the first from there on that the catalog had. Those in between are new.
    gap: Option<(String, Option<String>)>,
    /// The doubts of the last check, unless that failed, and when it ended.
    checked: Option<(Option<Doubts>, Instant)>,
}

impl Unchanged {
    /// `None` on a machine that cannot read.
    pub fn of(node: &Node, stand_in: Option<Arc<StandIn>>) -> Option<Self> {
        let (reader, prefix) =
            (node.reader().ok()?.demanding(Demand::Whole), node.station_of(node.id()).prefix());
        Some(Self { node: node.clone(), reader, stand_in, prefix, gap: None, checked: None })
    }

    /// What makes a file's digest. Its key is this machine's, so no other can test a guess against that.
    pub fn hasher(&self) -> blake3::Hasher {
        blake3::Hasher::new_keyed(&self.node.digest_key())
    }

    /// The version that can stand for this file. A run of new names costs one look in the catalog, and no wait for an archive.
    pub async fn find(&mut self, name: &str, size: u64, digest: u64) -> Option<Earlier> {
        let name = self.node.station_of(self.node.id()).full_name(name);
        match &self.gap {
            Some((from, next)) if *from <= name && next.as_ref().is_none_or(|next| name < *next) => {
                return None;
            }
            Some(_) => {}
            None => _ = self.reader.index_own(&self.prefix).await,
        }
        self.gap = Some((name.clone(), self.reader.first_name_from(&name).await));
        let earlier = self.reader.earlier(&name, size).await?;
        if !self.is_surely_latest(&earlier) {
            self.check().await;
        }
        self.reader.index_own(&self.prefix).await.then_some(())?;
        let earlier = self.reader.earlier(&name, size).await?;
        let (known, at) = if self.is_surely_latest(&earlier) {
            (Doubts::default(), Instant::now())
        } else {
            self.check().await?
        };
        loop {
            match self.reader.safety_of(&earlier, &name, digest, &known).await {
                Safety::Safe => return Some(earlier),
                Safety::Scarce if at.elapsed() < LISTS_WITHIN => tokio::time::sleep(LOOKS_APART).await,
                Safety::Scarce | Safety::Unfit => return None,
            }
        }
    }

    /// Otherwise only the archives can say, since this disk may be an old copy.
    fn is_surely_latest(&self, earlier: &Earlier) -> bool {
        earlier.is_unsent() && self.node.has_saved_since_start(earlier.position)
    }

    async fn check(&mut self) -> Option<(Doubts, Instant)> {
        if self.checked.as_ref().is_none_or(|(_, at)| at.elapsed() > CHECKED_FOR) {
            let doubts = match GoOnline::with(&self.node, self.stand_in.clone()).await {
                Ok(()) => self.reader.check(&self.prefix).await.ok(),
                Err(_) => None,
            };
            self.checked = Some((doubts, Instant::now()));
        }
        self.checked.clone().and_then(|(doubts, at)| Some((doubts?, at)))
    }
}
