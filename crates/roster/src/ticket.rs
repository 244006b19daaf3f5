//! What an admin hands back to the machines that it admitted, so that they can join offline.

use std::fmt;
use std::str::FromStr;

use blindmesh_seal::{MeshId, Note};
use bytes::Bytes;
use minicbor::bytes::ByteSlice;

use crate::limits::MAX_TICKET_BYTES;
use crate::record::{decode, encode};
use crate::{Error, Roster, armor};

const PREFIX: &str = "blindmesh-ticket-1:";

/// The mesh's id, its records, and the envelopes.
type Wire<'a> = (MeshId, Vec<&'a ByteSlice>, Vec<&'a ByteSlice>);

/// The roster, and envelopes that only the new analysts can open. One ticket serves every machine of
/// an admission. `Display` and `FromStr` give and take the text.
#[derive(Debug, Clone)]
pub struct Ticket {
    /// The roster, with the admission in it.
    pub roster: Roster,
    /// Every generation, sealed to each new analyst.
    pub envelopes: Vec<Note>,
}

impl fmt::Display for Ticket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let records = self.roster.records().map(|record| record.bytes()[..].into()).collect();
        let envelopes = self.envelopes.iter().map(|note| note.bytes()[..].into()).collect();
        let wire: Wire<'_> = (self.roster.mesh(), records, envelopes);
        f.write_str(&armor::wrap(PREFIX, encode(&wire)))
    }
}

impl FromStr for Ticket {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        if text.len() > MAX_TICKET_BYTES {
            return Err(Error::DamagedTicket);
        }
        let bytes = armor::unwrap(PREFIX, text).ok_or(Error::DamagedTicket)?;
        let (mesh, records, envelopes): Wire<'_> = decode(&bytes).ok_or(Error::DamagedTicket)?;
        let roster = Roster::from_records(mesh, records.iter().map(|record| &record[..]))?;
        let verify = |bytes: &&ByteSlice| {
            let note = Note::verify(mesh, Bytes::copy_from_slice(bytes)).ok();
            note.filter(|note| roster.may_sign(note)).ok_or(Error::DamagedTicket)
        };
        let envelopes = envelopes.iter().map(verify).collect::<Result<_, _>>()?;
        Ok(Self { roster, envelopes })
    }
}
