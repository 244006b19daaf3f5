//! What the roster says of shares: each archive's offer, how many copies to keep, and who is draining.

use std::num::NonZeroU64;

use blindmesh_seal::MachineId;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::past::Past;
use crate::view::View;
use crate::{Deed, Roster};

/// What an archive offers the mesh. It is part of the archive's own request, so no admin can alter it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Encode, Decode, Serialize, Deserialize)]
pub struct Offer {
    /// The most bytes that it will store. With none, it keeps everything.
    #[n(0)]
    pub room: Option<NonZeroU64>,
    /// Whether it has a fast line, and can be dialled.
    #[n(1)]
    pub is_fast: bool,
    /// Whether it is often off for the night.
    #[n(2)]
    pub sleeps: bool,
}

/// The greatest number of copies that no later record has replaced. `None` is the greatest of all.
///
/// A number outlasts its author, or every disk would fill when an admin left. But a record that is not authorised
/// replaces none that is, so a thief who is out cannot lower it.
pub(crate) fn copies(view: &View<'_>) -> Option<usize> {
    let (mut said, mut seen_by_any, mut seen_by_authorised) = (Vec::new(), Past::default(), Past::default());
    for (index, record) in view.graph.records() {
        if let Deed::Copies { copies } = *record.deed() {
            let is_authorised = view.may_decide(index);
            said.push((index, is_authorised, copies));
            seen_by_any.extend(view.graph.past(index));
            if is_authorised {
                seen_by_authorised.extend(view.graph.past(index));
            }
        }
    }
    said.retain(|&(index, is_authorised, _)| {
        !if is_authorised { &seen_by_authorised } else { &seen_by_any }.contains(index)
    });
    let greatest = said.into_iter().map(|(.., copies)| copies).max_by_key(|&it| (it.is_none(), it));
    greatest.flatten().map(usize::from)
}

impl Roster {
    /// Whether a number of copies was ever set. Archives keep only shares for a while after that has ended.
    pub fn has_had_shares(&self) -> bool {
        self.state().has_had_shares
    }

    /// How many copies of each object the admins ask for. With `None`, every archive that has room keeps everything.
    pub fn copies(&self) -> Option<usize> {
        self.state().copies
    }

    /// Whether an admin has asked that other archives take over all that this one holds.
    pub fn is_draining(&self, archive: MachineId) -> bool {
        self.state().decisions.is_draining(archive)
    }
}
