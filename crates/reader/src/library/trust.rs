//! Which librarians this laptop believes: those that the roster names, less any that it has caught in a falsehood.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use blindmesh_roster::Roster;
use blindmesh_seal::{MachineId, saturating_usize};
use blindmesh_sync::Fault;
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::{Check, Library};
use crate::excerpt::{NoShortcut, Remote, Source, Tried};
use crate::tasks::{ahead, blocking};
use crate::whole::{load_cbor, producers_under, save_cbor};
use crate::{Demand, Reader, Result, Store};

const CAUGHT_FILE: &str = "librarians-caught";
const PRODUCERS_AT_ONCE: usize = 8;
const SPOT_CHECK_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct Librarians {
    store: Arc<dyn Store>,
    /// Each with what was wrong. They are read from the disk when they are first needed.
    caught: Mutex<Option<BTreeMap<MachineId, String>>>,
    /// Where the last directory of each librarian is whose manifests have all passed.
    passed: Mutex<BTreeMap<MachineId, u64>>,
    /// Held during this laptop's own round.
    pub round: tokio::sync::Mutex<()>,
}

/// What came of checking one librarian's manifests.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Checked {
    /// Its name.
    pub librarian: String,
    /// How many objects the manifests cover that were found true.
    pub objects: u64,
    /// The machines whose manifests are false, each with what is wrong.
    pub false_manifests: BTreeMap<String, String>,
    /// Those whose manifests could not be checked, each with the reason.
    pub unchecked: BTreeMap<String, String>,
}

impl Librarians {
    pub fn new(store: Arc<dyn Store>) -> Self {
        Self { store, caught: Mutex::default(), passed: Mutex::default(), round: Default::default() }
    }

    /// Keeps the alert standing for as long as one that was caught is still a librarian.
    pub async fn run(self: &Arc<Self>) {
        let (mut changes, mut named) = (self.store.changes(), BTreeSet::new());
        loop {
            let before = std::mem::replace(&mut named, self.store.roster().librarians().collect());
            if before != named {
                let this = self.clone();
                blocking(move || this.change(|_| ())).await;
            }
            if changes.changed().await.is_err() {
                return;
            }
        }
    }

    pub fn trusted(&self, roster: &Roster) -> Vec<MachineId> {
        let mut caught = self.caught.lock();
        let mut is_caught =
            |id| caught.get_or_insert_with(|| load_cbor(&*self.store, CAUGHT_FILE)).contains_key(&id);
        roster.librarians().filter(|&id| !is_caught(id)).collect()
    }

    /// Takes in why a librarian's sheets were of no use. If one was false, none of them is read again.
    pub fn note(&self, librarian: Option<MachineId>, why: &NoShortcut) {
        if let (Some(librarian), NoShortcut::FalseSheet(what)) = (librarian, why) {
            self.change(|caught| _ = caught.entry(librarian).or_insert_with(|| (*what).to_owned()));
        }
    }

    fn change(&self, change: impl FnOnce(&mut BTreeMap<MachineId, String>)) {
        let (mut caught, roster) = (self.caught.lock(), self.store.roster());
        let caught = caught.get_or_insert_with(|| load_cbor(&*self.store, CAUGHT_FILE));
        let count = caught.len();
        change(caught);
        if caught.len() != count
            && let Err(error) = save_cbor(&*self.store, CAUGHT_FILE, &*caught)
        {
            tracing::warn!(%error, "a librarian that was caught will be believed again after a restart");
        }
        for (&id, what) in &*caught {
            let name = roster.name_of(id).to_string();
            if roster.librarians().any(|named| named == id) {
                let detail = format!("a manifest by {name} is false: {what}");
                self.store.alerts().raise_about(Fault::FalseManifest, &name, detail);
            } else {
                self.store.alerts().clear_about(Fault::FalseManifest, &name);
            }
        }
    }
}

impl Reader {
    /// Compares every librarian's manifests of the stations under a prefix with all their batches.
    pub async fn check_libraries(&self, prefix: &str) -> Result<Vec<Checked>> {
        let ((remote, producers), mut all) = (self.hear_all_under(prefix).await?, Vec::new());
        for librarian in Vec::from_iter(remote.roster().librarians()) {
            all.push(self.check_library(&remote, librarian, &producers, None).await.0);
        }
        Ok(all)
    }

