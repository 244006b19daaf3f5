//! The keys of a small mesh, all from one seed.

use blindmesh_seal::{
    Audience, Chain, Draft, Encryptor, GenerationId, Heads, Label, MachineKey, MeshId, Readers,
    SeededEntropy, Signer,
};
use blindmesh_unseal::{OpeningKey, RecoveryKey};

pub struct Mesh {
    pub id: MeshId,
    pub recovery: RecoveryKey,
    pub gateway: Signer,
    pub entropy: SeededEntropy,
}

pub struct Generation {
    pub id: GenerationId,
    pub key: OpeningKey,
}

impl Mesh {
    pub fn new() -> Self {
        let mut entropy = SeededEntropy::new([1; 32]);
        let recovery = RecoveryKey::generate(&mut entropy);
        let id = recovery.mesh_id();
        Self { id, recovery, gateway: Signer::new(MachineKey::generate(&mut entropy), id), entropy }
    }

    pub fn machine(&mut self) -> Signer {
        Signer::new(MachineKey::generate(&mut self.entropy), self.id)
    }

    pub fn generation(&mut self, number: u8) -> Generation {
        Generation {
            id: GenerationId::from_bytes([number; 32]),
            key: OpeningKey::generate(&mut self.entropy),
        }
    }

    pub fn chain(&mut self, generation: &Generation) -> Chain {
        self.chain_for(Readers::Generation(generation.id, generation.key.sealing_key()))
    }

    pub fn chain_for(&mut self, readers: Readers) -> Chain {
        let audience = Audience { heads: heads(), recovery: self.recovery.sealing_key(), readers };
        Chain::start(self.id, self.gateway.id(), &audience, &mut self.entropy)
    }

    /// Saves an object for each name, whose plaintext is that name. Returns their ciphertexts too.
    pub fn save(&mut self, chain: &mut Chain, names: &[&str]) -> (Draft, Vec<u8>) {
        let (capsule, first_link) = (chain.capsule().id(), chain.next_link());
        let mut draft = Draft::new(1000, capsule, first_link);
        let mut bodies = Vec::new();
        for name in names {
            let mut encryptor = Encryptor::new(self.id, self.gateway.id(), &mut self.entropy);
            encryptor.update(name.as_bytes(), &mut bodies);
            let sealed = encryptor.finish(&Label::new(*name, 7), &mut bodies).unwrap();
            draft.records.push(chain.wrap(&sealed.key, &sealed.item.id).1);
            draft.items.push(sealed.item);
        }
        (draft, bodies)
    }
}

pub fn heads() -> Heads {
    Heads::new([GenerationId::from_bytes([0xee; 32])])
}
