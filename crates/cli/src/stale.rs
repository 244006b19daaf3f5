//! The flags with which a user settles for an answer that may not be whole.

use blindmesh_node::Demand;

#[derive(clap::Args, Clone, Copy)]
pub struct StaleFlags {
    /// Take what there is, with a warning, even if it may be incomplete or out of date. `get` leaves out a growing file's gaps
    #[arg(long)]
    stale: bool,
    /// With --stale: do not wait to hear whether the archives have anything newer
    #[arg(long, requires = "stale")]
    no_wait: bool,
}

impl StaleFlags {
    pub fn demand(self) -> Demand {
        if self.no_wait {
            Demand::AtOnce
        } else if self.stale {
            Demand::AtHand
        } else {
            Demand::Whole
        }
    }
}
