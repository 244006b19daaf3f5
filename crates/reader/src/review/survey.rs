//! What the catalog knows of one machine's batches, for an admin who must choose which of them to trust.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_seal::{BatchId, Dot, MachineId, ObjectId};
use serde::{Deserialize, Serialize};

use crate::catalog::{Key, Object, Snapshot};
use crate::resolve::layout::Lookup;
use crate::resolve::versions::{Follow, Past, Rank};
use crate::{Reader, Result};

/// A thief can make any number of names, and a plan must fit in one message.
const MAX_FILES_LISTED: usize = 1000;

/// What the labels of one batch say.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Labels {
    /// How many of them opened.
    pub opened: u32,
    /// The latest time of saving that they give.
    pub newest_ns: u64,
    /// The full name of the batch's last object, if that opened.
    pub last_name: Option<String>,
}

/// The files that have suspect objects.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SuspectFiles {
    /// How many there are.
    pub count: u64,
    /// The first thousand, in order of name.
    pub files: Vec<SuspectFile>,
}

/// One name's versions, or the parts of a file that grows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SuspectFile {
    /// Its full name. Objects whose labels do not open are under their station's bare prefix.
    pub name: String,
    /// How many of its objects are suspect.
    pub suspect: u64,
    /// How many are not.
    pub trusted: u64,
}

/// What is left out when only some batches are trusted.
#[derive(Clone, Debug, Default)]
pub struct LeftOut {
    /// For the operator.
    pub files: SuspectFiles,
    /// The batches with an object that no trusted batch has.
    pub batches: BTreeSet<BatchId>,
}

impl Reader {
    /// The labels of each of a producer's batches that opened.
    pub async fn labels_by_batch(&self, producer: MachineId) -> Result<BTreeMap<BatchId, Labels>> {
        let prefix = self.prepare_survey(producer).await?;
        self.query(move |snapshot, _| {
            let mut batches = BTreeMap::<_, Labels>::new();
            each_published(snapshot, &prefix, producer, |object| {
                // A librarian's objects open, though they have no names.
                for batch in object
                    .batches
                    .iter()
                    .filter(|_| object.key.is_named() || object.key.rank != Rank::NAMELESS)
                {
                    let labels = batches.entry(batch.id).or_default();
                    labels.opened += 1;
                    labels.newest_ns = labels.newest_ns.max(object.details.saved_ns());
                    if object.position() + 1 == batch.end() {
                        labels.last_name = Some(object.key.name.clone());
                    }
                }
            })?;
            Ok(batches)
        })
        .await
    }

    /// For each of `dots`, whether the disk that saved `last` had saved it by then.
    pub async fn were_saved_by(&self, producer: MachineId, last: Dot, dots: Vec<Dot>) -> Result<Vec<bool>> {
        self.query(move |snapshot, _| {
            let (history, mut past) = (snapshot.history(producer)?, Past::empty(Follow::Own));
            history.extend(&mut past, last);
            Ok(dots.iter().map(|&dot| history.covers(&past, dot)).collect())
        })
        .await
    }

    /// What would be suspect if only these batches of a producer were trusted.
    pub async fn left_out(&self, producer: MachineId, trusted: BTreeSet<BatchId>) -> Result<LeftOut> {
        let prefix = self.prepare_survey(producer).await?;
        self.query(move |snapshot, _| {
            let (mut left_out, mut file) = (LeftOut::default(), SuspectFile::default());
            each_published(snapshot, &prefix, producer, |object| {
                if object.key.name != file.name {
                    let next = SuspectFile { name: object.key.name.clone(), ..SuspectFile::default() };
                    left_out.files.add(std::mem::replace(&mut file, next));
                }
                if object.all_batches().any(|batch| trusted.contains(&batch.id)) {
                    file.trusted += 1;
                } else {
                    file.suspect += 1;
                    left_out.batches.extend(object.batches.iter().map(|batch| batch.id));
                }
            })?;
            left_out.files.add(file);
            Ok(left_out)
        })
        .await
    }

    /// Where an object is in the log of each machine that lists it.
    pub async fn positions_of(&self, id: ObjectId) -> Result<BTreeMap<MachineId, u64>> {
        let places = self.query(move |snapshot, _| snapshot.places(&id)).await?;
        Ok(places
            .into_iter()
            .map(|(batch, index)| (batch.producer, batch.first + u64::from(index)))
            .collect())
    }

    /// The machines that list an object, each with whether it does so under this full name's station.
    pub async fn listers_of(&self, id: ObjectId, name: &str) -> Result<BTreeMap<MachineId, bool>> {
        let name = name.to_owned();
        self.query(move |snapshot, visibility| {
            let is_under = |producer| name.starts_with(&visibility.roster.station_of(producer).name.prefix());
            Ok(snapshot
                .places(&id)?
                .iter()
                .map(|(batch, _)| (batch.producer, is_under(batch.producer)))
                .collect())
        })
        .await
    }

    /// The full names of those of these objects that the catalog has. It reads all of each one's station.
    pub async fn names_of(&self, ids: BTreeSet<ObjectId>) -> Result<BTreeMap<ObjectId, String>> {
        self.query(move |snapshot, visibility| {
            let (mut producers, mut names) = (BTreeSet::new(), BTreeMap::new());
            for id in &ids {
                producers.extend(snapshot.places(id)?.iter().map(|(batch, _)| batch.producer));
            }
            for producer in producers {
                let prefix = visibility.roster.station_of(producer).name.prefix();
                each_published(snapshot, &prefix, producer, |object| {
                    if object.key.is_named() && ids.contains(&object.key.id) {
                        names.insert(object.key.id, object.key.name);
                    }
                })?;
            }
            Ok(names)
        })
        .await
    }

    /// Brings the catalog up to date, and returns the prefix of the producer's names.
    async fn prepare_survey(&self, producer: MachineId) -> Result<String> {
        let prefix = self.parts.store.roster().station_of(producer).name.prefix();
        // A batch that the catalog lacks counts as one that did not open, and is never trusted for that.
        self.parts.indexer.update(&prefix).await?;
        Ok(prefix)
    }
}

impl SuspectFiles {
    fn add(&mut self, file: SuspectFile) {
        if file.suspect == 0 {
            return;
        }
        self.count += 1;
        if self.files.len() < MAX_FILES_LISTED {
            self.files.push(file);
        }
    }
}

/// Visits a producer's published objects, in order of name.
fn each_published(
    snapshot: &Snapshot,
    prefix: &str,
    producer: MachineId,
    mut visit: impl FnMut(Object),
) -> Result<()> {
    snapshot.scan(&Key::before(prefix), |object| {
        let is_within = object.key.name.starts_with(prefix);
        if is_within && object.producer() == producer && !object.is_unsent() {
            visit(object);
        }
        Ok(is_within)
    })
}
