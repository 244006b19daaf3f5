//! An admin's side of upgrades: beginning a rollout, letting the rest follow the first, and stopping it.

use std::collections::BTreeMap;

use blindmesh_reader::{Doubts, Target, Warn};
use blindmesh_seal::MachineId;
use blindmesh_upgrade::{Gateways, Program, Release, Rollout, Signed, Stage};
use serde::{Deserialize, Serialize};

use super::{Progress, Relay, ReleaseFile, Shelf, number_after, proof};
use crate::admin::AdminError;
use crate::{Error, Result};

/// Why a release was not rolled out.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum UpgradeError {
    #[error("that is not a file which `blindmesh release sign` wrote")]
    NotARelease,
    #[error("the release's file is damaged, or has been cut short: copy it again")]
    Damaged,
    #[error("the release was signed for another mesh, or has been altered")]
    BadSignature,
    #[error("this mesh has no release key, so its gateways take no upgrade: see `blindmesh charter`")]
    NoCharter,
    #[error("the release was signed by a key that the charter does not name: see `blindmesh charter`")]
    OtherKey,
    #[error("the charter allows no release below {0}")]
    BelowCharter(u64),
    #[error(
        "every one of those gateways runs release {0} or a later one, and none ever goes to a lower serial: to bring old code back, sign it with a higher --serial"
    )]
    NotNewer(u64),
    #[error(
        "the archives would keep no more rollouts, for other admins' are too large: see `blindmesh upgrade --status`"
    )]
    NoRoom,
}

/// What a rollout has begun with.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RolledOut {
    /// The release's serial.
    pub serial: u64,
    /// How many gateways it names.
    pub gateways: usize,
    /// The stations that go first. With none, all go at once.
    pub first: Vec<String>,
    /// How many gateways this admin's last rollout named, that this one does not, and that had yet to be upgraded.
    pub dropped: usize,
}

struct Unconcerned;

/// Only the bytes matter: they show that the new program's writes can be opened.
impl Warn for Unconcerned {
    fn warn_of(&mut self, _: &Doubts) {}
}

impl Relay {
    /// Stores a release's patches, and signs a rollout to these gateways, or to all. It replaces this admin's last.
    pub async fn roll_out(
        &self,
        file: ReleaseFile,
        gateways: Option<Vec<MachineId>>,
        first: usize,
    ) -> Result<RolledOut> {
        let (roster, me, release) = (self.shelf.driver.roster(), self.expect_admin()?, file.release.clone());
        let charter = roster.charter();
        match charter.release_key {
            None => return Err(UpgradeError::NoCharter.into()),
            Some(key) if key != release.key => return Err(UpgradeError::OtherKey.into()),
            _ if release.serial < charter.least_serial => {
                return Err(UpgradeError::BelowCharter(charter.least_serial).into());
            }
            _ => {}
        }
        let all =
            Vec::from_iter(roster.members().filter(|it| it.role == crate::Role::Gateway).map(|it| it.id));
        let named = gateways.as_ref().unwrap_or(&all);
        let behind = self.behind(named, &release);
        if behind.is_empty() && !named.is_empty() {
            return Err(UpgradeError::NotNewer(release.serial).into());
        }
        let first =
            if behind.len() > first { self.choose_first(behind, &release, first) } else { Vec::new() };
        let last = self.own_rollout().map_or_else(Vec::new, |(rollout, release)| {
            self.behind(&Vec::from_iter(all.iter().copied().filter(|&it| rollout.names(it))), &release)
        });

        let _signing = self.signing.lock().await;
        let store = move |shelf: &Shelf| {
            file.spools.iter().try_for_each(|(spool, pieces)| shelf.append(*spool, 0, pieces).map(drop))
        };
        self.shelf.run(store).await.map_err(Error::at(self.shelf.dir.path()))?;
        let rollout = Rollout {
            release: Some(release.to_blob()),
            gateways: gateways.as_ref().map(|it| it.iter().copied().collect()),
            first: (!first.is_empty()).then(|| first.iter().copied().collect()),
            ..self.next_rollout(me)
        };
        self.sign(rollout).await?;
        Ok(RolledOut {
            serial: release.serial,
            gateways: named.len(),
            first: first.iter().map(|&it| roster.station_of(it).name.to_string()).collect(),
            dropped: last.iter().filter(|it| !named.contains(it)).count(),
        })
    }

