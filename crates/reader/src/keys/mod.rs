//! Looking after the mesh's keys, unasked: minting, granting, the rewrap, and handing out seeds to guests.
//!
//! Any analyst can do each of these, and it does no harm if several do. To spare the duplicates, each
//! waits its turn: one with a later place in the roster acts only once a need has lasted longer.

mod check;
mod grant;
pub(crate) mod guest;
mod hand_out;
mod keyring;
mod last;
mod rewrap;
pub(crate) mod seeds;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use blindmesh_roster::Roster;
use blindmesh_seal::{MachineId, Signer};
use blindmesh_sync::wire::Serial;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

pub use self::grant::envelope_for;
pub(crate) use self::keyring::{Keyring, Shut};
pub use self::rewrap::Rewrapped;
use crate::fetch::hedge::Hedger;
use crate::keys::seeds::Capsules;
use crate::{KeyStore, Network};

/// How often each duty looks for work. It asks only this node's own engine.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// How much longer each analyst waits than the one before it.
const TURN: Duration = Duration::from_millis(500);

/// Times a need, to tell when it is this analyst's turn to meet it.
#[derive(Default)]
struct Turn {
    needed_since: Option<Instant>,
}

impl Turn {
    fn has_come(&mut self, is_needed: bool, wait: Duration) -> bool {
        if !is_needed {
            self.needed_since = None;
            return false;
        }
        self.needed_since.get_or_insert_with(Instant::now).elapsed() >= wait
    }
}

/// The duties of an analyst towards the mesh's keys. Each keeps its state in its own loop.
pub(crate) struct KeyDuties {
    network: Arc<dyn Network>,
    store: Arc<dyn KeyStore>,
    hedger: Arc<Hedger>,
    keyring: Arc<Keyring>,
    capsules: Arc<Capsules>,
    signer: Signer,
    /// How far down each archive's rewraps the syncs of this process have got.
    checked_in_syncs: Mutex<BTreeMap<MachineId, Serial>>,
    /// Held while handouts are made, so that a sync and the background work do not both make each.
    handing_out: tokio::sync::Mutex<()>,
}

impl KeyDuties {
    pub fn generation_key(
        &self,
        generation: blindmesh_seal::GenerationId,
    ) -> Option<blindmesh_unseal::OpeningKey> {
        self.keyring.refresh();
        self.keyring.key(generation)
    }

    pub fn new(
        host: &Arc<impl Network + KeyStore>,
        hedger: Arc<Hedger>,
        keyring: Arc<Keyring>,
        capsules: Arc<Capsules>,
        signer: Signer,
    ) -> Self {
        let checked_in_syncs = Mutex::default();
        Self {
            network: host.clone(),
            store: host.clone(),
            hedger,
            keyring,
            capsules,
            signer,
            checked_in_syncs,
            handing_out: Default::default(),
        }
    }

    /// Calls `may_open_more` at each new key or archive.
    pub async fn run(&self, may_open_more: impl Fn()) {
        if self.keyring.is_a_guests() {
            return self.follow_envelopes(may_open_more).await;
        }
        tokio::join!(
            self.follow_envelopes(may_open_more),
            self.mint_when_needed(),
            self.grant_when_needed(),
            self.rewrap_when_needed(),
            self.hand_out_when_needed(),
            self.check_rewraps()
        );
    }

    /// Pauses, and then waits until this analyst is a member with a roster known to be fresh.
    async fn next_poll(&self) -> Arc<Roster> {
        loop {
            sleep(POLL_INTERVAL).await;
            let roster = self.store.roster();
            let is_member = roster.member(self.signer.id()).is_some();
            if is_member && self.network.is_online() && self.store.has_quorum() {
                return roster;
            }
        }
    }

    /// The archives to ask for capsules that one of them has listed.
    fn sources_led_by(&self, archive: MachineId) -> Vec<MachineId> {
        let others = self.network.sources(None).into_iter().filter(|&other| other != archive);
        [archive].into_iter().chain(others).collect()
    }

    /// How long a need must have lasted before this analyst meets it.
    #[expect(clippy::cast_possible_truncation, reason = "a count of analysts")]
    fn wait(&self, roster: &Roster) -> Duration {
        TURN * roster.analysts().take_while(|analyst| analyst.id != self.signer.id()).count() as u32
    }

    async fn follow_envelopes(&self, may_open_more: impl Fn()) {
        let (mut keys_before, mut archives_before) = (0, 0);
        loop {
            self.next_poll().await;
            self.keyring.refresh();
            let (keys, archives) = (self.keyring.keys().len(), self.network.sources(None).len());
            if keys > keys_before || archives > archives_before {
                may_open_more();
            }
            (keys_before, archives_before) = (keys, archives);
        }
    }
}
