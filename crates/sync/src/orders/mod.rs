//! Orders from admins to gateways, and what each machine says of itself. docs/ORDERS.md has the terms.
//!
//! - `mail` is the three things that are signed: descriptions, orders and transcripts.
//! - `docket` is the part of a gateway's description that says what became of its orders.
//!
//! Every archive and laptop is a `post_office`:
//! - `mailbag` is all the mail that still counts, and the rules for what replaces what. `bag_file` keeps it on the disk.
//! - `drawer` has what the mailbag drops, and this machine must not forget.
//! - `heirs` hands a gateway's orders down to its replacement.
//! - `exchange` makes two mailbags alike, and `posting` gets a laptop's mail to three archives.
//! - `counter` is where an archive deals with its gateways. By `vouching`, others confirm that a gateway's card is not an old one.
//!
//! `recipient` is the gateway's side of that. It opens nothing: the node does, and acts on what it finds.
//! On every machine, `attachments` fetches and serves the files that orders deliver, each in a `spool`.

mod attachments;
mod bag_file;
mod counter;
mod docket;
mod drawer;
mod exchange;
mod heirs;
mod mail;
mod mailbag;
mod post_office;
mod posting;
mod recipient;
pub mod spool;
#[cfg(test)]
mod tests;
mod vouching;

pub use docket::{Docket, Outcome, Reason};
pub use mail::{
    Attachment, Delivery, Description, Mail, Order, OrderId, OwnSettings, Paper, Program, SealedDiagnosis,
    Stage, StationFacts, Storage, Transcript,
};
pub use mailbag::{Mailbag, Slot};
pub(crate) use post_office::PostOffice;
pub use post_office::{NoRoom, PostalState};
pub(crate) use recipient::{Recipient, Session};

/// The outcome of a job.
pub(crate) enum Finished {
    /// Which edition of the mailbag was to be written, and whether it was.
    Saved(u64, bool),
    Spool(attachments::Finished),
}
