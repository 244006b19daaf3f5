//! Under which name each of a logger's files is listed. It follows from labels, and from the order that lives prove.
//!
//! A file is where its last part says. If another file has taken that name since, the newer one's label says what became
//! of this one: it is an earlier version, or it stays listed *aside*, under a name made from its key. Where no gateway
//! could know, the newer file may begin with it. Only their bytes can tell, in [`crate::content::comparing`].
//!
//! - `order` says which of two objects is the later, and whether one disk saved both.
//! - `forks` finds each end of a file that two disks have gone on with in one era.
//! - `place` gives one file's place, and `neighbours` the later files that may have its rows.
//! - `leaving` decides whether a label may take a file out of the listing.
//! - `asides` goes the other way, from names to the files that are aside.
//! - `suspects` keeps a name for each file that would be aside if an admin vouched for it.

mod asides;
mod forks;
mod leaving;
mod memo;
mod neighbours;
mod order;
mod place;
mod suspects;

pub(crate) use asides::Names;
pub(crate) use leaving::other_files_of;
pub(crate) use memo::Memo;
pub(crate) use neighbours::{Neighbour, Tie};
pub(crate) use place::{Place, is_merged, is_old, possible_tags};

use crate::catalog::Snapshot;
use crate::catalog::visibility::Visibility;

/// The files in a catalog, as the roster lets them be seen.
#[derive(Clone, Copy)]
pub(crate) struct Files<'a> {
    pub snapshot: &'a Snapshot<'a>,
    pub visibility: &'a Visibility<'a>,
}
