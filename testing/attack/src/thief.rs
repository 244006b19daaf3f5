//! Signing, with a stolen key, what its owner never would.

use blindmesh_roster::Roster;
use blindmesh_seal::{Batch, BatchId, Capsule, Chain, Draft, SeededEntropy, Signer};
use blindmesh_sync::limits::DATA_FRAME_BYTES;
use blindmesh_sync::wire::{self, Contents, Keyed, Lane, Message};

use crate::{CAST, Who, encrypt_as};

/// Someone with a producer's key.
pub struct Thief {
    stolen: Signer,
    chain: Chain,
    entropy: SeededEntropy,
}

/// A batch with a good signature, and all that goes with it.
pub struct Forged {
    /// The batch.
    pub batch: Batch,
    /// Its capsule.
    pub capsule: Capsule,
    /// Its one object's ciphertext.
    pub body: Vec<u8>,
}

impl Thief {
    /// Steals the key of one of the cast.
    pub fn of(stolen: Who) -> Self {
        Self::with_key(CAST.signers[stolen].clone(), &CAST.roster)
    }

    /// Steals a key of any mesh.
    pub fn with_key(stolen: Signer, roster: &Roster) -> Self {
        let mut entropy = SeededEntropy::new([3; 32]);
        let chain = Chain::start(roster.mesh(), stolen.id(), &roster.audience(), &mut entropy);
        Self { stolen, chain, entropy }
    }

    /// A batch of one new object, at any position and after any other.
    pub fn forge(&mut self, first: u64, prev: Option<BatchId>, size: usize) -> Forged {
        let (sealed, body) = encrypt_as(&self.stolen, size, &mut self.entropy);
        let (capsule, record) =
            (self.chain.capsule().clone(), blindmesh_seal::AccessRecord::from_bytes([0; _]));
        let (items, records) = (vec![sealed.item], vec![record]);
        let draft = Draft { items, records, ..Draft::new(first, capsule.id(), 0) };
        Forged { batch: draft.sign(&self.stolen, prev, None), capsule, body }
    }
}

impl Forged {
    /// Its twin: the same object at the same position, signed again after another batch.
    pub fn after(&self, prev: BatchId) -> Self {
        let (batch, signer) = (&self.batch, CAST.signers.iter().find(|it| it.id() == self.batch.producer()));
        let (items, records) = batch.entries().map(|(item, record)| (item.to_owned(), record)).unzip();
        let draft = Draft { items, records, ..Draft::new(batch.first(), batch.capsule(), 0) };
        let batch = draft.sign(signer.expect("its producer is in the cast"), Some(prev), None);
        Self { batch, capsule: self.capsule.clone(), body: self.body.clone() }
    }

    /// The message that opens its parcel.
    pub fn offer(&self, lane: Lane) -> Message {
        let (size, id) = (self.batch.body_bytes(), blindmesh_seal::ObjectId::of(&self.body));
        let contents = if self.batch.is_large() {
            Contents::Large { id, size }
        } else {
            Contents::Small { first: self.batch.first(), size }
        };
        Message::Offer { lane, contents, offset: 0, producer: None, priority: Default::default() }
    }

    /// The frames of its whole parcel.
    pub fn parcel(&self, lane: Lane) -> Vec<u8> {
        let mut out = Vec::new();
        wire::put_message(&mut out, &self.offer(lane));
        self.body.chunks(DATA_FRAME_BYTES).for_each(|chunk| wire::put_data(&mut out, lane, chunk));
        let keyed = Keyed::from(self.capsule.to_bytes());
        wire::put_message(&mut out, &Message::Capsule(keyed));
        wire::put_batch(&mut out, lane, self.batch.bytes());
        out
    }
}