    /// Checks all that the other librarians have added since this process last did. The first time, it only notes how far they are.
    pub async fn check_other_librarians(&self) -> Result<()> {
        let (remote, producers) = self.hear_all_under("").await?;
        let Librarians { passed, .. } = &*self.parts.librarians;
        for librarian in self.parts.librarians.trusted(remote.roster()) {
            let earlier = passed.lock().get(&librarian).copied();
            let reached = match earlier {
                _ if librarian == self.parts.indexer.own().id() => None,
                Some(_) => self.check_library(&remote, librarian, &producers, earlier).await.1,
                None => Library::of(&remote, librarian).await.ok().map(|it| it.map_or(0, |it| it.position)),
            };
            passed.lock().extend(reached.map(|position| (librarian, position)));
        }
        Ok(())
    }

    /// Checks one leaf at random of the library that reads go by. What it finds becomes an alert.
    pub async fn spot_check_library(&self) {
        // Old batches may be in a slow bucket, and nobody is waiting for this answer.
        _ = timeout(SPOT_CHECK_TIMEOUT, self.check_one_leaf()).await;
    }

    async fn check_one_leaf(&self) {
        let librarians = BTreeSet::from_iter(self.parts.librarians.trusted(&self.parts.store.roster()));
        if librarians.is_empty() {
            return;
        }
        let Some(roll) = self.parts.checker.call_roll(&librarians, Demand::AtHand).await else { return };
        let (remote, dice) = (Remote::new(self, roll, &librarians).await, || RandomState::new().hash_one(()));
        let Some(library) = Library::best(self, &remote).await else { return };
        let producers = Vec::from_iter(producers_under(remote.roster(), self.parts.store.id(), ""));
        let producer = producers[saturating_usize(dice() % producers.len() as u64)];
        if let Err(why) = check_manifest(&remote, producer, &library, Extent::OneLeaf(dice())).await {
            self.parts.librarians.note(Some(library.librarian), &why);
        }
    }

    /// Checks what is new since the directory at `earlier`. Also gives where the directory is, if all of it has passed.
    async fn check_library(
        &self,
        remote: &Arc<Remote>,
        librarian: MachineId,
        producers: &BTreeSet<MachineId>,
        earlier: Option<u64>,
    ) -> (Checked, Option<u64>) {
        let name_of = |id| remote.roster().name_of(id).to_string();
        let mut checked = Checked { librarian: name_of(librarian), ..Checked::default() };
        let (outcomes, position) = match Library::of(remote, librarian).await {
            Ok(Some(library)) => {
                let earlier = Library::at(remote, librarian, earlier).await.ok().flatten();
                let (position, both) = (library.position, Arc::new((remote.clone(), library, earlier)));
                let check = move |producer| {
                    let both = both.clone();
                    ahead(async move {
                        (
                            producer,
                            check_manifest(&both.0, producer, &both.1, Extent::Beyond(both.2.as_ref())).await,
                        )
                    })
                };
                let checks =
                    stream::iter(producers.clone()).map(check).buffer_unordered(PRODUCERS_AT_ONCE).boxed();
                (checks.collect().await, Some(position))
            }
            Ok(None) => (Vec::new(), None),
            Err(why) => (vec![(librarian, Err(why))], None),
        };
        for (producer, outcome) in outcomes {
            match outcome {
                Ok(objects) => checked.objects = checked.objects.saturating_add(objects),
                Err(why @ NoShortcut::FalseSheet(_)) => {
                    self.parts.librarians.note(Some(librarian), &why);
                    checked.false_manifests.insert(name_of(producer), why.to_string());
                }
                Err(why) => _ = checked.unchecked.insert(name_of(producer), why.to_string()),
            }
        }
        let has_passed = checked.false_manifests.is_empty() && checked.unchecked.is_empty();
        (checked, position.filter(|_| has_passed))
    }
}

/// How much of a manifest to check.
enum Extent<'a> {
    OneLeaf(u64),
    /// All that an earlier library did not have.
    Beyond(Option<&'a Library>),
}

/// Returns how many positions the manifest covers. One that no read would go by is not checked.
async fn check_manifest(
    source: &Remote,
    producer: MachineId,
    library: &Library,
    extent: Extent<'_>,
) -> Tried<u64> {
    let root = library.root_of(source, producer).await?;
    let Some(root) = root.filter(|root| root.knows_retractions(source.roster())) else { return Ok(0) };
    let check = Check { source, producer, root: &root };
    match extent {
        Extent::OneLeaf(dice) => check.one_leaf(dice).await?,
        Extent::Beyond(None) => check.all_beyond(None).await?,
        Extent::Beyond(Some(earlier)) => {
            check.all_beyond(earlier.root_of(source, producer).await?.as_ref()).await?
        }
    }
    Ok(root.positions())
}