    /// Stops every admin's rollout, and says how many were in force. Gateways on trial go back.
    pub async fn stop(&self) -> Result<usize> {
        let (roster, me, _signing) =
            (self.shelf.driver.roster(), self.expect_admin()?, self.signing.lock().await);
        let rollouts = self.shelf.papers().rollouts.clone();
        let others = rollouts.iter().filter(|it| it.admin != me && it.release.is_some());
        self.sign(Rollout {
            stops: others.map(|it| (it.admin, it.begun)).collect(),
            ..self.next_rollout(me)
        })
        .await?;
        Ok(rollouts.in_force(&roster).len())
    }

    /// Lets the rest follow, once each of the first has proved the release and this laptop has opened what that one saved.
    /// `Some(true)` if it has signed something, and `Some(false)` if a read has failed.
    pub(super) async fn widen(&self) -> Option<bool> {
        let (roster, me) = (self.shelf.driver.roster(), self.expect_admin().ok()?);
        let rollouts = self.shelf.papers().rollouts.clone();
        let (own, fresh) = (rollouts.of(me), self.next_rollout(me));
        // Each admin repeats the stops that it sees, so that they outlast the admin who gave them.
        let stopped = rollouts.iter().filter(|it| it.release.is_some() && rollouts.is_stopped(&roster, it));
        let (ours, mut others): (Vec<_>, Vec<_>) =
            stopped.map(|it| (it.admin, it.begun)).partition(|it| it.0 == me);
        others.retain(|it| !fresh.stops.contains(it));
        let next = if !(ours.is_empty() && others.is_empty()) {
            let (number, stops) = (fresh.number, [&fresh.stops[..], &others].concat());
            Rollout {
                number,
                stops,
                ..own.filter(|_| ours.is_empty()).map_or(fresh, |it| Rollout::clone(it))
            }
        } else {
            let (rollout, release) = self.own_rollout()?;
            let first = self.in_place_of_refusers(&rollout, &release);
            if first.is_none() && !self.have_passed(rollout.first.as_ref()?, &release).await? {
                return Some(false);
            }
            Rollout { number: fresh.number, first, ..Rollout::clone(&rollout) }
        };
        let _signing = self.signing.lock().await;
        let is_unchanged = self.shelf.papers().rollouts.of(me).map(Signed::id) == own.map(Signed::id);
        Some(is_unchanged && self.sign(next).await.is_ok())
    }

    /// Who goes first instead, if some of the first cannot switch, or none is left. That says nothing against the release.
    fn in_place_of_refusers(&self, rollout: &Rollout, release: &Release) -> Option<Gateways> {
        let first = rollout.first.as_ref()?;
        let named = self.shelf.overview().gateways.into_iter().filter(|it| rollout.names(it.id));
        let (refusers, able): (Vec<_>, Vec<_>) = named.partition(|it| it.state == Progress::Refused);
        // A release that has failed on one of the first is tried on no more.
        if able.iter().any(|it| first.contains(it.id) && it.state.is_trouble()) {
            return None;
        }
        let (mut kept, rest): (Vec<_>, Vec<_>) =
            able.iter().map(|it| it.id).partition(|&it| first.contains(it));
        // All of the first may have been removed.
        let places = refusers.iter().filter(|it| first.contains(it.id)).count().max(kept.is_empty().into());
        if places == 0 {
            return None;
        }
        kept.extend(self.choose_first(self.behind(&rest, release), release, places));
        (!kept.is_empty()).then(|| kept.into_iter().collect())
    }

    /// `None` until all have reported it.
    async fn have_passed(&self, first: &Gateways, release: &Release) -> Option<bool> {
        let roster = self.shelf.driver.roster();
        let proved = |gateway| {
            let report = self.shelf.papers().reports.get(&gateway)?.report.clone();
            let program =
                Program { serial: release.serial, hash: release.build(&report.standing.platform)?.hash };
            (report.standing.program == program && report.standing.stage != Some(Stage::Failing))
                .then_some((gateway, program))
        };
        let members = roster.members().filter(|it| it.role == crate::Role::Gateway && first.contains(it.id));
        let all = members.map(|it| proved(it.id)).collect::<Option<Vec<_>>>().filter(|it| !it.is_empty())?;
        for (gateway, program) in all {
            let name = format!("{}/{}", roster.station_of(gateway).name, proof::FILE);
            match self.starts_with(name, &proof::contents_of(program)).await {
                Ok(true) => {}
                Ok(false) => return Some(false),
                Err(error) => {
                    tracing::debug!(%error, "a gateway's first write under a new release could not be read");
                    return Some(false);
                }
            }
        }
        Some(true)
    }

