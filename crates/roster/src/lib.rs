//! Who belongs to a mesh, and which key to seal to.
//!
//! The roster is a grow-only graph of signed [`Record`]s, each naming the records that its author had
//! seen. Its state is a pure function of that set: no clocks, no arrival order, no coordinator.
//! "The roster" in `docs/DESIGN.md` gives the rules, and they live here:
//!
//! | Rule | File |
//! |---|---|
//! | 1 to 3: removals hold, unseen admissions are void, restatements | `view.rs` |
//! | 4: which generations are usable | `generations.rs`, `retirement.rs` |
//! | 5: whom a removal takes with it | `account.rs`, `theft.rs` |
//! | 6: which batches are trusted | `trust.rs` |
//! | 7: what to take from whom, and what to send | `merge.rs`, `arrivals.rs`, `short.rs` |
//! | 8: no flood hides a removal | `flood.rs`, `weight.rs`, `appointments.rs` |
//! | 9: a name belongs to its first admission | `rights.rs`, `names.rs`, `stations.rs`, `choices.rs` |
//! | 10: what a guest may read | `invitation.rs`, `guests.rs` |
//!
//! A removal ends the use of every key that was made before it:
//!
//! ```
//! use blindmesh_roster::{Request, Role, Roster, Trust};
//! # use blindmesh_seal::{MachineKey, MeshId, OsEntropy, SealingKey, Signer};
//! # let [recovery, ada, weir] = [(); 3].map(|()| MachineKey::generate(&mut OsEntropy));
//! # let [recovery_seal, adas_seal, generation] = [1, 2, 3].map(|seed| SealingKey::from_seed(&[seed; 32]));
//! # let mesh = MeshId::of(recovery.id(), &recovery_seal);
//! # let [recovery, ada, weir] = [recovery, ada, weir].map(|key| Signer::new(key, mesh));
//!
//! let founder = Request::new(ada.key(), Role::Analyst, "ada", None, None, Some(adas_seal))?;
//! let mut roster = Roster::found(&recovery, recovery_seal, &founder)?;
//! roster.admit(&ada, &[Request::new(weir.key(), Role::Gateway, "weir", None, None, None)?], false)?;
//! roster.mint(&ada, generation)?;
//! assert!(roster.current_generation().is_some());
//!
//! roster.remove(&ada, vec![Trust { machine: weir.id(), tips: [].into() }])?;
//! assert!(roster.member(weir.id()).is_none());
//! assert!(roster.current_generation().is_none());
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

#![cfg_attr(not(test), deny(clippy::cast_possible_truncation))]

mod account;
mod addresses;
mod appointments;
mod armor;
mod arrivals;
mod author;
mod bases;
mod cbor;
mod charter;
mod choices;
mod cutoffs;
mod deeds;
mod direct_seals;
mod editions;
mod error;
mod flood;
mod generations;
mod graph;
mod guests;
mod invitation;
mod lapsed;
pub mod limits;
mod list;
mod member;
mod membership;
mod merge;
mod name;
mod names;
mod notice;
mod open_thefts;
mod past;
mod places;
mod record;
mod request;
mod retirement;
mod rights;
mod roster;
mod seats;
mod shares;
mod short;
mod stations;
mod text;
mod theft;
mod ticket;
mod trust;
mod unheard;
mod view;
mod weight;

pub use addresses::Address;
pub use appointments::Appointments;
pub use arrivals::Arrivals;
pub use charter::Charter;
pub use deeds::{Deeds, TrustChange};
pub use direct_seals::StrandedSeals;
pub use editions::{Edition, FirstList};
pub use error::Error;
pub use invitation::Invitation;
pub use list::{List, Objects, Tips};
pub use member::{Member, Particulars, Role, Standing};
pub use name::{MachineName, Station, StationName};
pub use record::{Deed, Profile, Record, Seat, Tip, Trust};
pub use request::{Request, is_name};
pub use roster::Roster;
pub use seats::{Seats, Will};
pub use shares::Offer;
pub use text::Text;
pub use theft::{RemovalPlan, RestatementPlan};
pub use ticket::Ticket;
pub use trust::NamedRuns;
pub use unheard::{PossibleLoss, Unheard};
