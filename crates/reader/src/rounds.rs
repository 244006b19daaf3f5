//! Waiting for background work to go round once more.

use std::time::Duration;

use tokio::sync::watch;

use crate::{Error, Result};

/// Joins a loop to those who need a round of it that begins after they ask. One round serves them all.
#[derive(Default)]
pub(crate) struct Rounds {
    asked: watch::Sender<u64>,
    served: watch::Sender<Served>,
}

#[derive(Clone, Default)]
struct Served {
    through: u64,
    failure: Option<String>,
}

/// The requests that a round will serve.
#[derive(Clone, Copy)]
pub(crate) struct Round(u64);

impl Rounds {
    /// Asks for a round, and does not wait.
    pub fn nudge(&self) -> Round {
        let mut number = 0;
        self.asked.send_modify(|asked| {
            *asked += 1;
            number = *asked;
        });
        Round(number)
    }

    /// Asks for a round, and waits for its end.
    pub async fn request(&self) -> Result<()> {
        let Round(number) = self.nudge();
        let mut served = self.served.subscribe();
        let served = served.wait_for(|served| served.through >= number).await.map_err(|_| Error::Stopped)?;
        match &served.failure {
            _ if served.through == u64::MAX => Err(Error::Stopped),
            Some(failure) => Err(Error::CatalogStuck(failure.clone())),
            None => Ok(()),
        }
    }

    /// Returns once somebody has asked for a round that they have not had.
    pub async fn wanted(&self) {
        let through = self.served.borrow().through;
        // This fails only if the sender is gone, and `self` holds it.
        let _ = self.asked.subscribe().wait_for(|asked| *asked > through).await;
    }

    pub fn begin(&self) -> Round {
        Round(*self.asked.borrow())
    }

    pub fn end(&self, round: Round, failure: Option<&Error>) {
        self.served.send_modify(|served| {
            *served = Served { through: round.0.max(served.through), failure: failure.map(Error::to_string) }
        });
    }

    /// Fails every request, now and later.
    pub fn close(&self) {
        self.end(Round(u64::MAX), None);
    }
}

/// Returns a while after the node has changed, so that changes which come close together share one round.
pub(crate) async fn after_change(changes: &mut watch::Receiver<u64>, delay: Duration) {
    match changes.changed().await {
        Ok(()) => tokio::time::sleep(delay).await,
        // The node is stopping, and is about to drop the caller.
        Err(_) => std::future::pending().await,
    }
}
