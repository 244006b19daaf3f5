//! Filling a folder's `identity/`: founding a mesh, asking to join one, and joining it.
//!
//! The profile is written last at each step, so a crash leaves a step that can simply be run again.

use std::collections::BTreeSet;
use std::time::Duration;

use blindmesh_roster::{Offer, Request, Role, Roster, Ticket};
use blindmesh_seal::{MachineId, MachineKey, MeshId, OsEntropy};
use blindmesh_sync::limits::COPIES;
use blindmesh_unseal::{OpeningKey, RecoveryKey};
use zeroize::Zeroizing;

use super::admit::parse_requests;
use super::{AdminError, authority};
use crate::{Error, Folder, IdentityFile, Profile, Result};

/// A new mesh.
pub struct Founded {
    /// Its id.
    pub mesh: MeshId,
    /// Its first admin: this machine.
    pub id: MachineId,
    /// Its recovery key, which is stored nowhere.
    pub recovery_phrase: Zeroizing<String>,
    /// The names of the archives that it was founded with.
    pub archives: Vec<String>,
    /// What each of those passes to [`join`].
    pub ticket: String,
}

/// A machine's place in the mesh that it has joined.
#[derive(Debug)]
pub struct Joined {
    /// The mesh.
    pub mesh: MeshId,
    /// Its key.
    pub id: MachineId,
    /// Its name there.
    pub name: String,
}

/// Founds a mesh, with this machine as its first admin analyst.
pub fn init(folder: &Folder, name: &str) -> Result<Founded> {
    found(folder, name, &[])
}

/// The same, with the archives of these requests, one a line. No other first list can then be made for that mesh.
pub fn init_with_archives(folder: &Folder, name: &str, requests: &str) -> Result<Founded> {
    let archives = parse_requests(requests, Role::Archive)?;
    match BTreeSet::from_iter(archives.iter().map(Request::id)).len() {
        count @ ..COPIES => Err(AdminError::TooFewFirstArchives(count).into()),
        _ => found(folder, name, &archives),
    }
}

fn found(folder: &Folder, name: &str, archives: &[Request]) -> Result<Founded> {
    let _lock = folder.lock(Duration::ZERO)?;
    let request = first_request(folder, name)?;
    let recovery = RecoveryKey::generate(&mut OsEntropy);
    let mut roster = Roster::found_with(&recovery.signer(), recovery.sealing_key(), &request, archives)?;
    let (_, envelopes) = authority::mint(&mut roster, &recovery.signer())?;
    let ticket = Ticket { roster: roster.clone(), envelopes: Vec::new() }.to_string();
    let Joined { mesh, .. } = settle(folder, Ticket { roster, envelopes })?;
    let archives = archives.iter().map(|request| request.name().to_owned()).collect();
    Ok(Founded { mesh, id: request.id(), recovery_phrase: recovery.phrase(), archives, ticket })
}

/// Makes this machine's keys, and its request to join. Asking again keeps the keys, so a lost line
/// can be printed again, and an archive that has moved can be admitted at its new address.
pub fn request(
    folder: &Folder,
    role: Role,
    name: &str,
    address: Option<&str>,
    site: Option<&str>,
) -> Result<Request> {
    request_offering(folder, role, name, address, site, Offer::default())
}

/// The same, for an archive that makes an offer. Asking again with another one changes it, once that is admitted.
pub fn request_offering(
    folder: &Folder,
    role: Role,
    name: &str,
    address: Option<&str>,
    site: Option<&str>,
    offer: Offer,
) -> Result<Request> {
    let _lock = folder.lock(Duration::ZERO)?;
    let (address, site) = (address.map(str::to_owned), site.map(str::to_owned));
    make_request(folder, Profile { name: name.to_owned(), role, address, site, offer, mesh: None })
}

/// Joins the mesh that has admitted this machine. A later ticket of the same mesh adds to its roster.
pub fn join(folder: &Folder, ticket: &str) -> Result<Joined> {
    // Read before the lock, which would make a folder that was only mistyped.
    folder.profile()?;
    let ticket = ticket.parse()?;
    let _lock = folder.lock(Duration::ZERO)?;
    settle(folder, ticket)
}

