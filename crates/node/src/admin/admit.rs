//! Admitting machines, and readmitting those whose admission became void.

use blindmesh_roster::{Request, Role, Roster, Standing, Ticket};
use blindmesh_seal::{MachineId, Note};

use super::{AdminError, find_all, keys, names_of};
use crate::threads::blocking;
use crate::{Node, Result};

/// The outcome of an admission.
#[derive(Debug)]
pub struct Admitted {
    /// The machines' names, in the order of their requests.
    pub admitted: Vec<String>,
    /// What each of them passes to [`join`](super::join).
    pub ticket: String,
}

impl Node {
    /// Admits every request, one a line, or none of them. New analysts are granted every generation
    /// that this machine holds.
    pub async fn admit(&self, requests: &str, role: Role, admin: bool) -> Result<Admitted> {
        let (node, requests) = (self.clone(), requests.to_owned());
        blocking(move || {
            let mut roster = node.roster_as_admin()?;
            let requests = parse_requests(&requests, role)?;
            roster.admit(&node.0.signer, &requests, admin)?;
            node.enact(&roster)?;
            let envelopes = node.grant_all(&roster, requests.iter().map(Request::id))?;
            let admitted = requests.iter().map(|request| request.name().to_owned()).collect();
            Ok(Admitted { admitted, ticket: Ticket { roster, envelopes }.to_string() })
        })
        .await
    }

    /// Admits void machines again: those named, or else all. They need no new ticket, and learn of it
    /// when they next connect. Returns their names.
    pub async fn readmit(&self, names: Option<Vec<String>>, admin: bool) -> Result<Vec<String>> {
        let node = self.clone();
        blocking(move || {
            let mut roster = node.roster_as_admin()?;
            let machines = match names {
                Some(names) => find_all(&roster, &names)?,
                None => roster.with_standing(Standing::Void).map(|machine| machine.id).collect(),
            };
            roster.readmit(&node.0.signer, &machines, admin)?;
            node.enact(&roster)?;
            node.grant_all(&roster, machines.iter().copied())?;
            Ok(names_of(&roster, machines))
        })
        .await
    }

    fn grant_all(&self, roster: &Roster, machines: impl Iterator<Item = MachineId>) -> Result<Vec<Note>> {
        let secrets = self.secrets_of(self.id(), &self.folder().opening_key()?)?;
        let envelopes =
            keys::grant(roster, &self.0.signer, &secrets, machines.filter_map(|id| roster.member(id)));
        self.post(&envelopes)?;
        Ok(envelopes)
    }
}

pub(crate) fn parse_requests(text: &str, expected: Role) -> Result<Vec<Request>, AdminError> {
    let mut requests = Vec::new();
    for (line, number) in text.lines().filter(|line| !line.trim().is_empty()).zip(1..) {
        let request: Request = line.parse().map_err(|source| AdminError::BadRequest { number, source })?;
        if request.role() != expected {
            return Err(AdminError::WrongRole {
                name: request.name().to_owned(),
                asked: request.role(),
                expected,
            });
        }
        requests.push(request);
    }
    if requests.is_empty() { Err(AdminError::NoRequests) } else { Ok(requests) }
}
