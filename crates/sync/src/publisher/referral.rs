//! Where an archive with a thin line has said that this gateway would do better.
//!
//! It is kept on the disk, so a gateway that has synced once dials a fast archive first in the next storm.
//! It is one archive's word, so it only ever changes the order of dialling, and it lapses.

use blindmesh_seal::MachineId;
use minicbor::{Decode, Encode};

use crate::cx::Cx;
use crate::statement::key_prefix;

const FILE: &str = "referral";
/// After this many starts a gateway goes by affinity again, and so hears of a line that has got faster.
pub(super) const STARTS: u32 = 24;

#[derive(Default, Encode, Decode)]
pub(super) struct Referral {
    /// The archive that gave it.
    #[n(0)]
    thin: Option<MachineId>,
    /// Those that it named, less any that have let us down since.
    #[n(1)]
    fast: Vec<MachineId>,
    #[n(2)]
    starts_left: u32,
}

impl Referral {
    /// The one from before this start, unless it has lapsed.
    pub fn load(cx: &mut Cx) -> Self {
        let mut referral: Self = cx.load_state(FILE);
        if referral.starts_left == 0 {
            return Self::default();
        }
        referral.starts_left -= 1;
        cx.save_state(FILE, &referral);
        referral
    }

    /// `named` are the first bytes of keys. An archive cannot name itself, so to refer is to give a gateway up.
    pub fn take(&mut self, cx: &mut Cx, thin: MachineId, named: &[u32]) {
        let others = cx.roster.archives().filter(|it| it.id != thin && it.address.is_some()).map(|it| it.id);
        let fast: Vec<_> = others.filter(|&id| named.contains(&key_prefix(id))).take(named.len()).collect();
        if self.thin != Some(thin) || self.fast != fast {
            *self = Self { thin: Some(thin), fast, starts_left: STARTS };
            cx.save_state(FILE, self);
        }
    }

    /// An archive has let us down, whatever was said of its line.
    pub fn strike_out(&mut self, cx: &mut Cx, archive: MachineId) {
        if self.names(archive) {
            self.fast.retain(|&id| id != archive);
            cx.save_state(FILE, self);
        }
    }

    pub fn is_from(&self, archive: MachineId) -> bool {
        self.thin == Some(archive)
    }

    pub fn names(&self, archive: MachineId) -> bool {
        self.fast.contains(&archive)
    }
}
