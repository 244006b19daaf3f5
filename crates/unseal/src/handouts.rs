//! Making and opening what a guest is handed.

use blindmesh_seal::{Capsule, Entropy, Gift, Handout, MachineId, MeshId, SealingKey, Signer};
use zeroize::Zeroizing;

use crate::{Error, OpeningKey, Seed};

impl Seed {
    /// Seals it to a guest.
    pub fn hand_to(
        &self,
        guest: (MachineId, &SealingKey),
        signer: &Signer,
        entropy: &mut dyn Entropy,
    ) -> Handout {
        Handout::seal(signer, guest, self.producer(), (Gift::Seed(self.capsule()), self.as_bytes()), entropy)
            .expect("a handout is written as it is read")
    }
}

impl OpeningKey {
    /// Gets a capsule's seed out of a handout, with the guest's own key.
    pub fn open_handed_seed(
        &self,
        mesh: MeshId,
        handout: &Handout,
        capsule: &Capsule,
    ) -> Result<Seed, Error> {
        if handout.header().gift != Gift::Seed(capsule.id()) {
            return Err(Error::WrongSubject);
        }
        Seed::checked(capsule, &self.open(handout.sealed(), &handout.context(mesh))?)
    }

    /// Whatever a handout holds. Only its author's signature vouches for that.
    pub fn open_handout(&self, mesh: MeshId, handout: &Handout) -> Result<Zeroizing<Vec<u8>>, Error> {
        handout.verify(mesh)?;
        self.open_bytes(handout.sealed(), &handout.context(mesh)).map(Zeroizing::new).ok_or(Error::BadSeal)
    }
}
