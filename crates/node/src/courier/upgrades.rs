//! Upgrades in a courier's file: rollouts and patches on the way out, and each gateway's report on the way back.

use std::collections::BTreeSet;
use std::io::ErrorKind;

use blindmesh_sync::courier::Entry;
use blindmesh_sync::orders::Attachment;
use blindmesh_upgrade::{Signed, Spool};
use bytes::Bytes;
use minicbor::bytes::ByteVec;

use super::Courier;
use crate::upgrade::{Shelf, Upgrades, stamp};
use crate::{Error, Result};

impl Courier {
    /// This machine's entry, if it has anything to say, and the spools that gateways may still need.
    pub(super) async fn upgrades_to_export(&self) -> (Option<Entry>, BTreeSet<Spool>) {
        if let Upgrades::Gateway(gateway) = &self.upgrades {
            gateway.describe().await;
        }
        let (roster, papers) = (self.driver.roster(), self.upgrades.shelf().papers());
        let (mut rollouts, mut reports, mut spools) = (Vec::new(), Vec::new(), BTreeSet::new());
        if let Upgrades::Gateway(_) = self.upgrades {
            reports.extend(papers.reports.values().map(|it| it.report.to_blob()));
        } else {
            rollouts.extend(papers.rollouts.iter().map(Signed::to_blob));
            for (gateway, target) in papers.rollouts.targets(&roster) {
                let release = target.release();
                match papers.reports.get(&gateway).map(|it| &it.report.standing) {
                    None => spools.extend(release.spools()),
                    Some(it) if it.program.serial >= release.serial => {}
                    Some(it) => spools.extend(
                        release
                            .build(&it.platform)
                            .and_then(|build| build.patch_from(it.program.hash))
                            .map(|it| it.spool),
                    ),
                }
            }
        }
        let is_empty = rollouts.is_empty() && reports.is_empty();
        ((!is_empty).then(|| Entry::Upgrades { protocol: stamp().protocol, rollouts, reports }), spools)
    }

    pub(super) async fn take_upgrades(
        &self,
        protocol: u32,
        rollouts: Vec<ByteVec>,
        reports: Vec<ByteVec>,
    ) -> Result<()> {
        let upgrades = self.upgrades.clone();
        let take = move |shelf: &Shelf| {
            shelf.take_reports(&reports, true);
            shelf.take_rollouts(&rollouts);
            if let Upgrades::Gateway(gateway) = upgrades
                && !rollouts.is_empty()
            {
                gateway.note_carried(&rollouts, protocol);
            }
            shelf.save().map_err(Error::at(shelf.dir.path()))
        };
        self.upgrades.shelf().run(take).await
    }

    /// A gateway looks at what has come. Any other machine hands the reports to the archives, if it is in touch.
    pub(super) async fn finish_upgrades(&self) {
        match &self.upgrades {
            Upgrades::Gateway(gateway) => gateway.describe().await,
            Upgrades::Relay(relay) if *self.upgrades.shelf().changes.borrow() > 0 => {
                _ = relay.catch_up().await
            }
            Upgrades::Relay(_) => {}
        }
        self.driver.note_order_news();
    }

    pub(super) async fn take_patch(&self, file: Attachment, offset: u64, pieces: Bytes) -> Result<()> {
        let (upgrades, spool) = (self.upgrades.clone(), Spool { hash: file.hash.into(), size: file.size });
        let take = move |shelf: &Shelf| {
            let is_wanted = match upgrades {
                Upgrades::Gateway(gateway) => gateway.wanted_spool() == Some(spool),
                Upgrades::Relay(_) => shelf.papers().rollouts.spools(&shelf.driver.roster()).contains(&spool),
            };
            match is_wanted.then(|| shelf.append(spool, offset, &pieces)) {
                // Pieces that nobody has signed for are passed over, and the status shows that the patch is not whole.
                Some(Err(error)) if error.kind() != ErrorKind::InvalidData => {
                    Err(Error::at(shelf.dir.path())(error))
                }
                _ => Ok(()),
            }
        };
        self.upgrades.shelf().run(take).await
    }
}