/// The request of an analyst that belongs to no mesh yet.
pub(super) fn first_request(folder: &Folder, name: &str) -> Result<Request> {
    if let Some(joined) = existing_profile(folder)?.filter(|profile| profile.mesh.is_some()) {
        return Err(has_identity(folder, joined));
    }
    make_request(
        folder,
        Profile {
            name: name.to_owned(),
            role: Role::Analyst,
            address: None,
            site: None,
            offer: Offer::default(),
            mesh: None,
        },
    )
}

fn make_request(folder: &Folder, mut profile: Profile) -> Result<Request> {
    folder.check_version()?;
    folder.check_keys_against_spares()?;
    let is_laptop = profile.role.reads();
    let (key, opening_key) = match existing_profile(folder)? {
        None => keys_without_profile(folder, is_laptop)?,
        Some(old) if old.role != profile.role || old.mesh.is_some() && old.name != profile.name => {
            return Err(has_identity(folder, old));
        }
        Some(old) => {
            profile.mesh = old.mesh;
            (folder.machine_key()?, is_laptop.then(|| folder.opening_key()).transpose()?)
        }
    };
    let request = sign_request(&profile, &key, opening_key.as_ref())?;
    folder.save_machine_key(&key)?;
    if let Some(opening_key) = opening_key {
        folder.write_identity(IdentityFile::OpeningKey, &opening_key.to_seed()[..])?;
    }
    folder.save_profile(&profile)?;
    Ok(request)
}

/// Makes only those that are not there. The profile may have been lost, and what was saved under the keys needs them.
fn keys_without_profile(folder: &Folder, is_laptop: bool) -> Result<(MachineKey, Option<OpeningKey>)> {
    let has = |file| folder.read_identity(file).map(|bytes| bytes.is_some());
    let key = if has(IdentityFile::MachineKey)? {
        folder.machine_key()?
    } else {
        MachineKey::generate(&mut OsEntropy)
    };
    if is_laptop && has(IdentityFile::OpeningKey)? {
        return Ok((key, Some(folder.opening_key()?)));
    }
    Ok((key, is_laptop.then(|| OpeningKey::generate(&mut OsEntropy))))
}

pub(super) fn sign_request(
    profile: &Profile,
    key: &MachineKey,
    opening_key: Option<&OpeningKey>,
) -> Result<Request> {
    let (address, site) = (profile.address.as_deref(), profile.site.as_deref());
    Ok(Request::new(
        key,
        profile.role,
        &profile.name,
        address,
        site,
        opening_key.map(OpeningKey::sealing_key),
    )?
    .offering(key, profile.offer)?)
}

/// Stores what the ticket has for this machine. The caller holds the folder's lock.
pub(super) fn settle(folder: &Folder, Ticket { mut roster, envelopes }: Ticket) -> Result<Joined> {
    let (profile, id, mesh) = (folder.profile()?, folder.machine_key()?.id(), roster.mesh());
    if profile.mesh.is_some_and(|joined| joined != mesh) {
        return Err(AdminError::OtherMesh.into());
    }
    let member = roster.member(id).filter(|member| member.role == profile.role);
    let name = member.ok_or_else(|| AdminError::NotInTicket(profile.name.clone()))?.name.to_string();

    // An old ticket must not make the machine forget a removal.
    if let Some(known) = folder.spare_roster(mesh) {
        roster.absorb(&known)?;
    }
    if profile.role == Role::Analyst {
        authority::keep_envelopes(folder, &roster, id, &envelopes)?;
    }
    folder.write_identity(IdentityFile::Roster, &roster.to_bytes())?;
    folder.save_profile(&Profile { mesh: Some(mesh), ..profile })?;
    Ok(Joined { mesh, id, name })
}

fn existing_profile(folder: &Folder) -> Result<Option<Profile>> {
    match folder.profile() {
        Err(Error::NoIdentity(_)) => Ok(None),
        profile => profile.map(Some),
    }
}

fn has_identity(folder: &Folder, Profile { role, name, .. }: Profile) -> Error {
    AdminError::HasIdentity { path: folder.path().to_owned(), role, name }.into()
}
