//! What an admin's key does: it enacts records, and mints and grants generations without ever losing one.
//!
//! A generation's secret is only ever stored inside envelopes. Those that this machine makes or is
//! handed are copied to `identity/`, because until it has synced they may be the only ones there are.

use std::collections::BTreeMap;
use std::sync::Arc;

use blindmesh_reader::envelope_for;
use blindmesh_roster::{Record, Roster};
use blindmesh_seal::{GenerationId, MachineId, MeshId, Note, OsEntropy, Signer, Subject};
use blindmesh_unseal::OpeningKey;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::runtime::Handle;

use super::AdminError;
use crate::context::Context;
use crate::driver::Driver;
use crate::threads::blocking;
use crate::{Fault, Folder, IdentityFile, Result};

/// The secrets of some generations.
pub(super) type Secrets = BTreeMap<GenerationId, OpeningKey>;

/// One honest generation in this many has an id so low that as many draws find none lower.
const MAX_DRAWS: usize = 4096;

/// Held while the file of envelopes is read and replaced.
static REWRITING: Mutex<()> = Mutex::new(());

#[derive(Clone)]
pub(crate) struct Authority {
    driver: Arc<Driver>,
    cx: Arc<Context>,
}

impl Authority {
    pub fn new(driver: Arc<Driver>) -> Self {
        Self { cx: driver.cx().clone(), driver }
    }

    /// A copy of the roster to sign on, if this machine has the right.
    pub(super) fn roster(&self) -> Result<Roster> {
        self.check_is_admin()?;
        Ok(self.roster_to_hand_out())
    }

    pub(super) fn check_is_admin(&self) -> Result<(), AdminError> {
        let is_admin = self.driver.roster().is_admin(self.cx.signer.id());
        if is_admin { Ok(()) } else { Err(AdminError::NotAdmin(self.cx.name.clone())) }
    }

    /// A record that named a generation which is held back would take it to every gateway that got the record.
    pub(super) fn roster_to_hand_out(&self) -> Roster {
        self.driver.with_engine(|engine, _| engine.roster_to_hand_out())
    }

    /// Takes all that this machine has signed on a copy of its roster, and tells its peers. It blocks until
    /// that is durable.
    pub(super) fn enact(&self, signed: &Roster) -> Result<()> {
        self.driver.with_engine(|engine, now| engine.add_roster(now, signed))?;
        Handle::current().block_on(self.driver.roster_is_stored())
    }

    /// Adds a generation, and grants it to every analyst and the recovery key. A failure is an alert.
    pub async fn mint(self) {
        let cx = self.cx.clone();
        let minted = blocking(move || self.mint_on(&self.roster()?, &self.cx.signer)).await;
        if let Some(generation) = cx.alerts.track_about(Fault::KeysStuck, "minting", minted) {
            tracing::info!(%generation, "minted a generation, since none was usable");
        }
    }

    /// The same, in place of a current generation that no laptop has.
    pub async fn supersede(self) {
        let cx = self.cx.clone();
        let minted = blocking(move || self.supersede_current(&self.cx.signer)).await;
        if let Some(Some(generation)) = cx.alerts.track_about(Fault::KeysStuck, "minting", minted) {
            tracing::info!(%generation, "minted a generation, since no laptop had the current one");
        }
    }

    /// Enacts what was signed on `roster`, together with a new generation.
    pub(super) fn mint_on(&self, signed: &Roster, signer: &Signer) -> Result<GenerationId> {
        // A plan's roster may be hours old, and the generation must be closed to whoever has been removed since.
        let mut roster = Roster::clone(&self.driver.roster());
        roster.absorb(signed)?;
        let minted = mint(&mut roster, signer)?;
        self.enact_generation(&roster, minted)
    }

