//! An admin's part in generations: minting them, granting them, and never losing one.
//!
//! A generation's secret is only ever stored inside envelopes. Those that this machine makes or is
//! handed are copied to `identity/`, because until it has synced they may be the only ones there are.

use std::collections::BTreeMap;

use blindmesh_roster::{Member, Record, Roster};
use blindmesh_seal::{GenerationId, MachineId, MeshId, Note, OsEntropy, Signer, Subject};
use blindmesh_unseal::OpeningKey;
use bytes::Bytes;
use parking_lot::Mutex;

use crate::threads::blocking;
use crate::{Fault, Folder, IdentityFile, Node, Result};

/// The secrets of some generations.
pub(super) type Secrets = BTreeMap<GenerationId, OpeningKey>;

/// Held while the file of envelopes is read and replaced.
static REWRITING: Mutex<()> = Mutex::new(());

impl Node {
    /// Adds a generation, and grants it to every analyst and the recovery key.
    pub(crate) async fn mint(&self) -> Result<GenerationId> {
        let node = self.clone();
        blocking(move || node.mint_on(node.roster_as_admin()?, &node.0.signer)).await
    }

    /// Enacts what was signed on `roster`, together with a new generation.
    pub(super) fn mint_on(&self, mut roster: Roster, signer: &Signer) -> Result<GenerationId> {
        let (generation, envelopes) = mint(&mut roster, signer)?;
        // The secret first: after a crash in between, gateways would seal to a key that nobody has.
        keep_envelopes(self.folder(), &roster, self.id(), &envelopes)?;
        // For the same reason they leave first. But a full disk must not hold up a removal.
        let posted = self.post(&envelopes);
        self.enact(&roster)?;
        posted?;
        Ok(generation.id())
    }

    /// Hands the store the envelopes in `identity/`, in case it is new or had not committed them.
    pub(crate) fn restore_envelopes(&self) -> Result<()> {
        let roster = self.roster();
        let mut envelopes = kept_envelopes(self.folder(), self.mesh())?;
        envelopes.retain(|envelope| roster.may_sign(envelope));
        // A full disk must not stop the node from opening, and the next start tries again.
        self.alerts().track_about(Fault::KeysStuck, "storing envelopes", self.post(&envelopes));
        Ok(())
    }

    /// Stores envelopes, and passes them on to the archives.
    pub(super) fn post(&self, envelopes: &[Note]) -> Result<()> {
        Ok(self.with_engine(|engine, now| engine.add_notes(now, envelopes))?)
    }

    /// Every generation that `key` has been granted, as `holder`.
    pub(super) fn secrets_of(&self, holder: MachineId, key: &OpeningKey) -> Result<Secrets> {
        let mut envelopes = self.with_holdings(|store| store.envelopes())?;
        envelopes.extend(kept_envelopes(self.folder(), self.mesh())?);
        Ok(open_envelopes(&self.roster(), &envelopes, holder, key))
    }
}

/// Adds a generation to `roster`. Returns its record, and an envelope for each analyst and the recovery key.
pub(super) fn mint(roster: &mut Roster, signer: &Signer) -> Result<(Record, Vec<Note>)> {
    let secret = OpeningKey::generate(&mut OsEntropy);
    let record = roster.mint(signer, secret.sealing_key())?;
    let recovery = (roster.recovery_id(), roster.recovery_key());
    let mut envelopes =
        vec![secret.seal_envelope(signer, roster.heads(), record.id(), recovery, &mut OsEntropy)];
    envelopes.extend(grant(roster, signer, &Secrets::from([(record.id(), secret)]), roster.analysts()));
    Ok((record, envelopes))
}

/// An envelope of each secret for each of the machines that is an analyst.
pub(super) fn grant<'a>(
    roster: &Roster,
    signer: &Signer,
    secrets: &Secrets,
    machines: impl Iterator<Item = &'a Member>,
) -> Vec<Note> {
    let mut envelopes = Vec::new();
    for recipient in machines.filter_map(|machine| Some((machine.id, machine.sealing_key.as_ref()?))) {
        for (&generation, secret) in secrets {
            envelopes.push(secret.seal_envelope(
                signer,
                roster.heads(),
                generation,
                recipient,
                &mut OsEntropy,
            ));
        }
    }
    envelopes
}

/// What opens, among the envelopes addressed to `holder`. Any of them may be garbage.
pub(super) fn open_envelopes(
    roster: &Roster,
    envelopes: &[Note],
    holder: MachineId,
    key: &OpeningKey,
) -> Secrets {
    let open = |envelope: &Note| {
        let expected = roster.generation_key(envelope.generation())?;
        Some((envelope.generation(), key.open_envelope(roster.mesh(), envelope, expected).ok()?))
    };
    envelopes.iter().filter(|envelope| is_for(envelope, holder)).filter_map(open).collect()
}

fn is_for(envelope: &Note, recipient: MachineId) -> bool {
    envelope.subject() == Subject::Envelope { recipient }
}

/// Adds to `identity/` those of the envelopes that are for `owner` or the recovery key.
pub(super) fn keep_envelopes(
    folder: &Folder,
    roster: &Roster,
    owner: MachineId,
    envelopes: &[Note],
) -> Result<()> {
    let _rewriting = REWRITING.lock();
    let mut kept = kept_envelopes(folder, roster.mesh())?;
    for envelope in envelopes {
        if (is_for(envelope, owner) || is_for(envelope, roster.recovery_id())) && !kept.contains(envelope) {
            kept.push(envelope.clone());
        }
    }
    let lines: Vec<_> = kept.iter().map(|envelope| hex::encode(envelope.bytes()) + "\n").collect();
    folder.write_identity(IdentityFile::Envelopes, lines.concat().as_bytes())
}

fn kept_envelopes(folder: &Folder, mesh: MeshId) -> Result<Vec<Note>> {
    Ok(parse_envelopes(mesh, &folder.read_identity(IdentityFile::Envelopes)?.unwrap_or_default()))
}

/// One envelope a line, so that damage costs that line and no more.
pub(crate) fn parse_envelopes(mesh: MeshId, file: &[u8]) -> Vec<Note> {
    let parse = |line: &[u8]| Note::verify(mesh, Bytes::from(hex::decode(line).ok()?)).ok();
    file.split(|&byte| byte == b'\n').filter_map(parse).collect()
}

impl Folder {
    /// An analyst's decryption key.
    pub fn opening_key(&self) -> Result<OpeningKey> {
        let bytes = self.read_identity(IdentityFile::OpeningKey)?.unwrap_or_default();
        let seed = <[u8; 32]>::try_from(&bytes[..]).map_err(|_| self.damaged(IdentityFile::OpeningKey))?;
        Ok(OpeningKey::from_seed(seed))
    }
}
