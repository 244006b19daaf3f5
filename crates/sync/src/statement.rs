//! What an archive signs: that it holds a batch, and that it is there now.
//!
//! Both name the signer's roster heads, so the archive that passes them on cannot hide a removal.

use blindmesh_roster::{Role, Roster};
use blindmesh_seal::{BatchId, BundledSignature, Domain, Heads, MachineId, MeshId, Signature, Signer};
use minicbor::{Decode, Encode};

use crate::rush::Signing;

/// Makes a challenge fresh.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(transparent)]
pub struct Nonce(#[cbor(n(0), with = "minicbor::bytes")] pub [u8; 16]);

/// An archive's word that it has a batch, its bodies and its capsules, verified and synced, and has read back the bases that it names.
///
/// Three of these cross the radio for every batch, so whatever the reader knows is left out.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Receipt {
    /// The first bytes of the signer's key. The signature settles any doubt.
    #[n(0)]
    pub signer: u32,
    /// The signature, over the batch's id, what is unread and the signer's heads.
    #[n(1)]
    pub signature: BundledSignature,
    /// The signer's heads, unless they are those that the sender last declared.
    #[n(2)]
    pub heads: Option<Heads>,
    /// A number that the signer draws afresh whenever it may have lost something: at a start, and at rot. It is not signed.
    #[n(3)]
    pub life: Option<u32>,
    /// The bases that the signer could not read, if there are any.
    #[n(4)]
    pub unread: Option<Unread>,
}

/// Some of the bases that a batch names. Each has the bit of its index, modulo 64, so a long list may blame a sound one too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Unread(#[n(0)] u64);

impl Unread {
    pub(crate) fn by_any(receipts: &[VerifiedReceipt]) -> Self {
        Self(receipts.iter().fold(0, |all, it| all | it.unread.0))
    }

    pub(crate) fn add(&mut self, index: usize) {
        self.0 |= 1 << (index % 64);
    }

    pub(crate) fn may_have(self, index: usize) -> bool {
        self.0 & 1 << (index % 64) != 0
    }

    pub(crate) fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// What a receipt signs. Heads have 32 bytes each, so the length shows whether this is there.
    fn signed_with(self, batch: BatchId, heads: &Heads) -> Vec<u8> {
        let own = self.0.to_le_bytes();
        with_heads(&[&batch.as_bytes()[..], if self.is_empty() { &[] } else { &own }].concat(), heads)
    }
}

/// A receipt whose signature has been checked, that we signed, or that is its sender's word.
#[derive(Clone, Debug)]
pub(crate) struct VerifiedReceipt {
    signer: MachineId,
    heads: Heads,
    signature: BundledSignature,
    unread: Unread,
    pub life: Option<u32>,
}

impl Receipt {
    /// Stands for the sender's own receipt, under the heads that it last declared. Its connection proves who says so.
    /// That convinces nobody else, so only a batch's producer is given it.
    pub(crate) fn senders_word() -> Self {
        Self {
            signer: 0,
            signature: Signature::from_bytes([0; Signature::BYTES]).into(),
            heads: None,
            life: None,
            unread: None,
        }
    }

    pub(crate) fn is_senders_word(&self) -> bool {
        self.signer == 0 && self.signature == Self::senders_word().signature
    }

    /// Takes the word of the machine at the other end of a connection, if this is that, and it is a current archive.
    pub(crate) fn as_word_of(
        &self,
        sender: MachineId,
        declared: &Heads,
        roster: &Roster,
    ) -> Option<VerifiedReceipt> {
        let is_archive = roster.member(sender).is_some_and(|it| it.role == Role::Archive);
        let word = || VerifiedReceipt {
            signer: sender,
            heads: declared.clone(),
            signature: self.signature.clone(),
            unread: self.unread.unwrap_or_default(),
            life: None,
        };
        (is_archive && self.is_senders_word()).then(word)
    }

    /// Finds the current archive that signed this. `declared` are the sender's heads.
    pub(crate) fn verify(self, batch: BatchId, declared: &Heads, roster: &Roster) -> Option<VerifiedReceipt> {
        roster.archives().find_map(|archive| self.verify_by(archive.id, roster.mesh(), batch, declared))
    }

    /// The same, if only one archive may have signed it.
    pub(crate) fn verify_by(
        &self,
        signer: MachineId,
        mesh: MeshId,
        batch: BatchId,
        declared: &Heads,
    ) -> Option<VerifiedReceipt> {
        let heads = self.heads.as_ref().unwrap_or(declared);
        let is_signed = self.is_by(signer, mesh, Domain::Receipt, || {
            self.unread.unwrap_or_default().signed_with(batch, heads)
        });
        is_signed.then(|| VerifiedReceipt {
            signer,
            heads: heads.clone(),
            signature: self.signature.clone(),
            unread: self.unread.unwrap_or_default(),
            life: self.life,
        })
    }

    fn new(signer: MachineId, signature: BundledSignature, heads: &Heads, declared: &Heads) -> Self {
        Self {
            signer: key_prefix(signer),
            signature,
            heads: (heads != declared).then(|| heads.clone()),
            life: None,
            unread: None,
        }
    }

