//! Finding out what the archives have lost of a producer's logs.
//!
//! A producer asks one [`Question`](crate::wire::Question), over a link (`publisher/asking.rs`) or by courier (`courier/losses.rs`).
//!
//! - `rule` says what is missing, and what of that is lost.
//! - `checks` is the archive's side: it applies the rule, takes the producer's copies, and gets two other archives to sign.
//! - `proof` is what they sign. Only a [`ProvedLoss`] changes a producer's record.

mod checks;
mod proof;
mod rule;

pub(crate) use self::checks::{LossChecks, View};
pub(crate) use self::proof::{Asked, ProvedLoss, set_of, without};