    async fn starts_with(&self, name: String, text: &str) -> Result<bool> {
        let file = self.reader.get()?.open(&Target::Name(name)).await?.tell(&mut Unconcerned);
        let (mut contents, mut bytes) = (file.read(0..file.stat().size.min(text.len() as u64))?, Vec::new());
        while let Some(more) = contents.next().await? {
            bytes.extend(more);
        }
        Ok(bytes == text.as_bytes())
    }

    /// Those that are not known to run this release, or a later one.
    fn behind(&self, gateways: &[MachineId], release: &Release) -> Vec<MachineId> {
        let papers = self.shelf.papers();
        let is_behind = |id: &MachineId| {
            papers.reports.get(id).is_none_or(|it| it.report.standing.program.serial < release.serial)
        };
        gateways.iter().copied().filter(is_behind).collect()
    }

    /// Those that were last heard from, taking each build in turn.
    fn choose_first(&self, mut gateways: Vec<MachineId>, release: &Release, count: usize) -> Vec<MachineId> {
        let contacts = self.shelf.driver.with_engine(|engine, now| engine.contacts(now));
        let ago_s = BTreeMap::from_iter(contacts.into_iter().filter_map(|it| Some((it.id, it.ago_s?))));
        gateways.sort_by_key(|it| ago_s.get(it).copied().unwrap_or(u64::MAX));
        let (papers, mut chosen_of) = (self.shelf.papers(), BTreeMap::new());
        let turn_of = |gateway: MachineId| {
            let standing = papers.reports.get(&gateway).map(|it| &it.report.standing);
            let build = standing.and_then(|it| {
                release.build(&it.platform).filter(|build| build.patch_from(it.program.hash).is_some())
            });
            let turn = chosen_of.entry(build.map(|it| &it.platform)).or_insert(0_usize);
            *turn += 1;
            (build.is_none(), *turn, gateway)
        };
        let mut turns = Vec::from_iter(gateways.into_iter().map(turn_of));
        turns.sort_by_key(|&(is_doubtful, turn, _)| (is_doubtful, turn));
        // One that may never take it would hold up all the rest.
        let sure = turns.iter().filter(|(is_doubtful, ..)| !is_doubtful).count();
        turns
            .into_iter()
            .take(if sure == 0 { count } else { count.min(sure) })
            .map(|(.., gateway)| gateway)
            .collect()
    }

    fn own_rollout(&self) -> Option<(Signed<Rollout>, Signed<Release>)> {
        let (driver, papers) = (&self.shelf.driver, self.shelf.papers());
        let own = papers
            .rollouts
            .in_force(&driver.roster())
            .into_iter()
            .find(|(it, _)| it.admin == driver.cx().signer.id());
        own.map(|(rollout, release)| (rollout.clone(), release.clone()))
    }

    /// One that wants nothing, and goes on stopping whatever is still there to stop.
    fn next_rollout(&self, admin: MachineId) -> Rollout {
        let rollouts = &self.shelf.papers().rollouts;
        let number = number_after(rollouts.of(admin).map(|it| it.number));
        let mut stops = rollouts.of(admin).map_or_else(Vec::new, |it| it.stops.clone());
        stops.retain(|&(other, begun)| rollouts.of(other).is_none_or(|it| it.begun <= begun));
        Rollout { admin, number, begun: number, stops, release: None, gateways: None, first: None }
    }

    async fn sign(&self, rollout: Rollout) -> Result<()> {
        let signed = Signed::sign(&self.shelf.driver.cx().signer, &rollout).ok_or(UpgradeError::NoRoom)?;
        let store = move |shelf: &Shelf| {
            shelf.take_rollouts(&[signed.to_blob()]).then_some(()).ok_or(UpgradeError::NoRoom)?;
            shelf.save().map_err(Error::at(shelf.dir.path()))
        };
        self.shelf.run(store).await
    }

    fn expect_admin(&self) -> Result<MachineId> {
        let (roster, cx) = (self.shelf.driver.roster(), self.shelf.driver.cx());
        roster
            .is_admin(cx.signer.id())
            .then(|| cx.signer.id())
            .ok_or_else(|| AdminError::NotAdmin(cx.name.clone()).into())
    }
}
