//! One signature for a *bundle* of statements.
//!
//! Their digests are the leaves of a tree of hashes, and the root is signed. Each statement then travels with that signature, and
//! with the *path* from its leaf to the root. A lone statement is its own root, so its signature is an ordinary one.

use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};

use crate::{Domain, Error, MachineId, MeshId, Signature, Signer};

/// How many hashes a path has at most. Each doubles a bundle, and adds 32 bytes to every statement in it.
const MAX_PATH: usize = 5;

type Digest = [u8; 32];

/// A signature of one statement, which may stand for others too.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BundledSignature {
    signature: Signature,
    /// The sibling of the leaf, then that of its parent, and so on.
    path: Box<[Digest]>,
}

impl From<Signature> for BundledSignature {
    fn from(signature: Signature) -> Self {
        Self { signature, path: Box::default() }
    }
}

impl BundledSignature {
    /// Checks that `author` signed `bytes`, for this purpose, in this mesh.
    pub fn verify(&self, mesh: MeshId, author: MachineId, domain: Domain, bytes: &[u8]) -> Result<(), Error> {
        let root =
            self.path.iter().fold(domain.digest(mesh, bytes), |node, &sibling| parent(mesh, node, sibling));
        self.signature.verify_digest(author, &root)
    }

    /// The signature, if it stands for just one statement.
    pub fn lone(&self) -> Option<Signature> {
        self.path.is_empty().then_some(self.signature)
    }

    /// How much longer it is than a lone one.
    pub fn path_bytes(&self) -> usize {
        self.path.as_flattened().len()
    }
}

impl Signer {
    /// Signs each statement for one purpose, in as few bundles as will hold them.
    pub fn sign_in_bundles(&self, domain: Domain, statements: &[Vec<u8>]) -> Vec<BundledSignature> {
        statements.chunks(1 << MAX_PATH).flat_map(|bundle| self.sign_bundle(domain, bundle)).collect()
    }

    fn sign_bundle(&self, domain: Domain, statements: &[Vec<u8>]) -> Vec<BundledSignature> {
        let mesh = self.mesh();
        let mut level = Vec::from_iter(statements.iter().map(|bytes| domain.digest(mesh, bytes)));
        let (mut paths, mut height) = (vec![Vec::new(); statements.len()], 0);
        while level.len() > 1 {
            for (leaf, path) in paths.iter_mut().enumerate() {
                path.extend(level.get((leaf >> height) ^ 1).copied());
            }
            // A node with no sibling moves up as it is.
            let (pairs, odd) = level.as_chunks();
            level = pairs.iter().map(|&[a, b]| parent(mesh, a, b)).chain(odd.iter().copied()).collect();
            height += 1;
        }
        let signature = self.sign_digest(&level[0]);
        paths.into_iter().map(|path| BundledSignature { signature, path: path.into() }).collect()
    }
}

/// The lesser child comes first, so a path need not say which side it is on. No statement has this domain, so no node is a leaf.
fn parent(mesh: MeshId, a: Digest, b: Digest) -> Digest {
    Domain::Bundle.digest(mesh, [a.min(b), a.max(b)].as_flattened())
}

impl<C> Encode<C> for BundledSignature {
    fn encode<W: encode::Write>(&self, e: &mut Encoder<W>, _: &mut C) -> Result<(), encode::Error<W::Error>> {
        e.bytes(&[self.signature.as_bytes(), self.path.as_flattened()].concat())?.ok()
    }
}

impl<C> Decode<'_, C> for BundledSignature {
    fn decode(d: &mut Decoder<'_>, _: &mut C) -> Result<Self, decode::Error> {
        let malformed = || decode::Error::message("a signature is 64 bytes, and a path of up to five hashes");
        let (signature, rest) = d.bytes()?.split_first_chunk().ok_or_else(malformed)?;
        match rest.as_chunks() {
            (path, []) if path.len() <= MAX_PATH => {
                Ok(Self { signature: Signature::from_bytes(*signature), path: path.into() })
            }
            _ => Err(malformed()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MachineKey;

    fn signer(seed: u8) -> Signer {
        Signer::new(MachineKey::from_seed([seed; 32]), MeshId::from_bytes([0; 32]))
    }

    fn statements(count: u8) -> Vec<Vec<u8>> {
        (0..count).map(|number| vec![number]).collect()
    }

    #[test]
    fn each_signature_of_a_bundle_holds_for_its_own_statement_and_for_nothing_else() {
        crate::remember_good_signatures();
        let (ours, other) = (signer(1), signer(2));
        let (mesh, id) = (ours.mesh(), ours.id());
        for count in [0, 1, 2, 3, 7, 32, 33, 70] {
            let signatures = ours.sign_in_bundles(Domain::Receipt, &statements(count));
            assert_eq!(signatures.len(), count.into());
            assert_eq!(
                signatures.chunk_by(|a, b| a.signature == b.signature).count(),
                count.div_ceil(32).into()
            );
            for (number, sent) in (0..).zip(signatures) {
                let it: BundledSignature = minicbor::decode(&minicbor::to_vec(sent).unwrap()).unwrap();
                assert!(it.verify(mesh, id, Domain::Receipt, &[number]).is_ok());
                assert!(it.verify(mesh, id, Domain::Receipt, &[number ^ 1]).is_err());
                assert!(it.verify(mesh, id, Domain::Pledge, &[number]).is_err());
                assert!(it.verify(mesh, other.id(), Domain::Receipt, &[number]).is_err());
                let without_path = it.signature.verify(mesh, id, Domain::Receipt, &[number]);
                assert_eq!(without_path.is_ok(), it.lone().is_some());
            }
        }
    }

    #[test]
    fn a_bundle_of_one_has_the_bytes_of_an_ordinary_signature() {
        let bundled = signer(1).sign_in_bundles(Domain::Pledge, &statements(1));
        let ordinary = signer(1).sign(Domain::Pledge, &[0]);
        assert_eq!(minicbor::to_vec(&bundled[0]).unwrap(), minicbor::to_vec(ordinary).unwrap());
    }

    #[test]
    fn a_path_that_is_too_long_or_is_not_whole_hashes_is_refused() {
        for (len, is_good) in [(63, false), (64, true), (65, false), (224, true), (256, false)] {
            let sent = minicbor::to_vec(minicbor::bytes::ByteVec::from(vec![0; len])).unwrap();
            assert_eq!(minicbor::decode::<BundledSignature>(&sent).is_ok(), is_good, "{len} bytes");
        }
    }
}
