//! The messages that carry orders, descriptions and files.

#![allow(missing_docs, reason = "a message's comment covers its fields")]

use blindmesh_seal::Signature;
use bytes::Bytes;
use minicbor::{Decode, Encode};

use super::{blob, bounded};
use crate::Nonce;
use crate::limits::{ATTACHMENTS, COPIES, MAIL_PER_MESSAGE, MAILBAG_PARTS};
use crate::orders::Attachment;

/// What a [`Message::Post`](super::Message::Post) says.
#[derive(Clone, Debug, Encode, Decode)]
#[rustfmt::skip]
pub enum Post {
    /// Descriptions, orders and transcripts.
    #[n(0)] Mail(#[cbor(n(0), encode_with = "blob::list::encode", decode_with = "blob::list::at_most::<_, MAIL_PER_MESSAGE>")] Vec<Bytes>),

    // A gateway and its archive.

    /// Answers a visit that names a description which the sender lacks.
    #[n(2)] WantDescription,
    /// Follows all that the archive has to say to the description with this short hash.
    #[n(3)] Noted(#[n(0)] u32),
    /// Asks for other archives' vouchers for the description that the gateway last sent or named.
    #[n(15)] WantVouchers(#[n(0)] Nonce),
    #[n(16)] Vouchers(#[cbor(n(0), decode_with = "bounded::list::<_, _, COPIES>")] Vec<Voucher>),

    // That archive and the others.

    /// Asks for a voucher for this description.
    #[n(17)] Vouch(#[n(0)] Nonce, #[cbor(n(1), with = "blob")] Bytes),
    #[n(18)] Vouched(#[n(0)] Nonce, #[n(1)] Voucher),
    /// Another description by that gateway, from which it has something to learn.
    #[n(19)] Objection(#[n(0)] Nonce, #[cbor(n(1), with = "blob")] Bytes),

    // Archives and laptops.

    #[n(4)] WantBagDigest,
    #[n(5)] BagDigest(#[n(0)] u64),
    /// The digest of each part of the sender's mailbag.
    #[n(6)] CompareBags(#[cbor(n(0), decode_with = "bounded::list::<_, _, MAILBAG_PARTS>")] Vec<u64>),
    /// The parts that differ, and how much mail the sender has in each.
    #[n(7)] BagsDiffer(#[cbor(n(0), decode_with = "bounded::list::<_, _, MAILBAG_PARTS>")] Vec<(u8, u32)>),
    /// Asks for the mail in these parts, but for that with these hashes.
    #[n(8)] WantMail { #[cbor(n(0), decode_with = "bounded::list::<_, _, MAILBAG_PARTS>")] parts: Vec<u8>, #[n(1)] have: Vec<u64> },
    /// Follows that mail, with those of the hashes that the sender does not have.
    #[n(9)] MailSent(#[n(0)] Vec<u64>),
    /// A laptop asks whether all the mail that it has sent since it last asked is on the archive's disk.
    #[n(10)] WantKept(#[n(0)] u64),
    #[n(11)] Kept(#[n(0)] u64, #[n(1)] bool),

    // Files.

    /// The sender has these whole. Each is named by the start of its hash.
    #[n(12)] HasFiles(#[cbor(n(0), decode_with = "bounded::list::<_, _, ATTACHMENTS>")] Vec<u64>),
    #[n(13)] WantPieces { #[n(0)] file: Attachment, #[n(1)] offset: u64, #[n(2)] count: u32 },
    /// Answers that. It is empty if the sender cannot.
    #[n(14)] Pieces(#[cbor(n(0), with = "blob")] Bytes),
}

/// An archive's signature of a gateway's nonce and description: it knows of no order's end that the description lacks.
#[derive(Clone, Copy, Debug, Encode, Decode)]
#[rustfmt::skip]
pub struct Voucher {
    /// The first bytes of its key.
    #[n(0)] pub signer: u32,
    #[n(1)] pub signature: Signature,
}
