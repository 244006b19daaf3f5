//! The flags with which a user settles for an answer that may not be whole.

use blindmesh_node::Demand;

#[derive(clap::Args, Clone, Copy)]
pub struct StaleFlags {
    // Gains an answer where a read would be refused; there is no figure for that. Off, since that answer may
    // be short or old. Give it with no link, or when what is missing will not come. See
    // journal/whole-answers.md and journal/pins.md.
    /// Take what there is, with a warning, even if it may be incomplete or out of date. `get` leaves out a growing file's gaps
    #[arg(long)]
    stale: bool,
    // Spares each call two seconds where packets vanish: DuckDB took over a minute for four pinned files.
    // Off, since it does not notice that the link is back. Give it just after a call has found no archive, as
    // the Python package does. See journal/one-answer.md.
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
