//! What is signed and passed on. docs/FORMAT.md has the bytes of an order.

#![allow(missing_docs, reason = "a type's comment covers the fields that have none")]

use std::sync::Arc;

use blindmesh_seal::{Domain, GenerationId, MachineId, MeshId, OrderKey, Signature, Signer};
use bytes::Bytes;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use super::Docket;
use crate::limits::{ATTACHMENT_BYTES, MAIL_BYTES, SEALED_ORDER_BYTES};
use crate::statement::prefix;
use crate::wire::blob;

const MOST_WORD_BYTES: usize = 40;

/// A well-formed [`Paper`] with its signature. A clone shares it all.
#[derive(Clone, Debug)]
pub struct Mail(Arc<Parsed>);

#[derive(Debug)]
struct Parsed {
    bytes: Bytes,
    hash: u64,
    paper: Paper,
}

#[derive(Clone, Debug, Encode, Decode)]
#[rustfmt::skip]
pub enum Paper {
    #[n(0)] Description(#[n(0)] Box<Description>),
    #[n(1)] Order(#[n(0)] Order),
    #[n(2)] Transcript(#[n(0)] Transcript),
}

/// What a machine says of itself. Archives can read it, so it has no file's name, and nothing of what an order says.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Description {
    #[n(0)] pub machine: MachineId,
    /// It grows at each change.
    #[n(1)] pub serial: u64,
    #[n(2)] pub program: Program,
    /// Only a gateway has these.
    #[n(3)] pub station: Option<StationFacts>,
    #[n(4)] pub docket: Docket,
    /// What a gateway has delivered of each admin's, so that its next card lets no earlier file overwrite that.
    #[n(5)] pub deliveries: Option<Vec<(MachineId, Vec<Delivery>)>>,
    #[n(6)] pub diagnosis: Option<SealedDiagnosis>,
}

/// A gateway's answer to an order that is in force. Only that order's author can open it.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct SealedDiagnosis {
    #[n(0)] pub order: OrderId,
    #[cbor(n(1), with = "blob")] pub sealed: Bytes,
}

/// An order whose file has been put in the inbox.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Delivery {
    #[n(0)] pub precedence: u64,
    #[n(1)] pub serial: u64,
    /// Only the gateway can tell which name fits this. Without it, this stands for any earlier deliveries too.
    #[n(2)] pub tag: Option<u64>,
}

/// Such as `0.1.0` on `linux-aarch64`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode, Serialize, Deserialize)]
#[rustfmt::skip]
pub struct Program {
    #[n(0)] pub version: String,
    #[n(1)] pub platform: String,
    /// Tells builds of one version apart. Before 0.2.0 there was none.
    #[n(2)] pub build: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct StationFacts {
    #[n(0)] pub key: OrderKey,
    #[n(1)] pub settings: OwnSettings,
    #[n(2)] pub storage: Option<Storage>,
}

/// The settings that orders can change, as the gateway has them where no order does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct OwnSettings {
    #[n(0)] pub monthly_budget: Option<u64>,
    #[n(1)] pub sync_interval_ms: u64,
    /// How many patterns each priority has, the most urgent first.
    #[n(2)] pub patterns: [u32; 4],
    /// A gateway that watches no folder has neither of these.
    #[n(3)] pub watch_interval_ms: Option<u64>,
    #[n(4)] pub gather_for_ms: Option<u64>,
}

/// What a gateway's objects take of its card, and what is left there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, Serialize, Deserialize)]
#[rustfmt::skip]
pub struct Storage {
    #[n(0)] pub used_bytes: u64,
    #[n(1)] pub free_bytes: u64,
}

/// Names what one command ordered, of however many gateways. Each admin's serials grow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[rustfmt::skip]
pub struct OrderId {
    #[n(0)] pub author: MachineId,
    #[n(1)] pub serial: u64,
}

/// An order to one gateway.
#[derive(Clone, Debug, Encode, Decode)]
#[rustfmt::skip]
pub struct Order {
    #[n(0)] pub id: OrderId,
    #[n(1)] pub gateway: MachineId,
    #[n(2)] pub stage: Stage,
    /// The serial of its author's last open order to this gateway, which has to be taken first.
    #[n(3)] pub prev: Option<u64>,
    #[n(4)] pub attachment: Option<Attachment>,
}

/// Its author can replace an order by one of a later stage.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub enum Stage {
    /// The gateway's key is not known yet, so this only keeps the order's place.
    #[n(0)] Unsealed,
    #[n(1)] Sealed(#[cbor(n(0), with = "blob")] Bytes),
    #[n(2)] Cancelled,
}

/// An encrypted file, by the hash of its first piece and the size of its [spool](super::spool).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[rustfmt::skip]
pub struct Attachment {
    #[cbor(n(0), with = "minicbor::bytes")] pub hash: [u8; 32],
    #[n(1)] pub size: u64,
}

/// What an order says, sealed to a generation so that the analysts can list it. No gateway is sent it.
#[derive(Clone, Debug, Encode, Decode)]
#[rustfmt::skip]
pub struct Transcript {
    #[n(0)] pub id: OrderId,
    #[n(1)] pub generation: GenerationId,
    #[cbor(n(2), with = "blob")] pub sealed: Bytes,
    /// That of the order, so that a laptop can outdo it without opening this.
    #[n(3)] pub precedence: u64,
}

