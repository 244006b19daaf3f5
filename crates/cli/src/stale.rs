//! The flags with which a user settles for an answer that may not be whole, or asks for one that no librarian had a hand in.

use blindmesh_node::{Demand, Shortcuts};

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
    // Gains an answer that rests on no librarian's word. Off, since a listing or an old file then costs the station's whole
    // history, 0.5 MB for each day. Give it if a librarian may have been stolen. See journal/manifests.md.
    /// Go by the stations' own batches, and by no librarian's manifest. That is slow if their history is long
    #[arg(long)]
    from_batches: bool,
}

impl StaleFlags {
    pub fn shortcuts(self) -> Shortcuts {
        if self.from_batches { Shortcuts::Skipping } else { Shortcuts::Manifests }
    }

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
