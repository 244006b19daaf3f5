//! A machine's one-line request to be admitted. It holds no secret.

use std::fmt;
use std::str::FromStr;

use blindmesh_seal::{Domain, MachineId, MachineKey, MeshId, SealingKey, Signer};

use crate::limits::{MAX_ADDRESS_BYTES, MAX_NAME_BYTES, MAX_REQUEST_BYTES};
use crate::record::{decode, encode};
use crate::{Error, Offer, Profile, Role, armor};

const PREFIX: &str = "blindmesh-request-1:";

/// A machine signs its request before it knows which mesh will admit it.
const ANY_MESH: MeshId = MeshId::from_bytes([0; 32]);

/// A [`Profile`] that its machine signed. `Display` and `FromStr` give and take the line.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Request(Profile);

impl Request {
    /// Cuts a text, such as a file of requests or a mail, into pieces that are to be parsed as one request each.
    pub fn split(text: &str) -> impl Iterator<Item = &str> {
        armor::split(PREFIX, text)
    }

    /// Signs a request. An analyst or a guest, and no other, gives a sealing key.
    pub fn new(
        key: &MachineKey,
        role: Role,
        name: &str,
        address: Option<&str>,
        site: Option<&str>,
        sealing_key: Option<SealingKey>,
    ) -> Result<Self, Error> {
        let profile = Profile {
            id: key.id(),
            role,
            name: name.into(),
            site: site.map(Into::into),
            address: address.map(Into::into),
            sealing_key,
            consent: None,
            replaces: None,
            offer: None,
        };
        Self::sign(key, profile)
    }

    /// The same request, from an archive that makes an offer.
    pub fn offering(self, key: &MachineKey, offer: Offer) -> Result<Self, Error> {
        if offer == Offer::default() {
            return Ok(self);
        }
        if self.role() != Role::Archive {
            return Err(Error::BadOffer(
                "only an archive can declare its room, that it is fast, or that it sleeps",
            ));
        }
        if offer.is_fast && self.0.address.is_none() {
            return Err(Error::BadOffer("a fast archive needs an address, so that gateways can dial it"));
        }
        Self::sign(key, Profile { offer: Some(offer.into()), consent: None, ..self.0 })
    }

    fn sign(key: &MachineKey, mut profile: Profile) -> Result<Self, Error> {
        profile.check_shape()?;
        let consent = Signer::new(key.clone(), ANY_MESH).sign(Domain::Request, &encode(&profile));
        profile.consent = Some(Box::new(consent));
        Ok(Self(profile))
    }

    /// The machine's key.
    pub fn id(&self) -> MachineId {
        self.0.id
    }

    /// The name that it asks for.
    pub fn name(&self) -> &str {
        &self.0.name
    }

    /// The role that it asks for.
    pub fn role(&self) -> Role {
        self.0.role
    }

    /// What it asks to be, as an admission carries it.
    pub fn profile(&self) -> Profile {
        let consent = if self.0.role == Role::Gateway { None } else { self.0.consent.clone() };
        Profile { consent, ..self.0.clone() }
    }
}

impl fmt::Display for Request {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&armor::wrap(PREFIX, encode(&self.0)))
    }
}

impl FromStr for Request {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let bytes = armor::unwrap(PREFIX, text).filter(|it| it.len() <= MAX_REQUEST_BYTES);
        let bytes = bytes.ok_or(Error::DamagedRequest)?;
        let profile = decode(&bytes).filter(|it: &Profile| it.has_consent() && it.replaces.is_none());
        let profile = profile.ok_or(Error::DamagedRequest)?;
        profile.check_shape()?;
        Ok(Self(profile))
    }
}

impl Profile {
    /// Whether the machine itself signed exactly this.
    pub(crate) fn has_consent(&self) -> bool {
        self.consent.as_ref().is_some_and(|consent| {
            let signed = encode(&Self { consent: None, ..self.clone() });
            consent.verify(ANY_MESH, self.id, Domain::Request, &signed).is_ok()
        })
    }

    pub(crate) fn check_shape(&self) -> Result<(), Error> {
        if let Some(name) = [&self.name].into_iter().chain(&self.site).find(|name| !is_name(name)) {
            return Err(Error::BadName(name.to_string()));
        }
        if let Some(address) = self.address.as_ref().filter(|address| !is_address(address)) {
            return Err(Error::BadAddress(address.to_string()));
        }
        if self.sealing_key.is_some() != self.role.reads() {
            return Err(Error::WrongKeyForRole);
        }
        Ok(())
    }
}

/// A name becomes a folder on an analyst's disk, and is printed on terminals.
pub fn is_name(name: &str) -> bool {
    name.len() <= MAX_NAME_BYTES
        && name.starts_with(|c: char| c.is_ascii_alphanumeric())
        && name.chars().all(|c| c.is_ascii_alphanumeric() || "._-".contains(c))
}

fn is_address(address: &str) -> bool {
    let is_host = |host: &str| !host.is_empty() && host.chars().all(|c| c.is_ascii_graphic() && c != '/');
    let is_port = |port: &str| port.parse::<u16>().is_ok_and(|port| port != 0);
    address.len() <= MAX_ADDRESS_BYTES
        && address.rsplit_once(':').is_some_and(|(host, port)| is_host(host) && is_port(port))
}
