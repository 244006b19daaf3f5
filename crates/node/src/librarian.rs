//! A librarian's rounds, on a laptop that the roster names as one. An admin's names itself if there is need.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use blindmesh_reader::{Desk, Reader, Round, SheetLock};
use blindmesh_roster::{Role, Roster};
use blindmesh_seal::{Filing, MachineId, ObjectId};
use futures_util::future::BoxFuture;

use crate::admin::Admin;
use crate::{Meta, Result, Saver, blocking};

/// A listing fetches every batch since the last round, and each round adds a few kB to the archives for each station.
const ROUNDS_APART: Duration = Duration::from_secs(3600);

/// With more objects than this for each gateway, a station's first listing takes seconds. It is a week of a row a minute.
const LONG_HISTORY: u64 = 10_000;

/// A laptop that has run for this long is taken for one that stays running.
pub(crate) const STAYS_RUNNING_AFTER: Duration = Duration::from_secs(300);

/// Has an admin's laptop name itself, if a librarian would help and nobody has dismissed this one.
pub(crate) async fn volunteer(admin: &Admin, roster: &Roster, me: MachineId, objects: u64) {
    if would_help(roster, objects) && roster.is_admin(me) && !roster.is_dismissed(me) {
        match admin.name_librarian(&me.to_string(), true).await {
            Ok(()) => tracing::info!("the history is long, so this laptop is now its librarian"),
            Err(error) => tracing::debug!(%error, "this laptop will offer to be the librarian later"),
        }
    }
}

/// Whether a mesh with so many objects has no librarian, and would be quicker to read with one.
pub(crate) fn would_help(roster: &Roster, objects: u64) -> bool {
    let gateways = || roster.machines().filter(|machine| machine.role == Role::Gateway).count() as u64;
    objects >= LONG_HISTORY && roster.librarians().next().is_none() && objects >= LONG_HISTORY * gateways()
}

/// Does one round now.
pub(crate) async fn update(reader: &Reader, saver: &Arc<Saver>) -> Result<Round> {
    Ok(reader.update_library(Arc::new(SaversDesk(saver.clone()))).await?)
}

/// Does a round, checks the other librarians' work, and says when the next is due. `None` if it fails, or this is no librarian.
pub(crate) async fn round(reader: &Reader, saver: &Arc<Saver>) -> Option<Duration> {
    if !reader.is_librarian() {
        return None;
    }
    let updated = update(reader, saver).await;
    let Round { added, behind, more, .. } = updated
        .inspect_err(|error| tracing::debug!(%error, "the manifests will be brought up to date later"))
        .ok()?;
    if more {
        return Some(Duration::ZERO);
    }
    tracing::info!(added, behind = behind.len(), "brought the manifests up to date");
    if let Err(error) = reader.check_other_librarians().await {
        tracing::debug!(%error, "the other librarians' work will be checked next time");
    }
    Some(ROUNDS_APART)
}

struct SaversDesk(Arc<Saver>);

impl Desk for SaversDesk {
    fn save(
        &self,
        bytes: Vec<u8>,
        filing: Filing,
        lock: Option<SheetLock>,
    ) -> BoxFuture<'_, io::Result<(ObjectId, u64)>> {
        let saving = async move {
            let (mut upload, is_latch, may_pack) = (self.0.upload(), lock.is_none(), self.0.packs());
            let bytes = match lock {
                Some(lock) => blocking(move || lock.close(bytes, may_pack)).await,
                None => bytes,
            };
            upload.write(&bytes).await?;
            let saved = upload.finish(Meta { filing: Some(filing), ..Meta::named("library") }).await?.await;
            if is_latch {
                let saver = self.0.clone();
                blocking(move || saver.end_chain()).await;
            }
            saved
        };
        Box::pin(async { saving.await.map(|saved| (saved.id, saved.position)).map_err(io::Error::other) })
    }
}
