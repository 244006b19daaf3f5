//! The cases. Each that must be refused has exactly one thing wrong with it, and says what.

mod archive;
mod batches;
mod deltas;
mod first_version;
mod guests;
mod heads;
mod keys;
mod labels;
mod lives;
mod objects;
mod orders;
mod packing;
mod rosters;
mod rosters_2;
mod shares;

use blindmesh_seal::{
    Audience, Chain, Domain, GenerationId, Heads, MachineKey, MeshId, Readers, SeededEntropy, Signer,
};
use blindmesh_unseal::{OpeningKey, RecoveryKey};
use serde_json::Value;

pub use archive::write_archive;
pub use lives::write_lives;
pub use objects::three_chunks;

use crate::{Case, Judge, Verdict};

/// What makes each kind of case, in the order of [`crate::KINDS`].
pub const MAKERS: [fn() -> Cases; 24] = [
    keys::phrases,
    objects::objects,
    objects::labels,
    keys::capsules,
    batches::batches,
    batches::reads,
    keys::notes,
    rosters::rosters,
    rosters::lines,
    labels::labels,
    batches::batches_with_eras,
    packing::small_objects,
    packing::payloads,
    packing::reads,
    rosters_2::rosters,
    heads::batches,
    heads::heads,
    heads::accounts,
    orders::orders,
    deltas::labels,
    deltas::deltas,
    shares::shares,
    guests::handouts,
    guests::rosters,
];

const OTHER_MESH: MeshId = MeshId::from_bytes([0xaa; 32]);
const GENERATION: GenerationId = GenerationId::from_bytes([0x11; 32]);

/// Cases of one kind, each given as its changes to the same inputs.
pub struct Cases {
    base: Value,
    cases: Vec<(String, Option<&'static str>, Value)>,
}

impl Cases {
    fn new(base: Value) -> Self {
        Self { base, cases: Vec::new() }
    }

    fn accept(&mut self, name: &str, changes: Value) {
        self.add(name, None, changes);
    }

    fn refuse(&mut self, reason: &'static str, name: &str, changes: Value) {
        self.add(name, Some(reason), changes);
    }

    fn add(&mut self, name: &str, reason: Option<&'static str>, changes: Value) {
        let fields = [&self.base, &changes].into_iter().filter_map(Value::as_object).flat_map(Clone::clone);
        let mut given: serde_json::Map<_, _> = fields.collect();
        given.retain(|_, value| !value.is_null());
        self.cases.push((name.to_owned(), reason, given.into()));
    }

    /// Fills in what each accepted case gives.
    ///
    /// # Panics
    /// If the product does not accept or refuse a case as its maker said.
    pub fn into_cases(self, judge: Judge) -> Vec<Case> {
        let judged = |(name, reason, given): (String, Option<&str>, Value)| {
            let verdict = judge.verdict(&given);
            let refused = if let Verdict::Refused(reason) = &verdict { Some(reason.as_str()) } else { None };
            assert_eq!(refused, reason, "{name}");
            Case { name, verdict, given }
        };
        self.cases.into_iter().map(judged).collect()
    }
}

/// The keys that the cases share.
struct Mesh {
    id: MeshId,
    recovery: RecoveryKey,
    gateway: Signer,
    generation: OpeningKey,
    entropy: SeededEntropy,
}

impl Mesh {
    fn new() -> Self {
        let mut entropy = SeededEntropy::new([1; 32]);
        let recovery = RecoveryKey::generate(&mut entropy);
        let id = recovery.mesh_id();
        let gateway = Signer::new(MachineKey::generate(&mut entropy), id);
        Self { id, recovery, gateway, generation: OpeningKey::generate(&mut entropy), entropy }
    }

    fn machine(&mut self) -> Signer {
        Signer::new(MachineKey::generate(&mut self.entropy), self.id)
    }

    fn chain(&mut self) -> Chain {
        self.chain_for(Readers::Generation(GENERATION, self.generation.sealing_key()))
    }

    fn chain_for(&mut self, readers: Readers) -> Chain {
        let audience = Audience { heads: heads(), recovery: self.recovery.sealing_key(), readers };
        Chain::start(self.id, self.gateway.id(), &audience, &mut self.entropy)
    }
}

fn heads() -> Heads {
    Heads::new([GENERATION, GenerationId::from_bytes([0x22; 32])])
}

/// `bytes`, with `patch` written over them at `at`.
fn patched(bytes: &[u8], at: usize, patch: &[u8]) -> Vec<u8> {
    [&bytes[..at], patch, &bytes[at + patch.len()..]].concat()
}

fn flipped(bytes: &[u8], at: usize) -> Vec<u8> {
    patched(bytes, at, &[bytes[at] ^ 1])
}

fn lengthened(bytes: &[u8]) -> Vec<u8> {
    [bytes, &[0]].concat()
}

fn shortened(bytes: &[u8]) -> Vec<u8> {
    bytes[..bytes.len() - 1].to_vec()
}

/// Signed bytes with a good signature in place of their last 64, so that only their other fault is left.
fn resigned(signer: &Signer, domain: Domain, bytes: &[u8]) -> Vec<u8> {
    let signed = &bytes[..bytes.len() - 64];
    [signed, signer.sign(domain, signed).as_bytes()].concat()
}
