//! Finding out what the archives have lost of a producer's logs.
//!
//! A producer asks one [`Question`](crate::wire::Question), over a link (`publisher/asking.rs`) or by courier (`courier/losses.rs`).
//!
//! - `rule` says what is missing, and whether that is lost, unfound or only out of reach.
//! - `checks` is the archive's side: it applies the rule, takes the producer's copies, and has `signing` get other archives to sign.
//! - `proof` is what they sign. Only a [`ProvedLoss`] makes a write lost in a producer's record, or ends that.

mod checks;
mod proof;
mod rule;
mod signing;

pub(crate) use self::checks::{LossChecks, View};
pub(crate) use self::proof::{Asked, ProvedLoss, set_of, without};
pub(crate) use self::rule::{Holding, holding};