    /// Mints a generation that gateways seal to in place of the current one, which stays usable. `None` if none was found.
    ///
    /// The lowest id is current, so it draws until it has a lower one. Only a thief's is likely to be too low for that.
    pub(super) fn supersede_current(&self, signer: &Signer) -> Result<Option<GenerationId>> {
        let before = self.driver.roster();
        for _ in 0..MAX_DRAWS {
            let (mut roster, secret) = (Roster::clone(&before), OpeningKey::generate(&mut OsEntropy));
            let record = roster.mint(signer, secret.sealing_key())?;
            if before.current_generation().is_none_or(|current| record.id() < current) {
                let envelopes = envelopes_of(&roster, signer, (record.id(), secret));
                return self.enact_generation(&roster, (record, envelopes)).map(Some);
            }
        }
        Ok(None)
    }

    fn enact_generation(
        &self,
        roster: &Roster,
        (generation, envelopes): (Record, Vec<Note>),
    ) -> Result<GenerationId> {
        // The secret first: after a crash in between, gateways would seal to a key that nobody has.
        // Those of the other analysts too, since after a restart the record leaves before any could be granted.
        keep_all(&self.cx.folder, roster.mesh(), envelopes.iter())?;
        // For the same reason they leave first.
        self.post_kept(&envelopes);
        self.enact(roster)?;
        Ok(generation.id())
    }

    /// Grants every generation that this machine holds to each of these that is an analyst now.
    pub(super) fn grant_all(&self, machines: impl Iterator<Item = MachineId>) -> Result<Vec<Note>> {
        let secrets = self.own_secrets()?;
        let envelopes = grant(&self.driver.roster(), &self.cx.signer, &secrets, machines);
        self.post(&envelopes)?;
        Ok(envelopes)
    }

    /// Says whether `identity/envelopes` was intact, and makes it again from the store's if not.
    pub fn scrub_envelopes(&self) -> bool {
        let (folder, mesh) = (&self.cx.folder, self.cx.signer.mesh());
        let is_intact = folder.read_identity(IdentityFile::Envelopes).is_ok_and(|file| {
            let file = file.unwrap_or_default();
            let lines = file.split(|&byte| byte == b'\n').filter(|line| !line.is_empty());
            lines.count() == parse_envelopes(mesh, &file).len()
        });
        if is_intact {
            self.cx.alerts.clear_about(Fault::DiskErrors, "mending envelopes");
        } else {
            self.keep_stored_envelopes_as("mending envelopes");
        }
        is_intact
    }

    fn keep_stored_envelopes(&self) {
        self.keep_stored_envelopes_as("keeping envelopes");
    }

    /// A failure is an alert about this `subject`.
    fn keep_stored_envelopes_as(&self, subject: &'static str) {
        let stored = self.driver.with_engine(|engine, _| engine.holdings().envelopes()).unwrap_or_default();
        let kept = keep_envelopes(&self.cx.folder, &self.driver.roster(), self.cx.signer.id(), &stored);
        self.cx.alerts.track_about(Fault::DiskErrors, subject, kept);
    }

    /// Hands the store the envelopes in `identity/`, in case it is new or had not committed them.
    pub fn restore_envelopes(&self) {
        let roster = self.driver.roster();
        let (lines, is_whole) = self.cx.folder.salvage_identity(IdentityFile::Envelopes);
        if !is_whole {
            tracing::warn!("identity/envelopes cannot all be read, so it is made again from the store's");
            self.keep_stored_envelopes();
        }
        let mut envelopes = parse_envelopes(self.cx.signer.mesh(), &lines);
        envelopes.retain(|envelope| roster.may_sign(envelope));
        let stay = [self.cx.signer.id(), roster.recovery_id()];
        let stay = Vec::from_iter(roster.analysts().map(|analyst| analyst.id).chain(stay));
        envelopes.retain(|envelope| stay.iter().any(|&recipient| is_for(envelope, recipient)));
        self.post_kept(&envelopes);
    }

    /// Posts envelopes that are safe in `identity/`. A full store must hold up neither a removal nor a start: the engine
    /// sends them all the same, stores them when it can, and has an alert until then.
    fn post_kept(&self, envelopes: &[Note]) {
        if let Err(error) = self.post(envelopes) {
            tracing::debug!(%error, "envelopes wait for the store");
        }
    }

