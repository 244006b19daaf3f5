//! A release: the release key's word that some programs may run. It says nothing of where.

use blindmesh_seal::{Domain, MachineId};
use minicbor::bytes::ByteArray;
use minicbor::{Decode, Encode};

use crate::Paper;

/// The BLAKE3 hash of a program, or of a spool's first piece.
pub type Hash = ByteArray<32>;

/// The builds of one serial.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Release {
    /// The release key.
    #[n(0)]
    pub key: MachineId,
    /// As in each build's [`Stamp`](crate::Stamp), like the next three.
    #[n(1)]
    pub serial: u64,
    /// A gateway tries it only while the archives speak this.
    #[n(2)]
    pub protocol: u32,
    /// A gateway with an older folder refuses it, since there would be no way back.
    #[n(3)]
    pub oldest_folder: u32,
    /// So does one with a newer folder than this.
    #[n(4)]
    pub folder: u32,
    /// One for each platform.
    #[n(5)]
    pub builds: Vec<Build>,
}

/// The program for one platform.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Build {
    /// Such as `arm-linux`.
    #[n(0)]
    pub platform: String,
    /// The program's hash.
    #[n(1)]
    pub hash: Hash,
    /// Its length.
    #[n(2)]
    pub size: u64,
    /// The ways to make it.
    #[n(3)]
    pub patches: Vec<Patch>,
}

/// One way to make a program.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Patch {
    /// Where its bytes are.
    #[n(0)]
    pub spool: Spool,
    /// The program that it starts from. With none, it has the whole program.
    #[n(1)]
    pub source: Option<Hash>,
}

/// A patch in pieces, each of which ends with the hash of the next. So no unsigned byte is ever decoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Spool {
    /// That of the first piece.
    #[n(0)]
    pub hash: Hash,
    /// The length of all the pieces.
    #[n(1)]
    pub size: u64,
}

/// A program that a gateway has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Program {
    /// Its release's serial.
    #[n(0)]
    pub serial: u64,
    /// The hash of its file.
    #[n(1)]
    pub hash: Hash,
}

impl Paper for Release {
    const DOMAIN: Domain = Domain::Release;
    const MOST_BYTES: usize = 32 << 10;

    fn author(&self) -> MachineId {
        self.key
    }
}

impl Release {
    /// The build for a platform.
    pub fn build(&self, platform: &str) -> Option<&Build> {
        self.builds.iter().find(|build| build.platform == platform)
    }

    /// Every patch's spool.
    pub fn spools(&self) -> impl Iterator<Item = Spool> {
        self.builds.iter().flat_map(|build| &build.patches).map(|patch| patch.spool)
    }
}

impl Build {
    /// The smallest patch for a gateway that runs this program.
    pub fn patch_from(&self, program: Hash) -> Option<Patch> {
        let usable = self.patches.iter().filter(|patch| patch.source.is_none_or(|source| source == program));
        usable.min_by_key(|patch| patch.spool.size).copied()
    }
}