    fn is_by(&self, signer: MachineId, mesh: MeshId, domain: Domain, signed: impl Fn() -> Vec<u8>) -> bool {
        key_prefix(signer) == self.signer && self.signature.verify(mesh, signer, domain, &signed()).is_ok()
    }
}

impl VerifiedReceipt {
    #[cfg(test)]
    pub fn sign(signer: &Signer, batch: BatchId, heads: &Heads) -> Self {
        Self::sign_but_for(Unread::default(), signer, batch, heads)
    }

    #[cfg(test)]
    pub fn sign_but_for(unread: Unread, signer: &Signer, batch: BatchId, heads: &Heads) -> Self {
        Self::sign_all(signer, Signing::Singly, &[(batch, unread)], heads).remove(0)
    }

    /// A receipt for each batch, in order.
    pub fn sign_all(
        signer: &Signer,
        signing: Signing,
        held: &[(BatchId, Unread)],
        heads: &Heads,
    ) -> Vec<Self> {
        let statements = Vec::from_iter(held.iter().map(|&(batch, unread)| unread.signed_with(batch, heads)));
        let receipt = |(&(_, unread), signature)| Self {
            signer: signer.id(),
            heads: heads.clone(),
            signature,
            unread,
            life: None,
        };
        held.iter().zip(signing.sign(signer, Domain::Receipt, &statements)).map(receipt).collect()
    }

    pub fn is_word(&self) -> bool {
        self.signature == Receipt::senders_word().signature
    }

    pub fn signer(&self) -> MachineId {
        self.signer
    }

    pub fn heads(&self) -> &Heads {
        &self.heads
    }

    /// The wire form, for a peer to whom we last declared these heads.
    pub fn to_wire(&self, declared: &Heads) -> Receipt {
        let unread = Some(self.unread).filter(|it| !it.is_empty());
        Receipt { unread, ..Receipt::new(self.signer, self.signature.clone(), &self.heads, declared) }
    }
}

/// An archive's answer to a challenge. With a `list`, it is a heartbeat that others can relay.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Answer {
    /// The challenge.
    #[n(0)]
    pub nonce: Nonce,
    /// Who answers.
    #[n(1)]
    pub signer: MachineId,
    /// Its roster heads.
    #[n(2)]
    pub heads: Heads,
    /// The signature, over all the rest.
    #[n(3)]
    pub signature: Signature,
    /// The hash of its have-list, if that was asked for.
    #[cbor(n(4), with = "minicbor::bytes")]
    pub list: Option<[u8; 32]>,
}

/// An [`Answer`] on its way to a publisher, without what the publisher knows. That leaves the fields of a receipt.
#[derive(Clone, Debug, Encode, Decode)]
#[cbor(transparent)]
pub struct BriefAnswer(Receipt);

impl BriefAnswer {
    /// Finds the archive, member or not, that gave this answer to `nonce`, and the heads that it signed.
    pub(crate) fn verify(
        self,
        nonce: Nonce,
        declared: &Heads,
        roster: &Roster,
    ) -> Option<(MachineId, Heads)> {
        let heads = self.0.heads.as_ref().unwrap_or(declared);
        let signed = || Answer::signed_bytes(nonce, heads, None);
        let mut archives = roster.machines().filter(|it| it.role == Role::Archive);
        let signer = archives.find(|it| self.0.is_by(it.id, roster.mesh(), Domain::Answer, signed))?;
        Some((signer.id, heads.clone()))
    }
}

impl Answer {
    /// The form for a publisher to whom we last declared these heads.
    pub fn in_brief(self, declared: &Heads) -> BriefAnswer {
        BriefAnswer(Receipt::new(self.signer, self.signature.into(), &self.heads, declared))
    }

    pub(crate) fn sign(signer: &Signer, nonce: Nonce, heads: &Heads, list: Option<[u8; 32]>) -> Self {
        let signature = signer.sign(Domain::Answer, &Self::signed_bytes(nonce, heads, list));
        Self { nonce, signer: signer.id(), heads: heads.clone(), signature, list }
    }

    pub(crate) fn is_signed(&self, mesh: MeshId) -> bool {
        let signed = Self::signed_bytes(self.nonce, &self.heads, self.list);
        self.signature.verify(mesh, self.signer, Domain::Answer, &signed).is_ok()
    }

    fn signed_bytes(nonce: Nonce, heads: &Heads, list: Option<[u8; 32]>) -> Vec<u8> {
        with_heads(&[&nonce.0[..], &list.unwrap_or_default()].concat(), heads)
    }
}

pub(crate) fn with_heads(subject: &[u8], heads: &Heads) -> Vec<u8> {
    let mut bytes = subject.to_vec();
    heads.iter().for_each(|head| bytes.extend(head.as_bytes()));
    bytes
}

/// Enough of an id to tell a few batches of one producer apart.
pub(crate) fn short(batch: BatchId) -> u32 {
    u32::from_le_bytes(*batch.as_bytes().first_chunk().expect("an id has 32 bytes"))
}

/// What stands for a key where radio bytes count. A signature settles any doubt.
pub(crate) fn key_prefix(id: MachineId) -> u32 {
    (prefix(id.as_bytes()) >> 32) as u32
}

/// The first eight bytes of an id, in the same order as the ids.
pub(crate) fn prefix(id: &[u8; 32]) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|i| id[i]))
}