    /// Stores envelopes, and passes them on to the archives.
    pub(super) fn post(&self, envelopes: &[Note]) -> Result<()> {
        Ok(self.driver.with_engine(|engine, now| engine.add_notes(now, envelopes))?)
    }

    pub(super) fn own_secrets(&self) -> Result<Secrets> {
        self.secrets_of(self.cx.signer.id(), &self.cx.folder.opening_key()?)
    }

    /// Every generation that `key` has been granted, as `holder`.
    pub(super) fn secrets_of(&self, holder: MachineId, key: &OpeningKey) -> Result<Secrets> {
        let mut envelopes = self.driver.with_engine(|engine, _| engine.holdings().envelopes())?;
        envelopes.extend(kept_envelopes(&self.cx.folder, self.cx.signer.mesh()));
        Ok(open_envelopes(&self.driver.roster(), &envelopes, holder, key))
    }
}

/// Adds a generation to `roster`. Returns its record, and an envelope for each analyst and the recovery key.
pub(super) fn mint(roster: &mut Roster, signer: &Signer) -> Result<(Record, Vec<Note>)> {
    let secret = OpeningKey::generate(&mut OsEntropy);
    let record = roster.mint(signer, secret.sealing_key())?;
    let envelopes = envelopes_of(roster, signer, (record.id(), secret));
    Ok((record, envelopes))
}

fn envelopes_of(roster: &Roster, signer: &Signer, generation: (GenerationId, OpeningKey)) -> Vec<Note> {
    let recipients = [roster.recovery_id()].into_iter().chain(roster.analysts().map(|analyst| analyst.id));
    grant(roster, signer, &Secrets::from([generation]), recipients)
}

/// An envelope of each secret for each of the recipients that may have it.
pub(super) fn grant(
    roster: &Roster,
    signer: &Signer,
    secrets: &Secrets,
    recipients: impl Iterator<Item = MachineId>,
) -> Vec<Note> {
    let all_for =
        |to| secrets.iter().filter_map(move |(&id, key)| envelope_for(to, (id, key), roster, signer));
    recipients.flat_map(all_for).collect()
}

/// What opens, among the envelopes addressed to `holder`. Any of them may be garbage.
fn open_envelopes(roster: &Roster, envelopes: &[Note], holder: MachineId, key: &OpeningKey) -> Secrets {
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
    let is_wanted = |envelope: &&Note| is_for(envelope, owner) || is_for(envelope, roster.recovery_id());
    keep_all(folder, roster.mesh(), envelopes.iter().filter(is_wanted))
}

fn keep_all<'a>(folder: &Folder, mesh: MeshId, envelopes: impl Iterator<Item = &'a Note>) -> Result<()> {
    let _rewriting = REWRITING.lock();
    let (lines, is_whole) = folder.salvage_identity(IdentityFile::Envelopes);
    if !is_whole {
        folder.set_identity_aside(IdentityFile::Envelopes)?;
    }
    let mut kept = parse_envelopes(mesh, &lines);
    kept.sort_by_key(Note::id);
    kept.dedup();
    for envelope in envelopes {
        if !kept.contains(envelope) {
            kept.push(envelope.clone());
        }
    }
    let lines: Vec<_> = kept.iter().map(|envelope| hex::encode(envelope.bytes()) + "\n").collect();
    folder.write_identity(IdentityFile::Envelopes, lines.concat().as_bytes())
}

fn kept_envelopes(folder: &Folder, mesh: MeshId) -> Vec<Note> {
    parse_envelopes(mesh, &folder.salvage_identity(IdentityFile::Envelopes).0)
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

    /// The same, if it is the one with which this machine was admitted. Any seed makes some key.
    pub(crate) fn admitted_opening_key(&self, roster: &Roster, me: MachineId) -> Result<OpeningKey> {
        let key = self.opening_key()?;
        let is_admitted = roster.was_admitted_with(me, &key.sealing_key());
        is_admitted.then_some(key).ok_or_else(|| self.damaged(IdentityFile::OpeningKey))
    }
}
