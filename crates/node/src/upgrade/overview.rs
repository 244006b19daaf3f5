//! Who runs what, who went back, and why.

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;
use blindmesh_sync::{Alert, Fault};
use blindmesh_upgrade::{Stage, Standing, Target};
use serde::{Deserialize, Serialize};

use super::Shelf;

const NAMES_SHOWN: usize = 12;

/// What a machine knows of upgrades. A gateway knows only of its own.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Overview {
    /// The key that the charter names. With none, gateways take no upgrade.
    pub release_key: Option<MachineId>,
    /// The lowest serial that the charter allows.
    pub least_serial: u64,
    /// The rollouts in force.
    pub rollouts: Vec<RolloutOutline>,
    /// In order of station.
    pub gateways: Vec<GatewayRelease>,
}

/// One admin's rollout.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RolloutOutline {
    /// Its author's name.
    pub admin: String,
    /// The release's serial.
    pub serial: u64,
    /// The protocol that the release speaks.
    pub protocol: u32,
    /// How many gateways it names.
    pub gateways: usize,
    /// The stations for which the rest wait.
    pub first: Vec<String>,
}

/// One gateway, by its own last word.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GatewayRelease {
    /// Its station.
    pub station: String,
    /// Its key.
    pub id: MachineId,
    /// The serial of the program that it has proved, or else of the installed one.
    pub release: Option<u64>,
    /// Such as `arm-linux`.
    pub platform: Option<String>,
    /// How it stands.
    pub state: Progress,
    /// The release that this state is about.
    pub next_release: Option<u64>,
    /// The gateway's own words.
    pub why: Option<String>,
}

/// How far a gateway has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each one's words say it")]
pub enum Progress {
    Running,
    Unheard,
    Fetching,
    Waiting,
    OnTrial,
    WentBack,
    Refused,
    Failing,
}

impl Progress {
    /// In plain words.
    pub fn words(self) -> &'static str {
        match self {
            Self::Running => "running",
            Self::Unheard => "unheard",
            Self::Fetching => "fetching",
            Self::Waiting => "waiting",
            Self::OnTrial => "on trial",
            Self::WentBack => "went back",
            Self::Refused => "refused",
            Self::Failing => "failing",
        }
    }

    /// As JSON has it.
    pub fn code(self) -> String {
        self.words().replace(' ', "_")
    }

    /// Whether somebody has to act.
    pub fn is_trouble(self) -> bool {
        matches!(self, Self::WentBack | Self::Refused | Self::Failing)
    }

    fn of(standing: Option<&Standing>, target: Option<&Target>) -> (Self, Option<u64>) {
        let Some(standing) = standing else { return (Self::Unheard, target.map(|it| it.release().serial)) };
        let target = target.filter(|it| it.release().serial > standing.program.serial);
        let state = match (standing.stage, target) {
            // A trial outlives the rollout that began it, if another asks for the same release.
            (Some(Stage::OnTrial), Some(it)) if it.release().serial == standing.next_serial => Self::OnTrial,
            (_, Some(it)) if it.attempt() != standing.attempt => {
                return (Self::Unheard, Some(it.release().serial));
            }
            (Some(Stage::OnTrial), _) => Self::OnTrial,
            (Some(Stage::WentBack), _) => Self::WentBack,
            (Some(Stage::Failing), _) => Self::Failing,
            (_, None) => return (Self::Running, None),
            (Some(Stage::Fetching), _) => Self::Fetching,
            (Some(Stage::Refused), _) => Self::Refused,
            (Some(Stage::Waiting) | None, _) => Self::Waiting,
        };
        (state, Some(standing.next_serial))
    }
}

impl Shelf {
    /// Names the gateways whose last word is that their program does not stay up. They cannot raise that themselves.
    pub fn alert(&self) -> Option<Alert> {
        let (roster, papers) = (self.driver.roster(), self.papers());
        let failing =
            papers.reports.iter().filter(|(_, it)| it.report.standing.stage == Some(Stage::Failing));
        let mut gateways =
            Vec::from_iter(failing.filter_map(|(&id, _)| Some(roster.member(id)?.name.to_string())));
        gateways.sort();
        let more = if gateways.len() > NAMES_SHOWN { ", and more" } else { "" };
        let names = gateways[..gateways.len().min(NAMES_SHOWN)].join(", ");
        let alert =
            Alert::new(Fault::ReleaseFailing, format!("{}: {names}{more}", Fault::ReleaseFailing.cause()));
        (!gateways.is_empty()).then_some(Alert { gateways, ..alert })
    }

    pub fn overview(&self) -> Overview {
        let (roster, cx) = (self.driver.roster(), self.driver.cx());
        let (charter, papers) = (roster.charter(), self.papers());
        let all = || roster.members().filter(|it| it.role == Role::Gateway).map(|it| it.id);
        let (targets, station) =
            (papers.rollouts.targets(&roster), |id| roster.station_of(id).name.to_string());
        let describe = |id| {
            let standing = papers.reports.get(&id).map(|it| &it.report.standing);
            let (state, next_release) = Progress::of(standing, targets.get(&id));
            let why =
                standing.map(|it| &it.why).filter(|it| !it.is_empty() && state > Progress::Unheard).cloned();
            let (release, platform) = standing.map(|it| (it.program.serial, it.platform.clone())).unzip();
            GatewayRelease { station: station(id), id, release, platform, state, next_release, why }
        };
        let mut gateways = Vec::from_iter(
            all().filter(|&id| cx.role != Role::Gateway || id == cx.signer.id()).map(describe),
        );
        gateways.sort_by(|a, b| a.station.cmp(&b.station));
        let rollouts =
            papers.rollouts.in_force(&roster).into_iter().map(|(rollout, release)| RolloutOutline {
                admin: roster.name_of(rollout.admin).to_string(),
                serial: release.serial,
                protocol: release.protocol,
                gateways: all().filter(|&id| rollout.names(id)).count(),
                first: all()
                    .filter(|&id| rollout.first.as_ref().is_some_and(|it| it.contains(id)))
                    .map(station)
                    .collect(),
            });
        Overview {
            release_key: charter.release_key,
            least_serial: charter.least_serial,
            rollouts: rollouts.collect(),
            gateways,
        }
    }
}
