//! The one test of whether an answer is whole. Every read by name and every listing goes through it.
//!
//! 1. `roll_call` asks the archives what they hold now.
//! 2. `fetch` gets the batches of the producers in question that this node does not list.
//! 3. The catalog takes those in.
//! 4. `holes` looks at what the producers' logs still lack.
//!
//! Whatever goes wrong on the way becomes a [`Doubt`]. One that says what is missing stops the read, unless
//! the user has asked for what is at hand. The rest only warn. [`Salvage`](crate::Salvage) has no archives to
//! ask, and begins at step 4.

mod doubt;
mod fetch;
mod holes;
mod roll_call;

use std::collections::BTreeSet;
use std::time::Duration;

use blindmesh_roster::{Role, Roster, Standing};
use blindmesh_seal::MachineId;
use blindmesh_store::Run;
use blindmesh_sync::Reach;
use futures_util::future::join;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

pub use self::doubt::{Absence, Absent, Doubt, Doubts};
pub(crate) use self::fetch::Fetching;
pub(crate) use self::holes::{Hole, doubts_about, holes_of_log};
pub(crate) use self::roll_call::RollCalls;
use crate::error::Hint;
use crate::{Error, Reader, Result};

/// How long a user who will take what is at hand is kept waiting for something better.
const AT_HAND_PATIENCE: Duration = Duration::from_secs(2);

/// How long a read waits for keys that may be on their way.
const KEY_PATIENCE: Duration = Duration::from_secs(5);

/// What a reader does about an answer that it knows to lack something. The strictest comes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Demand {
    /// It fails with [`Error::NotWhole`].
    #[default]
    Whole,
    /// It answers with what it has, and says what that lacks.
    AtHand,
    /// The same, and it waits for no archive's news first. It still fetches the bytes that it does not have.
    AtOnce,
}

impl Reader {
    /// Brings this node up to date with every name that starts with `prefix`, as far as it can, and says what
    /// an answer may still lack.
    pub async fn check(&self, prefix: &str) -> Result<Doubts> {
        let lost = self.0.host.batches_lost();
        let doubts = self.check_once(prefix).await?;
        // The scrub may have taken a batch away after we looked for those that we lack.
        if self.0.host.batches_lost() == lost { Ok(doubts) } else { self.check_once(prefix).await }
    }

    async fn check_once(&self, prefix: &str) -> Result<Doubts> {
        let done_before = self.done_before(prefix);
        let mut doubts = self.get_news(prefix).await?;
        doubts.extend(self.update_catalog(prefix).await?);
        let producers = producers_under(&self.0.host.roster(), prefix);
        let mut sealed = self.sealed(&producers).await?;
        if !sealed.is_empty() && !doubts.is_cut_off() {
            self.await_keys(&producers).await?;
            sealed = self.sealed(&producers).await?;
        }
        doubts.extend(sealed);
        doubts.extend(self.holes(&producers, &done_before));
        doubts.extend(producers.iter().flat_map(|&producer| self.vanished(producer)));
        doubts.extend(contest_over(&self.0.host.roster(), prefix));
        doubts.extend(self.rotten_under(prefix));
        Ok(doubts)
    }

    /// Lists what only archives that we cannot dial have. The follower fetches nothing from those.
    pub(crate) async fn list_what_is_beyond_reach(&self) -> Result<()> {
        let reach = self.0.host.reach();
        if [Reach::Followed, Reach::Unfollowed]
            .iter()
            .all(|kind| reach.iter().any(|(_, reach)| reach == kind))
        {
            self.hear_archives("").await?;
        }
        Ok(())
    }

    /// Passes on the doubts about an answer, unless they are more than this reader's user will accept.
    pub fn accept(&self, doubts: Doubts) -> Result<Doubts> {
        match self.demand() {
            Demand::Whole if doubts.any_lack() => Err(Error::NotWhole(doubts)),
            _ => Ok(doubts),
        }
    }

    /// Fails unless this node is sure that `what`, which it did not find, does not exist.
    pub fn accept_absence(&self, what: &str, doubts: &Doubts) -> Result<()> {
        match doubts.may_hide_replicated() {
            true => Err(self.not_found(what.to_owned(), doubts.clone(), Hint::List)),
            false => Ok(()),
        }
    }

    /// The error for something that was not found. Only a node that is sure says that it does not exist.
    pub(crate) fn not_found(&self, what: String, doubts: Doubts, hint: Hint) -> Error {
        match self.demand() {
            _ if !doubts.may_hide_replicated() => {
                Error::NotFound { what, hint, doubts: doubts.for_listing() }
            }
            Demand::Whole => Error::Behind { what, doubts },
            Demand::AtHand | Demand::AtOnce => Error::NotAtHand(what),
        }
    }

