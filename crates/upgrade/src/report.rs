//! A report: a gateway's signed word on what it runs, and on how its upgrade stands. Archives can read it.

use blindmesh_seal::{Domain, MachineId};
use minicbor::{Decode, Encode};

use crate::{Paper, Program};

/// It replaces any of the same gateway's with a lower number.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Report {
    /// Its author.
    #[n(0)]
    pub gateway: MachineId,
    /// Orders its author's reports.
    #[n(1)]
    pub number: u64,
    /// What it says.
    #[n(2)]
    pub standing: Standing,
}

/// What a gateway says of itself.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Standing {
    /// The program that it has proved, or else the installed one.
    #[n(0)]
    pub program: Program,
    /// Such as `arm-linux`.
    #[n(1)]
    pub platform: String,
    /// How far it has come with the next. `None` if there is none, or if a later release has added the stage.
    #[cbor(n(2), decode_with = "known_stage")]
    pub stage: Option<Stage>,
    /// The serial of that next release.
    #[n(3)]
    pub next_serial: u64,
    /// The reason, in words, so that any release can show it.
    #[n(4)]
    pub why: String,
    /// What asked for that release.
    #[n(5)]
    pub attempt: crate::Attempt,
}

/// How far a gateway has come with a release.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(index_only)]
pub enum Stage {
    /// Its patch is not whole yet.
    #[n(0)]
    Fetching,
    /// It has the patch, and may not try it yet.
    #[n(1)]
    Waiting,
    /// The new program runs, and is not proved yet.
    #[n(2)]
    OnTrial,
    /// The trial failed.
    #[n(3)]
    WentBack,
    /// It cannot take this release.
    #[n(4)]
    Refused,
    /// The program that it has proved does not stay up.
    #[n(5)]
    Failing,
}

fn known_stage<C>(
    d: &mut minicbor::Decoder<'_>,
    _: &mut C,
) -> Result<Option<Stage>, minicbor::decode::Error> {
    let stage = d.probe().decode().ok();
    d.skip().map(|()| stage)
}

impl Paper for Report {
    const DOMAIN: Domain = Domain::Running;
    const MOST_BYTES: usize = 1 << 10;

    fn author(&self) -> MachineId {
        self.gateway
    }
}
