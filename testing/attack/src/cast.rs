//! The machines, which are the same in every run.

use std::ops::Range;
use std::sync::LazyLock;

use blindmesh_roster::{Request, Role, Roster, Trust};
use blindmesh_seal::{Encryptor, Entropy, GenerationId, Label, MachineKey, Sealed, SeededEntropy, Signer};
use blindmesh_unseal::{OpeningKey, RecoveryKey};

/// A machine, by its place in the cast.
pub type Who = usize;

/// The analyst who founded the mesh.
pub const ADMIN: Who = 0;
/// The archives: one more than a batch needs.
pub const ARCHIVES: [Who; 4] = [1, 2, 3, 4];
/// A gateway.
pub const GATEWAY: Who = 5;
/// Another gateway.
pub const STOLEN_GATEWAY: Who = 6;
/// A key that was never admitted.
pub const STRANGER: Who = 7;
/// An analyst that a test may admit.
pub const COLLEAGUE: Who = 8;
/// Archives that a test may admit.
pub const SPARES: Range<Who> = 9..100;

/// Every key, and the roster that admits them.
pub struct Cast {
    /// The recovery key.
    pub recovery: RecoveryKey,
    /// Each machine's request to join.
    pub requests: Vec<Request>,
    /// Each machine's key.
    pub signers: Vec<Signer>,
    /// The roster that all begin with.
    pub roster: Roster,
}

/// The cast.
pub static CAST: LazyLock<Cast> = LazyLock::new(|| cast(&[], &[], &[]));

/// The same machines in another roster, where these archives have no address.
pub fn roster_with_dial_only(archives: &[Who]) -> Roster {
    cast(archives, &[], &[]).roster
}

/// The same machines in another roster, where these archives share a site.
pub fn roster_with_site(archives: &[Who]) -> Roster {
    cast(&[], archives, &[]).roster
}

/// Enough archives for a first list to give seats.
pub const SEATED: [Who; 6] =
    [ARCHIVES[0], ARCHIVES[1], ARCHIVES[2], ARCHIVES[3], SPARES.start, SPARES.start + 1];

/// The same machines in another roster, whose first list is [`SEATED`].
pub fn roster_with_seats() -> Roster {
    cast(&[], &[], &SEATED[ARCHIVES.len()..]).roster
}

fn cast(dial_only: &[Who], at_one_site: &[Who], spares: &[Who]) -> Cast {
    let mut entropy = SeededEntropy::new([1; 32]);
    let recovery = RecoveryKey::generate(&mut entropy);
    let (mut requests, mut signers) = (Vec::new(), Vec::new());
    // Their keys are drawn apart, so that the roster is the same however many there are.
    let mut for_spares = SeededEntropy::new([3; 32]);
    for who in ADMIN..SPARES.end {
        let entropy = if who <= STRANGER { &mut entropy } else { &mut for_spares };
        let role = match who {
            ADMIN | COLLEAGUE => Role::Analyst,
            GATEWAY..=STRANGER => Role::Gateway,
            _ => Role::Archive,
        };
        let (key, name) = (MachineKey::generate(entropy), format!("{role}-{who}"));
        let address = (role == Role::Archive && !dial_only.contains(&who)).then(|| format!("{name}:1"));
        let sealing_key = (role == Role::Analyst).then(|| OpeningKey::generate(entropy).sealing_key());
        let site = at_one_site.contains(&who).then_some("valley");
        requests.push(Request::new(&key, role, &name, address.as_deref(), site, sealing_key).unwrap());
        signers.push(Signer::new(key, recovery.mesh_id()));
    }
    let mut roster = Roster::found(&recovery.signer(), recovery.sealing_key(), &requests[ADMIN]).unwrap();
    let admitted = (ADMIN + 1..STRANGER).chain(spares.iter().copied()).map(|who| requests[who].clone());
    roster.admit(&signers[ADMIN], &Vec::from_iter(admitted), false).unwrap();
    roster.mint(&signers[ADMIN], OpeningKey::generate(&mut entropy).sealing_key()).unwrap();
    Cast { recovery, requests, signers, roster }
}

/// An object of about this size, and its ciphertext.
pub(crate) fn encrypt(who: Who, size: usize, entropy: &mut dyn Entropy) -> (Sealed, Vec<u8>) {
    encrypt_as(&CAST.signers[who], size, entropy)
}

/// The same for a producer of any mesh.
pub(crate) fn encrypt_as(producer: &Signer, size: usize, entropy: &mut dyn Entropy) -> (Sealed, Vec<u8>) {
    let mut encryptor = Encryptor::new(producer.mesh(), producer.id(), entropy);
    let mut ciphertext = Vec::new();
    encryptor.update(&vec![0; size], &mut ciphertext);
    (encryptor.finish(&Label::new("level.csv", 0), &mut ciphertext).unwrap(), ciphertext)
}

/// For a removal that trusts none of a machine's batches.
pub fn distrust(who: Who) -> Trust {
    Trust { machine: CAST.signers[who].id(), tips: [].into() }
}

/// The roster once [`COLLEAGUE`] has come and gone, which calls for a rewrap, and the generation that was then minted.
pub fn roster_after_a_laptops_removal() -> (Roster, GenerationId) {
    let (mut roster, admin) = (CAST.roster.clone(), &CAST.signers[ADMIN]);
    roster.admit(admin, &CAST.requests[COLLEAGUE..=COLLEAGUE], false).unwrap();
    roster.remove(admin, vec![distrust(COLLEAGUE)]).unwrap();
    let key = OpeningKey::generate(&mut SeededEntropy::new([9; 32])).sealing_key();
    let generation = roster.mint(admin, key).unwrap().id();
    (roster, generation)
}
