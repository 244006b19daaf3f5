//! The fast archives that this gateway has been referred to, in a mesh where some lines are thin.
//!
//! They are kept on the disk, so a gateway that has synced once dials a fast archive first in the next storm.
//! It is one archive's word, so it only ever changes the order of dialling, and it lapses.

use blindmesh_seal::MachineId;
use minicbor::{Decode, Encode};

use crate::cx::Cx;
use crate::statement::key_prefix;

const FILE: &str = "referral";
/// After this many starts a gateway goes by affinity again, and hears afresh from an archive that no other
/// has chosen for it.
pub(super) const STARTS: u32 = 24;

#[derive(Default, Encode, Decode)]
pub(super) struct Referral {
    /// Those that were last named, less any that have let us down since.
    #[n(0)]
    fast: Vec<MachineId>,
    /// `None` until there is a referral. A later one does not renew it, or a liar could go on for ever.
    #[n(1)]
    starts_left: Option<u32>,
    /// The last of them to let us down. It is not taken back on anyone's word.
    #[n(2)]
    struck_out: Option<MachineId>,
}

impl Referral {
    /// The one from before this start, unless it has lapsed.
    pub fn load(cx: &mut Cx) -> Self {
        let saved: Self = cx.load_state(FILE);
        let referral = match saved.starts_left {
            None => return Self::default(),
            Some(0) => Self::default(),
            Some(starts_left) => Self { starts_left: Some(starts_left - 1), ..saved },
        };
        cx.save_state(FILE, &referral);
        referral
    }

    /// `named` are the first bytes of keys.
    pub fn take(&mut self, cx: &mut Cx, named: &[u32]) {
        let archives =
            cx.roster.archives().map(|archive| archive.id).filter(|&id| Some(id) != self.struck_out);
        let mut fast: Vec<_> =
            archives.filter(|&id| named.contains(&key_prefix(id))).take(named.len()).collect();
        fast.sort_by_key(|&id| named.iter().position(|&prefix| prefix == key_prefix(id)));
        if self.fast != fast {
            self.fast = fast;
            self.starts_left.get_or_insert(STARTS);
            cx.save_state(FILE, self);
        }
    }

    /// An archive has let us down, whatever was said of its line.
    pub fn strike_out(&mut self, cx: &mut Cx, archive: MachineId) {
        if self.names(archive) {
            self.fast.retain(|&id| id != archive);
            self.struck_out = Some(archive);
            cx.save_state(FILE, self);
        }
    }

    /// Lower is better.
    pub fn place_of(&self, archive: MachineId) -> usize {
        self.fast.iter().position(|&id| id == archive).unwrap_or(usize::MAX)
    }

    pub fn names(&self, archive: MachineId) -> bool {
        self.fast.contains(&archive)
    }
}