    async fn get_news(&self, prefix: &str) -> Result<Doubts> {
        if self.0.host.roster().archives().len() == 0 {
            return Ok(Doubts::default());
        }
        match self.demand() {
            Demand::Whole => return self.hear_archives(prefix).await,
            Demand::AtOnce => return Ok(Doubt::Unasked.into()),
            Demand::AtHand => {}
        }
        let offline = || Ok(Doubt::Offline.into());
        if self.is_offline() {
            return offline();
        }
        timeout(AT_HAND_PATIENCE, self.hear_archives(prefix)).await.unwrap_or_else(|_| offline())
    }

    async fn hear_archives(&self, prefix: &str) -> Result<Doubts> {
        loop {
            let asked = producers_under(&self.0.host.roster(), prefix);
            // The catalog comes before the fetch, since it is in reading a batch that the store finds it rotten.
            let (roll, settled) = join(self.roll_call(&asked), self.update_catalog(prefix)).await;
            settled?;
            let roster = self.0.host.roster();
            if roster.standing(self.0.signer.id()) != Standing::Member {
                return Ok(Doubt::Removed.into());
            }
            // The answers may have come behind the admission of a producer that we did not ask about.
            if producers_under(&roster, prefix).is_subset(&asked) {
                let mut doubts = Doubts::from_iter(roll.doubt(&roster));
                doubts.extend(self.fetch_unlisted(&roll, &asked).await);
                return Ok(doubts);
            }
        }
    }

    /// Has the catalog take in all that this machine has under a prefix.
    pub(crate) async fn update_catalog(&self, prefix: &str) -> Result<Option<Doubt>> {
        let updated =
            if self.may_be_own(prefix) { self.list_own().await } else { self.settle().await.map(|()| None) };
        match updated {
            Err(Error::CatalogStuck(why)) => Ok(Some(Doubt::Unindexed(why))),
            updated => updated,
        }
    }

    pub(crate) fn may_be_own(&self, prefix: &str) -> bool {
        self.0.host.roster().station_of(self.0.signer.id()).name.may_hold(prefix)
    }

    /// Tries sealed batches again. If they stay shut, a sync may bring the envelope that opens them.
    async fn await_keys(&self, producers: &BTreeSet<MachineId>) -> Result<()> {
        let retries = &self.0.intake.retries;
        let opening = async {
            retries.request().await?;
            if !self.sealed(producers).await?.is_empty() && self.0.host.sync().await {
                retries.request().await?;
            }
            Ok(())
        };
        timeout(KEY_PATIENCE, opening).await.unwrap_or(Ok(()))
    }

    /// The batches that could not be opened. Those of which no name could be read anyway are left out.
    async fn sealed(&self, producers: &BTreeSet<MachineId>) -> Result<Vec<Doubt>> {
        let (reader, producers) = (self.clone(), producers.clone());
        self.query(move |snapshot, visibility| {
            let mut doubts = Vec::new();
            for producer in snapshot.sealed_producers()?.into_iter().filter(|id| producers.contains(id)) {
                let mut absent = Absent::new(&visibility.roster, producer, Absence::Sealed);
                snapshot.each_sealed_batch(producer, |batch| {
                    let is_lost = || reader.0.host.is_written_off(&batch);
                    if !visibility.is_suspect_batch(&batch) && !is_lost() {
                        absent.add(batch.positions());
                    }
                })?;
                doubts.extend(absent.located_in(&reader.runs_of(producer)).into_doubt());
            }
            Ok(doubts)
        })
        .await
    }

    /// The batches that the catalog had to skip. It may be rebuilt at any time, and so skip one after the check.
    pub(crate) fn rotten_under(&self, prefix: &str) -> Doubts {
        let rotten = self.0.intake.rotten.lock().clone();
        if rotten.is_empty() {
            return Doubts::default();
        }
        let roster = self.0.host.roster();
        let doubt = |producer| {
            let mut absent = Absent::new(&roster, producer, Absence::Unfetched);
            rotten
                .iter()
                .filter(|batch| batch.producer == producer)
                .for_each(|batch| absent.add(batch.positions()));
            absent.located_in(&[]).into_doubt()
        };
        producers_under(&roster, prefix).into_iter().filter_map(doubt).collect()
    }

    fn runs_of(&self, producer: MachineId) -> Vec<Run> {
        self.0.host.trusted_runs(producer)
    }
}

/// The machines whose objects could have names that start with `prefix`.
pub(crate) fn producers_under(roster: &Roster, prefix: &str) -> BTreeSet<MachineId> {
    let may_match = |producer: &MachineId| roster.station_of(*producer).name.may_hold(prefix);
    let writers = roster.machines().filter(|machine| machine.role != Role::Archive);
    writers.map(|machine| machine.id).filter(may_match).collect()
}

/// A wider listing shows each contestant's objects under a name of its own, and so lacks nothing.
fn contest_over(roster: &Roster, prefix: &str) -> Option<Doubt> {
    let (name, _) = prefix.split_once('/')?;
    let machines: Vec<_> = roster.contestants(name).iter().map(|machine| machine.name.to_string()).collect();
    (!machines.is_empty()).then(|| Doubt::Contested { name: name.to_owned(), machines })
}
