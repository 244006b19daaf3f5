//! What roll calls have learnt of archives' books, kept for later calls.
//!
//! If each call began with nothing, an archive that lags would send its old parts again for every read, and so lag further.

use blindmesh_seal::Heads;

use super::Caller;
use super::line::Learnt;
use crate::cx::Cx;
use crate::limits::PARTS_PER_CALL;

/// With more parts than this, the next call begins with none. They take about a megabyte.
const MOST_PARTS: usize = 16 * PARTS_PER_CALL;

#[derive(Default)]
pub(super) struct Memory {
    /// Parts that our book covers.
    covered: Learnt,
    /// The roster by which it does. `None` if the book has had no room for one.
    heads: Option<Heads>,
    /// A comparison need not keep all that it is sent, so what it learns is for itself. There is one at a time.
    compared: Learnt,
}

impl Memory {
    pub fn on_new_call(&mut self, cx: &Cx, caller: Caller) {
        if caller == Caller::Comparison {
            self.compared.clear();
        } else if self.heads.as_ref() != Some(cx.roster.heads()) || self.covered.len() > MOST_PARTS {
            (self.covered, self.heads) = (Learnt::new(), Some(cx.roster.heads().clone()));
        }
    }

    pub fn on_no_room(&mut self) {
        self.heads = None;
    }

    /// The book no longer covers all that it did.
    pub fn forget(&mut self) {
        self.covered.clear();
    }

    pub fn of(&mut self, caller: Caller) -> &mut Learnt {
        if caller == Caller::Comparison { &mut self.compared } else { &mut self.covered }
    }
}