impl Mail {
    /// Signs a paper of which the signer is the author.
    pub fn sign(signer: &Signer, paper: Paper) -> Self {
        let mut bytes = minicbor::to_vec(&paper).expect("a Vec takes any write");
        bytes.extend(signer.sign(Domain::Mail, &bytes).as_bytes());
        Self::new(bytes.into(), paper)
    }

    /// Checks all but the signature.
    pub fn parse(bytes: Bytes) -> Option<Self> {
        let (signed, _) =
            bytes.split_last_chunk::<{ Signature::BYTES }>().filter(|_| bytes.len() <= MAIL_BYTES)?;
        let paper = minicbor::decode(signed).ok().filter(Paper::is_within_bounds)?;
        Some(Self::new(bytes, paper))
    }

    fn new(bytes: Bytes, paper: Paper) -> Self {
        let hash = prefix(blake3::hash(&bytes[..bytes.len() - Signature::BYTES]).as_bytes());
        Self(Arc::new(Parsed { bytes, hash, paper }))
    }

    pub fn is_signed(&self, mesh: MeshId) -> bool {
        let (signed, signature) = self.0.bytes.split_last_chunk().expect("it has been parsed");
        Signature::from_bytes(*signature).verify(mesh, self.author(), Domain::Mail, signed).is_ok()
    }

    pub fn author(&self) -> MachineId {
        match self.paper() {
            Paper::Description(description) => description.machine,
            Paper::Order(Order { id, .. }) | Paper::Transcript(Transcript { id, .. }) => id.author,
        }
    }

    /// The bytes to store or send, signature included.
    pub fn bytes(&self) -> &Bytes {
        &self.0.bytes
    }

    /// Stands for it where two mailbags are compared.
    pub fn hash(&self) -> u64 {
        self.0.hash
    }

    /// Stands for it on a radio.
    pub fn short_hash(&self) -> u32 {
        (self.0.hash >> 32) as u32
    }

    pub fn paper(&self) -> &Paper {
        &self.0.paper
    }

    pub fn description(&self) -> Option<&Description> {
        if let Paper::Description(description) = self.paper() { Some(description) } else { None }
    }

    pub fn order(&self) -> Option<&Order> {
        if let Paper::Order(order) = self.paper() { Some(order) } else { None }
    }

    /// Of two for one slot, the greater stands. A card that was put back has seen fewer orders end, so its description
    /// does not replace the one that can remind it.
    pub(super) fn rank(&self) -> (u64, u64, u64) {
        match self.paper() {
            Paper::Description(it) => (it.docket.ended_count(), it.serial, self.hash()),
            Paper::Order(Order { stage: Stage::Unsealed, .. }) | Paper::Transcript(_) => (0, 0, self.hash()),
            Paper::Order(Order { stage: Stage::Sealed(_), .. }) => (1, 0, self.hash()),
            Paper::Order(Order { stage: Stage::Cancelled, .. }) => (2, 0, self.hash()),
        }
    }

    /// Whether a gateway that describes itself as `current` has something to learn from this description of it.
    pub fn is_reminder_for(&self, current: &Self, is_admin: impl Fn(MachineId) -> bool) -> bool {
        let is_of_one_machine =
            self.description().zip(current.description()).is_some_and(|(a, b)| a.machine == b.machine);
        is_of_one_machine && (self.rank() > current.rank() || self.has_ends_unknown_to(current, is_admin))
    }

    /// Of two descriptions of one gateway.
    pub(super) fn has_ends_unknown_to(&self, other: &Self, is_admin: impl Fn(MachineId) -> bool) -> bool {
        let both = self.description().zip(other.description());
        both.is_some_and(|(this, other)| !other.docket.knows_all_ends_in(&this.docket, is_admin))
    }
}

impl Paper {
    fn is_within_bounds(&self) -> bool {
        match self {
            Self::Description(it) => {
                let Program { version, platform, build } = &it.program;
                [version, platform].into_iter().chain(build).all(|it| is_word(it))
                    && it.docket.is_within_bounds()
            }
            Self::Order(Order { stage: Stage::Sealed(sealed), .. }) if sealed.len() > SEALED_ORDER_BYTES => {
                false
            }
            Self::Order(order) => order.attachment.is_none_or(|it| (1..=ATTACHMENT_BYTES).contains(&it.size)),
            Self::Transcript(_) => true,
        }
    }
}

/// These go into terminals, pages and metrics, and a stolen machine chooses them.
fn is_word(text: &str) -> bool {
    text.len() <= MOST_WORD_BYTES
        && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._+-".contains(&byte))
}

impl Order {
    /// Whether this admin is to seal it, once the gateway's key is known.
    pub fn awaits_seal_by(&self, admin: MachineId) -> bool {
        self.stage == Stage::Unsealed && self.id.author == admin
    }
}

impl OrderId {
    /// What its seal to this gateway is bound to. So no other admin can sign the same seal as an order of its own.
    pub fn context_for(self, mesh: MeshId, gateway: MachineId) -> [u8; 32] {
        Domain::Order.digest(mesh, &[&self.to_bytes()[..], gateway.as_bytes()].concat())
    }

    /// What its transcript is bound to.
    pub fn transcript_context(self, mesh: MeshId) -> [u8; 32] {
        Domain::Order.digest(mesh, &self.to_bytes())
    }

    fn to_bytes(self) -> Vec<u8> {
        [&self.author.as_bytes()[..], &self.serial.to_le_bytes()].concat()
    }

    /// What an operator calls it: ten digits of a hash.
    pub fn label(self) -> String {
        hex::encode(&blake3::hash(&self.to_bytes()).as_bytes()[..5])
    }
}
