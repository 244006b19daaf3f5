//! Looking after the mesh's keys, unasked: minting, granting and the rewrap.
//!
//! Any analyst can do each of these, and it does no harm if several do. To spare the duplicates, each
//! waits its turn: one with a later place in the roster acts only once a need has lasted longer.

mod check;
mod grant;
mod keyring;
mod rewrap;

use std::sync::Arc;
use std::time::Duration;

use blindmesh_roster::Roster;
use tokio::time::{Instant, sleep};

pub(crate) use self::keyring::{Keyring, Shut};
pub use self::rewrap::Rewrapped;
use crate::Reader;

/// How often each duty looks for work. It asks only this node's own engine.
const LOOK: Duration = Duration::from_millis(100);

/// How much longer each analyst waits than the one before it.
const TURN: Duration = Duration::from_millis(500);

/// Times a need, to tell when it is this analyst's turn to meet it.
#[derive(Default)]
struct Turn {
    needed_since: Option<Instant>,
}

impl Turn {
    fn has_come(&mut self, is_needed: bool, wait: Duration) -> bool {
        self.needed_since = is_needed.then(|| self.needed_since.unwrap_or_else(Instant::now));
        self.needed_since.is_some_and(|since| since.elapsed() >= wait)
    }
}

impl Reader {
    pub(crate) async fn keep_keys(&self) {
        tokio::join!(
            self.follow_envelopes(),
            self.mint_when_needed(),
            self.grant_when_needed(),
            self.rewrap_when_needed(),
            self.check_rewraps()
        );
    }

    /// Pauses, and then waits until this analyst is a member with a roster known to be fresh.
    async fn next_look(&self) -> Arc<Roster> {
        loop {
            sleep(LOOK).await;
            let roster = self.0.host.roster();
            let is_member = roster.member(self.0.signer.id()).is_some();
            if is_member && self.0.host.is_online() && self.0.host.has_quorum() {
                return roster;
            }
        }
    }

    /// How long a need must have lasted before this analyst meets it.
    #[expect(clippy::cast_possible_truncation, reason = "a count of analysts")]
    fn wait(&self, roster: &Roster) -> Duration {
        TURN * roster.analysts().take_while(|analyst| analyst.id != self.0.signer.id()).count() as u32
    }

    /// Opens any envelopes that have arrived since it was last called.
    pub(crate) fn refresh_keyring(&self) {
        let grew = self.0.keyring.refresh(|seen| {
            let digest = Some(self.0.host.envelopes_digest()).filter(|digest| Some(*digest) != seen)?;
            // In this order, the roster has every generation that the envelopes name.
            let envelopes = self.0.host.envelopes().ok()?;
            Some((digest, Roster::clone(&self.0.host.roster()), envelopes))
        });
        if grew {
            self.0.intake.retries.nudge();
        }
    }

    /// A new key or a new archive may open what stayed sealed.
    async fn follow_envelopes(&self) {
        let mut archives = 0;
        loop {
            self.next_look().await;
            self.refresh_keyring();
            let connected = self.0.host.sources(None).len();
            if std::mem::replace(&mut archives, connected) < connected {
                self.0.intake.retries.nudge();
            }
        }
    }
}
